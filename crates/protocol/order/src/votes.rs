//! Reading votes and verdicts off a view.
//!
//! From row 2 up a round block's votes depend only on its list, so they are worked out once for
//! each list, for all the slots of a round together. Nearly every slot gets no vote, so a *ballot*
//! holds only those that do. In row 1 the ballot is just what the round block cites.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{Hash, MemberSet, Round, Timestamp, Weight};

use crate::flaws::{Flaw, one_if, planted};
use crate::layer::Listed;
use crate::{Citation, Parents, RoundBlock, Slot, Table, View};

/// For a variant of a slot, or for nothing.
pub type Vote = Option<Hash>;

/// The weight behind each variant of one slot.
type Variants = [(Hash, Weight)];

pub(crate) type Ballot = Arc<[(Slot, Hash)]>;

/// The elections of one round's slots, or their recount for a deadline.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Count {
    pub round: Round,
    /// A round block of row 2 votes for nothing unless the time of the parents that cite the
    /// payload block is so.
    pub timing: Option<Timing>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Timing {
    By(Timestamp),
    After(Timestamp),
}

impl Timing {
    fn allows(self, time: Timestamp) -> bool {
        match self {
            Timing::By(deadline) => time <= deadline,
            Timing::After(deadline) => time > deadline,
        }
    }
}

impl Count {
    pub fn first(round: Round) -> Count {
        Count { round, timing: None }
    }

    /// The row that the round blocks of a higher round are in.
    fn row(self, round: Round) -> u64 {
        (round - self.round).div_ceil(2)
    }
}

/// How round blocks of one row vote, when no member has two of them.
#[derive(Default)]
struct Tally {
    total: Weight,
    variants: BTreeMap<Slot, Vec<(Hash, Weight)>>,
}

impl Tally {
    fn add(&mut self, ballot: &Ballot, weight: Weight) {
        self.total += weight;
        for &(slot, hash) in ballot.iter() {
            let sides = self.variants.entry(slot).or_default();
            match sides.iter_mut().find(|side| side.0 == hash) {
                Some(side) => side.1 += weight,
                None => sides.push((hash, weight)),
            }
        }
    }

    /// For each slot that has a vote, the weight for nothing and that for each variant.
    fn sides(&self) -> impl Iterator<Item = (Slot, (Weight, &Variants))> {
        self.variants.iter().map(|(&slot, sides)| {
            let nothing = self.total.saturating_sub(sides.iter().map(|side| side.1).sum());
            (slot, (nothing, &sides[..]))
        })
    }

    fn ballot(&self, table: Table, row: u64, is_untimely: impl Fn(Slot, Hash) -> bool) -> Ballot {
        let vote = |(slot, sides)| {
            let contender = table.vote(row, sides, false)?;
            Some((slot, table.vote(row, sides, is_untimely(slot, contender))?))
        };
        self.sides().filter_map(vote).collect()
    }
}

impl<P> View<P> {
    /// Nothing while the election is open. It never changes after that, in this view or any other.
    pub fn verdict(&self, count: Count, slot: Slot) -> Option<Vote> {
        self.verdicts(count, slot).next().map(|(_, vote)| vote)
    }

