//! Observed state: writing it, reading it, and following its changes.
//!
//! This thread also answers crews, so parsing is done on the replica's, and reading and printing on
//! threads of their own.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::thread;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewatch_api_types::record::name;
use tidewatch_fleet::{IncarnationId, MemberSet, Roster};
use tidewatch_observed::sessions::Heard;
use tidewatch_observed::state::dictionary::SHARED;
use tidewatch_observed::{Completeness, Cursor, IdempotencyKey, Lagged, Need, Ticket, View};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::{sleep, timeout};
use utoipa::IntoParams;

use super::access::{Reporter, authenticate};
use super::decisions::idempotency_key;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::sources::Sources;
use super::{
    Api, Batch, HEARTBEAT, LateUpdates, Problem, Reading, Readings, Saved, TICKET_HEADER, limits,
};
use crate::runtime::{Sender, Written};

const PAGE_VALUES_MAX: usize = 2000;
/// So one slow read holds up no other, and all together leave the cores to decisions.
const READERS_MAX: usize = 2;
/// How often a stream asks the voting thread whom it hears.
const HEARD_EVERY: Duration = Duration::from_secs(1);
const READER_NICENESS: i32 = 10;
/// How long a read waits for a live node to catch up. An empty disk should need no longer.
const CATCH_UP_WAIT: Duration = Duration::from_secs(300);
const PROOF_LOOK_EVERY: Duration = Duration::from_millis(25);
/// Changes reach a node in beats, so looking more often would find nothing.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Writes a batch: in order, and whole or not at all. It is taken in every state, online or not,
/// unless the node knows that it is no longer a member: then it answers 503 `not_a_member`.
///
/// The answer comes only once the batch is signed and flushed. A batch that got no answer may yet
/// have been saved, so give it an `Idempotency-Key` if sending it again would count adds twice.
/// With an `Idempotency-Ticket` too it is never applied twice, even after a lost disk: a node that
/// can't tell whether it was answers 409 `outcome_unknown`, and saves nothing.
#[utoipa::path(
    post, path = "/v1/observed", tag = "observed", request_body = Batch, operation_id = "write_observed",
    params(("Idempotency-Key" = Option<String>, Header,
        description = "A repeat by the same token at the same node is not applied again."),
        ("Idempotency-Ticket" = Option<String>, Header,
        description = "The last `ticket` or `observed_ticket` from this node before the first try. \
                       Send the same with every try.")),
    responses((status = OK, body = Saved)),
)]
pub async fn write(
    State(api): State<Api>,
    Reporter(client): Reporter,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Saved>, Problem> {
    if !api.history.admit(body.len()).await {
        let detail = "the disk has too little room for this batch. What is left of it is kept for \
                      decisions";
        return Err(Problem::unavailable("disk_low", detail));
    }
    let key = idempotency_key(&headers)?.map(|key| IdempotencyKey::new(&client, &key));
    let ticket = ticket(&headers)?;
    if ticket.is_some() && key.is_none() {
        return Err(Problem::invalid("an Idempotency-Ticket needs an Idempotency-Key"));
    }
    let written = api.node.telemetry().write(Sender { token: client, key, ticket }, move || {
        let Json(Batch { updates, session }) = Json::parse(&body)?;
        let updates = updates.into_iter().map(TryInto::try_into);
        let updates = updates.collect::<Result<Vec<_>, _>>()?;
        let is_the_nodes = |it: &&tidewatch_observed::Update| {
            tidewatch_observed::sessions::forges_a_list(it)
                || super::declarations::is_reserved(&it.key)
                || super::health::is_reserved(it)
        };
        match updates.iter().find(is_the_nodes) {
            Some(it) => Err(Problem::invalid(format!("only the node itself writes {:?}", it.key))),
            None => Ok((updates, session)),
        }
    });
    let Written { updates, is_repeat, ticket } = written.await?;
    let (memory, ticket) = (Some(memory(ticket)), Some(ticket.to_string()));
    Ok(Json(Saved { saved: updates, repeat: is_repeat, ticket, memory }))
}

fn ticket(headers: &HeaderMap) -> Result<Option<Ticket>, Problem> {
    let Some(given) = headers.get(TICKET_HEADER) else { return Ok(None) };
    let bad = "an Idempotency-Ticket must be a `ticket` or `observed_ticket` that this node gave";
    given
        .to_str()
        .ok()
        .and_then(|it| it.parse().ok())
        .map(Some)
        .ok_or_else(|| Problem::invalid(bad))
}

pub(super) fn memory(ticket: Ticket) -> String {
    format!("{:016x}", ticket.memory())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// Only keys that start with this. Empty means all.
    #[serde(default)]
    #[param(required = false)]
    prefix: String,
    /// Only this very key.
    key: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
}

/// Current values, sorted by key.
#[utoipa::path(
    get, path = "/v1/observed", tag = "observed", params(Selection, Staleness),
    operation_id = "observed",
    responses((status = OK, body = Readings)),
)]
pub async fn read(
    State(api): State<Api>,
    Query(Selection { prefix, key, after }): Query<Selection>,
    Query(staleness): Query<Staleness>,
) -> Result<Response, Problem> {
    let after = last_key(after.as_deref().unwrap_or_default())?;
    await_freshness(&api, staleness, key.as_ref().unwrap_or(&prefix)).await?;
    let keys = key.as_ref().unwrap_or(&prefix);
    let (heard, _) = tokio::try_join!(
        api.sources_proved(staleness, keys),
        api.lacking(staleness, keys, Need::Values)
    )?;
    let selected = keys.clone();
    let look = api.node.telemetry().with(move |it, now, _| {
        (
            it.completeness(now.uptime, &selected, Need::Values).lacking,
            it.read(now.uptime, &selected),
        )
    });
    let (lacking, mut view) = look.await?;
    keep(&api, staleness, keys).await?;
    view.overdue = api.node.telemetry().with(|it, now, _| it.overdue(now.uptime)).await?;
    let mut incomplete = names(&view.roster, &lacking);
    // A member that has left may have saved keys that reached nobody.
    let owner = keys.split_once('/').and_then(|it| view.roster.by_name(it.0));
    let left =
        owner.filter(|&it| view.roster.active(it).is_none()).map(|it| name(&view.roster, it));
    let left = left.filter(|it| !incomplete.contains(it));
    incomplete.extend(left);
    let page =
        move || Readings { incomplete, ..page(&view, &heard, key.as_deref(), &prefix, &after) };
    aside(move || Json(page()).into_response()).await
}

