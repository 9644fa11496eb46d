//! How fast to ask for entries.
//!
//! The sweep takes what the rest of the node's traffic leaves of its downlink: little while
//! observed state is catching up, and much afterwards.

use std::time::Duration;

use crate::TICK;

/// In percent of the downlink: how full the sweep may make it,
const FILL: u64 = 70;
/// the most that it may take,
const SHARE_MAX: u64 = 38;
/// and the least, so that a neighbour's flood can't stop it.
const SHARE_MIN: u64 = 5;
/// The least for what a client waits for.
const SHARE_AWAITED: u64 = 15;
/// Its share while the node has more pressing things to catch up on.
const SHARE_YIELDING: u64 = 1;

pub(super) struct Throttle {
    down_bits_s: u64,
    /// What all but answers have lately taken of it.
    pub others_bits_s: u64,
    pub is_yielding: bool,
    /// The bytes that are asked for and not yet paid for by time.
    owed_bytes: u64,
    paid_at: Duration,
}

impl Throttle {
    pub fn new(down_bits_s: u64) -> Throttle {
        Throttle {
            down_bits_s,
            others_bits_s: 0,
            is_yielding: false,
            owed_bytes: 0,
            paid_at: Duration::ZERO,
        }
    }

    /// The rate that the sweep may have.
    pub fn bits_s(&self) -> u64 {
        let spare = self.percent(FILL).saturating_sub(self.others_bits_s);
        spare.clamp(self.percent(SHARE_MIN), self.percent(SHARE_MAX))
    }

    pub fn may_ask(&mut self, now: Duration, is_awaited: bool) -> bool {
        let bits_s = match (is_awaited, self.is_yielding) {
            (true, _) => self.bits_s().max(self.percent(SHARE_AWAITED)),
            (false, true) => self.percent(SHARE_YIELDING),
            (false, false) => self.bits_s(),
        };
        let bytes_in = |span: Duration| (span.as_secs_f64() * bits_s as f64 / 8.0) as u64;
        self.owed_bytes = self.owed_bytes.saturating_sub(bytes_in(now - self.paid_at));
        self.paid_at = now;
        self.owed_bytes <= bytes_in(TICK)
    }

    pub fn asked(&mut self, bytes: u64) {
        self.owed_bytes += bytes;
    }

    fn percent(&self, percent: u64) -> u64 {
        (self.down_bits_s * percent / 100).max(1)
    }
}
