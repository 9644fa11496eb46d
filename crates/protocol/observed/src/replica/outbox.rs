//! One turn's mail, and the room that the link has for it.
//!
//! The transport paces each class, and each peer by its credit. But what waits there grows stale,
//! while what waits in the store is replaced by newer. So a turn makes only what will have left by
//! the next, and a slower link is offered less.

use std::time::Duration;

use tidewatch_fleet::MemberId;
use tidewatch_mesh::{ByClass, Class, OWN_PACKET_OVERHEAD_BYTES};

use super::message::Message;
use crate::port::{self, Envelope, Routes};

pub const PACKET_BYTES: usize = 1100;
/// Reading so many bytes of state counts as sending one, which bounds the CPU that a peer can use.
const READ_PER_BYTE: usize = 48;
/// For all neighbours on LANs together: the whole fleet's telemetry for each of a farm.
const LAN_BYTES_S: f64 = 2_500_000.0;

pub struct Outbox<'a> {
    pub routes: &'a Routes,
    pub mail: Vec<(MemberId, Class, Envelope)>,
    turn: Duration,
    room_bytes: ByClass<usize>,
    lan_room_bytes: usize,
}

impl Outbox<'_> {
    pub fn new(routes: &Routes, members: usize) -> Outbox<'_> {
        let (up, sent) = (routes.link.up.usable_bits_s, &routes.link.sent_bits_s);
        let decisions = sent[Class::Decisions as usize] + sent[Class::DecisionCatchUp as usize];
        let spare_bytes_s = up.saturating_sub(decisions) as f64 / 8.0;
        let turn = port::turn(members);
        // Mail leaves a tick after its turn, and the next turn's may be late.
        let bytes = (spare_bytes_s * turn.as_secs_f64() * 1.5) as usize;
        let room_bytes =
            routes.link.queued_bytes.map(|queued| bytes.max(PACKET_BYTES).saturating_sub(queued));
        let lan_room_bytes = (LAN_BYTES_S * turn.as_secs_f64()) as usize;
        Outbox { routes, mail: Vec::new(), turn, room_bytes, lan_room_bytes }
    }

    /// While there is any, a larger message may go whole.
    pub fn room(&self, class: Class) -> usize {
        self.room_bytes[class as usize]
    }

    pub fn room_for(&self, peer: MemberId, class: Class) -> usize {
        if self.routes.local.contains(peer) { self.lan_room_bytes } else { self.room(class) }
    }

    pub fn may_send(&self, peer: MemberId, class: Class) -> bool {
        self.room_for(peer, class) > 0
            && self.routes.ready.contains(peer)
            && !self.routes.link.clogged[class as usize].contains(peer)
    }

    /// What one turn should give a peer in one class. It has other neighbours, and we hear that it
    /// is clogged only a turn later.
    pub fn turn_bytes(&self, peer: MemberId) -> usize {
        let their_bytes_s = self.routes.down_bits_s(peer) as f64 / 8.0;
        PACKET_BYTES.max((their_bytes_s * self.turn.as_secs_f64() / 2.0) as usize)
    }

    /// Gives the bytes that it takes.
    pub fn send(&mut self, peer: MemberId, class: Class, message: &Message) -> usize {
        let envelope = Envelope::from(message);
        let bytes = envelope.bytes() + OWN_PACKET_OVERHEAD_BYTES;
        match self.routes.local.contains(peer) {
            true => self.lan_room_bytes = self.lan_room_bytes.saturating_sub(bytes),
            false => self.spend(class, bytes),
        }
        self.mail.push((peer, class, envelope));
        bytes
    }

    /// Gives the bytes that it counts as.
    pub fn charge_reading(&mut self, class: Class, bytes: usize) -> usize {
        self.spend(class, bytes / READ_PER_BYTE);
        self.lan_room_bytes = self.lan_room_bytes.saturating_sub(bytes / READ_PER_BYTE);
        bytes / READ_PER_BYTE
    }

    fn spend(&mut self, class: Class, bytes: usize) {
        self.room_bytes[class as usize] = self.room(class).saturating_sub(bytes);
    }
}
