//! The way out when a third of the weight is lost for good, and nothing can be ordered again.
//!
//! No rule inside the fleet can be safe here, since the lost members can't be told from cut-off
//! ones. So the stewards found another fleet, whose genesis starts from a certified ledger of this
//! one. That genesis is computed from the certified ledger and the list of the lost, so whoever
//! drafts a refounding can't slip in a member or drop a lockout.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Genesis, GenesisError, Hash, Height, Standing};

use crate::membership::retire;
use crate::{Approval, Certificate, CertificateError, Ledger, Refusal, Succession};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Refounding {
    /// The names of the members that are given up.
    pub lost: Vec<String>,
    pub approvals: Vec<Approval>,
    pub certificate: Certificate,
    pub ledger: Ledger,
    /// From the old genesis to the certificate's epoch.
    pub successions: Vec<Succession>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RefoundingError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the ledger is not the one that was certified")]
    WrongLedger,
    #[error("{0} is not an active member")]
    NoSuchMember(String),
    #[error("the remaining members are a supermajority, and can remove the lost ones by motion")]
    NotNeeded,
    #[error(transparent)]
    Roster(#[from] GenesisError),
    #[error(transparent)]
    Approvals(#[from] Refusal),
}

impl Refounding {
    /// The genesis that the stewards are asked to approve. Members keep their ids and keys.
    pub fn draft(&self, old: &Genesis) -> Result<Genesis, RefoundingError> {
        let (crypto, checkpoint) = (Crypto::new(old.fleet()), &self.certificate.checkpoint);
        let attesters = Succession::follow_all(&self.successions, &crypto, old.roster())?;
        // A fleet that never ran has only the ledger that its genesis gives.
        if *checkpoint != Ledger::found(old).checkpoint(Height::default()) {
            self.certificate.verify(&crypto, &attesters)?;
        }
        if !checkpoint.matches(&self.ledger) {
            return Err(RefoundingError::WrongLedger);
        }
        let before = self.ledger.roster();
        let mut roster = before.as_ref().clone();
        for name in &self.lost {
            let id = before.by_name(name).filter(|&id| before.active(id).is_some());
            let id = id.ok_or_else(|| RefoundingError::NoSuchMember(name.clone()))?;
            retire(&mut roster.members[id.index()], Standing::Removed);
        }
        if roster.total_weight() >= before.quorum() {
            return Err(RefoundingError::NotNeeded);
        }
        // The new fleet counts its epochs from 0 again.
        roster.members.iter_mut().for_each(|member| member.former_sum_keys.clear());
        roster.validate()?;
        let lost = self.lost.iter().filter_map(|name| before.by_name(name)).collect();
        Ok(Genesis {
            name: old.name.clone(),
            founded: checkpoint.agreed_time,
            members: roster.members,
            stewards: roster.stewards,
            rules: roster.rules,
            inheritance: Some(self.ledger.inheritance(&lost)),
        })
    }

    /// What a steward signs, as a statement of the old fleet.
    pub fn digest(new: &Genesis) -> Hash {
        Hash::of("refounding", &new.fleet())
    }

    /// The new genesis, once enough of the stewards of the certified ledger have approved it.
    pub fn approved(&self, old: &Genesis) -> Result<Genesis, RefoundingError> {
        let new = self.draft(old)?;
        let crypto = Crypto::new(old.fleet());
        Approval::suffice(&self.approvals, &crypto, &new.stewards, Refounding::digest(&new))?;
        Ok(new)
    }
}
