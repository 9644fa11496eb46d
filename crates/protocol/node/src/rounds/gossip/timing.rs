//! How long gossip waits for things. All of it follows from the round trip.

use std::time::Duration;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    round_trip: Duration,
    /// The part of it that is spent in this node's own modem.
    queues: Duration,
}

impl Timing {
    pub fn of(round_trip: Duration) -> Timing {
        Timing { round_trip, queues: Duration::ZERO }
    }

    pub fn with_queues(self, queues: Duration) -> Timing {
        Timing { queues: queues.min(self.round_trip * 2 / 3), ..self }
    }

    /// For a relay's waits. A queue in its own modem delays its whole line alike, and is no reason to wait longer.
    pub fn unqueued(self) -> Timing {
        Timing::of(self.round_trip - self.queues)
    }

    pub fn round_trip(self) -> Duration {
        self.round_trip
    }

    /// The silence after which a relay sends its line without the missing,
    pub fn hold(self) -> Duration {
        self.round_trip.mul_f32(0.12)
    }

    /// and after which they are asked for.
    pub fn quiet(self) -> Duration {
        self.round_trip.mul_f32(0.18)
    }

    /// The longest that a trickle of news can put off either.
    pub fn stretch(self) -> Duration {
        self.round_trip.mul_f32(0.6)
    }

    /// From asking until the answer is overdue.
    pub fn answer(self) -> Duration {
        self.round_trip * 4 / 3
    }
}

/// Round blocks of a round come close together, and are over when a silence follows many of them.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Burst {
    /// When enough had come for a silence to mean something.
    peaked: Option<Duration>,
    news_at: Duration,
}

impl Burst {
    pub fn note_news(&mut self, now: Duration, is_enough: bool) {
        self.peaked = self.peaked.or(is_enough.then_some(now));
        self.news_at = now;
    }

    /// When there will have been this much silence, if it has peaked.
    pub fn ends_at(&self, silence: Duration, timing: Timing) -> Option<Duration> {
        Some(self.news_at.min(self.peaked? + timing.stretch()) + silence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trickle_of_news_puts_off_the_end_of_a_burst_only_so_far() {
        let (timing, mut burst) = (Timing::of(Duration::from_millis(600)), Burst::default());
        let ends_at = |burst: &Burst| burst.ends_at(timing.hold(), timing);
        burst.note_news(Duration::ZERO, false);
        assert_eq!(ends_at(&burst), None);
        burst.note_news(Duration::ZERO, true);
        assert_eq!(ends_at(&burst), Some(timing.hold()));
        burst.note_news(Duration::from_secs(60), true);
        assert_eq!(ends_at(&burst), Some(timing.stretch() + timing.hold()));
    }
}
