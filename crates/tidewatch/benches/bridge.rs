//! Whether a bridge carries 5,000 readings a second, and what that does to a lockout.
//!
//! `cargo build --release --workspace && cargo bench -p tidewatch --bench bridge -- [RATE]`, after
//! `scripts/test` has installed its tools. Broker, turbine, bridge and a fleet of four are real
//! processes. Each reading is looked for in the node's history, and its lag runs from its source
//! time to its write.

#[path = "../tests/support/mod.rs"]
mod support;

use std::net::SocketAddr;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use jiff::Timestamp;
use rumqttc::{MqttOptions, QoS};
use serde_json::json;
use srad_types::payload::{DataType, Message, Metric, Payload, metric};
use support::{Fleet, Process, TIDEWATCH, decide, lockout, own_address, plant};
use tidewatch_api_types::History;
use tidewatch_observed::Value;

const SECONDS: u64 = 20;
/// As many as the example turbine has.
const SIGNALS: u64 = 1000;
/// History is read one key at a time, so only every so many signals are looked for.
const CHECK_EVERY: usize = 10;
const METRICS_A_MESSAGE: u64 = 10;

fn main() {
    let rate = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(5000);
    measure("no bridge", &Fleet::live(4), None, || thread::sleep(Duration::from_secs(SECONDS)));
    for version in ["5", "3.1.1"] {
        through_mqtt(&format!("JSON, MQTT {version}"), version, "--map=scada/=p001/", |send| {
            paced(rate, 1, |n| {
                let reading = json!({"value": n, "timestamp": Timestamp::now().as_millisecond()});
                send(
                    &format!("scada/s{}", n % SIGNALS),
                    QoS::AtLeastOnce,
                    reading.to_string().into(),
                );
            });
        });
    }
    through_mqtt("Sparkplug B", "5", "--sparkplug=wind", |send| {
        let birth =
            (0..SIGNALS).map(|n| Metric { name: Some(format!("s{n}")), value: None, ..signal(n) });
        send("spBv1.0/wind/NBIRTH/e", QoS::AtMostOnce, payload(0, birth));
        paced(rate, METRICS_A_MESSAGE, |n| {
            let data = payload(1 + n / METRICS_A_MESSAGE, (n..n + METRICS_A_MESSAGE).map(signal));
            send("spBv1.0/wind/NDATA/e", QoS::AtMostOnce, data);
        });
    });
    through_opcua(rate);
}

fn signal(n: u64) -> Metric {
    let (datatype, value) = (Some(DataType::Int64 as u32), Some(metric::Value::LongValue(n)));
    Metric { alias: Some(n % SIGNALS), datatype, value, ..Metric::default() }
}

fn payload(seq: u64, metrics: impl Iterator<Item = Metric>) -> Vec<u8> {
    let (timestamp, seq) = (Some(Timestamp::now().as_millisecond() as u64), Some(seq % 256));
    Payload { timestamp, seq, metrics: metrics.collect(), ..Payload::default() }.encode_to_vec()
}

fn paced(rate: u64, step: u64, send: impl Fn(u64)) {
    let began = Instant::now();
    for n in (0..rate * SECONDS).step_by(step as usize) {
        thread::sleep(
            Duration::from_secs_f64(n as f64 / rate as f64).saturating_sub(began.elapsed()),
        );
        send(n);
    }
}

fn through_mqtt(
    name: &str,
    version: &str,
    work: &str,
    load: impl FnOnce(&dyn Fn(&str, QoS, Vec<u8>)),
) {
    let (fleet, address) = (Fleet::live(4), own_address(18830));
    // In 3.1.1 a client can't ask for more than the broker's default of 20.
    let _broker = plant::mosquitto(
        fleet.dir.path(),
        address,
        "max_inflight_messages 256\nset_tcp_nodelay true",
    );
    let mut command = Command::new(TIDEWATCH);
    command.args(["mqtt", work, "--mqtt-version", version, "--broker", &address.to_string()]);
    command.env("XDG_STATE_HOME", fleet.dir.path());
    let bridge = Process::start(command.arg("--fleet").arg(fleet.dir.path()));
    bridge.prints("subscribed");
    let client = publisher(address);
    let keys = if work.contains("sparkplug") { "p001/wind/e/" } else { "p001/" };
    measure(name, &fleet, Some(keys), || {
        load(&|topic, qos, body| client.publish(topic, qos, false, body).unwrap())
    });
}

