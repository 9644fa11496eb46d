//! Whom the open roll calls have accounted for.
//!
//! A person needs one answer that follows each thing that could have left them in danger. The answers may be different
//! ones, since the last of them in true time then follows all of those things.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tidewatch_fleet::{Hash, Timestamp};
use tidewatch_ledger::{Ledger, Person, Register, canonical};

use crate::saved::by_person;
use crate::{Mark, RollCalls, Saved, Short, Source, Trails};

/// A personal lock, or a hold that stands for one.
#[derive(Debug, Clone)]
pub struct LockOn {
    pub id: Hash,
    pub turbine: String,
    pub since: Timestamp,
}

/// A dispatch, or a hold that stands for one.
#[derive(Debug, Clone)]
pub struct Sent {
    pub turbine: String,
    pub since: Timestamp,
}

/// The grants that stand.
#[derive(Debug, Clone, Default)]
pub struct Work {
    /// By person.
    pub locks: HashMap<String, Vec<LockOn>>,
    /// By the crew's canonical name.
    pub dispatches: HashMap<String, Vec<Sent>>,
}

impl Work {
    pub fn of(ledger: &Ledger) -> Work {
        let mut work = Work::default();
        for lockout in ledger.lockouts() {
            let locks = lockout.locks.iter().map(|it| (it.id, it.since));
            let dates = locks.chain(lockout.dispatch.iter().map(|it| (it.id, it.since)));
            for grant in lockout.as_holds() {
                let since = dates.clone().find(|it| it.0 == grant.id);
                let since = since.map_or(lockout.since, |it| it.1);
                let turbine = lockout.turbine.clone();
                if let Some(person) = grant.person() {
                    let listed = ledger.register().and_then(|it| it.person(person).ok());
                    let locks = work.locks.entry(listed.map_or(person, |it| &it.name).clone());
                    locks.or_default().push(LockOn { id: grant.id, turbine, since });
                } else if let Some(crew) = grant.crew() {
                    work.dispatches
                        .entry(canonical(crew))
                        .or_default()
                        .push(Sent { turbine, since });
                }
            }
        }
        work
    }

    /// Leaves only what shows where a person has really been.
    pub fn forget_dispatches(&mut self) {
        self.dispatches.clear();
    }
}

/// All that one node knows of people.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub register: &'a Register,
    pub work: &'a Work,
    pub trails: &'a Trails,
    pub sightings: &'a [Arc<Saved>],
    pub roll_calls: &'a RollCalls,
    /// The fleet's rules still allow nodes of release 0.4.0, whose answers name nothing but a roll call.
    pub has_old_nodes: bool,
    /// It serves only to leave out places that are a month old.
    pub now: Timestamp,
}

pub struct Row<'a> {
    pub name: &'a str,
    /// None if only a hold names them, since a refounding left out their enrolment.
    pub person: Option<&'a Person>,
    /// The latest that is known of them.
    pub source: Option<Source<'a>>,
    /// What may be as late, and the locks that are still on.
    pub rivals: Vec<Source<'a>>,
    pub locks: &'a [LockOn],
    /// The indexes of the open roll calls that have not accounted for them.
    pub missing_from: Vec<usize>,
}

impl<'a> Known<'a> {
    /// The register's people, and the owners of any other locks.
    pub fn everyone(&self) -> Vec<Row<'a>> {
        let sightings = by_person(self.sightings);
        let takings_back = self.sightings.iter().filter(|it| it.takes_back());
        let takings_back = HashMap::from_iter(takings_back.map(|it| (it.name, &**it)));
        let unlisted = self.work.locks.keys().filter(|it| self.register.person(it).is_err());
        let unlisted = BTreeSet::from_iter(unlisted).into_iter().map(|it| (&**it, None));
        let row = |(name, person): (&'a str, Option<&'a Person>)| {
            let own = sightings.get(name).map_or(&[][..], Vec::as_slice);
            let crew = person.and_then(|it| it.crew.as_deref());
            let missing_from = self.missing_from(name, crew, own, &takings_back);
            let is_accounted_for = missing_from.len() < self.roll_calls.open.len();
            let locks = self.work.locks.get(name).map_or(&[][..], Vec::as_slice);
            let (source, rivals) = self.whereabouts((name, crew), locks, own, is_accounted_for);
            Row { name, person, source, rivals, locks, missing_from }
        };
        self.register.people().map(|it| (&*it.name, Some(it))).chain(unlisted).map(row).collect()
    }

    /// The marks that must be held against the order, with [`Trails::lacks_hashes`].
    pub fn marks(&self) -> Vec<Mark> {
        let starts = self.roll_calls.open.iter().filter_map(|it| Some(it.start.seen()?.mark));
        let in_question = |it: &Arc<Saved>| {
            let is_an_answer = self.roll_calls.is_answered_by(it);
            Some(it.seen()?.mark)
                .filter(|mark| is_an_answer || !self.trails.is_of_this_fleet(*mark))
        };
        starts.chain(self.sightings.iter().filter_map(in_question)).collect()
    }

    /// The count needs the order from here on.
    pub fn first_answered(&self) -> u64 {
        let answers = self.sightings.iter().filter(|it| self.roll_calls.is_answered_by(it));
        answers.filter_map(|it| self.position_of(it)).min().unwrap_or(u64::MAX)
    }

    /// How much of the order an answer provably follows.
    fn position_of(&self, answer: &Saved) -> Option<u64> {
        if let Some(seen) = answer.signed_seen() {
            return self.trails.proven(seen.mark);
        }
        // It follows what its roll call follows. Nobody signs that, so it is believed only while it is needed.
        let answered = self.roll_calls.open.iter().filter(|it| it.is_answered_by(answer));
        let marks = answered.filter_map(|it| Some(it.start.seen()?.mark));
        let marks = marks.filter(|_| self.has_old_nodes);
        Some(marks.filter_map(|it| self.trails.proven(it)).max().unwrap_or(0))
    }

    fn missing_from(
        &self,
        name: &str,
        crew: Option<&str>,
        sightings: &[&Saved],
        takings_back: &HashMap<Short, &Saved>,
    ) -> Vec<usize> {
        let answers = sightings.iter().filter(|it| self.roll_calls.is_answered_by(it));
        let answers = Vec::from_iter(answers);
        let position = answers.iter().filter_map(|it| self.position_of(it)).max().unwrap_or(0);

        let mut followed = HashMap::<Short, u64>::new();
        let named =
            answers.iter().filter_map(|it| it.signed_seen()).flat_map(|it| &it.takings_back);
        for taking_back in named.filter_map(|it| takings_back.get(it)) {
            let turn = followed.entry(taking_back.proven_stream()).or_default();
            *turn = taking_back.turn.max(*turn);
        }
        let is_followed = |it: &&Saved| followed.get(&it.proven_stream()) >= Some(&it.turn);

        let stands = position >= self.trails.last_exposed(name, crew)
            && sightings.iter().filter(|it| it.takes_back()).all(is_followed);
        let open = self.roll_calls.open.iter().enumerate();
        open.filter(|(_, call)| !stands || !answers.iter().any(|it| call.is_answered_by(it)))
            .map(|(index, _)| index)
            .collect()
    }
}
