//! The two ways to get from one snapshot to a later one in a single message.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, Signature};

use super::Flaw;
use super::contribution::Contribution;
use super::dictionary::Owner;
use super::effort::Effort;
use super::patch::Patch;
use super::run::Run;
use super::snapshot::Snapshot;
use super::vector::Place;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Delta {
    Run(Arc<Run>),
    Patch(Arc<Patch>),
}

impl Delta {
    pub fn author(&self) -> MemberId {
        match self {
            Delta::Run(run) => run.author,
            Delta::Patch(patch) => patch.author,
        }
    }

    pub fn end(&self) -> Place {
        match self {
            Delta::Run(run) => run.end(),
            Delta::Patch(patch) => patch.end(),
        }
    }

    pub fn signature(&self) -> Signature {
        match self {
            Delta::Run(run) => run.signature,
            Delta::Patch(patch) => patch.signature,
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Delta::Run(run) => run.bytes(),
            Delta::Patch(patch) => patch.bytes(),
        }
    }

    pub fn as_run(&self) -> Option<&Arc<Run>> {
        match self {
            Delta::Run(run) => Some(run),
            Delta::Patch(_) => None,
        }
    }

    /// Adds `next` to this, if they are runs that meet.
    pub fn extend(&mut self, next: &Delta) -> bool {
        match (self, next) {
            (Delta::Run(run), Delta::Run(next)) => Arc::make_mut(run).extend(next),
            _ => false,
        }
    }

    /// The snapshot that it claims to lead to from `base`. Its signature is yet to be checked.
    pub fn take(
        &self,
        owner: Owner,
        base: &Contribution,
        effort: &mut Effort,
    ) -> Result<Snapshot, Flaw> {
        match self {
            Delta::Run(run) => run.fold(owner, base, effort),
            Delta::Patch(patch) => patch.apply(owner, base, effort),
        }
    }
}

impl From<Run> for Delta {
    fn from(run: Run) -> Delta {
        Delta::Run(Arc::new(run))
    }
}

impl From<Patch> for Delta {
    fn from(patch: Patch) -> Delta {
        Delta::Patch(Arc::new(patch))
    }
}
