//! More to say than the links can carry as it was said.

use std::time::Duration;

use rand::Rng;
use tidewatch_mesh::Capacity;

use super::network::{Network, TICK, VESSEL};
use super::*;

/// The most that any other node is behind `author`, who must have just written.
fn staleness(network: &Network, author: usize) -> Duration {
    let key = format!("p{:03}/WROT/s0", author + 1);
    let age = |node: &crate::network::Node| {
        let reading = node.replica.view().get(&key);
        reading.map_or(Duration::MAX, |it| network.now().wall.since(it.time))
    };
    network.nodes.iter().map(age).max().unwrap()
}

fn vessel_among_24_platforms() -> Network {
    let mut network = Network::ring(25, &Vec::from_iter(1..=12));
    network.capacities.insert(0, VESSEL);
    network.restart(0);
    network
}

#[test]
fn a_burst_of_twice_the_link_is_pushed_as_patches_and_stays_fresh() {
    let mut network = Network::ring(10, &[1, 3]);
    for step in 0..150 {
        // 75,000 updates a second, of six bytes each.
        for author in 0..10 {
            network.try_write(author, &noise(author, 1500, 34, step)).unwrap();
        }
        network.run(0.2);
        if step >= 50 {
            let worst = (0..10).map(|author| staleness(&network, author)).max().unwrap();
            assert!(worst.as_secs() < 8, "{worst:?} behind at step {step}");
        }
    }
    assert!(network.settle(all, 10) <= 5);
}

#[test]
fn a_busy_vessel_stays_fresh_everywhere_with_a_short_queue() {
    let mut network = vessel_among_24_platforms();
    for step in 0..300 {
        network.try_write(0, &sweep(0, 60, step << 20)).unwrap();
        network.run(0.1);
        assert!(step < 30 || staleness(&network, 0).as_secs() < 3);
        assert!(network.nodes[0].queued_bytes() < 8000, "a fifth of a second of its uplink");
    }
}

#[test]
fn neighbours_of_a_vessel_that_withhold_only_delay() {
    let mut network = vessel_among_24_platforms();
    (1..=8).for_each(|liar| network.nodes[liar].withholds = true);
    for step in 0..1200 {
        network.try_write(0, &sweep(0, 60, step << 20)).unwrap();
        network.run(0.1);
        let behind = staleness(&network, 0);
        assert!(step < 100 || behind.as_secs() < 25, "{behind:?} at step {step}");
    }
}

/// Nothing comes after the relay but through it, and it answers only when it is asked.
#[test]
fn a_withholder_that_there_is_no_way_round_only_delays() {
    let mut network = Network::ring(6, &[]);
    network.link((0..5).map(|node| (node, node + 1)).collect());
    network.nodes[1].withholds = true;
    for step in 0..60 {
        network.write(0, &sweep(0, 10, step));
        network.run(1.0);
        let behind = staleness(&network, 0);
        assert!(step < 25 || behind.as_secs() < 25, "{behind:?} at step {step}");
    }
    network.settle(all, 25);
}

/// Every author writes every key five times a second. Gives the worst age at node 0 and at the rest
/// (of what node 0 did not write or relay), and the bytes a second that were made for all links.
fn under_load(network: &mut Network, seconds: i64) -> ([Duration; 2], u64) {
    let sent = |network: &Network| -> u64 {
        network.nodes.iter().map(|node| node.replica.progress().sent_bytes).sum()
    };
    let (before, members, mut worst) = (sent(network), network.nodes.len(), [Duration::ZERO; 2]);
    for step in 0..seconds * 5 {
        for author in 0..members {
            let seed = network.uptime.as_millis() as i64;
            network.try_write(author, &noise(author, 50, 20, seed)).unwrap();
        }
        network.run(0.2);
        for (node, author) in (0..members).flat_map(|node| (1..members).map(move |it| (node, it))) {
            let key = format!("p{:03}/WROT/s0", author + 1);
            if step >= seconds * 5 / 2 && node < 2 {
                let reading = network.nodes[node].replica.view().get(&key).unwrap();
                worst[node] = worst[node].max(network.now().wall.since(reading.time));
            }
        }
    }
    (worst, (sent(network) - before) / seconds as u64)
}

#[test]
fn a_link_that_fades_costs_only_its_own_node_and_only_while_it_lasts() {
    let mut network = Network::ring(13, &Vec::from_iter(1..=6));
    let ([_, calm], _) = under_load(&mut network, 10);
    network.capacities.insert(0, Capacity { up_bits_s: 16_000, down_bits_s: 16_000 });
    let ([faded, others], _) = under_load(&mut network, 60);
    assert!(faded > calm * 3 && faded.as_secs() < 30, "{faded:?} against {calm:?}");
    assert!(others <= calm + TICK * 5, "{others:?} against {calm:?}");
    network.capacities.clear();
    let ([recovered, _], _) = under_load(&mut network, 6);
    assert!(recovered <= calm + TICK * 5, "{recovered:?} against {calm:?}");
}

