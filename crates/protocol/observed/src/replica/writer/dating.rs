//! The date that this author gives to its next batch.
//!
//! History is sought by date, so a batch that is dated into a span which has been exported would be missed. A batch is
//! therefore dated no earlier than the fleet's time, and no earlier than the batch before it. Where the author can't do
//! that, it signs a [setback](crate::history::setbacks), and readers list a gap.
//!
//! A node that has just started knows only the fleet's time as of its last run. So once it has caught up, it checks the
//! date of its first write. Until then its heads say that it is recovering, and settle no export.

use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};

use crate::history::setbacks::{Setback, is_behind};
use crate::port::FleetTime;

/// Less than the slack that exports leave, and more than two readings of one clock can differ by.
const EARLY_MAX: Duration = Duration::from_secs(1);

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
    /// The uptime and the date of this start's first write, leaving out those that a setback covers already.
    first_write: Option<(Duration, Timestamp)>,
    /// For the next batch to sign.
    pub(super) misdated: Option<Setback>,
}

impl Dating {
    pub fn brief(&mut self, now: Duration, fleet: FleetTime) {
        self.fleet = (fleet, now);
    }

    pub fn note_write(&mut self, now: Duration, date: Timestamp) {
        self.first_write = self.first_write.or((!self.is_unsure).then_some((now, date)));
    }

    /// Call it once the fleet's time is known.
    pub fn check_first_write(&mut self) {
        let (FleetTime { reached, .. }, briefed_at) = self.fleet;
        self.misdated = self.first_write.and_then(|(at, date)| {
            let then = reached.before(briefed_at.saturating_sub(at));
            let setback = Setback { from: date, back_to: date, until: Some(then) };
            (date.after(EARLY_MAX) < then).then_some(setback)
        });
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
