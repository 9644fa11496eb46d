//! Stop-work: a supervisor stops all work on a group of turbines, or on the whole fleet.
//!
//! A stop says nothing of isolation, so it ends no report. While it stands, no crew is sent to its
//! turbines and no entry holds a permit for them. Locks, clears, releases and NOT isolated are
//! judged as ever.
//!
//! **Only a controller's resume lifts a stop.** A stop never expires and can't be withdrawn. It covers each
//! turbine that has been in its group since it was drafted, so no change of the register lifts it either. Stops
//! stack, and a resume names one: a controller can't lift a stop that they have not read.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use super::{Case, Change, Work, tag};
use crate::{Decision, Lockout, Refusal, Register, is_same_name};

/// Each takes a supervisor's signature. A further one is refused, which raises an alarm.
const STOPS_MAX: usize = 256;
/// Every turbine of the largest fleet that we plan for could be regrouped twice while one stop is pending.
const DEPARTURES_MAX: usize = 4096;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stop {
    pub id: Hash,
    /// None for the whole fleet.
    pub group: Option<String>,
    /// All that have been in its group since it was drafted.
    pub turbines: BTreeSet<String>,
    pub by: String,
    /// The start of it. The order has it whole.
    pub reason: Option<String>,
    pub since: Timestamp,
}

impl Stop {
    /// A row that has been spelt anew is the same turbine.
    pub(super) fn take_in_newcomers(&mut self, register: &Register) {
        let members =
            self.group.iter().flat_map(|it| register.group(it)).flat_map(|(_, rows)| rows);
        let respelt = self
            .turbines
            .iter()
            .flat_map(|it| register.turbine(it).into_iter().chain(register.turbines_in_doubt(it)));
        let names = Vec::from_iter(members.chain(respelt).map(|it| it.name.clone()));
        self.turbines.extend(names);
    }
}

/// Each time that a turbine has left a group, oldest first.
///
/// A stop may wait days in a cut, and be drafted by an old register. Its signer meant the group as that register
/// had it. So a draft names the last departure that its node knew, and the stop covers those that came later.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Departures(Vec<Departure>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Departure {
    position: u64,
    group: String,
    turbine: String,
}

impl Departure {
    fn receipt(&self) -> Hash {
        Hash::of("departure", self)
    }
}

impl Departures {
    pub(super) fn note(&mut self, before: &Register, after: &Register, position: u64) {
        for was in before.turbines().filter(|it| !it.groups.is_empty()) {
            let row = after.turbine(&was.name).ok();
            let left =
                was.groups.iter().filter(|it| row.is_none_or(|row| !row.groups.contains(it)));
            self.0.extend(left.map(|it| Departure {
                position,
                group: it.clone(),
                turbine: was.name.clone(),
            }));
        }
        self.0.drain(..self.0.len().saturating_sub(DEPARTURES_MAX));
    }

    /// What a stop that is drafted now is to name.
    pub fn receipt(&self) -> Option<Hash> {
        self.0.last().map(Departure::receipt)
    }

    fn since(&self, receipts: &[Hash]) -> &[Departure] {
        let known =
            self.0.iter().rposition(|it| !receipts.is_empty() && receipts.contains(&it.receipt()));
        &self.0[known.map_or(0, |last| last + 1)..]
    }
}

/// What a stop is of, for people to read.
pub(crate) fn area(group: Option<&String>) -> String {
    group.map_or("the fleet".into(), |name| format!("group {name}"))
}

impl Work {
    pub fn stops(&self) -> impl Iterator<Item = &Stop> {
        self.supplement.iter().flat_map(|it| &it.stops)
    }

    /// The stop that a request asks for, whoever has signed it.
    pub fn stop_of(&self, group: Option<&String>, case: &Case) -> Result<Stop, Refusal> {
        let register = self.register()?;
        let receipts = case.request.consent.as_ref().map_or(&[][..], |it| &it.after);
        let departures = self.supplement.iter().flat_map(|it| it.departures.since(receipts));
        let left = Vec::from_iter(
            departures.filter(|it| group.is_some_and(|own| is_same_name(own, &it.group))),
        );
        let spelt = |name: &String| {
            let listed = register.group(name).map(|(name, _)| name);
            listed.or_else(|unknown| left.first().map(|it| &it.group).ok_or(unknown)).cloned()
        };
        let mut stop = Stop {
            id: case.id,
            group: group.map(spelt).transpose()?,
            turbines: left.iter().map(|it| it.turbine.clone()).collect(),
            by: self.asker(case).person().cloned().unwrap_or_default(),
            reason: case.request.reason.as_deref().map(tag),
            since: case.time,
        };
        stop.take_in_newcomers(register);
        Ok(stop)
    }

