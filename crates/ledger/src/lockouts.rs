//! The rules that keep crews alive: a turbine has one live lockout, a lockout one crew, and a crew
//! one place; and nothing is freed while anyone's own lock is on.
//!
//! The first two hold by the shape of the data. No rule here reads the time or the roster, so a
//! grant can't lapse with either. Each rule is a check that yields a [`Change`], and only a change
//! alters the state, so screening a request and judging a proposal can't drift apart. Who may ask
//! for what is for `authority` to say, and whose word counts for `isolation`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Roster, Timestamp};

use crate::ledger::time::Fall;
use crate::names::Index;
use crate::{Aboard, Held, Hold, Isolation, Override, ProvedDead, Refusal, canonical};

/// Past this many lockouts, which is many times the turbines, each member's tokens are kept to
/// their share. Liars can then neither grow the ledger without bound nor keep others from locking out.
const CROWDED: usize = 16_384;
const SHARE: usize = 32;
/// As many turbines as a register can have. Only a trial fleet can make up more.
const RETRACTED_MAX: usize = 16_384;
/// From each member. A further one takes the place of its oldest, so no member can push out another's.
const RETRACTED_IDS_MAX: usize = 256;

/// A refounding gives positions out again, and a plant may still hold a word that names one of them.
/// So a lockout that may be older than its fleet adds this to its retractions, once for each refounding
/// that the fleet has had. No position reaches it.
pub const REFOUNDING_STEP: u64 = 1_000_000_000_000;

/// Two full transfer vessels, at a change of shift.
pub(crate) const LOCKS_MAX: usize = 24;

/// Whose a grant is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    /// A token's name at one node. Where the stewards gave it to a member, any of its tokens.
    Token(MemberId, Option<String>),
    Person(String),
}

impl Owner {
    pub fn member(&self) -> Option<MemberId> {
        match self {
            Owner::Token(member, _) => Some(*member),
            Owner::Person(_) => None,
        }
    }

