//! What lists and cargo carry.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Purpose, Sum, SumSignature};
use tidewatch_ledger::UnverifiedProposal;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    pub proposals: Vec<UnverifiedProposal>,
    pub markers: Vec<Marker>,
    /// A head that says so closes bidding for a while. It touches no verdict.
    pub closes_bidding: bool,
}

/// One member's signature on its checkpoint. Whatever carries it says whose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub height: Height,
    pub checkpoint: Hash,
    pub signature: SumSignature,
}

impl Attestation {
    pub(crate) fn by(self, author: MemberId) -> Sum {
        let parts = vec![(self.checkpoint, MemberSet::from_iter([author]))];
        Sum { purpose: Purpose::Attestation, height: self.height, parts, signature: self.signature }
    }
}

impl From<&Sum> for Attestation {
    /// For a sum of one.
    fn from(own: &Sum) -> Attestation {
        Attestation { height: own.height, checkpoint: own.parts[0].0, signature: own.signature }
    }
}

/// A random number that a node wants to see ordered: a head above it must be newer than it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Marker(pub [u8; 12]);

impl Marker {
    /// What stands for it in a plea. It proves as much, and tells its author which way it went.
    pub(crate) fn pleaded(self) -> Marker {
        let hash = Hash::of("pleaded marker", &self);
        Marker(std::array::from_fn(|at| hash.0[at]))
    }
}
