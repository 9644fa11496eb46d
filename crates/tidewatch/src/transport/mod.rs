//! Links to other members: QUIC, driven by the node's own thread and tick.
//!
//! There are no tasks and no wake-ups. Each tick reads every waiting packet, the node answers,
//! and all that it has for a peer leaves in as few packets as will hold it. Every packet is
//! shown to the [`Shaper`], which measures the link and says when all but decisions may leave.
//!
//! The node sees at most one link to each member. Between a `Connected` and its `Disconnected`
//! an ordered lane loses nothing, and nothing from an earlier link is delivered. A non-member is
//! sent nothing but the handshake, and nothing that it sends is delivered.

pub mod lanes;
mod link;
mod settings;
mod socket;
mod strangers;
mod tls;
mod wire;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};
use std::{io, mem};

use quinn_proto::{
    ClientConfig, ConnectionHandle, DatagramEvent, Dir, Endpoint, Event, ServerConfig, StreamEvent,
    Transmit, TransportConfig,
};
use tidewatch_fleet::{Hash, MemberId, PublicKey, SecretKey};
use tidewatch_mesh::{Caps, Owed, Release, Shaper};
use tidewatch_node::sync::BOOTSTRAP;
use tidewatch_node::{Input, Lane, TICK};
use tracing::debug;

use self::lanes::{Lanes, Violation};
use self::link::{Link, Stage};
use self::socket::{Packet, Socket, bytes_on_link};
use self::tls::Tls;
use self::wire::Agreed;
use crate::meters::Meters;
use crate::release::Item;

/// So that a flood can't keep the node from its tick.
const PACKETS_A_TICK_MAX: usize = 2048;
/// Two dials that finish this close together crossed on the way.
const CROSSING_MAX: Duration = Duration::from_secs(4);
const MEASURE_EVERY: Duration = Duration::from_millis(250);

pub struct Transport {
    socket: Socket,
    endpoint: Endpoint,
    tls: Tls,
    settings: Arc<TransportConfig>,
    own_key: PublicKey,
    links: BTreeMap<ConnectionHandle, Link>,
    /// The one link to each member that the node has been told of.
    linked: BTreeMap<MemberId, ConnectionHandle>,
    shaper: Shaper,
    /// When the shaper's clock began.
    began: Instant,
    /// Links take turns to send first, or the last would always wait behind a round's whole burst.
    first: ConnectionHandle,
    inputs: Vec<Input>,
    measured: Instant,
    buffer: Vec<u8>,
    meters: Arc<Meters>,
}

/// Where and as whom a transport speaks.
pub struct Station<'a> {
    pub address: SocketAddr,
    /// False on a vessel, which only dials.
    pub answers: bool,
    pub fleet: Hash,
    pub key: &'a SecretKey,
    pub caps: Caps,
}

impl Transport {
    pub fn bind(station: &Station, meters: Arc<Meters>) -> io::Result<Transport> {
        let tls = Tls::new(station.fleet, station.key);
        let settings = settings::transport();
        let server = station.answers.then(|| {
            let mut server = ServerConfig::with_crypto(tls.server());
            server.transport_config(settings.clone());
            Arc::new(server)
        });
        Ok(Transport {
            socket: Socket::bind(station.address, meters.clone())?,
            endpoint: Endpoint::new(settings::endpoint(station.key), server, false, None),
            tls,
            settings,
            own_key: station.key.public(),
            links: BTreeMap::new(),
            linked: BTreeMap::new(),
            shaper: Shaper::new(station.caps, TICK),
            began: Instant::now(),
            first: ConnectionHandle(0),
            inputs: Vec::new(),
            measured: Instant::now(),
            buffer: Vec::new(),
            meters,
        })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.address()
    }

