//! Links to other members: QUIC, driven by the node's own thread and tick.
//!
//! There are no tasks and no wake-ups. Each tick reads every waiting packet, the node answers,
//! and all that it has for a peer leaves in as few packets as will hold it. Every packet is
//! shown to the shaper of its uplink, which measures that and says when all but decisions may leave.
//!
//! The node sees at most one link to each member. Between a `Connected` and its `Disconnected`
//! an ordered lane loses nothing, and nothing from an earlier link is delivered. A non-member is
//! sent nothing but the handshake, and nothing that it sends is delivered, unless the node takes it
//! for a [visitor](is_visitor).

mod black_hole;
pub mod chain;
mod fresh_port;
pub mod lanes;
mod link;
mod mdns;
mod network;
mod pieces;
mod settings;
mod socket;
mod sockets;
mod strangers;
mod survey;
mod tls;
mod wire;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use std::{io, mem};

use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, Dir, Endpoint, Event, ServerConfig, StreamEvent,
    Transmit, TransportConfig,
};
use tidewatch_fleet::{Hash, MemberId, PublicKey, SecretKey};
use tidewatch_host::meters::Meters;
use tidewatch_host::release::Item;
use tidewatch_mesh::{Caps, Notice, Owed, Path, Release, Shapers, Via};
use tidewatch_node::sync::{BOOTSTRAP, is_visitor};
use tidewatch_node::{Input, Lane, TICK};
use tracing::debug;

use self::lanes::{Lanes, Violation};
use self::link::{Link, Stage};
pub use self::network::Network;
use self::socket::{Packet, Socket, bytes_on_link};
pub use self::sockets::Plan;
use self::sockets::Sockets;
pub use self::survey::{Survey, Surveyor, is_ours};
use self::tls::Tls;
use self::wire::Agreed;

/// So that a flood can't keep the node from its tick.
const PACKETS_A_TICK_MAX: usize = 2048;
/// One allocation then serves most ticks.
const INPUTS_A_TICK_USUAL: usize = 32;
/// Two dials that finish this close together crossed on the way.
const CROSSING_MAX: Duration = Duration::from_secs(4);
/// Enough for thousands of successions. Anyone may be a visitor, and a packet holds hundreds of messages.
const VISITOR_MESSAGES_MAX: u64 = 1024;
const MEASURE_EVERY: Duration = Duration::from_millis(250);

pub struct Transport {
    sockets: Sockets,
    joiner: pieces::Joiner,
    answers: bool,
    endpoint: Endpoint,
    tls: Tls,
    settings: Arc<TransportConfig>,
    own_key: PublicKey,
    links: BTreeMap<ConnectionHandle, Link>,
    /// The one link to each member that the node has been told of.
    linked: BTreeMap<MemberId, ConnectionHandle>,
    shapers: Shapers,
    /// When the shaper's clock began.
    began: Instant,
    /// Links take turns to send first, or the last would always wait behind a round's whole burst.
    first: ConnectionHandle,
    /// But those with express messages go before them, in the node's order. A vessel's burst takes 130 ms to leave.
    express: Vec<ConnectionHandle>,
    inputs: Vec<Input>,
    measured: Instant,
    buffer: Vec<u8>,
    meters: Arc<Meters>,
}

/// Where and as whom a transport speaks.
pub struct Station<'a> {
    pub plan: Plan,
    /// False on a vessel, which takes calls only on a LAN.
    pub answers: bool,
    pub fleet: Hash,
    pub key: &'a SecretKey,
    /// Of each uplink.
    pub caps: Vec<Caps>,
}

fn endpoint_of(fleet: Hash, key: &SecretKey, settings: &Arc<TransportConfig>) -> (Tls, Endpoint) {
    let tls = Tls::new(fleet, key);
    let mut server = ServerConfig::with_crypto(tls.server());
    server.transport_config(settings.clone());
    (tls, Endpoint::new(settings::endpoint(key), Some(Arc::new(server)), false, None))
}

impl Transport {
    pub fn bind(station: &Station, meters: Arc<Meters>) -> io::Result<Transport> {
        let settings = settings::transport();
        let (tls, endpoint) = endpoint_of(station.fleet, station.key, &settings);
        Ok(Transport {
            sockets: Sockets::bind(&station.plan, meters.clone())?,
            joiner: Default::default(),
            answers: station.answers,
            endpoint,
            tls,
            settings,
            own_key: station.key.public(),
            links: BTreeMap::new(),
            linked: BTreeMap::new(),
            shapers: Shapers::new(station.caps.iter().copied(), TICK),
            began: Instant::now(),
            first: ConnectionHandle(0),
            express: Vec::new(),
            inputs: Vec::new(),
            measured: Instant::now(),
            buffer: Vec::new(),
            meters,
        })
    }

