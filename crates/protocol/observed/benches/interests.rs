//! What a node saves by taking only its own farm, under virtual time and the lab's uneven load.
//!
//! `cargo bench -p tidewatch-observed --bench interests -- [nodes=480] [farm=30] [lean=1] [urgent=100] [links=4] [seconds=40] [seed=N]`
//!
//! With `lean` 0 all take everything, with 1 vessels take their own farm, and with 2 all do. `urgent` is the
//! percentage that is kept of the lab's alarms and writes to `fleet/`, of which it has 200 a second at 480.
//! A vessel keeps so many `links`, or with 0 all that the grid gives it.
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
use rand::seq::{IteratorRandom, SliceRandom};
use tidewatch_fleet::{Crypto, Hash, MemberSet};
use tidewatch_mesh::Grid;
use tidewatch_observed::{Action, Interests, Update, Value, View, is_urgent};
use tidewatch_workload::{Change, Instruments, Mix};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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
            let counters = (0..8).map(|it| format!("fleet/transfers/{it}"));
            let counters = counters.map(|key| Update { key, action: Action::Add(1) });
            let updates = Vec::from_iter(readings.map(zero).chain(counters));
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
    let mut links = Vec::new();
    for node in 0..nodes {
        let mut peers = Vec::from_iter(relays(node).map(|it| it.index()).filter(|&it| it != node));
        if let kept @ 1.. = option("links").unwrap_or(4)
            && node >= platforms
        {
            peers.shuffle(&mut network.rng);
            peers.truncate(kept);
        }
        links.extend(peers.into_iter().map(|it| (node, it)));
    }
    network.link(links);
    route(&mut network, platforms);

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
    let seconds = option("seconds").unwrap_or(40);
    run(&mut network, &mut load, seconds);

    let before = Vec::from_iter(network.nodes.iter().map(totals));
    println!(
        "          GB a month in, out, bulletins  packets/s in, bursts out  GB a day logged  signatures/s   ms/s"
    );
    let ages = run(&mut network, &mut load, seconds);
    let report = |name: &str, group: Range<usize>| {
        let grown = |node: usize, at: usize| totals(&network.nodes[node])[at] - before[node][at];
        let mean = |at| {
            group.clone().map(|it: usize| grown(it, at)).sum::<f64>()
                / (group.len() * seconds) as f64
        };
        let [received, sent, urgent_deltas, disk] = [0, 1, 2, 3].map(|it| mean(it) * GB_A_MONTH);
        let [signatures, busy, bursts, packets_in] = [4, 5, 6, 7].map(mean);
        print!("{name:<10}{received:>13.1}{sent:>6.1}{urgent_deltas:>10.1}");
        println!(
            "{packets_in:>14.1}{bursts:>12.1}{:>17.2}{signatures:>14.0}{busy:>7.2}",
            disk / 30.0
        );
    };
    report("platform", 1..platforms);
    report("vessel", platforms..nodes);
    for (name, ages) in ["platform", "vessel"].into_iter().zip(ages) {
        let [p50, p99] = [50, 99].map(|it| ages[ages.len() * it / 100]);
        println!("an alarm reaches a {name} in {p50:.1?}, and {p99:.1?} at the 99th percentile");
    }
}

/// As the mesh does: by shortest paths through platforms, drawn by lot.
fn route(network: &mut Network, platforms: usize) {
    for author in (0..network.nodes.len()).map(id) {
        let (mut edge, mut reached) =
            (MemberSet::from_iter([author]), MemberSet::from_iter([author]));
        while !edge.is_empty() {
            let mut next = MemberSet::new();
            for (index, Node { paths, .. }) in network.nodes.iter_mut().enumerate() {
                let offers = paths.neighbours.intersection(&edge);
                if let Some(feed) = offers.iter().choose(&mut network.rng)
                    && reached.insert(id(index))
                {
                    paths.feeds[author.index()] = Some(feed);
                    next.extend((index < platforms).then(|| id(index)));
                }
            }
            edge = next;
        }
    }
}

fn totals(node: &Node) -> [f64; 8] {
    let it = node.replica.progress();
    let [received, sent, signatures] =
        [it.received_bytes, it.sent_bytes, it.runs + it.patches + it.urgent_deltas]
            .map(|it| it as f64);
    let [urgent_deltas, disk, bursts, packets_in] =
        [node.urgent_delta_bytes, node.disk.written_bytes, node.bursts_sent, node.packets_received]
            .map(|it| it as f64);
    let busy_ms = node.busy.as_secs_f64() * 1e3;
    [received, sent, urgent_deltas, disk, signatures, busy_ms, bursts, packets_in]
}

/// Raises five alarms a second, and gives the times that those took to reach some platforms and some vessels, in order.
fn run(network: &mut Network, load: &mut Load, seconds: usize) -> [Vec<Duration>; 2] {
    let (platforms, mut unseen, mut ages) =
        (load.rates.len(), Vec::new(), [Vec::new(), Vec::new()]);
    for step in 0..seconds * 5 {
        if step / 5 + 7 < seconds {
            let plant = network.rng.random_range(0..platforms);
            let key = format!("{}/alarm", network.roster.members[plant].name);
            let alarm = Update { key: key.clone(), action: Action::Set(Value::Bool(true)) };
            network.try_write(plant, &[alarm]).expect("the load is valid");
            for group in [0..platforms, platforms..network.nodes.len()] {
                let readers = group.choose_multiple(&mut network.rng, 30).into_iter();
                unseen.extend(readers.map(|it| (it, key.clone(), network.now().wall)));
            }
        }
        (0..5).for_each(|_| load.tick(network));
        unseen.sort_unstable();
        let mut last = None::<(usize, View)>;
        unseen.retain(|(reader, key, raised)| {
            last.take_if(|it| it.0 != *reader);
            let (_, view) =
                last.get_or_insert_with(|| (*reader, network.nodes[*reader].replica.view()));
            let is_seen = view.get(key).is_some_and(|it| it.time >= *raised);
            ages[usize::from(*reader >= platforms)]
                .extend(is_seen.then(|| network.now().wall.since(*raised)));
            !is_seen
        });
    }
    unseen.iter().for_each(|it| ages[usize::from(it.0 >= platforms)].push(Duration::MAX));
    ages.iter_mut().for_each(|it| it.sort());
    ages
}
