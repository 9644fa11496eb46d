//! What this disk wrote under one signing key, as it would be had a lost branch been here before it.
//!
//! The batches that repeated that branch's are taken out, whichever key signed it. If it is of the same
//! key it is then joined, as the earlier of the two.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{MemberId, StartId};

use super::pairs;
use super::refold::Undone;
use super::store::Store;
use crate::idempotency::Added;
use crate::state::Flaw;
use crate::state::batch::Batch;
use crate::state::cell::{Body, Cell};
use crate::state::contribution::Contribution;
use crate::state::dictionary::{Owner, SHARED};
use crate::state::fingerprints::{self, Fingerprint};
use crate::state::snapshot::Snapshot;
use crate::state::tag::{Dot, Tag};
use crate::state::usage::QUOTA;
use crate::state::vector::{KeyId, Place, VersionVector};

/// One of this member's contributions, with the stream in which it takes its next step.
#[derive(Clone, Copy)]
pub struct Ours<'a> {
    pub me: MemberId,
    pub tip: &'a Contribution,
    pub start: StartId,
}

/// A lost branch, and whether its key is later than ours.
type Lost<'a> = (&'a Snapshot, bool);

impl Ours<'_> {
    /// The tip after an empty batch, and that batch's place, for a new cell or insertion to name.
    pub fn next_step(self) -> Result<(Contribution, Place), Flaw> {
        let base = self.tip.fold(Owner::Checked, self.start, &Batch::default().pack())?;
        Ok((base, self.next_place()))
    }

    /// What the tip would be without its batches that a `lost` branch has too.
    pub fn undo_repeats(self, lost: &Snapshot, store: &Store) -> Undone {
        // What a later key of ours has taken away, it takes from the join too.
        let is_met = |key: &str, it: &Cell| {
            let others = store.snapshots(None).filter(|it| it.author != self.me);
            let tag = Tag { author: self.me, dot: it.dot };
            others
                .filter_map(|it| it.contribution.cell(key))
                .any(|it| it.tombstones.contains_key(&tag))
        };
        store.without_repeats((self.tip, lost), is_met)
    }

    /// Takes off what was added by batches that a `lost` branch has too, if there are any. What a
    /// deletion under any of the member's `keys` has met is left, since that may have taken one of the two.
    ///
    /// This goes by notes, for where the log can't be followed. They fit no branch of another key, whose
    /// fingerprints differ. That is as well, since only a join shows a backup which notes have been used.
    pub fn count_once(
        self,
        lost: &Snapshot,
        keys: &[KeyId],
        store: &mut Store,
    ) -> Option<Contribution> {
        let unheard = self.unheard(lost);
        let is_repeat = |it: &&Added| {
            unheard.contains(&it.fingerprint)
                && self.tip.vector.covers(it.place)
                && !lost.vector().covers(it.place)
        };
        let repeats = Vec::from_iter(store.doubtful.iter().filter(is_repeat).cloned());
        if repeats.is_empty() {
            return None;
        }
        let (since, mut cells) = (store.precedence.since(lost.vector(), keys), BTreeMap::new());
        for Added { place, amounts, .. } in &repeats {
            for (key, amount) in amounts.iter().filter(|(key, _)| !since.deleted(key)) {
                let both = [self.tip.cell(key), lost.contribution.cell(key)];
                if without_deleted_totals(self.me, store, key, both.clone())[1] == both[1]
                    && let [Some(own), _] = both
                {
                    cells.entry(key.as_str()).or_insert(own).take_off(*place, *amount);
                }
            }
        }
        let next = self.tip.with_cells(&cells).ok()?;
        for Added { fingerprint, .. } in repeats {
            store.doubt(Added { place: self.next_place(), fingerprint, amounts: Vec::new() });
        }
        Some(next)
    }

    /// For a `lost` branch of the same key. None if the two are too large to be one.
    pub fn join(self, lost: &Snapshot, undone: Undone, store: &mut Store) -> Option<Contribution> {
        let (ours, cells) = self.take_back((lost, false), undone, store);
        let since = store.precedence.since(lost.vector(), &[lost.key()]);
        // A join visits only the keys that either has, and an earlier one drops those that a repeat deleted.
        let dropped = cells.iter().filter(|it| ours.keys.slot(it.0).is_none());
        let dropped =
            BTreeMap::from_iter(dropped.filter_map(|(key, it)| Some((key.as_str(), it.clone()?))));
        let ours = if dropped.is_empty() { ours } else { ours.with_cells(&dropped).ok()? };
        let twice = self.tip.put_back_by_both(&lost.contribution);
        let crossed = self.crossed_with(lost, store);
        let joined = ours.join(&lost.contribution, |key, (ours, knows), (mut lost, knew)| {
            let mut ours = cells.get(key).cloned().unwrap_or(ours).map(|mut cell| {
                if let Body::Set(set) = &mut cell.body {
                    *set = set.iter().filter(|it| !twice.contains(&it.1.place)).collect();
                }
                cell
            });
            if let Some((ours, lost)) = ours.as_mut().zip(lost.as_ref())
                && !knows.covers(lost.dot.place)
            {
                self.mark_the_first((key, ours), lost, store);
            }
            if let Some((ours, lost)) = ours.as_ref().zip(lost.as_mut())
                && !crossed.is_empty()
                && !fingerprints::is_register(key)
            {
                pairs::uncross((key, lost), (ours, knows), &crossed);
            }
            let [ours, lost] = without_deleted_totals(self.me, store, key, [ours, lost]);
            since.join(self.me, key, (ours, knows), (lost, knew))
        });
        let joined = joined.and_then(|it| it.with_fingerprints_of([self.tip, &lost.contribution]));
        let later = |it| since.has_stream(it);
        let joined = joined
            .and_then(|it| it.with_eras_of([self.tip, &lost.contribution], self.start, later));
        joined.ok().filter(|it| !it.outgrows(self.tip, QUOTA))
    }

    /// Our `own` mark of a former key's repeat, which has been taken out, moves to the `lost` value unless that key
    /// still has a later one. By the clock it would not, since a first is older than its repeat.
    fn mark_the_first(self, (key, own): (&str, &mut Cell), lost: &Cell, store: &Store) {
        let is_gone = |it: &Tag| {
            it.author == self.me
                && !it.is_under_the_key_of(self.me, own)
                && store.is_undone(it.dot.place)
        };
        let Some(marked) = own.marked().filter(is_gone) else { return };
        let formers = store.holding(self.me).branches_near(marked.dot.place);
        let mut left = formers.filter_map(|it| it.contribution.cell(key));
        if !left.any(|it| it.source().is_some() && it.given_at() > lost.given_at()) {
            own.move_mark((self.me, lost), |_| Some(true));
        }
    }

    /// Does to a `branch` that has just been joined what the join does not. The `keys` end with ours. None if no
    /// cell changes.
    pub fn after_joining(
        self,
        branch: &Snapshot,
        keys: &[KeyId],
        store: &Store,
    ) -> Option<Contribution> {
        let taken = self.take_again(branch, keys, store);
        Ours { tip: taken.as_ref().unwrap_or(self.tip), ..self }
            .mark_again(branch, keys, store)
            .or(taken)
    }

    /// Gives the values that the tip has of another disk's `branch` the quality of the marks that this disk has
    /// made since, under any of `keys`. Those under earlier keys than the branch's go by the clock.
    pub fn mark_again(
        self,
        branch: &Snapshot,
        keys: &[KeyId],
        store: &Store,
    ) -> Option<Contribution> {
        let (earlier, later) = keys.split_at(keys.iter().position(|&it| it == branch.key())?);
        let [then, now] = [earlier, later].map(|it| store.precedence.since(branch.vector(), it));
        let here = store.precedence.since(&VersionVector::default(), keys);
        let entries = branch.contribution.entries();
        let mut cells = BTreeMap::new();
        for (key, packed) in entries.take_while(|_| then.has_marks() || now.has_marks()) {
            if let Ok(lost) = Cell::unpack(packed, branch.vector())
                && let Some(quality) = now.marked(key).or_else(|| {
                    then.marked(key)
                        .filter(|_| !here.wrote(&lost))
                        .and_then(|_| then.after(lost.time).marked(key))
                })
                && let Some(own) = self.tip.cell(key).filter(|it| it.dot == lost.dot)
            {
                let mut marked = own.clone();
                marked.worsen(Some(quality));
                cells.extend((marked != own).then_some((key, marked)));
            }
        }
        (!cells.is_empty()).then(|| self.tip.with_cells(&cells).ok())?
    }

    /// Takes from it what this disk has removed or deleted under a former key.
    fn take_again(self, branch: &Snapshot, keys: &[KeyId], store: &Store) -> Option<Contribution> {
        let then = store.precedence.since(branch.vector(), &keys[..keys.len() - 1]);
        let mut cells = BTreeMap::new();
        for (key, packed) in branch.contribution.entries().take_while(|_| then.has_intents()) {
            if let Ok(lost) = Cell::unpack(packed, branch.vector())
                && let taken = then.takes_by_the_clock(key, &lost)
                && !taken.is_empty()
                && let Some(own) = self.tip.cell(key)
            {
                let left = own.clone().without(|dot| taken.contains(&dot));
                cells.extend((left != own).then_some((key, left)));
            }
        }
        (!cells.is_empty()).then(|| self.tip.with_cells(&cells).ok())?
    }

    /// For a `lost` branch of another key, which readers read beside ours. None if no cell changes.
    pub fn beside(self, lost: Lost, undone: Undone, store: &mut Store) -> Option<Contribution> {
        // The repeats' fingerprints go too, or a disk that has the firsts would take those for repeats.
        let repeats =
            Vec::from_iter(self.tip.registers().filter(|it| undone.places.contains(&it.2)));
        let (ours, mut cells) = self.take_back(lost, undone, store);
        let step = Tag { author: self.me, dot: Dot { place: self.next_place(), nonce: 0 } };
        cells.extend(repeats.into_iter().map(|(key, ..)| {
            let void = |it| Cell { body: Body::Deleted, overrides: vec![step], ..it };
            let cell = ours.cell(&key).map(void);
            (key, cell)
        }));
        let cells = BTreeMap::from_iter(cells.iter().filter_map(|(key, cell)| {
            let (body, overrides, tombstones) = Default::default();
            let void = || Some(Cell { body, overrides, tombstones, ..ours.cell(key)? });
            Some((key.as_str(), cell.clone().or_else(void)?))
        }));
        (!cells.is_empty()).then(|| ours.with_cells(&cells).ok())?
    }

    /// With a tombstone for what this key has removed or deleted of an earlier one's `lost` branch, so that
    /// those show with the rest of their batches. None if it has them all.
    pub fn over(self, lost: &Snapshot, store: &Store) -> Option<Contribution> {
        let since = store.precedence.since(lost.vector(), &[self.next_place().key()]);
        let (base, place) = since.has_intents().then(|| self.next_step().ok())??;
        let (author, time, mut cells) = (self.me, self.tip.time, BTreeMap::new());
        for (key, packed) in lost.contribution.entries() {
            let lost = Cell::unpack(packed, lost.vector()).ok();
            let Some(lost) = lost.filter(|it| it.body != Body::Deleted) else { continue };
            let (dot, (body, overrides, tombstones)) =
                (Dot { place, nonce: 0 }, Default::default());
            let mut own =
                self.tip.cell(key).unwrap_or(Cell { dot, time, body, overrides, tombstones });
            let taken = since.elements_taken(key, &lost).into_iter();
            let before = own.tombstones.len();
            for tag in taken.map(|it| Tag::of_former_keys(author, it)) {
                own.tombstones.entry(tag).or_insert(time);
            }
            cells.extend((own.tombstones.len() > before).then_some((key, own)));
        }
        (!cells.is_empty()).then(|| base.with_cells(&cells).ok())?
    }

    /// Forgets the repeats' intents, and gives the cells that are `undone` with a tip that they fit.
    fn take_back(
        self,
        (lost, is_later): Lost,
        Undone { mut cells, intents, places }: Undone,
        store: &mut Store,
    ) -> (Contribution, BTreeMap<String, Option<Cell>>) {
        let taken = self.taken_from_other_keys(&cells, store);
        store.take_back(self.next_place().key(), intents);
        for (key, tag) in taken.difference(&self.taken_from_other_keys(&cells, store)) {
            cells.get_mut(key).into_iter().flatten().for_each(|it| _ = it.tombstones.remove(tag));
        }
        store.note_undone(places.clone());
        let Some(Ok((base, place))) = (!cells.is_empty()).then(|| self.next_step()) else {
            return (self.tip.clone(), cells);
        };
        // What is renewed may be carried over a later key's removal, so it must have come after that.
        let since = store.precedence.since(lost.vector(), &[place.key()]);
        let is_after = |it: Place| match is_later {
            true => since.began_after(it.start, lost.contribution.time),
            false => !lost.vector().covers(it),
        };
        for (key, cell) in cells.iter_mut().filter_map(|it| Some((it.0, it.1.as_mut()?))) {
            let now = self.tip.cell(key);
            let held = BTreeSet::from_iter(now.iter().flat_map(Cell::parts));
            let again = now.iter().flat_map(Cell::insertions);
            let again = BTreeMap::from_iter(again.filter(|it| places.contains(&it.1.place)));
            // Any branch that has seen an insertion replaced would drop it in a join. Where a repeat put
            // another in its place, that stands for it, so that every disk comes to the same tag.
            cell.retag(|element, dot| match again.get(element) {
                _ if held.contains(&dot) => dot,
                Some(&it) if is_after(dot.place) || lost.vector().covers(it.place) => it,
                None if is_after(dot.place) => Dot { place, ..dot },
                _ => dot,
            });
        }
        (base, cells)
    }

    /// The writes in these `cells`' keys that this key's intents take from other keys' branches. Their tombstones are
    /// in no batch, if those came late. A shared register's may also stand for a value that replaced it.
    fn taken_from_other_keys(
        self,
        cells: &BTreeMap<String, Option<Cell>>,
        store: &Store,
    ) -> BTreeSet<(String, Tag)> {
        let (own, mut taken) = (self.next_place().key(), BTreeSet::new());
        for branch in store.snapshots(Some(self.me)).filter(|it| it.key() != own) {
            let since = store.precedence.since(branch.vector(), &[own]);
            for key in cells.keys() {
                let cell = branch.contribution.cell(key);
                let cell = cell.filter(|it| it.source().is_none() || !key.starts_with(SHARED));
                let dots = cell.iter().flat_map(|it| since.takes(key, it));
                taken.extend(dots.map(|dot| (key.clone(), Tag { author: self.me, dot })));
            }
        }
        taken
    }

    /// Of the `lost` branch's last keyed batches, those that the tip lacks.
    fn unheard(self, lost: &Snapshot) -> BTreeSet<Fingerprint> {
        let fingerprints = lost.contribution.fingerprints();
        fingerprints.filter(|it| !self.tip.vector.covers(it.1)).map(|it| it.0).collect()
    }

    fn next_place(self) -> Place {
        Place { start: self.start, sequence: self.tip.vector.reached(self.start) + 1 }
    }
}

