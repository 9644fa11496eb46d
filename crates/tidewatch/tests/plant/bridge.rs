//! The bridge between a real node and Mosquitto, with Mosquitto's own clients at the far end.

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use tidewatch::folder::tokens::{Role, Tokens};

use crate::support::{Fleet, Process, TIDEWATCH, decide, output_of, own_address, until};

struct Plant {
    fleet: Fleet,
    broker: SocketAddr,
    token: String,
}

impl Plant {
    fn new() -> Plant {
        Plant::beside(Fleet::live(1))
    }

    fn beside(fleet: Fleet) -> Plant {
        let token = Tokens::at(&fleet.folder(0)).issue("bridge", Role::Telemetry).unwrap();
        Plant { fleet, broker: own_address(18830), token }
    }

    fn file(&self, name: &str, text: &str) -> PathBuf {
        let path = self.fleet.dir.path().join(name);
        fs::write(&path, text).unwrap();
        path
    }

    fn broker(&self, more: &str) -> Process {
        let (ip, port, dir) =
            (self.broker.ip(), self.broker.port(), self.fleet.dir.path().display());
        // `user root` keeps it the user who started it, whoever that is.
        let config = format!(
            "user root\nallow_anonymous true\npersistence true\npersistence_location {dir}/\n\
             max_queued_messages 0\nlistener {port} {ip}\n{more}\n"
        );
        let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
        let mut command = Command::new("mosquitto");
        let broker = Process::start(
            command.env("PATH", path).arg("-c").arg(self.file("broker.conf", &config)),
        );
        until("the broker to listen", || TcpStream::connect(self.broker).is_ok());
        broker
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
        command.args(["--url", self.fleet.client(0).url()]);
        command
            .env("TIDEWATCH_TOKEN", &self.token)
            .env("TIDEWATCH_MQTT_BROKER", self.broker.to_string());
        command
    }

    fn bridge(&self) -> Process {
        let bridge = Process::start(&mut self.bridge_command());
        bridge.prints("subscribed");
        bridge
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
        let answer = self.fleet.client(0).get::<Value>(&format!("/v1/observed?prefix={key}"));
        answer.unwrap_or_default()["values"][0]["value"].clone()
    }

    fn lock_out(&self, turbine: &str) {
        let record = decide(&self.fleet.client(0), json!({"kind": "lockout", "turbine": turbine}));
        assert_eq!(record["status"], "final");
    }
}

#[test]
fn malformed_messages_are_counted_and_logged_and_stop_nothing() {
    let plant = Plant::new();
    let _broker = plant.broker("");
    output_of(plant.mosquitto("mosquitto_pub", "scada/stale").args(["-r", "-m", "1"]));
    let bridge = plant.bridge();

    // The last of these is well formed, and it is the node that refuses it: a register is no set.
    let bad = ["{", "null", r#"{"add": 1}"#, &"9".repeat(5000), r#"{"insert": "A20"}"#];
    plant.publish("scada/WROT/RotSpd", &format!("10.2\n{}\n11.4", bad.join("\n")));
    let huge = plant.file("huge", &"x".repeat(2_000_000));
    output_of(plant.mosquitto("mosquitto_pub", "scada/huge").arg("-f").arg(huge));
    plant.publish("scada/state", "\"running\"");

    until("the last message", || plant.value("p001/state") == "running");
    assert_eq!(plant.value("p001/WROT/RotSpd"), 11.4);
    assert_eq!(plant.value("p001/stale"), Value::Null);
    until("the count", || plant.value("p001/mqtt/malformed") == bad.len());
    until("the log", || bridge.lines_with("dropped a malformed message").len() == bad.len());
}

#[test]
fn no_message_is_lost_when_the_node_the_bridge_or_the_broker_stops() {
    let mut plant = Plant::new();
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

#[test]
fn a_long_backlog_is_saved_though_the_broker_sends_it_all_at_once() {
    let plant = Plant::new();
    let _broker = plant.broker("");
    drop(plant.bridge());
    let readings: Vec<_> = (1..=20_000).map(|reading| reading.to_string()).collect();
    plant.publish("scada/meter", &readings.join("\n"));
    let _bridge = plant.bridge();
    until("the last reading", || plant.value("p001/meter") == 20_000);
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
