//! What the rest of the node learns from events that have just been taken in.

use tidewatch_fleet::{Evidence, Height, MemberId};
use tidewatch_ledger::UnverifiedProposal;
use tidewatch_order::Lane;

use super::Events;
use super::gossip::Admitted;

#[must_use]
pub(crate) struct News {
    /// To be appended to the log.
    pub records: Vec<Events>,
    pub(super) admitted: Admitted,
}

impl News {
    /// Where a signature of this member has turned up.
    pub fn signed_by(&self, member: MemberId) -> impl Iterator<Item = (Lane, Height)> {
        let aggregates = self
            .admitted
            .aggregates
            .iter()
            .filter(move |it| it.contents_of(member).next().is_some());
        let claims = self.admitted.headers.iter().map(|header| header.claim);
        let others = claims.filter(move |claim| claim.author == member).filter_map(|claim| {
            let (epoch, round) = claim.place;
            Some((Lane::of_claim(claim.purpose, round)?, Height { epoch, round }))
        });
        aggregates.map(|aggregate| (Lane::RoundBlock, aggregate.height)).chain(others)
    }

    /// Each with the author of the event that carries it.
    pub fn proposals(&self) -> impl Iterator<Item = (MemberId, &UnverifiedProposal)> {
        let lists = self.admitted.lists.iter().map(|list| (list.author, &list.load));
        let loads =
            lists.chain(self.admitted.payload_blocks.iter().map(|it| (it.slot.author, &it.load)));
        loads.flat_map(|(carrier, load)| load.proposals.iter().map(move |it| (carrier, it)))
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
