//! What someone should look at: people on a turbine whose vessel is dark, work that is overdue,
//! people on a turbine that is not known to be isolated, locks where nobody was sent, a NOT
//! isolated that did not count, a member that bars many turbines of other platforms, and stops of work.
//!
//! An alarm is worked out from the order and from whom this node hears, each time that it is asked
//! for. So every node raises it, with no isolation report from the one that is dark, and it changes
//! nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_api_types::record::name;
use tidewatch_api_types::{Alarm, AlarmKind, Contact, IsolationState, ProvingWarning, Time};
use tidewatch_fleet::{MemberId, Now};
use tidewatch_ledger::{Astray, Hold, Ledger, Lockout, Mark, Stray, Unheeded, Worksite};
use tidewatch_node::presence::Warning;
use tidewatch_node::{Isolation, Node};

use crate::dangers::{self, Sighted, seen_without_locks};
use crate::evacuations::{Evacuation, evacuations};
use crate::standing::{Sightings, grants_aboard, is_manned};

/// Puts a turbine's isolation into words.
pub type Describe = fn(&Ledger, &Lockout, Isolation) -> IsolationState;

/// The alarms that stand at one node at one moment.
pub struct Survey {
    pub(crate) alarms: Vec<(Alarm, Grounds)>,
    pub(crate) evacuations: Vec<Evacuation>,
    pub(crate) sighted: Arc<Sighted>,
}

/// What an alarm rests on.
#[derive(Clone, Default)]
pub(crate) struct Grounds {
    /// Some part of its group is NOT isolated, in the order or pending here.
    pub is_barred: bool,
    /// A further one needs a further acknowledgement.
    pub facts: Vec<Mark>,
}

pub fn contact_with(node: &Node, now: Now, member: MemberId) -> Contact {
    let (contact, name) = (node.contact(now, member), name(node.ledger().roster(), member));
    Contact { name, dark: contact.is_dark, last_heard: contact.last_heard.map(Into::into) }
}

impl Survey {
    pub fn of(node: &Node, now: Now, sighted: Arc<Sighted>, describe: Describe) -> Survey {
        let (ledger, isolation) = (node.ledger(), node.isolation(now));
        let of_lockouts =
            ledger.lockouts().flat_map(|it| raised(node, now, it, &isolation, describe));
        let strays = ledger.strays(node.alarm_time(now)).into_iter().map(stray_lock);
        let refusals = ledger.unheeded().chain(ledger.refused_stops());
        let refusals = refusals.map(|(member, it)| refused(ledger, member, it));
        let mass_bars = ledger.mass_bars().map(|(member, all)| mass_bar(ledger, member, &all));
        let others = refusals.chain(mass_bars).map(|it| (it, Grounds::default()));
        let is_live =
            |it| ledger.worksite(it).lockouts().any(|it| isolation(it) == Isolation::NotIsolated);
        let seen =
            seen_without_locks(ledger, &sighted).filter(|it| is_live(it.0)).map(seen_in_danger);
        let alarms = seen.chain(of_lockouts).chain(strays).chain(others).collect();
        Survey { alarms, evacuations: evacuations(node), sighted }
    }

    pub fn count(&self) -> usize {
        self.alarms.len() + self.evacuations.len()
    }

    /// How many are of a retraction or a stop that is pending here. In a cut, no live node has those.
    pub fn count_unordered(&self, node: &Node) -> usize {
        let retracted = node.being_retracted();
        let all = self.alarms.iter().map(|it| &it.0).filter(|it| it.kind == AlarmKind::NotIsolated);
        all.filter(|it| it.lockout.is_some_and(|id| retracted.contains(&id))).count()
            + self.evacuations.iter().filter(|it| it.is_pending).count()
    }

    /// It copies the people of each stop, so call it off the thread that votes.
    pub fn into_alarms(self) -> Vec<Alarm> {
        let evacuations = self.evacuations.into_iter().map(Evacuation::into_alarm);
        self.alarms.into_iter().map(|it| it.0).chain(evacuations).collect()
    }
}

fn seen_in_danger((lockout, seen): (&Lockout, Sightings)) -> (Alarm, Grounds) {
    let (turbine, people) = (lockout.turbine.clone(), Vec::from_iter(seen.into_keys()));
    let names = people.join(", ");
    let facts = people.iter().map(Mark::of).collect();
    let alarm = Alarm {
        kind: AlarmKind::NotIsolated,
        detail: format!(
            "{turbine} is NOT isolated, and the muster last saw {names} on it, with no lock on."
        ),
        turbine,
        lockout: Some(lockout.id),
        crew: None,
        people,
        vessel: None,
        stop: None,
        member: None,
        since: None,
    };
    (alarm, Grounds { is_barred: true, facts })
}

