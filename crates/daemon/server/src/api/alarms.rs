//! What someone should look at: people on a turbine whose vessel is dark, work that is overdue,
//! people on a turbine that is not known to be isolated, locks where nobody was sent, a NOT
//! isolated that did not count, a member that bars many turbines of other platforms, and stops of work.
//!
//! An alarm is worked out from the order and from whom this node hears, each time that it is asked
//! for. So every node raises it, with no isolation report from the one that is dark, and it changes
//! nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use axum::extract::State;
use tidewatch_api_types::record::name;
use tidewatch_api_types::{Alarm, AlarmKind, Alarms, Contact};
use tidewatch_fleet::{MemberId, Now};
use tidewatch_ledger::{Astray, Hold, Ledger, Lockout, Stray, Unheeded};
use tidewatch_node::presence::{DARK_AFTER, vessels_of};
use tidewatch_node::{Isolation, Node};

use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::isolation_state::isolation_state;
use super::{Api, IsolationState, Problem, stops};

/// Time for what a node heard as it caught up to lapse, and then for a silence to become an alarm.
const SETTLES_AFTER: Duration = DARK_AFTER.saturating_mul(2);

pub(super) fn contact_with(node: &Node, now: Now, member: MemberId) -> Contact {
    let (contact, name) = (node.contact(now, member), name(node.ledger().roster(), member));
    Contact { name, dark: contact.is_dark, last_heard: contact.last_heard.map(Into::into) }
}

