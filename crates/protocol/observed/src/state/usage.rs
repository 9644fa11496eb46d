//! How much of its room an author has used, and how it gets room back.
//!
//! Every node holds an author to hard bounds. The author holds itself to a lower [`QUOTA`] of what
//! is live, and the difference is for taking things away: a removal may need a key and a tombstone,
//! and a deleted key keeps its slot. Once deleted keys take half of that difference, the author
//! may *compact* its dictionary. That moves every slot, so other nodes must fetch its pages anew, and get
//! none of its updates meanwhile. So it waits until little would be left to fetch, or it needs the room.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{IncarnationId, MemberId};

use super::Flaw;
use super::cell::{self, Cell};
use super::contribution::{CONTRIBUTION_BYTES_MAX, Contribution};
use super::dictionary::{FLOORS, KEYS_MAX, SHARED};
use super::entry::Body;
use super::facts;
use super::pack::Unpack;

/// Any one author could hold the 150,000 keys planned for the whole fleet.
pub const QUOTA: Usage = Usage { keys: 200_000, bytes: 16 << 20 };

/// What deleted keys may take before their author thinks of compacting.
const DELETED_MAX: Usage =
    Usage { keys: (KEYS_MAX - QUOTA.keys) / 2, bytes: (CONTRIBUTION_BYTES_MAX - QUOTA.bytes) / 2 };

/// Of one set's elements, with 12 bytes beside each. The rest of its cell is room for tombstones.
pub const SET_BYTES_MAX: usize = cell::CELL_BYTES_MAX / 4;
const INSERTION_BYTES: usize = 12;

/// So many are sure to fit beside a set's elements.
const TOMBSTONES_ROOM: usize = (cell::CELL_BYTES_MAX - SET_BYTES_MAX) / 32;
/// Of those, these are shared out equally among the members whose writes they name. So one that
/// never drops its insertions can't use up the room for removing another's.
const TOMBSTONES_RESERVED: usize = 4096;
/// The rest. A deletion that would need more names only the last write of each stream.
pub(crate) const TOMBSTONES_MAX: usize = TOMBSTONES_ROOM - TOMBSTONES_RESERVED;

/// A packed tombstone has a stream's name, and five numbers.
const TOMBSTONE_BYTES_MIN: usize = 13;

/// What pages take beside a key's text and its cell, at most.
const ENTRY_BYTES: usize = 6;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub keys: usize,
    /// Of keys and their cells.
    pub bytes: usize,
}

impl Usage {
    fn of<'a>(entries: impl Iterator<Item = (&'a str, &'a [u8])>) -> Usage {
        entries.fold(Usage::default(), |sum, (key, cell)| Usage {
            keys: sum.keys + 1,
            bytes: sum.bytes + key.len() + cell.len() + ENTRY_BYTES,
        })
    }
}

impl Contribution {
    /// Of clients' keys that have not been deleted. It reads every cell.
    pub fn usage(&self) -> Usage {
        Usage::of(self.packed_cells().filter(|it| self.is_in_use(it)))
    }

