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
use super::entry::{Kind, Takes};
use super::facts::{Fact, Request};
use super::limits;
use super::pack::{Pack, Unpack, unzigzag, zigzag};
use super::source::{Quality, Source};
use super::tag::Tag;
use super::value::{VALUE_TAGS, Value};

/// The first six are what clients ask for.
#[derive(Debug, Clone, PartialEq)]
pub enum Op {
    Set(Value, Source, Same),
    Add(i64),
    Insert(String),
    Remove(String, Trace),
    Delete(Trace),
    /// With the values that it has seen, and whose clocks are ahead of its own.
    Mark(Quality, Vec<Tag>),
    /// Leaves a tombstone for each of these writes.
    Bury(Vec<(Tag, Takes)>),
    /// Drops the entries at these positions in the cell, which are in order.
    Prune(Vec<u32>),
    Note(Box<Fact>),
    /// Notes a receipt, and if it says so, what the steps before it have added.
    Receipt(Request, bool),
}

/// What a reading gives just as its start last gave it, and so need not spell out.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Same {
    pub unit: bool,
    pub age_limit: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trace {
    Left,
    /// At once, under a horizon of the same start's.
    Forgotten,
}

impl Op {
    pub fn plain(value: Value) -> Op {
        Op::Set(value, Source::default(), Same::default())
    }

    pub(super) fn as_plain(&self) -> Option<&Value> {
        match self {
            Op::Set(value, source, same) if source.is_empty() && *same == Same::default() => {
                Some(value)
            }
            _ => None,
        }
    }

    /// The type that it needs its key to have.
    pub(crate) fn kind(&self) -> Option<Kind> {
        match self {
            Op::Set(..) => Some(Kind::Register),
            Op::Add(_) => Some(Kind::Counter),
            Op::Insert(_) | Op::Remove(..) => Some(Kind::Set),
            _ => None,
        }
    }

    pub(super) fn is_within_limits(&self) -> bool {
        match self {
            Op::Set(value, source, _) => limits::reading(value, source).is_ok(),
            Op::Insert(element) | Op::Remove(element, _) => limits::text(element).is_ok(),
            _ => true,
        }
    }

    /// About how many it may add to a cell.
    pub(super) fn entries(&self) -> usize {
        match self {
            Op::Bury(tags) => tags.len(),
            _ => 1,
        }
    }
}

#[derive(Debug, Clone, PartialEq)]
pub enum Step<O = Op> {
    /// Gives the next free slot to a key.
    Define(Definition),
    Apply(Slot, O),
    /// Ties the registers and sets that the rest of the batch writes to a session.
    Tie(u32),
}

pub(crate) const ADD: u8 = VALUE_TAGS;
pub(crate) const INSERT: u8 = VALUE_TAGS + 1;
pub(crate) const REMOVE: u8 = VALUE_TAGS + 2;
pub(crate) const DEFINE: u8 = VALUE_TAGS + 3;
/// A byte follows: one of those below, or the tag of a value that has a source.
pub(crate) const EXTENDED: u8 = VALUE_TAGS + 4;

/// Added to that tag.
const SAME_UNIT: u8 = 16;
const SAME_AGE_LIMIT: u8 = 32;

const DELETE: u8 = 64;
const DELETE_WITH_TRACE: u8 = 65;
const REMOVE_WITH_TRACE: u8 = 66;
const MARK: u8 = 67;
const BURY: u8 = 68;
pub(crate) const PRUNE: u8 = 69;
const NOTE: u8 = 70;
const RECEIPT: u8 = 71;
const RECEIPT_WITH_ADDS: u8 = 72;
pub(crate) const TIE: u8 = 73;

/// Those of format 8 are framed alike, and have other ops.
#[derive(Debug, Clone, PartialEq)]
pub struct Batch<O = Op> {
    /// Milliseconds after the batch before. It wraps, since clocks go backwards too.
    pub elapsed: i64,
    /// From which the tags of its writes to shared keys are numbered. Zero if it has none.
    pub nonce: u32,
    pub steps: Vec<Step<O>>,
}

impl Default for Batch {
    fn default() -> Batch {
        Batch { elapsed: 0, nonce: 0, steps: Vec::new() }
    }
}

impl Batch {
    pub fn new(previous: Timestamp, time: Timestamp, steps: Vec<Step>) -> Batch {
        Batch { elapsed: time.0.wrapping_sub(previous.0) as i64, nonce: 0, steps }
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
                Step::Tie(session) => {
                    to.extend([EXTENDED, TIE]);
                    to.uint((*session).into());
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
        Batch::unpack_with(from, unpack_op)
    }
}

impl<O> Batch<O> {
    pub fn time(&self, previous: Timestamp) -> Timestamp {
        Timestamp(previous.0.wrapping_add_signed(self.elapsed))
    }

    pub(crate) fn unpack_with<'a>(
        from: &mut Unpack<'a>,
        unpack_op: impl Fn(u8, &mut Unpack<'a>) -> Result<O, Flaw>,
    ) -> Result<(Batch<O>, &'a [u8]), Flaw> {
        let whole = from.0;
        let (batch, mut steps) = Batch::open(from)?;
        let steps = from.items(steps.count, |from| steps.next(from, &unpack_op))?;
        Ok((Batch { steps, ..batch }, &whole[..whole.len() - from.0.len()]))
    }

