//! What one author had said about one key, and how each op changed that.

use std::collections::BTreeMap;

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::batch::{Garbage, Op};
use crate::state::Flaw;
use crate::state::cell::CELL_BYTES_MAX;
use crate::state::limits::{self, TEXT_BYTES_MAX};
use crate::state::pack::{Pack, Unpack};
use crate::state::source;
use crate::state::tag::{Dot, Tag};
use crate::state::value::{VALUE_TAGS, Value};
use crate::state::vector::{Place, VersionVector};

/// Of one element.
const INSERTIONS_MAX: usize = 32;

pub const UNIT: u32 = 0;
pub const AGE_LIMIT: u32 = 1;

const COUNTER: u8 = VALUE_TAGS;
const SET: u8 = VALUE_TAGS + 1;
const DELETED: u8 = VALUE_TAGS + 2;
const JOINED_COUNTER: u8 = VALUE_TAGS + 3;
const CORRECTED_COUNTER: u8 = VALUE_TAGS + 4;
/// Added to the tag of a register's value.
const HAS_SOURCE: u8 = 16;

/// Among a source's flags.
const IS_MARK: u8 = 1 << 6;

#[derive(Debug, Clone)]
pub struct Cell<'a> {
    /// The last write, and when it was made by its author's clock.
    pub dot: Dot,
    pub time: Timestamp,
    pub body: Body<'a>,
    /// The writes that the last one had seen, and whose clocks were ahead of its own.
    pub overrides: Vec<Tag>,
    /// Writes that were removed or replaced here, each with the time.
    pub tombstones: BTreeMap<Tag, Timestamp>,
}

#[derive(Debug, Clone, Default)]
pub enum Body<'a> {
    #[default]
    Deleted,
    Register(Value, Source),
    /// A total for each stream, as of its last add.
    Counter(BTreeMap<Place, Total>),
    /// Each element's insertions.
    Set(BTreeMap<&'a str, Vec<Dot>>),
}

#[derive(Debug, Clone, Copy)]
pub struct Total {
    pub amount: i64,
    /// The sequence of its first add.
    pub first: u64,
    /// If a join brought it from another branch, the write that tombstones name it by.
    pub joined: Option<Dot>,
    corrections: u32,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Source {
    pub said: source::Source,
    /// A mark was a copy of a value. This is the write that it copied, and the time of that.
    pub marks: Option<(Tag, Timestamp)>,
}

/// A tombstone with such a tag took no write. It said that its cell had itself given the unit or the age limit.
pub fn word(tag: &Tag) -> Option<u32> {
    let place = Place { start: IncarnationId(u64::from_le_bytes(*b"its word")), sequence: 1 };
    (tag.dot.place == place && tag.dot.nonce <= AGE_LIMIT).then_some(tag.dot.nonce)
}

impl Source {
    /// That of an op in a batch of this `time`, with the unit and age limit that an `earlier` one left.
    pub fn after(self, time: Timestamp, earlier: Source) -> Source {
        let mut said = self.said.resolved_at(time);
        said.unit = said.unit.or(earlier.said.unit).filter(|unit| !unit.is_empty());
        said.stale_after_s = said.stale_after_s.or(earlier.said.stale_after_s);
        Source { said, ..self }
    }

    fn pack(&self, written: Timestamp, to: &mut Vec<u8>) {
        let flags = to.len();
        self.said.pack(written, to);
        if let Some((tag, time)) = self.marks {
            to[flags] |= IS_MARK;
            tag.pack(to);
            to.time(time, written);
        }
    }

