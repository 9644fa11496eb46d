//! A quiet node's turns must not scan the roster.
//!
//! The real program runs under callgrind, which counts instructions and not time, once in a small
//! fleet and once in a large one. Both have the same three neighbours, and observed state of every
//! member. So whatever a function costs more in the large fleet, it spends on members who say nothing.

mod support;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use support::{Process, TIDEWATCH, output_of, own_address};
use tempfile::TempDir;
use tidewatch_client::Client;
use tidewatch_fleet::{Crypto, Genesis, MemberId, trial};
use tidewatch_host::clock;
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::Owner;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::Snapshot;
use tidewatch_observed::state::vector;
use tidewatch_observed::{Action, Update, Value, compose, record};
use tidewatch_storage::disk::{Log, OBSERVED_LOG};
use tidewatch_storage::folder::tokens::{Role, Tokens};
use tidewatch_storage::folder::{Config, Folder};

const SIZES: [usize; 2] = [64, 512];
const RUNNING: usize = 4;
/// Under callgrind, on a crowded machine.
const START_MAX: Duration = Duration::from_secs(900);
const SETTLING: Duration = Duration::from_secs(15);
const COUNTED: Duration = Duration::from_secs(12);

/// Rounds, checkpoints and probes must touch every member, and come less often than this.
const TURNS_A_SECOND_MIN: f64 = 2.;
/// Instructions a second for each further member: ten on each tick, which any loop that looks at a
/// member takes. Rare work inside a frequent function, and bitmaps of the members, come to half of it.
const GROWTH_MAX: f64 = 250.;
/// The replica of observed state still looks at every author in each turn. This keeps that from growing.
const REPLICA: [&str; 2] = ["tidewatch_observed::replica::", "runtime::telemetry::"];
const REPLICAS_GROWTH_MAX: f64 = 4_500.;

/// Of one function, with the libraries that it calls.
#[derive(Debug, Clone, Copy, Default)]
struct Cost {
    calls_s: f64,
    instructions_s: f64,
}

/// The first member is a quorum by itself, and those that do not run are vessels, which nobody dials.
fn genesis(members: usize) -> Genesis {
    let weights = Vec::from_iter((0..members).map(|at| if at == 0 { 10_000 } else { 1 }));
    let mut genesis = Genesis { founded: clock::wall(), ..trial::genesis(&weights) };
    for (at, member) in genesis.members.iter_mut().enumerate() {
        member.address = (at < RUNNING).then(|| own_address(7400));
    }
    genesis
}

/// An observed log in which each member that does not run has written one key.
fn observed_records(genesis: &Genesis) -> Vec<Vec<u8>> {
    let (crypto, time, none) =
        (Crypto::new(genesis.fleet()), genesis.founded, Contribution::default());
    let run = |at: usize| {
        let (author, key, name) =
            (MemberId(at as u16), trial::member_key(at), &genesis.members[at].name);
        let update = Update { key: format!("{name}/speed"), action: Action::Set(Value::Float(1.)) };
        let batches = compose((author, name), &none, time, &[update], |_| Vec::new());
        let (batches, start) = (batches.unwrap().pack(), vector::stream(&key.public(), 1));
        let next = none.fold(Owner::Checked, start, &batches).unwrap();
        let snapshot = Snapshot::sign(&crypto, &key, author, start, next);
        let signature = snapshot.seal.signature;
        let run = Run { author, start, after: 0, count: 1, parent: None, batches, signature };
        record::run(&Arc::new(run), &snapshot)
    };
    let opening = record::opening(record::Opening { name: time, wall: time }, 0);
    [opening].into_iter().chain((RUNNING..genesis.members.len()).map(run)).collect()
}

