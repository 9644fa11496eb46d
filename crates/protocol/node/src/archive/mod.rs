//! The whole order, and what it takes to prove any of it.
//!
//! Nothing waits for the archive. A node that jumps to a certified checkpoint knows the peaks of
//! the order's Merkle tree and is live at once; the entries that it skipped are a *gap*, which
//! `backfill` closes later, checking each answer against those peaks. Damage is only another
//! gap. A read that meets one says so and moves it to the front of the queue: it never skips.

mod backfill;
mod census;
mod excerpt;
mod index;
mod inheritance;
mod keys;
mod packed;
mod proofs;
mod refusals;
mod rivals;
mod signed;
mod skipped;
mod strays;
mod stretch;
mod tables;
mod tasks;
#[cfg(test)]
mod tests;

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Epoch, Genesis, Hash, MemberId, MemberSet, Roster, Timestamp};
use tidewatch_ledger::merkle::{Peaks, Subtree};
use tidewatch_ledger::{
    Certificate, Decision, Entry, KeyHash, Proposal, Refusal, Request, Succession,
};

use self::backfill::Backfill;
use self::census::Census;
pub use self::excerpt::Excerpt;
use self::index::Unfiled;
pub use self::packed::Packed;
pub use self::proofs::Unproven;
pub use self::refusals::Search;
pub(crate) use self::refusals::{REFUSAL_STANDS_FOR, Refused};
use self::rivals::Rivals;
pub(crate) use self::signed::rival_pairs;
pub use self::skipped::Skipped;
pub(crate) use self::stretch::STRETCH_ENTRIES;
pub use self::stretch::{Span, Stretch};
pub(crate) use self::tables::Key;
use self::tables::Tables;
pub use self::tasks::{Report, Task};
use crate::Store;

/// Hashes below this level are computed from the entries, which halves what the store holds.
const KEPT_LEVEL: u8 = 3;

/// Clients can ask faster than peers answer. Past this, they have to ask again.
const WANTS_MAX: usize = 256;

/// The answer is not on this node yet, and neighbours are being asked for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("this node is still fetching that part of the order from its neighbours, or can't save it")]
pub struct Missing;

/// A client's idempotency key, with what the archive knew of it.
#[derive(Debug, Clone)]
pub struct Idempotency {
    pub(crate) key: String,
    pub(crate) earlier: Option<Keyed>,
    /// A second copy of the earlier one, in case damage has taken it from the log.
    pub(crate) proposal: Option<Proposal>,
    /// How far the archive knew all the member's keys.
    pub(crate) searched: u64,
}

/// The proposal that was made under an idempotency key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keyed {
    pub(crate) id: Hash,
    asked: Hash,
    /// By a refounding. It has no verdict in this fleet, and will get none.
    pub(crate) is_left_out: bool,
}

impl Keyed {
    pub(crate) fn of(proposal: &Proposal) -> Keyed {
        Keyed { id: proposal.id(), asked: Keyed::asked(proposal.request()), is_left_out: false }
    }

    pub(crate) fn was_for(&self, request: &Request) -> bool {
        self.asked == Keyed::asked(request)
    }

    /// All that the client chose. A repeat is drafted anew, and need not be signed again.
    fn asked(request: &Request) -> Hash {
        let Request { decision, operator, reason, expires_in, due_in, .. } = request;
        // One retraction may answer for several, whatever reasons they gave.
        let reason = reason.as_ref().filter(|_| !matches!(decision, Decision::Retraction(_)));
        Hash::of("asked", &(decision, operator, reason, expires_in, due_in))
    }
}

pub struct Archive {
    tables: Tables,
    crypto: Crypto,
    founders: Roster,
    founded: Timestamp,
    /// From genesis, with no gap.
    successions: Vec<Succession>,
    /// The ledger's, and so the root of all trust here.
    order: Peaks,
    /// After a restart the store may be ahead of `order` for a while, or behind it.
    held: RangeSet<u64>,
    unfiled: Unfiled,
    /// The latest is enough to prove every entry before it.
    certificate: Option<Certificate>,
    wanted: RangeSet<u64>,
    wanted_ids: VecDeque<Hash>,
    backfill: Backfill,
    scrub_at: Duration,
    census: Census,
    /// The store's count, when the census began.
    mishaps: u64,
    /// How many ids it has found or has been given since, by their first two bytes.
    filed: Vec<u32>,
    rivals: Rivals,
    /// The member whose idempotency keys are taken from the entries.
    pub(crate) owner: Option<MemberId>,
    /// The positions at which it has no keyed entry that has not been noted.
    searched: RangeSet<u64>,
    /// No client is told that a later entry is final, but for a retraction. This node would forget
    /// it, and may be all that a refounding has.
    shown_max: u64,
    /// It holds entries that the certified order is proved to lack.
    has_diverged: bool,
}

