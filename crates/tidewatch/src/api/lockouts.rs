//! The live lockouts, and the people on them.

use std::collections::{BTreeMap, BTreeSet};

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Now, Roster};
use tidewatch_ledger::{self as ledger, Held, Owner, is_same_name};
use tidewatch_node::Node;
use utoipa::{IntoParams, ToSchema};

use super::alarms::Contact;
use super::extract::{Json, Path, Query};
use super::for_bridges::ForBridges;
use super::freshness::{Patience, Staleness};
use super::record::name;
use super::register::explain;
use super::short_id::ShortId;
use super::{Api, IsolationState, Problem, Time};
use crate::folder::tokens::Bearer;

/// Never paged: a turbine missing from half a list would look free.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Lockouts {
    /// Unless it is true, a turbine that is not listed may be locked out all the same.
    pub current: bool,
    pub as_of: Time,
    pub position: u64,
    pub lockouts: Vec<Lockout>,
    /// The turbines that have a crew, and that are known to be isolated.
    /// Empty unless `current`. One whose word is being taken back is left out at once.
    pub safe_to_board: Vec<String>,
    /// By turbine, for each lockout.
    #[serde(default)]
    pub isolation_states: BTreeMap<String, IsolationState>,
    /// The turbines for which this node's own word of `true` is pending. Left out if there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub being_isolated: Vec<String>,
    /// The names of the register's turbines, if they were asked for and there is a register.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registered: Option<BTreeSet<String>>,
    /// Only with `registered=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub for_bridges: Option<ForBridges>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Names {
    /// Also list the register's turbines. A name that it lacks has no lockout, and is not free.
    #[serde(default)]
    registered: bool,
}

/// The same on every node at one position.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Lockout {
    #[schema(value_type = String)]
    pub id: Hash,
    pub turbine: String,
    /// The person who may release it or, in a trial fleet, the member.
    pub holder: String,
    /// In a trial fleet, the name of that member's token.
    pub holder_token: Option<String>,
    /// Its first hundred bytes. The record has it whole.
    pub reason: Option<String>,
    pub since: Time,
    pub due: Option<Time>,
    pub dispatch: Option<Dispatch>,
    /// People's own. While one is on, the turbine can't be cleared or released.
    pub locks: Vec<Lock>,
    /// While it has one, it is not safe to board, takes no crew and can't be released. Left out if
    /// there are none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<Hold>,
    /// Always true under rules 8. Whatever it says, no turbine is safe without a word or a proving.
    pub needs_isolation: bool,
    pub isolation: Option<Isolation>,
    /// It may have lapsed. No word of `false` has followed it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proved_dead: Option<ProvedDead>,
    /// The person who has said that it is not isolated, until a supervisor has signed that it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported_by: Option<String>,
    /// The position of its last word of `false`, which the next `true` must name as `after`.
    /// A refounding that counts as one adds 10^12 to it, and to all later ones.
    pub retraction: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Dispatch {
    #[schema(value_type = String)]
    pub id: Hash,
    pub crew: String,
    /// The person who may clear it or, in a trial fleet, the member.
    pub dispatcher: String,
    pub dispatcher_token: Option<String>,
    pub since: Time,
    pub due: Time,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Lock {
    #[schema(value_type = String)]
    pub id: Hash,
    pub person: String,
    pub since: Time,
}

/// What the fleet before a refounding had on the turbine, and this one had no place for.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Hold {
    #[schema(value_type = String)]
    pub id: Hash,
    pub kind: HoldKind,
    pub crew: Option<String>,
    /// The person who may end it or, in a trial fleet, the member.
    pub owner: String,
    pub owner_token: Option<String>,
    pub due: Option<Time>,
}

/// What it was there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HoldKind {
    Lockout,
    Dispatch,
    Lock,
}

/// A platform's latest word.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Isolation {
    pub isolated: bool,
    pub by: String,
    pub time: Time,
    /// The bridge that heard it from the plant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<String>,
}

/// A supervisor's word from the worksite, which a controller has countersigned.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ProvedDead {
    pub by: String,
    pub countersigned_by: String,
    pub since: Time,
    /// It counts for nothing after this.
    pub until: Time,
}

impl From<ledger::ProvedDead> for ProvedDead {
    fn from(ledger::ProvedDead { by, countersigned_by, since, until }: ledger::ProvedDead) -> Self {
        ProvedDead { by, countersigned_by, since: since.into(), until: until.into() }
    }
}

