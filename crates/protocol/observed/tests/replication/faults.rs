//! Honest nodes on bad links and bad disks.

use std::collections::BTreeMap;

use rand::Rng;
use tidewatch_fleet::{Crypto, Hash};
use tidewatch_mesh::Capacity;

use super::network::{Disk, Network, VESSEL, ring};
use super::*;

#[test]
fn updates_outlive_an_author_that_reached_one_peer() {
    let mut network = Network::ring(12, &[1, 3]);
    let others: Vec<_> = network.links().into_iter().filter(|&(a, b)| a != 0 && b != 0).collect();
    network.link(vec![(0, 1)]);
    network.write(0, &[set("p001/last", 7), add("fleet/n", 3)]);
    network.run(3.0);
    network.restart(1);
    network.link(others);
    network.settle(|node| node != 0, 30);
    assert_eq!(
        [network.read(6, "p001/last"), network.read(6, "fleet/n")],
        [register(7), counter(3)]
    );
}

#[test]
fn an_empty_disk_has_its_own_updates_back_before_it_counts_as_caught_up() {
    let mut network = Network::ring(5, &[1, 2]);
    network.write(0, &sweep(0, 5000, 1));
    network.settle(all, 10);
    network.restart_on(0, Disk::default());
    while !network.nodes[0].replica.progress().has_caught_up {
        network.tick();
        assert!(network.uptime.as_secs() < 30);
    }
    assert_eq!(network.read(0, "p001/WROT/s4999"), register(5000));
}

#[test]
fn an_old_disk_writes_offline_and_nothing_is_lost_or_counted_twice() {
    let mut network = Network::ring(4, &[1]);
    let links = network.links();
    network.write(0, &[add("p001/n", 1), insert("p001/s", "a"), insert("p001/s", "b")]);
    network.write(0, &[set("p001/r", 1), set("p001/q", 1)]);
    let backup = network.nodes[0].disk.clone();
    network.write(0, &[add("p001/n", 10), remove("p001/s", "a"), set("p001/r", 2)]);
    network.write(0, &[set("p001/q", 2), set("p001/later", 2)]);
    network.settle(all, 5);

    network.cut_off(|node| node == 0);
    network.restart_on(0, backup);
    network.write(0, &[add("p001/n", 100), remove("p001/s", "b"), insert("p001/s", "c")]);
    network.write(0, &[set("p001/q", 3), set("p001/other", 3)]);
    network.link(links);
    let keys = ["n", "s", "r", "q", "later", "other"].map(|key| format!("p001/{key}"));
    let expected =
        |sum| [counter(sum), elements(&["c"]), register(2), register(3), register(2), register(3)];

    // Readers join the two branches, and then the author's next write does.
    network.settle(all, 15);
    assert_eq!(keys.clone().map(|key| network.read(2, &key)), expected(111));
    network.write(0, &[add("p001/n", 1000)]);
    network.restart(0);
    network.settle(all, 15);
    assert_eq!(keys.map(|key| network.read(2, &key)), expected(1111));
    assert_eq!(network.nodes[2].replica.view().cells(), 6);
    assert!(network.nodes.iter().all(|node| node.proofs.is_empty()));
}

#[test]
fn catching_up_costs_the_state_and_not_the_absence() {
    let cost = |sweeps| {
        let mut network = Network::ring(4, &[1]);
        let links = network.links();
        network.write(0, &sweep(0, 300, 0));
        network.settle(all, 5);
        network.cut_off(|node| node == 3);
        (0..sweeps).for_each(|value| network.write(0, &sweep(0, 300, value)));
        network.settle(|node| node != 3, 30);
        let before = network.nodes[3].replica.progress().received_bytes;
        network.link(links);
        network.settle(all, 10);
        network.nodes[3].replica.progress().received_bytes - before
    };
    let (short, long) = (cost(30), cost(3000));
    assert!(long < short * 5 / 4 && long < 8000, "{short} B, and then {long} B");
}

