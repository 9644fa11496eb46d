use serde_json::{Value, json};

use crate::office::Office;
use crate::support::lockout;

#[test]
fn survivors_refound_with_the_order_the_lockouts_and_what_was_pending() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    let theirs = office.grant("d", lockout("T1"));
    office.enact("a", "weight a 2");
    office.grant("d", json!({"kind": "dispatch", "lockout": theirs, "crew": "C1"}));
    ["a", "b"].iter().for_each(|name| office.await_status(name, "certified_position", 3));
    let (order, lockouts) = (office.order("a"), office.get("a", "/v1/lockouts")["lockouts"].take());

    ["c", "d"].iter().for_each(|name| office.kill(name));
    office.await_status("b", "state", "isolated");
    let propose = |office: &Office| office.client("b").propose(&lockout("T2"), "once").unwrap().id;
    let pending = propose(&office);

    let draft = format!("refound draft new.json --genesis genesis.json {} --lost", office.at("a"));
    office.fails(&format!("{draft} d"), 1, "by motion");
    office.run(&format!("{draft} c d"));
    let approve =
        |steward| format!("refound approve new.json --genesis genesis.json --key {steward}");
    office.fails(&approve("s1"), 1, "TWO FLEETS");
    office.run(&format!("{} --accept-risk", approve("s1")));
    office.fails("refound adopt new.json --dir c", 1, "needs 2");
    office.run(&format!("{} --accept-risk", approve("s2")));
    office.fails("refound adopt new.json --dir c", 1, "not in the new fleet");
    office.fails("refound adopt new.json --dir a", 1, "already running");

    // One survivor brings the order along, and the other has to fetch it.
    office.lose_disk("a");
    office.kill("b");
    for name in ["a", "b"] {
        office.run(&format!("refound adopt new.json --dir {name}"));
        office.start(name);
    }
    office.start("c");
    office.await_status("a", "position", 4);
    let continued = office.one_order(&["a", "b"]);
    assert_eq!((&continued[..3], &continued[3]["id"]), (&order[..], &json!(pending)));
    assert_eq!(propose(&office), pending);
    assert_eq!(office.get("a", "/v1/lockouts")["lockouts"][0], lockouts[0]);
    assert!(office.client("a").post::<Value>("/v1/decisions", &lockout("T1")).is_err());
    assert_eq!(office.get("c", "/v1/status")["peers"], 0);

    office.get("a", &format!("/v1/decisions/{theirs}/proof"));
    office.run(&format!("proof save {theirs} proof.json {}", office.at("a")));
    office.run("proof verify proof.json --genesis a/genesis.json");
}

#[test]
fn a_node_does_not_leave_final_decisions_behind_unless_it_is_told_to() {
    let mut office = Office::found(&["a", "b", "c"]);
    office.grant("a", lockout("T1"));
    office.await_status("a", "certified_position", 1);
    office.run(&format!(
        "refound draft new.json --genesis genesis.json {} --lost b c",
        office.at("a")
    ));
    for steward in ["s1", "s2"] {
        office.run(&format!(
            "refound approve new.json --genesis genesis.json --key {steward} --accept-risk"
        ));
    }
    let later = office.grant("a", lockout("T2"));
    // Its next event's flush puts the votes for that decision on its disk.
    office.grant("b", lockout("T3"));
    ["a", "b", "c"].iter().for_each(|name| office.kill(name));

    office.fails("refound adopt new.json --dir a", 1, "lockout T2");
    office.run("refound adopt new.json --dir a --abandon-later-decisions");
    office.start("a");
    office.await_status("a", "position", 2);
    assert_eq!(office.order("a")[1]["id"], later);
}