/// Whether a register of `author`'s has been replaced or deleted, and its unit and age limit with it.
pub fn is_buried(store: &Store, key: &str, author: MemberId, cell: &Cell) -> bool {
    let tag = Tag { author, dot: cell.dot };
    let mut cells = store.snapshots(None).filter_map(|it| it.contribution.cell(key));
    cells.any(|it| it.tombstones.contains_key(&tag))
}

/// Two branches' cells, less what other members have deleted of a counter that is in both. A total
/// that both have is joined under the name of one write, and the deletion may have named the other.
fn without_deleted_totals(
    me: MemberId,
    store: &Store,
    key: &str,
    cells: [Option<Cell>; 2],
) -> [Option<Cell>; 2] {
    let counts =
        |it: &Option<Cell>| it.as_ref().is_some_and(|it| matches!(it.body, Body::Counter(_)));
    if !key.starts_with(SHARED) || !cells.iter().all(counts) || cells[0] == cells[1] {
        return cells;
    }
    let others = store.snapshots(None).filter(|it| it.author != me);
    let tags =
        others.filter_map(|it| it.contribution.cell(key)).flat_map(|it| it.tombstones.into_keys());
    let buried: BTreeSet<_> = tags.filter(|tag| tag.author == me).map(|tag| tag.dot).collect();
    cells.map(|cell| cell.map(|it| it.without(|dot| buried.contains(&dot))))
}
