//! A limit on how fast members may replace each other's values in one shared register.
//!
//! Each such write leaves a tombstone for every value that it had seen, and every node is sent it. So a register
//! that all members write costs each of them the square of their number. One that a single member writes costs
//! nothing, and has no limit. This is the generic cell rate algorithm, with a tombstone for each cell.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::update::WriteError;

/// Of one register, for the whole fleet: about 60 kbit/s on every link.
const TOMBSTONES_S: u32 = 400;
/// A member may be so far ahead of its equal part of that.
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

    pub fn charge(&mut self, now: Duration, displaced: &[(&str, usize)], members: usize) {
        for &(key, count) in displaced {
            let until = self.used_until.entry(key.into()).or_default();
            *until = now.max(*until) + Duration::from_secs((count * members) as u64) / TOMBSTONES_S;
        }
        if self.used_until.len() > KEYS_FEW + 2 * self.kept {
            self.used_until.retain(|_, until| *until > now);
            self.kept = self.used_until.len();
        }
    }
}
