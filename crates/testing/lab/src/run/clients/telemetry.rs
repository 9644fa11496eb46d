//! Plants reporting: batches of readings, counts and alarms, and probes for how fast they spread.
//!
//! Each batch ends by setting its node's *heartbeat* to the batch's own number. Reading the heartbeat at
//! another node then tells how much of this node's stream has arrived there.

use std::collections::HashMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IndexedRandom;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewatch_workload::{Change, Instruments, Mix};
use tokio::task::JoinSet;

use super::{Arrivals, Clients, PATIENCE, sleep};
use crate::Seconds;
use crate::record::{Batch, Fate, Observed, Probe, Update};
use crate::scenario::Load;

const PROBES_PER_SECOND: f64 = 5.0;
/// How many nodes are asked what they hold of one that is about to lose its disk.
const WITNESSES_MAX: usize = 8;

#[derive(Deserialize)]
pub struct Page {
    pub values: Vec<Observed>,
    pub next: Option<String>,
    delayed: Option<Value>,
}

/// What the plants remember from one batch to the next.
struct Plants {
    instruments: Instruments,
    key_indexes: HashMap<String, u32>,
    readings: HashMap<(usize, usize), f64>,
}

pub async fn report(mut arrivals: Arrivals) {
    let clients = arrivals.clients.clone();
    let nodes = clients.api.fleet.nodes.len();
    let mut plants = Plants {
        instruments: Instruments::new(nodes),
        key_indexes: HashMap::new(),
        readings: HashMap::new(),
    };
    let batches_per_second = |load: &Load| load.updates_per_second / load.updates_per_batch as f64;
    while let Some(load) = arrivals.next(batches_per_second).await {
        let Some(node) = arrivals.node(&load) else { continue };
        let (scheduled, random) = (arrivals.at, &mut arrivals.random);
        let own = format!("{}/{}", clients.name(node), clients.label);
        let shared = format!("fleet/{}", clients.label);
        let mut updates: Vec<_> = (1..load.updates_per_batch)
            .map(|_| plants.update(node, &own, &shared, load.mix(), random))
            .collect();
        // Only this task adds batches, so the number will still be right below.
        let index = clients.notes().record.batches.len();
        updates.push((clients.heartbeat_key(node), Update::Set(index as f64)));

        let mut notes = clients.notes();
        let mut key_index = |key: &String| {
            *plants.key_indexes.entry(key.clone()).or_insert_with_key(|key| {
                notes.record.keys.push(key.clone());
                notes.record.keys.len() as u32 - 1
            })
        };
        let noted = updates.iter().map(|(key, update)| (key_index(key), *update)).collect();
        notes.record.batches.push(Batch { node, scheduled, fate: Fate::Unknown, updates: noted });
        let observer = random.random_range(0..nodes);
        let probed = random.random::<f64>() < PROBES_PER_SECOND / batches_per_second(&load)
            && observer != node
            && [node, observer].iter().all(|&end| notes.situation.connected(end));
        drop(notes);

        let clients = clients.clone();
        tokio::spawn(async move {
            // Built here, since in a burst the loop above has no time to spare.
            let body = json!({ "updates": updates.iter().map(on_the_wire).collect::<Vec<_>>() });
            clients.note_sending(scheduled);
            let fate = clients.send_batch(node, &body).await;
            clients.notes().record.batches[index].fate = fate;
            if probed && matches!(fate, Fate::Saved(_)) {
                clients.probe(index, node, observer, scheduled).await;
            }
        });
    }
}

impl Plants {
    fn update(
        &mut self,
        node: usize,
        own: &str,
        shared: &str,
        mix: Mix,
        random: &mut impl Rng,
    ) -> (String, Update) {
        let (key, change) = self.instruments.draw(node, own, shared, mix, random);
        let update = match change {
            Change::Count(amount) => Update::Add(amount),
            Change::Set(value) => Update::Set(value.into()),
            Change::Raise(alarm) => Update::Insert(alarm),
            Change::Clear(alarm) => Update::Remove(alarm),
            Change::Reading { register } => {
                let reading = self.readings.entry((node, register));
                let reading = reading.or_insert_with(|| random.random_range(0.0..360.0));
                *reading = ((*reading + random.random_range(-5.0..5.0)) * 100.0).round() / 100.0;
                Update::Set(*reading)
            }
        };
        (key, update)
    }
}

