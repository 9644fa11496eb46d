//! The one order, in pages or as a stream.
//!
//! Both read the archive from a position, and news of an entry only wakes a stream up. So a stream
//! has no queue to overflow: a slow client, or a node that jumped to a checkpoint, skips nothing.

use std::convert::Infallible;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, KeepAlive, Sse};
use futures_util::{Stream, StreamExt, stream};
use serde::Deserialize;
use tidewatch_fleet::Hash;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::access::authenticate;
use super::extract::{Json, Query};
use super::freshness::{Staleness, Tense};
use super::{Api, Filter, HEARTBEAT, OrderPage, PAGE_RECORDS_MAX, Problem, RECHECK, Record};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct After {
    /// Start after this position. 0 means all.
    #[serde(default)]
    #[param(required = false)]
    after: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfFleet {
    /// The fleet whose order `after` is in, as status gives it. If the node has been refounded
    /// since, the answer is 409 `other_fleet`.
    #[param(value_type = Option<String>)]
    fleet: Option<Hash>,
}

/// The one order, from position 1 with no gaps, refusals included.
///
/// History that is not yet here is fetched, and meanwhile the answer is 503 `history_missing`.
/// With a filter, a page may be empty and still have a `next`.
#[utoipa::path(
    get, path = "/v1/order", tag = "order", params(After, Filter, Staleness),
    responses((status = OK, body = OrderPage)),
)]
pub async fn order(
    State(api): State<Api>,
    Query(After { after }): Query<After>,
    Query(filter): Query<Filter>,
    Query(staleness): Query<Staleness>,
) -> Result<Json<OrderPage>, Problem> {
    match filter == Filter::default() {
        true => whole_page(&api, after, staleness).await.map(Json),
        false => filter.page(&api, after, staleness).await.map(Json),
    }
}

/// Empty only at the order's end.
pub(super) async fn whole_page(
    api: &Api,
    after: u64,
    staleness: Staleness,
) -> Result<OrderPage, Problem> {
    let page = page(api, after, staleness).await?;
    if page.entries.is_empty() && page.next.is_some() {
        let detail = format!(
            "this node is still fetching the order after position {after}, or can't save it"
        );
        return Err(Problem::unavailable("history_missing", detail));
    }
    Ok(page)
}

/// Stops short at a gap, so a page with a `next` may be empty.
async fn page(api: &Api, after: u64, staleness: Staleness) -> Result<OrderPage, Problem> {
    let held = api.read(Tense::Past, staleness, move |node, status, _| {
        Ok((status.position, node.ledger().roster().clone()))
    });
    let (position, roster) = held.await?;
    // A later entry might name a member that this roster lacks.
    let limit = position.saturating_sub(after).min(PAGE_RECORDS_MAX as u64) as usize;
    let entries =
        api.node.archive(move |archive| archive.page(after, limit)).await?.unwrap_or_default();
    let last = entries.last().map_or(after, |entry| entry.position);
    let entries = entries.iter().map(|entry| Record::ordered(entry, &roster)).collect();
    Ok(OrderPage { entries, next: (last < position).then_some(last) })
}

/// The order as it grows, as server-sent events.
///
/// Each event's `id` is its position, and its `data` one record. A comment comes every 5 seconds
/// while there is nothing else. In a refounded fleet the `id` also names the fleet, since positions
/// are given out anew. A `Last-Event-ID` from another fleet gets 409 `other_fleet`.
#[utoipa::path(
    get, path = "/v1/order/stream", tag = "order",
    params(After, OfFleet, Staleness,
        ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `after`.")),
    responses((status = OK, body = Record, content_type = "text/event-stream")),
)]
pub async fn order_stream(
    State(api): State<Api>,
    Query(After { after }): Query<After>,
    Query(OfFleet { fleet }): Query<OfFleet>,
    Query(staleness): Query<Staleness>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Problem> {
    let unreadable = || Problem::invalid("Last-Event-ID must be the id of an event");
    let last = headers.get("last-event-id").map(|id| read_event_id(id.to_str().ok()?));
    let last = last.map(|id| id.ok_or_else(unreadable)).transpose()?;
    let fleets = api.read(Tense::Past, staleness, |node, _, _| {
        Ok((node.ledger().fleet(), node.ledger().first_fleet()))
    });
    let (ours, first) = fleets.await?;
    let suffix = if ours == first { String::new() } else { format!("@{ours}") };
    if fleet.is_some_and(|it| it != ours) || last.is_some_and(|(_, it)| it != suffix) {
        let detail = format!(
            "this node is now of fleet {ours}, in whose order that position may hold another \
             decision. Read the order again from the start; a bridge needs its bookmark deleted, \
             and a restart"
        );
        return Err(Problem::new(StatusCode::CONFLICT, "other_fleet", detail));
    }
    let after = last.map_or(after, |(position, _)| position);
    due(&api, after, staleness).await?;

    let pages = stream::unfold((api, headers, after), move |(api, headers, after)| async move {
        let entries = more(&api, &headers, after, staleness).await.ok()?;
        let after = after + entries.len() as u64;
        Some((stream::iter(entries), (api, headers, after)))
    });
    let events = pages.flatten().map(move |record| {
        let event = Event::default().id(format!("{}{suffix}", record.position.unwrap_or_default()));
        Ok(event.json_data(record).expect("a record has only text for keys"))
    });
    Ok(Sse::new(events).keep_alive(KeepAlive::new().interval(HEARTBEAT)))
}

/// Gives its position, and what follows that.
fn read_event_id(id: &str) -> Option<(u64, &str)> {
    let (position, suffix) = id.split_at(id.find('@').unwrap_or(id.len()));
    Some((position.parse().ok()?, suffix))
}

/// What a stream can give now. It must not wait for entries that this node holds back for good, or its
/// client would take the silence to mean that nothing has been decided, a retraction included.
async fn due(api: &Api, after: u64, staleness: Staleness) -> Result<Vec<Record>, Problem> {
    let OrderPage { entries, next } = page(api, after, staleness).await?;
    if entries.is_empty()
        && next.is_some()
        && api.node.archive(move |archive| archive.withholds_after(after)).await?
    {
        let detail = format!("this node can't save the order after position {after}. Ask another");
        return Err(Problem::unavailable("disk_failed", detail));
    }
    Ok(entries)
}

/// Waits for the entries that follow `after`. It fails once the token is revoked.
async fn more(
    api: &Api,
    headers: &HeaderMap,
    after: u64,
    staleness: Staleness,
) -> Result<Vec<Record>, Problem> {
    loop {
        let mut ordered = api.node.ordered();
        let entries = due(api, after, staleness).await?;
        authenticate(&api.tokens, headers).await?;
        if !entries.is_empty() {
            return Ok(entries);
        }
        let _ = timeout(RECHECK, ordered.recv()).await;
    }
}
