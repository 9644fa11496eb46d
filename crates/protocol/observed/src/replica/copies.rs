//! Copies of a node's own history, which its neighbours take before it may let go of any.
//!
//! That a neighbour holds our *state* says nothing of our history: after a cut or in a burst it
//! takes the sum of the updates, and not the updates. So each closed segment's own records are sent
//! whole to some *keepers*, and count as shared once those say that they have flushed them.
//!
//! Nobody can prove that of its disk, so the keepers must have more weight than liars can. In a large
//! fleet a node's neighbours have less. It then sends the segment to [`KEEPERS`], in case its disk is
//! lost, and does not count it as shared. We choose keepers in an order drawn at each start, and pass
//! one over only when it is long silent, very slow or loses its link. So answering first gains a liar
//! nothing, and neither does holding on to its place.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Roster, Timestamp};
use tidewatch_mesh::Class;

use super::Replica;
use super::message::Message;
use super::outbox::{Outbox, PACKET_BYTES};
use super::recall::LENT_BYTES;
use crate::record::{self, Opening};
use crate::state::holding::Holding;
use crate::state::pack::{Pack, Unpack};

/// Two thirds of the neighbours that a node keeps on a good link, so that the rest may be silent.
const KEEPERS: usize = 16;
/// A segment is seldom over 8 MB, but it opens with the author's whole state, and may grow as large
/// as the fleet's. More than this goes as several copies.
const COPY_BYTES_MAX: u64 = 64 << 20;
/// Of the runs in one copy. A keeper spends about a second on reading one, and the rest is a gap.
const RUNS_BYTES_MAX: u64 = 12 << 20;
/// Every record of an author's has a hash or a signature.
const RECORD_BYTES_MIN: usize = 32;
pub const PART_BYTES_MAX: usize = 32 << 10;
/// Sent and not yet answered. Well within what a port keeps of one neighbour's mail.
const WINDOW_BYTES: u64 = 256 << 10;
/// With no progress for so long, a keeper is sent the rest again. After thrice that it is replaced.
const PATIENCE: Duration = Duration::from_secs(10);
const ATTEMPTS: u32 = 3;
/// A keeper that takes less, while our own link has room, goes on with another beside it.
const KEEPER_BYTES_S_MIN: u64 = 8 << 10;

/// Names the copy of one segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub segment: Timestamp,
    pub content: Hash,
    pub bytes: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub label: Label,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

/// One author's records of one segment, put end to end.
#[derive(Debug, Clone)]
pub struct Parcel {
    label: Label,
    bytes: Vec<u8>,
}

impl Parcel {
    /// One, unless that would be too large. None if the segment has no updates of `author`'s.
    pub fn of(segment: Timestamp, records: Vec<Vec<u8>>, author: MemberId) -> Vec<Parcel> {
        let own = record::thin(records, author);
        let is_run = |it: &&Vec<u8>| record::decode(it).is_some_and(|it| it.0.as_run().is_some());
        let runs_bytes: u64 = own.iter().filter(is_run).map(|it| framed_bytes(it)).sum();
        if runs_bytes == 0 {
            return Vec::new();
        }
        let is_small = runs_bytes <= RUNS_BYTES_MAX
            && own.iter().map(|it| framed_bytes(it)).sum::<u64>() <= COPY_BYTES_MAX;
        let pieces = if is_small { vec![own] } else { split(segment, own) };
        let pack = |(records, name): (Vec<_>, u64)| Parcel::packed(Timestamp(name), &records);
        pieces.into_iter().zip(segment.0..).map(pack).collect()
    }

    /// Of these very records, as a keeper has them.
    pub fn packed(segment: Timestamp, records: &[Vec<u8>]) -> Parcel {
        let mut bytes = Vec::new();
        records.iter().for_each(|record| bytes.chunk(record));
        let content = Hash::of_bytes(&bytes);
        Parcel { label: Label { segment, content, bytes: bytes.len() as u64 }, bytes }
    }