fn on_the_wire((key, update): &(String, Update)) -> Value {
    match update {
        Update::Set(value) => json!({ "key": key, "set": value }),
        Update::Add(amount) => json!({ "key": key, "add": amount }),
        Update::Insert(element) => json!({ "key": key, "insert": element.to_string() }),
        Update::Remove(element) => json!({ "key": key, "remove": element.to_string() }),
    }
}

impl Clients {
    /// Notes how much of each author's stream others on its side already hold.
    pub async fn find_witnesses(self: &Arc<Self>, authors: &[usize]) {
        let mut asking = JoinSet::new();
        let situation = self.notes().situation.clone();
        for &author in authors {
            let mut others = situation.serving();
            let side = |node: usize| situation.nodes[node].side;
            others.retain(|&other| side(other) == side(author) && !authors.contains(&other));
            for &observer in others.choose_multiple(&mut rand::rng(), WITNESSES_MAX) {
                let clients = self.clone();
                asking.spawn(async move {
                    let batch = clients.heartbeat(author, observer).await.0?;
                    Some(Probe { batch, observer, seen: Some(clients.clock.now()), timed: false })
                });
            }
        }
        let probes = asking.join_all().await;
        self.notes().record.probes.extend(probes.into_iter().flatten());
    }

    async fn send_batch(&self, node: usize, body: &Value) -> Fate {
        let request = self.api.request(Method::POST, node, "observed").timeout(PATIENCE);
        let response = match request.json(body).send().await {
            Ok(response) => response,
            Err(error) => return if error.is_connect() { Fate::Refused } else { Fate::Unknown },
        };
        let (status, answered) = (response.status(), self.clock.now());
        let text = response.text().await.unwrap_or_default();
        match status {
            StatusCode::OK => Fate::Saved(answered),
            StatusCode::TOO_MANY_REQUESTS => Fate::Refused,
            StatusCode::SERVICE_UNAVAILABLE => Fate::Unknown,
            other => {
                self.surprise(node, format!("{other} for a batch of updates: {text}"));
                if other.is_client_error() { Fate::Refused } else { Fate::Unknown }
            }
        }
    }

    /// Polls more slowly as the batch ages, so an age is overstated by 0.1 s or a twentieth.
    async fn probe(&self, batch: usize, author: usize, observer: usize, scheduled: Seconds) {
        self.notes().open[observer] += 1;
        let farms = self.notes().record.farms;
        let periodic = farms.filter(|it| !it.is_live(&self.api.fleet, observer, author));
        let (patience, mut was_delayed) =
            (periodic.map_or(Probe::PATIENCE, |it| it.patience()), false);
        let (heartbeat, seen) = loop {
            let (heartbeat, is_delayed) = self.heartbeat(author, observer).await;
            was_delayed |= is_delayed;
            let arrived = heartbeat.filter(|&heartbeat| heartbeat >= batch);
            let now = self.clock.now();
            if arrived.is_some() || now - scheduled > patience {
                break (arrived, arrived.and(Some(now)));
            }
            sleep(((now - scheduled) / 20.0).max(0.1)).await;
        };
        let mut notes = self.notes();
        notes.open[observer] -= 1;
        let probe = Probe { batch, observer, seen, timed: true };
        match periodic {
            Some(_) => notes.record.periodic_probes.push((probe, was_delayed)),
            None => notes.record.probes.push(probe),
        }
        // Across the loss of a disk, only the heartbeat that was found tells what the observer holds.
        if let Some(batch) = heartbeat.filter(|_| notes.situation.nodes[author].disks_lost > 0) {
            notes.record.probes.push(Probe { batch, observer, seen, timed: false });
        }
    }

    /// Also says whether the observer called it delayed.
    async fn heartbeat(&self, author: usize, observer: usize) -> (Option<usize>, bool) {
        let path = format!("observed?stale=true&prefix={}", self.heartbeat_key(author));
        let Some(page): Option<Page> = self.get(observer, &path).await else {
            return (None, false);
        };
        let heartbeat = page.values.first().and_then(|it| it.value.as_f64());
        (heartbeat.map(|it| it as usize), page.delayed.is_some())
    }

    fn heartbeat_key(&self, node: usize) -> String {
        format!("{}/{}/beat", self.name(node), self.label)
    }
}
