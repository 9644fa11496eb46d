//! The alarms of incidents: those that the ledger keeps, those that it has only shown, and those that are pending.
//!
//! They need no more of a node than its ledger and its pending proposals, so they hold in every state of the node.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::json;
use tidewatch_api_types::record::name;
use tidewatch_api_types::{AlarmKind, Time};
use tidewatch_fleet::MemberId;
use tidewatch_ledger::{
    Barred, Cause, Decision, Incident, Ledger, Lockout, Mark, Proposal, Unheeded,
};

use crate::standing::{Course, Evidence, Kept, Names, Sightings, Standing, id_of, is_manned};

/// What an alarm about an outage has in place of a turbine.
pub(crate) const THE_FLEET: &str = "the fleet";

/// For each turbine, the people whom the muster last saw there. They may have hung no lock.
pub type Sighted = BTreeMap<String, Sightings>;

/// Each lockout on whose turbine people were last seen who have no lock on it, with those people.
pub(crate) fn seen_without_locks<'a>(
    ledger: &'a Ledger,
    sighted: &'a Sighted,
) -> impl Iterator<Item = (&'a Lockout, Sightings)> {
    sighted.iter().filter_map(|(turbine, people)| {
        let (lockout, mut people) = (ledger.lockout_on(turbine)?, people.clone());
        ledger.worksite(lockout).people().for_each(|it| _ = people.remove(it));
        (!people.is_empty()).then_some((lockout, people))
    })
}

/// By id. `unkept` is what [`Ledger::take_unkept_incidents`] has given since the last call.
pub fn dangers<'a>(
    ledger: &Ledger,
    pending: impl Iterator<Item = &'a Proposal>,
    unkept: &[Incident],
    sighted: &Sighted,
) -> BTreeMap<String, Standing> {
    let mut all = Dangers { ledger, by_id: BTreeMap::new() };
    unkept.iter().for_each(|it| _ = all.add(it, false));
    let mut open = BTreeSet::new();
    for incident in ledger.incidents() {
        let standing = all.add(incident, true);
        standing.has_ended &=
            incident.has_ended || matches!(incident.cause, Cause::Barred(_) | Cause::Refused(..));
        open.extend((!incident.has_ended).then(|| id_of_cause(ledger, &incident.cause)));
    }
    // Only an entry opens or ends an incident. A cause may also come or go with the time, the register or the rules.
    let seen = BTreeMap::from_iter(seen_without_locks(ledger, sighted).map(|it| (it.0.id, it.1)));
    let barred = ledger.lockouts().filter_map(|it| match seen.contains_key(&it.id) {
        true => ledger.barred_even_if_empty(it),
        false => ledger.barred(it),
    });
    let barred = barred.map(Cause::Barred);
    let refused = ledger.unheeded().chain(ledger.refused_stops());
    for cause in barred.chain(refused.map(|(member, it)| Cause::Refused(member, it.clone()))) {
        let standing = match open.contains(&id_of_cause(ledger, &cause)) {
            true => all.entry(&cause),
            false => all.add(&ledger.unkept_incident(cause.clone()), false),
        };
        standing.has_ended = false;
        if let Cause::Barred(it) = cause {
            standing.reported.extend(it.reported);
            standing.add_sighted(seen.get(&it.lockout));
        }
    }
    let has_people = |it: &&Lockout| is_manned(it) || seen.contains_key(&it.id);
    let joined = LazyCell::new(|| by_joined_turbine(ledger, ledger.lockouts().filter(has_people)));
    for report in pending.filter(|it| !ledger.is_spent(it)) {
        let retracted = ledger.would_retract(report);
        // A turbine that has joined a string need have no lockout.
        let is_a_report = matches!(report.decision(), Decision::Retraction(_));
        let named = ledger.scope(report.request()).turbine.filter(|_| is_a_report);
        let turbines = retracted.iter().map(|it| &it.turbine).chain(&named);
        let beside = turbines.filter_map(|it| joined.get(it)).flatten();
        for lockout in retracted.iter().chain(beside).copied().filter(has_people) {
            all.add_pending(lockout, report).add_sighted(seen.get(&lockout.id));
        }
    }
    all.by_id
}

/// For each turbine that has joined a locked-out string, those of these lockouts that are on the string.
fn by_joined_turbine<'a>(
    ledger: &'a Ledger,
    lockouts: impl Iterator<Item = &'a Lockout>,
) -> BTreeMap<&'a String, Vec<&'a Lockout>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for lockout in lockouts {
        for part in ledger.worksite(lockout).parts().filter(|it| it.has_joined_since) {
            all.entry(part.turbine).or_default().push(lockout);
        }
    }
    all
}

struct Dangers<'a> {
    ledger: &'a Ledger,
    by_id: BTreeMap<String, Standing>,
}

