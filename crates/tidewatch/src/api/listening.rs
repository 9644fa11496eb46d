//! What a node does when the bridge that listens to a turbine's plant stops listening.
//!
//! A dead bridge can take nothing back, so each says every second through which connection it listens.
//! When that ends, the turbine is *in doubt* until a live node shows that the word which stood has been
//! taken back. That is done once, so an operator can then give the word. A bridge gives none meanwhile,
//! and one that it gave before, but that comes after, is refused.
//!
//! A turbine that needs no isolation is safe with no word at all, and its plant's first "not isolated"
//! may be lost in any gap. So it needs a word after one, and for as long as its bridge stays away.
//!
//! A power cut takes node and bridge together, so connections and doubts are kept in a file. It is beside
//! the tokens, and outlasts `data/` as they do. A backup may be older than the bridge, so the fleet is told
//! too: by a set in observed state, and by the bridge's name in each word that it gives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Decision, Request, Retracted, is_same_name};
use tidewatch_node::{Node, ProposeError};
use tidewatch_observed::{Action, Content, Update};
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
/// In place of a turbine's name: any that the register may yet give the platform.
pub const ANY_TURBINE: &str = "*";
/// Turns are counted, and not time, so that a node that was paused does not blame its bridge.
const MISSED_MAX: u32 = 10;
/// So that a node which keeps dying gives up on a dead bridge all the same.
const MISSED_BY_A_START: u32 = 3;
/// The register may yet give the platform a bridge's turbine. Past so many in the set, only its own are added.
const FOREIGN_MAX: usize = 256;
/// In turns. A bridge that lives takes the word back itself, and its plant need not be asked twice.
const GRACE: u32 = 3;
/// Twice as many as a bridge can speak for.
const LISTENERS_MAX: usize = 4000;
const NAME_BYTES_MAX: usize = 256;
const OPERATOR: &str = "node";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listening {
    /// Tells this bridge from the node's others, and stays the same across its restarts.
    pub bridge: String,
    pub turbines: Vec<Listened>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listened {
    /// Or `*`, for any that the register may yet give the platform.
    pub turbine: String,
    /// Drawn afresh for each connection to the plant, and null while there is none.
    pub connection: Option<u32>,
}

/// A bridge and a turbine.
type Pair = (String, String);

struct Listener {
    connection: Option<u32>,
    missed: u32,
}

/// What the file holds.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Kept {
    /// Each with the turns that it has missed, if those are more than a living bridge does.
    connections: Vec<(Pair, Option<u32>, u32)>,
    doubts: Vec<String>,
}

#[derive(Default)]
struct Known {
    listeners: BTreeMap<Pair, Listener>,
    /// Of the pairs in the set, those whose gaps this start knows of.
    followed: BTreeSet<Pair>,
    /// By turbine, with the turns that are left of its grace.
    doubts: BTreeMap<String, u32>,
    /// Each turbine's lockout and its last retraction, as a live node showed them before any doubt.
    seen: BTreeMap<String, (Hash, Option<u64>)>,
    /// The turbines whose retractions are being saved.
    asking: BTreeSet<String>,
    /// The file could not be read, so any turbine may have had a bridge.
    is_lost: bool,
}

#[derive(Default)]
pub struct Listeners {
    known: Mutex<Known>,
    changed: Notify,
}

impl Listeners {
    pub fn open(folder: &Folder) -> Listeners {
        let path = folder.listeners_path();
        let read = || -> Result<Kept> {
            match path.try_exists()? {
                true => files::read_json(&path, "a list of bridges"),
                false => Ok(Kept::default()),
            }
        };
        let read = read().inspect_err(|error| {
            tracing::error!("this platform's turbines will need its word again: {error:#}");
        });
        let mut known = Known { is_lost: read.is_err(), ..Known::default() };
        let Kept { connections, doubts } = read.unwrap_or_default();
        for (pair, connection, missed) in connections {
            let missed = missed.saturating_add(MISSED_BY_A_START).min(MISSED_MAX);
            known.followed.insert(pair.clone());
            known.listeners.insert(pair, Listener { connection, missed });
        }
        doubts.iter().for_each(|turbine| known.doubt(turbine, 0));
        Listeners { known: Mutex::new(known), ..Listeners::default() }
    }

