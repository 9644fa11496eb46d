//! The time by which work is overdue, across a restart in a cut.
//!
//! A wall clock that is slow still measures how long the node was down. So the time is kept beside
//! what that clock said. One that is put right meanwhile makes alarms early until the node sees
//! the fleet go on, which is why nothing is dated by this.

use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};

use super::Node;
use crate::Effect;
use crate::archive::{Archive, Key, Task};

/// As much is lost at a start, if the wall clock has gone back.
const KEEP_EVERY: Duration = Duration::from_secs(10);
/// A follower is never live. Neighbours that are cut off too can bring it one later agreed time, so
/// it takes this many different ones, its own included, to show that the fleet goes on.
const TIMES_TO_SEE: u8 = 3;

pub(super) struct AlarmClock {
    /// The time at this start, and the uptime then.
    started: (Timestamp, Duration),
    keep_at: Duration,
    /// The latest agreed time, and how many have been seen since the start.
    seen: (Timestamp, u8),
}

impl AlarmClock {
    pub fn load(archive: &Archive, now: Now) -> AlarmClock {
        let kept: Option<(Timestamp, Timestamp)> = archive.kept(Key::AlarmClock);
        let time = kept.map(|(time, wall)| time.after(now.wall.since(wall))).unwrap_or_default();
        let (keep_at, seen) = (now.uptime + KEEP_EVERY, Default::default());
        AlarmClock { started: (time, now.uptime), keep_at, seen }
    }
}

impl Node {
    pub fn alarm_time(&self, now: Now) -> Timestamp {
        self.fleet_time(now).max(self.time_counted(now))
    }

    /// It owes nothing to what the wall clock says now, so a fast one is not remembered.
    fn time_counted(&self, now: Now) -> Timestamp {
        let (time, at) = self.alarm_clock.started;
        match self.has_been_live() || self.alarm_clock.seen.1 >= TIMES_TO_SEE {
            true => self.time_reached(now),
            false => self.time_reached(now).max(time.after(now.uptime.saturating_sub(at))),
        }
    }

    pub(super) fn keep_alarm_time(&mut self, now: Now, out: &mut Vec<Effect>) {
        if now.uptime >= self.alarm_clock.keep_at {
            self.alarm_clock.keep_at = now.uptime + KEEP_EVERY;
            let (agreed, (last, count)) = (self.ledger().agreed_time(), self.alarm_clock.seen);
            self.alarm_clock.seen = (agreed, count.saturating_add((agreed > last).into()));
            let times = (self.time_counted(now), now.wall);
            out.push(Effect::Archive(Task::keep(Key::AlarmClock, &times)));
            // The store is flushed when the log is rewritten, which in a cut may be never.
            if !self.freshness.is_current(now.uptime) {
                out.push(Effect::Archive(Task::Flush));
            }
        }
    }
}
