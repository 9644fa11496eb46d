//! A batch that is sent again with its key, after its node has lost the disk that took it.

use tidewatch_observed::{IdempotencyKey, record};

use super::network::{Disk, Network};
use super::rotation::give_a_new_key;
use super::*;

fn send(network: &mut Network, key: &str, updates: &[Update]) {
    let receipt = network.try_write_once(0, updates, Some(IdempotencyKey::new("plant", key)));
    while network.nodes[0].saved < Some(receipt.clone().unwrap()) {
        network.tick();
    }
}

fn adds() -> [Update; 2] {
    [add("p001/n", 5), add("fleet/n", 5)]
}

#[track_caller]
fn all_count(network: &mut Network, sum: i128) {
    network.run(10.0);
    network.settle(all, 60);
    assert_eq!(["p001/n", "fleet/n"].map(|key| network.read(1, key)), [counter(sum), counter(sum)]);
}

/// Gives an old disk and an empty one, each with a fleet that holds the batch "first".
fn lost_disks() -> [(Network, Disk); 2] {
    [true, false].map(|is_old| {
        let mut network = Network::ring(4, &[1, 2]);
        send(&mut network, "earlier", &[add("p001/n", 1), add("fleet/n", 1)]);
        let disk = if is_old { network.nodes[0].disk.clone() } else { Disk::default() };
        send(&mut network, "first", &adds());
        send(&mut network, "older reading", &[set("p001/r", 1)]);
        send(&mut network, "newer reading", &[set("p001/r", 2)]);
        all_count(&mut network, 6);
        (network, disk)
    })
}

#[test]
fn a_repeat_is_known_once_its_node_has_caught_up_and_after_its_next_start() {
    for (mut network, disk) in lost_disks() {
        network.restart_on(0, disk);
        all_count(&mut network, 6);
        for _ in 0..2 {
            send(&mut network, "first", &adds());
            send(&mut network, "older reading", &[set("p001/r", 1)]);
            all_count(&mut network, 6);
            assert_eq!(network.read(1, "p001/r"), register(2));
            network.restart(0);
        }
        send(&mut network, "another", &adds());
        all_count(&mut network, 11);
        assert_eq!(network.nodes[1].replica.view().scan("", "", 99).len(), 3);
    }
}

#[test]
fn a_repeat_that_was_taken_in_a_cut_counts_once_when_the_first_comes_back() {
    for (mut network, disk) in lost_disks() {
        let links = network.links();
        network.cut_off(|index| index == 0);
        network.restart_on(0, disk);
        send(&mut network, "first", &adds());
        network.uptime += record::SEGMENT_AGE_MAX * 2;
        for later in 0..300 {
            send(&mut network, &format!("later {later}"), &adds());
        }
        network.restart(0);
        network.link(links);
        for _ in 0..2 {
            all_count(&mut network, 6 + 300 * 5);
            network.restart(0);
            send(&mut network, "first", &adds());
        }
    }
}

#[test]
fn a_repeat_counts_once_though_only_a_dark_neighbour_held_the_first() {
    for has_new_key in [false, true] {
        let mut network = Network::ring(4, &[1, 2]);
        network.vouches_at_once = true;
        let links = network.links();
        network.cut_off(|index| index == 0 || index == 3);
        send(&mut network, "first", &adds());
        network.run(10.0);
        network.link(links.clone());
        network.cut_off(|index| index == 3);
        if has_new_key {
            give_a_new_key(&mut network);
            (1..4).for_each(|node| network.restart(node));
        }
        network.restart_on(0, Disk::default());
        network.run(120.0);
        send(&mut network, "first", &adds());
        network.run(10.0);
        network.link(links);
        for _ in 0..2 {
            all_count(&mut network, 5);
            network.restart(0);
            send(&mut network, "first", &adds());
        }
    }
}

#[test]
fn a_repeat_that_was_deleted_is_not_taken_off_what_was_added_since() {
    for (mut network, disk) in lost_disks() {
        let links = network.links();
        network.cut_off(|index| index == 0);
        network.restart_on(0, disk);
        send(&mut network, "first", &adds());
        network.write(0, &[delete("p001/n"), delete("fleet/n")]);
        network.write(0, &[add("p001/n", 2), add("fleet/n", 2)]);
        network.link(links);
        all_count(&mut network, 2);
    }
}

