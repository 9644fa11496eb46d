//! Readings that wait in the bridge for room in the node, while those of other keys go on.
//!
//! They are not on a disk. That is for sources that give every value again to a bridge that starts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use tidewatch_api_types::{Quality, Update};

use super::chain::Write;
use super::writer::texts;

/// Over a hundred thousand ordinary readings.
const BYTES_MAX: usize = 32 << 20;

#[derive(Default)]
pub struct Aside {
    /// Oldest first.
    updates: VecDeque<Write>,
    /// How many each key has.
    keys: BTreeMap<String, usize>,
    /// Those of which the node has a value that it does not know to be overtaken.
    unmarked: BTreeSet<String>,
    bytes: usize,
    next_try: Option<Instant>,
}

impl Aside {
    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= BYTES_MAX
    }

    pub fn has(&self, key: &str) -> bool {
        self.keys.contains_key(key)
    }

    pub fn is_due(&self) -> bool {
        self.is_full() || !self.is_empty() && self.next_try <= Some(Instant::now())
    }

    pub fn put_off(&mut self, span: Duration) {
        self.next_try = Some(Instant::now() + span);
    }

    pub fn extend(&mut self, writes: &[Write]) {
        for write @ Write { update, .. } in writes {
            self.bytes += bytes(update);
            self.unmarked.extend((!self.has(&update.key)).then(|| update.key.clone()));
            *self.keys.entry(update.key.clone()).or_default() += 1;
            self.updates.push_back(write.clone());
        }
    }

    pub fn oldest(&self, count: usize) -> Vec<Write> {
        self.updates.iter().take(count).cloned().collect()
    }

    pub fn remove(&mut self, count: usize) {
        for Write { update, .. } in self.updates.drain(..count) {
            self.bytes -= bytes(&update);
            match self.keys.get_mut(&update.key) {
                Some(left @ 2..) => {
                    *left -= 1;
                    self.unmarked.insert(update.key);
                }
                _ => {
                    self.keys.remove(&update.key);
                    self.unmarked.remove(&update.key);
                }
            }
        }
    }

    pub fn take_unmarked(&mut self) -> Vec<String> {
        Vec::from_iter(std::mem::take(&mut self.unmarked))
    }

    pub fn keep_unmarked(&mut self, keys: Vec<String>) {
        self.unmarked.extend(keys);
    }

    pub fn is_all_marked(&self) -> bool {
        self.unmarked.is_empty()
    }

    /// The last reading of each key under a prefix, made stale, unless it is so already.
    pub fn as_stale(&self, prefix: &str) -> Vec<Write> {
        let under =
            self.updates.iter().map(|it| &it.update).filter(|it| it.key.starts_with(prefix));
        let last: BTreeMap<_, _> = under.map(|it| (&it.key, it)).collect();
        let quality = Some(Quality::Stale);
        let fresh = last.into_values().filter(|it| it.set.is_some() && it.quality != quality);
        fresh.map(|it| Write::undated(Update { quality, ..it.clone() })).collect()
    }
}

fn bytes(update: &Update) -> usize {
    size_of::<Update>() + texts(update).map(String::len).sum::<usize>()
}
