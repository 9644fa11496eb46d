//! What someone should look at: people on a turbine whose vessel is dark, work that is overdue,
//! and people on a turbine that is not known to be isolated.
//!
//! An alarm is worked out from the ledger and from whom this node hears, each time that it is asked
//! for. So every node raises it, with no word from the one that is dark, and it changes nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, Roster, Timestamp};
use tidewatch_ledger::{Hold, Ledger, Lockout};
use tidewatch_node::{Node, vessels_of};
use utoipa::ToSchema;

use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::record::name;
use super::{Api, HEARTBEAT, Problem, Time};

/// A vessel that misses a round, or one look, is not yet dark.
const DARK_AFTER: Duration = HEARTBEAT.saturating_mul(2);
/// A longer gap between two looks is a pause.
const LOOKS_APART_MAX: Duration = HEARTBEAT.saturating_add(Duration::from_secs(3));

/// When this node last heard each member, since it started.
#[derive(Default)]
pub struct LastHeard(Mutex<Heard>);

#[derive(Default)]
struct Heard {
    /// The first look and the latest.
    looks: Option<(Now, Now)>,
    last: BTreeMap<MemberId, Now>,
    /// The uptime of the latest look, even if it was skipped.
    tried: Option<Duration>,
}

/// Whether this node hears a member. Unlike the ledger, this differs from node to node.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Contact {
    pub name: String,
    pub dark: bool,
    /// Null if not since this node started.
    pub last_heard: Option<Time>,
}

impl Heard {
    fn is_stale(&self, now: Now) -> bool {
        self.looks.is_some_and(|(_, latest)| now.uptime > latest.uptime + LOOKS_APART_MAX)
    }
}

impl LastHeard {
    /// Whether it is too soon after a start or a pause to tell that some crew's vessel is dark.
    fn is_unsure(&self, node: &Node, now: Now) -> bool {
        let (heard, ledger) = (self.heard(), node.ledger());
        let is_new =
            heard.looks.is_none_or(|(first, last)| last.uptime < first.uptime + DARK_AFTER);
        let mut vessels = ledger.lockouts().flat_map(|it| vessels_of(ledger, it));
        if heard.is_stale(now) {
            return vessels.next().is_some();
        }
        is_new && {
            let present = node.heard(now);
            vessels.any(|it| !present.contains(it) && !heard.last.contains_key(&it))
        }
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.0.lock().expect("no holder of this lock panics")
    }

    fn note(&self, now: Now, in_reach: &MemberSet) {
        let mut heard = self.heard();
        // What waited in the socket during a pause would pass for news.
        if heard.tried.replace(now.uptime).is_some_and(|it| now.uptime > it + LOOKS_APART_MAX) {
            return;
        }
        heard.looks = Some((heard.looks.map_or(now, |(first, _)| first), now));
        heard.last.extend(in_reach.iter().map(|member| (member, now)));
    }

    pub fn contact(&self, roster: &Roster, member: MemberId) -> Contact {
        let heard = self.heard();
        let last = heard.last.get(&member);
        let is_dark = |(first, latest): (Now, Now)| {
            latest.uptime >= last.unwrap_or(&first).uptime + DARK_AFTER
        };
        let (dark, last_heard) = (heard.looks.is_some_and(is_dark), last.map(|it| it.wall.into()));
        Contact { name: name(roster, member), dark, last_heard }
    }
}

