//! The rules that keep crews alive: a turbine has one live lockout, a lockout one crew, and a crew
//! one place; and nothing is freed while anyone's own lock is on.
//!
//! The first two hold by the shape of the data. No rule here reads the time or the roster, so a
//! grant can't lapse with either. Each rule is a check that yields a [`Change`], and only a change
//! alters the state, so screening a request and judging a proposal can't drift apart. Who may ask
//! for what is for `authority` to say, and whose isolation report counts for `isolation`.

use tidewatch_fleet::{Hash, Timestamp};

use super::{Change, Dispatch, Lock, Lockout, Lockouts, Owner, Verdict};
use crate::{Held, Hold, Override, Refusal};

/// Past this many lockouts, which is many times the turbines, each member's tokens are kept to
/// their share. Liars can then neither grow the ledger without bound nor keep others from locking out.
const CROWDED: usize = 16_384;
const SHARE: usize = 32;
/// Two full transfer vessels, at a change of shift.
pub(crate) const LOCKS_MAX: usize = 24;

impl Lockouts {
    pub fn lock_out(&self, lockout: Lockout) -> Verdict {
        if let Some(live) = self.on(&lockout.turbine) {
            return Err(Refusal::TurbineLocked { lockout: live.id });
        }
        let member = lockout.holder.member();
        let has_share = member.is_some() && self.held.get(&member) >= Some(&SHARE);
        if self.by_turbine.len() >= CROWDED && has_share {
            return Err(Refusal::TooManyLockouts);
        }
        Ok(Change::Put(Box::new(lockout)))
    }

    /// Both or neither.
    pub fn lock_out_and_dispatch(&self, lockout: Lockout, dispatch: Dispatch) -> Verdict {
        self.lock_out(lockout.clone())?;
        self.send(&lockout, dispatch)
    }

    pub fn dispatch(&self, lockout: Hash, dispatch: Dispatch) -> Verdict {
        let lockout = self.lockout(lockout)?;
        match &lockout.dispatch {
            Some(aboard) => Err(Refusal::LockoutHasCrew { dispatch: aboard.id }),
            None => self.send(lockout, dispatch),
        }
    }

    /// Its crew may have come off unheard of, from a turbine that is running. So it needs an
    /// isolation report.
    pub fn restore(&self, lockout: Hash, dispatch: Dispatch) -> Verdict {
        self.dispatch(lockout, dispatch.clone())?;
        self.send(&Lockout { needs_isolation: true, ..self.lockout(lockout)?.clone() }, dispatch)
    }

    /// The locks of those who are relieved stay on, until each takes their own off.
    pub fn relieve(
        &self,
        dispatch: Hash,
        relief: Dispatch,
        was_sent: impl Fn(&Lockout, &Lock) -> bool,
    ) -> Verdict {
        let (lockout, Dispatch { dispatcher, .. }) = self.live_dispatch(dispatch)?;
        let mut next = lockout.clone();
        for lock in next.locks.iter_mut().filter(|it| was_sent(lockout, it)) {
            lock.relieved = Some(relief.since);
        }
        self.send(&next, Dispatch { dispatcher: dispatcher.clone(), ..relief })
    }

    fn send(&self, lockout: &Lockout, dispatch: Dispatch) -> Verdict {
        lockout.ensure_no_hold(|_| true)?;
        // Only a hold can have brought a second that may be of the same turbine.
        if let Some(other) = self.all_on(&lockout.turbine).find(|it| it.id != lockout.id) {
            return Err(Refusal::TurbineLocked { lockout: other.id });
        }
        match self.place_of(&dispatch.crew) {
            Some(elsewhere) => Err(Refusal::CrewBusy { dispatch: elsewhere }),
            None => lockout.with_arrival(|it| it.dispatch = Some(dispatch)),
        }
    }

    pub fn clear(&self, dispatch: Hash) -> Verdict {
        let (lockout, _) = self.live_dispatch(dispatch)?;
        lockout.ensure_no_locks()?;
        lockout.ensure_no_hold(|it| it.of == Held::Lock)?;
        lockout.with(|it| it.dispatch = None)
    }

