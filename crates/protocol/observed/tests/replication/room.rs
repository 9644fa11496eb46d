//! Deleting keys, and what a node can still do when it has no room.

use std::ops::Range;

use tidewatch_observed::state::usage::QUOTA;
use tidewatch_observed::{BATCH_UPDATES_MAX, WriteError};

use super::network::{Disk, Network};
use super::*;

fn each(network: &mut Network, keys: Range<usize>, update: impl Fn(&str) -> Update) {
    let updates: Vec<_> = keys.map(|key| update(&format!("p001/{key}"))).collect();
    updates.chunks(BATCH_UPDATES_MAX).for_each(|batch| network.write(0, batch));
}

fn is_full(network: &mut Network) -> bool {
    matches!(network.try_write(0, &[set("p001/one more", 1)]), Err(WriteError::Full(_)))
}

#[test]
fn a_deleted_key_stays_deleted_on_an_old_disk_and_may_take_another_type() {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[set("p001/r", 1), add("p001/n", 5), insert("p001/s", "x")]);
    let old = network.nodes[0].disk.clone();
    network.write(0, &["p001/r", "p001/n", "p001/s"].map(delete));
    network.write(0, &[add("p001/r", 2), add("p001/n", 1)]);
    network.settle(all, 5);
    network.restart_on(0, old);
    for _ in 0..2 {
        network.write(0, &[set("p001/other", 1)]);
        network.settle(all, 10);
        let read = ["p001/r", "p001/n", "p001/s"].map(|key| network.read(1, key));
        assert_eq!(read, [counter(2), counter(1), None]);
    }
}

#[test]
fn keys_that_come_and_go_never_fill_a_node_and_its_neighbour_follows() {
    let mut network = Network::ring(2, &[]);
    network.write(0, &[set("p001/kept", 1), set("p001/gone", 1)]);
    network.link(vec![(0, 1)]);
    network.settle(all, 10);
    network.link(Vec::new());
    network.write(0, &[delete("p001/gone")]);
    for first in (0..QUOTA.keys * 5 / 4).step_by(BATCH_UPDATES_MAX) {
        each(&mut network, first..first + BATCH_UPDATES_MAX, |key| set(key, 1));
        each(&mut network, first..first + BATCH_UPDATES_MAX, delete);
    }
    network.restart(0);
    network.link(vec![(0, 1)]);
    network.settle(all, 30);
    let keys = network.nodes[1].replica.view().scan("", "", 9).into_iter().map(|it| it.key);
    assert_eq!(keys.collect::<Vec<_>>(), ["p001/kept"]);
}

#[test]
fn a_full_node_can_clear_an_alarm_under_a_key_that_it_never_had() {
    let mut network = Network::ring(2, &[1]);
    network.write(1, &[insert("fleet/alarms", "A1")]);
    network.settle(all, 5);
    network.link(Vec::new());
    each(&mut network, 0..QUOTA.keys, |key| set(key, 1));
    assert!(is_full(&mut network));
    assert!(network.try_write(0, &[remove("p001/no such set", "x")]).is_err());
    network.write(0, &[remove("fleet/alarms", "A1")]);
    assert_eq!(network.read(0, "fleet/alarms"), elements(&[]));
}

/// Its branches are together too large to join, so the element is not in the one that it writes.
#[test]
fn a_full_node_removes_and_deletes_what_it_wrote_on_a_disk_that_it_lost() {
    let mut network = Network::ring(2, &[1]);
    network.write(0, &[insert("p001/alarms", "A1"), insert("p001/alarms", "A2"), add("p001/n", 1)]);
    network.settle(all, 5);
    network.link(Vec::new());
    network.restart_on(0, Disk::default());
    each(&mut network, 0..QUOTA.keys, |key| set(key, 1));
    network.link(vec![(0, 1)]);
    while network.read(0, "p001/n").is_none() {
        network.tick();
    }
    network.link(Vec::new());
    let read = |network: &Network| ["p001/alarms", "p001/n"].map(|key| network.read(0, key));

    network.write(0, &[remove("p001/alarms", "A1"), delete("p001/n")]);
    assert_eq!(read(&network), [elements(&["A2"]), None]);
    each(&mut network, 0..10, delete);
    assert!(!is_full(&mut network));
    network.run(0.1);
    assert_eq!(read(&network), [elements(&["A2"]), None]);
    assert_eq!(network.nodes[0].replica.view().roots().count(), 1);
}

