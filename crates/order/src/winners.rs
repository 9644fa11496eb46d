//! The events that make the order: a round's bids, then its head, then the next round's bids.
//!
//! Any slot can be put to the vote, and the head is only the best-ranked winner. An event that
//! *bids* asks for an election of its own, which spares its payload the way to a candidate. A bid
//! that loses is still an event, and a later head orders it like any other.
//!
//! No node can overlook a winner. A quorum of the next round cites it, so whoever holds any quorum
//! of that round holds it too. So all other slots can go uncounted, which matters: among hundreds
//! one is always close, and a close election holds up everything behind it.
//!
//! A winner's time is that of its parents, and the fleet may stall for hours before its votes are
//! cast. So where it matters, the same votes are counted again, leaving out those cast after a
//! deadline. That never changes who wins, and takes no longer unless some of them were. Each deadline
//! has a count of its own, so that one which is missed takes no other with it.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_fleet::{MemberSet, Round, Timestamp};

use crate::election::Election;
use crate::heads::Heads;
use crate::layer::Layer;
use crate::{Dag, Event, Head};

pub enum Winner<P> {
    /// It orders nothing but itself. Its time is found like a head's.
    Bid(Event<P>, Timestamp),
    Head(Head<P>),
}

impl<P> Winner<P> {
    pub fn event(&self) -> &Event<P> {
        match self {
            Winner::Bid(event, _) | Winner::Head(Head { event, .. }) => event,
        }
    }

    pub fn time(&self) -> Timestamp {
        match self {
            Winner::Bid(_, time) | Winner::Head(Head { time, .. }) => *time,
        }
    }

    pub fn ordered(&self) -> &[Event<P>] {
        match self {
            Winner::Bid(event, _) => std::slice::from_ref(event),
            Winner::Head(head) => &head.ordered,
        }
    }
}

pub struct Winners {
    heads: Heads,
    /// The lowest round that may still have winners.
    round: Round,
    /// Its bids that are yet to be taken, as indices in its layer, once they are known.
    bids: Option<VecDeque<(usize, Election)>>,
    /// Those of the next winner, while they are open. That takes a round or more, and only where
    /// rounds are slow, so to count afresh at each call would load a fleet that is already in trouble.
    deadlines: Option<Deadlines>,
}

struct Deadlines {
    ascending: Vec<Timestamp>,
    counts: BTreeMap<Timestamp, Election>,
}

impl Winners {
    /// Carries on after the head of round `last`.
    pub fn after(last: Round) -> Winners {
        Winners { heads: Heads::after(last), round: last + 1, bids: None, deadlines: None }
    }

    pub fn last_head(&self) -> Round {
        self.heads.last()
    }

    /// `is_bid` must depend on nothing but the payload.
    pub fn next<P>(&mut self, dag: &Dag<P>, is_bid: impl Fn(&P) -> bool) -> Option<Winner<P>> {
        self.next_by(dag, is_bid, |_| Vec::new()).map(|(winner, _)| winner)
    }

    /// As `next`, with the latest of its `deadlines` that it was elected only after. Those must
    /// depend on nothing but the winner.
    pub fn next_by<P>(
        &mut self,
        dag: &Dag<P>,
        is_bid: impl Fn(&P) -> bool,
        deadlines: impl Fn(&Winner<P>) -> Vec<Timestamp>,
    ) -> Option<(Winner<P>, Option<Timestamp>)> {
        self.heads.count(dag);
        loop {
            let round = self.round;
            let layer = dag.layer(round).filter(|_| dag.frontier() > round + 1)?;
            let bids = self.bids.get_or_insert_with(|| bids_by_author(layer, &is_bid));
            while let Some(&mut (bid, ref mut election)) = bids.front_mut() {
                let has_won = !election.rules_out(dag, bid)
                    && self.heads.verdict(dag, election)? == Some(bid);
                if has_won {
                    let event = &layer.events[bid];
                    let winner = || Winner::Bid(event.clone(), dag.time_below(round, bid));
                    let open = &mut self.deadlines;
                    let timed = timed(open, (dag, &self.heads), event, winner, deadlines)?;
                    bids.pop_front();
                    return Some(timed);
                }
                bids.pop_front();
            }
            let Some(index) = self.heads.settled(round)? else {
                (self.round, self.bids) = (round + 1, None);
                continue;
            };
            let winner = || Winner::Head(self.heads.describe(dag, round, index));
            let (open, event) = (&mut self.deadlines, &layer.events[index]);
            let timed = timed(open, (dag, &self.heads), event, winner, deadlines)?;
            (self.round, self.bids) = (round + 1, None);
            self.heads.pass(round);
            return Some(timed);
        }
    }
}

/// The winner and the last deadline that it missed, once that is settled.
fn timed<P>(
    open: &mut Option<Deadlines>,
    (dag, heads): (&Dag<P>, &Heads),
    event: &Event<P>,
    describe: impl Fn() -> Winner<P>,
    deadlines: impl Fn(&Winner<P>) -> Vec<Timestamp>,
) -> Option<(Winner<P>, Option<Timestamp>)> {
    let mut winner = None;
    let its = open.get_or_insert_with(|| Deadlines::new(deadlines(winner.insert(describe()))));
    let missed = its.last_missed(dag, heads, event)?;
    *open = None;
    Some((winner.unwrap_or_else(describe), missed))
}

impl Deadlines {
    fn new(mut ascending: Vec<Timestamp>) -> Deadlines {
        ascending.sort_unstable();
        ascending.dedup();
        Deadlines { ascending, counts: BTreeMap::new() }
    }

    /// A winner that meets one deadline meets all later ones, so a liar's many cost only a few counts.
    /// The outer `None` is until those are settled.
    fn last_missed<P>(
        &mut self,
        dag: &Dag<P>,
        heads: &Heads,
        winner: &Event<P>,
    ) -> Option<Option<Timestamp>> {
        let (round, mut open, mut missed) = (winner.height.round, &self.ascending[..], None);
        while let (earlier, &[middle, ref later @ ..]) = open.split_at(open.len() / 2) {
            let new = || Election::by(middle, round, winner.author);
            let is_late = may_be_late(dag, round, middle)?
                && heads.verdict(dag, self.counts.entry(middle).or_insert_with(new))?.is_none();
            match is_late {
                true => (open, missed) = (later, Some(middle)),
                false => open = earlier,
            }
        }
        Some(missed)
    }
}

/// If too few voters are late to be the middle of any quorum, a second count would only repeat the first.
fn may_be_late<P>(dag: &Dag<P>, round: Round, deadline: Timestamp) -> Option<bool> {
    let late = dag.layer(round + 1)?.events.iter().filter(|voter| voter.time > deadline);
    let late: MemberSet = late.map(|voter| voter.author).collect();
    Some(dag.roster().weight_of(&late) * 2 >= dag.roster().quorum())
}

fn bids_by_author<P>(layer: &Layer<P>, is_bid: impl Fn(&P) -> bool) -> VecDeque<(usize, Election)> {
    let events = layer.events.iter().enumerate();
    let mut bids: Vec<_> = events.filter(|(_, event)| is_bid(&event.payload)).collect();
    bids.sort_by_key(|(_, bid)| bid.author);
    bids.iter().map(|(index, bid)| (*index, Election::new(bid.height.round, bid.author))).collect()
}
