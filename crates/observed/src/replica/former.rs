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
use crate::state::snapshot::Snapshot;
use crate::state::vector::KeyId;

impl Replica {
    /// Shows each new branch of this member's to what this disk wrote under its former keys.
    pub(super) fn rejoin_former_keys(&mut self, now: Duration) {
        let Some((&present, former @ [_, ..])) = self.writer.keys().split_last() else { return };
        let (former, branches) = (former.to_vec(), self.store.holding(self.me).branches().to_vec());
        let held = branches.iter().map(|it| it.seal.content).collect();
        let met = std::mem::replace(&mut self.met, held);
        for branch in branches.iter().filter(|it| !met.contains(&it.seal.content)) {
            // An intent is noted under the last key that made it, so later keys give theirs back first.
            if former.contains(&branch.key()) {
                let saved = self.written_here(present, branch);
                self.writer.forget_repeated_intents(branch, saved, &mut self.store);
            }
            for &key in former.iter().rev() {
                if let Some(ours) = self.written_here(key, branch) {
                    self.rejoin(now, &ours, branch);
                }
            }
        }
    }

    /// For a former key's snapshot that can't be vouched for. False if it has no room for a stream.
    pub(super) fn countersign_as_it_is(&mut self, now: Duration, ours: &Snapshot) -> bool {
        let start = self.writer.stream_of(ours.key());
        self.countersign(now, Ours { me: self.me, tip: &ours.contribution, start })
    }

    /// The branch that has the last of what clients wrote on this disk under `key`, if an `other` is news
    /// to it. One that has this disk's last writes is not, so two nodes with one key fall quiet.
    fn written_here(&self, key: KeyId, other: &Snapshot) -> Option<Arc<Snapshot>> {
        let precedence = &self.store.precedence;
        let last = precedence.last_under(key)?;
        let branches = self.store.holding(self.me).branches().iter();
        let ours = branches.max_by_key(|it| it.vector().reached(last.start))?;
        let is_own = precedence.last_under(other.key()).is_some_and(|it| other.vector().covers(it));
        (ours.vector().covers(last) && !is_own && !ours.vector().covers_all(other.vector()))
            .then(|| ours.clone())
    }

    fn rejoin(&mut self, now: Duration, own: &Snapshot, lost: &Snapshot) {
        let (start, store) = (self.writer.stream_of(own.key()), &mut self.store);
        let ours = Ours { me: self.me, tip: &own.contribution, start };
        if lost.key() == own.key() {
            store.rank_beside(self.writer.start, lost, own.vector());
        }
        let undone = ours.undo_repeats(lost, store);
        let counted = ours.count_once(lost, self.writer.keys(), store);
        let ours = Ours { tip: counted.as_ref().unwrap_or(ours.tip), ..ours };
        let next = match lost.key() == own.key() {
            true => ours.join(lost, undone, store),
            false => {
                let seniority = |key| self.writer.keys().iter().position(|&it| it == key);
                let is_earlier =
                    seniority(lost.key()).zip(seniority(own.key())).is_some_and(|it| it.0 < it.1);
                let beside = ours.beside((lost, !is_earlier), undone, store);
                let ours = Ours { tip: beside.as_ref().unwrap_or(ours.tip), ..ours };
                is_earlier.then(|| ours.over(lost, store)).flatten().or(beside)
            }
        };
        // A join may have no room, and the two then stay apart.
        for tip in next.iter().chain(&counted) {
            if self.countersign(now, Ours { tip, ..ours }) {
                return;
            }
        }
    }

    /// Nobody has been told that it is saved, and a crash leaves what it was made of. So it need not
    /// wait for a flush.
    fn countersign(&mut self, now: Duration, to: Ours) -> bool {
        let snapshot = self.writer.countersign(to);
        self.subscribers.changed(now, self.me, 0, &self.cadence);
        snapshot.is_some_and(|it| self.store.admit(now, &it, None, true))
    }
}
