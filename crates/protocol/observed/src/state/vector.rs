//! Which of an author's batches a contribution takes in.
//!
//! Each start of a node opens a new stream, so a node on an old or empty disk can write at once
//! without signing a second batch for a place it has forgotten. The price is that an author's
//! snapshots form a partial order, which a version vector decides.
//!
//! A stream's id begins with that of the key which signs it, and a version vector names no stream of a
//! later key. So a retired key can't claim to know, and thereby replace, what its successor wrote.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{IncarnationId, Member, PublicKey};

use super::Flaw;
use super::pack::{Pack, Unpack};

/// Starts in which an author wrote something, on one branch: eleven years of one a day. It keeps a manifest
/// within one message.
pub const STARTS_MAX: usize = 4096;

/// Far more batches than a stream can hold, and far enough from overflow for plain arithmetic.
pub const SEQUENCE_MAX: u64 = 1 << 48;

/// Tells one member's signing keys apart: the first 16 bits of the key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(u16);

impl KeyId {
    const RANDOM_BITS: u32 = 48;

    pub fn of(key: &PublicKey) -> KeyId {
        KeyId(key.prefix())
    }

    /// All that a member has had, the oldest first.
    pub fn all_of(member: &Member) -> Vec<KeyId> {
        member.former_keys.iter().chain([&member.key]).map(KeyId::of).collect()
    }

    pub(crate) fn of_stream(start: IncarnationId) -> KeyId {
        KeyId((start.0 >> KeyId::RANDOM_BITS) as u16)
    }

    pub(crate) fn stream(self, random: u64) -> IncarnationId {
        let random = random & ((1 << KeyId::RANDOM_BITS) - 1);
        IncarnationId(u64::from(self.0) << KeyId::RANDOM_BITS | random)
    }
}

/// A stream that `key` may sign.
pub fn stream(key: &PublicKey, random: u64) -> IncarnationId {
    KeyId::of(key).stream(random)
}

/// The last bit of a stream's id says that its disk is new or restored. Only history looks at that.
pub(crate) fn marked(start: IncarnationId, opens_disk: bool) -> IncarnationId {
    IncarnationId(start.0 & !1 | u64::from(opens_disk))
}

/// One batch of one stream. Sequences begin at 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    pub start: IncarnationId,
    pub sequence: u64,
}

impl Place {
    pub(super) fn pack(&self, to: &mut Vec<u8>) {
        to.extend(self.start.0.to_le_bytes());
        to.uint(self.sequence);
    }

    pub(super) fn unpack(from: &mut Unpack) -> Result<Place, Flaw> {
        Ok(Place { start: IncarnationId(from.word()?), sequence: from.uint()? })
    }

    pub(crate) fn opens_disk(&self) -> bool {
        self.start == marked(self.start, true)
    }

    pub fn key(&self) -> KeyId {
        KeyId::of_stream(self.start)
    }
}

/// The last batch taken from each stream. Streams keep their positions, by which cells name them.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<Place>", into = "Vec<Place>")]
pub struct VersionVector(Arc<Vec<Place>>, Positions);

/// Of a long vector's streams. It is made when first needed, and shared until a stream is added.
type Positions = Arc<OnceLock<BTreeMap<IncarnationId, usize>>>;

/// The last streams, which are the most asked for, are found without an index.
const SCANNED_MAX: usize = 16;

impl From<Vec<Place>> for VersionVector {
    fn from(places: Vec<Place>) -> VersionVector {
        VersionVector(places.into(), Positions::default())
    }
}

impl From<VersionVector> for Vec<Place> {
    fn from(vector: VersionVector) -> Vec<Place> {
        Arc::unwrap_or_clone(vector.0)
    }
}

impl PartialEq for VersionVector {
    fn eq(&self, other: &VersionVector) -> bool {
        self.0 == other.0
    }
}

impl Eq for VersionVector {}

