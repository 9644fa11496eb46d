//! The writes that clients may send again, so that each applies once.
//!
//! A write's entry is logged just before its batch, and counts after a crash only if the batch
//! is there too. Entries are this node's own business, and cost nothing on the link.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use crate::state::vector::Place;
use crate::update::Update;

/// Half an hour of ten writes a second. Each segment of the log opens with them all, in 0.6 MB.
pub const REMEMBERED_MAX: usize = 16_384;

/// A client's name for a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdempotencyKey {
    client: Client,
    key: [u8; 12],
}

/// Two that share it only share their part of the memory.
type Client = [u8; 4];

impl IdempotencyKey {
    /// Two clients that choose the same key have named different writes.
    pub fn new(client: &str, key: &str) -> IdempotencyKey {
        let key = prefix(Hash::of("observed idempotency key", &(client, key)));
        IdempotencyKey { client: prefix(Hash::of("observed client", &client)), key }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    key: IdempotencyKey,
    digest: [u8; 8],
    pub(crate) place: Place,
}

impl Entry {
    pub(crate) fn new(key: IdempotencyKey, updates: &[Update], place: Place) -> Entry {
        Entry { key, digest: prefix(Hash::of("observed updates", &updates)), place }
    }

    pub(crate) fn is_of(&self, updates: &[Update]) -> bool {
        *self == Entry::new(self.key, updates, self.place)
    }
}

/// When it is full, the client with the most forgets its oldest. So none takes another's share.
#[derive(Debug, Default)]
pub struct Remembered {
    entries: BTreeMap<IdempotencyKey, Entry>,
    oldest_first: BTreeMap<Client, VecDeque<IdempotencyKey>>,
}

impl Remembered {
    pub fn get(&self, key: IdempotencyKey) -> Option<Entry> {
        self.entries.get(&key).copied()
    }

    pub fn insert(&mut self, entry: Entry) {
        if self.entries.insert(entry.key, entry).is_none() {
            self.oldest_first.entry(entry.key.client).or_default().push_back(entry.key);
        }
        if self.entries.len() > REMEMBERED_MAX
            && let Some(most) = self.oldest_first.values_mut().max_by_key(|keys| keys.len())
            && let Some(oldest) = most.pop_front()
        {
            self.entries.remove(&oldest);
        }
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.oldest_first.values().flatten().map(|key| self.entries[key]).collect()
    }
}

fn prefix<const N: usize>(hash: Hash) -> [u8; N] {
    *hash.0.first_chunk().expect("a hash is 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_client_pushes_out_only_its_own_keys() {
        let (mut remembered, place) =
            (Remembered::default(), Place { start: tidewatch_fleet::StartId(0), sequence: 1 });
        let (modest, busy) =
            (IdempotencyKey::new("plant", "1"), IdempotencyKey::new("bridge", "0"));
        remembered.insert(Entry::new(modest, &[], place));
        for key in (0..REMEMBERED_MAX).map(|it| IdempotencyKey::new("bridge", &it.to_string())) {
            remembered.insert(Entry::new(key, &[], place));
        }
        assert_eq!([modest, busy].map(|key| remembered.get(key).is_some()), [true, false]);
        assert_eq!(remembered.entries().len(), REMEMBERED_MAX);
    }
}
