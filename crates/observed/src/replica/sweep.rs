//! Collecting garbage in keys that this node no longer writes.
//!
//! Garbage usually goes with the next write to its key (see `update`). But a key that is written once
//! and then deleted has no next write. So a node goes through its keys, a few in each turn, when it may
//! forget traces that it has kept, and again and again once it has used much of its room.

use std::mem;
use std::time::Duration;

use tidewatch_fleet::Now;

use super::Replica;
use crate::port;
use crate::state::snapshot::Snapshot;
use crate::state::usage::QUOTA;
use crate::update::BATCH_UPDATES_MAX;

/// It sweeps once it has used one part in so many of its room.
const USED_ONE_IN: usize = 16;
/// In one turn. A shared key is looked up in every snapshot.
const LOOKUPS_MAX: usize = 100_000;
/// Between sweeps, or ten times what the last one took if that is longer.
const REST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Sweep {
    due_at: Duration,
    /// How many turns the sweep under way has had.
    turns: u32,
    /// The last key that the sweep under way has looked at.
    after: String,
}

impl Replica {
    pub(super) fn sweep(&mut self, now: Now) {
        let is_small = |it: &Snapshot| {
            let used = it.contribution.footprint();
            used.keys * USED_ONE_IN < QUOTA.keys && used.bytes * USED_ONE_IN < QUOTA.bytes
        };
        if now.uptime < self.sweep.due_at || self.writer.is_overloaded() {
            return;
        }
        if self.sweep.turns == 0 {
            let has_traces = self.writer.may_forget(now.wall, &self.store)
                && mem::take(&mut self.writer.may_have_traces);
            let is_large = !self.store.snapshots(Some(self.me)).all(is_small);
            if !(has_traces || is_large && self.readiness.has_caught_up()) {
                return;
            }
        }
        let count = LOOKUPS_MAX / self.store.snapshots(None).count().max(1);
        let keys = (&*self.sweep.after, count.clamp(1, BATCH_UPDATES_MAX));
        match self.writer.sweep(now.wall, keys, &mut self.store) {
            Some(last) => (self.sweep.after, self.sweep.turns) = (last, self.sweep.turns + 1),
            None => {
                let rest = REST.max(port::turn(self.roster.members.len()) * self.sweep.turns * 10);
                self.sweep = Sweep { due_at: now.uptime + rest, ..Sweep::default() };
            }
        }
    }
}
