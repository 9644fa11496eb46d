//! A permit to print or show.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use qrcode::render::svg;
use serde::{Deserialize, Serialize};
use tidewatch_api_types::text::short;
use tidewatch_api_types::{Permit, ProvingWarning};
use tidewatch_fleet::{BlsKey, Hash, Now, Timestamp};
use tidewatch_ledger::{self as ledger, Decision, Lockout, Proof, Request};
use tidewatch_node::{Isolation, Node, ProposeError};
use tidewatch_storage::folder::tokens::Bearer;
use tokio::time::{Instant, sleep};
use utoipa::ToSchema;

use super::extract::{Json, Path, Query};
use super::freshness::{Pace, Patience, Staleness, Tense, persist};
use super::isolation_state::{isolation_state, proving_warning};
use super::{Api, Problem, Time, lockouts, proofs};
use crate::permit;

/// Two decisions' time through faults.
const RENEWAL_WAIT: Duration = Duration::from_secs(20);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A permit for a lockout as it stands, which can be checked with no network.
///
/// It is given only by a live node, for a turbine that is safe to board. The answer is held back
/// as a read of lockouts is, and while the lockout's last change awaits its certificate.
/// `proof_wait` is for all of that, and for the node to be live.
#[utoipa::path(
    get, path = "/v1/lockouts/{id}/permit", tag = "proofs",
    params(("id" = String, Path, description = "Its turbine, or its id."), Patience, Staleness),
    responses((status = OK, body = Permit)),
)]
pub async fn permit(
    State(api): State<Api>,
    Extension(bearer): Extension<Bearer>,
    Path(given): Path<String>,
    Query(staleness): Query<Staleness>,
    Query(patience): Query<Patience>,
) -> Result<Json<Permit>, Problem> {
    let (only, patience) = (lockouts::only(given.clone()), patience.deadline()?);
    api.read_isolation((&bearer, staleness, patience), Pace::Hurried, only, |_, _, _| Ok(()))
        .await?;
    persist(patience, || issue(&api, &given, patience)).await
}

/// The weakest of what a permit rests on, over every part of its string.
struct Caveats {
    /// None if every part is proved dead.
    plant_heard: Option<bool>,
    warning: Option<ProvingWarning>,
    /// Of any part's proving.
    first_lapse: Option<Timestamp>,
}

impl Caveats {
    fn of(node: &Node, now: Now, lockout: &Lockout) -> Caveats {
        let parts = || node.ledger().worksite(lockout).lockouts();
        let (isolation, time) = (node.isolation(now), node.alarm_time(now));
        let is_heard = |part| match isolation(part) {
            Isolation::Isolated { is_plant_heard, .. } => Some(is_plant_heard),
            _ => None,
        };
        Caveats {
            plant_heard: parts().filter_map(is_heard).min(),
            warning: parts().filter_map(node.proving_warning(now)).max().map(proving_warning),
            first_lapse: parts().filter_map(|it| it.basis(time)?.until()).min(),
        }
    }
}

