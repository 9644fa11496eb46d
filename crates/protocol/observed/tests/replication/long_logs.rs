//! Starting on a log of thousands of runs.

use super::network::Network;
use super::*;

/// Of processor time that this thread has used.
fn ticks() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    stat.rsplit_once(')').unwrap().1.split_whitespace().nth(11).unwrap().parse().unwrap()
}

#[test]
fn small_changes_to_a_large_set_are_replayed_far_sooner_than_they_were_written() {
    let mut network = Network::ring(1, &[]);
    network.write(0, &Vec::from_iter((0..2000).map(|it| insert("p001/s", &format!("a{it}")))));
    let began = ticks();
    (0..5000).for_each(|it| network.write(0, &[insert("p001/s", &format!("b{}", it % 9))]));
    let (writing, digest) = (ticks() - began, network.nodes[0].replica.view().digest());
    let began = ticks();
    network.restart(0);
    let starting = ticks() - began;
    assert_eq!(network.nodes[0].replica.view().digest(), digest);
    assert!(starting * 6 < writing, "{starting} ticks to start, and {writing} to write");
}

#[test]
fn a_run_that_damage_took_costs_none_of_those_before_it() {
    let mut network = Network::ring(1, &[]);
    (0..1000).for_each(|_| network.write(0, &[add("p001/n", 1)]));
    let log = &mut network.nodes[0].disk.log;
    log.remove(log.len() - 700);
    network.restart(0);
    assert_eq!(network.read(0, "p001/n"), counter(300));
}
