//! The first minutes of a refounded fleet, in which survivors *restore* what had been granted.
//!
//! A refounding takes longer than a dispatch or a revocation may wait. So one that a survivor saw
//! granted is held to the time of the checkpoint, and not to the present. Nothing proves that it was
//! granted. A liar can therefore have one granted that was only signed, which is why the time is
//! short, and why nothing that frees a turbine can be restored.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

/// As long as a dispatch may wait.
const GRACE: Duration = Duration::from_secs(600);
/// A longer step of agreed time is a stall, such as that between the survivors' starts.
const STEP_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grace {
    /// Whatever was granted and is left out had not expired by then.
    pub since: Timestamp,
    left: Duration,
}

impl Grace {
    /// `former` is that of the fleet which ends, whose survivors may have yet to restore anything.
    pub fn begin(former: Option<Grace>, checkpoint: Timestamp) -> Grace {
        Grace { since: former.map_or(checkpoint, |it| it.since), left: GRACE }
    }

    pub fn after(self, step: Duration) -> Option<Grace> {
        Some(Grace { left: self.left.checked_sub(step.min(STEP_MAX))?, ..self })
    }
}
