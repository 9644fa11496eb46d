//! Where each thing lies in the store.

use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewatch_fleet::{Epoch, Hash, Height, Purpose, codec};
use tidewatch_ledger::merkle::Subtree;
use tidewatch_ledger::{KeyHash, Origin};

use super::Keyed;
use crate::{EXPENDABLE, IRREPLACEABLE, Store};

/// Half a hash still can't be matched on purpose, and the order has millions of ids.
const SHORT_HASH_BYTES: usize = 16;
const IDEMPOTENCY: u8 = IRREPLACEABLE;
const POSITION: u8 = b'p';
const HASH: u8 = b'h';
const SIGNED: u8 = EXPENDABLE[0];
const SIGNED_EXTENT: u8 = EXPENDABLE[1];
/// Read at a time, when hashes are copied.
const SCAN_KEYS: usize = 4096;

#[derive(Clone, Copy)]
pub enum Key<'a> {
    Entry(u64),
    /// Of the entry with this id.
    Position(&'a Hash),
    /// The position of the entry under it.
    Origin(Origin),
    Hash(Subtree),
    Held,
    /// The entries that are here without a `Position`.
    Unfiled,
    Certificate,
    Succession(Epoch),
    Idempotency(KeyHash),
    /// The positions at which we have no keyed entry that is not noted.
    Searched,
    /// Our own proposal with this id, which has an idempotency key.
    Proposed(&'a Hash),
    Absentees,
    /// One round's, at the place that `Absentees` gives it.
    Aggregates(u16),
    /// The headers of that round's lists and payload blocks.
    Headers(u16),
    /// All the aggregates of one height and purpose. Under [`Purpose::List`], its headers of every
    /// kind.
    Signed(Height, Purpose),
    /// How much of those is here.
    SignedExtent,
    /// The signatures of one height and purpose that came out of their time, or left no entry.
    Strays(Height, Purpose),
    /// Which of those came in this turn.
    StraysTurn(u64),
    StraysExtent,
    /// The times that one start leaves for the next.
    Times,
    /// The ledger that the node has jumped from, while it has yet to go through what it skipped.
    Skipped,
}

impl Key<'_> {
    /// Numbers are big-endian, so that neighbours in the order are neighbours on the disk.
    pub fn bytes(self) -> Vec<u8> {
        let short = |tag, hash: &Hash| [&[tag], &hash.0[..SHORT_HASH_BYTES]].concat();
        match self {
            Key::Entry(position) => [b"e".as_slice(), &position.to_be_bytes()].concat(),
            Key::Position(id) => short(POSITION, id),
            Key::Proposed(id) => short(b'm', id),
            Key::Origin(origin) => [b"o".as_slice(), &codec::encode(&origin)].concat(),
            Key::Hash(Subtree { level, index }) => {
                [[HASH, level].as_slice(), &index.to_be_bytes()].concat()
            }
            Key::Absentees => b"w".into(),
            Key::Aggregates(place) => [b"x".as_slice(), &place.to_be_bytes()].concat(),
            Key::Headers(place) => [b"x".as_slice(), &place.to_be_bytes(), b"h"].concat(),
            Key::Signed(Height { epoch, round }, purpose) => {
                [&[SIGNED][..], &epoch.to_be_bytes(), &round.to_be_bytes(), &[purpose as u8]]
                    .concat()
            }
            Key::SignedExtent => vec![SIGNED_EXTENT],
            Key::Strays(height, purpose) => {
                [vec![SIGNED_EXTENT], Key::Signed(height, purpose).bytes()].concat()
            }
            Key::StraysTurn(turn) => [&[SIGNED_EXTENT, b't'][..], &turn.to_be_bytes()].concat(),
            Key::StraysExtent => vec![SIGNED_EXTENT, b'e'],
            Key::Searched => b"g".into(),
            Key::Times => b"tk".into(),
            Key::Skipped => b"tj".into(),
            // Archives up to disk 10 may have values under `l`, `t` and `tr`, which nothing reads.
            Key::Held => b"r".into(),
            Key::Unfiled => b"u".into(),
            Key::Certificate => b"c".into(),
            Key::Succession(epoch) => [b"s".as_slice(), &epoch.to_be_bytes()].concat(),
            Key::Idempotency(key) => [[IDEMPOTENCY].as_slice(), &key.0].concat(),
        }
    }
}

