//! This release beside the lab's made-up later ones, whose bytes are rubbish to it.

use std::process::Command;

use serde_json::{Value, json};
use tidewatch_fleet::RULES_NEWEST;

use crate::office::{Office, REFUSED};
use crate::support::{Process, TIDEWATCH, eventually, lockout, output_of, until};

fn await_announcement(office: &Office, at: &str, name: &str, rules: u16) {
    until(&format!("{name} to announce rules {rules}"), || {
        let members = office.get(at, "/v1/members");
        let mut members = members["members"].as_array().unwrap().iter();
        members.any(|member| member["name"] == name && member["rules"] == rules)
    });
}

fn advice(office: &Office, name: &str) -> String {
    eventually("word that it must be upgraded", || {
        office.get(name, "/v1/status")["must_upgrade"].as_str().map(String::from)
    })
}

fn checksums(office: &Office, name: &str) -> String {
    office.shell(&format!("find {name} -type f | sort | xargs sha256sum"))
}

#[test]
fn a_node_keeps_all_that_it_saved_through_an_upgrade_and_back() {
    // Alone, so that nothing can come back from a peer.
    let mut office = Office::found(&["a"]);
    let mut saved = Vec::new();
    let mut save_and_check = |office: &Office| {
        office.await_status("a", "state", "live");
        let (client, number) = (office.client("a"), saved.len());
        let line =
            format!("lockout T{number} --idempotency-key {number} --json {}", office.at("a"));
        saved.push((office.run(&line), line));
        let update = |n| json!({"key": format!("a/bulk/{n}"), "set": format!("{:x}", rand::random::<u128>()).repeat(120)});
        // Enough to close a segment of history.
        for _ in 0..14 {
            let bulk = json!({"updates": (0..200).map(update).collect::<Vec<_>>()});
            client.post::<Value>("/v1/observed", &bulk).unwrap();
        }
        client
            .post::<Value>("/v1/observed", &json!({"updates": [{"key": "a/n", "add": 1}]}))
            .unwrap();

        assert_eq!(office.order("a").len(), saved.len());
        saved.iter().for_each(|(record, line)| assert_eq!(&office.run(line), record));
        assert_eq!(office.get("a", "/v1/observed?key=a/n")["values"][0]["value"], saved.len());
        let past = office.get("a", "/v1/observed/history?key=a/n");
        assert_eq!(
            (past["updates"].as_array().unwrap().len(), &past["gaps"]),
            (saved.len(), &json!([]))
        );
    };
    save_and_check(&office);
    office.stop("a");
    office.upgrade("a", "");
    save_and_check(&office);
    office.stop("a");

    let before = checksums(&office, "a");
    office.fails("run --dir a", 1, "first run its `tidewatch roll-back`");
    assert_eq!(checksums(&office, "a"), before, "a disk that is refused is untouched");

    output_of(&mut office.next_release("roll-back --dir a"));
    office.start("a");
    save_and_check(&office);
}

#[test]
fn new_rules_come_in_once_enough_can_run_them_and_whoever_can_not_is_told_what_to_do() {
    let names = ["a", "b", "c", "d", "e", "f", "g", "h", "present", "absent"];
    let (mut office, next) = (Office::found(&names), RULES_NEWEST + 1);
    office.kill("absent");
    for name in &names[..7] {
        office.upgrade(name, "");
        await_announcement(&office, "present", name, next);
    }
    let too_soon = office.approve("a", &format!("rules {next}"), &["s1", "s2"]);
    office.fails(&office.proposing(&too_soon, "a"), REFUSED, "not_ready");
    office.upgrade("h", "");
    await_announcement(&office, "a", "h", next);
    office.grant("present", lockout("T1"));

    office.enact("a", &format!("rules {next}"));
    until("the rules to be confirmed", || office.get("b", "/v1/members")["rules"] == next);
    office.grant("b", lockout("T2"));
    office.start("absent");
    let mut pending = Vec::new();
    for name in ["present", "absent"] {
        assert!(advice(&office, name).contains(&format!("has brought in rules {next}")));
        until("it to leave the fleet", || office.get(name, "/v1/status")["peers"] == 0);
        office.fails(&format!("lockouts {}", office.at(name)), 1, "not_current");
        office.fails(&format!("doctor --dir {name}"), 1, "Install the fleet's release");
        let held = office.get(name, "/v1/lockouts?stale=true").to_string();
        // With its quotes, or a time such as 2027-01-05T20:00 would match.
        assert!(!held.contains("\"T2\""), "{name} judged by rules that it lacks");
        let add = json!({"updates": [{"key": "fleet/n", "add": 1}]});
        (0..3).for_each(|_| _ = office.client(name).post::<Value>("/v1/observed", &add).unwrap());
        pending.push(office.client(name).post::<Value>("/v1/decisions", &lockout(name)).unwrap());
    }
    for (name, record) in ["present", "absent"].into_iter().zip(pending) {
        office.upgrade(name, "");
        let path = format!("/v1/decisions/{}", record["id"].as_str().unwrap());
        until("what it saved to be final", || office.get(name, &path)["status"] == "final");
    }

    until("their readings to arrive", || {
        office.get("a", "/v1/observed?key=fleet/n")["values"][0]["value"] == 6
    });

    office.kill("absent");
    let refusal = office.next_release("roll-back --dir absent").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("there is no way back"));
}

