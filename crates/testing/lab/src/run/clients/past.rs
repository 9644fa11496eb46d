//! The questions that only an aged fleet can be asked: has each side got the other's past?

use std::sync::Arc;

use rand::seq::IndexedRandom;
use serde::Deserialize;

use super::telemetry::Page;
use super::{Clients, PATIENCE, sleep};
use crate::Seconds;
use crate::fleet::Program;
use crate::past::{BATCHES_KEY, Past};
use crate::record::{Entry, Outcome};

const COUNT_EVERY: Seconds = 2.0;
const OLD_PAGES_READ: usize = 8;

#[derive(Deserialize)]
struct OrderPage {
    entries: Vec<Entry>,
}

/// Notes when a node first counts every batch of the past, and so holds every author's state.
pub async fn watch(clients: Arc<Clients>, node: usize, batches: u64) {
    let path = format!("observed?stale=true&prefix={BATCHES_KEY}");
    let count = |page: Page| page.values.first()?.value.as_u64();
    sleep(rand::random_range(0.0..COUNT_EVERY)).await;
    while clients.get(node, &path).await.and_then(count) != Some(batches) {
        sleep(COUNT_EVERY).await;
    }
    let now = clients.clock.now();
    clients.notes().record.counted_the_past.push((node, now));
}

impl Clients {
    /// Asks some nodes that were dark for an entry that they slept through, and for its proof.
    /// Each answer says whether it is what a node that stayed connected has.
    pub(super) async fn read_the_past(
        &self,
        past: &Past,
        honest: &[usize],
        program: &Program,
    ) -> Vec<(usize, u64, bool)> {
        let (dark, others): (Vec<_>, Vec<_>) = honest.iter().partition(|it| past.dark.contains(it));
        let mut answers = Vec::new();
        for _ in 0..OLD_PAGES_READ {
            let [Some(&node), Some(&other)] =
                [&dark, &others].map(|it| it.choose(&mut rand::rng()))
            else {
                break;
            };
            let after = past.position() - rand::random_range(1..=past.absence.decisions);
            let path = format!("order?stale=true&after={after}");
            let entry = async |node| {
                self.insist::<OrderPage>(node, &path).await?.entries.into_iter().next()
            };
            let holds = match (entry(node).await, entry(other).await) {
                (Some(ours), Some(theirs)) if ours == theirs => {
                    let path = format!("decisions/{}/proof", ours.id);
                    ours.status == Outcome::Refused
                        || self.verifies(program, self.insist(node, &path).await)
                }
                _ => false,
            };
            answers.push((node, after + 1, holds));
        }
        answers
    }

    /// A node that lacks the answer says so, and fetches it.
    async fn insist<T: serde::de::DeserializeOwned>(&self, node: usize, path: &str) -> Option<T> {
        let until = self.clock.now() + PATIENCE.as_secs_f64();
        loop {
            let answer = self.get(node, path).await;
            if answer.is_some() || self.clock.now() > until {
                return answer;
            }
            sleep(0.5).await;
        }
    }
}
