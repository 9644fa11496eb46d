//! Each person's place, from what is known of them. It is a function of its input, and reads no clock.
//!
//! The latest of a sighting, a lock going on and a crew's dispatch gives the place. A lock coming off says only that the
//! person has left that turbine, so it never overrides a sighting somewhere else. Only a sighting answers a roll call,
//! and a lock that goes on afterwards undoes the answer, since the person may have gone back up a turbine.
//!
//! A sighting whose time is in doubt ranks by the earliest that it can be, and is shown beside whatever it may have followed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_api_types::{
    Evidence, EvidenceKind, Headcount, LockOff, LockOffState, Mustered, MusteredLock, Place,
    PlaceKind,
};
use tidewatch_fleet::{Hash, Roster, Timestamp};
use tidewatch_ledger::{self as ledger, Declared, Person, Register, Says, canonical};

use super::roll_call::UnderWay;
use super::trails::{Step, Trail};

/// Two nodes' sightings this close together may be in either order.
const SAME_TIME: Duration = Duration::from_secs(60);
/// A sighting is kept for so long after the next, which a node behind a cut may not have yet.
const OUTDATED_AFTER: Duration = Duration::from_secs(3600);

pub struct LockOn {
    pub id: Hash,
    pub turbine: String,
    pub since: Timestamp,
}

/// What the live lockouts and the pending proposals say of people.
#[derive(Default)]
pub struct Work {
    /// By person.
    pub locks: HashMap<String, Vec<LockOn>>,
    /// By the crew's canonical name: its turbine, and since when.
    pub dispatches: HashMap<String, (String, Timestamp)>,
    /// By lock.
    pub pending_lock_offs: HashMap<Hash, LockOff>,
}

pub struct Known<'a> {
    pub roster: &'a Roster,
    pub work: &'a Work,
    pub trails: &'a HashMap<String, Trail>,
    /// Oldest first.
    pub sightings: &'a [Arc<Declared>],
    pub roll_calls: &'a UnderWay,
}

/// For each person, oldest first.
fn by_person(sightings: &[Arc<Declared>]) -> HashMap<&str, Vec<(&Declared, &ledger::Place)>> {
    let mut all = HashMap::<_, Vec<_>>::new();
    for sighting in sightings {
        if let Says::Sighting { people, place, .. } = &sighting.says {
            people
                .iter()
                .for_each(|it| all.entry(it.as_str()).or_default().push((&**sighting, place)));
        }
    }
    all
}

/// When any of these people was last sighted.
pub fn last_sighted(sightings: &[Arc<Declared>], people: &[String]) -> Option<Timestamp> {
    let names_one = |it: &&Arc<Declared>| matches!(&it.says, Says::Sighting { people: seen, .. } if seen.iter().any(|it| people.contains(it)));
    sightings.iter().rfind(names_one).map(|it| it.made.earliest)
}

/// The sightings that no muster needs any more.
pub fn outdated<'a>(
    sightings: &'a [Arc<Declared>],
    roll_calls: &UnderWay,
    now: Timestamp,
) -> impl Iterator<Item = &'a Declared> + use<'a> {
    let mut needed = HashSet::new();
    for own in by_person(sightings).values() {
        let all = || own.iter().map(|it| it.0);
        let settled = all().rfind(|it| it.made.latest.after(OUTDATED_AFTER) < now);
        // A roll call's answers, and whatever takes one back.
        let answers = all().filter(|it| roll_calls.is_named_by(it)).map(Declared::not_before);
        let since =
            answers.fold(settled.map_or(Timestamp(0), |it| it.made.earliest), Timestamp::min);
        needed.extend(all().filter(|it| it.made.latest >= since).map(|it| it.id));
    }
    sightings.iter().map(Arc::as_ref).filter(move |it| !needed.contains(&it.id))
}

