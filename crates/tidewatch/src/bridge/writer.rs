//! Saving what a plant reports, in order. Whatever is not saved is logged and counted.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use anyhow::ensure;
use serde_json::json;
use tidewatch_observed::state::Flaw;
use tidewatch_observed::state::limits::TEXT_BYTES_MAX;
use tidewatch_observed::{Value, WriteError};

use super::Backoff;
use crate::api::{Kind, Problem, Quality, Reading, Readings, Saved, Scalar, Update};
use crate::client::{Client, ClientError};

/// The statuses that blame the update itself. Any other, such as a revoked token's or a full
/// disk's, is no reason to drop it.
const UPDATE_AT_FAULT: [u16; 4] = [400, 409, 413, 422];

/// Ordinary readings then fit a request, and the node's work on one stays short.
const BATCH_UPDATES_MAX: usize = 1000;
/// Of their texts. A node hangs up on a request that is far too large, which looks like an outage.
const BATCH_BYTES_MAX: usize = 256 << 10;
const LOGGED_CHARS_MAX: usize = 256;

#[derive(Debug)]
pub enum Change {
    Update(Update),
    /// The source of the keys with this prefix has gone, so their last values are stale.
    Gone(String),
    Dropped {
        source: String,
        why: String,
    },
}

impl Change {
    pub fn dropped(source: &str, why: impl std::fmt::Display) -> Change {
        Change::Dropped { source: source.into(), why: format!("{why:#}") }
    }
}

/// No node takes a longer text, so none is sent, or kept to be sent again.
pub fn check_texts(update: &Update) -> anyhow::Result<()> {
    let fits = texts(update).all(|text| text.len() <= TEXT_BYTES_MAX);
    ensure!(fits, "a text is over {TEXT_BYTES_MAX} bytes");
    Ok(())
}

fn texts(Update { key, set, insert, remove, unit, .. }: &Update) -> impl Iterator<Item = &String> {
    let set = match set {
        Some(Scalar(Value::Text(text))) => Some(text),
        _ => None,
    };
    [key].into_iter().chain(set).chain(insert).chain(remove).chain(unit)
}

#[derive(Clone)]
pub struct Writer {
    pub node: Client,
    /// The key that counts what was dropped.
    dropped_key: String,
    /// Drops that the node had no room to count yet.
    uncounted: Arc<AtomicI64>,
    waits_for_room: bool,
    /// For readings that have a source time, in place of the node's default.
    stale_after_s: Option<u32>,
}

impl Writer {
    pub fn new(node: &Client, dropped_key: String, stale_after_s: Option<u32>) -> Writer {
        let (node, uncounted) = (node.clone(), Arc::default());
        Writer { node, dropped_key, uncounted, waits_for_room: false, stale_after_s }
    }

    /// For a source that keeps what is not yet saved. Any other would lose all its readings while
    /// one of them waited for room.
    pub fn waiting_for_room(&self) -> Writer {
        Writer { waits_for_room: true, ..self.clone() }
    }

    /// Returns once each change is saved or dropped, however long the node is away.
    pub fn apply(&self, changes: impl IntoIterator<Item = Change>) {
        let (mut batch, mut dropped) = (Batch::default(), 0);
        for change in changes {
            match change {
                Change::Update(update) => {
                    let stale_after_s = update.source_time.and(self.stale_after_s);
                    dropped += self.add(&mut batch, Update { stale_after_s, ..update });
                }
                Change::Gone(prefix) => {
                    dropped += self.save(&std::mem::take(&mut batch).updates);
                    for update in self.read(&prefix).into_iter().filter_map(as_stale) {
                        dropped += self.add(&mut batch, update);
                    }
                }
                Change::Dropped { source, why } => dropped += log_drop(&source, &why),
            }
        }
        dropped += self.save(&batch.updates);
        self.count(dropped, |count| {
            Writer { waits_for_room: false, ..self.clone() }.post(&[count])
        });
    }

    /// Logs what was dropped and tries once to count it, for a caller that must not wait for room
    /// on the node's disk.
    pub fn note_dropped(&self, dropped: &[(&str, String)]) {
        if !dropped.is_empty() {
            self.count(dropped.iter().map(|(source, why)| log_drop(source, why)).sum(), |count| {
                match self.node.post::<Saved>("/v1/observed", &json!({"updates": [count]})) {
                    Err(ClientError::Problem(problem)) => Err(problem.to_string()),
                    // With no answer it may have been saved, and is not counted twice.
                    _ => Ok(()),
                }
            });
        }
    }

