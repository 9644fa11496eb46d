//! What rules 7 keep, and the layout of rules 6 has no place for.
//!
//! It is empty under rules 6, and an empty one is not written (see `grown`). An older fleet opens it with
//! its first verdict of rules 7, and not in the head that brings them in, which older programs judge too.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use super::Work;
use crate::edition::Edition;
use crate::lockouts::{Change, Lockouts};
use crate::once::spent::Reports;
use crate::vouches::Shares;
use crate::{Consent, Doubt, PersonalKey, Register, Revisions, is_same_name, skeleton};

/// Ten times the longest cut that we plan for.
pub(super) const RETRACTS_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Annex {
    /// The last position that older rules judged.
    pub opened_after: Option<u64>,
    pub unchecked: Unchecked,
    pub revisions: Revisions,
    /// When each person got their present key.
    pub keyed: BTreeMap<String, Timestamp>,
    pub moves: Moves,
    pub locks_off: LocksOff,
    pub reports: Reports,
    pub vouched: Shares,
}

impl Annex {
    pub fn is_closed(&self) -> bool {
        self.opened_after.is_none()
    }
}

impl Work {
    /// Comes before each verdict of rules 7.
    pub fn open_annex(&mut self, fleet: Hash, position: u64) {
        if !self.annex.is_closed() {
            return;
        }
        self.annex.opened_after = Some(position);
        self.lockouts.bars().for_each(|(turbine, _)| self.annex.unchecked.insert(turbine));
        for row in self.register.iter().flat_map(|it| it.turbines()) {
            if row.platform.is_some() {
                self.annex.unchecked.insert(&row.name);
            }
            // Rules 6 took a person's bar that a survivor brought for a doubt of its row.
            if self.restored.contains(Doubt::Turbine(row.clone()).once(fleet)) {
                self.lockouts.claim_bar(&row.name, "someone before the refounding");
            }
        }
    }

    /// For a retraction that a program of rules 6 may have signed. That marked no operator's.
    pub fn uncheck(&mut self, turbines: &[String]) {
        turbines.iter().for_each(|it| self.annex.unchecked.insert(it));
    }

    /// Also before the annex is opened, so that no node takes an isolation report which its first
    /// verdict would refuse.
    pub fn is_unchecked(&self, turbine: &str, edition: Edition) -> bool {
        if !self.annex.is_closed() || edition == Edition::Rules6 {
            return self.annex.unchecked.contains(turbine);
        }
        let row = self.register().and_then(|it| it.turbine(turbine));
        row.is_ok_and(|it| it.platform.is_some()) || self.lockouts.is_retracted(turbine)
    }

    /// For a register that is about to replace the present one.
    pub(super) fn note_new_keys(&mut self, next: &Register, now: Timestamp) {
        let key = |of: &Register, name: &str| of.person(name).ok()?.key.clone();
        let Some(before) = &self.register else { return };
        self.annex.keyed.retain(|name, _| key(next, name).is_some());
        let new = next.people().filter(|it| it.key.is_some() && it.key != key(before, &it.name));
        self.annex.keyed.extend(new.map(|it| (it.name.clone(), now)));
    }

    /// What a revocation names, to show which key its node knew.
    pub fn key_premise(&self, person: &str) -> Option<Hash> {
        Some(self.register().ok()?.person(person).ok()?.key.as_ref()?.hash())
    }

    /// Whether a revocation is from before the present key was enrolled, and so was not meant for that key.
    /// The key that it names would not show that alone, since its node may be behind. Under rules 7, a
    /// revocation that names no key ends any.
    pub(super) fn is_for_an_earlier_key(
        &self,
        person: &str,
        consent: &Consent,
        edition: Edition,
    ) -> bool {
        let Ok(row) = self.register().and_then(|it| it.person(person)) else { return false };
        let names = |key: &PersonalKey| consent.after.contains(&key.hash());
        self.annex.keyed.get(&row.name).is_some_and(|enrolled| consent.at < *enrolled)
            && !row.key.as_ref().is_some_and(names)
            && (edition >= Edition::Rules8
                || self
                    .ended_keys
                    .by_owner()
                    .any(|(owner, (key, _))| owner == row.name && names(key)))
    }
}

/// The turbines on which a person's retraction may stand that the ledger does not show.
///
/// Rules 6 took an operator's for a plant's, let a plant lift it, and deleted any bar at a proving.
/// Nothing is left to tell by. So each of these needs an isolation report, and no plant's counts
/// until it has had a person's.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unchecked(BTreeMap<String, Vec<String>>);

impl Unchecked {
    fn contains(&self, turbine: &str) -> bool {
        self.0.get(&shelf(turbine)).into_iter().flatten().any(|it| is_same_name(it, turbine))
    }

    fn insert(&mut self, turbine: &String) {
        let alike = self.0.entry(shelf(turbine)).or_default();
        alike.extend((!alike.contains(turbine)).then(|| turbine.clone()));
    }

    pub fn remove(&mut self, turbine: &str) {
        let mut alike = self.0.remove(&shelf(turbine)).unwrap_or_default();
        alike.retain(|it| !is_same_name(it, turbine));
        self.0.extend((!alike.is_empty()).then(|| (shelf(turbine), alike)));
    }
}

/// The same for every spelling of a name.
fn shelf(name: &str) -> String {
    skeleton(name).map(char::from).collect()
}

/// For each platform, the turbines that have lately left it, and when.
///
/// Their plants may go on speaking to it, so their retractions there still count as their own plants'.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moves(BTreeMap<String, BTreeMap<String, Timestamp>>);

impl Moves {
    pub fn insert(&mut self, platform: &str, turbine: &str, now: Timestamp) {
        let left = self.0.entry(platform.into()).or_default();
        left.retain(|_, at| now.since(*at) <= RETRACTS_FOR);
        left.insert(turbine.into(), now);
    }

    pub fn left(&self, platform: &str, now: Timestamp) -> impl Iterator<Item = &String> {
        let all = self.0.get(platform).into_iter().flatten();
        all.filter(move |(_, at)| now.since(**at) <= RETRACTS_FOR).map(|(turbine, _)| turbine)
    }

    pub fn has_left(&self, platform: &str, turbine: &str, now: Timestamp) -> bool {
        self.left(platform, now).any(|it| is_same_name(it, turbine))
    }
}

/// For each live lockout, the position at which each person's lock last came off it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LocksOff(BTreeMap<Hash, BTreeMap<String, u64>>);

impl LocksOff {
    /// For a change that is about to be made.
    pub fn note(&mut self, change: &Change, lockouts: &Lockouts, position: u64) {
        match change {
            Change::Free { turbine } if let Some(live) = lockouts.on(turbine) => {
                self.0.remove(&live.id);
            }
            Change::Put(next) if let Some(live) = lockouts.on(&next.turbine) => {
                let off = live.locks.iter().filter(|it| next.grants().all(|id| id != it.id));
                for lock in off.filter(|_| live.id == next.id) {
                    self.0.entry(live.id).or_default().insert(lock.person.clone(), position);
                }
            }
            _ => {}
        }
    }

    pub fn last(&self, lockout: Hash, person: &str) -> Option<u64> {
        let mut all = self.0.get(&lockout)?.iter();
        all.find(|(it, _)| is_same_name(it, person)).map(|(_, position)| *position)
    }
}
