//! Which of a member's starts came before which.
//!
//! Each start signs the starts that it knows to have ended: those listed beside its key, and any that it hears
//! of while it runs. That needs no clock, only one machine for a key at a time. Two machines that break the
//! rule name each other, and starts that do so in a ring are in no order.
//!
//! A start can name none under a later signing key, so a retired key's thief never passes for its successor's
//! successor. Starts of format 8 signed nothing of the kind. Among those, a later key is the later.

use std::collections::BTreeMap;

use tidewatch_fleet::IncarnationId;

use super::vector::{KeyId, Place};

/// More than all of one key's large branches can name. Any others are in no order.
const ORDERED_MAX: usize = 32_768;
/// Starts are laid out in chains, in which each is after the one before. An honest member needs one more
/// for each disk that never heard of the others. No start is known to be after one that finds no chain.
const CHAINS_MAX: usize = 64;

#[derive(Debug, Default)]
pub struct Lineage {
    /// The member's, the oldest first.
    keys: Vec<KeyId>,
    starts: BTreeMap<IncarnationId, Incarnation>,
    /// In an order that agrees with what is known. All the starts of a ring have one.
    turns: Vec<Turn>,
}

#[derive(Debug)]
struct Incarnation {
    turn: usize,
    /// One of format 8 would need a chain of its own. It has the turns that named it instead.
    heirs: Option<Vec<usize>>,
}

#[derive(Debug)]
struct Turn {
    chain: Option<usize>,
    /// How many turns of each chain it is, or comes after: a vector clock.
    clock: Vec<u32>,
}

impl Lineage {
    /// Of the `held` starts, by what each has `named`.
    pub fn of(
        keys: &[KeyId],
        held: impl Iterator<Item = IncarnationId>,
        named: &BTreeMap<IncarnationId, Vec<IncarnationId>>,
    ) -> Lineage {
        let mut lineage = Lineage { keys: keys.into(), ..Lineage::default() };
        let mut starts = Vec::from_iter(held.map(|it| (lineage.seniority(it), it)));
        starts.sort_unstable();
        starts.dedup();
        starts.drain(..starts.len().saturating_sub(ORDERED_MAX));
        let (mut earlier, mut later) = (Vec::new(), vec![Vec::new(); starts.len()]);
        for (at, (seniority, start)) in starts.iter().enumerate() {
            let named = named.get(start).into_iter().flatten();
            let named = named.map(|&it| (lineage.seniority(it), it));
            let named = named.filter(|it| it.0 <= *seniority);
            earlier.push(Vec::from_iter(named.filter_map(|it| starts.binary_search(&it).ok())));
            earlier[at].iter().for_each(|&it| later[it].push(at));
        }
        // Kosaraju's algorithm, which gives the rings from the earliest on.
        let mut is_seen = vec![false; starts.len()];
        let order = Vec::from_iter((0..starts.len()).flat_map(|it| walk(it, &later, &mut is_seen)));
        is_seen.fill(false);
        let (mut turn_of, mut lengths) = (vec![usize::MAX; starts.len()], Vec::<u32>::new());
        for ring in order.into_iter().rev().map(|it| walk(it, &earlier, &mut is_seen)) {
            let Some(&first) = ring.first() else { continue };
            let mut clock = vec![0; lengths.len()];
            let before = ring.iter().flat_map(|&it| &earlier[it]);
            for turn in before.filter_map(|&it| lineage.turns.get(turn_of[it])) {
                clock.iter_mut().zip(&turn.clock).for_each(|(ours, it)| *ours = *it.max(ours));
            }
            let chain = clock.iter().zip(&lengths).position(|(it, length)| it == length);
            let chain = chain.or((lengths.len() < CHAINS_MAX).then_some(lengths.len()));
            let chain = chain.filter(|_| named.contains_key(&starts[first].1));
            if let Some(chain) = chain {
                lengths.resize(lengths.len().max(chain + 1), 0);
                clock.resize(lengths.len(), 0);
                lengths[chain] += 1;
                clock[chain] = lengths[chain];
            }
            ring.into_iter().for_each(|at| turn_of[at] = lineage.turns.len());
            lineage.turns.push(Turn { chain, clock });
        }
        for (((_, start), later), &turn) in starts.iter().zip(later).zip(&turn_of) {
            let heirs = later.into_iter().rev().take(CHAINS_MAX).map(|it| turn_of[it]);
            let heirs = (!named.contains_key(start)).then(|| heirs.collect());
            lineage.starts.insert(*start, Incarnation { turn, heirs });
        }
        lineage
    }