    /// What one who recalls it is given from `offset` on.
    pub fn lend(&self, offset: u64) -> &[u8] {
        let rest = usize::try_from(offset).ok().and_then(|it| self.bytes.get(it..));
        rest.map_or(&[], |it| &it[..it.len().min(LENT_BYTES)])
    }

    pub fn label(&self) -> Label {
        self.label
    }
}

/// One author's runs, as segments that each fit a copy, and are named a millisecond apart. Each opens
/// with the branch that its first run follows, and as many others as fit half of it.
fn split(segment: Timestamp, own: Vec<Vec<u8>>) -> Vec<Vec<Vec<u8>>> {
    let wall = record::opening_of(&own).map_or(segment, |it| it.wall);
    let (mut holding, mut pieces) = (Holding::default(), Vec::<Vec<Vec<u8>>>::new());
    // Of the last piece: the size of its runs, and the snapshots that a reader of it comes to.
    let (mut size, mut reached) = (0, BTreeSet::new());
    for bytes in own {
        let Some((record, pages)) = record::decode(&bytes) else { continue };
        let led_to = record.replay(pages, &holding);
        if let Some(run) = record.as_run() {
            let mut branches = holding.branches().to_vec();
            branches.sort_by_key(|it| !run.follows(it.seal.place));
            let base = branches.first().filter(|it| run.follows(it.seal.place));
            if pieces.is_empty()
                || size + framed_bytes(&bytes) > RUNS_BYTES_MAX
                || base.is_some_and(|it| !reached.contains(&it.seal.content))
            {
                let opening = Opening { name: Timestamp(segment.0 + pieces.len() as u64), wall };
                let (mut piece, mut room) = (Vec::new(), COPY_BYTES_MAX / 2);
                (size, reached) = (0, BTreeSet::new());
                for branch in branches {
                    let snapshot = record::snapshot(&branch, &BTreeMap::new());
                    if let Some(left) = room.checked_sub(framed_bytes(&snapshot)) {
                        room = left;
                        reached.insert(branch.seal.content);
                        piece.push(snapshot);
                    }
                }
                piece.insert(0, record::opening(opening, piece.len()));
                pieces.push(piece);
            }
            size += framed_bytes(&bytes);
            reached.extend(led_to.iter().map(|it| it.seal.content));
            pieces.last_mut().expect("one has been begun").push(bytes);
        }
        led_to.and_then(|snapshot| holding.admit(&snapshot, None));
    }
    pieces
}

/// At most, with its length before it.
fn framed_bytes(record: &[u8]) -> u64 {
    record.len() as u64 + 5
}