impl Api {
    /// The members whose updates a read of the `keys` that begin so may lack, once their proofs have had a few seconds to
    /// come. Call it before the read. A stale read waits for nothing.
    pub(super) async fn lacking(
        &self,
        staleness: Staleness,
        keys: &str,
        need: Need,
    ) -> Result<MemberSet, Problem> {
        let began = Instant::now();
        loop {
            let keys = keys.to_owned();
            let look = self
                .node
                .telemetry()
                .with(move |it, now, _| it.completeness(now.uptime, &keys, need));
            let Completeness { lacking, wait } = look.await?;
            if staleness.stale || began.elapsed() >= wait {
                return Ok(lacking);
            }
            sleep(PROOF_LOOK_EVERY).await;
        }
    }
}

/// What history lists as `incomplete`, beside its gaps.
pub(super) async fn given_up(
    api: &Api,
    roster: &Roster,
    keys: &str,
) -> Result<Vec<String>, Problem> {
    let keys = keys.to_owned();
    let members = api.node.telemetry().with(move |it, _, _| it.given_up(&keys)).await?;
    Ok(names(roster, &members.iter().filter(|&it| roster.get(it).is_some()).collect()))
}

/// Status must answer even while the voting thread does not, and then names no vouchers.
pub(super) async fn late_updates(
    api: &Api,
    roster: &Roster,
    authors: &MemberSet,
) -> Vec<LateUpdates> {
    let mut late = Vec::new();
    for author in authors.iter() {
        let vouchers = api.node.with(move |node, _, _| node.ledger().vouches().vouchers(author));
        let vouchers = timeout(LOOK_EVERY, vouchers).await.ok().and_then(Result::ok);
        let vouchers = names(roster, &vouchers.unwrap_or_default());
        late.push(LateUpdates { author: name(roster, author), vouchers });
    }
    late
}

pub(super) fn names(roster: &Roster, members: &MemberSet) -> Vec<String> {
    members.iter().map(|it| name(roster, it)).collect()
}

