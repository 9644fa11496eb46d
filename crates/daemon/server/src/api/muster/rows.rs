//! The muster's rows and totals, in the API's form.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidewatch_api_types::{
    Evidence, EvidenceKind, Headcount, LockOff, LockOffState, Mustered, MusteredLock, Place,
    PlaceKind, RollCall,
};
use tidewatch_fleet::{Hash, Now, Roster};
use tidewatch_ledger::{self as ledger, Decision, Says};
use tidewatch_muster::{Known, LockOn, OpenRollCall, Row, Source};
use tidewatch_node::Node;

const UNKNOWN: Place = Place { kind: PlaceKind::Unknown, name: None };

/// By lock, the last that was asked for.
pub fn pending_lock_offs(node: &Node, now: Now) -> HashMap<Hash, LockOff> {
    let mut all = HashMap::new();
    for proposal in node.pending() {
        let Decision::LockOff { lock } = proposal.decision() else { continue };
        let is_out_of_time = proposal.expires_at().is_some_and(|it| it < node.time_reached(now));
        let state = if is_out_of_time { LockOffState::OutOfTime } else { LockOffState::Pending };
        let tried = LockOff { state, asked: proposal.made().into() };
        let last = all.entry(*lock).or_insert(tried);
        *last = std::cmp::max_by_key(*last, tried, |it| it.asked);
    }
    all
}

/// The names of the members that are vessels.
pub struct Vessels<'a>(HashSet<&'a str>);

impl Vessels<'_> {
    pub fn of(roster: &Roster) -> Vessels<'_> {
        let vessels = roster.members.iter().filter(|it| it.address.is_none());
        Vessels(vessels.map(|it| it.name.as_str()).collect())
    }

    pub fn place(&self, place: &ledger::Place) -> Place {
        match place {
            ledger::Place::Turbine(name) => named(PlaceKind::Turbine, name),
            ledger::Place::Member(name) if self.0.contains(&**name) => {
                named(PlaceKind::Vessel, name)
            }
            ledger::Place::Member(name) => named(PlaceKind::Platform, name),
            ledger::Place::Ashore => Place { kind: PlaceKind::Ashore, name: None },
            ledger::Place::Unknown => UNKNOWN,
        }
    }

    fn evidence(&self, source: &Source) -> Evidence {
        let (kind, place, step) = match source {
            Source::Sighting(it) => {
                return Evidence {
                    kind: EvidenceKind::Sighting,
                    place: self.place(it.place()),
                    time: it.at.into(),
                    may_be_later: it.is_undated,
                    by: Some(it.person.clone()),
                    node: Some(it.node.clone()),
                    key_ended: !it.is_sound(),
                };
            }
            Source::LockOn(step) => (EvidenceKind::LockOn, PlaceKind::Turbine, step),
            Source::LockOff(step) => (EvidenceKind::LockOff, PlaceKind::LeftTurbine, step),
            Source::Dispatch(step) => (EvidenceKind::Dispatch, PlaceKind::Turbine, step),
        };
        let (place, time) = (named(place, &step.turbine), step.time.into());
        Evidence { kind, place, time, may_be_later: false, by: None, node: None, key_ended: false }
    }
}

fn named(kind: PlaceKind, name: &str) -> Place {
    Place { kind, name: Some(name.into()) }
}

/// The unaccounted come first, and among them those who answered no roll call and are furthest from safety.
pub fn everyone(
    known: &Known,
    vessels: &Vessels,
    pending_lock_offs: &HashMap<Hash, LockOff>,
) -> Vec<Mustered> {
    let open = &known.roll_calls.open;
    let mustered = |Row { name, person, source, rivals, locks, missing_from }| {
        let source = source.map(|it| vessels.evidence(&it));
        let place = source.as_ref().map_or(UNKNOWN, |it| it.place.clone());
        let lock = |it: &LockOn| {
            let expired = known.trails.expired(name, it.id);
            let expired =
                expired.map(|asked| LockOff { state: LockOffState::Expired, asked: asked.into() });
            let lock_off = pending_lock_offs.get(&it.id).copied().or(expired);
            MusteredLock { id: it.id, turbine: it.turbine.clone(), lock_off }
        };
        let answered = (0..open.len()).filter(|it| !missing_from.contains(it));
        let answered = answered.filter(|_| !missing_from.is_empty());
        let rivals = rivals.iter().map(|it| vessels.evidence(it));
        Mustered {
            person: name.into(),
            full_name: person.map_or("(not in the register)".into(), |it| it.full_name.clone()),
            crew: person.and_then(|it| it.crew.clone()),
            disagrees: rivals.filter(|it| it.place != place).collect(),
            accounted: (!open.is_empty()).then_some(missing_from.is_empty()),
            accounted_only_in: answered.map(|index| open[index].start.id).collect(),
            locks: locks.iter().map(lock).collect(),
            place,
            source,
        }
    };
    let mut all = Vec::from_iter(known.everyone().into_iter().map(mustered));
    all.sort_by(|a, b| {
        let [a, b] = [a, b]
            .map(|it| (it.accounted, !it.accounted_only_in.is_empty(), &it.place, &it.person));
        a.cmp(&b)
    });
    all
}

/// How many of these people any of those roll calls has yet to account for.
pub fn missing_from(roll_calls: &[Hash], everyone: &[Mustered]) -> usize {
    let is_missing = |it: &&Mustered| {
        it.accounted == Some(false)
            && !roll_calls.iter().all(|id| it.accounted_only_in.contains(id))
    };
    everyone.iter().filter(is_missing).count()
}

pub fn roll_call(OpenRollCall { start, is_reopened, .. }: &OpenRollCall) -> RollCall {
    RollCall {
        id: start.id,
        started: start.at.into(),
        by: start.person.clone(),
        node: start.node.clone(),
        reason: if let Says::RollCall { reason, .. } = &start.says { reason.clone() } else { None },
        reopened: *is_reopened,
        unaccounted: None,
    }
}

pub fn headcounts(everyone: &[Mustered]) -> Vec<Headcount> {
    let mut all = BTreeMap::<Place, [usize; 3]>::new();
    for person in everyone {
        let [people, unaccounted, _] = all.entry(person.place.clone()).or_default();
        *people += 1;
        *unaccounted += usize::from(person.accounted == Some(false));
        for lock in &person.locks {
            all.entry(named(PlaceKind::Turbine, &lock.turbine)).or_default()[2] += 1;
        }
    }
    let count = |(place, [people, unaccounted, locks]): (_, [usize; 3])| Headcount {
        place,
        people,
        unaccounted,
        locks,
    };
    all.into_iter().map(count).collect()
}
