//! What a liar can leave in a neighbour's memory. It is a file of its own, since it reads the size of
//! the whole process.

use std::time::Duration;

use tidewatch_fleet::{Hash, Height, MEMBERS_MAX, MemberId, MemberSet, codec};
use tidewatch_ledger::Act;
use tidewatch_node::wire::{Message, Want, Wanted};
use tidewatch_node::{Input, MESSAGE_BYTES_MAX};
use tidewatch_order::Parents;
use tidewatch_sim::{Fleet, Layout, PROMISED, Profile, Stewards, Violation};

const MEBIBYTE: usize = 1 << 20;

fn resident_mebibytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<usize>().unwrap() * 1024 / MEBIBYTE
}

/// Each liar sends 64 wants for a round that will never come. That is a minute of its link.
#[test]
fn wants_for_a_round_that_never_comes_do_not_fill_a_nodes_memory() -> Result<(), Violation> {
    let mut fleet = Fleet::started(Layout::new(7, Profile::GEO), 1);
    fleet.settle(PROMISED)?;
    let last = MemberSet::from_iter([MemberId(MEMBERS_MAX as u16 - 1)]);
    let bytes = codec::encode(&Message::Want(Want {
        height: Height { epoch: u64::MAX, round: 0 },
        wanted: Wanted::Branches(Parents(vec![(Hash::ZERO, last); 7200])),
    }));
    assert!(bytes.len() <= MESSAGE_BYTES_MAX);

    let before = resident_mebibytes();
    for liar in [1, 2] {
        for _ in 0..64 {
            let (peer, clock) = (fleet.hosts[liar].member, fleet.hosts[0].clock(fleet.now()));
            let input = Input::Received { peer, bytes: bytes.clone() };
            fleet.hosts[0].node_mut().unwrap().step(clock, input, &mut Vec::new());
            fleet.run(Duration::from_secs(1))?;
        }
        let member = fleet.genesis.members[liar].name.clone();
        assert!(Stewards::default().propose(&mut fleet, 0, Act::Remove { member }));
        fleet.run(PROMISED)?;
        assert!(fleet.audit().roster().active(fleet.hosts[liar].member).is_none());
        println!("liar {liar} is removed, and {} MiB are left", resident_mebibytes() - before);
    }
    let grown = resident_mebibytes().saturating_sub(before);
    assert!(grown < 100, "two liars that are gone have left {grown} MiB in one node");
    Ok(())
}
