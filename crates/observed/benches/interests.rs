//! What a node saves by taking only its own farm, under virtual time and the lab's uneven load.
//!
//! `cargo bench -p tidewatch-observed --bench interests -- [nodes=480] [farm=30] [lean=1] [urgent=100] [seed=N]`
//!
//! With `lean` 0 all take everything, with 1 vessels take their own farm, and with 2 all do. `urgent` is the
//! percentage that is kept of the lab's alarms and writes to `fleet/`, of which it has 200 a second at 480.
//! Bytes are those of the encoded messages, without the transport's. CPU is real, but signatures are not checked.

#[path = "../tests/replication/network.rs"]
#[allow(dead_code, reason = "the tests use more of it")]
mod network;

use std::env;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use network::{Network, Node, TICK, id};
use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Crypto, Hash};
use tidewatch_mesh::Grid;
use tidewatch_observed::{Action, Interests, Update, Value, is_urgent};
use tidewatch_workload::{Change, Instruments, Mix};

const UPDATES_S_EACH: f64 = 5000.0 / 480.0;
const BATCHES_S: f64 = 3.0;
const GB_A_MONTH: f64 = 30.0 * 86_400.0 / 1e9;

struct Load {
    instruments: Instruments,
    /// Each platform's updates a second.
    rates: Vec<f64>,
    urgent_share: f64,
}

impl Load {
    fn tick(&mut self, network: &mut Network) {
        for (plant, rate) in self.rates.iter().enumerate() {
            let (rng, own) = (&mut network.rng, &network.roster.members[plant].name);
            if !rng.random_bool(BATCHES_S * TICK.as_secs_f64()) {
                continue;
            }
            let count = (rate / BATCHES_S + rng.random::<f64>()) as usize;
            let updates = Vec::from_iter((0..count).filter_map(|_| {
                let (key, change) = self.instruments.draw(plant, own, "fleet", Mix::READINGS, rng);
                let action = match change {
                    _ if is_urgent(&key) && !rng.random_bool(self.urgent_share) => return None,
                    Change::Count(amount) => Action::Add(amount),
                    Change::Set(value) => Action::Set(Value::Int(value.into())),
                    Change::Raise(alarm) => Action::Insert(format!("A{alarm}")),
                    Change::Clear(alarm) => Action::Remove(format!("A{alarm}")),
                    Change::Reading { .. } => {
                        let value = f64::from(rng.random_range(-200_000..200_000)) / 100.0;
                        Action::Set(Value::Float(value))
                    }
                };
                Some(Update { key, action })
            }));
            if !updates.is_empty() {
                network.try_write(plant, &updates).expect("the load is valid");
            }
        }
        network.tick();
    }

    /// Writes nearly every register once, as a fleet that has run for a day has.
    fn prime(&mut self, network: &mut Network) {
        for plant in 0..self.rates.len() {
            let (rng, own) = (&mut network.rng, &network.roster.members[plant].name);
            let drawn =
                (0..2000).map(|_| self.instruments.draw(plant, own, "fleet", Mix::READINGS, rng));
            let readings = drawn.filter(|it| matches!(it.1, Change::Reading { .. }));
            let zero = |(key, _)| Update { key, action: Action::Set(Value::Float(0.0)) };
            let updates = Vec::from_iter(readings.map(zero));
            network.try_write(plant, &updates).expect("the load is valid");
            network.tick();
        }
        network.settle(|_| true, 600);
    }
}

fn option(name: &str) -> Option<usize> {
    let value =
        env::args().find_map(|arg| Some(arg.strip_prefix(name)?.strip_prefix('=')?.parse()));
    value.map(|it| it.expect("a whole number"))
}

