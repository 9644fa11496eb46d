//! All that one author's updates add up to, and the one fold that every node applies to them.
//!
//! A contribution is a value: folding gives a new one and leaves the old as it was. That is what
//! makes a batch all or nothing, and lets a run be folded before its signature has been checked.

use std::sync::Arc;
use std::{iter, mem};

use tidewatch_fleet::{Hash, IncarnationId, Timestamp};

use super::Flaw;
use super::batch::Op;
use super::cell::{self, CELL_BYTES_MAX, Cell, Draft, LARGE_CELL_BYTES, Misfit, Occasion};
use super::changeset::{Changeset, Ticket};
use super::dictionary::{Dictionary, Owner, Slot};
use super::effort::Effort;
use super::entry::Entry;
use super::pack::{Pack, Unpack};
use super::page::{self, Page};
use super::vector::VersionVector;

/// Bounds what a lying author can make every node keep.
pub const CONTRIBUTION_BYTES_MAX: usize = 20 << 20;

/// About a kilobyte of readings: rehashing it costs less than finding it in memory.
pub const CELLS_PER_PAGE: usize = 64;

#[derive(Debug, Clone)]
pub struct Contribution {
    pub(crate) vector: VersionVector,
    /// The hash chain over the batches of its own stream, and the time of the last.
    pub(crate) chain: Hash,
    pub(crate) time: Timestamp,
    /// How far the author's clock has gone backwards between batches, in all. The times between two
    /// snapshots stray from theirs by no more than this grew, which lets history be searched by time.
    /// It also grows whenever a shared key may have been dropped without a trace.
    pub(crate) rewound_ms: u64,
    pub(crate) keys: Arc<Dictionary>,
    pub(crate) cells: Vec<Page>,
}

pub(crate) struct Write<O = Op> {
    pub slot: Slot,
    pub op: O,
    pub occasion: Occasion,
}

impl Default for Contribution {
    fn default() -> Contribution {
        Contribution {
            vector: VersionVector::default(),
            chain: Hash::ZERO,
            time: Timestamp(0),
            rewound_ms: 0,
            keys: Arc::default(),
            cells: Vec::new(),
        }
    }
}

impl Contribution {
    pub fn root(&self) -> Hash {
        page::root(self.keys.pages().iter().map(Page::id), self.cells.iter().map(Page::id))
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.keys.pages().iter().chain(&self.cells)
    }

    pub(crate) fn cell_bytes(&self) -> usize {
        self.cells.iter().map(|page| page.bytes().len()).sum()
    }

