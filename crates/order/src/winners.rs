//! The events that make the order: a round's head, then that round's bids, then the next head.
//!
//! Any slot can be put to the vote, and the head is only the best-ranked winner. An event that
//! *bids* asks for an election of its own, which spares its cargo the way to a candidate. A bid
//! that loses is still an event, and a later head orders it like any other.
//!
//! No node can overlook a winner. A quorum of the next round cites it, so whoever holds any quorum
//! of that round holds it too. So all other slots can go uncounted, which matters: among hundreds
//! one is always close, and a close election holds up everything behind it.

use std::collections::VecDeque;
use std::sync::Arc;

use tidewatch_fleet::Round;

use crate::election::Election;
use crate::{Dag, Event, Head, Heads};

pub enum Winner<C> {
    Head(Head<C>),
    /// It orders nothing but itself.
    Bid(Arc<Event<C>>),
}

impl<C> Winner<C> {
    pub fn ordered(&self) -> &[Arc<Event<C>>] {
        match self {
            Winner::Head(head) => &head.ordered,
            Winner::Bid(event) => std::slice::from_ref(event),
        }
    }
}

pub struct Winners {
    heads: Heads,
    /// Those of the last head's round that are yet to be taken, by author, once they are known.
    /// Each is given by its index in the layer.
    bids: Option<VecDeque<(usize, Election)>>,
}

impl Winners {
    /// Carries on just after the head of round `last`. Round 0 has no head, and so no bids.
    pub fn after(last: Round) -> Winners {
        Winners { heads: Heads::after(last), bids: (last == 0).then(VecDeque::new) }
    }

    pub fn last_head(&self) -> Round {
        self.heads.last()
    }

    /// `is_bid` must depend on nothing but the cargo.
    pub fn next<C>(&mut self, dag: &Dag<C>, is_bid: impl Fn(&C) -> bool) -> Option<Winner<C>> {
        let round = self.heads.last();
        let layer = dag.layer(round).filter(|_| dag.frontier() > round + 1)?;
        let bids = self.bids.get_or_insert_with(|| {
            let events = layer.vertices.iter().map(|vertex| &vertex.event).enumerate();
            let mut bids: Vec<_> = events.filter(|(_, event)| is_bid(&event.cargo)).collect();
            bids.sort_by_key(|(_, bid)| bid.author);
            bids.iter().map(|(index, bid)| (*index, Election::new(round, bid.author))).collect()
        });
        while let Some(&mut (bid, ref mut election)) = bids.front_mut() {
            let has_won =
                !election.rules_out(dag, bid) && self.heads.verdict(dag, election)? == Some(bid);
            bids.pop_front();
            if has_won {
                return Some(Winner::Bid(layer.vertices[bid].event.clone()));
            }
        }
        let head = self.heads.next(dag)?;
        self.bids = None;
        Some(Winner::Head(head))
    }
}
