//! A disk that keeps what was flushed, and of the rest only as much as chance allows.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Timestamp, codec};
use tidewatch_node::{Effect, Events, Record, Recovered, Store, Ticket};

/// What these effects append to the log: the sums that the node has checked, and the events that
/// it has taken.
pub fn events_logged(effects: &[Effect]) -> Vec<Events> {
    let events = |effect: &Effect| match effect {
        Effect::Append(record) => match codec::decode(record) {
            Ok(Record::Events(events)) => Some(events),
            _ => None,
        },
        _ => None,
    };
    effects.iter().filter_map(events).collect()
}

#[derive(Debug)]
pub(crate) enum Write {
    Append(Vec<u8>),
    Rewrite(Vec<Vec<u8>>),
    /// The same, and what it replaces is set aside under this name.
    Roll(Timestamp, Vec<Vec<u8>>),
    Flush {
        ticket: Ticket,
        done_at: Duration,
    },
}

#[derive(Debug, Default)]
pub(crate) struct Log {
    pub durable: Recovered,
    pub closed: BTreeMap<Timestamp, Vec<Vec<u8>>>,
    unflushed: VecDeque<Write>,
    /// What the first flush to fail covered. As in the real log, nothing is written after that.
    failed: Option<VecDeque<Write>>,
    /// When the earliest unanswered flush ends.
    pub flush_at: Option<Duration>,
}

impl Log {
    pub fn holding(durable: Recovered) -> Log {
        Log { durable, ..Log::default() }
    }

    pub fn write(&mut self, write: Write) {
        if let Write::Flush { done_at, .. } = write {
            self.flush_at.get_or_insert(done_at);
        }
        self.unflushed.push_back(write);
    }

    /// Ends the earliest flush. If it `fails`, what it covered is left to chance in the next crash.
    pub fn finish_flush(&mut self, fails: bool) -> Option<Ticket> {
        let mut unsaved = VecDeque::new();
        let ticket = loop {
            match self.unflushed.pop_front() {
                None => break None,
                Some(Write::Flush { ticket, .. }) => break Some(ticket),
                Some(write) if !fails => self.apply(write),
                Some(write) => unsaved.push_back(write),
            }
        };
        if fails {
            self.failed.get_or_insert(unsaved);
        }
        self.flush_at = self.unflushed.iter().find_map(|write| match write {
            Write::Flush { done_at, .. } => Some(*done_at),
            _ => None,
        });
        ticket
    }

    /// Half of all crashes lose every unflushed write, and the rest keep some from the front.
    pub fn crash(&mut self, rng: &mut impl Rng) {
        let unflushed = std::mem::take(&mut self.unflushed);
        let unflushed = self.failed.take().unwrap_or(unflushed);
        let kept = if rng.random() { 0 } else { rng.random_range(0..=unflushed.len()) };
        unflushed.into_iter().take(kept).for_each(|it| self.apply(it));
        self.flush_at = None;
    }

    pub fn bytes(&self) -> usize {
        self.durable.records.iter().map(Vec::len).sum()
    }

    fn apply(&mut self, write: Write) {
        match write {
            Write::Append(record) => self.durable.records.push(record),
            Write::Rewrite(records) => self.durable = Recovered { records, ..Recovered::default() },
            Write::Roll(name, records) => {
                let opened = Recovered { records, ..Recovered::default() };
                self.closed.insert(name, std::mem::replace(&mut self.durable, opened).records);
            }
            Write::Flush { .. } => {}
        }
    }
}

pub(crate) type Pairs = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Debug, Default)]
struct Stored {
    pairs: Pairs,
    /// What each unflushed `put` replaced.
    undo: Vec<(Vec<u8>, Option<Vec<u8>>)>,
}

/// Shared between a node and the host that outlives it.
#[derive(Debug, Clone, Default)]
pub(crate) struct MemoryStore(Arc<Mutex<Stored>>);

impl MemoryStore {
    pub fn holding(pairs: Pairs) -> MemoryStore {
        MemoryStore(Arc::new(Mutex::new(Stored { pairs, undo: Vec::new() })))
    }

    pub fn copy(&self) -> Pairs {
        self.lock().pairs.clone()
    }

    pub fn bytes(&self) -> usize {
        self.lock().pairs.iter().map(|(key, value)| key.len() + value.len()).sum()
    }

    pub fn flush(&self) {
        self.lock().undo.clear();
    }

    pub fn crash(&self, rng: &mut impl Rng) {
        let Stored { pairs, undo } = &mut *self.lock();
        let kept = rng.random_range(0..=undo.len());
        for (key, old) in undo.drain(..).skip(kept).rev() {
            match old {
                Some(old) => pairs.insert(key, old),
                None => pairs.remove(&key),
            };
        }
    }

    fn lock(&self) -> MutexGuard<'_, Stored> {
        self.0.lock().expect("no holder of this lock panics")
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.lock().pairs.get(key).cloned()
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        let mut stored = self.lock();
        let old = stored.pairs.insert(key.to_vec(), value.to_vec());
        stored.undo.push((key.to_vec(), old));
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.lock().pairs.scan(from, to, limit)
    }
}

/// A copy of a host's disk, to be put back later.
#[derive(Debug, Clone, Default)]
pub struct Backup {
    /// Put back by a snapshot of the whole machine, it does not look like a copy.
    pub is_undetectable: bool,
    pub(crate) records: Vec<Vec<u8>>,
    pub(crate) observed: Vec<Vec<u8>>,
    pub(crate) starts: Vec<tidewatch_fleet::IncarnationId>,
    pub(crate) stored: Pairs,
}

impl Backup {
    /// Changes records of the decision log, in a way that no checksum shows.
    pub fn alter(&mut self, change: impl Fn(&mut Record)) {
        for bytes in &mut self.records {
            let mut record = codec::decode(bytes).expect("a backup holds whole records");
            change(&mut record);
            *bytes = codec::encode(&record);
        }
    }

    /// Loses every record of the decision log that `is_lost`.
    pub fn lose(&mut self, is_lost: impl Fn(&Record) -> bool) {
        self.records.retain(|record| !codec::decode(record).is_ok_and(|record| is_lost(&record)));
    }

    /// Loses some records of the decision log and some values of the store, as checksums would.
    pub fn rot(&mut self, rng: &mut impl Rng) {
        let chance = [0.02, 0.2][rng.random_range(0..2)];
        self.records.retain(|_| !rng.random_bool(chance));
        self.stored.retain(|_, _| !rng.random_bool(chance));
    }
}
