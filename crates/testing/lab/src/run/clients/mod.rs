//! The fleet's clients. They use only the HTTP API, and write all that they see in the record.

mod boarding;
mod closing;
mod crews;
mod past;
mod telemetry;
mod watchers;
mod whole_wait;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reqwest::{Method, RequestBuilder, Response};
use serde::de::DeserializeOwned;
use tidewatch_workload::Zipf;

use crate::Seconds;
use crate::fault::Situation;
use crate::fleet::Fleet;
use crate::lag::LagMeter;
use crate::record::{Entry, Record, Status};
use crate::scenario::{Load, Phase, Plan};

/// Long enough for a struggling node, and short enough that open requests cannot use up our files.
const PATIENCE: Duration = Duration::from_secs(15);
const SURPRISES_MAX: usize = 1_000;

/// Tells the time in the record's terms.
#[derive(Clone, Copy)]
pub struct Clock {
    pub zero: Instant,
}

impl Clock {
    pub fn now(self) -> Seconds {
        let now = Instant::now();
        let (after, before) = (now - self.zero, self.zero - now);
        (after.as_micros() as f64 - before.as_micros() as f64) / 1e6
    }

    async fn sleep_until(self, at: Seconds) {
        sleep(at - self.now()).await;
    }
}

async fn sleep(seconds: Seconds) {
    // Even a sleep of nothing waits for the timer's next turn, which a late loop can't spare.
    if seconds > 0.0 {
        tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
    }
}

/// Reaches the nodes' APIs.
pub struct Api {
    http: reqwest::Client,
    fleet: Fleet,
}

impl Api {
    pub fn new(fleet: Fleet) -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().connect_timeout(PATIENCE);
        Ok(Self { http: http.pool_max_idle_per_host(4).build()?, fleet })
    }

    fn request(&self, method: Method, node: usize, path: &str) -> RequestBuilder {
        let node = &self.fleet.nodes[node];
        self.http.request(method, format!("http://{}/v1/{path}", node.api)).bearer_auth(&node.token)
    }

    pub async fn status(&self, node: usize) -> Option<Status> {
        let response = self.request(Method::GET, node, "status").timeout(PATIENCE).send().await;
        response.ok()?.json().await.ok()
    }
}

pub struct Clients {
    api: Arc<Api>,
    pub clock: Clock,
    /// Sets this run's keys, turbines and crews apart from any earlier run's on the same fleet.
    label: String,
    has_register: bool,
    notes: Mutex<Notes>,
}

pub struct Notes {
    pub record: Record,
    pub situation: Situation,
    /// The last word from each node, if it answered.
    pub latest: Vec<Option<Status>>,
    /// How far each node's order has been read.
    streamed: Vec<u64>,
    /// Indexes into the record's entries.
    at_position: HashMap<u64, Vec<usize>>,
    /// Proposals and probes that are still being waited for, at each node.
    open: Vec<usize>,
    load_lag: LagMeter,
    watch_lag: LagMeter,
}

