//! Proposing a decision, and asking what became of it.

use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use serde::Deserialize;
use tidewatch_api_types::{IDEMPOTENCY_KEY_BYTES_MAX, WAIT_MAX};
use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, KeyHash, Proposal, Request};
use tidewatch_node::archive::Missing;
use tidewatch_node::{Known, Node, ProposeError};
use tokio::time::{Instant, timeout, timeout_at};
use utoipa::IntoParams;

use super::access::Proposer;
use super::extract::{Json, Path, Query};
use super::freshness::{Staleness, Tense};
use super::late::Lateness;
use super::register::explain;
use super::retracting::retract;
use super::short_id::ShortId;
use super::{Api, Asked, Outcome, PAGE_RECORDS_MAX, PendingPage, Problem, RECHECK, Record};
use crate::runtime::{LOOKUP_WAIT, WriteError};

const IN_DOUBT: &str = "it is NOT saved, since this node's disk has failed or hangs. It may yet be \
                        sent and granted, once the disk is sound";

/// Propose a decision.
///
/// It is taken in a cut too, unless the node has lost its disk. It grants nothing until its `status` is
/// `final`. With a register, most decisions need people's signatures, and go through `POST /v1/drafts`.
#[utoipa::path(
    post, path = "/v1/decisions", tag = "decisions", request_body = Asked,
    params(("Idempotency-Key" = Option<String>, Header,
        description = "A repeat at this node with the same key gives the same decision. \
                       That of `isolated: false` also gets a `renewal`, and one whose grant is over has `ended`.")),
    responses(
        (status = ACCEPTED, body = Record, description = "It is signed and flushed."),
        (status = CONFLICT, body = Problem, content_type = "application/problem+json",
            description = "It breaks a rule. It was never signed, so it can never become final."),
        (status = SERVICE_UNAVAILABLE, body = Problem, content_type = "application/problem+json",
            description = "With `not_current`: the node has not been live since it started, and its \
                           disk alone speaks against the request, or is lost or restored. It was never \
                           signed. Ask again, or ask another node."),
    ),
)]
pub async fn propose(
    State(api): State<Api>,
    Proposer(bearer): Proposer,
    headers: HeaderMap,
    asked: Asked,
) -> Result<(StatusCode, Json<Record>), Problem> {
    asked.allow(bearer.role)?;
    submit(&api, asked, &bearer.name, &headers).await
}

/// Returns a decision's id once it is saved, and that of its renewal if it is a repeated retraction.
pub(super) async fn save(
    api: &Api,
    request: Request,
    key: Option<String>,
) -> Result<(Hash, Option<Hash>), WriteError> {
    match request.decision {
        Decision::Retraction(_) => retract(api, request, key).await,
        _ => Ok((api.node.propose(request, key).await?, None)),
    }
}

pub(super) async fn submit(
    api: &Api,
    asked: Asked,
    operator: &str,
    headers: &HeaderMap,
) -> Result<(StatusCode, Json<Record>), Problem> {
    let key = asked.key(headers)?;
    let may_repeat = key.is_some() && !asked.retracts();
    let retractions_key = key.as_deref().filter(|_| asked.retracts()).map(KeyHash::of);
    let proposing = async {
        let request = asked.resolve(api, operator, key.clone()).await?;
        Ok(save(api, request, key).await?)
    };
    let (id, renewal) = unless_forgotten(api, may_repeat, proposing).await?;
    let record = record(api, id).await?.ok().flatten().ok_or_else(|| {
        Problem::unavailable("history_missing", format!("it was saved as {id}; ask again"))
    })?;
    let may_be_a_repeat = match retractions_key {
        Some(key) if renewal.is_none() && record.status == Outcome::Pending => {
            may_not_know(api, key).await
        }
        _ => false,
    };
    let ended = may_repeat && record.status == Outcome::Final && has_ended(api, id).await?;
    Ok((StatusCode::ACCEPTED, Json(Record { renewal, may_be_a_repeat, ended, ..record })))
}

async fn has_ended(api: &Api, id: Hash) -> Result<bool, Problem> {
    let Ok(Some(Known::Ordered(entry))) = known(api, id).await? else { return Ok(false) };
    Ok(api.node.with(move |node, _, _| node.ledger().has_ended(&entry)).await?)
}

