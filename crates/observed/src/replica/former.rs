//! The present key signs for former ones.
//!
//! A retired key signs nothing more, but what it wrote can still need its author: a lost branch comes
//! back, or a node that was put back to before its change of key has forked it. So the author does what
//! it would have done under that key, and *countersigns* the result with the present one. That needs no
//! vouch, and gives no new power, since a later key can take away or hide all that an earlier one wrote.
//!
//! Each countersignature opens a stream of its own, so no place is signed twice.

use std::sync::Arc;
use std::time::Duration;

use super::Replica;
use super::rejoin::Ours;
use super::words::Words;
use crate::state::snapshot::Snapshot;
use crate::state::vector::KeyId;

impl Replica {
    /// Shows each new branch of this member's to what this disk wrote under its former keys.
    pub(super) fn rejoin_former_keys(&mut self, now: Duration) {
        let Some((&present, former @ [_, ..])) = self.writer.keys().split_last() else { return };
        let (former, branches) = (former.to_vec(), self.store.holding(self.me).branches().to_vec());
        let held = branches.iter().map(|it| it.seal.content).collect();
        let met = std::mem::replace(&mut self.met, held);
        let mut has_signed = false;
        for branch in branches.iter().filter(|it| !met.contains(&it.seal.content)) {
            // An intent is noted under the last key that made it, so later keys give theirs back first.
            if former.contains(&branch.key()) {
                let saved = self.written_here(present, branch);
                self.writer.forget_repeated_intents(branch, saved, &mut self.store);
            }
            for &key in former.iter().rev() {
                if let Some(ours) = self.written_here(key, branch) {
                    has_signed |= self.rejoin(now, &ours, branch);
                }
            }
        }
        // What it has signed has this disk's last write, and may hide what has to be carried over.
        if has_signed {
            self.writer.take_back(self.me, &mut self.store);
        }
        // That can't be undone, and a mark that came too early may yet prove to be a repeat.
        if !self.store.precedence.has_early_marks() {
            self.mark_former_keys(now);
        }
    }

    /// Gives each new branch of a former key's the marks that did not find its values.
    pub(super) fn mark_former_keys(&mut self, now: Duration) {
        let formers = self.writer.formers_in(self.me, &self.store);
        let held = formers.iter().map(|it| it.seal.content).collect();
        let (marked, mut has_signed) = (std::mem::replace(&mut self.marked, held), false);
        for branch in formers.iter().filter(|it| !marked.contains(&it.seal.content)) {
            let ours = Ours { me: self.me, tip: &branch.contribution, start: self.writer.start };
            if let Some(tip) = ours.mark_again(branch, self.writer.keys(), &self.store) {
                let start = self.writer.stream_of(branch.key());
                has_signed |= self.countersign(now, Ours { tip: &tip, start, ..ours });
            }
        }
        if has_signed {
            self.writer.take_back(self.me, &mut self.store);
        }
    }

    /// Mends the readings under former keys that copied their words from still earlier keys' branches, where
    /// those have since changed. That must come after any join of the key's own, so it waits until all is back.
    pub(super) fn reword_former_keys(&mut self, now: Duration) {
        let (keys, formers) =
            (self.writer.keys().to_vec(), self.writer.formers_in(self.me, &self.store));
        if !formers.iter().map(|it| it.seal).eq(self.worded_by.iter().map(|it| it.seal)) {
            (2..keys.len()).for_each(|count| self.reword(now, &keys[..count]));
            self.worded_by = self.writer.formers_in(self.me, &self.store);
        }
    }

    /// Those under the last of these `keys`.
    fn reword(&mut self, now: Duration, keys: &[KeyId]) {
        let Some(own) = keys.last().and_then(|&it| self.last_written_under(it)) else { return };
        let words = Words { me: self.me, tip: &own.contribution, keys };
        let cells = words.copied_from(&self.worded_by, &self.store);
        if !cells.is_empty()
            && let Ok(tip) = own.contribution.with_cells(&cells)
        {
            let start = self.writer.stream_of(own.key());
            self.countersign(now, Ours { me: self.me, tip: &tip, start });
        }
    }

