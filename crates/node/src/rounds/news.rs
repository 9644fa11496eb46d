//! What the rest of the node learns from events that have just been taken in.

use tidewatch_fleet::{Evidence, Height, MemberId};
use tidewatch_ledger::UnverifiedProposal;

use super::Events;
use super::gossip::Admitted;
use crate::agreement::payload;

#[must_use]
pub(crate) struct News {
    /// To be appended to the log.
    pub records: Vec<Events>,
    pub(super) admitted: Admitted,
}

impl News {
    /// Where a signature of this member has turned up.
    pub fn signed_by(&self, member: MemberId) -> impl Iterator<Item = Height> {
        let sums = self.admitted.sums.iter();
        sums.filter(move |sum| sum.contents_of(member).next().is_some()).map(|sum| sum.height)
    }

    pub fn proposals(&self) -> impl Iterator<Item = &UnverifiedProposal> {
        self.admitted.bodies.iter().flat_map(|body| payload::proposals(&body.payload))
    }

    /// It holds.
    pub fn evidence(&self) -> &[Evidence] {
        &self.admitted.evidence
    }

    /// The rounds in which a member has been found to fork.
    pub fn forked(&self) -> impl Iterator<Item = Height> {
        self.admitted.forked.iter().copied()
    }
}
