//! The way out when a third of the weight is lost for good, and nothing can be ordered again.
//!
//! No rule inside the fleet can be safe here, since the lost members can't be told from cut-off
//! ones. So the stewards found another fleet, whose genesis starts from a certified ledger of this
//! one, and from the *tail* of entries that became final after it. That genesis is computed from those
//! and the list of the lost, so whoever drafts a refounding can't slip in a member or drop a lockout.
//!
//! No certificate covers the tail. Each of its entries must be signed, and be just what the rules give
//! in that order. That it is the order which the fleet had rests on the stewards, who are shown it,
//! and on each survivor, which holds it against its own.
//!
//! What a survivor that was dark brings later is in `restoring` and `doubt`.

pub(crate) mod doubt;
pub(crate) mod restoring;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Genesis, GenesisError, Hash, Height, MemberId, MemberSet, Standing};

use crate::membership::retire;
use crate::{Approval, Certificate, CertificateError, Entry, Ledger, Refusal, Succession};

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
    /// What follows the certified ledger.
    pub tail: Vec<Entry>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RefoundingError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the ledger is not the one that was certified")]
    WrongLedger,
    #[error(
        "its entries from position {0} on are not signed, or not as the rules would judge them"
    )]
    WrongTail(u64),
    #[error("{0} is not an active member")]
    NoSuchMember(String),
    #[error("the remaining members are a supermajority, and can remove the lost ones by motion")]
    NotNeeded,
    #[error(
        "only vessels would remain, and they can't dial each other. Name all but one as lost, give \
         that one an address by motion in the new fleet, and readmit the rest"
    )]
    NoPlatform,
    #[error(transparent)]
    Roster(#[from] GenesisError),
    #[error(transparent)]
    Approvals(#[from] Refusal),
}

impl Refounding {
    /// The position at which the old order ends.
    pub fn position(&self) -> u64 {
        self.ledger.position() + self.tail.len() as u64
    }

    /// The ledger that the tail leads to, which the new fleet inherits.
    pub fn base(&self) -> Result<Ledger, RefoundingError> {
        let (crypto, mut ledger) = (Crypto::new(self.ledger.fleet()), self.ledger.clone());
        for head in self.tail.chunk_by(|one, other| one.agreed_time == other.agreed_time) {
            let first = ledger.position() + 1;
            if !ledger.bears_out(&crypto, head) {
                return Err(RefoundingError::WrongTail(first));
            }
        }
        Ok(ledger)
    }

    /// With as much of its tail as the rules bear out, which ends at any gap.
    pub fn trimmed(mut self) -> Refounding {
        if let Err(RefoundingError::WrongTail(first)) = self.base() {
            self.tail.truncate((first - 1 - self.ledger.position()) as usize);
        }
        self
    }

    /// Evidence does not hold in the new fleet, so those who have forked are given up with the lost.
    /// That is no reason to refound, and must leave a fleet that can run.
    pub fn without(
        mut self,
        forkers: &[String],
        old: &Genesis,
    ) -> Result<Refounding, RefoundingError> {
        self.draft(old)?;
        for name in forkers {
            let is_named = self.lost.contains(name);
            self.lost.push(name.clone());
            if is_named || self.draft(old).is_err() {
                self.lost.pop();
            }
        }
        Ok(self)
    }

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
        let (certified, base) = (self.ledger.roster(), self.base()?);
        let (mut roster, mut lost) = (base.roster().as_ref().clone(), MemberSet::new());
        for name in &self.lost {
            let is_active =
                |&id: &MemberId| base.roster().active(id).or(certified.active(id)).is_some();
            let id = roster.by_name(name).filter(is_active);
            let id = id.ok_or_else(|| RefoundingError::NoSuchMember(name.clone()))?;
            if roster.active(id).is_some() {
                retire(&mut roster.members[id.index()], Standing::Removed);
                lost.insert(id);
            }
        }
        // A change of roster in the tail may have left too few to certify it.
        let remaining: MemberSet = roster.all_active().map(|(id, _)| id).collect();
        if [certified, base.roster()].iter().all(|it| it.weight_of(&remaining) >= it.quorum()) {
            return Err(RefoundingError::NotNeeded);
        }
        // It could never order the motion that gives one of them an address.
        if remaining.len() > 1 && roster.all_active().all(|(_, it)| it.address.is_none()) {
            return Err(RefoundingError::NoPlatform);
        }
        // The new fleet counts its epochs from 0 again.
        roster.members.iter_mut().for_each(|member| member.former_sum_keys.clear());
        roster.validate()?;
        Ok(Genesis {
            name: old.name.clone(),
            founded: base.agreed_time(),
            members: roster.members,
            stewards: roster.stewards,
            rules: roster.rules.max(tidewatch_fleet::RULES),
            inheritance: Some(base.inheritance(&lost)),
        })
    }

    /// What a steward signs, as a statement of the old fleet.
    pub fn digest(new: &Genesis) -> Hash {
        Hash::of("refounding", &new.fleet())
    }

    /// The new genesis, once enough of the stewards of the certified ledger have approved it, and
    /// enough of any that the tail appoints.
    pub fn approved(&self, old: &Genesis) -> Result<Genesis, RefoundingError> {
        let new = self.draft(old)?;
        let crypto = Crypto::new(old.fleet());
        for stewards in [&self.ledger.roster().stewards, &new.stewards] {
            Approval::suffice(&self.approvals, &crypto, stewards, Refounding::digest(&new))?;
        }
        Ok(new)
    }
}
