//! The last that a bridge has had saved of each key, in case its node comes back on an old disk.
//!
//! What no neighbour had yet is then lost, and a source does not say again what has not changed. So after
//! each start of the node, once that has caught up, what it holds is compared with this. An update is lost
//! if the node has something else, from no later. What anyone has written since is left alone.

use std::collections::BTreeMap;
use std::time::Instant;

use serde_json::json;
use tidewatch_fleet::Timestamp;

use super::aside::bytes;
use super::{RETRY, is_shared};
use crate::api::{Kind, Quality, Reading, Status, Update};
use crate::clock;

/// Room for as many ordinary keys as a node has. Past that the older half goes, which is the likelier to
/// have reached a neighbour.
const BYTES_MAX: usize = 64 << 20;

/// A key, and the element if it is a set's.
type Place = (String, Option<String>);

#[derive(Default)]
pub struct Sent {
    /// Each with a time, by the node's clock, at which it had been saved.
    last: BTreeMap<Place, (Update, Timestamp)>,
    bytes: usize,
    /// What the node's clock last said, and when it was asked.
    clock: Option<(Timestamp, Instant)>,
    /// The start of the node that has been given them all.
    start: Option<u32>,
    next_look: Option<Instant>,
}

impl Sent {
    pub fn note(&mut self, saved: &[Update]) {
        let now = self.clock.map_or_else(clock::wall, |(time, asked)| time.after(asked.elapsed()));
        for update in saved.iter().filter(|it| it.add.is_none()) {
            let place = (update.key.clone(), update.insert.clone().or(update.remove.clone()));
            self.bytes += bytes(update);
            self.bytes -=
                self.last.insert(place, (update.clone(), now)).map_or(0, |it| bytes(&it.0));
        }
        if self.bytes > BYTES_MAX {
            let mut times = Vec::from_iter(self.last.values().map(|it| it.1));
            let middle = *times.select_nth_unstable(self.last.len() / 2).1;
            let older = self.last.extract_if(.., |_, it| it.1 <= middle);
            self.bytes -= older.map(|(_, it)| bytes(&it.0)).sum::<usize>();
        }
    }

    /// For a value that its source no longer stands by, though the node may not have been told yet.
    pub fn forget(&mut self, key: &str) {
        self.bytes -= self.last.remove(&(key.into(), None)).map_or(0, |it| bytes(&it.0));
    }

    pub fn forget_under(&mut self, prefix: &str) {
        let from = self.last.range((prefix.to_owned(), None)..).map(|((key, _), _)| key.clone());
        let under = Vec::from_iter(from.take_while(|key| key.starts_with(prefix)));
        under.iter().for_each(|key| self.forget(key));
    }

    /// Whether it is time to ask for the node's status.
    pub fn is_due(&mut self) -> bool {
        let is_due = self.next_look <= Some(Instant::now());
        if is_due {
            self.next_look = Some(Instant::now() + RETRY);
        }
        is_due
    }

    /// Says, once for each start, that the node has caught up.
    pub fn follow(&mut self, status: &Status, asked: Instant) -> bool {
        self.clock = Some((status.time.into(), asked));
        status.observed_caught_up && self.start.replace(status.start) != Some(status.start)
    }

    /// One that covers its shared keys, and one the rest.
    pub fn prefixes(&self) -> Vec<String> {
        let prefix = |shared| {
            let mut keys = self.last.keys().map(|it| &it.0).filter(|it| is_shared(it) == shared);
            let first = keys.next()?;
            let common = first.chars().zip(keys.next_back().unwrap_or(first).chars());
            Some(common.take_while(|(one, other)| one == other).map(|it| it.0).collect())
        };
        [true, false].into_iter().filter_map(prefix).collect()
    }

    /// What to send again, given what the `node` holds. A source `is_whole` if it would give every value
    /// to a new session anyway.
    pub fn lost(&self, node: &str, held: &[Reading], is_whole: bool) -> Vec<Update> {
        let held = BTreeMap::from_iter(held.iter().map(|it| (&it.key, it)));
        let shows_loss = |(update, saved): &(Update, Timestamp)| {
            held.get(&update.key).is_some_and(|it| {
                // Another member's time is by another clock.
                it.author == node
                    && Timestamp::from(it.time) <= *saved
                    && lacks(it, update, is_whole)
            })
        };
        // A key or an element that is missing may have been taken away. But all that came after a lost update is lost.
        let first = self.last.values().filter(|it| shows_loss(it)).map(|it| it.1).min();
        let is_lost = |it @ (update, saved): &(Update, Timestamp)| {
            let is_missing = match held.get(&update.key) {
                Some(held) => update.insert.is_some() && lacks(held, update, is_whole),
                None => update.insert.is_some() || update.set.is_some(),
            };
            shows_loss(it) || is_missing && (is_whole || first.is_some_and(|at| at <= *saved))
        };
        // One that ages must not begin afresh.
        let dated = |(update, saved): &(Update, Timestamp)| Update {
            source_time: update.source_time.or(update.stale_after_s.map(|_| (*saved).into())),
            ..update.clone()
        };
        self.last.values().filter(|it| is_lost(it)).map(dated).collect()
    }
}

fn lacks(held: &Reading, update: &Update, is_whole: bool) -> bool {
    let has = |text: &String| held.value.as_array().is_some_and(|set| set.contains(&json!(text)));
    // A mark may be another client's, and later than its value's time.
    let is_marked = matches!(held.quality, Some(Quality::Bad | Quality::Stale)) && !is_whole;
    match (held.kind, update) {
        (Kind::Register, Update { set: Some(value), quality, .. }) => {
            held.value != json!(value) || held.quality != *quality && !is_marked
        }
        (Kind::Register, Update { mark: Some(mark), .. }) => held.quality != Some(*mark),
        (Kind::Set, Update { insert: Some(text), .. }) => !has(text),
        (Kind::Set, Update { remove: Some(text), .. }) => has(text),
        _ => false,
    }
}
