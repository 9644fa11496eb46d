//! Who gets in, and what bad input gets.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};

use crate::commands::{Run, command, run};
use crate::http::{Caller, described_routes};
use crate::support::{Fleet, Process, TIDEWATCH, decide, lockout, until};

fn token(fleet: &Fleet, words: &str) -> Run {
    run(fleet, &format!("token {words} --dir p001"))
}

fn configure(fleet: &Fleet, edit: impl FnOnce(String) -> String) {
    let path = fleet.folder(0).join("config.toml");
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
}

#[test]
fn an_outsider_gets_nothing_from_any_route() {
    let fleet = Fleet::live(2);
    let outsider = Caller::outsider(&fleet, 0);
    let mut routes = described_routes(&outsider);
    assert!(routes.len() >= 9, "{routes:?}");
    routes.push(("GET".into(), "/v1/unheard-of".into()));
    let strangers = [
        outsider.clone(),
        outsider.bearing(""),
        outsider.bearing("guess"),
        outsider.bearing(&fleet.nodes[1].token),
        outsider.with("Authorization", &format!("Basic {}", fleet.nodes[0].token)),
    ];
    for stranger in strangers {
        for (method, path) in &routes {
            let answer = stranger.send(method, path, "");
            answer.problem(401, "unauthorized");
            assert_eq!(answer.headers["www-authenticate"], "Bearer");
        }
    }
    for disguised in ["//v1/status", "/%76%31/status", "/console/../v1/status"] {
        outsider.get(disguised).problem(404, "not_found");
    }
}

#[test]
fn tokens_have_roles_and_come_and_go_while_the_node_runs() {
    let fleet = Fleet::live(1);
    let issue = |words| Caller::outsider(&fleet, 0).bearing(token(&fleet, words).exits(0).trim());
    let viewer = issue("issue vera --role viewer");
    let sensor = issue("issue scada --role telemetry");
    let operator = issue("issue olaf --role operator");
    assert!(token(&fleet, "issue olaf --role viewer").exits(1).contains("exists already"));
    assert!(token(&fleet, "list").exits(0).contains("scada  telemetry"));

    assert_eq!(viewer.get("/v1/whoami").expect(200), json!({"name": "vera", "role": "viewer"}));
    viewer.get("/v1/lockouts").expect(200);
    for (method, path) in described_routes(&viewer).iter().filter(|(method, _)| method != "GET") {
        viewer.send(method, path, "{}").problem(403, "forbidden");
    }
    sensor.propose(&lockout("T1")).problem(403, "forbidden");
    assert_eq!(operator.grant(lockout("T1"))["operator"], "olaf");

    let mut watching = viewer.stream("");
    watching.next().unwrap();
    token(&fleet, "revoke vera").exits(0);
    viewer.get("/v1/status").problem(401, "unauthorized");
    operator.grant(lockout("T2"));
    assert_eq!(watching.next(), None, "a stream outlived its token");

    fs::write(fleet.folder(0).join("tokens.json"), "[{").unwrap();
    operator.get("/v1/lockouts").problem(503, "tokens_unreadable");
    viewer.get("/v1/status").problem(503, "tokens_unreadable");
}

/// `spoil` is given the path of the tokens, once they have been moved from there.
fn only_what_is_vital_is_admitted_after(spoil: impl Fn(&Path)) {
    let fleet = Fleet::live(2);
    let issue = |words| Caller::outsider(&fleet, 0).bearing(token(&fleet, words).exits(0).trim());
    let (plant, viewer) =
        (issue("issue scada --role telemetry"), issue("issue vera --role viewer"));
    let (leaver, operator) = (issue("issue leo --role operator"), Caller::operator(&fleet, 0));
    let id = operator.grant(lockout("T1"))["id"].clone();
    token(&fleet, "revoke leo").exits(0);
    leaver.get("/v1/status").problem(401, "unauthorized");
    let (path, aside) = (fleet.folder(0).join("tokens.json"), fleet.dir.path().join("aside"));
    fs::rename(&path, &aside).unwrap();
    spoil(&path);

    let say = |caller: &Caller, word: Value| {
        caller.send("POST", "/v1/turbines/T1/isolation", &word.to_string())
    };
    let retraction = json!({"kind": "isolation", "isolated": false, "turbine": "T1"});
    for said in [say(&plant, json!({"isolated": false})), operator.propose(&retraction)] {
        assert_eq!(Caller::operator(&fleet, 1).outcome(&said.expect(202))["status"], "final");
    }
    operator.send("POST", "/v1/drafts", &retraction.to_string()).expect(201);
    viewer.get("/v1/status").expect(200);
    viewer.get("/v1/whoami").expect(200);
    say(&viewer, json!({"isolated": false})).problem(403, "forbidden");
    for refused in [
        say(&leaver, json!({"isolated": false})),
        say(&plant, json!({"isolated": true, "lockout": id})),
        operator.propose(&json!({"kind": "release", "lockout": id})),
        operator.send("POST", "/v1/drafts", &lockout("T2").to_string()),
        viewer.get("/v1/lockouts"),
    ] {
        refused.problem(503, "tokens_unreadable");
    }

    // Opening a pipe releases whoever waits at its other end.
    let pipe = fs::File::options().read(true).write(true).open(&path);
    fs::rename(&aside, &path).unwrap();
    drop(pipe);
    until("the tokens to be read", || viewer.get("/v1/lockouts").status == 200);
}

