//! Which ticks a node may skip.
//!
//! A tick finds the processor's caches cold, and so costs about the same whether or not it has anything
//! to do. While the fleet rests between rounds, four in five have nothing. The node then *dozes*: it acts
//! only on news, for telemetry's turn, or when the next round begins. Its parts need not name their
//! deadlines, since a doze is short beside the round trip that their waits follow from.

use std::time::Duration;

use tidewatch_fleet::Now;

use super::Node;
use crate::{Effect, Input, Lane, State, TICK};

const DOZE_MAX: Duration = Duration::from_millis(200);
/// A doze lasts at most one part in so many of a round trip.
const ROUND_TRIP_ONE_IN: u32 = 3;

/// Whether it needs the next tick. A message is judged once it has been read.
pub(super) fn is_news(input: &Input) -> bool {
    match input {
        Input::Tick | Input::Gauged(_) | Input::Departing(_) => false,
        Input::Measured { .. } | Input::Received { .. } => false,
        // Summaries ride on its packets.
        Input::Report(report) => !report.mail.is_empty(),
        _ => true,
    }
}

impl Node {
    /// Whether an [`Input::Tick`] would be skipped.
    pub fn is_dozing(&self, now: Now) -> bool {
        now.uptime < self.dozes_until
            && !self.port.is_due(now.uptime)
            && self.is_between_idle_rounds(now)
    }

    /// The next tick is not skipped. Say so after a client's call.
    pub fn wake(&mut self) {
        self.dozes_until = Duration::ZERO;
    }

    /// How much later than one tick from now the node might next act.
    pub fn doze_max(&self, now: Now) -> Duration {
        if !self.is_between_idle_rounds(now) {
            return Duration::ZERO;
        }
        let turn = tidewatch_observed::turn(self.latest_roster().members.len());
        let share = self.neighbours.typical().round_trip / ROUND_TRIP_ONE_IN;
        let ticks = share.min(turn).min(DOZE_MAX).div_duration_f32(TICK) as u32;
        TICK * ticks.saturating_sub(1)
    }

    /// After a tick with these `effects`. One that sent on a stream may have more to send.
    pub(super) fn doze(&mut self, now: Now, effects: &[Effect]) {
        let is_streamed =
            |it: &Effect| matches!(it, Effect::Send { lane, .. } if *lane != Lane::Express);
        let longest = self.doze_max(now);
        let may_doze = !longest.is_zero()
            && !effects.iter().any(is_streamed)
            && self.state(now) == State::Live
            && !self.is_behind();
        // Ticks are uneven, so the doze ends between two of them.
        self.dozes_until = if may_doze { now.uptime + longest + TICK / 2 } else { Duration::ZERO };
    }

    fn is_between_idle_rounds(&self, now: Now) -> bool {
        self.rounds.is_between_idle_rounds(now.uptime, &self.agreement, &self.pool)
    }
}
