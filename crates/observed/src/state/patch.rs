//! The cells that changed since an earlier edition, under the signature of the later one.
//!
//! A run costs as much as was written, and pages cost all the cells near one that was. A patch
//! costs only the keys that changed, each once, at about the price of an update. Every cell says
//! where it was last written, so any holder can make a patch from any earlier place, with no record
//! of what lay between. Like a run it carries no hash: the signature holds only if the receiver
//! arrives at the author's very pages. What a patch gives up is the history of those keys.
//!
//! ```text
//! changes = first new slot, count, (keys back, spelling)..., group...
//! group   = stream, sequence and time, each less that of the group before, count, cell...
//! cell    = (slots passed over) * 16 + tag, payload
//! ```

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, Signature, StartId, Timestamp};

use super::Flaw;
use super::contribution::{CELLS_PER_PAGE, Contribution, packed_cells};
use super::dictionary::{Definition, Owner, Slot, Spelling};
use super::edition::Edition;
use super::effort::Effort;
use super::lineage::{Lineage, Place};
use super::pack::{Pack, Unpack};
use super::page::Page;
use super::value::Value;

/// Making a patch reads every cell, so a larger contribution is left to its pages.
pub(crate) const PATCHABLE_BYTES_MAX: usize = 512 << 10;
/// Each is compared with dozens of others, on the thread that votes.
const NEW_KEYS_MAX: usize = 2048;
/// What a patch takes on the wire beside its changes and places, at most, and what a place does.
const FRAME_BYTES: usize = 136;
const PLACE_BYTES: usize = 14;
/// The tag of a cell that is anything more than a value. It travels as the bytes that it is.
const VERBATIM: u8 = 15;

/// Where a patch is to begin: an edition, and how many keys that has.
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
    /// The lineage that it leads to, from the base's stream on. The last is the edition's own.
    pub places: Vec<Place>,
    pub chain: Hash,
    pub time: Timestamp,
    pub changes: Vec<u8>,
    pub signature: Signature,
}

/// How every cell begins: its stream's position in the lineage, its sequence and its time.
type Write = [u64; 3];

impl Edition {
    pub fn footing(&self) -> Footing {
        Footing { place: self.seal.place, keys: self.contribution.keys.len() as u32 }
    }
}

impl Patch {
    /// `None` if the edition is too large, or did not plainly grow from `footing`.
    pub fn to(edition: &Edition, footing: Option<Footing>) -> Option<Patch> {
        let Contribution { lineage, chain, time, keys, cells } = &edition.contribution;
        let (stream, sequence, first_new) = match footing {
            Some(Footing { place, keys }) => {
                let stream = lineage.position(place.start).filter(|_| lineage.covers(place))?;
                (stream, place.sequence, keys as usize)
            }
            None => (0, 0, 0),
        };
        if edition.contribution.cell_bytes() > PATCHABLE_BYTES_MAX
            || keys.len().saturating_sub(first_new) > NEW_KEYS_MAX
            || lineage.places().last() != Some(&edition.seal.place)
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
            author: edition.author,
            base: footing.map(|footing| footing.place),
            places: lineage.places()[stream..].to_vec(),
            chain: *chain,
            time: *time,
            changes,
            signature: edition.seal.signature,
        })
    }

    pub fn end(&self) -> Place {
        self.places.last().copied().unwrap_or(Place { start: StartId(0), sequence: 0 })
    }

    pub fn bytes(&self) -> usize {
        FRAME_BYTES + PLACE_BYTES * self.places.len() + self.changes.len()
    }

    /// Its cells replace whatever was there, so it also fits any edition on the way to its end.
    pub fn follows(&self, place: Place) -> bool {
        let is_reached = |it: &Place| it.start == place.start && it.sequence >= place.sequence;
        let is_past_base =
            self.base.is_none_or(|it| it.start != place.start || it.sequence <= place.sequence);
        is_past_base && place != self.end() && self.places.iter().any(is_reached)
    }

    /// The edition that this patch claims to lead to. Its signature is yet to be checked.
    pub fn apply(
        &self,
        owner: Owner,
        base: &Contribution,
        effort: &mut Effort,
    ) -> Result<Edition, Flaw> {
        let known = base.lineage.places();
        effort.spend(32 * self.changes.len() + 64 * (base.cells.len() + known.len()))?;
        let first = self.places.first().ok_or(Flaw::Malformed)?;
        let earlier = &known[..base.lineage.position(first.start).unwrap_or(known.len())];
        let lineage = Lineage::of([earlier, &self.places].concat())?;
        let mut next = Contribution { lineage, chain: self.chain, time: self.time, ..base.clone() };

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
        replace_cells(&mut next, unpack_cells(from)?, effort)?;
        Ok(Edition::unchecked(self.author, self.end().start, next.within_bounds()?, self.signature))
    }
}

