//! Locks that are not where their owners were sent.
//!
//! A lock can only make its owner safer, so it is always taken. But it may show that a second crew
//! is on a turbine. So such a lock is an alarm and is on no permit, and its owner's crew is sent
//! nowhere else until it is off. Who is of which crew is as the register has it now.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, Timestamp};

use crate::work::Work;
use crate::{Flaw, Lock, Lockout, Owner, Refusal, Register, is_same_name};

/// For a crew that has been relieved to climb down and step across.
const LEAVING_MAX: Duration = Duration::from_secs(3600);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stray<'a> {
    pub lockout: &'a Lockout,
    pub lock: &'a Lock,
    pub why: Astray<'a>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Astray<'a> {
    /// Another crew is on this turbine, or its owner's crew is sent to another.
    NotDispatched,
    /// Its owner has a lock on that one too.
    AlsoOn(&'a Lockout),
}

impl Register {
    /// As the register spells it.
    fn crew_of(&self, person: &str) -> Option<&String> {
        Some(&self.crew(self.person(person).ok()?.crew.as_ref()?).ok()?.name)
    }

    /// They are of its crew. One who is of none counts if they are in charge of it, or if the
    /// register does not say who is of it.
    fn is_dispatched(&self, lockout: &Lockout, person: &String) -> bool {
        let Some(sent) = &lockout.dispatch else { return false };
        let is_sent = |crew: &String| is_same_name(crew, &sent.crew);
        self.crew_of(person).map_or_else(
            || {
                let in_charge = [&lockout.holder, &sent.dispatcher].map(Owner::person);
                in_charge.contains(&Some(person))
                    || !self.people().any(|it| it.crew.as_ref().is_some_and(is_sent))
            },
            is_sent,
        )
    }
}

impl Work {
    fn crew_of(&self, person: &str) -> Option<&String> {
        self.register.as_deref()?.crew_of(person)
    }

    pub(crate) fn is_dispatched(&self, lockout: &Lockout, person: &String) -> bool {
        let register = self.register.as_deref();
        register.map_or(lockout.dispatch.is_some(), |it| it.is_dispatched(lockout, person))
    }

    /// A change of the register makes no new permit, so it may not alter who is on one. Nor may it
    /// free a relieved crew to be sent away from one of its locks.
    pub(crate) fn ensure_crews_stay(
        &self,
        before: &Register,
        after: &Register,
    ) -> Result<(), Refusal> {
        for (lockout, _) in self.lockouts.crewed() {
            for (_, person) in lockout.locked_on() {
                let stays = before.crew_of(person).is_none_or(|was| {
                    after.crew_of(person).is_some_and(|it| is_same_name(it, was))
                });
                let [was_listed, is_listed] =
                    [before, after].map(|it| it.is_dispatched(lockout, person));
                Flaw::InUse.unless(stays && was_listed == is_listed, person)?;
            }
        }
        Ok(())
    }

    pub(crate) fn strays(&self, now: Timestamp) -> Vec<Stray<'_>> {
        let locks = || self.lockouts.iter().flat_map(|it| it.locks.iter().map(move |on| (it, on)));
        let mut places = BTreeMap::<_, Vec<_>>::new();
        locks().for_each(|(lockout, lock)| places.entry(&lock.person).or_default().push(lockout));
        let strays = locks().filter_map(|(lockout, lock)| {
            let why = match self.is_in_place(lockout, lock, now) {
                true => Astray::AlsoOn(
                    places[&lock.person].iter().find(|it| !self.is_tied_to(lockout, it.id))?,
                ),
                false => Astray::NotDispatched,
            };
            Some(Stray { lockout, lock, why })
        });
        strays.collect()
    }

    fn is_in_place(&self, lockout: &Lockout, lock: &Lock, now: Timestamp) -> bool {
        if lockout.dispatch.is_some() {
            let is_leaving = lock.relieved.is_some_and(|since| now.since(since) <= LEAVING_MAX);
            return is_leaving || self.is_dispatched(lockout, &lock.person);
        }
        // A crew is sent to one end of a cable, and hangs its locks at both.
        if self
            .other_parts(lockout)
            .any(|it| it.dispatch.is_some() && self.is_in_place(it, lock, now))
        {
            return true;
        }
        // One crew may hang its locks before it is sent.
        let first = lockout.locks.iter().find_map(|it| self.crew_of(&it.person));
        self.crew_of(&lock.person)
            .is_none_or(|crew| Some(crew) == first && self.lockouts.place_of(crew).is_none())
    }

    /// For a crew that is to be sent to the lockout which has the grant `to`.
    pub(crate) fn ensure_no_locks_elsewhere(&self, crew: &str, to: Hash) -> Result<(), Refusal> {
        let has_any = |it: &&Lockout| !it.locks.is_empty() || !it.holds.is_empty();
        for lockout in self.lockouts.iter().filter(has_any) {
            let is_of_it = |person| self.is_of_crew(person, crew);
            if !self.is_tied_to(lockout, to)
                && let Some((lock, person)) = lockout.locked_on().find(|(_, it)| is_of_it(it))
            {
                let (person, turbine) = (person.clone(), lockout.turbine.clone());
                return Err(Refusal::CrewLockedOn { person, turbine, lock });
            }
        }
        Ok(())
    }

    pub(crate) fn is_of_crew(&self, person: &str, crew: &str) -> bool {
        let listed = self.register.as_deref().and_then(|it| it.crew(crew).ok());
        listed.is_some_and(|it| self.crew_of(person) == Some(&it.name))
    }
}
