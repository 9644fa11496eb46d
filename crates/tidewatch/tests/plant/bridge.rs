//! The bridge between a real node and Mosquitto, with Mosquitto's own clients at the far end.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch_storage::folder::tokens::{Role, Tokens};

use crate::opcua::{sam_runs, with_register};
use crate::support::plant::{example, mosquitto};
use crate::support::{
    Fleet, Process, TIDEWATCH, decide, eventually, lockout, output_of, own_address, until,
};

struct Plant {
    fleet: Fleet,
    broker: SocketAddr,
    token: String,
    version: &'static str,
}

impl Plant {
    fn new() -> Plant {
        Plant::beside(Fleet::live(1))
    }

    fn beside(fleet: Fleet) -> Plant {
        let token = Tokens::at(&fleet.folder(0)).issue("bridge", Role::Telemetry).unwrap();
        Plant { fleet, broker: own_address(18830), token, version: "5" }
    }

    fn file(&self, name: &str, text: &str) -> PathBuf {
        let path = self.fleet.dir.path().join(name);
        fs::write(&path, text).unwrap();
        path
    }

    fn broker(&self, more: &str) -> Process {
        mosquitto(self.fleet.dir.path(), self.broker, more)
    }

    fn restart(&self, mut broker: Process, more: &str) -> Process {
        broker.signal(Signal::TERM);
        broker.child.wait().unwrap();
        self.broker(more)
    }

    fn bridge_command(&self) -> Command {
        let mut command = Command::new(TIDEWATCH);
        command.args(["mqtt", "--map", "scada/=p001/", "--publish", "final", "--bookmark"]);
        command.arg(self.fleet.dir.path().join("bookmark.json"));
        command.args(["--mqtt-version", self.version, "--url", self.fleet.client(0).url()]);
        command
            .env("TIDEWATCH_TOKEN", &self.token)
            .env("XDG_STATE_HOME", self.fleet.dir.path())
            .env("TIDEWATCH_MQTT_BROKER", self.broker.to_string());
        command
    }

    fn bridge(&self) -> Process {
        let bridge = Process::start(&mut self.bridge_command());
        bridge.prints("subscribed");
        bridge
    }

    /// A bridge that does nothing but `work`.
    fn bridge_for(&self, work: &[&str]) -> Process {
        let mut command = Command::new(TIDEWATCH);
        command.arg("mqtt").args(work).args(["--broker", &self.broker.to_string()]);
        command.args(["--mqtt-version", self.version, "--url", self.fleet.client(0).url()]);
        command.env("XDG_STATE_HOME", self.fleet.dir.path());
        Process::start(command.env("TIDEWATCH_TOKEN", &self.token))
    }

    /// What a new subscriber is told at once, or null.
    fn retained(&self, topic: &str) -> Value {
        let mut command = self.mosquitto("mosquitto_sub", topic);
        let printed = command.args(["--retained-only", "-C", "1", "-W", "1"]).output().unwrap();
        serde_json::from_slice(&printed.stdout).unwrap_or_default()
    }

    fn mosquitto(&self, program: &str, topic: &str) -> Command {
        let (host, port) = (self.broker.ip().to_string(), self.broker.port().to_string());
        let mut command = Command::new(program);
        command.args(["-h", &host, "-p", &port, "-q", "1", "-t", topic]);
        command
    }

    /// Returns once the broker has every line of `messages`.
    fn publish(&self, topic: &str, messages: &str) {
        let lines = fs::File::open(self.file("messages", &format!("{messages}\n"))).unwrap();
        output_of(self.mosquitto("mosquitto_pub", topic).arg("-l").stdin(lines));
    }

    fn subscriber(&self) -> Process {
        let lasting = ["-c", "-i", "subscriber"];
        output_of(self.mosquitto("mosquitto_sub", "final").args(lasting).arg("-E"));
        Process::start(self.mosquitto("mosquitto_sub", "final").args(lasting))
    }

