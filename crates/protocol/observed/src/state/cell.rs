//! One author's entries for one key: their packed form, what an op does to them, and the one join.
//!
//! ```text
//! cell = stream, sequence and time of its last write, form
//! form = a reading that is all there is | nothing | entries, in the order of their names
//! ```
//!
//! Any other form is one of format 8. Authors that are gone can't sign again, so those are read as they are.

pub(super) mod readings;
pub(super) mod streaming;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::Flaw;
use super::batch::{Op, Trace};
use super::contribution::Contribution;
use super::entry::{self, Body, Entry, Subject, Total};
use super::facts::Fact;
use super::limits::RIVALS_MAX;
use super::pack::{Pack, Unpack};
use super::source::Measured;
use super::tag::Dot;
use super::value::{self, Number, VALUE_TAGS, Value};
use super::vector::{Place, VersionVector};
use crate::format8;

/// A changed cell is copied and hashed whole on every node, so this bounds what one update costs.
pub const CELL_BYTES_MAX: usize = 1 << 20;

/// A write does not unpack the tombstones of a larger one all at once, if it can help it.
pub const LARGE_CELL_BYTES: usize = 16 << 10;

/// With more changes than these, it is quicker to sort a cell again.
const SPLICES_MAX: usize = 16;

const EMPTY: u8 = VALUE_TAGS + 2;
const ENTRIES: u8 = 32;

#[derive(Debug, Clone, PartialEq)]
pub struct Cell<'a> {
    /// Its last write, by which patches and history tell that it has changed.
    pub place: Place,
    pub time: Timestamp,
    /// In the order of their names.
    pub entries: Vec<Entry<'a>>,
}

impl<'a> Cell<'a> {
    /// `vector` must take in every stream that the cell names.
    pub fn pack(&self, vector: &VersionVector, to: &mut Vec<u8>) {
        let last = (self.place, self.time);
        pack_head(last, vector, to);
        match &self.entries[..] {
            [] => to.push(EMPTY),
            all @ [Entry { body: Body::Value(it), .. }, ..] if is_one_reading(all, it, last) => {
                it.pack(self.time, to);
            }
            entries => {
                to.push(ENTRIES);
                entries.iter().for_each(|entry| entry.pack(last, vector, to));
            }
        }
    }

    pub fn unpack(bytes: &'a [u8], vector: &VersionVector) -> Result<Cell<'a>, Flaw> {
        Cell::unpack_until(bytes, vector, |_| false)
    }

    /// May stop at the first entry that `is_past` what is wanted, and then says nothing of the rest.
    pub(crate) fn unpack_until(
        bytes: &'a [u8],
        vector: &VersionVector,
        is_past: impl Fn(&Entry) -> bool,
    ) -> Result<Cell<'a>, Flaw> {
        if bytes.len() > CELL_BYTES_MAX {
            return Err(Flaw::Malformed);
        }
        let mut from = Unpack(bytes);
        let last @ (place, time) = (vector.unpack_place(&mut from)?, Timestamp(from.uint()?));
        let mut entries = Vec::new();
        if let [ENTRIES, rest @ ..] = from.0 {
            from.0 = rest;
            entries.reserve_exact((rest.len() / 8 + 2).min(64));
            while !from.is_empty() && !entries.last().is_some_and(&is_past) {
                if entries.len() == 256 {
                    entries.reserve_exact(from.0.len() * 256 / (rest.len() - from.0.len()));
                }
                entries.push(Entry::unpack(last, vector, &mut from)?);
            }
        } else if from.0 != [EMPTY] {
            match Measured::unpack(time, &mut from).ok().filter(|_| from.is_empty()) {
                Some(measured) => {
                    let dot = Dot { place, nonce: 0 };
                    entries.extend(bodies_of(measured).map(|body| Entry { dot, time, body }));
                }
                None => {
                    entries = format8::entries(bytes, vector)?;
                    entries.sort_by_key(Entry::name);
                    entries.dedup_by_key(|it| it.name());
                }
            }
        }
        let cell = Cell { place, time, entries };
        if cell.is_well_formed() { Ok(cell) } else { Err(Flaw::Malformed) }
    }