/// A liar's key may be slow to read, so no view is read on the thread that saves writes.
pub(super) async fn aside<T: Send + 'static>(
    read: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Problem> {
    static READERS: Semaphore = Semaphore::const_new(READERS_MAX);
    let (turn, (answer, answered)) = (READERS.acquire().await, oneshot::channel());
    let _ = thread::Builder::new().name("observed read".into()).spawn(move || {
        // On Linux this is the thread's own.
        let _ = rustix::process::nice(READER_NICENESS);
        let _ = answer.send(read());
        drop(turn);
    });
    answered.await.map_err(|_| Problem::unavailable("overloaded", "no thread could read it"))
}

fn page(view: &View, heard: &Heard, key: Option<&str>, prefix: &str, after: &str) -> Readings {
    let sources = &Sources::of(view, heard, key.unwrap_or(prefix));
    let keys = match key {
        Some(key) => [key].into(),
        None => view.keys(prefix, after, PAGE_VALUES_MAX + 1),
    };
    let last_known = keys.last().copied();
    let mut taken = None;
    let keys = keys.into_iter().take(PAGE_VALUES_MAX).inspect(|&key| taken = Some(key));
    let values = limits::page(
        &mut keys.filter_map(|key| super::readings::reading_of(view, sources, key)),
        |it| it,
    );
    let next = taken.filter(|_| taken != last_known).map(hex::encode);
    let delayed = view.delay(key.unwrap_or(prefix)).map(Into::into);
    Readings { values, incomplete: Vec::new(), delayed, next }
}

/// A page's `next` is its last key in hex, so that it can go into a URL as it is.
fn last_key(next: &str) -> Result<String, Problem> {
    let key = hex::decode(next).ok().and_then(|bytes| String::from_utf8(bytes).ok());
    key.ok_or_else(|| Problem::invalid("`after` must be the `next` of an earlier page"))
}

