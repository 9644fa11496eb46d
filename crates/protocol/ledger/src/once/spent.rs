//! Which of people's signatures have been judged.
//!
//! As with proposals, memory is bounded, and what is forgotten counts as judged. So forgetting must
//! touch as little as it can. It is by key, so that nothing a thief signs outlasts the key, and a
//! key takes its past along to any other name. And it is by node, since a signature names its node:
//! what waits at a dark one is not overtaken by what its signer does elsewhere.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Timestamp};

use crate::edition::Edition;
use crate::work::Case;
use crate::{PersonalKey, Register};

/// A signature is remembered for this long after it is ordered, which is time for the rest of its
/// node's backlog to follow in any order.
const RECENT: Duration = Duration::from_secs(24 * 3600);
/// Of each key, however recent,
const KEPT_MAX: usize = 256;
/// and however old.
const KEPT_MIN: usize = 4;

/// What was signed, whatever proposal carries it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Signed {
    at: Timestamp,
    via: MemberId,
    /// Its first bytes. Two that shared them could only have one refused.
    challenge: [u8; 8],
}

impl Signed {
    pub fn new(at: Timestamp, via: MemberId, challenge: Hash) -> Signed {
        Signed { at, via, challenge: std::array::from_fn(|index| challenge.0[index]) }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spent {
    by_key: BTreeMap<Hash, Marks>,
    /// By name: when, and at which node, each last signed something that was ordered.
    last: BTreeMap<String, (Timestamp, MemberId)>,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Marks {
    /// By date, each with the time at which it was ordered.
    kept: Vec<(Signed, Timestamp)>,
    /// For each node, the date of the latest that was forgotten.
    horizons: BTreeMap<MemberId, Timestamp>,
}

/// The signatures of retractions. One may wait for weeks, or bear any date, so no other signature of its
/// key and no length of time puts it behind a horizon. Only so many later retractions do.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reports(BTreeMap<Hash, Marks>);

impl Marks {
    fn contains(&self, signed: Signed) -> bool {
        Some(&signed.at) <= self.horizons.get(&signed.via) || self.remembers(signed)
    }

    fn remembers(&self, signed: Signed) -> bool {
        self.kept.iter().any(|(it, _)| *it == signed)
    }

    fn insert(&mut self, signed: Signed, case: &Case, kept_for: Duration) {
        let (Marks { kept, horizons }, now) = (self, case.time);
        kept.insert(kept.partition_point(|(it, _)| *it < signed), (signed, now));
        let (surplus, spare) =
            (kept.len().saturating_sub(KEPT_MAX), kept.len().saturating_sub(KEPT_MIN));
        // One that has waited in a cut has an old date. To forget it as it is ordered would put the rest of
        // its node's backlog behind the horizon, as older rules do.
        let age = |(it, ordered): &(Signed, Timestamp)| match case.edition >= Edition::Rules9 {
            true => it.at.max(*ordered),
            false => it.at,
        };
        let mut forgotten = Vec::new();
        for _ in 0..surplus {
            let oldest = (0..kept.len()).min_by_key(|&at| age(&kept[at]));
            forgotten.extend(oldest.map(|at| kept.remove(at)));
        }
        // One that is dated ahead stays until its date, or its horizon would bar what is yet to come.
        let is_old =
            |(it, ordered): &mut (Signed, Timestamp)| now.since(it.at.max(*ordered)) > kept_for;
        forgotten.extend(kept.extract_if(..spare - surplus, is_old));
        for (Signed { at, via, .. }, _) in forgotten {
            let horizon = horizons.entry(via).or_default();
            *horizon = at.max(*horizon);
        }
    }

    fn redate(&mut self, now: Timestamp) {
        self.horizons.values_mut().for_each(|it| *it = now.min(*it));
    }
}

impl Reports {
    pub fn contains(&self, key: &PersonalKey, signed: Signed) -> bool {
        self.0.get(&key.hash()).is_some_and(|it| it.contains(signed))
    }

    pub fn insert(&mut self, key: &PersonalKey, signed: Signed, case: &Case) {
        let marks = self.0.entry(key.hash()).or_default();
        marks.insert(signed, case, Duration::MAX);
        marks.redate(case.time);
    }

    pub fn redate(&mut self, now: Timestamp) {
        self.0.values_mut().for_each(|it| it.redate(now));
    }
}

impl Spent {
    /// Whether it has been judged, or is too old to tell.
    pub fn contains(&self, key: &PersonalKey, signed: Signed) -> bool {
        self.by_key.get(&key.hash()).is_some_and(|it| it.contains(signed))
    }

    pub fn has_signed(&self, key: &PersonalKey) -> bool {
        self.by_key.contains_key(&key.hash())
    }

    pub fn remembers(&self, key: &PersonalKey, signed: Signed) -> bool {
        self.by_key.get(&key.hash()).is_some_and(|it| it.remembers(signed))
    }

    pub fn insert(&mut self, person: &str, key: &PersonalKey, signed: Signed, case: &Case) {
        let latest = (signed.at.min(case.time), signed.via);
        let last = self.last.entry(person.into()).or_insert(latest);
        *last = latest.max(*last);
        self.by_key.entry(key.hash()).or_default().insert(signed, case, RECENT);
    }

    /// For a time that has been set back. A horizon ahead of it would bar every new signature. What
    /// lay behind that horizon could now serve again, but only if it protects: the rest is void.
    pub fn redate(&mut self, now: Timestamp) {
        self.by_key.values_mut().for_each(|it| it.redate(now));
        self.last.values_mut().for_each(|(at, _)| *at = now.min(*at));
    }

    pub fn last(&self, person: &str) -> Option<(Timestamp, MemberId)> {
        self.last.get(person).copied()
    }

    /// Their keys' marks stay, since a key may be enrolled again.
    pub fn forget_leavers(&mut self, register: &Register) {
        self.last.retain(|name, _| register.person(name).is_ok_and(|it| it.name == *name));
    }
}
