//! What the fleet keeps of an author's idempotency keys, for when its disk is lost.
//!
//! A batch that has a key also sets a register, which no client can name, to a *fingerprint* of its
//! key, its updates and its signing key. The registers are used in turn, so they hold the last few. They are signed,
//! sent and fetched like any other cell, and so come back with the writes that they stand for.
//!
//! Where a batch may well be a repeat, its register also says what it added, for whichever disk finds that out.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{Hash, MemberId, StartId};

use super::Flaw;
use super::batch::{Batch, Op, Step};
use super::cell::{Body, Cell};
use super::contribution::Contribution;
use super::dictionary::{Definition, Slot};
use super::source::Source;
use super::tag::{Dot, Tag};
use super::value::Value;
use super::vector::Place;

pub type Fingerprint = i64;

/// So many take about a kilobyte of a register.
const NOTED_ADDS_MAX: usize = 64;

/// And so many of the insertions that a batch replaced. Past that, it has only the last of each stream, which
/// stands for any element.
const NAMED_INSERTIONS_MAX: usize = 64;
const ANY_ELEMENT: u32 = 0;

/// What a batch added to each key since it last deleted that, by a hash of the key.
#[derive(Debug, Clone, Default)]
pub(crate) struct Adds(BTreeMap<u64, i64>);

impl Adds {
    pub fn add(&mut self, key: &str, amount: i64) {
        let sum = self.0.entry(Adds::hash(key)).or_default();
        *sum = sum.wrapping_add(amount);
    }

    pub fn delete(&mut self, key: &str) {
        self.0.remove(&Adds::hash(key));
    }

    pub fn to(&self, key: &str) -> Option<i64> {
        self.0.get(&Adds::hash(key)).copied()
    }

    fn hash(key: &str) -> u64 {
        let hash = Hash::of("observed added key", &key);
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is 32 bytes")) >> 16
    }
}

/// A register's value: the fingerprint, and after it each of the `adds` if they fit.
pub(crate) fn value(fingerprint: Fingerprint, adds: Option<Adds>) -> Value {
    let Some(Adds(adds)) = adds.filter(|it| it.0.len() <= NOTED_ADDS_MAX) else {
        return Value::Int(fingerprint);
    };
    let adds = adds.iter().map(|(key, amount)| format!(" {key:x}+{amount}"));
    Value::Text(format!("#{fingerprint}") + &String::from_iter(adds))
}

fn read(value: &Value) -> Option<(Fingerprint, Option<Adds>)> {
    let text = match value {
        Value::Int(it) => return Some((*it, None)),
        Value::Text(it) => it.strip_prefix('#')?,
        _ => return None,
    };
    let mut words = text.split(' ');
    let fingerprint = words.next()?.parse().ok()?;
    let adds = words.map(|it| {
        let (key, amount) = it.split_once('+')?;
        Some((u64::from_str_radix(key, 16).ok()?, amount.parse().ok()?))
    });
    Some((fingerprint, adds.collect::<Option<_>>().map(Adds)))
}

fn held_in(cell: &Cell) -> Option<(Fingerprint, Option<Adds>)> {
    match &cell.body {
        Body::Register(value, _) => read(value),
        _ => None,
    }
}

/// No member's name begins so.
const PREFIX: &str = "#";

/// A set of the last fingerprints of former signing keys, each with its place.
const INHERITED: &str = "#inherited";

/// Batches that add are the worst to repeat, so others can't push them out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ring {
    Adding,
    Other,
}

impl Ring {
    /// A node that returns from a cut fetches about 20 bytes for each, of every author.
    fn keys(self) -> impl Iterator<Item = String> {
        let (name, len) = if self == Ring::Adding { ('a', 256) } else { ('o', 64) };
        (0..len).map(move |at| format!("{PREFIX}{name}{at}"))
    }
}

/// One that has a fingerprint. Its cell overrides the insertions that its batch replaced.
pub(crate) struct Register {
    pub cell: Cell,
    pub adds: Option<Adds>,
}

impl Register {
    /// Where the insertions of an `element` were made that its batch may have replaced.
    pub fn replaced(&self, key: &str, element: &str) -> impl Iterator<Item = Place> {
        let names = [ANY_ELEMENT, name_of(key, element)];
        self.cell
            .overrides
            .iter()
            .filter(move |it| names.contains(&it.dot.nonce))
            .map(|it| it.dot.place)
    }
}

/// What a register has for the nonce of an insertion that was replaced.
fn name_of(key: &str, element: &str) -> u32 {
    let hash = Hash::of("observed replaced element", &(key, element));
    u32::from_le_bytes(*hash.0.first_chunk().expect("a hash is 32 bytes")) >> 4
}

pub fn is_register(key: &str) -> bool {
    key.starts_with(PREFIX)
}

impl Contribution {
    /// Each with the place of its batch.
    pub(crate) fn fingerprints(&self) -> impl Iterator<Item = (Fingerprint, Place)> {
        self.registers().map(|(_, fingerprint, place)| (fingerprint, place))
    }