pub(super) async fn issue(
    api: &Api,
    given: &str,
    patience: Option<Instant>,
) -> Result<Json<Permit>, Problem> {
    let current = Staleness { stale: false };
    let last_change = || {
        let given = given.to_owned();
        api.read(Tense::Present, current, move |node, _, now| {
            let lockout = lockouts::find(node, &given)?;
            match node.isolation(now)(lockout) {
                _ if node.boardable(now)(lockout)
                    && let Some((person, request)) = node.being_unlocked(now, lockout) =>
                {
                    let detail = format!(
                        "decision {} is pending, and would take the lock of {person} off the permit. Wait \
                         for its verdict, or withdraw it",
                        short(request)
                    );
                    Err(match Some(Instant::now()) < patience {
                        true => Problem::unavailable("not_certified", detail),
                        false => refusal(detail),
                    })
                }
                _ if node.boardable(now)(lockout) => {
                    let time = node.alarm_time(now);
                    Ok((
                        lockout.changed_at,
                        time,
                        node.ledger().basis_to_board(lockout, time),
                        node.ledger().permitted(lockout),
                        Caveats::of(node, now, lockout),
                    ))
                }
                known
                    if let Some(it) = super::stops::obstacle(node, now)(lockout)
                        && (it.stop.is_some() || known.allows_boarding()) =>
                {
                    Err(refusal(it.detail))
                }
                known if known.allows_boarding() => Err(not_safe()),
                other if other.is_awaited() && Some(Instant::now()) < patience => {
                    Err(Problem::unavailable("not_current", "its platform has yet to be heard"))
                }
                other => Err(refusal(
                    isolation_state(node.ledger(), lockout, other).detail,
                )),
            }
        })
    };
    let last_entry = || async {
        let (position, _, basis, ..) = last_change().await?;
        let entries = api.node.archive(move |archive| archive.page(position - 1, 1));
        let entry = entries.await??.pop().ok_or_else(not_safe)?;
        let has_permit = entry.scope.boarding.map(|it| it.isolated) == basis;
        Ok::<_, Problem>((position, entry.proposal.id(), has_permit))
    };
    let (position, id, _) = match last_entry().await? {
        (.., false) => {
            renew(api, given, patience).await?;
            last_entry().await?
        }
        found => found,
    };
    let Proof::Finality(proof) = proofs::prove(api, id, current, patience).await? else {
        return Err(not_safe());
    };
    let (latest, checked, basis, permitted, caveats) = last_change().await?;
    let Caveats { plant_heard, warning, first_lapse } = caveats;
    if latest != position {
        return Err(Problem::unavailable("not_certified", "it has just changed again; ask again"));
    }
    let permit = ledger::Permit::of(*proof);
    let leaf = permit.leaf.clone();
    let (turbine, boarding) = leaf.turbine.zip(leaf.boarding).ok_or_else(not_safe)?;
    // The code must name the very isolation report or proving that the turbine is safe on now.
    if Some(&boarding.isolated) != basis.as_ref() {
        return Err(refusal("the word that its last change rested on has ended: give one again"));
    }
    if let Some(moved) = boarding.people.iter().find(|it| !permitted.contains(it)) {
        return Err(refusal(format!(
            "{moved} has left its crew since its last change. They must take their lock off first"
        )));
    }
    let board_by = checked.after(permit::BOARD_WITHIN);
    let board_by = first_lapse.map_or(board_by, |until| until.min(board_by));
    let check = ledger::Check { board_by, no_plant_is_heard: plant_heard == Some(false) };
    let stamping = api.node.with(move |node, _, _| (node.stamp(&permit, check), permit));
    let (stamp, permit) = stamping.await?;
    let code = permit::encode(permit, check, stamp);
    let qr = permit::qr(&code).map_err(|it| Problem::unprocessable("too_large", it))?;
    Ok(Json(Permit {
        turbine,
        crew: boarding.crew,
        people: boarding.people,
        isolated: true,
        plant_heard,
        warning: warning.map(|it| it.text().into()),
        proved_dead: match boarding.isolated {
            ledger::Basis::ProvedDead(it) => Some(it.into()),
            _ => None,
        },
        time: leaf.agreed_time.into(),
        checked: checked.into(),
        board_by: board_by.into(),
        position,
        id,
        notice: permit::NOTICE.into(),
        svg: qr.render::<svg::Color>().build(),
        code,
    }))
}

/// A resume, or an isolation report on another part of its group, has made the lockout safe and
/// left its last entry with no permit. This returns once a later entry may have one, or the ledger
/// says that none is due.
async fn renew(api: &Api, given: &str, patience: Option<Instant>) -> Result<(), Problem> {
    let given = given.to_owned();
    let propose = api.node.with(move |node, now, out| {
        let decision = Decision::RenewPermit { lockout: lockouts::find(node, &given).ok()?.id };
        match node.propose(now, Request::by("tidewatch", decision), None, out) {
            Err(ProposeError::Refused(ledger::Refusal::AlreadyPending { proposal })) => {
                Some(proposal)
            }
            proposed => proposed.ok(),
        }
    });
    let Some(id) = propose.await? else { return Ok(()) };
    let deadline = patience.unwrap_or_else(|| Instant::now() + RENEWAL_WAIT);
    while api.node.with(move |node, _, _| node.is_awaiting(id)).await? {
        if Instant::now() >= deadline {
            return Err(Problem::unavailable(
                "not_certified",
                "its permit is being renewed; ask again",
            ));
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// What a phone keeps, to check the permits of one epoch with no network.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Attesters {
    #[schema(value_type = String)]
    pub fleet: Hash,
    pub epoch: u64,
    pub as_of: Time,
    /// In the order of their ids, from 0.
    pub members: Vec<Attester>,
}

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Attester {
    pub weight: u32,
    /// BLS12-381, a compressed point of G2.
    #[schema(value_type = String)]
    pub key: BlsKey,
}

/// The keys and weights that this epoch's certificates are checked against, on this node's word.
#[utoipa::path(
    get, path = "/v1/attesters", tag = "proofs", params(Staleness),
    responses((status = OK, body = Attesters)),
)]
pub async fn attesters(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Attesters>, Problem> {
    api.read(Tense::Past, staleness, |node, status, _| {
        let (fleet, roster) = (node.ledger().fleet(), node.ledger().roster());
        let members = roster.iter().map(|(_, it)| Attester { weight: it.weight, key: it.sum_key });
        let (epoch, as_of) = (roster.epoch, status.as_of.into());
        Ok(Json(Attesters { fleet, epoch, as_of, members: members.collect() }))
    })
    .await
}

pub(super) fn not_safe() -> Problem {
    refusal("the turbine has no crew dispatched to it, or is on hold")
}

pub(super) fn refusal(detail: impl std::fmt::Display) -> Problem {
    Problem::new(StatusCode::CONFLICT, "not_safe_to_board", detail)
}