fn costs_among(members: usize) -> BTreeMap<String, Cost> {
    let (dir, genesis) = (TempDir::new().unwrap(), genesis(members));
    let (records, counts) = (observed_records(&genesis), dir.path().join("counts"));
    let start = |at: usize| {
        let (member, api) = (&genesis.members[at], own_address(7401));
        let folder = Folder::new(dir.path().join(&member.name));
        let config = Config::new(member.address.unwrap(), api, false, None, None);
        folder.create(&config, &genesis, &trial::member_key(at)).unwrap();
        folder.create_data(&genesis, &member.key).unwrap();
        Log::create(&folder.data().join(OBSERVED_LOG), &records).unwrap();
        let token = Tokens::at(folder.path()).issue("test", Role::Operator).unwrap();
        let mut command = Command::new(if at == 0 { "valgrind" } else { TIDEWATCH });
        if at == 0 {
            command.args(["--tool=callgrind", "--instr-atstart=no", "--compress-strings=no"]);
            command.arg("--separate-callers=8");
            command.arg(format!("--callgrind-out-file={}", counts.display())).arg(TIDEWATCH);
        }
        let process = Process::start(command.args(["run", "--dir"]).arg(folder.path()));
        (process, Client::new(&format!("http://{api}"), &token))
    };
    let nodes = Vec::from_iter((0..RUNNING).map(start));
    let (counted, client) = &nodes[0];
    let last_key = format!("/v1/observed?prefix={}/", genesis.members[members - 1].name);
    let deadline = Instant::now() + START_MAX;
    while !client.get::<serde_json::Value>(&last_key).is_ok_and(|it| it["values"][0].is_object()) {
        assert!(Instant::now() < deadline, "the node has not shown the last member's key");
        thread::sleep(Duration::from_secs(1));
    }
    let tell = |order: &[&str]| {
        output_of(Command::new("vgdb").arg(format!("--pid={}", counted.child.id())).args(order))
    };
    tell(&["instrumentation", "on"]);
    thread::sleep(SETTLING);
    let began = Instant::now();
    tell(&["zero"]);
    thread::sleep(COUNTED);
    tell(&["dump"]);
    read_counts(&counts.with_extension("1"), began.elapsed())
}

/// Whom an instruction is charged to, given its function and then that one's callers. Libraries, closures
/// and the fleet's sets and hashes work for their callers. Signatures have benchmarks of their own.
fn payer(callers: &str) -> Option<&str> {
    let helpers =
        ["member_set::", "roster::", "hash::", "codec::", "bytes::", "serde", "{{closure}}"];
    let is_ours = |it: &&str| it.trim_start_matches('<').starts_with("tidewatch_");
    let mut ours = callers.split('\'').filter(is_ours);
    let payer = ours.find(|it| !helpers.iter().any(|helper| it.contains(helper)))?;
    (!payer.starts_with("tidewatch_fleet::")).then_some(payer)
}

fn read_counts(path: &Path, span: Duration) -> BTreeMap<String, Cost> {
    let (text, mut costs) = (fs::read_to_string(path).unwrap(), BTreeMap::<String, Cost>::new());
    let (mut function, mut callee) = (None, None);
    let rate =
        |count: Option<&str>| count.map_or(0., |it| it.parse().unwrap()) / span.as_secs_f64();
    for line in text.lines() {
        match line.split_once('=') {
            Some(("fn", callers)) => function = payer(callers),
            Some(("cfn", callers)) => callee = callers.split('\'').next(),
            Some(("calls", count)) => {
                let called = costs.entry(callee.unwrap().into()).or_default();
                called.calls_s += rate(count.split(' ').next());
            }
            // A position and its instructions. Those that follow a call are the callee's.
            None if line.starts_with(|it: char| it.is_ascii_digit() || "+-*".contains(it)) => {
                if let (None, Some(function)) = (callee.take(), function) {
                    let cost = costs.entry(function.into()).or_default();
                    cost.instructions_s += rate(line.split(' ').nth(1));
                }
            }
            _ => {}
        }
    }
    costs.retain(|_, cost| cost.calls_s > 0.);
    costs
}

#[test]
fn no_function_that_a_quiet_node_runs_in_each_turn_scans_the_roster() {
    let [small, large] =
        SIZES.map(|it| thread::spawn(move || costs_among(it))).map(|it| it.join().unwrap());
    assert!(large["tidewatch_node::node::Node::step"].instructions_s > 0., "nothing was counted");
    let (mut scans, mut replicas_growth) = (Vec::new(), 0.);
    for (function, cost) in large.iter().filter(|(_, it)| it.calls_s >= TURNS_A_SECOND_MIN) {
        let before = small.get(function).map_or(0., |it| it.instructions_s / it.calls_s);
        let growth = (cost.instructions_s - before * cost.calls_s) / (SIZES[1] - SIZES[0]) as f64;
        let line = format!("{growth:6.0} in {:5.1} calls: {function}", cost.calls_s);
        if growth >= GROWTH_MAX / 10. {
            println!("{line}");
        }
        if REPLICA.iter().any(|it| function.contains(it)) {
            replicas_growth += growth;
        } else if growth > GROWTH_MAX {
            scans.push(line);
        }
    }
    let scans = scans.join("\n");
    assert!(scans.is_empty(), "these take so many instructions a second for each member:\n{scans}");
    assert!(
        replicas_growth <= REPLICAS_GROWTH_MAX,
        "the replica's turns take {replicas_growth:.0}"
    );
}
