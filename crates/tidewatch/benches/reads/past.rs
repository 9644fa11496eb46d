//! Gives a node the history that it would have after hours of the workload, far sooner than a fleet could.
//!
//! The records are those of a real log, but that their signatures are blank. No node checks its own log's.

use std::sync::Arc;
use std::thread;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_fleet::{IncarnationId, MemberId, Signature, Timestamp};
use tidewatch_observed::Value;
use tidewatch_observed::record::{self, Opening};
use tidewatch_observed::state::batch::{Batch, Op, Step, Trace};
use tidewatch_observed::state::contribution::Contribution;
use tidewatch_observed::state::dictionary::{Definition, Owner, SHARED};
use tidewatch_observed::state::effort::Effort;
use tidewatch_observed::state::holding::Holding;
use tidewatch_observed::state::run::Run;
use tidewatch_observed::state::vector::stream;
use tidewatch_storage::disk::{Log, OBSERVED_LOG, Segments};
use tidewatch_storage::folder::Folder;
use tidewatch_workload::{Change, Instruments, Mix};

const UPDATES_S: f64 = 5000.0;
const SEGMENT_BYTES: usize = 8 << 20;
const THREADS: usize = 8;
const SECONDS_AT_ONCE: u64 = 60;

struct Author {
    id: MemberId,
    name: String,
    start: IncarnationId,
    updates_s: f64,
    instruments: Instruments,
    rng: StdRng,
    slots: std::collections::HashMap<String, u32>,
    holding: Holding,
    /// Of its last batch.
    sequence: u64,
    time: Timestamp,
}

impl Author {
    /// One second's run, of one batch.
    fn write(&mut self, time: Timestamp) -> Vec<u8> {
        let mut batch = Batch::new(self.time, time, Vec::new());
        for _ in 0..(self.updates_s + self.rng.random::<f64>()) as usize {
            let (key, change) =
                self.instruments.draw(0, &self.name, "fleet", Mix::READINGS, &mut self.rng);
            let op = match change {
                Change::Count(amount) => Op::Add(amount),
                Change::Set(value) => Op::plain(Value::Int(value.into())),
                Change::Raise(alarm) => Op::Insert(alarm.to_string()),
                Change::Clear(alarm) => Op::Remove(alarm.to_string(), Trace::Forgotten),
                Change::Reading { .. } => {
                    Op::plain(Value::Float(f64::from(self.rng.random_range(0..200_000)) / 100.0))
                }
            };
            if key.starts_with(SHARED) {
                batch.nonce = self.rng.random_range(1..u32::MAX / 2);
            }
            let free = self.slots.len() as u32;
            let slot = *self.slots.entry(key).or_insert_with_key(|key| {
                batch.steps.push(Step::Define(Definition::new(std::iter::empty(), key)));
                free
            });
            batch.steps.push(Step::Apply(slot, op));
        }
        let run = Arc::new(Run {
            author: self.id,
            start: self.start,
            after: self.sequence,
            count: 1,
            parent: None,
            batches: batch.pack(),
            signature: Signature([0; 64]),
        });
        let base: &Contribution = self.holding.base_of(&run).unwrap();
        let snapshot = Arc::new(run.fold(Owner::Checked, base, &mut Effort::unbounded()).unwrap());
        self.holding.admit(&snapshot, None);
        (self.sequence, self.time) = (self.sequence + 1, time);
        record::run(&run, &snapshot)
    }
}

/// The first so many members are the `authors`, and the first is the busiest.
pub fn write(folder: &Folder, authors: usize, (from, to): (Timestamp, Timestamp)) {
    let share = |rank: usize| (rank as f64 + 1.0).powf(-Mix::READINGS.skew);
    let (roster, all) = (folder.genesis().unwrap().roster(), (0..authors).map(share).sum::<f64>());
    let mut authors = Vec::from_iter(roster.iter().take(authors).map(|(id, member)| Author {
        id,
        name: member.name.clone(),
        start: stream(&member.key, rand::random()),
        updates_s: UPDATES_S * share(id.index()) / all,
        instruments: Instruments::new(authors),
        rng: StdRng::from_os_rng(),
        slots: Default::default(),
        holding: Holding::default(),
        sequence: 0,
        time: Timestamp(0),
    }));
    let (mut log, _) = Log::open(&folder.data().join(OBSERVED_LOG)).unwrap();
    let (mut now, each) = (from, authors.len().div_ceil(THREADS));
    while now < to {
        let (name, held) = (now, authors.iter().flat_map(|it| it.holding.branches()));
        let mut records = Vec::from_iter(held.map(|it| record::snapshot(it, &Default::default())));
        records.insert(0, record::opening(Opening { name, wall: now }, records.len()));
        let mut bytes = 0;
        while bytes < SEGMENT_BYTES && now < to {
            let write = |some: &mut [Author]| {
                let second = |at| {
                    Vec::from_iter(some.iter_mut().map(|it| it.write(Timestamp(now.0 + at * 1000))))
                };
                Vec::from_iter((1..=SECONDS_AT_ONCE).map(second)).into_iter()
            };
            let mut written = thread::scope(|scope| {
                let threads = authors.chunks_mut(each).map(|some| scope.spawn(move || write(some)));
                Vec::from_iter(Vec::from_iter(threads).into_iter().map(|it| it.join().unwrap()))
            });
            for _ in 0..SECONDS_AT_ONCE {
                let second = written.iter_mut().flat_map(|it| it.next().unwrap());
                records.extend(second.inspect(|it| bytes += it.len()));
                now.0 += 1000;
            }
        }
        log.replace(&records).unwrap();
        if now < to {
            Segments::at(&folder.data()).close(name).unwrap();
        }
    }
}