/// The alarms that stand now, and those that are raised for people to acknowledge. It answers in a cut too.
#[utoipa::path(
    get, path = "/v1/alarms", tag = "fleet", params(Staleness),
    responses((status = OK, body = Alarms)),
)]
pub async fn alarms(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Alarms>, Problem> {
    let pages = api.pages.clone();
    let read = api.read(Tense::Past, staleness, move |node, status, now| {
        let current = !is_unsure(node, now);
        Ok(Alarms {
            current,
            as_of: status.as_of.into(),
            alarms: standing(node, now),
            raised: pages.raised(),
        })
    });
    Ok(Json(read.await?))
}

/// Whether an alarm may stand that this node has not watched for long enough to raise.
///
/// A silence is an alarm only once it has lasted. After a start, a pause or a cut, the node can't
/// tell how long ago a silence began, so any silence that is not yet an alarm makes it unsure.
pub(super) fn is_unsure(node: &Node, now: Now) -> bool {
    let Some(live_for) = node.live_for(now) else { return true };
    let (ledger, isolation, heard) = (node.ledger(), node.isolation(now), node.heard(now));
    let is_newly_live = live_for < SETTLES_AFTER;
    let is_report_unsure = |it: Isolation| {
        it.is_awaited()
            || is_newly_live && matches!(it, Isolation::Unknown { is_alarming: false, .. })
    };
    let is_vessel_unsure = |vessel| {
        let contact = node.contact(now, vessel);
        contact.is_unsure || is_newly_live && !contact.is_dark && !heard.contains(vessel)
    };
    let manned = ledger.lockouts().filter(|it| is_manned(it));
    let mut parts = manned.flat_map(|it| ledger.other_parts(it).chain([it]));
    parts.any(|it| is_report_unsure(isolation(it)))
        || ledger.lockouts().flat_map(|it| vessels_of(ledger, it)).any(is_vessel_unsure)
}

/// Those for whom it is held may be aboard too.
pub(super) fn is_manned(lockout: &Lockout) -> bool {
    lockout.as_holds().any(|it| it.crew().is_some() || it.person().is_some())
}

pub(super) fn standing(node: &Node, now: Now) -> Vec<Alarm> {
    let (ledger, isolation) = (node.ledger(), node.isolation(now));
    let strays = ledger.strays(node.alarm_time(now)).into_iter().map(stray_lock);
    let of_lockouts = ledger.lockouts().flat_map(|it| raised(node, now, it, &isolation));
    let refused = ledger.unheeded().map(|(member, it)| unheeded(ledger, member, it));
    let mass_bars =
        ledger.mass_bars().map(|(member, turbines)| mass_bar(ledger, member, &turbines));
    of_lockouts.chain(strays).chain(refused).chain(mass_bars).chain(stops::alarms(node)).collect()
}

fn unheeded(ledger: &Ledger, member: MemberId, unheeded: &Unheeded) -> Alarm {
    let Unheeded { turbine, speaker, refusal, position, since, .. } = unheeded;
    let (member, lockout) = (name(ledger.roster(), member), ledger.lockout_on(turbine));
    let more = match unheeded.stands_for_more {
        true => " That node has more of these than can be listed. Look for them in the record.",
        false => "",
    };
    let detail = format!(
        "{speaker} at {member} said that {turbine} is NOT isolated, but it was refused as {}, at position \
         {position}. Call them, and say it again by the turbine's name.{more}",
        refusal.code()
    );
    Alarm {
        kind: AlarmKind::Unheeded,
        turbine: turbine.clone(),
        lockout: lockout.map(|it| it.id),
        crew: lockout.and_then(|it| it.aboard().crew),
        people: lockout.map_or(Vec::new(), |it| it.aboard().people),
        vessel: None,
        stop: None,
        member: Some(member),
        since: Some((*since).into()),
        detail,
    }
}

fn mass_bar(ledger: &Ledger, member: MemberId, turbines: &[&String]) -> Alarm {
    let (member, count) = (name(ledger.roster(), member), turbines.len());
    let detail = format!(
        "{member} has said with no person's signature that {count} turbines of other platforms are NOT \
         isolated. Treat them so, and call its people. If the node is captured, the stewards must remove it."
    );
    Alarm {
        kind: AlarmKind::MassBar,
        turbine: turbines.first().map_or(String::new(), |it| it.to_string()),
        lockout: None,
        crew: None,
        people: Vec::new(),
        vessel: None,
        stop: None,
        member: Some(member),
        since: None,
        detail,
    }
}

fn stray_lock(Stray { lockout, lock, why }: Stray) -> Alarm {
    let (turbine, person) = (&lockout.turbine, &lock.person);
    let detail = match why {
        Astray::NotDispatched => {
            format!("{person} has a lock on {turbine}, and was not sent there.")
        }
        Astray::AlsoOn(other) => format!("{person} has locks on {turbine} and {}.", other.turbine),
    };
    Alarm {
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
    }
}

/// How many are of a retraction or a stop that is pending here. In a cut, no live node has those.
pub(super) fn count_unordered(node: &Node, standing: &[Alarm]) -> usize {
    let retracted = node.being_retracted();
    let not_isolated = standing.iter().filter(|it| matches!(it.kind, AlarmKind::NotIsolated));
    let is_pending = |id| stops::find(node, id).is_some_and(|(_, is_pending)| is_pending);
    not_isolated.filter(|it| it.lockout.is_some_and(|id| retracted.contains(&id))).count()
        + standing.iter().filter(|it| it.stop.is_some_and(is_pending)).count()
}

/// A retraction counts while it is pending too: in a cut, those aboard can be told by no other node.
fn raised(
    node: &Node,
    now: Now,
    lockout: &Lockout,
    isolation: &impl Fn(&Lockout) -> Isolation,
) -> Vec<Alarm> {
    let (ledger, time, turbine) = (node.ledger(), node.alarm_time(now), &lockout.turbine);
    let grants = Vec::from_iter(lockout.as_holds());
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
    let unisolated = |part: &Lockout| {
        let known = isolation(part);
        let kind = kind_of(part, &known, people.len() > node.locks_awaiting_report(now, lockout))?;
        let IsolationState { since, detail, .. } = isolation_state(ledger, part, known);
        let subject = match part.id == lockout.id {
            true => "it".into(),
            false => format!("{} of its group", part.turbine),
        };
        Some((kind, since, format!("{subject} is not known to be isolated. {detail}")))
    };
    // Any part of a group can make the others live. The gravest counts, and of those its own.
    let parts = ledger.group_of(lockout).into_iter().flat_map(|it| &it.parts);
    let of_others = parts.filter(|it| it.lockout != lockout.id).filter_map(|part| {
        let released = || format!("{} of its group has been RELEASED.", part.turbine);
        ledger
            .lockout_of(part)
            .map_or_else(|| Some((AlarmKind::NotIsolated, None, released())), unisolated)
    });
    let gravest = || unisolated(lockout).into_iter().chain(of_others).min_by_key(|it| it.0);
    if let Some((kind, since, what)) = is_manned(lockout).then(gravest).flatten() {
        let detail = format!("People may be on {turbine}, and {what}");
        alarms.extend(for_each_crew(alarm(kind, since, None, detail), &grants));
    }
    if !lockout.holds.is_empty() {
        let detail = format!(
            "People may be on {turbine} since before a refounding. Find out, and end each hold."
        );
        let mut held = alarm(AlarmKind::Held, None, None, detail);
        held.people = lockout.holds.iter().filter_map(Hold::person).cloned().collect();
        alarms.extend(for_each_crew(held, &lockout.holds));
    }
    for vessel in vessels_of(ledger, lockout) {
        let Contact { name, last_heard, dark } = contact_with(node, now, vessel);
        if dark {
            let how = match node.state(now) {
                tidewatch_node::State::Live => "is dark",
                _ => "may be dark: this node is not live, and does not hear it",
            };
            let detail =
                format!("People are recorded on {turbine}, and their vessel {name} {how}.");
            let dark = alarm(AlarmKind::VesselDark, last_heard, Some(name), detail);
            let crews = passengers(ledger, &grants, vessel).into_iter();
            alarms.extend(crews.map(|(crew, people)| Alarm {
                crew: Some(crew),
                people,
                ..dark.clone()
            }));
        }
    }
    let due = grants.iter().filter_map(|it| it.due).min();
    if let Some(due) = due.filter(|&due| due < time) {
        let detail = format!("The work on {turbine} is overdue.");
        let overdue = alarm(AlarmKind::Overdue, Some(due.into()), None, detail);
        alarms.extend(for_each_crew(overdue, about(&|it| it.due.is_some_and(|due| due < time))));
    } else if due.is_some() && node.is_alarm_time_unknown() {
        let detail = format!(
            "Whether the work on {turbine} is overdue is unknown: this node can't tell how long \
             its machine was down, and it has not reached the fleet since."
        );
        alarms.extend(for_each_crew(alarm(AlarmKind::Overdue, None, None, detail), &grants));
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
fn passengers(ledger: &Ledger, grants: &[Hold], vessel: MemberId) -> BTreeMap<String, Vec<String>> {
    let crew_of = |person: &String| ledger.register()?.person(person).ok()?.crew.as_ref();
    let listed = |crew: &String| Some(&ledger.register()?.crew(crew).ok()?.name);
    let mut crews = BTreeMap::<_, Vec<_>>::new();
    for grant in grants {
        if let Some(crew) = grant.crew().or_else(|| crew_of(grant.person()?))
            && [ledger.vessel_of(crew), grant.owner.member()].contains(&Some(vessel))
        {
            let crew = listed(crew).unwrap_or(crew).clone();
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