    pub fn person(&self) -> Option<&String> {
        match self {
            Owner::Token(..) => None,
            Owner::Person(name) => Some(name),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lockout {
    pub id: Hash,
    pub turbine: String,
    pub holder: Owner,
    /// The start of it. The order has it whole.
    pub reason: Option<String>,
    pub since: Timestamp,
    /// When it should have been released. Nothing but an alarm follows from that.
    pub due: Option<Timestamp>,
    pub dispatch: Option<Dispatch>,
    pub locks: Vec<Lock>,
    /// What a former fleet had on its turbine besides (see `restoring`).
    pub holds: Vec<Hold>,
    /// How many dispatches and locks it has had.
    pub arrivals: u64,
    /// The register asks for its platform's word, or a retraction may stand that it does not show.
    pub needs_isolation: bool,
    pub isolation: Option<Isolation>,
    /// It may have lapsed. No retraction has followed it.
    pub proved_dead: Option<ProvedDead>,
    /// A person who has said that it is not isolated, until a supervisor has answered that.
    pub reported_by: Option<String>,
    /// The position of its last retraction, plus [`REFOUNDING_STEP`] for each refounding.
    pub retraction: Option<u64>,
    /// The position of the decision that last changed it.
    pub changed_at: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispatch {
    pub id: Hash,
    pub crew: String,
    pub dispatcher: Owner,
    pub since: Timestamp,
    pub due: Timestamp,
}

/// One person's own lock.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub id: Hash,
    pub person: String,
    pub since: Timestamp,
    /// When another crew took the place of its owner's.
    pub relieved: Option<Timestamp>,
}

impl Lockout {
    pub fn aboard(&self) -> Aboard {
        let dispatch = self.dispatch.as_ref();
        Aboard {
            crew: dispatch.map(|dispatch| dispatch.crew.clone()),
            people: self.locks.iter().map(|lock| lock.person.clone()).collect(),
            digest: Hash::of("aboard", &(self.grants().collect::<Vec<_>>(), self.arrivals)),
        }
    }

    /// The ids of itself, its dispatch, its locks and its holds.
    pub fn grants(&self) -> impl Iterator<Item = Hash> {
        let dispatch = self.dispatch.iter().map(|dispatch| dispatch.id);
        let (locks, holds) = (self.locks.iter().map(|it| it.id), self.holds.iter().map(|it| it.id));
        [self.id].into_iter().chain(dispatch).chain(locks).chain(holds)
    }

    /// Each of those, as a survivor would bring it to another fleet.
    pub fn as_holds(&self) -> impl Iterator<Item = Hold> {
        let own =
            Hold { id: self.id, of: Held::Lockout, owner: self.holder.clone(), due: self.due };
        let dispatch = self.dispatch.iter().cloned();
        let crew = dispatch.map(|it| Hold {
            id: it.id,
            of: Held::Crew(it.crew),
            owner: it.dispatcher,
            due: Some(it.due),
        });
        let locks = self.locks.iter().cloned();
        let locks = locks.map(|it| Hold {
            id: it.id,
            of: Held::Lock,
            owner: Owner::Person(it.person),
            due: None,
        });
        [own].into_iter().chain(crew).chain(locks).chain(self.holds.iter().cloned())
    }

    /// Its holder, its dispatcher and those with a lock on.
    pub fn people(&self) -> impl Iterator<Item = &String> {
        let dispatcher = self.dispatch.iter().filter_map(|it| it.dispatcher.person());
        let locks = self.locks.iter().map(|lock| &lock.person);
        self.holder.person().into_iter().chain(dispatcher).chain(locks)
    }

    /// Those who are on it or may be, each by their lock or their hold.
    pub(crate) fn locked_on(&self) -> impl Iterator<Item = (Hash, &String)> {
        let held = self.holds.iter().filter_map(|it| Some((it.id, it.person()?)));
        self.locks.iter().map(|it| (it.id, &it.person)).chain(held)
    }

    /// The crews that are on it or may be, each by its dispatch or its hold.
    fn crews(&self) -> impl Iterator<Item = (Hash, &String)> {
        let held = self.holds.iter().filter_map(|it| Some((it.id, it.crew()?)));
        self.dispatch.iter().map(|it| (it.id, &it.crew)).chain(held)
    }

    fn heeds_a_word(&self) -> bool {
        self.needs_isolation || self.isolation.is_some() || self.proved_dead.is_some()
    }

    fn retract_at(&mut self, position: u64) {
        let refoundings = self.retraction.unwrap_or(0) / REFOUNDING_STEP;
        self.retraction = Some(refoundings * REFOUNDING_STEP + position);
        self.proved_dead = None;
    }

    fn doubt(&mut self) {
        self.isolation.take_if(|word| word.isolated);
        (self.needs_isolation, self.proved_dead) = (true, None);
    }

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

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub(crate) struct Lockouts {
    /// By the canonical name. One that came for a hold adds its own, if that was taken.
    by_turbine: BTreeMap<String, Lockout>,
    /// The name of each turbine whose last word is a retraction. It outlasts a lockout.
    retracted: BTreeSet<String>,
    /// By a turbine's canonical name, the person whose retraction nobody has answered. So does this.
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
    Word {
        turbines: Vec<String>,
        word: Isolation,
        person: Option<String>,
    },
    /// A retraction that also holds for a lockout that is yet to be granted under this id.
    RetractId {
        turbines: Vec<String>,
        word: Isolation,
        named: RetractedId,
    },
    ProvedDead(Box<Lockout>),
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

    pub fn is_retracted(&self, turbine: &str) -> bool {
        self.retracted_as.get(turbine).is_some()
    }

    pub fn reported_by(&self, turbine: &str) -> Option<String> {
        self.reported.get(&canonical(turbine)).cloned()
    }

    pub fn make(&mut self, change: Change, position: u64) {
        match change {
            Change::Put(mut lockout) => {
                if self.on(&lockout.turbine).is_none_or(|it| it.id != lockout.id) {
                    self.heed_retracted_ids(&mut lockout);
                }
                self.free(&lockout.turbine);
                let mut key = canonical(&lockout.turbine);
                if self.by_turbine.contains_key(&key) {
                    key = format!("{key} {}", lockout.turbine);
                }
                self.index(&key, &lockout);
                self.by_turbine.insert(key, Lockout { changed_at: position, ..*lockout });
            }
            Change::Free { turbine } => self.free(&turbine),
            Change::Word { turbines, word, person } => {
                turbines.iter().for_each(|it| self.note(it, &word, &person, position))
            }
            Change::RetractId { turbines, word, named } => {
                turbines.iter().for_each(|it| self.note(it, &word, &named.person, position));
                let own = self.retracted_ids.entry(word.by).or_default();
                own.retain(|it| *it != named);
                if own.len() >= RETRACTED_IDS_MAX {
                    own.remove(0);
                }
                own.push(named);
            }
            Change::ProvedDead(lockout) => {
                self.remember(&lockout.turbine, false);
                self.reported.remove(&canonical(&lockout.turbine));
                self.make(Change::Put(lockout), position);
            }
        }
    }

    /// A new lockout whose id has been retracted begins as if its turbine's name had been.
    fn heed_retracted_ids(&mut self, new: &mut Lockout) {
        let all = self.retracted_ids.values().flatten();
        let naming = all.filter(|it| it.id.unpadded().contains(&new.id));
        // A person's takes more to answer than a node's.
        let Some(person) = naming.map(|it| it.person.clone()).max() else { return };
        if let Some(person) = person {
            self.reported.insert(canonical(&new.turbine), person.clone());
            new.reported_by = Some(person);
        }
        new.needs_isolation = true;
        self.remember(&new.turbine, true);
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

    fn note(&mut self, turbine: &str, word: &Isolation, person: &Option<String>, position: u64) {
        match person {
            Some(person) => _ = self.reported.insert(canonical(turbine), person.clone()),
            None if word.isolated => _ = self.reported.remove(&canonical(turbine)),
            None => {}
        }
        let reported_by = self.reported_by(turbine);
        if let Some(lockout) = self.by_turbine.get_mut(&self.key(turbine)) {
            (lockout.isolation, lockout.changed_at) = (Some(word.clone()), position);
            lockout.reported_by = reported_by;
            if !word.isolated {
                lockout.retract_at(position);
            }
        }
        self.remember(turbine, !word.isolated);
    }

    /// A retraction that could be of another turbine too stays, until a word under its own spelling.
    fn remember(&mut self, turbine: &str, is_retracted: bool) {
        if let Some(name) = self.retracted_as.remove(turbine) {
            self.retracted.remove(&name);
        }
        if is_retracted && self.retracted.len() < RETRACTED_MAX {
            self.retracted.insert(turbine.into());
            self.retracted_as.insert(turbine, turbine.into());
        }
    }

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

    pub fn dispatch(&self, lockout: Hash, dispatch: Dispatch) -> Verdict {
        let lockout = self.lockout(lockout)?;
        match &lockout.dispatch {
            Some(aboard) => Err(Refusal::LockoutHasCrew { dispatch: aboard.id }),
            None => self.send(lockout, dispatch),
        }
    }

    /// Its crew may have come off unheard of, from a turbine that is running. So it needs a word.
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

    /// The dispatch or the hold by which a crew is on a turbine.
    pub fn place_of(&self, crew: &str) -> Option<Hash> {
        self.crews.get(crew)?.first().copied()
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

    /// To name the lockout is to name every retraction that was ordered before it.
    pub fn isolate(&self, lockout: Hash, after: Option<u64>, word: Isolation) -> Verdict {
        let Lockout { turbine, retraction, .. } = self.lockout(lockout)?;
        if retraction.is_some() && after != *retraction {
            return Err(Refusal::Superseded);
        }
        Ok(Change::Word { turbines: vec![turbine.clone()], word, person: None })
    }

    /// It takes the place of a retraction, but a platform's "isolated" stands beside it.
    pub fn prove_dead(&self, lockout: Hash, after: Option<u64>, word: ProvedDead) -> Verdict {
        let mut next = self.lockout(lockout)?.clone();
        if after != next.retraction {
            return Err(Refusal::Superseded);
        }
        if word.until < word.since {
            return Err(Refusal::Expired);
        }
        next.needs_isolation |= next.isolation.take_if(|it| !it.isolated).is_some();
        (next.proved_dead, next.reported_by) = (Some(word), None);
        Ok(Change::ProvedDead(Box::new(next)))
    }

    /// It needs no lockout, and then holds for the turbine's next. `others` could be meant too.
    pub fn retract(
        &self,
        turbines: Vec<String>,
        word: Isolation,
        person: Option<String>,
    ) -> Verdict {
        let is_known = |it: &String| self.is_retracted(it) || self.on(it).is_some();
        if self.retracted.len() >= RETRACTED_MAX && !turbines.iter().any(is_known) {
            return Err(Refusal::NoSuchLockout);
        }
        Ok(Change::Word { turbines, word, person })
    }

    /// A refounding may leave out a retraction that no survivor knows of. So it counts as one
    /// wherever a platform's word matters, and no earlier word counts anywhere.
    pub fn doubt_isolation(&mut self, retraction: u64) {
        for lockout in self.by_turbine.values_mut() {
            if lockout.heeds_a_word() {
                lockout.doubt();
            }
            lockout.retraction = Some(retraction);
        }
    }

    /// Nobody can tell how much is left of a proving, so each ends.
    pub fn redate(&mut self, fall: Fall) {
        for lockout in self.by_turbine.values_mut() {
            lockout.proved_dead = None;
            fall.redate(&mut lockout.since, lockout.due.as_mut());
            lockout
                .dispatch
                .iter_mut()
                .for_each(|it| fall.redate(&mut it.since, Some(&mut it.due)));
            let locks = lockout
                .locks
                .iter_mut()
                .flat_map(|it| it.relieved.iter_mut().chain([&mut it.since]));
            let word = lockout.isolation.iter_mut().map(|it| &mut it.said);
            locks.chain(word).for_each(|date| fall.redate(date, None));
        }
    }

    /// A member that is out can take nothing back. So its leaving, at `position`, does that for it.
    /// That goes for a word that is yet to be granted too, which it could bring after a readmission.
    pub fn doubt_former_members(
        &mut self,
        roster: &Roster,
        has_lost_its_platform: impl Fn(&str) -> bool,
        position: u64,
    ) {
        let is_void = |word: &Isolation| word.isolated && roster.active(word.by).is_none();
        let is_in_doubt = |it: &&mut Lockout| {
            it.isolation.as_ref().is_some_and(is_void) || has_lost_its_platform(&it.turbine)
        };
        for lockout in self.by_turbine.values_mut().filter(is_in_doubt) {
            lockout.doubt();
            lockout.retract_at(position);
            lockout.changed_at = position;
        }
    }

    /// Its live lockout is boarded only on a word, and so are its next until it has had one.
    pub fn require_word(&mut self, turbine: &str) {
        for key in self.turbines.all(turbine) {
            self.by_turbine.entry(key.clone()).and_modify(|it| it.needs_isolation = true);
        }
        self.remember(turbine, true);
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

    /// Does what the grant's owner could have done, and no more: a crew or a lock still blocks.
    pub fn end(&self, grant: Hash) -> Verdict {
        if self.live_dispatch(grant).is_ok() { self.clear(grant) } else { self.release(grant) }
    }

    /// The one way that a lock comes off without its owner.
    pub fn overrule(&self, order: &Override, to: Option<Owner>) -> Verdict {
        let mut next = self.lockout(order.lockout)?.clone();
        let Override { seen, remove, .. } = order;
        if next.aboard() != *seen {
            return Err(Refusal::NotAsSigned);
        }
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

    pub fn hold(&self, id: Hash) -> Option<(&Lockout, &Hold)> {
        self.iter().find_map(|it| Some((it, it.holds.iter().find(|hold| hold.id == id)?)))
    }

    pub fn end_hold(&self, hold: &Hold) -> Verdict {
        match self.hold(hold.id).ok_or(Refusal::NoSuchHold)? {
            (lockout, live) if live == hold => lockout.with(|it| it.holds.retain(|it| it != hold)),
            _ => Err(Refusal::NotAsSigned),
        }
    }

    pub fn lockout(&self, id: Hash) -> Result<&Lockout, Refusal> {
        self.iter().find(|lockout| lockout.id == id).ok_or(Refusal::NoSuchLockout)
    }

    /// For a retraction, whose node may have been given only the first digits of the id.
    pub fn all_like(&self, id: Hash) -> impl Iterator<Item = &Lockout> {
        let ids = id.unpadded();
        self.iter().filter(move |lockout| ids.contains(&lockout.id))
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

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use tidewatch_fleet::codec;

    use super::*;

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
    fn it_takes_no_longer_to_send_a_crew_among_thousands_than_among_a_few() {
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
                lockouts.make(Change::Put(Box::new(crewed)), 0);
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
            lockouts.lock_out(lockout(number, holder)).map(|it| lockouts.make(it, 0))
        };
        (0..CROWDED).for_each(|_| lock_out(&mut lockouts, &greedy).unwrap());
        assert_eq!(lock_out(&mut lockouts, &greedy), Err(Refusal::TooManyLockouts));

        lockouts.make(lockouts.hand_over(id(0), modest.clone()).unwrap(), 0);
        (1..SHARE).for_each(|_| lock_out(&mut lockouts, &modest).unwrap());
        assert_eq!(lock_out(&mut lockouts, &modest), Err(Refusal::TooManyLockouts));
        lockouts.make(lockouts.release(id(0)).unwrap(), 0);
        assert_eq!(lock_out(&mut lockouts, &modest), Ok(()));
        assert!(codec::decode::<Lockouts>(&codec::encode(&lockouts)).unwrap() == lockouts);
    }
}