pub async fn listen(api: Api) -> Result<(), Problem> {
    loop {
        let (now, heard) = api.node.with(|node, now, _| (now, node.heard(now))).await?;
        api.hearing.note(now, &heard);
        tokio::time::sleep(HEARTBEAT).await;
    }
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Alarms {
    /// Unless it is true, some may be missing, and a vessel may seem dark because this node is.
    /// For ten seconds after a start or a pause, even a live node may not know who is dark.
    pub current: bool,
    pub as_of: Time,
    pub alarms: Vec<Alarm>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// People are recorded aboard, and their platform has taken back, or never gave, its word.
    NotIsolated,
    VesselDark,
    Overdue,
    /// The fleet before a refounding had a lockout or people on it, which nobody has accounted for.
    Held,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    pub kind: AlarmKind,
    pub turbine: String,
    #[schema(value_type = String)]
    pub lockout: Hash,
    pub crew: Option<String>,
    /// Those with a lock on.
    pub people: Vec<String>,
    pub vessel: Option<String>,
    pub since: Option<Time>,
    /// For people.
    pub detail: String,
}

/// The alarms that stand now. It answers in a cut too.
#[utoipa::path(
    get, path = "/v1/alarms", tag = "fleet", params(Staleness),
    responses((status = OK, body = Alarms)),
)]
pub async fn alarms(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Alarms>, Problem> {
    let hearing = api.hearing.clone();
    api.read(Tense::Past, staleness, move |node, status, now| {
        let current = status.state == tidewatch_node::State::Live && !hearing.is_unsure(node, now);
        Ok(Json(Alarms {
            current,
            as_of: status.as_of.into(),
            alarms: standing(node, &hearing, now),
        }))
    })
    .await
}

pub(super) fn standing(node: &Node, hearing: &LastHeard, now: Now) -> Vec<Alarm> {
    let (ledger, time) = (node.ledger(), node.alarm_time(now));
    let retracted = node.being_retracted();
    let raised = |it: &Lockout| raised(ledger, (it, retracted.contains(&it.id)), hearing, time);
    ledger.lockouts().flat_map(raised).collect()
}

/// How many are of a retraction that is pending here. In a cut, no live node has those.
pub(super) fn count_unordered(node: &Node, standing: &[Alarm]) -> usize {
    let retracted = node.being_retracted();
    let not_isolated = standing.iter().filter(|it| matches!(it.kind, AlarmKind::NotIsolated));
    not_isolated.filter(|it| retracted.contains(&it.lockout)).count()
}

/// A retraction counts while it is pending too: in a cut, those aboard can be told by no other node.
fn raised(
    ledger: &Ledger,
    (lockout, is_being_retracted): (&Lockout, bool),
    hearing: &LastHeard,
    time: Timestamp,
) -> Vec<Alarm> {
    let Lockout { turbine, isolation, retraction, .. } = lockout;
    // Those for whom it is held may be aboard too.
    let grants = Vec::from_iter(lockout.as_holds());
    let crews = Vec::from_iter(grants.iter().filter(|it| it.crew().is_some()));
    let people = Vec::from_iter(grants.iter().filter_map(Hold::person).cloned());
    let alarm = |kind, since, vessel, detail| {
        let (turbine, people) = (turbine.clone(), people.clone());
        Alarm { kind, turbine, lockout: lockout.id, crew: None, people, vessel, since, detail }
    };
    // If it is about no crew of its own, it is about all.
    let about = |is_cause: &dyn Fn(&Hold) -> bool| {
        let has_cause = crews.iter().any(|it| is_cause(it));
        Vec::from_iter(crews.iter().copied().filter(|it| !has_cause || is_cause(it)))
    };
    let mut alarms = Vec::new();
    let isolation = isolation.as_ref();
    let is_awaited = isolation.is_none() && lockout.basis(time).is_none();
    // A removal or a refounding takes a word back, and leaves none in its place.
    let is_taken_back = is_being_retracted
        || isolation.map_or(is_awaited && retraction.is_some(), |word| !word.isolated);
    if is_taken_back && !crews.is_empty() || (is_taken_back || is_awaited) && !people.is_empty() {
        let detail = format!("People may be on {turbine}, and it is not known to be isolated.");
        let since = isolation.filter(|word| !word.isolated).map(|word| word.said.into());
        alarms.extend(for_each_crew(alarm(AlarmKind::NotIsolated, since, None, detail), &grants));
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
        let Contact { name, last_heard, dark } = hearing.contact(ledger.roster(), vessel);
        if dark {
            let detail =
                format!("People are recorded on {turbine}, and their vessel {name} is dark.");
            let is_its = |it: &Hold| {
                [it.crew().and_then(|crew| ledger.vessel_of(crew)), it.owner.member()]
                    .contains(&Some(vessel))
            };
            let dark = alarm(AlarmKind::VesselDark, last_heard, Some(name), detail);
            alarms.extend(for_each_crew(dark, about(&is_its)));
        }
    }
    let due = grants.iter().filter_map(|it| it.due).min();
    if let Some(due) = due.filter(|&due| due < time) {
        let detail = format!("The work on {turbine} is overdue.");
        let overdue = alarm(AlarmKind::Overdue, Some(due.into()), None, detail);
        alarms.extend(for_each_crew(overdue, about(&|it| it.due.is_some_and(|due| due < time))));
    }
    alarms
}

/// A turbine that is held can have several. With none, it is raised once.
fn for_each_crew<'a>(alarm: Alarm, grants: impl IntoIterator<Item = &'a Hold>) -> Vec<Alarm> {
    let crews = BTreeSet::from_iter(grants.into_iter().filter_map(Hold::crew));
    if crews.is_empty() {
        return vec![alarm];
    }
    crews.into_iter().map(|crew| Alarm { crew: Some(crew.clone()), ..alarm.clone() }).collect()
}
