//! When to sign. Pacing decides latency and cost, and has no bearing on safety.
//!
//! A member signs the next round once two things hold.
//!
//! - The round below is *complete*. A quorum is enough to sign on, but an event is elected only if
//!   a quorum cites it, and members whose citations differ sign different bodies, each of which
//!   costs the whole fleet. So a member waits a *grace* for all whom it heard the round before. It
//!   waits up to a whole transit if those who are missing have the *casting vote* in an election,
//!   since a close one costs everyone from two rounds to five.
//! - The *period* has passed, which is what bounds the bytes.

use std::ops::Range;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet, Round, Weight};

use crate::{Dag, likely_heads};

/// Bounds what a stall can teach the pacer about the network.
const TRANSIT_MAX: Duration = Duration::from_secs(4);
/// How long to wait for a quorum without known forkers, if there has lately been one. Each branch
/// that is cited must be fetched by half of the fleet, so each adds to the wait. But a member that
/// has skipped the round will never come, and a few branches cost less than waiting long for it.
const FORKERS_GRACE: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(20);
const GRACE_PER_FORKER: Duration = Duration::from_secs(1);
/// The share of its lead or lag that a member gives up in each round.
const PULL: f32 = 0.2;
/// An election is close if it lacks no more than one part in this many of all weight. If more is
/// missing than that, most of it is dark and not late.
const CLOSE_ONE_IN: Weight = 64;

#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// The least time from one round to the next.
    pub period: Duration,
    /// When to give up on those who are missing from the round below.
    pub grace_until: Duration,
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
    pub fn is_time_to_sign<P>(
        &mut self,
        now: Duration,
        dag: &Dag<P>,
        (me, round): (MemberId, Round),
        pace: Pace,
        is_bid: impl Fn(&P) -> bool,
    ) -> bool {
        self.observe(now, dag);
        let waited = now.saturating_sub(self.reached.1);
        if round == dag.frontier() && dag.awaits_sound_quorum() && waited < forkers_grace(dag) {
            return false;
        }
        let is_complete = || {
            let (transit, missing) = (self.transit(), missing(dag, me, round));
            missing.is_empty()
                || now >= pace.grace_until
                    && (waited >= transit || !has_casting_vote(dag, round, &missing, &is_bid))
        };
        let is_time = has_begun(dag, round) || (now >= self.rested_at(pace) && is_complete());
        if is_time {
            self.signed_at = Some(now);
        }
        is_time
    }

    pub fn signed_at(&self) -> Option<Duration> {
        self.signed_at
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

    fn observe<P>(&mut self, now: Duration, dag: &Dag<P>) {
        let frontier = dag.at(dag.frontier());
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

fn forkers_grace<P>(dag: &Dag<P>) -> Duration {
    let needed = dag.citable(dag.frontier()).overlap(dag.forkers());
    (FORKERS_GRACE.start + GRACE_PER_FORKER * needed as u32).min(FORKERS_GRACE.end)
}

/// Liars alone can't weigh this much, so honest members have moved on and waiting is over.
fn has_begun<P>(dag: &Dag<P>, round: Round) -> bool {
    dag.weight(round) >= dag.weights().honest_minimum
}

/// Who is not in the round below, and was expected in it.
fn missing<P>(dag: &Dag<P>, me: MemberId, round: Round) -> MemberSet {
    let below = round.checked_sub(1);
    below.map(|below| dag.expected(below, me).difference(dag.authors(below))).unwrap_or_default()
}

/// Whether a bid or the likely head, two rounds down, is so nearly cited by a quorum that those
/// who are `missing` could make it one. Signing now would vote against what the others may well
/// elect.
fn has_casting_vote<P>(
    dag: &Dag<P>,
    round: Round,
    missing: &MemberSet,
    is_bid: impl Fn(&P) -> bool,
) -> bool {
    let Some(slots) = round.checked_sub(2).filter(|&slots| slots > dag.floor()) else {
        return false;
    };
    let (roster, authors) = (dag.roster(), dag.authors(slots));
    let has_bid = |&author: &MemberId| dag.slot(slots, author).any(|event| is_bid(&event.payload));
    let head = likely_heads(dag, slots, authors.clone(), 1);
    let within_reach = roster.weight_of(missing).min(roster.total_weight().div_ceil(CLOSE_ONE_IN));
    authors.iter().filter(has_bid).chain(head.iter()).any(|author| {
        let backing = roster.weight_of(&dag.citing(slots, author));
        (backing + 1..=backing + within_reach).contains(&roster.quorum())
    })
}
