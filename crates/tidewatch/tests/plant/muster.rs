//! Counting people, by the commands and the API, on real processes.

use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewatch_api_types::DeclarationDraft;
use tidewatch_cli::keystore::Key;
use tidewatch_cli::signing::Signer;
use tidewatch_client::ClientError;
use tidewatch_storage::folder::Interests;

use crate::support::{Fleet, TIDEWATCH, eventually, until};

const P001: usize = 0;
const P002: usize = 1;
const V001: usize = 3;

/// Whether it succeeded, and all that it printed, with single spaces. A word `@name` is that person's key.
fn attempt(fleet: &Fleet, node: usize, line: &str) -> (bool, String) {
    let word =
        |it: &str| it.strip_prefix('@').map_or(it.into(), |it| format!("--key=people/{it}.key"));
    let mut command = Command::new(TIDEWATCH);
    command.current_dir(&fleet.dir).args(line.split(' ').map(word));
    let output = command
        .env("TIDEWATCH_FLEET", ".")
        .env("TIDEWATCH_NODE", &fleet.nodes[node].name)
        .output()
        .unwrap();
    let printed = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
    (output.status.success(), Vec::from_iter(printed.split_whitespace()).join(" "))
}

#[track_caller]
fn run(fleet: &Fleet, node: usize, line: &str) -> String {
    let (has_succeeded, printed) = attempt(fleet, node, line);
    assert!(has_succeeded, "{line}: {printed}");
    printed
}

#[track_caller]
fn fails(fleet: &Fleet, node: usize, line: &str, why: &str) {
    let (has_succeeded, printed) = attempt(fleet, node, line);
    assert!(!has_succeeded && printed.contains(why), "{line}: {printed}");
}

/// Gives the whole muster.
#[track_caller]
fn shows(fleet: &Fleet, node: usize, words: &str) -> String {
    eventually(&format!("the muster at node {node} to say {words:?}"), || {
        Some(run(fleet, node, "muster")).filter(|it| it.contains(words))
    })
}

fn live_fleet() -> Fleet {
    let mut fleet = Fleet::with_register_under_sky(5, Duration::from_millis(20));
    fleet.start_all();
    fleet
}

fn cut_off(fleet: &Fleet, node: usize) {
    fleet.sky().island().insert(node);
    fleet.await_state(node, "isolated");
}

#[test]
fn an_evacuation_with_a_dark_vessel_that_restarts_accounts_for_everyone_and_frees_nothing() {
    let mut fleet = live_fleet();
    for line in [
        "lockout T042 @sam",
        "dispatch T042 C3 @sam",
        "lock-on T042 @ada @bo",
        "transfer cat cy --to ashore @cat",
    ] {
        run(&fleet, V001, line);
    }
    let morning = shows(&fleet, P001, "ashore 2");
    for row in [
        "T042 3 2",
        "unknown 2",
        "Ada Okafor C3 T042 lock on",
        "Sam Whitlock C3 T042 crew dispatched",
    ] {
        assert!(morning.contains(row), "{row}: {morning}");
    }

    // Each side of the cut starts a roll call, and counts its own.
    cut_off(&fleet, V001);
    run(&fleet, P001, "roll-call start --reason lightning @cat");
    shows(&fleet, P002, "7 of 7 are UNACCOUNTED FOR");
    fails(&fleet, P002, "roll-call start @dag", "roll_call_under_way");
    run(&fleet, P002, "transfer cat cy --crew C4 --to ashore @sue");
    assert!(run(&fleet, V001, "roll-call start @ada").contains("Use the radio too"));
    run(&fleet, V001, "transfer ada bo --to v001 @sam");
    let (_, pending) = attempt(&fleet, V001, "lock-off T042 @ada @bo --wait 0 --expires-in 5");
    assert!(pending.contains("PENDING"), "{pending}");
    fleet.kill(V001);
    fleet.start(V001);
    let aboard = shows(&fleet, V001, "5 of 7 are UNACCOUNTED FOR");
    assert!(aboard.contains("NOT CURRENT") && aboard.contains("v001 sam at v001"), "{aboard}");
    shows(&fleet, V001, "lock still on T042; lock-off of T042 is OUT OF TIME");
    shows(&fleet, P001, "Sightings made at v001 may be missing");
    assert!(shows(&fleet, P001, "3 of 7 are UNACCOUNTED FOR").contains("T042 3 3 2"));

    // Each roll call keeps its count, until the vessel's is ended and its people are signed for again.
    fleet.sky().island().clear();
    shows(&fleet, P001, "it has accounted for 2");
    let both = shows(&fleet, V001, "it has accounted for 4");
    assert!(both.contains("7 of 7 are UNACCOUNTED FOR"), "{both}");
    let id = &both.split_once("by ada at v001 Its id is ").unwrap().1[..8];
    fails(&fleet, V001, "roll-call end --only 12 @sam", "`only`");
    fails(&fleet, V001, &format!("roll-call end --only {id} @sam"), "5 of 7 unaccounted for");
    run(&fleet, V001, &format!("roll-call end --only {id} --anyway @sam"));
    shows(&fleet, P001, "3 of 7 are UNACCOUNTED FOR");
    run(&fleet, V001, "transfer ada bo --to v001 @sam");

    // The locks are still on, and their lock-offs show as expired, after a restart too.
    shows(&fleet, P001, "1 of 7 are UNACCOUNTED FOR");
    let expired = || run(&fleet, P001, "muster").matches("lock-off of T042 EXPIRED").count() == 2;
    until("both lock-offs to show as expired", expired);
    fleet.kill(P001);
    fleet.start(P001);
    fleet.await_state(P001, "live");
    assert!(shows(&fleet, P001, "1 of 7 are UNACCOUNTED FOR").contains("lock-off of T042 EXPIRED"));
    let missing = run(&fleet, P001, "muster --unaccounted");
    assert!(missing.contains("Sam Whitlock") && !missing.contains("Ada Okafor"), "{missing}");
    fails(&fleet, P001, "clear C3 @sam", "has a lock on");
    fails(&fleet, P001, "roll-call end @cat", "1 of 7 unaccounted for");

    fleet.await_state(V001, "live");
    shows(&fleet, V001, "EXPIRED");
    run(&fleet, V001, "ask-again @ada @bo");
    run(&fleet, V001, "transfer sam --to v001 @ada");
    shows(&fleet, P002, "All 7 are accounted for");
    until("the locks to be off", || !run(&fleet, P002, "muster").contains("T042"));
    assert!(run(&fleet, P002, "muster --place v001").contains("Ada Okafor C3 v001"));
    fails(&fleet, P002, "roll-call end @dag", "not_supervisor");
    run(&fleet, P002, "roll-call end @sue");
    shows(&fleet, V001, "No roll call is under way");
}

