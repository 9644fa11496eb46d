//! Following and acknowledging the alarms that a node has raised.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::sse::{Event, Sse};
use futures_util::{Stream, StreamExt, stream};
use serde::Serialize;
use tidewatch_alarms::Annunciator;
use tidewatch_api_types::record::name;
use tidewatch_api_types::text::short;
use tidewatch_api_types::{AlarmsState, DeclarationDraft, HEARTBEAT, RaisedAlarm};
use tidewatch_ledger::Says;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::access::{Proposer, authenticate};
use super::extract::{Json, Path, Query};
use super::freshness::{Staleness, Tense};
use super::{Api, Problem};

/// With a passkey's signature, an acknowledgement must fit one value of observed state.
const ABOUT_CHARS_MAX: usize = 500;
/// For a pending report to be ordered. A signature for it would otherwise cover it only until then.
const ORDER_WAIT: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// One client of the stream.
struct Follower {
    api: Api,
    headers: HeaderMap,
    changes: watch::Receiver<Annunciator>,
    sent: BTreeMap<String, Arc<RaisedAlarm>>,
    _counted: watch::Receiver<()>,
}

/// Follow the raised alarms, as server-sent events. With `stale=true` it answers in every state of the node.
///
/// An `alarm` event has a `RaisedAlarm`. One comes for each at first, and another whenever it changes. A `state`
/// event, with an `AlarmsState`, follows each batch and comes every few seconds. To resume, connect again.
#[utoipa::path(
    get, path = "/v1/alarms/stream", tag = "fleet", params(Staleness),
    responses((status = OK, content_type = "text/event-stream", body = RaisedAlarm)),
)]
pub async fn stream(
    State(api): State<Api>,
    Query(staleness): Query<Staleness>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Problem> {
    api.read(Tense::Past, staleness, |_, _, _| Ok(())).await?;
    let mut changes = api.pages.annunciator.subscribe();
    changes.mark_changed();
    let _counted = api.pages.followers.subscribe();
    let follower = Follower { api, headers, changes, sent: BTreeMap::new(), _counted };
    let batches = stream::unfold(follower, |mut follower| async {
        Some((stream::iter(follower.next().await.ok()?), follower))
    });
    Ok(Sse::new(batches.flatten().map(Ok)))
}

impl Follower {
    /// It fails once the token is revoked. The stream has no other heartbeat, so it is silent if the node is stuck.
    async fn next(&mut self) -> Result<Vec<Event>, Problem> {
        let _ = timeout(HEARTBEAT, self.changes.changed()).await;
        authenticate(&self.api.tokens, &self.headers).await?;
        let whose = self.api.node.with(|node, _, _| {
            (name(node.latest_roster(), node.me()), short(node.ledger().first_fleet()))
        });
        let (node, fleet) = whose.await?;
        let annunciator = self.changes.borrow_and_update();
        let news = annunciator.raised().filter(|it| self.sent.get(&it.id) != Some(it));
        let mut news = Vec::from_iter(news);
        // A NOT isolated must not wait behind the long lists of many stops.
        news.sort_by_key(|it| it.kind);
        let mut events = Vec::from_iter(news.into_iter().map(|it| event("alarm", it)));
        events
            .push(event("state", &AlarmsState { node, fleet, current: annunciator.is_current() }));
        self.sent = annunciator.raised().map(|it| (it.id.clone(), it.clone())).collect();
        Ok(events)
    }
}

fn event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("it has only text for keys")
}

/// Draft an acknowledgement of a raised alarm, for a person to sign.
///
/// Post the signed draft to `/v1/declarations`. It covers only the reports and people that the alarm has now, and works in a cut.
#[utoipa::path(
    post, path = "/v1/alarms/{id}/acknowledgement", tag = "fleet",
    params(("id" = String, Path, description = "The `id` of a raised alarm")),
    responses((status = OK, body = DeclarationDraft)),
)]
pub async fn acknowledgement(
    State(api): State<Api>,
    _: Proposer,
    Path(id): Path<String>,
) -> Result<Json<DeclarationDraft>, Problem> {
    let deadline = Instant::now() + ORDER_WAIT;
    while api.pages.annunciator.borrow().awaits_the_order(&id) && Instant::now() < deadline {
        sleep(LOOK_EVERY).await;
    }
    let alarm = {
        let annunciator = api.pages.annunciator.borrow();
        annunciator.get(&id).cloned().zip(annunciator.receipt(&id))
    };
    let unknown =
        || Problem::not_found(format!("this node has raised no alarm {id}. /v1/alarms lists them"));
    let (alarm, receipt) = alarm.ok_or_else(unknown)?;
    if !alarm.needs_acknowledgement {
        let detail = match &alarm.acknowledged {
            Some(it) => format!("{} acknowledged that alarm at {}", it.by, it.at),
            None => "that alarm has ended, and needs no acknowledgement".into(),
        };
        return Err(Problem::new(StatusCode::CONFLICT, "needs_no_acknowledgement", detail));
    }
    let about = format!("{:.ABOUT_CHARS_MAX$} Raised at {:.0}.", alarm.summary, alarm.raised_at.0);
    let says = Says::Acknowledgement { alarm: receipt, about };
    api.draft_declaration(says, None).await
}
