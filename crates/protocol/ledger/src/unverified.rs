//! A proposal as it arrives, when anyone may have made it up.
//!
//! An event's signature says who carried its payload, and nothing of who wrote it. So what comes
//! from a peer has a type that gives up its contents only to [`UnverifiedProposal::verify`]. Its
//! date or its decision can then move nothing, not even to have something dropped.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, Crypto, Evidence, Roster, SignedClaim, Timestamp};

use crate::edition::Edition;
use crate::{Decision, Origin, Proposal};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnverifiedProposal(Arc<Proposal>);

impl UnverifiedProposal {
    /// The proposal, if it is well formed and signed by an active member.
    pub fn verify(&self, crypto: &Crypto, roster: &Roster) -> Option<&Arc<Proposal>> {
        roster.active(self.0.author())?;
        self.verify_in(crypto, roster)
    }

    /// As `verify`, but a former member's holds too, so that the order can refuse it.
    pub(crate) fn verify_in(&self, crypto: &Crypto, roster: &Roster) -> Option<&Arc<Proposal>> {
        let author = roster.get(self.0.author())?;
        (self.is_known_to(roster) && self.0.is_by(crypto, author.key)).then_some(&self.0)
    }

    /// Whether every program that has this roster's rules can decode it.
    pub fn is_known_to(&self, roster: &Roster) -> bool {
        self.0.decision().is_known_to(Edition::of(roster))
    }

    /// Where to look for a copy that was verified. It is no evidence against that copy.
    pub fn claimed_origin(&self) -> Origin {
        self.0.origin()
    }

    pub fn is(&self, verified: &Proposal) -> bool {
        *self.0 == *verified
    }

    /// To be compared with another claim at its origin. Evidence is verified in its own right.
    pub fn signed_claim(&self) -> SignedClaim {
        self.0.signed_claim()
    }

    /// Those in its evidence, if it has any. They can take far more to hold than to send.
    pub fn claimed_aggregates(&self) -> impl Iterator<Item = &Aggregate> {
        let evidence = match self.0.decision() {
            Decision::Expel(evidence) => evidence.as_slice(),
            _ => &[],
        };
        evidence.iter().flat_map(|evidence| match evidence {
            Evidence::Aggregates(aggregates) => aggregates.as_slice(),
            _ => &[],
        })
    }

    pub fn is_bulky(&self) -> bool {
        self.0.is_bulky()
    }

    pub fn is_outsize(&self) -> bool {
        self.0.is_outsize()
    }

    /// Whether it is worth checking, whatever else its author has sent.
    pub fn may_act_while_pending(&self) -> bool {
        self.0.decision().acts_while_pending()
    }

    /// Whether a proposal block may order it: if it holds at all, it can't change the roster.
    pub fn fits_a_proposal_block(&self) -> bool {
        self.0.decision().is_crew_work()
    }

    /// Whether a winner that is `dated` so could grant it, though it is too late for that at `time`.
    pub fn may_expire_between(&self, dated: Timestamp, time: Timestamp) -> bool {
        self.0.last_to_grant(dated).is_some_and(|last| last < time)
    }

    /// A forger's do no harm: they only ask what the voters' clocks said.
    pub(crate) fn deadlines(&self, time: Timestamp) -> impl Iterator<Item = Timestamp> + use<> {
        self.0.deadlines(time)
    }
}

impl From<Arc<Proposal>> for UnverifiedProposal {
    fn from(proposal: Arc<Proposal>) -> UnverifiedProposal {
        UnverifiedProposal(proposal)
    }
}

impl From<&Proposal> for UnverifiedProposal {
    fn from(proposal: &Proposal) -> UnverifiedProposal {
        UnverifiedProposal(Arc::new(proposal.clone()))
    }
}
