//! Admitted limits of observed state, held to the promises that they contradict.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Timestamp, trial};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector::{self, STARTS_MAX};
use tidewatch_observed::{Action, Content, Update, Value, compose, record};

use crate::network::{Disk, Network, id};

fn set(value: i64) -> [Update; 1] {
    [Update { key: "p001/r".into(), action: Action::Set(Value::Int(value)) }]
}

/// The first clock is the control.
#[test]
fn a_saved_reading_stands_over_its_own_authors_older_one_whatever_the_clock_said_then() {
    for ahead_s in [0, 600] {
        let mut network = Network::ring(4, &[1]);
        network.nodes[0].clock_ahead = Duration::from_secs(ahead_s);
        network.write(0, &set(1));
        network.settle(|_| true, 5);

        // The clock has been put right, and the plant writes before the node has caught up.
        network.restart_on(0, Disk::default());
        network.write(0, &set(2));
        network.run(60.0);
        network.settle(|_| true, 15);
        for node in 0..4 {
            let expected = Some(Content::Register(Value::Int(2)));
            assert_eq!(network.read(node, "p001/r"), expected, "{ahead_s} s ahead, at {node}");
        }
    }
}

/// The log begins with what earlier starts left, each of which wrote once. The first is the control.
#[test]
fn a_node_takes_writes_however_often_it_has_started() {
    for earlier in [4000, 4090] {
        let (mut network, key) = (Network::ring(1, &[]), trial::member_key(0));
        let stream = |number| vector::stream(&key.public(), number);
        let mut past = Contribution::default();
        for number in 1..=earlier {
            let batch = compose((id(0), "p001"), &past, Timestamp(number), &set(0), |_| Vec::new());
            past = past.fold(Owner::Checked, stream(number), &batch.unwrap().pack()).unwrap();
        }
        let past = Snapshot::sign(&network.crypto, &key, id(0), stream(earlier), past);
        network.nodes[0].disk.log.push(record::snapshot(&past, &BTreeMap::new()));
        for start in earlier + 1..=earlier + 10 {
            network.restart(0);
            let taken = network.try_write(0, &set(1)).map(drop);
            let deleted =
                network.try_write(0, &[Update { action: Action::Delete, ..set(0)[0].clone() }]);
            assert_eq!((taken, deleted.map(drop)), (Ok(()), Ok(())), "in start {start}");
            network.write(0, &set(2));
        }
    }
}

/// A log that begins with so many branches, each of which has used all its starts and added 1.
fn after_full_branches(count: u64) -> Network {
    let (mut network, key) = (Network::ring(1, &[]), trial::member_key(0));
    for branch in 0..count {
        let stream = |number| vector::stream(&key.public(), branch << 20 | number);
        let mut past = Contribution::default();
        for number in 1..=STARTS_MAX as u64 {
            let updates =
                [set(0)[0].clone(), crate::insert("p001/s", "a"), crate::add("p001/n", 1)];
            let (updates, time) =
                (&updates[..if number == 1 { 3 } else { 1 }], Timestamp(u64::MAX));
            let batch = compose((id(0), "p001"), &past, time, updates, |_| Vec::new());
            past = past.fold(Owner::Checked, stream(number), &batch.unwrap().pack()).unwrap();
        }
        let past = Snapshot::sign(&network.crypto, &key, id(0), stream(STARTS_MAX as u64), past);
        network.nodes[0].disk.log.push(record::snapshot(&past, &BTreeMap::new()));
    }
    network.restart(0);
    network
}

#[test]
fn what_is_written_after_a_branch_has_used_its_starts_stands_over_it_whatever_the_clock_says() {
    let mut network = after_full_branches(2);
    for value in [1, 2] {
        network.write(0, &set(value));
        network.write(0, &[crate::remove("p001/s", "a"), crate::add("p001/n", 10)]);
        network.restart(0);
        let expected = [
            crate::register(value),
            crate::elements(&[]),
            crate::counter(2 + 10 * i128::from(value)),
        ];
        assert_eq!(["p001/r", "p001/s", "p001/n"].map(|key| network.read(0, key)), expected);
    }
}

#[test]
fn a_node_that_has_caught_up_keeps_the_trace_of_what_it_removes_from_such_a_branch() {
    let mut network = after_full_branches(1);
    // That start found no record of the one before, and so keeps all its traces for a month.
    network.nodes[0].clock_ahead = Duration::from_secs(31 * 24 * 3600);
    network.run(20.0);
    network.write(0, &[crate::remove("p001/s", "a"), crate::delete("p001/r")]);
    network.run(20.0);
    let expected = [crate::elements(&[]), None, crate::counter(1)].map(crate::sure);
    assert_eq!(["p001/s", "p001/r", "p001/n"].map(|key| network.shown(0, key)), expected);
}

#[test]
fn after_25_000_starts_under_one_key_a_node_asks_for_a_new_one_and_then_takes_writes() {
    let mut network = after_full_branches(6);
    let refusal = network.try_write(0, &set(1)).unwrap_err();
    assert!(refusal.to_string().contains("give it a new key"), "{refusal}");
    crate::rotation::give_a_new_key(&mut network);
    network.restart(0);
    network.write(0, &set(1));
    assert_eq!(network.shown(0, "p001/r"), crate::sure(crate::register(1)));
}

/// The neighbours give nothing but those answers, so every answer claims every author.
#[test]
fn answers_to_a_started_nodes_probes_take_under_a_fifth_of_its_downlink_with_their_seals() {
    let mut network = Network::ring(96, &Vec::from_iter(1..=15));
    for author in 1..96 {
        let key = format!("p{:03}/r", author + 1);
        network.write(author, &[Update { key, action: Action::Set(Value::Int(1)) }]);
    }
    network.settle(|_| true, 30);
    network.run(5.0);
    for node in &mut network.nodes[1..] {
        (node.withholds, node.answers_only_probes) = (true, true);
    }
    network.restart_on(0, Disk::default());
    // Its first few probes leave before any answer has told the size.
    network.run(3.0);
    network.nodes[0].arrived.clear();
    network.run(3.0);
    let bits_s = network.nodes[0].arrived.values().sum::<usize>() * 8 / 3;
    assert!((100_000..400_000).contains(&bits_s), "{bits_s} bit/s");
}
