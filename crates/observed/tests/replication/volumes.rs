//! A disk that comes back after another has been used.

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
