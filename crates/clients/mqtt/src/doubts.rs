//! A message that may have been saved long ago, or may be the plant saying the same thing anew.
//!
//! Nothing tells the two apart, so it takes nothing back. A reading goes into the history, and the
//! later value stands, with the quality `uncertain`. An alarm may be raised by it, and is not cleared.
//! None of that is vouched for, so its set is stale until the plant has said it whole.
//!
//! Another node may have a later value of a shared key, so no reading of one is written at all.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::json;
use tidewatch_api_types::{Kind, Reading, Update};
use tidewatch_bridge::{Change, LOOK_EVERY, Writer};
use tidewatch_observed::state::dictionary::SHARED;

use super::mapping::Null;
use super::payload;

/// For a node that started with the broker. One that is cut off must not hold up the news for days.
const CATCH_UP_WAIT: Duration = Duration::from_secs(60);

/// Of one run of such messages.
#[derive(Default)]
pub struct Doubts {
    /// What each key held before it.
    before: BTreeMap<String, Option<Reading>>,
    began: Option<Instant>,
}

impl Doubts {
    pub fn weigh(&mut self, writer: &Writer, update: Update) -> Vec<Change> {
        // No new reading has the time of an old one.
        if update.source_time.is_some() {
            return Vec::new();
        }
        let key = &update.key;
        if update.set.is_some() && is_shared(key) {
            return vec![drop_shared(key)];
        }
        while !self.before.contains_key(key) {
            if let Some(mut values) = writer.read_latest(key) {
                self.before.insert(key.clone(), values.pop());
            } else if self.began.get_or_insert_with(Instant::now).elapsed() < CATCH_UP_WAIT {
                thread::sleep(LOOK_EVERY);
            } else if update.insert.is_some() {
                return vec![Change::Update(update)];
            } else {
                return vec![Change::dropped(key, "it may be old, and the node has not caught up")];
            }
        }
        let before = self.before[key].as_ref();
        let is_in_set = |text: &String| {
            let set = before.and_then(|it| it.value.as_array());
            set.is_some_and(|set| set.contains(&json!(text))) || writer.keeps_insert(key, text)
        };
        if update.remove.as_ref().is_some_and(is_in_set) {
            return vec![Change::dropped(
                key,
                "a removal may be one from before the broker's crash",
            )];
        }
        let is_alike = |it: &Reading| it.value == json!(update.set) && it.quality == update.quality;
        if update.set.is_none() || before.is_some_and(is_alike) {
            return vec![Change::Update(update)];
        }
        let later = before.filter(|it| it.kind == Kind::Register).map(|it| Update {
            key: key.clone(),
            set: serde_json::from_value(it.value.clone()).ok(),
            source_time: it.source_time,
            quality: it.quality,
            unit: it.unit.clone(),
            ..Update::default()
        });
        [update].into_iter().chain(later).map(at_best_uncertain).map(Change::Update).collect()
    }
}

/// An old null must not mark what another node has written since.
pub fn weigh_null(Null { key, time }: Null) -> Option<Change> {
    time.is_none().then(|| if is_shared(&key) { drop_shared(&key) } else { Change::Down(key) })
}

pub fn weigh_whole(key: &str, elements: BTreeSet<String>) -> Vec<Change> {
    let insert = |text| Update { key: key.into(), insert: Some(text), ..Update::default() };
    elements.into_iter().map(insert).map(Change::Update).collect()
}

pub fn is_shared(key: &str) -> bool {
    key.starts_with(SHARED)
}

fn drop_shared(key: &str) -> Change {
    Change::dropped(key, "it may be old, and another node may have written since")
}

fn at_best_uncertain(update: Update) -> Update {
    Update { quality: payload::at_best_uncertain(update.quality), ..update }
}