    /// A cell that its author signed in a malformed state is absent, on every node alike.
    pub(crate) fn cell(&self, key: &str) -> Option<Cell<'_>> {
        Cell::unpack(self.packed_cell(key), &self.vector).ok()
    }

    pub(crate) fn entries_of(&self, key: &str) -> Vec<Entry<'_>> {
        self.cell(key).map(|it| it.entries).unwrap_or_default()
    }

    pub(crate) fn packed_cell(&self, key: &str) -> &[u8] {
        let cell = self.keys.slot(key).map(|slot| slot as usize).and_then(|slot| {
            packed_cells(self.cells.get(slot / CELLS_PER_PAGE)).nth(slot % CELLS_PER_PAGE)
        });
        cell.unwrap_or_default()
    }

    /// Each key with its packed cell, in the order of their slots.
    pub(crate) fn packed_cells(&self) -> impl Iterator<Item = (&str, &[u8])> {
        let cells = self.cells.iter().flat_map(|it| packed_cells(Some(it)).take(CELLS_PER_PAGE));
        (0..self.keys.len() as Slot).map(|slot| self.keys.key(slot)).zip(cells)
    }

    /// The same, of the urgent keys alone.
    pub(crate) fn urgent_cells(&self) -> impl Iterator<Item = (&str, &[u8])> {
        let page = |slot: &Slot| *slot as usize / CELLS_PER_PAGE;
        self.keys.urgent().chunk_by(move |a, b| page(a) == page(b)).flat_map(move |slots| {
            let mut cells = packed_cells(self.cells.get(page(&slots[0]))).enumerate();
            slots.iter().map(move |&slot| {
                let cell = cells.find(|it| it.0 == slot as usize % CELLS_PER_PAGE);
                (self.keys.key(slot), cell.unwrap_or_default().1)
            })
        })
    }

    /// The keys whose cells are not what they were in `old`.
    pub(crate) fn changes_since<'a>(&'a self, old: &'a Contribution) -> Vec<&'a str> {
        if !self.keys.extends(&old.keys) {
            let changed = self.packed_cells().filter(|(key, cell)| old.packed_cell(key) != *cell);
            let gone = old.packed_cells().filter(|(key, _)| self.keys.slot(key).is_none());
            return changed.chain(gone).map(|(key, _)| key).collect();
        }
        let mut keys = Vec::new();
        for (at, page) in self.cells.iter().enumerate() {
            if old.cells.get(at).map(Page::id) == Some(page.id()) {
                continue;
            }
            let slots = at * CELLS_PER_PAGE..self.keys.len().min((at + 1) * CELLS_PER_PAGE);
            let cells = packed_cells(Some(page)).zip(packed_cells(old.cells.get(at)));
            let changed = slots.zip(cells).filter(|(_, (new, old))| new != old);
            keys.extend(changed.map(|(slot, _)| self.keys.key(slot as Slot)));
        }
        keys
    }

    /// Takes in `batches` as the next of stream `start`.
    pub fn fold(
        &self,
        owner: Owner,
        start: IncarnationId,
        batches: &[u8],
    ) -> Result<Contribution, Flaw> {
        self.fold_within(owner, start, batches, &mut Effort::unbounded())
    }

    pub(crate) fn fold_within(
        &self,
        owner: Owner,
        start: IncarnationId,
        batches: &[u8],
        effort: &mut Effort,
    ) -> Result<Contribution, Flaw> {
        effort.spend(32 * batches.len() + 64 * (self.cells.len() + self.vector.places().len()))?;
        let mut next = self.clone();
        let mut changes = Changeset::read(&mut next, (owner, start), batches)?;
        effort.spend(if changes.new_keys.is_empty() { 0 } else { self.keys.bytes() / 4 })?;
        next.define(owner, &changes.new_keys)?;
        let (tickets, mut writes) = (mem::take(&mut changes.tickets), Vec::new());
        next.apply((&tickets, Ticket::slot), effort, |next, old, tickets, effort, to| {
            if let Some((number, at)) = changes.last_number(tickets)
                && !next.keys.is_shared(tickets[0].slot())
                && (old.is_empty() || cell::is_plain(old))
            {
                cell::pack_plain(number, at, &next.vector, to);
                return Ok(());
            }
            writes.clear();
            for &ticket in tickets {
                writes.push(changes.take(ticket)?);
            }
            next.rewrite(old, &writes, effort, to)
        })?;
        next.within_bounds()
    }

    /// Takes in another branch of the same author, and lets `thin` drop entries of each key. It is up to
    /// the caller to make that a step of some stream, by folding a batch on top, before it is signed.
    pub(crate) fn join(
        &self,
        other: &Contribution,
        thin: impl Fn(&str, &mut Vec<Entry>),
    ) -> Result<Contribution, Flaw> {
        let mut joined = self.clone();
        joined.vector.absorb(&other.vector);
        // The other's batches were made at any time up to its own, and now come after ours.
        let apart_ms = self.time.0.abs_diff(other.time.0).max(1);
        joined.rewound_ms = self.rewound_ms.max(other.rewound_ms).saturating_add(apart_ms);
        let theirs = other.packed_cells().filter(|(key, _)| self.keys.slot(key).is_none());
        // History finds a deleted key's outages by its slot, so the slot stays unless room is needed.
        let (keeps_deleted, mut cells) = (self.is_small() && other.is_small(), Vec::new());
        for (key, _) in self.packed_cells().chain(theirs) {
            let mut entries = cell::join(&[self, other], key);
            thin(key, &mut entries);
            let lasts = [(self, other), (other, self)].into_iter().filter_map(|(ours, theirs)| {
                let last = ours.cell(key)?;
                Some((!theirs.vector.covers(last.place), last.time, last.place))
            });
            let last = lasts.max().filter(|_| keeps_deleted || !entries.is_empty());
            let Some((_, time, place)) = last else { continue };
            let (cell, mut packed) = (Cell { place, time, entries }, Vec::new());
            if !cell.is_well_formed() {
                return Err(Flaw::CellFull(key.into()));
            }
            cell.pack(&joined.vector, &mut packed);
            cells.push((key, packed));
        }
        joined.holding_only(cells.into_iter())
    }

    /// This, with other keys and packed cells in the place of its own.
    pub(crate) fn holding_only<'a>(
        &self,
        entries: impl Iterator<Item = (&'a str, impl AsRef<[u8]>)>,
    ) -> Result<Contribution, Flaw> {
        let (keys, cells): (Vec<_>, Vec<_>) = entries.map(|(key, it)| (key.to_owned(), it)).unzip();
        if let Some(at) = cells.iter().position(|cell| cell.as_ref().len() > CELL_BYTES_MAX) {
            return Err(Flaw::CellFull(keys[at].clone()));
        }
        let page = |cells: &[_]| {
            let mut bytes = Vec::new();
            cells.iter().for_each(|cell| bytes.chunk(AsRef::as_ref(cell)));
            Page::new(&bytes)
        };
        let keys = Arc::new(Dictionary::default().with(Owner::Checked, &keys)?);
        let cells = cells.chunks(CELLS_PER_PAGE).map(page).collect();
        Contribution { keys, cells, ..self.clone() }.within_bounds()
    }

    pub(crate) fn define(&mut self, owner: Owner, keys: &[String]) -> Result<(), Flaw> {
        if !keys.is_empty() {
            self.keys = Arc::new(self.keys.with(owner, keys)?);
            self.cells.resize(self.keys.len().div_ceil(CELLS_PER_PAGE), Page::new(&[]));
        }
        Ok(())
    }

    /// Rewrites each page once, copying the cells that did not change as the bytes they are. The `writes` are in the
    /// order of their slots.
    pub(crate) fn apply<W>(
        &mut self,
        (writes, slot_of): (&[W], impl Fn(&W) -> Slot),
        effort: &mut Effort,
        mut rewrite: impl FnMut(&Self, &[u8], &[W], &mut Effort, &mut Vec<u8>) -> Result<(), Flaw>,
    ) -> Result<(), Flaw> {
        let mut writes = writes.chunk_by(|a, b| slot_of(a) == slot_of(b)).peekable();
        let page_of = |writes: &&[W]| slot_of(&writes[0]) as usize / CELLS_PER_PAGE;
        let (mut page, mut packed) = (Vec::with_capacity(2048), Vec::with_capacity(64));
        while let Some(at) = writes.peek().map(page_of) {
            let mut rest = Unpack(self.cells[at].bytes());
            effort.spend(rest.0.len())?;
            let mut next_slot = at * CELLS_PER_PAGE;
            page.clear();
            page.reserve(rest.0.len() + rest.0.len() / 8);
            while let Some(writes) = writes.next_if(|it| page_of(it) == at) {
                let slot = slot_of(&writes[0]) as usize;
                copy_cells(&mut rest, slot - next_slot, &mut page);
                next_slot = slot + 1;
                let old = next_cell(&mut rest).unwrap_or_default();
                effort.spend(old.len() * (8 + self.vector.places().len() / 16))?;
                packed.clear();
                packed.reserve(old.len() + old.len() / 8);
                rewrite(self, old, writes, effort, &mut packed)?;
                page.chunk(&packed);
            }
            page.extend_from_slice(rest.0);
            self.cells[at] = Page::new(&page);
        }
        Ok(())
    }

    /// Packs what the `writes` to one slot make of its `old` cell.
    fn rewrite(
        &self,
        old: &[u8],
        writes: &[Write],
        effort: &mut Effort,
        to: &mut Vec<u8>,
    ) -> Result<(), Flaw> {
        let Write { slot, occasion: Occasion { dot, time, .. }, .. } = &writes[writes.len() - 1];
        let (place, time) = (dot.place, *time);
        let key = || self.keys.key(*slot).into();
        if !self.keys.is_shared(*slot)
            && let Some(reading) = cell::readings::last_of((old, &self.vector), writes)
        {
            cell::readings::pack(&reading, (place, time), &self.vector, to);
            return Ok(());
        }
        let (ops, mut tried) = (writes.iter().map(|it| &it.op), *effort);
        let apply = |entries| self.applied((old.len(), entries), writes, &mut tried).ok();
        if old.len() > LARGE_CELL_BYTES
            && cell::streaming::rewrite((old, &self.vector), ops, apply, (place, time), to)
                .is_some()
        {
            *effort = tried;
        } else {
            let entries = Cell::unpack(old, &self.vector).map(|it| it.entries).unwrap_or_default();
            let entries = self.applied((old.len(), entries), writes, effort)?;
            to.clear();
            Cell { place, time, entries }.pack(&self.vector, to);
        }
        if to.len() > CELL_BYTES_MAX { Err(Flaw::CellFull(key())) } else { Ok(()) }
    }

    /// What the `writes` to one slot make of the `entries` of a cell of so many `bytes`.
    fn applied<'a>(
        &self,
        (bytes, entries): (usize, Vec<Entry<'a>>),
        writes: &'a [Write],
        effort: &mut Effort,
    ) -> Result<Vec<Entry<'a>>, Flaw> {
        let slot = writes[0].slot;
        let (is_shared, key) = (self.keys.is_shared(slot), || self.keys.key(slot).into());
        let (mut draft, mut grown) = (Draft::new(entries), 0);
        for Write { op, occasion, .. } in writes {
            // Only these read the whole cell again, as the ops before them have left it.
            grown += op.entries();
            if matches!(op, Op::Prune(_) | Op::Delete(_)) {
                effort.spend(2 * bytes + 32 * grown)?;
            }
            let mut occasion = *occasion;
            occasion.dot.nonce *= u32::from(is_shared);
            draft.apply(op, occasion).map_err(|misfit| match misfit {
                Misfit::TypeClash => Flaw::TypeClash(key()),
                Misfit::Overflow => Flaw::Overflow(key()),
                Misfit::NotGiven => Flaw::Malformed,
            })?;
        }
        Ok(draft.entries())
    }

    pub(crate) fn within_bounds(self) -> Result<Contribution, Flaw> {
        self.vector.validate()?;
        let bytes: usize = self.pages().map(|page| page.bytes().len()).sum();
        if bytes <= CONTRIBUTION_BYTES_MAX { Ok(self) } else { Err(Flaw::Full) }
    }
}

/// A page is its cells, each after its length. Those past its end are empty, which is absent.
pub(super) fn packed_cells(page: Option<&Page>) -> impl Iterator<Item = &[u8]> {
    let mut rest = Unpack(page.map_or(&[], Page::bytes));
    iter::repeat_with(move || next_cell(&mut rest).unwrap_or_default())
}

fn next_cell<'a>(rest: &mut Unpack<'a>) -> Option<&'a [u8]> {
    // Walking past cells is most of a fold, and nearly all have a length of one byte.
    if let [len @ ..0x80, cells @ ..] = rest.0
        && let Some((cell, after)) = cells.split_at_checked((*len).into())
    {
        rest.0 = after;
        return Some(cell);
    }
    rest.chunk().inspect_err(|_| rest.0 = &[]).ok()
}

fn copy_cells(rest: &mut Unpack, count: usize, to: &mut Vec<u8>) {
    let (from, mut bytes, mut found) = (rest.0, 0, 0);
    while found < count && next_cell(rest).is_some() {
        (bytes, found) = (from.len() - rest.0.len(), found + 1);
    }
    to.extend_from_slice(&from[..bytes]);
    to.extend(iter::repeat_n(0, count - found));
}
