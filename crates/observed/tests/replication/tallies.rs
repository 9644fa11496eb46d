//! What a remover leaves for readers that lag, and what a liar can make of that.

use std::time::Duration;

use tidewatch_fleet::trial;
use tidewatch_observed::record;
use tidewatch_observed::state::batch::{Op, Step};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::entry::Takes;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::tag::{Dot, Tag};
use tidewatch_observed::state::vector::{self, Place};

use super::network::{Disk, Network, id};
use super::*;

const ALARMS: &str = "fleet/alarms";
const REMOVER: usize = 0;
const READER: usize = 1;

/// Starts `node` with one more snapshot on its disk.
fn give(network: &mut Network, node: usize, snapshot: &Snapshot) {
    let mut disk: Disk = network.nodes[node].disk.clone();
    disk.log.push(record::snapshot(snapshot, &Default::default()));
    network.restart_on(node, disk);
}

#[test]
fn what_was_removed_comes_back_only_in_doubt_after_a_year_or_among_many_writers() {
    for (writers, days) in [(1, 365), (70, 0)] {
        let mut network = Network::ring(2 + writers, &[]);
        network.link((1..2 + writers).map(|it| (REMOVER, it)).collect());
        let wide = tidewatch_mesh::Capacity { up_bits_s: 100_000_000, down_bits_s: 100_000_000 };
        network.capacities.insert(REMOVER, wide);
        let all_write = |network: &mut Network, update: Update| {
            (2..2 + writers).for_each(|it| network.write(it, std::slice::from_ref(&update)));
            network.run(20.0);
        };
        all_write(&mut network, insert(ALARMS, "GAS"));
        network.write(REMOVER, &[remove(ALARMS, "GAS")]);
        network.settle(all, 30);
        network.cut_off(|it| it == READER);
        all_write(&mut network, remove(ALARMS, "FOG"));
        for _ in 0..2 {
            network.write(REMOVER, &[remove(ALARMS, "FOG")]);
            network.uptime += Duration::from_secs(days * 86_400);
        }
        let latest = network.nodes[REMOVER].replica.view().snapshots()[0].clone();
        give(&mut network, READER, &latest);
        let shown = network.nodes[READER].replica.view().get(ALARMS).unwrap();
        assert_eq!((Some(shown.content), shown.in_doubt), (elements(&["GAS"]), true));
        // Doubt of one writer's entry would cover for the rest.
        let view = network.nodes[REMOVER].replica.view();
        view.snapshots()[1..writers].iter().for_each(|it| give(&mut network, READER, it));
        assert!(network.nodes[READER].replica.view().get(ALARMS).unwrap().in_doubt);
    }
}

#[test]
fn a_liars_tally_of_what_is_yet_to_be_written_leaves_no_later_write_in_doubt() {
    for (sequence, left) in [(1 << 40, u16::MAX), (4, 0)] {
        let mut network = Network::ring(3, &[]);
        network.link(vec![(READER, 2)]);
        network.write(2, &[insert(ALARMS, "GAS")]);
        network.run(20.0);
        let place = Place { start: network.nodes[2].stream(), sequence };
        let dot = Dot { place, nonce: 0x7a11 << 16 | u32::from(left) };
        let (nothing, key) = (Contribution::default(), trial::member_key(0));
        let (updates, now) = ([remove(ALARMS, "FOG")], network.now().wall);
        let batch =
            tidewatch_observed::compose((id(0), "p001"), &nothing, now, &updates, |_| vec![]);
        let mut batch = batch.unwrap();
        let tally = (Tag { author: id(2), dot }, Takes::NOTHING);
        batch.steps.push(Step::Apply(0, Op::Bury(vec![tally])));
        let start = vector::stream(&key.public(), 7);
        let lie = nothing.fold(Owner::Checked, start, &batch.pack()).unwrap();
        let lie = Snapshot::sign(&network.crypto, &key, id(0), start, lie);
        give(&mut network, READER, &lie);
        network.run(20.0);
        assert_ne!(network.shown(READER, ALARMS), sure(elements(&["GAS"])), "{sequence}");
        for _ in 0..6 {
            network.write(2, &[insert(ALARMS, "GAS")]);
            network.run(20.0);
            assert_eq!(network.shown(READER, ALARMS), sure(elements(&["GAS"])));
        }
    }
}

#[test]
#[should_panic(expected = "it is back with no doubt")] // Open: leads-17
fn so_does_a_key_whose_deleter_has_used_much_of_its_room() {
    let mut network = Network::ring(3, &[1]);
    (0..2).for_each(|lot| {
        network.write(
            REMOVER,
            &Vec::from_iter((0..7000).map(|it| set(&format!("p001/{lot}/{it}"), 1))),
        )
    });
    network.write(2, &[set(ALARMS, 1)]);
    network.settle(all, 60);
    network.write(REMOVER, &[delete(ALARMS)]);
    network.settle(all, 30);
    network.cut_off(|it| it == READER);
    network.write(2, &[delete(ALARMS)]);
    network.run(60.0);
    let latest = network.nodes[REMOVER].replica.view().snapshots()[0].clone();
    give(&mut network, READER, &latest);
    assert_ne!(network.shown(READER, ALARMS), sure(register(1)), "it is back with no doubt");
}
