//! What a disk that was put back has saved under a retired key, written again under the present one.
//!
//! Readers let a later key hide whatever an earlier one wrote, since that may be a thief's. Only the
//! author knows that it made a write itself, on this disk. If its clock also puts that after what the
//! present key wrote on another disk, it is the later.

use std::collections::BTreeMap;

use tidewatch_fleet::MemberId;

use crate::precedence::Since;
use crate::state::batch::Op;
use crate::state::cell::{Body, Cell};
use crate::state::tag::{Dot, Tag};

/// Our `own` cell, with what it hides of the last start that wrote a `former` key's. None if that is
/// nothing. The two `Since` are what this disk wrote under that key and under the present one.
pub fn over(
    (me, key, dot): (MemberId, &str, Dot),
    (mut own, former): (Cell, &Cell),
    (then, now): (&Since, &Since),
) -> Option<Cell> {
    if !then.wrote(former) || now.deleted(key) {
        return None;
    }
    let (start, taken) = (former.dot.place.start, now.takes(key, former));
    // A tombstone is given the time of what has been carried over it, so that is done once.
    let mut passed = BTreeMap::new();
    let mut hides = |element| {
        let tag = Tag::of_former_keys(me, element);
        let hides = own.tombstones.get(&tag).is_some_and(|&it| it < former.time);
        passed.extend(hides.then_some((tag, former.time)));
        hides
    };
    let ops: Vec<_> = match &former.body {
        Body::Register(value, source) if own.time < former.time && !now.wrote(&own) => {
            let source = own.source().map_or(source.clone(), |it| then.describe(key, source, it));
            let body = Body::Register(value.clone(), source);
            let mut carried = Cell { dot, time: former.time, body, ..own.clone() };
            carried.move_mark((me, &own), |it| {
                (it.author == me).then(|| !then.has_stream(it.dot.place.start))
            });
            return Some(carried);
        }
        Body::Counter(totals) if hides(None) => {
            totals.iter().filter(|it| it.0.start == start).map(|it| Op::Add(it.1.amount)).collect()
        }
        Body::Set(insertions) => (insertions.iter())
            .filter(|(_, dot)| dot.place.start == start && !taken.contains(dot))
            .filter(|(element, _)| hides(Some(element)) | hides(None))
            .map(|(element, _)| Op::Insert(element.into()))
            .collect(),
        _ => return None,
    };
    let time = own.time.max(former.time);
    own.tombstones.extend(passed);
    let own = (!ops.is_empty()).then_some(own)?;
    ops.into_iter()
        .zip(0..)
        .try_fold(own, |own, (op, at)| Cell::after(Some(own), op, (dot, at), time).ok())
}
