//! A batch of updates as it is hashed, stored and sent.
//!
//! ```text
//! batch = time since the batch before, count * 2 + whether a nonce follows, [nonce], step...
//! step  = (distance from the slot after the last) * 16 + code, payload
//! ```
//!
//! A key is spelled once, when its author first uses it, and from then on it is a slot in that
//! author's dictionary. A sweep over neighbouring keys costs one byte and the value for each.

use tidewatch_fleet::Timestamp;

use super::Flaw;
use super::dictionary::{Definition, Slot, Spelling};
use super::limits;
use super::pack::{Pack, Unpack, unzigzag, zigzag};
use super::source::Source;
use super::tag::Tag;
use super::value::{VALUE_TAGS, Value};

/// The first five are what clients ask for. The rest say how those bear on other cells of the key.
#[derive(Debug, Clone, PartialEq)]
pub enum Op {
    Set(Value, Source),
    Add(i64),
    Insert(String),
    Remove(String),
    Delete,
    /// The writes that its author had seen, and whose clocks were ahead of its own.
    Override(Vec<Tag>),
    /// Leaves a tombstone for each of these writes.
    Bury(Vec<Tag>),
    Prune(Garbage),
}

impl Op {
    pub(super) fn is_within_limits(&self) -> bool {
        match self {
            Op::Set(value, source) => limits::reading(value, source).is_ok(),
            Op::Insert(element) | Op::Remove(element) => limits::text(element).is_ok(),
            _ => true,
        }
    }

    /// How many it may add to a cell.
    pub(super) fn entries(&self) -> usize {
        match self {
            Op::Bury(tags) => tags.len(),
            _ => 1,
        }
    }
}

/// What a cell no longer needs. Entries are named by their positions in it, in order.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Garbage {
    /// Another member has deleted the key, and had seen all that this cell says.
    pub is_deleted: bool,
    /// The insertions or totals that another member has removed.
    pub parts: Vec<u32>,
    /// Those of writes that their own authors have dropped.
    pub tombstones: Vec<u32>,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Step {
    /// Gives the next free slot to a key.
    Define(Definition),
    Apply(Slot, Op),
}

const ADD: u8 = VALUE_TAGS;
const INSERT: u8 = VALUE_TAGS + 1;
const REMOVE: u8 = VALUE_TAGS + 2;
const DEFINE: u8 = VALUE_TAGS + 3;
/// A byte follows: one of those below, or the tag of a value that has a source.
const EXTENDED: u8 = VALUE_TAGS + 4;

const DELETE: u8 = VALUE_TAGS;
const OVERRIDE: u8 = VALUE_TAGS + 1;
const BURY: u8 = VALUE_TAGS + 2;
const PRUNE: u8 = VALUE_TAGS + 3;

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Batch {
    /// Milliseconds after the batch before. It wraps, since clocks go backwards too.
    pub elapsed: i64,
    /// From which the tags of its writes to shared keys are numbered. Zero if it has none.
    pub nonce: u32,
    pub steps: Vec<Step>,
}

impl Batch {
    pub fn new(previous: Timestamp, time: Timestamp, steps: Vec<Step>) -> Batch {
        Batch { elapsed: time.0.wrapping_sub(previous.0) as i64, nonce: 0, steps }
    }

    pub fn time(&self, previous: Timestamp) -> Timestamp {
        Timestamp(previous.0.wrapping_add_signed(self.elapsed))
    }

    pub fn pack(&self) -> Vec<u8> {
        let mut to = Vec::with_capacity(8 + 6 * self.steps.len());
        to.int(self.elapsed);
        to.uint((self.steps.len() as u64) << 1 | u64::from(self.nonce != 0));
        if self.nonce != 0 {
            to.uint(self.nonce.into());
        }
        let mut next = 0;
        for step in &self.steps {
            match step {
                Step::Define(Definition { back, spelling }) => {
                    to.uint(back << 4 | u64::from(DEFINE));
                    spelling.pack(&mut to);
                }
                Step::Apply(slot, op) => {
                    let distance = zigzag(i64::from(*slot) - next);
                    next = i64::from(*slot) + 1;
                    pack_op(op, &mut to, |to, code| to.uint(distance << 4 | u64::from(code)));
                }
            }
        }
        to
    }

