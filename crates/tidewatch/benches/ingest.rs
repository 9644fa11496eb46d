//! One node's durable ingest rate: updates a second that batching clients are told are saved.
//!
//! `cargo bench -p tidewatch --bench ingest`. The node is a real process in a live fleet of four.

#[path = "../tests/support/mod.rs"]
mod support;

use std::thread;
use std::time::{Duration, Instant};

use rand::Rng;
use support::Fleet;
use tidewatch_api_types::{Batch, Saved, Scalar, Update};
use tidewatch_observed::Value;

/// As many as one token may hold.
const KEYS: usize = 100_000;
const SPAN: Duration = Duration::from_secs(5);

fn batch(keys: impl Iterator<Item = usize>) -> Batch {
    let update = |key| Update {
        key: format!("p001/T{:03}/signal{}", key / 1000, key % 1000),
        set: Some(Scalar(Value::Float(f64::from(rand::random_range(0..200_000)) / 100.0))),
        ..Update::default()
    };
    Batch { updates: keys.map(update).collect(), session: None }
}

fn main() {
    let mut fleet = Fleet::live(4);
    for first in (0..KEYS).step_by(5000) {
        fleet.client(0).post::<Saved>("/v1/observed", &batch(first..first + 5000)).unwrap();
    }
    for (clients, size, scattered) in
        [(1, 1, true), (8, 100, true), (8, 1000, true), (8, 1000, false)]
    {
        let began = Instant::now();
        let work = |client: tidewatch_client::Client| {
            let (mut rng, mut saved) = (rand::rng(), 0);
            while began.elapsed() < SPAN {
                let first = rng.random_range(0..KEYS - size);
                let key = |at| if scattered { rng.random_range(0..KEYS) } else { first + at };
                let answer = client.post::<Saved>("/v1/observed", &batch((0..size).map(key)));
                saved += answer.unwrap().saved;
            }
            saved
        };
        let saved: usize = thread::scope(|scope| {
            let spawn = |client| scope.spawn(move || work(client));
            let threads: Vec<_> = (0..clients).map(|_| spawn(fleet.client(0))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).sum()
        });
        let (rate, keys) = (
            saved as f64 / began.elapsed().as_secs_f64(),
            if scattered { "scattered" } else { "neighbouring" },
        );
        println!("{clients} clients, batches of {size} {keys} keys: {rate:.0} updates/s");
    }
    fleet.kill(0);
    let began = Instant::now();
    fleet.start(0);
    println!("killed, and started again in {:.2?}", began.elapsed());
}
