use std::fs;
use std::thread::sleep;
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_storage::folder::Config;

use crate::office::{Office, REFUSED};
use crate::support::{lockout, own_address, until};

const ALL: [&str; 4] = ["a", "b", "c", "d"];

#[test]
fn a_motion_takes_enough_current_stewards_once_and_moves_little_weight() {
    let office = Office::found(&ALL);
    let load = office.load(&["b", "c"]);
    let refuses = |file: &str, code| office.fails(&office.proposing(file, "a"), REFUSED, code);
    refuses(&office.approve("a", "weight a 2", &["s1", "s1"]), "not_approved");
    refuses(&office.approve("a", "weight a 2", &["s1", "a/node.key"]), "not_approved");
    refuses(&office.approve("a", "weight a 9", &["s1", "s2"]), "too_much_weight");

    let heavier = office.approve("a", "weight a 2", &["s1", "s3"]);
    office.run(&office.proposing(&heavier, "a"));
    office.enact("a", "weight a 1");
    refuses(&heavier, "approval_used");

    office.run("new steward s4");
    office.enact("a", "stewards --stewards s3.pub s4.pub --needed 2");
    refuses(&office.approve("a", "weight b 2", &["s1", "s2", "s3"]), "not_approved");
    office.run(&office.proposing(&office.approve("a", "weight b 2", &["s3", "s4"]), "a"));
    office.await_status("d", "weight", json!(office.get("a", "/v1/status")["weight"]));
    assert_eq!(office.get("a", "/v1/members")["members"][1]["weight"], 2);
    load.must_be_final_at(&office, &ALL);
}

#[test]
fn a_key_is_rotated_under_load_with_no_hand_on_the_node_and_no_proposal_lost() {
    let mut office = Office::found(&ALL);
    let load = office.load(&["a", "d"]);
    let count = |office: &Office| {
        let update = json!({"updates": [{"key": "d/transfers", "add": 1}]});
        office.client("d").post::<serde_json::Value>("/v1/observed", &update).unwrap();
    };
    count(&office);
    office.run("backup --dir d thief");
    office.run("new key --dir d");
    let next = fs::read_to_string(office.path("d/next.key")).unwrap();

    // With c dark, nothing is decided again until d votes with its new key.
    office.kill("c");
    office.enact("a", "rotate d d/next.key.pub");
    office.grant("a", lockout("T1"));
    assert_eq!(fs::read_to_string(office.path("d/node.key")).unwrap(), next);

    count(&office);

    // A node that knows only genesis takes what d signed with either key.
    office.lose_disk("c");
    let _ = fs::remove_file(office.path("c/successions.json"));
    office.start("c");
    load.must_be_final_at(&office, &ALL);
    until("both updates to show at c", || {
        office.get("c", "/v1/observed?prefix=d/")["values"][0]["value"] == 2
    });

    office.kill("d");
    office.start("thief");
    office.grant("a", lockout("T2"));
    let stolen = office.get("d", "/v1/status");
    assert_eq!((&stolen["peers"], &stolen["has_been_live"]), (&json!(0), &json!(false)));
}

#[test]
fn a_removed_member_that_has_its_next_key_saves_a_retraction_for_its_readmission() {
    let office = Office::found(&ALL);
    office.grant("d", lockout("T1"));
    // One that has not seen its removal would save the word anyway, and the others may hang up first.
    until("it to see its removal", || {
        office.enact("a", "remove d");
        sleep(Duration::from_secs(2));
        let has_seen = office.get("d", "/v1/status")["standing"] == "removed";
        if !has_seen {
            office.run("new key --dir d");
            office.enact("a", "readmit d d/next.key.pub");
            until("it to switch", || !office.path("d/next.key").exists());
            office.await_status("d", "voting", true);
        }
        has_seen
    });
    let word = json!({"kind": "isolation", "isolated": false, "turbine": "T1"});
    let refusal = office.client("d").propose(&word, "too soon").unwrap_err();
    assert!(format!("{refusal:?}").contains("not_a_member"), "{refusal:?}");
    office.run("new key --dir d");
    until("it to be saved", || office.client("d").propose(&word, "word").is_ok());
    office.enact("a", "readmit d d/next.key.pub");
    until("it to be ordered", || {
        let is_the_word = |it: &Value| it["author"] == "d" && it["kind"] == "isolation";
        office.order("a").iter().any(|it| is_the_word(it) && it["status"] == "final")
    });
    assert_eq!(office.get("a", "/v1/lockouts/T1")["lockout"]["isolation"]["isolated"], false);
}

