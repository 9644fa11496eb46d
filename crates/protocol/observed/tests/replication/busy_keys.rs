//! A shared register that a crowd of members write: what it costs, and what it shows.

use std::time::Duration;

use tidewatch_fleet::{RULES_NEWEST, Roster, Rules, trial};
use tidewatch_observed::Source;

use super::network::{Network, id};
use super::tallies::give;
use super::*;

const KEY: &str = "fleet/r";
const CROWD: usize = 20;
/// Two more members, of which the first replaces the crowd's values.
const LATE: usize = CROWD;
const DARK: usize = CROWD + 1;

/// What a node is pushed for each write, while so many members of 480 each make `writes_s` in every second.
fn bytes_a_write(
    rules: Rules,
    (writers, writes_s): (usize, usize),
    key: impl Fn(usize) -> String,
) -> usize {
    let mut network = Network::ring(writers, &[1, 5]);
    network.roster = Roster { rules, ..trial::genesis(&[1; 480]).roster() }.into();
    (0..writers).for_each(|node| network.restart(node));
    let write_for = |network: &mut Network, seconds: usize| {
        for step in 0..seconds * writes_s {
            for node in 0..writers {
                network.try_write(node, &[set(&key(node), step as i64)]).unwrap();
            }
            network.run(1.0 / writes_s as f64);
        }
        network.nodes[0].pushed_bytes
    };
    let before = write_for(&mut network, 20);
    let bytes = write_for(&mut network, 30) - before;
    network.settle(all, 30);
    network.write(1, &[set(&key(1), -1)]);
    network.settle(all, 30);
    assert_eq!(network.shown(writers / 2, &key(1)), sure(register(-1)));
    bytes / (30 * writes_s * (writers - 1))
}

#[test]
fn a_register_that_a_crowd_keeps_writing_refuses_nobody_and_costs_what_their_own_keys_would() {
    for (writers, writes_s) in [(8, 5), (20, 5), (60, 1), (60, 5)] {
        let own =
            bytes_a_write(RULES_NEWEST, (writers, writes_s), |node| format!("p{:03}/r", node + 1));
        let shared = bytes_a_write(RULES_NEWEST, (writers, writes_s), |_| KEY.into());
        // A write to a shared key has a nonce, and a few writers still name some rivals.
        assert!(shared <= own + 12, "{writers} at {writes_s} a second: {shared} bytes for {own}");
    }
}

/// Each write then names every rival, and no rate limit holds the writers back.
#[test]
fn under_rules_7_a_register_that_a_crowd_keeps_writing_refuses_nobody() {
    for (writers, writes_s) in [(20, 5), (60, 1)] {
        let bytes = bytes_a_write(7, (writers, writes_s), |_| KEY.into());
        // A tombstone takes about 17 bytes.
        assert!(bytes <= 17 * writers, "{writers} at {writes_s} a second: {bytes} bytes");
    }
}

/// The crowd has written apart, and all but [`DARK`] have its values.
fn after_a_crowd(update: impl Fn(usize) -> Update) -> (Network, Vec<(usize, usize)>) {
    after_a_crowd_under(RULES_NEWEST, update)
}

fn after_a_crowd_under(
    rules: Rules,
    update: impl Fn(usize) -> Update,
) -> (Network, Vec<(usize, usize)>) {
    let mut network = Network::ring(CROWD + 2, &[1, 3]);
    network.roster = Roster { rules, ..Roster::clone(&network.roster) }.into();
    (0..CROWD + 2).for_each(|node| network.restart(node));
    network.run(30.0);
    let links = network.links();
    network.link(Vec::new());
    (0..CROWD).for_each(|node| network.write(node, &[update(node)]));
    network.link(links.clone());
    network.cut_off(|node| node == DARK);
    network.settle(|node| node != DARK, 30);
    (network, links)
}

fn measure(value: usize, unit: &str) -> Update {
    let source = Source { unit: Some(unit.into()), ..Source::default() };
    Update { key: KEY.into(), action: Action::Measure(Value::Int(value as i64), source) }
}

fn show_late_to_dark(network: &mut Network) {
    let view = network.nodes[LATE].replica.view();
    give(network, DARK, view.snapshots().iter().find(|it| it.author == id(LATE)).unwrap());
}

#[test]
fn a_write_to_a_crowded_register_replaces_all_that_it_has_seen_whatever_the_clocks_say() {
    let (mut network, _) = after_a_crowd(|node| set(KEY, node as i64));
    let hour = Duration::from_secs(3600);
    (network.nodes[1].clock_ahead, network.nodes[2].clock_behind) = (hour, hour);
    for (value, node) in (100..).zip([LATE, 1, 3, 4, 2, 5, 1, 2, 6]) {
        network.write(node, &[set(KEY, value)]);
        network.settle(|node| node != DARK, 30);
        assert_eq!(network.shown(0, KEY), sure(register(value)), "written by {node}");
    }
}

#[test]
fn a_crowds_values_come_back_only_in_doubt_if_their_replacement_is_deleted_without_them() {
    let (mut network, links) = after_a_crowd(|node| set(KEY, node as i64));
    network.write(LATE, &[set(KEY, 100)]);
    show_late_to_dark(&mut network);
    network.write(DARK, &[delete(KEY)]);
    network.link(links);
    network.settle(all, 60);
    let is_in_doubt = |it: &Network| matches!(it.shown(0, KEY), Shown::Either(_));
    assert!(is_in_doubt(&network));
    // A mark collects its writer's garbage, and leaves the values alone.
    network.run(60.0);
    let action = Action::Mark(tidewatch_observed::Quality::Good);
    network.write(LATE, &[Update { key: KEY.into(), action }]);
    network.settle(all, 30);
    assert!(is_in_doubt(&network));

    network.write(3, &[set(KEY, 101)]);
    network.settle(all, 30);
    assert_eq!(network.shown(0, KEY), sure(register(101)));
    network.write(DARK, &[delete(KEY)]);
    network.settle(all, 30);
    assert_eq!(network.shown(0, KEY), sure(None));
}

