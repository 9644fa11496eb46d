//! What a survivor brings to a refounded fleet whose draft it knew better than.
//!
//! It was dark, so the stewards have not seen what it knows, and the new fleet may have decided
//! otherwise since. It is one member's word, and may be days old. So it can only add protection, by
//! one rule: a grant that was live there is judged by the ordinary rules, and unless it then stands,
//! it *holds* its turbine. A turbine that is held is locked out, is not safe to board, takes no crew
//! and can't be released, until a person has ended each hold.
//!
//! Nothing that is brought takes anything off, and none of it is lost for what came before it. So it
//! does not matter who comes first, or how late. A liar can stop work, on a bounded number of turbines.
//!
//! So it is with people's keys. None is enrolled on its word, but one that had been ended is made *void*.
//! That takes proof. With none, it is put in doubt, as are rows that had changed (see `doubt`).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::{Doubt, Enclosed, Forward, Owner, PersonalKey, Stop};

/// Past this many since a refounding, which is several for each turbine, a member is kept to its share.
const CROWDED: usize = 4096;
const SHARE: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restore {
    pub turbine: String,
    pub grant: Hold,
    /// The proposal that made the grant, if the survivor has it.
    pub forward: Option<Forward>,
}

/// A grant of a former fleet, which this one has no place for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hold {
    pub id: Hash,
    pub of: Held,
    /// Who may end it.
    pub owner: Owner,
    pub due: Option<Timestamp>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Held {
    Lockout,
    Crew(String),
    Lock,
}

impl Hold {
    /// Whenever either is due.
    pub(crate) fn is_like(&self, other: &Hold) -> bool {
        (self.id, &self.of, &self.owner) == (other.id, &other.of, &other.owner)
    }

    pub fn crew(&self) -> Option<&String> {
        match &self.of {
            Held::Crew(crew) => Some(crew),
            Held::Lockout | Held::Lock => None,
        }
    }

    /// Whose lock it is.
    pub fn person(&self) -> Option<&String> {
        self.owner.person().filter(|_| self.of == Held::Lock)
    }
}

impl Restore {
    /// It has an id of its own, or a liar could give it that of any other grant.
    pub(crate) fn hold(&self) -> Hold {
        Hold { id: Hash::of("hold", &(&self.turbine, &self.grant)), ..self.grant.clone() }
    }
}

/// What protected turbines in a former fleet and is no grant. It comes back on one survivor's word, since
/// it only adds protection, and controllers can end it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Safeguard {
    Stop(Stop),
    /// These turbines have plants.
    Plants(Vec<String>),
}

impl Safeguard {
    /// So many of the longest names fit a proposal. A longer list is brought in several.
    pub const TURBINES_MAX: usize = 12;
}

/// A key that a former fleet had replaced, or removed with its owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Void {
    pub person: String,
    pub key: PersonalKey,
    /// What did so. A controller or the stewards signed it, who could as well have revoked the key.
    pub by: Enclosed,
}

/// What has been brought, lest the next survivor bring back what a person has ended since.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restored {
    /// The ids of holds and of standing doubts, and what has served to make a key void or to doubt.
    known: BTreeSet<Hash>,
    /// When the order of the first fleet ends. Whatever is left out had not expired by then.
    pub since: Option<Timestamp>,
    /// How many each member has brought to this fleet.
    counts: BTreeMap<MemberId, usize>,
}

impl Restored {
    pub fn contains(&self, id: Hash) -> bool {
        self.known.contains(&id)
    }

    pub fn has_room(&self, via: MemberId) -> bool {
        self.counts.get(&via) < Some(&SHARE) || self.counts.values().sum::<usize>() < CROWDED
    }

    pub fn insert(&mut self, id: Hash, via: MemberId) {
        self.known.insert(id);
        *self.counts.entry(via).or_default() += 1;
    }

    /// As `insert`, of what no member is charged for.
    pub fn spend(&mut self, id: Hash) {
        self.known.insert(id);
    }

    pub fn doubts(&self, doubt: &Doubt) -> bool {
        self.contains(doubt.id())
    }

    pub fn doubt(&mut self, doubt: &Doubt) {
        self.known.insert(doubt.id());
    }

    pub fn end_doubt(&mut self, doubt: &Doubt) {
        self.known.remove(&doubt.id());
    }

    /// For the next fleet.
    pub fn refound(&mut self, time: Timestamp) {
        self.since.get_or_insert(time);
        self.counts.clear();
    }
}
