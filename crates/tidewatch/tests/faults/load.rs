//! Clients that race for a few turbines, remember all that they are told, and in the end hold the
//! fleet to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_api_types::{OrderPage, Outcome, Record, Status};
use tidewatch_client::Client;
use tidewatch_fleet::Hash;

use crate::support::{Fleet, eventually, until};

const TURBINES: usize = 6;

#[derive(Default)]
struct Told {
    /// Every proposal that got a 202.
    saved: BTreeSet<Hash>,
    /// Every answer that gave an entry a position, from whichever node.
    ordered: Vec<Record>,
}

pub struct Load {
    told: Arc<Mutex<Told>>,
    running: Arc<AtomicBool>,
    clients: Vec<JoinHandle<()>>,
}

impl Load {
    /// One client at each node, which carries on through whatever befalls the node.
    pub fn on(fleet: &Fleet) -> Load {
        let (told, running) = (Arc::<Mutex<Told>>::default(), Arc::new(AtomicBool::new(true)));
        let start = |node| {
            let (client, told, running) = (fleet.client(node), told.clone(), running.clone());
            thread::spawn(move || work(&client, &told, &running))
        };
        Load { clients: (0..fleet.nodes.len()).map(start).collect(), told, running }
    }

    /// Waits until proposals made from now on have been granted.
    #[track_caller]
    pub fn makes_progress(&self) {
        let earlier = self.told.lock().unwrap().saved.clone();
        until("new decisions to become final", || {
            let told = self.told.lock().unwrap();
            let new = |it: &&Record| it.status == Outcome::Final && !earlier.contains(&it.id);
            told.ordered.iter().filter(new).map(|it| it.id).collect::<BTreeSet<_>>().len() >= 5
        });
    }

    /// What a node saved goes with its disk, unless a peer had heard of it. So wait for that.
    pub fn is_all_ordered(&self, fleet: &Fleet) {
        let saved = self.told.lock().unwrap().saved.clone();
        until("all that was saved to be ordered", || {
            order(&fleet.client(0)).is_some_and(|order| saved.is_subset(&ids(&order)))
        });
    }

    /// Stops the clients and checks every promise. Every node must be running.
    pub fn check(mut self, fleet: &Fleet) {
        self.running.store(false, Ordering::Relaxed);
        self.clients.drain(..).for_each(|client| client.join().unwrap());
        self.is_all_ordered(fleet);

        let nodes = || (0..fleet.nodes.len()).map(|node| fleet.client(node));
        (0..fleet.nodes.len()).for_each(|node| fleet.await_state(node, "live"));
        let orders = eventually("every node to hold the whole order", || {
            let orders = nodes().map(|node| order(&node)).collect::<Option<Vec<_>>>()?;
            orders.iter().all(|order| order.len() == orders[0].len()).then_some(orders)
        });
        let order = &orders[0];
        assert!(orders.iter().all(|other| other == order), "there is one order");
        assert!(order.iter().zip(1..).all(|(entry, at)| entry.position == Some(at)), "no gaps");
        assert_eq!(ids(order).len(), order.len(), "nothing is ordered twice");
        for told in &self.told.lock().unwrap().ordered {
            let at = told.position.unwrap() as usize - 1;
            assert_eq!(order.get(at), Some(told), "an ordered entry never changes");
        }
        assert_no_turbine_is_locked_out_twice(order);
        for node in nodes() {
            let proofs: Value = node.get("/v1/equivocations").unwrap();
            assert_eq!(proofs["equivocations"], json!([]), "no node signs twice");
            let status: Status = node.get("/v1/status").unwrap();
            assert_eq!(status.weight.total, fleet.nodes.len() as u64, "nobody is expelled");
        }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.running.store(false, Ordering::Relaxed);
    }
}

/// Locks out a turbine, and releases it once that is final.
fn work(client: &Client, told: &Mutex<Told>, running: &AtomicBool) {
    let (mut undecided, mut held) = (Vec::new(), Vec::new());
    while running.load(Ordering::Relaxed) {
        let turbine = format!("T{}", rand::random_range(0..TURBINES));
        let lockout = json!({"kind": "lockout", "turbine": turbine});
        let propose = |decision: &Value| client.post::<Record>("/v1/decisions", decision).ok();
        let mut saved = Vec::from_iter(propose(&lockout));
        held.retain(|id: &Hash| {
            let release = propose(&json!({"kind": "release", "lockout": id}));
            release.map(|release| saved.push(release)).is_none()
        });
        // So that there is load even while every contested turbine is held by a dead node.
        let own = format!("U{:x}", rand::random::<u64>());
        if undecided.len() < 20 {
            saved.extend(propose(&json!({"kind": "lockout", "turbine": own})));
        }
        told.lock().unwrap().saved.extend(saved.iter().map(|record| record.id));
        undecided.extend(saved.iter().map(|record| record.id));

        undecided.retain(|id| match client.get::<Record>(&format!("/v1/decisions/{id}")) {
            Ok(record) if record.status != Outcome::Pending => {
                if record.status == Outcome::Final && record.kind == "lockout" {
                    held.push(record.id);
                }
                told.lock().unwrap().ordered.push(record);
                false
            }
            _ => true,
        });
        thread::sleep(Duration::from_millis(rand::random_range(100..500)));
    }
}

/// `None` while the node can't give all of it.
pub fn order(node: &Client) -> Option<Vec<Record>> {
    let (mut entries, mut next) = (Vec::new(), Some(0));
    while let Some(after) = next {
        let page: OrderPage = node.get(&format!("/v1/order?after={after}")).ok()?;
        entries.extend(page.entries);
        next = page.next;
    }
    Some(entries)
}

fn ids(order: &[Record]) -> BTreeSet<Hash> {
    order.iter().map(|entry| entry.id).collect()
}

fn assert_no_turbine_is_locked_out_twice(order: &[Record]) {
    let mut live = BTreeMap::new();
    for entry in order.iter().filter(|entry| entry.status == Outcome::Final) {
        if entry.kind == "lockout" {
            let earlier = live.insert(entry.subject.turbine.clone(), entry.id);
            assert_eq!(earlier, None, "two lockouts on one turbine: {entry:?}");
        } else {
            live.retain(|_, lockout| Some(*lockout) != entry.subject.lockout);
        }
    }
}
