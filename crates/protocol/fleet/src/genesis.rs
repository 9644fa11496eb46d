//! The founding roster, whose hash names the fleet, and the rules that every roster keeps.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};

use crate::{
    Hash, MEMBERS_MAX, Member, PublicKey, Roster, Rules, Standing, Stewards, Timestamp,
    without_zone,
};

const NAME_BYTES_MAX: usize = 32;

/// What a fleet is founded on, and all that an outsider needs to check its proofs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub name: String,
    pub founded: Timestamp,
    pub members: Vec<Member>,
    pub stewards: Stewards,
    pub rules: Rules,
    /// What its ledger starts with: a register, or all that a refounded fleet takes over.
    #[serde(default)]
    pub inheritance: Option<Inheritance>,
}

/// Bytes that only the ledger can read.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inheritance(#[serde(with = "hex")] pub Vec<u8>);

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("a fleet needs some voting weight, and at most {MEMBERS_MAX} members")]
    Size,
    #[error(
        "{0:?} can't be a name: use 1 to {NAME_BYTES_MAX} of a-z, 0-9, - and _, and not \"fleet\""
    )]
    BadName(String),
    #[error("{0} has the name or the key of another member")]
    Duplicate(String),
    #[error("{0} has weight but is not active")]
    InactiveVoter(String),
    #[error("anyone could sign for key {0}; make a new one")]
    WeakKey(PublicKey),
    #[error("key {0} begins like an earlier one of its member; make a new one")]
    AlikeKey(PublicKey),
    #[error("the keys of {0} do not prove that one holder has them both; get its card again")]
    NotPossessed(String),
    #[error("the stewards' keys must differ, and between one and all of them must be needed")]
    Stewards,
}

impl Genesis {
    /// The fleet's identity, which every signature covers.
    pub fn fleet(&self) -> Hash {
        Hash::of("genesis", self)
    }

    /// It takes over a millisecond for each member, so it is asked when the file is made and when a
    /// node joins, and not at each start. The ledger checks the keys that come later.
    pub fn check_possession(&self) -> Result<(), GenesisError> {
        // A founder with a former key could sign with it in epoch 0, and has no proof for it.
        let is_proven = |it: &Member| it.former_sum_keys.is_empty() && it.keys().are_possessed();
        let unproven = self.members.iter().find(|member| !is_proven(member));
        unproven.map_or(Ok(()), |member| Err(GenesisError::NotPossessed(member.name.clone())))
    }

    pub fn roster(&self) -> Roster {
        let Genesis { members, stewards, rules, .. } = self;
        let as_hashed =
            |it: &Member| Member { address: it.address.map(without_zone), ..it.clone() };
        let members = members.iter().map(as_hashed).collect();
        Roster { epoch: 0, members, stewards: stewards.clone(), rules: *rules }
    }
}

impl Roster {
    /// What must hold of the founding roster, and of every later one.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if self.members.len() > MEMBERS_MAX || self.total_weight() == 0 {
            return Err(GenesisError::Size);
        }
        let (mut names, mut keys) = (HashSet::new(), HashSet::new());
        for member in &self.members {
            if !is_valid_name(&member.name) {
                return Err(GenesisError::BadName(member.name.clone()));
            }
            let keys_are_new =
                member.former_keys.iter().chain([&member.key]).all(|key| keys.insert(key));
            if !names.insert(&member.name) || !keys_are_new {
                return Err(GenesisError::Duplicate(member.name.clone()));
            }
            if member.former_keys.iter().any(|former| former.prefix() == member.key.prefix()) {
                return Err(GenesisError::AlikeKey(member.key));
            }
            if member.standing != Standing::Active && member.weight > 0 {
                return Err(GenesisError::InactiveVoter(member.name.clone()));
            }
        }
        let mut in_use = self.members.iter().map(|member| &member.key).chain(&self.stewards.keys);
        if let Some(weak) = in_use.find(|key| key.is_weak()) {
            return Err(GenesisError::WeakKey(*weak));
        }
        let stewards = self.stewards.keys.iter().collect::<HashSet<_>>().len();
        if stewards < self.stewards.keys.len()
            || !(1..=stewards).contains(&self.stewards.needed.into())
        {
            return Err(GenesisError::Stewards);
        }
        Ok(())
    }
}

/// A name is also the prefix of its member's observed keys, beside the shared `fleet/`.
fn is_valid_name(name: &str) -> bool {
    let allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || "-_".contains(c);
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.chars().all(allowed) && name != "fleet"
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trial;

    #[test]
    fn genesis_keeps_its_identity_through_json() {
        let genesis = trial::genesis(&[1, 2, 3]);
        let read: Genesis =
            serde_json::from_str(&serde_json::to_string(&genesis).unwrap()).unwrap();
        assert_eq!(read.fleet(), genesis.fleet());
    }

    #[test]
    fn every_spelling_of_a_point_of_small_order_is_a_weak_key() {
        let points = curve25519_dalek::constants::EIGHT_TORSION.map(|it| it.compress().0);
        // Only 0 and 1 have a second spelling, with the field's prime added.
        let unreduced =
            [0xed, 0xee].map(|low| std::array::from_fn(|at| if at == 0 { low } else { 0xff }));
        for mut key in points.into_iter().chain(unreduced) {
            for sign in [0, 0x80] {
                key[31] = key[31] & 0x7f | sign;
                assert!(PublicKey(key).is_weak(), "{key:?}");
            }
        }
    }

    #[test]
    fn one_key_can_not_vote_twice() {
        let mut roster = trial::genesis(&[1, 1]).roster();
        assert_eq!(roster.validate(), Ok(()));
        roster.members[1].key = roster.members[0].key;
        assert_eq!(roster.validate(), Err(GenesisError::Duplicate("p002".into())));
    }

    /// The old key could otherwise sign in the new one's streams, and replace what that has saved.
    #[test]
    fn a_new_key_may_not_begin_like_an_old_one() {
        let mut roster = trial::genesis(&[1, 1]).roster();
        let (key, mut former) = (roster.members[1].key, trial::member(2, 1).key);
        roster.members[1].former_keys = vec![former];
        assert_eq!(roster.validate(), Ok(()));
        former.0[..2].copy_from_slice(&key.0[..2]);
        roster.members[1].former_keys = vec![former];
        assert_eq!(roster.validate(), Err(GenesisError::AlikeKey(key)));
    }

    #[test]
    fn a_founder_must_possess_every_key_that_it_could_sign_with() {
        let (sound, borrowed) = (trial::genesis(&[1; 2]), trial::member(5, 1).sum_key);
        assert_eq!(sound.check_possession(), Ok(()));
        let (mut present, mut former) = (sound.clone(), sound);
        present.members[1].sum_key = borrowed;
        former.members[1].former_sum_keys.push((9, borrowed));
        for genesis in [present, former] {
            assert_eq!(genesis.check_possession(), Err(GenesisError::NotPossessed("p002".into())));
        }
    }

    #[test]
    fn a_key_that_anyone_can_sign_for_is_refused() {
        let mut roster = trial::genesis(&[1; 4]).roster();
        assert_eq!(roster.validate(), Ok(()));
        let of_order_four = PublicKey([0; 32]);
        roster.members[2].key = of_order_four;
        assert_eq!(roster.validate(), Err(GenesisError::WeakKey(of_order_four)));
    }
}
