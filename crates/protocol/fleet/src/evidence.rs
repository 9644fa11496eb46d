//! What convicts a member, whichever of its two keys it cheated with.
//!
//! An honest member signs one content for each purpose and height. So aggregates that hold convict
//! everyone whom they list under two. A third of the fleet forking at once then takes one proof,
//! of some 70 bytes for each of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::aggregate::{Contents, common_subject};
use crate::{
    Aggregate, ChainFork, CheckedAggregate, Crypto, Equivocation, EquivocationError, Hash,
    MemberId, MemberSet, PublicKey, Roster, codec,
};

/// Each takes a check of its own. Two are enough unless members have signed more than two contents.
const AGGREGATES_MAX: usize = 16;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Claims(Box<Equivocation>),
    /// Of one purpose and height.
    #[serde(rename = "sums")]
    Aggregates(Vec<Aggregate>),
    Chain(Box<ChainFork>),
}

impl From<Equivocation> for Evidence {
    fn from(claims: Equivocation) -> Evidence {
        Evidence::Claims(claims.into())
    }
}

impl Evidence {
    /// Room for two aggregates of a fleet of 1,000 in which all sign different contents.
    pub const BYTES_MAX: usize = 78 * 1024;

    /// Against those whom `aggregates` list under two contents, or as many of them as fit. It adds
    /// up only the aggregates that it needs, and takes no pairing.
    ///
    /// # Panics
    /// If the aggregates differ in purpose or height.
    pub fn of_aggregates(crypto: &Crypto, aggregates: &[&CheckedAggregate]) -> Option<Evidence> {
        Evidence::against(crypto, aggregates, |_| true)
    }

    /// As `of_aggregates`, with its room spent on those whom it `is_for`.
    pub fn against(
        crypto: &Crypto,
        aggregates: &[&CheckedAggregate],
        is_for: impl Fn(MemberId) -> bool,
    ) -> Option<Evidence> {
        let mut aggregates = aggregates.to_vec();
        aggregates.sort_by_key(|aggregate| aggregate.parts.len());
        let mut pairs = conflicts(aggregates.iter().map(|aggregate| &aggregate.parts[..]));
        pairs.retain(|&(id, _)| is_for(id));
        while !pairs.is_empty() {
            let mut needed: Vec<_> = pairs.iter().flat_map(|&(_, pair)| pair).collect();
            needed.sort_unstable();
            needed.dedup();
            let needed: Vec<_> = needed.into_iter().map(|at| aggregates[at]).collect();
            let add = |group: Vec<usize>| {
                crypto
                    .add_aggregates(&Vec::from_iter(group.into_iter().map(|at| needed[at])))
                    .into_inner()
            };
            let groups =
                Aggregate::agreeing(&Vec::from_iter(needed.iter().map(|aggregate| &***aggregate)));
            let totals: Vec<_> = groups.into_iter().map(add).collect();
            if totals.iter().all(|total| Contents::of(&[total]).is_within_limits())
                && totals.iter().all(|total| codec::encoded_len(total) <= Aggregate::BYTES_MAX)
                && totals.len() <= AGGREGATES_MAX
                && codec::encoded_len(&totals) < Evidence::BYTES_MAX
            {
                return Some(Evidence::Aggregates(totals));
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
            Evidence::Aggregates(aggregates) => {
                conflicts(aggregates.iter().map(|aggregate| &aggregate.parts[..]))
                    .iter()
                    .map(|&(id, _)| id)
                    .collect()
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
            Evidence::Aggregates(aggregates) => aggregates.iter().all(|aggregate| {
                aggregate.height.epoch <= roster.epoch
                    && aggregate.signers().span() <= roster.members.len()
            }),
        }
    }

    /// The Ed25519 key that `accused` had when it signed.
    pub fn key_of(&self, accused: MemberId, roster: &Roster) -> Option<PublicKey> {
        match self {
            Evidence::Claims(claims) => Some(claims.key),
            Evidence::Chain(fork) => Some(fork.key),
            Evidence::Aggregates(aggregates) => {
                roster.get(accused)?.key_in(aggregates.first()?.height.epoch)
            }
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
            Evidence::Aggregates(_) if self.accused().is_empty() => {
                Err(EquivocationError::SameContent)
            }
            Evidence::Aggregates(aggregates) => {
                let holds = aggregates.len() <= AGGREGATES_MAX
                    && common_subject(&Vec::from_iter(aggregates)).is_some()
                    && aggregates
                        .iter()
                        .all(|aggregate| crypto.check_aggregates(roster, &[aggregate]).is_some());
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
