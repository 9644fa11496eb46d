//! Who the members are in one epoch, and how much of their weight is enough.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Deserializer, Serialize};

use crate::{BlsKey, Epoch, MemberSet, Possession, PublicKey, PublicKeys};

/// Room for a fleet of 1,000 to turn over several times. It bounds every decoded set of members.
pub const MEMBERS_MAX: usize = 4096;

pub type Weight = u64;

/// A version of the ledger's rules, and of the form of all that is signed.
pub type Rules = u16;

/// The newest that this code judges by, and those that a new fleet is founded on.
pub const RULES_NEWEST: Rules = 9;
/// Under older rules, a member may run release 0.3.0. That release hangs up once it learns of these rules, and until
/// then it is not live and is sent no telemetry.
pub const RULES_WITHOUT_0_3_0: Rules = 8;
/// The oldest that it judges by. A refounded fleet has at least these, so they enter its id.
pub const RULES: Rules = 6;
/// The oldest whose genesis files, entries, proofs and last ledger it still reads.
pub const RULES_OLDEST: Rules = 5;

/// A member's place in the roster. It is for life, and never reused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u16);

impl MemberId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "#{}", self.0)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    #[default]
    Active,
    Removed,
    /// Proven to have equivocated.
    Expelled,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub key: PublicKey,
    pub sum_key: BlsKey,
    pub possession: Possession,
    /// Zero unless the member is active.
    pub weight: u32,
    /// A vessel has none: it only dials out.
    #[serde(default, deserialize_with = "read_address")]
    pub address: Option<SocketAddr>,
    #[serde(default)]
    pub standing: Standing,
    /// What it had written with these is still its own, but they can no longer convict it.
    #[serde(default)]
    pub former_keys: Vec<PublicKey>,
    /// Each with its last epoch, so that an aggregate can be checked long after it was signed.
    #[serde(default)]
    pub former_sum_keys: Vec<(Epoch, BlsKey)>,
}

/// An IPv6 address as every node has it. A zone means something on one machine only, and the binary
/// form drops it. So no hash covers it, and a roster that kept it would differ from its own copy.
pub fn without_zone(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port())
}

/// For an address in anything that is hashed, since text can hold a zone.
pub fn read_address<'de, D: Deserializer<'de>>(from: D) -> Result<Option<SocketAddr>, D::Error> {
    Ok(Option::deserialize(from)?.map(without_zone))
}

impl Member {
    /// As it joins: active, and under its first key.
    pub fn new(name: String, keys: PublicKeys, weight: u32, address: Option<SocketAddr>) -> Member {
        let (PublicKeys { key, sum_key, possession }, standing) = (keys, Standing::Active);
        let (former_keys, former_sum_keys) = Default::default();
        let address = address.map(without_zone);
        Member {
            name,
            key,
            sum_key,
            possession,
            weight,
            address,
            standing,
            former_keys,
            former_sum_keys,
        }
    }

    pub fn keys(&self) -> PublicKeys {
        PublicKeys { key: self.key, sum_key: self.sum_key, possession: self.possession }
    }

    /// Replaces the keys that it has in `epoch`, for the epochs after it.
    pub fn rekey(&mut self, keys: PublicKeys, epoch: Epoch) {
        self.former_keys.push(self.key);
        self.former_sum_keys.push((epoch, self.sum_key));
        PublicKeys { key: self.key, sum_key: self.sum_key, possession: self.possession } = keys;
    }

    pub fn sum_key_in(&self, epoch: Epoch) -> &BlsKey {
        let former = self.former_sum_keys.iter().find(|&&(last, _)| epoch <= last);
        former.map_or(&self.sum_key, |(_, key)| key)
    }

    /// The Ed25519 key that went with `sum_key_in(epoch)`.
    pub fn key_in(&self, epoch: Epoch) -> Option<PublicKey> {
        let replaced_since =
            self.former_sum_keys.iter().filter(|&&(last, _)| epoch <= last).count();
        self.former_keys.iter().chain([&self.key]).nth_back(replaced_since).copied()
    }

    pub fn has_held(&self, key: &PublicKey) -> bool {
        self.key == *key || self.former_keys.contains(key)
    }

    /// How many of its keys may sign no more. Readmission replaces one that already may not.
    pub fn retired_keys(&self) -> usize {
        self.former_keys.len() + usize::from(self.standing != Standing::Active)
    }
}

/// The offline keys that approve changes of membership. They have no part in ordering.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stewards {
    pub keys: Vec<PublicKey>,
    pub needed: u8,
}

/// The members of one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub epoch: Epoch,
    pub members: Vec<Member>,
    pub stewards: Stewards,
    /// Those that this epoch is judged by.
    pub rules: Rules,
}

impl Roster {
    pub fn get(&self, id: MemberId) -> Option<&Member> {
        self.members.get(id.index())
    }

    pub fn iter(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.members.iter().zip(0..).map(|(member, id)| (MemberId(id), member))
    }

    pub fn active(&self, id: MemberId) -> Option<&Member> {
        self.get(id).filter(|member| member.standing == Standing::Active)
    }

    pub fn all_active(&self) -> impl Iterator<Item = (MemberId, &Member)> {
        self.iter().filter(|(_, member)| member.standing == Standing::Active)
    }

    pub fn by_key(&self, key: &PublicKey) -> Option<MemberId> {
        self.iter().find(|(_, member)| member.key == *key).map(|(id, _)| id)
    }

    pub fn by_name(&self, name: &str) -> Option<MemberId> {
        self.iter().find(|(_, member)| member.name == name).map(|(id, _)| id)
    }

    pub fn voters(&self) -> MemberSet {
        self.iter().filter(|(_, member)| member.weight > 0).map(|(id, _)| id).collect()
    }

    pub fn weight(&self, id: MemberId) -> Weight {
        self.get(id).map_or(0, |member| member.weight.into())
    }

    pub fn weight_of(&self, members: &MemberSet) -> Weight {
        members.iter().map(|id| self.weight(id)).sum()
    }

    pub fn total_weight(&self) -> Weight {
        self.members.iter().map(|member| Weight::from(member.weight)).sum()
    }

    /// More than two thirds of all weight, so that any two quorums share an honest member.
    pub fn quorum(&self) -> Weight {
        self.total_weight() * 2 / 3 + 1
    }

    /// More than a third of all weight, so that an honest member is among them.
    pub fn honest_minimum(&self) -> Weight {
        self.total_weight() / 3 + 1
    }
}

#[cfg(test)]
mod tests {
    use crate::trial;

    #[test]
    fn a_quorum_is_strictly_more_than_two_thirds() {
        let quorum = |members| trial::genesis(&vec![1; members]).roster().quorum();
        assert_eq!([3, 4, 100, 480].map(quorum), [3, 3, 67, 321]);
    }
}