#[test]
fn retractions_and_status_outlast_tokens_that_are_gone() {
    only_what_is_vital_is_admitted_after(|_| {});
}

#[test]
fn retractions_and_status_outlast_tokens_that_are_damaged() {
    only_what_is_vital_is_admitted_after(|path| fs::write(path, "[{").unwrap());
}

#[test]
fn retractions_and_status_outlast_tokens_whose_reading_hangs() {
    let make_pipe = |path: &Path| Command::new("mkfifo").arg(path).status().unwrap();
    only_what_is_vital_is_admitted_after(|path| assert!(make_pipe(path).success()));
}

#[test]
fn bad_input_gets_a_typed_refusal_and_signs_nothing() {
    let fleet = Fleet::live(1);
    let node = Caller::operator(&fleet, 0);
    let post = |body: &str| node.send("POST", "/v1/decisions", body);
    for malformed in ["", "{", "lockout T1", r#"{"kind":"lockout","turbine":"T1"} x"#] {
        post(malformed).problem(400, "malformed_json");
    }
    post(&format!(r#"{{"kind":{}"#, "[".repeat(100_000))).problem(400, "malformed_json");
    let with = |field: &str, value: Value| {
        let mut decision = lockout("T1");
        decision[field] = value;
        decision
    };
    for invalid in [
        json!([]),
        json!({"turbine": "T1"}),
        json!({"kind": "lockout"}),
        json!({"kind": "release", "lockout": "T1"}),
        with("kind", json!("expel")),
        with("turbine", json!("")),
        with("turbine", json!(42)),
        with("turbine", json!("T1\u{1b}[2K")),
        with("turbine", json!("T".repeat(1000))),
        with("reason", json!("x".repeat(10_000))),
        with("expires_in_s", json!(-1)),
        with("expires_in_s", json!(u64::MAX)),
        with("expires_in", json!(5)),
        with("operator", json!("someone else")),
    ] {
        node.propose(&invalid).problem(400, "invalid_request");
    }
    let long_key = node.with("Idempotency-Key", &"k".repeat(1000));
    long_key.propose(&lockout("T1")).problem(400, "invalid_request");
    post(&" ".repeat(2 << 20)).problem(413, "too_large");
    // More than the kernel will buffer, so the answer is heard only if the node reads it all.
    let huge = " ".repeat(32 << 20);
    post(&huge).problem(413, "too_large");
    Caller::outsider(&fleet, 0).send("POST", "/v1/decisions", &huge).problem(401, "unauthorized");

    let unknown = format!("/v1/decisions/{}", "0".repeat(64));
    for path in ["/v1/nothing", "/nothing", "/v1/decisions/T1", "/v1/decisions/%ff", &unknown] {
        node.get(path).problem(404, "not_found");
    }
    for query in ["order?after=-1", "order/stream?after=x", "lockouts?stale=maybe"] {
        node.get(&format!("/v1/{query}")).problem(400, "invalid_request");
    }
    for wait in ["-1", "NaN", "soon"] {
        node.get(&format!("{unknown}?wait={wait}")).problem(400, "invalid_request");
    }
    let far = node.get(&format!("/v1/order?after={}", u64::MAX));
    assert_eq!(far.expect(200), json!({"entries": [], "next": null}));
    node.with("Last-Event-ID", "x").get("/v1/order/stream").problem(400, "invalid_request");
    node.send("DELETE", &unknown, "").problem(405, "method_not_allowed");

    let mut raw = TcpStream::connect(fleet.nodes[0].api).unwrap();
    raw.write_all(b"\x16\x03\x01 this is not HTTP\r\n\r\n").unwrap();
    let _ = raw.read_to_end(&mut Vec::new());
    assert_eq!(node.grant(lockout("T1"))["position"], 1);
}

#[test]
fn beyond_loopback_the_api_needs_tls_or_a_waiver() {
    let fleet = Fleet::found(1);
    // Reserved for documentation: no machine has it, so nothing is ever exposed.
    configure(&fleet, |config| config.replace(&fleet.nodes[0].api.to_string(), "192.0.2.1:7401"));
    assert!(run(&fleet, "run --dir p001").exits(1).contains("no TLS"));
    configure(&fleet, |config| config.replace("plain_http = false", "plain_http = true"));
    let node = Process::start(&mut command(&fleet, "run --dir p001"));
    node.prints("does not have the address in `api`, 192.0.2.1");
    node.prints("started, with peers on");
}

#[test]
fn tls_is_served_and_the_commands_check_its_certificate() {
    let mut fleet = Fleet::found(1);
    let certify = || rcgen::generate_simple_self_signed([fleet.nodes[0].api.ip().to_string()]);
    let (ours, other) = (certify().unwrap(), certify().unwrap());
    let write = |name, pem: String| fs::write(fleet.folder(0).join(name), pem).unwrap();
    write("api.pem", ours.cert.pem());
    write("other.pem", other.cert.pem());
    let tls = r#"tls = { certificate = "api.pem", key = "api.key" }"#;
    configure(&fleet, |config| format!("{tls}\n{config}"));
    write("api.key", other.signing_key.serialize_pem());
    assert!(run(&fleet, "run --dir p001").exits(1).contains("is not the key of"));

    write("api.key", ours.signing_key.serialize_pem());
    fleet.start(0);
    run(&fleet, "lockout T1 --ca p001/api.pem").exits(0);
    assert!(run(&fleet, "status --ca p001/other.pem").exits(1).contains("certificate"));
    assert!(run(&fleet, "status").exits(1).contains("certificate"));
    assert!(fleet.client(0).get::<Value>("/v1/status").is_err(), "plain HTTP was answered");
    assert!(run(&fleet, "doctor --dir p001").printed.contains("it is live"));
}

#[test]
fn the_doctor_fails_an_expired_certificate_until_the_node_serves_a_new_one() {
    let mut fleet = Fleet::found(1);
    let certify = |fleet: &Fleet, from, to| {
        let (key, mut it) =
            (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::default());
        [it.not_before, it.not_after] = [from, to].map(|year| rcgen::date_time_ymd(year, 1, 1));
        fs::write(fleet.folder(0).join("api.pem"), it.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(fleet.folder(0).join("api.key"), key.serialize_pem()).unwrap();
    };
    let fails = |fleet: &Fleet, subject: &str, saying: &str| {
        let printed = run(fleet, "doctor --dir p001").printed;
        printed.lines().any(|it| it.starts_with(&format!("FAIL  {subject}")) && it.contains(saying))
    };
    let tls = r#"tls = { certificate = "api.pem", key = "api.key" }"#;
    configure(&fleet, |config| format!("{tls}\n{config}"));
    certify(&fleet, 2100, 2101);
    assert!(fails(&fleet, "api", "only from 2100"));
    certify(&fleet, 2000, 2001);
    assert!(fails(&fleet, "api", "expired at 2001"));
    fleet.start(0);
    until("the node", || run(&fleet, "doctor --dir p001").printed.contains("it is live"));
    certify(&fleet, 2000, 2100);
    assert!(!fails(&fleet, "api", ""));
    until("word of the old one", || fails(&fleet, "tls", "Restart the node"));
}

#[test]
fn a_flood_of_idle_connections_leaves_the_node_its_file_descriptors() {
    let fleet = Fleet::found(1);
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"ulimit -n 128 && exec "$0" run --dir "$1""#, TIDEWATCH]);
    let node = Process::start(limited.arg(fleet.folder(0)));
    node.prints("started");
    let client = fleet.client(0);
    client.get::<Value>("/v1/status").unwrap();

    let _flood: Vec<_> =
        (0..300).map(|_| TcpStream::connect(fleet.nodes[0].api).unwrap()).collect();
    // The client keeps its connection. Checking its token takes a descriptor, as the log does.
    assert_eq!(decide(&client, lockout("T1"))["status"], "final");
}
