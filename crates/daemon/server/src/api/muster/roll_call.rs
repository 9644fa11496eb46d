//! Which roll calls are under way, and which sightings answer them.
//!
//! A sighting answers a roll call only by naming its seal, which nobody knew before the roll call was signed. So no
//! older sighting, no copy of one and no wrong clock accounts for anyone.
//!
//! Both sides of a cut may start a roll call for one emergency. When they meet, neither side should lose its count.
//! But a drill that a dark vessel never ended must not count days later. So an answer counts for a roll call that it
//! does not name only if it was surely given at most [`JOINS_WITHIN`] before that roll call began.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_api_types::RollCall;
use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Declared, ROLL_CALLS_NAMED_MAX, Says};

/// Time for the word to go round by radio, and for a vessel to start its own.
const JOINS_WITHIN: Duration = Duration::from_secs(30 * 60);

/// Newest first.
#[derive(Default)]
pub struct UnderWay(Vec<Arc<Declared>>);

impl UnderWay {
    pub fn among(declared: &[Arc<Declared>]) -> UnderWay {
        // A roll call replaces no later one, or anyone could end one with a roll call that is about to lapse.
        let mut ended_if_begun_by = BTreeMap::new();
        for it in declared {
            let (ids, limit) = match &it.says {
                Says::RollCall { replaces, .. } => (replaces, it.not_before()),
                Says::EndOfRollCall { ends, .. } => (ends, Timestamp(u64::MAX)),
                _ => continue,
            };
            for id in ids {
                let known = ended_if_begun_by.entry(id).or_insert(limit);
                *known = limit.max(*known);
            }
        }
        let is_open = |it: &&Arc<Declared>| {
            matches!(it.says, Says::RollCall { .. })
                && ended_if_begun_by.get(&it.id).is_none_or(|&limit| it.not_before() > limit)
        };
        let mut open = Vec::from_iter(declared.iter().filter(is_open).cloned());
        open.sort_by_key(|it| Reverse((it.made.latest, it.at, it.id)));
        open.truncate(ROLL_CALLS_NAMED_MAX);
        UnderWay(open)
    }

    pub fn newest(&self) -> Option<&Declared> {
        self.0.first().map(Arc::as_ref)
    }

    pub fn ids(&self) -> Vec<Hash> {
        self.0.iter().map(|it| it.id).collect()
    }

    pub fn seals(&self) -> Vec<Hash> {
        self.0.iter().map(|it| it.seal).collect()
    }

    pub fn is_answered_by(&self, sighting: &Declared) -> bool {
        let joins = |it: &Declared| sighting.not_before().after(JOINS_WITHIN) >= it.made.latest;
        self.is_named_by(sighting) && self.0.iter().all(|it| names(sighting, it) || joins(it))
    }

    pub fn is_named_by(&self, sighting: &Declared) -> bool {
        self.0.iter().any(|it| names(sighting, it))
    }

    /// What a roll call that replaces these is dated after.
    pub fn last_date(&self) -> Option<Timestamp> {
        self.0.iter().map(|it| it.not_before()).max()
    }

    pub fn listed(&self) -> Vec<RollCall> {
        let listed = |it: &Arc<Declared>| RollCall {
            id: it.id,
            started: it.made.earliest.into(),
            by: it.person.clone(),
            node: it.node.clone(),
            reason: if let Says::RollCall { reason, .. } = &it.says {
                reason.clone()
            } else {
                None
            },
        };
        self.0.iter().map(listed).collect()
    }
}

fn names(sighting: &Declared, roll_call: &Declared) -> bool {
    matches!(&sighting.says, Says::Sighting { answers, .. } if answers.contains(&roll_call.seal))
}