pub struct Tables(Box<dyn Store>);

impl Tables {
    pub fn new(store: Box<dyn Store>) -> Tables {
        Tables(store)
    }

    pub fn mishaps(&self) -> u64 {
        self.0.mishaps()
    }

    pub fn free_bytes(&self) -> u64 {
        self.0.free_bytes()
    }

    /// The lowest `Key::Signed` above `after`, as its bytes, with the length of its value.
    pub fn next_signed(&self, after: &[u8]) -> Option<(Vec<u8>, usize)> {
        let from = [after.max(&[SIGNED]), &[0]].concat();
        self.0.scan(&from, &[SIGNED + 1], 1).pop().map(|(key, value)| (key, value.len()))
    }

    pub fn get<T: Serialize + DeserializeOwned>(&self, key: Key) -> Option<T> {
        codec::decode(&self.0.get(&key.bytes())?).ok()
    }

    /// The next `limit` values of `Key::Position`, each after the start of its id, in the order of
    /// those. Moves `after` on.
    pub fn positions(&self, after: &mut Vec<u8>, limit: usize) -> Vec<(Vec<u8>, u64)> {
        let pairs = self.0.scan(&[&[POSITION], &after[..], &[0]].concat(), &[POSITION + 1], limit);
        if let Some((last, _)) = pairs.last() {
            *after = last[1..].to_vec();
        }
        pairs.iter().map(|(key, it)| (key[1..].into(), codec::decode(it).unwrap_or(0))).collect()
    }

    /// How many ids have a `Key::Position` and the same first two bytes as this one.
    pub fn count_like(&self, id: &Hash) -> u32 {
        let from = [POSITION, id.0[0], id.0[1]];
        let to = [&from[..], &[u8::MAX; SHORT_HASH_BYTES]].concat();
        self.0.scan(&from, &to, usize::MAX).len() as u32
    }

    /// The first few values of `Key::Position` for ids in a range.
    pub fn positions_in(&self, ids: &RangeInclusive<Hash>, limit: usize) -> Vec<u64> {
        let [from, last] = [ids.start(), ids.end()].map(|id| Key::Position(id).bytes());
        let pairs = self.0.scan(&from, &[&last[..], &[0]].concat(), limit);
        pairs.iter().filter_map(|(_, value)| codec::decode(value).ok()).collect()
    }

    /// Those of the subtrees within an order of `size`.
    pub fn copy_hashes(&mut self, from: &Tables, size: u64) {
        for level in (0..).take_while(|level| size >> level > 0) {
            let [mut next, end] =
                [0, size >> level].map(|index| Key::Hash(Subtree { level, index }).bytes());
            while let pairs @ [.., (last, _)] = &from.0.scan(&next, &end, SCAN_KEYS)[..] {
                let sound = pairs.iter().filter(|(_, hash)| codec::decode::<Hash>(hash).is_ok());
                sound.for_each(|(key, hash)| self.0.put(key, hash));
                next = [&last[..], &[0]].concat();
            }
        }
    }

    /// Every `Key::Idempotency`, as its bytes, with its value.
    pub fn idempotency_keys(&self) -> impl Iterator<Item = (Vec<u8>, Keyed)> {
        let pairs = self.0.scan(&[IDEMPOTENCY, 0], &[IDEMPOTENCY + 1], usize::MAX);
        pairs.into_iter().filter_map(|(key, value)| Some((key, codec::decode(&value).ok()?)))
    }

    pub fn put<T: Serialize>(&mut self, key: Key, value: &T) {
        self.put_bytes(&key.bytes(), &codec::encode(value));
    }

    pub fn put_bytes(&mut self, key: &[u8], value: &[u8]) {
        self.0.put(key, value);
    }
}