impl Archive {
    pub fn open(store: Box<dyn Store>, genesis: &Genesis, crypto: Crypto) -> Archive {
        let tables = Tables::new(store);
        let mut archive = Archive {
            unfiled: Unfiled::default(),
            held: tables.get(Key::Held).unwrap_or_default(),
            shown_max: u64::MAX,
            has_diverged: false,
            searched: tables.get(Key::Searched).unwrap_or_default(),
            certificate: tables.get(Key::Certificate),
            successions: (0..).map_while(|epoch| tables.get(Key::Succession(epoch))).collect(),
            tables,
            crypto,
            founders: genesis.roster(),
            founded: genesis.founded,
            order: Peaks::default(),
            wanted: RangeSet::new(),
            wanted_ids: VecDeque::new(),
            backfill: Backfill::default(),
            scrub_at: Duration::ZERO,
            census: Census::default(),
            mishaps: 0,
            filed: Vec::new(),
            rivals: Rivals::default(),
            owner: None,
        };
        archive.reopen_unfiled();
        archive
    }

    /// Call this with the ledger's order whenever the ledger is restored or replaced.
    pub fn anchor(&mut self, order: &Peaks) {
        if self.order != *order {
            self.order = order.clone();
            order.iter().for_each(|(peak, hash)| self.tables.put(Key::Hash(peak), &hash));
        }
    }

    pub fn append(&mut self, entry: &Entry) {
        assert_eq!(entry.position, self.order.size() + 1, "the archive has lost its anchor");
        for (subtree, hash) in self.order.push(entry.hash()) {
            if subtree.level >= KEPT_LEVEL {
                self.tables.put(Key::Hash(subtree), &hash);
            }
        }
        // The ledger forgets a member's oldest starts, and then judges a rival like any other.
        if self.position_under(entry.proposal.origin()).is_some() {
            self.compare(&entry.proposal);
        }
        self.keep_ordered(entry);
    }

    /// Takes a certificate that the node has verified.
    pub fn certify(&mut self, certificate: &Certificate) {
        if certificate.checkpoint.position > self.certified_position() {
            self.tables.put(Key::Certificate, certificate);
            self.certificate = Some(certificate.clone());
        }
    }

    /// Takes successions that the node has verified, in order.
    pub fn succeed(&mut self, succession: &Succession) {
        let epoch = succession.epoch();
        if self.succession(epoch) != Some(succession) {
            self.tables.put(Key::Succession(epoch), succession);
            self.successions.truncate(epoch as usize);
            self.successions.push(succession.clone());
            self.certify(&succession.certificate);
        }
    }

    /// The one that closes `epoch`.
    pub fn succession(&self, epoch: Epoch) -> Option<&Succession> {
        self.successions.get(epoch as usize)
    }

    /// When each member that is out of the fleet left it, as far as the successions go.
    pub fn departures(&self) -> BTreeMap<MemberId, Timestamp> {
        let lost = self.founders.iter().filter(|&(id, _)| self.founders.active(id).is_none());
        let resumed = LazyCell::new(|| self.resumed());
        let mut left = BTreeMap::from_iter(lost.filter_map(|(id, _)| Some((id, (*resumed)?))));
        for succession in &self.successions {
            for (id, is_active) in succession.changed() {
                match is_active {
                    true => _ = left.remove(&id),
                    false => {
                        _ = left.entry(id).or_insert(succession.certificate.checkpoint.agreed_time)
                    }
                }
            }
        }
        left
    }

    /// The members that are known to have been out of the fleet when its order had reached `position`.
    pub fn out_by(&self, position: u64) -> MemberSet {
        let lost = self.founders.iter().filter(|&(id, _)| self.founders.active(id).is_none());
        let mut out = MemberSet::from_iter(lost.map(|it| it.0));
        for succession in &self.successions {
            for (id, is_active) in succession.changed() {
                if is_active {
                    out.remove(id);
                } else if succession.certificate.checkpoint.position <= position {
                    out.insert(id);
                }
            }
        }
        out
    }

    /// The time of the first entry held that is later than the founding. Agreed time stood still in the stall before a
    /// refounding, so nothing earlier shows how long that took.
    fn resumed(&self) -> Option<Timestamp> {
        let (mut positions, mut resumed) = (1..self.order.size() + 1, None);
        while !positions.is_empty() {
            let middle = positions.start.midpoint(positions.end);
            match self.entry_at(middle).map(|it| it.agreed_time).filter(|&it| it > self.founded) {
                Some(time) => (positions.end, resumed) = (middle, Some(time)),
                None => positions.start = middle + 1,
            }
        }
        resumed
    }

