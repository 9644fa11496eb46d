//! Screens in every control room: each node's status and order, and here and there its lockouts.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IndexedRandom;
use reqwest::Method;
use serde::de::DeserializeOwned;

use super::{Clients, sleep};
use crate::Seconds;
use crate::record::{Entry, Reading, Sample, State, Status};

const STATUS_EVERY: Seconds = 2.0;
/// More often, to time its return.
const STATUS_EVERY_WHILE_AWAY: Seconds = 0.5;
const LOCKOUTS_EVERY: Seconds = 0.5;
/// A broken stream resumes this far back, to see that a restart has changed nothing.
const ENTRIES_READ_AGAIN: u64 = 20;

pub fn start(clients: &Arc<Clients>) {
    for node in 0..clients.api.fleet.nodes.len() {
        tokio::spawn(watch_status(clients.clone(), node));
        tokio::spawn(watch_order(clients.clone(), node));
    }
    tokio::spawn(watch_lockouts(clients.clone()));
    tokio::spawn(watch_own_lag(clients.clone()));
}

async fn watch_status(clients: Arc<Clients>, node: usize) {
    sleep(rand::random_range(0.0..STATUS_EVERY)).await;
    loop {
        // A paused node is asked too: its first answer on waking is the likeliest to be stale.
        let sample = clients.sample::<Status>(node, "status").await;
        let live = sample.as_ref().is_some_and(|sample| sample.answer.state == State::Live);
        {
            let mut notes = clients.notes();
            notes.latest[node] = sample.as_ref().map(|sample| sample.answer.clone());
            notes.record.statuses.extend(sample);
        }
        sleep(if live { STATUS_EVERY } else { STATUS_EVERY_WHILE_AWAY }).await;
    }
}

async fn watch_lockouts(clients: Arc<Clients>) {
    loop {
        sleep(LOCKOUTS_EVERY).await;
        let serving = clients.notes().situation.serving();
        let Some(&node) = serving.choose(&mut rand::rng()) else { continue };
        let is_plain = rand::random();
        let path = if is_plain { "lockouts" } else { "lockouts?stale=true" };
        let clients = clients.clone();
        tokio::spawn(async move {
            let asked = clients.clock.now();
            let sample = clients.sample(node, path).await;
            let read =
                Sample { node, asked, answered: clients.clock.now(), answer: sample.is_some() };
            let record = &mut clients.notes().record;
            record.plain_reads.extend(is_plain.then_some(read));
            record.lockouts.extend(sample);
        });
    }
}

async fn watch_order(clients: Arc<Clients>, node: usize) {
    while !clients.notes().situation.nodes[node].lying {
        let again = clients.notes().streamed[node].saturating_sub(ENTRIES_READ_AGAIN);
        let after = again.max(clients.notes().record.base());
        clients.read_order(node, after, u64::MAX).await;
        sleep(0.5).await;
    }
}

async fn watch_own_lag(clients: Arc<Clients>) {
    loop {
        let due = clients.clock.now() + 0.02;
        clients.clock.sleep_until(due).await;
        let late = Duration::from_secs_f64((clients.clock.now() - due).max(0.0));
        clients.notes().watch_lag.note(late);
    }
}

impl Clients {
    async fn sample<T: DeserializeOwned>(&self, node: usize, path: &str) -> Option<Sample<T>> {
        let asked = self.clock.now();
        let answer = self.get(node, path).await?;
        Some(Sample { node, asked, answered: self.clock.now(), answer })
    }

    /// Reads a node's stream of the order until it breaks or comes to the position `until`.
    pub(super) async fn read_order(&self, node: usize, after: u64, until: u64) -> Option<()> {
        let path = format!("order/stream?after={after}&stale={}", self.is_follower(node));
        let request = self.api.request(Method::GET, node, &path);
        let mut response = request.send().await.ok()?.error_for_status().ok()?;
        let (mut unread, mut reading) = (Vec::new(), None);
        loop {
            unread.extend(response.chunk().await.ok()??);
            let now = self.clock.now();
            let whole_lines =
                unread.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
            for line in unread[..whole_lines].split(|&byte| byte == b'\n') {
                let Some(json) = line.strip_prefix(b"data:") else { continue };
                let entry: Entry = self.parse(node, json)?;
                let position = entry.position;
                let mut notes = self.notes();
                let entry = notes.intern(entry);
                notes.streamed[node] = notes.streamed[node].max(position);
                let readings = &mut notes.record.readings;
                let reading = *reading.get_or_insert_with(|| {
                    readings.push(Reading { node, after, seen: Vec::new() });
                    readings.len() - 1
                });
                readings[reading].seen.push((now, entry));
                if position >= until {
                    return Some(());
                }
            }
            unread.drain(..whole_lines);
        }
    }
}
