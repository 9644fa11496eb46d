//! What other members hold of the shared keys that this node writes, kept unpacked from one write to the next.
//!
//! A write costs what it touches: its own cell, and those of others that have changed since the last. In a burst of
//! alarms the others hold hundreds of thousands of tombstones, and a write looks up a few. What is kept is checked
//! against the packed cells at each use, so it never changes what a write says.

use std::collections::BTreeMap;
use std::time::Duration;

use self_cell::self_cell;
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::state::cell::{self, Cell};
use crate::state::entry::Entry;
use crate::state::snapshot::Snapshot;
use crate::state::vector::VersionVector;
use crate::view::rivals::{Tombstones, tombstones};

/// A key that takes less is as soon unpacked again.
const BYTES_FEW: usize = 16 << 10;
/// Of all keys but the last to be written.
const BYTES_MAX: usize = 32 << 20;
/// With its place among the tombstones.
const ENTRY_BYTES: usize = 2 * size_of::<Entry>();
const KEPT_FOR: Duration = Duration::from_secs(60);

/// By key, with when it was last written.
#[derive(Debug, Default)]
pub struct Unpacked {
    keys: BTreeMap<String, (Timestamp, Others)>,
    bytes: usize,
}

/// Of one key.
#[derive(Debug, Default)]
pub struct Others {
    parts: BTreeMap<MemberId, Part>,
    /// Of the snapshots that those were last held against.
    contents: Vec<(MemberId, Hash)>,
    pub tombstones: Tombstones,
    /// When a write last went through all of our own cell, if that is large.
    pub own_read_at: Option<Timestamp>,
    bytes: usize,
}

type Entries<'a> = Vec<Entry<'a>>;

self_cell!(
    /// One member's cell on each of its branches, and their join.
    struct Part {
        owner: Vec<(Box<[u8]>, VersionVector)>,
        #[covariant]
        dependent: Entries,
    }
    impl {Debug}
);

impl Unpacked {
    /// `snapshots` are other members', in their order.
    pub fn take(&mut self, key: &str, snapshots: &[&Snapshot]) -> Others {
        let kept = self.keys.remove(key).map(|it| it.1).unwrap_or_default();
        self.bytes -= kept.bytes;
        kept.renewed(key, snapshots)
    }

    pub fn keep(&mut self, key: &str, now: Timestamp, others: Others) {
        if others.bytes < BYTES_FEW && others.own_read_at.is_none() {
            return;
        }
        while self.bytes > BYTES_MAX
            && let Some((oldest, _)) = self.keys.iter().min_by_key(|it| it.1.0)
        {
            self.bytes -= self.keys.remove(&oldest.clone()).map_or(0, |it| it.1.bytes);
        }
        self.bytes += others.bytes;
        self.keys.insert(key.into(), (now, others));
    }

    pub fn drop_idle(&mut self, now: Timestamp) {
        self.keys.retain(|_, (used, _)| now.since(*used).max(used.since(now)) < KEPT_FOR);
        self.bytes = self.keys.values().map(|it| it.1.bytes).sum();
    }
}

impl Others {
    /// Those that have any entries, in their order.
    pub fn members(&self) -> impl Iterator<Item = (MemberId, &[Entry<'_>])> {
        self.parts.iter().map(|(&member, it)| (member, it.entries())).filter(|it| !it.1.is_empty())
    }

    fn renewed(mut self, key: &str, snapshots: &[&Snapshot]) -> Others {
        let mut before = std::mem::take(&mut self.parts);
        let name = |it: &&Snapshot| (it.author, it.seal.content);
        let known = std::mem::replace(&mut self.contents, snapshots.iter().map(name).collect());
        for branches in snapshots.chunk_by(|a, b| a.author == b.author) {
            let cells = branches.iter().map(|it| (it.contribution.packed_cell(key), it.vector()));
            let (member, cells) = (branches[0].author, Vec::from_iter(cells));
            if cells.iter().all(|it| it.0.is_empty()) {
                continue;
            }
            let known = known[known.partition_point(|it| it.0 < member)..].iter().copied();
            let is_known = known.take_while(|it| it.0 == member).eq(branches.iter().map(name));
            let part = match before.remove(&member) {
                Some(old) if is_known || old.is_of(&cells) => old,
                old => {
                    let new = Part::of(&cells);
                    self.recount(member, old.as_ref().map_or(&[], Part::entries), new.entries());
                    new
                }
            };
            self.parts.insert(member, part);
        }
        before.into_iter().for_each(|(member, gone)| self.recount(member, gone.entries(), &[]));
        self.bytes = self.parts.values().map(Part::bytes).sum();
        self
    }

    /// Both lists are in order, and nearly the same.
    fn recount(&mut self, member: MemberId, old: &[Entry], new: &[Entry]) {
        let mut new = tombstones(member, new).peekable();
        for old in tombstones(member, old) {
            while let Some(added) = new.next_if(|&it| it < old) {
                self.tombstones.add(added);
            }
            if new.next_if_eq(&old).is_none() {
                self.tombstones.remove(old);
            }
        }
        new.for_each(|added| self.tombstones.add(added));
    }
}

impl Part {
    fn of(cells: &[(&[u8], &VersionVector)]) -> Part {
        let copies = cells.iter().map(|&(packed, vector)| (packed.into(), vector.clone()));
        Part::new(copies.collect(), |cells| {
            cell::join_entries(cells.iter().map(|(packed, vector)| {
                (Cell::unpack(packed, vector).map(|it| it.entries).unwrap_or_default(), vector)
            }))
        })
    }

