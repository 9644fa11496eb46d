//! What an author does with its other branches: it signs that their starts have ended, and absorbs them.
//!
//! The first settles their order for every reader. The second only saves room, since readers make the same
//! join, so a branch that does not fit is simply left apart.
//!
//! So, for a while, is one whose machine may still be running. Absorbing drops the entries that later ones hide,
//! and a twin's prove not to be the earlier only once it has named us in turn. So is a retired key's that comes
//! late, for as long as it contests something (see `view::contested`).

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, IncarnationId, Timestamp};

use super::Writer;
use crate::history::lost_disks::{self, ENDS};
use crate::history::{lost_names, setbacks};
use crate::replica::store::Store;
use crate::state::cell::CELL_BYTES_MAX;
use crate::state::contribution::Contribution;
use crate::state::dictionary::Owner;
use crate::state::entry::Entry;
use crate::state::facts::{self, Fact, Facts, STARTS};
use crate::state::snapshot::Snapshot;
use crate::state::usage::QUOTA;
use crate::state::vector::{KeyId, STARTS_MAX};
use crate::update::Composer;
use crate::view::contested::is_contested;
use crate::view::rivals::Rivals;

/// A key signs here, once, that it has caught up on its member's former keys.
const INHERITED: &str = "#inherited";

/// Each try reads all of both branches.
const RETRY_EVERY: Duration = Duration::from_secs(30);
/// For a twin to hear of this start, and for its answer to come back. A wrong clock costs only this wait.
const TWIN_WAIT: Duration = Duration::from_secs(3600);

/// Of two starts that may have been writing at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Overlap {
    None,
    Found,
    AwaitedUntil(Duration),
    /// No twin has answered, so in this turn branches are absorbed whatever their times and folders.
    Dismissed,
}

impl Writer {
    /// Deals with whatever this member signed in other starts, be it from the log or from the fleet.
    pub fn meet_branches(&mut self, time: Timestamp, store: &mut Store) {
        let mut branches = self.others(store);
        let held = branches.iter().map(|it| it.seal.content).collect();
        let met = std::mem::replace(&mut self.met, held);
        branches.retain(|it| !met.contains(&it.seal.content));
        if branches.is_empty() {
            return;
        }
        branches.sort_by_key(|it| (it.key() != self.key_id(), Reverse(it.mark().rank())));
        for branch in &branches {
            self.find_unreceipted(branch, store);
            store.remember_receipts(&branch.contribution);
            self.has_twin |= self.is_twin(branch);
            self.hear_of(branch);
            self.note_meeting(branch);
        }
        let running = Vec::from_iter(branches.extract_if(.., |it| self.may_be_running(it, store)));
        self.overlap = if running.is_empty() { self.overlap } else { Overlap::Found };
        for branch in branches {
            // A former key's snapshot must go on spreading until the fleet would take ours.
            if self.may_absorb(&branch) && (self.is_key_known || branch.key() == self.key_id()) {
                self.absorb(&branch, false, time, store);
            }
        }
        let dates = running.iter().filter(|it| !self.is_twin(it)).map(|it| it.contribution.time);
        let is_new = |&date: &Timestamp| setbacks::of(&[&self.tip]).iter().all(|it| it.from < date);
        self.last_apart = dates.filter(is_new).fold(self.last_apart, Ord::max);
        let mut notes = self.composer(time);
        for branch in running.iter().filter(|it| self.may_absorb(it)) {
            self.note_repeats((&branch.contribution, true), &mut notes, store);
        }
        let settles =
            !notes.is_empty() || !running.is_empty() && !self.unsigned_bounds().is_empty();
        // Once a former key's branch is under our signature, it needs no vouch.
        if self.has_begun()
            || settles
            || self.must_open_a_gap(store)
            || self.base.is_some_and(|it| it.key() != self.key_id())
        {
            self.tidy(notes, store);
            self.commit(store);
        }
        self.review_facts(store);
    }