impl fmt::Debug for VersionVector {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.debug_tuple("VersionVector").field(&self.0).finish()
    }
}

impl VersionVector {
    pub fn of(places: Vec<Place>) -> Result<VersionVector, Flaw> {
        let vector = VersionVector::from(places);
        vector.validate().map(|()| vector)
    }

    pub fn places(&self) -> &[Place] {
        &self.0
    }

    pub fn position(&self, start: IncarnationId) -> Option<usize> {
        let first = self.0.len().saturating_sub(SCANNED_MAX);
        match self.0[first..].iter().rposition(|place| place.start == start) {
            Some(at) => Some(first + at),
            None if first == 0 => None,
            None => self.1.get_or_init(|| self.starts().zip(0..).collect()).get(&start).copied(),
        }
    }

    /// It has no room for another stream.
    pub fn is_full(&self) -> bool {
        self.0.len() >= STARTS_MAX
    }

    /// Zero for a stream of which it has nothing.
    pub fn reached(&self, start: IncarnationId) -> u64 {
        self.position(start).map_or(0, |at| self.0[at].sequence)
    }

    pub fn covers(&self, place: Place) -> bool {
        self.reached(place.start) >= place.sequence
    }

    pub fn covers_all(&self, other: &VersionVector) -> bool {
        if self.0.iter().map(|place| place.start).take(other.0.len()).eq(other.starts()) {
            return self.0.iter().zip(other.places()).all(|(ours, theirs)| ours >= theirs);
        }
        let ours: BTreeMap<_, _> = self.0.iter().map(|place| (place.start, place)).collect();
        other.0.iter().all(|theirs| ours.get(&theirs.start).is_some_and(|ours| *ours >= theirs))
    }

    /// In the same positions, so that a cell's bytes mean the same by both.
    pub fn has_the_streams_of(&self, other: &VersionVector) -> bool {
        self.starts().eq(other.starts())
    }

    /// Over all streams. It grows along the partial order.
    pub fn batches(&self) -> u64 {
        self.0.iter().map(|place| place.sequence).sum()
    }

    pub fn advance(&mut self, to: Place) {
        let (position, places) = (self.position(to.start), Arc::make_mut(&mut self.0));
        match position {
            Some(at) => places[at] = places[at].max(to),
            None => {
                places.push(to);
                self.1 = Positions::default();
            }
        }
    }

    pub fn absorb(&mut self, other: &VersionVector) {
        let (known, new): (Vec<_>, Vec<Place>) =
            other.0.iter().partition(|it| self.position(it.start).is_some());
        known.into_iter().for_each(|place| self.advance(place));
        if !new.is_empty() {
            *self = VersionVector::from([self.places(), &new].concat());
        }
    }

    pub fn validate(&self) -> Result<(), Flaw> {
        if self.0.len() > STARTS_MAX {
            return Err(Flaw::Starts);
        }
        let mut starts: Vec<_> = self.starts().collect();
        starts.sort_unstable();
        let distinct = starts.is_sorted_by(|a, b| a < b);
        let in_range = self.0.iter().all(|place| (1..=SEQUENCE_MAX).contains(&place.sequence));
        if distinct && in_range { Ok(()) } else { Err(Flaw::Malformed) }
    }

    /// Names the stream by its position here.
    pub(crate) fn pack_place(&self, place: Place, to: &mut Vec<u8>) {
        to.uint(self.position(place.start).expect("a cell is within its vector") as u64);
        to.uint(place.sequence);
    }

    pub(crate) fn unpack_place(&self, from: &mut Unpack) -> Result<Place, Flaw> {
        let stream = self.0.get(from.narrow::<usize>()?).ok_or(Flaw::Malformed)?;
        Ok(Place { start: stream.start, sequence: from.uint()? })
    }

    pub fn starts(&self) -> impl Iterator<Item = IncarnationId> {
        self.0.iter().map(|place| place.start)
    }
}
