//! One half of what could be a fork, whichever key it was signed with.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, Claim, Height, MemberSet, Purpose, SignedClaim};

/// Signatures, without what they are on. They may not hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EvidenceItem {
    /// Of round blocks, or of attestations.
    Aggregate(Aggregate),
    /// Of a list, a proposal block or a candidate block.
    Header(SignedClaim),
}

impl From<Aggregate> for EvidenceItem {
    fn from(aggregate: Aggregate) -> EvidenceItem {
        EvidenceItem::Aggregate(aggregate)
    }
}

impl From<SignedClaim> for EvidenceItem {
    fn from(header: SignedClaim) -> EvidenceItem {
        EvidenceItem::Header(header)
    }
}

impl EvidenceItem {
    pub fn height(&self) -> Height {
        match self {
            EvidenceItem::Aggregate(aggregate) => aggregate.height,
            EvidenceItem::Header(header) => height_of(&header.claim),
        }
    }

    pub fn purpose(&self) -> Purpose {
        match self {
            EvidenceItem::Aggregate(aggregate) => aggregate.purpose,
            EvidenceItem::Header(header) => header.claim.purpose,
        }
    }

    pub fn signers(&self) -> MemberSet {
        match self {
            EvidenceItem::Aggregate(aggregate) => aggregate.signers(),
            EvidenceItem::Header(header) => MemberSet::from_iter([header.claim.author]),
        }
    }

    pub(crate) fn signers_of(all: &[EvidenceItem]) -> MemberSet {
        all.iter().fold(MemberSet::new(), |all, it| all.union(&it.signers()))
    }

    /// Whether it has the same height and purpose.
    pub(crate) fn is_like(&self, other: &EvidenceItem) -> bool {
        (self.height(), self.purpose()) == (other.height(), other.purpose())
    }

    /// Those whom the two would convict together, if both held.
    pub fn rivals(&self, other: &EvidenceItem) -> MemberSet {
        match (self, other) {
            (EvidenceItem::Aggregate(one), EvidenceItem::Aggregate(other)) => one.rivals(other),
            (EvidenceItem::Header(one), EvidenceItem::Header(other))
                if one.claim != other.claim
                    && one.claim == (Claim { content: one.claim.content, ..other.claim }) =>
            {
                self.signers()
            }
            _ => MemberSet::new(),
        }
    }

    pub(crate) fn split(
        all: impl IntoIterator<Item = EvidenceItem>,
    ) -> (Vec<Aggregate>, Vec<SignedClaim>) {
        let (mut aggregates, mut headers) = (Vec::new(), Vec::new());
        for evidence_item in all {
            match evidence_item {
                EvidenceItem::Aggregate(aggregate) => aggregates.push(aggregate),
                EvidenceItem::Header(header) => headers.push(header),
            }
        }
        (aggregates, headers)
    }

    pub(crate) fn all(all: impl IntoIterator<Item = impl Into<EvidenceItem>>) -> Vec<EvidenceItem> {
        all.into_iter().map(Into::into).collect()
    }
}

pub(super) fn height_of(&Claim { place: (epoch, round), .. }: &Claim) -> Height {
    Height { epoch, round }
}
