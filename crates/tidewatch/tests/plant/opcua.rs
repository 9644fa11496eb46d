//! The OPC UA bridge between a real node and Python's `asyncua`, as a turbine and as SCADA.

use std::net::SocketAddr;
use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_storage::folder::tokens::{Role, Tokens};

use crate::support::plant::{example, opcua_bridge, trust_the_refused, turbine};
use crate::support::{Fleet, Process, TIDEWATCH, decide, lockout, output_of, own_address, until};

fn bridge(fleet: &Fleet, settings: &str) -> Process {
    let name = format!("bridge{}", rand::random::<u32>());
    let token = Tokens::at(&fleet.folder(0)).issue(&name, Role::Telemetry).unwrap();
    opcua_bridge(fleet, &token, settings)
}

/// Only a fleet with a register calls a turbine isolated.
pub fn with_register() -> Fleet {
    let mut fleet = Fleet::with_register(4);
    fleet.start_all();
    fleet
}

/// At p001, with a supervisor's key.
pub fn sam_runs(fleet: &Fleet, line: &str) {
    let words = line.split(' ').chain(["--key", "people/sam.key", "--fleet", "."]);
    output_of(Command::new(TIDEWATCH).args(words).current_dir(&fleet.dir));
}

fn source(address: SocketAddr, work: &str) -> String {
    format!("[[source]]\nname = 'T042'\nurl = 'opc.tcp://{address}/'\n{work}")
}

const WORD: &str =
    "isolated = 'nsu=urn:example:wind;s=Isolated'\nturbine = 'nsu=urn:example:wind;s=Name'";
const ROTOR: &str = "nodes = ['nsu=urn:example:wind;s=WROT']";

fn reading(fleet: &Fleet, key: &str) -> Value {
    let answer = fleet.client(0).get::<Value>(&format!("/v1/observed?key=p001/{key}"));
    answer.unwrap_or_default()["values"][0].clone()
}

#[track_caller]
fn rotor_reads(fleet: &Fleet, value: f64, quality: &str) {
    until(&format!("{value} and {quality}"), || {
        let rotor = reading(fleet, "T042/WROT/RotSpd");
        rotor["value"] == value && rotor["quality"] == quality
    });
}

#[test]
fn a_trusted_turbine_is_followed_through_bad_values_and_outages() {
    let (mut fleet, address) = (Fleet::live(1), own_address(4840));
    let mut server = turbine(fleet.dir.path(), address, &[]);
    let bridge = bridge(&fleet, &source(address, ROTOR));
    bridge.prints("its certificate is refused");
    assert_eq!(reading(&fleet, "T042/WROT/RotSpd"), Value::Null);
    trust_the_refused(&fleet);

    rotor_reads(&fleet, 11.4, "good");
    let rotor = reading(&fleet, "T042/WROT/RotSpd");
    assert!(rotor["unit"] == "rpm" && rotor["source_time"].is_string(), "{rotor}");
    assert!(bridge.prints("an array").contains("WROT/Pitches"));
    until("the count", || reading(&fleet, "opcua/dropped")["value"] == 1);
    server.type_line("RotSpd bad");
    rotor_reads(&fleet, 11.4, "bad");

    // Every change while the node is away is saved when it is back.
    fleet.kill(0);
    server.type_line("RotSpd 1");
    bridge.prints("saving is held up");
    (2..=20).for_each(|speed| server.type_line(&format!("RotSpd {speed}")));
    fleet.start(0);
    rotor_reads(&fleet, 20.0, "good");
    let path = "/v1/observed/history?key=p001/T042/WROT/RotSpd&from=2020-01-01T00:00:00Z";
    let history: Value = fleet.client(0).get(path).unwrap();
    let speeds = history["updates"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["update"]["set"].as_f64().unwrap());
    let speeds: Vec<_> = speeds.filter(|speed| *speed != 11.4).collect();
    assert_eq!(speeds, (1..=20).map(f64::from).collect::<Vec<_>>());

    server.signal(Signal::STOP);
    rotor_reads(&fleet, 20.0, "stale");
    bridge.prints("until the next session");
    drop(server);
    let _server = turbine(fleet.dir.path(), address, &[]);
    rotor_reads(&fleet, 11.4, "good");
}

#[test]
fn a_turbine_is_given_its_password() {
    let (fleet, address) = (Fleet::live(1), own_address(4840));
    let _server = turbine(fleet.dir.path(), address, &["--login"]);
    let bridge = |password| {
        let login = format!("login = {{ user = 'bridge', password = '{password}' }}");
        bridge(&fleet, &source(address, &format!("{ROTOR}\n{login}")))
    };
    let guessing = bridge("a guess");
    trust_the_refused(&fleet);
    guessing.prints("BadUserAccessDenied");
    drop(guessing);
    let _bridge = bridge("sesame");
    rotor_reads(&fleet, 11.4, "good");
}

