//! What lists and payload blocks carry.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Height, MemberId, MemberSet, Purpose};
use tidewatch_ledger::UnverifiedProposal;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payload {
    pub proposals: Vec<UnverifiedProposal>,
    pub nonces: Vec<FreshnessNonce>,
    /// A head that says so closes the proposal window for a while. It touches no verdict.
    pub closes_proposal_window: bool,
}

/// One member's signature on its checkpoint. Whatever carries it says whose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub height: Height,
    pub checkpoint: Hash,
    pub signature: BlsSignature,
}

impl Attestation {
    pub(crate) fn by(self, author: MemberId) -> Aggregate {
        let parts = vec![(self.checkpoint, MemberSet::from_iter([author]))];
        Aggregate {
            purpose: Purpose::Attestation,
            height: self.height,
            parts,
            signature: self.signature,
        }
    }
}

impl From<&Aggregate> for Attestation {
    /// For an aggregate of one.
    fn from(own: &Aggregate) -> Attestation {
        Attestation { height: own.height, checkpoint: own.parts[0].0, signature: own.signature }
    }
}

/// A random number that a node wants to see ordered: a head above it must be newer than it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FreshnessNonce(pub [u8; 12]);

impl FreshnessNonce {
    /// What stands for it in a flooded nonce. It proves as much, and tells its author which way it
    /// went.
    pub(crate) fn flooded(self) -> FreshnessNonce {
        let hash = Hash::of("pleaded marker", &self);
        FreshnessNonce(std::array::from_fn(|at| hash.0[at]))
    }
}
