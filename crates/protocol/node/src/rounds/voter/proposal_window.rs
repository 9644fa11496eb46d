//! Whether the proposal window is open, and how this node's own proposal blocks have fared.
//!
//! Every proposal block has an election, and the order waits for each. So the proposal window
//! closes for a while under a second *crowd* of proposal blocks, a *rush* of proposals, or a
//! *heckler* who keeps an election open. The candidates then carry everything, a round later. Heads
//! report those, so that all members close together.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, Round, Rules};
use tidewatch_ledger::Origin;
use tidewatch_order::{Count, Order, PROPOSAL_BLOCKS_MAX, Role, Slot, View};

use crate::Payload;

/// After the last head that asks for it. A member that sees trouble asks for several rounds.
const CLOSED_ROUNDS: Round = 8;
/// Release 0.3.0 always closes for this long, and members that opened sooner would have close elections.
const CLOSED_BESIDE_0_3_0_ROUNDS: Round = 40;
const RULES_WITHOUT_0_3_0: Rules = 8;
/// Trouble that comes back within so many rounds of an opening is reported for as many. A storm then
/// closes the window briefly, while liars who keep making trouble get few turns.
const RELAPSE_ROUNDS: Round = 40;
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
    /// The end of the last brief closing, not counting those of a single round.
    reopens: Option<Height>,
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
                && Some(last) >= self.reopens
                && (1..RELAPSE_ROUNDS).contains(&last.round.abs_diff(height.round))
        };
        let is_second = self.crowded.is_some_and(is_near);
        self.crowded = Some(height);
        if is_second {
            self.report(view);
            self.close(view, height);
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
                    self.close(view, payload_block.height)
                }
                _ => {}
            }
        }
    }

    fn close(&mut self, view: &View<Payload>, from: Height) {
        let is_brief = view.roster().rules >= RULES_WITHOUT_0_3_0;
        let rounds = if is_brief { CLOSED_ROUNDS } else { CLOSED_BESIDE_0_3_0_ROUNDS };
        let reopens = Height { round: from.round + rounds, ..from };
        (self.opens, self.reopens) =
            (self.opens.max(reopens), self.reopens.max(is_brief.then_some(reopens)));
    }

    pub fn report(&mut self, view: &View<Payload>) {
        let frontier = view.at(view.frontier());
        let is_relapse = self.reopens.is_some_and(|at| {
            (at..Height { round: at.round + RELAPSE_ROUNDS, ..at }).contains(&frontier)
        });
        let rounds = if is_relapse { RELAPSE_ROUNDS } else { REPORTED_ROUNDS };
        self.reports_until = self.reports_until.max(view.at(frontier.round + rounds));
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