#[test]
fn a_turbine_that_will_not_encrypt_is_not_read() {
    let (fleet, address) = (Fleet::live(1), own_address(4840));
    let _server = turbine(fleet.dir.path(), address, &["--unencrypted"]);
    bridge(&fleet, &source(address, ROTOR)).prints("no endpoint that is signed and encrypted");
}

#[test]
fn a_turbines_isolation_report_is_ordered_and_is_unknown_while_it_cannot_tell() {
    let (fleet, address) = (with_register(), own_address(4840));
    let (mut server, node) = (turbine(fleet.dir.path(), address, &[]), fleet.client(0));
    let bridge = bridge(&fleet, &source(address, WORD));
    trust_the_refused(&fleet);
    bridge.prints("proposed the plant's word");
    sam_runs(&fleet, "lockout T042");
    let (yes, no) = (("true", "isolated"), ("false", "not_isolated"));
    for (said, state) in [yes, no, yes, ("bad", "unknown"), yes] {
        server.type_line(&format!("Isolated {said}"));
        until(state, || {
            let situation: Value = node.get("/v1/lockouts/T042").unwrap_or_default();
            situation["isolation_state"]["state"] == state
        });
    }
    assert_eq!(bridge.lines_with("proposed the plant's word").len(), 4);
}

#[test]
fn a_turbine_answers_another_bridges_retraction_only_by_turning_false_and_true_again() {
    let (fleet, address) = (Fleet::live(1), own_address(4840));
    let (mut server, node) = (turbine(fleet.dir.path(), address, &[]), fleet.client(0));
    let start = || bridge(&fleet, &source(address, WORD));
    let is_isolated = || {
        let situation: Value = node.get("/v1/lockouts/T042").unwrap_or_default();
        situation["lockout"]["isolation"]["isolated"] == true
    };
    let proposals = |bridge: &Process| bridge.lines_with("proposed the plant's word").len();
    let first = start();
    trust_the_refused(&fleet);
    decide(&node, lockout("T042"));
    server.type_line("Isolated true");
    until("the word", is_isolated);
    let anothers = json!({"isolated": false, "bridge": "another"});
    node.post::<Value>("/v1/turbines/T042/isolation", &anothers).unwrap();
    first.prints("does not answer");
    drop(first);

    let bridge = start();
    bridge.prints("does not answer");
    server.type_line("Isolated bad");
    bridge.prints("no good boolean");
    server.type_line("Isolated true");
    until("it to be read", || bridge.lines_with("does not answer").len() == 2);
    assert!(!is_isolated());
    server.type_line("Isolated false");
    until("its retraction", || proposals(&bridge) == 1);
    server.type_line("Isolated true");
    until("the word", is_isolated);
}

#[test]
fn trusted_scada_reads_lockout_state_with_bad_quality_unless_it_is_current() {
    let (mut fleet, address) = (with_register(), own_address(4840));
    let (host, port, dir) = (address.ip(), address.port(), fleet.dir.path().to_owned());
    let bridge =
        bridge(&fleet, &format!("[serve]\nhost = '{host}'\nport = {port}\nturbines = ['T042']"));
    bridge.prints("serving");
    let scada = |flags: &[&str]| {
        let url = format!("opc.tcp://{address}/");
        Process::start(example("scada.py").arg(&dir).args([&url, "T042"]).args(flags))
    };
    for flags in [&["--unencrypted"][..], &[]] {
        let mut refused = scada(flags);
        until("it to be turned away", || refused.child.try_wait().unwrap().is_some());
        refused.prints("uaerrors");
        assert_eq!(refused.lines_with("T042."), [""; 0]);
    }
    trust_the_refused(&fleet);

    let scada = scada(&[]);
    let shows = |field: &str, value: &str| {
        let last = || scada.lines_with(&format!("T042.{field} ")).pop();
        until(&format!("{field} {value}"), || last().is_some_and(|line| line.ends_with(value)));
    };
    scada.prints("it can't be written");
    shows("State", "free Good");
    for line in ["lockout T042", "dispatch T042 C3", "isolated T042"] {
        sam_runs(&fleet, line);
    }
    shows("Crew", "C3 Good");
    shows("SafeToBoard", "True Good");

    fleet.process(0).signal(Signal::STOP);
    shows("SafeToBoard", "BadNoCommunication");
    fleet.process(0).signal(Signal::CONT);
    shows("State", "locked Good");
    // The bridge's node answers, and hears no supermajority.
    [1, 2].into_iter().for_each(|node| fleet.kill(node));
    for field in ["State", "Free", "SafeToBoard", "Lockout", "Crew"] {
        shows(field, "None BadNoCommunication");
    }
}