fn main() {
    let (nodes, farm) = (option("nodes").unwrap_or(480), option("farm").unwrap_or(30));
    let seed = option("seed").map_or_else(|| rand::random::<u32>().into(), |it| it as u64);
    let (platforms, lean) = (nodes * 7 / 8, option("lean").unwrap_or(1));
    println!("{nodes} nodes in farms of {farm}, seed {seed}");

    let mut network = Network::new(nodes, Crypto::simulated(Hash::ZERO), seed);
    let roster = Arc::make_mut(&mut network.roster);
    roster.members[platforms..].iter_mut().for_each(|it| it.address = None);
    roster.epoch += 1;
    let grid = Grid::of(roster);
    let relays = |node| grid.lines_of(id(node)).flat_map(|line| grid.relays(line));
    let links = (0..nodes).flat_map(|node| relays(node).map(move |it| (node, it.index())));
    network.link(links.filter(|(a, b)| a != b).collect());

    let mut weights =
        Vec::from_iter((1..=platforms).map(|it| (it as f64).powf(-Mix::READINGS.skew)));
    weights.shuffle(&mut network.rng);
    let scale = UPDATES_S_EACH * nodes as f64 / weights.iter().sum::<f64>();
    let mut load = Load {
        instruments: Instruments::new(420),
        rates: weights.iter().map(|it| it * scale).collect(),
        urgent_share: option("urgent").unwrap_or(100) as f64 / 100.0,
    };
    load.prime(&mut network);
    for node in [nodes, platforms, 0][lean]..nodes {
        let first = if node < platforms { node / farm } else { node % (platforms / farm) } * farm;
        let names = network.roster.members[..platforms].iter().skip(first).take(farm);
        let prefixes = Some(names.map(|it| format!("{}/", it.name)).collect());
        network.nodes[node].replica.set_interests(Interests { prefixes, period: None });
    }
    run(&mut network, &mut load, 40);

    let (before, seconds) = (Vec::from_iter(network.nodes.iter().map(totals)), 40);
    let ages = run(&mut network, &mut load, seconds);
    println!("          GB a month in, out   GB a day logged   signatures/s   ms/s");
    let report = |name: &str, group: Range<usize>| {
        let grown = |node: usize, at: usize| totals(&network.nodes[node])[at] - before[node][at];
        let mean = |at| {
            group.clone().map(|it: usize| grown(it, at)).sum::<f64>()
                / (group.len() * seconds) as f64
        };
        let [received, sent, disk, signatures, busy] = [0, 1, 2, 3, 4].map(mean);
        let [received, sent, disk] = [received, sent, disk / 30.0].map(|it| it * GB_A_MONTH);
        println!("{name:<10}{received:>13.1}{sent:>6.1}{disk:>17.2}{signatures:>15.0}{busy:>7.2}");
    };
    report("platform", 1..platforms);
    report("vessel", platforms..nodes);
    let [p50, p99] = [50, 99].map(|it| ages[ages.len() * it / 100]);
    println!("an alarm reaches a vessel in {p50:.1?}, and {p99:.1?} at the 99th percentile");
}

fn totals(node: &Node) -> [f64; 5] {
    let it = node.replica.progress();
    let signatures = it.runs + it.patches + it.bulletins;
    let (disk, busy_ms) = (node.disk.written_bytes as f64, node.busy.as_secs_f64() * 1e3);
    [it.received_bytes as f64, it.sent_bytes as f64, disk, signatures as f64, busy_ms]
}

/// Raises an alarm each second, and gives the times that those took to reach each vessel, in order.
fn run(network: &mut Network, load: &mut Load, seconds: usize) -> Vec<Duration> {
    let (platforms, mut unseen, mut ages) = (load.rates.len(), Vec::new(), Vec::new());
    for second in 0..seconds {
        if second + 10 < seconds {
            let plant = network.rng.random_range(0..platforms);
            let key = format!("{}/alarm", network.roster.members[plant].name);
            let alarm = Update { key: key.clone(), action: Action::Set(Value::Bool(true)) };
            network.try_write(plant, &[alarm]).expect("the load is valid");
            unseen.extend(
                (platforms..network.nodes.len()).map(|it| (it, key.clone(), network.now().wall)),
            );
        }
        for _ in 0..5 {
            (0..5).for_each(|_| load.tick(network));
            unseen.retain(|(vessel, key, raised)| {
                let shown = network.nodes[*vessel].replica.view().get(key);
                let is_seen = shown.is_some_and(|it| it.time >= *raised);
                ages.extend(is_seen.then(|| network.now().wall.since(*raised)));
                !is_seen
            });
        }
    }
    ages.extend(unseen.iter().map(|_| Duration::MAX));
    ages.sort();
    ages
}
