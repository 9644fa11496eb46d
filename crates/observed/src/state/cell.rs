//! What one author has said about one key: the three CRDTs, from a single author's side.
//!
//! Along a stream a cell simply takes each op in turn. Cells meet in two ways. Those of different
//! authors are never mixed, only read together (see `view`). Those of one author on two branches,
//! which a lost or restored disk leaves behind, are joined here, by their version vectors.
//!
//! An author's own writes are removed without a trace, since its version vector shows that it knew
//! them. Only to remove another's does it leave a *tombstone*, and only until that author has
//! dropped the write too (see `update`). So a cell's size follows what is live in it, and not its
//! age.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewatch_fleet::{MemberId, Timestamp};

use super::Flaw;
use super::batch::{Garbage, Op};
use super::insertions::Insertions;
use super::limits;
use super::pack::{Pack, Unpack};
use super::source::Source;
use super::tag::{Dot, Tag, Word};
use super::value::{VALUE_TAGS, Value};
use super::vector::{Place, VersionVector};

/// A changed cell is copied and hashed whole on every node, so this bounds what one update costs.
pub const CELL_BYTES_MAX: usize = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Register,
    Set,
    Counter,
}

#[derive(Debug, Clone, PartialEq)]
pub struct Cell {
    /// The last write, and when it was made by its author's clock.
    pub dot: Dot,
    pub time: Timestamp,
    pub body: Body,
    /// The writes that the last one had seen, and whose clocks were ahead of its own.
    pub overrides: Vec<Tag>,
    /// Others' writes that were removed or replaced here, each with the time. A cell is deleted
    /// once all its [dots](Cell::dots) are named.
    pub tombstones: BTreeMap<Tag, Timestamp>,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub enum Body {
    #[default]
    Deleted,
    Register(Value, Source),
    /// A total for each stream, as of its last add, so that a join counts nothing twice.
    Counter(BTreeMap<Place, Total>),
    Set(Insertions),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Total {
    pub amount: i64,
    /// The sequence of its first add. Any before that were deleted.
    pub first: u64,
    /// If a join brought it from another branch, that branch's last write. Whoever deletes the
    /// cell's own last write may never have seen this.
    pub joined: Option<Dot>,
    /// How often a repeat has been taken off it since its last add. A backup may lack some of those.
    pub corrections: u32,
}

/// One branch's cell for a key, and that branch's version vector.
pub type Side<'a> = (Option<Cell>, &'a VersionVector);

pub enum Misfit {
    TypeClash,
    Overflow,
}

/// 2^64 over the golden ratio, as in Fibonacci hashing.
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

const COUNTER: u8 = VALUE_TAGS;
const SET: u8 = VALUE_TAGS + 1;
const DELETED: u8 = VALUE_TAGS + 2;
const JOINED_COUNTER: u8 = VALUE_TAGS + 3;
const CORRECTED_COUNTER: u8 = VALUE_TAGS + 4;
/// Added to the tag of a register's value.
const HAS_SOURCE: u8 = 16;

impl Body {
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Body::Deleted => None,
            Body::Register(..) => Some(Kind::Register),
            Body::Counter(_) => Some(Kind::Counter),
            Body::Set(_) => Some(Kind::Set),
        }
    }

    /// `dot` names the op itself.
    fn after(self, op: Op, dot: Dot, time: Timestamp) -> Result<Body, Misfit> {
        Ok(match (self, op) {
            (_, Op::Delete) => Body::Deleted,
            (Body::Deleted, Op::Set(value, source)) => {
                Body::Register(value, source.resolved_at(time).after(Source::default()))
            }
            (Body::Register(_, earlier), Op::Set(value, source)) => {
                Body::Register(value, source.resolved_at(time).after(earlier))
            }
            (Body::Deleted, op @ Op::Add(_)) => {
                Body::Counter(BTreeMap::new()).after(op, dot, time)?
            }
            (Body::Counter(mut totals), Op::Add(amount)) => {
                let stream = Place { sequence: 0, ..dot.place }..=dot.place;
                let total = totals.extract_if(stream, |_, _| true).last();
                let (sum, first) =
                    total.map_or((0, dot.place.sequence), |(_, it)| (it.amount, it.first));
                let amount = sum.checked_add(amount).ok_or(Misfit::Overflow)?;
                totals.insert(dot.place, Total { amount, first, joined: None, corrections: 0 });
                Body::Counter(totals)
            }
            (Body::Deleted, op @ (Op::Insert(_) | Op::Remove(_))) => {
                Body::Set(Insertions::default()).after(op, dot, time)?
            }
            (Body::Set(mut insertions), Op::Insert(element)) => {
                insertions.replace(element, Some(dot));
                Body::Set(insertions)
            }
            (Body::Set(mut insertions), Op::Remove(element)) => {
                insertions.replace(element, None);
                Body::Set(insertions)
            }
            _ => return Err(Misfit::TypeClash),
        })
    }
}

