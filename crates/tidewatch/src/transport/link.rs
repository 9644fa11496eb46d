//! One QUIC connection, and when it is worth a packet.
//!
//! A packet costs far more than its bytes: a system call at each end, and 50 bytes of headers. So
//! a link that has only an acknowledgement to send holds it back for data to ride on.

use std::time::{Duration, Instant};

use quinn_proto::{Connection, ConnectionEvent, VarInt};
use tidewatch_fleet::MemberId;
use tidewatch_mesh::{Path, Shapers};
use tidewatch_node::TICK;

use super::lanes::Lanes;
use super::settings::{ACK_DELAY_MAX, DATAGRAM_BUFFER_BYTES, NoWindow};
use super::socket::bytes_on_link;
use super::sockets::Sockets;
use crate::release::{self, Format};

/// Several tries over a lossy satellite hop.
const HANDSHAKE_MAX: Duration = Duration::from_secs(8);
/// A bulk transfer needs its acknowledgements sooner than the delay would send them.
const UNACKNOWLEDGED_PACKETS_MAX: u32 = 16;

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
    /// Packets have been lost since that was last looked into.
    has_lost: bool,
    /// Settled by the handshake.
    pub wire: &'static Format,
    /// When the stage began.
    pub since: Instant,
    /// It dialed us, and never proved to be a member.
    pub stranger: bool,
    /// Something has happened to the connection since its events were last read.
    pub stirred: bool,
    send_by: Option<Instant>,
    /// QUIC's next timer, kept here so that a quiet link costs a tick nothing.
    timer: Option<Instant>,
    unacknowledged_packets: u32,
    lost_packets: u64,
}

impl Link {
    pub fn new(now: Instant, connection: Connection, path: Path, stage: Stage) -> Link {
        Link {
            connection: connection.into(),
            stranger: matches!(stage, Stage::Answering),
            stage,
            path,
            is_black_hole: false,
            has_lost: false,
            wire: &release::running().wire[0],
            since: now,
            stirred: true,
            send_by: Some(now),
            timer: None,
            unacknowledged_packets: 0,
            lost_packets: 0,
        }
    }

    pub fn dialed(&self) -> bool {
        self.connection.side().is_client()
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
        self.stirred = true;
        self.unacknowledged_packets += 1;

        let lost_packets = self.connection.stats().path.lost_packets;
        let pressing = !settled
            || !matches!(self.stage, Stage::Linked(..))
            || lost_packets > self.lost_packets
            || self.unacknowledged_packets >= UNACKNOWLEDGED_PACKETS_MAX;
        self.has_lost |= lost_packets > self.lost_packets;
        self.lost_packets = lost_packets;
        // The peer allows us the shorter of these two, and each end's tick takes a share.
        let patience = ACK_DELAY_MAX.min(self.connection.rtt()).saturating_sub(2 * TICK);
        self.send_by(if pressing { now } else { now + patience });
    }

    /// Whether its path is a black hole, if that has changed.
    pub fn review_path(&mut self) -> Option<bool> {
        if !std::mem::take(&mut self.has_lost) && !self.is_black_hole {
            return None;
        }
        let state = self.connection.congestion_state().clone_box().into_any();
        let is_one = state.downcast_ref::<NoWindow>()?.0.is_black_hole();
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

    /// `uptime` is `now` on the shaper's clock.
    pub fn transmit(
        &mut self,
        (now, uptime): (Instant, Duration),
        shapers: &mut Shapers,
        sockets: &Sockets,
        buffer: &mut Vec<u8>,
    ) {
        let (peer, shaper) = (self.peer(), shapers.of(self.path.via));
        if let Some(report) = peer.and_then(|peer| shaper.report(uptime, peer)) {
            let _ = self.connection.datagrams().send(report.into(), true);
            self.send_by(now);
        }
        if self.send_by.take_if(|time| *time <= now).is_none() {
            return;
        }
        let socket = sockets.on(self.path);
        // The first packet has the acknowledgements, and datagrams are packed ahead of streams.
        loop {
            buffer.clear();
            let Some(transmit) = self.connection.poll_transmit(now, 1, buffer) else {
                peer.inspect(|&peer| shaper.drained(peer));
                break;
            };
            shaper.sent(uptime, peer, bytes_on_link(transmit.destination, transmit.size));
            sockets.note_packet(self.path.via, transmit.size);
            socket.inspect(|socket| socket.send(&transmit, buffer));
            let has_datagrams =
                self.connection.datagrams().send_buffer_space() < DATAGRAM_BUFFER_BYTES;
            if !has_datagrams && peer.is_some_and(|peer| !shaper.may_send(peer)) {
                break;
            }
        }
        self.timer = self.connection.poll_timeout();
        self.unacknowledged_packets = 0;
    }
}