    /// Has the branches that were left apart met again, if there may now be room for them, or no twin has answered.
    pub fn reconsider(&mut self, now: Duration) {
        self.overlap = match self.overlap {
            Overlap::Found => Overlap::AwaitedUntil(now + TWIN_WAIT),
            Overlap::AwaitedUntil(end) if now >= end => {
                self.met.clear();
                Overlap::Dismissed
            }
            Overlap::Dismissed => Overlap::None,
            same => same,
        };
        if now >= self.retry_at && std::mem::take(&mut self.has_freed) {
            self.met.clear();
            self.retry_at = now + RETRY_EVERY;
        }
    }

    /// Meets the branches of former keys that waited for this. Any that come from now on are late.
    pub fn catch_up(&mut self, time: Timestamp, store: &mut Store) {
        if !std::mem::replace(&mut self.has_fetched, true) {
            for branch in
                self.others(store).iter().filter(|it| it.key() != KeyId::of_stream(self.start))
            {
                self.met.remove(&branch.seal.content);
            }
            self.meet_branches(time, store);
            let is_an_heir = self.tip.vector.places().iter().any(|it| it.key() != self.key_id());
            if is_an_heir && !self.has_inherited(&[&self.tip]) {
                let mut notes = self.composer(time);
                notes.note(INHERITED, Fact::After(Vec::new()));
                self.tidy(notes, store);
            }
            self.dating.check_first_write();
            if self.dating.misdated.is_some() || self.must_open_a_gap(store) {
                self.tidy(self.composer(time), store);
            }
        }
    }

    /// Signs at once what history's gaps depend on, though there is nothing to write: that this start follows a lost
    /// disk, or that its clock has been put right. Readers that hold its head take it to lack nothing.
    pub fn sign_gaps(&mut self, time: Timestamp, store: &mut Store) {
        let date = self.dating.date(time, self.tip.time);
        let opens_a_gap = self.dating.before.is_none() && self.must_open_a_gap(store);
        if opens_a_gap || !self.dating.is_unsure && setbacks::is_one_over(&self.tip, date) {
            self.tidy(self.composer(time), store);
        }
        self.dating.before = Some(date);
    }

    /// Whether this start follows a lost disk and has yet to sign.
    fn must_open_a_gap(&self, store: &Store) -> bool {
        if self.has_begun() {
            return false;
        }
        let held =
            BTreeSet::from_iter(store.snapshots(Some(self.me)).flat_map(|it| it.vector().starts()));
        let silent = self.unnamed().into_iter().filter(|it| !held.contains(it));
        lost_disks::follow_a_loss(silent.chain([self.start]), held.is_empty())
    }

    fn has_inherited(&self, heirs: &[&Contribution]) -> bool {
        facts::under(heirs, INHERITED).iter().any(|it| it.0.key() == self.key_id())
    }

    /// Whether [`Writer::meet_branches`] would find anything to do.
    pub fn has_a_branch_to_meet(&self, store: &Store) -> bool {
        self.others(store).iter().any(|it| !self.met.contains(&it.seal.content))
    }

    /// For a former key's snapshot that can't be vouched for. It may hold saved writes, so this key signs
    /// for it, however much room that takes. False if even that is not enough.
    pub fn rescue(&mut self, content: Hash, time: Timestamp, store: &mut Store) -> bool {
        self.meet_branches(time, store);
        let branch = store.holding(self.me).branches().iter().find(|it| it.seal.content == content);
        let Some(branch) = branch.cloned().filter(|it| self.may_absorb(it)) else { return false };
        self.absorb(&branch, true, time, store);
        self.tidy(self.composer(time), store);
        self.review_facts(store);
        self.has_begun() && self.tip.vector.covers_all(branch.vector())
    }

    /// Signs for a `branch` that no log holds, and that no run can therefore follow. False if there is no room.
    pub fn take_over(&mut self, branch: &Snapshot, time: Timestamp, store: &mut Store) -> bool {
        self.hear_of(branch);
        self.tidy(self.composer(time), store);
        self.has_begun().then(|| self.absorb(branch, true, time, store));
        self.review_facts(store);
        self.tip.vector.covers_all(branch.vector())
    }

