//! More lost disks than a node shows branches of.

use super::network::{Disk, Network, id};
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
fn an_author_stays_incomplete_if_more_lost_disks_meet_than_can_be_set_aside() {
    const DISKS: usize = 330;
    let mut network = Network::ring(2, &[]);
    let mut branches = Vec::new();
    for _ in 0..DISKS {
        network.restart_with(0, Disk::default(), Vec::new());
        network.write(0, &[add("p001/n", 1)]);
        let branch = network.nodes[0].replica.view().snapshots()[0].clone();
        branches.push(tidewatch_observed::record::snapshot(&branch, &Default::default()));
    }
    network.restart_on(1, Disk { log: branches.clone(), ..Disk::default() });
    network.link(vec![(0, 1)]);
    network.run(900.0);
    for _ in 0..2 {
        let Some(Content::Counter(sum)) = network.read(1, "p001/n") else { panic!("it counts") };
        assert!((320..DISKS as i128).contains(&sum), "{sum}");
        assert!(network.nodes[1].replica.dropped().contains(id(0)), "adds are lost in silence");
        network.uptime += std::time::Duration::from_secs(7 * 3600);
        network.write(1, &[add("p002/n", 1)]);
        network.run(1.0);
        network.restart(1);
    }

    // Another holder brings the dropped branches, now that there is room.
    let mut disk = network.nodes[1].disk.clone();
    disk.log.extend(branches);
    network.restart_on(1, disk);
    network.run(300.0);
    assert_eq!(network.shown(1, "p001/n"), sure(counter(DISKS as i128)));
    assert!(network.nodes[1].replica.dropped().is_empty());
}
