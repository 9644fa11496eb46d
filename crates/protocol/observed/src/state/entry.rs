//! The immutable facts of which an author's state is made.
//!
//! An entry is added or dropped, and never changed or copied. It is named by its key, its [`Subject`] and
//! the batch that added it. What entries mean together is worked out only when they are read (see `view`).

use std::ops::BitOr;

use serde::Serialize;
use tidewatch_fleet::{Hash, IncarnationId, Timestamp};

use super::Flaw;
use super::facts::Fact;
use super::limits;
use super::pack::{Pack, Unpack};
use super::source::{Measured, Quality};
use super::tag::{Dot, Tag};
use super::vector::{Place, VersionVector};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Register,
    Set,
    Counter,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Entry<'a> {
    /// The entries that one update adds share it.
    pub dot: Dot,
    /// By its author's clock. An element keeps none.
    pub time: Timestamp,
    pub body: Body<'a>,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Body<'a> {
    /// With the unit and the age limit that this very reading gave, if it gave any.
    Value(Box<Measured>),
    Unit(String),
    AgeLimit(u32),
    /// With those of other members' values that it had seen, and whose clocks were ahead of its own.
    Mark(Quality, Vec<Tag>),
    /// The key is a set, even if an empty one, and was last changed in this session.
    Set(Option<u32>),
    Element(&'a str),
    Total(Total),
    /// The *trace* of a removal, with the [digest] of its element.
    Removed(u64),
    /// The trace of a deletion.
    Deleted,
    /// Takes another member's write away.
    Tombstone(Tag, Takes),
    Fact(Box<Fact>),
}

/// What one start has added to a counter.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Total {
    /// Its last add.
    pub through: Place,
    /// The sequence of its first. Any before that were deleted.
    pub first: u64,
    pub amount: i64,
}

/// What an entry is about. A write replaces its member's earlier entries on the same subject.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Subject<'a> {
    Value,
    Unit,
    AgeLimit,
    Mark,
    Set,
    Element(&'a str),
    Total(IncarnationId),
    Removed(u64),
    Deleted,
    Tombstone(Tag, Takes),
    Fact(Place),
}

/// Which of the entries that share a dot a tombstone takes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Takes(u8);

impl Takes {
    /// It only says that its own write is the later, whatever the clocks say.
    pub const NOTHING: Takes = Takes(0);
    /// A value, a mark, an element or a total.
    pub const USUAL: Takes = Takes(1);
    pub const ALL: Takes = Takes(7);
    /// Also all that came before in the same stream, for as long as the write that it names is held.
    pub const EARLIER: Takes = Takes(8);

    pub fn only(body: &Body) -> Takes {
        match body {
            Body::Unit(_) => Takes(2),
            Body::AgeLimit(_) => Takes(4),
            _ => Takes::USUAL,
        }
    }

    pub fn has(self, other: Takes) -> bool {
        self.0 & other.0 == other.0
    }

    /// Whether it has anything to say of a write of which these are `left`.
    pub fn meets(self, left: Takes) -> bool {
        self == Takes::NOTHING || self.0 & left.0 != 0
    }

    pub(crate) fn pack(self, to: &mut Vec<u8>) {
        to.push(self.0);
    }

    pub(crate) fn unpack(from: &mut Unpack) -> Result<Takes, Flaw> {
        Some(Takes(from.byte()?)).filter(|it| it.0 < 16).ok_or(Flaw::Malformed)
    }
}

impl BitOr for Takes {
    type Output = Takes;

    fn bitor(self, other: Takes) -> Takes {
        Takes(self.0 | other.0)
    }
}

/// Stands for an element or a key. Only an author's own are ever compared.
pub fn digest(text: &str) -> u64 {
    u64::from_le_bytes(*Hash::of_bytes(text.as_bytes()).0.first_chunk().expect("32 bytes"))
}

impl Body<'_> {
    /// The type that it gives its key.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Body::Value(_) => Some(Kind::Register),
            Body::Set(_) | Body::Element(_) => Some(Kind::Set),
            Body::Total(_) => Some(Kind::Counter),
            _ => None,
        }
    }

    /// Whether readers may be shown it.
    pub fn is_content(&self) -> bool {
        !self.is_trace() && !matches!(self, Body::Tombstone(..) | Body::Fact(_))
    }

    pub fn is_trace(&self) -> bool {
        matches!(self, Body::Removed(_) | Body::Deleted)
    }
}

const VALUE: u8 = 0;
const UNIT: u8 = 1;
const AGE_LIMIT: u8 = 2;
const MARK: u8 = 3;
const SET: u8 = 4;
const ELEMENT: u8 = 5;
const TOTAL: u8 = 6;
const REMOVED: u8 = 7;
const DELETED: u8 = 8;
const TOMBSTONE: u8 = 9;
const FACT: u8 = 10;
const CODE_BITS: u8 = 15;
/// It has the place and the time of its cell's last write.
const IS_LAST: u8 = 16;
const HAS_NONCE: u8 = 32;
/// A set has a session, or a total's last add is not at its dot.
const HAS_MORE: u8 = 64;

