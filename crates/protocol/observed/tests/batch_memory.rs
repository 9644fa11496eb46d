//! What one lawful batch costs a node of a full fleet. It measures the whole process, so it has a
//! program to itself.

#![allow(dead_code, reason = "only part of the network is used here")]

#[path = "replication/network.rs"]
mod network;

use network::{Disk, Network};
use tidewatch_observed::{Action, BATCH_UPDATES_MAX, Update, Value};

fn resident_mb() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() / 1000
}

/// Each of the other members has written one value of its own, and no shared key.
#[test]
fn a_batch_of_shared_keys_does_not_take_a_gigabyte() {
    let set = |key| Update { key, action: Action::Set(Value::Int(1)) };
    let (mut network, mut log) = (Network::ring(480, &[]), Vec::new());
    for node in 1..480 {
        network.try_write(node, &[set(format!("p{:03}/r", node + 1))]).unwrap();
    }
    network.run(0.2);
    network.nodes[1..].iter().for_each(|node| log.extend(node.disk.log.iter().skip(1).cloned()));
    network.restart_on(0, Disk { log, ..Disk::default() });
    assert_eq!(network.nodes[0].replica.view().cells(), 479);

    let [private, shared] = ["p001", "fleet"].map(|owner| {
        let batch: Vec<_> = (0..BATCH_UPDATES_MAX).map(|at| set(format!("{owner}/{at}"))).collect();
        let before = resident_mb();
        network.write(0, &batch);
        resident_mb().saturating_sub(before)
    });
    assert!(shared < 200, "its own keys took {private} MB, and as many shared ones {shared} MB");
}
