//! The lockout rules, written a second time and as plainly as possible. The simulator and the lab
//! both hold the order against them. It imports none of Tidewatch, so it can't share a mistake.
//!
//! Each caller brings its own ids for grants, and its own idea of *who* asked: the simulator knows
//! what each person really signed, and the lab only what the API shows.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

/// The rule that is broken, in words.
pub type Verdict = Result<(), &'static str>;

pub fn require(holds: bool, rule: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(rule) }
}

/// A decision that bears on a lockout.
#[derive(Debug, Clone)]
pub enum Step<Id, Who> {
    Lockout {
        turbine: String,
        position: u64,
    },
    Dispatch {
        lockout: Id,
        crew: String,
    },
    /// The lockout has the decision's id, and the dispatch has this one.
    LockoutAndDispatch {
        turbine: String,
        position: u64,
        dispatch: Id,
        crew: String,
    },
    Relieve {
        dispatch: Id,
        crew: String,
    },
    Clear {
        dispatch: Id,
    },
    Release {
        lockout: Id,
    },
    LockOn {
        lockout: Id,
        person: Who,
    },
    LockOff {
        lock: Id,
    },
    Handover {
        grant: Id,
        to: Who,
    },
    Override {
        lockout: Id,
        seen: Vec<Who>,
        remove: Vec<Who>,
        to: Option<Who>,
        release: bool,
    },
    /// `after` is the position of the retraction that it names.
    Isolation {
        lockout: Id,
        after: Option<u64>,
        /// A supervisor signed it or, with no register, it was given by hand.
        answers_people: bool,
    },
    /// `until` is by the caller's clock.
    ProveDead {
        lockout: Id,
        after: Option<u64>,
        until: u64,
    },
    Retraction {
        turbine: String,
        position: u64,
        /// Signed or not.
        is_a_persons: bool,
    },
}

#[derive(Debug, Clone)]
pub struct Lockout<Id, Who> {
    pub turbine: String,
    pub holder: Who,
    pub dispatch: Option<Dispatch<Id, Who>>,
    /// In the order in which they were hung.
    pub locks: Vec<(Id, Who)>,
    pub is_isolated: bool,
    /// The position of its last, or its own if it began under a person's.
    pub retraction: Option<u64>,
    /// By whom, and until when.
    pub proved_dead: Option<(Vec<Who>, u64)>,
}

/// What a permit says that a turbine's isolation rests on.
#[derive(Debug, Clone)]
pub enum Grounds<Who> {
    None,
    Platform,
    People(Vec<Who>, u64),
}

#[derive(Debug, Clone)]
pub struct Dispatch<Id, Who> {
    pub id: Id,
    pub crew: String,
    pub by: Who,
}

/// The live lockouts.
#[derive(Debug, Clone)]
pub struct Lockouts<Id, Who> {
    live: BTreeMap<Id, Lockout<Id, Who>>,
    /// The turbines that a person has retracted, and no person has answered for. A proving does not.
    reported: BTreeSet<String>,
    /// Each person's, as far as the caller knows them.
    pub crews: Vec<(Who, String)>,
}

impl<Id, Who> Default for Lockouts<Id, Who> {
    fn default() -> Self {
        Lockouts { live: BTreeMap::new(), reported: BTreeSet::new(), crews: Vec::new() }
    }
}

impl<Id: Ord + Clone, Who: PartialEq + Clone> Lockouts<Id, Who> {
    /// By id.
    pub fn iter(&self) -> impl Iterator<Item = (&Id, &Lockout<Id, Who>)> {
        self.live.iter()
    }

    pub fn on(&self, turbine: &str) -> Option<&Lockout<Id, Who>> {
        self.live.values().find(|lockout| lockout.turbine == turbine)
    }

