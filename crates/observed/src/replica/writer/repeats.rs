//! Finding the batches that this member has applied twice, or is about to.
//!
//! A batch is known by its receipt in the signed state and by its entry in this disk's memory. Either may outlast the
//! other, so both are always asked. Once neither can tell, the counters that a returning branch added to are in doubt.

use std::collections::{BTreeMap, BTreeSet};

use super::Writer;
use crate::replica::store::Store;
use crate::state::cell;
use crate::state::contribution::Contribution;
use crate::state::entry::{self, Body, Entry};
use crate::state::facts::{
    self, Fact, Facts, PAIRS, REPEATS, RETRIES, Receipt, Repeat, Request, STARTS,
};
use crate::state::vector::Place;
use crate::update::Composer;

impl Writer {
    /// Where the tip has a receipt for it.
    pub fn receipt_for(&mut self, request: Request) -> Option<Place> {
        let held = self.held_receipts.get_or_insert_with(|| facts::requests_by_key(&self.tip));
        held.values().flatten().find(|it| it.0 == request).map(|it| it.1)
    }

    /// Notes as a retry each batch of a `branch` that the tip may have repeated: it has added to the same counters since
    /// they parted. One note is enough for each counter.
    fn doubt_counters(&self, branch: &Contribution, receipts: &[Receipt], notes: &mut Composer) {
        let has_added = |key: &&str| {
            let is_unseen = |it: &Entry| matches!(&it.body, Body::Total(it) if !branch.vector.covers(it.through));
            self.tip.entries_of(key).iter().any(is_unseen)
        };
        let keys = self.tip.packed_cells().filter(|it| !cell::is_plain(it.1)).map(|it| it.0);
        let counters = BTreeSet::from_iter(keys.filter(has_added).map(entry::digest));
        let mut doubted = BTreeSet::new();
        for (place, _, request, adds) in receipts.iter().filter(|it| !self.tip.vector.covers(it.0))
        {
            if receipts.iter().any(|it| it.2 == *request && it.0 != *place) {
                continue;
            }
            let keys = || adds.iter().flatten().map(|it| it.0);
            if keys().all(|it| counters.contains(&it)) && keys().any(|it| !doubted.contains(&it)) {
                doubted.extend(keys());
                notes.note(RETRIES, Fact::Repeat(*place, adds.clone()));
            }
        }
    }

    /// Notes those that come to light as the tip meets a `branch`, so that they outlast their receipts. If that
    /// `stays_apart`, a reader may have the tip alone, and must then count the repeat.
    pub(super) fn note_repeats(
        &self,
        (branch, stays_apart): (&Contribution, bool),
        notes: &mut Composer,
        store: &Store,
    ) {
        let both = [&self.tip, branch];
        let mut receipts = facts::receipts(&both);
        let theirs = receipts.iter().filter(|it| !self.tip.vector.covers(it.0));
        let theirs = BTreeSet::from_iter(theirs.map(|it| it.2));
        if !theirs.is_empty() {
            let namings = facts::under(&both, STARTS).into_iter().rev();
            let began = BTreeMap::from_iter(namings.map(|(place, time, _)| (place.start, time)));
            let remembered = store.memory.entries().into_iter();
            let remembered = remembered.map(|(it, _)| (it.place, it.request(), None));
            for (place, request, adds) in remembered.chain(store.old_notes.adds()) {
                if !theirs.contains(&request)
                    || !self.tip.vector.covers(place)
                    || branch.vector.covers(place)
                {
                    continue;
                }
                match receipts.iter_mut().find(|it| it.0 == place) {
                    Some(signed) => signed.3 = signed.3.take().or(adds),
                    None => {
                        let time = began.get(&place.start).copied().unwrap_or(self.tip.time);
                        receipts.push((place, time, request, adds));
                    }
                }
            }
        }
        if store.memory.may_have_forgotten_a_repeat() {
            self.doubt_counters(branch, &receipts, notes);
        }
        let noted = both.map(|it| Facts::of(&[it], &self.keys));
        let lineage = Facts::of(&both, &self.keys).lineage;
        for Repeat { place, adds, of } in facts::repeats(receipts, &lineage) {
            if !noted.iter().any(|it| it.is_replaced(place) || stays_apart && it.is_repeat(place)) {
                if !lineage.is_before(of, place)
                    && (lineage.is_before(place, of) || !branch.vector.covers(of))
                {
                    notes.note(RETRIES, Fact::Repeat(of, adds.clone()));
                }
                if stays_apart && !self.tip.vector.covers(of) {
                    notes.note(PAIRS, facts::pair(place, of));
                }
                notes.note(REPEATS, Fact::Repeat(place, adds));
            }
        }
    }
}
