//! Saving what a plant reports, in order. Whatever is not saved is logged and counted.

use serde_json::json;

use super::Backoff;
use crate::api::{Kind, Quality, Reading, Readings, Saved, Update};
use crate::client::{Client, ClientError};

/// The statuses that blame the update itself. Any other, such as a revoked token's or a full
/// disk's, is no reason to drop it.
const UPDATE_AT_FAULT: [u16; 4] = [400, 409, 413, 422];

/// Ordinary readings then fit a request, and the node's work on one stays short.
const BATCH_UPDATES_MAX: usize = 1000;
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

#[derive(Clone)]
pub struct Writer {
    pub node: Client,
    /// The key that counts what was dropped.
    pub dropped_key: String,
    /// For readings that have a source time, in place of the node's default.
    pub stale_after_s: Option<u32>,
}

impl Writer {
    /// Returns once each change is saved or counted, however long the node is away.
    pub fn apply(&self, changes: impl IntoIterator<Item = Change>) {
        let (mut updates, mut dropped) = (Vec::new(), 0);
        for change in changes {
            match change {
                Change::Update(update) => {
                    let stale_after_s = update.source_time.and(self.stale_after_s);
                    updates.push(Update { stale_after_s, ..update });
                }
                Change::Gone(prefix) => {
                    dropped += self.save(&std::mem::take(&mut updates));
                    updates.extend(self.read(&prefix).into_iter().filter_map(as_stale));
                }
                Change::Dropped { source, why } => dropped += log_drop(&source, &why),
            }
        }
        dropped += self.save(&updates);
        if dropped > 0 {
            // The node may have no room for that key. The log has the count all the same.
            if let Err(why) = self.post(&[self.count(dropped)]) {
                tracing::warn!(why, "can't count what was dropped");
            }
        }
    }

    /// Logs what was dropped and tries once to count it, for a caller that must not wait for room
    /// on the node's disk.
    pub fn note_dropped(&self, dropped: &[(&str, String)]) {
        let count = dropped.iter().map(|(source, why)| log_drop(source, why)).sum();
        let batch = json!({"updates": [self.count(count)]});
        if count > 0
            && let Err(why) = self.node.post::<Saved>("/v1/observed", &batch)
        {
            tracing::warn!(%why, "can't count what was dropped");
        }
    }

    fn count(&self, dropped: i64) -> Update {
        Update { key: self.dropped_key.clone(), add: Some(dropped), ..Update::default() }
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

    /// Returns how many the node would not take.
    fn save(&self, updates: &[Update]) -> i64 {
        updates.chunks(BATCH_UPDATES_MAX).map(|batch| self.save_batch(batch)).sum()
    }

    /// A batch is saved whole or not at all, so this halves it until the culprits stand alone.
    fn save_batch(&self, batch: &[Update]) -> i64 {
        match (self.post(batch), batch) {
            (Ok(()), _) => 0,
            (Err(why), [update]) => log_drop(&update.key, &why),
            (Err(_), _) => {
                let (earlier, later) = batch.split_at(batch.len() / 2);
                self.save_batch(earlier) + self.save_batch(later)
            }
        }
    }

    /// The error is why the node will never take these updates.
    fn post(&self, updates: &[Update]) -> Result<(), String> {
        // With one key for every attempt, one that timed out can't land on top of later readings.
        let (batch, key) = (json!({"updates": updates}), hex::encode(rand::random::<[u8; 16]>()));
        persist(|| match self.node.write(&batch, &key) {
            Err(ClientError::Problem(problem)) if UPDATE_AT_FAULT.contains(&problem.status) => {
                Ok(Err(problem.to_string()))
            }
            answer => answer.map(|_| Ok(())),
        })
    }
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
