//! Virtual voting on one slot of round r. Every later event's vote is read off the DAG:
//!
//! | An event in | votes for candidate e if  | A quorum of that round voting |
//! |-------------|---------------------------|-------------------------------|
//! | r+1         | it cites e                | for nothing: **passed over**  |
//! | r+2         | a quorum of parents do    | for e: **elected**            |
//! | r+3         | any parent does           | for nothing: **passed over**  |
//! | r+4         | all its parents do        | for e: **elected**            |
//! | r+5 and up  | any parent does           |                               |
//!
//! Two quorums share an honest author, who has one event in a round. So from r+2 on at most one
//! candidate of a forked slot has votes. And once a quorum has decided, every event of the next
//! round has a parent in that quorum, which the next row turns into the same vote: all later
//! events vote that way, so no other outcome is left. `docs/safety.md` has the whole argument.

use std::collections::BTreeMap;

use tidewatch_fleet::{MemberId, MemberSet, Round, Timestamp};

use crate::layer::Layer;
use crate::{Dag, Event};

/// The first round, counted from the slot's, whose head settles a slot that the quorums left open.
pub(crate) const ARBITER_DISTANCE: Round = 5;

/// A candidate, as its index in the slot's layer, or nothing.
pub(crate) type Vote = Option<usize>;

pub(crate) struct Election {
    round: Round,
    author: MemberId,
    /// An event of r+2 whose parents' clocks are past this votes for nothing.
    deadline: Option<Timestamp>,
    /// One for each round from r+1 on.
    ballots: Vec<Ballots>,
}

#[derive(Default)]
struct Ballots {
    /// One for each event of the layer that has been counted.
    votes: Vec<Vote>,
    sides: BTreeMap<Vote, Side>,
}

#[derive(Default)]
struct Side {
    /// A forker can be on several sides, but only once on each.
    authors: MemberSet,
    /// Those whose first event to arrive is on this side, which is what a citation usually means.
    firsts: MemberSet,
}

impl Election {
    pub fn new(round: Round, author: MemberId) -> Election {
        Election { round, author, deadline: None, ballots: Vec::new() }
    }

    /// The argument above holds however the events of r+2 vote, if at most one candidate has votes.
    /// So this too has one outcome on every node.
    pub fn by(deadline: Timestamp, round: Round, author: MemberId) -> Election {
        Election { deadline: Some(deadline), ..Election::new(round, author) }
    }

    pub fn round(&self) -> Round {
        self.round
    }

    /// What a quorum has decided, if one has.
    pub fn outcome<P>(&mut self, dag: &Dag<P>) -> Option<Vote> {
        (1..ARBITER_DISTANCE).find_map(|distance| {
            let elects = distance % 2 == 0;
            let mut sides = self.count(dag, distance)?.sides.iter();
            sides
                .find(|(vote, side)| {
                    vote.is_some() == elects && dag.weights().is_quorum(&side.authors)
                })
                .map(|(vote, _)| *vote)
        })
    }

    /// Whether a quorum of the next round does not cite this candidate. It can then never win,
    /// though another branch of its slot still may.
    pub fn rules_out<P>(&mut self, dag: &Dag<P>, candidate: usize) -> bool {
        let sides = self.count(dag, 1).into_iter().flat_map(|ballots| &ballots.sides);
        let against = sides.filter(|&(&vote, _)| vote != Some(candidate));
        dag.weights()
            .is_quorum(&against.fold(MemberSet::new(), |all, (_, it)| all.union(&it.authors)))
    }

    /// The vote of one later event, given as its round and its index in that layer.
    pub fn vote_of<P>(&mut self, dag: &Dag<P>, round: Round, index: usize) -> Vote {
        for distance in 1..=round - self.round {
            self.count(dag, distance);
        }
        self.ballots[(round - self.round - 1) as usize].votes[index]
    }

    /// Counts the events that are new in one round. The rounds below must have been counted.
    fn count<P>(&mut self, dag: &Dag<P>, distance: Round) -> Option<&Ballots> {
        let (layer, below) =
            (dag.layer(self.round + distance)?, dag.layer(self.round + distance - 1)?);
        let at = distance as usize - 1;
        if at == self.ballots.len() {
            self.ballots.push(Ballots::default());
        }
        for (index, voter) in layer.events.iter().enumerate().skip(self.ballots[at].votes.len()) {
            let is_late = |by| distance == 2 && dag.time_below(self.round + 2, index) > by;
            let vote = self.vote(dag, distance, below, voter);
            let (vote, author) =
                (vote.filter(|_| !self.deadline.is_some_and(is_late)), voter.author);
            self.ballots[at].votes.push(vote);
            let side = self.ballots[at].sides.entry(vote).or_default();
            side.authors.insert(author);
            if layer.cited(author, &[]) == index {
                side.firsts.insert(author);
            }
        }
        Some(&self.ballots[at])
    }

    fn vote<P>(&self, dag: &Dag<P>, distance: Round, below: &Layer<P>, voter: &Event<P>) -> Vote {
        let cites = &voter.cites;
        if distance == 1 {
            return cites.contains(self.author).then(|| below.cited(self.author, &voter.variants));
        }
        let parents = &self.ballots[distance as usize - 2];
        parents.sides.keys().copied().flatten().find(|&candidate| {
            let backers = parents.backers(candidate, voter);
            match distance {
                2 => dag.weights().is_quorum(&backers),
                4 => backers == *cites,
                _ => !backers.is_empty(),
            }
        })
    }
}

impl Ballots {
    /// The authors of those parents of `child` that vote for `candidate`.
    fn backers<P>(&self, candidate: usize, child: &Event<P>) -> MemberSet {
        let mut backers = self.sides[&Some(candidate)].firsts.intersection(&child.cites);
        for &(forker, parent) in &child.variants {
            if self.votes[parent] == Some(candidate) {
                backers.insert(forker)
            } else {
                backers.remove(forker)
            };
        }
        backers
    }
}
