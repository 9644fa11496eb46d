//! Whether this node trails the fleet. Only its neighbours can say so, and they may lie or trail
//! too. So there are two tests, each as trusting as the cost of being wrong allows:
//!
//! - It is *behind* on the word of most neighbours. They then take their feeds elsewhere.
//! - It is *in the past*, and signs nothing, only while it gains rounds or fetches a certified
//!   ledger. So no mere claim can keep it from voting.

use std::time::Duration;

use tidewatch_fleet::{Height, Now, Round};
use tidewatch_mesh::Owed;
use tidewatch_order::SERVED_ROUNDS;

use super::Node;
use crate::neighbours::leads;

/// A node this many rounds under most of its neighbours is catching up, not merely late.
const BEHIND_ROUNDS: u64 = 2;
/// Neighbours' claims to be ahead hold a node back only while it has gained a round this recently.
const GAINING: Duration = Duration::from_secs(4);
/// A block less than neighbours keep, since their floors rise while a request travels.
const PURSUIT_ROUNDS: Round = SERVED_ROUNDS - 12;
/// With no new round for this long, the rounds are not to be had, and a ledger may be.
const PURSUIT_STALL: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Lag {
    /// While it fetches the rounds above a checkpoint that it jumped to, the closest that it has
    /// come to its neighbours.
    pub least_gap: Option<Round>,
    /// When this node was last *adrift*: behind its neighbours, or long without a new round.
    pub adrift_at: Option<Duration>,
    /// What it is waiting for, as the transport was last told.
    pub owed: Owed,
}

impl Node {
    pub(super) fn is_behind(&self) -> bool {
        let (theirs, ours) = (self.neighbours.typical().frontier, self.agreement.frontier());
        // Every node is for a moment the last to see an epoch end.
        let just_turned =
            theirs.epoch.checked_sub(1) == Some(ours.epoch) && theirs.round <= BEHIND_ROUNDS;
        leads(theirs, ours, BEHIND_ROUNDS) && !just_turned
    }

    /// No certificate up to here is worth a jump. A ledger takes several exchanges, so behind a deep
    /// queue the next one is due before the last has come, and a node that jumped again would never
    /// be current. So after a jump it fetches rounds, for as long as they come and are served.
    pub(super) fn reach(&self) -> Height {
        let head = self.agreement.head();
        let ahead = if self.lag.least_gap.is_some() { PURSUIT_ROUNDS } else { 0 };
        Height { round: head.round + ahead, ..head }
    }

    pub(super) fn review_pursuit(&mut self, now: Now) {
        let Some(least) = self.lag.least_gap else { return };
        let (theirs, ours) = (self.neighbours.typical().frontier, self.rounds.progress.frontier);
        let gap = theirs.round.saturating_sub(ours.round);
        if self.following.is_on() || !self.rounds.progress.has_moved_within(now, PURSUIT_STALL) {
            self.lag.least_gap = None;
        } else if gap < least && theirs.epoch == ours.epoch {
            self.lag.least_gap = Some(gap);
            self.following.gained(now.uptime);
        }
    }

    /// Returning nodes that signed the rounds they are fetching would cite each other's events,
    /// and the fleet would have to fetch all of those before it could read their first timely one.
    pub(super) fn is_in_the_past(&self, now: Now) -> bool {
        let frontier = self.agreement.frontier();
        // After a cut most neighbours may be behind as well. One that is ahead may be lying, so it
        // is believed only if we have been adrift, and the round at hand is old by our clock.
        let was_adrift = self.lag.adrift_at >= self.freshness.proven();
        let is_old = || {
            let round_time = self.rounds.period(&self.agreement, &self.pool)
                + self.neighbours.typical().round_trip * 2;
            let made = self.agreement.time_of_last_round();
            made.is_none_or(|made| self.steadied(now).wall.since(made) > round_time * 3 / 2)
        };
        let is_gaining = self.rounds.progress.has_moved_within(now, GAINING);
        self.sync.progress().is_some()
            || (is_gaining
                && (self.is_behind() || (was_adrift && self.is_any_ahead(frontier, 1) && is_old())))
    }

    /// One neighbour's word will do, unless the rest are a quorum: no fleet runs without those.
    pub(super) fn may_be_left_behind(&self) -> bool {
        let (ours, roster) = (self.rounds.progress.frontier, self.agreement.roster());
        let neighbours = self.neighbours.responsive(&self.mesh);
        let level = neighbours.filter(|(_, theirs)| !leads(theirs.frontier, ours, BEHIND_ROUNDS));
        let level = level.map(|(peer, _)| peer).chain([self.me]).collect();
        self.is_any_ahead(ours, BEHIND_ROUNDS) && roster.weight_of(&level) < roster.quorum()
    }

    fn is_any_ahead(&self, ours: Height, by_over: Round) -> bool {
        let mut neighbours = self.neighbours.responsive(&self.mesh);
        neighbours.any(|(_, theirs)| leads(theirs.frontier, ours, by_over))
    }
}
