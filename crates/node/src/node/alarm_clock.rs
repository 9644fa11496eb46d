//! The time by which work is overdue, across a restart in a cut.
//!
//! A wall clock that is slow still measures how long the node was down. So the time is kept beside
//! what that clock said. One that is put right meanwhile makes alarms early until the node sees
//! the fleet go on, which is why nothing is dated by this.
//!
//! Requests are dated by the uptime that earlier starts had counted, which is kept beside it.

use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};

use super::Node;
use crate::Effect;
use crate::archive::{Archive, Key, Task};
use crate::fleet_clock::counted_on;

/// As much is lost at a start, if the wall clock has gone back.
const KEEP_EVERY: Duration = Duration::from_secs(10);
/// A node whose link is outrun is not live. Neighbours that are cut off too can bring it one later agreed time, so
/// it takes this many different ones, its own included, to show that the fleet goes on.
const TIMES_TO_SEE: u8 = 3;

pub(super) struct AlarmClock {
    /// The time at this start, and the uptime then.
    started: (Timestamp, Duration),
    keep_at: Duration,
    /// The wall clock said less at this start than before it, so it has not measured the time between.
    has_gone_back: bool,
    /// The latest agreed time, and how many have been seen since the start.
    seen: (Timestamp, u8),
    /// The last start's [`Node::time_reached`], and how often the time had been set.
    reached: Option<(Timestamp, u32)>,
}

impl AlarmClock {
    pub fn load(archive: &Archive, now: Now) -> AlarmClock {
        let kept: Option<(Timestamp, Timestamp)> = archive.kept(Key::AlarmClock);
        let time = kept.map(|(time, wall)| time.after(now.wall.since(wall))).unwrap_or_default();
        let (keep_at, seen) = (now.uptime + KEEP_EVERY, Default::default());
        let has_gone_back = kept.is_some_and(|(_, wall)| now.wall < wall);
        let reached = archive.kept(Key::TimeReached);
        AlarmClock { started: (time, now.uptime), keep_at, has_gone_back, seen, reached }
    }
}

impl Node {
    pub fn alarm_time(&self, now: Now) -> Timestamp {
        self.fleet_time(now).max(self.time_counted(now))
    }

    /// Whether [`Node::alarm_time`] may be behind by any length of time.
    pub fn is_alarm_time_unknown(&self) -> bool {
        self.alarm_clock.has_gone_back && !self.has_seen_the_fleet_go_on()
    }

    /// As [`Node::time_reached`], by what earlier starts had counted in a cut that still lasts.
    pub(super) fn time_reached_across_starts(&self, now: Now) -> Option<Timestamp> {
        let (time, times_set) = self.alarm_clock.reached?;
        let holds = !self.has_seen_the_fleet_go_on() && times_set == self.ledger().times_set();
        holds.then(|| counted_on((time, self.alarm_clock.started.1), now.uptime))
    }

    fn has_seen_the_fleet_go_on(&self) -> bool {
        self.has_been_live() || self.alarm_clock.seen.1 >= TIMES_TO_SEE
    }

    /// It owes nothing to what the wall clock says now, so a fast one is not remembered.
    fn time_counted(&self, now: Now) -> Timestamp {
        let (time, at) = self.alarm_clock.started;
        match self.has_seen_the_fleet_go_on() {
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
            let reached = (self.time_reached(now), self.ledger().times_set());
            out.push(Effect::Archive(Task::keep(Key::TimeReached, &reached)));
            // The store is flushed when the log is rewritten, which in a cut may be never.
            if !self.freshness.is_current(now.uptime) {
                out.push(Effect::Archive(Task::Flush));
            }
        }
    }
}