    /// Goes on under another key. Every link and dial is dropped, and ends in a `Disconnected`.
    pub fn set_key(&mut self, fleet: Hash, key: &SecretKey) {
        (self.tls, self.endpoint) = endpoint_of(fleet, key, &self.settings);
        self.own_key = key.public();
        self.linked.clear();
        for link in mem::take(&mut self.links).into_values() {
            if let Stage::Linked(peer, _) | Stage::Dialing(peer) = link.stage {
                self.shapers.of(link.path.via).unlink(peer);
                self.inputs.push(Input::Disconnected(peer));
            }
        }
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.sockets.open.first().ok_or(io::ErrorKind::NotConnected)?.1.address()
    }

    /// All that has happened since the last call. `admits` names the member who holds a key,
    /// or the visitor to take it for.
    pub fn receive(
        &mut self,
        now: Instant,
        admits: impl Fn(&PublicKey) -> Option<MemberId>,
    ) -> Vec<Input> {
        self.inputs.reserve(INPUTS_A_TICK_USUAL);
        (0..self.sockets.open.len()).for_each(|at| self.read_socket(now, at));
        self.read_fresh_ports(now);
        let mut stirred = Vec::new();
        for (&handle, link) in &mut self.links {
            link.run_timer(now);
            if mem::take(&mut link.stirred) {
                stirred.push(handle);
            }
        }
        for handle in stirred {
            if let Err(breach) = self.read_events(now, handle, &admits) {
                self.end(now, handle, breach);
            }
            self.tend(now, handle);
        }
        if now >= self.measured + MEASURE_EVERY {
            self.measure(now);
        }
        mem::take(&mut self.inputs)
    }

    /// For the node, before each tick.
    pub fn reading(&self, way_out: Via) -> Input {
        Input::Gauged(self.shapers.reading(way_out).into())
    }

    /// For the node, last before each tick.
    pub fn departures(&self, now: Instant) -> Input {
        let departing = self.links.values().filter(|link| link.is_departing(now));
        Input::Departing(departing.filter_map(Link::peer).collect())
    }

    /// Ends in a `Connected` or a `Disconnected`, unless a link or another dial is left.
    /// With no `key`, whoever answers is taken for `peer`.
    pub fn dial(&mut self, now: Instant, peer: MemberId, key: Option<PublicKey>, path: Path) {
        if self.dials_to(peer).iter().any(|handle| self.links[handle].path == path) {
            return;
        }
        let address = path.address;
        if !self.sockets.prepare(path) {
            debug!("no socket leads to {peer} at {address}");
            return self.report_if_alone(peer);
        }
        self.connect(now, (peer, key), path, None);
    }

    /// With no `own_port`, it dials from the node's usual port.
    fn connect(
        &mut self,
        now: Instant,
        (peer, key): (MemberId, Option<PublicKey>),
        path: Path,
        own_port: Option<Box<Socket>>,
    ) {
        let (address, other_key) = (path.address, Arc::new(OnceLock::new()));
        let mut client = ClientConfig::new(self.tls.client(key, other_key.clone()));
        client.transport_config(self.settings.clone());
        match self.endpoint.connect(now, client, address, "tidewatch") {
            Ok((handle, connection)) => {
                self.links.insert(handle, Link::new(now, connection, path, Stage::Dialing(peer)));
                let link = self.link(handle);
                (link.dialed_key, link.other_key, link.own_port) = (key, other_key, own_port);
            }
            Err(error) => {
                debug!("can't dial {peer} at {address}: {error}");
                self.report_if_alone(peer);
            }
        }
    }

    /// Last words get one try. No `Disconnected` follows.
    pub fn hang_up(&mut self, now: Instant, peer: MemberId) {
        let clocks = (now, self.uptime(now));
        for handle in self.linked.remove(&peer).into_iter().chain(self.dials_to(peer)) {
            let link = self.links.get_mut(&handle).expect("handles are those of links");
            if let Stage::Linked(_, lanes) = &mut link.stage {
                self.shapers.of(link.path.via).unlink(peer);
                let _ = lanes.write(&mut link.connection);
                link.send_by(now);
                link.transmit(clocks, &mut self.shapers, &self.sockets, &mut self.buffer);
            }
            link.close(now);
        }
    }

    pub fn expect(&mut self, owed: Owed) {
        self.shapers.expect(owed);
    }

