//! Authors write more than a reader's link can carry, in changes that are too large to push.

use std::time::Duration;

use tidewatch_observed::state::snapshot::Mark;
use tidewatch_observed::{Message, Reading, Restraint};

use super::network::{Network, id};
use super::*;

const AGE_MAX: Duration = Duration::from_secs(12);

fn shown(network: &Network, reader: usize, key: &str) -> Reading {
    network.nodes[reader].replica.view().get(key).unwrap()
}

fn age(network: &Network, reading: &Reading) -> Duration {
    network.now().wall.since(reading.time)
}

/// For one second, each of the `authors` rewrites so many readings of 200 bytes, and its alarm.
fn write_for_a_second(network: &mut Network, authors: std::ops::Range<usize>, keys: usize) {
    let step = network.uptime.as_secs() as i64;
    for author in authors {
        let alarm = set(&format!("p{:03}/alarm", author + 1), step);
        let first = (step as usize % 4) * keys;
        let readings = (first..first + keys).map(|key| {
            let text = (0..200).map(|_| network.rng.random_range('a'..='z')).collect();
            let key = format!("p{:03}/WROT/s{key}", author + 1);
            Update { key, action: Action::Set(Value::Text(text)) }
        });
        let batch = Vec::from_iter(readings.chain([alarm]));
        network.try_write(author, &batch).unwrap();
    }
    network.run(1.0);
}

fn fleet_of_five() -> Network {
    let mut network = Network::ring(5, &[1, 2]);
    network.run(10.0);
    (0..10).for_each(|_| write_for_a_second(&mut network, 0..5, 1));
    network
}

#[test]
fn a_node_on_a_wide_link_that_is_outrun_marks_old_values_steps_down_and_takes_alarms_live() {
    let mut network = fleet_of_five();
    for second in 0..150 {
        write_for_a_second(&mut network, 0..5, 250);
        for author in ["p001", "p003", "p004", "p005"] {
            let [alarm, reading] =
                ["alarm", "WROT/s1"].map(|it| shown(&network, 1, &format!("{author}/{it}")));
            let is_current = age(&network, &alarm) < AGE_MAX;
            assert!(is_current || alarm.delay.is_some(), "{alarm:?} at {second} s");
            assert!(second < 100 || is_current && alarm.delay.is_none(), "{alarm:?} at {second} s");
            // Each reading is rewritten only every fourth second.
            let is_current = age(&network, &reading) < AGE_MAX + Duration::from_secs(4);
            assert!(is_current || reading.delay.is_some(), "{reading:?} at {second} s");
        }
    }
    assert_eq!(network.nodes[1].replica.progress().restraint, Some(Restraint::Link));
    network.run(150.0);
    assert_eq!(network.nodes[1].replica.progress().restraint, None);
    assert_eq!(network.nodes[1].replica.view().delay(""), None);
}

#[test]
fn a_node_whose_link_carries_the_load_marks_nothing() {
    let mut network = fleet_of_five();
    for _ in 0..90 {
        write_for_a_second(&mut network, 0..5, 25);
        assert_eq!(network.nodes[1].replica.view().delay(""), None);
    }
    assert_eq!(network.nodes[1].replica.progress().restraint, None);
}

/// The reader's own link has room, so it does not step down.
#[test]
fn the_values_of_an_author_that_outruns_its_own_uplink_are_delayed_and_nobody_elses_are() {
    let mut network = fleet_of_five();
    let thin = tidewatch_mesh::Capacity { up_bits_s: 200_000, down_bits_s: 2_000_000 };
    network.capacities.insert(0, thin);
    network.write(0, &[set("fleet/wind", 1)]);
    network.write(2, &[set("fleet/swell", 1)]);
    for second in 0..90 {
        write_for_a_second(&mut network, 0..1, 250);
        let alarm = shown(&network, 1, "p001/alarm");
        assert!(age(&network, &alarm) < AGE_MAX || alarm.delay.is_some(), "at {second} s");
    }
    let keys = ["p001/WROT/s0", "fleet/wind", "fleet/swell", "p003/alarm"];
    let are_delayed = keys.map(|key| shown(&network, 1, key).delay.is_some());
    assert_eq!(are_delayed, [true, true, false, false]);
}

#[test]
fn a_neighbours_false_claims_do_not_delay_an_author_that_is_being_read() {
    let mut network = fleet_of_five();
    let mut place = network.nodes[0].replica.view().snapshots()[0].seal.place;
    place.sequence += 1000;
    let claim =
        Message::Push { deltas: Vec::new(), news: vec![(id(0), vec![Mark::unknown(place)])] };
    network.nodes[2].answers_only_probes = true;
    for tick in 0..150 * 25 {
        network.inject(2, 1, &claim);
        network.tick();
        network.nodes[1].replica.prove_authors(network.uptime, "p001/", &Default::default());
        assert_eq!(shown(&network, 1, "p001/alarm").delay, None, "at tick {tick}");
    }
}
