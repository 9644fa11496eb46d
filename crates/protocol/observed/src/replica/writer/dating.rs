//! The date that this author gives to its next batch.
//!
//! History is sought by date, so a batch that is dated into a span which has been exported would be missed. A batch is
//! therefore dated no earlier than the fleet's time, and no earlier than the batch before it. Where the author can't do
//! that, it signs a [setback](crate::history::setbacks), and readers list a gap.

use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};

use crate::history::setbacks::is_behind;
use crate::port::FleetTime;

#[derive(Debug, Default)]
pub struct Dating {
    /// As last briefed, and the uptime then.
    fleet: (FleetTime, Duration),
    /// The earliest date for a batch, as of the last reading of the clock.
    floor: Timestamp,
    /// The wall clock is far behind the fleet's time, and nothing shows which of the two is right. Batches then go by
    /// the wall clock, as readers that share its fault do.
    pub is_unsure: bool,
    /// The date at the reading before, if this start has made one.
    pub before: Option<Timestamp>,
}

impl Dating {
    pub fn brief(&mut self, now: Duration, fleet: FleetTime) {
        self.fleet = (fleet, now);
    }

    pub fn read_clock(&mut self, now: Now) {
        let (FleetTime { reached, is_confirmed }, briefed_at) = self.fleet;
        let reached = reached.after(now.uptime.saturating_sub(briefed_at));
        self.is_unsure = !is_confirmed && is_behind(now.wall, reached);
        self.floor = if self.is_unsure { Timestamp(0) } else { reached };
    }

    /// For a batch that follows one of the date `last`. The date stands still through a small step back, since an
    /// author keeps only so many setbacks.
    pub fn date(&self, wall: Timestamp, last: Timestamp) -> Timestamp {
        let date = wall.max(self.floor);
        if is_behind(date, last) { date } else { date.max(last) }
    }
}
