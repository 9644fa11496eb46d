//! Keeping up by certificates alone, on a link too thin for the DAG.
//!
//! A *follower* takes no events and casts no votes. It jumps from one certified checkpoint to the
//! next, and its proposals are carried by others. A certificate proves that an entry is final but
//! not that it is the latest, so a follower never calls itself live.
//!
//! It follows only while the fleet moves on without it. A stalled fleet may be waiting for its
//! vote, so then it fetches the DAG like any other node, and takes part until it falls behind again.

use std::time::Duration;

use tidewatch_fleet::Height;

/// Several idle rounds.
const STALL: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Following {
    /// Where most neighbours are, and since when.
    fleet: (Height, Duration),
    is_on: bool,
}

impl Following {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn update(&mut self, now: Duration, fleet_frontier: Height, cannot_keep_up: bool) {
        if fleet_frontier > self.fleet.0 {
            self.fleet.1 = now;
        }
        self.fleet.0 = fleet_frontier;
        self.is_on = cannot_keep_up && now < self.fleet.1 + STALL;
    }
}