#[test]
fn less_is_offered_whenever_capacity_falls() {
    let mut network = Network::ring(16, &[1, 4]);
    let mut offered_before = u64::MAX;
    for bits_s in [2_000_000, 150_000, 80_000, 40_000, 20_000] {
        let capacity = Capacity { up_bits_s: bits_s, down_bits_s: bits_s };
        network.capacities = (0..16).map(|node| (node, capacity)).collect();
        let ([worst, _], offered) = under_load(&mut network, 60);
        assert!(offered < offered_before.min(16 * bits_s / 8), "{offered} B/s on {bits_s} bit/s");
        assert!(worst.as_secs() < 45, "some author starves: {worst:?} on {bits_s} bit/s");
        offered_before = offered;
    }
}

#[test]
fn a_vessel_gets_its_state_out_in_one_brief_link() {
    for keys in [3000, 20_000] {
        let mut network = vessel_among_24_platforms();
        let links = network.links();
        network.cut_off(|node| node == 0);
        noise(0, keys, 34, 0).chunks(10_000).for_each(|batch| network.write(0, batch));
        network.run(5.0);
        network.link(links);
        network.run(15.0);
        network.cut_off(|node| node == 0);
        network.settle(all, 120);
    }
}

#[test]
fn a_neighbour_on_a_thin_link_still_gets_a_large_state_that_only_its_author_has() {
    let mut network = Network::ring(3, &[]);
    for vessel in [0, 1] {
        network.capacities.insert(vessel, VESSEL);
        network.restart(vessel);
    }
    network.write(0, &noise(0, 10_000, 34, 0));
    network.run(5.0);
    network.link(vec![(0, 1), (0, 2)]);
    network.settle(all, 300);
}

#[test]
fn a_cut_costs_the_keys_that_changed_and_not_their_pages() {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &sweep(0, 6400, 0));
    network.settle(all, 10);
    network.link(Vec::new());
    let scattered = |value| sweep(0, 6400, value).into_iter().step_by(32).collect::<Vec<_>>();
    (0..300).for_each(|value| network.write(0, &scattered(value)));
    network.run(1.0);
    let before = network.nodes[1].replica.progress().received_bytes;
    network.link(vec![(0, 1)]);
    network.settle(all, 10);
    let bytes = network.nodes[1].replica.progress().received_bytes - before;
    assert!(bytes < 200 * 10, "{bytes} B for 200 keys");
}

/// Node 1 is on a vessel's uplink, and is the only neighbour of each of the rest.
fn star() -> Network {
    let mut network = Network::ring(13, &[]);
    network.capacities.insert(1, VESSEL);
    network.restart(1);
    network.link([0].into_iter().chain(2..13).map(|end| (end, 1)).collect());
    network
}

#[test]
fn a_relay_that_falls_behind_sends_patches_in_the_place_of_its_backlog() {
    let mut network = star();
    for step in 0..400 {
        network.try_write(0, &noise(0, 200, 27, step)).unwrap();
        network.run(0.1);
        let behind = staleness(&network, 0);
        assert!(step < 100 || behind.as_secs() < 4, "{behind:?} at step {step}");
    }
}

#[test]
fn a_node_whose_uplink_decisions_fill_still_gets_its_own_updates_out() {
    let mut network = star();
    network.nodes[1].is_swamped = true;
    for step in 0..300 {
        network.try_write(1, &noise(1, 1, 27, step)).unwrap();
        network.run(0.2);
        let behind = staleness(&network, 1);
        assert!(step < 50 || behind.as_secs() < 4, "{behind:?} at step {step}");
    }
}

#[test]
fn a_node_that_is_far_behind_is_not_pushed_what_it_cannot_use() {
    const MEMBERS: usize = 60;
    let mut network = Network::ring(MEMBERS, &[1, 7]);
    let links = network.links();
    network.cut_off(|node| node == 0);
    (1..MEMBERS).for_each(|index| network.write(index, &noise(index, 4000, 48, 0)));
    network.settle(|node| node != 0, 120);
    network.run(30.0);
    network.link(links);
    let pushed = |network: &Network| [0, 30].map(|node| network.nodes[node].pushed_bytes);
    let mut before = [0; 2];
    for step in 0..12 {
        before = if step == 4 { pushed(&network) } else { before };
        for index in 1..MEMBERS {
            network.try_write(index, &noise(index, 20, 48, step + 1)).unwrap();
        }
        network.run(1.0);
    }
    let [returned, stayed] = [0, 1].map(|at| pushed(&network)[at] - before[at]);
    assert!(returned * 3 < stayed * 2, "{returned} B against {stayed}");
    network.settle(all, 120);
}

/// If askers gave up on the requests at the back of the holder's queue, it would spend its
/// whole link on answering them.
#[test]
fn a_large_state_that_only_a_vessel_holds_reaches_all_who_ask_at_once() {
    let mut network = Network::ring(30, &[]);
    network.capacities.insert(1, VESSEL);
    network.restart(1);
    network.link(vec![(0, 1)]);
    for part in 0..8 {
        let keys = (0..6000).map(|key| format!("p001/{part}/{key}"));
        let updates: Vec<_> = keys.map(|key| set(&key, network.rng.random())).collect();
        network.write(0, &updates);
    }
    network.settle(|node| node < 2, 120);
    network.link((2..30).map(|asker| (1, asker)).chain((3..30).map(|it| (2, it))).collect());
    // It takes 250 s, and took 700 while those who had been refused counted as being served.
    network.settle(|node| node > 0, 400);
}