fn publisher(address: SocketAddr) -> rumqttc::Client {
    let mut options = MqttOptions::new("plant", address.ip().to_string(), address.port());
    options.set_max_packet_size(1 << 20, 1 << 20);
    let (client, mut connection) = rumqttc::Client::new(options, 1000);
    thread::spawn(move || connection.iter().take_while(Result::is_ok).count());
    client
}

fn through_opcua(rate: u64) {
    let (fleet, address) = (Fleet::live(4), own_address(4840));
    let mut turbine = plant::turbine(fleet.dir.path(), address, &["--rush"]);
    let source = format!(
        "name = 'T'\nurl = 'opc.tcp://{address}/'\nnodes = ['nsu=urn:example:wind;s=Rush']"
    );
    let bridge =
        plant::opcua_bridge(&fleet, &fleet.nodes[0].token, &format!("[[source]]\n{source}"));
    plant::trust_the_refused(&fleet);
    bridge.prints("subscribed");
    measure("OPC UA", &fleet, Some("p001/T/Rush/"), || {
        turbine.type_line(&format!("rush {rate} {SECONDS}"));
        turbine.prints("rushed");
    });
}

/// Locks out one turbine after another while `load` runs, and then reads back what it sent.
fn measure(name: &str, fleet: &Fleet, keys: Option<&str>, load: impl FnOnce()) {
    let (node, began) = (&fleet.client(0), Instant::now());
    let lock_out = |n| {
        // Or each would start at the point in a round where the last one ended.
        thread::sleep(Duration::from_millis(rand::random_range(0..250)));
        let asked = Instant::now();
        assert_eq!(decide(node, lockout(&format!("T{n}")))["status"], "final");
        asked.elapsed().as_millis() as i64
    };
    let lockouts = thread::scope(|threads| {
        let lockouts = (0..).take_while(|_| began.elapsed().as_secs() < SECONDS).map(lock_out);
        let lockouts = threads.spawn(|| lockouts.collect());
        load();
        lockouts.join().unwrap()
    });
    println!("{name}: lockouts {}", spread(lockouts));
    let Some(keys) = keys else { return };

    thread::sleep(Duration::from_secs(5));
    let (mut lags, mut times, mut sent) = (Vec::new(), Vec::new(), 0);
    for signal in (CHECK_EVERY as u64 - 1..SIGNALS).step_by(CHECK_EVERY) {
        let path = format!("/v1/observed/history?key={keys}s{signal}&from=2020-01-01T00:00:00Z");
        for past in node.get::<History>(&path).unwrap().updates {
            let Some(Value::Int(n @ 0..)) = past.update.set.map(|it| it.0) else { continue };
            let made = past.update.source_time.unwrap().0.as_millisecond();
            lags.push(past.time.0.as_millisecond() - made);
            times.extend([made, past.time.0.as_millisecond()]);
            sent = sent.max(n + 1);
        }
    }
    let span_ms = times.iter().max().unwrap() - times.iter().min().unwrap();
    println!(
        "{name}: {sent} readings in {span_ms} ms, {} of {} looked for were found, lag {}",
        lags.len(),
        sent as usize / CHECK_EVERY,
        spread(lags.clone())
    );
}

fn spread(mut ms: Vec<i64>) -> String {
    ms.sort_unstable();
    let at = |percent: usize| ms[(ms.len() - 1) * percent / 100];
    format!("p50 {} ms, p99 {} ms, worst {} ms, of {}", at(50), at(99), at(100), ms.len())
}