    /// Whether the bridge still listens, through this connection if one is named, and has no gap left
    /// to deal with.
    pub(super) fn heeds(&self, bridge: &str, turbine: &str, connection: Option<u32>) -> bool {
        let known = self.known();
        let is_it = |(pair, listener): (&Pair, &Listener)| {
            pair.0 == bridge
                && is_same_name(&pair.1, turbine)
                && listener.connection.is_some_and(|it| connection.is_none_or(|named| named == it))
                && !known.doubts.contains_key(&pair.1)
        };
        !known.is_lost && known.listeners.iter().any(is_it)
    }

    pub(super) fn doubt(&self, turbine: &str) {
        self.known().doubt(turbine, 0);
        self.changed.notify_one();
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }
}

/// A bridge's word that it still listens to the plants of these turbines.
///
/// Send it every second. If it stops for ten, or a turbine's `connection` ends, the node takes back
/// whatever makes that safe to board. The answer has the turbines for which the node has dealt with
/// every gap: say "isolated" of no other.
#[utoipa::path(
    post, path = "/v1/listening", tag = "decisions", request_body = Listening,
    responses((status = OK, body = Listening)),
)]
pub async fn listening(
    State(api): State<Api>,
    _: Reporter,
    Json(mut listening): Json<Listening>,
) -> Result<Json<Listening>, Problem> {
    let (mut known, mut all_fit) = (api.listeners.known(), true);
    for Listened { turbine, connection } in &listening.turbines {
        let (pair, connection) = ((listening.bridge.clone(), turbine.clone()), *connection);
        if let Some(listener) = known.listeners.get_mut(&pair) {
            let last = std::mem::replace(listener, Listener { connection, missed: 0 }).connection;
            if last == connection {
                continue;
            }
            last.inspect(|_| known.doubt(turbine, GRACE));
        } else if known.listeners.len() + known.doubts.len() >= LISTENERS_MAX
            || pair.0.len().max(pair.1.len()) > NAME_BYTES_MAX
            || pair.0.contains('/')
        {
            all_fit = false;
            continue;
        } else if connection.is_some() {
            known.listeners.insert(pair, Listener { connection, missed: 0 });
        }
        api.listeners.changed.notify_one();
    }
    listening.turbines.retain(|it| !known.is_lost && !known.doubts.contains_key(&it.turbine));
    all_fit.then_some(Json(listening)).ok_or_else(|| {
        Problem::invalid(format!(
            "a node listens for {LISTENERS_MAX} turbines' bridges at most, by names of \
             {NAME_BYTES_MAX} bytes, and a bridge's name has no /"
        ))
    })
}

pub async fn watch(api: Api) {
    let Ok(key) = api.node.with(|node, now, _| node.status(now).name + "/bridges").await else {
        return;
    };
    tokio::spawn(save(api.clone()));
    tokio::spawn(list(api.clone(), key.clone()));
    let recaller = api.clone();
    tokio::spawn(async move {
        while recall(&recaller).await.is_err() {
            sleep(LISTENING_EVERY).await;
        }
    });
    loop {
        let (listeners, listed) = (api.listeners.clone(), listed(&api, &key));
        let turn = api.node.with(move |node, now, _| {
            let is_live = node.state(now) == tidewatch_node::State::Live;
            let mut known = listeners.known();
            known.count_turn(node, is_live, &listed);
            Vec::from_iter(known.due(node, is_live, &listed).into_iter().map(|it| (it, is_live)))
        });
        let Ok(due) = turn.await else { return };
        // Each has a task of its own, since the disk may hang.
        for (turbine, is_live) in due {
            tokio::spawn(take_back(api.clone(), turbine, is_live));
        }
        sleep(LISTENING_EVERY).await;
    }
}

impl Known {
    fn doubt(&mut self, turbine: &str, grace: u32) {
        if turbine != ANY_TURBINE {
            self.doubts.entry(turbine.into()).or_insert(grace);
        }
    }

    /// Finds the gaps that no bridge tells of.
    fn count_turn(&mut self, node: &Node, is_live: bool, listed: &BTreeSet<Pair>) {
        let mut gaps = Vec::from_iter(listed.difference(&self.followed).map(|it| it.1.clone()));
        self.followed.retain(|it| self.listeners.contains_key(it));
        self.followed.extend(listed.iter().cloned());
        if self.is_lost {
            gaps.extend(own_turbines(node).cloned());
            self.is_lost = !is_live;
        }
        self.listeners.retain(|pair, listener| {
            listener.missed = listener.missed.saturating_add(1);
            if listener.missed == MISSED_MAX + 1 {
                listener.connection = None;
                gaps.push(pair.1.clone());
            }
            let is_of_use = || !listed.contains(pair) && (!is_live || is_own(node, &pair.1));
            listener.missed <= MISSED_MAX || is_of_use()
        });
        gaps.iter().for_each(|turbine| self.doubt(turbine, 0));
        self.doubts.values_mut().for_each(|grace| *grace = grace.saturating_sub(1));
    }

