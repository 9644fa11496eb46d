//! A proposal as it arrives, when anyone may have made it up.
//!
//! An event's signature says who carried its payload, and nothing of who wrote it. So what comes
//! from a peer has a type that gives up its contents only to [`UnverifiedProposal::verify`]. Its
//! date or its decision can then move nothing, not even to have something dropped.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Evidence, Roster, SignedClaim, Sum, Timestamp};

use crate::ledger::{CLOCK_ERROR_MAX, LEAD_MAX};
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
        self.0.is_by(crypto, author.key).then_some(&self.0)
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
    pub fn claimed_sums(&self) -> impl Iterator<Item = &Sum> {
        let evidence = match self.0.decision() {
            Decision::Expel(evidence) => evidence.as_slice(),
            _ => &[],
        };
        evidence.iter().flat_map(|evidence| match evidence {
            Evidence::Sums(sums) => sums.as_slice(),
            _ => &[],
        })
    }

    pub fn is_bulky(&self) -> bool {
        self.0.is_bulky()
    }

    pub fn is_outsize(&self) -> bool {
        self.0.is_outsize()
    }

    /// Whether a bid may order it: if it holds at all, it can't change the roster.
    pub fn fits_a_bid(&self) -> bool {
        self.0.decision().is_crew_work()
    }

    /// By when a winner of this `time` must be elected for that time to judge it fairly.
    pub fn deadline(&self, time: Timestamp) -> Option<Timestamp> {
        // If the voters' clocks have reached its date, that is true, and `time` is from before a stall.
        let made = Some(self.0.made()).filter(|&made| made > time.after(LEAD_MAX));
        let second_before = made.map(|it| Timestamp(it.0 - it.0 % 1000 - 1000));
        second_before.into_iter().chain(self.deadline_to_expire(time)).min()
    }

    fn deadline_to_expire(&self, time: Timestamp) -> Option<Timestamp> {
        let last = self.0.expires_at().filter(|&last| time <= last)?;
        // Nor may it be refused as dated ahead of a time that has long passed.
        let last = self.0.earliest().filter(|&first| time < first).map_or(last, |it| it.min(last));
        // Events are timed in whole seconds, so deadlines within one can share a count.
        let last = Timestamp(last.0 - last.0 % 1000);
        // Or a liar's short expiries would have every election counted twice.
        Some(last.max(time.after(LEAD_MAX)))
    }

    /// Whether a winner should leave it for a later one to order. A winner's `time` is that of its
    /// parents, so after a stall it is from before the stall. If the winner `missed` its deadline, that time
    /// could pass a stale clear for fresh. If its own `clock` is well past that time, it could date a
    /// decision before its proposal; a false clock only delays what it need not have carried at all.
    /// A date that is well past that clock too shows nothing, and would be left by every winner of a slow round.
    pub fn awaits_later_time(
        &self,
        time: Timestamp,
        clock: Timestamp,
        missed: Option<Timestamp>,
    ) -> bool {
        let made = self.0.made();
        let is_misdated = !self.0.decision().goes_stale() && made > clock.after(CLOCK_ERROR_MAX);
        self.deadline(time).is_some_and(|ours| Some(ours) <= missed)
            || made.min(clock) > time.after(LEAD_MAX) && !is_misdated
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
