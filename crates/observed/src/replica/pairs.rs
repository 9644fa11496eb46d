//! A batch that two branches both have, where this disk's log does not have the second.
//!
//! That is so when a backup brings back the first, when both disks are lost, or when history has been let go. There is
//! then nothing to [fold again](super::refold). But the repeat's fingerprint gives its place, and a cell names the place of
//! each value and insertion, and those of the adds in each total. So what the repeat left can be taken out of
//! its branch before the two are joined, and the first stands with all that followed it.
//!
//! What a repeat replaced is gone. So its insertions stay if it replaced any that the other branch never had.
//! Its tombstones stay too, since other members rely on them. And what was removed or deleted of the repeat
//! afterwards is taken from the first.

use std::collections::{BTreeMap, BTreeSet};

use super::rejoin::Ours;
use super::store::Store;
use crate::precedence::{self, Digest};
use crate::state::batch::Op;
use crate::state::cell::{Body, Cell};
use crate::state::contribution::Contribution;
use crate::state::dictionary::SHARED;
use crate::state::fingerprints::{self, Adds, Register};
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::vector::Place;

/// A batch to take out of a branch.
struct Repeat {
    place: Place,
    /// In the other branch.
    first: Place,
    /// None if nothing says.
    adds: Option<Adds>,
    /// It replaced an insertion that the other branch never had.
    stands_for_news: bool,
}

impl Ours<'_> {
    /// The tip, and a `lost` branch of the same key, each without such repeats. None if it is unchanged.
    pub fn without_unlogged_repeats(
        self,
        lost: &Snapshot,
        store: &Store,
    ) -> [Option<Contribution>; 2] {
        let pairs = self.tip.pairs_with(&lost.contribution);
        let (since, here) = (store.precedence.since(lost.vector(), &[lost.key()]), store.streams());
        let places = pairs.iter().flatten().map(|it| it.cell.dot.place);
        let (logged, intents) =
            store.logged(&places.filter(|it| here.contains(&it.start)).collect());
        let is_logged = |it: &Register| logged.contains_key(&it.cell.dot.place);
        let intents = pairs.iter().all(|it| it.iter().any(is_logged)).then_some(&intents);
        let (branches, mut repeats) = ([self.tip, &lost.contribution], [Vec::new(), Vec::new()]);
        for pair @ [ours, theirs] in &pairs {
            let is_ours = since.wrote(&ours.cell)
                || (ours.cell.time, ours.cell.dot) > (theirs.cell.time, theirs.cell.dot);
            let said = |it: &Register| logged.get(&it.cell.dot.place).or(it.adds.as_ref()).cloned();
            let adds = pair.iter().find_map(said);
            let is_noted = store.doubtful.iter().any(|it| it.place == ours.cell.dot.place);
            let adds = match is_ours {
                true if is_logged(ours) => continue,
                // This disk's notes take off the adds of its own batch, be that the first or the second.
                true if is_noted => None,
                false if is_noted && adds.is_none() => continue,
                _ => adds,
            };
            let side = usize::from(!is_ours);
            let (repeat, other) = (&pair[side].cell, &branches[1 - side].vector);
            let stands_for_news = repeat.overrides.iter().any(|it| !other.covers(it.dot.place));
            let (place, first) = (repeat.dot.place, pair[1 - side].cell.dot.place);
            repeats[side].push(Repeat { place, first, adds, stands_for_news });
        }
        [0, 1].map(|side| {
            let (branch, [own, others]) = (branches[side], [&repeats[side], &repeats[1 - side]]);
            own.iter().chain(others).next()?;
            let mut cells = BTreeMap::new();
            for (key, packed) in branch.entries() {
                let Ok(old) = Cell::unpack(packed, &branch.vector) else { continue };
                let mut cell = without((key, old.clone()), own);
                if !others.is_empty() && !fingerprints::is_register(key) {
                    let theirs = branches[1 - side].cell(key);
                    inherit_words(&mut cell, theirs.as_ref(), others);
                    if let Some(intents) = intents {
                        let theirs = theirs.map(|it| self.unburied((key, it), store));
                        cell = as_taken_since((key, cell), theirs, others, intents);
                    }
                }
                cells.extend((cell != old).then_some((key, cell)));
            }
            (!cells.is_empty()).then(|| branch.with_cells(&cells).ok())?
        })
    }

    /// One of our cells, less what other members have taken from it.
    fn unburied(self, (key, cell): (&str, Cell), store: &Store) -> Cell {
        let others =
            store.snapshots(None).filter(|it| it.author != self.me && key.starts_with(SHARED));
        let tags = others
            .filter_map(|it| it.contribution.cell(key))
            .flat_map(|it| it.tombstones.into_keys());
        let buried = BTreeSet::from_iter(tags.filter(|it| it.author == self.me).map(|it| it.dot));
        cell.without(|dot| buried.contains(&dot))
    }
}