    /// The turbines to retract for. Only a live node knows that a doubt is over.
    fn due(&mut self, node: &Node, is_live: bool, listed: &BTreeSet<Pair>) -> BTreeSet<String> {
        let pairs = BTreeSet::from_iter(listed.iter().chain(self.listeners.keys()));
        if pairs.is_empty() && self.doubts.is_empty() {
            return BTreeSet::new();
        }
        let being_isolated = BTreeSet::from_iter(node.being_isolated().map(|it| it.id));
        let mut due = BTreeSet::new();
        self.doubts.retain(|turbine, grace| {
            let has_word = node.ledger().lockout_on(turbine).is_some_and(|live| {
                let is_later = |&(id, last): &_| id == live.id && live.retraction != last;
                (live.isolation.as_ref().is_some_and(|it| it.isolated)
                    || being_isolated.contains(&live.id))
                    && !self.seen.get(turbine).is_some_and(is_later)
            });
            let needs_no_word = needs_no_word(node, turbine);
            due.extend((needs_no_word || has_word && *grace == 0).then(|| turbine.clone()));
            needs_no_word || has_word || !is_live
        });
        self.seen.retain(|turbine, (id, _)| {
            self.doubts.contains_key(turbine)
                && node.ledger().lockout_on(turbine).is_some_and(|live| live.id == *id)
        });
        if is_live {
            for turbine in pairs.iter().map(|it| &it.1).chain(self.doubts.keys()) {
                if let Some(live) = node.ledger().lockout_on(turbine) {
                    self.seen.entry(turbine.clone()).or_insert((live.id, live.retraction));
                }
            }
            let is_away =
                |it: &&&Pair| self.listeners.get(*it).is_none_or(|it| it.connection.is_none());
            let away =
                pairs.iter().filter(is_away).flat_map(|(bridge, turbine)| match &**turbine {
                    ANY_TURBINE => {
                        let is_new =
                            |it: &&String| !pairs.contains(&(bridge.clone(), it.to_string()));
                        own_turbines(node).filter(is_new).collect()
                    }
                    _ => vec![turbine],
                });
            due.extend(away.filter(|it| is_own(node, it) && needs_no_word(node, it)).cloned());
        }
        let pending = node.pending().filter_map(|it| match it.decision() {
            Decision::Retraction(Retracted::Turbine(name)) if it.author() == node.me() => {
                Some(name)
            }
            _ => None,
        });
        let pending = BTreeSet::from_iter(pending);
        due.retain(|it| !pending.contains(spelt(node, it)) && self.asking.insert(it.clone()));
        due
    }
}

