//! From verdicts to one order: a round's elected proposal blocks by author, then its head, then the
//! next round.
//!
//! The *head* is the best-ranked elected candidate block, once all above it are passed over. No
//! winner is overlooked: a quorum of the next round cites it, so one round block of any quorum
//! there does. All that a winner brings is fixed by hashes and by the round of the last head, so a
//! node that starts from a certificate gets the same.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use tidewatch_fleet::{Hash, Round, Timestamp};

use crate::flaws::{Flaw, one_if, planted};
use crate::layer::Listed;
use crate::{
    Checked, Citation, Count, List, PAYLOAD_BLOCK_REACH, PayloadBlock, Role, Slot, Timing, View,
};

/// How far past the time of its list a winner's author is believed, in choosing what a recount asks.
const AUTHOR_LEAD_MAX: Duration = Duration::from_secs(120);

/// The lowest round that matters to the heads after this one.
///
/// This head's own list may be [`PAYLOAD_BLOCK_REACH`] rounds down, and those that it leads to two
/// more. The next head reaches to just above that, so liars can't choose their lists to leave a
/// gap.
pub fn floor_below(head: Round) -> Round {
    head.saturating_sub(PAYLOAD_BLOCK_REACH + 1)
}

#[derive(Debug, Clone)]
pub struct Winner<P> {
    pub payload_block: Checked<PayloadBlock<P>>,
    /// The weighted median of the clocks that its list names, so between two honest ones. It may be
    /// earlier than that of the winner before.
    pub time: Timestamp,
    /// For a head, its list and all below that, down to the floor of the last head: by round, author
    /// and hash. Several heads may reach one list, and the reader must skip what it has seen.
    pub lists: Vec<Checked<List<P>>>,
    /// The latest of its deadlines that it was elected only after.
    pub missed: Option<Timestamp>,
}

impl<P> Winner<P> {
    /// Only a head may change the roster.
    pub fn is_head(&self) -> bool {
        self.payload_block.slot.role == Role::CandidateBlock
    }

    /// What it hands the ledger, in order.
    pub fn loads(&self) -> impl Iterator<Item = &P> {
        self.lists.iter().map(|list| &list.load).chain([&self.payload_block.load])
    }
}

#[derive(Debug, Clone)]
pub enum Next<P> {
    Winner(Winner<P>),
    /// This is elected, and must be fetched. Those who cite it in the next round hold it.
    Lacks(Round, Slot, Hash),
    /// More round blocks must come, or the epoch is closed.
    Open,
    /// The view's floor is from a later head than this order has taken. Start again from that head.
    Behind,
}

#[derive(Debug, Clone)]
pub struct Order {
    last_head: Round,
    /// The lowest round that may still have winners.
    round: Round,
    /// Of that round, the last proposal block that is done with.
    last_proposal_block: Option<Slot>,
    /// Those of the next winner, ascending, while it is being recounted.
    deadlines: Option<Vec<Timestamp>>,
    /// A quorum of row 2 is against that winner in a recount, which therefore ends no sooner than row 3.
    is_put_off: bool,
    is_closed: bool,
}

impl Order {
    /// Carries on after the head of this round. An epoch starts after 0, which can have no payload
    /// blocks.
    pub fn after(last_head: Round) -> Order {
        let round = last_head + 1;
        Order {
            last_head,
            round,
            last_proposal_block: None,
            deadlines: None,
            is_put_off: false,
            is_closed: false,
        }
    }

    pub fn last_head(&self) -> Round {
        self.last_head
    }

    /// The lowest round that is not wholly ordered.
    pub fn open_round(&self) -> Round {
        self.round
    }

    /// The last head changed the roster, so nothing above it is ordered.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Whether it has all that was final anywhere, in any epoch, while `round` had no quorum yet.
    /// A winner takes a quorum three rounds up, so none was then above `round` − 4. One that is put off takes
    /// two rounds more.
    pub fn has_all_before(&self, round: Round) -> bool {
        let final_in =
            self.round + if self.is_put_off { 5 + one_if(Flaw::PutOffTooLong) } else { 3 };
        !self.is_closed && final_in + one_if(Flaw::CurrentTooEarly) >= round
    }

    /// `deadlines` must depend on nothing but the winner and those before it.
    pub fn next<P>(
        &mut self,
        view: &View<P>,
        deadlines: impl FnOnce(&Winner<P>) -> Vec<Timestamp>,
    ) -> Next<P> {
        self.is_put_off = false;
        if view.floor() > floor_below(self.last_head) {
            return Next::Behind;
        }
        let Some((slot, hash)) = self.elected(view) else { return Next::Open };
        let Some(payload_block) = view.payload_block(self.round, slot, hash) else {
            return Next::Lacks(self.round, slot, hash);
        };
        let mut winner = self.describe(view, payload_block);
        let deadlines = self.deadlines.get_or_insert_with(|| {
            let mut ascending = deadlines(&winner);
            ascending.sort_unstable();
            ascending
        });
        match last_missed(view, (payload_block, winner.time), deadlines) {
            Ok(missed) => winner.missed = missed,
            Err(recount) => {
                self.is_put_off =
                    view.is_against_in_row_2(recount, slot) || planted(Flaw::AnyRecountPutsOff);
                return Next::Open;
            }
        }
        match slot.role {
            Role::ProposalBlock => (self.last_proposal_block, self.deadlines) = (Some(slot), None),
            Role::CandidateBlock => *self = Order::after(self.round),
        }
        Next::Winner(winner)
    }