    pub fn release(&self, lockout: Hash) -> Verdict {
        let lockout = self.lockout(lockout)?;
        lockout.ensure_no_locks()?;
        lockout.ensure_no_hold(|_| true)?;
        match &lockout.dispatch {
            Some(aboard) => Err(Refusal::CrewAboard { dispatch: aboard.id }),
            None => Ok(Change::Free { turbine: lockout.turbine.clone() }),
        }
    }

    /// It asks for no dispatch and no isolation, since a lock can only make its owner safer.
    pub fn lock_on(&self, lockout: Hash, lock: Lock) -> Verdict {
        let lockout = self.lockout(lockout)?;
        match lockout.locks.iter().find(|on| on.person == lock.person) {
            Some(on) => Err(Refusal::LockOn { person: lock.person, lock: on.id }),
            None if lockout.locks.len() >= LOCKS_MAX => Err(Refusal::TooManyLocks),
            None => lockout.with_arrival(|it| it.locks.push(lock)),
        }
    }

    pub fn lock_off(&self, lock: Hash) -> Verdict {
        self.live_lock(lock)?.0.with(|it| it.locks.retain(|on| on.id != lock))
    }

    /// The grant keeps its id and stays live throughout, so protection has no gap.
    pub fn hand_over(&self, grant: Hash, to: Owner) -> Verdict {
        match self.live_dispatch(grant) {
            Ok((lockout, dispatch)) => {
                let dispatch = Dispatch { dispatcher: to, ..dispatch.clone() };
                lockout.with(|it| it.dispatch = Some(dispatch))
            }
            Err(_) => self.lockout(grant)?.with(|it| it.holder = to),
        }
    }

    pub fn extend(&self, grant: Hash, due: Timestamp) -> Verdict {
        match self.live_dispatch(grant) {
            Ok((lockout, _)) => {
                lockout.with(|it| it.dispatch.iter_mut().for_each(|it| it.due = due))
            }
            Err(_) => self.lockout(grant)?.with(|it| it.due = Some(due)),
        }
    }

    /// Whose a dispatch or a lockout is.
    pub fn owner(&self, grant: Hash) -> Result<&Owner, Refusal> {
        match self.live_dispatch(grant) {
            Ok((_, dispatch)) => Ok(&dispatch.dispatcher),
            Err(_) => Ok(&self.lockout(grant)?.holder),
        }
    }

    /// Does what the grant's owner could have done, and no more: a crew or a lock still blocks.
    pub fn end(&self, grant: Hash) -> Verdict {
        if self.live_dispatch(grant).is_ok() { self.clear(grant) } else { self.release(grant) }
    }

    /// The one way that a lock comes off without its owner. The caller has checked what its signers saw.
    pub fn overrule(&self, order: &Override, to: Option<Owner>) -> Verdict {
        let mut next = self.lockout(order.lockout)?.clone();
        let Override { seen, remove, .. } = order;
        if !remove.iter().all(|person| seen.people.contains(person)) {
            return Err(Refusal::NoSuchLock);
        }
        next.locks.retain(|lock| !remove.contains(&lock.person));
        if order.release {
            next.ensure_no_locks()?;
            next.ensure_no_hold(|_| true)?;
            return Ok(Change::Free { turbine: next.turbine });
        }
        if let Some(to) = to {
            next.dispatch.iter_mut().for_each(|dispatch| dispatch.dispatcher = to.clone());
            next.holder = to;
        }
        Ok(Change::Put(Box::new(next)))
    }

    pub fn end_hold(&self, hold: &Hold) -> Verdict {
        match self.hold(hold.id).ok_or(Refusal::NoSuchHold)? {
            (lockout, live) if live == hold => lockout.with(|it| it.holds.retain(|it| it != hold)),
            _ => Err(Refusal::NotAsSigned),
        }
    }
}

impl Lockout {
    fn ensure_no_locks(&self) -> Result<(), Refusal> {
        self.locks.first().map_or(Ok(()), |Lock { id, person, .. }| {
            Err(Refusal::LockOn { person: person.clone(), lock: *id })
        })
    }

    fn ensure_no_hold(&self, counts: impl Fn(&Hold) -> bool) -> Result<(), Refusal> {
        self.holds
            .iter()
            .find(|it| counts(it))
            .map_or(Ok(()), |it| Err(Refusal::Held { hold: it.id }))
    }

