//! When the fleet signs each round: the rest between rounds, and a forecast of the next few.
//!
//! A round *begins* when members sign their round blocks. That is as soon as they hold a quorum of
//! the last, unless the period calls for a rest. Rests run from the quorum, which all see at about
//! one time, so that nobody stays out of step. A payload block must be everywhere before the round
//! after its own begins.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_fleet::{Height, Round};

use crate::TICK;

/// So few that the payload block still has a list in reach.
const AHEAD_MAX: Round = 2;
/// Slow rounds often come in pairs.
const REMEMBERED_ROUNDS: usize = 3;
/// A round that takes longer than this is being held up by loss or queues, and so would a payload block be.
const CALM_CROSSINGS: f32 = 1.3;
const ROUGH_MARGIN_MAX: f32 = 0.45;
const WHOLE_TIME: Duration = Duration::from_millis(500);
/// So many that are quicker than a hop show a quorum that waits for no link. It would outrun all that do.
const OUTRUNNING_ROUNDS: usize = 12;

/// What sets the pace, as of one tick.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Pace {
    /// The least time that a round is taking,
    pub period: Duration,
    /// and that it would if anyone were waiting.
    pub busy_period: Duration,
    pub round_trip: Duration,
    /// That an event takes to cross the fleet.
    pub hops: u32,
    /// To this node's host and back. It sees rounds that much later than it would have to sign them.
    pub detour: Duration,
    /// More have signed the frontier's round than liars could account for.
    pub has_begun: bool,
}

#[derive(Default)]
pub(crate) struct Cadence {
    pace: Pace,
    frontier: Height,
    reached_at: Duration,
    began_at: Option<Duration>,
    last_began_at: Option<Duration>,
    /// From a round's beginning to its quorum, newest first.
    took: VecDeque<Duration>,
    /// How many in a row have had their quorum within the period.
    quick_rounds: usize,
}

impl Cadence {
    pub fn follow(&mut self, now: Duration, frontier: Height, pace: Pace) {
        self.pace = pace;
        if frontier != self.frontier {
            let is_next = frontier == Height { round: self.frontier.round + 1, ..self.frontier };
            self.last_began_at = self.began_at.take().filter(|_| is_next);
            if let Some(began_at) = self.last_began_at {
                // None is quicker than a hop, though it may seem so to a node that is catching up.
                self.took.push_front(now.saturating_sub(began_at).max(pace.round_trip / 2));
                self.took.truncate(REMEMBERED_ROUNDS);
                let is_quick = now < began_at + pace.busy_period;
                self.quick_rounds = if is_quick { self.quick_rounds + 1 } else { 0 };
            }
            (self.frontier, self.reached_at) = (frontier, now);
        }
        if pace.has_begun || now >= self.rests_until(pace.period) {
            self.began_at.get_or_insert(now);
        }
    }

    /// The quickest of the last few. To be early costs only the sender, but a payload block that
    /// comes just as members sign has a close election, which holds up everyone.
    fn takes(&self) -> Duration {
        self.took.iter().copied().min().unwrap_or(self.transit()).max(TICK)
    }

    /// Across the grid, with the wait for a tick after each hop.
    fn transit(&self) -> Duration {
        (self.pace.round_trip / 2 + TICK) * self.pace.hops
    }

    /// The time to allow for a payload block to be everywhere, with a `margin` that is a share of
    /// it.
    pub fn crossing(&self, margin: f32) -> Duration {
        // Even a small fleet has members that are two hops apart, and its rounds show if that matters.
        let crossing =
            (self.takes() + TICK * 2).min(self.pace.round_trip + TICK * 2).max(self.transit());
        let roughness = self.takes().div_duration_f32(crossing) - CALM_CROSSINGS;
        crossing.mul_f32(1.0 + margin + (1.5 * roughness).clamp(0.0, ROUGH_MARGIN_MAX))
            + self.pace.detour
    }

    /// A slow round has less rest. With no slack in that, a member that was early would stay so.
    fn rests_until(&self, period: Duration) -> Duration {
        let rested =
            self.reached_at + period.saturating_sub(self.transit() + TICK + self.pace.detour);
        let is_outrunning = self.quick_rounds >= OUTRUNNING_ROUNDS && self.transit() > period;
        let least = if is_outrunning { period } else { Duration::ZERO };
        self.last_began_at
            .map_or(Duration::ZERO, |last| rested.clamp(last + least, last + period + period / 5))
    }