impl Known<'_> {
    /// The unaccounted come first, and then those who are furthest from safety.
    pub fn everyone(&self, register: &Register) -> Vec<Mustered> {
        let sightings = by_person(self.sightings);
        let vessels = self.roster.members.iter().filter(|it| it.address.is_none());
        let vessels = HashSet::from_iter(vessels.map(|it| it.name.as_str()));
        let mustered = |it: &Person| {
            self.muster(it, sightings.get(it.name.as_str()).map_or(&[], Vec::as_slice), &vessels)
        };
        let mut all = Vec::from_iter(register.people().map(mustered));
        all.sort_by(|a, b| {
            (a.accounted, &a.place, &a.person).cmp(&(b.accounted, &b.place, &b.person))
        });
        all
    }

    fn muster(
        &self,
        person: &Person,
        sightings: &[(&Declared, &ledger::Place)],
        vessels: &HashSet<&str>,
    ) -> Mustered {
        let sighted = |&(it, place): &(&Declared, &ledger::Place)| Evidence {
            kind: EvidenceKind::Sighting,
            place: place_of(place, |name| vessels.contains(name)),
            time: it.made.earliest.into(),
            may_be_later: !it.made.is_exact(),
            by: Some(it.person.clone()),
            node: Some(it.node.clone()),
        };
        let (locks, trail) = (self.work.locks.get(&person.name), self.trails.get(&person.name));
        let locked = locks
            .into_iter()
            .flatten()
            .map(|it| ordered(EvidenceKind::LockOn, &it.turbine, it.since));
        let was_locked = trail.and_then(|it| it.lock_on.as_ref());
        let was_locked = was_locked.map(|it| ordered(EvidenceKind::LockOn, &it.turbine, it.time));
        let sent = person.crew.as_ref().and_then(|it| self.work.dispatches.get(&canonical(it)));
        let sent = sent.map(|(turbine, since)| ordered(EvidenceKind::Dispatch, turbine, *since));

        let last_lock_on = was_locked.iter().cloned().chain(locked.clone()).map(|it| it.time).max();
        let last_lock_on = last_lock_on.map_or(Timestamp(0), Into::into);

        // Of those with one time, the last in this list is taken.
        let all = sent
            .into_iter()
            .chain(was_locked)
            .chain(locked.clone())
            .chain(sightings.last().map(sighted));
        let latest = all.max_by_key(|it| it.time);
        let left = trail.and_then(|it| it.last_word(latest.as_ref(), locks));
        let source = left.or(latest);
        let place = source.as_ref().map_or(UNKNOWN, |it| it.place.clone());

        let is_a_rival = |(it, _): &&(&Declared, _)| {
            source.as_ref().is_some_and(|source| match &source.node {
                Some(node) => {
                    it.node != *node && it.made.latest.after(SAME_TIME) >= source.time.into()
                }
                None => !it.made.is_exact() && it.made.latest >= source.time.into(),
            })
        };
        let mut nodes = HashSet::new();
        let rivals =
            sightings.iter().rev().filter(is_a_rival).filter(|it| nodes.insert(&it.0.node));
        let rivals = Vec::from_iter(rivals.map(sighted));
        let lock = |it: &LockOn| {
            let expired = trail.and_then(|trail| trail.expired.get(&it.id));
            let expired =
                expired.map(|&asked| LockOff { state: LockOffState::Expired, asked: asked.into() });
            let lock_off = self.work.pending_lock_offs.get(&it.id).copied().or(expired);
            MusteredLock { id: it.id, turbine: it.turbine.clone(), lock_off }
        };
        Mustered {
            person: person.name.clone(),
            full_name: person.full_name.clone(),
            crew: person.crew.clone(),
            disagrees: locked.chain(rivals).filter(|it| it.place != place).collect(),
            accounted: self
                .roll_calls
                .newest()
                .map(|_| self.is_accounted_for(sightings, last_lock_on)),
            locks: locks.into_iter().flatten().map(lock).collect(),
            place,
            source,
        }
    }

    /// By an answer that is no older than the person's last lock, and that nobody can have taken back since.
    fn is_accounted_for(
        &self,
        sightings: &[(&Declared, &ledger::Place)],
        last_lock_on: Timestamp,
    ) -> bool {
        let all = |is_unknown| {
            sightings
                .iter()
                .filter(move |it| (*it.1 == ledger::Place::Unknown) == is_unknown)
                .map(|it| it.0)
        };
        let taken_back_at = |it: &Declared, answer: &Declared| match it.node == answer.node {
            true => it.not_before(),
            false if self.roll_calls.is_named_by(it) => it.made.latest,
            false => it.made.earliest,
        };
        all(false)
            .filter(|it| self.roll_calls.is_answered_by(it) && it.not_before() >= last_lock_on)
            .any(|answer| all(true).all(|it| taken_back_at(it, answer) < answer.not_before()))
    }
}

impl Trail {
    /// The turbine that the person has left, and when, if that is the last that is known of them.
    fn last_word(
        &self,
        latest: Option<&Evidence>,
        locks: Option<&Vec<LockOn>>,
    ) -> Option<Evidence> {
        let off = self.lock_off.as_ref()?;
        let is_on = |it: &Step| locks.into_iter().flatten().any(|lock| lock.turbine == it.turbine);
        // With locks on several turbines, the last to come off need not be the last that went on.
        let last_visit =
            self.lock_on.as_ref().filter(|on| on.position < off.position && !is_on(on));
        // With no lock-on to date the visit by, a sighting elsewhere may be from before it.
        let may_be_before = |left: &Step| {
            latest.is_none_or(|it| {
                (it.place == turbine(&left.turbine) || self.lock_on.is_none())
                    && it.time <= off.time.into()
            })
        };
        let left =
            [off].into_iter().chain(last_visit).find(|it| !is_on(it) && may_be_before(it))?;
        Some(ordered(EvidenceKind::LockOff, &left.turbine, off.time))
    }
}

const UNKNOWN: Place = Place { kind: PlaceKind::Unknown, name: None };

fn turbine(name: &str) -> Place {
    Place { kind: PlaceKind::Turbine, name: Some(name.into()) }
}

pub fn place_of(place: &ledger::Place, is_a_vessel: impl Fn(&str) -> bool) -> Place {
    match place {
        ledger::Place::Turbine(name) => turbine(name),
        ledger::Place::Member(name) => Place {
            kind: if is_a_vessel(name) { PlaceKind::Vessel } else { PlaceKind::Platform },
            name: Some(name.clone()),
        },
        ledger::Place::Ashore => Place { kind: PlaceKind::Ashore, name: None },
        ledger::Place::Unknown => UNKNOWN,
    }
}

fn ordered(kind: EvidenceKind, name: &str, time: Timestamp) -> Evidence {
    let place = match kind {
        EvidenceKind::LockOff => Place { kind: PlaceKind::LeftTurbine, name: Some(name.into()) },
        _ => turbine(name),
    };
    Evidence { kind, place, time: time.into(), may_be_later: false, by: None, node: None }
}

pub fn headcounts(everyone: &[Mustered]) -> Vec<Headcount> {
    let mut all = BTreeMap::<Place, [usize; 3]>::new();
    for person in everyone {
        let [people, unaccounted, _] = all.entry(person.place.clone()).or_default();
        *people += 1;
        *unaccounted += usize::from(person.accounted == Some(false));
        person.locks.iter().for_each(|it| all.entry(turbine(&it.turbine)).or_default()[2] += 1);
    }
    let count = |(place, [people, unaccounted, locks]): (_, [usize; 3])| Headcount {
        place,
        people,
        unaccounted,
        locks,
    };
    all.into_iter().map(count).collect()
}