/// The cells that one batch left share its write, so they go together.
fn pack_cells(mut cells: Vec<(Write, u64, &[u8])>, to: &mut Vec<u8>) {
    cells.sort_unstable_by_key(|&(write, slot, _)| (write, slot));
    let mut previous = Write::default();
    for group in cells.chunk_by(|a, b| a.0 == b.0) {
        let write = group[0].0;
        write.iter().zip(previous).for_each(|(it, before)| to.int(it.wrapping_sub(before) as i64));
        previous = write;
        to.uint(group.len() as u64);
        let mut next_slot = 0;
        for &(_, slot, body) in group {
            let passed = (slot - std::mem::replace(&mut next_slot, slot + 1)) << 4;
            let mut rest = Unpack(body);
            if rest.byte().and_then(|tag| Value::unpack(tag, &mut rest)).is_ok() && rest.is_empty()
            {
                to.uint(passed | u64::from(body[0]));
                to.extend(&body[1..]);
            } else {
                to.uint(passed | u64::from(VERBATIM));
                to.chunk(body);
            }
        }
    }
}

/// Each cell as it lies in a page, in the order of their slots.
fn unpack_cells(mut from: Unpack) -> Result<Vec<(usize, Vec<u8>)>, Flaw> {
    let (mut cells, mut write) = (Vec::new(), Write::default());
    while !from.is_empty() {
        let mut header = Vec::new();
        for part in &mut write {
            *part = part.wrapping_add_signed(from.int()?);
            header.uint(*part);
        }
        let mut next_slot = 0usize;
        cells.extend(from.list(|from| {
            let head: u32 = from.narrow()?;
            let (slot, tag) = (next_slot.saturating_add(head as usize >> 4), head as u8 & 15);
            next_slot = slot.saturating_add(1);
            if tag == VERBATIM {
                return Ok((slot, [&header, from.chunk()?].concat()));
            }
            let payload = from.0;
            Value::unpack(tag, from)?;
            Ok((slot, [&header, &[tag][..], &payload[..payload.len() - from.0.len()]].concat()))
        })?);
    }
    cells.sort_by_key(|(slot, _)| *slot);
    Ok(cells)
}

fn replace_cells(
    next: &mut Contribution,
    cells: Vec<(usize, Vec<u8>)>,
    effort: &mut Effort,
) -> Result<(), Flaw> {
    if cells.last().is_some_and(|(slot, _)| *slot >= next.keys.len()) {
        return Err(Flaw::Malformed);
    }
    for changed in cells.chunk_by(|a, b| a.0 / CELLS_PER_PAGE == b.0 / CELLS_PER_PAGE) {
        let at = changed[0].0 / CELLS_PER_PAGE;
        let old = &next.cells[at];
        effort.spend(old.bytes().len())?;
        let mut cells: Vec<_> = packed_cells(Some(old)).take(CELLS_PER_PAGE).collect();
        changed.iter().for_each(|(slot, cell)| cells[slot % CELLS_PER_PAGE] = cell);
        // A fold leaves out the absent cells at a page's end.
        while cells.pop_if(|cell| cell.is_empty()).is_some() {}
        let mut page = Vec::with_capacity(2048);
        cells.iter().for_each(|cell| page.chunk(cell));
        next.cells[at] = Page::new(&page);
    }
    Ok(())
}
