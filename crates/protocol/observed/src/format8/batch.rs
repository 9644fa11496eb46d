//! The ops of a batch, as they were hashed and stored.

use tidewatch_fleet::Timestamp;

use super::cell::Source;
use crate::state::Flaw;
use crate::state::batch::{ADD, EXTENDED, INSERT, REMOVE};
use crate::state::limits::{self, TEXT_BYTES_MAX};
use crate::state::pack::Unpack;
use crate::state::tag::Tag;
use crate::state::value::{VALUE_TAGS, Value};

/// These follow `EXTENDED`. Any other byte there is the tag of a value that has a source.
const DELETE: u8 = VALUE_TAGS;
const OVERRIDE: u8 = VALUE_TAGS + 1;
const BURY: u8 = VALUE_TAGS + 2;
const PRUNE: u8 = VALUE_TAGS + 3;

#[derive(Clone)]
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
#[derive(Clone)]
pub struct Garbage {
    /// Another member had deleted the key.
    pub is_deleted: bool,
    /// Insertions or totals.
    pub parts: Vec<u32>,
    pub tombstones: Vec<u32>,
}

impl<'a> Op<'a> {
    pub fn unpack(code: u8, from: &mut Unpack<'a>) -> Result<Op<'a>, Flaw> {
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
            Op::Set(value, it) if limits::reading(value, &it.said).is_err() => Err(Flaw::Malformed),
            _ => Ok(op),
        }
    }
}