    /// Goes on past all that is passed over.
    fn elected<P>(&mut self, view: &View<P>) -> Option<(Slot, Hash)> {
        while !self.is_closed && view.has_quorum(self.round + 1) {
            let count = Count::first(self.round);
            while let Some(slot) = self.next_proposal_block(view) {
                match view.verdict(count, slot) {
                    Some(Some(hash)) => return Some((slot, hash)),
                    None if !planted(Flaw::StepsOverOpenProposalBlock) => return None,
                    _ => self.last_proposal_block = Some(slot),
                }
            }
            for author in view.candidates(self.round) {
                let slot = Slot { role: Role::CandidateBlock, author };
                if let Some(hash) = view.verdict(count, slot)? {
                    return Some((slot, hash));
                }
            }
            *self = Order { round: self.round + 1, ..Order::after(self.last_head) };
        }
        None
    }

    /// A proposal block that no round block here cites is passed over by those very round blocks,
    /// which are a quorum.
    fn next_proposal_block<P>(&self, view: &View<P>) -> Option<Slot> {
        let from = self.last_proposal_block.map_or(Bound::Unbounded, Bound::Excluded);
        let mut cited =
            view.layers.get(&(self.round + 1))?.slot_citers.range((from, Bound::Unbounded));
        cited.next().map(|(&slot, _)| slot).filter(|slot| slot.role == Role::ProposalBlock)
    }

    fn describe<P>(&self, view: &View<P>, payload_block: &Checked<PayloadBlock<P>>) -> Winner<P> {
        let round = payload_block.list_round;
        let own = view
            .listed(round, payload_block.list)
            .expect("a view holds the list of its payload block");
        let from_view = || view.time_of(round, &view.listable(round)?);
        let time = planted(Flaw::TimeFromView).then(from_view).flatten().unwrap_or(own.time);
        let lists = match payload_block.slot.role {
            Role::ProposalBlock => Vec::new(),
            Role::CandidateBlock => view.lists_down_from(own, self.last_head),
        };
        Winner { payload_block: payload_block.clone(), time, lists, missed: None }
    }
}

impl<P> View<P> {
    /// The time of a winner that cites this list.
    pub fn time_of_list(&self, round: Round, list: Citation) -> Option<Timestamp> {
        self.listed(round, list).map(|listed| listed.time)
    }

    /// The lists that a head would order if it cited this one, and came next after `last_head`.
    pub fn would_order(
        &self,
        round: Round,
        list: Citation,
        last_head: Round,
    ) -> Vec<Checked<List<P>>> {
        self.listed(round, list).map(|own| self.lists_down_from(own, last_head)).unwrap_or_default()
    }

    fn lists_down_from(&self, own: &Listed<P>, last_head: Round) -> Vec<Checked<List<P>>> {
        let top = own.list.height.round;
        let lowest = match () {
            () if planted(Flaw::OrdersOnlyItsOwnList) => top,
            () if planted(Flaw::OrdersTwoRoundsOfLists) => top.saturating_sub(2),
            () => floor_below(last_head),
        };
        let key = |listed: &Listed<P>| (listed.list.height.round, listed.list.citation());
        let (mut found, mut unread) = (BTreeMap::from([(key(own), own)]), vec![own]);
        if planted(Flaw::OrdersEveryListHeld) {
            found.extend(self.listed_in(top).map(|it| (key(it), it)));
        }
        while let Some(listed) = unread.pop() {
            let round_blocks = self
                .parents(listed)
                .filter(|(round_block, _)| round_block.height.round >= lowest + 2);
            for below in round_blocks.filter_map(|(round_block, _)| self.list_of(round_block)) {
                if found.insert(key(below), below).is_none() {
                    unread.push(below);
                }
            }
        }
        found.into_values().map(|listed| listed.list.clone()).collect()
    }
}

/// It halves the deadlines, so a liar's many cost only a few recounts. The error is one that is open.
///
/// A recount elects two rounds sooner than it passes over. So each asks for what is likely, going by
/// the clock of the winner's author. Either answer to either question is borne out by an honest clock.
/// But those far ahead are all asked alike. So if only unknown times have passed one of them, the
/// later ones have the same votes, and a liar can't pick the date at which the search ends.
fn last_missed<P>(
    view: &View<P>,
    (winner, time): (&Checked<PayloadBlock<P>>, Timestamp),
    mut open: &[Timestamp],
) -> Result<Option<Timestamp>, Count> {
    let (round, mut missed) = (winner.height.round, None);
    let payload_block = (winner.slot, winner.hash());
    while let (earlier, &[middle, ref later @ ..]) = open.split_at(open.len() / 2) {
        let expects_miss = middle < winner.time.min(time.after(AUTHOR_LEAD_MAX));
        let timing = if expects_miss { Timing::After(middle) } else { Timing::By(middle) };
        let recount = Count { round, timing: Some(timing) };
        // If every list here agrees, a recount would only repeat the first count.
        let is_so = view.listed_in(round + 1).all(|it| view.is_cited(it, payload_block, timing))
            || planted(Flaw::BelievesAuthorsClock) && expects_miss
            || view.verdict(recount, winner.slot).ok_or(recount)?.is_some();
        match is_so == expects_miss {
            true => (open, missed) = (later, Some(middle)),
            false => open = earlier,
        }
    }
    Ok(missed)
}
