//! Urgent deltas that go on from the last ones on their link, in a quarter of the bytes.
//!
//! A *compact delta* has only the [`Edits`] since the urgent snapshot that its reader was last
//! sent. Both ends of the link also keep a *context*: each member's write that was last named
//! there, since many authors' tombstones name the same few. Messages are numbered, so a reader that
//! has missed one knows, and subscribes again. That empties the context.
//!
//! ```text
//! delta     = author, its base's batches since its last compact delta, its own since that, edits, count, tombstone...
//! tombstone = author * 8 + flags, [stream], [batches since, nonce], [what it takes]
//! ```

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{HalfAggregate, IncarnationId, MEMBERS_MAX, MemberId, Signature};

use crate::state::Flaw;
use crate::state::edits::Edits;
use crate::state::entry::Takes;
use crate::state::pack::{Pack, Unpack};
use crate::state::tag::{Dot, Tag};
use crate::state::vector::Place;

const HAS_STREAM: u64 = 1;
const HAS_WRITE: u64 = 2;
const HAS_TAKES: u64 = 4;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CompactDelta {
    pub author: MemberId,
    pub after: u64,
    pub sequence: u64,
    pub edits: Edits,
}

/// At most one of each author.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactDeltas {
    /// How many came before it in its context.
    pub number: u64,
    #[serde(with = "serde_bytes")]
    pub packed: Vec<u8>,
    pub signatures: Signatures,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signatures {
    Each(Vec<Signature>),
    /// Half as long. But none can be passed on, and none checked unless all can.
    Together(HalfAggregate),
}

#[derive(Debug, Default)]
pub struct Context {
    messages: u64,
    /// By member: where its last compact delta led, and its write that was last named.
    members: Vec<(u64, Dot)>,
}

impl CompactDelta {
    /// About what it takes on the wire.
    pub fn bytes(&self) -> usize {
        size_of::<Signature>() + self.edits.packed.len() + 6 * self.edits.tombstones.len()
    }
}

impl Context {
    pub fn pack(
        &mut self,
        compact_deltas: &[CompactDelta],
        signatures: Signatures,
    ) -> CompactDeltas {
        let mut to = Vec::with_capacity(1024);
        for CompactDelta { author, after, sequence, edits } in compact_deltas {
            to.uint(author.0.into());
            to.uint(after.wrapping_sub(std::mem::replace(&mut self.of(*author).0, *sequence)));
            to.uint(sequence.wrapping_sub(*after));
            to.chunk(&edits.packed);
            to.list(&edits.tombstones, |it, to| self.pack_tombstone(*it, to));
        }
        self.messages += 1;
        CompactDeltas { number: self.messages - 1, packed: to, signatures }
    }

    /// After an error, only a message that begins a context can be read.
    pub fn unpack(&mut self, message: &CompactDeltas) -> Result<Vec<CompactDelta>, Flaw> {
        if message.number == 0 {
            self.members.clear();
        } else if message.number != std::mem::take(&mut self.messages) {
            return Err(Flaw::Malformed);
        }
        let (mut from, mut compact_deltas) = (Unpack(&message.packed), Vec::new());
        while !from.is_empty() {
            let author = MemberId(from.narrow()?);
            let after = self.of(author).0.wrapping_add(from.uint()?);
            let (sequence, packed) = (after.wrapping_add(from.uint()?), from.chunk()?.to_vec());
            self.of(author).0 = sequence;
            let tombstones = from.list(|from| self.unpack_tombstone(from))?;
            compact_deltas.push(CompactDelta {
                author,
                after,
                sequence,
                edits: Edits { packed, tombstones },
            });
        }
        self.messages = message.number + 1;
        Ok(compact_deltas)
    }

    fn pack_tombstone(&mut self, (Tag { author, dot }, takes): (Tag, Takes), to: &mut Vec<u8>) {
        let last = std::mem::replace(&mut self.of(author).1, dot);
        let flags = u64::from(dot.place.start != last.place.start) * HAS_STREAM
            + u64::from(dot != last) * HAS_WRITE
            + u64::from(takes != Takes::USUAL) * HAS_TAKES;
        to.uint(u64::from(author.0) << 3 | flags);
        if flags & HAS_STREAM != 0 {
            to.extend(dot.place.start.0.to_le_bytes());
        }
        if flags & HAS_WRITE != 0 {
            to.int(dot.place.sequence.wrapping_sub(last.place.sequence) as i64);
            to.extend(dot.nonce.to_le_bytes());
        }
        if flags & HAS_TAKES != 0 {
            takes.pack(to);
        }
    }

    fn unpack_tombstone(&mut self, from: &mut Unpack) -> Result<(Tag, Takes), Flaw> {
        let head = from.uint()?;
        let author = MemberId((head >> 3).try_into().map_err(|_| Flaw::Malformed)?);
        let dot = &mut self.of(author).1;
        if head & HAS_STREAM != 0 {
            dot.place.start = IncarnationId(from.word()?);
        }
        if head & HAS_WRITE != 0 {
            dot.place.sequence = dot.place.sequence.wrapping_add_signed(from.int()?);
            dot.nonce = u32::from_le_bytes(from.array()?);
        }
        let takes = if head & HAS_TAKES != 0 { Takes::unpack(from)? } else { Takes::USUAL };
        Ok((Tag { author, dot: *dot }, takes))
    }

    /// A liar may name a member that can't exist. Those share a place, at both ends alike.
    fn of(&mut self, member: MemberId) -> &mut (u64, Dot) {
        let at = member.index().min(MEMBERS_MAX);
        let unnamed = Dot { place: Place { start: IncarnationId(0), sequence: 0 }, nonce: 0 };
        self.members.resize(self.members.len().max(at + 1), (0, unnamed));
        &mut self.members[at]
    }
}
