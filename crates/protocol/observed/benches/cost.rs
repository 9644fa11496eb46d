//! What observed state costs each node of a whole fleet, under virtual time.
//!
//! `cargo bench -p tidewatch-observed -- [NODES] [SCADA.csv]`
//!
//! Bytes are those of the encoded messages, without the transport's. CPU is real, on one node that
//! checks its own signatures. Links have delay and an uplink budget, but no loss.

#[path = "../tests/replication/network.rs"]
#[allow(dead_code, reason = "the tests use more of it")]
mod network;

use std::time::Duration;
use std::{env, fs};

use network::{Network, TICK};
use rand::Rng;
use rand::seq::SliceRandom;
use tidewatch_fleet::{Crypto, Hash, Timestamp};
use tidewatch_observed::{Action, Update, Value};

const UPDATES_S: f64 = 5000.0;
const KEYS: usize = 150_000;
const BATCHES_S: f64 = 3.0;
const MEASURED_S: u32 = 30;

struct Load {
    /// Real readings by column. Without them, readings are drawn at random.
    signals: Vec<Vec<f64>>,
    /// Each author's updates a second.
    rates: Vec<f64>,
    keys_each: usize,
    written: usize,
}

impl Load {
    fn update(&mut self, author: usize, key: usize, rng: &mut impl Rng) -> Update {
        self.written += 1;
        let value = match self.signals.get(key % self.signals.len().max(1)) {
            Some(signal) => signal[self.written % signal.len()],
            None => f64::from(rng.random_range(-200_000..200_000)) / 100.0,
        };
        let key = format!("p{:03}/T{:02}/signal{}", author + 1, key / 7, key % 7);
        Update { key, action: Action::Set(Value::Float(value)) }
    }

    fn tick(&mut self, network: &mut Network) {
        for author in 0..self.rates.len() {
            let rng = &mut network.rng;
            if !rng.random_bool(BATCHES_S * TICK.as_secs_f64()) {
                continue;
            }
            let count = (self.rates[author] / BATCHES_S + rng.random::<f64>()) as usize;
            let update = |_| match rng.random_range(0..100) {
                0..2 => Update { key: "fleet/transfers".into(), action: Action::Add(1) },
                _ => {
                    let key = (rng.random::<f64>().powi(3) * self.keys_each as f64) as usize;
                    self.update(author, key, rng)
                }
            };
            let updates: Vec<_> = (0..count).map(update).collect();
            if count > 0 {
                network.try_write(author, &updates).expect("the load is valid");
            }
        }
        network.tick();
    }

    fn run(&mut self, network: &mut Network, seconds: u32) {
        (0..seconds * 1000 / TICK.as_millis() as u32).for_each(|_| self.tick(network));
    }
}

fn main() {
    let mut args = env::args().skip(1).filter(|arg| arg != "--bench");
    let nodes: usize = args.next().map_or(480, |nodes| nodes.parse().expect("a number of nodes"));
    let signals = args.next().map(|path| read_signals(&path)).unwrap_or_default();
    println!("{nodes} nodes, {} readings", if signals.is_empty() { "generated" } else { "real" });

    let mut network = Network::new(nodes, Crypto::simulated(Hash::ZERO), 0);
    let links = random_links(nodes, &mut network.rng);
    network.link(links.clone());
    // The busiest author writes about twenty times as much as the least busy.
    let mut weights: Vec<f64> = (1..=nodes).map(|rank| (rank as f64).powf(-0.5)).collect();
    weights.shuffle(&mut network.rng);
    let rates = weights.iter().map(|it| it / weights.iter().sum::<f64>() * UPDATES_S).collect();
    let mut load = Load { signals, rates, keys_each: KEYS / nodes, written: 0 };

    for author in 0..nodes {
        let keys = 0..load.keys_each;
        let updates: Vec<_> = keys.map(|key| load.update(author, key, &mut network.rng)).collect();
        updates.chunks(5000).for_each(|batch| drop(network.try_write(author, batch)));
        if author % 12 == 0 {
            network.run(1.0);
        }
    }
    network.settle(|_| true, 600);
    load.run(&mut network, 10);
    steady(&mut network, &mut load);

    let cut = nodes * 150 / 480;
    network.cut_off(|node| node < cut);
    load.run(&mut network, 90);
    network.link(links);
    heal(&mut network, &mut load, cut);
    println!("digests equal {} s after writes stop", network.settle(|_| true, 600));
    if let Some(bytes) = resident_bytes() {
        let logs = network
            .nodes
            .iter()
            .flat_map(|node| node.disk.history.values().chain([&node.disk.log]));
        let logs: usize = logs.flatten().map(|record| record.capacity() + 40).sum();
        println!("memory        about {:.1} MB a node", (bytes - logs) as f64 / nodes as f64 / 1e6);
    }
}

