//! One place in the order.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberSet, Timestamp};

use crate::{Basis, Proposal, Refusal};

/// A proposal, and how it was judged.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    /// From 1.
    pub position: u64,
    pub proposal: Proposal,
    pub agreed_time: Timestamp,
    pub refusal: Option<Refusal>,
    pub scope: Scope,
}

/// What the ids in a decision meant when it was judged. With this an entry can be found, and a
/// proof read, without the order before it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct Scope {
    pub turbine: Option<String>,
    /// The one that was on the turbine.
    pub crew: Option<String>,
    /// Those whom it names, or whose grants it overrides.
    pub people: Vec<String>,
    /// Those whose signatures held.
    pub signed_by: Vec<String>,
    pub boarding: Option<Boarding>,
    /// The turbines for which a member's leaving counted as a retraction, or a retraction's further ones.
    pub retracted: Vec<String>,
    /// Those whom its evidence cost the vote. It may accuse others too.
    pub expelled: MemberSet,
    /// It is a lockout that was restored to a turbine which has another, and stands as a hold.
    pub is_hold: bool,
    /// If it is the first under an idempotency key, the position of its author's last such, or 0.
    pub earlier_keyed: Option<u64>,
    /// From rules 7 on, if it hangs or takes off locks: the crews that their owners were of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_crews: Option<Vec<String>>,
    /// The other parts of the turbine's group that an override takes locks off.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<String>,
}

/// A decision left the turbine safe to board.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Boarding {
    pub crew: String,
    /// Those of it who had a lock on.
    pub people: Vec<String>,
    pub isolated: Basis,
}

/// The little of an entry that a permit shows, and a hash of it all.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    pub position: u64,
    pub agreed_time: Timestamp,
    pub id: Hash,
    pub turbine: Option<String>,
    pub boarding: Option<Boarding>,
    whole: Hash,
}

impl Leaf {
    pub(crate) fn hash(&self) -> Hash {
        Hash::of("entry", self)
    }
}

impl Entry {
    /// Its leaf in the order's Merkle tree.
    pub fn hash(&self) -> Hash {
        self.leaf().hash()
    }

    pub(crate) fn leaf(&self) -> Leaf {
        Leaf {
            position: self.position,
            agreed_time: self.agreed_time,
            id: self.proposal.id(),
            turbine: self.scope.turbine.clone(),
            boarding: self.scope.boarding.clone(),
            whole: Hash::of("whole entry", self),
        }
    }
}