    fn value(&self, key: &str) -> Value {
        self.reading(key)["value"].clone()
    }

    fn reading(&self, key: &str) -> Value {
        let answer = self.fleet.client(0).get::<Value>(&format!("/v1/observed?prefix={key}"));
        answer.unwrap_or_default()["values"][0].clone()
    }

    fn lock_out(&self, turbine: &str) {
        let record = decide(&self.fleet.client(0), json!({"kind": "lockout", "turbine": turbine}));
        assert_eq!(record["status"], "final");
    }
}

/// Makes a test of each story in each version of MQTT, beside a fleet of so many nodes.
macro_rules! in_both_versions {
    ($($story:ident: $nodes:literal,)*) => {
        in_both_versions!(in_mqtt_5, "5", $($story: $nodes,)*);
        in_both_versions!(in_mqtt_3_1_1, "3.1.1", $($story: $nodes,)*);
    };
    ($module:ident, $version:literal, $($story:ident: $nodes:literal,)*) => {
        mod $module {
            use super::{Fleet, Plant};
            $(#[test]
            fn $story() {
                super::$story(Plant { version: $version, ..Plant::beside(Fleet::live($nodes)) });
            })*
        }
    };
}

in_both_versions! {
    malformed_messages_are_counted_and_logged_and_stop_nothing: 1,
    no_message_is_lost_when_the_node_the_bridge_or_the_broker_stops: 1,
    a_long_backlog_is_saved_though_the_broker_sends_it_all_at_once: 1,
    sparkplug_is_followed_through_births_deaths_and_a_restart: 1,
    a_turbine_is_unknown_unless_node_and_bridge_are_current: 2,
}