/// A node that has just started may be on an old disk. It is live once it has the order, since no
/// lockout should wait for telemetry. So here a live node may have to answer late, for the `keys`
/// that begin so.
pub(super) async fn await_freshness(
    api: &Api,
    staleness: Staleness,
    keys: &str,
) -> Result<(), Problem> {
    let began = Instant::now();
    loop {
        let state = api.read(Tense::Past, staleness, |_, status, _| Ok(status.state)).await?;
        check_disk(api, staleness, keys).await?;
        let keys = keys.to_owned();
        let look = api
            .node
            .telemetry()
            .with(move |it, now, _| (it.progress(), it.awaits(&keys), it.awaits_heads(now.uptime)));
        let (progress, is_awaited, awaits_heads) = look.await?;
        let awaits_heads = awaits_heads && state == tidewatch_node::State::Live;
        if progress.has_caught_up && !is_awaited && !awaits_heads || staleness.stale {
            return Ok(());
        }
        if state != tidewatch_node::State::Live || began.elapsed() >= CATCH_UP_WAIT {
            let authors = progress.authors_behind;
            let detail = format!("this node has started, and is still fetching {authors} authors");
            return Err(Problem::unavailable("not_current", detail));
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn check_disk(api: &Api, staleness: Staleness, keys: &str) -> Result<(), Problem> {
    let keys = keys.to_owned();
    let look = api.node.telemetry().with(move |it, now, _| it.is_held_up(now.uptime, &keys));
    if !staleness.stale && look.await? { Err(disk_is_stuck()) } else { Ok(()) }
}

/// Every answer with values passes here, after its view was taken and before it is given.
async fn keep(api: &Api, staleness: Staleness, keys: &str) -> Result<(), Problem> {
    let is_kept = api.node.telemetry().keep(keys).await?.is_ok();
    if is_kept || staleness.stale { Ok(()) } else { Err(disk_is_stuck()) }
}

fn disk_is_stuck() -> Problem {
    let detail = "this node's disk has failed or hangs, so it can't keep these keys up to date";
    Problem::unavailable("not_current", detail)
}

#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Following {
    /// Only keys that start with this. Empty means all.
    #[serde(default)]
    #[param(required = false)]
    prefix: String,
    /// The `id` of the last event that was seen. Without it the stream begins from now.
    after: Option<String>,
}

/// Values as they change, as server-sent events.
///
/// Each unnamed event holds one key's current value, so quick changes to a key may come as one.
/// A value is sent again when its bridge is no longer heard, or is heard again.
/// An event of a `fleet/` key has `incomplete` while a page would, and is sent again once it would not.
/// An event named `deleted` holds the `key` of a value that is gone.
/// An event named `begun` comes first, to give an `id` to resume from. One named `lagged` says that
/// changes were missed, by a slow client or across the node's restart: read the values afresh.
/// The stream goes on after it.
#[utoipa::path(
    get, path = "/v1/observed/stream", tag = "observed", operation_id = "observed_stream",
    params(Following, Staleness,
        ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `after`.")),
    responses((status = OK, body = Reading, content_type = "text/event-stream")),
)]
pub async fn stream(
    State(api): State<Api>,
    Query(Following { prefix, after }): Query<Following>,
    Query(staleness): Query<Staleness>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Problem> {
    let resumed = headers.get("last-event-id").map(|id| id.to_str().unwrap_or_default());
    let bad_id = || Problem::invalid("to resume, give the id of an event of this stream");
    let resumed =
        resumed.or(after.as_deref()).map(|id| parse_id(id).ok_or_else(bad_id)).transpose()?;
    await_freshness(&api, staleness, &prefix).await?;

    // A new stream waits for no proof, since it would miss what was written meanwhile.
    let heard = match resumed {
        Some(_) => Some((api.sources_proved(staleness, &prefix).await?, Instant::now())),
        None => None,
    };
    // The first look is made before the answer, so that nothing written after it is missed.
    let mut told = Told {
        cursor: resumed.map(|it| it.0),
        digest: resumed.map(|it| it.1),
        sources: None,
        marked: BTreeSet::new(),
        heard,
    };
    let first = changes(&api, staleness, &prefix, &mut told).await?;
    let rest = stream::unfold(told, move |mut told| {
        let (api, headers, prefix) = (api.clone(), headers.clone(), prefix.clone());
        async move {
            loop {
                authenticate(&api.tokens, &headers).await.ok()?;
                check_disk(&api, staleness, &prefix).await.ok()?;
                let events = changes(&api, staleness, &prefix, &mut told).await.ok()?;
                if !events.is_empty() {
                    return Some((stream::iter(events), told));
                }
                sleep(LOOK_EVERY).await;
            }
        }
    });
    let events = stream::iter(first).chain(rest.flatten()).map(Ok);
    Ok(Sse::new(events).keep_alive(KeepAlive::new().interval(HEARTBEAT)))
}

/// What a stream's client has been told. An event's id is the cursor and the digest of the sources.
struct Told {
    cursor: Option<Cursor>,
    digest: Option<u32>,
    sources: Option<Sources>,
    /// The keys whose last events had `incomplete`.
    marked: BTreeSet<String>,
    /// With when the voting thread was asked.
    heard: Option<(Heard, Instant)>,
}

async fn changes(
    api: &Api,
    staleness: Staleness,
    prefix: &str,
    told: &mut Told,
) -> Result<Vec<Event>, Problem> {
    let known = told.heard.take().filter(|(_, asked)| asked.elapsed() < HEARD_EVERY);
    let (cursor, is_due, keys) = (told.cursor, known.is_none(), prefix.to_owned());
    let (heard, _) = told.heard.insert(match known {
        Some(known) => known,
        None => (api.sources_heard(prefix).await?.0, Instant::now()),
    });
    let has_shared_keys = prefix.starts_with(SHARED) || SHARED.starts_with(prefix);
    let changed = api.node.telemetry().with(move |replica, now, _| {
        let changed = replica.changes(now, cursor, &keys, PAGE_VALUES_MAX);
        let is_idle = !is_due && changed.as_ref().is_ok_and(|(keys, _)| keys.is_empty());
        let lacking = (!is_idle && has_shared_keys)
            .then(|| replica.completeness(now.uptime, SHARED, Need::Values).lacking);
        (changed, (!is_idle).then(|| (lacking.unwrap_or_default(), replica.view())))
    });
    let (changed, view) = changed.await?;
    let Some((lacking, view)) = view else {
        told.cursor = changed.ok().map(|(_, next)| next);
        return Ok(Vec::new());
    };
    let (heard, keys, prefix, before, digest) =
        (heard.clone(), prefix, prefix.to_owned(), told.sources.take(), told.digest);
    let mut marked = std::mem::take(&mut told.marked);
    let read = move || {
        let sources = Sources::of(&view, &heard, &prefix);
        let turned = match before {
            Some(before) => sources.turned(&before, &view, &prefix),
            None => digest.is_none_or(|it| it == sources.digest()).then(Vec::new),
        };
        let notice = |name, at| (vec![event(at, sources.digest()).event(name).data("{}")], at);
        let told = match (changed, cursor, turned) {
            (Err(Lagged { resume }), ..) => notice("lagged", resume),
            (Ok((_, next)), None, _) => notice("begun", next),
            (Ok((_, next)), _, None) => notice("lagged", next),
            (Ok((keys, next)), Some(last), Some(mut turned)) => {
                let incomplete = names(&view.roster, &lacking);
                if incomplete.is_empty() {
                    turned.extend(std::mem::take(&mut marked));
                } else {
                    let sent = turned.iter().chain(keys.iter().map(|it| &it.1));
                    let room = (PAGE_VALUES_MAX + 1).saturating_sub(marked.len());
                    let new = sent.filter(|it| it.starts_with(SHARED) && !marked.contains(*it));
                    let new = Vec::from_iter(new.take(room).cloned());
                    marked.extend(new);
                }
                values((&view, &incomplete), &sources, last, turned, keys, next)
                    .unwrap_or_else(|| notice("lagged", next))
            }
        };
        (told, sources, marked)
    };
    let ((events, next), sources, marked) = aside(read).await?;
    if !events.is_empty() {
        keep(api, staleness, keys).await?;
    }
    (told.cursor, told.digest) = (Some(next), Some(sources.digest()));
    (told.sources, told.marked) = (Some(sources), marked);
    Ok(events)
}

/// The events for keys that have `turned` and then for those `written`, and the cursor after them. `None` if
/// the former are more than a page.
fn values(
    (view, incomplete): (&View, &[String]),
    sources: &Sources,
    cursor: Cursor,
    turned: Vec<String>,
    written: Vec<(Cursor, String)>,
    next: Cursor,
) -> Option<(Vec<Event>, Cursor)> {
    let turned_count = turned.len();
    let keys = turned.into_iter().map(|key| (cursor, key)).chain(written);
    let mut values =
        keys.map(|(at, key)| (at, super::readings::reading_of(view, sources, &key), key));
    let page = limits::page(&mut values, |(_, reading, _)| reading);
    (page.len() >= turned_count).then_some(())?;
    let next = values.next().and(page.last()).map_or(next, |&(at, ..)| at);
    let events = page.into_iter().zip(1..).filter_map(|((at, reading, key), count)| {
        // A client that resumes before it has had all that turned is told that it has lagged.
        let event =
            event(at, if count < turned_count { Sources::NO_DIGEST } else { sources.digest() });
        let incomplete = if key.starts_with(SHARED) { incomplete } else { &[] };
        match reading {
            Some(said) => event.json_data(Marked { said, incomplete }).ok(),
            None => event
                .event("deleted")
                .json_data(Marked { said: json!({"key": key}), incomplete })
                .ok(),
        }
    });
    Some((events.collect(), next))
}

/// A shared key is made of every member's updates, so a member that is lacking may have changed or removed any part.
#[derive(Serialize)]
struct Marked<'a, T> {
    #[serde(flatten)]
    said: T,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    incomplete: &'a [String],
}

fn event(at: Cursor, digest: u32) -> Event {
    let digest = if digest == 0 { String::new() } else { format!("-{digest:x}") };
    Event::default().id(format!("{:x}-{}{digest}", at.start.0, at.changes))
}

fn parse_id(id: &str) -> Option<(Cursor, u32)> {
    let (start, rest) = id.split_once('-')?;
    let (changes, digest) = rest.split_once('-').unwrap_or((rest, "0"));
    let start = IncarnationId(u64::from_str_radix(start, 16).ok()?);
    Some((Cursor { start, changes: changes.parse().ok()? }, u32::from_str_radix(digest, 16).ok()?))
}
