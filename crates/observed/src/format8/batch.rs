//! A batch of updates as it was hashed and stored.
//!
//! ```text
//! batch = time since the batch before, count * 2 + whether a nonce follows, [nonce], step...
//! step  = (distance from the slot after the last) * 16 + code, payload
//! ```

use tidewatch_fleet::Timestamp;

use super::cell::Source;
use crate::state::Flaw;
use crate::state::dictionary::{Definition, Slot, Spelling};
use crate::state::limits::{self, TEXT_BYTES_MAX};
use crate::state::pack::{Unpack, unzigzag};
use crate::state::tag::Tag;
use crate::state::value::{VALUE_TAGS, Value};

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

pub enum Op<'a> {
    /// Its source's time is counted from its batch's.
    Set(Value, Source),
    Add(i64),
    Insert(&'a str),
    Remove(&'a str),
    Delete,
    Override(Vec<Tag>),
    Bury(Vec<Tag>),
    Prune(Garbage),
}

/// What a cell no longer needed, by positions in it.
pub struct Garbage {
    /// Another member had deleted the key.
    pub is_deleted: bool,
    /// Insertions or totals.
    pub parts: Vec<u32>,
    pub tombstones: Vec<u32>,
}

pub enum Step<'a> {
    Define(Definition),
    Apply(Slot, Op<'a>),
}

pub struct Batch<'a> {
    pub time: Timestamp,
    pub nonce: u32,
    pub steps: Vec<Step<'a>>,
    pub bytes: &'a [u8],
}

impl<'a> Batch<'a> {
    /// `previous` is the time of the batch before.
    pub fn unpack(from: &mut Unpack<'a>, previous: Timestamp) -> Result<Batch<'a>, Flaw> {
        let (whole, time, count) = (from.0, from.time(previous)?, from.uint()?);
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
            Ok(Step::Apply(slot, Op::unpack(code, from)?))
        })?;
        Ok(Batch { time, nonce, steps, bytes: &whole[..whole.len() - from.0.len()] })
    }
}

impl<'a> Op<'a> {
    fn unpack(code: u8, from: &mut Unpack<'a>) -> Result<Op<'a>, Flaw> {
        let op = match code {
            ADD => Op::Add(from.int()?),
            INSERT => Op::Insert(from.text_up_to(TEXT_BYTES_MAX)?),
            REMOVE => Op::Remove(from.text_up_to(TEXT_BYTES_MAX)?),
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
        };
        match &op {
            Op::Set(value, it) if limits::reading(value, &it.to_source()).is_err() => {
                Err(Flaw::Malformed)
            }
            _ => Ok(op),
        }
    }
}
