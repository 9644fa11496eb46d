//! One process's connections: handshakes, and what to do when there are two to one peer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewatch_fleet::{MemberId, PublicKey};
use tidewatch_mesh::{Notice, PACKET_OVERHEAD_BYTES, Path, Release, Shapers, Via};
use tidewatch_node::sync::is_visitor;
use tidewatch_node::{Input, Lane};

use crate::connection::{Connection, Frames, PAYLOAD_BYTES_MAX};
use crate::paths::{Header, host_at};

const CALL_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The node gives up every dial but one that was to move a link.
const MOVE_TIMEOUT: Duration = Duration::from_secs(8);

/// When it was dialed, and by which host. Of two connections to one peer, both ends keep the later.
type ConnectionId = (Duration, usize);

#[derive(Debug)]
pub(crate) struct Packet {
    pub from: usize,
    pub to: usize,
    pub header: Header,
    id: ConnectionId,
    body: Body,
}

/// The other end of a connection.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FarEnd {
    host: usize,
    id: ConnectionId,
    pub path: Path,
}

/// A packet that has yet to leave its host.
pub(crate) struct Outgoing {
    pub far: FarEnd,
    body: Body,
}

#[derive(Debug)]
enum Body {
    /// For the holder of this key, or for anyone.
    Call(Option<PublicKey>),
    /// Each with the key of whoever answers.
    Answer(PublicKey),
    WrongKey(PublicKey),
    /// A caller names itself until it hears back: that is the handshake's last flight.
    Frames(Frames, Option<PublicKey>),
    Close,
}

impl Body {
    fn bytes(&self) -> usize {
        PACKET_OVERHEAD_BYTES
            + match self {
                Body::Call(_) | Body::Answer(_) | Body::WrongKey(_) => PAYLOAD_BYTES_MAX,
                Body::Frames(frames, _) => frames.len,
                Body::Close => 0,
            }
    }
}

impl Packet {
    pub fn bytes(&self) -> usize {
        self.body.bytes()
    }
}

impl Outgoing {
    pub fn bytes(&self) -> usize {
        self.body.bytes()
    }

    pub fn sent_by(self, from: usize, header: Header) -> Packet {
        Packet { from, to: self.far.host, header, id: self.far.id, body: self.body }
    }
}

impl FarEnd {
    /// By whatever path.
    fn is(self, other: FarEnd) -> bool {
        (self.host, self.id) == (other.host, other.id)
    }
}

struct Dial {
    far: FarEnd,
    key: Option<PublicKey>,
    called_at: Duration,
    again_at: Duration,
}

struct Link {
    far: FarEnd,
    confirmed: bool,
    connection: Connection,
}

pub(crate) struct Endpoint {
    host: usize,
    key: PublicKey,
    /// It answers calls only on a LAN.
    pub is_vessel: bool,
    dials: BTreeMap<(MemberId, Path), Dial>,
    /// The latest call that we answered from each host on each path, and when.
    answered: BTreeMap<(usize, Path), (ConnectionId, Duration)>,
    links: BTreeMap<MemberId, Link>,
    outbox: Vec<Outgoing>,
    pub shapers: Shapers,
    /// Links take turns to send first.
    flushes: usize,
}

impl Endpoint {
    pub fn new(host: usize, key: PublicKey, shapers: Shapers) -> Endpoint {
        let (is_vessel, dials, answered, links, outbox, flushes) = Default::default();
        Endpoint { host, key, is_vessel, dials, answered, links, outbox, shapers, flushes }
    }

    pub fn dial(
        &mut self,
        now: Duration,
        peer: MemberId,
        key: Option<PublicKey>,
        (host, path): (usize, Path),
    ) {
        let far = FarEnd { host, id: (now, self.host), path };
        self.dials.insert((peer, path), Dial { far, key, called_at: now, again_at: now });
    }

