//! A limit on how fast members may replace each other's values in one shared register.
//!
//! Each such write leaves a tombstone for every value that it had seen, and every node is sent it. So a register
//! that all members write costs each of them the square of their number. One that a single member writes costs
//! nothing, and has no limit.
//!
//! Each member is sure of an equal part of the rate. Traffic is uneven, so it may borrow more while the register's
//! own tombstones show that the fleet leaves some, as in a hierarchical token bucket. Liars can at worst end the
//! borrowing. The bucket is the generic cell rate algorithm, with a tombstone for each cell.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};

use crate::replica::store::Store;
use crate::state::entry::{Body, Entry};
use crate::update::{TOMBSTONE_AGE_MIN, WriteError};

/// Of one register, for the whole fleet: about 60 kbit/s on every link.
const TOMBSTONES_S: u32 = 400;
/// A member that borrows may take one part in so many of that.
const BORROWERS: usize = 16;
/// A member may be so far ahead of its part.
const BURST: Duration = Duration::from_secs(60);
/// With more, those that are no longer ahead are dropped.
const KEYS_FEW: usize = 1024;

/// By key, the uptime until which this node has used its part.
#[derive(Debug, Default)]
pub struct Rates {
    used_until: BTreeMap<String, Duration>,
    kept: usize,
}

impl Rates {
    /// `displaced` says how many members' values a batch replaces in each key.
    pub fn check(&self, now: Duration, displaced: &[(&str, usize)]) -> Result<(), WriteError> {
        for &(key, _) in displaced {
            if let Some(until) = self.used_until.get(key).filter(|&&it| it > now + BURST) {
                let retry_after = *until - now - BURST;
                return Err(WriteError::TooOften { key: key.into(), retry_after });
            }
        }
        Ok(())
    }

    pub fn charge(&mut self, now: Now, displaced: &[(&str, usize)], members: usize, store: &Store) {
        for &(key, count) in displaced {
            let may_borrow = members > BORROWERS && !is_crowded(key, now.wall, store);
            let parts = if may_borrow { BORROWERS } else { members };
            let until = self.used_until.entry(key.into()).or_default();
            *until =
                now.uptime.max(*until) + Duration::from_secs((count * parts) as u64) / TOMBSTONES_S;
        }
        if self.used_until.len() > KEYS_FEW + 2 * self.kept {
            self.used_until.retain(|_, until| *until > now.uptime);
            self.kept = self.used_until.len();
        }
    }
}

/// Whether the fleet has used a register's whole rate, in the time for which no tombstone is dropped.
fn is_crowded(key: &str, now: Timestamp, store: &Store) -> bool {
    let allowed = TOMBSTONES_S as usize * TOMBSTONE_AGE_MIN.as_secs() as usize;
    let is_recent = |it: &&Entry| {
        matches!(it.body, Body::Tombstone(..))
            && now.since(it.time).max(it.time.since(now)) < TOMBSTONE_AGE_MIN
    };
    let cells = store.snapshots(None).map(|it| it.contribution.entries_of(key));
    cells.map(|it| it.iter().filter(is_recent).count()).sum::<usize>() >= allowed
}
