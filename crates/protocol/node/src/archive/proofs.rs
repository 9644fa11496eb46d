//! Putting together the files that `tidewatch proof verify` takes.

use tidewatch_fleet::{Epoch, Evidence, Hash, Member, MemberSet};
use tidewatch_ledger::merkle::{Inclusion, Subtree};
use tidewatch_ledger::{
    Decision, EquivocationProof, Expulsion, FinalityProof, Proof, Refusal, Succession,
};

use super::{Archive, Missing};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Unproven {
    #[error("no decision with that id is in the order")]
    NotOrdered,
    #[error("the decision was refused: {0}")]
    Refused(Refusal),
    #[error("the decision is final, and the next certified checkpoint will prove it")]
    Uncertified,
    #[error(transparent)]
    Missing(#[from] Missing),
}

impl Archive {
    pub fn prove_final(&mut self, id: &Hash) -> Result<Proof, Unproven> {
        let entry = self.find(id)?.ok_or(Unproven::NotOrdered)?;
        if let Some(refusal) = entry.refusal {
            return Err(Unproven::Refused(refusal));
        }
        let (position, size) = (entry.position, self.certified_position());
        let certificate = self.certificate.clone().filter(|_| position <= size);
        let certificate = certificate.ok_or(Unproven::Uncertified)?;
        let inclusion = Inclusion::gather(position, size, |at| self.hash_of(at).ok_or(at));
        let inclusion = inclusion.map_err(|lost| self.want_hash(lost))?;
        let successions = self.successions(certificate.checkpoint.height.epoch)?;
        let (fleet, id) = (self.crypto.fleet(), *id);
        let proof = FinalityProof { fleet, id, entry, inclusion, certificate, successions };
        Ok(Proof::Finality(Box::new(proof)))
    }

    /// There is a proof for each member that it expelled.
    pub fn prove_expulsion(
        &mut self,
        Expulsion { members, decision, index }: &Expulsion,
    ) -> Result<Vec<EquivocationProof>, Missing> {
        let entry = self.find(decision)?.ok_or(Missing)?;
        let Decision::Expel(evidence) = entry.proposal.decision() else { return Err(Missing) };
        self.prove_equivocation(members, evidence.get(*index).ok_or(Missing)?)
    }

    /// For evidence that holds, whose keys some roster therefore names.
    pub fn prove_equivocation(
        &self,
        members: &MemberSet,
        evidence: &Evidence,
    ) -> Result<Vec<EquivocationProof>, Missing> {
        let (mut roster, mut successions) = (self.founders.clone(), Vec::new());
        while !evidence.is_known_to(&roster) {
            let succession = self.succession(roster.epoch).ok_or(Missing)?.clone();
            roster = succession.successor(&roster).ok_or(Missing)?;
            successions.push(succession);
        }
        let prove = |member: &Member| EquivocationProof {
            fleet: self.crypto.fleet(),
            member: member.name.clone(),
            evidence: evidence.clone(),
            successions: successions.clone(),
        };
        Ok(members.iter().filter_map(|id| roster.get(id)).map(prove).collect())
    }

    /// The chain from genesis to the roster of `epoch`.
    pub fn successions(&self, epoch: Epoch) -> Result<Vec<Succession>, Missing> {
        self.successions.get(..epoch as usize).map(<[_]>::to_vec).ok_or(Missing)
    }

    /// Any entry under a subtree comes with the hashes that add up to it.
    fn want_hash(&mut self, subtree: Subtree) -> Missing {
        let first = *subtree.positions().start();
        self.want(first..first + 1);
        Missing
    }
}