/// One lockout, with what a controller must know before acting for its people.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Situation {
    pub current: bool,
    pub as_of: Time,
    pub lockout: Lockout,
    pub isolation_state: IsolationState,
    /// Never true unless `current`. Each person must still hang their own lock.
    pub safe_to_board: bool,
    /// Its holder, its dispatcher, everyone with a lock on, and the owners of its holds.
    pub people: Vec<Whereabouts>,
    /// The members of its crew who have no lock on.
    pub without_lock: Vec<String>,
    /// It goes up whenever a crew or a lock comes, so it shows a visit that is over.
    pub arrivals: Option<u64>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Whereabouts {
    pub person: String,
    pub full_name: String,
    /// They have a lock on.
    pub aboard: bool,
    pub crew: Option<String>,
    pub vessel: Option<Contact>,
    /// When they last signed anything that was ordered,
    pub last_signed: Option<Time>,
    /// and at which node.
    pub last_signed_at: Option<Contact>,
}

impl Lockout {
    fn of(lockout: &ledger::Lockout, roster: &Roster) -> Lockout {
        let owner = |owner: &Owner| match owner.clone() {
            Owner::Token(member, token) => (name(roster, member), token),
            Owner::Person(person) => (person, None),
        };
        let dispatch = lockout.dispatch.as_ref().map(|it| {
            let ((dispatcher, dispatcher_token), crew) = (owner(&it.dispatcher), it.crew.clone());
            let (since, due) = (it.since.into(), it.due.into());
            Dispatch { id: it.id, crew, dispatcher, dispatcher_token, since, due }
        });
        let lock = |it: &ledger::Lock| Lock {
            id: it.id,
            person: it.person.clone(),
            since: it.since.into(),
        };
        let hold = |it: &ledger::Hold| {
            let kind = match it.of {
                Held::Lockout => HoldKind::Lockout,
                Held::Crew(_) => HoldKind::Dispatch,
                Held::Lock => HoldKind::Lock,
            };
            let (owner, owner_token) = owner(&it.owner);
            Hold {
                id: it.id,
                kind,
                crew: it.crew().cloned(),
                owner,
                owner_token,
                due: it.due.map(Into::into),
            }
        };
        let (holder, holder_token) = owner(&lockout.holder);
        Lockout {
            id: lockout.id,
            turbine: lockout.turbine.clone(),
            holder,
            holder_token,
            reason: lockout.reason.clone(),
            since: lockout.since.into(),
            due: lockout.due.map(Into::into),
            dispatch,
            locks: lockout.locks.iter().map(lock).collect(),
            holds: lockout.holds.iter().map(hold).collect(),
            needs_isolation: lockout.needs_isolation,
            isolation: lockout.isolation.as_ref().map(|word| Isolation {
                source: word.source.clone(),
                isolated: word.isolated,
                by: name(roster, word.by),
                time: word.said.into(),
            }),
            proved_dead: lockout.proved_dead.clone().map(Into::into),
            reported_by: lockout.reported_by.clone(),
            retraction: lockout.retraction,
        }
    }
}

/// The live lockouts, by turbine, with their crews and locks.
///
/// A plain read shows all that any node had called final when it was sent. It waits until the node
/// can prove that, and is `not_current` if that takes over 25 s. With `proof_wait`, `as_of` is no
/// earlier than the request, though `current` may be false.
#[utoipa::path(
    get, path = "/v1/lockouts", tag = "fleet", params(Names, Patience, Staleness),
    responses((status = OK, body = Lockouts)),
)]
pub async fn lockouts(
    State(api): State<Api>,
    Extension(bearer): Extension<Bearer>,
    Query(Names { registered }): Query<Names>,
    Query(patience): Query<Patience>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Lockouts>, Problem> {
    let all = |node: &Node| node.ledger().lockouts().map(|it| it.id).collect();
    api.read_isolation((&bearer, staleness, patience.deadline()?), all, move |node, status, now| {
        let (ledger, current) = (node.ledger(), status.state == tidewatch_node::State::Live);
        let (is_safe, isolation) = (node.boardable(now), node.isolation(now));
        let state = |it: &ledger::Lockout| {
            (it.turbine.clone(), IsolationState::of(ledger, it, isolation(it)))
        };
        let safe = ledger.lockouts().filter(|lockout| current && is_safe(lockout));
        Ok(Json(Lockouts {
            current,
            as_of: status.as_of.into(),
            position: status.position,
            lockouts: ledger.lockouts().map(|it| Lockout::of(it, ledger.roster())).collect(),
            safe_to_board: safe.map(|lockout| lockout.turbine.clone()).collect(),
            isolation_states: ledger.lockouts().map(state).collect(),
            being_isolated: node.being_isolated().map(|it| it.turbine.clone()).collect(),
            for_bridges: registered.then(|| ForBridges::of(node, now)),
            registered: (ledger.register().filter(|_| registered))
                .map(|register| register.turbines().map(|it| it.name.clone()).collect()),
        }))
    })
    .await
}

/// The live lockout on a turbine, or the one that has a grant of this id.
pub(super) fn find<'a>(node: &'a Node, given: &str) -> Result<&'a ledger::Lockout, Problem> {
    let ledger = node.ledger();
    let by_id = || {
        let id = ShortId::try_from(given.to_string()).ok()?.live(node).ok()?;
        ledger.lockouts().find(|lockout| lockout.grants().any(|grant| grant == id))
    };
    let register = ledger.register().map(AsRef::as_ref);
    let is_in_doubt = register.is_some_and(|it| it.turbines_in_doubt(given).next().is_some());
    let by_name = ledger.lockout_on(given).filter(|it| !is_in_doubt || it.turbine == given);
    by_name.or_else(by_id).ok_or_else(|| match register.map(|register| register.turbine(given)) {
        Some(Err(unknown)) if ShortId::try_from(given.to_string()).is_err() => {
            explain(unknown, register)
        }
        _ => Problem::new(
            StatusCode::NOT_FOUND,
            "no_such_lockout",
            format!("{given} has no final, live lockout"),
        ),
    })
}

