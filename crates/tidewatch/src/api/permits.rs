//! A permit to print or show.

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use qrcode::render::svg;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, SumKey};
use tidewatch_ledger::{self as ledger, Proof};
use utoipa::ToSchema;

use super::extract::{Json, Path, Query};
use super::freshness::{Staleness, Tense};
use super::{Api, Problem, Time, lockouts, proofs};
use crate::folder::tokens::Bearer;
use crate::permit;

#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Permit {
    pub turbine: String,
    pub crew: String,
    /// Those who had a lock on.
    pub people: Vec<String>,
    /// The platform or two people had said so. Otherwise the register asks for no word.
    pub isolated: bool,
    /// Their word, if it rests on people's. It is void after that has lapsed.
    pub proved_dead: Option<lockouts::ProvedDead>,
    pub time: Time,
    pub position: u64,
    /// The decision that left things so.
    #[schema(value_type = String)]
    pub id: Hash,
    /// Show it wherever the permit is shown.
    pub notice: String,
    /// What the QR code holds, and `tidewatch permit verify` takes.
    pub code: String,
    /// The QR code, as an SVG document.
    pub svg: String,
}

/// A permit for a lockout as it stands, which can be checked with no network.
///
/// It is given only by a live node, for a turbine that is safe to board. The answer is held back
/// as a read of lockouts is, and while the lockout's last change awaits its certificate.
#[utoipa::path(
    get, path = "/v1/lockouts/{id}/permit", tag = "proofs",
    params(("id" = String, Path, description = "Its turbine, or its id."), Staleness),
    responses((status = OK, body = Permit)),
)]
pub async fn permit(
    State(api): State<Api>,
    Extension(bearer): Extension<Bearer>,
    Path(given): Path<String>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Permit>, Problem> {
    api.read_latest(&bearer, staleness, |_, _, _| Ok(())).await?;
    let current = Staleness { stale: false };
    let last_change = || {
        let given = given.clone();
        api.read(Tense::Present, current, move |node, _, _| {
            let lockout = lockouts::find(node, &given)?;
            node.boardable()(lockout).then_some(lockout.changed_at).ok_or_else(not_safe)
        })
    };
    let position = last_change().await?;
    let entries = api.node.archive(move |archive| archive.page(position - 1, 1));
    let id = entries.await??.first().ok_or_else(not_safe)?.proposal.id();
    let Proof::Finality(proof) = proofs::prove(&api, id, current).await? else {
        return Err(not_safe());
    };
    if last_change().await? != position {
        return Err(Problem::unavailable("not_certified", "it has just changed again; ask again"));
    }
    let permit = ledger::Permit::of(*proof);
    let (leaf, code) = (permit.leaf.clone(), permit::encode(permit));
    let (turbine, boarding) = leaf.turbine.zip(leaf.boarding).ok_or_else(not_safe)?;
    let qr = permit::qr(&code).map_err(|it| Problem::unprocessable("too_large", it))?;
    Ok(Json(Permit {
        turbine,
        crew: boarding.crew,
        people: boarding.people,
        isolated: boarding.isolated != ledger::Basis::Unasked,
        proved_dead: match boarding.isolated {
            ledger::Basis::ProvedDead(it) => Some(it.into()),
            _ => None,
        },
        time: leaf.agreed_time.into(),
        position,
        id,
        notice: permit::NOTICE.into(),
        svg: qr.render::<svg::Color>().build(),
        code,
    }))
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
    pub key: SumKey,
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

fn not_safe() -> Problem {
    let detail = "it has no crew, or its platform has not said that it is isolated";
    Problem::new(StatusCode::CONFLICT, "not_safe_to_board", detail)
}
