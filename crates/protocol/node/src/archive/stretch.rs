//! Entries for a node that holds the order up to them, and trusts the root of a longer one.

use serde::{Deserialize, Serialize};
use tidewatch_ledger::Entry;
use tidewatch_ledger::merkle::ConsistencyProof;

use super::Archive;

/// In one answer: about half a piece of a ledger.
pub(crate) const STRETCH_ENTRIES: u8 = 32;

/// So many entries after a position, in an order of `size`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub after: u64,
    pub count: u8,
    pub size: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub entries: Vec<Entry>,
    /// From the last of them to the end of that order.
    pub consistency: ConsistencyProof,
}

impl Archive {
    /// `None` unless all of it is here.
    pub(crate) fn stretch(&self, Span { after, count, size }: Span) -> Option<Stretch> {
        let is_held = |&end: &u64| after < end && end <= size && size <= self.order.size();
        let end = after.checked_add(count.min(STRETCH_ENTRIES).into()).filter(is_held)?;
        Some(Stretch {
            entries: (after + 1..=end).map(|at| self.entry_at(at)).collect::<Option<_>>()?,
            consistency: ConsistencyProof::gather(end, size, |subtree| self.hash_of(subtree))?,
        })
    }
}