fn malformed_messages_are_counted_and_logged_and_stop_nothing(plant: Plant) {
    let _broker = plant.broker("");
    output_of(plant.mosquitto("mosquitto_pub", "scada/stale").args(["-r", "-m", "1"]));
    let bridge = plant.bridge();

    // The last of these is well formed, and it is the node that refuses it: a register is no set.
    let bad = ["{", "[null]", r#"{"add": 1}"#, &"x".repeat(5000), r#"{"insert": "A20"}"#];
    plant.publish("scada/WROT/RotSpd", &format!("10.2\n{}\n11.4", bad.join("\n")));
    let huge = plant.file("huge", &"x".repeat(2_000_000));
    output_of(plant.mosquitto("mosquitto_pub", "scada/huge").arg("-f").arg(huge));
    plant.publish("scada/state", "\"running\"");

    until("the last message", || plant.value("p001/state") == "running");
    assert_eq!(plant.value("p001/WROT/RotSpd"), 11.4);
    assert_eq!(plant.value("p001/stale"), Value::Null);
    let dropped = bad.len() + 1;
    until("the count", || plant.value("p001/mqtt/malformed") == dropped);
    until("the log", || bridge.lines_with("dropped source=").len() == dropped);
}

fn no_message_is_lost_when_the_node_the_bridge_or_the_broker_stops(mut plant: Plant) {
    let broker = plant.broker("");
    let bridge = plant.bridge();
    let mut sent = 0;
    let mut send = |plant: &Plant| {
        let inserts: Vec<_> =
            (sent..sent + 50).map(|n| json!({"insert": n.to_string()}).to_string()).collect();
        plant.publish("scada/seen", &inserts.join("\n"));
        sent += 50;
        sent
    };
    let all_saved = |plant: &Plant, sent: usize| {
        until("every message", || plant.value("p001/seen").as_array().map(Vec::len) == Some(sent));
    };

    // The bridge holds messages that the node has not saved, and both are killed.
    plant.fleet.process(0).signal(Signal::STOP);
    send(&plant);
    thread::sleep(Duration::from_secs(1));
    drop(bridge);
    plant.fleet.kill(0);
    // The broker restarts with those and more in its queue.
    let sent = send(&plant);
    let broker = plant.restart(broker, "");
    plant.fleet.start(0);
    let bridge = plant.bridge();
    all_saved(&plant, sent);

    // The running bridge outlasts its node...
    plant.fleet.kill(0);
    let sent = send(&plant);
    plant.fleet.start(0);
    all_saved(&plant, sent);

    // ...and a broker that crashes and forgets its subscription.
    let subscriptions = bridge.lines_with("subscribed").len();
    drop(broker);
    fs::remove_file(plant.fleet.dir.path().join("mosquitto.db")).unwrap();
    let _broker = plant.broker("");
    until("a new subscription", || bridge.lines_with("subscribed").len() > subscriptions);
    all_saved(&plant, send(&plant));
}

fn a_long_backlog_is_saved_though_the_broker_sends_it_all_at_once(plant: Plant) {
    let _broker = plant.broker("");
    drop(plant.bridge());
    let readings: Vec<_> = (1..=20_000).map(|reading| reading.to_string()).collect();
    plant.publish("scada/meter", &readings.join("\n"));
    let _bridge = plant.bridge();
    until("the last reading", || plant.value("p001/meter") == 20_000);
}

#[test]
fn a_second_bridge_needs_a_name_of_its_own_and_then_neither_takes_the_others_messages() {
    let plant = Plant::new();
    let _broker = plant.broker("");
    let first = plant.bridge();
    let mut twin = plant.bridge_for(&["--map", "weather/=p001/"]);
    twin.prints("--name");
    assert!(!twin.child.wait().unwrap().success());

    let named = || plant.bridge_for(&["--map", "weather/=p001/", "--name", "weather"]);
    named().prints("subscribed");
    plant.publish("weather/wind", "17");
    plant.publish("scada/state", "true");
    until("the first's message", || plant.value("p001/state") == true);
    let _second = named();
    until("the message that waited for the second", || plant.value("p001/wind") == 17);
    assert_eq!(first.lines_with("subscribed").len(), 1);
    assert_eq!(plant.value("p001/mqtt/malformed"), Value::Null);
}

#[test]
fn final_decisions_are_published_in_order_through_restarts_and_refusals() {
    let mut plant = Plant::new();
    let broker = plant.broker("");
    let subscriber = plant.subscriber();
    plant.lock_out("T1");
    let bridge = plant.bridge();
    plant.lock_out("T2");
    subscriber.prints(r#""T2""#);

    drop(bridge);
    plant.lock_out("T3");
    let bridge = plant.bridge();
    subscriber.prints(r#""T3""#);

    // A broker that refuses a decision has not been given it.
    let rules = plant.file("rules", "topic read #\n");
    let broker = plant.restart(broker, &format!("acl_file {}", rules.display()));
    plant.lock_out("T4");
    plant.lock_out("T5");
    bridge.prints("the broker refuses");
    let _broker = plant.restart(broker, "");
    subscriber.prints(r#""T5""#);

    plant.fleet.kill(0);
    plant.fleet.start(0);
    plant.lock_out("T6");
    subscriber.prints(r#""T6""#);

    let step = |line: &String| {
        let message: Value = serde_json::from_str(line).unwrap();
        format!(
            "{}>{} {}",
            message["previous"],
            message["position"],
            message["turbine"].as_str().unwrap()
        )
    };
    let mut steps: Vec<_> = subscriber.lines_with("turbine").iter().map(step).collect();
    // A restart may repeat the last decision, but never goes further back.
    steps.dedup();
    assert_eq!(steps, ["0>1 T1", "1>2 T2", "2>3 T3", "3>4 T4", "4>5 T5", "5>6 T6"]);
}

#[test]
fn the_loser_of_a_race_is_not_published() {
    let mut plant = Plant::beside(Fleet::found(2));
    let _broker = plant.broker("");
    // Each proposes while the other is down, so both are ordered and one is refused.
    for node in [0, 1] {
        plant.fleet.start(node);
        let lockout = json!({"kind": "lockout", "turbine": "T1"});
        plant.fleet.client(node).post::<Value>("/v1/decisions", &lockout).unwrap();
        plant.fleet.kill(node);
    }
    plant.fleet.start_all();
    until("both", || plant.fleet.client(0).get::<Value>("/v1/status").unwrap()["position"] == 2);
    plant.lock_out("T2");

    let (subscriber, _bridge) = (plant.subscriber(), plant.bridge());
    let last: Value = serde_json::from_str(&subscriber.prints(r#""T2""#)).unwrap();
    assert_eq!([&last["previous"], &last["position"]], [1, 3]);
    assert_eq!(subscriber.lines_with(r#""T1""#).len(), 1);
}

#[test]
fn the_bridge_speaks_tls_and_gives_its_password() {
    let plant = Plant::new();
    let ip = plant.broker.ip().to_string();
    let made = rcgen::generate_simple_self_signed([ip.clone()]).unwrap();
    let certificate = plant.file("broker.pem", &made.cert.pem());
    let key = plant.file("broker.key", &made.signing_key.serialize_pem());
    let passwords = plant.file("passwords", "");
    output_of(
        Command::new("mosquitto_passwd").arg("-b").arg(&passwords).args(["bridge", "sesame"]),
    );
    let (certificate, key, passwords) = (certificate.display(), key.display(), passwords.display());
    let more = format!(
        "password_file {passwords}\nlistener 18831 {ip}\ncertfile {certificate}\nkeyfile {key}"
    );
    let _broker = plant.broker(&more);

    let bridge = |password| {
        let mut command = plant.bridge_command();
        command.args(["--broker", &format!("{ip}:18831"), "--broker-user", "bridge"]);
        command.args(["--broker-ca", &certificate.to_string(), "--broker-password", password]);
        Process::start(&mut command)
    };
    bridge("a guess").prints("NotAuthorized");
    let bridge = bridge("sesame");
    bridge.prints("subscribed");
    plant.publish("scada/state", "true");
    until("the message", || plant.value("p001/state") == true);
}

#[test]
fn plain_text_and_picked_fields_become_readings() {
    let plant = Plant::new();
    let _broker = plant.broker("");
    let bridge = plant.bridge_for(&["--map", "scada/=p001/;field=/rotor/rpm;time=/ts"]);
    bridge.prints("subscribed");
    plant.publish("scada/T1", r#"{"rotor": {"rpm": 11.4}, "ts": "2020-01-01T00:00:00Z"}"#);
    plant.publish("scada/oil", r#"{"value": 61.5, "unit": "°C", "quality": "uncertain"}"#);
    plant.publish("scada/state", "Grid fault");
    until("the last message", || plant.value("p001/state") == "Grid fault");
    let (rotor, oil) = (plant.reading("p001/T1/rotor/rpm"), plant.reading("p001/oil"));
    assert_eq!([&rotor["value"], &rotor["stale"]], [&json!(11.4), &json!(true)]);
    assert_eq!([&oil["unit"], &oil["quality"]], ["°C", "uncertain"]);
}

fn sparkplug_is_followed_through_births_deaths_and_a_restart(plant: Plant) {
    let _broker = plant.broker("");
    let bridge = plant.bridge_for(&["--sparkplug", "wind"]);
    bridge.prints("subscribed");
    let address = [plant.broker.ip().to_string(), plant.broker.port().to_string()];
    let mut edge = Process::start(example("edge_node.py").args(address));
    let reads = |key: &str, value: Value, quality: &str| {
        until(&format!("{key} to be {value} and {quality}"), || {
            let reading = plant.reading(&format!("p001/wind/gateway/{key}"));
            reading["value"] == value && reading["quality"] == quality
        });
    };
    reads("Air", json!(-4), "good");
    reads("T042/RotSpd", json!(11.4), "good");
    edge.type_line("12.1");
    reads("T042/RotSpd", json!(12.1), "good");
    assert_eq!(plant.value("p001/mqtt/malformed"), Value::Null);

    // A change that no bridge heard is learnt from the birth that the next one asks for.
    drop(bridge);
    let witness = Process::start(plant.mosquitto("mosquitto_sub", "spBv1.0/#").args(["-F", "%t"]));
    until("the change to pass", || {
        edge.type_line("9.5");
        !witness.lines_with("DDATA").is_empty()
    });
    let bridge = plant.bridge_for(&["--sparkplug", "wind"]);
    reads("T042/RotSpd", json!(9.5), "good");

    plant.publish("spBv1.0/wind/DDATA/gateway/T042", "rubbish");
    bridge.prints("failed to decode");
    edge.type_line("off");
    reads("T042/RotSpd", json!(9.5), "stale");
    reads("Air", json!(-4), "good");
    drop(edge);
    reads("Air", json!(-4), "stale");
}

#[test]
fn every_decision_that_goes_out_names_its_turbine() {
    let plant = Plant::new();
    let _broker = plant.broker("");
    let (subscriber, _bridge, node) = (plant.subscriber(), plant.bridge(), plant.fleet.client(0));
    let id = decide(&node, lockout("T7"))["id"].clone();
    let dispatch = decide(&node, json!({"kind": "dispatch", "lockout": id, "crew": "C1"}));
    decide(&node, json!({"kind": "clear", "dispatch": dispatch["id"]}));
    decide(&node, json!({"kind": "release", "lockout": id}));
    subscriber.prints(r#""release""#);
    assert_eq!(subscriber.lines_with(r#""turbine":"T7""#).len(), 4);
}

fn a_turbine_is_unknown_unless_node_and_bridge_are_current(mut plant: Plant) {
    let _broker = plant.broker("");
    let bridge = plant.bridge_for(&["--state", "state/", "--turbine", "T001,T002"]);
    let are = |plant: &Plant, states: [&str; 2]| {
        let state = |turbine| plant.retained(&format!("state/{turbine}"))["state"].clone();
        until(&format!("{states:?}"), || ["T001", "T002"].map(state) == states);
    };
    are(&plant, ["free", "free"]);
    plant.lock_out("t-1");
    are(&plant, ["locked", "free"]);

    for process in [plant.fleet.process(0), &bridge] {
        process.signal(Signal::STOP);
        are(&plant, ["unknown", "unknown"]);
        process.signal(Signal::CONT);
        are(&plant, ["locked", "free"]);
    }
    // The bridge's node answers, and hears no supermajority.
    plant.fleet.kill(1);
    are(&plant, ["unknown", "unknown"]);
    plant.fleet.start(1);
    are(&plant, ["locked", "free"]);
    drop(bridge);
    are(&plant, ["unknown", "unknown"]);
}

#[test]
fn a_state_runs_out_in_a_broker_that_crashed_before_it_could_send_the_will() {
    let plant = Plant::new();
    let broker = plant.broker("");
    let bridge = plant.bridge_for(&["--state", "state/", "--turbine", "T1"]);
    until("the state", || plant.retained("state/T1")["state"] == "free");
    broker.signal(Signal::USR1);
    until("it to be saved", || plant.fleet.dir.path().join("mosquitto.db").exists());
    drop((broker, bridge));
    let _broker = plant.broker("");
    until("it to run out", || plant.retained("state/T1").is_null());
}

#[test]
fn a_turbine_that_the_register_lacks_is_never_called_free() {
    let plant = Plant::beside(with_register());
    let _broker = plant.broker("");
    let mistyped = plant.bridge_for(&["--state", "state/", "--turbine", "T420"]);
    mistyped.prints("T420 is not in the register");
    let _bridge = plant.bridge_for(&["--state", "state/"]);
    until("the platform's own", || plant.retained("state/T042")["state"] == "free");
}

/// A plant's word, with the present time.
fn dated(mut word: Value) -> String {
    word["timestamp"] = tidewatch_host::clock::wall().0.into();
    word.to_string()
}

#[test]
fn only_the_latest_isolation_report_counts_and_only_for_its_own_lockout() {
    let plant = Plant::new();
    let (_broker, node) = (plant.broker(""), plant.fleet.client(0));
    let work = ["--isolation", "isolated/", "--state", "state/", "--turbine", "T1"];
    let say = |id: &Value, isolated: bool| {
        let word = dated(json!({"lockout": id, "isolated": isolated}));
        output_of(plant.mosquitto("mosquitto_pub", "isolated/T1").args(["-r", "-m", &word]));
    };
    let is_ordered = |isolated: bool| {
        until("the word", || {
            let situation: Value = node.get("/v1/lockouts/T1").unwrap_or_default();
            situation["lockout"]["isolation"]["isolated"] == isolated
        });
    };
    let bridge = plant.bridge_for(&work);
    bridge.prints("subscribed");
    plant.lock_out("T1");
    let id = &eventually("the lockout", || {
        plant.retained("state/T1").get("lockout").filter(|id| id.is_string()).cloned()
    });
    say(id, true);
    is_ordered(true);

    drop(bridge);
    [false, true, false].into_iter().for_each(|isolated| say(id, isolated));
    let bridge = plant.bridge_for(&work);
    is_ordered(false);

    decide(&node, json!({"kind": "release", "lockout": id}));
    plant.lock_out("T1");
    until("the next lockout", || {
        let state = plant.retained("state/T1");
        state["state"] == "locked" && state["lockout"] != *id
    });
    // By now a bridge that has just started takes a `true`.
    bridge.prints("subscribed");
    thread::sleep(Duration::from_secs(1));
    say(id, true);
    // It must come from a living plant too, so that only its lockout speaks against it.
    for _ in 0..3 {
        plant.publish("isolated/T1", &dated(json!({"lockout": id, "isolated": true})));
        thread::sleep(Duration::from_secs(3));
    }
    // Each count shows that the bridge has listened again, so by the second it has judged the word.
    for count in [1, 2] {
        plant.publish("isolated/T2", "null");
        until("the count", || plant.value("p001/mqtt/malformed") == count);
    }
    // The broker has queued both retractions, and they may come apart.
    assert!((1..=2).contains(&bridge.lines_with("isolated=false").len()));
    assert_eq!(bridge.lines_with("isolated=true"), [""; 0]);
}

#[test]
fn a_retraction_stands_until_the_plant_names_it_whatever_restarts() {
    let plant = Plant::new();
    let (_broker, node) = (plant.broker(""), plant.fleet.client(0));
    let work = ["--isolation", "isolated/", "--state", "state/", "--turbine", "T1"];
    let say = |word: &str| {
        output_of(plant.mosquitto("mosquitto_pub", "isolated/T1").args(["-r", "-m", word]));
    };
    let is_ordered = |isolated: bool| {
        eventually("the word", || {
            let live = node.get::<Value>("/v1/lockouts/T1").ok()?["lockout"].clone();
            (live["isolation"]["isolated"] == isolated).then(|| live["retraction"].clone())
        })
    };
    let id = decide(&node, lockout("T1"))["id"].clone();
    let isolated = |after: &Value| dated(json!({"lockout": id, "isolated": true, "after": after}));
    let mut bridge = plant.bridge_for(&work);
    bridge.prints("subscribed");
    let (mut named, mut dropped) = (Value::Null, 0);
    for plant_says in [None, Some(r#"{"lockout": null, "isolated": false}"#), Some("false")] {
        say(&isolated(&named));
        is_ordered(true);
        match plant_says {
            Some(word) => say(word),
            None => {
                let anothers = json!({"isolated": false, "bridge": "another"});
                node.post::<Value>("/v1/turbines/T1/isolation", &anothers).unwrap();
            }
        }
        let retraction = is_ordered(false);
        // A bare `false` retracts, and is also counted as malformed.
        if plant_says == Some("false") {
            dropped += 1;
            until("the count", || plant.value("p001/mqtt/malformed") == dropped);
        }

        // As a broker that crashed would bring it back.
        drop(bridge);
        say(&isolated(&named));
        bridge = plant.bridge_for(&work);
        until("the state", || plant.retained("state/T1")["retraction"] == retraction);
        bridge.prints("subscribed");
        // The plant goes on repeating it.
        thread::sleep(Duration::from_secs(1));
        say(&isolated(&named));
        for _ in 0..2 {
            plant.publish("isolated/T2", "null");
            dropped += 1;
            until("the count", || plant.value("p001/mqtt/malformed") == dropped);
        }
        assert_eq!(bridge.lines_with("the plant's word"), [""; 0]);
        named = retraction;
    }
}

#[test]
fn a_gap_orders_nothing_and_only_a_fresh_report_ends_it() {
    let plant = Plant::beside(with_register());
    let (_broker, node) = (plant.broker(""), plant.fleet.client(0));
    let work = ["--isolation", "isolated/", "--turbine", "T042"];
    sam_runs(&plant.fleet, "lockout T042");
    let seen = || node.get::<Value>("/v1/lockouts/T042").unwrap_or_default();
    let id = eventually("the lockout", || seen()["lockout"].get("id").cloned());
    let word = json!({"lockout": id, "isolated": true});
    let say_until_isolated = || {
        until("the word", || {
            plant.publish("isolated/T042", &dated(word.clone()));
            seen()["isolation_state"]["state"] == "isolated"
        });
    };
    let bridge = plant.bridge_for(&work);
    say_until_isolated();
    let position = node.get::<Value>("/v1/status").unwrap()["position"].clone();

    drop(bridge);
    plant.publish("isolated/T042", &dated(word.clone()));
    let _bridge = plant.bridge_for(&work);
    until("the gap", || seen()["isolation_state"]["why"] == "plant_silent");
    thread::sleep(Duration::from_secs(3));
    assert_eq!(seen()["isolation_state"]["state"], "unknown");
    say_until_isolated();
    assert_eq!(node.get::<Value>("/v1/status").unwrap()["position"], position);
}

#[test]
fn a_dead_bridges_values_are_stale_until_they_are_said_again() {
    let plant = Plant::new();
    let (_broker, bridge) = (plant.broker(""), plant.bridge());
    let are_stale = |wanted: [bool; 2]| {
        let stale = || ["p001/gas", "p001/oil"].map(|key| plant.reading(key)["stale"].clone());
        until(&format!("{wanted:?}"), || stale() == wanted);
    };
    ["scada/gas", "scada/oil"].into_iter().for_each(|topic| plant.publish(topic, "1"));
    are_stale([false, false]);
    drop(bridge);
    are_stale([true, true]);
    let _bridge = plant.bridge();
    plant.publish("scada/gas", "1");
    are_stale([false, true]);
}

#[test]
fn a_set_that_is_full_holds_up_no_removal_behind_it() {
    let plant = Plant::new();
    let (_broker, _bridge) = (plant.broker(""), plant.bridge());
    let inserts = (0..70).map(|it| json!({"insert": format!("{it:4000}")}).to_string());
    plant.publish("scada/alarms", &inserts.collect::<Vec<_>>().join("\n"));
    plant.publish("scada/last", "1");
    until("the message behind them", || plant.value("p001/last") == 1);
    until("the count", || plant.value("p001/mqtt/malformed") == 5);
}

#[test]
fn a_bridge_that_can_keep_no_notes_saves_no_messages() {
    let plant = Plant::new();
    let folder = plant.file("file", "").join("notes");
    let mut bridge = Process::start(plant.bridge_command().arg("--notes").arg(folder));
    bridge.prints("can't keep its --notes");
    assert!(!bridge.child.wait().unwrap().success());
}
