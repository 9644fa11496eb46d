//! A vessel with few links, to which a whole fleet's urgent keys come.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Crypto, Hash};
use tidewatch_observed::{CompactDeltas, Content, Interests, Message, Signatures};

use crate::network::{Network, ring};
use crate::{add, delete, insert, remove, seeds, set};

const PLATFORMS: usize = 13;
const VESSEL: usize = PLATFORMS;

fn fleet(seed: u64) -> Network {
    let mut network = Network::new(PLATFORMS + 1, Crypto::simulated(Hash::ZERO), seed);
    Arc::make_mut(&mut network.roster).members[VESSEL].address = None;
    Arc::make_mut(&mut network.roster).epoch += 1;
    network.link([ring(PLATFORMS, &[1, 2, 3, 4, 5, 6]), vec![(0, VESSEL), (1, VESSEL)]].concat());
    let interests =
        Interests { prefixes: Some(Vec::new()), period: Some(Duration::from_secs(1 << 30)) };
    network.nodes[VESSEL].replica.set_interests(interests);
    chatter(&mut network, 45);
    network
}

/// Gives how many updates it made.
fn chatter(network: &mut Network, seconds: usize) -> usize {
    let mut step = |_: &usize| {
        let (node, n) = (network.rng.random_range(0..PLATFORMS), network.rng.random_range(0..40));
        let alarms = format!("p{:03}/alarms", node + 1);
        let update = match network.rng.random_range(0..4) {
            0 => insert(&alarms, &format!("A{n}")),
            1 => remove(&alarms, &format!("A{n}")),
            2 => add("fleet/transfers", 1),
            _ => set("fleet/swell", n),
        };
        network.tick();
        network.try_write(node, &[update]).is_ok()
    };
    (0..seconds * 25).filter(&mut step).count()
}

#[track_caller]
fn assert_level_after(network: &mut Network, seconds: f64) {
    network.run(seconds);
    let [shown, truth] = [VESSEL, 2].map(|it| network.nodes[it].replica.view().scan("", "", 99));
    assert_eq!(shown.len(), PLATFORMS + 2);
    assert_eq!(shown, truth);
}

#[test]
fn an_urgent_update_costs_less_than_a_signature_however_large_its_cell() {
    let mut network = fleet(0);
    let (bytes, before) =
        (network.nodes[VESSEL].urgent_delta_bytes, network.nodes[VESSEL].replica.progress());
    let updates = chatter(&mut network, 60);
    assert_level_after(&mut network, 2.0);
    let (vessel, after) = (&network.nodes[VESSEL], network.nodes[VESSEL].replica.progress());
    let each = (vessel.urgent_delta_bytes - bytes) / updates;
    assert!(each < 64, "{each} bytes");
    assert_eq!((after.runs, after.patches, after.refused_runs), (before.runs, before.patches, 0));
}

#[test]
fn a_feed_that_alters_or_drops_compact_deltas_costs_only_time() {
    let tricks: [fn(&mut Message); 4] = [
        |it| {
            if let Message::CompactDeltas(
                it @ CompactDeltas { signatures: Signatures::Together(_), .. },
            ) = it
            {
                *it.packed.last_chunk_mut::<2>().map(|it| &mut it[0]).unwrap() ^= 2
            }
        },
        |it| {
            if let Message::CompactDeltas(it) = it {
                it.number += 1
            }
        },
        |it| {
            if let Message::CompactDeltas(it) = it {
                it.packed.truncate(it.packed.len() / 2)
            }
        },
        |it| {
            if let Message::CompactDeltas(it) = it {
                it.signatures = Signatures::Each(Vec::new())
            }
        },
    ];
    for trick in tricks {
        let mut network = fleet(0);
        network.run(2.0);
        network.nodes[0].tampers = trick;
        // Every honest count is even, and the first trick would make one odd.
        for step in 0..500 {
            network.try_write(step % PLATFORMS, &[add("fleet/pairs", 2)]).unwrap();
            network.tick();
            if let Some(Content::Counter(count)) = network.read(VESSEL, "fleet/pairs") {
                assert!(count % 2 == 0 && count <= 2 * step as i128);
            }
        }
        network.write(2, &[delete("fleet/pairs")]);
        network.run(3.0);
        network.write(2, &[delete("fleet/pairs")]);
        assert_level_after(&mut network, 30.0);
    }
}

#[test]
fn urgent_keys_stay_live_as_authors_restart_and_feeds_change() {
    for seed in seeds(0..3) {
        let mut network = fleet(seed);
        for _ in 0..6 {
            let node = network.rng.random_range(0..PLATFORMS);
            if network.rng.random() {
                network.restart(node);
            } else {
                let mut links = network.links();
                links.remove(links.len() - 2);
                network.link([links, vec![(node, VESSEL)]].concat());
            }
            chatter(&mut network, 3);
            assert_level_after(&mut network, 5.0);
            chatter(&mut network, 20);
        }
    }
}