    /// The same, each after the key of its register.
    pub(crate) fn registers(&self) -> impl Iterator<Item = (String, Fingerprint, Place)> {
        Ring::Adding.keys().chain(Ring::Other.keys()).filter_map(|key| {
            let cell = self.cell(&key)?;
            Some((key, held_in(&cell)?.0, cell.dot.place))
        })
    }

    /// Those of a former key's that this one's writes came after.
    pub(crate) fn inherited(&self) -> BTreeSet<(Fingerprint, Place)> {
        let read = |(element, _): (&str, Dot)| {
            let mut numbers = element.split(' ').map(|it| u64::from_str_radix(it, 16).ok());
            let (fingerprint, start) = (numbers.next()?? as Fingerprint, StartId(numbers.next()??));
            Some((fingerprint, Place { start, sequence: numbers.next()?? }))
        };
        self.cell(INHERITED).iter().flat_map(Cell::insertions).filter_map(read).collect()
    }

    /// The steps in which this took out repeats that an `other` branch has taken out too. What those put
    /// back, the other has under tags of its own, or has removed since. A register that such a step has
    /// emptied overrides that step.
    pub(crate) fn put_back_by_both(&self, other: &Contribution) -> BTreeSet<Place> {
        let standing = BTreeSet::from_iter(other.fingerprints().map(|it| it.1));
        let cells = Ring::Adding.keys().chain(Ring::Other.keys()).filter_map(|it| self.cell(&it));
        let mut steps = BTreeMap::new();
        for Cell { dot, overrides, .. } in cells.filter(|it| it.body == Body::Deleted) {
            for step in overrides.iter().map(|it| it.dot.place) {
                *steps.entry(step).or_insert(!other.vector.covers(step)) &=
                    other.vector.covers(dot.place) && !standing.contains(&dot.place);
            }
        }
        steps.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }

    /// The batches that this and an `other` branch have each taken without having heard of the other's.
    pub(crate) fn pairs_with(&self, other: &Contribution) -> Vec<[Register; 2]> {
        self.pairs_by(other, |by, place| !by.vector.covers(place))
    }

    /// Those where each has heard of the other's, and has taken that out.
    pub(crate) fn crossed_with(&self, other: &Contribution) -> Vec<[Register; 2]> {
        let mut pairs = self.pairs_by(other, |by, place| by.vector.covers(place));
        pairs.retain(|[ours, theirs]| {
            ours.cell.dot.place != theirs.cell.dot.place
                && [(other, ours), (self, theirs)].iter().all(|(branch, register)| {
                    branch.fingerprints().all(|it| it.1 != register.cell.dot.place)
                })
        });
        pairs
    }

    fn pairs_by(
        &self,
        other: &Contribution,
        is_chosen: impl Fn(&Contribution, Place) -> bool,
    ) -> Vec<[Register; 2]> {
        let chosen = |of: &Contribution, by: &Contribution| {
            BTreeMap::from_iter(Ring::Adding.keys().chain(Ring::Other.keys()).filter_map(|key| {
                let cell = of.cell(&key).filter(|it| is_chosen(by, it.dot.place))?;
                let (fingerprint, adds) = held_in(&cell)?;
                Some((fingerprint, Register { cell, adds }))
            }))
        };
        let (ours, mut theirs) = (chosen(self, other), chosen(other, self));
        ours.into_iter().filter_map(|(it, ours)| Some([ours, theirs.remove(&it)?])).collect()
    }

    /// A ring's registers, in the order in which to use them: the empty ones, and then the oldest.
    pub(crate) fn turns(&self, ring: Ring) -> Vec<String> {
        let cells = Vec::from_iter(ring.keys().filter_map(|key| self.cell(&key)));
        let (age, mut keys) = (self.ages(&cells), Vec::from_iter(ring.keys()));
        keys.sort_by_cached_key(|key| age.get(&self.cell(key)?.dot.place));
        keys
    }

