//! Proposals that were withdrawn with nothing to show that their author had signed them.
//!
//! The signature that a withdrawal encloses is void once its author has a new key, or the fleet is
//! refounded. The withdrawal must stand all the same, and it does, since it spends the person's
//! signature. But it may not spend the origin, or a forgery could silence an honest member. So the
//! proposal's id is kept here, lest it get a second entry when its author signs it again.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId};

use crate::{Origin, Proposal};

/// For each member that brings withdrawals, so that a liar can push out only its own. What is
/// pushed out can be refused a second time, and never granted.
const KEPT_MAX: usize = 32;

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Withdrawn(Vec<Refused>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Refused {
    origin: Origin,
    id: Hash,
    via: MemberId,
}

impl Withdrawn {
    pub fn contains(&self, proposal: &Proposal) -> bool {
        self.0.iter().any(|it| it.origin == proposal.origin() && it.id == proposal.id())
    }

    pub fn insert(&mut self, proposal: &Proposal, via: MemberId) {
        let own: Vec<_> = (0..self.0.len()).filter(|&at| self.0[at].via == via).collect();
        if own.len() >= KEPT_MAX {
            self.0.remove(own[0]);
        }
        self.0.push(Refused { origin: proposal.origin(), id: proposal.id(), via });
    }
}