    pub(super) fn is_well_formed(&self) -> bool {
        let mut order = Order::default();
        self.entries.iter().all(|it| order.admits(it))
    }
}

/// Checks that entries come in the order of their names, and not too many on one subject.
#[derive(Default)]
struct Order<'a> {
    last: Option<(Subject<'a>, Place)>,
    rivals: usize,
}

impl<'a> Order<'a> {
    fn admits(&mut self, entry: &Entry<'a>) -> bool {
        let (subject, place) = entry.name();
        match self.last.replace((subject, place)).map(|it| (it.0.cmp(&subject), it.1)) {
            None | Some((Ordering::Less, _)) => self.rivals = 1,
            Some((Ordering::Equal, last)) if last < place => self.rivals += 1,
            _ => return false,
        }
        self.rivals <= RIVALS_MAX
    }
}

fn pack_head((place, time): (Place, Timestamp), vector: &VersionVector, to: &mut Vec<u8>) {
    vector.pack_place(place, to);
    to.uint(time.0);
}

/// A reading's unit and age limit also stand beside it, for later readings that give none.
fn bodies_of(measured: Measured) -> impl Iterator<Item = Body<'static>> {
    let unit = measured.source.unit.clone().map(Body::Unit);
    let age_limit = measured.source.stale_after_s.map(Body::AgeLimit);
    [Body::Value(measured.into())].into_iter().chain(unit).chain(age_limit)
}

fn is_one_reading(entries: &[Entry], measured: &Measured, last: (Place, Timestamp)) -> bool {
    let (unit, age_limit) = (measured.source.unit.as_ref(), measured.source.stale_after_s);
    let is_its_own = |entry: &Entry| match &entry.body {
        _ if (entry.dot.place, entry.time) != last || entry.dot.nonce != 0 => false,
        Body::Unit(it) => unit == Some(it),
        Body::AgeLimit(it) => age_limit == Some(*it),
        body => matches!(body, Body::Value(_)),
    };
    entries.len() == 1 + usize::from(unit.is_some()) + usize::from(age_limit.is_some())
        && entries.iter().all(is_its_own)
}

fn form(packed: &[u8]) -> Option<Unpack<'_>> {
    let mut from = Unpack(packed);
    (0..3).try_for_each(|_| from.uint().map(drop)).ok().map(|()| from)
}

/// Whether a packed cell is absent or has no entries.
pub(crate) fn is_void(packed: &[u8]) -> bool {
    form(packed).is_none_or(|form| form.0 == [EMPTY])
}

/// The same, or it has only the trace of its deletion.
pub(super) fn is_deleted(packed: &[u8], vector: &VersionVector) -> bool {
    let is_trace = |cell: Cell| cell.entries.iter().all(|it| it.body == Body::Deleted);
    form(packed).is_none_or(|form| match form.0 {
        [ENTRIES, rest @ ..] => rest.len() < 32 && Cell::unpack(packed, vector).is_ok_and(is_trace),
        form => form == [EMPTY],
    })
}

/// Whether a packed cell holds a value and nothing else, as nearly all do.
#[inline]
pub(crate) fn is_plain(packed: &[u8]) -> bool {
    form(packed).is_some_and(|mut form| {
        let tag = form.byte().ok().filter(|&it| it < VALUE_TAGS);
        let is_a_value = |tag| match value::is_one_number(tag) {
            true => form.uint().is_ok(),
            false => Value::unpack(tag, &mut form).is_ok(),
        };
        tag.is_some_and(is_a_value) && form.is_empty()
    })
}

/// What a plain number makes of a plain cell.
#[inline]
pub(super) fn pack_plain(
    number: Number,
    at: (Place, Timestamp),
    vector: &VersionVector,
    to: &mut Vec<u8>,
) {
    pack_head(at, vector, to);
    number.pack(to);
}