#[test]
fn a_signed_sighting_counts_in_no_later_roll_call_at_no_other_node_and_not_once_its_key_is_revoked()
{
    let fleet = &live_fleet();
    let (node, other) = (fleet.client(P001), fleet.client(P002));
    run(fleet, P001, "roll-call start @cat");
    let draft: DeclarationDraft =
        node.post("/v1/transfers", &json!({"people": ["bo"], "to": "v001"})).unwrap();
    let ada = Signer {
        person: "ada".into(),
        key: Key::open(&fleet.dir.path().join("people/ada.key")).unwrap(),
    };
    let signing = ada.sign_declaration(&draft.declaration, draft.fleet).unwrap();
    let signed = json!({"declaration": draft.declaration, "signing": signing});
    node.post::<Value>("/v1/declarations", &signed).unwrap();
    shows(fleet, P002, "6 of 7 are UNACCOUNTED FOR");

    run(fleet, P001, "roll-call start --again @cat");
    node.post::<Value>("/v1/declarations", &signed).unwrap();
    let refusal = |answer: Result<Value, _>| match answer {
        Err(ClientError::Problem(problem)) => problem.to_string(),
        other => panic!("{other:?}"),
    };
    assert!(refusal(other.post("/v1/declarations", &signed)).contains("only that node takes it"));
    let mut edited = signed.clone();
    edited["declaration"]["says"] = node
        .post::<Value>("/v1/transfers", &json!({"people": ["bo"], "to": "v001"}))
        .unwrap()["declaration"]["says"]
        .take();
    assert!(refusal(node.post("/v1/declarations", &edited)).contains("bad_signature"));
    let saved: Value = node.get("/v1/observed?prefix=p001/$alarms/roll-calls/").unwrap();
    let deletion = json!({"updates": [{"key": saved["values"][0]["key"], "delete": true}]});
    assert!(refusal(node.post("/v1/observed", &deletion)).contains("only the node itself writes"));
    assert!(
        shows(fleet, P002, "7 of 7 are UNACCOUNTED FOR")
            .contains("Bo Lindqvist C3 v001 ada at p001")
    );

    run(fleet, P001, "transfer bo --to v001 @ada");
    shows(fleet, P002, "6 of 7 are UNACCOUNTED FOR");
    run(fleet, P001, "register revoke ada @cy");
    let revoked = shows(fleet, P002, "UNACCOUNTED; signed with a key that has ended");
    assert!(revoked.contains("7 of 7 are UNACCOUNTED FOR"), "{revoked}");
}

