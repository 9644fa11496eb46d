//! Equivocators that genesis does not name.

use std::fs;

use serde_json::{Value, json};
use tidewatch_api_types::Record;
use tidewatch_fleet::{Crypto, Evidence, Hash, Height, IncarnationId, MemberId, Purpose, trial};
use tidewatch_ledger::{Decision, Ledger, Origin, Proposal, Request};

use crate::office::Office;
use crate::support::{lockout, until};

const FOUNDERS: [&str; 4] = ["a", "b", "c", "d"];

/// Where evidence has the two things that were signed.
const AGGREGATES: [&str; 2] = ["/evidence/sums/0", "/evidence/sums/1"];
const CLAIMS: [&str; 2] = ["/evidence/claims/first", "/evidence/claims/second"];

#[test]
fn a_later_member_that_forks_only_its_round_blocks_is_proven_by_two_aggregates() {
    a_later_member_is_proven("fork", "d", &[("two events", AGGREGATES)]);
}

/// One that holds a turbine forks its round blocks and its proposal blocks together, and either
/// proof may be the first.
#[test]
fn a_later_member_that_forks_its_events_is_proven_with_genesis_alone() {
    a_later_member_is_proven(
        "fork",
        "e",
        &[("two events", AGGREGATES), ("two proposal blocks", CLAIMS)],
    );
}

#[test]
fn a_later_member_that_forks_its_observed_stream_is_proven_with_genesis_alone() {
    a_later_member_is_proven("fork-stream", "e", &[("two histories", CLAIMS)]);
}

#[test]
fn a_proof_is_served_while_no_quorum_can_order_it() {
    let mut office = Office::found(&["a", "b", "c", "d", "e"]);
    office.grant("e", lockout("T1"));
    ["c", "d", "e"].iter().for_each(|name| office.kill(name));
    office.start_liar("e", "fork-stream");
    let listed = |office: &Office, name| {
        let all = office.get(name, "/v1/equivocations?stale=true")["equivocations"].take();
        let each = all.as_array().into_iter().flatten();
        Value::from_iter(each.map(|it| json!([it["member"], it["expelled"]])))
    };
    for name in ["a", "b"] {
        until("the proof", || listed(&office, name) == json!([["e", false]]));
    }
    office.kill("e");
    office.run(&format!("proof save e fork.json {}", office.at("a")));
    assert!(office.run("proof verify fork.json --genesis genesis.json").contains("e equivocated"));

    ["c", "d"].iter().for_each(|name| office.start(name));
    until("the expulsion", || listed(&office, "a") == json!([["e", true]]));
}

#[test]
fn a_refounding_leaves_out_a_proven_forker_unless_it_is_told_to_keep_it() {
    let mut office = Office::found(&["a", "b", "c", "d", "e"]);
    office.grant("e", lockout("T1"));
    office.await_status("a", "certified_position", 1);
    ["c", "d", "e"].iter().for_each(|name| office.kill(name));
    office.start_liar("e", "fork-stream");
    until("the proof", || {
        office.get("a", "/v1/equivocations?stale=true")["equivocations"][0]["member"] == "e"
    });
    let draft = |file: &str, flags: &str| {
        let said = office.run(&format!(
            "refound draft {file} --genesis genesis.json {} {flags}",
            office.at("a")
        ));
        let draft: Value = serde_json::from_slice(&fs::read(office.path(file)).unwrap()).unwrap();
        (said, draft["lost"].clone())
    };
    let (said, lost) = draft("strict.json", "--lost c d");
    assert!(
        said.contains("e HAS EQUIVOCATED, and is left out") && lost == json!(["c", "d", "e"]),
        "{said}"
    );
    let (said, lost) = draft("lenient.json", "--lost c d --keep e");
    assert!(
        said.contains("e HAS EQUIVOCATED, and KEEPS its vote") && lost == json!(["c", "d"]),
        "{said}"
    );
}

fn a_later_member_is_proven(character: &str, holder: &str, forks: &[(&str, [&str; 2])]) {
    let mut office = Office::found(&FOUNDERS);
    let load = office.load(&["a", "b"]);
    office.new_node("e", "");
    office.take_in("e", "a");
    let held = office.grant(holder, lockout("T1"));

    office.start_liar("e", character);
    for name in FOUNDERS {
        until(&format!("e to have no vote at {name}"), || {
            office.get(name, "/v1/members")["members"][4]["weight"] == 0
        });
    }
    office.kill("e");
    load.must_be_final_at(&office, &FOUNDERS);
    let expulsions = office.order("c").into_iter().filter(|record| record["kind"] == "expel");
    assert_eq!(expulsions.count(), 1);
    let lockouts = office.get("c", "/v1/lockouts")["lockouts"].take();
    assert!(lockouts.as_array().unwrap().iter().any(|live| live["id"] == held));

    let save = format!("proof save e fork.json {}", office.at("c"));
    until("the proof", || office.attempt(&save).0 == 0);
    FOUNDERS.iter().for_each(|name| office.kill(name));
    let verify = "proof verify fork.json --genesis genesis.json";
    let verdict = office.run(verify);
    assert!(verdict.contains("e equivocated"), "{verdict}");
    let (_, [first, second]) = *forks.iter().find(|it| verdict.contains(it.0)).expect(&verdict);

    let proof: Value =
        serde_json::from_slice(&fs::read(office.path("fork.json")).unwrap()).unwrap();

    let (first, second_signature) = (proof.pointer(first).unwrap(), format!("{second}/signature"));
    let tamperings = [
        ("/member", json!("a")),
        ("/successions", json!([])),
        (second, first.clone()),
        (&second_signature, first["signature"].clone()),
    ];
    for (path, value) in tamperings {
        let mut tampered = proof.clone();
        *tampered.pointer_mut(path).unwrap() = value;
        fs::write(office.path("fork.json"), tampered.to_string()).unwrap();
        office.fails(verify, 1, "does NOT hold");
    }
}

/// Two accusers race, and the second has both proofs.
#[test]
fn an_expulsion_names_only_those_that_it_expels() {
    let genesis = trial::genesis(&[1; 7]);
    let (crypto, mut ledger) = (Crypto::new(genesis.fleet()), Ledger::found(&genesis));
    let fork = |member: u16| {
        let (key, height) = (trial::member_key(member.into()), Height { epoch: 0, round: 1 });
        let sign = |it| {
            crypto.sign_aggregate(&key, MemberId(member), Purpose::Event, height, Hash([it; 32]))
        };
        Evidence::of_aggregates(&crypto, &[&sign(1), &sign(2)]).unwrap()
    };
    let named = [vec![fork(5)], vec![fork(5), fork(6)]].map(|evidence| {
        let origin =
            Origin { author: MemberId(0), start: IncarnationId(1), sequence: ledger.position() };
        let (key, request) =
            (trial::member_key(0), Request::by("tidewatch", Decision::Expel(evidence)));
        let proposal = Proposal::sign(&crypto, &key, origin, genesis.founded, request);
        let entries = ledger.apply(&crypto, genesis.founded, [&proposal]);
        Record::ordered(&entries[0], ledger.roster()).subject.member.unwrap()
    });
    assert_eq!(named, ["p006", "p007"], "it names one that it did not expel");
}