    /// All that has happened since the last call. `admits` names the member who holds a key.
    pub fn receive(
        &mut self,
        now: Instant,
        admits: impl Fn(&PublicKey) -> Option<MemberId>,
    ) -> Vec<Input> {
        self.read_socket(now);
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
    pub fn reading(&self) -> Input {
        Input::Gauged(self.shaper.reading().into())
    }

    /// Ends in a `Connected` or a `Disconnected`, unless there is a link or a dial already.
    /// With no `key`, whoever answers is taken for `peer`.
    pub fn dial(
        &mut self,
        now: Instant,
        peer: MemberId,
        key: Option<PublicKey>,
        address: SocketAddr,
    ) {
        if self.linked.contains_key(&peer) || self.dial_to(peer).is_some() {
            return;
        }
        let mut client = ClientConfig::new(self.tls.client(key));
        client.transport_config(self.settings.clone());
        match self.endpoint.connect(now, client, address, "tidewatch") {
            Ok((handle, connection)) => {
                self.links.insert(handle, Link::new(now, connection, Stage::Dialing(peer)));
            }
            Err(error) => {
                debug!("can't dial {peer} at {address}: {error}");
                self.inputs.push(Input::Disconnected(peer));
            }
        }
    }

    /// Last words get one try. No `Disconnected` follows.
    pub fn hang_up(&mut self, now: Instant, peer: MemberId) {
        let clocks = (now, self.uptime(now));
        self.shaper.unlink(peer);
        for handle in self.linked.remove(&peer).into_iter().chain(self.dial_to(peer)) {
            let link = self.links.get_mut(&handle).expect("handles are those of links");
            if let Stage::Linked(_, lanes) = &mut link.stage {
                let _ = lanes.write(&mut link.connection);
                link.send_by(now);
                link.transmit(clocks, &mut self.shaper, &self.socket, &mut self.buffer);
            }
            link.close(now);
        }
    }

    pub fn expect(&mut self, owed: Owed) {
        self.shaper.expect(owed);
    }

    /// Queues a message for the next `transmit`. With no link to `peer`, it is dropped.
    pub fn send(&mut self, now: Instant, peer: MemberId, lane: Lane, message: Vec<u8>) {
        if let Some(link) = self.linked.get(&peer).and_then(|handle| self.links.get_mut(handle))
            && let Stage::Linked(_, lanes) = &mut link.stage
        {
            let message = link.wire.write(Item::Message, message);
            self.shaper.queued(peer, lane, lanes.send(&mut link.connection, lane, message));
            if lane == Lane::Express {
                link.send_by(now);
            }
        }
    }

    pub fn transmit(&mut self, now: Instant) {
        let (clocks, mut breaches) = ((now, self.uptime(now)), Vec::new());
        for Release { peer, lane, bytes } in self.shaper.release(clocks.1) {
            let link = self.link(self.linked[&peer]);
            if let Stage::Linked(_, lanes) = &mut link.stage {
                lanes.release(lane, bytes);
                link.send_by(now);
            }
        }
        let mut links: Vec<_> = self.links.iter_mut().collect();
        let first = links.partition_point(|(handle, _)| **handle <= self.first);
        links.rotate_left(first);
        self.first = links.first().map_or(self.first, |(handle, _)| **handle);
        for (&handle, link) in links {
            if let Stage::Linked(_, lanes) = &mut link.stage {
                match lanes.write(&mut link.connection) {
                    Ok(true) => link.send_by(now),
                    Ok(false) => {}
                    Err(breach) => breaches.push((handle, breach)),
                }
            }
            link.transmit(clocks, &mut self.shaper, &self.socket, &mut self.buffer);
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

    fn read_socket(&mut self, now: Instant) {
        let (mut handshakes, uptime, reading) = (0, self.uptime(now), Instant::now());
        for _ in 0..PACKETS_A_TICK_MAX {
            let Some(packet) = self.socket.receive(uptime + reading.elapsed()) else { return };
            let Packet { from, bytes, arrived_at } = packet;
            let size = bytes_on_link(from, bytes.len());
            self.buffer.clear();
            let event = self.endpoint.handle(now, from, None, None, bytes, &mut self.buffer);
            let peer = match &event {
                Some(DatagramEvent::ConnectionEvent(handle, _)) => self.link(*handle).peer(),
                _ => None,
            };
            self.shaper.arrived(arrived_at, peer, size);
            match event {
                Some(DatagramEvent::ConnectionEvent(handle, packet)) => {
                    self.link(handle).receive(now, packet);
                    self.read_datagrams(arrived_at, handle);
                }
                Some(DatagramEvent::NewConnection(caller)) => {
                    self.answer(now, caller, &mut handshakes);
                }
                Some(DatagramEvent::Response(reply)) => self.reply(now, &reply),
                None => {}
            }
        }
    }

    /// To a packet that belongs to no link.
    fn reply(&mut self, now: Instant, reply: &Transmit) {
        self.shaper.sent(self.uptime(now), None, bytes_on_link(reply.destination, reply.size));
        self.socket.send(reply, &mut self.buffer);
    }

    fn read_datagrams(&mut self, arrived_at: Duration, handle: ConnectionHandle) {
        let Some(link) = self.links.get_mut(&handle) else { return };
        let Some(peer) = link.peer() else { return };
        while let Some(datagram) = link.connection.datagrams().recv() {
            if !self.shaper.hear(arrived_at, peer, &datagram) {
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
                    let unrecognised = match self.link(handle).stage {
                        Stage::Dialing(peer) if tls::is_wrong_key(&reason) => Some(peer),
                        _ => None,
                    };
                    self.inputs.extend(unrecognised.map(Input::Unrecognised));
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
        let Some(Link { connection, stage: Stage::Linked(peer, lanes), wire, .. }) =
            self.links.get_mut(&handle)
        else {
            return Ok(());
        };
        let mut deliver = |bytes| {
            let read = wire.read(Item::Message, bytes);
            self.inputs.extend(read.map(|bytes| Input::Received { peer: *peer, bytes }));
        };
        match event {
            Event::Stream(StreamEvent::Opened { .. }) => {
                while let Some(stream) = connection.streams().accept(Dir::Uni) {
                    self.shaper.streamed(*peer, lanes.read(connection, stream, &mut deliver)?);
                }
            }
            Event::Stream(StreamEvent::Readable { id }) => {
                self.shaper.streamed(*peer, lanes.read(connection, id, deliver)?)
            }
            _ => {}
        }
        Ok(())
    }

    /// A handshake has finished. If it is with a member, the node gets the link.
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
        let wire = match self.tls.agreed(&self.links[&handle].connection) {
            Some(Agreed::Speak(wire)) => wire,
            parting => {
                let is_outdated = matches!(parting, Some(Agreed::WeAreOutdated));
                self.meters.is_wire_outdated.fetch_or(is_outdated, Ordering::Relaxed);
                self.meters.mismatches.add(1);
                return self.end(now, handle, "we have no wire format in common");
            }
        };
        self.meters.is_wire_outdated.store(false, Ordering::Relaxed);
        let link = self.link(handle);
        link.wire = wire;
        let Some(lanes) = Lanes::open(&mut link.connection) else {
            return self.end(now, handle, "it allows us no lanes");
        };
        link.stranger = false;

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
        self.shaper.link(self.uptime(now), peer);
        let path = self.link(handle).connection.remote_address().into();
        self.inputs.push(Input::Connected { peer, dialed, path });
        // A caller finishes its handshake first, so the peer can't have chosen this dial of ours.
        if let Some(unfinished) = self.dial_to(peer) {
            self.link(unfinished).close(now);
        }
    }

    /// Closes a link, and tells the node if that leaves it with none to the member.
    fn end(&mut self, now: Instant, handle: ConnectionHandle, why: impl Display) {
        let link = self.link(handle);
        debug!("the link with {} ends: {why}", link.connection.remote_address());
        let stage = mem::replace(&mut link.stage, Stage::Ended);
        link.close(now);
        let peer = match stage {
            Stage::Linked(peer, _) => {
                self.shaper.unlink(peer);
                self.linked.remove(&peer).and(Some(peer))
            }
            Stage::Dialing(peer) if !self.linked.contains_key(&peer) => Some(peer),
            _ => None,
        };
        self.inputs.extend(peer.map(Input::Disconnected));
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
        for (&handle, link) in &self.links {
            if let Some(peer) = link.peer() {
                let round_trip = link.connection.rtt();
                self.shaper.measured(peer, round_trip);
                self.inputs.push(Input::Measured { peer, round_trip });
            } else if link.handshake_is_overdue(now) {
                overdue.push(handle);
            }
        }
        for handle in overdue {
            self.end(now, handle, "the handshake took too long");
        }
    }

    fn uptime(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.began)
    }

    fn dial_to(&self, peer: MemberId) -> Option<ConnectionHandle> {
        let is_dial = |link: &Link| matches!(link.stage, Stage::Dialing(whom) if whom == peer);
        self.links.iter().find(|(_, link)| is_dial(link)).map(|(&handle, _)| handle)
    }

    fn link(&mut self, handle: ConnectionHandle) -> &mut Link {
        self.links.get_mut(&handle).expect("a link lasts as long as the endpoint knows its handle")
    }
}

#[cfg(test)]
mod tests;
