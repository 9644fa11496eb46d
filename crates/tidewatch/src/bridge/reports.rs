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
use tidewatch_fleet::Hash;

use super::LOOK_EVERY;
use crate::api::{LISTENING_EVERY, Listened, Listening};
use crate::cli::print;
use crate::client::{Client, ClientError};

/// A job that has not come round for this long is stuck. Each waits for its source for 2 s at most.
const ROUND_MAX: Duration = Duration::from_secs(5);
/// A node takes no longer name.
const NAME_BYTES_MAX: usize = 64;

/// What is heard of one turbine's plant.
#[derive(Clone, Copy, Default)]
pub struct Hearing {
    pub connection: Option<u32>,
    /// The lockout for which it has said "isolated" through that connection.
    pub isolated: Option<Hash>,
    /// A time that its last word was said after.
    pub said_after: Option<Instant>,
}

#[derive(Clone, Default)]
pub struct Reporter {
    known: Arc<Mutex<Known>>,
    has_news: Arc<Condvar>,
}

#[derive(Default)]
struct Known {
    /// Each with when its job last came round.
    turbines: BTreeMap<String, (Hearing, Instant)>,
    /// The connections in the last report that counted.
    told: BTreeSet<u32>,
    /// When the node last answered a report, if only to refuse it.
    answered_at: Option<Instant>,
    /// The next report is not to wait for its second.
    is_urged: bool,
}

impl Known {
    fn turbines(&self) -> Vec<Listened> {
        let listened = |(turbine, (hearing, at)): (&String, &(Hearing, Instant))| {
            let hearing = if at.elapsed() < ROUND_MAX { *hearing } else { Hearing::default() };
            Listened {
                turbine: turbine.clone(),
                connection: hearing.connection,
                isolated: hearing.isolated,
                quiet_s: hearing.said_after.map(|it| it.elapsed().as_secs_f32().ceil() as u32),
            }
        };
        self.turbines.iter().map(listened).collect()
    }
}

impl Reporter {
    /// `bridge` tells it from the node's others, and stays the same across its restarts.
    pub fn start(node: &Client, mut bridge: String) -> Reporter {
        if bridge.len() > NAME_BYTES_MAX {
            bridge = print::short(Hash::of("bridge", &bridge));
        }
        let (node, reporter) = (node.clone(), Reporter::default());
        let (own, mut last) = (reporter.clone(), Listening::default());
        let run = move || own.report(&node, &bridge, &mut last);
        thread::spawn(|| super::for_ever("telling the node", run));
        reporter
    }

    fn report(&self, node: &Client, bridge: &str, last: &mut Listening) -> Result<Infallible> {
        loop {
            self.known().is_urged = false;
            // An empty report gets the first ticket.
            let turbines = last.ticket.as_ref().map_or(Vec::new(), |_| self.known().turbines());
            let (bridge, ticket) = (bridge.into(), last.ticket.clone());
            let report = Listening { bridge, ticket, turbines, ..Listening::default() };
            let answer = node.post::<Listening>("/v1/listening", &report);
            if matches!(answer, Ok(_) | Err(ClientError::Problem(_))) {
                self.known().answered_at = Some(Instant::now());
                self.has_news.notify_all();
            }
            let start = std::mem::replace(last, answer?).start;
            // A report counts only with a ticket of the node's present start.
            if last.start != start {
                continue;
            }
            let mut known = self.known();
            known.told = report.turbines.iter().filter_map(|it| it.connection).collect();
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

    /// Whether the node would take a word that came through this connection.
    pub(super) fn has_told_of(&self, connection: u32) -> bool {
        self.known().told.contains(&connection)
    }

    pub(crate) fn is_answered(&self, since: Instant) -> bool {
        self.known().answered_at >= Some(since)
    }

    /// The same, but if the node has not answered, it is told now and given a moment.
    pub(crate) fn await_answer(&self, since: Instant) -> bool {
        if !self.is_answered(since) {
            self.urge();
            let is_unanswered = |known: &mut Known| known.answered_at < Some(since);
            drop(self.has_news.wait_timeout_while(self.known(), LOOK_EVERY, is_unanswered));
        }
        self.is_answered(since)
    }
}
