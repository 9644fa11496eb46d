//! One QUIC connection, and when it is worth a packet.
//!
//! A packet costs far more than its bytes: a system call at each end, and 50 bytes of headers. So
//! a link that has only an acknowledgement to send holds it back for data to ride on.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use quinn_proto::{Connection, ConnectionEvent, VarInt};
use tidewatch_fleet::{MemberId, PublicKey};
use tidewatch_host::release::{self, Format};
use tidewatch_mesh::{Path, Shapers};
use tidewatch_node::TICK;

use super::lanes::Lanes;
use super::pieces::{self, SMALL_BYTES_MAX};
use super::settings::{NoWindow, ack_delay_max};
use super::socket::{Socket, bytes_on_link};
use super::sockets::Sockets;

/// Several tries over a lossy satellite hop.
const HANDSHAKE_MAX: Duration = Duration::from_secs(8);
/// A bulk transfer needs its acknowledgements sooner than the delay would send them.
const UNACKNOWLEDGED_PACKETS_MAX: u32 = 16;
/// A dial that is unanswered at this age is sent in pieces too, which is one of its repeats.
const CUT_DIAL_AT: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(5);
/// Longer than any round trip.
const PROBE_EVERY: Duration = Duration::from_secs(4);
/// The first wire format that joins pieces.
const JOINS_PIECES: u8 = 10;
/// Each byte of a probe. No message or report starts with it.
pub const PADDING: u8 = 0xfd;

pub enum Stage {
    Dialing(MemberId),
    /// Somebody dialed us, and has yet to prove a member's key.
    Answering,
    Linked(MemberId, Lanes),
    /// Closed, and lingering to tell the other end so.
    Ended,
}

pub struct Link {
    pub connection: Box<Connection>,
    pub stage: Stage,
    /// As the node was last told.
    pub path: Path,
    is_black_hole: bool,
    /// While large packets go in pieces: when to send one whole.
    probe_at: Option<Instant>,
    /// Packets have been lost since that was last looked into.
    has_lost: bool,
    /// Settled by the handshake.
    pub wire: &'static Format,
    /// When the stage began.
    pub since: Instant,
    /// It dialed us, and never proved to be a member.
    pub stranger: bool,
    /// The key that our dial expects.
    pub dialed_key: Option<PublicKey>,
    /// The fresh port from which this dial, while unanswered, has sent a probe.
    pub probe_port: Option<Box<Socket>>,
    /// The fresh port that this link uses in place of the node's usual one.
    pub own_port: Option<Box<Socket>>,
    /// The key that answered our dial in place of the one that we expected.
    pub other_key: Arc<OnceLock<PublicKey>>,
    /// How many more of its messages are delivered.
    pub messages_left: u64,
    /// Something has happened to the connection since its events were last read.
    pub stirred: bool,
    /// It has been given a message in this turn, with no older one waiting for credit.
    pub has_fresh_mail: bool,
    /// It has had its turn in this tick already, for an express message.
    pub has_gone_early: bool,
    /// With none waiting. It is less than the size of the buffer.
    datagram_space: usize,
    send_by: Option<Instant>,
    /// QUIC's next timer, kept here so that a quiet link costs a tick nothing.
    timer: Option<Instant>,
    unacknowledged_packets: u32,
    lost_packets: u64,
    told_round_trip: Duration,
}

impl Link {
    pub fn new(now: Instant, mut connection: Connection, path: Path, stage: Stage) -> Link {
        Link {
            datagram_space: connection.datagrams().send_buffer_space(),
            connection: connection.into(),
            stranger: matches!(stage, Stage::Answering),
            stage,
            path,
            is_black_hole: false,
            probe_at: None,
            has_lost: false,
            wire: &release::running().wire[0],
            since: now,
            dialed_key: None,
            probe_port: None,
            own_port: None,
            other_key: Arc::default(),
            messages_left: u64::MAX,
            stirred: true,
            has_fresh_mail: false,
            has_gone_early: false,
            send_by: Some(now),
            timer: None,
            unacknowledged_packets: 0,
            lost_packets: 0,
            told_round_trip: Duration::ZERO,
        }
    }

    pub fn dialed(&self) -> bool {
        self.connection.side().is_client()
    }

    pub fn is_unanswered_dial(&self) -> bool {
        matches!(self.stage, Stage::Dialing(_)) && self.connection.stats().udp_rx.datagrams == 0
    }