fn refused(ledger: &Ledger, member: MemberId, refused: &Unheeded) -> Alarm {
    let lockout = ledger.lockout_on(&refused.turbine).filter(|_| !refused.is_a_stop());
    Alarm {
        kind: dangers::kind_of(refused),
        turbine: refused.turbine.clone(),
        lockout: lockout.map(|it| it.id),
        crew: lockout.and_then(|it| it.aboard().crew),
        people: lockout.map_or(Vec::new(), |it| it.aboard().people),
        vessel: None,
        stop: None,
        member: Some(name(ledger.roster(), member)),
        since: Some(refused.since.into()),
        detail: dangers::refusal(ledger, member, refused),
    }
}

fn mass_bar(ledger: &Ledger, member: MemberId, turbines: &[&String]) -> Alarm {
    let member = name(ledger.roster(), member);
    Alarm {
        kind: AlarmKind::MassBar,
        turbine: turbines.first().map_or(String::new(), |it| it.to_string()),
        lockout: None,
        crew: None,
        people: Vec::new(),
        vessel: None,
        stop: None,
        detail: dangers::mass_bar(&member, turbines.len()),
        member: Some(member),
        since: None,
    }
}

fn stray_lock(Stray { lockout, lock, why }: Stray) -> (Alarm, Grounds) {
    let (turbine, person) = (&lockout.turbine, &lock.person);
    let detail = match why {
        Astray::NotDispatched => {
            format!("{person} has a lock on {turbine}, and was not sent there.")
        }
        Astray::AlsoOn(other) => format!("{person} has locks on {turbine} and {}.", other.turbine),
    };
    let alarm = Alarm {
        kind: AlarmKind::StrayLock,
        turbine: turbine.clone(),
        lockout: Some(lockout.id),
        crew: lockout.dispatch.as_ref().map(|it| it.crew.clone()),
        people: vec![person.clone()],
        vessel: None,
        stop: None,
        member: None,
        since: Some(lock.since.into()),
        detail,
    };
    (alarm, Grounds { is_barred: false, facts: vec![lock.id.into()] })
}

/// Why one part of a group is not known to be isolated.
struct Danger {
    kind: AlarmKind,
    is_barred: bool,
    since: Option<Time>,
    what: String,
    fact: Mark,
}

/// A retraction counts while it is pending too: in a cut, those aboard can be told by no other node.
fn raised(
    node: &Node,
    now: Now,
    lockout: &Lockout,
    isolation: &impl Fn(&Lockout) -> Isolation,
    describe: Describe,
) -> Vec<(Alarm, Grounds)> {
    let (ledger, time, turbine) = (node.ledger(), node.alarm_time(now), &lockout.turbine);
    let site = ledger.worksite(lockout);
    let grants = Vec::from_iter(site.grants());
    let crews = Vec::from_iter(grants.iter().filter(|it| it.crew().is_some()));
    let people = Vec::from_iter(grants.iter().filter_map(Hold::person).cloned());
    let alarm = |kind, since, vessel, detail| {
        let (turbine, people) = (turbine.clone(), people.clone());
        Alarm {
            kind,
            turbine,
            lockout: Some(lockout.id),
            crew: None,
            people,
            vessel,
            stop: None,
            member: None,
            since,
            detail,
        }
    };
    // If it is about no crew of its own, it is about all.
    let about = |is_cause: &dyn Fn(&Hold) -> bool| {
        let has_cause = crews.iter().any(|it| is_cause(it));
        Vec::from_iter(crews.iter().copied().filter(|it| !has_cause || is_cause(it)))
    };
    let mut alarms = Vec::new();
    let mut raise = |all: Vec<Alarm>, is_barred, more: &[Mark]| {
        let facts = grants_aboard(lockout).chain(more.iter().copied()).collect();
        let grounds = Grounds { is_barred, facts };
        alarms.extend(all.into_iter().map(|it| (it, grounds.clone())));
    };
    let unisolated = |part: &Lockout| {
        let known = isolation(part);
        let may_have_run = matches!(known, Isolation::ProvedDead(_))
            && node.proving_warning(now)(part) == Some(Warning::FalseMayBeLost);
        let kind = kind_of(part, &known, people.len() > node.locks_awaiting_report(now, lockout));
        let kind = kind.or(may_have_run.then_some(AlarmKind::IsolationUnknown))?;
        let is_barred = known == Isolation::NotIsolated;
        let IsolationState { since, mut detail, .. } = describe(ledger, part, known);
        if may_have_run {
            detail = ProvingWarning::FalseMayBeLost.text().into();
        }
        let subject = match part.id == lockout.id {
            true => "it".into(),
            false => format!("{} of its group", part.turbine),
        };
        let what = format!("{subject} is not known to be isolated. {detail}");
        Some(Danger { kind, is_barred, since, what, fact: Mark::of(&(part.id, part.retraction)) })
    };
    // Any part of a group can make the others live. The gravest counts, and of those its own.
    let of_others = site.parts().filter_map(|part| {
        let how = if part.has_joined_since { "is NOT locked out" } else { "has been RELEASED" };
        let unlocked = || Danger {
            kind: AlarmKind::NotIsolated,
            is_barred: false,
            since: None,
            what: format!("{} of its group {how}.", part.turbine),
            // A NOT isolated on it is news, though no lockout shows that.
            fact: Mark::of(&(part.turbine, ledger.is_retracted(part.turbine))),
        };
        part.lockout.map_or_else(|| Some(unlocked()), unisolated)
    });
    let dangers = || Vec::from_iter(unisolated(lockout).into_iter().chain(of_others));
    let dangers = is_manned(lockout).then(dangers).unwrap_or_default();
    if let Some(gravest) = dangers.iter().min_by_key(|it| (it.kind, !it.is_barred)) {
        let Danger { kind, is_barred, since, ref what, .. } = *gravest;
        let facts = Vec::from_iter(dangers.iter().filter(|it| it.kind == kind).map(|it| it.fact));
        let detail = format!("People may be on {turbine}, and {what}");
        raise(for_each_crew(alarm(kind, since, None, detail), &grants), is_barred, &facts);
    }
    if !lockout.holds.is_empty() {
        let detail = format!(
            "People may be on {turbine} since before a refounding. Find out, and end each hold."
        );
        let mut held = alarm(AlarmKind::Held, None, None, detail);
        held.people = lockout.holds.iter().filter_map(Hold::person).cloned().collect();
        let holds = Vec::from_iter(lockout.holds.iter().map(|it| it.id.into()));
        raise(for_each_crew(held, &lockout.holds), false, &holds);
    }
    for vessel in site.vessels() {
        let Contact { name, last_heard, dark } = contact_with(node, now, vessel);
        if dark {
            let how = match node.state(now) {
                tidewatch_node::State::Live => "is dark",
                _ => "may be dark: this node is not live, and does not hear it",
            };
            let detail =
                format!("People are recorded on {turbine}, and their vessel {name} {how}.");
            let dark = alarm(AlarmKind::VesselDark, last_heard, Some(name), detail);
            let crews = passengers(ledger, site, vessel).into_iter();
            let each = crews.map(|(crew, people)| Alarm { crew, people, ..dark.clone() });
            raise(each.collect(), false, &[]);
        }
    }
    let due = grants.iter().filter_map(|it| it.due).min();
    if let Some(due) = due.filter(|&due| due < time) {
        let detail = format!("The work on {turbine} is overdue.");
        let overdue = alarm(AlarmKind::Overdue, Some(due.into()), None, detail);
        let is_overdue = |it: &Hold| it.due.is_some_and(|due| due < time);
        let late = grants.iter().filter(|it| is_overdue(it)).map(|it| Mark::of(&(it.id, it.due)));
        raise(for_each_crew(overdue, about(&is_overdue)), false, &Vec::from_iter(late));
    } else if due.is_some() && node.is_alarm_time_unknown() {
        let detail = format!(
            "Whether the work on {turbine} is overdue is unknown: this node can't tell how long \
             its machine was down, and it has not reached the fleet since."
        );
        raise(for_each_crew(alarm(AlarmKind::Overdue, None, None, detail), &grants), false, &[]);
    }
    alarms
}