/// A record stays final for ever, so a repeat must not be told that its protection stands by that alone.
pub(super) async fn ensure_it_stands(api: &Api, first: Hash) -> Result<(), Problem> {
    match has_ended(api, first).await? {
        true => Err(Problem::ended(first)),
        false => Ok(()),
    }
}

/// Whether an earlier try under this key may have been made on a disk that is lost or has been put back.
async fn may_not_know(api: &Api, key: KeyHash) -> bool {
    let look = async {
        let is_unsure = api.node.with(move |node, _, _| {
            !node.has_been_live() || node.ledger().position_under(node.me(), key).is_some()
        });
        Ok::<_, Problem>(is_unsure.await? || may_lack_keys(api).await?)
    };
    // The archive's disk may hang.
    !matches!(timeout(LOOKUP_WAIT, look).await, Ok(Ok(false)))
}

/// A refusal is no answer to what may repeat a decision that this node has yet to fetch.
pub(super) async fn unless_forgotten<T>(
    api: &Api,
    may_repeat: bool,
    attempt: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    // Before, since the first may arrive meanwhile. And after, since a checkpoint may.
    let lacked_keys = may_repeat && may_lack_keys(api).await?;
    let problem = match attempt.await {
        Err(problem) if may_repeat && [404, 409, 422].contains(&problem.status) => problem,
        answer => return answer,
    };
    let is_known = problem.code == "idempotency_key_reused";
    if is_known || !(lacked_keys || may_lack_keys(api).await?) {
        return Err(problem);
    }
    let detail = "this may repeat a decision that this node has yet to fetch. If it does not";
    Err(Problem::unavailable("history_missing", format!("{detail}, {}. Ask again", problem.detail)))
}

/// Whether the ledger is that of an old disk, or has dropped a key of this node's that the archive
/// has yet to fetch.
async fn may_lack_keys(api: &Api) -> Result<bool, Problem> {
    let known = api
        .node
        .with(|node, _, _| (node.is_on_a_suspect_disk(), node.ledger().keys_forgotten(node.me())));
    let (is_suspect, forgotten) = known.await?;
    Ok(is_suspect
        || forgotten > 0 && api.node.archive(|archive| archive.keys_searched()).await? < forgotten)
}

pub(super) fn idempotency_key(headers: &HeaderMap) -> Result<Option<String>, Problem> {
    let Some(key) = headers.get("idempotency-key") else { return Ok(None) };
    match key.to_str() {
        Ok(key) if (1..=IDEMPOTENCY_KEY_BYTES_MAX).contains(&key.len()) => Ok(Some(key.into())),
        _ => Err(Problem::invalid(format!(
            "an Idempotency-Key must be 1 to {IDEMPOTENCY_KEY_BYTES_MAX} ASCII characters"
        ))),
    }
}

