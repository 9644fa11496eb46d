//! The entries by which one urgent snapshot differs from the one before.
//!
//! A patch fits any base since its footing, and so has each changed cell whole. But an urgent cell is a set, or a
//! register among its tombstones, and most of it stays. Edits fit one base exactly, and leave out all that it has.
//!
//! ```text
//! edits = for each cell: slots passed over * 4 + how, and then by that: a cell | a new key | an edit
//! edit  = batches back, time, a bit for each entry that stays, count * 2 + whether it buries, entry..., [burials]
//! burials = count, and for each: batches back, time, how many of the tombstones
//! ```

use super::Flaw;
use super::cell::Cell;
use super::contribution::{CELLS_PER_PAGE, Contribution, packed_cells};
use super::dictionary::{Definition, Owner, Spelling};
use super::effort::Effort;
use super::entry::{Body, Entry, Takes};
use super::pack::{Pack, Unpack};
use super::patch::{Cells, PATCHABLE_BYTES_MAX, replace_cells};
use super::tag::{Dot, Tag};
use super::vector::{Place, VersionVector};

const EDIT: u64 = 0;
const WHOLE: u64 = 1;
const NEW_KEY: u64 = 2;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Edits {
    pub packed: Vec<u8>,
    /// Kept apart, since many authors name the same writes and a link need not spell those again.
    pub tombstones: Vec<(Tag, Takes)>,
}

impl Edits {
    /// `new` has reached `end`, and otherwise has the streams of `old`. `None` if it has lost keys, or is too large.
    pub fn between(old: &Contribution, new: &Contribution, end: Place) -> Option<Edits> {
        (new.keys.extends(&old.keys) && new.cell_bytes() <= PATCHABLE_BYTES_MAX).then_some(())?;
        let (mut edits, mut next_slot) = (Edits::default(), 0);
        for slot in old.keys.len()..new.keys.len() {
            let definition = Definition::new(new.keys.before(slot), new.keys.key(slot as u32));
            edits.packed.uint(definition.back << 2 | NEW_KEY);
            definition.spelling.pack(&mut edits.packed);
        }
        let before = old.packed_cells().map(|it| it.1).chain(std::iter::repeat(&[][..]));
        for (slot, ((_, after), before)) in (0..).zip(new.packed_cells().zip(before)) {
            if before == after {
                continue;
            }
            let passed = slot - std::mem::replace(&mut next_slot, slot + 1);
            if let Some(edit) = edit(before, after, &new.vector, end) {
                edits.packed.uint(passed << 2 | EDIT);
                edits.packed.extend(edit.packed);
                edits.tombstones.extend(edit.tombstones);
            } else {
                edits.packed.uint(passed << 2 | WHOLE);
                edits.packed.chunk(after);
            }
        }
        Some(edits)
    }

    pub fn apply(
        &self,
        owner: Owner,
        (base, end): (&Contribution, Place),
        effort: &mut Effort,
    ) -> Result<Contribution, Flaw> {
        effort.spend(24 * self.packed.len() + 200 * self.tombstones.len())?;
        effort.spend(64 * (base.cells.len() + base.vector.places().len()))?;
        let (mut next, mut cells) = (base.clone(), Cells::default());
        next.vector.advance(end);
        let (mut from, mut tombstones) = (Unpack(&self.packed), &self.tombstones[..]);
        let (mut new_keys, mut next_slot) = (Vec::new(), 0usize);
        while !from.is_empty() {
            let head = from.uint()?;
            if head & 3 == NEW_KEY {
                let spelling = Spelling::unpack(&mut from)?;
                new_keys.push(Definition { back: head >> 2, spelling }.key(&base.keys, &new_keys)?);
                continue;
            }
            let slot = next_slot.saturating_add((head >> 2).try_into().unwrap_or(usize::MAX));
            let at = cells.bytes.len();
            match head & 3 {
                WHOLE => cells.bytes.extend_from_slice(from.chunk()?),
                EDIT => {
                    let mut page = packed_cells(base.cells.get(slot / CELLS_PER_PAGE));
                    let before = page.nth(slot % CELLS_PER_PAGE).unwrap_or_default();
                    effort.spend(4 * before.len())?;
                    let cell = redo(before, (&mut from, &mut tombstones), &next.vector, end)?;
                    cell.pack(&next.vector, &mut cells.bytes);
                }
                _ => return Err(Flaw::Malformed),
            }
            cells.slots.push((slot, at..cells.bytes.len()));
            next_slot = slot.saturating_add(1);
        }
        effort.spend(if new_keys.is_empty() { 0 } else { base.keys.bytes() / 4 })?;
        next.define(owner, &new_keys)?;
        replace_cells(&mut next, cells, effort)?;
        if next.cell_bytes() > PATCHABLE_BYTES_MAX { Err(Flaw::Full) } else { next.within_bounds() }
    }
}

