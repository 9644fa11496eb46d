//! The one token bucket, kept as the time at which it will be full again.

use std::time::Duration;

/// `burst` at once, and then one in `every`.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    pub burst: u32,
    pub every: Duration,
}

/// Things of one size are taken at a [`Pace`]. Others are paid for in time, and the caller bounds the debt.
#[derive(Debug, Clone, Copy, Default)]
pub struct Allowance {
    full_at: Duration,
}

impl Allowance {
    pub fn debt(self, now: Duration) -> Duration {
        self.full_at.saturating_sub(now)
    }

    pub fn spend(&mut self, now: Duration, cost: Duration) {
        self.full_at = self.full_at.max(now) + cost;
    }

    pub fn spend_bytes(&mut self, now: Duration, bytes: usize, bits_s: u64) {
        self.spend(now, Duration::from_secs_f64(8.0 * bytes as f64 / bits_s.max(1) as f64));
    }

    pub fn has_one(self, now: Duration, pace: Pace) -> bool {
        self.debt(now) <= pace.every * (pace.burst - 1)
    }

    pub fn take(&mut self, now: Duration, pace: Pace) -> bool {
        let has_one = self.has_one(now, pace);
        if has_one {
            self.spend(now, pace.every);
        }
        has_one
    }

    pub(crate) fn give_back(&mut self, pace: Pace) {
        self.full_at = self.full_at.saturating_sub(pace.every);
    }
}
