//! Whether the proposal window is open, and how this node's own proposal blocks have fared.
//!
//! Every proposal block has an election, and the order waits for each. So the proposal window
//! closes for a while under a second *crowd* of proposal blocks, a *rush* of proposals, or a
//! *heckler* who keeps an election open. The candidates then carry everything, a round later. Heads
//! report those, so that all members close together.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, Round};
use tidewatch_ledger::Origin;
use tidewatch_order::{Count, Order, PROPOSAL_BLOCKS_MAX, Role, Slot, View};

use crate::Payload;

const CLOSED_ROUNDS: Round = 40;
/// An honest proposal block that comes just as members sign is settled by this row.
const CLOSE_ELECTION_ROWS: u64 = 4;
/// Time for one of this node's reports to be a head.
const REPORTED_ROUNDS: Round = 8;
/// Proposals by more authors than this, within this time, are a rush. In calm rounds they would be a crowd.
pub(super) const RUSH: usize = 4 * PROPOSAL_BLOCKS_MAX;
pub(super) const RUSH_WITHIN: Duration = Duration::from_secs(4);
/// Nobody adds to so many, since nearly as many more may be on their way.
const PROPOSAL_BLOCKS_SEEN_MAX: usize = PROPOSAL_BLOCKS_MAX / 2 + 1;

#[derive(Default)]
pub(crate) struct ProposalWindow {
    /// Proposal blocks below this are neither made, cited nor passed on.
    pub opens: Height,
    /// The last round in which it saw a crowd.
    crowded: Option<Height>,
    /// Until this, its candidate blocks ask for the proposal window to close.
    reports_until: Height,
    /// The lowest round whose elections it has yet to look at.
    unread: Height,
    /// The first proposal block for each of this node's pending proposals that has had one.
    proposal_blocks: BTreeMap<Origin, Height>,
}

impl ProposalWindow {
    pub fn follow(&mut self, view: &View<Payload>, order: &Order) {
        let first = self.unread.max(view.at(view.floor())).round;
        (first..order.open_round()).for_each(|round| self.read_elections(view, round));
        self.unread = view.at(order.open_round());
        for round in view.frontier().saturating_sub(1)..=view.frontier() + 2 {
            if proposal_blocks_in(view, round) > PROPOSAL_BLOCKS_MAX {
                self.see_crowd(view, view.at(round));
            }
        }
    }

    /// One crowd closes only its own round, since any stall gathers one at the usual pace of work.
    fn see_crowd(&mut self, view: &View<Payload>, height: Height) {
        let is_near = |last: Height| {
            last.epoch == height.epoch
                && (1..CLOSED_ROUNDS).contains(&last.round.abs_diff(height.round))
        };
        if self.crowded.replace(height).is_some_and(is_near) {
            self.close(height);
            self.report(view);
        } else {
            self.opens = self.opens.max(view.at(height.round + 1));
        }
    }

    fn read_elections(&mut self, view: &View<Payload>, round: Round) {
        let verdict = |slot| view.verdicts(Count::first(round), slot).next();
        for payload_block in view.payload_blocks(round) {
            match payload_block.slot.role {
                Role::ProposalBlock
                    if verdict(payload_block.slot).is_some_and(|it| it.0 > CLOSE_ELECTION_ROWS) =>
                {
                    self.report(view)
                }
                Role::CandidateBlock
                    if payload_block.load.closes_proposal_window
                        && verdict(payload_block.slot)
                            .is_some_and(|it| it.1 == Some(payload_block.hash())) =>
                {
                    self.close(payload_block.height)
                }
                _ => {}
            }
        }
    }

    fn close(&mut self, from: Height) {
        self.opens = self.opens.max(Height { round: from.round + CLOSED_ROUNDS, ..from });
    }

    pub fn report(&mut self, view: &View<Payload>) {
        self.reports_until = view.at(view.frontier() + REPORTED_ROUNDS);
    }

    pub fn is_open(&self, height: Height) -> bool {
        height >= self.opens
    }

    pub fn has_trouble_to_report(&self, height: Height) -> bool {
        height < self.reports_until
    }

    pub fn note_own(&mut self, height: Height, load: &Payload) {
        for proposal in &load.proposals {
            self.proposal_blocks.entry(proposal.claimed_origin()).or_insert(height);
        }
    }

    pub fn has_proposed_for(&self, origin: Origin) -> bool {
        self.proposal_blocks.contains_key(&origin)
    }

    /// Whether the proposal block for it may yet win. Nothing if there has been none.
    pub fn may_win(&self, (me, origin): (MemberId, Origin), view: &View<Payload>) -> Option<bool> {
        let Height { epoch, round } = *self.proposal_blocks.get(&origin)?;
        let verdict =
            view.verdict(Count::first(round), Slot { role: Role::ProposalBlock, author: me });
        let is_unread = epoch == view.roster().epoch && view.at(round) >= self.unread;
        Some(is_unread && self.is_open(view.at(round)) && verdict != Some(None))
    }

    pub fn forget(&mut self, is_done: impl Fn(Origin) -> bool) {
        self.proposal_blocks.retain(|&origin, _| !is_done(origin));
    }
}

/// A slow round gathers a crowd at the usual pace of work, and the proposal window would stay
/// closed long after the weather.
pub(crate) fn has_room_for_a_proposal_block(view: &View<Payload>, round: Round) -> bool {
    proposal_blocks_in(view, round) < PROPOSAL_BLOCKS_SEEN_MAX
}

fn proposal_blocks_in(view: &View<Payload>, round: Round) -> usize {
    view.payload_blocks(round).filter(|it| it.slot.role == Role::ProposalBlock).count()
}
