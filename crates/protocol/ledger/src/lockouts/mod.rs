//! The live lockouts, and how to find one.
//!
//! `grants` has what a lockout is, `rules` what may be done to one, `retractions` what is said of its
//! turbine's isolation, and `bars` what that leaves behind. Each verdict yields a [`Change`], which is
//! made here.

mod bars;
mod grants;
mod retractions;
mod rules;
mod rules6;
mod rules7;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId};

pub use self::grants::{Dispatch, Lock, Lockout, Owner, REFOUNDING_STEP};
pub(crate) use self::rules::LOCKS_MAX;
use crate::edition::Edition;
use crate::ledger::time::Fall;
use crate::names::Index;
use crate::{Hold, Isolation, Refusal, canonical};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub(crate) struct Lockouts {
    /// By the canonical name. One that came for a hold adds its own, if that was taken.
    by_turbine: BTreeMap<String, Lockout>,
    /// The name of each turbine that has a bar,
    retracted: BTreeSet<String>,
    /// and whose that is, if it is a person's.
    reported: BTreeMap<String, String>,
    /// A retraction can be ordered before the lockout that it names. Each member's, oldest first.
    retracted_ids: BTreeMap<MemberId, Vec<RetractedId>>,
    /// Counting afresh for each lockout of a flood would take seconds in every round.
    #[serde(skip)]
    held: BTreeMap<Option<MemberId>, usize>,
    /// So would comparing names. This gives the key in `by_turbine`,
    #[serde(skip)]
    turbines: Index<String>,
    /// this the name in `retracted`,
    #[serde(skip)]
    retracted_as: Index<String>,
    /// and this the dispatch of each crew, and its holds.
    #[serde(skip)]
    crews: Index<BTreeSet<Hash>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RetractedId {
    /// It may be only the first digits.
    pub id: Hash,
    pub person: Option<String>,
}

#[derive(Default, Deserialize)]
pub(crate) struct Stored {
    pub by_turbine: BTreeMap<String, Lockout>,
    pub retracted: BTreeSet<String>,
    pub reported: BTreeMap<String, String>,
    pub retracted_ids: BTreeMap<MemberId, Vec<RetractedId>>,
}

impl From<Stored> for Lockouts {
    fn from(Stored { by_turbine, retracted, reported, retracted_ids }: Stored) -> Lockouts {
        let mut lockouts = Lockouts::default();
        by_turbine.iter().for_each(|(key, lockout)| lockouts.index(key, lockout));
        retracted.iter().for_each(|name| _ = lockouts.retracted_as.insert(name, name.clone()));
        Lockouts { by_turbine, retracted, reported, retracted_ids, ..lockouts }
    }
}

pub(crate) enum Change {
    Put(Box<Lockout>),
    Free {
        turbine: String,
    },
    /// With the person who said it, if it is a retraction and one did.
    Report {
        turbines: Vec<String>,
        report: Isolation,
        person: Option<String>,
    },
    /// A retraction that also holds for a lockout that is yet to be granted under this id.
    RetractId {
        turbines: Vec<String>,
        report: Isolation,
        named: RetractedId,
    },
    /// As `Put`, and its turbine's bar ends.
    Lift(Box<Lockout>),
}

impl Change {
    /// The turbine whose lockout it makes, replaces or ends.
    pub fn lockout_of(&self) -> Option<&String> {
        match self {
            Change::Put(lockout) | Change::Lift(lockout) => Some(&lockout.turbine),
            Change::Free { turbine } => Some(turbine),
            Change::Report { .. } | Change::RetractId { .. } => None,
        }
    }

    /// The turbine whose bar it ends.
    pub fn lifts(&self) -> Option<&String> {
        match self {
            Change::Report { turbines, report, .. } if report.isolated => turbines.first(),
            Change::Lift(lockout) => Some(&lockout.turbine),
            _ => None,
        }
    }
}

type Verdict = Result<Change, Refusal>;

impl Lockouts {
    pub fn iter(&self) -> impl Iterator<Item = &Lockout> {
        self.by_turbine.values()
    }

    pub fn on(&self, turbine: &str) -> Option<&Lockout> {
        self.by_turbine.get(&self.key(turbine)).or_else(|| self.all_on(turbine).next())
    }

    fn key(&self, turbine: &str) -> String {
        self.turbines.exactly(turbine).cloned().unwrap_or_else(|| canonical(turbine))
    }

    /// There may be several: `A01-02` is both `A12` and `A102`.
    pub fn all_on(&self, turbine: &str) -> impl Iterator<Item = &Lockout> + use<'_> {
        self.turbines.all(turbine).filter_map(|key| self.by_turbine.get(key))
    }

    /// The one that is, or has, this grant.
    pub fn around(&self, grant: Hash) -> Option<&Lockout> {
        self.iter().find(|lockout| lockout.grants().any(|id| id == grant))
    }

    pub fn make(&mut self, change: Change, position: u64, edition: Edition) {
        let hear = match edition {
            Edition::Rules6 => Lockouts::hear_by_rules_6,
            _ => Lockouts::hear,
        };
        match change {
            Change::Put(mut lockout) => {
                if self.on(&lockout.turbine).is_none_or(|it| it.id != lockout.id) {
                    match edition {
                        Edition::Rules6 => self.inherit_by_rules_6(&mut lockout),
                        _ => self.inherit(&mut lockout, position),
                    }
                }
                self.put(Lockout { changed_at: position, ..*lockout });
            }
            Change::Free { turbine } => self.free(&turbine),
            Change::Report { turbines, report, person } => {
                turbines.iter().for_each(|it| hear(self, it, &report, &person, position))
            }
            Change::RetractId { turbines, report, named } => {
                turbines.iter().for_each(|it| hear(self, it, &report, &named.person, position));
                self.remember_id(report.by, named);
            }
            Change::Lift(lockout) => {
                match edition {
                    Edition::Rules6 => self.lift_by_rules_6(&lockout.turbine),
                    _ => self.set_bar(&lockout.turbine, None),
                }
                self.put(Lockout { changed_at: position, ..*lockout });
            }
        }
    }

    /// With these just as they are, and nothing else.
    pub fn only<'a>(some: impl Iterator<Item = &'a Lockout>) -> Lockouts {
        let mut lockouts = Lockouts::default();
        some.for_each(|it| lockouts.put(it.clone()));
        lockouts
    }

    fn put(&mut self, lockout: Lockout) {
        self.free(&lockout.turbine);
        let mut key = canonical(&lockout.turbine);
        if self.by_turbine.contains_key(&key) {
            key = format!("{key} {}", lockout.turbine);
        }
        self.index(&key, &lockout);
        self.by_turbine.insert(key, lockout);
    }

    fn index(&mut self, key: &str, lockout @ Lockout { turbine, holder, .. }: &Lockout) {
        *self.held.entry(holder.member()).or_default() += 1;
        self.turbines.insert(turbine, key.into());
        for (id, crew) in lockout.crews() {
            let mut all = self.crews.remove(crew).unwrap_or_default();
            all.insert(id);
            self.crews.insert(crew, all);
        }
    }

    fn free(&mut self, turbine: &str) {
        let Some(key) = self.turbines.remove(turbine) else { return };
        let Some(lockout) = self.by_turbine.remove(&key) else { return };
        self.held.entry(lockout.holder.member()).and_modify(|held| *held -= 1);
        self.held.retain(|_, held| *held > 0);
        for (id, crew) in lockout.crews() {
            let mut others = self.crews.remove(crew).unwrap_or_default();
            others.remove(&id);
            if !others.is_empty() {
                self.crews.insert(crew, others);
            }
        }
    }

    /// The dispatch or the hold by which a crew is on a turbine.
    pub fn place_of(&self, crew: &str) -> Option<Hash> {
        self.crews.get(crew)?.first().copied()
    }

    /// Nobody can tell how much is left of a proving, so each ends. The last permit rests on it, so
    /// its turbine needs an isolation report.
    pub fn redate(&mut self, fall: Fall) {
        for lockout in self.by_turbine.values_mut() {
            if lockout.rests_on_a_proving() && fall.edition >= Edition::Rules7 {
                lockout.doubt();
            }
            lockout.proved_dead = None;
            fall.redate(&mut lockout.since, lockout.due.as_mut());
            lockout
                .dispatch
                .iter_mut()
                .for_each(|it| fall.redate(&mut it.since, Some(&mut it.due)));
            if fall.edition >= Edition::Rules9 {
                lockout
                    .holds
                    .iter_mut()
                    .flat_map(|it| &mut it.due)
                    .for_each(|it| fall.move_deadline(it));
            }
            let locks = lockout
                .locks
                .iter_mut()
                .flat_map(|it| it.relieved.iter_mut().chain([&mut it.since]));
            let report = lockout.isolation.iter_mut().map(|it| &mut it.said);
            locks.chain(report).for_each(|date| fall.redate(date, None));
        }
    }

    pub fn hold(&self, id: Hash) -> Option<(&Lockout, &Hold)> {
        self.iter().find_map(|it| Some((it, it.holds.iter().find(|hold| hold.id == id)?)))
    }

    pub fn lockout(&self, id: Hash) -> Result<&Lockout, Refusal> {
        self.iter().find(|lockout| lockout.id == id).ok_or(Refusal::NoSuchLockout)
    }

    /// For a retraction, whose node may have been given only the first digits of the id.
    pub fn all_like(&self, id: Hash, edition: Edition) -> impl Iterator<Item = &Lockout> {
        let ids = id.unpadded();
        self.iter().filter(move |lockout| match edition {
            Edition::Rules6 => ids.contains(&lockout.id),
            _ => lockout.grants().any(|grant| ids.contains(&grant)),
        })
    }

    pub fn live_dispatch(&self, id: Hash) -> Result<(&Lockout, &Dispatch), Refusal> {
        self.crewed().find(|(_, dispatch)| dispatch.id == id).ok_or(Refusal::NoSuchDispatch)
    }

    pub fn live_lock(&self, id: Hash) -> Result<(&Lockout, &Lock), Refusal> {
        let mut locks = self.iter().flat_map(|it| it.locks.iter().map(move |lock| (it, lock)));
        locks.find(|(_, lock)| lock.id == id).ok_or(Refusal::NoSuchLock)
    }

    pub fn crewed(&self) -> impl Iterator<Item = (&Lockout, &Dispatch)> {
        self.iter().filter_map(|lockout| Some((lockout, lockout.dispatch.as_ref()?)))
    }
}
