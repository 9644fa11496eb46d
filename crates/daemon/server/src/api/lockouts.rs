//! The live lockouts, and the people on them.

use std::collections::BTreeSet;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use tidewatch_api_types::Barred;
use tidewatch_api_types::record::name;
use tidewatch_api_types::{
    Dispatch, Hold, HoldKind, Isolation, Lock, Lockout, Lockouts, Situation, Whereabouts,
};
use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{self as ledger, Held, Ledger, Owner, is_same_name, split_reference};
use tidewatch_node::Node;
use tidewatch_storage::folder::tokens::Bearer;
use utoipa::IntoParams;

use super::extract::{Json, Path, Query};
use super::freshness::{Pace, Patience, Staleness};
use super::isolation_state::{isolation_state, warned};
use super::register::explain;
use super::short_id::ShortId;
use super::{Api, Problem, stops};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Names {
    /// Also list the register's turbines. A name that it lacks has no lockout, and is not free.
    #[serde(default)]
    registered: bool,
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
    let asked = (&bearer, staleness, patience.deadline()?);
    api.read_isolation(asked, Pace::Shared, all, move |node, status, now| {
        let (ledger, current) = (node.ledger(), status.state == tidewatch_node::State::Live);
        let (is_safe, isolation) = (node.boardable(now), node.isolation(now));
        let warning = node.proving_warning(now);
        let state = |it: &ledger::Lockout| {
            (it.turbine.clone(), warned(isolation_state(ledger, it, isolation(it)), warning(it)))
        };
        let obstacle = stops::obstacle(node, now);
        let safe = ledger.lockouts().filter(|lockout| current && is_safe(lockout));
        Ok(Json(Lockouts {
            current,
            as_of: status.as_of.into(),
            position: status.position,
            lockouts: ledger.lockouts().map(|it| shown_lockout(it, ledger)).collect(),
            safe_to_board: safe.map(|lockout| lockout.turbine.clone()).collect(),
            isolation_states: ledger.lockouts().map(state).collect(),
            stops: stops::stops(node),
            groups: ledger.groups().map(|it| stops::shown_group(ledger, it)).collect(),
            obstacles: ledger
                .lockouts()
                .filter_map(|it| Some((it.turbine.clone(), obstacle(it)?)))
                .collect(),
            barred: barred(ledger).collect(),
            being_isolated: node.being_isolated().map(|it| it.turbine.clone()).collect(),
            for_bridges: registered.then(|| super::for_bridges::for_bridges(node, now)),
            registered: (ledger.register().filter(|_| registered))
                .map(|register| register.turbines().map(|it| it.name.clone()).collect()),
        }))
    })
    .await
}

/// A plant's bar is left out: the plant lifts it by itself, and every lockout needs an isolation
/// report anyway.
fn barred(ledger: &Ledger) -> impl Iterator<Item = Barred> {
    let unlocked = ledger.bars().filter(|(turbine, _)| ledger.lockout_on(turbine).is_none());
    unlocked.filter_map(|(turbine, person)| {
        Some(Barred { turbine: turbine.clone(), reported_by: person? })
    })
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
            match barred(ledger).any(|it| is_same_name(&it.turbine, given)) {
                true => {
                    format!("{given} has no final, live lockout, and was said to be NOT isolated")
                }
                false => format!("{given} has no final, live lockout"),
            },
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
    let read =
        api.read_isolation(asked, Pace::Hurried, only(given.clone()), move |node, status, now| {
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
            let parts = Vec::from_iter(ledger.other_parts(lockout));
            names.extend(parts.iter().flat_map(|it| &it.locks).map(|it| &it.person));
            names.sort_unstable();
            names.dedup();
            let sent = lockout.dispatch.as_ref().map(|dispatch| &dispatch.crew);
            let crew = ledger.register().into_iter().flat_map(|it| it.people()).filter(|person| {
                person.crew.as_ref().zip(sent).is_some_and(|(own, sent)| is_same_name(own, sent))
            });
            let aboard: Vec<_> = grants.iter().filter_map(|it| it.person().cloned()).collect();
            let whereabouts = |name: &String| {
                let on = parts.iter().filter(|it| it.locks.iter().any(|it| it.person == *name));
                let other_parts = on.map(|it| it.turbine.clone()).collect();
                Some(Whereabouts {
                    other_parts,
                    ..whereabouts(node, now, name, aboard.contains(name))?
                })
            };
            Ok(Json(Situation {
                current,
                as_of: status.as_of.into(),
                lockout: shown_lockout(lockout, ledger),
                isolation_state: warned(
                    isolation_state(ledger, lockout, node.isolation(now)(lockout)),
                    node.proving_warning(now)(lockout),
                ),
                safe_to_board: current && node.boardable(now)(lockout),
                obstacle: stops::obstacle(node, now)(lockout),
                group: ledger.group_of(lockout).map(|it| stops::shown_group(ledger, it)),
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
        other_parts: Vec::new(),
        crew: person.crew.clone(),
        vessel: vessel.map(|vessel| tidewatch_alarms::contact_with(node, now, vessel)),
        last_signed: last.map(|(time, _)| time.into()),
        last_signed_at: last.map(|(_, member)| tidewatch_alarms::contact_with(node, now, member)),
    })
}

fn shown_lockout(lockout: &ledger::Lockout, ledger: &Ledger) -> Lockout {
    let (roster, (reference, reason)) =
        (ledger.roster(), split_reference(lockout.reason.as_deref()));
    let owner = |owner: &Owner| match owner.clone() {
        Owner::Token(member, token) => (name(roster, member), token),
        Owner::Person(person) => (person, None),
    };
    let dispatch = lockout.dispatch.as_ref().map(|it| {
        let ((dispatcher, dispatcher_token), crew) = (owner(&it.dispatcher), it.crew.clone());
        let (since, due) = (it.since.into(), it.due.into());
        Dispatch { id: it.id, crew, dispatcher, dispatcher_token, since, due }
    });
    let lock =
        |it: &ledger::Lock| Lock { id: it.id, person: it.person.clone(), since: it.since.into() };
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
        reason: reason.map(String::from),
        reference: reference.map(String::from),
        group: ledger.group_of(lockout).map(|it| it.name.clone()),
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
        retraction: ledger.bar_to_answer(lockout),
        inherits_bar: ledger.bar_to_answer(lockout) != lockout.retraction,
        has_a_plant: ledger.has_a_plant(&lockout.turbine) == Some(true),
    }
}
