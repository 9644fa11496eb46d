//! What one member's signed observed state does to a real node, once a client there reads it.
//!
//! Member 0 is the liar. Set `TIDEWATCH_PROGRAM` to run the others from a release build, in which a
//! panic ends the process.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use serde_json::{Value as Json, json};
use tidewatch_fleet::{Crypto, IncarnationId, MemberId, SecretKey};
use tidewatch_node::Node;
use tidewatch_observed::history::{Item, Page};
use tidewatch_observed::state::batch::{Batch, Op, Step};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::{Definition, Owner};
use tidewatch_observed::state::holding::BRANCHES_MAX;
use tidewatch_observed::state::pack::Pack;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::snapshot::{Manifest, Snapshot};
use tidewatch_observed::state::vector::{self, Place, STARTS_MAX, VersionVector};
use tidewatch_observed::{Action, Source, Value, record, state};
use tidewatch_server::runtime::Runtime;
use tidewatch_storage::disk::{Log, OBSERVED_LOG};
use tidewatch_storage::folder::Folder;

use crate::support::{Fleet, TIDEWATCH, until};

const LIAR: MemberId = MemberId(0);
const HONEST: usize = 1;

struct Liar {
    folder: Folder,
    crypto: Crypto,
    key: SecretKey,
}

impl Liar {
    /// The other three are live without it.
    fn in_a_fleet() -> (Fleet, Liar) {
        let mut fleet = Fleet::found(4);
        let program = env::var("TIDEWATCH_PROGRAM").unwrap_or(TIDEWATCH.into());
        (1..4).for_each(|node| fleet.start_with(node, Command::new(&program)));
        let folder = Folder::new(fleet.folder(0));
        let (crypto, key) = (Crypto::new(folder.genesis().unwrap().fleet()), folder.key().unwrap());
        (fleet, Liar { folder, crypto, key })
    }

    fn stream(&self, number: u64) -> IncarnationId {
        vector::stream(&self.key.public(), number)
    }

    fn sign(&self, start: IncarnationId, contribution: Contribution) -> Snapshot {
        Snapshot::sign(&self.crypto, &self.key, LIAR, start, contribution)
    }

    /// A stream's first batch, which does this to `fleet/wind`.
    fn first(&self, start: IncarnationId, op: Op) -> Snapshot {
        let define = Step::Define(Definition::new([].into_iter(), "fleet/wind"));
        let steps = vec![define, Step::Apply(0, op)];
        let batch = Batch::new(Default::default(), tidewatch_host::clock::wall(), steps).pack();
        self.sign(start, Contribution::default().fold(Owner::Checked, start, &batch).unwrap())
    }

    /// An ordinary node will serve these records from its next start.
    fn keep(&self, records: &[Vec<u8>]) {
        let path = self.folder.data().join(OBSERVED_LOG);
        let _ = fs::remove_file(&path);
        Log::create(&path, records).unwrap();
    }
}

fn whole(snapshot: &Snapshot) -> Vec<u8> {
    record::snapshot(snapshot, &BTreeMap::new())
}

fn await_the_liars_state(fleet: &Fleet) {
    let digest =
        |node| Some(fleet.client(node).get::<Json>("/v1/status").ok()?["observed_digest"].clone());
    fleet.await_state(HONEST, "live");
    until("the liar's state arrives", || digest(0).is_some() && digest(0) == digest(HONEST));
}

#[test]
fn a_trend_is_answered_though_a_liar_fills_its_gap_with_numbers_that_are_none() {
    let (fleet, liar) = Liar::in_a_fleet();
    // With no run to send, it leaves a gap in everybody's history.
    liar.keep(&[whole(&liar.first(liar.stream(1), Op::plain(Value::Int(1))))]);
    let (tell, started) = mpsc::channel();
    thread::spawn(move || {
        let config = liar.folder.config().unwrap();
        let runtime = Runtime::start(&liar.folder, &config, Box::new(Node::step)).unwrap();
        tell.send(runtime.handle()).unwrap();
        runtime.run()
    });
    let handle = started.recv().unwrap();
    let (telemetry, mut questions) = (handle.telemetry().clone(), handle.telemetry().questions());
    thread::spawn(move || {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            while let Ok(question) = questions.recv().await {
                let (time, action) = (question.query.to, Action::Set(Value::Float(f64::NAN)));
                let items = vec![
                    Item::Update {
                        author: LIAR,
                        rest: String::new(),
                        time,
                        action,
                        is_inherited: false
                    };
                    2
                ];
                let page = Page { items, next: None };
                let _ = telemetry.with(move |replica, _, _| replica.answer(&question, &page)).await;
            }
        })
    });

    let node = fleet.client(HONEST);
    until("the liar's value arrives", || {
        node.get::<Json>("/v1/observed?key=fleet/wind").is_ok_and(|it| it["values"][0].is_object())
    });
    thread::sleep(Duration::from_secs(3));
    let trend = node.get::<Json>("/v1/observed/trend?key=fleet/wind").map(drop);
    thread::sleep(Duration::from_secs(2));
    let status = node.get::<Json>("/v1/status").map(drop);
    handle.stop();
    assert!(trend.is_ok() && status.is_ok(), "the trend: {trend:?}. Then status: {status:?}");
}

