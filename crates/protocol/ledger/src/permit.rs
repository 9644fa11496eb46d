//! A proof of finality cut down to fit a QR code: who might board which turbine, and when.
//!
//! Like any proof, it shows that this was granted, and not that it still stands.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Epoch, Roster, Timestamp};

use crate::merkle::Inclusion;
use crate::{Basis, Boarding, Certificate, FinalityProof, Leaf, ProofError, Succession};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    pub leaf: Leaf,
    inclusion: Inclusion,
    certificate: Certificate,
    /// The last of those that lead to the certificate's epoch: as many as there was room for.
    pub successions: Vec<Succession>,
}

impl Permit {
    pub fn of(proof: FinalityProof) -> Permit {
        let FinalityProof { entry, inclusion, certificate, successions, .. } = proof;
        Permit { leaf: entry.leaf(), inclusion, certificate, successions }
    }

    /// It can't outlast the isolation report that it rests on.
    pub fn has_lapsed(&self, now: Timestamp) -> bool {
        self.leaf
            .boarding
            .as_ref()
            .and_then(|it| it.isolated.until())
            .is_some_and(|last| now > last)
    }

    /// Of the roster that attests to it.
    pub fn epoch(&self) -> Epoch {
        self.certificate.checkpoint.height.epoch
    }

    /// Whether those who attest to it under `own`, the roster of its epoch, still hold the same keys
    /// and over a third of the weight in `newest`. Retired keys can sign anything, of any date.
    pub fn is_still_attested(&self, own: &Roster, newest: &Roster) -> bool {
        let key = |roster: &Roster, id| roster.get(id).map(|member| member.sum_key);
        let attesters = self.certificate.attesters();
        let remaining = attesters.iter().filter(|&id| key(own, id) == key(newest, id)).collect();
        3 * newest.weight_of(&remaining) > newest.total_weight()
    }

    /// The turbine and who might board it, given a trusted roster of its epoch or an earlier one.
    pub fn verify(&self, crypto: &Crypto, known: Roster) -> Result<(&str, &Boarding), ProofError> {
        let unknown = self.successions.partition_point(|it| it.epoch() < known.epoch);
        let roster = Succession::follow_all(&self.successions[unknown..], crypto, known)?;
        self.certificate.verify(crypto, &roster)?;
        let (leaf, checkpoint) = (&self.leaf, &self.certificate.checkpoint);
        let root = self.inclusion.root(leaf.hash(), leaf.position, checkpoint.position);
        if root != Some(checkpoint.order_hash) {
            return Err(ProofError::NotInOrder);
        }
        let boarding = leaf.boarding.as_ref().filter(|it| it.isolated != Basis::Unasked);
        leaf.turbine.as_deref().zip(boarding).ok_or(ProofError::NotSafeToBoard)
    }
}