    pub fn hang_up(&mut self, peer: MemberId) {
        self.dials.retain(|(dialed, _), _| *dialed != peer);
        if let Some(far) = self.unlink(peer) {
            self.post(far, Body::Close);
        }
    }

    pub fn send(&mut self, peer: MemberId, lane: Lane, bytes: Vec<u8>) {
        if let Some(Link { far, connection, .. }) = self.links.get_mut(&peer) {
            self.shapers.of(far.path.via).queued(peer, lane, connection.send(lane, bytes));
        }
    }

    pub fn measure(&mut self, inputs: &mut Vec<Input>) {
        for (&peer, Link { far, connection: Connection { round_trip, .. }, .. }) in &self.links {
            self.shapers.of(far.path.via).measured(peer, *round_trip);
            inputs.push(Input::Measured { peer, round_trip: *round_trip });
        }
    }

    /// Hands over all that is due.
    pub fn flush(&mut self, now: Duration, mut transmit: impl FnMut(Outgoing)) {
        self.dials.retain(|(peer, _), dial| {
            now < dial.far.id.0 + MOVE_TIMEOUT || !self.links.contains_key(peer)
        });
        for dial in self.dials.values_mut().filter(|dial| now >= dial.again_at) {
            (dial.called_at, dial.again_at) = (now, now + (now - dial.far.id.0) + CALL_AGAIN_AFTER);
            self.outbox.push(Outgoing { far: dial.far, body: Body::Call(dial.key) });
        }
        for packet in self.outbox.drain(..) {
            self.shapers.of(packet.far.path.via).sent(now, None, packet.bytes());
            transmit(packet);
        }
        for Release { peer, lane, bytes } in self.shapers.release(now) {
            self.links.entry(peer).and_modify(|link| link.connection.release(lane, bytes));
        }
        let mut links: Vec<_> = self.links.iter_mut().collect();
        self.flushes += 1;
        let first = self.flushes % links.len().max(1);
        links.rotate_left(first);
        for (&peer, Link { far, confirmed, connection }) in links {
            let shaper = self.shapers.of(far.path.via);
            if let Some(report) = shaper.report(now, peer) {
                connection.send(Lane::Express, report);
            }
            while now >= connection.due_at {
                let Some(frames) = connection.next_packet(now) else {
                    shaper.drained(peer);
                    break;
                };
                let body = Body::Frames(frames, (!*confirmed).then_some(self.key));
                shaper.sent(now, Some(peer), body.bytes());
                transmit(Outgoing { far: *far, body });
                if !connection.has_datagrams() && !shaper.may_send(peer) {
                    connection.hold();
                }
            }
        }
    }

    pub fn receive(
        &mut self,
        now: Duration,
        (arrived_at, Packet { from, header, id, body, .. }): (Duration, Packet),
        admits: impl Fn(&PublicKey) -> Option<MemberId>,
        inputs: &mut Vec<Input>,
    ) {
        let path = Path { via: header.via(), address: header.source };
        let far = FarEnd { host: from, id, path };
        let linked = self.links.iter().find(|(_, link)| link.far.is(far)).map(|(&peer, _)| peer);
        self.shapers.of(path.via).arrived(arrived_at, linked, body.bytes());
        match body {
            Body::Call(_) if self.is_vessel && path.via != Via::Lan => {}
            Body::Call(key) if key.is_none_or(|key| key == self.key) => {
                self.answered.insert((from, path), (id, now));
                self.post(far, Body::Answer(self.key));
            }
            Body::Call(_) => self.post(far, Body::WrongKey(self.key)),
            Body::WrongKey(key) => {
                if let Some((peer, dial)) = self.take_dial(far) {
                    inputs.push(Input::Unrecognised(key, dial.far.path));
                    inputs.extend(self.disconnection(peer));
                }
            }
            Body::Answer(key) => {
                if let Some((peer, dial)) = self.take_dial(far) {
                    self.dials.retain(|(dialed, _), _| *dialed != peer);
                    self.open((peer, key), dial.far, dial.called_at..now, inputs);
                }
            }
            Body::Frames(frames, caller) => {
                if let Some(key) = caller
                    && let Some(&(answered, at)) = self.answered.get(&(from, path))
                    && answered == id
                {
                    self.answered.remove(&(from, path));
                    let is_free = |it: &MemberId| !is_visitor(*it) || !self.links.contains_key(it);
                    match admits(&key).filter(is_free) {
                        Some(peer) => self.open((peer, key), far, at..now, inputs),
                        None => self.post(far, Body::Close),
                    }
                }
                self.deliver((now, arrived_at), far, frames, inputs);
            }
            Body::Close => {
                let dialed = self.take_dial(far).map(|(peer, _)| peer);
                let peer = dialed.or(linked.inspect(|&peer| _ = self.unlink(peer)));
                inputs.extend(peer.and_then(|peer| self.disconnection(peer)));
            }
        }
    }

