//! The cells that changed since an earlier snapshot, under the signature of the later one.
//!
//! A run costs as much as was written, and pages cost all the cells near one that was. A patch
//! costs only the keys that changed, each once, for less than the price of an update. Every cell
//! says where it was last written, so any holder can make a patch from any earlier place, with no
//! record of what lay between. Like a run it carries no hash: the signature holds only if the
//! receiver arrives at the author's very pages. What a patch gives up is the history of those keys.
//!
//! ```text
//! changes = first new slot, count, (keys back, spelling)..., writes, cells
//! writes  = count, and for each of stream, sequence and time: the first, a column of the steps
//! cells   = count, columns of: slots passed over, write, form, number; the other bodies as they
//! are form    = a number's tag, or the complement of another body's length
//! ```

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, IncarnationId, MemberId, Signature, Timestamp};

use super::Flaw;
use super::column;
use super::contribution::{CELLS_PER_PAGE, Contribution, packed_cells};
use super::dictionary::{Definition, KEYS_MAX, Owner, Slot, Spelling};
use super::effort::Effort;
use super::pack::{Pack, Unpack};
use super::page::Page;
use super::snapshot::Snapshot;
use super::vector::{Place, VersionVector};

/// Making a patch reads every cell, so a larger contribution is left to its pages.
pub(crate) const PATCHABLE_BYTES_MAX: usize = 512 << 10;
/// Each is compared with dozens of others.
const NEW_KEYS_MAX: usize = 4096;
/// What a patch takes on the wire beside its changes and places, at most, and what a place does.
const FRAME_BYTES: usize = 136;
const PLACE_BYTES: usize = 14;
const CELL_EFFORT: usize = 48;
const WRITE_PARTS: usize = 3;

/// Where a patch is to begin: a snapshot, and how many keys that has.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footing {
    pub place: Place,
    pub keys: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patch {
    pub author: MemberId,
    /// Without one, it has every cell.
    pub base: Option<Place>,
    /// The version vector that it leads to, from the base's stream on. The last is the snapshot's
    /// own.
    pub places: Vec<Place>,
    pub chain: Hash,
    pub time: Timestamp,
    pub rewound_ms: u64,
    #[serde(with = "serde_bytes")]
    pub changes: Vec<u8>,
    pub signature: Signature,
}

/// How every cell begins: its stream's position in the version vector, its sequence and its time.
type Write = [u64; WRITE_PARTS];

impl Snapshot {
    pub fn footing(&self) -> Footing {
        Footing { place: self.seal.place, keys: self.contribution.keys.len() as u32 }
    }
}

impl Patch {
    /// `None` if the snapshot is too large, or did not plainly grow from `footing`.
    pub fn to(snapshot: &Snapshot, footing: Option<Footing>) -> Option<Patch> {
        let Contribution { vector, chain, time, rewound_ms, keys, cells } = &snapshot.contribution;
        let (stream, sequence, first_new) = match footing {
            Some(Footing { place, keys }) => {
                let stream = vector.position(place.start).filter(|_| vector.covers(place))?;
                (stream, place.sequence, keys as usize)
            }
            None => (0, 0, 0),
        };
        if snapshot.contribution.cell_bytes() > PATCHABLE_BYTES_MAX
            || keys.len().saturating_sub(first_new) > NEW_KEYS_MAX
            || vector.places().last() != Some(&snapshot.seal.place)
        {
            return None;
        }
        let mut changes = Vec::new();
        changes.uint(first_new as u64);
        changes.uint(keys.len().checked_sub(first_new)? as u64);
        for slot in first_new..keys.len() {
            let definition = Definition::new(keys.before(slot), keys.key(slot as Slot));
            changes.uint(definition.back);
            definition.spelling.pack(&mut changes);
        }
        let all = cells.iter().flat_map(|page| packed_cells(Some(page)).take(CELLS_PER_PAGE));
        let changed = all.take(keys.len()).zip(0..).filter_map(|(cell, slot)| {
            let mut body = Unpack(cell);
            let write = [body.uint().ok()?, body.uint().ok()?, body.uint().ok()?];
            ((write[0], write[1]) > (stream as u64, sequence)).then_some((write, slot, body.0))
        });
        pack_cells(changed.collect(), &mut changes);
        Some(Patch {
            author: snapshot.author,
            base: footing.map(|footing| footing.place),
            places: vector.places()[stream..].to_vec(),
            chain: *chain,
            time: *time,
            rewound_ms: *rewound_ms,
            changes,
            signature: snapshot.seal.signature,
        })
    }

