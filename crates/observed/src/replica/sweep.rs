//! Collecting garbage in shared keys that this node no longer writes.
//!
//! Garbage usually goes with the next write to its key (see `update`). But a key that is written once
//! and deleted by another member has no next write, at either of them. So a node that has used much
//! of its room goes through its shared keys, a few in each turn.

use std::time::Duration;

use tidewatch_fleet::Now;

use super::Replica;
use crate::port;
use crate::state::dictionary::SHARED;
use crate::state::snapshot::Snapshot;
use crate::state::usage::QUOTA;
use crate::update::BATCH_UPDATES_MAX;

/// It sweeps once it has used one part in so many of its room.
const USED_ONE_IN: usize = 16;
/// In one turn. Each key is looked up in every snapshot.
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
        if now.uptime < self.sweep.due_at
            || !self.readiness.has_caught_up()
            || self.writer.is_overloaded()
            || self.store.snapshots(Some(self.me)).all(is_small)
        {
            return;
        }
        let count = (LOOKUPS_MAX / self.store.snapshots(None).count()).clamp(1, BATCH_UPDATES_MAX);
        let from = SHARED.max(&self.sweep.after);
        match self.writer.sweep(self.me, now.wall, (from, count), &mut self.store) {
            Some(last) => (self.sweep.after, self.sweep.turns) = (last, self.sweep.turns + 1),
            None => {
                let rest = REST.max(port::turn(self.roster.members.len()) * self.sweep.turns * 10);
                self.sweep = Sweep { due_at: now.uptime + rest, ..Sweep::default() };
            }
        }
    }
}
