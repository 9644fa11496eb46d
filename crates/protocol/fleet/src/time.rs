//! Clocks as values, and the places that stand in for time where clocks can't be trusted.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Milliseconds since 1970, by somebody's wall clock.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// What a voter signs that does not know the time: the start of 2100, which misses every deadline.
    pub const UNKNOWN: Timestamp = Timestamp(4_102_444_800_000);

    pub fn after(self, span: Duration) -> Timestamp {
        Timestamp(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    pub fn before(self, span: Duration) -> Timestamp {
        Timestamp(self.0.saturating_sub(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Timestamp) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// This node's two clocks. Timers use `uptime`, which never steps and counts through a suspend.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Now {
    pub wall: Timestamp,
    pub uptime: Duration,
}

/// One roster's time in force.
pub type Epoch = u64;

/// One layer of an epoch's DAG, from 0.
pub type Round = u64;

#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Height {
    pub epoch: Epoch,
    pub round: Round,
}

/// Drawn at random each time a node starts. What it numbers under this id can't collide with
/// what it numbered before, whatever its disk has forgotten.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncarnationId(#[serde(with = "crate::wide")] pub u64);
