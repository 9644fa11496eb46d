//! All that must work before a crew steps across: a lockout, the platform's isolation report, a
//! dispatch and a permit. Another node is asked for the permit too, since it gives none unless it
//! hears the platform.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use reqwest::Method;
use serde_json::{Value, json};
use tidewatch_ledger::trial;

use super::crews::decide;
use super::{Arrivals, Clients, PATIENCE, sleep};
use crate::Seconds;
use crate::fleet::{BOARDINGS_MAX, boarding_name};
use crate::record::{Boarding, Decision, Stage};

const BOARDINGS_PER_MINUTE: f64 = 20.0;
/// An isolation report expires by then.
const STAGE_MAX: Duration = Duration::from_secs(120);

pub async fn work(mut arrivals: Arrivals, platform: usize) {
    let clients = arrivals.clients.clone();
    let mut names = (0..BOARDINGS_MAX).map(|boarding| boarding_name(platform, boarding));
    while arrivals.next(|_| BOARDINGS_PER_MINUTE / 60.0).await.is_some() {
        if clients.notes().situation.connected(platform) {
            let Some(name) = names.next() else {
                return clients.surprise(platform, "the register has no turbine left to board");
            };
            let clients = clients.clone();
            clients.notes().open[platform] += 1;
            tokio::spawn(async move {
                clients.board(platform, name, arrivals.at).await;
                clients.notes().open[platform] -= 1;
            });
        }
    }
}

impl Clients {
    /// The turbine and the crew are both called `name`.
    async fn board(self: &Arc<Self>, node: usize, name: String, scheduled: Seconds) -> Option<()> {
        let lockout = Decision::Lockout { turbine: name.clone() };
        let supervisor = &trial::person(0);
        let lockout = decide(self, node, supervisor, lockout, scheduled).await?.id;
        self.time(node, Stage::Word, || self.give_report(node, &name, &lockout)).await?;
        let path = format!("lockouts/{lockout}/permit");
        let dispatch = Decision::Dispatch { lockout, crew: name };
        decide(self, node, supervisor, dispatch, self.clock.now()).await?;
        let situation = self.notes().situation.clone();
        let others = situation.serving().into_iter().filter(|&other| other != node);
        let other = others.filter(|&it| situation.nodes[it].has_sky()).choose(&mut rand::rng())?;
        let permit =
            |stage, at| {
                let path = &path;
                self.time(node, stage, move || async move {
                    self.get::<Value>(at, path).await.map(drop)
                })
            };
        let (here, elsewhere) =
            tokio::join!(permit(Stage::Permit, node), permit(Stage::PermitElsewhere, other));
        here.and(elsewhere)
    }

    async fn give_report(&self, node: usize, turbine: &str, lockout: &str) -> Option<()> {
        let request =
            self.api.request(Method::POST, node, &format!("turbines/{turbine}/isolation"));
        let request = request.timeout(PATIENCE).header("Idempotency-Key", turbine);
        let response = request.json(&json!({"isolated": true, "lockout": lockout})).send().await;
        let word: Value = self.body(node, response.ok()?.error_for_status().ok()?).await?;
        let path = format!("decisions/{}?wait=10", word["id"].as_str()?);
        (self.get::<Value>(node, &path).await?["status"] == "final").then_some(())
    }

    async fn time<F>(&self, node: usize, stage: Stage, attempt: impl Fn() -> F) -> Option<()>
    where
        F: Future<Output = Option<()>>,
    {
        let until_done = async {
            while attempt().await.is_none() {
                sleep(0.25).await;
            }
            Some(())
        };
        self.time_once(node, stage, until_done).await
    }

    pub(super) async fn time_once(
        &self,
        node: usize,
        stage: Stage,
        attempt: impl Future<Output = Option<()>>,
    ) -> Option<()> {
        let begun = self.clock.now();
        let index = {
            let boardings = &mut self.notes().record.boardings;
            boardings.push(Boarding { node, stage, begun, done: None });
            boardings.len() - 1
        };
        tokio::time::timeout(STAGE_MAX, attempt).await.ok()??;
        self.notes().record.boardings[index].done = Some(self.clock.now());
        Some(())
    }
}
