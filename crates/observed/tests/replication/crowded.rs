//! More lost disks than a node shows branches of.

use super::network::{Disk, Network};
use super::*;

#[test]
fn every_add_counts_though_too_many_lost_disks_to_show_meet_while_their_author_is_away() {
    for (disks, keys) in [(70, 1), (12, 9000)] {
        let mut network = Network::ring(3, &[]);
        for disk in 0..disks {
            let holder = 1 + disk % 2;
            network.link(Vec::new());
            network.restart_on(0, Disk::default());
            network.write(0, &[noise(0, keys, 62, disk as i64), vec![add("p001/n", 1)]].concat());
            network.nodes[holder].answers_only_probes = true;
            network.link(vec![(0, holder)]);
            network.run(if keys == 1 { 3.0 } else { 15.0 });
        }
        for _ in 0..2 {
            network.link(vec![(1, 2)]);
            [1, 2].into_iter().for_each(|holder| network.restart(holder));
            network.settle(|it| it != 0, 300);
            network.run(30.0);
            assert_ne!(network.read(1, "p001/n"), counter(disks as i128));
            assert!(network.nodes[1..].iter().any(|it| !it.replica.incomplete().is_empty()));
            network.uptime += std::time::Duration::from_secs(7 * 3600);
            [1, 2].into_iter().for_each(|holder| network.write(holder, &[add("fleet/x", 1)]));
            network.run(1.0);
        }
        network.link(vec![(0, 1), (1, 2)]);
        network.run(300.0);
        assert_eq!(network.shown(2, "p001/n"), sure(counter(disks as i128)));
        assert!(network.nodes.iter().all(|it| it.replica.incomplete().is_empty()));
    }
}

#[test]
#[should_panic(expected = "some adds are lost")] // Open: K8
fn so_it_does_though_they_are_too_many_to_set_aside() {
    const DISKS: usize = 330;
    let mut network = Network::ring(2, &[]);
    let mut holder = Disk::default();
    for _ in 0..DISKS {
        network.restart_with(0, Disk::default(), Vec::new());
        network.write(0, &[add("p001/n", 1)]);
        let branch = network.nodes[0].replica.view().snapshots()[0].clone();
        holder.log.push(tidewatch_observed::record::snapshot(&branch, &Default::default()));
    }
    network.restart_on(1, holder);
    network.link(vec![(0, 1)]);
    network.run(900.0);
    assert!(network.nodes[1].replica.incomplete().is_empty());
    assert_eq!(network.read(1, "p001/n"), counter(DISKS as i128), "some adds are lost");
}