#[test]
fn catch_up_from_many_neighbours_stays_within_the_downlink() {
    let mut network = Network::ring(13, &[]);
    (1..13).for_each(|index| network.write(index, &noise(index, 8000, 34, 0)));
    network.link((1..13).map(|index| (0, index)).collect());
    while network.nodes[0].replica.view().cells() < 12 * 8000 {
        network.run(1.0);
        assert!(network.uptime.as_secs() < 30);
    }
    let busiest = network.nodes[0].arrived.values().max().unwrap() * 8;
    assert!((800_000..1_500_000).contains(&busiest), "{busiest} bit/s");
}

#[test]
fn a_node_that_is_behind_knows_about_how_long_it_will_be() {
    let mut network = Network::ring(100, &[1, 10]);
    let thin = tidewatch_mesh::Capacity { up_bits_s: 64_000, down_bits_s: 128_000 };
    network.capacities.insert(0, thin);
    network.restart(0);
    let links = network.links();
    network.cut_off(|node| node == 0);
    (1..100).for_each(|index| network.write(index, &noise(index, 200, 48, 0)));
    network.settle(|node| node != 0, 30);
    network.link(links);
    network.run(20.0);
    let foretold = network.nodes[0].replica.progress().time_to_fetch.as_secs() as u32;
    let took = network.settle(all, 120);
    assert!((took / 2..took * 2).contains(&foretold), "{foretold} s for {took} s");
}

#[test]
fn a_link_that_probes_alone_could_fill_still_fetches() {
    let mut network = Network::ring(100, &[1, 10]);
    let thin = tidewatch_mesh::Capacity { up_bits_s: 16_000, down_bits_s: 16_000 };
    network.capacities.insert(0, thin);
    network.restart(0);
    let links = network.links();
    network.cut_off(|node| node == 0);
    (1..100).for_each(|index| network.write(index, &sweep(index, 5, 0)));
    network.settle(|node| node != 0, 30);
    network.link(links);
    network.settle(all, 300);
}

#[test]
fn links_too_brief_for_everything_come_round_to_every_author() {
    const MEMBERS: usize = 100;
    let mut network = Network::ring(MEMBERS, &[1, 10]);
    let thin = tidewatch_mesh::Capacity { up_bits_s: 64_000, down_bits_s: 64_000 };
    network.capacities.insert(0, thin);
    network.restart(0);
    let links = network.links();
    let held = |network: &Network| network.nodes[0].replica.view().cells() / 60;
    for turn in 1..=5 {
        network.cut_off(|node| node == 0);
        for index in 1..MEMBERS {
            network.try_write(index, &noise(index, 60, 48, turn)).unwrap();
        }
        network.run(8.0);
        network.link(links.clone());
        network.run(8.0);
        assert!(turn > 1 || held(&network) < MEMBERS / 2, "one link should not be enough");
    }
    assert_eq!(held(&network), MEMBERS - 1);
}

#[test]
fn a_large_author_arrives_over_many_short_links() {
    let mut network = Network::ring(3, &[]);
    let all_keys = noise(0, 40_000, 34, 0);
    all_keys.chunks(10_000).for_each(|batch| network.write(0, batch));
    let mut links = 0;
    while network.read(1, "p001/WROT/s39999").is_none() {
        network.link(vec![(0, 1)]);
        network.run(3.0);
        network.link(Vec::new());
        network.write(0, &[set("p001/WROT/s0", links)]);
        links += 1;
        assert!(links < 12);
    }
    assert!(links > 2, "the state should not fit one link, or this shows nothing");
}

#[test]
fn start_up_reads_only_the_last_segment() {
    let mut network = Network::ring(1, &[]);
    (0..600).for_each(|value| network.write(0, &sweep(0, 5000, value << 30)));
    network.restart(0);
    let disk = &network.nodes[0].disk;
    assert!(disk.history.len() >= 3 && disk.log.concat().len() < 9 << 20);
    assert_eq!(network.read(0, "p001/WROT/s1"), register((599 << 30) + 1));
}

#[test]
fn a_damaged_log_is_mended_from_peers() {
    let mut network = Network::ring(3, &[1]);
    for round in 0..6 {
        network.write(round % 2, &[add("fleet/n", 1)]);
        network.run(2.0);
    }
    let whole = network.nodes[0].disk.clone();
    for lost in 0..whole.log.len() {
        let mut disk = whole.clone();
        disk.log.remove(lost);
        network.restart_on(0, disk);
        network.settle(all, 10);
        assert_eq!(network.read(0, "fleet/n"), counter(6));
    }
}

