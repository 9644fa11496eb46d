//! One process's connections: handshakes, and what to do when there are two to one peer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidewatch_fleet::{MemberId, PublicKey};
use tidewatch_mesh::{PACKET_OVERHEAD_BYTES, Release, Shaper};
use tidewatch_node::{Input, Lane};

use crate::connection::{Connection, Frames, PAYLOAD_BYTES_MAX};

const CALL_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// When it was dialed, and by which host. Of two connections to one peer, both ends keep the later.
type ConnectionId = (Duration, usize);

#[derive(Debug)]
pub(crate) struct Packet {
    pub from: usize,
    pub to: usize,
    id: ConnectionId,
    body: Body,
}

#[derive(Debug)]
enum Body {
    /// For the holder of this key, or for anyone.
    Call(Option<PublicKey>),
    Answer,
    WrongKey,
    /// A caller names itself until it hears back: that is the handshake's last flight.
    Frames(Frames, Option<PublicKey>),
    Close,
}

impl Packet {
    pub fn bytes(&self) -> usize {
        PACKET_OVERHEAD_BYTES
            + match &self.body {
                Body::Call(_) | Body::Answer | Body::WrongKey => PAYLOAD_BYTES_MAX,
                Body::Frames(frames, _) => frames.len,
                Body::Close => 0,
            }
    }
}

struct Dial {
    id: ConnectionId,
    host: usize,
    key: Option<PublicKey>,
    called_at: Duration,
    again_at: Duration,
}

struct Link {
    id: ConnectionId,
    host: usize,
    confirmed: bool,
    connection: Connection,
}

pub(crate) struct Endpoint {
    host: usize,
    key: PublicKey,
    dials: BTreeMap<MemberId, Dial>,
    /// The latest call that we answered from each host, and when.
    answered: BTreeMap<usize, (ConnectionId, Duration)>,
    links: BTreeMap<MemberId, Link>,
    outbox: Vec<Packet>,
    pub shaper: Shaper,
    /// Links take turns to send first.
    flushes: usize,
}

impl Endpoint {
    pub fn new(host: usize, key: PublicKey, shaper: Shaper) -> Endpoint {
        let (dials, answered, links) = Default::default();
        Endpoint { host, key, dials, answered, links, outbox: Vec::new(), shaper, flushes: 0 }
    }

    pub fn dial(&mut self, now: Duration, peer: MemberId, key: Option<PublicKey>, host: usize) {
        let dial = Dial { id: (now, self.host), host, key, called_at: now, again_at: now };
        self.dials.insert(peer, dial);
    }

    pub fn hang_up(&mut self, peer: MemberId) {
        self.dials.remove(&peer);
        self.shaper.unlink(peer);
        if let Some(link) = self.links.remove(&peer) {
            self.post(link.host, link.id, Body::Close);
        }
    }

    pub fn send(&mut self, peer: MemberId, lane: Lane, bytes: Vec<u8>) {
        if let Some(link) = self.links.get_mut(&peer) {
            self.shaper.queued(peer, lane, link.connection.send(lane, bytes));
        }
    }

    pub fn measure(&mut self, inputs: &mut Vec<Input>) {
        for (&peer, Link { connection: Connection { round_trip, .. }, .. }) in &self.links {
            self.shaper.measured(peer, *round_trip);
            inputs.push(Input::Measured { peer, round_trip: *round_trip });
        }
    }

    /// Hands over all that is due.
    pub fn flush(&mut self, now: Duration, mut transmit: impl FnMut(Packet)) {
        let from = self.host;
        for dial in self.dials.values_mut().filter(|dial| now >= dial.again_at) {
            (dial.called_at, dial.again_at) = (now, now + (now - dial.id.0) + CALL_AGAIN_AFTER);
            self.outbox.push(Packet {
                from,
                to: dial.host,
                id: dial.id,
                body: Body::Call(dial.key),
            });
        }
        for packet in self.outbox.drain(..) {
            self.shaper.sent(now, None, packet.bytes());
            transmit(packet);
        }
        for Release { peer, lane, bytes } in self.shaper.release(now) {
            self.links.entry(peer).and_modify(|link| link.connection.release(lane, bytes));
        }
        let mut links: Vec<_> = self.links.iter_mut().collect();
        self.flushes += 1;
        let first = self.flushes % links.len().max(1);
        links.rotate_left(first);
        for (&peer, Link { id, host, confirmed, connection }) in links {
            if let Some(report) = self.shaper.report(now, peer) {
                connection.send(Lane::Express, report);
            }
            while now >= connection.due_at {
                let Some(frames) = connection.next_packet(now) else {
                    self.shaper.drained(peer);
                    break;
                };
                let body = Body::Frames(frames, (!*confirmed).then_some(self.key));
                let packet = Packet { from, to: *host, id: *id, body };
                self.shaper.sent(now, Some(peer), packet.bytes());
                transmit(packet);
                if !connection.has_datagrams() && !self.shaper.may_send(peer) {
                    connection.hold();
                }
            }
        }
    }

