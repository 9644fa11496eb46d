//! Crews at work: lock out, dispatch, clear, release, and now and then race one another.
//! With a register, one person signs each job, and hangs a lock for the time that the crew is there.

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use rand::Rng;
use rand::seq::IndexedRandom;
use reqwest::{Method, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewatch_fleet::Hash;
use tidewatch_ledger::trial::{self, Phone};
use tokio::sync::mpsc::{self, UnboundedSender};

use super::{Arrivals, Clients, PATIENCE, sleep};
use crate::Seconds;
use crate::fleet::{CREWS, PEOPLE, TURBINES};
use crate::record::{Answer, Decision, Entry, Outcome, Proposal};

/// The share of lockouts that ask again for a turbine lately asked for, and should be refused.
const REPEATS: f64 = 0.05;
const RECENT_LOCKOUTS_MAX: usize = 100;
/// A job has one lockout and three steps after it, or five with a register.
const FOLLOW_UPS: [f64; 2] = [0.8, 0.87];
const FOLLOWER_LOCKOUTS_PER_MINUTE: f64 = 4.0;
const WAIT: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
struct Job {
    person: String,
    lockout: String,
    dispatch: String,
}

/// The next step of a job whose last step is final.
struct FollowUp {
    node: usize,
    job: Job,
    decision: Decision,
}

pub async fn work(mut arrivals: Arrivals) {
    let clients = arrivals.clients.clone();
    // These two hold at most one step for each turbine.
    let (ready, mut follow_ups) = mpsc::unbounded_channel::<FollowUp>();
    let mut waiting = VecDeque::new();
    let mut recent: VecDeque<(usize, Decision)> = VecDeque::new();
    let mut rival_sent = false;
    while let Some(load) = arrivals.next(|load| load.decisions_per_minute / 60.0).await {
        // A rival counts towards the rate, in the place of the next arrival.
        if std::mem::take(&mut rival_sent) {
            continue;
        }
        if load.at_one_vessel {
            lock_out_at(clients.api.fleet.nodes.len() - 1, &mut arrivals);
            continue;
        }
        let (Some(anywhere), Some(rival)) = (arrivals.node(&load), arrivals.node(&load)) else {
            continue;
        };
        let (scheduled, random) = (arrivals.at, &mut arrivals.random);
        let serves = |node| clients.notes().situation.serves(node);
        // A stopped node's jobs hold up no others, or locked turbines would pile up and turn the
        // load into refusals.
        waiting.extend(iter::from_fn(|| follow_ups.try_recv().ok()));
        let oldest = waiting.iter().position(|step| serves(step.node));
        let follow_up = random
            .random_bool(FOLLOW_UPS[usize::from(clients.has_register)])
            .then(|| waiting.remove(oldest?))
            .flatten();
        let repeat =
            recent.make_contiguous().choose(random).filter(|_| random.random_bool(REPEATS));
        let (node, job, mut decision) = match (follow_up, repeat.cloned()) {
            (Some(step), _) => (step.node, Some(step.job), step.decision),
            (None, Some((first, decision))) => {
                (if serves(first) && random.random() { first } else { anywhere }, None, decision)
            }
            (None, None) => {
                let turbine = clients.named("T", random.random_range(0..TURBINES));
                recent.truncate(RECENT_LOCKOUTS_MAX);
                recent.push_front((anywhere, Decision::Lockout { turbine: turbine.clone() }));
                (anywhere, None, Decision::Lockout { turbine })
            }
        };

        let contestable = matches!(decision, Decision::Lockout { .. } | Decision::Dispatch { .. });
        rival_sent = contestable && rival != node && random.random::<f64>() < load.races;
        for node in [node, rival].into_iter().take(1 + usize::from(rival_sent)) {
            if let Decision::Dispatch { crew, .. } = &mut decision {
                *crew = clients.named("C", random.random_range(0..CREWS));
            }
            let proposer = Proposer::new(&clients, node, decision.clone(), scheduled);
            tokio::spawn(proposer.run(job.clone(), ready.clone()));
        }
    }
}

/// Among hundreds of nodes, chance alone might never have a follower propose.
pub async fn work_on_a_thin_link(mut arrivals: Arrivals, follower: usize) {
    let clients = arrivals.clients.clone();
    while arrivals.next(|_| FOLLOWER_LOCKOUTS_PER_MINUTE / 60.0).await.is_some() {
        if clients.notes().situation.serves(follower) {
            lock_out_at(follower, &mut arrivals);
        }
    }
}

/// No job follows it.
fn lock_out_at(node: usize, Arrivals { clients, random, at, .. }: &mut Arrivals) {
    let turbine = match clients.has_register {
        true => clients.named("T", random.random_range(0..TURBINES)),
        false => clients.named("F", random.random::<u32>() as usize),
    };
    let proposer = Proposer::new(clients, node, Decision::Lockout { turbine }, *at);
    tokio::spawn(proposer.run(None, mpsc::unbounded_channel().0));
}

/// Proposes in one person's name, and gives the entry if it is granted.
pub async fn decide(
    clients: &Arc<Clients>,
    node: usize,
    person: &str,
    decision: Decision,
    scheduled: Seconds,
) -> Option<Entry> {
    let outcome = Proposer::new(clients, node, decision, scheduled).await_outcome(person).await;
    clients.notes().open[node] -= 1;
    outcome.filter(|entry| entry.status == Outcome::Final)
}

/// One client with one proposal.
struct Proposer {
    clients: Arc<Clients>,
    index: usize,
    proposal: Proposal,
    disks_lost: usize,
}

#[derive(Deserialize)]
struct Accepted {
    id: String,
}

#[derive(Deserialize)]
pub struct Draft {
    id: Hash,
    decision: Option<String>,
    words: Vec<String>,
}

pub fn passkey_signing(person: &str, Draft { id, words, .. }: &Draft) -> Value {
    let [data, client, signature] =
        Phone::of(person).answer(*id, words).map(|it| BASE64URL_NOPAD.encode(&it));
    let passkey =
        json!({"authenticatorData": data, "clientDataJSON": client, "signature": signature});
    json!({"person": person, "passkey": passkey})
}

#[derive(Deserialize)]
struct Problem {
    code: String,
}

impl Proposer {
    fn new(clients: &Arc<Clients>, node: usize, decision: Decision, scheduled: Seconds) -> Self {
        let mut notes = clients.notes();
        let index = notes.record.proposals.len();
        let tag = format!("{}-{index}", clients.label);
        let proposal = Proposal { node, decision, tag, scheduled, answer: None, settled: None };
        notes.record.proposals.push(proposal.clone());
        notes.open[node] += 1;
        let disks_lost = notes.situation.nodes[node].disks_lost;
        Self { clients: clients.clone(), index, proposal, disks_lost }
    }

    async fn run(self, job: Option<Job>, ready: UnboundedSender<FollowUp>) {
        let mut job =
            job.unwrap_or(Job { person: trial::person(self.index % PEOPLE), ..Job::default() });
        let node = self.proposal.node;
        self.clients.note_sending(self.proposal.scheduled);
        let outcome = self.await_outcome(&job.person).await;
        self.clients.notes().open[node] -= 1;

        let Some(Entry { id, decision, status: Outcome::Final, .. }) = outcome else { return };
        let (node, decision) = match decision {
            Decision::Lockout { .. } => {
                job.lockout = id.clone();
                (node, Decision::Dispatch { lockout: id, crew: String::new() })
            }
            Decision::Dispatch { lockout, .. } if self.clients.has_register => {
                job.dispatch = id;
                (node, Decision::LockOn { lockout, person: job.person.clone() })
            }
            Decision::LockOn { .. } => (node, Decision::LockOff { lock: id }),
            Decision::LockOff { .. } => (node, Decision::Clear { dispatch: job.dispatch.clone() }),
            Decision::Dispatch { .. } => (node, Decision::Clear { dispatch: id }),
            Decision::Clear { .. } => {
                // The crew may have come from a rival, but only the holder releases.
                let proposals = &self.clients.notes().record.proposals;
                let made_it = |p: &&Proposal| p.saved().is_some_and(|(_, id)| id == job.lockout);
                let holder = proposals.iter().rev().find(made_it).map_or(node, |p| p.node);
                (holder, Decision::Release { lockout: job.lockout.clone() })
            }
            Decision::Release { .. } | Decision::LockoutAndDispatch { .. } | Decision::Other => {
                return;
            }
        };
        let _ = ready.send(FollowUp { node, job, decision });
    }

    async fn await_outcome(&self, person: &str) -> Option<Entry> {
        let clients = &self.clients;
        let answer = self.retry(|| self.propose(person)).await?;
        clients.notes().record.proposals[self.index].answer =
            Some((clients.clock.now(), answer.clone()));
        let Answer::Saved { id } = answer else { return None };
        let entry = self.retry(|| self.outcome(&id)).await?;
        let mut notes = clients.notes();
        let settled = (clients.clock.now(), notes.intern(entry.clone()));
        notes.record.proposals[self.index].settled = Some(settled);
        Some(entry)
    }

    /// Tries again through any restart, but not once the node has lost what it knew of us.
    async fn retry<T, F: Future<Output = Option<T>>>(&self, attempt: impl Fn() -> F) -> Option<T> {
        loop {
            let condition = self.clients.notes().situation.nodes[self.proposal.node].clone();
            if condition.disks_lost != self.disks_lost || condition.lying {
                return None;
            }
            let began = self.clients.clock.now();
            if let Some(done) = attempt().await {
                return Some(done);
            }
            sleep(began + 0.5 - self.clients.clock.now()).await;
        }
    }

    async fn propose(&self, person: &str) -> Option<Answer> {
        let (clients, Proposal { node, decision, tag, .. }) = (&self.clients, &self.proposal);
        let mut body = json!(decision);
        body["reason"] = json!(tag);
        let post = |path: &str| clients.api.request(Method::POST, *node, path).timeout(PATIENCE);
        let request = post(if clients.has_register { "drafts" } else { "decisions" });
        let mut response = request.header("Idempotency-Key", tag).json(&body).send().await.ok()?;
        if response.status() == StatusCode::CREATED {
            let draft: Draft = clients.body(*node, response).await?;
            let request = post(&format!("drafts/{}/signatures", draft.id));
            response = request.json(&passkey_signing(person, &draft)).send().await.ok()?;
        }
        match response.status() {
            StatusCode::OK => {
                let Draft { decision, .. } = clients.body(*node, response).await?;
                decision.map(|id| Answer::Saved { id })
            }
            // The node has restarted since the draft was made.
            StatusCode::NOT_FOUND if clients.has_register => None,
            StatusCode::ACCEPTED => {
                clients.body(*node, response).await.map(|Accepted { id }| Answer::Saved { id })
            }
            StatusCode::CONFLICT => clients
                .body(*node, response)
                .await
                .map(|Problem { code }| Answer::Conflict { code }),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => None,
            other => {
                clients.surprise(
                    *node,
                    format!("{other} for {body}: {}", response.text().await.ok()?),
                );
                None
            }
        }
    }

    async fn outcome(&self, id: &str) -> Option<Entry> {
        let (clients, node) = (&self.clients, self.proposal.node);
        let path =
            format!("decisions/{id}?wait={}&stale={}", WAIT.as_secs(), clients.is_follower(node));
        let request = clients.api.request(Method::GET, node, &path).timeout(WAIT + PATIENCE);
        let body = request.send().await.ok()?.error_for_status().ok()?.bytes().await.ok()?;
        let pending = clients.parse::<Value>(node, &body)?["status"] == "pending";
        if pending { None } else { clients.parse(node, &body) }
    }
}