#[test]
#[should_panic(expected = "the repeat has replaced a later reading")] // Open: outside-21
fn a_repeat_that_was_taken_in_a_cut_replaces_no_later_reading() {
    for (mut network, disk) in lost_disks() {
        let links = network.links();
        network.cut_off(|index| index == 0);
        network.restart_on(0, disk);
        send(&mut network, "older reading", &[set("p001/r", 1)]);
        network.link(links);
        all_count(&mut network, 6);
        assert_eq!(
            network.read(1, "p001/r"),
            register(2),
            "the repeat has replaced a later reading"
        );
    }
}

/// A new disk has removed, deleted and repeated, in a cut, what the rest hold of the lost one.
fn healed(is_old: bool) -> Network {
    let mut network = Network::ring(6, &[1]);
    network.write(0, &[set("p001/other", 1)]);
    let (disk, links) = (network.nodes[0].disk.clone(), network.links());
    network.write(0, &[insert("p001/alarms", "A"), set("p001/r", 1)]);
    send(&mut network, "first", &adds());
    all_count(&mut network, 5);
    network.cut_off(|index| index == 0);
    network.restart_on(0, if is_old { disk } else { Disk::default() });
    send(&mut network, "first", &adds());
    network.write(0, &[remove("p001/alarms", "A"), delete("p001/r"), set("p001/done", 1)]);
    network.link(links);
    network
}

#[test]
fn no_read_shows_a_new_disks_batch_beside_what_it_removed_or_repeated() {
    for mut network in [true, false].map(healed) {
        for _ in 0..500 {
            network.tick();
            for node in (0..6).filter(|&node| network.read(node, "p001/done").is_some()) {
                let shown = ["p001/alarms", "p001/r", "p001/n"].map(|key| network.read(node, key));
                assert_eq!(shown, [elements(&[]), None, counter(5)], "at node {node}");
            }
        }
        assert!((0..6).all(|node| network.read(node, "p001/done").is_some()));
    }
}

#[test]
fn a_second_branch_is_shown_in_the_end_though_its_author_never_joins_it() {
    let mut network = healed(false);
    network.nodes[0].disk_is_stuck = true;
    network.run(40.0);
    for node in 1..6 {
        assert_eq!(
            ["p001/other", "p001/done"].map(|key| network.read(node, key)),
            [register(1), register(1)]
        );
    }
}

#[test]
fn a_reader_that_starts_with_both_branches_on_its_disk_waits_for_the_join_too() {
    let mut network = healed(true);
    network.nodes[0].disk_is_stuck = true;
    network.run(10.0);
    network.cut_off(|index| index == 1);
    network.restart(1);
    let shown = |network: &Network| ["p001/done", "p001/r"].map(|key| network.read(1, key));
    assert_eq!(shown(&network), [None, register(1)]);
    network.run(40.0);
    assert_eq!(shown(&network)[0], register(1));
}

/// The retired key's last batch has yet to be vouched for.
#[test]
#[should_panic(expected = "a removal shows beside what it removed")] // Open: outside-22
fn a_removal_under_a_new_key_takes_what_the_old_key_had_removed_unseen() {
    let mut network = Network::ring(3, &[1]);
    network.write(0, &[insert("p001/alarms", "A")]);
    network.run(5.0);
    let links = network.links();
    network.cut_off(|index| index == 0);
    network.write(0, &[remove("p001/alarms", "A")]);
    give_a_new_key(&mut network);
    (0..3).for_each(|node| network.restart(node));
    network.link(links);
    network.write(0, &[remove("p001/alarms", "A"), set("p001/done", 1)]);
    network.run(10.0);
    assert_eq!(network.read(1, "p001/done"), register(1));
    assert_eq!(
        network.read(1, "p001/alarms"),
        elements(&[]),
        "a removal shows beside what it removed"
    );
}
