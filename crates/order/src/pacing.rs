//! When to sign. Pacing decides latency and cost, and has no bearing on safety.
//!
//! A member signs the next round once two things hold.
//!
//! - The round below is *complete*. A quorum is enough to sign on, but an event is elected only if
//!   a quorum cites it, and any of them may be a bid. So a member waits a *grace* for all whom it
//!   heard the round before. The grace is a share of the time that quorums have been taking, which
//!   fits it to any link. It lasts for one repair if a cut has torn the round.
//! - The *period* has passed, which is what bounds the bytes.

use std::time::Duration;

use tidewatch_fleet::{Height, Round, Weight};

use crate::{Dag, likely_heads};

/// Bounds what a stall can teach the pacer about the network.
const TRANSIT_MAX: Duration = Duration::from_secs(4);
/// How long to wait for a quorum without known forkers. Each branch that is cited must be fetched
/// by half of the fleet, and leaves its slot undecided, which costs far more than the wait.
const FORKERS_GRACE: Duration = Duration::from_secs(3);
/// The share of its lead or lag that a member gives up in each round.
const PULL: f32 = 0.2;
/// A round that lacks this share of all weight was *torn*: a cut caught its events on their way.
const TORN_SHARE: f32 = 0.1;
/// Time for a torn round to be repaired, counted from when it was signed.
const MENDING_TRANSITS: f32 = 2.7;

#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// The least time from one round to the next.
    pub period: Duration,
    /// The grace, as a share of the time from signing to holding a quorum.
    pub grace_share: f32,
}

/// Times are on the caller's monotonic clock.
#[derive(Debug, Default)]
pub struct Pacer {
    signed_at: Option<Duration>,
    /// The frontier, and when it was reached.
    reached: (Height, Duration),
    /// From signing to holding a quorum, newest first.
    transits: [Duration; 3],
}

impl Pacer {
    /// If it says yes, the caller must sign the round.
    pub fn is_time_to_sign<C>(
        &mut self,
        now: Duration,
        dag: &Dag<C>,
        round: Round,
        pace: Pace,
    ) -> bool {
        self.observe(now, dag);
        let is_due = self.is_due(now, dag, round, pace);
        if is_due {
            self.signed_at = Some(now);
        }
        is_due
    }

    fn is_due<C>(&self, now: Duration, dag: &Dag<C>, round: Round, pace: Pace) -> bool {
        if now < self.reached.1 + FORKERS_GRACE && needs_forkers(dag, round) {
            return false;
        }
        let (transit, missing) = (self.transit(), missing_weight(dag, round));
        let is_mending = || {
            self.signed_at.is_some_and(|at| now < at + transit.mul_f32(MENDING_TRANSITS))
                && missing as f32 > dag.roster().total_weight() as f32 * TORN_SHARE
                && !holds_likely_head(dag, round)
        };
        let is_over = || now >= self.reached.1 + transit.mul_f32(pace.grace_share) && !is_mending();
        has_begun(dag, round) || (now >= self.rested_at(pace) && (missing == 0 || is_over()))
    }

    /// The median, so that one stall doesn't slow the rounds after it.
    fn transit(&self) -> Duration {
        let mut transits = self.transits;
        transits.sort_unstable();
        transits[1]
    }

    /// A period after the last signing. A member that runs behind the others sees their
    /// quorum sooner and so rests a little less, which brings the fleet into step with no clocks.
    fn rested_at(&self, pace: Pace) -> Duration {
        let Some(signed_at) = self.signed_at else { return Duration::ZERO };
        let transit = self.reached.1.saturating_sub(signed_at);
        signed_at + pace.period.mul_f32(1.0 - PULL / 2.0) + transit.mul_f32(PULL)
    }

    fn observe<C>(&mut self, now: Duration, dag: &Dag<C>) {
        let frontier = Height { epoch: dag.roster().epoch, round: dag.frontier() };
        if frontier == self.reached.0 {
            return;
        }
        if let Some(signed_at) = self.signed_at.filter(|&at| at >= self.reached.1) {
            self.transits.rotate_right(1);
            self.transits[0] = (now - signed_at).min(TRANSIT_MAX);
        }
        self.reached = (frontier, now);
    }
}

/// Liars alone can't weigh this much, so honest members have moved on and waiting is over.
fn has_begun<C>(dag: &Dag<C>, round: Round) -> bool {
    dag.weight(round) >= dag.scale().honest_minimum
}

fn needs_forkers<C>(dag: &Dag<C>, round: Round) -> bool {
    round == dag.frontier()
        && !dag.forkers().is_empty()
        && !dag.citable(round).intersection(dag.forkers()).is_empty()
}

/// Of those who are not in the round below, and were in the one before it.
fn missing_weight<C>(dag: &Dag<C>, round: Round) -> Weight {
    match round {
        0 => 0,
        1 => dag.roster().total_weight() - dag.weight(0),
        _ => dag.roster().weight_of(&dag.authors(round - 2).difference(dag.authors(round - 1))),
    }
}

fn holds_likely_head<C>(dag: &Dag<C>, round: Round) -> bool {
    let Some(below) = round.checked_sub(1).filter(|&below| below > dag.floor()) else {
        return true;
    };
    likely_heads(dag, below, dag.citable(below), 1).is_subset(dag.authors(below))
}