    /// For a join of two `branches`, which may have used the same registers. Those of their last
    /// fingerprints that it has dropped take the registers of older ones.
    ///
    /// Of a batch and its repeat, it keeps that which stands: the second branch's, if that is news to the first.
    pub(crate) fn with_fingerprints_of(self, branches: [&Contribution; 2]) -> Result<Self, Flaw> {
        let [ours, lost] = branches;
        let news = lost.fingerprints().filter(|it| !ours.vector.covers(it.1));
        let standing = BTreeMap::from_iter(ours.fingerprints().chain(news));
        let stands = |cell: &Cell| {
            held_in(cell)
                .is_some_and(|it| standing.get(&it.0).is_none_or(|it| *it == cell.dot.place))
        };
        let mut moved = Vec::new();
        for ring in [Ring::Adding, Ring::Other] {
            let cells = branches.iter().flat_map(|it| ring.keys().filter_map(|key| it.cell(&key)));
            let by_place = BTreeMap::from_iter(cells.filter(stands).map(|it| (it.dot.place, it)));
            let mut cells = Vec::from_iter(by_place.into_values());
            let age = self.ages(&cells);
            cells.sort_by_key(|it| age[&it.dot.place]);
            let last = cells.into_iter().rev().take(ring.keys().count());
            let mut dropped = BTreeMap::from_iter(last.map(|it| (it.dot.place, it)));
            let free = Vec::from_iter(ring.keys().filter(|key| {
                self.cell(key).is_none_or(|it| dropped.remove(&it.dot.place).is_none())
            }));
            let mut dropped = dropped.into_values();
            for key in free {
                let repeat = || self.cell(&key).filter(|it| it.source().is_some() && !stands(it));
                let cell = dropped.next().or_else(|| {
                    Some(Cell { body: Body::Deleted, overrides: Vec::new(), ..repeat()? })
                });
                moved.extend(cell.map(|it| (key, it)));
            }
        }
        if moved.is_empty() {
            return Ok(self);
        }
        self.with_cells(&moved.iter().map(|(key, cell)| (key.as_str(), cell.clone())).collect())
    }

    /// By the place of each of `cells`, what sorts them with the oldest first. A join lists a lost
    /// branch's streams after later ones, so streams go by the time of their last.
    fn ages(&self, cells: &[Cell]) -> BTreeMap<Place, impl Ord + Copy + use<>> {
        let times = BTreeMap::from_iter(cells.iter().map(|it| (it.dot.place, it.time)));
        let last = BTreeMap::from_iter(times.iter().map(|(place, &time)| (place.start, time)));
        let age = |it: Place| (last[&it.start], self.vector.position(it.start), it.sequence);
        times.keys().map(|&place| (place, age(place))).collect()
    }
}

impl Batch {
    /// If it has left one. One that has not may give the last number that it sets.
    pub(crate) fn fingerprint(&self) -> Option<Fingerprint> {
        match self.steps.last()? {
            Step::Apply(_, Op::Set(value, _)) => Some(read(value)?.0),
            _ => None,
        }
    }

    /// For a batch that is to follow an `author`'s `own` contribution.
    pub(crate) fn leave(
        &mut self,
        (value, key): (Value, &str),
        (author, own): (MemberId, &Contribution),
    ) {
        let replaced = Vec::from_iter(self.replaces(own).map(|dot| Tag { author, dot }));
        let slot = self.slot(key, own);
        self.steps
            .extend((!replaced.is_empty()).then_some(Step::Apply(slot, Op::Override(replaced))));
        self.steps.push(Step::Apply(slot, Op::Set(value, Source::default())));
    }

    /// Makes these the [inherited](Contribution::inherited) `fingerprints`.
    pub(crate) fn inherit(
        &mut self,
        fingerprints: &BTreeSet<(Fingerprint, Place)>,
        own: &Contribution,
    ) {
        let slot = self.slot(INHERITED, own);
        let elements = fingerprints
            .iter()
            .map(|(it, at)| format!("{it:x} {:x} {:x}", at.start.0, at.sequence));
        let ops = [Op::Delete].into_iter().chain(elements.map(Op::Insert));
        self.steps.extend(ops.map(|op| Step::Apply(slot, op)));
    }

    /// For a `key` that none of its steps has used.
    fn slot(&mut self, key: &str, own: &Contribution) -> Slot {
        own.keys.slot(key).unwrap_or_else(|| {
            let defined = self.steps.iter().filter(|it| matches!(it, Step::Define(_))).count();
            self.steps.push(Step::Define(Definition::new(std::iter::empty(), key)));
            (own.keys.len() + defined) as Slot
        })
    }

    /// The insertions in `own` whose elements it inserts again, as its register names them.
    fn replaces(&self, own: &Contribution) -> impl Iterator<Item = Dot> + use<> {
        let mut inserted = BTreeMap::<_, BTreeSet<_>>::new();
        for step in &self.steps {
            if let Step::Apply(slot, Op::Insert(element)) = step
                && (*slot as usize) < own.keys.len()
                && !is_register(own.keys.key(*slot))
            {
                inserted.entry(own.keys.key(*slot)).or_default().insert(element.as_str());
            }
        }
        let mut replaced = BTreeSet::new();
        for (key, elements) in inserted {
            let cell = own.cell(key);
            let again = cell.iter().flat_map(Cell::insertions).filter(|it| elements.contains(it.0));
            replaced.extend(again.map(|(it, dot)| Dot { nonce: name_of(key, it), ..dot }));
        }
        if replaced.len() > NAMED_INSERTIONS_MAX {
            let last = BTreeMap::from_iter(replaced.iter().map(|it| (it.place.start, it.place)));
            replaced = last.into_values().map(|place| Dot { place, nonce: ANY_ELEMENT }).collect();
        }
        replaced.into_iter()
    }
}