#[test]
fn a_node_saves_writes_and_gives_its_status_while_a_client_lists_a_liars_key() {
    let (mut fleet, liar) = Liar::in_a_fleet();
    // The empty string, inserted 170,000 times in the first batch of the first stream.
    let (mut insertions, mut cell, mut page) = (Vec::new(), vec![0, 1, 0, 12], Vec::new());
    for nonce in 0..170_000 {
        insertions.extend([0, 0, 1]);
        insertions.uint(nonce);
    }
    cell.chunk(&insertions);
    page.chunk(&cell);
    let page = state::page::Page::new(&page);
    let branch = |at: u64| {
        let streams = (0..STARTS_MAX as u64).map(|number| liar.stream((at << 20) + number));
        let places: Vec<_> = streams.map(|start| Place { start, sequence: 1 }).collect();
        let start = places[0].start;
        let model = liar.first(start, Op::Insert(String::new()));
        let pages = model.contribution().pages().chain([&page]);
        let pages = pages.map(|page| (page.id(), page.clone())).collect();
        let vector = VersionVector::of(places).unwrap();
        let lie = Manifest { vector, cells: vec![page.id()], ..model.manifest() };
        let lie = lie.assemble(Owner::Checked, &pages, &Arc::default()).unwrap();
        whole(&liar.sign(start, lie.contribution().clone()))
    };
    liar.keep(&Vec::from_iter((0..BRANCHES_MAX as u64).map(branch)));
    fleet.start(0);
    await_the_liars_state(&fleet);
    fleet.kill(0);

    let (viewer, node) = (fleet.client(HONEST), fleet.client(HONEST));
    thread::spawn(move || viewer.get::<Json>("/v1/observed?prefix=&stale=true").map(drop));
    thread::sleep(Duration::from_millis(500));
    let timed = |call: &dyn Fn() -> bool| {
        let began = Instant::now();
        (call(), began.elapsed())
    };
    let batch = json!({"updates": [{"key": "p002/alarm", "set": true}]});
    let (status, write) = thread::scope(|scope| {
        let status = scope.spawn(|| timed(&|| node.get::<Json>("/v1/status").is_ok()));
        let write = timed(&|| node.post::<Json>("/v1/observed", &batch).is_ok());
        (status.join().unwrap(), write)
    });
    let is_prompt = |(is_answered, took): (bool, Duration)| is_answered && took.as_secs() < 5;
    assert!(is_prompt(status) && is_prompt(write), "status: {status:?}, a write: {write:?}");
}

/// A client may give a unit 32 bytes. This run is of 10 kB, and a liar may send a larger one.
#[test]
fn a_liars_long_unit_does_not_make_history_take_a_gigabyte() {
    let (mut fleet, liar) = Liar::in_a_fleet();
    let (start, unit) = (liar.stream(1), Some("u".repeat(100_000)));
    let first = liar.first(
        start,
        Op::Set(Value::Bool(true), Source { unit, ..Source::default() }, Default::default()),
    );
    liar.keep(&[whole(&first)]);
    fleet.start(0);
    await_the_liars_state(&fleet);
    fleet.kill(0);

    let steps = vec![Step::Apply(0, Op::plain(Value::Bool(true))); 10_000];
    let batches = Batch { steps, ..Batch::default() }.pack();
    let next = first.contribution().fold(Owner::Checked, start, &batches).unwrap();
    let next = liar.sign(start, next);
    let signature = next.seal.signature;
    let run = Run { author: LIAR, start, after: 1, count: 1, parent: None, batches, signature };
    liar.keep(&[whole(&first), record::run(&Arc::new(run), &next)]);
    fleet.start(0);
    await_the_liars_state(&fleet);
    fleet.kill(0);

    let peak_mb = || {
        let status = format!("/proc/{}/status", fleet.process(HONEST).child.id());
        let status = fs::read_to_string(status).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() / 1000
    };
    let (before, node) = (peak_mb(), fleet.client(HONEST));
    let page: Json = node.get("/v1/observed/history?key=fleet/wind").unwrap();
    if let Some(next) = page["next"].as_str() {
        node.get::<Json>(&format!("/v1/observed/history?key=fleet/wind&after={next}")).unwrap();
    }
    let after = peak_mb();
    assert!(after < before + 200, "its peak memory went from {before} MB to {after} MB");
}