    /// Also gives the bytes that the batch took.
    pub fn unpack<'a>(from: &mut Unpack<'a>) -> Result<(Batch, &'a [u8]), Flaw> {
        let whole = from.0;
        let (elapsed, count) = (from.int()?, from.uint()?);
        let nonce = if count & 1 == 1 { from.narrow()? } else { 0 };
        let mut next = 0;
        let steps = from.items(count >> 1, |from| {
            let head = from.uint()?;
            let code = head as u8 & 15;
            if code == DEFINE {
                let spelling = Spelling::unpack(from)?;
                return Ok(Step::Define(Definition { back: head >> 4, spelling }));
            }
            let slot = Slot::try_from(next + unzigzag(head >> 4)).map_err(|_| Flaw::Malformed)?;
            next = i64::from(slot) + 1;
            Ok(Step::Apply(slot, unpack_op(code, from)?))
        })?;
        Ok((Batch { elapsed, nonce, steps }, &whole[..whole.len() - from.0.len()]))
    }

    /// How many steps the next batch says that it has, without making room for any.
    pub(crate) fn steps_ahead(mut from: Unpack) -> Result<u64, Flaw> {
        from.int()?;
        Ok(from.uint()? >> 1)
    }
}

/// In an op, a source's time is counted back from its batch's, and so needs no more to be packed.
impl Source {
    pub(crate) fn relative_to(self, batch: Timestamp) -> Source {
        Source { time: self.time.map(|time| Timestamp(time.0.wrapping_sub(batch.0))), ..self }
    }

    pub(crate) fn resolved_at(self, batch: Timestamp) -> Source {
        Source { time: self.time.map(|time| Timestamp(time.0.wrapping_add(batch.0))), ..self }
    }
}

fn pack_op(op: &Op, to: &mut Vec<u8>, head: impl FnOnce(&mut Vec<u8>, u8) + Copy) {
    let extended = |to: &mut Vec<u8>, code| {
        head(to, EXTENDED);
        to.push(code);
    };
    match op {
        Op::Set(value, source) if source.is_empty() => value.pack(to, head),
        Op::Set(value, source) => {
            value.pack(to, extended);
            source.pack(Timestamp(0), to);
        }
        Op::Add(amount) => {
            head(to, ADD);
            to.int(*amount);
        }
        Op::Insert(element) | Op::Remove(element) => {
            head(to, if matches!(op, Op::Insert(_)) { INSERT } else { REMOVE });
            to.chunk(element.as_bytes());
        }
        Op::Delete => extended(to, DELETE),
        Op::Override(tags) | Op::Bury(tags) => {
            extended(to, if matches!(op, Op::Bury(_)) { BURY } else { OVERRIDE });
            to.list(tags, Tag::pack);
        }
        Op::Prune(Garbage { is_deleted, parts, tombstones }) => {
            extended(to, PRUNE);
            to.push((*is_deleted).into());
            for positions in [parts, tombstones] {
                to.list(positions, |&at, to| to.uint(at.into()));
            }
        }
    }
}

fn unpack_op(code: u8, from: &mut Unpack) -> Result<Op, Flaw> {
    Ok(match code {
        ADD => Op::Add(from.int()?),
        INSERT => Op::Insert(from.text()?),
        REMOVE => Op::Remove(from.text()?),
        EXTENDED => match from.byte()? {
            DELETE => Op::Delete,
            OVERRIDE => Op::Override(from.list(Tag::unpack)?),
            BURY => Op::Bury(from.list(Tag::unpack)?),
            PRUNE => Op::Prune(Garbage {
                is_deleted: from.byte()? != 0,
                parts: from.list(Unpack::narrow)?,
                tombstones: from.list(Unpack::narrow)?,
            }),
            tag => Op::Set(Value::unpack(tag, from)?, Source::unpack(Timestamp(0), from)?),
        },
        tag => Op::Set(Value::unpack(tag, from)?, Source::default()),
    })
}