impl Part {
    pub fn end(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

impl Label {
    /// The records, if these are the bytes that it names and they speak of `author` alone.
    pub fn unpack(&self, bytes: &[u8], author: MemberId) -> Option<Vec<Vec<u8>>> {
        let (mut rest, mut records) = (Unpack(bytes), Vec::new());
        while !rest.is_empty() {
            let record = rest.chunk().ok()?;
            let is_own = record::author(record) == Some(author) && record.len() >= RECORD_BYTES_MIN;
            let is_opening = || record::opening_of(&[record.into()]).is_some();
            (is_own || records.is_empty() && is_opening()).then(|| records.push(record.into()))?;
        }
        (Hash::of_bytes(bytes) == self.content).then_some(records)
    }
}

#[derive(Debug, Default)]
struct Transfer {
    sent: u64,
    answered: u64,
    /// What had been sent when it was last seen to keep up with our link.
    awaited: u64,
    moved_at: Duration,
    attempts: u32,
    /// It is sent one packet an attempt until it answers. A keeper whose disk is short never does.
    is_doubted: bool,
    /// For how long our link has had room to spare meanwhile.
    waited: Duration,
}

impl Transfer {
    fn is_slow(&self) -> bool {
        self.waited > PATIENCE * ATTEMPTS + Duration::from_secs(self.answered / KEEPER_BYTES_S_MIN)
    }
}

#[derive(Debug)]
pub struct Copies {
    parcel: Option<Parcel>,
    transfers: BTreeMap<MemberId, Transfer>,
    keepers: MemberSet,
    /// The neighbours of the last turn.
    ready: MemberSet,
    /// Those who were passed over, and when. They come after all others.
    silent_at: BTreeMap<MemberId, Duration>,
    turn_at: Duration,
    /// When the parcel was given, and whether the neighbours that have not been passed over since
    /// could still be enough.
    given_at: Duration,
    may_be_enough: bool,
    /// Secret, and so is the order of keepers that it gives.
    salt: Hash,
    /// Of others' copies: what waits for the disk, and what that has said.
    pub unwritten: BTreeMap<MemberId, Part>,
    pub receipts: BTreeMap<MemberId, (Label, u64)>,
}

impl Copies {
    pub fn new(seed: &[u8; 32]) -> Copies {
        Copies {
            salt: Hash::of("keepers", seed),
            parcel: None,
            transfers: BTreeMap::new(),
            keepers: MemberSet::new(),
            ready: MemberSet::new(),
            silent_at: BTreeMap::new(),
            turn_at: Duration::ZERO,
            given_at: Duration::ZERO,
            may_be_enough: false,
            unwritten: BTreeMap::new(),
            receipts: BTreeMap::new(),
        }
    }

    /// Sends this to keepers, until it is [finished](Copies::finish).
    pub fn begin(&mut self, parcel: Parcel) {
        (self.transfers, self.keepers) = Default::default();
        (self.parcel, self.given_at) = (Some(parcel), self.turn_at);
    }

    /// None while a parcel is being sent. Otherwise whether those that say they have flushed it, who are as many as
    /// can be had, may all be liars.
    pub fn finish(&mut self, (me, roster): (MemberId, &Roster)) -> Option<bool> {
        let is_doubted = self.parcel.is_some() && !are_enough(&self.keepers, me, roster);
        if is_doubted && (self.keepers.len() < KEEPERS || self.may_be_enough) {
            return None;
        }
        self.parcel = None;
        Some(is_doubted)
    }

    /// Whether the present neighbours would be enough.
    pub fn has_enough_keepers(&self, (me, roster): (MemberId, &Roster)) -> bool {
        are_enough(&self.ready, me, roster)
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.silent_at.extend(self.transfers.remove(&peer).map(|_| (peer, self.turn_at)));
    }

    pub fn take_receipt(&mut self, now: Duration, peer: MemberId, label: Label, held: u64) {
        let is_current = self.parcel.as_ref().is_some_and(|parcel| parcel.label == label);
        let Some(transfer) = self.transfers.get_mut(&peer).filter(|_| is_current) else { return };
        if held == label.bytes {
            self.transfers.remove(&peer);
            self.keepers.insert(peer);
        } else if held < label.bytes {
            transfer.is_doubted = false;
            // A liar could keep its place for ever by taking a byte at a time.
            if held / PART_BYTES_MAX as u64 > transfer.answered / PART_BYTES_MAX as u64 {
                (transfer.moved_at, transfer.attempts) = (now, 0);
            }
            // Only a new attempt goes back, so that a liar can't have the same part sent for ever.
            transfer.answered = transfer.answered.max(held);
            transfer.sent = transfer.sent.max(held);
        }
    }

    pub fn send(&mut self, now: Duration, (me, roster): (MemberId, &Roster), outbox: &mut Outbox) {
        self.receipts.retain(|&peer, &mut (label, held)| {
            let is_ready = outbox.routes.ready.contains(peer);
            is_ready.then(|| outbox.send(peer, Class::Observed, &Message::Copied(label, held)));
            !is_ready
        });
        let turn_lasted = now.saturating_sub(std::mem::replace(&mut self.turn_at, now));
        self.ready = outbox.routes.ready.clone();
        let Some(parcel) = &self.parcel else { return };
        self.transfers.retain(|&peer, transfer| {
            if now > transfer.moved_at + PATIENCE {
                (transfer.sent, transfer.moved_at) = (transfer.answered, now);
                (transfer.attempts, transfer.is_doubted) = (transfer.attempts + 1, true);
            }
            if transfer.attempts == ATTEMPTS || transfer.is_slow() {
                self.silent_at.insert(peer, now);
            }
            transfer.attempts < ATTEMPTS
        });
        let prompt = self.transfers.iter().filter(|(_, it)| !it.is_slow()).map(|(&peer, _)| peer);
        let mut chosen = self.keepers.union(&prompt.collect());
        let passed_over = self.silent_at.iter().filter(|(_, at)| **at >= self.given_at);
        let untried = self.ready.difference(&passed_over.map(|it| *it.0).collect());
        self.may_be_enough = are_enough(&self.keepers.union(&untried), me, roster);
        let may_be_shared = are_enough(&self.keepers.union(&self.ready), me, roster);
        while !are_enough(&chosen, me, roster)
            && (may_be_shared || chosen.len() < KEEPERS)
            && self.transfers.len() < 2 * KEEPERS
        {
            let others = outbox.routes.ready.difference(&chosen);
            let others = (others.iter()).filter(|&peer| {
                roster.active(peer).is_some() && !self.transfers.contains_key(&peer)
            });
            let turn = |peer: &MemberId| {
                (self.silent_at.get(peer), Hash::of("keeper", &(self.salt, peer)))
            };
            let Some(peer) = others.min_by_key(turn) else { break };
            chosen.insert(peer);
            let is_doubted = self.silent_at.contains_key(&peer);
            self.transfers
                .insert(peer, Transfer { moved_at: now, is_doubted, ..Transfer::default() });
        }
        // The keeper that is furthest behind goes first, or a narrow link would starve it.
        let mut transfers = Vec::from_iter(&mut self.transfers);
        transfers.sort_by_key(|(_, transfer)| transfer.sent);
        for (&peer, transfer) in transfers {
            let window = if transfer.is_doubted { PACKET_BYTES as u64 } else { WINDOW_BYTES };
            let end = parcel.label.bytes.min(transfer.answered + window);
            while transfer.sent < end && outbox.may_send(peer, Class::History) {
                let length = PART_BYTES_MAX.min(outbox.room(Class::History).max(PACKET_BYTES));
                let (label, offset) = (parcel.label, transfer.sent);
                transfer.sent = end.min(offset + length as u64);
                let bytes = parcel.bytes[offset as usize..transfer.sent as usize].to_vec();
                outbox.send(peer, Class::History, &Message::Copy(Part { label, offset, bytes }));
            }
            // Our own link's slowness is not the keeper's silence, though a part is always on its way.
            let has_kept_up = transfer.answered >= transfer.awaited.min(transfer.sent);
            if has_kept_up && outbox.room(Class::History) == 0 {
                (transfer.moved_at, transfer.awaited) = (now, transfer.sent);
            }
        }
        if outbox.room(Class::History) > 0 {
            self.transfers.values_mut().for_each(|transfer| transfer.waited += turn_lasted);
        }
    }
}

/// Whether to go by the word of these neighbours: one of them is honest, or there is nobody else.
pub(super) fn are_enough(keepers: &MemberSet, me: MemberId, roster: &Roster) -> bool {
    let others: MemberSet = roster.all_active().map(|(id, _)| id).filter(|&id| id != me).collect();
    let count = keepers.iter().filter(|&keeper| others.contains(keeper)).count();
    count > 0 && (count == others.len() || roster.weight_of(keepers) >= roster.honest_minimum())
}

impl Replica {
    /// One that does not follow on from what waits is dropped, and will be sent again.
    pub(super) fn take_part(&mut self, author: MemberId, part: Part) {
        let end = part.offset.saturating_add(part.bytes.len() as u64);
        if end > part.label.bytes || part.label.bytes > COPY_BYTES_MAX {
            return;
        }
        match self.copies.unwritten.get_mut(&author).filter(|it| it.label == part.label) {
            Some(waiting)
                if waiting.end() == part.offset && end - waiting.offset <= WINDOW_BYTES =>
            {
                waiting.bytes.extend(part.bytes);
            }
            Some(_) => {}
            None => drop(self.copies.unwritten.insert(author, part)),
        }
    }
}
