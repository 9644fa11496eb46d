//! Which idempotency keys this node's member has used, by the order itself.
//!
//! Each of a member's keyed entries names the one before it. So one that is held shows that there is
//! no other between the two, and where to look next, whatever else of the order is missing.

use rangemap::RangeSet;
use tidewatch_ledger::{Decision, Entry, KeyHash};

use super::tables::Key;
use super::{Archive, Keyed};

impl Archive {
    /// Every key that the member used up to this position has been noted.
    pub fn keys_searched(&self) -> u64 {
        self.searched.get(&1).map_or(0, |positions| positions.end - 1)
    }

    /// The disk on which it was made may be lost.
    pub(super) fn note_key(&mut self, Entry { position, proposal, scope, refusal, .. }: &Entry) {
        let is_own = self.owner == Some(proposal.author());
        let Some(key) = proposal.asked_under().filter(|_| is_own) else { return };
        // Another survivor may have brought what this one left out.
        let is_back = |it: Keyed| it.is_left_out && it.id == proposal.id();
        let (noted, keyed) = (self.tables.get(Key::Idempotency(key)), Keyed::of(proposal));
        // A retraction is granted however often it comes, so a new disk can put a second under one key.
        let is_renewal = |it: Keyed| {
            matches!(proposal.decision(), Decision::Retraction(_))
                && it.was_for(proposal.request())
                && self.comes_after(it, *position)
        };
        // An old disk may have noted a try that is refused for coming after this one.
        let has_lost = |it: Keyed| {
            refusal.is_none()
                && proposal.key().is_some()
                && it.id != keyed.id
                && it.was_for(proposal.request())
                && self.comes_after(it, *position)
        };
        if noted.is_none_or(|it| is_back(it) || is_renewal(it) || has_lost(it)) {
            self.tables.put(Key::Idempotency(key), &keyed);
        }
        let Some(earlier) = scope.earlier_keyed else { return };
        self.searched.insert(earlier + 1..position + 1);
        self.tables.put(Key::Searched, &self.searched);
        if earlier > 0 && !self.searched.contains(&earlier) {
            self.want(earlier..earlier + 1);
        }
    }

    /// For a key that this disk has saved with a proposal. That may have been made without asking here.
    pub(super) fn remember_key(&mut self, key: KeyHash, keyed: Keyed) {
        let noted = self.tables.get(Key::Idempotency(key));
        let first = noted.and_then(|it: Keyed| self.position_of(&it.id));
        if !first.is_some_and(|first| self.comes_after(keyed, first)) {
            self.tables.put(Key::Idempotency(key), &keyed);
        }
    }

    /// One that is earlier and not yet here puts that right when it comes.
    fn comes_after(&self, keyed: Keyed, position: u64) -> bool {
        self.position_of(&keyed.id).is_none_or(|it| it > position)
    }

    /// Fetches first the keyed entries that are missing up to `forgotten`, which is the position of one.
    pub(super) fn find_keys(&mut self, forgotten: u64) {
        let gaps: RangeSet<_> = self.searched.gaps(&(1..forgotten + 1)).collect();
        for last in gaps.iter().map(|gap| gap.end - 1) {
            match self.entry_at(last) {
                Some(entry) => self.note_key(&entry),
                None => self.hurry(last),
            }
        }
    }
}