#[test]
fn a_node_that_has_confirmed_new_rules_is_not_rolled_back() {
    let (mut office, next) = (Office::found(&["a", "b", "c", "d"]), RULES_NEWEST + 1);
    for name in ["a", "b", "c", "d"] {
        office.upgrade(name, "");
        await_announcement(&office, "a", name, next);
    }
    office.stop("d");
    office.enact("a", &format!("rules {next}"));
    office.grant("a", lockout("T1"));
    office.stop("a");
    let refusal = office.next_release("roll-back --dir a").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("has confirmed rules"));

    // One that has not may go back, and so calls them off.
    output_of(&mut office.next_release("roll-back --dir d"));
    office.start("d");
    office.upgrade("a", "");
    await_announcement(&office, "a", "d", RULES_NEWEST);
    office.grant("d", lockout("T2"));
    office.grant("a", lockout("T3"));
    office.stop("a");
    output_of(&mut office.next_release("roll-back --dir a"));
}

#[test]
fn a_node_whose_wire_format_is_no_longer_spoken_is_told_what_to_do() {
    let mut office = Office::found(&["a", "b", "c", "d"]);
    for name in ["a", "b", "c"] {
        office.upgrade(name, "--after-next");
    }
    assert!(advice(&office, "d").contains("no longer speak wire format"));
    office.await_status("a", "state", "live");
    assert_eq!(office.get("a", "/v1/status")["must_upgrade"], Value::Null);
    office.upgrade("d", "");
    office.grant("d", lockout("T1"));
}

/// Its data under a new fleet's node, and then the whole folder, with its data and without.
#[test]
fn a_folder_in_disk_format_7_is_refused_untouched() {
    let mut office = Office::found(&["a"]);
    office.kill("a");
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/disk-7");
    let (too_old, old_rules) = ("disk format 7, which is too old", "under rules 4");
    for (harm, refusal) in [
        (format!("rm -r a/data; cp -r '{old}/data' a").as_str(), too_old),
        ("rm a/data/format", too_old),
        (&format!("cp -r '{old}'/* a"), old_rules),
        ("rm -r a/data", old_rules),
        ("sed -i '/\"rules\"/d' a/genesis.json", "founded before releases could be upgraded"),
    ] {
        office.shell(harm);
        let before = checksums(&office, "a");
        office.fails("run --dir a", 1, refusal);
        assert_eq!(checksums(&office, "a"), before);
    }
}

#[test]
fn a_folder_whose_fleet_is_still_on_rules_5_is_left_as_it_is_and_its_proof_holds() {
    let mut office = Office::found(&["a"]);
    office.kill("a");
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/disk-8");
    office.shell(&format!("rm -r a/data; cp -r '{old}'/* a"));
    let before = checksums(&office, "a");
    let mut run = Command::new(TIDEWATCH);
    let node = Process::start(run.arg("run").arg("--dir").arg(office.path("a")));
    node.prints("release 0.3.0 first");
    drop(node);
    office.run("proof verify a/proof.json --genesis a/genesis.json");
    assert_eq!(checksums(&office, "a"), before);
}