    /// Our branches that hold something which the tip does not.
    pub(super) fn others(&self, store: &Store) -> Vec<Arc<Snapshot>> {
        let branches = store.holding(self.me).branches().iter();
        branches.filter(|it| !self.tip.vector.covers_all(it.vector())).cloned().collect()
    }

    /// Whether it names the running start, which has therefore not ended: another machine has our place.
    pub(super) fn is_twin(&self, branch: &Snapshot) -> bool {
        let is_former = |start| self.keys[..self.keys.len() - 1].contains(&KeyId::of_stream(start));
        let mut named = facts::named(&[&branch.contribution]).into_iter();
        named.any(|(by, starts)| !is_former(by) && starts.contains(&self.start))
    }

    /// Whether its start may have gone on writing after another had said that it had ended: by the clocks, or since it
    /// ran in another folder.
    fn may_be_running(&self, branch: &Snapshot, store: &Store) -> bool {
        let all = store.snapshots(Some(self.me)).map(|it| &it.contribution).chain([&self.tip]);
        let (all, facts) = (Vec::from_iter(all), OnceCell::new());
        let is_foreign = self.is_foreign(branch);
        let is_premature = |naming: Entry| {
            let facts = || facts.get_or_init(|| Facts::of(&all, &self.keys));
            (naming.time < branch.contribution.time || is_foreign)
                && !branch.vector().covers(naming.place())
                && facts().lineage.is_before(branch.seal.place, naming.place())
        };
        self.overlap != Overlap::Dismissed
            && branch.key() == self.key_id()
            && all.iter().flat_map(|it| it.entries_of(STARTS)).any(is_premature)
    }

    fn may_absorb(&self, branch: &Snapshot) -> bool {
        let is_left_out =
            |it: IncarnationId| self.is_key_known && !self.keys.contains(&KeyId::of_stream(it));
        self.keys.contains(&branch.key())
            && !branch.vector().starts().any(is_left_out)
            && !self.is_twin(branch)
    }

    /// Even a twin is named, so that what the two write is in no order, and is shown to be in doubt.
    fn hear_of(&mut self, branch: &Snapshot) {
        self.heard.retain(|&it| branch.vector().position(it).is_none());
        self.heard.extend(branch.vector().starts());
        self.heard.push(branch.seal.place.start);
    }

    /// The fewest of the starts that this one has heard of from which the tip's facts lead to the rest.
    pub(super) fn unnamed(&self) -> Vec<IncarnationId> {
        let named = facts::named(&[&self.tip]);
        let seniority = |it| self.keys.iter().position(|&key| key == KeyId::of_stream(it));
        let (mut reached, mut unnamed) = (BTreeSet::new(), Vec::new());
        for &start in [&self.start].into_iter().chain(self.heard.iter().rev()) {
            if seniority(start).is_none() || !reached.insert(start) {
                continue;
            }
            unnamed.extend((start != self.start).then_some(start));
            let mut rest = vec![start];
            while let Some(later) = rest.pop() {
                let earlier = named.get(&later).into_iter().flatten().copied();
                let earlier = earlier
                    .filter(|&it| seniority(it).is_some_and(|it| Some(it) <= seniority(later)));
                rest.extend(earlier.filter(|&it| reached.insert(it)));
            }
        }
        unnamed
    }

