//! A batch that two branches both have, where this disk's log does not have the second.
//!
//! That is so when a backup brings back the first, when both disks are lost, or when history has been let go. There is
//! then nothing to [fold again](super::refold). But the repeat's fingerprint gives its place, and a cell names the place of
//! each value and insertion, and those of the adds in each total. So what the repeat left can be taken out of
//! its branch before the two are joined, and the first stands with all that followed it.
//!
//! What a repeat replaced is gone. So its insertions stay if it replaced any that the other branch never had.

use std::collections::BTreeMap;

use super::rejoin::Ours;
use super::store::Store;
use crate::state::cell::{Body, Cell};
use crate::state::contribution::Contribution;
use crate::state::fingerprints::{Adds, Register};
use crate::state::snapshot::Snapshot;
use crate::state::vector::Place;

/// A batch to take out of a branch.
struct Repeat {
    place: Place,
    /// None if nothing says.
    adds: Option<Adds>,
    /// It replaced an insertion that the other branch never had.
    stands_for_news: bool,
}

impl Ours<'_> {
    /// The tip, and a `lost` branch of the same key, each without such repeats. None if it has none.
    pub fn without_unlogged_repeats(
        self,
        lost: &Snapshot,
        store: &Store,
    ) -> [Option<Contribution>; 2] {
        let pairs = self.tip.pairs_with(&lost.contribution);
        let (since, here) = (store.precedence.since(lost.vector(), &[lost.key()]), store.streams());
        let places = pairs.iter().flatten().map(|it| it.cell.dot.place);
        let logged = store.adds(&places.filter(|it| here.contains(&it.start)).collect());
        let mut repeats = [Vec::new(), Vec::new()];
        for pair @ [ours, theirs] in &pairs {
            let is_ours = since.wrote(&ours.cell)
                || (ours.cell.time, ours.cell.dot) > (theirs.cell.time, theirs.cell.dot);
            let (repeat, other) =
                if is_ours { (ours, lost.vector()) } else { (theirs, &self.tip.vector) };
            let place = repeat.cell.dot.place;
            let said = |it: &Register| logged.get(&it.cell.dot.place).or(it.adds.as_ref()).cloned();
            let adds = pair.iter().find_map(said);
            let is_noted = store.doubtful.iter().any(|it| it.place == ours.cell.dot.place);
            let adds = match is_ours {
                true if logged.contains_key(&place) => continue,
                // This disk's notes take off the adds of its own batch, be that the first or the second.
                true if is_noted => None,
                false if is_noted && adds.is_none() => continue,
                _ => adds,
            };
            let stands_for_news =
                repeat.cell.overrides.iter().any(|it| !other.covers(it.dot.place));
            repeats[usize::from(!is_ours)].push(Repeat { place, adds, stands_for_news });
        }
        [without(self.tip, &repeats[0]), without(&lost.contribution, &repeats[1])]
    }
}

fn without(branch: &Contribution, repeats: &[Repeat]) -> Option<Contribution> {
    repeats.first()?;
    let by_place = BTreeMap::from_iter(repeats.iter().map(|it| (it.place, it)));
    let mut cells = BTreeMap::new();
    for (key, packed) in branch.entries() {
        let Ok(old) = Cell::unpack(packed, &branch.vector) else { continue };
        // A mark may copy a value that the first never found.
        let is_last = by_place.contains_key(&old.dot.place) && old.marked().is_none();
        let mut cell = old.clone();
        match &mut cell.body {
            Body::Set(set) => {
                let is_left = |it| by_place.get(&it).is_none_or(|it| it.stands_for_news);
                *set = set.iter().filter(|it| is_left(it.1.place)).collect();
            }
            Body::Counter(_) => {
                let added = |it: &Repeat| Some((it.place, it.adds.as_ref()?.to(key)?));
                repeats.iter().filter_map(added).for_each(|(place, it)| cell.take_out(place, it));
            }
            Body::Register(..) | Body::Deleted => {}
        }
        if let Body::Counter(totals) = &mut cell.body {
            let is_repeat = |it| by_place.contains_key(&it);
            totals.retain(|&last, it| {
                it.amount != 0
                    || !is_repeat(last)
                    || !is_repeat(Place { sequence: it.first, ..last })
            });
        }
        if is_last {
            cell.tombstones.retain(|_, time| *time != old.time);
            if cell.parts().next().is_none() {
                (cell.body, cell.overrides) = Default::default();
            }
        }
        cells.extend((cell != old).then_some((key, cell)));
    }
    branch.with_cells(&cells).ok()
}