#[test]
fn a_roll_call_does_not_end_as_drafted_once_a_sighted_person_has_locked_on() {
    let fleet = &live_fleet();
    let node = fleet.client(P001);
    run(fleet, P001, "lockout T042 --crew C3 @sam");
    run(fleet, P001, "roll-call start @cat");
    run(fleet, P001, "transfer ada bo sam cat cy --crew C4 --to ashore @cat");
    let draft: DeclarationDraft = node.post("/v1/roll-calls/end", &json!({})).unwrap();
    let cat = Signer {
        person: "cat".into(),
        key: Key::open(&fleet.dir.path().join("people/cat.key")).unwrap(),
    };
    let signing = cat.sign_declaration(&draft.declaration, draft.fleet).unwrap();
    let end = json!({"declaration": draft.declaration, "signing": signing});

    run(fleet, P001, "lock-on T042 @ada");
    assert!(run(fleet, P001, "muster --unaccounted").contains("Ada Okafor C3 T042"));
    let refusal = node.post::<Value>("/v1/declarations", &end).unwrap_err();
    assert!(refusal.to_string().contains("1 of 7 unaccounted for"), "{refusal}");

    run(fleet, P001, "transfer ada --to v001 @sam");
    for _ in ["first try", "repeat"] {
        node.post::<Value>("/v1/declarations", &end).unwrap();
        shows(fleet, P001, "No roll call is under way");
    }
}

#[test]
fn a_bad_transfer_or_filter_names_its_field_and_saves_nothing() {
    let fleet = &live_fleet();
    fails(fleet, P001, "transfer ada bob --to v001 @sam", "`people[1]`");
    fails(
        fleet,
        P001,
        "transfer ada --to v01 @sam",
        "`to`: \"v01\" is no turbine, no member, and not `ashore` or `unknown`. The nearest are v001",
    );
    fails(fleet, P001, "transfer --crew C9 --to v001 @sam", "--crew C9");
    fails(fleet, P001, "transfer ada --to v001", "give one --key");
    fails(fleet, P001, &format!("transfer{} bob --to v001 @sam", " ada".repeat(100)), "bob");
    fails(fleet, P001, "muster --place T24", "`place`");
    fails(fleet, P001, "muster --unaccounted", "no_roll_call");
    fails(fleet, P001, "roll-call end @sam", "no_roll_call");
    fails(fleet, P001, &format!("roll-call start --reason {} @sam", "x".repeat(2000)), "`reason`");
    fails(fleet, P001, "ask-again @ada", "no expired lock-off of ada");
    let too_many = json!({"people": vec!["ada"; 101], "to": "ashore"});
    let refusal = fleet.client(P001).post::<Value>("/v1/transfers", &too_many).unwrap_err();
    assert!(refusal.to_string().contains("1 to 100 names"), "{refusal}");
    shows(fleet, P001, "unknown 7");
}

#[test]
fn a_roll_call_reaches_a_metered_vessel_at_once_and_outlasts_the_disk_of_the_node_that_began_it() {
    let mut fleet = Fleet::with_register_under_sky(5, Duration::from_millis(20));
    let interests =
        Interests { farms: Vec::new(), prefixes: vec!["p003/".into()], period_s: Some(86_400) };
    fleet.configure(V001, |config| config.interests = Some(interests));
    fleet.start_all();
    run(&fleet, P001, "observed set p001/speed 1");
    until("the vessel to take p001 only on a period", || {
        run(&fleet, V001, "observed list p001/speed --json").contains("delayed")
    });
    // For a moment after a founding, every author is on a new disk and may lack updates.
    until("the founding to be over", || !run(&fleet, V001, "muster").contains("may be missing"));
    run(&fleet, P001, "roll-call start @cat");
    run(&fleet, P001, "transfer cat cy --to ashore @cat");
    assert!(!shows(&fleet, V001, "5 of 7 are UNACCOUNTED FOR").contains("may be missing"));
    shows(&fleet, P002, "5 of 7 are UNACCOUNTED FOR");

    fleet.kill(P001);
    std::fs::remove_dir_all(fleet.folder(P001).join("data")).unwrap();
    fleet.start(P001);
    fleet.await_state(P001, "live");
    shows(&fleet, P001, "5 of 7 are UNACCOUNTED FOR");
    run(&fleet, P001, "transfer cy --to unknown @cat");
    shows(&fleet, V001, "6 of 7 are UNACCOUNTED FOR");
}