    pub(super) fn stop(&self, group: Option<&String>, case: &Case) -> Result<Change, Refusal> {
        let stop = self.stop_of(group, case)?;
        (self.stops().count() < STOPS_MAX)
            .then_some(Change::Stop(stop))
            .ok_or(Refusal::TooManyStops)
    }

    /// A stop that a survivor of a refounding brings with no entry. It joins the signed stop, if that stands.
    /// Otherwise it gets an id of its own, or a liar could give it that of a stop which is yet to come.
    pub(crate) fn reinstated(&self, brought: &Stop) -> Result<Stop, Refusal> {
        let register = self.register()?;
        let signed = self.stops().find(|it| (it.id, &it.group) == (brought.id, &brought.group));
        let own_id = || Hash::of("reinstated stop", &(brought.id, &brought.group));
        let mut stop = Stop { id: signed.map_or_else(own_id, |it| it.id), ..brought.clone() };
        stop.take_in_newcomers(register);
        stop.turbines.retain(|it| register.turbine(it).is_ok());
        Ok(stop)
    }

    /// Half of the room is kept for the stops that supervisors sign.
    pub(super) fn reinstate(&self, brought: &Stop) -> Result<Change, Refusal> {
        let stop = self.reinstated(brought)?;
        let has_room =
            self.stops().count() < STOPS_MAX / 2 || self.stops().any(|it| it.id == stop.id);
        has_room.then_some(Change::Stop(stop)).ok_or(Refusal::TooManyStops)
    }

    pub(super) fn resume(&self, stop: Hash, group: &Option<String>) -> Result<Change, Refusal> {
        let standing = self.stops().find(|it| it.id == stop).ok_or(Refusal::NoSuchStop)?;
        (standing.group == *group).then_some(Change::Resume(stop)).ok_or(Refusal::NotAsSigned)
    }

    /// Every read asks this of every lockout, so it looks the name up and compares no spellings.
    pub fn covers(&self, stop: &Stop, turbine: &str) -> bool {
        let row = || self.register().and_then(|it| it.turbine(turbine));
        stop.group.is_none() || stop.turbines.contains(row().map_or(turbine, |it| &it.name))
    }

    /// Work on any part of a group is work on every part.
    pub fn is_under(&self, lockout: &Lockout, stop: &Stop) -> bool {
        let mut parts = self.group_of(lockout).into_iter().flat_map(|it| &it.parts);
        self.covers(stop, &lockout.turbine) || parts.any(|it| self.covers(stop, &it.turbine))
    }

    /// Whether a request sends a crew to where this stop stands.
    pub fn sends_a_crew_under(&self, stop: &Stop, case: &Case) -> bool {
        let decision = &case.request.decision;
        decision.crew().is_some()
            && match case.request.with_lockout(case.edition) {
                Some(turbine) => self.covers(stop, turbine),
                None => (decision.cites().and_then(|grant| self.lockouts.around(grant)))
                    .is_some_and(|it| self.is_under(it, stop)),
            }
    }

    /// A crew that is restored after a refounding is there already.
    pub(super) fn ensure_not_stopped(&self, case: &Case) -> Result<(), Refusal> {
        let stop = self.stops().find(|it| !case.is_restored && self.sends_a_crew_under(it, case));
        stop.map_or(Ok(()), |it| Err(Refusal::WorkStopped { stop: it.id }))
    }

    /// Keeps what the alarms need of a stop's verdict.
    pub fn note_stop(&mut self, refusal: Option<&Refusal>, position: u64, case: &Case) {
        let Decision::StopWork { group } = &case.request.decision else { return };
        let own = self.stop_of(group.as_ref(), case);
        let stands = own.is_ok_and(|own| self.stops().any(|it| it.group == own.group));
        let Some(supplement) = &mut self.supplement else { return };
        let signer = case.request.signatures().first().map(|(name, _)| name);
        let speaker = signer.unwrap_or(&case.request.operator).clone();
        match refusal {
            None => supplement.heed_stop(group.as_ref()),
            // Its first try has had a verdict, and an alarm if it needed one.
            Some(Refusal::SignatureUsed) => {}
            // Its idempotency key may have served for any other request.
            Some(Refusal::Repeated { .. }) if stands => {}
            Some(it) => {
                supplement.note_unheeded(area(group.as_ref()), speaker, (it, position), case)
            }
        }
    }
}
