//! Which roll calls are under way, and which sightings answer them.
//!
//! A roll call is open until a supervisor ends it, or until a new roll call names it and takes its place. Roll calls
//! that began on two sides of a cut keep separate counts, since nothing tells one emergency from a drill and a fire.
//!
//! An end stops counting if its key ends or its signer stops being a supervisor, since a thief can date it at will.
//! So the node that keeps a roll call *closes* it for good, once it is live and holds an end that counts. That takes no
//! new trust, since that node could delete the roll call. If an end stops counting before then, the roll call is open
//! again, but under a new key, which no sighting from before the end has named.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{KeyState, Says, Topic};

use crate::{Saved, Short};

#[derive(Debug, Clone)]
pub struct OpenRollCall {
    pub start: Arc<Saved>,
    /// It had been ended, by a signature that no longer counts.
    pub is_reopened: bool,
    /// What an answer must name. It takes in the signatures of the start and of every end.
    pub key: Short,
}

#[derive(Debug, Clone, Default)]
pub struct RollCalls {
    /// By their dates, newest first.
    pub open: Vec<OpenRollCall>,
    /// Of those that are ended and not yet closed. Answers name them too, so that a revocation undoes no later count.
    pub(crate) keys_if_reopened: Vec<Short>,
    over: HashSet<Hash>,
}

impl RollCalls {
    /// `now` serves only to let the roll calls of release 0.4.0 lapse, as they did there.
    pub fn among(declared: &[Arc<Saved>], now: Timestamp) -> RollCalls {
        let starts = declared.iter().filter(|it| matches!(it.says, Says::RollCall { .. }));
        let mut starts = HashMap::<_, _>::from_iter(starts.map(|it| (it.id, it)));
        // An empty disk dates everything 1970.
        let is_old = |it: &Saved| {
            let life = Topic::RollCalls.life();
            it.seen().is_none() && it.at > Timestamp(0).after(life) && now > it.at.after(life)
        };
        // Or anyone could end a roll call by replacing it with one that is about to lapse.
        let has_lapsed = |it: &Saved| {
            is_old(it) && named_by(it).iter().filter_map(|id| starts.get(id)).all(|it| is_old(it))
        };
        let lapsed = Vec::from_iter(starts.values().filter(|it| has_lapsed(it)).map(|it| it.id));
        lapsed.iter().for_each(|id| _ = starts.remove(id));

        let mut ends = BTreeMap::<Hash, BTreeSet<Hash>>::new();
        let mut ended = Vec::from_iter(starts.values().filter(|it| it.is_closed).map(|it| it.id));
        for end in declared.iter().filter(|it| matches!(it.says, Says::EndOfRollCall { .. })) {
            named_by(end).iter().for_each(|id| _ = ends.entry(*id).or_default().insert(end.seal));
            ended.extend(named_by(end).iter().filter(|_| end.is_sound()));
        }
        let replaced_by = |start: &'_ Saved| match start.key {
            KeyState::Unknown => Vec::new(),
            KeyState::Sound | KeyState::Ended => named_by(start).to_vec(),
        };
        let mut over = HashSet::from_iter(lapsed);
        while let Some(id) = ended.pop() {
            if over.insert(id) {
                ended.extend(starts.get(&id).into_iter().flat_map(|it| replaced_by(it)));
            }
        }

        let replaced = HashSet::<_>::from_iter(starts.values().flat_map(|it| replaced_by(it)));
        let is_left = |it: &&Arc<Saved>| !it.is_closed && !replaced.contains(&it.id);
        let mut left = Vec::from_iter(starts.into_values().filter(is_left));
        left.sort_by_key(|it| Reverse((it.at, it.id)));
        let mut found = RollCalls { over, ..RollCalls::default() };
        for start in left.into_iter().cloned() {
            let ends = ends.get(&start.id);
            let key = Hash::of("roll call", &(start.seal, ends)).into();
            if found.over.contains(&start.id) {
                found.keys_if_reopened.push(key);
            } else {
                found.open.push(OpenRollCall { start, is_reopened: ends.is_some(), key });
            }
        }
        found
    }

    /// Whether a supervisor has ended it, or has ended a roll call that took its place.
    pub fn is_over(&self, start: &Saved) -> bool {
        matches!(start.says, Says::RollCall { .. }) && self.over.contains(&start.id)
    }

    pub(crate) fn is_answered_by(&self, sighting: &Saved) -> bool {
        self.open.iter().any(|it| it.is_answered_by(sighting))
    }
}

impl OpenRollCall {
    pub(crate) fn is_answered_by(&self, sighting: &Saved) -> bool {
        let Says::Sighting { answers, .. } = &sighting.says else { return false };
        sighting.is_sound()
            && !sighting.takes_back()
            && match sighting.signed_seen() {
                Some(seen) => seen.roll_calls.contains(&self.key),
                None if sighting.seen().is_some() => false,
                None => !self.is_reopened && answers.contains(&self.start.seal),
            }
    }
}

/// The roll calls that a start replaces, or that an end ends.
pub(crate) fn named_by(declared: &Saved) -> &[Hash] {
    match &declared.says {
        Says::RollCall { replaces: ids, .. } | Says::EndOfRollCall { ends: ids, .. } => ids,
        Says::Sighting { .. } | Says::Acknowledgement { .. } => &[],
    }
}