    /// What the node refuses to count goes with the next count.
    fn count(&self, dropped: i64, post: impl FnOnce(Update) -> Result<(), String>) {
        let due = dropped + self.uncounted.swap(0, Ordering::Relaxed);
        let count = Update { key: self.dropped_key.clone(), add: Some(due), ..Update::default() };
        if due > 0
            && let Err(why) = post(count)
        {
            self.uncounted.fetch_add(due, Ordering::Relaxed);
            if dropped > 0 {
                tracing::warn!(why, "can't count what was dropped yet");
            }
        }
    }

    /// The node's values under a prefix. A bridge keeps no copy, which a restart would lose.
    pub fn read(&self, prefix: &str) -> Vec<Reading> {
        let (mut values, mut next) = (Vec::new(), Some(String::new()));
        while let Some(after) = next {
            // A node that started while cut off is not current, and takes writes all the same.
            let query = [("prefix", prefix), ("after", &after), ("stale", "true")];
            let query = serde_urlencoded::to_string(query).expect("they are strings");
            let page: Readings = persist(|| self.node.get(&format!("/v1/observed?{query}")));
            values.extend(page.values);
            next = page.next;
        }
        values
    }

    /// Saves the batch once it is full. Returns how many updates were dropped.
    fn add(&self, batch: &mut Batch, update: Update) -> i64 {
        if let Err(why) = check_texts(&update) {
            return log_drop(&update.key, &why.to_string());
        }
        batch.bytes += texts(&update).map(String::len).sum::<usize>();
        batch.updates.push(update);
        let is_full = batch.updates.len() >= BATCH_UPDATES_MAX || batch.bytes >= BATCH_BYTES_MAX;
        if is_full { self.save(&std::mem::take(batch).updates) } else { 0 }
    }

    /// A batch is saved whole or not at all, so this halves it until the culprits stand alone.
    /// Returns how many those were.
    fn save(&self, batch: &[Update]) -> i64 {
        if batch.is_empty() {
            return 0;
        }
        match (self.post(batch), batch) {
            (Ok(()), _) => 0,
            (Err(why), [update]) => log_drop(&update.key, &why),
            (Err(_), _) => {
                let (earlier, later) = batch.split_at(batch.len() / 2);
                self.save(earlier) + self.save(later)
            }
        }
    }

    /// Not for room in one set: the removals that would make it are behind in the same queue.
    fn will_wait(&self, updates: &[Update], problem: &Problem) -> bool {
        let [Update { key, .. }] = updates else { return false };
        let set_is_full = WriteError::Full(Flaw::CellFull(key.clone()));
        self.waits_for_room && problem.code == "full" && problem.detail != set_is_full.to_string()
    }

    /// The error is why the node does not take these updates.
    fn post(&self, updates: &[Update]) -> Result<(), String> {
        // With one key for every attempt, one that timed out can't land on top of later readings.
        let (batch, key) = (json!({"updates": updates}), hex::encode(rand::random::<[u8; 16]>()));
        persist(|| match self.node.write(&batch, &key) {
            Err(ClientError::Problem(problem))
                if UPDATE_AT_FAULT.contains(&problem.status)
                    && !self.will_wait(updates, &problem) =>
            {
                Ok(Err(problem.to_string()))
            }
            answer => answer.map(|_| Ok(())),
        })
    }
}

#[derive(Default)]
struct Batch {
    updates: Vec<Update>,
    bytes: usize,
}

fn persist<T>(mut attempt: impl FnMut() -> Result<T, ClientError>) -> T {
    let mut backoff = Backoff::of("saving");
    loop {
        match attempt() {
            Ok(answer) => return answer,
            Err(error) => backoff.back_off(error.into()),
        }
    }
}

fn log_drop(source: &str, why: &str) -> i64 {
    let short = |text: &str| text.chars().take(LOGGED_CHARS_MAX).collect::<String>();
    tracing::warn!(source = ?short(source), why = ?short(why), "dropped");
    1
}

fn as_stale(reading: Reading) -> Option<Update> {
    let Reading { key, kind, value, source_time, quality, .. } = reading;
    let set = Some(serde_json::from_value(value).ok()?);
    let stale = Some(Quality::Stale);
    (kind == Kind::Register && quality != stale).then(|| Update {
        key,
        set,
        source_time,
        quality: stale,
        ..Update::default()
    })
}
