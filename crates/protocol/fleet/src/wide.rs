//! Numbers that may use all 64 bits are strings in JSON. Browsers and `jq` round them otherwise,
//! and a proof that passed through either would no longer hold.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(number: &u64, to: S) -> Result<S::Ok, S::Error> {
    if to.is_human_readable() { to.collect_str(number) } else { number.serialize(to) }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    if from.is_human_readable() {
        return String::deserialize(from)?.parse().map_err(D::Error::custom);
    }
    u64::deserialize(from)
}

pub mod pair {
    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Pair(#[serde(with = "super")] u64, #[serde(with = "super")] u64);

    pub fn serialize<S: Serializer>(pair: &(u64, u64), to: S) -> Result<S::Ok, S::Error> {
        Pair(pair.0, pair.1).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<(u64, u64), D::Error> {
        Pair::deserialize(from).map(|Pair(first, second)| (first, second))
    }
}