fn steady(network: &mut Network, load: &mut Load) {
    let totals = |network: &Network| {
        let sum = |of: fn(&network::Node) -> u64| network.nodes.iter().map(of).sum::<u64>() as f64;
        [
            sum(|node| node.replica.progress().written_updates),
            sum(|node| node.replica.progress().received_bytes),
            sum(|node| node.disk.written_bytes as u64),
            sum(|node| node.disk.flushes as u64),
        ]
    };
    let (before, nodes) = (totals(network), network.nodes.len() as f64);
    (network.nodes[0].busy, network.nodes[0].longest_tick) = Default::default();
    let mut ages = Vec::new();
    let mut unseen = Vec::new();
    for tick in 0..MEASURED_S * 25 {
        let (from, to) = [(); 2].map(|()| network.rng.random_range(0..network.nodes.len())).into();
        if tick < (MEASURED_S - 10) * 25 {
            let key = format!("p{:03}/T00/signal{}", from + 1, tick % 7);
            let update = load.update(from, tick as usize % 7, &mut network.rng);
            network.try_write(from, &[update]).expect("the load is valid");
            unseen.push((to, key, network.now().wall));
        }
        load.tick(network);
        if tick % 2 == 0 {
            unseen.retain(|(to, key, written)| {
                let seen = network.nodes[*to]
                    .replica
                    .view()
                    .get(key)
                    .is_some_and(|it| it.time >= *written);
                ages.extend(seen.then(|| network.now().wall.since(*written)));
                !seen
            });
        }
    }
    ages.extend(unseen.iter().map(|_| Duration::MAX));
    ages.sort();
    let after = totals(network);
    let [updates, wire, disk, flushes] = [0, 1, 2, 3].map(|at| after[at] - before[at]);
    let (seconds, first) = (f64::from(MEASURED_S), &network.nodes[0]);
    println!("load          {:.0} updates/s", updates / seconds);
    let (each, kbit_s) = (wire / (nodes - 1.0) / updates, wire / nodes / seconds / 125.0);
    println!("wire          {each:.2} B an update, {kbit_s:.0} kbit/s into each node");
    let (each, flushes_s) = (disk / nodes / updates, flushes / nodes / seconds);
    println!("disk          {each:.2} B an update, {flushes_s:.1} flushes/s");
    let core = first.busy.as_secs_f64() / seconds;
    println!("CPU           {core:.4} core, longest tick {:.1?}", first.longest_tick);
    println!(
        "age           p50 {:.1?}, p99 {:.1?}",
        ages[ages.len() / 2],
        ages[ages.len() * 99 / 100]
    );
}

fn heal(network: &mut Network, load: &mut Load, cut: usize) {
    let healed = network.now();
    network.nodes[0].longest_tick = Duration::ZERO;
    let received = |network: &Network| -> u64 {
        network.nodes[..cut].iter().map(|node| node.replica.progress().received_bytes).sum()
    };
    let before = received(network);
    let is_current = |node: &network::Node, now: Timestamp| {
        let view = node.replica.view();
        view.last_writes().all(|(_, time)| now.since(time) < Duration::from_secs(10))
    };
    let mut seconds = 0;
    while !network.nodes.iter().all(|node| is_current(node, network.now().wall)) {
        load.run(network, 1);
        seconds += 1;
    }
    let arrivals =
        network.nodes.iter().flat_map(|node| node.arrived.range(healed.uptime.as_secs()..));
    let busiest = arrivals.map(|(_, bytes)| bytes / 125).max().unwrap_or(0);
    let each = (received(network) - before) as f64 / cut as f64 / 1e6;
    println!(
        "{cut} cut off for 90 s: nothing is 10 s old {seconds} s after the heal, for {each:.1} MB each"
    );
    println!(
        "              busiest second {busiest} kbit/s, longest tick {:.1?}",
        network.nodes[0].longest_tick
    );
}

/// Twelve random rings, which give each node 24 neighbours or nearly.
fn random_links(nodes: usize, rng: &mut impl Rng) -> Vec<(usize, usize)> {
    let (mut order, mut links): (Vec<usize>, _) = ((0..nodes).collect(), Vec::new());
    for _ in 0..12 {
        order.shuffle(rng);
        links.extend((0..nodes).map(|at| (order[at], order[(at + 1) % nodes])));
    }
    links
}

fn read_signals(path: &str) -> Vec<Vec<f64>> {
    let text = fs::read_to_string(path).expect("the file of readings can be read");
    let column = |at| text.lines().filter_map(move |line| line.split(',').nth(at)?.parse().ok());
    let columns = (0..text.lines().next().unwrap_or("").split(',').count()).map(column);
    columns.map(Iterator::collect).filter(|signal: &Vec<f64>| !signal.is_empty()).collect()
}

fn resident_bytes() -> Option<usize> {
    let pages = fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<usize>().ok()? * 4096)
}