    /// Whether a permit may say this at `now`. Whether the turbine needs an isolation report is for
    /// the caller to say.
    pub fn permits(
        &self,
        turbine: &str,
        people: &[Who],
        report: &Grounds<Who>,
        now: u64,
    ) -> Verdict {
        let live = self.on(turbine).ok_or("a permit needs a lockout")?;
        let crew = &live.dispatch.as_ref().ok_or("a permit needs a crew")?.crew;
        let locked_on = live.locks.iter().map(|(_, person)| person);
        let sent = locked_on.filter(|it| self.is_of(it, crew));
        require(sent.eq(people), "a permit lists its crew's locks, and no others")?;
        let stands = match report {
            Grounds::None => live.retraction.is_none(),
            Grounds::Platform => live.is_isolated,
            Grounds::People(by, until) => {
                now <= *until && live.proved_dead == Some((by.clone(), *until))
            }
        };
        require(stands, "a permit rests on a word that stands")
    }

    /// Whether things stand as if this step had been taken, so that it is too late to withdraw it.
    pub fn is_done(&self, step: &Step<Id, Who>) -> bool {
        let sent = |id: &Id| self.live.values().flat_map(|it| &it.dispatch).find(|it| it.id == *id);
        let is_held_by = |id, who| self.live.get(id).is_some_and(|it| Some(&it.holder) == who);
        match step {
            Step::LockOff { lock } => {
                self.live.values().flat_map(|it| &it.locks).all(|it| it.0 != *lock)
            }
            Step::Clear { dispatch } | Step::Relieve { dispatch, .. } => sent(dispatch).is_none(),
            Step::Release { lockout } => !self.live.contains_key(lockout),
            Step::Dispatch { lockout, crew } => {
                self.live.get(lockout).iter().flat_map(|it| &it.dispatch).any(|it| it.crew == *crew)
            }
            Step::LockoutAndDispatch { turbine, crew, .. } => {
                self.on(turbine).iter().flat_map(|it| &it.dispatch).any(|it| it.crew == *crew)
            }
            Step::Handover { grant, to } => {
                is_held_by(grant, Some(to)) || sent(grant).is_some_and(|it| it.by == *to)
            }
            Step::Override { lockout, remove, to, .. } => {
                self.live.get(lockout).is_none_or(|live| {
                    remove.iter().any(|person| live.locks.iter().all(|it| it.1 != *person))
                        || remove.is_empty() && is_held_by(lockout, to.as_ref())
                })
            }
            _ => false,
        }
    }

    fn is_of(&self, person: &Who, crew: &str) -> bool {
        self.crews.iter().any(|(it, own)| it == person && own == crew)
    }