/// One member's entries for a key, over its `branches`. An entry stays unless some branch had it and has
/// dropped it. This is the join of delta-state CRDTs (Almeida, Shoker and Baquero, 2018).
pub fn join<'a>(branches: &[&'a Contribution], key: &str) -> Vec<Entry<'a>> {
    if let [only] = branches {
        return only.entries_of(key);
    }
    join_entries(branches.iter().map(|it| (it.entries_of(key), &it.vector)))
}

/// The same, given each branch's entries with its vector.
pub fn join_entries<'a>(
    branches: impl Iterator<Item = (Vec<Entry<'a>>, &'a VersionVector)>,
) -> Vec<Entry<'a>> {
    let (mut cells, vectors): (Vec<_>, Vec<_>) = branches.unzip();
    if let [only] = &mut cells[..] {
        return std::mem::take(only);
    }
    let mut all = Vec::from_iter(cells.into_iter().flatten());
    all.sort_by_key(Entry::name);
    let mut reached = BTreeMap::<IncarnationId, Vec<u64>>::new();
    let left = all.chunk_by(|a, b| a.name() == b.name()).filter(|copies| {
        let Place { start, sequence } = copies[0].place();
        let reached = reached.entry(start).or_insert_with(|| {
            let mut reached = Vec::from_iter(vectors.iter().map(|it| it.reached(start)));
            reached.sort_unstable();
            reached
        });
        copies.len() >= reached.len() - reached.partition_point(|&it| it < sequence)
    });
    left.map(|copies| copies[0].clone()).collect()
}

pub enum Misfit {
    TypeClash,
    Overflow,
    /// It asks for a unit or an age limit that its start has not given.
    NotGiven,
}

/// When and how an op is made.
#[derive(Debug, Clone, Copy)]
pub struct Occasion {
    pub dot: Dot,
    pub time: Timestamp,
    pub session: Option<u32>,
}

/// A cell that is taking ops. All that it held is earlier than they are, so each drops what it replaces.
#[derive(Debug, Default)]
pub struct Draft<'a> {
    settled: Vec<Entry<'a>>,
    /// Kept apart, so that an op costs little however large the cell is.
    changed: BTreeMap<Subject<'a>, Option<Entry<'a>>>,
    /// A bit for each type that it holds.
    kinds: u8,
}