impl Dangers<'_> {
    fn entry(&mut self, cause: &Cause) -> &mut Standing {
        let ledger = self.ledger;
        self.by_id.entry(id_of_cause(ledger, cause)).or_insert_with(|| {
            let (kind, turbine, detail) = describe(ledger, cause);
            let new = Standing::new(kind, turbine, detail, Evidence::Incident(Course::default()));
            // Nobody can sign in a trial fleet.
            Standing { latches: ledger.register().is_some(), has_ended: true, ..new }
        })
    }

    fn add(&mut self, incident: &Incident, is_kept: bool) -> &mut Standing {
        let Incident { cause, mark, rank, closed, .. } = incident;
        let names = names_in(self.ledger, cause);
        let standing = self.entry(cause);
        Arc::make_mut(&mut standing.names).add(&names);
        let Evidence::Incident(course) = &mut standing.evidence else { return standing };
        if course.mark.is_none_or(|(known, _)| known <= *rank) {
            course.mark = Some((*rank, *mark));
            course.kept = is_kept.then(|| Kept { names, closed: closed.clone() });
        }
        if let Cause::Barred(it) = cause {
            course.report = course.report.max(it.report);
            standing.reported.extend(it.reported.iter().cloned());
        }
        standing
    }

    /// A report counts while it is pending too: in a cut, those aboard can be told by no other node.
    fn add_pending(&mut self, lockout: &Lockout, report: &Proposal) -> &mut Standing {
        let (ledger, request) = (self.ledger, report.request());
        let named = ledger.scope(request).turbine;
        let mark = match request.is_by_a_person() {
            true => report.id().into(),
            // A bridge repeats its plant's report for all of a cut.
            false => Mark::of(&(report.author(), &named, lockout.id, lockout.retraction)),
        };
        let standing = self.entry(&Cause::Barred(Barred {
            lockout: lockout.id,
            turbine: lockout.turbine.clone(),
            reported: Default::default(),
            crews: Default::default(),
            people: Default::default(),
            report: 0,
            arrivals: 0,
        }));
        Arc::make_mut(&mut standing.names).add(&Names::aboard(ledger, lockout));
        let is_a_part =
            |name: &String| ledger.worksite(lockout).parts().any(|it| it.turbine == name);
        standing.reported.extend(named.filter(is_a_part));
        (standing.is_pending, standing.has_ended) = (true, false);
        if let Evidence::Incident(course) = &mut standing.evidence {
            course.pending.insert(mark);
        }
        standing
    }
}

fn id_of_cause(ledger: &Ledger, cause: &Cause) -> String {
    match cause {
        // A first isolation report that is still to come has another id, so that it hides no NOT isolated.
        Cause::Barred(it) => id_of(AlarmKind::NotIsolated, json!([it.lockout, true])),
        Cause::Outage { .. } => id_of(AlarmKind::Overdue, json!("outage")),
        Cause::Refused(_, it) => id_of(kind_of(it), json!([it.turbine, Time::from(it.since)])),
        Cause::MassBar(member, _) => {
            id_of(AlarmKind::MassBar, json!(name(ledger.roster(), *member)))
        }
    }
}

fn names_in(ledger: &Ledger, cause: &Cause) -> Names {
    let Cause::Barred(Barred { crews, people, .. }) = cause else { return Names::default() };
    let crew_of = |person: &String| ledger.register()?.person(person).ok()?.crew.as_ref();
    let all = crews.iter().chain(people.iter().filter_map(crew_of));
    let vessels = all.filter_map(|it| ledger.vessel_of(it)).map(|it| name(ledger.roster(), it));
    Names { crews: crews.clone(), people: people.clone(), vessels: vessels.collect() }
}

pub(crate) fn kind_of(refused: &Unheeded) -> AlarmKind {
    if refused.is_a_stop() { AlarmKind::StopRefused } else { AlarmKind::Unheeded }
}

fn describe<'a>(ledger: &Ledger, cause: &'a Cause) -> (AlarmKind, &'a str, String) {
    match cause {
        Cause::Barred(Barred { turbine, .. }) => {
            let detail = format!("People were recorded on {turbine} while it was NOT isolated.");
            (AlarmKind::NotIsolated, turbine, detail)
        }
        Cause::Refused(member, it) => (kind_of(it), &it.turbine, refusal(ledger, *member, it)),
        Cause::Outage { turbines, count, .. } => {
            let more = count.checked_sub(turbines.len()).filter(|it| *it > 0);
            let detail = format!(
                "Most of the fleet has rebooted, and can't tell how long it was down. The crews on {}{} may be \
                 OVERDUE by that much. Call them, and check the fleet's time.",
                turbines.join(", "),
                more.map_or(String::new(), |it| format!(" and {it} more")),
            );
            (AlarmKind::Overdue, THE_FLEET, detail)
        }
        Cause::MassBar(member, first) => {
            (AlarmKind::MassBar, first, mass_bar(&name(ledger.roster(), *member), "many"))
        }
    }
}

pub(crate) fn refusal(ledger: &Ledger, member: MemberId, refused: &Unheeded) -> String {
    let Unheeded { turbine, speaker, refusal, position, .. } = refused;
    let (member, code) = (name(ledger.roster(), member), refusal.code());
    if refused.is_a_stop() {
        return format!(
            "WORK IS NOT STOPPED in {turbine}. {speaker} at {member} asked for that, but it was refused as {code}, at \
             position {position}. Call them, and stop work again."
        );
    }
    let more = match refused.stands_for_more {
        true => " That node has more of these than can be listed. Look for them in the record.",
        false => "",
    };
    format!(
        "{speaker} at {member} said that {turbine} is NOT isolated, but it was refused as {code}, at position \
         {position}. Call them, and say it again by the turbine's name.{more}"
    )
}

pub(crate) fn mass_bar(member: &str, count: impl std::fmt::Display) -> String {
    format!(
        "{member} has said with no person's signature that {count} turbines of other platforms are NOT \
         isolated. Treat them so, and call its people. If the node is captured, the stewards must remove it."
    )
}