#[test]
fn a_removed_member_returns_under_a_new_key_and_at_a_new_address() {
    let mut office = Office::found(&ALL);
    let load = office.load(&["a", "b"]);
    office.enact("a", "remove d");
    office.kill("d");
    let peer = own_address(7400);
    let config = toml::to_string(&Config { peer, ..office.config("d") }).unwrap();
    fs::write(office.path("d/config.toml"), config).unwrap();
    office.run("new key --dir d");
    office.start("d");

    office.enact("a", "readmit d d/next.key.pub");
    office.enact("a", &format!("address d {peer}"));
    office.await_status("d", "voting", true);
    office.kill("c");
    office.grant("d", lockout("T1"));

    // A newcomer can start from the new address.
    office.start("c");
    office.new_node("e", "");
    office.take_in("e", "d");
    load.must_be_final_at(&office, &["a", "b", "c", "d", "e"]);
}

#[test]
fn a_dark_holders_lockout_is_handed_over_and_its_dispatch_overridden() {
    let mut office = Office::found(&ALL);
    let id = office.grant("d", lockout("T1"));
    let crew = office.grant("d", json!({"kind": "dispatch", "lockout": id, "crew": "C1"}));
    office.kill("d");
    until("the dispatch to show at b", || {
        office.get("b", "/v1/lockouts")["lockouts"][0]["dispatch"]["id"] == crew
    });

    office.fails(
        &format!("motion draft {} m.json override {id}", office.at("b")),
        1,
        "must record its reason",
    );
    let early = office.approve("b", &format!("override {id} --reason sunk"), &["s1", "s2"]);
    office.fails(&office.proposing(&early, "b"), REFUSED, "crew_aboard");

    office.enact("b", &format!("handover {id} b --reason sunk"));
    let live = &office.get("b", "/v1/lockouts")["lockouts"][0];
    assert_eq!([&live["id"], &live["holder"], &live["dispatch"]["id"]], [&id, "b", &crew]);

    office.enact("b", &format!("override {crew} --reason ashore"));
    office.grant("b", json!({"kind": "release", "lockout": id}));
    let order = office.one_order(&["a", "b", "c"]);
    assert_eq!([&order[2]["status"], &order[2]["code"]], ["refused", "crew_aboard"]);
    assert_eq!([&order[4]["kind"], &order[4]["reason"]], ["override", "ashore"]);
}

#[test]
fn an_empty_disk_finds_the_fleet_by_itself_after_every_other_key_has_changed() {
    let mut office = Office::found(&ALL);
    office.kill("d");
    for name in ["a", "b", "c"] {
        office.run(&format!("new key --dir {name}"));
        let via = if name == "a" { "b" } else { "a" };
        office.enact(via, &format!("rotate {name} {name}/next.key.pub"));
        until("the key to be switched", || !office.path(&format!("{name}/next.key")).exists());
        office.grant(via, lockout(name));
    }
    office.lose_disk("d");
    office.start("d");
    office.await_status("d", "voting", true);
    office.one_order(&ALL);
}

fn draft_of_turbines(office: &Office, csv: &str) -> (i32, String) {
    office.shell("rm -f motion.json; mkdir -p register");
    fs::write(office.path("register/turbines.csv"), csv).unwrap();
    office.attempt("motion draft --via a motion.json register --register register")
}

#[test]
fn a_turbine_does_not_lose_its_platform_to_the_spelling_of_a_column() {
    let office = Office::empty();
    let draft = |columns| {
        draft_of_turbines(&office, &format!("name,latitude,longitude,{columns}\nT1,54,6,a,true\n"))
    };
    for columns in ["Platform,Needs Isolation", "platform,serviced,groups"] {
        let (_, printed) = draft(columns);
        assert!(printed.contains("platform a. It is in no group."), "{columns}: {printed}");
    }
    let (code, printed) = draft("platfrom,serviced");
    assert!(code == 1 && printed.contains("platfrom"), "{printed}");
}

#[test]
fn a_motion_that_is_too_large_to_propose_is_not_signed() {
    let office = Office::found(&["a"]);
    let draft = |turbines: usize| {
        let rows: String = (0..turbines).map(|it| format!("T{it},54,6,none,false\n")).collect();
        draft_of_turbines(
            &office,
            &format!("name,latitude,longitude,platform,needs_isolation\n{rows}"),
        )
        .0
    };
    assert_eq!(draft(420), 1);
    let approve = |key| format!("motion approve motion.json --genesis genesis.json --key {key}");
    let most = Vec::from_iter(1..420).partition_point(|&turbines| draft(turbines) == 0);
    let is_signed =
        |&turbines: &usize| draft(turbines) == 0 && office.attempt(&approve("s1")).0 == 0;
    (1..=most).rev().find(is_signed).unwrap();
    office.run(&approve("s2"));
    let (_, printed) = office.attempt(&format!("motion propose motion.json {}", office.at("a")));
    assert!(printed.contains("at position 1"), "{printed}");
}
