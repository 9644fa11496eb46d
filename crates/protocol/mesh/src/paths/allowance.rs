//! A token bucket, kept as the time at which it will be full again.

use std::time::Duration;

/// `burst` at once, and then one in `every`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pace {
    pub burst: u32,
    pub every: Duration,
}

#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Allowance {
    full_at: Duration,
}

impl Allowance {
    pub fn is_full(self, now: Duration) -> bool {
        now >= self.full_at
    }

    pub fn has_one(self, now: Duration, pace: Pace) -> bool {
        self.full_at <= now + pace.every * (pace.burst - 1)
    }

    pub fn take(&mut self, now: Duration, pace: Pace) -> bool {
        let has_one = self.has_one(now, pace);
        if has_one {
            self.full_at = self.full_at.max(now) + pace.every;
        }
        has_one
    }

    pub fn give_back(&mut self, pace: Pace) {
        self.full_at = self.full_at.saturating_sub(pace.every);
    }
}