    /// The batch without its steps, and what reads those one at a time.
    pub(crate) fn open(from: &mut Unpack) -> Result<(Batch<O>, Steps), Flaw> {
        let (elapsed, count) = (from.int()?, from.uint()?);
        let nonce = if count & 1 == 1 { from.narrow()? } else { 0 };
        Ok((Batch { elapsed, nonce, steps: Vec::new() }, Steps { count: count >> 1, next_slot: 0 }))
    }
}

pub(crate) struct Steps {
    /// Each takes a byte or more, so the input bounds a loop over them.
    pub count: u64,
    next_slot: i64,
}

impl Steps {
    #[inline]
    pub fn next<'a, O>(
        &mut self,
        from: &mut Unpack<'a>,
        unpack_op: impl FnOnce(u8, &mut Unpack<'a>) -> Result<O, Flaw>,
    ) -> Result<Step<O>, Flaw> {
        let head = from.uint()?;
        let code = head as u8 & 15;
        if code == DEFINE {
            let spelling = Spelling::unpack(from)?;
            return Ok(Step::Define(Definition { back: head >> 4, spelling }));
        }
        if let (EXTENDED, [TIE, rest @ ..]) = (code, from.0) {
            from.0 = rest;
            return from.narrow().map(Step::Tie);
        }
        let slot =
            Slot::try_from(self.next_slot + unzigzag(head >> 4)).map_err(|_| Flaw::Malformed)?;
        self.next_slot = i64::from(slot) + 1;
        Ok(Step::Apply(slot, unpack_op(code, from)?))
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
        Op::Set(value, ..) if op.as_plain().is_some() => value.pack(to, head),
        Op::Set(value, source, same) => {
            let same = u8::from(same.unit) * SAME_UNIT + u8::from(same.age_limit) * SAME_AGE_LIMIT;
            value.pack(to, |to, tag| extended(to, tag + same));
            source.pack(Timestamp(0), to);
        }
        Op::Add(amount) => {
            head(to, ADD);
            to.int(*amount);
        }
        Op::Insert(element) | Op::Remove(element, _) => {
            match op {
                Op::Remove(_, Trace::Left) => extended(to, REMOVE_WITH_TRACE),
                Op::Remove(..) => head(to, REMOVE),
                _ => head(to, INSERT),
            }
            to.chunk(element.as_bytes());
        }
        Op::Delete(Trace::Left) => extended(to, DELETE_WITH_TRACE),
        Op::Delete(Trace::Forgotten) => extended(to, DELETE),
        Op::Mark(quality, seen) => {
            extended(to, MARK);
            quality.pack(to);
            to.list(seen, Tag::pack);
        }
        Op::Bury(tombstones) => {
            extended(to, BURY);
            to.list(tombstones, |(tag, takes), to| {
                tag.pack(to);
                takes.pack(to);
            });
        }
        Op::Prune(positions) => {
            extended(to, PRUNE);
            to.list(positions, |&at, to| to.uint(at.into()));
        }
        Op::Note(fact) => {
            extended(to, NOTE);
            fact.pack(to);
        }
        Op::Receipt(request, has_adds) => {
            extended(to, if *has_adds { RECEIPT_WITH_ADDS } else { RECEIPT });
            to.extend(request.to_le_bytes());
        }
    }
}

pub(crate) fn unpack_op(code: u8, from: &mut Unpack) -> Result<Op, Flaw> {
    Ok(match code {
        ADD => Op::Add(from.int()?),
        INSERT => Op::Insert(from.text()?),
        REMOVE => Op::Remove(from.text()?, Trace::Forgotten),
        EXTENDED => match from.byte()? {
            DELETE => Op::Delete(Trace::Forgotten),
            DELETE_WITH_TRACE => Op::Delete(Trace::Left),
            REMOVE_WITH_TRACE => Op::Remove(from.text()?, Trace::Left),
            MARK => Op::Mark(Quality::unpack(from)?, from.list(Tag::unpack)?),
            BURY => Op::Bury(from.list(|from| Ok((Tag::unpack(from)?, Takes::unpack(from)?)))?),
            PRUNE => Op::Prune(from.list(Unpack::narrow)?),
            NOTE => Op::Note(Fact::unpack(from)?.into()),
            code @ (RECEIPT | RECEIPT_WITH_ADDS) => Op::Receipt(from.word()?, code != RECEIPT),
            tag @ ..DELETE => {
                let same =
                    Same { unit: tag & SAME_UNIT != 0, age_limit: tag & SAME_AGE_LIMIT != 0 };
                let value = Value::unpack(tag % SAME_UNIT, from)?;
                Op::Set(value, Source::unpack(Timestamp(0), from)?, same)
            }
            _ => return Err(Flaw::Malformed),
        },
        tag => Op::plain(Value::unpack(tag, from)?),
    })
}
