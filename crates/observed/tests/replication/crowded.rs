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