pub(super) fn only(given: String) -> impl FnOnce(&Node) -> BTreeSet<Hash> + use<> {
    move |node| find(node, &given).into_iter().map(|it| it.id).collect()
}

/// One live lockout: who is recorded aboard, and when each was last heard.
///
/// It waits as a read of all lockouts does. Only a node that is current, or has that proof, says that
/// there is none.
#[utoipa::path(
    get, path = "/v1/lockouts/{id}", tag = "fleet",
    params(("id" = String, Path, description = "Its turbine, or the id of it, its dispatch or a lock."), Patience, Staleness),
    responses((status = OK, body = Situation)),
)]
pub async fn situation(
    State(api): State<Api>,
    Extension(bearer): Extension<Bearer>,
    Path(given): Path<String>,
    Query(staleness): Query<Staleness>,
    Query(patience): Query<Patience>,
) -> Result<Json<Situation>, Problem> {
    let asked = (&bearer, staleness, patience.deadline()?);
    let name = given.clone();
    let read = api.read_isolation(asked, only(given.clone()), move |node, status, now| {
        let (ledger, current) = (node.ledger(), status.state == tidewatch_node::State::Live);
        let lockout = find(node, &given).map_err(|absent| match current || !staleness.stale {
            true => absent,
            false => Problem::unavailable(
                "not_current",
                format!(
                    "this node is not current, so {given} may be locked out without its knowing"
                ),
            ),
        })?;
        let grants: Vec<_> = lockout.as_holds().collect();
        let mut names: Vec<_> = grants.iter().filter_map(|it| it.owner.person()).collect();
        names.sort_unstable();
        names.dedup();
        let sent = lockout.dispatch.as_ref().map(|dispatch| &dispatch.crew);
        let crew = ledger.register().into_iter().flat_map(|it| it.people()).filter(|person| {
            person.crew.as_ref().zip(sent).is_some_and(|(own, sent)| is_same_name(own, sent))
        });
        let aboard: Vec<_> = grants.iter().filter_map(|it| it.person().cloned()).collect();
        let whereabouts = |name: &String| whereabouts(node, now, name, aboard.contains(name));
        Ok(Json(Situation {
            current,
            as_of: status.as_of.into(),
            lockout: Lockout::of(lockout, ledger.roster()),
            isolation_state: IsolationState::of(ledger, lockout, node.isolation(now)(lockout)),
            safe_to_board: current && node.boardable(now)(lockout),
            people: names.into_iter().filter_map(whereabouts).collect(),
            without_lock: crew
                .map(|it| it.name.clone())
                .filter(|it| !aboard.contains(it))
                .collect(),
            arrivals: Some(lockout.arrivals),
        }))
    });
    match read.await {
        Err(absent) if absent.status == 404 => Err(unless_a_slip(&api, name, absent).await?),
        answer => answer,
    }
}

/// A serial number looks like the start of an id. One that is mistyped must not pass for a free turbine.
async fn unless_a_slip(api: &Api, given: String, absent: Problem) -> Result<Problem, Problem> {
    let register = api.node.with(|node, _, _| node.ledger().register().cloned()).await?;
    let unknown = register.as_ref().and_then(|it| it.turbine(&given).err());
    let Some((unknown, id)) = unknown.zip(ShortId::try_from(given).ok()) else { return Ok(absent) };
    Ok(if id.any(api).await.is_ok() { absent } else { explain(unknown, register.as_deref()) })
}

fn whereabouts(node: &Node, now: Now, name: &str, aboard: bool) -> Option<Whereabouts> {
    let ledger = node.ledger();
    let (person, last) = (ledger.register()?.person(name).ok()?, ledger.last_signed(name));
    let vessel = person.crew.as_ref().and_then(|crew| ledger.vessel_of(crew));
    Some(Whereabouts {
        person: person.name.clone(),
        full_name: person.full_name.clone(),
        aboard,
        crew: person.crew.clone(),
        vessel: vessel.map(|vessel| Contact::of(node, now, vessel)),
        last_signed: last.map(|(time, _)| time.into()),
        last_signed_at: last.map(|(_, member)| Contact::of(node, now, member)),
    })
}
