//! What the ledger has forgotten, and the order has not.
//!
//! The ledger is bounded, so it lets go of old idempotency keys, and of lockouts that have ended. A
//! node on a new disk signs proposals that turn on those, before it could look them up. Such a one
//! *waits*: it gets no verdict until its author has fetched the entries, and *recalled* what they say.
//!
//! The author's word will do, and counts only for its own proposals. A liar could as well have left
//! the key out, or have named the turbine.
//!
//! The author may go dark, and a lockout or a lock must not wait for it. So other members search too.
//! What over a third of the weight has found, an honest member has, and it counts as recalled.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Roster};

use crate::KeyHash;

/// Of each member. Each is kept only until its proposal is judged.
pub const RECALLED_MAX: usize = 32;
/// In one recall for others. Hundreds of members may give one each.
pub const FINDINGS_MAX: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    /// Where was this member's first proposal under it judged?
    Key(KeyHash),
    /// Which turbine was it on?
    Lockout(Hash),
    /// What has this member found for others? Only its last answer is kept.
    Others,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Recall {
    /// Among its author's entries up to the position `searched`.
    Key {
        key: KeyHash,
        searched: u64,
        first: Option<u64>,
    },
    Lockout {
        id: Hash,
        turbine: Option<String>,
    },
    Others(Vec<Finding>),
}

/// As [`Recall::Key`], of any member's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Finding {
    pub author: MemberId,
    pub key: KeyHash,
    pub searched: u64,
    pub first: Option<u64>,
}

impl Recall {
    pub fn question(&self) -> Question {
        match *self {
            Recall::Key { key, .. } => Question::Key(key),
            Recall::Lockout { id, .. } => Question::Lockout(id),
            Recall::Others(_) => Question::Others,
        }
    }
}

/// Oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recalls(BTreeMap<MemberId, Vec<Recall>>);

impl Recalls {
    pub fn get(&self, author: MemberId, question: Question) -> Option<&Recall> {
        self.0.get(&author)?.iter().find(|it| it.question() == question)
    }

    /// The same answer, if over a third of the weight gives it, and as far as that much has searched.
    pub fn borne_out(&self, finding: Finding, roster: &Roster) -> Option<Recall> {
        let Finding { author, key, first, .. } = finding;
        let agrees = |it: &&Finding| (it.author, it.key, it.first) == (author, key, first);
        let say_of = |&member| match self.get(member, Question::Others)? {
            Recall::Others(all) => Some((all.iter().find(agrees)?.searched, roster.weight(member))),
            _ => None,
        };
        let mut says = Vec::from_iter(self.0.keys().filter_map(say_of));
        says.sort_unstable();
        let (mut weight, needed) = (0, roster.honest_minimum());
        says.into_iter().rev().find_map(|(searched, more)| {
            weight += more;
            (weight >= needed).then_some(Recall::Key { key, searched, first })
        })
    }

    pub fn insert(&mut self, author: MemberId, recall: Recall) {
        self.remove(author, recall.question());
        let own = self.0.entry(author).or_default();
        own.push(recall);
        own.drain(..own.len().saturating_sub(RECALLED_MAX));
    }

    pub fn remove(&mut self, author: MemberId, question: Question) {
        if let Some(own) = self.0.get_mut(&author) {
            own.retain(|it| it.question() != question);
            if own.is_empty() {
                self.0.remove(&author);
            }
        }
    }
}
