//! The writes that clients may send again, so that each applies once.
//!
//! A write's entry is logged just before its batch, and counts after a crash only if the batch
//! is there too. Entries are on this node's disk alone. So the batch also leaves a
//! [fingerprint](crate::state::fingerprints) in its author's state, and a lost branch brings those back.
//!
//! Until it has, a repeat is taken for a new write. So what the first batches of each start add is
//! noted too, to be taken off again if a lost branch turns out to have the same batch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, StartId, codec};

use crate::state::fingerprints::Fingerprint;
use crate::state::vector::{KeyId, Place};
use crate::update::{Action, Update};

/// Half an hour of ten writes a second. Each segment of the log opens with them all, in 0.6 MB.
pub const REMEMBERED_MAX: usize = 16_384;

/// Of notes of adds, until the node has caught up. Each segment of the log opens with them.
const ADDED_MAX: Bytes = Bytes { of_a_start: 4 << 20, of_all: 8 << 20 };
/// From then on, for a branch that only a dark node holds. A client repeats a write soon after its
/// node is back.
const ADDED_KEPT: Bytes = Bytes { of_a_start: 256 << 10, of_all: 1 << 20 };

struct Bytes {
    of_a_start: usize,
    of_all: usize,
}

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

    /// Stands for a key of which only the fingerprint is known.
    fn behind(fingerprint: Fingerprint) -> IdempotencyKey {
        IdempotencyKey::new("", &fingerprint.to_string())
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

    /// It differs for each signing key, or a retired one's thief could copy its successor's, and so have
    /// those batches taken for repeats.
    pub(crate) fn fingerprint(&self, under: KeyId) -> Fingerprint {
        let hash = Hash::of("observed fingerprint", &(self.key, self.digest, under));
        Fingerprint::from_le_bytes(prefix(hash))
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

    /// Whether a lost branch has brought back this very write.
    pub fn has_returned(&self, fingerprint: Fingerprint) -> bool {
        self.entries.contains_key(&IdempotencyKey::behind(fingerprint))
    }

    /// Entries for those of a branch's `fingerprints` whose batches have none.
    pub fn lacking(&self, fingerprints: &[(Fingerprint, Place)]) -> Vec<Entry> {
        let known: BTreeSet<_> = self.entries.values().map(|it| it.place).collect();
        let lacking = fingerprints.iter().filter(|(_, place)| !known.contains(place));
        lacking.map(|&(it, place)| Entry::new(IdempotencyKey::behind(it), &[], place)).collect()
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

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Those in which this disk took them. A backup keeps these, though it forgets which it had noted.
    pub fn streams(&self) -> impl Iterator<Item = StartId> {
        let returned = IdempotencyKey::behind(0).client;
        self.entries.values().filter(move |it| it.key.client != returned).map(|it| it.place.start)
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.oldest_first.values().flatten().map(|key| self.entries[key]).collect()
    }
}

/// What a batch of this disk's added, by key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Added {
    pub(crate) place: Place,
    pub(crate) fingerprint: Fingerprint,
    /// None, if it was taken off again at `place`.
    pub(crate) amounts: Vec<(String, i64)>,
}

impl Added {
    pub(crate) fn by(place: Place, fingerprint: Fingerprint, updates: &[Update]) -> Option<Added> {
        let amount = |update: &Update| match update.action {
            Action::Add(amount) => Some((update.key.clone(), amount)),
            _ => None,
        };
        let amounts = Vec::from_iter(updates.iter().filter_map(amount));
        (!amounts.is_empty()).then_some(Added { place, fingerprint, amounts })
    }
}

/// The adds that may yet turn out to be repeats, the oldest first.
#[derive(Debug, Default)]
pub struct Doubtful {
    added: VecDeque<Added>,
    bytes: usize,
    /// The last start, and how much it has noted.
    start: Option<(StartId, usize)>,
}

impl Doubtful {
    pub fn has_room(&self, start: StartId, has_caught_up: bool) -> bool {
        let limit = if has_caught_up { ADDED_KEPT } else { ADDED_MAX };
        self.start.is_none_or(|(last, bytes)| last != start || bytes < limit.of_a_start)
    }

    /// Every lost branch that the neighbours hold has been joined.
    pub fn caught_up(&mut self) {
        for added in std::mem::take(self).added {
            if self.has_room(added.place.start, true) {
                self.insert_within(added, ADDED_KEPT);
            }
        }
    }

    pub fn insert(&mut self, added: Added) {
        self.insert_within(added, ADDED_MAX);
    }

    fn insert_within(&mut self, added: Added, limit: Bytes) {
        let (start, bytes) = (added.place.start, codec::encoded_len(&added));
        if added.amounts.is_empty() {
            self.added.retain(|it| it.fingerprint != added.fingerprint);
            self.bytes = self.added.iter().map(codec::encoded_len).sum();
            return;
        }
        while self.bytes + bytes > limit.of_all
            && let Some(oldest) = self.added.pop_front()
        {
            self.bytes -= codec::encoded_len(&oldest);
        }
        let before = self.start.filter(|it| it.0 == start).map_or(0, |it| it.1);
        (self.start, self.bytes) = (Some((start, before + bytes)), self.bytes + bytes);
        self.added.push_back(added);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Added> {
        self.added.iter()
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