    /// An idle fleet may be woken at any moment, so the candidates of the rounds below this stand now.
    pub fn may_begin_below(&self) -> Round {
        if self.is_idle() { self.frontier.round + 1 + Round::from(self.has_begun()) } else { 0 }
    }

    pub fn is_idle(&self) -> bool {
        self.pace.period > self.pace.busy_period
    }

    pub fn is_resting(&self, now: Duration) -> bool {
        self.is_idle() && !self.has_begun() && now < self.rests_until(self.pace.period)
    }

    pub fn frontier(&self) -> Height {
        self.frontier
    }

    pub fn has_begun(&self) -> bool {
        self.began_at.is_some()
    }

    /// How long a round takes while anyone is waiting.
    pub fn round_time(&self) -> Duration {
        self.takes().max(self.pace.busy_period)
    }

    /// How long it may take to send a load's whole proposals to every neighbour. Slow rounds have more,
    /// or liars that slow them would keep a backlog pending for minutes, on links that stand idle.
    pub fn time_to_send_whole(&self) -> Duration {
        let round = self.round_time();
        WHOLE_TIME.clamp(round / self.pace.hops.max(1), round)
    }

    /// The first round whose payload blocks can still be cited, if they are everywhere by
    /// `arrives_at`. In a fleet that rests until then, it is the round before the frontier: such a block ends the rest itself.
    pub fn round_in_reach(&self, arrives_at: Duration) -> Round {
        let begins_at = self.began_at.unwrap_or(self.rests_until(self.pace.period));
        let late_by = arrives_at.saturating_sub(begins_at);
        let rounds = late_by.as_micros().div_ceil(self.round_time().as_micros()) as Round;
        let rounds = if late_by <= self.pace.period { rounds.min(1) } else { rounds };
        (self.frontier.round + rounds).saturating_sub(1).min(self.frontier.round + AHEAD_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn pace(period: u64) -> Pace {
        Pace {
            period: ms(period),
            busy_period: ms(250),
            round_trip: ms(600),
            hops: 2,
            detour: Duration::ZERO,
            has_begun: false,
        }
    }

    /// After rounds of 800 ms, it has just reached round 50, at 40 s.
    fn in_round_50(period: u64) -> Cadence {
        let mut cadence = Cadence::default();
        for round in 0..=50 {
            let pace = pace(if round == 50 { period } else { 250 });
            cadence.follow(ms(800 * round), Height { epoch: 0, round }, pace);
        }
        cadence
    }

    #[test]
    fn slow_rounds_carry_as_much_backlog_a_second_but_one_stall_earns_no_more() {
        let times = [[1000; 3], [6000; 3], [1000, 1000, 60_000]].map(|rounds| {
            let (mut cadence, mut now) = (Cadence::default(), 0);
            for (round, took) in (0..).zip([0].into_iter().chain(rounds)) {
                now += took;
                cadence.follow(ms(now), Height { epoch: 0, round }, pace(250));
            }
            cadence.time_to_send_whole()
        });
        assert_eq!(times, [500, 3000, 500].map(ms));
    }

    #[test]
    fn a_payload_block_is_for_the_first_round_whose_citers_have_yet_to_sign_when_it_arrives() {
        let cadence = in_round_50(250);
        let rounds = [40_750, 40_850, 41_650, 90_000].map(|at| cadence.round_in_reach(ms(at)));
        assert_eq!(rounds, [50, 51, 52, 52]);
    }

    #[test]
    fn a_payload_block_for_a_resting_fleet_is_cited_by_the_round_blocks_that_end_the_rest() {
        let cadence = in_round_50(3000);
        assert!(!cadence.has_begun());
        assert_eq!([42_100, 42_300].map(|at| cadence.round_in_reach(ms(at))), [49, 50]);
    }

    #[test]
    fn a_rest_ends_when_anyone_is_waiting_or_others_have_signed() {
        let others = Pace { has_begun: true, ..pace(3000) };
        let ended = [pace(3000), pace(250), others].map(|pace| {
            let mut cadence = in_round_50(3000);
            cadence.follow(ms(40_040), cadence.frontier, pace);
            cadence.has_begun()
        });
        assert_eq!(ended, [false, true, true]);
    }
}