#[test]
fn through_cuts_and_crashes_every_saved_update_counts_once() {
    const NODES: usize = 8;
    for seed in 0..20 {
        let mut network = Network::new(NODES, Crypto::simulated(Hash::ZERO), seed);
        let (mut saved, mut backups) = ([0; NODES], BTreeMap::new());
        for step in 1..=150 {
            let node = network.rng.random_range(0..NODES);
            match network.rng.random_range(0..20) {
                0 => network.link(ring(NODES, &[1, 3])),
                1 => network.cut_off(|other| other <= node),
                2 => {
                    network.try_write(node, &[add("fleet/never", 1)]).unwrap();
                    network.restart(node);
                }
                3 => drop(backups.insert(node, network.nodes[node].disk.clone())),
                4 => {
                    // A disk may be lost only once what is on it has reached somebody.
                    network.link(ring(NODES, &[1, 3]));
                    network.settle(all, 60);
                    network.run(1.5);
                    network.cut_off(|other| other == node);
                    network.restart_on(node, backups.remove(&node).unwrap_or_default());
                }
                _ => {}
            }
            let own = |key| format!("p{:03}/{key}", node + 1);
            network.write(node, &[add("fleet/n", 1), set(&own("r"), step), set(&own("x"), 0)]);
            saved[node] = step;
            network.run(0.1);
        }
        network.link(ring(NODES, &[1, 3]));
        network.settle(all, 60);
        assert_eq!(network.read(0, "fleet/n"), counter(150), "seed {seed}");
        // What was received is flushed within a second, and from then on survives a crash too.
        network.run(1.1);
        for (node, saved) in saved.into_iter().enumerate() {
            network.restart(node);
            assert_eq!(network.read(node, "fleet/n"), counter(150), "seed {seed}");
            let last = network.read(node, &format!("p{:03}/r", node + 1));
            assert_eq!(last, register(saved), "seed {seed}");
            assert!(network.nodes[node].proofs.is_empty(), "seed {seed}");
        }
        // A node tells only of what it has flushed, so each must hear from the author itself.
        network.link(ring(NODES, &[1, 2, 3, 4]));
        for (author, total) in (0..NODES).zip(151..) {
            crash_receivers_before_their_flush(&mut network, author, total);
        }
    }
}

/// The author's next add brings `fleet/n` to `total`. All others show it, and crash with it
/// unflushed, while the author crashes too. They must have lost that and no more, and get it again.
fn crash_receivers_before_their_flush(network: &mut Network, author: usize, total: i128) {
    let nodes = 0..network.nodes.len();
    network.run(1.1);
    nodes.clone().for_each(|node| network.nodes[node].disk_is_stuck = node != author);
    network.write(author, &[add("fleet/n", 1)]);
    network.settle(all, 60);
    for node in nodes.clone() {
        assert_eq!(network.read(node, "fleet/n"), counter(total));
        network.restart(node);
        assert_eq!(network.read(node, "fleet/n"), counter(total - i128::from(node != author)));
    }
    network.settle(all, 60);
    assert!(nodes.clone().all(|node| network.read(node, "fleet/n") == counter(total)));
    assert!(network.nodes.iter().all(|node| node.proofs.is_empty()));
}

#[test]
fn a_neighbour_that_never_answers_holds_up_no_author_that_another_has() {
    const AUTHORS: usize = 40;
    let mut network = Network::ring(AUTHORS + 3, &[]);
    let (late, mute, sound) = (AUTHORS, AUTHORS + 1, AUTHORS + 2);
    network.link((0..AUTHORS).flat_map(|author| [(author, mute), (author, sound)]).collect());
    (0..AUTHORS).for_each(|author| network.write(author, &sweep(author, 3, 0)));
    network.settle(|node| node == mute || node == sound, 10);
    network.run(2.0);
    network.nodes[mute].withholds = true;
    network.link(vec![(late, mute)]);
    while network.nodes[late].replica.progress().authors_behind == 0 {
        network.tick();
    }
    network.nodes[mute].is_mute = true;
    network.run(30.0);
    network.link(vec![(late, mute), (late, sound)]);
    network.settle(|node| node == late || node == sound, 20);
}

