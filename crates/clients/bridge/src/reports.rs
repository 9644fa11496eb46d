//! Telling the node, every second, what the bridge hears now.
//!
//! Nothing is taken back when a plant falls silent. The bridge just stops saying that it hears it, and so
//! does one that is dead. Each job has to keep its own part fresh, so one that is stuck is left out too.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidewatch_api_types::text;
use tidewatch_api_types::{LISTENING_EVERY, Listened, Listening, ProvingWarning, Status};
use tidewatch_bridging::{Hearing, Warning};
use tidewatch_client::Client;
use tidewatch_fleet::Hash;

use super::uptime;

/// A job that has not come round for this long is stuck. Each waits for its source for 2 s at most.
const ROUND_MAX: Duration = Duration::from_secs(5);
/// A node takes no longer name.
const NAME_BYTES_MAX: usize = 64;

#[derive(Clone, Default)]
pub struct Reporter {
    bridge: String,
    known: Arc<Mutex<Known>>,
    has_news: Arc<Condvar>,
}

#[derive(Default)]
struct Known {
    /// Each with when its job last came round.
    turbines: BTreeMap<String, (Hearing, Instant)>,
    sessions: BTreeMap<u32, Instant>,
    /// It changes when the node may have lost what it had saved.
    memory: Option<String>,
    /// The connections in the last report that counted.
    told: BTreeMap<String, u32>,
    /// The next report is not to wait for its second.
    is_urged: bool,
}

impl Known {
    fn turbines(&self) -> Vec<Listened> {
        let age_s = |at| uptime().saturating_sub(at).as_secs_f32().ceil() as u32;
        let listened = |(turbine, (hearing, at)): (&String, &(Hearing, Instant))| {
            let hearing = if at.elapsed() < ROUND_MAX { *hearing } else { Hearing::default() };
            Listened {
                turbine: turbine.clone(),
                connection: hearing.connection,
                isolated: hearing.isolated,
                quiet_s: hearing.connection.map(|_| age_s(hearing.said_after)),
                not_isolated_s: hearing.false_at.map(age_s),
                warning: hearing.warning.map(|it| match it {
                    Warning::BadFalse => ProvingWarning::BadFalse,
                    Warning::FalseMayBeLost => ProvingWarning::FalseMayBeLost,
                }),
            }
        };
        self.turbines.iter().map(listened).collect()
    }

    fn sessions(&self) -> BTreeSet<u32> {
        self.sessions.iter().filter(|(_, at)| at.elapsed() < ROUND_MAX).map(|it| *it.0).collect()
    }
}

impl Reporter {
    /// `bridge` tells it from the node's others, and stays the same across its restarts.
    pub fn start(node: &Client, mut bridge: String) -> Reporter {
        if bridge.len() > NAME_BYTES_MAX {
            bridge = text::short(Hash::of("bridge", &bridge));
        }
        let (node, reporter) = (node.clone(), Reporter { bridge, ..Reporter::default() });
        let (own, mut last) = (reporter.clone(), Listening::default());
        let run = move || own.report(&node, &mut last);
        thread::spawn(|| super::for_ever("telling the node", run));
        reporter
    }

    fn report(&self, node: &Client, last: &mut Listening) -> Result<Infallible> {
        let mut is_memory_known = false;
        loop {
            self.known().is_urged = false;
            // No session is reported to a start of the node that may have lost some of its values.
            if !is_memory_known && !self.known().sessions.is_empty() {
                let memory =
                    node.get::<Status>("/v1/status").ok().and_then(|it| it.observed_memory);
                is_memory_known = memory.map(|it| self.note_memory(it)).is_some();
            }
            let sessions = if is_memory_known { self.known().sessions() } else { BTreeSet::new() };
            // An empty report gets the first ticket.
            let turbines = last.ticket.as_ref().map_or(Vec::new(), |_| self.known().turbines());
            let (bridge, ticket) = (self.bridge.clone(), last.ticket.clone());
            let report = Listening { bridge, ticket, turbines, sessions, start: None };
            let answer = node.post::<Listening>("/v1/listening", &report);
            let start = std::mem::replace(last, answer?).start;
            // A report counts only with a ticket of the node's present start.
            if last.start != start {
                is_memory_known = false;
                continue;
            }
            let mut known = self.known();
            let told = |it: Listened| Some((it.turbine, it.connection?));
            known.told = report.turbines.into_iter().filter_map(told).collect();
            drop(self.has_news.wait_timeout_while(known, LISTENING_EVERY, |it| !it.is_urged));
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    fn urge(&self) {
        self.known().is_urged = true;
        self.has_news.notify_all();
    }

    /// Call it in every round of listening.
    pub fn hears(&self, turbine: &str, hearing: Hearing) {
        let last = self.known().turbines.insert(turbine.into(), (hearing, Instant::now()));
        let gist = |it: Hearing| (it.connection, it.isolated);
        if last.is_none_or(|(last, _)| gist(last) != gist(hearing)) {
            self.urge();
        }
    }

    /// Leaves a turbine out of its reports.
    pub(super) fn forget(&self, turbine: &str) {
        self.known().turbines.remove(turbine);
    }

    pub(super) fn begin_session(&self) -> u32 {
        let id = rand::random();
        self.known().sessions.insert(id, Instant::now());
        self.urge();
        id
    }

    pub(super) fn has_session(&self, id: u32) -> bool {
        self.known().sessions.contains_key(&id)
    }

    /// Its source is heard, and all that it has said is written.
    pub(super) fn keep_session(&self, id: u32) {
        self.known().sessions.entry(id).and_modify(|at| *at = Instant::now());
    }

    pub(super) fn end_session(&self, id: u32) {
        self.known().sessions.remove(&id);
        self.urge();
    }

    pub(super) fn note_memory(&self, memory: String) {
        let mut known = self.known();
        if known.memory.replace(memory.clone()).is_some_and(|last| last != memory) {
            tracing::warn!(
                "the node may have lost values. They are stale until the plant says them again"
            );
            known.sessions.clear();
        }
    }

    /// The connection through which the node would take an isolation report of this turbine.
    pub(super) fn told(&self, turbine: &str) -> Option<u32> {
        self.known().told.get(turbine).copied()
    }

    pub(super) fn bridge(&self) -> &str {
        &self.bridge
    }
}