    pub fn unpack(written: Timestamp, from: &mut Unpack) -> Result<Source, Flaw> {
        let flags = from.byte()?;
        let said = source::Source::unpack_after(flags, written, from)?;
        let marked = |from: &mut Unpack| Ok::<_, Flaw>((Tag::unpack(from)?, from.time(written)?));
        Ok(Source { said, marks: (flags & IS_MARK != 0).then(|| marked(from)).transpose()? })
    }
}

impl<'a> Body<'a> {
    /// `dot` names the op itself.
    fn after(self, op: Op<'a>, dot: Dot, time: Timestamp) -> Option<Body<'a>> {
        Some(match (self, op) {
            (_, Op::Delete) => Body::Deleted,
            (Body::Deleted, Op::Set(value, source)) => {
                Body::Register(value, source.after(time, Source::default()))
            }
            (Body::Register(_, earlier), Op::Set(value, source)) => {
                Body::Register(value, source.after(time, earlier))
            }
            (Body::Deleted, op @ Op::Add(_)) => Body::Counter([].into()).after(op, dot, time)?,
            (Body::Deleted, op) => Body::Set([].into()).after(op, dot, time)?,
            (Body::Counter(mut totals), Op::Add(amount)) => {
                let stream = Place { sequence: 0, ..dot.place }..=dot.place;
                let total = totals.extract_if(stream, |_, _| true).last();
                let (sum, first) =
                    total.map_or((0, dot.place.sequence), |(_, it)| (it.amount, it.first));
                let amount = sum.checked_add(amount)?;
                totals.insert(dot.place, Total { amount, first, joined: None, corrections: 0 });
                Body::Counter(totals)
            }
            (Body::Set(mut set), Op::Insert(element)) => {
                set.insert(element, vec![dot]);
                Body::Set(set)
            }
            (Body::Set(mut set), Op::Remove(element)) => {
                set.remove(element);
                Body::Set(set)
            }
            _ => return None,
        })
    }
}

impl<'a> Cell<'a> {
    /// `batch` names the batch, whose op this is at `position`. None if the op does not fit.
    pub fn after(
        old: Option<Cell<'a>>,
        op: Op<'a>,
        (batch, position): (Dot, u32),
        time: Timestamp,
    ) -> Option<Cell<'a>> {
        let (body, overrides, tombstones) = match old {
            Some(old) if old.dot == batch => (old.body, old.overrides, old.tombstones),
            Some(old) => (old.body, Vec::new(), old.tombstones),
            None => Default::default(),
        };
        let mut cell = Cell { dot: batch, time, body, overrides, tombstones };
        match op {
            Op::Override(tags) => cell.overrides = tags,
            Op::Bury(tags) => cell.tombstones.extend(tags.into_iter().map(|tag| (tag, time))),
            Op::Prune(garbage) => cell.prune(&garbage),
            op => {
                if matches!(op, Op::Delete) {
                    cell.tombstones.retain(|tag, _| word(tag).is_none());
                }
                let dot = Dot { nonce: batch.nonce.wrapping_add(position + 1), ..batch };
                cell.body = cell.body.after(op, dot, time)?;
            }
        }
        Some(cell)
    }

    fn prune(&mut self, Garbage { is_deleted, parts, tombstones }: &Garbage) {
        let (mut is_kept, mut is_part_kept) = (all_but(tombstones), all_but(parts));
        self.tombstones.retain(|_, _| is_kept());
        match &mut self.body {
            body if *is_deleted => *body = Body::Deleted,
            Body::Set(set) => set.values_mut().for_each(|dots| dots.retain(|_| is_part_kept())),
            Body::Counter(totals) => totals.retain(|_, _| is_part_kept()),
            _ => {}
        }
    }

