//! What the fleet keeps of an author's idempotency keys, for when its disk is lost.
//!
//! A batch that has a key also sets a register, which no client can name, to a *fingerprint* of its
//! key and its updates. The registers are used in turn, so they hold the last few. They are signed,
//! sent and fetched like any other cell, and so come back with the writes that they stand for.

use super::batch::{Batch, Op, Step};
use super::cell::Body;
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
        let cells = Ring::Adding.keys().chain(Ring::Other.keys()).filter_map(|it| self.cell(&it));
        cells.filter_map(|cell| match cell.body {
            Body::Register(Value::Int(fingerprint), _) => Some((fingerprint, cell.dot.place)),
            _ => None,
        })
    }

    /// A ring's registers, in the order in which to use them: the empty ones, and then the oldest.
    pub(crate) fn turns(&self, ring: Ring) -> Vec<String> {
        let mut keys = Vec::from_iter(ring.keys());
        keys.sort_by_cached_key(|key| {
            let place = self.cell(key)?.dot.place;
            Some((self.vector.position(place.start), place.sequence))
        });
        keys
    }
}

impl Batch {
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