    pub fn end(&self) -> Place {
        self.places.last().copied().unwrap_or(Place { start: IncarnationId(0), sequence: 0 })
    }

    pub fn bytes(&self) -> usize {
        FRAME_BYTES + PLACE_BYTES * self.places.len() + self.changes.len()
    }

    /// Its cells replace whatever was there, so it also fits any snapshot on the way to its end.
    pub fn follows(&self, place: Place) -> bool {
        let is_reached = |it: &Place| it.start == place.start && it.sequence >= place.sequence;
        let is_past_base =
            self.base.is_none_or(|it| it.start != place.start || it.sequence <= place.sequence);
        is_past_base && place != self.end() && self.places.iter().any(is_reached)
    }

    /// The snapshot that this patch claims to lead to. Its signature is yet to be checked.
    pub fn apply(
        &self,
        owner: Owner,
        base: &Contribution,
        effort: &mut Effort,
    ) -> Result<Snapshot, Flaw> {
        let known = base.vector.places();
        effort.spend(24 * self.changes.len() + 64 * (base.cells.len() + known.len()))?;
        let first = self.places.first().ok_or(Flaw::Malformed)?;
        let earlier = &known[..base.vector.position(first.start).unwrap_or(known.len())];
        let vector = VersionVector::of([earlier, &self.places].concat())?;
        let Patch { chain, time, rewound_ms, .. } = *self;
        let mut next = Contribution { vector, chain, time, rewound_ms, ..base.clone() };

        let mut from = Unpack(&self.changes);
        let first_new: usize = from.narrow()?;
        let held = base.keys.len().checked_sub(first_new).ok_or(Flaw::Malformed)?;
        let mut new_keys = Vec::<String>::new();
        let definitions = from.list(|from| {
            Ok(Definition { back: from.uint()?, spelling: Spelling::unpack(from)? })
        })?;
        for definition in definitions.iter().skip(held) {
            new_keys.push(definition.key(&base.keys, &new_keys)?);
        }
        effort.spend(if new_keys.is_empty() { 0 } else { base.keys.bytes() / 4 })?;
        next.define(owner, &new_keys)?;
        let cells = unpack_cells(from, effort)?;
        replace_cells(&mut next, cells, effort)?;
        Ok(Snapshot::unchecked(
            self.author,
            self.end().start,
            next.within_bounds()?,
            self.signature,
        ))
    }
}

/// About the most effort that an honest patch from `base` to `next` takes.
pub(crate) fn worth(base: &Contribution, next: &Contribution) -> usize {
    let changed = |old: &[Page], new: &[Page]| -> usize {
        let is_new = |&(at, page): &(usize, &Page)| old.get(at).map(Page::id) != Some(page.id());
        new.iter().enumerate().filter(is_new).map(|(_, page)| page.bytes().len()).sum()
    };
    let keys = changed(base.keys.pages(), next.keys.pages());
    CELL_EFFORT * (keys + changed(&base.cells, &next.cells))
        + 64 * (base.cells.len() + base.vector.places().len())
        + if keys > 0 { base.keys.bytes() / 4 } else { 0 }
}

/// `cells` are in the order of their slots. Those that one batch left share its write.
fn pack_cells(cells: Vec<(Write, i64, &[u8])>, to: &mut Vec<u8>) {
    let mut writes: Vec<Write> = cells.iter().map(|&(write, ..)| write).collect();
    writes.sort_unstable();
    writes.dedup();
    to.uint(writes.len() as u64);
    for part in 0..WRITE_PARTS {
        let Some(first) = writes.first() else { break };
        let step = |pair: &[Write]| pair[1][part].wrapping_sub(pair[0][part]) as i64;
        to.uint(first[part]);
        column::pack(&Vec::from_iter(writes.windows(2).map(step)), to);
    }
    let [mut passed, mut written, mut forms, mut numbers] = [const { Vec::new() }; 4];
    let (mut verbatim, mut next_slot) = (Vec::new(), 0);
    for &(write, slot, body) in &cells {
        passed.push(slot - std::mem::replace(&mut next_slot, slot + 1));
        written.push(writes.partition_point(|&it| it < write) as i64);
        if let Some((tag, number)) = as_number(body) {
            forms.push(tag.into());
            numbers.push(number);
        } else {
            forms.push(!(body.len() as i64));
            verbatim.extend_from_slice(body);
        }
    }
    to.uint(cells.len() as u64);
    [passed, written, forms, numbers].iter().for_each(|it| column::pack(it, to));
    to.extend(verbatim);
}

