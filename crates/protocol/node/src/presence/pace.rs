//! A rate with room for a burst.

use std::time::Duration;

#[derive(Clone, Copy)]
pub(super) struct Pace {
    pub every: Duration,
    pub burst: u32,
}

impl Pace {
    /// Counts one more, unless that would be too many. `spent_until` starts at zero.
    pub fn take(self, now: Duration, spent_until: &mut Duration) -> bool {
        let next = now.max(*spent_until) + self.every;
        let is_allowed = next <= now + self.every * self.burst;
        if is_allowed {
            *spent_until = next;
        }
        is_allowed
    }
}
