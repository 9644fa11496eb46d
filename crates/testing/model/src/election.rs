//! One election, searched in full, for any number of rows and with unequal weights.
//!
//! Any member may list any quorum, so all that a row hands on is the set of votes that some list
//! gives. Each honest member casts any one of those, or jumps the round. Liars cast them all. Votes
//! and verdicts come from the production [`Table`].

use std::collections::{BTreeSet, HashSet};

use tidewatch_fleet::Weight;
use tidewatch_order::Table;

use crate::Violation;

/// A conflict needs only two sides, so two variants stand for any number.
const VOTES: [Option<usize>; 3] = [None, Some(1), Some(2)];

/// The weight behind each of `VOTES`.
type Sides = [Weight; 3];
/// Indices of `VOTES`.
type Choices = BTreeSet<usize>;

#[derive(Debug, Clone)]
pub struct Electorate {
    honest: Vec<Weight>,
    liars: Vec<Weight>,
}

/// Every falling list of so many weights from 1 to 3.
fn weightings(count: usize) -> Vec<Vec<Weight>> {
    let splits = (0..=count).flat_map(|threes| (threes..=count).map(move |twos| (threes, twos)));
    let weight = |at, threes, twos| 1 + Weight::from(at < twos) + Weight::from(at < threes);
    splits.map(|(threes, twos)| (0..count).map(|at| weight(at, threes, twos)).collect()).collect()
}

/// Each way for these members to add one of their choices, or nothing, to `start`.
fn additions(start: Sides, members: impl Iterator<Item = (Weight, Choices)>) -> BTreeSet<Sides> {
    members.fold(BTreeSet::from([start]), |mut all, (weight, choices)| {
        for sides in all.clone() {
            all.extend(choices.iter().map(|&vote| with(sides, vote, weight)));
        }
        all
    })
}

fn with(mut sides: Sides, vote: usize, weight: Weight) -> Sides {
    sides[vote] += weight;
    sides
}

/// The votes in this row that such parents give. Any list may be past a deadline, or not.
fn choices(table: Table, row: u64, lists: BTreeSet<Sides>) -> Choices {
    let valid = lists.into_iter().filter(|sides| sides.iter().sum::<Weight>() >= table.quorum());
    let vote = |[nothing, first, second]: Sides, is_late| {
        table.vote(row, (nothing, &[(1, first), (2, second)]), is_late).unwrap_or(0)
    };
    valid.flat_map(|sides| [false, true].map(|is_late| vote(sides, is_late))).collect()
}

impl Electorate {
    /// All of up to so many members, with weights 1 to 3, in which liars have under a third.
    pub fn all_up_to(members: usize) -> Vec<Electorate> {
        let mut all = Vec::new();
        for (honest, liars) in (1..members).flat_map(|it| (1..=members - it).map(move |n| (it, n)))
        {
            for honest in weightings(honest) {
                let with = |liars| Electorate { honest: honest.clone(), liars };
                all.extend(weightings(liars).into_iter().map(with));
            }
        }
        all.retain(|it| it.liars.iter().sum::<Weight>() * 2 < it.honest.iter().sum());
        all
    }

    /// With as many liars as there may be.
    pub fn equal(members: usize) -> Electorate {
        let liars = (members - 1) / 3;
        Electorate { honest: vec![1; members - liars], liars: vec![1; liars] }
    }

    /// Gives the number of ways that a row was cast in.
    pub fn search(&self) -> Result<u64, Violation> {
        let lying: Weight = self.liars.iter().sum();
        let table = Table::new((self.honest.iter().sum::<Weight>() + lying) * 2 / 3 + 1);
        let mut open = vec![(1, Choices::from([0, 1, 2]), Choices::new())];
        let (mut seen, mut castings) = (HashSet::new(), 0);
        while let Some((row, offered, verdicts)) = open.pop() {
            if row > 1 && !self.two_rows_settle(table, row, &offered) {
                return Err(Violation::Halt);
            }
            let one_or_none = offered.iter().map(|&it| Choices::from([it])).chain([Choices::new()]);
            let options = Vec::from_iter(one_or_none);
            for code in 0..options.len().pow(self.honest.len() as u32) {
                let cast =
                    |at: usize| &options[code / options.len().pow(at as u32) % options.len()];
                let honest =
                    || (0..self.honest.len()).map(|at| (self.honest[at], cast(at).clone()));
                let weight = |vote| {
                    lying + honest().filter(|it| it.1.contains(vote)).map(|it| it.0).sum::<Weight>()
                };
                let mut verdicts = verdicts.clone();
                verdicts.extend(
                    offered.iter().filter(|&it| table.decides(row, &VOTES[*it], weight(it))),
                );
                if verdicts.len() > 1 {
                    return Err(Violation::TwoVerdicts);
                }
                let lists = additions([0; 3], honest().chain(self.forkers(&offered)));
                // From the third up, rows differ only in being odd or even.
                let next =
                    (if row == 4 { 3 } else { row + 1 }, choices(table, row + 1, lists), verdicts);
                if !next.1.is_empty() && seen.insert(next.clone()) {
                    open.push(next);
                }
                castings += 1;
            }
        }
        Ok(castings)
    }

    fn forkers<'a>(&'a self, offered: &'a Choices) -> impl Iterator<Item = (Weight, Choices)> + 'a {
        self.liars.iter().map(|&weight| (weight, offered.clone()))
    }

    /// Say that all the honest cite one list in this row, and in the next one list that names them
    /// all. Then they must reach a verdict by themselves.
    fn two_rows_settle(&self, table: Table, row: u64, offered: &Choices) -> bool {
        let honest = self.honest.iter().sum();
        offered.iter().all(|&first| {
            let lists = additions(with([0; 3], first, honest), self.forkers(offered));
            let decides = |row, vote: usize| table.decides(row, &VOTES[vote], honest);
            decides(row, first)
                || choices(table, row + 1, lists).iter().all(|&it| decides(row + 1, it))
        })
    }
}