    /// Queues a message for the next `transmit`. With no link to `peer`, it is dropped.
    pub fn send(&mut self, now: Instant, peer: MemberId, lane: Lane, message: Vec<u8>) {
        if let Some(&handle) = self.linked.get(&peer)
            && let Some(link) = self.links.get_mut(&handle)
            && let Stage::Linked(_, lanes) = &mut link.stage
        {
            let message = link.wire.write(Item::Message, message);
            link.has_fresh_mail |= !lanes.has_unsent();
            self.shapers.of(link.path.via).queued(
                peer,
                lane,
                lanes.send(&mut link.connection, lane, message),
            );
            if lane == Lane::Express {
                self.express.push(handle);
                link.send_by(now);
            }
        }
    }

    pub fn transmit(&mut self, now: Instant) {
        let (began, uptime, mut breaches) = (Instant::now(), self.uptime(now), Vec::new());
        for Release { peer, lane, bytes } in self.shapers.release(uptime) {
            let link = self.link(self.linked[&peer]);
            if let Stage::Linked(_, lanes) = &mut link.stage {
                lanes.release(lane, bytes);
                link.send_by(now);
            }
        }
        let later = self.links.range((Excluded(self.first), Unbounded));
        self.first = later.chain(&self.links).next().map_or(self.first, |(&handle, _)| handle);
        let mut clocks = (now, uptime + began.elapsed());
        let mut take_turn = |handle, link: &mut Link| {
            if let Stage::Linked(_, lanes) = &mut link.stage {
                match lanes.write(&mut link.connection) {
                    Ok(true) => link.send_by(now),
                    Ok(false) => {}
                    Err(breach) => breaches.push((handle, breach)),
                }
            }
            // A report that was dated before a wait for the processor would show a queue.
            if link.transmit(clocks, &mut self.shapers, &self.sockets, &mut self.buffer) {
                clocks.1 = uptime + began.elapsed();
            }
        };
        for handle in self.express.drain(..) {
            if let Some(link) = self.links.get_mut(&handle).filter(|it| !it.has_gone_early) {
                link.has_gone_early = true;
                take_turn(handle, link);
            }
        }
        for turns in [(Included(self.first), Unbounded), (Unbounded, Excluded(self.first))] {
            for (&handle, link) in self.links.range_mut(turns) {
                if !mem::take(&mut link.has_gone_early) {
                    take_turn(handle, link);
                }
            }
        }
        for (handle, breach) in breaches {
            self.end(now, handle, breach);
        }
    }

    /// Tells every peer that we are leaving, so that none has to wait to find out.
    pub fn close(mut self, now: Instant) {
        self.links.values_mut().for_each(|link| link.close(now));
        self.transmit(now);
    }

    fn read_socket(&mut self, now: Instant, at: usize) {
        let (mut handshakes, uptime, reading) = (0, self.uptime(now), Instant::now());
        for _ in 0..PACKETS_A_TICK_MAX {
            let (_, socket) = &mut self.sockets.open[at];
            let Some(packet) = socket.receive(uptime + reading.elapsed()) else { return };
            self.take_packet(now, packet, Some(at), &mut handshakes);
        }
    }

    /// `at` is the socket that it came to, if that takes calls.
    fn take_packet(
        &mut self,
        now: Instant,
        packet: Packet,
        at: Option<usize>,
        handshakes: &mut usize,
    ) {
        let Packet { from, to, bytes, arrived_at } = packet;
        let was_cut = pieces::is_piece(&bytes);
        let whole = if was_cut { self.joiner.take(from, &bytes) } else { Some(bytes) };
        let Some(bytes) = whole else { return };
        let (payload, size) = (bytes.len(), bytes_on_link(from, bytes.len()));
        self.buffer.clear();
        let event = self.endpoint.handle(now, from, to, None, bytes, &mut self.buffer);
        if let Some(DatagramEvent::ConnectionEvent(handle, packet)) = event {
            let link = self.links.get_mut(&handle).expect("handles are those of links");
            self.shapers.of(link.path.via).arrived(arrived_at, link.peer(), size);
            self.sockets.note_packet(link.path.via, payload);
            link.receive(now, packet);
            link.note_handshake(was_cut);
            return self.read_datagrams(arrived_at, handle);
        }
        let path = at.map(|at| self.sockets.path(at, from));
        path.inspect(|path| self.shapers.of(path.via).arrived(arrived_at, None, size));
        match (event, path) {
            (Some(DatagramEvent::NewConnection(caller)), Some(path)) => {
                self.answer(now, (caller, path, was_cut), handshakes);
            }
            (Some(DatagramEvent::NewConnection(caller)), None) => self.endpoint.ignore(caller),
            (Some(DatagramEvent::Response(reply)), Some(path)) => self.reply(now, path, &reply),
            _ => {}
        }
    }

