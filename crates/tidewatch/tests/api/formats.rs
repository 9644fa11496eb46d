//! A folder that a real node wrote in each disk format, and the answers that it then gave. The
//! key in it was made for the purpose, and guards nothing.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use serde_json::{Map, Value, json};
use tidewatch_host::release::THIS;

use crate::commands::run;
use crate::http::Caller;
use crate::support::{Fleet, eventually, lockout, output_of};

const KEPT: &str = "genesis.json node.key successions.json data";

/// Each path, and the part of its answer that comes from the disk.
const READS: [(&str, &str); 6] = [
    ("/v1/order?after=0", "entries"),
    ("/v1/lockouts?", "lockouts"),
    ("/v1/members?", "members"),
    ("/v1/observed?prefix=", "values"),
    ("/v1/observed/history?key=p001/speed", "updates"),
    ("/v1/observed/history?key=fleet/alarms", "updates"),
];

fn shell(fleet: &Fleet, fixture: &Path, script: &str) {
    let mut shell = Command::new("sh");
    output_of(shell.args(["-ec", script]).current_dir(fleet.folder(0)).env("FIXTURE", fixture));
}

fn first_lockout(node: &Caller) -> Value {
    node.with("Idempotency-Key", "first").propose(&lockout("T1")).expect(202)["id"].clone()
}

fn answers(fleet: &Fleet) -> Value {
    let node = Caller::operator(fleet, 0);
    let read = |(path, part): (&str, &str)| {
        let answer = eventually(path, || {
            Some(node.get(&format!("{path}&stale=true"))).filter(|it| it.status == 200)
        });
        (path.to_owned(), answer.json()[part].clone())
    };
    let mut answers = Map::from_iter(READS.map(read));
    answers.insert("repeated".into(), first_lockout(&node));
    answers.into()
}

fn pin(fixture: &Path) {
    let mut fleet = Fleet::live(1);
    let node = Caller::operator(&fleet, 0);
    let held = first_lockout(&node);
    node.outcome(&json!({"id": held}));
    node.grant(json!({"kind": "dispatch", "lockout": held, "crew": "C3", "reason": "gearbox"}));
    let released = node.grant(lockout("T2"));
    node.grant(json!({"kind": "release", "lockout": released["id"]}));
    run(&fleet, "motion draft motion weight p001 2 --via p001").exits(0);
    for steward in [1, 2] {
        let key = format!("--key stewards/steward{steward}.key --genesis genesis.json");
        run(&fleet, &format!("motion approve motion {key}")).exits(0);
    }
    run(&fleet, "motion propose motion").exits(0);
    let last = node.grant(lockout("T3"));
    for updates in [
        json!([{"key": "p001/speed", "set": 11.4, "unit": "rpm"}, {"key": "p001/mode", "set": "run"},
               {"key": "fleet/alarms", "insert": "A7"}, {"key": "p001/gone", "set": true}]),
        json!([{"key": "p001/speed", "set": 12, "quality": "uncertain"}, {"key": "fleet/n", "add": -3},
               {"key": "fleet/alarms", "insert": "A20"}, {"key": "fleet/alarms", "remove": "A7"},
               {"key": "p001/gone", "delete": true}]),
    ] {
        node.send("POST", "/v1/observed", &json!({"updates": updates}).to_string()).expect(200);
    }
    let proof = format!("/v1/decisions/{}/proof", last["id"].as_str().unwrap());
    let proof = eventually("a proof", || Some(node.get(&proof)).filter(|it| it.status == 200));
    let answers = answers(&fleet);
    fleet.stop(0);
    shell(
        &fleet,
        fixture,
        &format!(r#"rm -rf "$FIXTURE"; mkdir "$FIXTURE"; cp -r {KEPT} "$FIXTURE""#),
    );
    fs::write(fixture.join("answers.json"), format!("{answers:#}\n")).unwrap();
    fs::write(fixture.join("proof.json"), proof.text).unwrap();
}

/// A later release may add fields.
fn says_all_of(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(_), Value::Object(then)) => {
            then.iter().all(|(field, then)| says_all_of(&now[field], then))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len()
                && now.iter().zip(then).all(|(now, then)| says_all_of(now, then))
        }
        _ => now == then,
    }
}

#[test]
fn a_folder_in_every_disk_format_that_is_read_gives_the_answers_that_it_did() {
    // Format 8 is of rules 5, and opens only once those are closed: see tests/cases/upgrades.py.
    for format in THIS.disk.iter().filter(|it| it.version > 8) {
        let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
        let fixture = fixtures.join(format!("disk-{}", format.version));
        if format.version == THIS.disk[0].version && env::var_os("TIDEWATCH_PIN_FORMATS").is_some()
        {
            pin(&fixture);
        }
        let mut fleet = Fleet::found(1);
        shell(&fleet, &fixture, &format!(r#"rm -rf {KEPT}; cp -r "$FIXTURE"/* ."#));
        run(&fleet, "proof verify p001/proof.json --genesis p001/genesis.json").exits(0);
        fleet.start(0);
        let then = fs::read_to_string(fixture.join("answers.json")).unwrap().parse().unwrap();
        let now = answers(&fleet);
        assert!(
            says_all_of(&now, &then),
            "the format has changed: see docs/how-to/upgrades.md\n{now:#}"
        );
    }
}
