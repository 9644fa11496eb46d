//! What the fleet keeps of an author's idempotency keys, for when its disk is lost.
//!
//! A batch that has a key also sets a register, which no client can name, to a *fingerprint* of its
//! key, its updates and its signing key. The registers are used in turn, so they hold the last few. They are signed,
//! sent and fetched like any other cell, and so come back with the writes that they stand for.

use std::collections::BTreeMap;

use super::Flaw;
use super::batch::{Batch, Op, Step};
use super::cell::{Body, Cell};
use super::contribution::Contribution;
use super::dictionary::{Definition, Slot};
use super::source::Source;
use super::value::Value;
use super::vector::Place;

pub type Fingerprint = i64;

/// No member's name begins so.
const PREFIX: &str = "#";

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
        Ring::Adding.keys().chain(Ring::Other.keys()).filter_map(|key| match self.cell(&key)? {
            Cell { body: Body::Register(Value::Int(it), _), dot, .. } => Some((key, it, dot.place)),
            _ => None,
        })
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
        let stands = |cell: &Cell| match &cell.body {
            Body::Register(Value::Int(it), _) => {
                standing.get(it).is_none_or(|it| *it == cell.dot.place)
            }
            _ => false,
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
                let cell =
                    dropped.next().or_else(|| Some(Cell { body: Body::Deleted, ..repeat()? }));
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
            Step::Apply(_, Op::Set(Value::Int(it), _)) => Some(*it),
            _ => None,
        }
    }

    /// For a batch that is to follow `own`.
    pub(crate) fn leave(&mut self, fingerprint: Fingerprint, key: &str, own: &Contribution) {
        let slot = own.keys.slot(key).unwrap_or_else(|| {
            let defined = self.steps.iter().filter(|it| matches!(it, Step::Define(_))).count();
            self.steps.push(Step::Define(Definition::new(std::iter::empty(), key)));
            (own.keys.len() + defined) as Slot
        });
        self.steps.push(Step::Apply(slot, Op::Set(Value::Int(fingerprint), Source::default())));
    }
}
