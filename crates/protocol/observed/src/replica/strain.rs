//! Noticing that the fleet writes more than this node's link should carry, and that it no longer does.
//!
//! A node that takes too much is not harmed, since feeds skip what it has no room for. But its link stays full,
//! its alarms wait among the readings, and readers are not told. So it steps down, to a period that fits.

use std::mem;
use std::time::Duration;

use super::cadence::{AUTHOR_BYTES, Cadence};

const WINDOW: Duration = Duration::from_secs(10);
/// It steps after so many in a row, so not for a rejoin or a burst. But a link that widens is used at once.
const WINDOWS: u32 = 6;
/// Patches are to take about one part in so many of telemetry's share, and leave the rest to urgent
/// deltas and relaying.
const PATCHES_ONE_IN: u32 = 2;
const PERIOD_MIN: Duration = Duration::from_secs(10);
/// The share may have been next to nothing just then. If this is too often, feeds skip as they would anyway.
const PERIOD_MAX: Duration = Duration::from_secs(120);
/// It can't see what it does not take, so after this long it tries again.
const RETRY: Duration = Duration::from_secs(1800);

#[derive(Debug, Default)]
pub struct Strain {
    window_began: Duration,
    /// What was pushed in this window, or fetched in place of pushes, and how much of that skipped updates.
    pushed_bytes: usize,
    patch_bytes: usize,
    /// Windows in a row that spoke for a step.
    windows: u32,
    stepped_down: Option<Step>,
}

#[derive(Debug, Clone, Copy)]
struct Step {
    at: Duration,
    period: Duration,
    /// The least that everything takes: what was coming then, or the share that it did not fit.
    bytes_s: usize,
}

impl Strain {
    pub fn pushed(&mut self, bytes: usize, is_patch: bool) {
        self.pushed_bytes += bytes;
        self.patch_bytes += if is_patch { bytes } else { 0 };
    }

    /// While it has stepped down.
    pub fn period(&self) -> Option<Duration> {
        self.stepped_down.map(|it| it.period)
    }

    pub fn review(&mut self, now: Duration, cadence: &Cadence, members: usize) {
        self.stepped_down.take_if(|it| cadence.down_bytes_s > it.bytes_s * 3 / 2);
        let lasted = now.saturating_sub(self.window_began);
        if lasted < WINDOW {
            return;
        }
        self.window_began = now;
        let (pushed, patches) =
            (mem::take(&mut self.pushed_bytes), mem::take(&mut self.patch_bytes));
        let (bytes_s, share) = (pushed / lasted.as_secs() as usize, cadence.down_bytes_s);
        let speaks_for_a_step = match self.stepped_down {
            None => bytes_s > share || bytes_s > share / 2 && patches > pushed / 2,
            Some(it) => bytes_s <= share / 64 || now > it.at + RETRY,
        };
        self.windows = if speaks_for_a_step { self.windows + 1 } else { 0 };
        if self.windows >= WINDOWS {
            let period = cadence.time_for(members * AUTHOR_BYTES) * PATCHES_ONE_IN;
            let period = Duration::from_secs(period.as_secs()).clamp(PERIOD_MIN, PERIOD_MAX);
            let step = Step { at: now, period, bytes_s: bytes_s.max(share) };
            (self.stepped_down, self.windows) = (self.stepped_down.xor(Some(step)), 0);
        }
    }
}
