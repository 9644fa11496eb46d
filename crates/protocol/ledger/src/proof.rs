//! Files that convince someone who holds only the genesis file, with no node and no network.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, EquivocationError, Evidence, Genesis, Hash, Roster};

use crate::merkle::Inclusion;
use crate::{Certificate, CertificateError, Entry, Refusal, Succession};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Proof {
    Finality(Box<FinalityProof>),
    Equivocation(Box<EquivocationProof>),
}

/// That a decision was granted. It does not say that a lockout is still live.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalityProof {
    pub fleet: Hash,
    pub id: Hash,
    pub entry: Entry,
    pub inclusion: Inclusion,
    pub certificate: Certificate,
    /// From genesis to the certificate's epoch.
    pub successions: Vec<Succession>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EquivocationProof {
    pub fleet: Hash,
    pub member: String,
    pub evidence: Evidence,
    /// From genesis to a roster that names the keys that signed.
    pub successions: Vec<Succession>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("the proof is of fleet {proof}, and the genesis file of fleet {genesis}")]
    WrongFleet { proof: Hash, genesis: Hash },
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the entry is not in the certified order")]
    NotInOrder,
    #[error("the id is not that of the entry")]
    WrongId,
    #[error("the decision was ordered, but refused: {0}")]
    Refused(Refusal),
    #[error(transparent)]
    Evidence(#[from] EquivocationError),
    #[error("the evidence is not against that member")]
    WrongMember,
    #[error("the decision did not leave its turbine safe to board")]
    NotSafeToBoard,
}

impl Proof {
    /// Returns the last roster that the proof reaches, which names the members in it.
    pub fn verify(&self, genesis: &Genesis) -> Result<Roster, ProofError> {
        self.verify_with(&Crypto::new(genesis.fleet()), genesis)
    }

    /// As `verify`, for a fleet whose signatures are simulated.
    pub fn verify_with(&self, crypto: &Crypto, genesis: &Genesis) -> Result<Roster, ProofError> {
        let (fleet, successions) = match self {
            Proof::Finality(proof) => (proof.fleet, &proof.successions),
            Proof::Equivocation(proof) => (proof.fleet, &proof.successions),
        };
        if fleet != genesis.fleet() {
            return Err(ProofError::WrongFleet { proof: fleet, genesis: genesis.fleet() });
        }
        let roster = Succession::follow_all(successions, crypto, genesis.roster())?;
        match self {
            Proof::Finality(proof) => proof.verify(crypto, &roster)?,
            Proof::Equivocation(proof) => proof.verify(crypto, &roster)?,
        }
        Ok(roster)
    }
}

impl FinalityProof {
    fn verify(&self, crypto: &Crypto, roster: &Roster) -> Result<(), ProofError> {
        self.certificate.verify(crypto, roster)?;
        let (entry, checkpoint) = (&self.entry, &self.certificate.checkpoint);
        let root = self.inclusion.root(entry.hash(), entry.position, checkpoint.position);
        if root != Some(checkpoint.order_hash) {
            return Err(ProofError::NotInOrder);
        }
        if self.id != entry.proposal.id() {
            return Err(ProofError::WrongId);
        }
        entry.refusal.clone().map_or(Ok(()), |refusal| Err(ProofError::Refused(refusal)))
    }
}

impl EquivocationProof {
    fn verify(&self, crypto: &Crypto, roster: &Roster) -> Result<(), ProofError> {
        if !roster.by_name(&self.member).is_some_and(|id| self.evidence.accused().contains(id)) {
            return Err(ProofError::WrongMember);
        }
        Ok(self.evidence.verify(crypto, roster)?)
    }
}