    fn deliver(
        &mut self,
        (now, arrived_at): (Duration, Duration),
        far: FarEnd,
        mut frames: Frames,
        inputs: &mut Vec<Input>,
    ) {
        let Some((&peer, link)) = self.links.iter_mut().find(|(_, it)| it.far.is(far)) else {
            return;
        };
        // One that was reached by a detour answers from another address in the roster.
        if far.path != link.far.path && host_at(far.path.address).is_some() {
            // As in QUIC, only the end that dialed can move.
            if far.id.1 == self.host {
                return;
            }
            link.far = far;
            inputs.push(Input::Network(Notice::Moved(peer, far.path.address)));
        }
        link.confirmed = true;
        let shaper = self.shapers.of(far.path.via);
        for bytes in std::mem::take(&mut frames.datagrams) {
            if !shaper.hear(arrived_at, peer, &bytes) {
                inputs.push(Input::Received { peer, bytes });
            }
        }
        shaper.streamed(peer, frames.streamed_bytes());
        link.connection.receive(now, frames, |bytes| inputs.push(Input::Received { peer, bytes }));
    }

    /// If neither a link nor a dial to it is left.
    fn disconnection(&self, peer: MemberId) -> Option<Input> {
        let is_dialed = self.dials.keys().any(|(dialed, _)| *dialed == peer);
        (!is_dialed && !self.links.contains_key(&peer)).then_some(Input::Disconnected(peer))
    }

    fn take_dial(&mut self, far: FarEnd) -> Option<(MemberId, Dial)> {
        let ((peer, _), dial) = self.dials.extract_if(.., |_, dial| dial.far.is(far)).next()?;
        Some((peer, dial))
    }

    fn unlink(&mut self, peer: MemberId) -> Option<FarEnd> {
        let Link { far, .. } = self.links.remove(&peer)?;
        self.shapers.of(far.path.via).unlink(peer);
        Some(far)
    }

    fn open(
        &mut self,
        (peer, key): (MemberId, PublicKey),
        far: FarEnd,
        handshake: Range<Duration>,
        inputs: &mut Vec<Input>,
    ) {
        match self.links.get(&peer).map(|link| link.far) {
            Some(old) if old.id >= far.id => return,
            Some(old) if old.path.via != far.path.via => _ = self.unlink(peer),
            _ => {}
        }
        let (dialed, round_trip) = (far.id.1 == self.host, handshake.end - handshake.start);
        self.shapers.of(far.path.via).link(handshake.end, peer);
        let connection = Connection::new(round_trip);
        self.links.insert(peer, Link { far, confirmed: !dialed, connection });
        inputs.push(Input::Connected { peer, dialed, path: far.path });
        inputs.extend(is_visitor(peer).then_some(Input::Proved(peer, key)));
        inputs.push(Input::Measured { peer, round_trip });
    }

    fn post(&mut self, far: FarEnd, body: Body) {
        self.outbox.push(Outgoing { far, body });
    }
}