/// A cell's body, if it is a tag and one number in its shortest form, as a reading is.
fn as_number(body: &[u8]) -> Option<(u8, i64)> {
    let mut from = Unpack(body);
    let (tag, number) = (from.byte().ok()?, from.int().ok()?);
    let is_shortest = body.len() == 2 || body.last() != Some(&0) && body.len() < 10;
    (from.is_empty() && is_shortest).then_some((tag, number))
}

/// How each write lies at the head of a cell.
fn unpack_writes(from: &mut Unpack, effort: &mut Effort) -> Result<Vec<Vec<u8>>, Flaw> {
    let count = unpack_count(from, effort)?;
    let mut writes = vec![Vec::new(); count];
    for _ in 0..WRITE_PARTS {
        let Some(later) = count.checked_sub(1) else { break };
        let mut part = from.uint()?;
        for (write, step) in
            writes.iter_mut().zip([0].into_iter().chain(column::unpack(later, from)?))
        {
            part = part.wrapping_add_signed(step);
            write.uint(part);
        }
    }
    Ok(writes)
}

/// Of writes or of cells. Either may take under a byte, so the work is paid for by the count.
fn unpack_count(from: &mut Unpack, effort: &mut Effort) -> Result<usize, Flaw> {
    let count: usize = from.narrow()?;
    if count > KEYS_MAX.min(from.0.len() * 8) {
        return Err(Flaw::Malformed);
    }
    effort.spend(CELL_EFFORT * count)?;
    Ok(count)
}

/// Each cell as it lies in a page, end to end in the order of their slots.
#[derive(Default)]
pub(super) struct Cells {
    pub bytes: Vec<u8>,
    pub slots: Vec<(usize, Range<usize>)>,
}

fn unpack_cells(mut from: Unpack, effort: &mut Effort) -> Result<Cells, Flaw> {
    let writes = unpack_writes(&mut from, effort)?;
    let count = unpack_count(&mut from, effort)?;
    let mut next_column = || column::unpack(count, &mut from);
    let (passed, written, forms) = (next_column()?, next_column()?, next_column()?);
    let numbers = forms.iter().filter(|&&form| form >= 0).count();
    let mut numbers = column::unpack(numbers, &mut from)?.into_iter();
    let (mut next_slot, mut bytes) = (0usize, Vec::with_capacity(16 * count));
    let cell = |((passed, written), form): ((i64, i64), i64)| {
        let slot = next_slot.checked_add(passed.try_into().ok()?)?;
        next_slot = slot.checked_add(1)?;
        let start = bytes.len();
        bytes.extend_from_slice(writes.get(usize::try_from(written).ok()?)?);
        if let Ok(len) = usize::try_from(!form) {
            bytes.extend_from_slice(from.0.split_off(..len)?);
        } else {
            bytes.push(form.try_into().ok()?);
            bytes.int(numbers.next()?);
        }
        Some((slot, start..bytes.len()))
    };
    let slots: Option<_> = passed.into_iter().zip(written).zip(forms).map(cell).collect();
    Ok(Cells { slots: slots.filter(|_| from.is_empty()).ok_or(Flaw::Malformed)?, bytes })
}

pub(super) fn replace_cells(
    next: &mut Contribution,
    Cells { bytes, slots }: Cells,
    effort: &mut Effort,
) -> Result<(), Flaw> {
    if slots.last().is_some_and(|(slot, _)| *slot >= next.keys.len()) {
        return Err(Flaw::Malformed);
    }
    let mut page = Vec::with_capacity(2048);
    for changed in slots.chunk_by(|a, b| a.0 / CELLS_PER_PAGE == b.0 / CELLS_PER_PAGE) {
        let at = changed[0].0 / CELLS_PER_PAGE;
        let old = &next.cells[at];
        effort.spend(old.bytes().len())?;
        let mut cells: Vec<_> = packed_cells(Some(old)).take(CELLS_PER_PAGE).collect();
        changed.iter().for_each(|(slot, at)| cells[slot % CELLS_PER_PAGE] = &bytes[at.clone()]);
        // A fold leaves out the absent cells at a page's end.
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        page.clear();
        cells.iter().for_each(|cell| page.chunk(cell));
        next.cells[at] = Page::new(&page);
    }
    Ok(())
}