    /// What to propose with under this key. The node must be given it before any later report.
    pub fn recall(&self, idempotency_key: String) -> Idempotency {
        let key = KeyHash::of(&idempotency_key);
        let earlier: Option<Keyed> = self.tables.get(Key::Idempotency(key));
        // What is noted here may itself be a repeat, which was made on a new disk.
        let first = earlier.and_then(|it| match self.entry(&it.id)?.refusal? {
            Refusal::Repeated { position } => self.entry_at(position),
            _ => None,
        });
        let first = first.filter(|it| it.proposal.key() == Some(key));
        let earlier = first.map(|it| Keyed::of(&it.proposal)).or(earlier);
        let proposal = earlier.and_then(|it| self.tables.get(Key::Proposed(&it.id)));
        Idempotency { key: idempotency_key, earlier, proposal, searched: self.keys_searched() }
    }

    pub fn entry(&self, id: &Hash) -> Option<Entry> {
        self.entry_at(self.position_of(id)?).filter(|entry| entry.proposal.id() == *id)
    }

    /// As `entry`, but `None` only if the whole order is here and the id is not in it.
    pub fn find(&mut self, id: &Hash) -> Result<Option<Entry>, Missing> {
        if let Some(position) = self.position_of(id)
            && self.entry_at(position).is_none()
        {
            self.held.remove(position..position + 1);
        }
        let is_sure = self.entry(id).is_some() || self.missing() == 0 && self.is_index_sure(id);
        // The census may have filed it again, or found a gap.
        let entry = self.entry(id);
        let protects = |it: &Entry| matches!(it.proposal.decision(), Decision::Retraction(_));
        if entry
            .as_ref()
            .is_some_and(|it| it.position > self.shown_max && it.refusal.is_none() && !protects(it))
        {
            return Err(Missing);
        }
        if entry.is_some() || is_sure && self.missing() == 0 && self.is_unharmed() {
            return Ok(entry);
        }
        if !self.wanted_ids.contains(id) && self.wanted_ids.len() < WANTS_MAX {
            self.wanted_ids.push_back(*id);
        }
        Err(Missing)
    }

    /// Up to `limit` entries that follow `after` with no gap. Empty only at the order's end.
    pub fn page(&mut self, after: u64, limit: usize) -> Result<Vec<Entry>, Missing> {
        let last = after.saturating_add(limit as u64).min(self.order.size());
        if after >= last {
            return Ok(Vec::new());
        }
        let last = last.min(self.shown_max);
        let entries: Vec<_> = (after + 1..=last).map_while(|at| self.entry_at(at)).collect();
        let reached = after + entries.len() as u64;
        if reached < last {
            self.held.remove(reached + 1..reached + 2);
            self.want(reached + 1..last + 1);
        }
        if entries.is_empty() { Err(Missing) } else { Ok(entries) }
    }

    /// Whether no page will follow this position until the node has started again.
    pub fn withholds_after(&self, position: u64) -> bool {
        position >= self.shown_max
    }

    /// How many entries of the order are not here.
    pub fn missing(&self) -> u64 {
        self.missing_of(self.order.size())
    }

    /// Moves an entry that is missing to the front of the queue.
    fn hurry(&mut self, position: u64) {
        let _ = self.page(position - 1, 1);
    }

    fn positions(&self) -> Range<u64> {
        1..self.order.size() + 1
    }

    fn certified_position(&self) -> u64 {
        self.certificate.as_ref().map_or(0, |certificate| certificate.checkpoint.position)
    }

    fn entry_at(&self, position: u64) -> Option<Entry> {
        self.tables.get(Key::Entry(position))
    }

    fn want(&mut self, positions: Range<u64>) {
        if self.wanted.len() < WANTS_MAX {
            self.wanted.insert(positions);
        }
    }

    /// The order's hash when it had `size` entries.
    pub fn root_at(&self, size: u64) -> Option<Hash> {
        let peaks = (size <= self.order.size()).then(|| Subtree::peaks(size))?;
        let peaks: Vec<_> = peaks.map(|it| self.hash_of(it)).collect::<Option<_>>()?;
        Some(tidewatch_ledger::merkle::root_of(&peaks))
    }

    fn hash_of(&self, subtree: Subtree) -> Option<Hash> {
        self.hash_within(subtree, KEPT_LEVEL)
    }

    /// Looks at most `depth` levels down for the parts of a hash that is not kept.
    fn hash_within(&self, subtree: Subtree, depth: u8) -> Option<Hash> {
        let peak = self.order.iter().find(|(peak, _)| *peak == subtree).map(|(_, hash)| hash);
        peak.or_else(|| self.tables.get(Key::Hash(subtree))).or_else(|| match subtree.children() {
            None => Some(self.entry_at(subtree.index + 1)?.hash()),
            Some([left, right]) => {
                let part = |child| self.hash_within(child, depth.checked_sub(1)?);
                Some(left.join(part(left)?, part(right)?))
            }
        })
    }

    /// Reads a stretch back, so that damage is mended before a client or a peer needs it.
    fn scrub(&mut self, positions: Range<u64>) {
        for position in positions {
            match self.entry_at(position) {
                None => self.held.remove(position..position + 1),
                Some(entry) if self.entry(&entry.proposal.id()).is_none() => self.keep(&entry),
                Some(_) => {}
            }
        }
    }
}
