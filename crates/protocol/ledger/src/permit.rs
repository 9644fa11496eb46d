//! A proof of finality cut down to fit a QR code: who might board which turbine, and when.
//!
//! Like any proof, it shows that this was granted, and not that it still stands.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Aggregate, BlsSignature, Crypto, Epoch, Hash, MemberId, Purpose, Roster, SecretKey, Timestamp,
};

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

/// What the node that gave a permit found as it checked the turbine. The order can't show this.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Check {
    pub board_by: Timestamp,
    /// The permit rests on a manual report, and no plant bore that out.
    pub no_plant_is_heard: bool,
}

/// That node's signature on its [`Check`]. It stops whoever edits a code, and not a captured node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub by: MemberId,
    pub signature: BlsSignature,
}

impl Permit {
    /// A phone works this out too, so it is a plain text.
    fn digest_of(&self, Check { board_by, no_plant_is_heard }: Check) -> Hash {
        let (position, board_by) = (self.leaf.position, board_by.0);
        Hash::of("permit check", &format!("{position}:{no_plant_is_heard}:{board_by}"))
    }

    pub fn stamp(&self, crypto: &Crypto, (by, key): (MemberId, &SecretKey), check: Check) -> Stamp {
        let (height, digest) = (self.certificate.checkpoint.height, self.digest_of(check));
        let signed = crypto.sign_aggregate(key, by, Purpose::PermitCheck, height, digest);
        Stamp { by, signature: signed.signature }
    }

    /// `roster` is of the permit's epoch or a later one.
    pub fn is_stamped(&self, crypto: &Crypto, roster: &Roster, check: Check, stamp: Stamp) -> bool {
        let signed = Aggregate {
            purpose: Purpose::PermitCheck,
            height: self.certificate.checkpoint.height,
            parts: vec![(self.digest_of(check), [stamp.by].into_iter().collect())],
            signature: stamp.signature,
        };
        crypto.check_aggregates(roster, &[&signed]).is_some()
    }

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

    /// The roster of its epoch, given a trusted roster of that epoch or an earlier one.
    pub fn roster(&self, crypto: &Crypto, known: Roster) -> Result<Roster, ProofError> {
        let unknown = self.successions.partition_point(|it| it.epoch() < known.epoch);
        Ok(Succession::follow_all(&self.successions[unknown..], crypto, known)?)
    }

    /// The turbine and who might board it, given a trusted roster of its epoch or an earlier one.
    pub fn verify(&self, crypto: &Crypto, known: Roster) -> Result<(&str, &Boarding), ProofError> {
        self.certificate.verify(crypto, &self.roster(crypto, known)?)?;
        let (leaf, checkpoint) = (&self.leaf, &self.certificate.checkpoint);
        let root = self.inclusion.root(leaf.hash(), leaf.position, checkpoint.position);
        if root != Some(checkpoint.order_hash) {
            return Err(ProofError::NotInOrder);
        }
        let boarding = leaf.boarding.as_ref().filter(|it| it.isolated != Basis::Unasked);
        leaf.turbine.as_deref().zip(boarding).ok_or(ProofError::NotSafeToBoard)
    }
}
