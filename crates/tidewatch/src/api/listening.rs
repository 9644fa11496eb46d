//! What a node does when the bridge that listens to a turbine's plant stops listening.
//!
//! A dead bridge can take nothing back, so each says every second that it is there, and the node takes
//! back the word that stands when it stops. That is done once, so an operator can then give the word.
//!
//! A turbine that needs no isolation is safe with no word at all, and its plant's first "not isolated"
//! may be lost in any gap. So after one it needs a word.
//!
//! A power cut takes node and bridge together, so who listens is kept in a file. It is beside the
//! tokens, and outlasts `data/` as they do. A backup may be older than the bridge, so a bridge also
//! names itself in each word that it gives.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewatch_ledger::{Decision, Request, Retracted};
use tidewatch_node::{Node, ProposeError};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use super::access::Reporter;
use super::extract::Json;
use super::freshness::{Staleness, Tense};
use super::{Api, Filter, Outcome, Problem};
use crate::files;
use crate::folder::Folder;
use crate::runtime::WriteError;

/// How often a bridge says that it is there.
pub const LISTENING_EVERY: Duration = Duration::from_secs(1);
/// With a bridge's name after it, the reason in its words of "isolated".
pub const HEARD_BY: &str = "heard by the bridge ";
/// Turns are counted, and not time, so that a node that was paused does not blame its bridge.
const MISSED_MAX: u32 = 10;
/// Twice as many as a bridge can speak for.
const LISTENERS_MAX: usize = 4000;
const NAME_BYTES_MAX: usize = 256;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listening {
    /// Tells this bridge from the node's others, and stays the same across its restarts.
    pub bridge: String,
    pub turbines: Vec<Listened>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listened {
    pub turbine: String,
    /// Drawn afresh for each connection to the plant, and null while there is none.
    pub connection: Option<u32>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Hearing {
    Connected(u32),
    Disconnected,
    Gone,
}

/// A bridge and a turbine.
type Pair = (String, String);

struct Listener {
    said: Hearing,
    missed: u32,
    /// What the node has acted on.
    settled: Hearing,
    is_settling: bool,
}

impl Listener {
    fn new(settled: Hearing) -> Listener {
        Listener { said: settled, missed: 0, settled, is_settling: false }
    }
}

#[derive(Default)]
pub struct Listeners {
    all: Mutex<BTreeMap<Pair, Listener>>,
    changed: Notify,
    /// The file could not be read, so any turbine may have had a bridge.
    are_lost: bool,
}

impl Listeners {
    pub fn open(folder: &Folder) -> Listeners {
        let path = folder.listeners_path();
        let read = || -> Result<Vec<(Pair, Hearing)>> {
            match path.try_exists()? {
                true => files::read_json(&path, "a list of bridges"),
                false => Ok(Vec::new()),
            }
        };
        let read = read().inspect_err(|error| {
            tracing::error!("this platform's turbines will need its word again: {error:#}");
        });
        let are_lost = read.is_err();
        let all = read.into_iter().flatten().map(|(pair, it)| (pair, Listener::new(it))).collect();
        Listeners { all: Mutex::new(all), are_lost, ..Listeners::default() }
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Pair, Listener>> {
        self.all.lock().expect("no holder panics")
    }
}

/// A bridge's word that it still listens to the plants of these turbines.
///
/// Send it every second. If it stops for ten, the node takes back whatever makes each of them safe to
/// board. If a turbine's `connection` changes and it needs no isolation, it does until it has had a word.
#[utoipa::path(
    post, path = "/v1/listening", tag = "decisions", request_body = Listening,
    responses((status = OK, body = Listening)),
)]
pub async fn listening(
    State(api): State<Api>,
    _: Reporter,
    Json(listening): Json<Listening>,
) -> Result<Json<Listening>, Problem> {
    let (mut all, mut all_fit) = (api.listeners.all(), true);
    for Listened { turbine, connection } in &listening.turbines {
        let said = connection.map_or(Hearing::Disconnected, Hearing::Connected);
        let pair = (listening.bridge.clone(), turbine.clone());
        if let Some(listener) = all.get_mut(&pair) {
            (listener.said, listener.missed) = (said, 0);
        } else if all.len() >= LISTENERS_MAX || pair.0.len().max(pair.1.len()) > NAME_BYTES_MAX {
            all_fit = false;
        } else if connection.is_some() {
            all.insert(pair, Listener::new(said));
            api.listeners.changed.notify_one();
        }
    }
    all_fit.then_some(Json(listening)).ok_or_else(|| {
        Problem::invalid(format!(
            "a node knows of {LISTENERS_MAX} turbines' bridges at most, by names of {NAME_BYTES_MAX} \
             bytes. Stop it, and take those that have gone out of its listeners.json"
        ))
    })
}

pub async fn watch(api: Api) {
    if api.listeners.are_lost {
        let Ok(turbines) = api.node.with(|node, _, _| own_turbines(node)).await else { return };
        let lost = |turbine| ((String::new(), turbine), Listener::new(Hearing::Disconnected));
        api.listeners.all().extend(turbines.into_iter().map(lost));
    }
    tokio::spawn(save(api.clone()));
    let recaller = api.clone();
    tokio::spawn(async move {
        while recall(&recaller).await.is_err() {
            sleep(LISTENING_EVERY).await;
        }
    });
    loop {
        sleep(LISTENING_EVERY).await;
        for (pair, listener) in api.listeners.all().iter_mut() {
            listener.missed = listener.missed.saturating_add(1);
            if listener.missed > MISSED_MAX {
                listener.said = Hearing::Gone;
            }
            // Each has a task of its own, since the disk may hang.
            if listener.said != listener.settled && !listener.is_settling {
                listener.is_settling = true;
                tokio::spawn(settle(api.clone(), pair.clone(), listener.said));
            }
        }
    }
}

/// Expects to hear from each bridge whose word stands, whatever the file said.
async fn recall(api: &Api) -> Result<(), Problem> {
    let plain = Staleness { stale: false };
    let words = api.read(Tense::Present, plain, |node, _, _| {
        let own = node.ledger().lockouts().filter_map(|live| {
            let word = live.isolation.filter(|it| it.isolated && it.by == node.me())?;
            Some((live.turbine.clone(), word.said))
        });
        Ok(Vec::from_iter(own))
    });
    for (turbine, said) in words.await? {
        let [from, to] = [said, said.after(Duration::from_millis(1))].map(|it| Some(it.into()));
        let filter = Filter { turbine: Some(turbine.clone()), from, to, ..Filter::default() };
        let granted = filter.page(api, 0, plain).await?.entries.into_iter();
        let reasons = granted.filter(|it| it.status == Outcome::Final).filter_map(|it| it.reason);
        for bridge in reasons.filter_map(|it| it.strip_prefix(HEARD_BY).map(String::from)) {
            let (mut all, pair) = (api.listeners.all(), (bridge, turbine.clone()));
            if all.get(&pair).is_none_or(|it| it.said == Hearing::Gone && it.settled == it.said) {
                all.insert(pair, Listener::new(Hearing::Disconnected));
            }
        }
    }
    Ok(())
}

async fn settle(api: Api, pair: Pair, said: Hearing) {
    let is_done = take_back(&api, &pair, said == Hearing::Gone).await.unwrap_or(false);
    let mut all = api.listeners.all();
    let listener = all.get_mut(&pair).expect("none is ever forgotten");
    listener.is_settling = false;
    if is_done {
        listener.settled = said;
        api.listeners.changed.notify_one();
    }
}

/// Says whether it is done. Only a live node knows that there is nothing to do.
async fn take_back(api: &Api, (bridge, turbine): &Pair, is_gone: bool) -> Result<bool> {
    let name = turbine.clone();
    let look = api.node.with(move |node, now, _| {
        let is_due = needs_no_word(node, &name) || is_gone && has_word(node, &name);
        let name = node.ledger().own_spelling(&name).cloned().unwrap_or(name);
        (is_due.then_some(name), node.state(now) == tidewatch_node::State::Live)
    });
    let (due, is_live) = look.await?;
    let Some(name) = due else { return Ok(is_live) };
    let request = Request {
        reason: Some("its bridge stopped listening to the plant".into()),
        ..Request::by("node", Decision::Retraction(Retracted::Turbine(name)))
    };
    match api.node.propose(request, None).await {
        Ok(_) => tracing::warn!(bridge, turbine, "its bridge stopped listening: NOT isolated"),
        Err(WriteError::Refused(ProposeError::Invalid(_))) => {}
        Err(WriteError::Refused(ProposeError::Refused(_))) => return Ok(is_live),
        Err(error) => return Err(error.into()),
    }
    Ok(true)
}

/// To board it, now or under its next lockout.
fn needs_no_word(node: &Node, turbine: &str) -> bool {
    let ledger = node.ledger();
    let listed = ledger.register().and_then(|it| it.turbine(turbine).ok());
    match ledger.lockout_on(turbine) {
        Some(live) => live.isolation.is_none() && !live.needs_isolation,
        None => !ledger.is_retracted(turbine) && !listed.is_some_and(|it| it.needs_isolation),
    }
}

fn has_word(node: &Node, turbine: &str) -> bool {
    node.ledger().lockout_on(turbine).is_some_and(|live| {
        live.isolation.is_some_and(|word| word.isolated)
            || node.being_isolated().any(|it| it.id == live.id)
    })
}

fn own_turbines(node: &Node) -> Vec<String> {
    let me = node.ledger().roster().get(node.me()).map(|it| &it.name);
    let turbines = node.ledger().register().into_iter().flat_map(|it| it.turbines());
    turbines.filter(|it| it.platform.as_ref() == me).map(|it| it.name.clone()).collect()
}

async fn save(api: Api) {
    let (mut saved, mut has_failed) = (Vec::new(), false);
    loop {
        let settled =
            Vec::from_iter(api.listeners.all().iter().map(|it| (it.0.clone(), it.1.settled)));
        if settled != saved {
            let path = api.folder.listeners_path();
            match spawn_blocking(move || files::write_json(&path, &settled).map(|()| settled)).await
            {
                Ok(Ok(written)) => (saved, has_failed) = (written, false),
                Ok(Err(error)) if !std::mem::replace(&mut has_failed, true) => {
                    tracing::warn!("after a restart, a dead bridge may go unnoticed: {error:#}");
                }
                _ => {}
            }
        }
        let _ = timeout(LISTENING_EVERY, api.listeners.changed.notified()).await;
    }
}
