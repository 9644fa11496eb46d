//! The limit on a shared register refuses a flood, and not a member that is merely busier than the rest.

use rand::distr::weighted::WeightedIndex;
use tidewatch_fleet::trial;
use tidewatch_observed::WriteError;

use super::network::{Network, TICK};
use super::*;

/// Whether it was taken.
fn replace(network: &mut Network, node: usize) -> bool {
    match network.try_write(node, &[set("fleet/r", node as i64)]) {
        Err(WriteError::TooOften { .. }) => false,
        taken => taken.map(|_| true).unwrap(),
    }
}

/// So many nodes of a fleet of 480, whose size sets each member's part and how often it pushes.
fn some_of_480(nodes: usize, steps: &[usize]) -> Network {
    let mut network = Network::ring(nodes, steps);
    network.roster = trial::genesis(&[1; 480]).roster().into();
    (0..nodes).for_each(|node| network.restart(node));
    network
}

/// The lab's load on each of its shared registers.
#[test]
fn the_busiest_members_may_use_what_the_others_leave_of_a_registers_rate() {
    let mut network = some_of_480(40, &[1, 7]);
    let plants = WeightedIndex::new((1..=40).map(|rank| f64::from(rank).powf(-0.5))).unwrap();
    for tick in 0..150 * 25 {
        if network.rng.random_bool(6.25 * TICK.as_secs_f64()) {
            let node = network.rng.sample(&plants);
            assert!(replace(&mut network, node), "node {node} is refused in tick {tick}");
        }
        network.tick();
    }
}

/// Each is within what it may borrow, and together they ask for twice the register's rate.
#[test]
fn a_flood_ends_the_borrowing_and_is_held_to_the_registers_rate() {
    let mut network = some_of_480(49, &Vec::from_iter(1..25));
    for _ in 0..90 {
        (0..49).for_each(|node| _ = replace(&mut network, node));
        network.run(1.0);
    }
    let kbit_s = network.nodes[0].pushed_bytes / 90 / 125;
    assert!((20..60).contains(&kbit_s), "{kbit_s} kbit/s");
}
