//! What a remover leaves for readers that lag, and what a liar can make of that.

use std::time::Duration;

use tidewatch_fleet::trial;
use tidewatch_observed::record;
use tidewatch_observed::state::batch::{Batch, Op, Step};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::{Definition, Owner};
use tidewatch_observed::state::entry::Takes;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::tag::{Dot, Tag};
use tidewatch_observed::state::vector::{self, Place};

use super::network::{Disk, Network, id};
use super::rotation::{either, set_in_doubt};
use super::*;

const ALARMS: &str = "fleet/alarms";
const REMOVER: usize = 0;
const READER: usize = 1;

/// Starts `node` with one more snapshot on its disk.
pub fn give(network: &mut Network, node: usize, snapshot: &Snapshot) {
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
        // The writers drop their entries only once the removal has spread.
        network.run(20.0);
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

const WRITER: usize = 2;
const OTHER: &str = "fleet/other";

/// The remover has used much of its room. It has deleted the writer's key, and the reader was cut off before the writer
/// dropped that.
fn deleted_by_a_large_remover() -> Network {
    let mut network = Network::ring(3, &[1]);
    for lot in 0..2 {
        let updates = (0..7000).map(|it| set(&format!("p001/{lot}/{it}"), 1));
        network.write(REMOVER, &Vec::from_iter(updates));
    }
    network.write(WRITER, &[set(ALARMS, 1), set(OTHER, 1)]);
    network.settle(all, 60);
    network.write(REMOVER, &[delete(ALARMS)]);
    network.settle(all, 30);
    network.cut_off(|it| it == READER);
    network.write(WRITER, &[delete(ALARMS)]);
    network.run(60.0);
    network
}

fn pass_minutes(network: &mut Network, minutes: u32, mut look: impl FnMut(&mut Network)) {
    for _ in 0..minutes {
        network.uptime += Duration::from_secs(50);
        network.run(10.0);
        look(network);
    }
}

fn give_the_removers_latest(network: &mut Network) {
    let latest = network.nodes[REMOVER].replica.view().snapshots()[0].clone();
    give(network, READER, &latest);
}

#[test]
fn a_deleted_key_comes_back_only_in_doubt_though_its_deleter_has_used_much_of_its_room() {
    let mut network = deleted_by_a_large_remover();
    give_the_removers_latest(&mut network);
    let shown = |network: &Network| [ALARMS, OTHER].map(|key| network.shown(READER, key));
    assert_eq!(shown(&network), [either(&[1]), sure(register(1))]);

    // The tally is folded into a floor, which speaks of all the writer's shared keys.
    pass_minutes(&mut network, 35, |_| {});
    give_the_removers_latest(&mut network);
    assert_eq!(shown(&network), [either(&[1]), either(&[1])]);
    network.link(vec![(WRITER, READER)]);
    network.run(30.0);
    assert_eq!(shown(&network), [None, register(1)].map(sure));
}

#[test]
fn a_floor_puts_nothing_in_doubt_at_a_reader_that_lags_by_minutes() {
    let mut network = deleted_by_a_large_remover();
    let mut lagging = std::collections::VecDeque::new();
    pass_minutes(&mut network, 35, |network| {
        network.write(WRITER, &[add("p003/n", 1)]);
        lagging.push_back(network.nodes[WRITER].replica.view().snapshots().last().unwrap().clone());
        if lagging.len() > 10 {
            give(network, READER, &lagging.pop_front().unwrap());
        }
        give_the_removers_latest(network);
        assert_eq!(network.shown(READER, OTHER), sure(register(1)));
    });
    assert!(has_floors(&network));
}

fn has_floors(network: &Network) -> bool {
    !network.nodes[REMOVER].replica.view().keys("fleet/$floors", "", 1).is_empty()
}

#[test]
fn what_was_removed_comes_back_only_in_doubt_after_more_tallies_than_a_cell_keeps() {
    let mut network = Network::ring(4, &[1, 2]);
    network.run(30.0);
    network.write(WRITER, &[insert(ALARMS, "GAS")]);
    network.settle(all, 30);
    network.write(REMOVER, &[remove(ALARMS, "GAS")]);
    network.settle(all, 30);
    network.cut_off(|it| it == READER);
    let all_tidy = |network: &mut Network| {
        for node in [WRITER, 3, REMOVER] {
            network.write(node, &[remove(ALARMS, "FOG")]);
            network.run(30.0);
        }
    };
    all_tidy(&mut network);
    // Each start of another writer's will need a tally of its own.
    let (key, mut own) = (
        trial::member_key(3),
        network.nodes[3].replica.view().snapshots().last().unwrap().contribution().clone(),
    );
    let names = Vec::from_iter((0..2100).map(|it: u64| it.to_string()));
    let starts = Vec::from_iter((0..2100).map(|it| vector::stream(&key.public(), 2 * it)));
    for (name, &start) in names.iter().zip(&starts) {
        let (updates, now) = ([insert(ALARMS, name)], network.now().wall);
        let batch = tidewatch_observed::compose((id(3), "p004"), &own, now, &updates, |_| vec![]);
        own = own.fold(Owner::Checked, start, &batch.unwrap().pack()).unwrap();
    }
    let restless = Snapshot::sign(&network.crypto, &key, id(3), starts[2099], own);
    give(&mut network, 3, &restless);
    network.settle(|it| it != READER, 60);
    network.write(REMOVER, &Vec::from_iter(names.iter().map(|it| remove(ALARMS, it))));
    network.run(30.0);
    all_tidy(&mut network);
    pass_minutes(&mut network, 35, |_| {});
    all_tidy(&mut network);
    assert!(has_floors(&network));
    assert_eq!(network.shown(WRITER, ALARMS), sure(elements(&[])));
    give_the_removers_latest(&mut network);
    assert_eq!(network.shown(READER, ALARMS), set_in_doubt(&["GAS"], &["GAS"]));
}

#[test]
fn a_liars_floor_leaves_no_later_write_in_doubt() {
    for is_of_a_true_stream in [true, false] {
        let mut network = Network::ring(3, &[]);
        network.link(vec![(READER, WRITER)]);
        network.write(WRITER, &[set(ALARMS, 1)]);
        network.run(60.0);
        let start = match is_of_a_true_stream {
            true => network.nodes[WRITER].stream(),
            false => vector::stream(&trial::member_key(WRITER).public(), 7),
        };
        let dot = Dot { place: Place { start, sequence: 1 << 40 }, nonce: 0x7a13 << 16 };
        let floor = Op::Bury(vec![(Tag { author: id(WRITER), dot }, Takes::NOTHING)]);
        let key = Step::Define(Definition::new(std::iter::empty(), "fleet/$floors"));
        let batch = Batch { steps: vec![key, Step::Apply(0, floor)], ..Batch::default() };
        let key = trial::member_key(0);
        let start = vector::stream(&key.public(), 7);
        let lie = Contribution::default().fold(Owner::Checked, start, &batch.pack()).unwrap();
        let lie = Snapshot::sign(&network.crypto, &key, id(0), start, lie);
        give(&mut network, READER, &lie);
        network.run(60.0);
        assert_eq!(network.shown(READER, ALARMS), either(&[1]));
        for value in 2..5 {
            network.write(WRITER, &[set(ALARMS, value), set(OTHER, value)]);
            network.run(20.0);
            let shown = [ALARMS, OTHER].map(|key| network.shown(READER, key));
            assert_eq!(shown, [value, value].map(register).map(sure));
        }
    }
}