/// `None` unless it gives the very bytes of `after`, which may be of an old format or a liar's.
fn edit(before: &[u8], after: &[u8], vector: &VersionVector, end: Place) -> Option<Edits> {
    let (old, new) = (Cell::unpack(before, vector).ok(), Cell::unpack(after, vector).ok()?);
    let (time, old) = old.map(|it| (it.time, it.entries)).unwrap_or_default();
    let has = |all: &[Entry], entry: &Entry| {
        all.binary_search_by(|it| it.name().cmp(&entry.name())).is_ok_and(|at| all[at] == *entry)
    };
    let back = |place: Place| end.sequence.wrapping_sub(place.sequence);
    let (mut to, mut tombstones) = (Vec::with_capacity(32), Vec::new());
    to.uint(back(new.place));
    to.time(new.time, time);
    for eight in old.chunks(8) {
        to.push(eight.iter().rev().fold(0, |bits, it| bits << 1 | u8::from(has(&new.entries, it))));
    }
    let (mut spelled, mut burials) = (Vec::new(), Vec::new());
    for entry in new.entries.iter().filter(|it| !has(&old, it)) {
        match entry.body {
            Body::Tombstone(tag, takes) => {
                burials.push((back(entry.place()), entry.time, tag, takes))
            }
            _ => spelled.push(entry),
        }
    }
    to.uint((spelled.len() as u64) << 1 | u64::from(!burials.is_empty()));
    spelled.iter().for_each(|it| it.pack((new.place, new.time), vector, &mut to));
    if !burials.is_empty() {
        burials.sort_unstable();
        to.list(Vec::from_iter(burials.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1))), |alike, to| {
            to.uint(alike[0].0);
            to.time(alike[0].1, new.time);
            to.uint(alike.len() as u64);
        });
        tombstones.extend(burials.iter().map(|it| (it.2, it.3)));
    }
    let mut redone = Vec::with_capacity(after.len());
    let cell = redo(before, (&mut Unpack(&to), &mut &tombstones[..]), vector, end).ok()?;
    cell.pack(vector, &mut redone);
    (redone == after).then_some(Edits { packed: to, tombstones })
}

fn redo<'a>(
    before: &'a [u8],
    (from, tombstones): (&mut Unpack<'a>, &mut &[(Tag, Takes)]),
    vector: &VersionVector,
    end: Place,
) -> Result<Cell<'a>, Flaw> {
    let old = Cell::unpack(before, vector).map(|it| (it.time, it.entries));
    let (time, mut entries) = old.unwrap_or_default();
    let place = |from: &mut Unpack| {
        let sequence = end.sequence.checked_sub(from.uint()?).ok_or(Flaw::Malformed)?;
        Ok::<_, Flaw>(Place { sequence, ..end })
    };
    let last = (place(from)?, from.time(time)?);
    let (stays, mut at) = (from.0.split_off(..entries.len().div_ceil(8)), 0..);
    let stays = stays.ok_or(Flaw::Malformed)?;
    entries.retain(|_| at.next().is_some_and(|at| stays[at / 8] >> (at % 8) & 1 == 1));
    let count = from.uint()?;
    entries.extend(from.items(count >> 1, |from| Entry::unpack(last, vector, from))?);
    for _ in 0..if count & 1 == 1 { from.uint()? } else { 0 } {
        let (dot, time) = (Dot { place: place(from)?, nonce: 0 }, from.time(last.1)?);
        let named = tombstones.split_off(..from.narrow::<usize>()?).ok_or(Flaw::Malformed)?;
        entries.extend(named.iter().map(|it| Entry {
            dot,
            time,
            body: Body::Tombstone(it.0, it.1),
        }));
    }
    entries.sort_by_key(Entry::name);
    Ok(Cell { place: last.0, time: last.1, entries })
}