    /// To a packet that belongs to no link.
    fn reply(&mut self, now: Instant, path: Path, reply: &Transmit) {
        let (uptime, size) = (self.uptime(now), bytes_on_link(reply.destination, reply.size));
        self.shapers.of(path.via).sent(uptime, None, size);
        self.sockets.on(path).inspect(|socket| socket.send(reply, &self.buffer[..reply.size]));
    }

    fn read_datagrams(&mut self, arrived_at: Duration, handle: ConnectionHandle) {
        let Some(link) = self.links.get_mut(&handle) else { return };
        let Some(peer) = link.peer() else { return };
        while let Some(datagram) = link.connection.datagrams().recv() {
            let is_report = self.shapers.of(link.path.via).hear(arrived_at, peer, &datagram);
            if !is_report && !is_visitor(peer) && !datagram.starts_with(&[link::PADDING]) {
                let read = link.wire.read(Item::Message, datagram.into());
                self.inputs.extend(read.map(|bytes| Input::Received { peer, bytes }));
            }
        }
    }

    fn read_events(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        admits: impl Fn(&PublicKey) -> Option<MemberId>,
    ) -> Result<(), Violation> {
        while let Some(event) = self.link(handle).connection.poll() {
            match event {
                Event::Connected => self.introduce(now, handle, &admits),
                Event::ConnectionLost { reason } => {
                    self.meters.mismatches.add(tls::is_mismatch(&reason).into());
                    let Link { other_key, path, .. } = &self.links[&handle];
                    self.inputs.extend(other_key.get().map(|&key| Input::Unrecognised(key, *path)));
                    self.end(now, handle, reason);
                }
                // Those that came with the end of the handshake.
                Event::DatagramReceived => self.read_datagrams(self.uptime(now), handle),
                event => self.deliver(handle, event)?,
            }
        }
        Ok(())
    }

    fn deliver(&mut self, handle: ConnectionHandle, event: Event) -> Result<(), Violation> {
        let Some(Link {
            connection,
            stage: Stage::Linked(peer, lanes),
            wire,
            path,
            messages_left,
            ..
        }) = self.links.get_mut(&handle)
        else {
            return Ok(());
        };
        let mut deliver = |bytes| {
            let Some(left) = messages_left.checked_sub(1) else { return };
            *messages_left = left;
            let read = wire.read(Item::Message, bytes);
            self.inputs.extend(read.map(|bytes| Input::Received { peer: *peer, bytes }));
        };
        let shaper = self.shapers.of(path.via);
        match event {
            Event::Stream(StreamEvent::Opened { .. }) => {
                while let Some(stream) = connection.streams().accept(Dir::Uni) {
                    shaper.streamed(*peer, lanes.read(connection, stream, &mut deliver)?);
                }
            }
            Event::Stream(StreamEvent::Readable { id }) => {
                shaper.streamed(*peer, lanes.read(connection, id, deliver)?)
            }
            _ => {}
        }
        Ok(())
    }

    /// A handshake has finished. If it is with a member or a visitor, the node gets the link.
    fn introduce(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        admits: impl Fn(&PublicKey) -> Option<MemberId>,
    ) {
        let link = self.link(handle);
        let (key, dialed) = (tls::proven_key(&link.connection), link.dialed());
        let peer = match link.stage {
            Stage::Dialing(BOOTSTRAP) => Some(BOOTSTRAP),
            // The key that was dialed may have been replaced since.
            Stage::Dialing(peer) => key.as_ref().and_then(admits).filter(|&it| it == peer),
            Stage::Answering => key.as_ref().and_then(admits),
            Stage::Linked(..) | Stage::Ended => return,
        };
        let (Some(key), Some(peer)) = (key, peer) else {
            return self.end(now, handle, "it is not a member");
        };
        if is_visitor(peer) && !dialed && !self.has_room_for_visitor(peer, handle) {
            return self.end(now, handle, "another visitor has its place");
        }
        let is_believed = dialed || !is_visitor(peer);
        let wire = match self.tls.agreed(&self.links[&handle].connection) {
            Some(Agreed::Speak(wire)) => wire,
            parting => {
                let is_outdated = matches!(parting, Some(Agreed::WeAreOutdated));
                self.meters
                    .is_wire_outdated
                    .fetch_or(is_outdated && is_believed, Ordering::Relaxed);
                self.meters.mismatches.add(1);
                return self.end(now, handle, "we have no wire format in common");
            }
        };
        self.meters.is_wire_outdated.fetch_and(!is_believed, Ordering::Relaxed);
        let link = self.link(handle);
        link.wire = wire;
        let Some(lanes) = Lanes::open(&mut link.connection) else {
            return self.end(now, handle, "it allows us no lanes");
        };
        link.stranger &= is_visitor(peer);

        // A member dials again only when it has lost its link, so the newer one wins. But when
        // two dials cross, each end sees the other's last, so both keep the lower key's.
        if let Some(&old) = self.linked.get(&peer) {
            let Link { since, .. } = self.links[&old];
            let crossed = self.links[&old].dialed() != dialed && now < since + CROSSING_MAX;
            if crossed && dialed != (self.own_key < key) {
                return self.end(now, handle, "our dials crossed");
            }
            self.end(now, old, "a newer link replaces it");
        }
        let link = self.link(handle);
        (link.stage, link.since) = (Stage::Linked(peer, lanes), now);
        self.linked.insert(peer, handle);
        let (uptime, path) = (self.uptime(now), self.link(handle).path);
        self.shapers.of(path.via).link(uptime, peer);
        self.inputs.push(Input::Connected { peer, dialed, path });
        if is_visitor(peer) {
            self.link(handle).messages_left = VISITOR_MESSAGES_MAX;
            self.inputs.push(Input::Proved(peer, key));
        } else if wire.version == 10 {
            self.inputs.push(Input::SpeaksWire10(peer));
        }
        // A caller finishes its handshake first, so the peer can't have chosen these dials of ours.
        for unfinished in self.dials_to(peer) {
            self.link(unfinished).close(now);
        }
    }

