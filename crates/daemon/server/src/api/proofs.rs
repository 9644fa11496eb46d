//! Answers that, saved as files, convince someone who has no node.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use tidewatch_api_types::{Conviction, Equivocations};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Proof, Refounding};
use tidewatch_node::archive::{Archive, Missing, Unproven};
use tokio::time::{Instant, sleep};

use super::extract::{Json, Path, Query};
use super::freshness::{Patience, Staleness, Tense, persist};
use super::short_id::ShortId;
use super::{Api, Problem, RECHECK};

/// A decision is final some rounds before a checkpoint certifies it. This usually covers them, and
/// is less than a client's patience.
const CERTIFICATE_WAIT: Duration = Duration::from_secs(15);
/// A crew may be waiting for that certificate, which takes about a second.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A portable proof that a decision is final, for `tidewatch proof verify`.
///
/// It proves the grant, not that a lockout is still live. The answer is held back while the
/// decision awaits its certificate, and is 503 `not_certified` if that takes long.
#[utoipa::path(
    get, path = "/v1/decisions/{id}/proof", tag = "proofs",
    params(("id" = String, Path), Patience, Staleness),
    responses(
        (status = OK, body = Object),
        (status = CONFLICT, body = Problem, content_type = "application/problem+json",
            description = "It is pending or was refused."),
    ),
)]
pub async fn finality(
    State(api): State<Api>,
    Path(id): Path<ShortId>,
    Query(staleness): Query<Staleness>,
    Query(patience): Query<Patience>,
) -> Result<Json<Proof>, Problem> {
    let patience = patience.deadline()?;
    persist(patience, || api.admit(Tense::Past, staleness)).await?;
    let id = id.any(&api).await?;
    prove(&api, id, staleness, patience).await.map(Json)
}

pub(super) async fn prove(
    api: &Api,
    id: Hash,
    staleness: Staleness,
    patience: Option<Instant>,
) -> Result<Proof, Problem> {
    let deadline = patience.unwrap_or_else(|| Instant::now() + CERTIFICATE_WAIT);
    loop {
        let is_pending = api
            .read(Tense::Past, staleness, move |node, _, _| {
                Ok(node.undecided(&id).is_some_and(|it| !node.ledger().is_too_old(it)))
            })
            .await?;
        match api.node.archive(move |archive| archive.prove_final(&id)).await? {
            Err(Unproven::NotOrdered) if is_pending => {
                return Err(Problem::new(StatusCode::CONFLICT, "not_final", "it is still pending"));
            }
            Err(Unproven::Uncertified) if Instant::now() < deadline => sleep(LOOK_EVERY).await,
            Err(Unproven::Missing(_)) if Instant::now() < deadline => sleep(RECHECK).await,
            proof => return Ok(proof?),
        }
    }
}

/// Every member that was expelled, with the proof against it.
///
/// After them come those that this node has a proof against which is not ordered yet.
#[utoipa::path(
    get, path = "/v1/equivocations", tag = "proofs", params(Staleness),
    responses((status = OK, body = Equivocations)),
)]
pub async fn equivocations(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Equivocations>, Problem> {
    let (expulsions, unordered) = api
        .read(Tense::Past, staleness, |node, _, _| {
            Ok((node.ledger().expulsions().to_vec(), node.unordered_evidence()))
        })
        .await?;
    let deadline = Instant::now() + CERTIFICATE_WAIT;
    let proofs = loop {
        let expulsions = expulsions.clone();
        // Each is tried, so that all the entries that are missing are fetched together.
        let prove = move |archive: &mut Archive| {
            Vec::from_iter(expulsions.iter().map(|it| archive.prove_expulsion(it)))
        };
        match api.node.archive(prove).await?.into_iter().collect::<Result<Vec<_>, Missing>>() {
            Err(Missing) if Instant::now() < deadline => sleep(RECHECK).await,
            proofs => break proofs?,
        }
    };
    // One under a roster that is not certified yet can't be proven to a stranger, and holds up no other.
    let prove = move |archive: &mut Archive| {
        Vec::from_iter(
            unordered.iter().flat_map(|(members, it)| archive.prove_equivocation(members, it)),
        )
    };
    let unordered = api.node.archive(prove).await?.into_iter().flatten().map(|it| (it, false));
    let proofs = proofs.into_iter().flatten().map(|it| (it, true)).chain(unordered);
    let equivocations = proofs.map(|(proof, expelled)| Conviction {
        member: proof.member.clone(),
        expelled,
        proof: Proof::Equivocation(proof.into()),
    });
    Ok(Json(Equivocations { equivocations: equivocations.collect() }))
}

/// The last certified checkpoint, with its ledger, the chain of rosters that vouches for it, and the
/// entries that have followed it.
///
/// `tidewatch refound draft` starts from it.
#[utoipa::path(
    get, path = "/v1/checkpoint", tag = "proofs", params(Staleness),
    responses((status = OK, body = Object)),
)]
pub async fn checkpoint(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Refounding>, Problem> {
    let draft = api.read(Tense::Past, staleness, |node, _, _| {
        let none = || Problem::unavailable("not_certified", "this node has no certificate yet");
        Ok(node.draft_refounding().ok_or_else(none)??)
    });
    let draft = draft.await?;
    let certified = draft.position();
    let tail = api.node.archive(move |archive| archive.tail_after(certified)).await?;
    Ok(Json(Refounding { tail, ..draft }))
}