    fn absorb(&mut self, branch: &Snapshot, must: bool, time: Timestamp, store: &mut Store) {
        let is_former = branch.key() != self.key_id() && !must;
        // One that has no room for another stream is left as it is, and the tip begins afresh.
        if self.tip.vector.covers_all(branch.vector())
            || branch.vector().is_full()
            || is_former && !leaves_room(&branch.contribution, true)
            || is_former && self.contests_late(branch, store)
        {
            return;
        }
        let end = (branch.seal.place.start, branch.contribution.time);
        // A stream's hash chain must be unbroken, so the tip is replaced only before it has one.
        if !self.has_begun() && branch.vector().covers_all(&self.tip.vector) {
            if !is_former || leaves_room(&branch.contribution, false) {
                (self.tip, self.base) = (branch.contribution.clone(), Some(branch.seal.place));
                let is_anothers = store.memory.is_new || store.memory.lost_at() >= Some(end.1);
                self.ends.extend(is_anothers.then_some(end));
                (self.turns, self.held_receipts) = Default::default();
            }
            return;
        }
        self.tidy(self.composer(time), store);
        let facts = Facts::of(&[&self.tip, &branch.contribution], &self.keys);
        let was_taken = store.old_notes.takings(&self.tip, &branch.contribution);
        let joined = self.tip.join(&branch.contribution, |key, entries| {
            entries.retain(|it| !was_taken(key, it));
            let rivals = Rivals::new(self.me, &facts, entries);
            let mut is_hidden =
                Vec::from_iter(entries.iter().map(|it| rivals.is_hidden(it))).into_iter();
            entries.retain(|_| is_hidden.next() == Some(false));
        });
        drop(was_taken);
        let Some(joined) = joined.ok().filter(|it| !is_former || leaves_room(it, false)) else {
            return;
        };
        let date = self.dating.date(time, end.1.max(self.tip.time));
        let mut notes = Composer::new(&joined, date);
        notes.note(ENDS, lost_disks::ends(&[end].into()));
        lost_names::sign(&[&self.tip, &branch.contribution], &joined, &mut notes);
        setbacks::sign(&joined, (end.1, date), (self.dating.is_unsure, None), &mut notes);
        self.note_repeats((&branch.contribution, false), &mut notes, store);
        if let Ok(next) = joined.fold(Owner::Checked, self.start, &notes.finish().pack()) {
            self.leap(next, store);
            (self.turns, self.held_receipts) = Default::default();
            self.may_have_traces = true;
        }
    }

    /// One that this start found on its disk may have come late in an earlier one, and so may one that it fetches as
    /// it catches up. That waits for the branches that would tell, if any can be missing. But what this very folder
    /// wrote when it had been put back to a former key is no thief's.
    fn contests_late(&self, branch: &Snapshot, store: &Store) -> bool {
        let is_from_disk = store.old_notes.met.contains(&branch.seal.content);
        if !is_from_disk && !self.has_fetched && !self.folders.has_whole_key {
            return true;
        }
        let others = self.others(store);
        let apart = others.iter().filter(|it| it.key() == self.key_id()).map(|it| &it.contribution);
        let tip = self.base.filter(|it| it.key() == self.key_id()).map(|_| &self.tip);
        let heirs = Vec::from_iter(apart.chain(tip));
        let start = branch.seal.place.start;
        (self.has_caught_up || is_from_disk || self.has_inherited(&heirs))
            && (!self.folders.is_own(start) || heirs.iter().any(|it| it.vector.reached(start) > 0))
            && heirs.iter().flat_map(|it| it.packed_cells()).any(|(key, _)| {
                !facts::is_hidden(key) && is_contested(&heirs, &[&branch.contribution], key)
            })
    }

    pub(super) fn review_facts(&mut self, store: &Store) {
        let others = self.others(store);
        let branches = others.iter().map(|it| &it.contribution).chain([&self.tip]);
        self.facts = Facts::of(&Vec::from_iter(branches), &self.keys);
    }
}

/// A retired key may have been stolen, so what it signed may take only half of its successor's room, of
/// any kind. Its clients' keys are not counted `before` the successor's deletions have been applied.
fn leaves_room(it: &Contribution, before: bool) -> bool {
    let is_modest = || {
        let used = it.usage();
        used.keys <= QUOTA.keys / 2 && used.bytes <= QUOTA.bytes / 2
    };
    it.vector.places().len() <= STARTS_MAX / 2
        && it.hidden_bytes() <= CELL_BYTES_MAX / 2
        && it.packed_cells().all(|(_, cell)| cell.len() <= CELL_BYTES_MAX / 2)
        && (before || is_modest())
}
