//! Fetching the pieces of a certified ledger from several neighbours at once.
//!
//! Each piece comes whole from one neighbour, so a false one shows who lied. It comes in slices,
//! the next asked for when the last is here, since a whole piece would overflow a thin link's
//! modem. A neighbour that is late goes on with its piece, but holds no place among those in flight
//! and is given no other. So a liar can't slow the rest, and nothing is lost when it is our link
//! that is slow.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet};
use tidewatch_ledger::PIECE_BYTES;
use tidewatch_mesh::Capacity;

use super::Asking;
use super::doubts::Doubts;
use crate::wire::{Message, Slice};

pub(super) const IN_FLIGHT_MAX: usize = 16;
/// On a thin link, slices are cut so that this many just cover a round trip.
const IN_FLIGHT_MIN: usize = 4;
const SLICES_A_SECOND: u64 = 5;
/// On average. A wide link is asked for no more than it can bring in a second.
pub(super) const PIECE_BITS: u64 = 8 * 6000;
/// For each piece in flight. One neighbour's allowance is a fifth of even a thin link.
const HOLDERS_EACH: usize = 2;

/// By hash. They are kept across ledgers, since much of one is in the next.
pub(super) type Held = BTreeMap<Hash, Vec<u8>>;

pub(super) struct Pieces {
    height: Height,
    hashes: Vec<Hash>,
    in_flight_max: usize,
    slice_bytes: usize,
    /// The neighbours that are keeping this ledger for us,
    holders: MemberSet,
    /// and those that turned out not to.
    failed: MemberSet,
    attempts: Vec<Attempt>,
    pub received_bytes: u64,
}

struct Attempt {
    peer: MemberId,
    piece: usize,
    bytes: Vec<u8>,
    /// When the slice that was asked for becomes late, if one is owed.
    late_at: Option<Duration>,
    has_been_late: bool,
}

impl Pieces {
    pub fn new(height: Height, hashes: Vec<Hash>, offerer: MemberId, link: Capacity) -> Pieces {
        let slice_bytes = (link.down_bits_s / 8 / SLICES_A_SECOND) as usize;
        Pieces {
            height,
            hashes,
            in_flight_max: ((link.down_bits_s / PIECE_BITS) as usize)
                .clamp(IN_FLIGHT_MIN, IN_FLIGHT_MAX),
            slice_bytes: slice_bytes.clamp(1, *PIECE_BYTES.end()),
            holders: MemberSet::from_iter([offerer]),
            failed: MemberSet::new(),
            attempts: Vec::new(),
            received_bytes: 0,
        }
    }

    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    pub fn has_holders(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.holders.remove(peer);
        self.attempts.retain(|attempt| attempt.peer != peer);
    }

    /// Has a few of those who have had this ledger keep it, before they let it go.
    pub fn find_holders(&mut self, asking: &mut Asking<impl Rng>) {
        let wanted = (self.in_flight_max * HOLDERS_EACH).saturating_sub(self.holders.len());
        let able = asking.claiming(|height| height >= self.height);
        let others = able.difference(&self.holders).difference(&self.failed);
        for peer in others.iter().choose_multiple(asking.rng, wanted) {
            self.holders.insert(peer);
            let nothing = Slice { height: self.height, piece: 0, from: 0, bytes: 0 };
            asking.send(peer, &Message::WantSlice(nothing));
        }
    }

    pub fn ask(&mut self, held: &Held, doubts: &mut Doubts, asking: &mut Asking<impl Rng>) {
        self.attempts.retain(|attempt| !held.contains_key(&self.hashes[attempt.piece]));
        let (mut free, mut in_flight) = (self.holders.clone(), 0);
        for attempt in &mut self.attempts {
            if attempt.late_at.is_some_and(|late_at| asking.now() >= late_at) {
                attempt.has_been_late = true;
                free.remove(attempt.peer);
            } else {
                in_flight += 1;
            }
        }
        for _ in in_flight..self.in_flight_max {
            let Some((piece, among)) = self.next(held, &free) else { break };
            self.attempts.extend(doubts.take_turn(&among, asking.rng).map(|peer| Attempt {
                peer,
                piece,
                bytes: Vec::new(),
                late_at: None,
                has_been_late: false,
            }));
        }
        for attempt in self.attempts.iter_mut().filter(|attempt| attempt.late_at.is_none()) {
            attempt.late_at = Some(asking.late_at());
            let slice = attempt.slice(self.height, self.slice_bytes);
            asking.send(attempt.peer, &Message::WantSlice(slice));
        }
    }

    /// A piece to begin on, and who may be asked for it. Second copies come last.
    fn next(&self, held: &Held, free: &MemberSet) -> Option<(usize, MemberSet)> {
        let attempts = |piece| self.attempts.iter().filter(move |it| it.piece == piece);
        let lacking = (0..self.hashes.len()).filter(|&at| !held.contains_key(&self.hashes[at]));
        let untouched = lacking.clone().filter(|&piece| attempts(piece).next().is_none());
        let late = lacking.filter(|&piece| attempts(piece).all(|it| it.has_been_late));
        let others = |piece| free.difference(&attempts(piece).map(|it| it.peer).collect());
        untouched.chain(late).map(|piece| (piece, others(piece))).find(|it| !it.1.is_empty())
    }

    pub fn receive(
        &mut self,
        peer: MemberId,
        (slice, bytes): (Slice, Vec<u8>),
        held: &mut Held,
        doubts: &mut Doubts,
    ) {
        let is_answered =
            |it: &Attempt| it.peer == peer && it.slice(self.height, self.slice_bytes) == slice;
        let Some(at) = self.attempts.iter().position(is_answered) else { return };
        let mut attempt = Attempt { late_at: None, ..self.attempts.swap_remove(at) };
        attempt.bytes.extend(&bytes);
        let hash = self.hashes[attempt.piece];
        if Hash::of_bytes(&attempt.bytes) == hash {
            if !attempt.has_been_late {
                doubts.clear(peer);
            }
            held.insert(hash, attempt.bytes);
        } else if bytes.len() == slice.bytes && attempt.bytes.len() < *PIECE_BYTES.end() {
            self.attempts.push(attempt);
        } else {
            self.failed.insert(peer);
            return self.unlink(peer);
        }
        self.received_bytes += bytes.len() as u64;
    }
}

impl Attempt {
    fn slice(&self, height: Height, bytes: usize) -> Slice {
        Slice { height, piece: self.piece, from: self.bytes.len(), bytes }
    }
}
