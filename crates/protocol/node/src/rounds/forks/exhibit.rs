//! One half of what could be a fork, whichever key it was signed with.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Claim, Height, MemberSet, Purpose, SignedClaim, Sum};

/// Signatures, without what they are on. They may not hold.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Exhibit {
    /// Of beats, or of attestations.
    Sum(Sum),
    /// Of a list, a bid or a candidacy.
    Header(SignedClaim),
}

impl From<Sum> for Exhibit {
    fn from(sum: Sum) -> Exhibit {
        Exhibit::Sum(sum)
    }
}

impl From<SignedClaim> for Exhibit {
    fn from(header: SignedClaim) -> Exhibit {
        Exhibit::Header(header)
    }
}

impl Exhibit {
    pub fn height(&self) -> Height {
        match self {
            Exhibit::Sum(sum) => sum.height,
            Exhibit::Header(header) => height_of(&header.claim),
        }
    }

    pub fn purpose(&self) -> Purpose {
        match self {
            Exhibit::Sum(sum) => sum.purpose,
            Exhibit::Header(header) => header.claim.purpose,
        }
    }

    pub fn signers(&self) -> MemberSet {
        match self {
            Exhibit::Sum(sum) => sum.signers(),
            Exhibit::Header(header) => MemberSet::from_iter([header.claim.author]),
        }
    }

    pub(crate) fn signers_of(all: &[Exhibit]) -> MemberSet {
        all.iter().fold(MemberSet::new(), |all, it| all.union(&it.signers()))
    }

    /// Whether it has the same height and purpose.
    pub(crate) fn is_like(&self, other: &Exhibit) -> bool {
        (self.height(), self.purpose()) == (other.height(), other.purpose())
    }

    /// Those whom the two would convict together, if both held.
    pub fn rivals(&self, other: &Exhibit) -> MemberSet {
        match (self, other) {
            (Exhibit::Sum(one), Exhibit::Sum(other)) => one.rivals(other),
            (Exhibit::Header(one), Exhibit::Header(other))
                if one.claim != other.claim
                    && one.claim == (Claim { content: one.claim.content, ..other.claim }) =>
            {
                self.signers()
            }
            _ => MemberSet::new(),
        }
    }

    pub(crate) fn split(all: impl IntoIterator<Item = Exhibit>) -> (Vec<Sum>, Vec<SignedClaim>) {
        let (mut sums, mut headers) = (Vec::new(), Vec::new());
        for exhibit in all {
            match exhibit {
                Exhibit::Sum(sum) => sums.push(sum),
                Exhibit::Header(header) => headers.push(header),
            }
        }
        (sums, headers)
    }

    pub(crate) fn all(all: impl IntoIterator<Item = impl Into<Exhibit>>) -> Vec<Exhibit> {
        all.into_iter().map(Into::into).collect()
    }
}

pub(super) fn height_of(&Claim { place: (epoch, round), .. }: &Claim) -> Height {
    Height { epoch, round }
}