    /// Each row that decides here, with its verdict. There are none for a round below the floor.
    pub fn verdicts(&self, count: Count, slot: Slot) -> impl Iterator<Item = (u64, Vote)> + '_ {
        // Going up row by row also keeps `ballot_of` from recursing through a long election.
        let rounds = (count.round + 1..self.frontier()).step_by(2);
        rounds.filter(move |_| count.round >= self.floor()).flat_map(move |round| {
            let row = count.row(round);
            let sides = self.sides(round, count, slot).into_iter();
            let decisive =
                sides.filter(move |(vote, weight)| self.table.decides(row, vote, *weight));
            decisive.map(move |(vote, _)| (row, vote))
        })
    }

    /// Whether a quorum of row 2 votes for nothing. Then no view has a verdict from that row.
    pub(crate) fn is_against_in_row_2(&self, count: Count, slot: Slot) -> bool {
        let mut sides = self.sides(count.round + 3, count, slot).into_iter();
        let needed = self.table.quorum() - one_if(Flaw::FewerPutOff);
        sides.any(|(vote, weight)| vote.is_none() && weight >= needed)
    }

    /// How a round block votes if it cites this list. Nothing unless the list is here, in a row of
    /// the count.
    pub fn vote_under(
        &self,
        round: Round,
        list: Citation,
        count: Count,
        slot: Slot,
    ) -> Option<Vote> {
        let is_row = round > count.round && (round - count.round) % 2 == 1;
        let listed = self.listed(round, list).filter(|_| is_row && count.round >= self.floor())?;
        Some(vote_in(&self.ballot_of(listed, count), slot))
    }

    /// Higher for a list that gives more hard votes, on the slots of rounds from `open` up.
    pub(crate) fn hardness(&self, listed: &Listed<P>, open: Round) -> isize {
        let round = listed.list.height.round;
        counts_in(round, open)
            .map(|it| hardness(it.row(round) + 1, &self.ballot_of(listed, it)))
            .sum()
    }

    /// The same for a list that nobody has published.
    pub(crate) fn hardness_of(&self, (round, parents): (Round, &Parents), open: Round) -> isize {
        let of_count = |count: Count| {
            let row = count.row(round) + 1;
            hardness(row, &self.tally(round, parents, count).ballot(self.table, row, |_, _| false))
        };
        counts_in(round, open).map(of_count).sum()
    }

    /// Whether the round blocks of `others` could make a vote hard that `parents` leave soft.
    pub(crate) fn could_harden(
        &self,
        (round, parents): (Round, &Parents),
        others: &MemberSet,
        open: Round,
    ) -> bool {
        let quorum = self.table.quorum();
        let short = quorum.saturating_sub(self.weights.weigh(others))..quorum;
        counts_in(round, open).any(|count| {
            self.tally(round, parents, count).sides().any(|(_, (nothing, variants))| {
                match Table::elects(count.row(round) + 1) {
                    true => variants.iter().any(|side| short.contains(&side.1)),
                    false => short.contains(&nothing),
                }
            })
        })
    }

    /// The weight behind each vote that could decide. A forker counts once on each side that it has signed.
    fn sides(&self, round: Round, count: Count, slot: Slot) -> Vec<(Vote, Weight)> {
        let Some(layer) = self.layers.get(&round) else { return Vec::new() };
        if count.row(round) == 1 {
            return vec![(None, self.weights.weigh(&layer.not_citing(slot)))];
        }
        let mut sides = BTreeMap::<Vote, (MemberSet, Weight)>::new();
        for (&list, citers) in &layer.list_citers {
            let listed = self.cited_from(round, list);
            let vote = listed.and_then(|it| vote_in(&self.ballot_of(it, count), slot));
            let (voters, weight) = sides.entry(vote).or_default();
            *weight += self.weights.weigh(&citers.difference(voters));
            if !planted(Flaw::ForkerCountsTwice) {
                *voters = voters.union(citers);
            }
        }
        sides.into_iter().map(|(vote, (_, weight))| (vote, weight)).collect()
    }

    fn ballot(&self, round_block: &RoundBlock, count: Count) -> Ballot {
        if round_block.height.round <= count.round + 1 {
            return round_block.payload_blocks.clone();
        }
        self.list_of(round_block).map(|listed| self.ballot_of(listed, count)).unwrap_or_default()
    }

    fn ballot_of(&self, listed: &Listed<P>, count: Count) -> Ballot {
        if let Some(ballot) = listed.ballots.borrow().get(&count) {
            return ballot.clone();
        }
        let round = listed.list.height.round;
        let is_untimely =
            |slot, hash| count.timing.is_some_and(|it| !self.is_cited(listed, (slot, hash), it));
        let row = count.row(round.max(count.round)) + 1;
        let ballot = self.tally(round, &listed.parents, count).ballot(self.table, row, is_untimely);
        listed.ballots.borrow_mut().insert(count, ballot.clone());
        ballot
    }

    /// It goes by the weighted median of the clocks of those on the list who cite the payload block. The others may have signed before it was made, and with the liars they could be half
    /// of the list.
    pub(crate) fn is_cited(
        &self,
        listed: &Listed<P>,
        payload_block: (Slot, Hash),
        timing: Timing,
    ) -> bool {
        let cites = |round_block: &RoundBlock| {
            round_block.payload_blocks.contains(&payload_block) || planted(Flaw::LateByAllParents)
        };
        let citers = self.parents(listed).filter(|(round_block, _)| cites(round_block));
        self.median_of(
            citers
                .map(|(round_block, named)| (round_block.time, self.weights.weigh(named)))
                .collect(),
        )
        .is_none_or(|time| timing.allows(time))
    }

    fn tally(&self, round: Round, parents: &Parents, count: Count) -> Tally {
        let mut tally = Tally::default();
        for (round_block, named) in self.layers[&round].round_blocks(parents) {
            tally.add(&self.ballot(round_block, count), self.weights.weigh(named));
        }
        tally
    }
}

fn vote_in(ballot: &Ballot, slot: Slot) -> Vote {
    ballot.iter().find(|it| it.0 == slot).map(|it| it.1)
}

/// The number of its votes that are hard, but for a constant that is the same for the whole row.
fn hardness(row: u64, ballot: &Ballot) -> isize {
    if Table::elects(row) { ballot.len() as isize } else { -(ballot.len() as isize) }
}

/// The first counts, from round `open` up, of which `round` is a row.
fn counts_in(round: Round, open: Round) -> impl Iterator<Item = Count> {
    (open..round).rev().step_by(2).map(Count::first)
}