/// Release 0.3.0 runs rules 7, and would show such a value with no doubt.
#[test]
fn under_rules_7_a_crowds_replaced_values_never_come_back() {
    let (mut network, links) = after_a_crowd_under(7, |node| set(KEY, node as i64));
    network.write(LATE, &[set(KEY, 100)]);
    show_late_to_dark(&mut network);
    network.write(DARK, &[delete(KEY)]);
    network.link(links);
    network.settle(all, 60);
    assert_eq!(network.shown(0, KEY), sure(None));
}

#[test]
fn a_crowds_values_come_back_only_in_doubt_if_a_slow_clock_replaces_their_replacement() {
    let (mut network, links) = after_a_crowd(|node| set(KEY, node as i64));
    network.write(LATE, &[set(KEY, 100)]);
    show_late_to_dark(&mut network);
    network.nodes[DARK].clock_behind = Duration::from_secs(3600);
    network.write(DARK, &[set(KEY, 101)]);
    network.link(links);
    network.settle(all, 60);
    assert!(matches!(network.shown(0, KEY), Shown::Either(_)));
}

#[test]
fn a_crowds_unit_comes_back_only_in_doubt_if_its_replacement_is_deleted_without_it() {
    let (mut network, links) = after_a_crowd(|node| measure(node, "ft"));
    network.write(LATE, &[measure(100, "m")]);
    show_late_to_dark(&mut network);
    network.write(DARK, &[delete(KEY)]);
    network.link(links);
    for (update, is_in_doubt) in [(set(KEY, 101), true), (measure(102, "m"), false)] {
        network.settle(all, 60);
        network.write(3, &[update]);
        network.settle(all, 30);
        assert_eq!(network.nodes[0].replica.view().get(KEY).unwrap().in_doubt, is_in_doubt);
    }
}

#[test]
fn a_write_to_a_crowded_register_ends_the_doubt_about_an_earlier_value() {
    let (mut network, links) = after_a_crowd(|node| set(KEY, node as i64));
    network.twins.insert(DARK, 0);
    network.restart_with(DARK, Default::default(), Vec::new());
    network.write(DARK, &[set(KEY, 99)]);
    let view = network.nodes[DARK].replica.view();
    give(&mut network, 1, &view.snapshots()[0]);
    network.link(
        links
            .into_iter()
            .filter(|it| ![it.0, it.1].iter().any(|it| [0, DARK].contains(it)))
            .collect(),
    );
    network.settle(|node| ![0, DARK].contains(&node), 60);
    assert!(matches!(network.shown(2, KEY), Shown::Either(_)));
    network.write(LATE, &[set(KEY, 100)]);
    network.run(10.0);
    assert_eq!(network.shown(2, KEY), sure(register(100)));
}

#[test]
fn a_crowds_value_does_not_come_back_at_a_reader_that_lacks_the_write_that_buried_its_replacement()
{
    for is_deleted in [false, true] {
        let (mut network, links) = after_a_crowd(|node| set(KEY, node as i64));
        network.write(LATE, &[set(KEY, 100)]);
        network.link(links);
        network.settle(all, 60);
        let before = network.nodes[LATE].replica.view();
        network.write(DARK, &[delete(KEY)]);
        network.settle(all, 30);
        is_deleted.then(|| network.write(LATE, &[delete(KEY)]));
        // A start sets off a sweep.
        network.restart(LATE);
        network.run(60.0);
        // The reader has all but the deletion.
        network.link(Vec::new());
        network.restart_on(DARK, Default::default());
        before.snapshots().iter().for_each(|it| give(&mut network, DARK, it));
        show_late_to_dark(&mut network);
        assert_eq!(network.shown(DARK, KEY), sure(register(100).filter(|_| !is_deleted)));
    }
}

#[test]
fn a_crowds_value_comes_back_only_in_doubt_if_its_replacement_is_deleted_on_a_new_disk() {
    let (mut network, links) = after_a_crowd(|node| set(KEY, node as i64));
    network.write(LATE, &[set(KEY, 100)]);
    network.settle(|node| node != DARK, 30);
    network.link(Vec::new());
    network.restart_on(LATE, Default::default());
    network.write(LATE, &[delete(KEY)]);
    network.link(links);
    for _ in 0..2 {
        network.run(60.0);
        assert!(matches!(network.shown(0, KEY), Shown::Either(_)), "{:?}", network.shown(0, KEY));
        // A start sets off a sweep.
        network.restart(LATE);
    }
    network.write(3, &[set(KEY, 101)]);
    network.settle(all, 30);
    assert_eq!(network.shown(0, KEY), sure(register(101)));
}

#[test]
fn a_value_that_follows_a_deletion_in_its_batch_is_sure_though_a_crowds_fast_clock_is_ahead() {
    let (mut network, _) = after_a_crowd(|node| set(KEY, node as i64));
    network.nodes[LATE].clock_ahead = Duration::from_secs(20);
    for (node, updates) in
        [(LATE, vec![set(KEY, 100)]), (1, vec![delete(KEY)]), (2, vec![delete(KEY), set(KEY, 101)])]
    {
        network.write(node, &updates);
        network.settle(|node| node != DARK, 30);
    }
    assert_eq!(network.shown(0, KEY), sure(register(101)));
}