    /// A cell names its streams by their positions. Only a join asks how far they have come.
    fn is_of(&self, cells: &[(&[u8], &VersionVector)]) -> bool {
        self.borrow_owner().len() == cells.len()
            && self.borrow_owner().iter().zip(cells).all(|(old, new)| {
                *old.0 == *new.0
                    && old.1.starts().eq(new.1.starts())
                    && (cells.len() == 1 || old.1.places() == new.1.places())
            })
    }

    /// Unpacking copies a value's text.
    fn bytes(&self) -> usize {
        let packed: usize = self.borrow_owner().iter().map(|it| it.0.len()).sum();
        2 * packed + ENTRY_BYTES * self.borrow_dependent().capacity()
    }

    fn entries(&self) -> &[Entry<'_>] {
        self.borrow_dependent()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{IncarnationId, Signature};

    use super::*;
    use crate::state::contribution::Contribution;
    use crate::state::dictionary::Owner;
    use crate::update::{Action, Update, compose};

    const KEY: &str = "fleet/alarms";

    /// Two branches are of one member, and each is sometimes out of sight.
    #[test]
    fn what_is_kept_is_what_unpacking_would_give_and_only_changed_cells_are_unpacked() {
        let (rng, mut unpacked) = (&mut ChaCha8Rng::seed_from_u64(0), Unpacked::default());
        let sealed = |at: usize, it| {
            let author = MemberId(at.min(3) as u16);
            Snapshot::unchecked(author, IncarnationId(at as u64 + 1), it, Signature([0; 64]))
        };
        let mut all = Vec::from_iter((0..5).map(|at| sealed(at, Contribution::default())));
        let (mut last, mut reused) = (None, 0);
        for second in 0..1000 {
            let (at, time) = (rng.random_range(0..all.len()), Timestamp(second * 1000));
            let updates = [(); 20].map(|()| {
                let alarm = rng.random_range(0..60).to_string();
                let action = match rng.random_range(0..500) {
                    0 => Action::Delete,
                    1..250 => Action::Insert(alarm),
                    _ => Action::Remove(alarm),
                };
                Update { key: KEY.into(), action }
            });
            let Snapshot { author, contribution: own, seal, .. } = &all[at];
            let batch = compose((*author, "p"), own, time, &updates, |_| all.iter().collect());
            let mut batch = batch.unwrap();
            batch.nonce = rng.random();
            all[at] =
                sealed(at, own.fold(Owner::Checked, seal.place.start, &batch.pack()).unwrap());

            let seen = Vec::from_iter(all.iter().filter(|_| rng.random_bool(0.9)));
            let [kept, fresh] =
                [&mut unpacked, &mut Unpacked::default()].map(|it| it.take(KEY, &seen));
            assert!(kept.members().eq(fresh.members()) && kept.tombstones == fresh.tombstones);
            let first = kept.parts.get(&MemberId(0)).map(|it| it.entries().as_ptr().addr());
            if at != 0 && first.and(last).is_some() {
                assert_eq!(first, last);
                reused += 1;
            }
            last = first.filter(|_| kept.bytes >= BYTES_FEW);
            unpacked.keep(KEY, time, kept);
        }
        assert!(reused > 100, "{reused}");
        unpacked.drop_idle(Timestamp(2_000_000));
        assert!(unpacked.keys.is_empty() && unpacked.bytes == 0);
    }
}
