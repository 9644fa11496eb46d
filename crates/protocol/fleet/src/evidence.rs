//! What convicts a member, whichever of its two keys it cheated with.
//!
//! An honest member signs one content for each purpose and height. So sums that hold convict
//! everyone whom they list under two. A third of the fleet forking at once then takes one proof,
//! of some 70 bytes for each of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::sum::{Contents, common_subject};
use crate::{
    ChainFork, CheckedSum, Crypto, Equivocation, EquivocationError, Hash, MemberId, MemberSet,
    PublicKey, Roster, Sum, codec,
};

/// Each takes a check of its own. Two are enough unless members have signed more than two contents.
const SUMS_MAX: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Claims(Box<Equivocation>),
    /// Of one purpose and height.
    Sums(Vec<Sum>),
    Chain(Box<ChainFork>),
}

impl From<Equivocation> for Evidence {
    fn from(claims: Equivocation) -> Evidence {
        Evidence::Claims(claims.into())
    }
}

impl Evidence {
    /// Room for two sums of a fleet of 1,000 in which all sign different contents.
    pub const BYTES_MAX: usize = 78 * 1024;

    /// Against those whom `sums` list under two contents, or as many of them as fit. It adds up
    /// only the sums that it needs, and takes no pairing.
    ///
    /// # Panics
    /// If the sums differ in purpose or height.
    pub fn of_sums(crypto: &Crypto, sums: &[&CheckedSum]) -> Option<Evidence> {
        Evidence::against(crypto, sums, |_| true)
    }

    /// As `of_sums`, with its room spent on those whom it `is_for`.
    pub fn against(
        crypto: &Crypto,
        sums: &[&CheckedSum],
        is_for: impl Fn(MemberId) -> bool,
    ) -> Option<Evidence> {
        let mut sums = sums.to_vec();
        sums.sort_by_key(|sum| sum.parts.len());
        let mut pairs = conflicts(sums.iter().map(|sum| &sum.parts[..]));
        pairs.retain(|&(id, _)| is_for(id));
        while !pairs.is_empty() {
            let mut needed: Vec<_> = pairs.iter().flat_map(|&(_, pair)| pair).collect();
            needed.sort_unstable();
            needed.dedup();
            let needed: Vec<_> = needed.into_iter().map(|at| sums[at]).collect();
            let add = |group: Vec<usize>| {
                crypto
                    .add_sums(&Vec::from_iter(group.into_iter().map(|at| needed[at])))
                    .into_inner()
            };
            let groups = Sum::agreeing(&Vec::from_iter(needed.iter().map(|sum| &***sum)));
            let totals: Vec<_> = groups.into_iter().map(add).collect();
            if totals.iter().all(|total| Contents::of(&[total]).is_within_limits())
                && totals.iter().all(|total| codec::encoded_len(total) <= Sum::BYTES_MAX)
                && totals.len() <= SUMS_MAX
                && codec::encoded_len(&totals) < Evidence::BYTES_MAX
            {
                return Some(Evidence::Sums(totals));
            }
            pairs.truncate(pairs.len() / 2);
        }
        None
    }

    /// Whom it would convict, if it held.
    pub fn accused(&self) -> MemberSet {
        match self {
            Evidence::Claims(claims) => MemberSet::from_iter([claims.member()]),
            Evidence::Chain(fork) => MemberSet::from_iter([fork.member()]),
            Evidence::Sums(sums) => {
                conflicts(sums.iter().map(|sum| &sum.parts[..])).iter().map(|&(id, _)| id).collect()
            }
        }
    }

    /// Whether `roster` is recent enough to check it with. Then so is every later one.
    pub fn is_known_to(&self, roster: &Roster) -> bool {
        match self {
            Evidence::Claims(claims) => {
                roster.get(claims.member()).is_some_and(|member| member.has_held(&claims.key))
            }
            Evidence::Chain(fork) => {
                roster.get(fork.member()).is_some_and(|member| member.has_held(&fork.key))
            }
            Evidence::Sums(sums) => sums.iter().all(|sum| {
                sum.height.epoch <= roster.epoch && sum.signers().span() <= roster.members.len()
            }),
        }
    }

    /// The Ed25519 key that `accused` had when it signed.
    pub fn key_of(&self, accused: MemberId, roster: &Roster) -> Option<PublicKey> {
        match self {
            Evidence::Claims(claims) => Some(claims.key),
            Evidence::Chain(fork) => Some(fork.key),
            Evidence::Sums(sums) => roster.get(accused)?.key_in(sums.first()?.height.epoch),
        }
    }

    /// Checks that each of the accused equivocated.
    pub fn verify(&self, crypto: &Crypto, roster: &Roster) -> Result<(), EquivocationError> {
        if !self.is_known_to(roster) {
            return Err(EquivocationError::UnknownKey);
        }
        match self {
            Evidence::Claims(claims) => claims.verify(crypto),
            Evidence::Chain(fork) => fork.verify(crypto),
            Evidence::Sums(_) if self.accused().is_empty() => Err(EquivocationError::SameContent),
            Evidence::Sums(sums) => {
                let holds = sums.len() <= SUMS_MAX
                    && common_subject(&Vec::from_iter(sums)).is_some()
                    && sums.iter().all(|sum| crypto.check_sums(roster, &[sum]).is_some());
                holds.then_some(()).ok_or(EquivocationError::BadSignature)
            }
        }
    }
}

/// Each member that is listed under two contents, with the first two lists that show it.
fn conflicts<'a>(
    lists: impl IntoIterator<Item = &'a [(Hash, MemberSet)]>,
) -> Vec<(MemberId, [usize; 2])> {
    let (mut firsts, mut conflicts) = (BTreeMap::new(), BTreeMap::new());
    for (at, parts) in lists.into_iter().enumerate() {
        for (content, signers) in parts {
            for id in signers.iter() {
                let &mut (first_at, first) = firsts.entry(id).or_insert((at, content));
                if first != content {
                    conflicts.entry(id).or_insert([first_at, at]);
                }
            }
        }
    }
    conflicts.into_iter().collect()
}