    pub fn handshake_is_overdue(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Dialing(_) | Stage::Answering)
            && now > self.since + HANDSHAKE_MAX
    }

    pub fn receive(&mut self, now: Instant, packet: ConnectionEvent) {
        let address = self.connection.remote_address();
        self.connection.handle_event(packet);
        // When a peer moves, QUIC's loss timer is the old path's until we send on the new one.
        let settled = self.timer.is_some() && self.connection.remote_address() == address;
        self.timer = self.connection.poll_timeout().filter(|_| settled);
        (self.stirred, self.probe_port) = (true, None);
        self.unacknowledged_packets += 1;

        let lost_packets = self.connection.stats().path.lost_packets;
        let pressing = !settled
            || !matches!(self.stage, Stage::Linked(..))
            || lost_packets > self.lost_packets
            || self.unacknowledged_packets >= UNACKNOWLEDGED_PACKETS_MAX;
        self.has_lost |= lost_packets > self.lost_packets;
        self.lost_packets = lost_packets;
        self.send_by(if pressing { now } else { now + self.patience() });
    }

    /// How long an acknowledgement waits for data.
    pub fn patience(&self) -> Duration {
        // The peer allows us the shorter of these two, and each end's tick takes a share.
        ack_delay_max(self.wire.version).min(self.connection.rtt()).saturating_sub(2 * TICK)
    }

    /// A handshake that comes in pieces is answered in pieces.
    pub fn note_handshake(&mut self, was_cut: bool) {
        if was_cut && matches!(self.stage, Stage::Dialing(_) | Stage::Answering) {
            NoWindow::of(&self.connection).watch().start_cutting();
            self.probe_at = Some(self.since);
        }
    }

    /// Whether its path is a black hole, if that has changed.
    pub fn review_path(&mut self, now: Instant) -> Option<bool> {
        if !std::mem::take(&mut self.has_lost) && !self.is_black_hole && self.probe_at.is_none() {
            return None;
        }
        let state = NoWindow::of(&self.connection);
        let is_one = state.watch().is_black_hole();
        if is_one && self.wire.version >= JOINS_PIECES {
            state.watch().start_cutting();
        }
        self.probe_at =
            state.watch().is_cutting().then(|| self.probe_at.unwrap_or(now + PROBE_EVERY));
        (std::mem::replace(&mut self.is_black_hole, is_one) != is_one).then_some(is_one)
    }

    pub fn run_timer(&mut self, now: Instant) {
        if self.timer.is_some_and(|timer| timer <= now) {
            self.connection.handle_timeout(now);
            self.stirred = true;
            self.send_by(now);
        }
    }

    pub fn send_by(&mut self, time: Instant) {
        self.send_by = Some(self.send_by.map_or(time, |earlier| earlier.min(time)));
    }

    pub fn close(&mut self, now: Instant) {
        self.connection.close(now, VarInt::default(), Default::default());
        self.stage = Stage::Ended;
        self.send_by(now);
    }

    pub fn peer(&self) -> Option<MemberId> {
        if let Stage::Linked(peer, _) = self.stage { Some(peer) } else { None }
    }

    /// Whether it will most likely send a packet at `now`, whatever else it is given.
    pub fn is_departing(&self, now: Instant) -> bool {
        self.has_fresh_mail || self.send_by.is_some_and(|time| time <= now)
    }

    /// The round trip, unless it is much as this last gave it.
    pub fn changed_round_trip(&mut self) -> Option<Duration> {
        let (measured, told) = (self.connection.rtt(), self.told_round_trip);
        (measured.abs_diff(told) > told / 32).then(|| {
            self.told_round_trip = measured;
            measured
        })
    }

    pub fn has_datagrams(&mut self) -> bool {
        self.connection.datagrams().send_buffer_space() < self.datagram_space
    }

    /// `uptime` is the time on the shaper's clock. Says whether the link had anything due.
    pub fn transmit(
        &mut self,
        (now, uptime): (Instant, Duration),
        shapers: &mut Shapers,
        sockets: &Sockets,
        buffer: &mut Vec<u8>,
    ) -> bool {
        let (peer, shaper) = (self.peer(), shapers.of(self.path.via));
        self.has_fresh_mail = false;
        if let Some(report) = peer.and_then(|peer| shaper.report(uptime, peer)) {
            let _ = self.connection.datagrams().send(report.into(), true);
            self.send_by(now);
        }
        let mut is_probe_due = peer.is_some() && self.probe_at.is_some_and(|at| now >= at);
        if is_probe_due {
            // An idle link has no large packet of its own.
            let mut datagrams = self.connection.datagrams();
            let padding = vec![PADDING; datagrams.max_size().unwrap_or_default()];
            let _ = datagrams.send(padding.into(), true);
            self.probe_at = Some(now + PROBE_EVERY);
            self.send_by(now);
        }
        if self.send_by.take_if(|time| *time <= now).is_none() {
            return false;
        }
        let mut left_at = now;
        // The first packet has the acknowledgements, and datagrams are packed ahead of streams.
        loop {
            buffer.clear();
            // The watch knows a probe by when it left.
            left_at += Duration::from_nanos(self.probe_at.is_some().into());
            let Some(transmit) = self.connection.poll_transmit(left_at, 1, buffer) else {
                peer.inspect(|&peer| shaper.drained(peer));
                break;
            };
            shaper.sent(uptime, peer, bytes_on_link(transmit.destination, transmit.size));
            sockets.note_packet(self.path.via, transmit.size);
            let packet = &buffer[..transmit.size];
            let is_probe = is_probe_due
                && !self.has_datagrams()
                && NoWindow::of(&self.connection).watch().probe(left_at, packet.len() as u64);
            let may_be_lost = packet.len() > SMALL_BYTES_MAX && !is_probe;
            let is_unanswered = matches!(self.stage, Stage::Dialing(_))
                && CUT_DIAL_AT.contains(&(now - self.since));
            let socket = self.own_port.as_deref().or_else(|| sockets.on(self.path));
            let send = |bytes: &[u8]| _ = socket.inspect(|socket| socket.send(&transmit, bytes));
            if !may_be_lost || self.probe_at.is_none() {
                send(packet);
            }
            if may_be_lost && (is_unanswered || self.probe_at.is_some()) {
                pieces::cut(rand::random(), packet).for_each(|piece| send(&piece));
            }
            is_probe_due &= !is_probe;
            // After a move, QUIC must send on the new path before its timer may run again.
            let is_settled = self.timer.is_some();
            if is_settled
                && !self.has_datagrams()
                && peer.is_some_and(|peer| !shaper.may_send(peer))
            {
                break;
            }
        }
        self.timer = self.connection.poll_timeout();
        self.unacknowledged_packets = 0;
        true
    }
}