/// A `cell` of the branch that has the `repeats`.
fn without((key, mut cell): (&str, Cell), repeats: &[Repeat]) -> Cell {
    let at = |place| repeats.iter().find(|it| it.place == place);
    if let Body::Set(set) = &mut cell.body {
        *set = set.iter().filter(|it| at(it.1.place).is_none_or(|it| it.stands_for_news)).collect();
    }
    take_out((key, &mut cell), repeats.iter().map(|it| (it, it.place)));
    // A mark may copy a value that the first never found.
    if at(cell.dot.place).is_some() && cell.marked().is_none() && cell.parts().next().is_none() {
        (cell.body, cell.overrides) = Default::default();
    }
    cell
}

/// Takes off what each of these `batches` added, at its place. A total that had nothing else goes.
fn take_out<'a>(
    (key, cell): (&str, &mut Cell),
    batches: impl Iterator<Item = (&'a Repeat, Place)>,
) {
    let mut places = BTreeSet::new();
    for (it, place) in batches {
        if matches!(cell.body, Body::Counter(_))
            && let Some(amount) = it.adds.as_ref().and_then(|it| it.to(key))
        {
            cell.take_out(place, amount);
            places.insert(place);
        }
    }
    if let Body::Counter(totals) = &mut cell.body {
        totals.retain(|&last, it| {
            let first = Place { sequence: it.first, ..last };
            it.amount != 0 || !places.contains(&last) || !places.contains(&first)
        });
    }
}

/// A repeat's register may be the only one with a unit or an age limit, so the `cell` that stands takes those.
fn inherit_words(cell: &mut Cell, theirs: Option<&Cell>, repeats: &[Repeat]) {
    if let Body::Register(_, source) = &mut cell.body
        && let Some((theirs, Some(words))) = theirs.map(|it| (it, it.source()))
        && let Some(repeat) = repeats.iter().find(|it| it.place == theirs.dot.place)
    {
        let words = Source {
            unit: words.unit.clone(),
            stale_after_s: words.stale_after_s,
            ..source.clone()
        };
        *source = match cell.dot.place == repeat.first {
            true => words.after(source.clone()),
            false => source.clone().after(words),
        };
    }
}

/// A `cell` of the branch that has the firsts, less what `theirs` no longer has of the `repeats`. What the
/// `intents` of those batches may themselves have taken is left.
fn as_taken_since(
    (key, mut cell): (&str, Cell),
    theirs: Option<Cell>,
    repeats: &[Repeat],
    intents: &BTreeSet<Digest>,
) -> Cell {
    let is_intended = |op| precedence::taking(key, &op).is_some_and(|it| intents.contains(&it));
    let is_first = |place| repeats.iter().any(|it| it.first == place);
    let theirs = theirs.filter(|it| it.body != Body::Deleted);
    // A mark may have found nothing there.
    let is_its_value = is_first(cell.dot.place) && cell.marked().is_none();
    match &mut cell.body {
        _ if is_intended(Op::Delete) => return cell,
        Body::Set(set) => {
            let held = BTreeSet::from_iter(theirs.iter().flat_map(Cell::insertions).map(|it| it.0));
            let left = set.iter().filter(|&(it, dot)| {
                !is_first(dot.place) || held.contains(it) || is_intended(Op::Remove(it.into()))
            });
            *set = left.collect();
        }
        Body::Counter(_) => {
            let gone = repeats
                .iter()
                .filter(|it| !theirs.as_ref().is_some_and(|cell| cell.counts(it.place)));
            take_out((key, &mut cell), gone.map(|it| (it, it.first)));
        }
        _ => {}
    }
    if is_its_value && theirs.is_none() && cell.parts().next().is_none() {
        cell.body = Body::Deleted;
    }
    cell
}
