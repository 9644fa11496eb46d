//! Finding the batches that this member has applied twice, or is about to.
//!
//! A batch is known by its receipt in the signed state and by its entry in this disk's memory. Either may outlast the
//! other, so both are always asked. Once neither can tell, the counters that a returning branch added to are in doubt.
//!
//! A lost disk's older receipts are gone, so an add that comes with no ticket may repeat one of those batches. It is
//! applied, and its counter is in doubt for as long as the lost disk's total stands.

use std::collections::{BTreeMap, BTreeSet};

use super::Writer;
use crate::record;
use crate::replica::Client;
use crate::replica::store::Store;
use crate::state::cell;
use crate::state::contribution::Contribution;
use crate::state::entry::{self, Body, Entry};
use crate::state::facts::{
    self, Fact, Facts, PAIRS, REPEATS, RETRIES, Receipt, Repeat, Request, Ring, STARTS,
};
use crate::state::snapshot::Snapshot;
use crate::state::vector::Place;
use crate::update::{Action, Composer, Update};

impl Writer {
    /// Where the tip has a receipt for it.
    pub fn receipt_for(&mut self, request: Request) -> Option<Place> {
        let held = self.held_receipts.get_or_insert_with(|| facts::requests_by_key(&self.tip));
        held.values().flatten().find(|it| it.0 == request).map(|it| it.1)
    }

    /// For a `branch` that is met for the first time. Its receipts for batches that add have taken turns in a full ring,
    /// and if this disk knows of none of those, earlier ones may have come and gone unseen.
    pub(super) fn find_unreceipted(&self, branch: &Snapshot, store: &mut Store) {
        if store.old_notes.met.contains(&branch.seal.content) {
            return;
        }
        let ring = Ring::Adding.keys().flat_map(|key| branch.contribution.entries_of(&key));
        let ring = BTreeSet::from_iter(ring.map(|it| it.place()));
        if ring.len() < Ring::Adding.size()
            || ring.iter().any(|&it| self.tip.vector.covers(it))
            || store.memory.knows_any(&ring)
        {
            return;
        }
        for &end in branch.vector().places() {
            let first = Place { sequence: self.tip.vector.reached(end.start) + 1, ..end };
            let receipted = ring.range(Place { sequence: 0, ..end }..=end).next();
            let last = receipted
                .map_or(end, |it| Place { sequence: it.sequence.saturating_sub(1), ..end });
            match store.unreceipted.iter_mut().find(|it| it.0.start == end.start) {
                _ if last < first => {}
                Some(span) => *span = (first.min(span.0), last.max(span.1)),
                None => store.unreceipted.push((first, last)),
            }
        }
        store.log(record::unreceipted(&store.unreceipted));
    }

    /// For a batch that is being written.
    pub(super) fn doubt_unticketed(
        &self,
        (updates, client): (&[Update], Option<Client>),
        notes: &mut Composer,
        store: &Store,
    ) {
        if !store.unreceipted.is_empty()
            && client.is_some_and(|it| it.key.is_some() && it.ticket.is_none())
        {
            let adds = updates.iter().filter(|it| matches!(it.action, Action::Add(_)));
            self.doubt_unreceipted(adds.map(|it| it.key.as_str()).collect(), notes, store);
        }
    }

    /// Notes as a retry each total of these `counters` that has adds whose receipts are lost.
    fn doubt_unreceipted(&self, counters: BTreeSet<&str>, notes: &mut Composer, store: &Store) {
        let others = self.others(store);
        let branches = Vec::from_iter(others.iter().map(|it| &it.contribution).chain([&self.tip]));
        let mut doubted = BTreeMap::<Place, BTreeSet<(u64, i64)>>::new();
        for key in counters {
            for entry in cell::join(&branches, key) {
                let Body::Total(total) = entry.body else { continue };
                let began = Place { sequence: total.first, ..total.through };
                if store.unreceipted.iter().any(|it| it.0 <= total.through && began <= it.1) {
                    doubted.entry(total.through).or_default().insert((entry::digest(key), 0));
                }
            }
        }
        let noted = if doubted.is_empty() { Vec::new() } else { facts::under(&branches, RETRIES) };
        let noted = BTreeMap::from_iter(noted.into_iter().filter_map(|it| match it.2 {
            Fact::Repeat(place, adds) => Some((place, BTreeSet::from_iter(adds?))),
            _ => None,
        }));
        for (place, mut adds) in doubted {
            // A note replaces any earlier one of the same batch.
            adds.extend(noted.get(&place).into_iter().flatten());
            if Some(&adds) != noted.get(&place) {
                notes.note(RETRIES, Fact::Repeat(place, Some(Vec::from_iter(adds))));
            }
        }
    }

    /// Those that the tip has added to since it parted from a `branch`.
    fn counters_beyond(&self, branch: &Contribution) -> BTreeSet<&str> {
        let has_added = |key: &&str| {
            let is_unseen = |it: &Entry| matches!(&it.body, Body::Total(it) if !branch.vector.covers(it.through));
            self.tip.entries_of(key).iter().any(is_unseen)
        };
        let keys = self.tip.packed_cells().filter(|it| !cell::is_plain(it.1)).map(|it| it.0);
        keys.filter(has_added).collect()
    }

    /// Notes as a retry each batch of a `branch` that the tip may have repeated: it has added to the same counters since
    /// they parted. One note is enough for each counter.
    fn doubt_counters(&self, branch: &Contribution, receipts: &[Receipt], notes: &mut Composer) {
        let counters =
            BTreeSet::from_iter(self.counters_beyond(branch).into_iter().map(entry::digest));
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
        if store.memory.has_taken_unticketed_adds() && !store.unreceipted.is_empty() {
            self.doubt_unreceipted(self.counters_beyond(branch), notes, store);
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
