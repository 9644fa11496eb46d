//! A reader knows when what it holds of an author may be old.

use std::time::Duration;

use crate::network::{Network, id};
use crate::{register, set};

fn lags(network: &Network) -> bool {
    network.nodes[2].replica.lagging(network.uptime).contains(id(0))
}

#[test]
fn an_author_lags_after_a_cut_until_what_it_wrote_meanwhile_has_come() {
    for cut_off in [0, 2] {
        let mut network = Network::ring(5, &[1]);
        for step in 0..60 {
            network.write(0, &[set("p001/r", step)]);
            network.run(1.0);
            assert!(!lags(&network));
        }
        let links = network.links();
        network.cut_off(|it| it == cut_off);
        network.write(0, &[set("p001/r", -1)]);
        network.run(40.0);
        assert!(lags(&network));
        network.link(links);
        let due = network.uptime + Duration::from_secs(30);
        while lags(&network) {
            assert!(network.uptime < due, "it still lags");
            network.tick();
        }
        assert_eq!(network.read(2, "p001/r"), register(-1));
    }
}

#[test]
fn an_author_lags_after_a_pause_that_has_left_the_routes_as_they_were() {
    let mut network = Network::ring(5, &[1]);
    network.run(30.0);
    network.uptime += Duration::from_secs(600);
    network.run(1.0);
    assert!(lags(&network));
    network.run(30.0);
    assert!(!lags(&network));
}