    /// Takes a step that was granted under this id, or says which rule it breaks. The first of the
    /// `askers` is the one who acts.
    pub fn grant(&mut self, id: Id, step: Step<Id, Who>, askers: &[Who]) -> Verdict {
        let asker = askers.first().ok_or("somebody asks for each decision")?.clone();
        match step {
            Step::Lockout { turbine, position } => {
                require(self.on(&turbine).is_none(), "a turbine has one live lockout")?;
                let retraction = self.reported.contains(&turbine).then_some(position);
                let lockout = Lockout {
                    turbine,
                    holder: asker,
                    dispatch: None,
                    locks: Vec::new(),
                    is_isolated: false,
                    retraction,
                    proved_dead: None,
                };
                self.live.insert(id, lockout);
            }
            Step::Dispatch { lockout, crew } => {
                self.send(&lockout, Dispatch { id, crew, by: asker })?
            }
            Step::LockoutAndDispatch { turbine, position, dispatch, crew } => {
                self.grant(id.clone(), Step::Lockout { turbine, position }, askers)?;
                self.grant(dispatch, Step::Dispatch { lockout: id, crew }, askers)?;
            }
            Step::Relieve { dispatch, crew } => {
                let lockout = self.recall(&dispatch, &asker)?;
                self.send(&lockout, Dispatch { id, crew, by: asker })?;
            }
            Step::Clear { dispatch } => {
                let lockout = self.recall(&dispatch, &asker)?;
                require(self.live(&lockout)?.locks.is_empty(), "no clear with a lock on")?;
            }
            Step::Release { lockout } => {
                let live = self.live(&lockout)?;
                require(live.dispatch.is_none(), "no release with a crew aboard")?;
                require(live.holder == asker, "only the holder releases")?;
                self.end(&lockout)?;
            }
            Step::LockOn { lockout, person } => {
                require(person == asker, "each hangs their own lock")?;
                self.live(&lockout)?.locks.push((id, person));
            }
            Step::LockOff { lock } => {
                let own = (lock, asker);
                let on = self.live.values_mut().find(|lockout| lockout.locks.contains(&own));
                on.ok_or("only its owner takes a lock off")?.locks.retain(|it| *it != own);
            }
            Step::Handover { grant, to } => {
                let owner =
                    self.live.iter_mut().find_map(|(id, lockout)| match &mut lockout.dispatch {
                        Some(dispatch) if dispatch.id == grant => Some(&mut dispatch.by),
                        _ => (*id == grant).then_some(&mut lockout.holder),
                    });
                let owner = owner.ok_or("only a live grant is handed over")?;
                require(askers.contains(owner) && askers.contains(&to), "both sign a handover")?;
                *owner = to;
            }
            Step::Override { lockout, seen, remove, to, release } => {
                let live = self.live(&lockout)?;
                let aboard = Vec::from_iter(live.locks.iter().map(|(_, person)| person.clone()));
                let is_within = |some: &[Who], all: &[Who]| some.iter().all(|it| all.contains(it));
                let saw = is_within(&seen, &aboard) && is_within(&aboard, &seen);
                require(saw, "those who override saw who was aboard")?;
                live.locks.retain(|(_, person)| !remove.contains(person));
                if let Some(to) = to {
                    live.dispatch.iter_mut().for_each(|dispatch| dispatch.by = to.clone());
                    live.holder = to;
                }
                if release {
                    self.end(&lockout)?;
                }
            }
            Step::Isolation { lockout, after, answers_people } => {
                let live = self.live(&lockout)?;
                let names_it = live.retraction.is_none_or(|last| after == Some(last));
                require(names_it, "a word of isolation names the last retraction")?;
                let turbine = live.turbine.clone();
                let was_reported = self.reported.contains(&turbine);
                require(answers_people || !was_reported, "only a person answers a person")?;
                self.reported.remove(&turbine);
                self.live(&lockout)?.is_isolated = true;
            }
            Step::ProveDead { lockout, after, until } => {
                let live = self.live(&lockout)?;
                require(after == live.retraction, "a word of isolation names the last retraction")?;
                require(
                    matches!(askers, [one, other] if one != other),
                    "two people prove it dead",
                )?;
                live.proved_dead = Some((askers.into(), until));
            }
            Step::Retraction { turbine, position, is_a_persons } => {
                for live in self.live.values_mut().filter(|it| it.turbine == turbine) {
                    (live.is_isolated, live.retraction) = (false, Some(position));
                    live.proved_dead = None;
                }
                self.reported.extend(is_a_persons.then_some(turbine));
            }
        }
        Ok(())
    }

    fn live(&mut self, lockout: &Id) -> Result<&mut Lockout<Id, Who>, &'static str> {
        self.live.get_mut(lockout).ok_or("only a live lockout is acted on")
    }

    fn send(&mut self, lockout: &Id, dispatch: Dispatch<Id, Who>) -> Verdict {
        let mut sent = self.live.values().flat_map(|lockout| &lockout.dispatch);
        require(sent.all(|it| it.crew != dispatch.crew), "a crew has one place")?;
        let others = self.live.iter().filter(|(id, _)| *id != lockout);
        let mut locks = others.flat_map(|(_, other)| &other.locks);
        let is_elsewhere = locks.any(|(_, person)| self.is_of(person, &dispatch.crew));
        require(!is_elsewhere, "a crew is not sent away from its locks")?;
        let live = self.live(lockout)?;
        require(live.dispatch.is_none(), "a lockout has one crew")?;
        live.dispatch = Some(dispatch);
        Ok(())
    }

    /// Ends a dispatch, and gives its lockout.
    fn recall(&mut self, dispatch: &Id, by: &Who) -> Result<Id, &'static str> {
        let ended = self.live.iter_mut().find_map(|(id, lockout)| {
            lockout.dispatch.take_if(|it| it.id == *dispatch && it.by == *by).map(|_| id.clone())
        });
        ended.ok_or("only the dispatcher clears or relieves")
    }

    fn end(&mut self, lockout: &Id) -> Verdict {
        require(self.live(lockout)?.locks.is_empty(), "no release with a lock on")?;
        self.live.remove(lockout);
        Ok(())
    }
}