impl<'a> Entry<'a> {
    /// The batch that added it.
    pub fn place(&self) -> Place {
        match &self.body {
            Body::Total(total) => total.through,
            _ => self.dot.place,
        }
    }

    pub fn subject(&self) -> Subject<'a> {
        match &self.body {
            Body::Value(_) => Subject::Value,
            Body::Unit(_) => Subject::Unit,
            Body::AgeLimit(_) => Subject::AgeLimit,
            Body::Mark(..) => Subject::Mark,
            Body::Set(_) => Subject::Set,
            Body::Element(element) => Subject::Element(element),
            Body::Total(total) => Subject::Total(total.through.start),
            Body::Removed(digest) => Subject::Removed(*digest),
            Body::Deleted => Subject::Deleted,
            Body::Tombstone(tag, takes) => Subject::Tombstone(*tag, *takes),
            Body::Fact(fact) => Subject::Fact(fact.about(self.dot.place)),
        }
    }

    /// Tells it from the other entries of its key, and gives their order.
    pub fn name(&self) -> (Subject<'a>, Place) {
        (self.subject(), self.place())
    }

    /// `last` is its cell's last write. `vector` must take in its stream.
    pub(super) fn pack(&self, last: (Place, Timestamp), vector: &VersionVector, to: &mut Vec<u8>) {
        let (Dot { place, nonce }, is_timed) = (self.dot, !matches!(self.body, Body::Element(_)));
        let (at, is_last) = (to.len(), place == last.0 && (!is_timed || self.time == last.1));
        to.push(if is_last { IS_LAST } else { 0 } | if nonce == 0 { 0 } else { HAS_NONCE });
        if !is_last {
            vector.pack_place(place, to);
            is_timed.then(|| to.time(self.time, last.1));
        }
        (nonce != 0).then(|| to.extend(nonce.to_le_bytes()));
        let code = match &self.body {
            Body::Value(measured) => {
                measured.pack(self.time, to);
                VALUE
            }
            Body::Unit(unit) => {
                to.chunk(unit.as_bytes());
                UNIT
            }
            Body::AgeLimit(seconds) => {
                to.uint((*seconds).into());
                AGE_LIMIT
            }
            Body::Mark(quality, seen) => {
                quality.pack(to);
                to.list(seen, Tag::pack);
                MARK
            }
            Body::Set(None) => SET,
            Body::Set(Some(session)) => {
                to.uint((*session).into());
                SET | HAS_MORE
            }
            Body::Element(element) => {
                to.chunk(element.as_bytes());
                ELEMENT
            }
            Body::Total(Total { through, first, amount }) => {
                (*through != place).then(|| vector.pack_place(*through, to));
                to.uint(*first);
                to.int(*amount);
                if *through == place { TOTAL } else { TOTAL | HAS_MORE }
            }
            Body::Removed(digest) => {
                to.extend(digest.to_le_bytes());
                REMOVED
            }
            Body::Deleted => DELETED,
            Body::Tombstone(tag, takes) => {
                tag.pack(to);
                takes.pack(to);
                TOMBSTONE
            }
            Body::Fact(fact) => {
                fact.pack(to);
                FACT
            }
        };
        to[at] |= code;
    }

    pub(super) fn unpack(
        last: (Place, Timestamp),
        vector: &VersionVector,
        from: &mut Unpack<'a>,
    ) -> Result<Entry<'a>, Flaw> {
        let head = from.byte()?;
        let (code, has) = (head & CODE_BITS, |flag| head & flag != 0);
        let place = if has(IS_LAST) { last.0 } else { vector.unpack_place(from)? };
        let time = match code {
            ELEMENT => Timestamp(0),
            _ if has(IS_LAST) => last.1,
            _ => from.time(last.1)?,
        };
        let nonce = if has(HAS_NONCE) { u32::from_le_bytes(from.array()?) } else { 0 };
        let body = match code {
            VALUE => Body::Value(Measured::unpack(time, from)?.into()),
            UNIT => Body::Unit(from.text_up_to(limits::UNIT_BYTES_MAX)?.into()),
            AGE_LIMIT => Body::AgeLimit(from.narrow()?),
            MARK => Body::Mark(Quality::unpack(from)?, from.list(Tag::unpack)?),
            SET => Body::Set(has(HAS_MORE).then(|| from.narrow()).transpose()?),
            ELEMENT => Body::Element(from.text_up_to(limits::TEXT_BYTES_MAX)?),
            TOTAL => {
                let through = if has(HAS_MORE) { vector.unpack_place(from)? } else { place };
                Body::Total(Total { through, first: from.uint()?, amount: from.int()? })
            }
            REMOVED => Body::Removed(from.word()?),
            DELETED => Body::Deleted,
            TOMBSTONE => Body::Tombstone(Tag::unpack(from)?, Takes::unpack(from)?),
            FACT => Body::Fact(Fact::unpack(from)?.into()),
            _ => return Err(Flaw::Malformed),
        };
        Ok(Entry { dot: Dot { place, nonce }, time, body })
    }
}
