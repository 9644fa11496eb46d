//! The name of one write, by which another write removes or overrides it.
//!
//! This is the unique tag of an observed-remove set (Shapiro et al., 2011). Places are easy to
//! predict, so a write to a shared key also draws a random nonce. To name a write, even a liar must
//! then have seen it, and nothing that it signs can reach a write that is yet to be made.

use tidewatch_fleet::{Hash, MemberId, StartId};

use super::Flaw;
use super::pack::{Pack, Unpack};
use super::vector::Place;

/// A write among those of its author.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dot {
    pub place: Place,
    pub nonce: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag {
    pub author: MemberId,
    pub dot: Dot,
}

/// What a register keeps from one reading to the next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Word {
    Unit,
    AgeLimit,
}

impl Dot {
    /// Whether it is that of a tag [for former keys' words](Tag::of_former_words).
    pub fn is_of_words(&self) -> bool {
        [Word::Unit, Word::AgeLimit].into_iter().any(|word| *self == Dot::of_word(word))
    }

    fn of_word(word: Word) -> Dot {
        let start = StartId(u64::from_le_bytes(*b"its word"));
        Dot { place: Place { start, sequence: 1 }, nonce: word as u32 }
    }
}

impl Tag {
    /// Stands for the unit or the age limit that its author gave a key under earlier signing keys than
    /// that of the cell which has it. That cell's key has given another, or has taken it away. For a shared
    /// key, its time is when that was last done.
    pub fn of_former_words(author: MemberId, word: Word) -> Tag {
        Tag { author, dot: Dot::of_word(word) }
    }

    /// Stands for all that its author wrote to a key under earlier signing keys than that of the cell
    /// which has it, or for their insertions of one `element`. A later key is always the later, so it
    /// need not have seen them. The place is a hash, which no version vector reaches.
    pub fn of_former_keys(author: MemberId, element: Option<&str>) -> Tag {
        Tag::of_hash(author, Hash::of("observed former keys", &element))
    }

    /// Stands for no write. Its time is that of the last which was written again under a later key, though
    /// the same tag [for former keys](Tag::of_former_keys) stands for it.
    pub fn of_carried(author: MemberId, element: Option<&str>) -> Tag {
        Tag::of_hash(author, Hash::of("observed carried over", &element))
    }

    fn of_hash(author: MemberId, hash: Hash) -> Tag {
        let start = StartId(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is 32 bytes")));
        Tag { author, dot: Dot { place: Place { start, sequence: 1 }, nonce: 0 } }
    }

    pub(super) fn pack(&self, to: &mut Vec<u8>) {
        to.uint(self.author.0.into());
        to.extend(self.dot.place.start.0.to_le_bytes());
        to.uint(self.dot.place.sequence);
        to.uint(self.dot.nonce.into());
    }

    pub(super) fn unpack(from: &mut Unpack) -> Result<Tag, Flaw> {
        let author = MemberId(from.narrow()?);
        let place = Place { start: StartId(from.word()?), sequence: from.uint()? };
        Ok(Tag { author, dot: Dot { place, nonce: from.narrow()? } })
    }
}