/// Expects to hear from each bridge whose word stands, whatever the file said.
async fn recall(api: &Api) -> Result<(), Problem> {
    let plain = Staleness { stale: false };
    let words = api.read(Tense::Present, plain, |node, _, _| {
        let own = node.ledger().lockouts().filter_map(|live| {
            let word = live.isolation.as_ref().filter(|it| it.isolated && it.by == node.me())?;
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
            let mut known = api.listeners.known();
            let is_it = |it: &Pair| it.0 == bridge && is_same_name(&it.1, &turbine);
            if !known.listeners.keys().any(is_it) {
                let unheard = Listener { connection: None, missed: 0 };
                known.listeners.insert((bridge, turbine.clone()), unheard);
            }
        }
    }
    Ok(())
}

async fn take_back(api: Api, turbine: String, is_live: bool) {
    let given = turbine.clone();
    let Ok(name) = api.node.with(move |node, _, _| spelt(node, &given).clone()).await else {
        return;
    };
    let request = Request {
        reason: Some("its bridge stopped listening to the plant".into()),
        ..Request::by(OPERATOR, Decision::Retraction(Retracted::Turbine(name)))
    };
    let outcome = api.node.propose(request, None).await;
    let mut known = api.listeners.known();
    known.asking.remove(&turbine);
    match outcome {
        Err(WriteError::Refused(ProposeError::Invalid(_))) => _ = known.doubts.remove(&turbine),
        Err(WriteError::Refused(ProposeError::Refused(_))) if is_live => {
            known.doubts.remove(&turbine);
        }
        Err(_) => {}
        Ok(_) => {
            drop(known);
            tracing::warn!(turbine, "its bridge stopped listening: NOT isolated");
        }
    }
}

fn spelt<'a>(node: &'a Node, turbine: &'a String) -> &'a String {
    node.ledger().own_spelling(turbine).unwrap_or(turbine)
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

fn own_name(node: &Node) -> Option<&String> {
    node.ledger().roster().get(node.me()).map(|it| &it.name)
}

fn own_turbines(node: &Node) -> impl Iterator<Item = &String> {
    let turbines = node.ledger().register().into_iter().flat_map(|it| it.turbines());
    turbines.filter(|it| it.platform.as_ref() == own_name(node)).map(|it| &it.name)
}

/// With no register, any is.
fn is_own(node: &Node, turbine: &str) -> bool {
    let Some(register) = node.ledger().register() else { return true };
    turbine == ANY_TURBINE
        || register.turbine(turbine).is_ok_and(|it| it.platform.as_ref() == own_name(node))
}

/// The set has `BRIDGE/TURBINE` for each that has ever listened, until an operator takes it out.
fn listed(api: &Api, key: &str) -> BTreeSet<Pair> {
    let reading = api.node.telemetry().glance().view.and_then(|view| view.get(key));
    let Some(Content::Set(all)) = reading.map(|it| it.content) else { return BTreeSet::new() };
    let pairs = all.iter().filter_map(|it| it.split_once('/')).take(LISTENERS_MAX);
    pairs.map(|(bridge, turbine)| (bridge.into(), turbine.into())).collect()
}

/// Only a node that has caught up knows that a bridge is new, and so has had no gap.
async fn list(api: Api, key: String) {
    loop {
        sleep(LISTENING_EVERY).await;
        let has_caught_up = api.node.telemetry().glance().progress.has_caught_up;
        let (listed, listeners) = (listed(&api, &key), api.listeners.clone());
        if !has_caught_up || listeners.known().listeners.keys().all(|it| listed.contains(it)) {
            continue;
        }
        let new = api.node.with(move |node, _, _| {
            let mut known = listeners.known();
            let new = known.listeners.keys().filter(|it| !listed.contains(it)).zip(listed.len()..);
            let new =
                new.filter(|(it, at)| *at < FOREIGN_MAX || is_own(node, &it.1)).map(|it| it.0);
            let new = Vec::from_iter(new.take(LISTENERS_MAX - listed.len()).cloned());
            known.followed.extend(new.iter().cloned());
            new
        });
        let insert = |(bridge, turbine): Pair| Update {
            key: key.clone(),
            action: Action::Insert(format!("{bridge}/{turbine}")),
        };
        let inserts = Vec::from_iter(new.await.into_iter().flatten().map(insert));
        if !inserts.is_empty() {
            // With no room for it, the file keeps the listener.
            let batch = move || Ok::<_, Problem>(inserts);
            let _ = api.node.telemetry().write(OPERATOR.into(), None, batch).await;
        }
    }
}

async fn save(api: Api) {
    // A node that has never had a bridge has no file.
    let mut saved = (!api.folder.listeners_path().exists()).then(Kept::default);
    let mut has_failed = false;
    loop {
        let kept = {
            let known = api.listeners.known();
            let connections =
                known.listeners.iter().map(|(pair, &Listener { connection, missed })| {
                    let missed =
                        if missed < MISSED_BY_A_START { 0 } else { missed.min(MISSED_MAX) };
                    (pair.clone(), connection, missed)
                });
            let doubts = known.doubts.keys().cloned().collect();
            (!known.is_lost).then(|| Kept { connections: connections.collect(), doubts })
        };
        if let Some(kept) = kept.filter(|it| Some(it) != saved.as_ref()) {
            let path = api.folder.listeners_path();
            match spawn_blocking(move || files::write_json(&path, &kept).map(|()| kept)).await {
                Ok(Ok(written)) => (saved, has_failed) = (Some(written), false),
                Ok(Err(error)) if !std::mem::replace(&mut has_failed, true) => {
                    tracing::warn!("after a restart, a dead bridge may go unnoticed: {error:#}");
                }
                _ => {}
            }
        }
        let _ = timeout(LISTENING_EVERY, api.listeners.changed.notified()).await;
    }
}
