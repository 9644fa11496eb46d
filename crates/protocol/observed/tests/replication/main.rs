//! Replicas among neighbours, through cuts, crashes, lost disks and lies.

mod backlog;
mod busy_keys;
mod coincidences;
mod completeness;
mod crowded;
mod entries;
mod faults;
mod format8;
mod freshness;
mod heads;
mod history;
mod interests;
mod left_out;
mod liars;
mod long_logs;
mod marks;
mod model;
mod network;
mod overload;
mod patterns;
mod prefixes;
mod repeats;
mod retold;
mod room;
mod rotation;
mod saved;
mod shared;
mod showing;
mod standing;
mod starts;
mod starved;
mod tallies;
mod thin_links;
mod twins;
mod units;
mod urgent_deltas;
mod volumes;
mod writes;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_observed::{Action, Content, Update, Value};

use self::network::Shown;

fn sure(content: Option<Content>) -> Shown {
    Shown::Sure(content)
}

fn set(key: &str, value: i64) -> Update {
    Update { key: key.into(), action: Action::Set(Value::Int(value)) }
}

fn add(key: &str, amount: i64) -> Update {
    Update { key: key.into(), action: Action::Add(amount) }
}

fn insert(key: &str, element: &str) -> Update {
    Update { key: key.into(), action: Action::Insert(element.into()) }
}

fn remove(key: &str, element: &str) -> Update {
    Update { key: key.into(), action: Action::Remove(element.into()) }
}

fn delete(key: &str) -> Update {
    Update { key: key.into(), action: Action::Delete }
}

fn register(value: i64) -> Option<Content> {
    Some(Content::Register(Value::Int(value)))
}

fn counter(sum: i128) -> Option<Content> {
    Some(Content::Counter(sum))
}

fn elements(elements: &[&str]) -> Option<Content> {
    Some(Content::Set(elements.iter().map(|it| it.to_string()).collect()))
}

/// One value for each of `keys` registers of a member.
fn sweep(index: usize, keys: usize, value: i64) -> Vec<Update> {
    (0..keys)
        .map(|key| set(&format!("p{:03}/WROT/s{key}", index + 1), value + key as i64))
        .collect()
}

/// A sweep of values of so many bits, which nothing can pack into fewer.
fn noise(index: usize, keys: usize, bits: u32, seed: i64) -> Vec<Update> {
    let mut rng = ChaCha8Rng::seed_from_u64((seed as u64) << 16 | index as u64);
    let key = |key| format!("p{:03}/WROT/s{key}", index + 1);
    (0..keys).map(|at| set(&key(at), rng.random_range(0..1i64 << bits))).collect()
}

/// Those of drawn stories. `STORIES=1000..2000` plays others.
fn seeds(usual: std::ops::Range<u64>) -> std::ops::Range<u64> {
    let Ok(others) = std::env::var("STORIES") else { return usual };
    let (first, end) = others.split_once("..").expect("a range");
    first.parse().unwrap()..end.parse().unwrap()
}

fn all(_: usize) -> bool {
    true
}
