//! The last questions, put to the fleet once load and faults are over.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use reqwest::Method;
use serde::Deserialize;
use serde_json::Value;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::telemetry::Page;
use super::{Clients, PATIENCE};
use crate::Seconds;
use crate::fleet::Program;
use crate::record::{Closing, Observed, Outcome, State, Status};

/// Digests vouch for the other nodes, and these few for the digests.
const OBSERVED_STATES_READ: usize = 3;
/// If there are several, the state behind each of so many is read too.
const DIGESTS_EXPLAINED: usize = 5;
const ORDERS_READ_AGAIN: usize = 16;
const FINALITY_PROOFS_TRIED: usize = 3;
/// The rosters of 2,000 nodes come to a gigabyte, and would time out if all were asked for at once.
const ASKED_AT_ONCE: usize = 64;

#[derive(Deserialize)]
struct Members {
    members: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    name: String,
    weight: u64,
}

#[derive(Deserialize)]
struct Equivocations {
    equivocations: Vec<Equivocation>,
}

#[derive(Deserialize)]
struct Equivocation {
    member: String,
    proof: Value,
}

impl Clients {
    /// Every honest node is live and says the same, and no client still waits for anything.
    pub fn settled(&self, now: Seconds) -> bool {
        let notes = self.notes();
        let highest = notes.at_position.keys().max().copied().unwrap_or(notes.record.base());
        let nodes = &notes.situation.nodes;
        let liars: BTreeSet<_> = (0..nodes.len()).filter(|&node| nodes[node].lying).collect();
        let awaited = if liars.is_empty() { highest } else { notes.record.awaited(now, &liars) };
        let is_level = |position| position == awaited || (awaited < highest && position > awaited);
        let mut digest = None;
        notes.situation.serving().into_iter().all(|node| {
            notes.latest[node].as_ref().is_some_and(
                |Status { state, position, observed_digest, pending, .. }| {
                    (*state == State::Live || notes.record.followers.contains(&node))
                        && is_level(*position)
                        && is_level(notes.streamed[node])
                        && notes.open[node] == 0
                        // No client waits for the backlog of a past.
                        && (notes.record.past.is_none() || *pending == 0)
                        && digest.get_or_insert(observed_digest) == &observed_digest
                },
            )
        })
    }

    pub async fn close(
        self: &Arc<Self>,
        program: &Program,
        at: Seconds,
        settled_in: Option<Seconds>,
    ) {
        let honest = self.notes().situation.serving();
        let statuses = self.notes().latest.clone();
        let mut closing = Closing { at, settled_in, ..Closing::default() };
        closing.statuses = honest.iter().map(|&node| (node, statuses[node].clone())).collect();

        let some = |count| honest.choose_multiple(&mut rand::rng(), count).copied().collect();
        let voteless = self.ask_each(honest.clone(), |clients, node| async move {
            let Members { members } = clients.get(node, "members?stale=true").await?;
            Some(members.into_iter().filter(|m| m.weight == 0).map(|m| m.name).collect())
        });
        closing.voteless = voteless.await;
        let mut read = BTreeSet::from_iter::<Vec<_>>(some(OBSERVED_STATES_READ));
        if let holders @ [_, _, ..] = &closing.by_digest()[..] {
            read.extend(holders.iter().take(DIGESTS_EXPLAINED).map(|it| it[0]));
        }
        let observed = self.ask_each(Vec::from_iter(read), |clients, node| async move {
            clients.observed_state(node).await
        });
        closing.observed = observed.await;
        // The rest are compared with the first.
        let commonest = closing.by_digest().into_iter().next().unwrap_or_default();
        closing.observed.sort_by_key(|(node, _)| !commonest.contains(node));
        let orders = self.ask_each(some(ORDERS_READ_AGAIN), |clients, node| async move {
            let base = clients.notes().record.base();
            let until = Some(clients.notes().streamed[node]).filter(|&until| until > base)?;
            tokio::time::timeout(PATIENCE, clients.read_order(node, base, until)).await.ok()?
        });
        orders.await;

        let accusations = self.ask_each(some(ORDERS_READ_AGAIN), |clients, node| async move {
            clients.get::<Equivocations>(node, "equivocations?stale=true").await
        });
        let accusations = accusations.await.into_iter().flat_map(|(_, found)| found.equivocations);
        for (member, proof) in BTreeMap::from_iter(accusations.map(|e| (e.member, e.proof))) {
            closing.accused.push((member, self.verifies(program, Some(proof))));
        }
        for (node, id) in self.some_final_decisions(&honest) {
            let proof = self
                .get(node, &format!("decisions/{id}/proof?stale={}", self.is_follower(node)))
                .await;
            closing.finality_proofs.push((id, self.verifies(program, proof)));
        }
        let past = self.notes().record.past.clone();
        if let Some(past) = past {
            closing.old_entries = self.read_the_past(&past, &honest, program).await;
        }
        self.notes().record.closing = closing;
    }

    async fn ask_each<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
        self: &Arc<Self>,
        nodes: Vec<usize>,
        ask: impl Fn(Arc<Self>, usize) -> F,
    ) -> Vec<(usize, T)> {
        let turns = Arc::new(Semaphore::new(ASKED_AT_ONCE));
        let asking = JoinSet::from_iter(nodes.into_iter().map(|node| {
            let (answer, turns) = (ask(self.clone(), node), turns.clone());
            async move {
                let _turn = turns.acquire().await.ok()?;
                Some((node, answer.await?))
            }
        }));
        asking.join_all().await.into_iter().flatten().collect()
    }

    async fn observed_state(&self, node: usize) -> Option<Vec<Observed>> {
        let (mut values, mut after) = (Vec::new(), None::<String>);
        loop {
            let request = self.api.request(Method::GET, node, "observed?stale=true&prefix=");
            let request = request.query(&[("after", &after)]).timeout(PATIENCE);
            let page: Page =
                self.body(node, request.send().await.ok()?.error_for_status().ok()?).await?;
            let ours = |value: &Observed| value.key.split('/').nth(1) == Some(&self.label);
            values.extend(page.values.into_iter().filter(ours));
            after = page.next;
            if after.is_none() {
                return Some(values);
            }
        }
    }

    /// From the first half of the order, which is certified by now; each with a node to ask.
    fn some_final_decisions(&self, honest: &[usize]) -> Vec<(usize, String)> {
        let (entries, random) = (&self.notes().record.entries, &mut rand::rng());
        let early = &entries[..entries.len() / 2];
        let granted: Vec<_> = early.iter().filter(|entry| entry.status == Outcome::Final).collect();
        let chosen = granted.choose_multiple(random, FINALITY_PROOFS_TRIED);
        chosen.filter_map(|entry| Some((*honest.choose(random)?, entry.id.clone()))).collect()
    }

    pub(super) fn verifies(&self, program: &Program, proof: Option<Value>) -> bool {
        let verify = || {
            let file = tempfile::NamedTempFile::new().ok()?;
            serde_json::to_writer(&file, &proof?).ok()?;
            let mut command = program.command();
            command.args(["proof", "verify"]).arg(file.path());
            command.arg("--genesis").arg(&self.api.fleet.genesis).stdin(Stdio::null());
            Some(command.output().ok()?.status.success())
        };
        verify() == Some(true)
    }
}
