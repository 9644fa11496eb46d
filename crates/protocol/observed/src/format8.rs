//! Reading what was signed in disk format 8. The hashes that authors signed fix every byte, and `tests/disks-8` holds it to them.
//!
//! Authors that are gone can't sign again, so nothing of that format is rewritten. Its snapshots are valid as they
//! are, and travel as pages. Only two things differ. Its runs have other ops, so a log that has them is replayed by
//! [`fold`]. And its cells have other forms, which [`entries`] reads with the same dots, so that old tombstones hold.
//! A first start therefore converts nothing, and may be killed anywhere.

mod batch;
mod cell;
mod meaning;
mod notes;
mod wholes;

use tidewatch_fleet::{Hash, Timestamp, hash_chain};

use self::batch::Op;
use self::cell::Cell;
pub use self::meaning::{actions, entries, eras, request};
pub use self::notes::{Added, Note, Notes};
pub use self::wholes::{WHOLE, last_writes, wholes};
use crate::state::Flaw;
use crate::state::batch::{Batch, Step};
use crate::state::cell::{CELL_BYTES_MAX, Occasion};
use crate::state::contribution::{Contribution, Write};
use crate::state::dictionary::{Owner, SHARED};
use crate::state::effort::Effort;
use crate::state::pack::Unpack;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::tag::Dot;
use crate::state::vector::Place;

/// For each byte of a cell that is read and written again, beyond what today's cells take.
const CELL_EFFORT: usize = 8;

/// As [`Run::fold`].
pub fn fold(
    run: &Run,
    owner: Owner,
    base: &Contribution,
    effort: &mut Effort,
) -> Result<Snapshot, Flaw> {
    effort.spend(32 * run.batches.len() + 64 * (base.cells.len() + base.vector.places().len()))?;
    let (mut next, mut new_keys) = (base.clone(), Vec::new());
    let mut writes = Vec::new();
    for batch in batches(run, base) {
        let (place, time, (Batch { nonce, steps, .. }, bytes)) = batch?;
        next.rewound_ms = next.rewound_ms.saturating_add(next.time.0.saturating_sub(time.0));
        (next.time, next.chain) = (time, hash_chain::link(next.chain, Hash::of_bytes(bytes)));
        next.vector.advance(place);
        for (step, position) in steps.into_iter().zip(0..) {
            match step {
                Step::Define(it) => new_keys.push(it.key(&base.keys, &new_keys)?),
                Step::Apply(slot, op) if (slot as usize) < base.keys.len() + new_keys.len() => {
                    let occasion = Occasion { dot: Dot { place, nonce }, time, session: None };
                    writes.push(Write { slot, op: (op, position), occasion });
                }
                Step::Apply(..) | Step::Tie(_) => return Err(Flaw::Malformed),
            }
        }
    }
    effort.spend(if new_keys.is_empty() { 0 } else { base.keys.bytes() / 4 })?;
    next.define(owner, &new_keys)?;
    writes.sort_by_key(|it| it.slot);
    next.apply((&writes, |it| it.slot), effort, rewrite)?;
    let snapshot = Snapshot::unchecked(run.author, run.start, next.within_bounds()?, run.signature);
    if snapshot.seal.place == run.end() { Ok(snapshot) } else { Err(Flaw::Malformed) }
}

/// Packs what the `writes` to one slot, each with its position in its batch, make of the `old` cell.
fn rewrite(
    next: &Contribution,
    old: &[u8],
    writes: &[Write<(Op, u32)>],
    effort: &mut Effort,
    to: &mut Vec<u8>,
) -> Result<(), Flaw> {
    effort.spend(old.len() * CELL_EFFORT)?;
    let (mut cell, mut grown) = (Cell::unpack(old, &next.vector).ok(), 0);
    let is_shared = next.keys.key(writes[0].slot).starts_with(SHARED);
    for &Write { op: (ref op, position), occasion: Occasion { dot, time, .. }, .. } in writes {
        match op {
            Op::Prune(_) => effort.spend(2 * old.len() + 32 * grown)?,
            Op::Bury(tags) => grown += tags.len(),
            _ => grown += 1,
        }
        let dot = if is_shared { dot } else { Dot { nonce: 0, ..dot } };
        cell = Some(Cell::after(cell, op.clone(), (dot, position), time).ok_or(Flaw::Malformed)?);
    }
    cell.inspect(|cell| cell.pack(&next.vector, to));
    if to.len() > CELL_BYTES_MAX { Err(Flaw::Full) } else { Ok(()) }
}

/// A batch, and the bytes that it took.
type Unpacked<'a> = (Batch<Op<'a>>, &'a [u8]);

pub fn unpack<'a>(from: &mut Unpack<'a>) -> Result<Unpacked<'a>, Flaw> {
    Batch::unpack_with(from, Op::unpack)
}

/// Reads past an op with this code.
pub fn skip_op(code: u8, from: &mut Unpack) -> Result<(), Flaw> {
    Op::unpack(code, from).map(drop)
}

/// Those of a run that `base` does not have. They end with the first that is malformed.
fn batches<'a>(
    run: &'a Run,
    base: &Contribution,
) -> impl Iterator<Item = Result<(Place, Timestamp, Unpacked<'a>), Flaw>> + use<'a> {
    let (mut rest, mut time, reached) =
        (Unpack(&run.batches), base.time, base.vector.reached(run.start));
    let mut place = Place { start: run.start, sequence: run.after };
    std::iter::from_fn(move || {
        while !rest.is_empty() {
            let batch = unpack(&mut rest).ok().filter(|_| run.after <= reached);
            let Some(batch) = batch else {
                rest.0 = &[];
                return Some(Err(Flaw::Malformed));
            };
            place.sequence += 1;
            if place.sequence > reached {
                time = batch.0.time(time);
                return Some(Ok((place, time, batch)));
            }
        }
        None
    })
}
