//! Reading what was signed in disk format 8. This is frozen: the hashes that authors signed fix every byte.
//!
//! Authors that are gone can't sign again, so nothing of that format is rewritten. Its snapshots are valid as they
//! are, and travel as pages. Only two things differ. Its runs have other ops, so a log that has them is replayed by
//! [`fold`]. And its cells have other forms, which [`entries`] reads with the same dots, so that old tombstones hold.
//! A first start therefore converts nothing, and may be killed anywhere.

mod batch;
mod cell;
mod meaning;
mod wholes;

use std::collections::BTreeMap;

use tidewatch_fleet::{Hash, hash_chain};

use self::batch::{Batch, Op, Step};
use self::cell::{CELL_BYTES_MAX, Cell};
pub use self::meaning::{actions, entries, eras, request};
pub use self::wholes::{WHOLE, last_writes, wholes};
use crate::state::Flaw;
use crate::state::contribution::{CELLS_PER_PAGE, Contribution};
use crate::state::dictionary::{Owner, SHARED};
use crate::state::effort::Effort;
use crate::state::pack::{Pack, Unpack};
use crate::state::page::Page;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::tag::Dot;
use crate::state::vector::Place;

/// For each byte of a cell that is read and written again.
const CELL_EFFORT: usize = 16;

/// As [`Run::fold`].
pub fn fold(
    run: &Run,
    owner: Owner,
    base: &Contribution,
    effort: &mut Effort,
) -> Result<Snapshot, Flaw> {
    effort.spend(32 * run.batches.len() + 64 * (base.cells.len() + base.vector.places().len()))?;
    let (mut next, mut new_keys) = (base.clone(), Vec::new());
    let mut writes = BTreeMap::<usize, Vec<_>>::new();
    for batch in batches(run, base) {
        let (place, Batch { time, nonce, steps, bytes }) = batch?;
        next.rewound_ms = next.rewound_ms.saturating_add(next.time.0.saturating_sub(time.0));
        (next.time, next.chain) = (time, hash_chain::link(next.chain, Hash::of_bytes(bytes)));
        next.vector.advance(place);
        for (step, position) in steps.into_iter().zip(0..) {
            match step {
                Step::Define(it) => new_keys.push(it.key(&base.keys, &new_keys)?),
                Step::Apply(slot, op) if (slot as usize) < base.keys.len() + new_keys.len() => {
                    let write = (op, Dot { place, nonce }, position, time);
                    writes.entry(slot as usize).or_default().push(write);
                }
                Step::Apply(..) => return Err(Flaw::Malformed),
            }
        }
    }
    effort.spend(if new_keys.is_empty() { 0 } else { base.keys.bytes() / 4 })?;
    next.define(owner, &new_keys)?;
    let mut writes = writes.into_iter().peekable();
    while let Some(at) = writes.peek().map(|it| it.0 / CELLS_PER_PAGE) {
        let (old, mut page, mut packed) = (next.cells[at].clone(), Vec::new(), Vec::new());
        effort.spend(old.bytes().len())?;
        let (mut rest, mut copied) = (Unpack(old.bytes()), at * CELLS_PER_PAGE);
        while let Some((slot, writes)) = writes.next_if(|it| it.0 / CELLS_PER_PAGE == at) {
            (copied..slot).for_each(|_| page.chunk(rest.chunk().unwrap_or_default()));
            copied = slot + 1;
            let old = rest.chunk().unwrap_or_default();
            effort.spend(old.len() * CELL_EFFORT)?;
            let (mut cell, mut grown) = (Cell::unpack(old, &next.vector).ok(), 0);
            let is_shared = next.keys.key(slot as u32).starts_with(SHARED);
            for (op, dot, position, time) in writes {
                match &op {
                    Op::Prune(_) => effort.spend(2 * old.len() + 32 * grown)?,
                    Op::Bury(tags) => grown += tags.len(),
                    _ => grown += 1,
                }
                let dot = if is_shared { dot } else { Dot { nonce: 0, ..dot } };
                cell = Some(Cell::after(cell, op, (dot, position), time).ok_or(Flaw::Malformed)?);
            }
            packed.clear();
            cell.inspect(|cell| cell.pack(&next.vector, &mut packed));
            page.chunk(Some(&packed).filter(|it| it.len() <= CELL_BYTES_MAX).ok_or(Flaw::Full)?);
        }
        page.extend(rest.0);
        next.cells[at] = Page::new(&page);
    }
    let snapshot = Snapshot::unchecked(run.author, run.start, next.within_bounds()?, run.signature);
    if snapshot.seal.place == run.end() { Ok(snapshot) } else { Err(Flaw::Malformed) }
}

/// Whether `run` has at most so many steps, found without making room for more.
pub fn is_short(run: &Run, steps_max: u64) -> bool {
    let (mut rest, mut steps) = (Unpack(&run.batches), 0u64);
    while let Ok(count) = crate::state::batch::Batch::steps_ahead(rest) {
        steps = steps.saturating_add(count);
        if steps > steps_max || Batch::unpack(&mut rest, Default::default()).is_err() {
            return false;
        }
    }
    true
}

/// Those of a run that `base` does not have. They end with the first that is malformed.
fn batches<'a>(
    run: &'a Run,
    base: &Contribution,
) -> impl Iterator<Item = Result<(Place, Batch<'a>), Flaw>> + use<'a> {
    let (mut rest, mut time, reached) =
        (Unpack(&run.batches), base.time, base.vector.reached(run.start));
    let mut place = Place { start: run.start, sequence: run.after };
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            let batch = Batch::unpack(&mut rest, time).ok().filter(|_| run.after <= reached);
            let Some(batch) = batch else {
                rest.0 = &[];
                return Some(Err(Flaw::Malformed));
            };
            place.sequence += 1;
            if place.sequence > reached {
                time = batch.time;
                return Some(Ok((place, batch)));
            }
        }
        None
    })
}
