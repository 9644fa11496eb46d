//! How the rounds are getting on, as this node sees them.

use std::time::Duration;

use tidewatch_fleet::{Height, Now};

/// Longer than an idle round. Without a new round for this long, the fleet is stalled.
pub(super) const STALL: Duration = Duration::from_secs(4);
/// This long without a new round is a cut, and not a slow round.
pub(crate) const ADRIFT: Duration = Duration::from_secs(10);
/// In rounds much longer than this, a voter's own round blocks lapse before they have proved it
/// current.
const SLOW: Duration = Duration::from_secs(5);

/// The frontier, and since when it has stood there.
pub(crate) struct Progress {
    pub frontier: Height,
    pub since: Duration,
    /// How long it stood at the one before,
    pub took: Duration,
    /// and at the one before that.
    took_before: Duration,
}

impl Progress {
    pub fn at(now: Now, frontier: Height) -> Progress {
        Progress { frontier, since: now.uptime, took: Duration::ZERO, took_before: Duration::ZERO }
    }

    pub fn reach(&mut self, now: Now, frontier: Height) {
        if frontier != self.frontier {
            let took = now.uptime.saturating_sub(self.since);
            *self = Progress { frontier, since: now.uptime, took, took_before: self.took };
        }
    }

    pub fn is_stalled(&self, now: Now) -> bool {
        !self.has_moved_within(now, STALL)
    }

    /// Whether the round before the frontier ended a stall.
    pub fn has_just_stalled(&self) -> bool {
        self.took > STALL
    }

    pub fn has_moved_within(&self, now: Now, span: Duration) -> bool {
        now.uptime < self.since + span
    }

    /// Whether the fleet is making rounds, and slowly. One long round may have been a cut.
    pub fn is_slow(&self, now: Now) -> bool {
        self.took.min(self.took_before) > SLOW && self.has_moved_within(now, ADRIFT * 2)
    }
}
