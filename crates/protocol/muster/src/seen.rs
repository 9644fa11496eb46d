//! What a node held when it drafted a declaration, and therefore what the declaration follows.
//!
//! A sighting that answers a roll call has the digest of its [`Seen`] among its `answers`, so the person signs it, and a
//! captured node can't change it afterwards. The count believes only what is named there by a hash. Release 0.4.0 takes
//! the digest for the seal of a roll call that it has not heard of.

use std::collections::{BTreeMap, HashSet};
use std::num::ParseIntError;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Ledger, ROLL_CALLS_NAMED_MAX};

use crate::{RollCalls, Saved};

// With these three at their limits, a note still fits one value of observed state.
const ROLL_CALLS_MAX: usize = 48;
const TAKINGS_BACK_MAX: usize = 48;
const REPLACED_MAX: usize = 48;

/// The first 64 bits of a hash. A liar would have to guess them before the thing that they name exists.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub struct Short(pub u64);

impl From<Hash> for Short {
    fn from(hash: Hash) -> Short {
        Short(u64::from_be_bytes(std::array::from_fn(|index| hash.0[index])))
    }
}

impl From<Short> for String {
    fn from(short: Short) -> String {
        format!("{:x}", short.0)
    }
}

impl TryFrom<String> for Short {
    type Error = ParseIntError;

    fn try_from(digits: String) -> Result<Short, ParseIntError> {
        u64::from_str_radix(&digits, 16).map(Short)
    }
}

/// How far the order had got. A refounding gives positions out again, so the order's hash says which order is meant.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub fleet: Short,
    pub position: u64,
    pub order: Short,
}

impl Mark {
    pub fn of(ledger: &Ledger) -> Mark {
        let (fleet, order) = (ledger.fleet().into(), ledger.order_hash().into());
        Mark { fleet, position: ledger.position(), order }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    pub mark: Mark,
    /// The [keys](crate::OpenRollCall::key) of the roll calls that a sighting answers.
    pub roll_calls: Vec<Short>,
    /// The names of the takings back of its people. Each stands for the earlier ones of its stream too, so a flood fits.
    pub takings_back: Vec<Short>,
    /// For each stream, the turn of the last sighting of its people. Only places go by these.
    pub replaces: Vec<(Short, u64)>,
}

impl Seen {
    /// For a sighting of `people`. If there is more to name than fits, it prefers what no sighting has named yet, so
    /// that signing again names the rest.
    pub fn of_sighting(
        mark: Mark,
        people: &[String],
        sightings: &[Arc<Saved>],
        roll_calls: &RollCalls,
    ) -> Seen {
        let people = HashSet::<&String>::from_iter(people);
        let is_theirs = |it: &&Arc<Saved>| it.people().iter().any(|it| people.contains(it));
        let theirs = Vec::from_iter(sightings.iter().filter(is_theirs));
        let mut times_named = BTreeMap::<Short, usize>::new();
        let mut times_replaced = BTreeMap::<(Short, u64), usize>::new();
        let mut last = BTreeMap::<Short, u64>::new();
        let mut takings_back = BTreeMap::<Short, (u64, Short)>::new();
        for sighting in theirs {
            let turn = last.entry(sighting.stream).or_default();
            *turn = sighting.turn.max(*turn);
            if sighting.takes_back() {
                let own = (sighting.turn, sighting.name);
                let latest = takings_back.entry(sighting.proven_stream()).or_insert(own);
                *latest = own.max(*latest);
            }
            let Some(seen) = sighting.seen() else { continue };
            let weight = sighting.people().iter().filter(|it| people.contains(it)).count();
            seen.replaces.iter().for_each(|it| *times_replaced.entry(*it).or_default() += weight);
            if roll_calls.is_answered_by(sighting) {
                let named = seen.roll_calls.iter().chain(&seen.takings_back);
                named.for_each(|it| *times_named.entry(*it).or_default() += weight);
            }
        }
        let takings_back = takings_back.into_values().map(|it| it.1);
        let mut keys = least_named(roll_calls.open.iter().map(|it| it.key), &times_named);
        keys.extend(roll_calls.keys_if_reopened.iter().filter(|_| !roll_calls.open.is_empty()));
        Seen {
            mark,
            roll_calls: first(ROLL_CALLS_MAX, keys),
            takings_back: first(TAKINGS_BACK_MAX, least_named(takings_back, &times_named)),
            replaces: first(REPLACED_MAX, least_named(last.into_iter(), &times_replaced)),
        }
    }

    /// What the sighting is to give as its `answers`. The seals are for readers of release 0.4.0.
    pub fn answers(&self, roll_calls: &RollCalls) -> Vec<Hash> {
        let seals = roll_calls.open.iter().map(|it| it.start.seal).take(ROLL_CALLS_NAMED_MAX - 1);
        seals.chain((!roll_calls.open.is_empty()).then(|| self.digest())).collect()
    }

    /// It opens with the position, from which a node that has restarted since the draft works out the rest again.
    pub fn digest(&self) -> Hash {
        let mut digest = Hash::of("seen", self);
        digest.0[..8].copy_from_slice(&self.mark.position.to_be_bytes());
        digest
    }

    pub fn position_in(digest: Hash) -> u64 {
        Short::from(digest).0
    }
}

fn least_named<T: Ord>(all: impl Iterator<Item = T>, times: &BTreeMap<T, usize>) -> Vec<T> {
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|it| times.get(it).copied());
    all
}

fn first<T>(count: usize, mut all: Vec<T>) -> Vec<T> {
    all.truncate(count);
    all
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Note;

    #[test]
    fn the_largest_note_fits_one_value_of_observed_state() {
        let (short, number) = (Short(u64::MAX), u64::MAX);
        let seen = Seen {
            mark: Mark { fleet: short, position: number, order: short },
            roll_calls: vec![short; ROLL_CALLS_MAX],
            takings_back: vec![short; TAKINGS_BACK_MAX],
            replaces: vec![(short, number); REPLACED_MAX],
        };
        let note = Note { start: short, turn: number, seen };
        assert!(serde_json::to_string(&note).unwrap().len() <= 4096);
    }
}
