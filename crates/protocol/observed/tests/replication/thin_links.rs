//! A vessel on a thin link, among as many authors as the whole fleet has, and among a few with as many keys in all.

use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash};
use tidewatch_mesh::Capacity;
use tidewatch_observed::Message;
use tidewatch_workload::{Change, Instruments, Mix, Zipf};

use super::network::{Network, TICK};
use super::*;

const RELAYS: usize = 4;

/// Only the relays and the vessel take in what others write, which keeps the test cheap.
fn fleet(seed: u64, (authors, vessel): (usize, usize), down_bits_s: u64) -> Network {
    let mut network = Network::new(vessel + 1, Crypto::simulated(Hash::ZERO), seed);
    let wide = Capacity { up_bits_s: 100_000_000, down_bits_s: 100_000_000 };
    network.capacities.extend((0..RELAYS).map(|relay| (relay, wide)));
    network.capacities.insert(vessel, Capacity { up_bits_s: 64_000, down_bits_s });
    let relays = (0..RELAYS).flat_map(|a| (0..a).chain([vessel]).map(move |b| (a, b)));
    network.link(relays.chain((RELAYS..RELAYS + authors).map(|it| (it, it % RELAYS))).collect());
    for node in &mut network.nodes[RELAYS..vessel] {
        node.paths.feeds.fill(None);
        node.tampers = |message| {
            if matches!(message, Message::Request(_)) {
                *message = Message::Skipped(Vec::new());
            }
        };
    }
    network
}

/// The lab's 5,000 updates a second.
fn load(network: &mut Network, (authors, vessel): (usize, usize), seconds: u64) {
    let (mut instruments, ranks) = (Instruments::new(authors), &mut Zipf::new(authors));
    for _ in 0..seconds * 1000 / TICK.as_millis() as u64 {
        for _ in 0..5 {
            let (rng, mix) = (&mut network.rng, Mix::READINGS);
            let author = RELAYS + ranks.draw(mix.skew, rng);
            let name = &network.roster.members[author].name;
            let updates = Vec::from_iter((0..40).map(|_| {
                match instruments.draw(author, name, "fleet", mix, rng) {
                    (key, Change::Count(amount)) => add(&key, amount),
                    (key, Change::Raise(alarm)) => insert(&key, &alarm.to_string()),
                    (key, Change::Clear(alarm)) => remove(&key, &alarm.to_string()),
                    (key, _) => set(&key, rng.random_range(0..400_000)),
                }
            }));
            network.try_write(author, &updates).unwrap();
        }
        network.tick();
    }
    network.run(10.0);
    network.nodes[RELAYS..vessel].iter_mut().for_each(|it| it.starved_until = Duration::MAX);
}

#[test]
fn a_vessel_on_128_kbit_lacks_no_author_two_minutes_after_the_fleet_has_agreed() {
    for seed in seeds(0..1) {
        let mut network = fleet(seed, (420, 479), 128_000);
        load(&mut network, (420, 479), 240);
        assert!(network.nodes[479].replica.progress().authors_periodic > 400);
        network.settle(|it| it == 0 || it == 479, 120);
    }
}

/// Each author's changes are then too long to push.
#[test]
fn a_vessel_on_128_kbit_lacks_no_author_after_three_minutes_among_authors_with_thousands_of_keys() {
    for seed in seeds(0..1) {
        let mut network = fleet(seed, (43, 47), 128_000);
        load(&mut network, (43, 47), 240);
        network.settle(|it| it == 0 || it == 47, 180);
    }
}