/// The alarm that this isolation raises for people at work.
fn kind_of(lockout: &Lockout, isolation: &Isolation, has_locks: bool) -> Option<AlarmKind> {
    match isolation {
        Isolation::NotIsolated => Some(AlarmKind::NotIsolated),
        // A crew may wait alongside for a first isolation report. A removal or a refounding takes
        // one back.
        Isolation::NoWord if has_locks || lockout.retraction.is_some() => {
            Some(AlarmKind::NotIsolated)
        }
        Isolation::NoRegister if lockout.retraction.is_some() && lockout.isolation.is_none() => {
            Some(AlarmKind::NotIsolated)
        }
        Isolation::OldRules
        | Isolation::Lapsed { .. }
        | Isolation::Unknown { is_alarming: true, .. } => Some(AlarmKind::IsolationUnknown),
        _ => None,
    }
}

/// The crews that this vessel must take off, each with those of it who have a lock on. After a relief
/// that may be another crew than the one that is dispatched.
fn passengers(
    ledger: &Ledger,
    site: Worksite,
    vessel: MemberId,
) -> BTreeMap<Option<String>, Vec<String>> {
    let crew_of = |person: &String| ledger.register()?.person(person).ok()?.crew.as_ref();
    let listed = |crew: &String| Some(&ledger.register()?.crew(crew).ok()?.name);
    let mut crews = BTreeMap::<_, Vec<_>>::new();
    for grant in site.grants() {
        if site.vessels_of(&grant).any(|it| it == vessel) {
            let crew = grant.crew().or_else(|| crew_of(grant.person()?));
            let crew = crew.map(|it| listed(it).unwrap_or(it).clone());
            crews.entry(crew).or_default().extend(grant.person().cloned());
        }
    }
    crews
}

/// A turbine that is held can have several. With none, it is raised once.
fn for_each_crew<'a>(alarm: Alarm, grants: impl IntoIterator<Item = &'a Hold>) -> Vec<Alarm> {
    let crews = BTreeSet::from_iter(grants.into_iter().filter_map(Hold::crew));
    if crews.is_empty() {
        return vec![alarm];
    }
    crews.into_iter().map(|crew| Alarm { crew: Some(crew.clone()), ..alarm.clone() }).collect()
}
