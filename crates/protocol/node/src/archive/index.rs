//! Finding an entry by its id, or by its origin.
//!
//! Ids are random, so each one that is stored dirties a page of its own. Even at three a second that is
//! gigabytes a day, and a gap closes at a thousand. So entries are *unfiled* at first: their ids
//! wait in memory, and are stored many to a page. The store says only where such entries lie, and
//! a restart reads them again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rangemap::RangeSet;
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Entry, Origin};

use super::tables::Key;
use super::{Archive, Missing};

/// About 4 MB of memory, and a third of a second to read again.
pub(super) const UNFILED_MAX: usize = 32 * 1024;

/// The index of an order this short has too few pages to matter.
pub(super) const FILED_AT_ONCE: u64 = 8192;

#[derive(Default)]
pub(super) struct Unfiled {
    by_id: BTreeMap<Hash, u64>,
    by_origin: BTreeMap<Origin, u64>,
    positions: RangeSet<u64>,
}

impl Archive {
    pub(super) fn position_of(&self, id: &Hash) -> Option<u64> {
        self.unfiled.by_id.get(id).copied().or_else(|| self.tables.get(Key::Position(id)))
    }

    pub(super) fn position_under(&self, origin: Origin) -> Option<u64> {
        let filed = || self.tables.get(Key::Origin(origin));
        self.unfiled.by_origin.get(&origin).copied().or_else(filed)
    }

    /// Enough of the ids in a range to tell whether there is just one.
    pub fn ids_in(&self, ids: &RangeInclusive<Hash>) -> Vec<Hash> {
        let filed = self.tables.positions_in(ids, 2).into_iter();
        let filed = filed.filter_map(|position| Some(self.entry_at(position)?.proposal.id()));
        let unfiled = self.unfiled.by_id.range(ids.clone()).take(2).map(|(&id, _)| id);
        filed.filter(|id| ids.contains(id)).chain(unfiled).collect()
    }

    /// As `ids_in`, but empty only if the whole order is here and has no such id. They must all
    /// have the same first two bytes.
    pub fn find_ids(&mut self, ids: &RangeInclusive<Hash>) -> Result<Vec<Hash>, Missing> {
        let found = self.ids_in(ids);
        if !found.is_empty() {
            return Ok(found);
        }
        // An id that is filed may lead to an entry that damage has taken.
        self.tables.positions_in(ids, 2).into_iter().for_each(|at| self.scrub(at..at + 1));
        let is_sure = self.missing() == 0 && self.is_index_sure(ids.start()) && self.missing() == 0;
        Some(self.ids_in(ids)).filter(|found| is_sure || !found.is_empty()).ok_or(Missing)
    }

    pub(super) fn reopen_unfiled(&mut self) {
        let positions: RangeSet<u64> = self.tables.get(Key::Unfiled).unwrap_or_default();
        for position in positions.into_iter().flatten() {
            if let Some(entry) = self.entry_at(position) {
                self.hold_unfiled(&entry);
            }
        }
    }

    /// Takes an entry whose id is to be stored at once.
    pub(super) fn keep(&mut self, entry: &Entry) {
        let id = self.hold(entry);
        self.tables.put(Key::Entry(entry.position), entry);
        self.file(&id, entry.position);
        self.tables.put(Key::Origin(entry.proposal.origin()), &entry.position);
        self.store_held();
    }

    pub(super) fn keep_ordered(&mut self, entry: &Entry) {
        match entry.position <= FILED_AT_ONCE {
            true => self.keep(entry),
            false => self.keep_unfiled(std::slice::from_ref(entry), |_| false),
        }
    }

    pub(super) fn keep_fetched(&mut self, entries: &[Entry]) {
        self.keep_unfiled(entries, |it| it.missing() == 0);
    }

    fn keep_unfiled(&mut self, entries: &[Entry], is_done: fn(&Archive) -> bool) {
        for entry in entries {
            self.tables.put(Key::Entry(entry.position), entry);
            self.hold_unfiled(entry);
        }
        if self.unfiled.by_id.len() >= UNFILED_MAX || is_done(self) {
            let Unfiled { by_id, by_origin, .. } = std::mem::take(&mut self.unfiled);
            by_id.iter().for_each(|(id, &position)| self.file(id, position));
            by_origin.iter().for_each(|(&it, position)| self.tables.put(Key::Origin(it), position));
        }
        self.store_held();
        self.tables.put(Key::Unfiled, &self.unfiled.positions);
    }

    fn hold(&mut self, entry: &Entry) -> Hash {
        let (id, position) = (entry.proposal.id(), entry.position);
        self.rivals.meet(&entry.proposal);
        self.note_key(entry);
        self.held.insert(position..position + 1);
        self.wanted.remove(position..position + 1);
        self.wanted_ids.retain(|wanted| *wanted != id);
        id
    }

    fn hold_unfiled(&mut self, entry: &Entry) {
        let id = self.hold(entry);
        self.unfiled.by_id.insert(id, entry.position);
        self.unfiled.by_origin.insert(entry.proposal.origin(), entry.position);
        self.unfiled.positions.insert(entry.position..entry.position + 1);
    }

    /// Leaves out the unfiled. If the note of them is lost they are a gap, and not entries that
    /// are held and can't be found.
    fn store_held(&mut self) {
        let mut filed = self.held.clone();
        self.unfiled.positions.iter().for_each(|positions| filed.remove(positions.clone()));
        self.tables.put(Key::Held, &filed);
    }
}
