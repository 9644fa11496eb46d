//! How things stand: the node itself, and the members.

use axum::Extension;
use axum::extract::State;
use tidewatch_fleet::Hash;
use tidewatch_host::release;
use tidewatch_storage::folder::tokens::Bearer;

use super::companions::Kind;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::vitals::{Vitals, vitals};
use super::{Api, Behind, Identity, Member, Members, Problem, Status, Weights};
use crate::runtime::Glance;

/// Whether this node is current, and how much of the fleet it hears. It always answers.
#[utoipa::path(get, path = "/v1/status", tag = "node", responses((status = OK, body = Status)))]
pub async fn status(State(api): State<Api>) -> Result<Json<Status>, Problem> {
    let Vitals { status, now, fleet, must_upgrade, rules, paths, .. } = vitals(&api).await?;
    let Glance { progress: observed, view, ticket, disk_failure, late_arrivals, .. } =
        api.node.telemetry().glance();
    let observed_late = match &view {
        Some(view) => super::observed::late_updates(&api, &view.roster, &late_arrivals).await,
        None => Vec::new(),
    };
    let host = status.host.and_then(|it| Some(view.as_ref()?.roster.get(it)?.name.clone()));
    // Until its log has been read, its state is equal to no other node's.
    let observed_digest =
        view.map_or_else(|| Hash::of("unread state", &status.name), |view| view.digest());
    Ok(Json(Status {
        name: status.name,
        state: status.state.into(),
        standing: status.standing,
        first_fleet: status.first_fleet,
        start: api.start,
        has_been_live: status.has_been_live,
        as_of: status.as_of.into(),
        time: now.wall.into(),
        position: status.position,
        order_hash: status.order_hash,
        order_unchecked: status.history_missing.0 > 0,
        observed_digest,
        observed_caught_up: observed.has_caught_up,
        observed_behind: observed.authors_behind,
        observed_ticket: ticket.map(|it| it.to_string()),
        observed_memory: ticket.map(super::observed::memory),
        observed_twin: observed.has_twin,
        observed_late,
        observed_periodic: super::Periodic::of(&observed),
        month: api.traffic.borrow().clone(),
        certified_position: status.certified_position,
        epoch: status.epoch,
        round: status.round,
        voting: status.voting,
        following: status.following,
        lean: status.lean,
        host,
        pending: status.pending,
        bodies: status.bodies,
        peers: status.peers,
        link: (&status.link).into(),
        paths: (*paths).clone(),
        weight: Weights {
            reachable: status.reachable_weight,
            needed: status.needed_weight,
            total: status.total_weight,
        },
        behind: Behind {
            checkpoint_percent: status.fetching.map(|(held, all)| held * 100 / all.max(1)),
            observed_s: observed.time_to_fetch.as_secs(),
            history_entries: status.history_missing.0,
            history_s: status.history_missing.1.as_secs(),
        },
        fleet,
        clock_alarm: status.clock_step.map(|step| step.to_string()),
        disk_failure: status.disk_failure.or(disk_failure),
        version: release::running().name.into(),
        must_upgrade,
        old_rules: tidewatch_host::release::THIS.need_for_rules(rules),
    }))
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Caller {
    /// For a notifier, every few seconds: `delivering` or `failing`. The node expects it from then on.
    #[param(value_type = Option<String>)]
    notifier: Option<Delivery>,
}

#[derive(PartialEq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
enum Delivery {
    Delivering,
    Failing,
}

/// Whose token this is, and what it may do.
#[utoipa::path(
    get, path = "/v1/whoami", tag = "node", params(Caller),
    responses((status = OK, body = Identity)),
)]
pub async fn whoami(
    State(api): State<Api>,
    Extension(Bearer { name, role }): Extension<Bearer>,
    Query(Caller { notifier }): Query<Caller>,
) -> Json<Identity> {
    if let Some(delivery) = notifier {
        api.companions.hear(Kind::Notifier, &name, delivery == Delivery::Delivering);
    }
    Json(Identity { name, role })
}

/// Every member, past and present, and whether this node hears it.
#[utoipa::path(
    get, path = "/v1/members", tag = "fleet", params(Staleness),
    responses((status = OK, body = Members)),
)]
pub async fn members(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Members>, Problem> {
    api.read(Tense::Present, staleness, |node, status, now| {
        let roster = node.ledger().roster();
        let reachable = node.in_reach(now);
        let members = roster.iter().map(|(id, member)| Member {
            name: member.name.clone(),
            weight: member.weight,
            status: member.standing,
            key: member.key,
            rules: node.ledger().readiness().said(id, roster),
            vessel: member.address.is_none(),
            reachable: reachable.contains(id),
        });
        Ok(Json(Members {
            current: status.state == tidewatch_node::State::Live,
            as_of: status.as_of.into(),
            epoch: roster.epoch,
            rules: roster.rules,
            members: members.collect(),
        }))
    })
    .await
}
