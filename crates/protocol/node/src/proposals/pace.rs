//! How often a node that can save nothing sends the retractions of one turbine.
//!
//! Its clients are told to ask again, and may do so every second for days. Each repeat must be ordered
//! or stood for, but the order keeps every entry for ever. So they are held for longer and longer.

use std::collections::BTreeMap;
use std::time::Duration;

const GAP_MIN: Duration = Duration::from_secs(1);
/// It leaves most of the minute in which every node is to have heard.
const GAP_MAX: Duration = Duration::from_secs(16);

/// For each turbine, when the next may go, and how long after the last that is.
#[derive(Default)]
pub(crate) struct Pace(BTreeMap<Vec<u8>, (Duration, Duration)>);

impl Pace {
    /// Whether one may go now. If so, it is counted.
    pub fn take(&mut self, now: Duration, turbine: &[u8]) -> bool {
        let (due, gap) = self.0.entry(turbine.into()).or_default();
        let may_go = now >= *due;
        if may_go {
            *gap = (*gap * 2).clamp(GAP_MIN, GAP_MAX);
            *due = now + *gap;
        }
        may_go
    }

    /// A turbine that has been quiet begins again.
    pub fn forget(&mut self, now: Duration) {
        self.0.retain(|_, (due, _)| now < *due + GAP_MAX);
    }
}
