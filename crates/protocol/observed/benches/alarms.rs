//! What a set of alarms costs a node as it ages, when the fleet shares one and when each has its own.
//!
//! `cargo bench -p tidewatch-observed --bench alarms -- [NODES] [SECONDS] [UPDATES_A_SECOND] [CODES]`
//!
//! Time is virtual. CPU is real, and the mean of all nodes, which check each signature only once
//! between them. Each batch raises one alarm and clears one. Either a node clears only those that it
//! raised, or all nodes draw from the same codes, and so clear each other's.

#[path = "../tests/replication/network.rs"]
#[allow(dead_code, reason = "the tests use more of it")]
mod network;

use std::env;
use std::time::{Duration, Instant};

use network::{Network, TICK};
use rand::Rng;
use tidewatch_observed::{Action, Update};

const REPORTS: u64 = 3;
/// How many of its own alarms a node has raised at a time.
const RAISED: u64 = 4;

fn main() {
    let mut args = env::args().skip(1).filter_map(|arg| arg.parse::<u64>().ok());
    let [nodes, seconds, rate, codes] = [120, 180, 250, 1000].map(|it| args.next().unwrap_or(it));
    println!("{nodes} nodes, {rate} updates a second, {codes} codes");
    for (same_codes, shared) in [(false, false), (false, true), (true, false), (true, true)] {
        let title = [
            if shared { "shared" } else { "private" },
            if same_codes { "same codes" } else { "own alarms" },
        ]
        .join(", ");
        let mut network = Network::ring(nodes as usize, &[1, 3, 8, 21, 55]);
        let mut raised = vec![0; nodes as usize];
        for report in 1..=REPORTS {
            let (before, mut writing, mut writes) = (totals(&network), Duration::ZERO, 0u32);
            for _ in 0..seconds / REPORTS * 1000 / TICK.as_millis() as u64 {
                for _ in 0..(rate as f64 / 2.0 * TICK.as_secs_f64()).round() as usize {
                    let node = network.rng.random_range(0..raised.len());
                    raised[node] += 1;
                    let own = |count: u64| format!("{node}-{count}");
                    let [raise, clear] = match same_codes {
                        true => {
                            [(); 2].map(|()| format!("A{}", network.rng.random_range(0..codes)))
                        }
                        false => [own(raised[node] + RAISED), own(raised[node])],
                    };
                    let key = match shared {
                        false => format!("p{:03}/alarms", node + 1),
                        true => "fleet/alarms".into(),
                    };
                    let updates = [Action::Insert(raise), Action::Remove(clear)]
                        .map(|action| Update { key: key.clone(), action });
                    let began = Instant::now();
                    network.try_write(node, &updates).expect("the load is valid");
                    (writing, writes) = (writing + began.elapsed(), writes + 1);
                }
                network.tick();
            }
            let (after, node_seconds) = (totals(&network), (nodes * seconds / REPORTS) as f64);
            println!(
                "{title:19} by {:4} s: {:.5} core, {:5.0} us a write, {:4.0} kbit/s in",
                report * seconds / REPORTS,
                (after.0 - before.0 + writing).as_secs_f64() / node_seconds,
                (writing / writes).as_secs_f64() * 1e6,
                (after.1 - before.1) as f64 / 125.0 / node_seconds,
            );
        }
    }
}

/// The time spent in all replicas but for writes, and the bytes that they received.
fn totals(network: &Network) -> (Duration, u64) {
    let received = network.nodes.iter().map(|node| node.replica.progress().received_bytes);
    (network.nodes.iter().map(|node| node.busy).sum(), received.sum())
}
