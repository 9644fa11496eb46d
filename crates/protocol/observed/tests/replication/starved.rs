//! Replicas that are short of processor, on links that come and go, lag and then agree.

use std::time::Duration;

use rand::seq::SliceRandom;
use tidewatch_fleet::{Crypto, Hash};
use tidewatch_mesh::Capacity;

use super::network::{Network, ring};
use super::*;

const NODES: usize = 12;

/// A ring in a fresh order, with its chords.
fn drawn_links(rng: &mut impl Rng) -> Vec<(usize, usize)> {
    let mut order = Vec::from_iter(0..NODES);
    order.shuffle(rng);
    ring(NODES, &[1, 3]).into_iter().map(|(a, b)| (order[a], order[b])).collect()
}

/// A node that is short of processor also measures its link as slower than it is.
fn starve_one(network: &mut Network) {
    let Network { rng, nodes, capacities, uptime, .. } = network;
    let node = rng.random_range(0..NODES);
    nodes[node].starved_until = *uptime + Duration::from_millis(rng.random_range(0..20_000));
    let bits_s = 2_000_000 >> rng.random_range(0..5);
    capacities.insert(node, Capacity { up_bits_s: bits_s, down_bits_s: bits_s });
}

#[test]
fn starved_replicas_agree_soon_after_they_have_a_processor_again() {
    for seed in seeds(0..6) {
        println!("seed {seed}");
        let mut network = Network::new(NODES, Crypto::simulated(Hash::ZERO), seed);
        for second in 0..90 {
            if second == 0 || second == 89 || network.rng.random_bool(0.1) {
                let links = drawn_links(&mut network.rng);
                network.link(links);
                network.cut_off(|node| (30..60).contains(&second) && node < NODES / 3);
            }
            starve_one(&mut network);
            for node in 0..NODES {
                if network.uptime >= network.nodes[node].starved_until {
                    let mut updates = noise(node, 4000 / (node + 1), 40, second);
                    updates.extend([set("fleet/r", second), add("fleet/n", 1)]);
                    network.try_write(node, &updates).unwrap();
                }
            }
            network.run(1.0);
        }
        network.run(20.0);
        network.capacities.clear();
        println!("settled in {} s", network.settle(all, 30));
    }
}

#[test]
fn replicas_that_stay_starved_agree_within_two_minutes() {
    let mut network = Network::ring(6, &[1]);
    network.run(10.0);
    (0..6).for_each(|node| _ = network.try_write(node, &noise(node, 4000, 40, 0)).unwrap());
    let began = network.uptime;
    let has_all =
        |network: &Network| network.nodes.iter().all(|it| it.replica.view().cells() == 6 * 4000);
    while !has_all(&network) {
        assert!(network.uptime < Duration::from_secs(3600), "they never agree");
        network.run(0.2);
        let until = network.uptime + Duration::from_secs(10);
        network.nodes.iter_mut().for_each(|it| it.starved_until = until);
        network.run(10.0);
    }
    let took = network.uptime - began;
    assert!(took.as_secs() <= 120, "they took {took:?}");
}