#[test]
fn a_vessel_too_busy_to_push_to_every_neighbour_stays_fresh_everywhere() {
    let mut network = Network::ring(25, &Vec::from_iter(1..=12));
    network.capacities.insert(0, crate::network::VESSEL);
    network.restart(0);
    for step in 0..600 {
        network.try_write(0, &sweep(0, 60, step << 20)).unwrap();
        network.run(0.1);
    }
    for node in 1..25 {
        let reading = network.nodes[node].replica.view().get("p001/WROT/s0").unwrap();
        let age = network.now().wall.since(reading.time);
        assert!(age.as_secs() < 15, "node {node} is {age:?} behind");
    }
}

/// It must gain more in a round trip than the author writes, or it never gets back to the pushes.
#[test]
fn a_node_that_missed_a_few_runs_of_a_busy_author_overtakes_it() {
    let mut network = Network::ring(3, &[1]);
    let links = network.links();
    let fresh_keys =
        |step: i64| (0..600).map(move |key| set(&format!("p001/{step}/{key}"), i64::MAX - key));
    for step in 0..120 {
        match step {
            80 => network.cut_off(|node| node == 2),
            90 => network.link(links.clone()),
            _ => {}
        }
        network.write(0, &Vec::from_iter(fresh_keys(step)));
        network.run(0.4);
    }
    let behind = (0..120).filter(|step| network.read(2, &format!("p001/{step}/0")).is_none());
    assert!(behind.clone().count() <= 2, "it lacks {:?}", Vec::from_iter(behind));
}

/// The only runs that fit a reply are those that the other branch has taken in.
#[test]
fn a_large_lost_branch_reaches_a_node_that_holds_its_beginning_in_another() {
    let mut network = Network::ring(3, &[]);
    let write = |network: &mut Network, batch: u32| {
        let mut noise =
            || Value::Text((0..100).map(|_| network.rng.random_range('a'..='z')).collect());
        let update =
            |key| Update { key: format!("p001/{batch}/{key}"), action: Action::Set(noise()) };
        let updates: Vec<_> = (0..400).map(update).collect();
        network.write(0, &updates);
        network.run(10.0);
    };
    network.link(vec![(0, 1)]);
    write(&mut network, 1);
    let old = network.nodes[0].disk.clone();
    (2..=3).for_each(|batch| write(&mut network, batch));
    network.link(vec![(0, 2)]);
    network.restart_on(0, old);
    network.write(0, &[set("p001/r", 1)]);
    network.settle(|node| node != 1, 20);

    network.link(vec![(1, 2)]);
    network.settle(|node| node != 0, 30);
    assert!(network.read(2, "p001/3/399").is_some() && network.read(1, "p001/r").is_some());
}

/// Three of four lose their disks. The fourth is a vessel, and gives what it has as fast as it can.
#[test]
fn a_fast_link_does_not_shorten_the_wait_for_an_honest_witness_on_a_slow_one() {
    let mut network = Network::ring(4, &[1, 2]);
    let readings = |batch: u64| {
        let text = |at| Value::Text(Hash::of("test", &(batch, at)).to_string());
        let update =
            |at| Update { key: format!("p001/{batch}/{at}"), action: Action::Set(text(at)) };
        Vec::from_iter((0..2000).map(update))
    };
    for batch in 0..5 {
        network.write(0, &readings(batch));
        network.run(5.0);
    }
    network.settle(all, 90);
    let fibre = Capacity { up_bits_s: 100_000_000, down_bits_s: 100_000_000 };
    network.capacities.extend([(0, fibre), (1, fibre), (2, fibre), (3, VESSEL)]);
    (0..3).for_each(|node| network.restart_on(node, Disk::default()));
    let (began, mut behind) = (network.uptime, vec![0, 1, 2]);
    while !behind.is_empty() {
        network.tick();
        let waited = network.uptime - began;
        for node in behind.extract_if(.., |it| network.nodes[*it].replica.progress().has_caught_up)
        {
            assert!(network.read(node, "p001/4/1999").is_some(), "at {node} after {waited:?}");
        }
        assert!(waited.as_secs() < 300);
    }
}

