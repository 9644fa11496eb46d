//! The whole wait of a crew on its vessel, from the first request to a permit in hand. The turbine's plant
//! answers at once. Afterwards someone says NOT isolated, which is timed until no connected node says safe.

use std::sync::Arc;

use futures_util::{StreamExt, stream};
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde_json::{Value, json};
use tidewatch_ledger::trial;

use super::crews::{decide, passkey_signing};
use super::{Arrivals, Clients, PATIENCE, sleep};
use crate::Seconds;
use crate::fleet::{WHOLE_WAITS_MAX, whole_wait_name};
use crate::record::{Decision, Stage};

const LOOK_EVERY: Seconds = 0.1;
/// As a bridge does.
const REPORT_EVERY: Seconds = 1.0;
/// A node that has stopped saying safe is not asked again, so these few wait on the slowest.
const NODES_ASKED_AT_ONCE: usize = 16;

pub async fn work(mut arrivals: Arrivals) {
    let (clients, mut numbers) = (arrivals.clients.clone(), 0..WHOLE_WAITS_MAX);
    let nodes = &clients.api.fleet.nodes;
    let (vessels, platforms): (Vec<_>, Vec<_>) = (0..nodes.len()).partition(|&it| nodes[it].vessel);
    while let Some(load) = arrivals.next(|load| load.boardings_per_minute / 60.0).await {
        let Some(number) = numbers.next() else {
            return clients.surprise(0, "the register has no turbine left to board");
        };
        let (name, platform) = whole_wait_name(number, platforms.len());
        let vessel = *vessels.choose(&mut arrivals.random).unwrap_or(&platform);
        if [platform, vessel].iter().all(|&it| clients.notes().situation.connected(it)) {
            let job = Job { clients: clients.clone(), name, platform, vessel };
            clients.notes().open[vessel] += 1;
            tokio::spawn(async move {
                tokio::select! {
                    _ = job.board(load.in_five_steps) => {}
                    _ = job.play_the_plant() => {}
                }
                job.clients.notes().open[vessel] -= 1;
            });
        }
    }
}

struct Job {
    clients: Arc<Clients>,
    /// Of the turbine, of the crew, of the crew's one technician and of the plant's bridge.
    name: String,
    platform: usize,
    vessel: usize,
}

impl Job {
    async fn board(&self, in_five_steps: bool) -> Option<()> {
        let clients = &self.clients;
        match in_five_steps {
            true => clients.time_once(self.vessel, Stage::Whole, self.five_steps()).await?,
            false => clients.time_once(self.vessel, Stage::Whole, self.two_steps()).await?,
        }
        let speaker = Some(self.platform).filter(|&it| clients.notes().situation.connected(it))?;
        clients.time_once(speaker, Stage::NotIsolated, self.say_not_isolated()).await
    }

    /// As the manual of release 0.3.0 has it.
    async fn five_steps(&self) -> Option<()> {
        let (name, supervisor) = (&self.name, trial::person(0));
        let lockout = self.decide(&supervisor, Decision::Lockout { turbine: name.clone() }).await?;
        let dispatch = Decision::Dispatch { lockout: lockout.clone(), crew: name.clone() };
        self.decide(&supervisor, dispatch).await?;
        self.await_answer(self.vessel, "", |it| it["safe_to_board"] == true).await;
        self.decide(name, Decision::LockOn { lockout, person: name.clone() }).await?;
        self.await_answer(self.vessel, "/permit", |it| it["people"] == json!([name])).await;
        Some(())
    }

    async fn two_steps(&self) -> Option<()> {
        let name = &self.name;
        let both = Decision::LockoutAndDispatch { turbine: name.clone(), crew: name.clone() };
        let lockout = self.decide(&trial::person(0), both).await?;
        self.clients.notes().record.boarding_tags.push(name.clone());
        let lock_on =
            json!({"kind": "lock_on", "lockout": lockout, "person": name, "reason": name});
        let draft = self.post(self.vessel, "drafts", &lock_on).await?;
        let signing = passkey_signing(name, &serde_json::from_value(draft.clone()).ok()?);
        let body = json!({"locks": [{"draft": draft["id"], "signing": signing}]});
        let path = format!("lockouts/{name}/boarding?proof_wait={}", PATIENCE.as_secs() - 1);
        loop {
            match self.post(self.vessel, &path, &body).await {
                Some(permit) => return (permit["people"] == json!([name])).then_some(()),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    /// At the turbine's platform, since release 0.3.0 takes it nowhere else without a key.
    async fn say_not_isolated(&self) -> Option<()> {
        let path = format!("turbines/{}/isolation", self.name);
        self.post(self.platform, &path, &json!({"isolated": false})).await?;
        let clients = &self.clients;
        let await_one = |node| async move {
            let has_heard = |it: &Value| {
                !clients.notes().situation.connected(node)
                    || it["safe_to_board"] == false && it["isolation_state"]["why"] != "not_current"
            };
            self.await_answer(node, "?stale=true", has_heard).await;
        };
        let all = stream::iter(0..clients.api.fleet.nodes.len());
        all.for_each_concurrent(NODES_ASKED_AT_ONCE, await_one).await;
        Some(())
    }

    /// Never ends. The plant says "isolated" as soon as its platform shows the lockout.
    async fn play_the_plant(&self) {
        let (node, name) = (self.platform, &self.name);
        let isolated = std::sync::OnceLock::new();
        let report = async {
            let mut told = json!({"bridge": name});
            loop {
                let answer = self.post(node, "listening", &told).await.unwrap_or_default();
                sleep(if told["ticket"].is_null() { LOOK_EVERY } else { REPORT_EVERY }).await;
                told["ticket"] = answer["ticket"].clone();
                told["turbines"] =
                    json!([{"turbine": name, "connection": 1, "isolated": isolated.get()}]);
            }
        };
        let answer = async {
            let live = self.await_answer(node, "?stale=true", |it| it["lockout"].is_object()).await;
            let lockout = isolated.get_or_init(|| live["lockout"]["id"].clone());
            let word = json!({"isolated": true, "lockout": lockout, "connection": 1});
            while self.post(node, &format!("turbines/{name}/isolation"), &word).await.is_none() {
                sleep(REPORT_EVERY).await;
            }
        };
        tokio::join!(report, answer);
    }

    async fn decide(&self, person: &str, decision: Decision) -> Option<String> {
        let (clients, node, person) = (self.clients.clone(), self.vessel, person.to_owned());
        // A proposal is followed to its end, even if the crew has given up.
        let now = clients.clock.now();
        let outcome =
            tokio::spawn(async move { decide(&clients, node, &person, decision, now).await });
        Some(outcome.await.ok()??.id)
    }

    /// Reads the turbine's lockout until the answer will do. A failed read counts as an empty answer.
    async fn await_answer(
        &self,
        node: usize,
        rest: &str,
        will_do: impl Fn(&Value) -> bool,
    ) -> Value {
        let path = format!("lockouts/{}{rest}", self.name);
        loop {
            match self.clients.get(node, &path).await.unwrap_or_default() {
                answer if will_do(&answer) => return answer,
                _ => sleep(LOOK_EVERY).await,
            }
        }
    }

    async fn post(&self, node: usize, path: &str, body: &Value) -> Option<Value> {
        let request = self.clients.api.request(Method::POST, node, path).timeout(PATIENCE);
        self.clients
            .body(node, request.json(body).send().await.ok()?.error_for_status().ok()?)
            .await
    }
}
