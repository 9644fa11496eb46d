//! Dropping what shows nothing, and signing that this was done.
//!
//! A trace is kept only to hide what a lost disk may bring back. Once it is forgotten, a horizon puts any such
//! entry in doubt. So when to forget is only tuning: it trades room against doubt, and never makes an answer wrong.

use std::time::Duration;

use tidewatch_fleet::Timestamp;

use super::Writer;
use crate::history::lost_disks::{self, ENDS};
use crate::history::setbacks;
use crate::replica::store::Store;
use crate::replica::{folding, heads};
use crate::state::batch::Op;
use crate::state::cell;
use crate::state::dictionary::{FLOORS, SHARED};
use crate::state::entry::Body;
use crate::state::facts::{self, Buckets, Fact, HORIZONS, Horizon, STARTS};
use crate::state::snapshot::Snapshot;
use crate::state::usage::QUOTA;
use crate::update::{Author, BATCH_UPDATES_MAX, Composer, Folds};

/// After a disk is lost or restored, for a vessel that was dark to bring back the last of it.
const TRACES_KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

/// With so many, a new horizon takes over the buckets of all that it can replace.
const HORIZONS_FEW: usize = 8;

/// In one step of a sweep. A shared key is looked up in every snapshot that may have it.
const LOOKUPS_MAX: usize = 100_000;

impl Writer {
    pub fn may_forget(&self, time: Timestamp, store: &Store) -> bool {
        let is_recent = |it: Timestamp| time.since(it).max(it.since(time)) < TRACES_KEPT_FOR;
        let used = self.tip.footprint();
        self.has_caught_up && !store.memory.lost_at().is_some_and(is_recent)
            || used.keys > QUOTA.keys / 2
            || used.bytes > QUOTA.bytes / 2
    }

    /// Format 8's notes stand for traces, and are kept as long.
    pub fn forget_old_notes(&self, time: Timestamp, store: &mut Store) {
        if self.has_caught_up && time.since(store.old_notes.last_time()) >= TRACES_KEPT_FOR {
            (store.old_notes.noted, store.old_notes.added) = Default::default();
        }
    }

    /// Collects the garbage of the next keys after `from`, and gives the last of those.
    pub fn sweep(
        &mut self,
        time: Timestamp,
        (from, folds): (&str, Folds),
        store: &mut Store,
    ) -> Option<String> {
        let (tip, others) = (self.tip.clone(), self.others(store));
        let keys = tip
            .keys
            .keys_from(from)
            .filter(|&key| key != from && key != FLOORS && !facts::is_hidden(key));
        let mut keys = Vec::from_iter(keys.take(BATCH_UPDATES_MAX));
        let mut sharers = super::sharers(self.me, store, SHARED);
        sharers.retain(|it| {
            let next = it.contribution.keys.keys_from(from.max(SHARED)).next();
            next.is_some_and(|it| it.starts_with(SHARED) && Some(&it) <= keys.last())
        });
        keys.truncate((LOOKUPS_MAX / sharers.len().max(1)).max(1));
        let author = Author { folds, ..self.author(&others, time, store) };
        let mut composer = self.composer(time);
        for &key in &keys {
            if !cell::is_plain(tip.packed_cell(key)) && !cell::is_void(tip.packed_cell(key)) {
                composer.sweep(&author, key, if key.starts_with(SHARED) { &sharers } else { &[] });
            }
        }
        self.may_have_traces |= composer.has_put_off;
        if !composer.is_empty() {
            self.has_swept |= self.tidy(composer, store);
        }
        if keys.is_empty() && std::mem::take(&mut self.has_swept) {
            self.has_freed = true;
            self.compact(store);
        }
        keys.last().map(|&key| key.into())
    }

    pub(super) fn author<'a>(
        &'a self,
        others: &'a [std::sync::Arc<Snapshot>],
        time: Timestamp,
        store: &'a Store,
    ) -> Author<'a> {
        Author {
            me: self.me,
            start: Some(self.start),
            tip: &self.tip,
            apart: others.iter().map(|it| &it.contribution).collect(),
            facts: &self.facts,
            may_forget: self.may_forget(time, store),
            may_drop_tombstones: self.may_drop_tombstones,
            may_outrank_crowds: false,
            folds: Folds::Surplus,
            spread: &store.spread,
            aged: &store.folding.aged,
            false_floors: &store.folding.liars,
        }
    }

    /// Adds what a batch must sign beside its writes. False if there is nothing.
    pub(super) fn sign_facts(&self, composer: &mut Composer, store: &Store) -> bool {
        folding::sign_floors(&self.tip, composer, store);
        // Format 8 forgot its traces with no word of that. A batch has room for one horizon.
        let is_upgrade = self.tip.is_of_format_8();
        let forgets_more = is_upgrade && composer.forgotten != Buckets::default();
        let forgotten = if forgets_more { Buckets::ALL } else { composer.forgotten };
        let mut has_facts = self.sign_bounds(composer);
        if !self.heard.is_empty() || !self.has_begun() {
            let unnamed = self.unnamed();
            if !unnamed.is_empty() || !self.has_begun() {
                composer.note(STARTS, Fact::After(unnamed));
                has_facts = true;
            }
        }
        setbacks::sign(
            &self.tip,
            (self.tip.time.max(self.last_apart), self.dating.before.unwrap_or(self.tip.time)),
            (self.dating.is_unsure, self.dating.misdated),
            composer,
        );
        if !self.ends.is_empty() {
            composer.note(ENDS, lost_disks::ends(&self.ends));
        }
        if is_upgrade || !self.forgotten.has(forgotten) {
            self.sign_horizon(forgotten, composer, store);
            has_facts = true;
        }
        if !composer.is_empty() {
            heads::sign_recovery(&self.tip, !self.has_caught_up, composer);
        }
        has_facts
    }

    /// It replaces the earlier ones that it can stand for, unless they keep some entry in doubt.
    fn sign_horizon(&self, forgotten: Buckets, composer: &mut Composer, store: &Store) {
        let (mut buckets, mut replaced) = (self.forgotten.with(forgotten), Vec::new());
        let (earlier, mut others) = (self.tip.entries_of(HORIZONS), self.others(store));
        let places = || {
            others.iter().map(|it| it.vector()).chain([&self.tip.vector]).flat_map(|it| it.places())
        };
        for (entry, at) in earlier.iter().zip(0..) {
            if let Body::Fact(fact) = &entry.body
                && let Fact::Horizon(old) = &**fact
                && (buckets.has(old.reach()) || earlier.len() >= HORIZONS_FEW)
                && !places().any(|&it| self.facts.is_late(it, (entry.place(), old)))
            {
                buckets = buckets.with(old.reach());
                replaced.push(at);
            }
        }
        // No trace is forgotten of a key that a branch which is left apart has anything in. But format 8 left none
        // for a disk that it had not met.
        if self.tip.is_of_format_8() {
            let key = self.base.map(|it| it.key());
            others.retain(|it| {
                Some(it.key()) != key
                    || !it.contribution.is_of_format_8()
                    || store.old_notes.met.contains(&it.seal.content)
            });
        }
        let mut held = self.tip.vector.clone();
        others.iter().for_each(|it| held.absorb(it.vector()));
        let mut held = held.places().to_vec();
        held.sort_unstable();
        if !replaced.is_empty() {
            composer.push(HORIZONS, Op::Prune(replaced));
        }
        composer.note(HORIZONS, Fact::Horizon(Horizon { buckets, held }));
        composer.forgotten = buckets;
    }
}