    pub fn pack(&self, vector: &VersionVector, to: &mut Vec<u8>) {
        let place = |place: Place, to: &mut Vec<u8>| vector.pack_place(place, to);
        let dot = |dot: Dot, to: &mut Vec<u8>| {
            place(dot.place, to);
            to.uint(dot.nonce.into());
        };
        place(self.dot.place, to);
        to.uint(self.time.0);
        match &self.body {
            Body::Deleted => to.push(DELETED),
            Body::Register(value, source) if *source == Source::default() => {
                value.pack(to, Vec::push)
            }
            Body::Register(value, source) => {
                value.pack(to, |to, tag| to.push(tag + HAS_SOURCE));
                source.pack(self.time, to);
            }
            Body::Counter(totals) => {
                let tag = match totals.values().any(|it| it.corrections > 0) {
                    true => CORRECTED_COUNTER,
                    false if totals.values().any(|it| it.joined.is_some()) => JOINED_COUNTER,
                    false => COUNTER,
                };
                to.push(tag);
                to.list(totals, |(&last, total), to| {
                    place(last, to);
                    to.int(total.amount);
                    to.uint(total.first);
                    (tag == CORRECTED_COUNTER).then(|| to.uint(total.corrections.into()));
                    (tag != COUNTER).then(|| to.list(total.joined, dot));
                });
            }
            Body::Set(set) => {
                let mut packed = Vec::new();
                for (element, inserted) in insertions(set) {
                    packed.chunk(element.as_bytes());
                    dot(inserted, &mut packed);
                }
                to.push(SET);
                to.chunk(&packed);
            }
        }
        if self.dot.nonce != 0 || !self.overrides.is_empty() || !self.tombstones.is_empty() {
            to.uint(self.dot.nonce.into());
            to.list(&self.overrides, Tag::pack);
            to.list(&self.tombstones, |(tag, buried), to| {
                tag.pack(to);
                to.time(*buried, self.time);
            });
        }
    }

    pub fn unpack(bytes: &'a [u8], vector: &VersionVector) -> Result<Cell<'a>, Flaw> {
        let place = |from: &mut Unpack| vector.unpack_place(from);
        let dot = |from: &mut Unpack| Ok(Dot { place: place(from)?, nonce: from.narrow()? });
        let from = &mut Unpack(if bytes.len() <= CELL_BYTES_MAX { bytes } else { &[] });
        let (last, time) = (place(from)?, Timestamp(from.uint()?));
        let body = match from.byte()? {
            DELETED => Body::Deleted,
            tag @ (COUNTER | JOINED_COUNTER | CORRECTED_COUNTER) => {
                Body::Counter(BTreeMap::from_iter(from.list(|from| {
                    let (place, amount, first) = (place(from)?, from.int()?, from.uint()?);
                    let corrections = if tag == CORRECTED_COUNTER { from.narrow()? } else { 0 };
                    let joined = if tag == COUNTER { None } else { from.list(dot)?.pop() };
                    Ok((place, Total { amount, first, joined, corrections }))
                })?))
            }
            SET => {
                // It ends at the first insertion that is malformed, out of order or past a limit.
                let (mut rest, mut set) = (Unpack(from.chunk()?), BTreeMap::<_, Vec<_>>::new());
                while let (Ok(element), Ok(inserted)) =
                    (rest.text_up_to(TEXT_BYTES_MAX), dot(&mut rest))
                    && set.last_key_value().is_none_or(|(last, dots)| {
                        *last < element || *last == element && dots.len() < INSERTIONS_MAX
                    })
                {
                    set.entry(element).or_default().push(inserted);
                }
                Body::Set(set)
            }
            tag @ HAS_SOURCE.. => {
                Body::Register(Value::unpack(tag - HAS_SOURCE, from)?, Source::unpack(time, from)?)
            }
            tag => Body::Register(Value::unpack(tag, from)?, Source::default()),
        };
        if matches!(&body, Body::Register(value, source) if limits::reading(value, &source.said).is_err())
        {
            return Err(Flaw::Malformed);
        }
        let (nonce, overrides, tombstones) = match from.is_empty() {
            true => Default::default(),
            false => (
                from.narrow()?,
                from.list(Tag::unpack)?,
                BTreeMap::from_iter(from.list(|from| Ok((Tag::unpack(from)?, from.time(time)?)))?),
            ),
        };
        Ok(Cell { dot: Dot { place: last, nonce }, time, body, overrides, tombstones })
    }
}

pub fn insertions<'a>(set: &BTreeMap<&'a str, Vec<Dot>>) -> impl Iterator<Item = (&'a str, Dot)> {
    set.iter().flat_map(|(&element, dots)| dots.iter().map(move |&dot| (element, dot)))
}

/// Says of each entry in turn whether it is at none of these `positions`, which are in order.
fn all_but(positions: &[u32]) -> impl FnMut() -> bool {
    let (mut listed, mut positions) = (positions.iter().peekable(), 0..);
    move || positions.next().and_then(|at| listed.next_if_eq(&&at)).is_none()
}
