//! A fleet with well-known keys, for tests and simulations only.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Mutex;

use crate::{Genesis, Hash, Member, SecretKey, Stewards, Timestamp};

pub fn member_key(index: usize) -> SecretKey {
    // A BLS public key takes half a millisecond to derive, and clones share it.
    static KEYS: Mutex<BTreeMap<usize, SecretKey>> = Mutex::new(BTreeMap::new());
    let derive = || SecretKey::from_seed(Hash::of("trial member", &index).0);
    KEYS.lock().expect("no holder of this lock panics").entry(index).or_insert_with(derive).clone()
}

pub fn steward_key(index: usize) -> SecretKey {
    SecretKey::from_seed(Hash::of("trial steward", &index).0)
}

pub fn member(index: usize, weight: u32) -> Member {
    let address = SocketAddr::from(([127, 1, (index / 250) as u8, (index % 250) as u8 + 1], 7400));
    Member::new(format!("p{:03}", index + 1), member_key(index).publics(), weight, Some(address))
}

/// One member for each weight, and three stewards of whom any two approve.
pub fn genesis(weights: &[u32]) -> Genesis {
    Genesis {
        name: "trial".into(),
        founded: Timestamp(1_800_000_000_000),
        members: weights.iter().enumerate().map(|(index, &weight)| member(index, weight)).collect(),
        stewards: Stewards {
            keys: (0..3).map(|index| steward_key(index).public()).collect(),
            needed: 2,
        },
        rules: crate::RULES_NEWEST,
        inheritance: None,
    }
}