impl From<WriteError> for Problem {
    fn from(error: WriteError) -> Problem {
        match error {
            WriteError::Refused(ProposeError::Invalid(invalid)) => Problem::invalid(invalid),
            WriteError::Refused(ProposeError::Refused(refusal)) => explain(refusal, None),
            WriteError::Refused(
                ProposeError::NotCurrent(_)
                | ProposeError::LostDisk
                | ProposeError::NoDate
                | ProposeError::TimeUnknown
                | ProposeError::UnsureDate,
            ) => Problem::unavailable("not_current", error),
            WriteError::Refused(ProposeError::SentUnsaved(_)) => {
                Problem::unavailable("sent_unsaved", error)
            }
            WriteError::Refused(ProposeError::UnknownId) => {
                Problem::new(StatusCode::CONFLICT, "no_such_lockout", error)
            }
            WriteError::Refused(ProposeError::KeyReused(id)) => Problem {
                conflicts_with: Some(id),
                ..Problem::new(StatusCode::UNPROCESSABLE_ENTITY, "idempotency_key_reused", error)
            },
            WriteError::Refused(ProposeError::LeftOut(_)) => {
                // A conflict would say that it never enters the order.
                Problem::new(StatusCode::GONE, "left_out", error)
            }
            WriteError::Refused(ProposeError::Fetching(_) | ProposeError::LacksKeys) => {
                Problem::unavailable("history_missing", error)
            }
            WriteError::Refused(ProposeError::Flooded) => {
                Problem::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", error)
            }
            WriteError::Refused(ProposeError::Overloaded) => {
                Problem::unavailable("overloaded", error)
            }
            WriteError::Refused(ProposeError::Disk(_)) | WriteError::Disk(_) => {
                Problem::unavailable("disk_failed", error)
            }
            WriteError::Stopped => Problem::unavailable("stopping", error),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wait {
    /// Hold the answer back for up to this many seconds (300 at most), while the decision is
    /// pending or has not reached this node.
    wait: Option<f64>,
}

pub(super) fn time_to_wait(seconds: f64) -> Result<Duration, Problem> {
    Duration::try_from_secs_f64(seconds.clamp(f64::MIN, WAIT_MAX.as_secs_f64()))
        .map_err(|_| Problem::invalid("wait must be a number of seconds, zero or more"))
}

/// A decision's record.
#[utoipa::path(
    get, path = "/v1/decisions/{id}", tag = "decisions",
    params(("id" = String, Path), Wait, Lateness, Staleness),
    responses((status = OK, body = Record)),
)]
pub async fn decision(
    State(api): State<Api>,
    Path(id): Path<ShortId>,
    Query(Wait { wait }): Query<Wait>,
    Query(lateness): Query<Lateness>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Record>, Problem> {
    let deadline = Instant::now() + time_to_wait(wait.unwrap_or(0.0))?;
    api.admit(Tense::Past, staleness).await?;
    let record = await_verdict(&api, id.any(&api).await?, staleness, deadline).await?;
    lateness.mark(&api, record).await.map(Json)
}

/// A decision's record, once it has its verdict or the deadline has come.
pub(super) async fn await_verdict(
    api: &Api,
    id: Hash,
    staleness: Staleness,
    deadline: Instant,
) -> Result<Record, Problem> {
    // Subscribing before the first look leaves no moment at which the entry could slip past.
    let mut ordered = api.node.ordered();
    loop {
        api.admit(Tense::Past, staleness).await?;
        let found = record(api, id).await?;
        let is_over = Instant::now() >= deadline;
        match found {
            Ok(Some(record)) if is_over || record.status != Outcome::Pending => return Ok(record),
            Ok(None) if is_over => {
                let otherwise = Problem::not_found("this node has no such decision");
                return Err(doubt_of(api, id).await?.unwrap_or(otherwise));
            }
            Err(missing) if is_over => return Err(missing.into()),
            _ => {}
        }
        let news = async { while ordered.recv().await.is_ok_and(|it| it.proposal.id() != id) {} };
        let _ = timeout_at(deadline.min(Instant::now() + RECHECK), news).await;
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ByKey {
    /// An `Idempotency-Key`. A draft that people sign and that was given none has `draft ` and its id.
    key: String,
}

/// The decision that this node made under an idempotency key.
///
/// A 404 does not prove that there was none: a node on an old or empty disk learns of its keys
/// as it fetches the order.
#[utoipa::path(
    get, path = "/v1/decisions", tag = "decisions", params(ByKey, Staleness),
    responses((status = OK, body = Record)),
)]
pub async fn keyed(
    State(api): State<Api>,
    Query(ByKey { key }): Query<ByKey>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<Record>, Problem> {
    api.admit(Tense::Past, staleness).await?;
    let id = api.node.recalling(key, |_, _, id| id).await?;
    let id =
        id.ok_or_else(|| Problem::not_found("this node knows of no decision with that key"))?;
    if let Ok(Some(record)) = record(&api, id).await? {
        return Ok(Json(record));
    }
    Err(doubt_of(&api, id).await?.unwrap_or_else(|| {
        Problem::unavailable("history_missing", format!("it was signed as {id}; ask again"))
    }))
}

/// A record would be taken to mean that it is saved, and a 404 that it can never be granted.
async fn doubt_of(api: &Api, id: Hash) -> Result<Option<Problem>, Problem> {
    let is_in_doubt = api.node.with(move |node, now, _| node.in_doubt(now).any(|it| it.id() == id));
    let detail = format!("it was signed as {id}, but {IN_DOUBT}");
    Ok(is_in_doubt.await?.then(|| Problem::unavailable("disk_failed", detail)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AfterId {
    /// The `next` of the page before.
    #[param(value_type = Option<String>)]
    after: Option<Hash>,
}

/// The proposals that this node has heard of and that are not yet ordered, by id.
///
/// One of its own whose flush has failed or hangs is among them, with a `detail` that says so.
#[utoipa::path(
    get, path = "/v1/pending", tag = "decisions", params(AfterId, Staleness),
    responses((status = OK, body = PendingPage)),
)]
pub async fn pending(
    State(api): State<Api>,
    Query(AfterId { after }): Query<AfterId>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<PendingPage>, Problem> {
    let copy = api.read(Tense::Past, staleness, |node, _, now| {
        Ok(Vec::from_iter(node.pending().chain(node.in_doubt(now)).cloned()))
    });
    let mut proposals = copy.await?;
    proposals.retain(|proposal| Some(proposal.id()) > after);
    proposals.sort_by_cached_key(Proposal::id);
    let next = (proposals.len() > PAGE_RECORDS_MAX).then(|| proposals[PAGE_RECORDS_MAX - 1].id());
    proposals.truncate(PAGE_RECORDS_MAX);
    let page = api.node.with(move |node, now, _| {
        let in_doubt = Vec::from_iter(node.in_doubt(now).map(Proposal::origin));
        let record = |it: &Proposal| Record {
            detail: in_doubt.contains(&it.origin()).then(|| IN_DOUBT.into()),
            ..pending_record(it, node, now)
        };
        proposals.iter().map(record).collect()
    });
    Ok(Json(PendingPage { pending: page.await?, next }))
}

/// The node is asked first, since what it has just ceased to hold as pending is in the archive.
pub(super) async fn known(api: &Api, id: Hash) -> Result<Result<Option<Known>, Missing>, Problem> {
    let held = api.node.with(move |node, _, _| {
        node.undecided(&id).map(|it| (Known::Pending(it.clone()), node.ledger().is_spent(it)))
    });
    Ok(match held.await? {
        Some((pending, false)) => Ok(Some(pending)),
        // It was judged while this node was away, so it is not pending if the verdict is yet to come.
        Some((pending, true)) => {
            let entry = api.node.archive(move |archive| archive.find(&id)).await?;
            entry.map(|entry| Some(entry.map_or(pending, Known::Ordered)))
        }
        None => api
            .node
            .archive(move |archive| archive.find(&id))
            .await?
            .map(|it| it.map(Known::Ordered)),
    })
}

async fn record(api: &Api, id: Hash) -> Result<Result<Option<Record>, Missing>, Problem> {
    let known = known(api, id).await?;
    let is_too_old = matches!(known, Ok(Some(Known::Pending(_)))) && is_too_old(api, id).await?;
    let record = move |known, node: &Node, now| match known {
        Known::Pending(proposal) if is_too_old => Record::too_old(&proposal, node.ledger()),
        Known::Pending(proposal) => pending_record(&proposal, node, now),
        Known::Ordered(entry) => Record::ordered(&entry, node.ledger().roster()),
    };
    Ok(api.node.with(move |node, now, _| Ok(known?.map(|it| record(it, node, now)))).await?)
}

fn pending_record(proposal: &Proposal, node: &Node, now: Now) -> Record {
    let only_here = node.may_be_only_here(now, proposal);
    Record { only_here, ..Record::pending(proposal, node.ledger()) }
}

/// Whether the ledger will give it no entry, and the order up to that ledger has none.
async fn is_too_old(api: &Api, id: Hash) -> Result<bool, Problem> {
    let position = api.node.with(move |node, _, _| {
        let ledger = node.ledger();
        node.undecided(&id).is_some_and(|it| ledger.is_too_old(it)).then(|| ledger.position())
    });
    let Some(position) = position.await? else { return Ok(false) };
    let has_none =
        api.node.archive(move |it| it.missing_of(position) == 0 && it.find(&id) == Ok(None));
    Ok(has_none.await?)
}
