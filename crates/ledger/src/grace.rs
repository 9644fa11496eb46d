//! The first minutes of a refounded fleet, in which survivors *restore* what had been granted.
//!
//! A refounding takes longer than a dispatch or a revocation may wait. So one that a survivor saw
//! granted is held to the time of the checkpoint, and not to the present. Nothing proves that it was
//! granted. A liar can therefore have one granted that was only signed, which is why the time is
//! short, and why nothing that frees a turbine can be restored.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

use crate::{Act, Decision, Proposal, canonical};

/// As long as a dispatch may wait.
const GRACE: Duration = Duration::from_secs(600);
/// A longer step of agreed time is a stall, such as that between the survivors' starts.
const STEP_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grace {
    /// Whatever was granted and is left out had not expired by then.
    pub since: Timestamp,
    left: Duration,
    /// How many have been restored, by which a survivor can tell that others are still at it.
    pub restored: u64,
    /// The names whose key or row this fleet has changed itself.
    changed: BTreeSet<String>,
}

impl Grace {
    /// `former` is that of the fleet which ends, whose survivors may have yet to restore anything.
    pub fn begin(former: Option<Grace>, checkpoint: Timestamp) -> Grace {
        let since = former.map_or(checkpoint, |it| it.since);
        Grace { since, left: GRACE, restored: 0, changed: BTreeSet::new() }
    }

    pub fn covers(&self, proposal: &Proposal) -> bool {
        proposal.can_be_restored()
            && !proposal.has_expired(self.since)
            && !self.would_undo(proposal.decision())
    }

    /// For a decision that was granted, and not restored.
    pub fn note(&mut self, decision: &Decision) {
        self.changed.extend(rows(decision));
    }

    pub fn would_undo(&self, decision: &Decision) -> bool {
        !decision.protects() && rows(decision).iter().any(|it| self.changed.contains(it))
    }

    pub fn after(self, step: Duration) -> Option<Grace> {
        Some(Grace { left: self.left.checked_sub(step.min(STEP_MAX))?, ..self })
    }
}

/// The turbines, crews and people that it changes in the register.
fn rows(decision: &Decision) -> Vec<String> {
    let it = match decision {
        Decision::Enrol { person, .. } | Decision::Revoke { person } => {
            return vec![canonical(person)];
        }
        Decision::Register(it) => it,
        Decision::Motion(approved) if let Act::Register(it) = &approved.motion.act => it,
        _ => return Vec::new(),
    };
    let put = it.turbines.iter().map(|it| &it.name).chain(it.crews.iter().map(|it| &it.name));
    let removed = it.remove_turbines.iter().chain(&it.remove_crews).chain(&it.remove_people);
    put.chain(it.people.iter().map(|it| &it.name)).chain(removed).map(|it| canonical(it)).collect()
}
