//! Rewriting a large cell without holding its tombstones unpacked, which takes four times their packed bytes.
//!
//! The ops are applied to the entries before those, and the rest go one at a time from the old bytes to the new.
//! It gives the very bytes that unpacking the whole would give, or nothing.

use std::iter;

use tidewatch_fleet::Timestamp;

use super::{CELL_BYTES_MAX, ENTRIES, Order, pack_head};
use crate::state::batch::Op;
use crate::state::entry::{Entry, Subject};
use crate::state::pack::Unpack;
use crate::state::remark::Remark;
use crate::state::vector::{Place, VersionVector};

/// `apply` gives what the `ops` make of some entries. After `None`, `to` holds nothing of use.
pub fn rewrite<'a>(
    (old, vector): (&'a [u8], &VersionVector),
    ops: impl Iterator<Item = &'a Op>,
    apply: impl FnOnce(Vec<Entry<'a>>) -> Option<Vec<Entry<'a>>>,
    last: (Place, Timestamp),
    to: &mut Vec<u8>,
) -> Option<()> {
    let mut ops = ops.filter(|it| Remark::of(it).is_none()).peekable();
    let pruned = match ops.next_if(|it| matches!(it, Op::Prune(_))) {
        Some(Op::Prune(positions)) => &positions[..],
        _ => &[],
    };
    if old.len() > CELL_BYTES_MAX
        || ops.any(|it| matches!(it, Op::Prune(_) | Op::Delete(_) | Op::Note(_)))
    {
        return None;
    }
    let (mut from, mut order, mut is_whole) = (Unpack(old), Order::default(), false);
    let before = (vector.unpack_place(&mut from).ok()?, Timestamp(from.uint().ok()?));
    from.byte().ok().filter(|&form| form == ENTRIES)?;
    let entries = iter::from_fn(|| {
        is_whole = from.is_empty();
        Entry::unpack(before, vector, &mut from).ok().filter(|it| order.admits(it))
    });
    let mut entries = entries.fuse().peekable();
    let first = iter::from_fn(|| entries.next_if(|it| it.subject() <= Subject::Deleted));
    let (first, mut pruned) = (Vec::from_iter(first), pruned.iter().peekable());
    let count = first.len() as u32;
    (0..count).for_each(|at| _ = pruned.next_if_eq(&&at));
    let (mut new, mut has_kept) = (apply(first)?.into_iter(), false);

    pack_head(last, vector, to);
    to.push(ENTRIES);
    for (entry, at) in entries.zip(count..) {
        let subject = entry.subject();
        while new.as_slice().first().is_some_and(|it| it.subject() < subject) {
            new.next()?.pack(last, vector, to);
        }
        let is_replaced = new.as_slice().first().is_some_and(|it| it.subject() == subject);
        if pruned.next_if_eq(&&at).is_none() && !is_replaced {
            entry.pack(last, vector, to);
            has_kept = true;
        }
    }
    new.for_each(|it| it.pack(last, vector, to));
    // With none kept, the cell may have a shorter form.
    (is_whole && has_kept).then_some(())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use tidewatch_fleet::{IncarnationId, MemberId};

    use super::*;
    use crate::state::batch::Trace;
    use crate::state::cell::{Cell, Draft, Occasion};
    use crate::state::entry::Takes;
    use crate::state::tag::{Dot, Tag};

    fn place(rng: &mut impl Rng) -> Place {
        Place { start: IncarnationId(rng.random_range(1..3)), sequence: rng.random_range(1..9) }
    }

    fn op(rng: &mut impl Rng) -> Op {
        let element = rng.random_range(0..6).to_string();
        let tag = Tag { author: MemberId(1), dot: Dot { place: place(rng), nonce: 7 } };
        match rng.random_range(0..40) {
            0 => Op::Delete(Trace::Left),
            1 => Op::Add(1),
            2 => Remark::ByHand.op(),
            3..9 => Op::Prune((0..3).map(|it| it * 3 + rng.random_range(0..5)).collect()),
            9..16 => Op::Insert(element),
            16..22 => Op::Remove(element, Trace::Left),
            _ => Op::Bury(vec![(tag, Takes::USUAL)]),
        }
    }

    /// An author may sign any bytes as a cell, so some are damaged.
    #[test]
    fn streaming_a_cell_gives_the_bytes_that_unpacking_the_whole_would() {
        let (rng, mut streamed) = (&mut ChaCha8Rng::seed_from_u64(0), 0);
        let places = [1, 2].map(|it| Place { start: IncarnationId(it), sequence: 9 });
        let vector = &VersionVector::of(places.into()).unwrap();
        let mut cell = Vec::new();
        for _ in 0..50_000 {
            let (place, time) = (place(rng), Timestamp(rng.random_range(0..3) * 1000));
            let occasion = Occasion { dot: Dot { place, nonce: 5 }, time, session: None };
            let ops = Vec::from_iter((0..rng.random_range(1..4)).map(|_| op(rng)));
            let (mut old, is_damaged) = (cell.clone(), !cell.is_empty() && rng.random_bool(0.3));
            if is_damaged {
                old[rng.random_range(0..cell.len())] ^= 1u8 << rng.random_range(0..8);
            }
            let apply = |entries| {
                let mut draft = Draft::new(entries);
                ops.iter().try_for_each(|op| draft.apply(op, occasion)).ok()?;
                Some(draft.entries())
            };
            let entries = Cell::unpack(&old, vector).map(|it| it.entries).unwrap_or_default();
            let whole = apply(entries).map(|entries| {
                let mut packed = Vec::new();
                Cell { place, time, entries }.pack(vector, &mut packed);
                packed
            });
            let mut packed = Vec::new();
            if rewrite((&old, vector), ops.iter(), apply, (place, time), &mut packed).is_some() {
                assert_eq!(Some(packed), whole);
                streamed += 1;
            }
            cell = whole.filter(|_| !is_damaged).unwrap_or(cell);
        }
        assert!(streamed > 20_000, "{streamed}");
    }
}
