//! The name of one write, by which another member's write takes it away.
//!
//! This is the unique tag of an observed-remove set (Shapiro et al., 2011). Places are easy to
//! predict, so a write to a shared key also draws a random nonce. To name a write, even a liar must
//! then have seen it, and nothing that it signs can reach a write that is yet to be made.

use tidewatch_fleet::{Hash, IncarnationId, MemberId};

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

impl Tag {
    /// In format 8, a tombstone with this tag stands for all that its author wrote to the key under earlier
    /// signing keys, or for their insertions of one `element`. No version vector reaches its place.
    pub fn of_former_keys(author: MemberId, element: Option<&str>) -> Tag {
        let hash = Hash::of("observed former keys", &element);
        let start =
            IncarnationId(u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is 32 bytes")));
        Tag { author, dot: Dot { place: Place { start, sequence: 1 }, nonce: 0 } }
    }

    pub(crate) fn pack(&self, to: &mut Vec<u8>) {
        to.uint(self.author.0.into());
        self.dot.place.pack(to);
        to.uint(self.dot.nonce.into());
    }

    pub(crate) fn unpack(from: &mut Unpack) -> Result<Tag, Flaw> {
        let (author, place) = (MemberId(from.narrow()?), Place::unpack(from)?);
        Ok(Tag { author, dot: Dot { place, nonce: from.narrow()? } })
    }
}
