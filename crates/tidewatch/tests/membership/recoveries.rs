//! The recoveries in `docs/how-to/recovery.md`, step by step.

use std::fs;

use serde_json::json;

use crate::office::Office;
use crate::support::{eventually, lockout, until};

const ALL: [&str; 4] = ["a", "b", "c", "d"];

#[test]
fn a_machine_of_which_nothing_is_left_is_replaced_and_still_holds_its_lockout() {
    let mut office = Office::found(&ALL);
    let id = office.grant("d", lockout("T1"));
    let (peer, via) = (office.config("d").peer, office.config("a").peer);
    office.kill("d");
    fs::remove_dir_all(office.path("d")).unwrap();

    office.new_node_at("d", peer, "");
    office.fails("join --dir d --genesis genesis.json", 1, "--via");
    office.enact("a", "rotate d d/card.json");
    office.run(&format!("join --dir d --genesis genesis.json --via {via} --wait 120"));
    office.start("d");
    office.await_status("d", "state", "live");
    office.await_status("d", "voting", true);
    office.kill("c");
    office.grant("d", json!({"kind": "release", "lockout": id}));
}

#[test]
fn an_equivocator_is_proven_its_crew_handed_over_and_it_is_readmitted() {
    let mut office = Office::found(&ALL);
    let id = office.grant("d", lockout("T1"));
    office.grant("d", json!({"kind": "dispatch", "lockout": id, "crew": "C1"}));
    office.start_liar("d", "fork");
    let at_a = office.at("a");
    until("a proof", || office.attempt(&format!("proof save d fork.json {at_a}")).0 == 0);
    assert!(office.run("proof verify fork.json --genesis genesis.json").contains("d equivocated"));
    office.kill("d");
    office.run("backup --dir d kept");

    let (_, table) = eventually("the lockouts", || {
        Some(office.attempt(&format!("lockouts {at_a}"))).filter(|(code, _)| *code == 0)
    });
    let is_short_id = |cell: &&str| cell.len() == 12 && hex::decode(cell).is_ok();
    for grant in table.split_whitespace().filter(is_short_id) {
        office.enact("a", &format!("handover {grant} a --reason expelled"));
    }
    until("the crew to be cleared", || office.attempt(&format!("clear C1 {at_a}")).0 == 0);
    office.grant("a", json!({"kind": "release", "lockout": id}));

    // The proof is to be had some seconds before the expulsion is ordered.
    office.await_status("a", "epoch", 1);
    office.run("new key --dir d");
    office.enact("a", "readmit d d/next.key.pub");
    office.start("d");
    office.await_status("d", "voting", true);
    office.kill("c");
    office.grant("d", lockout("T2"));
    office.one_order(&["a", "b", "d"]);
}

#[test]
fn a_founder_that_loses_its_data_still_knows_the_newest_roster() {
    let mut office = Office::found(&ALL);
    office.enact("a", "address b 127.0.0.9:7400");
    let saved = office.path("d").join("successions.json");
    until("the roster to be saved", || fs::read_to_string(&saved).unwrap().contains("certificate"));
    ALL.iter().for_each(|node| office.lose_disk(node));
    assert!(office.run("join --dir d").contains("at epoch 1"));
}
