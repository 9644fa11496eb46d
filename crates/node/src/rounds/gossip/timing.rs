//! How long gossip waits for things. All of it follows from the round trip.

use std::time::Duration;

/// A round is rough if it has more different citations than this, for each member of a line.
const CITATIONS_PER_SIDE: f32 = 3.0;
/// More makes rough rounds slower, and no sooner smooth.
const PATIENCE_MAX: f32 = 2.0;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Timing {
    round_trip: Duration,
    /// The round trip, times the [`Patience`].
    patient: Duration,
}

impl Timing {
    pub fn of(round_trip: Duration, patience: Patience) -> Timing {
        Timing { round_trip, patient: round_trip.mul_f32(patience.times) }
    }

    /// With room for the two holds on an event's way to be longer than usual.
    pub fn round_trip(self) -> Duration {
        self.round_trip + self.patient.saturating_sub(self.round_trip) / 4
    }

    /// The silence after which a relay sends its line without the missing,
    pub fn hold(self) -> Duration {
        self.patient.mul_f32(0.12)
    }

    /// after which they are asked for,
    pub fn quiet(self) -> Duration {
        self.hold() + self.round_trip.mul_f32(0.06)
    }

    /// and after which the next round is signed without them.
    pub fn grace(self) -> Duration {
        self.hold() + self.round_trip.mul_f32(0.08)
    }

    /// The longest that a trickle of news can put off any of those.
    pub fn stretch(self) -> Duration {
        self.round_trip().mul_f32(0.6)
    }

    /// From asking until the answer is overdue.
    pub fn answer(self) -> Duration {
        self.round_trip() * 4 / 3
    }
}

/// How many times longer than usual the late are waited for.
///
/// Members that give up on different latecomers sign different bodies. Those take longer to send
/// and to check, which makes more members late: a rough round breeds another. So each rough round
/// lengthens the waits, until they cover nearly everyone. All see the same rounds, and wait alike.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Patience {
    times: f32,
    last_roughness: f32,
}

impl Default for Patience {
    fn default() -> Patience {
        Patience { times: 1.0, last_roughness: 0.0 }
    }
}

impl Patience {
    /// Takes in a round of a fleet of `members`, which had so many different `citations`.
    pub fn learn(&mut self, citations: usize, members: usize) {
        let roughness = citations as f32 / (CITATIONS_PER_SIDE * (members as f32).sqrt());
        // One rough round alone is followed by a smooth one unaided.
        let lasting = roughness.min(std::mem::replace(&mut self.last_roughness, roughness));
        self.times = (self.times * lasting.sqrt().clamp(0.85, 2.0)).clamp(1.0, PATIENCE_MAX);
    }
}

/// Events of a round come close together, and are over when a silence follows most of them.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Burst {
    began: Option<Duration>,
    /// When enough had come for a silence to mean something.
    peaked: Option<Duration>,
    news_at: Duration,
}

impl Burst {
    /// Stragglers count towards the peak, and break no silence. Whoever waited for more after
    /// each of them would be the next round's straggler.
    pub fn note_news(&mut self, now: Duration, is_enough: bool, is_straggler: bool) {
        self.began.get_or_insert(now);
        self.peaked = self.peaked.or(is_enough.then_some(now));
        if !is_straggler {
            self.news_at = now;
        }
    }

    pub fn has_peaked(&self) -> bool {
        self.peaked.is_some()
    }

    /// When there will have been this much silence, if it has begun.
    pub fn ends_at(&self, silence: Duration, timing: Timing) -> Option<Duration> {
        match self.peaked {
            Some(peaked) => Some(self.news_at.min(peaked + timing.stretch()) + silence),
            None => Some(self.began? + timing.round_trip()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rough_rounds_raise_patience_to_a_limit_and_smooth_ones_bring_it_back() {
        let mut patience = Patience::default();
        patience.learn(400, 480);
        assert_eq!(patience.times, 1.0);
        patience.learn(90, 480);
        assert!(patience.times > 1.0);
        (0..3).for_each(|_| patience.learn(400, 480));
        assert!(patience.times == PATIENCE_MAX);
        (0..8).for_each(|_| patience.learn(25, 480));
        assert_eq!(patience.times, 1.0);
    }

    #[test]
    fn a_trickle_of_news_puts_off_the_end_of_a_burst_only_so_far() {
        let (timing, mut burst) =
            (Timing::of(Duration::from_millis(600), Patience::default()), Burst::default());
        let ends_at = |burst: &Burst| burst.ends_at(timing.hold(), timing);
        assert_eq!(ends_at(&burst), None);
        burst.note_news(Duration::ZERO, true, false);
        burst.note_news(Duration::from_secs(30), true, true);
        assert_eq!(ends_at(&burst), Some(timing.hold()));
        burst.note_news(Duration::from_secs(60), true, false);
        assert_eq!(ends_at(&burst), Some(timing.stretch() + timing.hold()));
    }
}
