//! What an archive gives to a refounding.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use tidewatch_fleet::{Hash, codec};
use tidewatch_ledger::merkle::Peaks;
use tidewatch_ledger::{Entry, Proposal};

use super::{Archive, Key};

/// Copied at a time.
const BATCH_ENTRIES: u64 = 1024;

impl Archive {
    /// Whether this is the roster that its chain gives for that epoch.
    pub(crate) fn has_had(&self, roster: &tidewatch_fleet::Roster) -> bool {
        roster.epoch.checked_sub(1).map_or(*roster == self.founders, |before| {
            self.succession(before).is_some_and(|it| it.certificate.checkpoint.names(roster))
        })
    }

    /// Whether any hash that is known here shows `order` to be another than this one.
    fn contradicts(&self, order: &Peaks) -> bool {
        order.iter().any(|(peak, hash)| self.hash_of(peak).is_some_and(|ours| ours != hash))
    }

    /// The same, of each order on the way from `order` through `tail`.
    pub(crate) fn contradicts_any(&self, order: &Peaks, tail: &[Entry]) -> bool {
        let mut order = order.clone();
        self.contradicts(&order)
            || tail.iter().any(|entry| {
                order.push(entry.hash());
                self.contradicts(&order)
            })
    }

    /// The entries after `position`, as far as there is no gap.
    pub fn tail_after(&self, position: u64) -> Vec<Entry> {
        (position + 1..).map_while(|at| self.entry_at(at)).collect()
    }

    /// The entries after `position`, past any gap, and the gaps. It goes beyond the ledger, since a
    /// crash or damage may have taken from the log what the store still has.
    pub(crate) fn all_after(&self, position: u64) -> (Vec<Entry>, Vec<RangeInclusive<u64>>) {
        let last_held = self.held.iter().next_back().map_or(0, |held| held.end - 1);
        let (mut entries, mut gaps) = (Vec::new(), RangeInclusiveSet::new());
        for at in position + 1..=self.order.size().max(self.certified_position()).max(last_held) {
            match self.entry_at(at) {
                Some(entry) => entries.push(entry),
                None => gaps.insert(at..=at),
            }
        }
        (entries, gaps.into_iter().collect())
    }

    /// Takes over all that `old` holds of this order, which must be the same as far as both go. It
    /// was checked when it came, and can't be again if a gap hides the way up to a peak.
    pub(crate) fn inherit(&mut self, old: &Archive) {
        let size = self.order.size();
        self.owner = old.owner;
        self.tables.copy_hashes(&old.tables, size);
        for first in (1..=size).step_by(BATCH_ENTRIES as usize) {
            let positions = first..=size.min(first + BATCH_ENTRIES - 1);
            self.keep_fetched(&Vec::from_iter(positions.filter_map(|at| old.entry_at(at))));
        }
    }

    /// This node's proposals that have an idempotency key. Damage may have taken some from its log.
    pub(crate) fn keyed_proposals(&self) -> impl Iterator<Item = Proposal> {
        self.tables.idempotency_keys().filter_map(|(_, it)| self.tables.get(Key::Proposed(&it.id)))
    }

    pub(crate) fn inherit_idempotency_keys(&mut self, old: &Archive, left_out: &BTreeSet<Hash>) {
        for (key, mut keyed) in old.tables.idempotency_keys() {
            keyed.is_left_out |= left_out.contains(&keyed.id);
            self.tables.put_bytes(&key, &codec::encode(&keyed));
        }
    }

    /// How many of the first `size` entries are not here.
    pub fn missing_of(&self, size: u64) -> u64 {
        self.held.gaps(&(1..size + 1)).map(|gap| gap.end - gap.start).sum()
    }
}