impl Cell {
    /// `batch` names the batch, whose op this is at `position`.
    pub fn after(
        old: Option<Cell>,
        op: Op,
        (batch, position): (Dot, u32),
        time: Timestamp,
    ) -> Result<Cell, Misfit> {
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
                if op == Op::Delete {
                    cell.tombstones.retain(|tag, _| !tag.dot.is_of_words());
                }
                let dot = Dot { nonce: batch.nonce.wrapping_add(position + 1), ..batch };
                cell.body = cell.body.after(op, dot, time)?;
            }
        }
        Ok(cell)
    }

    fn prune(&mut self, garbage: &Garbage) {
        remove_at(&mut self.tombstones, &garbage.tombstones);
        match &mut self.body {
            body if garbage.is_deleted => *body = Body::Deleted,
            Body::Set(set) if !garbage.parts.is_empty() => set.remove_at(&garbage.parts),
            Body::Counter(totals) => remove_at(totals, &garbage.parts),
            _ => {}
        }
    }

    /// It says nothing, so it may as well be absent.
    pub fn is_void(&self) -> bool {
        self.body == Body::Deleted && self.tombstones.is_empty()
    }

    /// The writes in it that a tombstone can name.
    pub fn dots(&self) -> impl Iterator<Item = Dot> {
        self.parts().chain([self.dot])
    }

    /// For each insertion of a set or total of a counter, the write that it stands or falls with.
    pub fn parts(&self) -> impl Iterator<Item = Dot> {
        self.insertions().map(|(_, dot)| dot).chain(self.totals().map(|(_, dot)| dot))
    }

    /// Of a counter, leaving out what `is_buried`.
    pub fn total(&self, is_buried: impl Fn(Dot) -> bool) -> i128 {
        self.totals().filter(|it| !is_buried(it.1)).map(|(amount, _)| i128::from(amount)).sum()
    }

    fn totals(&self) -> impl Iterator<Item = (i64, Dot)> {
        let totals = match &self.body {
            Body::Counter(totals) => Some(totals.values()),
            _ => None,
        };
        totals.into_iter().flatten().map(|it| (it.amount, it.joined.unwrap_or(self.dot)))
    }

    /// Undoes an add that was made at `place`.
    pub fn take_off(&mut self, place: Place, amount: i64) {
        if let Body::Counter(totals) = &mut self.body
            && let Some((_, total)) =
                totals.range_mut(place..=Place { sequence: u64::MAX, ..place }).next()
        {
            total.amount = total.amount.saturating_sub(amount);
            total.corrections = total.corrections.saturating_add(1);
        }
    }

    /// The same, unless that add has been deleted.
    pub fn take_out(&mut self, place: Place, amount: i64) {
        if self.counts(place) {
            self.take_off(place, amount);
        }
    }

    /// Whether a total takes in whatever was added at `place`.
    pub fn counts(&self, place: Place) -> bool {
        let Body::Counter(totals) = &self.body else { return false };
        let mut later = totals.range(place..=Place { sequence: u64::MAX, ..place });
        later.next().is_some_and(|it| it.1.first <= place.sequence)
    }

    /// Leaves out an add that was made at `place`, after all of its stream's that this has.
    pub fn pass_over(&mut self, place: Place) {
        if let Body::Counter(totals) = &mut self.body
            && let Some((_, total)) =
                totals.extract_if(Place { sequence: 0, ..place }..=place, |_, _| true).last()
        {
            totals.insert(place, Total { corrections: 1, ..total });
        }
    }

    /// For a cell that is `whole` folded again without some adds. Its totals stand in for that one's.
    pub fn correct(&mut self, whole: &Cell) {
        let (Body::Counter(totals), Body::Counter(whole)) = (&mut self.body, &whole.body) else {
            return;
        };
        for (&place, old) in whole {
            let stream = Place { sequence: 0, ..place }..=place;
            if let Some((_, total)) = totals.extract_if(stream, |_, _| true).last() {
                let corrections =
                    old.corrections.saturating_add((total.amount != old.amount).into());
                totals.insert(place, Total { corrections, ..total });
            }
        }
    }

    /// Of a register.
    pub fn source(&self) -> Option<&Source> {
        match &self.body {
            Body::Register(_, source) => Some(source),
            _ => None,
        }
    }

    /// What it leaves of a `source` that its `author` gave under an earlier signing key.
    pub fn spares(&self, author: MemberId, source: Source) -> Source {
        let is_spared = |word| !self.tombstones.contains_key(&Tag::of_former_words(author, word));
        let unit = source.unit.filter(|_| is_spared(Word::Unit));
        let stale_after_s = source.stale_after_s.filter(|_| is_spared(Word::AgeLimit));
        Source { unit, stale_after_s, ..source }
    }

    /// Whether anything is left of it beside what `is_buried`.
    pub fn is_live(&self, is_buried: impl Fn(Dot) -> bool) -> bool {
        self.body != Body::Deleted && !is_buried(self.whole()) && !self.dots().all(is_buried)
    }

    /// One name for all its writes together, for a deletion that has no room to name each. Any change
    /// to the cell changes it, so it takes nothing that its maker had not seen.
    pub fn whole(&self) -> Dot {
        let mix = |sum: u64, Dot { place, nonce }| {
            let words = [place.start.0, place.sequence, nonce.into()];
            words.into_iter().fold(sum, |sum, it| (sum ^ it).wrapping_mul(MIXER).rotate_left(29))
        };
        // The top bit tells it from a private key's writes, whose nonces are small.
        Dot { nonce: self.dots().fold(0, mix) as u32 | 1 << 31, ..self.dot }
    }

    /// What is left of it beside what `is_buried`.
    pub fn without(mut self, is_buried: impl Fn(Dot) -> bool) -> Cell {
        if !self.is_live(&is_buried) {
            self.body = Body::Deleted;
        } else if self.parts().any(&is_buried) {
            match &mut self.body {
                Body::Set(set) => *set = set.iter().filter(|it| !is_buried(it.1)).collect(),
                Body::Counter(totals) => {
                    totals.retain(|_, it| !is_buried(it.joined.unwrap_or(self.dot)))
                }
                _ => {}
            }
        }
        self
    }

    /// Gives each insertion the dot that `anew` chooses.
    pub fn retag(&mut self, anew: impl Fn(&str, Dot) -> Dot) {
        if let Body::Set(set) = &mut self.body {
            *set = set.iter().map(|(element, dot)| (element, anew(element, dot))).collect();
        }
    }

    pub fn insertions(&self) -> impl Iterator<Item = (&str, Dot)> {
        let insertions = match &self.body {
            Body::Set(insertions) => Some(insertions.iter()),
            _ => None,
        };
        insertions.into_iter().flatten()
    }

    /// Joins one author's cells from two branches. Of two writes that had not seen each other, a
    /// reader can only take that with the later time.
    pub fn join(author: MemberId, a: Side, b: Side) -> Option<Cell> {
        Cell::join_by(author, a, b, false)
    }

    /// For the author, which knows that one is the `later` whatever its clock said.
    pub fn join_later(author: MemberId, later: Side, earlier: Side) -> Option<Cell> {
        Cell::join_by(author, later, earlier, true)
    }

    fn join_by(
        author: MemberId,
        (a, knows_a): Side,
        (b, knows_b): Side,
        is_a_later: bool,
    ) -> Option<Cell> {
        let left_of_a = a.as_ref().map(|a| a.left_by(author, knows_a, (b.as_ref(), knows_b)));
        let left_of_b = b.as_ref().map(|b| b.left_by(author, knows_b, (a.as_ref(), knows_a)));
        let mut both: Vec<_> = left_of_a.into_iter().zip([is_a_later]).collect();
        both.extend(left_of_b.zip(Some(false)));
        both.sort_by_key(|((is_current, it), is_later)| {
            (it.body != Body::Deleted, *is_current, *is_later, it.time, it.dot)
        });
        let ((_, mut joined), _) = both.pop()?;
        if let Some(((is_current, other), _)) = both.pop() {
            if is_current && !is_a_later {
                let knows = if knows_a.covers(other.dot.place) { knows_a } else { knows_b };
                let is_known = |it: Tag| it.author == author && knows.covers(it.dot.place);
                joined.move_mark((author, &other), |it| is_known(it).then_some(true));
            }
            if joined.dot == other.dot {
                joined.worsen(other.source().and_then(|it| it.quality));
            }
            for (tag, time) in other.tombstones {
                joined.tombstones.entry(tag).and_modify(|it| *it = time.max(*it)).or_insert(time);
            }
            match (&mut joined.body, other.body) {
                (Body::Counter(totals), Body::Counter(more)) => {
                    for (place, total) in more {
                        let joined = total.joined.or(Some(other.dot));
                        let kept = totals.entry(place).or_insert(Total { joined, ..total });
                        if total.corrections > kept.corrections {
                            *kept = Total { joined: kept.joined, ..total };
                        }
                    }
                }
                (Body::Set(set), Body::Set(more)) => *set = set.iter().chain(more.iter()).collect(),
                (Body::Register(_, source), Body::Register(_, earlier)) if is_current => {
                    *source = std::mem::take(source).after(earlier);
                }
                _ => {}
            }
        }
        // Those of its own writes have done their work, which the joined version vector now does.
        let is_known = |place| knows_a.covers(place) || knows_b.covers(place);
        joined.tombstones.retain(|tag, _| tag.author != author || !is_known(tag.dot.place));
        Some(joined)
    }

    /// What the other branch leaves of this cell, and whether that includes its last write. What
    /// that branch knew of and no longer has was removed there, whatever the clocks say.
    fn left_by(
        &self,
        author: MemberId,
        ours: &VersionVector,
        (other, theirs): (Option<&Cell>, &VersionVector),
    ) -> (bool, Cell) {
        let is_buried =
            |dot| other.is_some_and(|it| it.tombstones.contains_key(&Tag { author, dot }));
        let mut left = self.clone().without(is_buried);
        let is_replaced = theirs.covers(self.dot.place)
            && other.is_none_or(|it| it.body == Body::Deleted || !ours.covers(it.dot.place));
        let is_emptied = match (&mut left.body, other.map(|other| &other.body)) {
            (Body::Counter(totals), other) => {
                let has = |it| matches!(other, Some(Body::Counter(more)) if more.contains_key(&it));
                totals.retain(|&place, _| !theirs.covers(place) || has(place));
                totals.is_empty()
            }
            (Body::Set(insertions), _) => {
                let also: BTreeSet<_> = other.into_iter().flat_map(Cell::insertions).collect();
                let is_left = |it: &(&str, Dot)| !theirs.covers(it.1.place) || also.contains(it);
                *insertions = insertions.iter().filter(is_left).collect();
                insertions.iter().next().is_none()
            }
            _ => true,
        };
        let is_known = |it: Tag| {
            it.author == author && theirs.covers(it.dot.place)
                || other.is_some_and(|other| other.tombstones.contains_key(&it))
        };
        let is_void = other.and_then(Cell::source).is_none() && self.marked().is_some_and(is_known);
        if is_replaced && is_emptied || is_void {
            left.body = Body::Deleted;
        }
        (!is_replaced, left)
    }

    /// `vector` must take in every stream that the cell names.
    pub fn pack(&self, vector: &VersionVector, to: &mut Vec<u8>) {
        vector.pack_place(self.dot.place, to);
        to.uint(self.time.0);
        match &self.body {
            Body::Deleted => to.push(DELETED),
            Body::Register(value, source) if source.is_empty() => value.pack(to, Vec::push),
            Body::Register(value, source) => {
                value.pack(to, |to, tag| to.push(tag + HAS_SOURCE));
                source.pack(self.time, to);
            }
            Body::Counter(totals) => {
                let is_joined = totals.values().any(|it| it.joined.is_some());
                let tag = match totals.values().any(|it| it.corrections > 0) {
                    true => CORRECTED_COUNTER,
                    false if is_joined => JOINED_COUNTER,
                    false => COUNTER,
                };
                to.push(tag);
                to.list(totals, |(place, total), to| {
                    vector.pack_place(*place, to);
                    to.int(total.amount);
                    to.uint(total.first);
                    if tag == CORRECTED_COUNTER {
                        to.uint(total.corrections.into());
                    }
                    if tag != COUNTER {
                        to.list(total.joined, |dot, to| {
                            vector.pack_place(dot.place, to);
                            to.uint(dot.nonce.into());
                        });
                    }
                });
            }
            Body::Set(insertions) => {
                to.push(SET);
                to.chunk(&insertions.pack(vector));
            }
        }
        // A private key's cell nearly always ends here.
        if self.dot.nonce != 0 || !self.overrides.is_empty() || !self.tombstones.is_empty() {
            to.uint(self.dot.nonce.into());
            to.list(&self.overrides, Tag::pack);
            to.list(&self.tombstones, |(tag, buried), to| {
                tag.pack(to);
                to.time(*buried, self.time);
            });
        }
    }

    pub fn unpack(bytes: &[u8], vector: &VersionVector) -> Result<Cell, Flaw> {
        if bytes.len() > CELL_BYTES_MAX {
            return Err(Flaw::Malformed);
        }
        let from = &mut Unpack(bytes);
        let (place, time) = (vector.unpack_place(from)?, Timestamp(from.uint()?));
        let body = match from.byte()? {
            DELETED => Body::Deleted,
            tag @ (COUNTER | JOINED_COUNTER | CORRECTED_COUNTER) => {
                let dot = |from: &mut Unpack| {
                    Ok(Dot { place: vector.unpack_place(from)?, nonce: from.narrow()? })
                };
                let totals = from.list(|from| {
                    let (place, amount) = (vector.unpack_place(from)?, from.int()?);
                    let first = from.uint()?;
                    let corrections = if tag == CORRECTED_COUNTER { from.narrow()? } else { 0 };
                    let joined = if tag == COUNTER { None } else { from.list(dot)?.pop() };
                    Ok((place, Total { amount, first, joined, corrections }))
                })?;
                Body::Counter(totals.into_iter().collect())
            }
            SET => Body::Set(Insertions::unpack(from.chunk()?, vector)),
            tag @ HAS_SOURCE.. => {
                Body::Register(Value::unpack(tag - HAS_SOURCE, from)?, Source::unpack(time, from)?)
            }
            tag => Body::Register(Value::unpack(tag, from)?, Source::default()),
        };
        if matches!(&body, Body::Register(value, source) if limits::reading(value, source).is_err())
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
        Ok(Cell { dot: Dot { place, nonce }, time, body, overrides, tombstones })
    }
}

/// Takes out the entries at these positions, which are in order.
fn remove_at<K: Ord, V>(entries: &mut BTreeMap<K, V>, positions: &[u32]) {
    let (mut listed, mut positions) = (positions.iter().peekable(), 0..);
    entries.retain(|_, _| positions.next().and_then(|at| listed.next_if_eq(&&at)).is_none());
}

/// Whether a packed cell is absent or [void](Cell::is_void), without unpacking one that is neither.
pub(super) fn is_void(packed: &[u8], vector: &VersionVector) -> bool {
    let mut from = Unpack(packed);
    let code = (0..3).try_for_each(|_| from.uint().map(drop)).and_then(|()| from.byte());
    code.is_err()
        || code == Ok(DELETED) && Cell::unpack(packed, vector).is_ok_and(|it| it.is_void())
}