    /// Of those of `keys` that are live.
    pub(crate) fn usage_of<'a>(&'a self, keys: impl Iterator<Item = &'a str>) -> Usage {
        Usage::of(keys.map(|key| (key, self.packed_cell(key))).filter(|it| self.is_in_use(it)))
    }

    /// Of what it signs about itself.
    pub(crate) fn hidden_bytes(&self) -> usize {
        let keys = self.keys.keys_from(facts::HIDDEN).take_while(|key| facts::is_hidden(key));
        Usage::of(keys.map(|key| (key, self.packed_cell(key)))).bytes
    }

    /// With the deleted keys too, which is quick.
    pub(crate) fn footprint(&self) -> Usage {
        let bytes = self.keys.text_bytes() + self.cell_bytes() + ENTRY_BYTES * self.keys.len();
        Usage { keys: self.keys.len(), bytes }
    }

    /// Whether this has more than `before` of something, and more of it than `quota` allows.
    pub fn outgrows(&self, before: &Contribution, quota: Usage) -> bool {
        let footprint = self.footprint();
        if footprint.keys <= quota.keys && footprint.bytes <= quota.bytes {
            return false;
        }
        let (now, before) = (self.usage(), before.usage());
        now.keys > quota.keys.max(before.keys) || now.bytes > quota.bytes.max(before.bytes)
    }

    pub(crate) fn is_set_overfull(&self, key: &str) -> bool {
        let bytes = |body: &Body| match body {
            Body::Element(element) => element.len() + INSERTION_BYTES,
            _ => 0,
        };
        // Each takes several bytes, so most cells need not be read.
        let packed = self.packed_cell(key);
        packed.len() > SET_BYTES_MAX / INSERTION_BYTES
            && Cell::unpack_until(packed, &self.vector, |it| !it.body.is_content()).is_ok_and(
                |cell| cell.entries.iter().map(|it| bytes(&it.body)).sum::<usize>() > SET_BYTES_MAX,
            )
    }

    /// Whether `key` has gained tombstones since `before` that take what is kept for other `members`.
    pub(crate) fn overburies(&self, before: &Contribution, key: &str, members: usize) -> bool {
        let by_author = |of: &Contribution| {
            let mut counts = BTreeMap::<MemberId, usize>::new();
            for entry in of.entries_of(key) {
                if let Body::Tombstone(tag, _) = entry.body {
                    *counts.entry(tag.author).or_default() += 1;
                }
            }
            counts
        };
        // Each takes several bytes, so most cells need not be read.
        self.packed_cell(key).len() > TOMBSTONES_MAX * TOMBSTONE_BYTES_MIN && {
            let (now, before) = (by_author(self), by_author(before));
            let is_over = |(author, count): (&MemberId, &usize)| {
                *count > TOMBSTONES_RESERVED / members && Some(count) > before.get(author)
            };
            now.values().sum::<usize>() > TOMBSTONES_MAX && now.iter().any(is_over)
        }
    }

    /// Whether all of it, deleted keys included, would fit in the room that those may take.
    pub(crate) fn is_small(&self) -> bool {
        let all = self.footprint();
        all.keys <= DELETED_MAX.keys && all.bytes <= DELETED_MAX.bytes
    }

    pub(crate) fn needs_compacting(&self) -> bool {
        let all = self.footprint();
        !self.is_small() && {
            let void = self.packed_cells().filter(|(_, it)| cell::is_void(it));
            let sizes: Vec<_> = void.map(|(key, it)| key.len() + it.len() + ENTRY_BYTES).collect();
            let void = Usage { keys: sizes.len(), bytes: sizes.iter().sum() };
            let is_due = |of: fn(Usage) -> usize| {
                of(void) > of(DELETED_MAX) && (of(all) > of(QUOTA) || of(void) > of(all) / 4 * 3)
            };
            is_due(|it| it.keys) || is_due(|it| it.bytes)
        }
    }

    /// For the next step of the stream `start`.
    pub(crate) fn compacted(&self, start: IncarnationId) -> Result<Contribution, Flaw> {
        let drops_shared =
            (self.packed_cells()).any(|(key, cell)| key.starts_with(SHARED) && cell::is_void(cell));
        let rewound_ms = self.rewound_ms.saturating_add(drops_shared.into());
        // Nodes with interests are told of an urgent change by the place of its cell, so the last one stays.
        let urgent = self.urgent_cells().filter_map(|(key, cell)| {
            Some((self.vector.unpack_place(&mut Unpack(cell)).ok()?, key))
        });
        let last = urgent.filter(|it| it.0.start == start).max().map(|it| it.1);
        let left =
            self.packed_cells().filter(|&(key, cell)| !cell::is_void(cell) || Some(key) == last);
        Ok(Contribution { rewound_ms, ..self.holding_only(left)? })
    }

    fn is_in_use(&self, (key, cell): &(&str, &[u8])) -> bool {
        !facts::is_hidden(key) && *key != FLOORS && !cell::is_deleted(cell, &self.vector)
    }
}
