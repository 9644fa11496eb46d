//! Collecting garbage in keys that this node no longer writes.
//!
//! Garbage usually goes with the next write to its key (see `update`). But a key that is written once
//! and then deleted has no next write. So a node goes through its keys, a few in each turn, when it may
//! forget traces that it has kept, and again and again once it has used much of its room. It also does so
//! before it refuses a write for want of room. Those two kinds of sweep also fold the tallies that keep deleted
//! keys in use.

use std::mem;
use std::time::Duration;

use tidewatch_fleet::Now;

use super::Replica;
use crate::port;
use crate::state::Flaw;
use crate::state::dictionary::{KEYS_MAX, SHARED};
use crate::state::snapshot::Snapshot;
use crate::state::usage::QUOTA;
use crate::update::{BATCH_UPDATES_MAX, Folds, WriteError};

/// It sweeps once it has used one part in so many of its room.
const USED_ONE_IN: usize = 16;
/// For a write that waits: enough for all of a node's keys, unless many other members have the same.
const STEPS_AT_ONCE_MAX: usize = KEYS_MAX / BATCH_UPDATES_MAX + 2;
/// Between sweeps, or ten times what the last one took if that is longer.
const REST: Duration = Duration::from_secs(10);
/// A node that is fetching does not say for so long that it is full, which a client takes as final.
const DELETIONS_WAIT: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
pub struct Sweep {
    due_at: Duration,
    /// Until then, no refused write has a sweep made for it.
    in_vain_until: Duration,
    /// When writes were first and last refused for want of room, and whether the last was told to wait.
    short: Option<(Duration, Duration)>,
    awaits: bool,
    /// How many turns the sweep under way has had.
    turns: u32,
    /// The last key that the sweep under way has looked at.
    after: String,
}

impl Replica {
    pub(super) fn sweep(&mut self, now: Now) {
        self.writer.unpacked.drop_idle(now.wall);
        self.take_sightings(now.uptime);
        let is_small = |it: &Snapshot| {
            let used = it.contribution.footprint();
            used.keys * USED_ONE_IN < QUOTA.keys && used.bytes * USED_ONE_IN < QUOTA.bytes
        };
        if now.uptime < self.sweep.due_at || self.writer.is_overloaded() {
            return;
        }
        let is_large = !self.store.snapshots(Some(self.me)).all(is_small);
        if self.sweep.turns == 0 {
            let has_traces = self.writer.may_forget(now.wall, &self.store)
                && mem::take(&mut self.writer.may_have_traces);
            if !(has_traces || is_large && self.readiness.has_caught_up()) {
                return;
            }
        }
        self.sweep_step(now, if is_large { Folds::Aged } else { Folds::Surplus });
    }

    /// Tries a `write` again after a sweep, if it had no room. Other members may have deleted what takes that.
    pub(super) fn with_room<T>(
        &mut self,
        now: Now,
        write: impl Fn(&mut Replica) -> Result<T, WriteError>,
    ) -> Result<T, WriteError> {
        let lacks_room =
            |it: &_| matches!(it, Err(WriteError::Full(Flaw::Full) | WriteError::OverShare));
        let first = write(self);
        if !lacks_room(&first) {
            return first;
        }
        let Sweep { in_vain_until, short, .. } = self.sweep;
        let since =
            short.filter(|it| now.uptime < it.1 + DELETIONS_WAIT).map_or(now.uptime, |it| it.0);
        self.sweep.short = Some((since, now.uptime));
        let has_shared = |it: &Snapshot| {
            it.contribution.keys.keys_from(SHARED).next().is_some_and(|it| it.starts_with(SHARED))
        };
        let awaits = now.uptime < since + DELETIONS_WAIT
            && !self.behind().is_empty()
            && self.store.snapshots(Some(self.me)).any(has_shared);
        let mut answer = first;
        if mem::replace(&mut self.sweep.awaits, awaits) && !awaits || now.uptime >= in_vain_until {
            self.take_backlog(now.uptime, None);
            (self.sweep.after, self.sweep.turns) = Default::default();
            (0..STEPS_AT_ONCE_MAX).all(|_| self.sweep_step(now, Folds::All));
            answer = write(self);
            if !lacks_room(&answer) {
                (self.sweep.short, self.sweep.awaits) = (None, false);
                return answer;
            }
            self.sweep.in_vain_until = now.uptime + REST;
        }
        if awaits { Err(WriteError::AwaitsDeletions) } else { answer }
    }

    /// False once it has come to the last key.
    fn sweep_step(&mut self, now: Now, folds: Folds) -> bool {
        let Sweep { due_at, turns, after, .. } = &mut self.sweep;
        match self.writer.sweep(now.wall, (&mem::take(after), folds), &mut self.store) {
            Some(last) => (*after, *turns) = (last, *turns + 1),
            None => {
                let took = port::turn(self.roster.members.len()) * mem::take(turns);
                *due_at = now.uptime + REST.max(took * 10);
            }
        }
        *turns > 0
    }
}