    pub(crate) fn held_by(&self, hold: Hold) -> Change {
        let mut next = self.clone();
        next.holds.push(hold);
        Change::Put(Box::new(next))
    }

    pub(crate) fn due_as_soon_as(&self, grant: &Hold) -> Change {
        let mut next = self.clone();
        if next.id == grant.id {
            next.due = next.due.into_iter().chain(grant.due).min();
        }
        if let Some((sent, due)) =
            next.dispatch.as_mut().filter(|it| it.id == grant.id).zip(grant.due)
        {
            sent.due = sent.due.min(due);
        }
        Change::Put(Box::new(next))
    }

    fn with(&self, edit: impl FnOnce(&mut Lockout)) -> Verdict {
        let mut next = self.clone();
        edit(&mut next);
        Ok(Change::Put(Box::new(next)))
    }

    fn with_arrival(&self, edit: impl FnOnce(&mut Lockout)) -> Verdict {
        self.with(|it| {
            it.arrivals += 1;
            edit(it);
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tidewatch_fleet::{MemberId, codec};

    use super::*;
    use crate::edition::Edition;

    fn id(number: usize) -> Hash {
        Hash::of("test", &number)
    }

    fn lockout(number: usize, holder: &Owner) -> Lockout {
        Lockout {
            id: id(number),
            turbine: format!("T{number}"),
            holder: holder.clone(),
            reason: None,
            since: Timestamp(0),
            due: None,
            dispatch: None,
            locks: Vec::new(),
            holds: Vec::new(),
            arrivals: 0,
            needs_isolation: false,
            isolation: None,
            proved_dead: None,
            reported_by: None,
            retraction: None,
            changed_at: 0,
        }
    }

    /// It compares the best of many tries, on which a busy machine has no effect.
    #[test]
    fn a_dispatch_takes_no_longer_among_thousands_of_lockouts_than_among_a_few() {
        let holder = Owner::Token(MemberId(0), None);
        let crew = |number: usize| {
            let (crew, dispatcher) = (format!("{}{number}", "C".repeat(58)), holder.clone());
            let (since, due) = Default::default();
            Dispatch { id: id(!number), crew, dispatcher, since, due }
        };
        let [few, thousands] = [8, 8000].map(|crews| {
            let (mut lockouts, empty) = (Lockouts::default(), lockout(0, &holder));
            for number in 1..=crews {
                let crewed = Lockout { dispatch: Some(crew(number)), ..lockout(number, &holder) };
                lockouts.make(Change::Put(Box::new(crewed)), 0, Edition::Rules7);
            }
            let time_one = |_| {
                let began = Instant::now();
                assert!(lockouts.send(&empty, crew(0)).is_ok());
                began.elapsed()
            };
            (0..100).map(time_one).min().unwrap()
        });
        assert!(thousands < few * 30, "{thousands:?}, against {few:?}");
    }

    #[test]
    fn once_crowded_a_holder_is_kept_to_its_share_by_a_count_that_survives_storage() {
        let mut lockouts = Lockouts::default();
        let [greedy, modest] = [0, 1].map(|member| Owner::Token(MemberId(member), None));
        let mut taken = 0..;
        let mut lock_out = |lockouts: &mut Lockouts, holder: &Owner| {
            let number = taken.next().unwrap();
            lockouts
                .lock_out(lockout(number, holder))
                .map(|it| lockouts.make(it, 0, Edition::Rules7))
        };
        (0..CROWDED).for_each(|_| lock_out(&mut lockouts, &greedy).unwrap());
        assert_eq!(lock_out(&mut lockouts, &greedy), Err(Refusal::TooManyLockouts));

        lockouts.make(lockouts.hand_over(id(0), modest.clone()).unwrap(), 0, Edition::Rules7);
        (1..SHARE).for_each(|_| lock_out(&mut lockouts, &modest).unwrap());
        assert_eq!(lock_out(&mut lockouts, &modest), Err(Refusal::TooManyLockouts));
        lockouts.make(lockouts.release(id(0)).unwrap(), 0, Edition::Rules7);
        assert_eq!(lock_out(&mut lockouts, &modest), Ok(()));
        assert!(codec::decode::<Lockouts>(&codec::encode(&lockouts)).unwrap() == lockouts);
    }
}
