//! What this node knows, beyond the view, that bears on what it signs and when.
//!
//! The quickest way for a lockout is its author's *proposal block* (`proposal_window`). Not every
//! author can propose, and not for everything. So proposals also reach every node as notes, and a
//! round's two candidates carry all that they have heard (`loading`). Nothing depends on those
//! either: lists carry the oldest when that is long overdue, and any head orders the lists below
//! it. `nonces` go the last two ways. The `cadence` says which round is still in reach.

mod breaks;
mod cadence;
mod expulsions;
mod loading;
mod nonces;
mod proposal_window;
mod underway;

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_fleet::{Height, Round};
use tidewatch_ledger::Origin;
use tidewatch_order::Quorums;

use self::breaks::Breaks;
pub(super) use self::breaks::orders_what_expired_by;
pub(super) use self::cadence::{Cadence, Pace};
pub(crate) use self::loading::has_burst;
pub(super) use self::loading::{Loading, is_headless, next_in_turn};
pub(super) use self::nonces::Audience;
use self::nonces::FreshnessNonces;
pub use self::nonces::Mark;
pub(super) use self::proposal_window::{ProposalWindow, has_room_for_a_proposal_block};
use self::underway::Underway;
use super::Events;
use crate::Ticket;
use crate::agreement::Agreement;
use crate::pool::Pool;

#[derive(Default)]
pub(super) struct Voter {
    pub quorums: Quorums,
    pub cadence: Cadence,
    pub breaks: Breaks,
    pub proposal_window: ProposalWindow,
    pub nonces: FreshnessNonces,
    pub underway: Underway,
    /// Signed, and neither sent nor counted until their flush. Oldest first.
    pub unflushed: VecDeque<Held>,
    /// When the last event to be flushed was signed, and how long that took.
    pub signed_at: Duration,
    /// Since this start.
    pub first_round_block: Option<Height>,
    pub flush_took: Duration,
    /// When the uplink will have sent the proposals of its own that it has pushed.
    pub pushing_until: Duration,
    /// Until then it signs though its link is lean, since the fleet has been short of votes.
    pub needed_until: Duration,
    /// The last checkpoint that it attested to, and the round block with which it did.
    pub attested: (Height, Height),
    /// Below this, it has asked whether it is to stand.
    pub considered: Height,
    /// The oldest proposal that a head could take, and for how many rounds it has been that.
    oldest: Option<(Origin, Round)>,
}

pub(super) struct Held {
    pub ticket: Ticket,
    pub at: Duration,
    pub event: Events,
}

impl Voter {
    /// To be called on each tick, after the view and the order have moved.
    pub fn follow(&mut self, now: Duration, agreement: &Agreement, pool: &Pool, pace: Pace) {
        let Agreement { view, order, .. } = agreement;
        let (before, frontier) = (self.cadence.frontier(), agreement.frontier());
        if before.epoch != frontier.epoch {
            (self.quorums, self.oldest) = (Quorums::default(), None);
        }
        self.quorums.note(view, now);
        self.cadence.follow(now, frontier, pace);
        if self.quorums.is_contested() {
            self.proposal_window.report(view);
        }
        self.proposal_window.follow(view, order);
        if before == frontier {
            return;
        }
        self.proposal_window.forget(|origin| pool.proposal(origin).is_none());
        self.underway.follow(view, order, pool);
        self.nonces.is_fleet_busy = pool.proposals().any(|(it, _)| !pool.is_surplus(it.origin()));
        self.nonces.next_round(&underway::nonces(view));
        let oldest = Loading::oldest(
            (now, self.oldest.map(|(origin, _)| origin)),
            pool,
            view,
            &self.underway,
        );
        self.oldest = oldest.filter(|_| !order.is_closed()).map(|origin| match self.oldest {
            Some((same, rounds)) if same == origin => (origin, rounds + 1),
            _ => (origin, 0),
        });
    }

    pub fn oldest_pending_rounds(&self) -> Round {
        self.oldest.map_or(0, |(_, rounds)| rounds)
    }
}