/// Four of them have only each other for a minute. Or they have a way to the rest all along, but
/// only by a neighbour that is slow to answer.
#[test]
fn nodes_that_lost_their_disks_together_do_not_vouch_for_each_other() {
    for is_cut_off in [true, false] {
        let mut network = Network::ring(9, &[1, 2, 3, 4]);
        network.write(0, &sweep(0, 3000, 1));
        network.run(20.0);
        let lost = vec![(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)];
        let with_the_rest = [&lost[..], &[(3, 4), (4, 5), (5, 6), (6, 7), (7, 8)]].concat();
        network.link(if is_cut_off { lost } else { with_the_rest.clone() });
        for node in 0..4 {
            network.restart_on(node, Disk::default());
            network.nodes[node].is_isolated = is_cut_off;
        }
        network.nodes[4].is_mute = true;
        let has_caught_up =
            |network: &Network, node: usize| network.nodes[node].replica.progress().has_caught_up;
        network.run(if is_cut_off { 60.0 } else { 20.0 });
        assert!((0..4).all(|node| !has_caught_up(&network, node)), "cut off: {is_cut_off}");

        network.link(with_the_rest);
        network.restart(4);
        (0..4).for_each(|node| network.nodes[node].is_isolated = false);
        let began = network.uptime;
        while !(0..4).all(|node| has_caught_up(&network, node)) {
            network.tick();
            for node in (0..4).filter(|&node| has_caught_up(&network, node)) {
                assert_eq!(network.read(node, "p001/WROT/s2999"), register(3000), "at {node}");
            }
            assert!((network.uptime - began).as_secs() < 30);
        }
    }
}

/// Member 0's disk fails, or only hangs.
fn spoil_the_disk(network: &mut Network, fails: bool) {
    network.nodes[0].disk_is_stuck = true;
    if fails {
        network.nodes[0].replica.flush_failed("no space left on device".into());
    }
}

fn held_up(network: &Network) -> [bool; 4] {
    ["p001/r", "p002/r", "fleet/r", ""]
        .map(|it| network.nodes[0].replica.is_held_up(network.uptime, it))
}

#[test]
fn a_node_whose_disk_has_stopped_its_intake_answers_only_for_its_own_keys() {
    for fails in [true, false] {
        let mut network = Network::ring(2, &[1]);
        network.write(0, &[set("p001/r", 1)]);
        spoil_the_disk(&mut network, fails);
        network.write(1, &[set("p002/r", 0)]);
        network.run(10.0);
        assert_eq!(held_up(&network), [false; 4]);
        for turn in 0..100 {
            let action = Action::Set(Value::Text(format!("{turn:04000}")));
            let large = |it| Update { key: format!("p002/{turn}/{it}"), action: action.clone() };
            network.write(1, &Vec::from_iter((0..12).map(large)));
            network.run(1.0);
        }
        network.write(1, &[set("p002/r", 1)]);
        network.run(10.0);
        assert_eq!(
            (network.read(0, "p002/r"), held_up(&network)),
            (register(0), [false, true, true, true])
        );
    }
}

#[test]
fn a_node_whose_disk_keeps_it_from_joining_its_lost_branch_answers_only_for_others_keys() {
    for fails in [true, false] {
        let mut network = Network::ring(3, &[1]);
        network.write(0, &[insert("p001/alarms", "GAS")]);
        network.settle(all, 5);
        let links = network.links();
        network.cut_off(|node| node == 0);
        network.restart_on(0, Disk::default());
        network.write(0, &[remove("p001/alarms", "GAS")]);
        spoil_the_disk(&mut network, fails);
        network.run(10.0);
        assert_eq!(held_up(&network), [false; 4]);
        network.link(links);
        network.run(45.0);
        assert_eq!(held_up(&network), [true, false, true, true]);
    }
}
