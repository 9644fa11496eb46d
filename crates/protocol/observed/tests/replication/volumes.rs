//! A disk that comes back after another has been used.

use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash};
use tidewatch_observed::state::snapshot::Seal;

use super::network::{Disk, Network, ring};
use super::*;

/// Member 0 starts on `disk` in a cut, and makes each batch of `starts` in a start of its own.
fn write_in_a_cut(network: &mut Network, disk: Disk, starts: &[&[Update]]) -> Disk {
    network.link(Vec::new());
    network.restart_on(0, disk);
    for updates in starts {
        network.restart(0);
        network.run(1.0);
        (!updates.is_empty()).then(|| network.write(0, updates));
    }
    network.nodes[0].disk.clone()
}

fn heal(network: &mut Network) {
    network.link(ring(3, &[1]));
    network.run(20.0);
    network.settle(all, 60);
}

#[test]
fn each_start_of_a_volume_that_was_away_is_ranked_by_itself() {
    for last in [&[][..], &[set("p001/other", 1)]] {
        let mut network = Network::ring(3, &[1]);
        network.write(0, &[set("p001/r", 1)]);
        network.run(5.0);
        let volume = network.nodes[0].disk.clone();
        let volume =
            write_in_a_cut(&mut network, volume, &[&[set("p001/r", 2), remove("p001/s", "A")]]);
        network.restart_on(0, Disk::default());
        heal(&mut network);
        network.write(
            0,
            &[set("p001/r", 3), insert("p001/s", "A"), insert("p001/s", "B"), add("p001/n", 100)],
        );
        network.run(5.0);
        let since = [remove("p001/s", "B"), delete("p001/n"), add("p001/n", 1)];
        write_in_a_cut(&mut network, volume, &[&since, last]);
        heal(&mut network);
        let shown = ["p001/r", "p001/s", "p001/n"].map(|key| network.read(2, key));
        assert_eq!(shown, [register(3), elements(&["A"]), counter(1)]);
    }
}

#[test]
fn a_backup_brings_back_no_unit_of_a_deleted_key_that_a_join_has_dropped() {
    let (mut network, key) = (Network::ring(3, &[1]), "p001/power");
    let source = tidewatch_observed::Source { unit: Some("kW".into()), ..Default::default() };
    network.write(0, &[Update { key: key.into(), action: Action::Measure(Value::Int(1), source) }]);
    let backup = network.nodes[0].disk.clone();
    network.write(0, &[delete(key)]);
    network.run(5.0);
    for update in [set("p001/other", 1), set(key, 6)] {
        write_in_a_cut(&mut network, backup.clone(), &[&[update]]);
        heal(&mut network);
    }
    assert_eq!(network.nodes[2].replica.view().get(key).unwrap().source.unit, None);
}

/// The fleet has a reading of 2 from one disk, and another disk has saved 1 in a cut and is started
/// again. If the other `is_older` it was away meanwhile. If not, the first was lost, and its clock was ahead.
/// With `one_folder`, both ran beside one list of starts. Gives the two disks as that start finds them, and
/// what is read in the end.
fn beside_an_unknown_disk(is_older: bool, one_folder: bool) -> ([Seal; 2], Shown) {
    let (minute, mut starts) = (Duration::from_secs(60), Vec::new());
    let mut disks = if is_older { [1, 2] } else { [2, 1] }.map(|value: u32| {
        let mut alone = Network::new(3, Crypto::simulated(Hash::ZERO), value.into());
        let written = if value == 2 && !is_older { Duration::ZERO } else { minute * value };
        alone.restart_with(0, Disk::default(), std::mem::take(&mut starts));
        (alone.uptime, alone.nodes[0].clock_ahead) = (written, minute * value - written);
        alone.write(0, &[set("p001/r", value.into())]);
        starts.extend(alone.nodes[0].starts.iter().filter(|_| one_folder));
        (value, alone.nodes[0].replica.view().snapshots()[0].seal, alone.nodes[0].disk.clone())
    });
    disks.sort_by_key(|it| it.0);
    let mut network = Network::ring(3, &[]);
    network.uptime = minute * 3;
    for (.., disk) in disks.iter().rev() {
        network.restart_with(0, disk.clone(), starts.clone());
        heal(&mut network);
    }
    (disks.map(|it| it.1), network.shown(2, "p001/r"))
}

#[test]
fn a_volume_that_was_away_gives_way_to_a_disk_that_never_heard_of_it_and_a_fast_clock_does_not() {
    let shown = [true, false].map(|is_older| beside_an_unknown_disk(is_older, true).1);
    assert_eq!(shown, [sure(register(2)), sure(register(1))]);
}

/// No node can tell which is the later.
#[test]
fn a_whole_machine_that_was_away_is_the_very_bytes_of_one_after_a_fast_clock_so_both_values_show() {
    let (away, later) = (beside_an_unknown_disk(true, false), beside_an_unknown_disk(false, false));
    assert_eq!(away, later);
    assert_eq!(away.1, Shown::Either(vec![Value::Int(2), Value::Int(1)]));
}
