//! A batch that two branches both have, where this disk's log does not have the second.
//!
//! That is so when a backup brings back the first, when both disks are lost, or when history has been let go. There is
//! then nothing to [fold again](super::refold). But the repeat's fingerprint gives its place, and a cell names the place of
//! each value and insertion, and those of the adds in each total. So what the repeat left can be taken out of
//! its branch before the two are joined, and the first stands with all that followed it.
//!
//! What a repeat replaced is gone. So an insertion of its stays if it replaced one that the other branch never had.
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
use crate::state::tag::Dot;
use crate::state::vector::{Place, VersionVector};

/// A batch to take out of a branch.
struct Repeat<'a> {
    place: Place,
    register: &'a Register,
    /// In the other branch.
    first: Place,
    /// None if nothing says.
    adds: Option<Adds>,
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
            let [place, first] = [side, 1 - side].map(|it| pair[it].cell.dot.place);
            repeats[side].push(Repeat { place, register: &pair[side], first, adds });
        }
        [0, 1].map(|side| {
            let (branch, [own, others]) = (branches[side], [&repeats[side], &repeats[1 - side]]);
            own.iter().chain(others).next()?;
            let mut cells = BTreeMap::new();
            for (key, packed) in branch.entries() {
                let Ok(old) = Cell::unpack(packed, &branch.vector) else { continue };
                let mut cell = without((key, old.clone()), own, &branches[1 - side].vector);
                if !others.is_empty() && !fingerprints::is_register(key) {
                    let theirs = branches[1 - side].cell(key);
                    inherit_words(&mut cell, theirs.as_ref(), others);
                    let is_new =
                        |it: &Cell| others.iter().all(|repeat| repeat.place != it.dot.place);
                    let mark =
                        theirs.as_ref().filter(|it| marks_a_repeat(it, others) && is_new(it));
                    cell.worsen(mark.and_then(|it| it.source()?.quality));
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

    /// The pairs to [`uncross`], with what they added if that is in this disk's log.
    pub fn crossed_with(self, lost: &Snapshot, store: &Store) -> Vec<[Register; 2]> {
        let mut crossed = self.tip.crossed_with(&lost.contribution);
        let here = if crossed.is_empty() { BTreeSet::new() } else { store.streams() };
        let unsaid = crossed.iter().filter(|it| it.iter().all(|it| it.adds.is_none()));
        let places = unsaid.flatten().map(|it| it.cell.dot.place);
        let (mut logged, _) = store.logged(&places.filter(|it| here.contains(&it.start)).collect());
        for it in crossed.iter_mut().flatten() {
            it.adds = it.adds.take().or(logged.remove(&it.cell.dot.place));
        }
        crossed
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

/// Two disks can disagree on which of a pair is the repeat, since only the one that took it knows that without the
/// clocks. A join would then drop both. So `theirs` is given our batch of each `crossed` pair, wherever it still
/// has its own.
pub fn uncross(
    (key, theirs): (&str, &mut Cell),
    (ours, knows): (&Cell, &VersionVector),
    crossed: &[[Register; 2]],
) {
    let before = theirs.clone();
    for pair in crossed {
        let [kept, dropped] = pair.each_ref().map(|it| it.cell.dot.place);
        match (&mut theirs.body, &ours.body) {
            (Body::Register(..), Body::Register(..))
                if before.dot.place == dropped && ours.dot.place == kept =>
            {
                *theirs = Cell { tombstones: before.tombstones.clone(), ..ours.clone() };
            }
            (Body::Set(set), Body::Set(own)) => {
                let held = BTreeSet::from_iter(
                    before.insertions().filter(|it| it.1.place == dropped).map(|it| it.0),
                );
                let again = own.iter().filter(|it| it.1.place == kept && held.contains(it.0));
                *set = set.iter().chain(again).collect();
            }
            (Body::Counter(totals), Body::Counter(own))
                if before.counts(dropped) && ours.counts(kept) =>
            {
                let amount = match pair.iter().find_map(|it| it.adds.as_ref()) {
                    Some(adds) => adds.to(key),
                    None => Some(0),
                };
                let stream = |from: Place| from..=Place { sequence: u64::MAX, ..from };
                let Some((amount, (&last, total))) = amount.zip(own.range(stream(kept)).next())
                else {
                    continue;
                };
                let had_one = matches!(&before.body, Body::Counter(it) if it.range(stream(last)).next().is_some());
                match totals.range_mut(stream(last)).next() {
                    Some((&place, later)) if had_one && (place > last || amount != 0) => {
                        later.amount = later.amount.saturating_add(amount);
                        later.first = later.first.min(total.first);
                        later.corrections = later.corrections.saturating_add(1);
                    }
                    _ => _ = totals.insert(last, *total),
                }
                // Their own batch's total gives way to ours, unless it is news, or began with a deletion that ours
                // has taken back.
                let rival = own.range(stream(dropped)).next().map(|it| it.1);
                if let Some((&place, total)) = totals.range_mut(stream(dropped)).next()
                    && (!knows.covers(place) || rival.is_some_and(|it| it.first < total.first))
                {
                    total.corrections = total.corrections.max(rival.map_or(0, |it| it.corrections));
                    theirs.take_off(dropped, amount);
                }
            }
            _ => {}
        }
    }
}

/// A `cell` of the branch that has the `repeats`, beside one with the vector `other`.
fn without((key, mut cell): (&str, Cell), repeats: &[Repeat], other: &VersionVector) -> Cell {
    let at = |place| repeats.iter().find(|it| it.place == place);
    // A repeat may have replaced another's insertion, which then stands for what that replaced.
    let stands_for_news = |element: &str, repeat: &Repeat| {
        let (mut ahead, mut seen) =
            (Vec::from_iter(repeat.register.replaced(key, element)), BTreeSet::new());
        while let Some(place) = ahead.pop() {
            match at(place) {
                Some(it) if seen.insert(place) => ahead.extend(it.register.replaced(key, element)),
                None if !other.covers(place) => return true,
                _ => {}
            }
        }
        false
    };
    if let Body::Set(set) = &mut cell.body {
        let stays = |&(element, dot): &(&str, Dot)| {
            at(dot.place).is_none_or(|it| stands_for_news(element, it))
        };
        *set = set.iter().filter(stays).collect();
    }
    take_out((key, &mut cell), repeats.iter().map(|it| (it, it.place)));
    // A mark may copy a value that the first never found.
    if at(cell.dot.place).is_some() && cell.marked().is_none() && cell.parts().next().is_none()
        || marks_a_repeat(&cell, repeats)
    {
        (cell.body, cell.overrides) = Default::default();
    }
    cell
}

/// Such a mark goes with the repeat, and is of whatever value stands instead, unless it was a repeat itself.
fn marks_a_repeat(cell: &Cell, repeats: &[Repeat]) -> bool {
    cell.marked().is_some() && repeats.iter().any(|it| it.place == cell.given_in())
}

/// Takes off what each of these `batches` added, at its place. A total that had nothing else goes.
fn take_out<'a>(
    (key, cell): (&str, &mut Cell),
    batches: impl Iterator<Item = (&'a Repeat<'a>, Place)>,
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
        && let Some(repeat) = repeats.iter().find(|it| it.place == theirs.given_in())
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
