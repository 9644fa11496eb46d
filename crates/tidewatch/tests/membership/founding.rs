use std::fs;

use crate::office::Office;
use crate::support::lockout;

#[test]
fn a_newcomer_admitted_under_load_votes_and_a_removed_member_is_shut_out() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    let load = office.load(&["a", "b"]);
    office.new_node("e", "--vessel");
    let via = office.config("a").peer;
    let joining = format!("join --dir e --genesis genesis.json --via {via} --wait 2");
    office.fails(&joining, 1, "did not take the key");

    office.take_in("e", "a");
    office.grant("e", lockout("T1"));
    office.enact("b", "remove d");
    office.await_status("d", "peers", 0);
    let unheard: serde_json::Value =
        office.client("d").post("/v1/decisions", &lockout("T2")).unwrap_or_default();

    // Of a, b, c and e, three are needed.
    office.kill("c");
    office.grant("a", lockout("T2"));
    load.must_be_final_at(&office, &["a", "b", "e"]);
    assert!(office.order("a").iter().all(|record| record["id"] != unheard["id"]));
    assert_ne!(office.get("d", "/v1/status")["state"], "live");
}

#[test]
fn a_fleet_that_can_not_decide_without_its_newcomer_still_takes_it_in() {
    let mut office = Office::found(&["a"]);
    for (name, via) in [("b", "a"), ("c", "b")] {
        office.new_node(name, "");
        office.take_in(name, via);
        office.grant(name, lockout(name));
    }
    assert_eq!(office.one_order(&["a", "b", "c"]).len(), 4);
}

#[test]
fn a_proof_holds_offline_after_every_founder_has_gone() {
    let mut office = Office::found(&["a", "b", "c"]);
    let id = office.grant("a", lockout("T1"));
    for name in ["x", "y", "z", "w"] {
        office.new_node(name, "");
        office.take_in(name, "a");
        office.await_status(name, "voting", true);
    }
    for founder in ["a", "b", "c"] {
        office.enact("x", &format!("remove {founder}"));
        office.kill(founder);
    }

    // It knows nobody from genesis who is left, and has to fetch the decision that it proves.
    office.lose_disk("w");
    office.start("w");
    office.get("w", &format!("/v1/decisions/{id}/proof"));
    office.run(&format!("proof save {id} proof.json {}", office.at("w")));
    ["x", "y", "z", "w"].iter().for_each(|name| office.kill(name));

    let verify = "proof verify proof.json --genesis genesis.json";
    let verdict = office.run(verify);
    assert!(verdict.contains("lockout T1 is final") && verdict.contains("not that the lockout"));
    let proof = fs::read_to_string(office.path("proof.json")).unwrap();
    fs::write(office.path("proof.json"), proof.replace("\"T1\"", "\"T2\"")).unwrap();
    office.fails(verify, 1, "does NOT hold");
}