    pub fn receive(
        &mut self,
        now: Duration,
        (arrived_at, packet): (Duration, Packet),
        admits: impl Fn(&PublicKey) -> Option<MemberId>,
        inputs: &mut Vec<Input>,
    ) {
        let mut links = self.links.iter();
        let link = links.find(|(_, it)| (it.host, it.id) == (packet.from, packet.id));
        self.shaper.arrived(arrived_at, link.map(|(&peer, _)| peer), packet.bytes());
        let Packet { from, id, body, .. } = packet;
        match body {
            Body::Call(key) if key.is_none_or(|key| key == self.key) => {
                self.answered.insert(from, (id, now));
                self.post(from, id, Body::Answer);
            }
            Body::Call(_) => self.post(from, id, Body::WrongKey),
            Body::WrongKey => {
                if let Some((peer, _)) = self.take_dial(from, id) {
                    inputs.push(Input::Unrecognised(peer));
                    inputs.extend(
                        (!self.links.contains_key(&peer)).then_some(Input::Disconnected(peer)),
                    );
                }
            }
            Body::Answer => {
                if let Some((peer, dial)) = self.take_dial(from, id) {
                    self.open(peer, from, id, dial.called_at..now, inputs);
                }
            }
            Body::Frames(mut frames, caller) => {
                if let Some(key) = caller
                    && let Some(&(answered, at)) = self.answered.get(&from)
                    && answered == id
                {
                    self.answered.remove(&from);
                    match admits(&key) {
                        Some(peer) => self.open(peer, from, id, at..now, inputs),
                        None => self.post(from, id, Body::Close),
                    }
                }
                let mut links = self.links.iter_mut();
                if let Some((&peer, link)) = links.find(|(_, it)| (it.host, it.id) == (from, id)) {
                    link.confirmed = true;
                    for bytes in std::mem::take(&mut frames.datagrams) {
                        if !self.shaper.hear(arrived_at, peer, &bytes) {
                            inputs.push(Input::Received { peer, bytes });
                        }
                    }
                    self.shaper.streamed(peer, frames.streamed_bytes());
                    link.connection
                        .receive(now, frames, |bytes| inputs.push(Input::Received { peer, bytes }));
                }
            }
            Body::Close => {
                let dialed = self.take_dial(from, id).map(|(peer, _)| peer);
                let linked =
                    self.links.extract_if(.., |_, it| (it.host, it.id) == (from, id)).next();
                let peer = dialed.or(linked.map(|it| it.0).inspect(|&it| self.shaper.unlink(it)));
                inputs.extend(
                    peer.filter(|peer| !self.links.contains_key(peer)).map(Input::Disconnected),
                );
            }
        }
    }

    fn take_dial(&mut self, host: usize, id: ConnectionId) -> Option<(MemberId, Dial)> {
        self.dials.extract_if(.., |_, dial| (dial.host, dial.id) == (host, id)).next()
    }

    fn open(
        &mut self,
        peer: MemberId,
        host: usize,
        id: ConnectionId,
        handshake: Range<Duration>,
        inputs: &mut Vec<Input>,
    ) {
        if self.links.get(&peer).is_some_and(|link| link.id >= id) {
            return;
        }
        let (dialed, round_trip) = (id.1 == self.host, handshake.end - handshake.start);
        self.shaper.link(handshake.end, peer);
        let connection = Connection::new(round_trip);
        self.links.insert(peer, Link { id, host, confirmed: !dialed, connection });
        inputs.push(Input::Connected { peer, dialed, path: Default::default() });
        inputs.push(Input::Measured { peer, round_trip });
    }

    fn post(&mut self, to: usize, id: ConnectionId, body: Body) {
        self.outbox.push(Packet { from: self.host, to, id, body });
    }
}