impl<'a> Draft<'a> {
    /// `entries` are in the order of their names.
    pub fn new(entries: Vec<Entry<'a>>) -> Draft<'a> {
        let kinds = entries.iter().filter_map(|it| it.body.kind());
        let kinds = kinds.fold(0, |kinds, it| kinds | 1 << it as u8);
        Draft { settled: entries, changed: BTreeMap::new(), kinds }
    }

    pub fn apply(&mut self, op: &'a Op, occasion: Occasion) -> Result<(), Misfit> {
        let Occasion { dot, time, session } = occasion;
        let place = dot.place;
        if let Some(bit) = op.kind().map(|it| 1 << it as u8) {
            if self.kinds != 0 && self.kinds & bit == 0 {
                return Err(Misfit::TypeClash);
            }
            self.kinds |= bit;
        }
        let entry = |body: Body<'a>| {
            // Only content is ever named by a tombstone.
            let nonce = if body.is_content() { dot.nonce } else { 0 };
            let time = if matches!(body, Body::Element(_)) { Timestamp(0) } else { time };
            Entry { dot: Dot { place, nonce }, time, body }
        };
        match op {
            Op::Set(value, source, same) => {
                let mut source = source.clone().resolved_at(time);
                if same.unit {
                    let Some(Body::Unit(unit)) = self.given(Subject::Unit, place) else {
                        return Err(Misfit::NotGiven);
                    };
                    source.unit = Some(unit.clone());
                }
                if same.age_limit {
                    let Some(Body::AgeLimit(seconds)) = self.given(Subject::AgeLimit, place) else {
                        return Err(Misfit::NotGiven);
                    };
                    source.stale_after_s = Some(*seconds);
                }
                self.changed.insert(Subject::Mark, None);
                let measured = Measured { value: value.clone(), source, session };
                bodies_of(measured).for_each(|body| self.put(entry(body)));
            }
            Op::Mark(quality, seen) => self.put(entry(Body::Mark(*quality, seen.clone()))),
            Op::Add(more) => {
                let (first, amount) = match self.given(Subject::Total(place.start), place) {
                    Some(Body::Total(total)) => (total.first, total.amount),
                    _ => (place.sequence, 0),
                };
                let amount = amount.checked_add(*more).ok_or(Misfit::Overflow)?;
                self.put(entry(Body::Total(Total { through: place, first, amount })));
            }
            Op::Insert(element) => {
                self.changed.insert(Subject::Removed(entry::digest(element)), None);
                self.put(entry(Body::Element(element)));
                self.put(entry(Body::Set(session)));
            }
            Op::Remove(element, trace) => {
                let digest = entry::digest(element);
                let trace = (*trace == Trace::Left).then(|| entry(Body::Removed(digest)));
                self.changed.insert(Subject::Element(element), None);
                self.changed.insert(Subject::Removed(digest), trace);
                self.put(entry(Body::Set(session)));
            }
            Op::Delete(trace) => {
                self.retain(|it| matches!(it.body, Body::Tombstone(..)));
                (*trace == Trace::Left).then(|| self.put(entry(Body::Deleted)));
            }
            Op::Bury(tombstones) => {
                for &(tag, takes) in tombstones {
                    self.put(entry(Body::Tombstone(tag, takes)));
                }
            }
            // History pads the batches that it skims with thousands of these.
            Op::Prune(positions) if positions.is_empty() => {}
            Op::Prune(positions) => {
                let (mut listed, mut at) = (positions.iter().peekable(), 0..);
                self.retain(|_| at.next().and_then(|at| listed.next_if_eq(&&at)).is_none());
            }
            Op::Note(fact) => {
                // A key for receipts holds only the last.
                if matches!(**fact, Fact::Receipt(..)) {
                    *self = Draft::default();
                }
                self.put(entry(Body::Fact(fact.clone())));
            }
            Op::Receipt(..) => {}
        }
        Ok(())
    }

    /// In the order of their names.
    pub fn entries(self) -> Vec<Entry<'a>> {
        let Draft { settled: mut entries, changed, .. } = self;
        if changed.len() <= SPLICES_MAX {
            for (subject, entry) in changed {
                entries.splice(span(&entries, subject), entry);
            }
            return entries;
        }
        let mut subjects = changed.keys().peekable();
        entries.retain(|entry| {
            while subjects.next_if(|&&it| it < entry.subject()).is_some() {}
            subjects.peek() != Some(&&entry.subject())
        });
        entries.extend(changed.into_values().flatten());
        entries.sort_by_key(Entry::name);
        entries
    }

    /// What the stream of `place` has last said on a subject.
    fn given(&self, subject: Subject<'a>, place: Place) -> Option<&Body<'a>> {
        let entry = match self.changed.get(&subject) {
            Some(changed) => changed.as_ref(),
            None => on(&self.settled, subject).iter().find(|it| it.place().start == place.start),
        };
        entry.map(|it| &it.body)
    }

    fn put(&mut self, entry: Entry<'a>) {
        self.changed.insert(entry.subject(), Some(entry));
    }

    fn retain(&mut self, keep: impl FnMut(&Entry<'a>) -> bool) {
        let mut entries = std::mem::take(self).entries();
        entries.retain(keep);
        *self = Draft::new(entries);
    }
}

/// Those of some `entries`, which are in order, that are on one subject.
pub fn on<'e, 'a>(entries: &'e [Entry<'a>], subject: Subject) -> &'e [Entry<'a>] {
    &entries[span(entries, subject)]
}

fn span(entries: &[Entry], subject: Subject) -> Range<usize> {
    let first = entries.partition_point(|it| it.subject() < subject);
    first..first + entries[first..].iter().take_while(|it| it.subject() == subject).count()
}

/// Those of some `entries`, which are in order, that readers may be shown. They come first.
pub fn content<'e, 'a>(entries: &'e [Entry<'a>]) -> &'e [Entry<'a>] {
    &entries[..entries.partition_point(|it| it.body.is_content())]
}
