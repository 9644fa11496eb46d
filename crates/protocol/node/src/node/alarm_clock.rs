//! What a node knows of the time between its last start and this one.
//!
//! The node keeps its times on disk, beside the machine's [`Boot`]. Within one boot, the kernel's
//! boot clock measures exactly how long the process was down. Across a reboot nothing does: a wall
//! clock may have stopped, or been restored to the time of the shutdown, and would look right.
//!
//! So after a reboot the time is unknown until the node has been live. The node calls `overdue`
//! unknown, and its first votes say that it does not know the time. If the fleet kept running, no such
//! vote is ever cast. If most of the fleet rebooted, the ledger voids whatever the outage may have
//! outlasted, as it does for unset clocks.
//!
//! Alarms also count what the wall clock ran during a reboot, since an early alarm is better than a
//! late one. Requests are never dated by that guess.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Now, Timestamp};

use super::Node;
use crate::Effect;
use crate::archive::{Archive, Key, Task};
use crate::time::fleet_clock::counted_on;
use crate::time::steady_clock::LAG_MAX;

/// A reboot loses as much of the time that was counted.
const KEEP_EVERY: Duration = Duration::from_secs(10);
/// A node whose link is outrun is not live. Neighbours that are cut off too can bring it one later agreed time, so
/// it takes this many different ones, its own included, to show that the fleet goes on.
const TIMES_TO_SEE: u8 = 3;

/// One run of a machine's kernel.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    pub id: u128,
    /// How long the kernel has run, suspends included.
    pub age: Duration,
}

/// What one start leaves for the next.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Kept {
    boot: Boot,
    wall: Timestamp,
    alarm_time: Timestamp,
    /// [`Node::time_reached`], and how often the fleet's time had been set.
    reached: (Timestamp, u32),
    /// The machine had rebooted since the node was last live.
    has_rebooted: bool,
}

pub(super) struct AlarmClock {
    /// The boot as it was at this start, and the node's uptime then.
    started: (Boot, Duration),
    /// What the last start left, moved on to this start.
    kept: Option<Kept>,
    /// How often the fleet's time had been set, by the ledger that this start found on its disk.
    pub times_set: u32,
    keep_at: Duration,
    /// The disk still has the mark of a reboot.
    is_marked: bool,
    /// The latest agreed time, and how many have been seen since the start.
    seen: (Timestamp, u8),
}

impl AlarmClock {
    pub fn load(archive: &Archive, boot: Boot, now: Now) -> AlarmClock {
        let kept = archive.kept(Key::Times).map(|kept: Kept| {
            let measured = boot.age.checked_sub(kept.boot.age).filter(|_| boot.id == kept.boot.id);
            let (reached, times_set) = kept.reached;
            let reached = counted_on((reached, Duration::ZERO), measured.unwrap_or_default());
            Kept {
                alarm_time: kept.alarm_time.after(measured.unwrap_or(now.wall.since(kept.wall))),
                reached: (reached, times_set),
                has_rebooted: kept.has_rebooted || measured.is_none(),
                ..kept
            }
        });
        let (started, keep_at) = ((boot, now.uptime), now.uptime);
        let is_marked = kept.is_some_and(|it| it.has_rebooted);
        AlarmClock { started, kept, times_set: 0, keep_at, is_marked, seen: Default::default() }
    }
}

impl Node {
    pub fn alarm_time(&self, now: Now) -> Timestamp {
        self.fleet_time(now).max(self.time_counted(now))
    }

    /// Whether [`Node::alarm_time`] may be behind by any length of time.
    pub fn is_alarm_time_unknown(&self) -> bool {
        self.alarm_clock.kept.is_none_or(|it| it.has_rebooted) && !self.has_seen_the_fleet_go_on()
    }

    /// Whether [`Node::time_reached`] is near the true time. A process that has restarted may still know that.
    pub fn knows_the_time(&self, now: Now) -> bool {
        let has_counted_on = !self.is_alarm_time_unknown()
            && now.wall <= self.time_reached(now).after(tidewatch_ledger::CLOCK_ERROR_MAX);
        has_counted_on || self.is_date_sure(now)
    }

    pub fn boot(&self, now: Now) -> Boot {
        let (boot, started_at) = self.alarm_clock.started;
        Boot { age: boot.age + now.uptime.saturating_sub(started_at), ..boot }
    }

    /// Whether the machine has rebooted since this node was last live.
    pub(super) fn has_rebooted(&self) -> bool {
        self.alarm_clock.kept.is_some_and(|it| it.has_rebooted) && !self.has_been_live()
    }

    /// Whether the wall clock may have missed an outage, which the ledger has yet to take account of.
    pub(super) fn may_have_missed_an_outage(&self, now: Now) -> bool {
        let is_behind = |reached| now.wall.after(LAG_MAX) < reached;
        self.has_rebooted() && self.alarm_clock.times_set == self.ledger().times_set()
            || self.time_reached_across_starts(now).is_some_and(is_behind)
    }

    /// As [`Node::time_reached`], by what earlier starts had counted in a cut that still lasts.
    pub(super) fn time_reached_across_starts(&self, now: Now) -> Option<Timestamp> {
        let (time, times_set) = self.alarm_clock.kept?.reached;
        let holds = !self.has_seen_the_fleet_go_on() && times_set == self.ledger().times_set();
        holds.then(|| counted_on((time, self.alarm_clock.started.1), now.uptime))
    }

    fn has_seen_the_fleet_go_on(&self) -> bool {
        self.has_been_live() || self.alarm_clock.seen.1 >= TIMES_TO_SEE
    }

    /// It owes nothing to what the wall clock says now, so a fast one is not remembered.
    fn time_counted(&self, now: Now) -> Timestamp {
        let since_start = now.uptime.saturating_sub(self.alarm_clock.started.1);
        let kept = self.alarm_clock.kept.filter(|_| !self.has_seen_the_fleet_go_on());
        let counted = kept.map(|it| it.alarm_time.after(since_start));
        self.time_reached(now).max(counted.unwrap_or_default())
    }

    pub(super) fn keep_alarm_time(&mut self, now: Now, out: &mut Vec<Effect>) {
        // Until the mark is off the disk, a crash of the process counts as a reboot.
        let clears_mark = self.alarm_clock.is_marked && !self.has_rebooted();
        if now.uptime >= self.alarm_clock.keep_at || clears_mark {
            self.alarm_clock.is_marked = self.has_rebooted();
            self.alarm_clock.keep_at = now.uptime + KEEP_EVERY;
            let (agreed, (last, count)) = (self.ledger().agreed_time(), self.alarm_clock.seen);
            self.alarm_clock.seen = (agreed, count.saturating_add((agreed > last).into()));
            let kept = Kept {
                boot: self.boot(now),
                wall: now.wall,
                alarm_time: self.time_counted(now),
                reached: (self.time_reached(now), self.ledger().times_set()),
                has_rebooted: self.has_rebooted(),
            };
            out.push(Effect::Archive(Task::keep(Key::Times, &kept)));
            // The store is flushed when the log is rewritten, which in a cut may be never.
            if clears_mark || !self.freshness.is_current(now.uptime) {
                out.push(Effect::Archive(Task::Flush));
            }
        }
    }
}