    /// Closes a link, and tells the node if that leaves it with none to the member.
    fn end(&mut self, now: Instant, handle: ConnectionHandle, why: impl Display) {
        let link = self.link(handle);
        debug!("the link with {} ends: {why}", link.connection.remote_address());
        let stage = mem::replace(&mut link.stage, Stage::Ended);
        link.close(now);
        let via = link.path.via;
        match stage {
            Stage::Linked(peer, _) => {
                self.shapers.of(via).unlink(peer);
                self.inputs.extend(self.linked.remove(&peer).and(Some(Input::Disconnected(peer))));
            }
            Stage::Dialing(peer) => self.report_if_alone(peer),
            _ => {}
        }
    }

    /// A dial has failed.
    fn report_if_alone(&mut self, peer: MemberId) {
        if !self.linked.contains_key(&peer) && self.dials_to(peer).is_empty() {
            self.inputs.push(Input::Disconnected(peer));
        }
    }

    /// Lets the connection and the endpoint settle their identifiers, and forgets a spent link.
    fn tend(&mut self, now: Instant, handle: ConnectionHandle) {
        let link = self.links.get_mut(&handle).expect("handles are those of links");
        while let Some(request) = link.connection.poll_endpoint_events() {
            let spent = request.is_drained();
            if let Some(answer) = self.endpoint.handle_event(handle, request) {
                link.connection.handle_event(answer);
                link.send_by(now);
            }
            if spent {
                self.end(now, handle, "it is spent");
                self.links.remove(&handle);
                return;
            }
        }
    }

    fn measure(&mut self, now: Instant) {
        self.measured = now;
        let mut overdue = Vec::new();
        for (&handle, link) in &mut self.links {
            if let Some(peer) = link.peer() {
                if let Some(round_trip) = link.changed_round_trip() {
                    self.shapers.of(link.path.via).measured(peer, round_trip);
                    self.inputs.push(Input::Measured { peer, round_trip });
                }
                let address = link.connection.remote_address();
                if mem::replace(&mut link.path.address, address) != address {
                    self.inputs.push(Input::Network(Notice::Moved(peer, address)));
                }
                let change = link.review_path(now).map(|is_one| Notice::BlackHole(peer, is_one));
                self.inputs.extend(change.map(Input::Network));
            } else if link.handshake_is_overdue(now) {
                overdue.push(handle);
            }
        }
        for handle in overdue {
            self.redial_if_probe_was_answered(now, handle);
            self.end(now, handle, "the handshake took too long");
        }
        self.probe_unanswered_dials(now);
    }

    fn uptime(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.began)
    }

    fn dials_to(&self, peer: MemberId) -> Vec<ConnectionHandle> {
        let is_dial = |link: &Link| matches!(link.stage, Stage::Dialing(whom) if whom == peer);
        self.links.iter().filter(|(_, link)| is_dial(link)).map(|(&handle, _)| handle).collect()
    }

    fn link(&mut self, handle: ConnectionHandle) -> &mut Link {
        self.links.get_mut(&handle).expect("a link lasts as long as the endpoint knows its handle")
    }
}

#[cfg(test)]
mod tests;
