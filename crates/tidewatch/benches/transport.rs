//! What the transport alone costs a node: `cargo bench -p tidewatch --bench transport`.
//!
//! Each node is a thread with 24 links over a relay that adds a 600 ms round trip. On each tick
//! it sends a small message to a few neighbours, as a voting node does.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewatch::demo::sky::Sky;
use tidewatch_fleet::{Hash, MemberId, PublicKey, trial};
use tidewatch_host::meters::Meters;
use tidewatch_node::{Input, Lane, TICK};
use tidewatch_transport::{Station, Transport};

const NODES: usize = 25;
const MESSAGES_A_TICK: usize = 4;
const MESSAGE_BYTES: usize = 250;
const WARM_UP: Duration = Duration::from_secs(5);
const RUN: Duration = Duration::from_secs(15);

/// Core-microseconds, packets sent, bytes sent and messages received.
type Totals = [u64; 4];

fn main() {
    let addresses = (0..NODES).map(address).collect();
    let sky = Sky::open(Ipv4Addr::LOCALHOST.into(), addresses, Duration::from_millis(600)).unwrap();
    let start = |index| {
        let sky = sky.clone();
        thread::spawn(move || node(index, &sky))
    };
    let nodes: Vec<_> = (0..NODES).map(start).collect();
    let totals: Vec<Totals> = nodes.into_iter().map(|node| node.join().unwrap()).collect();
    let [micros, packets, bytes, messages] = [0, 1, 2, 3].map(|at| {
        totals.iter().map(|it| it[at]).sum::<u64>() as f64 / NODES as f64 / RUN.as_secs_f64()
    });
    println!(
        "each node: {:.4} core, {messages:.0} messages/s, {packets:.0} packets/s; \
         each message: {:.0} us, {:.0} B of overhead with IP and UDP",
        micros / 1e6,
        micros / messages,
        (bytes + 28.0 * packets) / messages - MESSAGE_BYTES as f64,
    );
}

fn address(index: usize) -> SocketAddr {
    ([127, 9, 0, index as u8 + 1], 7400).into()
}

fn recipients(index: usize) -> impl Iterator<Item = usize> {
    let picks = rand::seq::index::sample(&mut rand::rng(), NODES - 1, MESSAGES_A_TICK);
    picks.into_iter().map(move |pick| (index + 1 + pick) % NODES)
}

fn core_micros() -> u64 {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().as_micros() as u64
}

fn node(index: usize, sky: &Sky) -> Totals {
    let keys: Vec<PublicKey> = (0..NODES).map(|it| trial::member_key(it).public()).collect();
    let id = |index: usize| MemberId(index as u16);
    let (key, meters) = (&trial::member_key(index), Arc::<Meters>::default());
    let station = Station {
        plan: address(index).into(),
        answers: true,
        fleet: Hash::ZERO,
        key,
        caps: vec![Default::default()],
    };
    let mut transport = Transport::bind(&station, meters.clone()).unwrap();
    for (peer, &key) in keys.iter().enumerate().take(index) {
        transport.dial(Instant::now(), id(peer), Some(key), sky.dish(peer).unwrap().into());
    }
    let mut messages = 0;
    let [before, after] = [WARM_UP, RUN].map(|span| {
        let mut due = Instant::now();
        for _ in 0..span.as_millis() / TICK.as_millis() {
            due += TICK;
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let now = Instant::now();
            let inputs = transport.receive(now, |key| keys.iter().position(|it| it == key).map(id));
            messages += inputs.iter().filter(|it| matches!(it, Input::Received { .. })).count();
            for peer in recipients(index) {
                transport.send(now, id(peer), Lane::Express, vec![0; MESSAGE_BYTES]);
            }
            transport.transmit(now);
        }
        [core_micros(), meters.packets_sent.get(), meters.bytes_sent.get(), messages as u64]
    });
    [0, 1, 2, 3].map(|at| after[at] - before[at])
}
