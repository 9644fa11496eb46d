//! The first minutes of a refounded fleet, in which survivors *restore* what had been granted.
//!
//! A refounding takes longer than a dispatch or a revocation may wait. So one that a survivor saw
//! granted is held to the time of the checkpoint, and not to the present. Nothing proves that it was
//! granted. A liar can therefore have one granted that was only signed, which is why the time is
//! short, and why nothing that frees a turbine can be restored.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

use crate::{Decision, Proposal};

/// As long as a dispatch may wait.
const GRACE: Duration = Duration::from_secs(600);
/// A longer step of agreed time is a stall, such as that between the survivors' starts.
const STEP_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grace {
    /// Whatever was granted and is left out had not expired by then.
    pub since: Timestamp,
    left: Duration,
    /// How many have been restored, by which a survivor can tell that others are still at it.
    pub restored: u64,
    /// This fleet has changed a key or a row itself, which an older change could undo.
    pub has_newer_rows: bool,
}

impl Grace {
    /// `former` is that of the fleet which ends, whose survivors may have yet to restore anything.
    pub fn begin(former: Option<Grace>, checkpoint: Timestamp) -> Grace {
        let since = former.map_or(checkpoint, |it| it.since);
        Grace { since, left: GRACE, restored: 0, has_newer_rows: false }
    }

    pub fn covers(&self, proposal: &Proposal) -> bool {
        let could_undo =
            matches!(proposal.decision(), Decision::Enrol { .. } | Decision::Register(_));
        proposal.can_be_restored()
            && !proposal.has_expired(self.since)
            && !(could_undo && self.has_newer_rows)
    }

    pub fn after(self, step: Duration) -> Option<Grace> {
        Some(Grace { left: self.left.checked_sub(step.min(STEP_MAX))?, ..self })
    }
}