impl Clients {
    /// Starts the load and the watchers, on the current runtime.
    pub fn start(api: Arc<Api>, clock: Clock, plan: &Plan, record: Record) -> Arc<Self> {
        let (nodes, has_register) = (api.fleet.nodes.len(), record.register);
        let notes = Mutex::new(Notes {
            streamed: vec![record.base(); nodes],
            record,
            situation: Situation::calm(nodes).on(plan.network.as_ref()),
            latest: vec![None; nodes],
            at_position: HashMap::new(),
            open: vec![0; nodes],
            load_lag: LagMeter::default(),
            watch_lag: LagMeter::default(),
        });
        let label = format!("{:04x}", rand::random::<u16>());
        let clients = Arc::new(Self { api, clock, label, has_register, notes });
        let arrivals = |stream| Arrivals::new(clients.clone(), plan, stream);
        tokio::spawn(crews::work(arrivals(1)));
        tokio::spawn(telemetry::report(arrivals(2)));
        for (&follower, stream) in plan.followers.iter().zip(3..) {
            tokio::spawn(crews::work_on_a_thin_link(arrivals(stream), follower));
        }
        for (&platform, stream) in plan.boarded.iter().zip(3 + nodes as u64..) {
            tokio::spawn(boarding::work(arrivals(stream), platform));
        }
        tokio::spawn(whole_wait::work(arrivals(u64::MAX)));
        watchers::start(&clients);
        if let Some(past) = &plan.past {
            for node in 0..nodes {
                tokio::spawn(past::watch(clients.clone(), node, past.batches()));
            }
        }
        clients
    }

    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.notes.lock().expect("no client panics while it takes notes")
    }

    pub fn take_record(&self) -> Record {
        let mut notes = self.notes();
        // Tasks that are still running index into the record, so the runtime must have stopped.
        let record = std::mem::take(&mut notes.record);
        let (load_lag, watch_lag) = (notes.load_lag.summary(), notes.watch_lag.summary());
        Record { load_lag, watch_lag, ended: self.clock.now(), ..record }
    }

    /// While it is outrun it is not current, and answers only those who will take what it has.
    fn is_follower(&self, node: usize) -> bool {
        self.notes().record.followers.contains(&node)
    }

    /// Of a turbine or a crew. A register's names are fixed.
    fn named(&self, letter: &str, number: usize) -> String {
        match self.has_register {
            true => format!("{letter}{number}"),
            false => format!("{letter}{number}x{}", self.label),
        }
    }

    fn name(&self, node: usize) -> &str {
        &self.api.fleet.nodes[node].name
    }

    fn surprise(&self, node: usize, what: impl std::fmt::Display) {
        let surprise = format!("{} at {:.1} s: {what}", self.name(node), self.clock.now());
        let mut notes = self.notes();
        if notes.record.surprises.len() < SURPRISES_MAX && !notes.situation.nodes[node].lying {
            notes.record.surprises.push(surprise);
        }
    }

    /// Nothing, if the node does not answer or declines to.
    async fn get<T: DeserializeOwned>(&self, node: usize, path: &str) -> Option<T> {
        let request = self.api.request(Method::GET, node, path).timeout(PATIENCE);
        self.body(node, request.send().await.ok()?.error_for_status().ok()?).await
    }

    async fn body<T: DeserializeOwned>(&self, node: usize, response: Response) -> Option<T> {
        self.parse(node, &response.bytes().await.ok()?)
    }

    fn parse<T: DeserializeOwned>(&self, node: usize, json: &[u8]) -> Option<T> {
        let unreadable = |error: &_| self.surprise(node, format!("an unreadable answer: {error}"));
        serde_json::from_slice(json).inspect_err(unreadable).ok()
    }

    /// Called just before sending what was scheduled for then.
    fn note_sending(&self, scheduled: Seconds) {
        let late = Duration::from_secs_f64((self.clock.now() - scheduled).max(0.0));
        self.notes().load_lag.note(late);
    }
}

impl Notes {
    /// The entry's index in the record, which holds each different entry once.
    fn intern(&mut self, entry: Entry) -> usize {
        let entries = &mut self.record.entries;
        let known = self.at_position.entry(entry.position).or_default();
        known.iter().copied().find(|&index| entries[index] == entry).unwrap_or_else(|| {
            known.push(entries.len());
            entries.push(entry);
            entries.len() - 1
        })
    }
}

/// Open-loop arrivals: at random moments and unevenly spread, whatever became of earlier ones.
struct Arrivals {
    clients: Arc<Clients>,
    phases: Vec<Phase>,
    at: Seconds,
    random: ChaCha8Rng,
    busiest_first: Vec<usize>,
    ranks: Zipf,
}

impl Arrivals {
    fn new(clients: Arc<Clients>, plan: &Plan, stream: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(plan.seed);
        random.set_stream(stream);
        let mut busiest_first: Vec<_> = (0..plan.links.len()).collect();
        busiest_first.shuffle(&mut random);
        let ranks = Zipf::new(busiest_first.len());
        Self { clients, phases: plan.phases.clone(), at: 0.0, random, busiest_first, ranks }
    }

    /// Waits for the next arrival, and gives the load that is then in force.
    async fn next(&mut self, per_second: impl Fn(&Load) -> f64) -> Option<Load> {
        loop {
            let phase = self.phases.iter().find(|phase| self.at < phase.to)?;
            let gap = -(1.0 - self.random.random::<f64>()).ln() / per_second(&phase.load);
            self.at = phase.to.min(self.at + gap);
            if self.at < phase.to {
                self.clients.clock.sleep_until(self.at).await;
                return Some(phase.load);
            }
        }
    }

    /// A node that is running. The share of one that is not goes to the others.
    fn node(&mut self, load: &Load) -> Option<usize> {
        let node = self.busiest_first[self.ranks.draw(load.skew, &mut self.random)];
        let situation = &self.clients.notes().situation;
        if situation.serves(node) {
            return Some(node);
        }
        situation.serving().choose(&mut self.random).copied()
    }
}
