//! How long a lockout takes at a node while its clients send it the costliest telemetry they can.
//!
//! `cargo bench -p tidewatch --bench contention`. The node is a real process in a live fleet of four.

#[path = "../tests/support/mod.rs"]
mod support;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Instant;

use serde_json::{Value, json};
use support::{Fleet, decide, lockout};
use tidewatch_client::Client;

const LOCKOUTS: usize = 10;
const BATCH: usize = 10_000;
const SETS: usize = 40;

/// Each update goes to another large set than the last, and before all that is in it.
fn churn(node: &Client, is_done: &AtomicBool, saved: &AtomicUsize) {
    for action in ["insert", "remove"].iter().cycle() {
        let key = |at| format!("p001/s{}", at % SETS);
        let update = |at| json!({"key": key(at), *action: format!("!{}", BATCH - 1 - at)});
        let batch = json!({"updates": (0..BATCH).map(update).collect::<Vec<_>>()});
        saved.fetch_add(
            node.post::<Value>("/v1/observed", &batch).is_ok().into(),
            Ordering::Relaxed,
        );
        if is_done.load(Ordering::Relaxed) {
            return;
        }
    }
}

fn main() {
    let fleet = Fleet::live(4);
    for set in 0..SETS {
        let update = |at| json!({"key": format!("p001/s{set}"), "insert": format!("0{at}")});
        let batch = json!({"updates": (0..BATCH).map(update).collect::<Vec<_>>()});
        fleet.client(0).post::<Value>("/v1/observed", &batch).expect("the sets fit");
    }
    for writers in [0, 1, 8] {
        let (is_done, saved) = (&AtomicBool::new(false), &AtomicUsize::new(0));
        let mut waits: Vec<_> = thread::scope(|scope| {
            for node in (0..writers).map(|_| fleet.client(0)) {
                scope.spawn(move || churn(&node, is_done, saved));
            }
            let wait = |at| {
                let began = Instant::now();
                decide(&fleet.client(0), lockout(&format!("T{writers}x{at}")));
                began.elapsed()
            };
            let waits = (0..LOCKOUTS).map(wait).collect();
            is_done.store(true, Ordering::Relaxed);
            waits
        });
        waits.sort();
        let (median, worst) = (waits[LOCKOUTS / 2], waits[LOCKOUTS - 1]);
        println!(
            "{writers} writers, {saved:?} batches: lockouts took {median:.2?}, at worst {worst:.2?}"
        );
    }
}