    /// Whether that would find anything to do.
    pub(super) fn has_a_former_key_to_rejoin(&self) -> bool {
        let mut new =
            self.store.snapshots(Some(self.me)).filter(|it| !self.met.contains(&it.seal.content));
        let former = self.writer.keys().iter().rev().skip(1);
        new.any(|branch| former.clone().any(|&key| self.written_here(key, branch).is_some()))
    }

    /// For a former key's snapshot that can't be vouched for. False if it has no room for a stream.
    pub(super) fn countersign_as_it_is(&mut self, now: Duration, ours: &Snapshot) -> bool {
        let start = self.writer.stream_of(ours.key());
        self.countersign(now, Ours { me: self.me, tip: &ours.contribution, start })
    }

    /// The branch that has the last of what clients wrote on this disk under `key`, if an `other` is news
    /// to it. One that has this disk's last writes is not, so two nodes with one key fall quiet.
    fn written_here(&self, key: KeyId, other: &Snapshot) -> Option<Arc<Snapshot>> {
        let last = self.store.precedence.last_under(other.key());
        let is_own = last.is_some_and(|it| other.vector().covers(it));
        self.last_written_under(key).filter(|it| !is_own && !it.vector().covers_all(other.vector()))
    }

    fn last_written_under(&self, key: KeyId) -> Option<Arc<Snapshot>> {
        let last = self.store.precedence.last_under(key)?;
        let branches = self.store.holding(self.me).branches().iter();
        let ours = branches.max_by_key(|it| it.vector().reached(last.start))?;
        ours.vector().covers(last).then(|| ours.clone())
    }

    /// False if it has signed nothing.
    fn rejoin(&mut self, now: Duration, own: &Snapshot, lost: &Snapshot) -> bool {
        let joins_elsewhere =
            lost.key() != own.key() && self.written_here(lost.key(), lost).is_some();
        let (start, store) = (self.writer.stream_of(own.key()), &mut self.store);
        let ours = Ours { me: self.me, tip: &own.contribution, start };
        if lost.key() == own.key() {
            store.rank_beside(self.writer.start, lost, own.vector());
        }
        let undone = ours.undo_repeats(lost, store);
        let counted = ours.count_once(lost, self.writer.keys(), store);
        let ours = Ours { tip: counted.as_ref().unwrap_or(ours.tip), ..ours };
        let seniority = |key| self.writer.keys().iter().position(|&it| it == key);
        let keys = &self.writer.keys()[..=seniority(own.key()).unwrap_or(0)];
        let next = match lost.key() == own.key() {
            true => ours.join(lost, undone, store).map(|joined| {
                Ours { tip: &joined, ..ours }.after_joining(lost, keys, store).unwrap_or(joined)
            }),
            false => {
                let is_earlier = keys.contains(&lost.key());
                let beside = ours.beside((lost, !is_earlier), undone, store);
                let ours = Ours { tip: beside.as_ref().unwrap_or(ours.tip), ..ours };
                is_earlier.then(|| ours.over(lost, store)).flatten().or(beside)
            }
        };
        // As the present key does, for the words that this disk gave under still earlier keys.
        let tip = next.as_ref().or((lost.key() != own.key()).then_some(ours.tip));
        let reworded =
            tip.filter(|_| keys.contains(&lost.key()) && !joins_elsewhere).and_then(|tip| {
                let cells = Words { me: self.me, tip, keys }.given_since(lost, store);
                (!cells.is_empty()).then(|| tip.with_cells(&cells).ok())?
            });
        // A join may have no room, and the two then stay apart.
        let mut tips = reworded.iter().chain(&next).chain(&counted);
        tips.any(|tip| self.countersign(now, Ours { tip, ..ours }))
    }

    /// Nobody has been told that it is saved, and a crash leaves what it was made of. So it need not
    /// wait for a flush.
    fn countersign(&mut self, now: Duration, to: Ours) -> bool {
        let snapshot = self.writer.countersign(to);
        self.subscribers.changed(now, self.me, 0, &self.cadence);
        snapshot.is_some_and(|it| self.store.admit(now, &it, None, true))
    }
}