    /// Whether it is known for a fact.
    pub fn is_before(&self, a: Place, b: Place) -> bool {
        if a.start == b.start {
            return a.sequence < b.sequence;
        }
        let Some((first, second)) = self.starts.get(&a.start).zip(self.starts.get(&b.start)) else {
            return false;
        };
        let leads = |from: usize| {
            let (Turn { chain, clock }, to) = (&self.turns[from], &self.turns[second.turn]);
            chain.is_some_and(|it| to.clock.get(it).is_some_and(|seen| *seen >= clock[it]))
        };
        match (&first.heirs, &second.heirs) {
            (Some(_), Some(_)) => self.seniority(a.start) < self.seniority(b.start),
            (Some(heirs), None) => heirs.iter().copied().any(leads),
            (None, _) => first.turn != second.turn && leads(first.turn),
        }
    }

    /// Greater for a start under a later signing key. A node may write with its next key before its roster
    /// has that.
    pub fn seniority(&self, start: IncarnationId) -> usize {
        let key = KeyId::of_stream(start);
        self.keys.iter().position(|&it| it == key).unwrap_or(self.keys.len())
    }

    /// A total order, in which a start is above all that are known to be before it.
    pub fn turn(&self, start: IncarnationId) -> (usize, usize, IncarnationId) {
        (self.seniority(start), self.starts.get(&start).map_or(0, |it| it.turn), start)
    }
}

/// All that can be reached from `first` and has not been seen, each after all that it leads to.
fn walk(first: usize, edges: &[Vec<usize>], is_seen: &mut [bool]) -> Vec<usize> {
    let (mut done, mut path) = (Vec::new(), Vec::new());
    let mut enter = |it: usize| !std::mem::replace(&mut is_seen[it], true);
    path.extend(enter(first).then(|| (first, edges[first].iter())));
    while let Some((at, rest)) = path.last_mut() {
        match rest.find(|&&it| enter(it)) {
            Some(&next) => path.push((next, edges[next].iter())),
            None => {
                done.push(*at);
                path.pop();
            }
        }
    }
    done
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn any_number_of_starts_of_format_8_are_before_all_that_follow_one_which_named_them() {
        let (old, [heir, next]) =
            (Vec::from_iter((0..500).map(IncarnationId)), [500, 501].map(IncarnationId));
        let named = [(heir, old.clone()), (next, vec![heir])].into();
        let lineage = Lineage::of(&[], (0..502).map(IncarnationId), &named);
        let at = |start| Place { start, sequence: 1 };
        assert!(old.iter().all(|&it| lineage.is_before(at(it), at(next))));
        assert!(
            !lineage.is_before(at(old[0]), at(old[1])) && !lineage.is_before(at(next), at(old[0]))
        );
    }

    proptest! {
        #[test]
        fn one_start_is_before_another_that_reaches_it_unless_they_are_in_a_ring(
            names in prop::collection::vec(prop::collection::vec(0..10u64, 0..3), 10),
        ) {
            let starts = |names: &Vec<u64>| names.iter().copied().map(IncarnationId).collect();
            let named = (0..).map(IncarnationId).zip(names.iter().map(starts)).collect();
            let lineage = Lineage::of(&[], (0..10).map(IncarnationId), &named);
            let reaches = |from: u64, to| {
                let step = |it: BTreeSet<u64>, _| {
                    it.iter().flat_map(|&it| &names[it as usize]).chain(&it).copied().collect()
                };
                (0..10).fold(BTreeSet::from([from]), step).contains(&to)
            };
            for (a, b) in (0..100).map(|it| (it / 10, it % 10)) {
                let [first, second] = [a, b].map(|it| Place { start: IncarnationId(it), sequence: 1 });
                let is_before = lineage.is_before(first, second);
                prop_assert_eq!(is_before, reaches(b, a) && !reaches(a, b));
                prop_assert!(!is_before || lineage.turn(first.start) < lineage.turn(second.start));
            }
        }
    }
}