#[test]
fn the_room_of_keys_that_another_member_has_deleted_can_be_used_at_once() {
    let mut network = Network::ring(2, &[1]);
    let text = Action::Set(Value::Text("x".repeat(4000)));
    for lot in 0..3 {
        let keys = Vec::from_iter((0..QUOTA.bytes / 4100).map(|key| format!("fleet/{lot}/{key}")));
        for (node, action) in [(0, &text), (1, &Action::Delete)] {
            let update = |key: &String| Update { key: key.clone(), action: action.clone() };
            for batch in keys.chunks(200) {
                network.write(node, &Vec::from_iter(batch.iter().map(update)));
            }
            network.settle(all, 300);
        }
    }
}

#[test]
fn a_node_shows_deleted_keys_and_says_that_it_is_full_until_the_deletions_have_come() {
    let mut network = Network::ring(2, &[1]);
    let keys = Vec::from_iter((0..QUOTA.bytes / 4100).map(|key| format!("fleet/{key}")));
    let fill =
        |key: &str| Update { key: key.into(), action: Action::Set(Value::Text("x".repeat(4000))) };
    for batch in keys.chunks(200) {
        network.write(0, &Vec::from_iter(batch.iter().map(|it| fill(it))));
    }
    network.settle(all, 300);
    network.link(Vec::new());
    network.write(1, &Vec::from_iter(keys.iter().map(|it| delete(it))));
    let more = Vec::from_iter((0..200).map(|key| fill(&format!("fleet/more/{key}"))));
    assert!(matches!(network.try_write(0, &more), Err(WriteError::Full(_))));
    assert!(network.read(0, &keys[0]).is_some());
    network.link(vec![(0, 1)]);
    network.run(15.0);
    network.write(0, &more);
}

fn job(lot: usize, job: usize) -> String {
    format!("fleet/jobs/{lot}/{job}")
}

fn lot_of(lot: usize, update: fn(&str) -> Update) -> Vec<Update> {
    (0..5000).map(|it| update(&job(lot, it))).collect()
}

fn pair_on_a_lan() -> Network {
    let mut network = Network::ring(2, &[1]);
    let lan = tidewatch_mesh::Capacity { up_bits_s: 100_000_000, down_bits_s: 100_000_000 };
    network.capacities.extend([(0, lan), (1, lan)]);
    network
}

/// The adder goes on as soon as the deleter has its last lot, whether or not the deletions have come.
#[test]
fn deletions_keep_up_with_the_jobs_that_another_member_adds() {
    let mut network = pair_on_a_lan();
    for lot in 0..38 {
        network.write(0, &lot_of(lot, |it| set(it, 1)));
        while network.read(1, &job(lot, 4999)).is_none() {
            network.tick();
        }
        network.write(1, &lot_of(lot, delete));
        let late = (0..lot).filter(|&it| network.read(0, &job(it, 0)).is_some()).count();
        assert!(late < 5, "the deletions of {late} lots are late");
    }
}

#[test]
fn a_node_that_is_fetching_deletions_does_not_say_that_it_is_full() {
    let mut network = pair_on_a_lan();
    (0..40).for_each(|lot| network.write(0, &lot_of(lot, |it| set(it, 1))));
    network.settle(all, 120);
    let one_more = |network: &mut Network| network.try_write(0, &[set("fleet/next", 1)]).err();
    assert!(matches!(one_more(&mut network), Some(WriteError::Full(_))));
    (0..3).for_each(|lot| _ = network.try_write(1, &lot_of(lot, delete)).unwrap());
    network.run(1.0);
    assert_eq!(one_more(&mut network), Some(WriteError::AwaitsDeletions));
    network.settle(all, 8);
    assert_eq!(one_more(&mut network), None);
}
