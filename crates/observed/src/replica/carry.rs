//! What a disk that was put back has saved under a retired key, written again under the present one.
//!
//! Readers let a later key hide whatever an earlier one wrote, since that may be a thief's. Only the
//! author knows that it made a write itself, on this disk. If its clock also puts that after what
//! later keys wrote on another disk, it is the later.

use std::collections::BTreeMap;

use tidewatch_fleet::{MemberId, StartId};

use crate::precedence::Since;
use crate::state::batch::Op;
use crate::state::cell::{Body, Cell};
use crate::state::dictionary::SHARED;
use crate::state::tag::{Dot, Tag, Word};

/// Our `own` cell, with what it and the keys `between` hide of a `former` key's. None if that is nothing.
/// The two `Since` are what this disk wrote under that key and under later ones. An insertion that a repeat
/// had replaced is back in the stream that `sealed` the former cell.
pub fn over(
    (me, key, dot): (MemberId, &str, Dot),
    (own, between, former): (Option<Cell>, &[Cell], &Cell),
    (then, now): (&Since, &Since),
    sealed: StartId,
) -> Option<Cell> {
    if !then.wrote(former) || now.deleted(key) {
        return None;
    }
    let later = Vec::from_iter(own.iter().chain(between));
    let last = |tag: Tag| later.iter().filter_map(|it| it.tombstones.get(&tag).copied()).max();
    // What has been carried over a tombstone leaves its time, so that is done once.
    let mut passed = BTreeMap::new();
    let mut hides = |element, start| {
        let carried = Tag::of_carried(me, element);
        let since =
            last(Tag::of_former_keys(me, element)).map(|it| last(carried).unwrap_or(it).max(it));
        let hides = since.is_some_and(|time| {
            time < former.time
                && ([former.dot.place.start, sealed].contains(&start)
                    || then.began_after(start, time))
        });
        passed.extend(hides.then_some((carried, former.time)));
        hides
    };
    let ops: Vec<_> = match &former.body {
        Body::Register(value, source) => {
            let words = [Word::Unit, Word::AgeLimit].map(|it| Tag::of_former_words(me, it));
            // A mark of this very value does not hide it, and would go with it.
            let origin = former.origin(me).map(|it| it.tag);
            let mark = later.iter().find(|it| it.marked() == origin);
            // Nor do the words that the mark has been given of it, which have the mark's time.
            let words = words
                .into_iter()
                .filter_map(last)
                .filter(|&it| mark.is_none_or(|mark| mark.time != it));
            let tags = words.chain(last(Tag::of_former_keys(me, None)));
            let live =
                || later.iter().filter(|it| it.body != Body::Deleted && it.marked() != origin);
            let hidden = live().map(|it| it.time).chain(tags).max()?;
            let is_lost = |it: Tag| it.author != me || !then.has_stream(it.dot.place.start);
            let is_void = live().next().is_none() && former.marked().is_some_and(is_lost);
            if hidden >= former.time || is_void || live().any(|it| now.wrote(it)) {
                return None;
            }
            // It says only what it was given. Readers find the rest, under whichever key.
            let kept = own.as_ref().and_then(Cell::source).cloned().unwrap_or_default();
            let mut source = then.describe(key, &then.given(key, source), &kept);
            source.quality =
                mark.and_then(|it| it.source()).map_or(source.quality, |it| it.quality);
            // What it marks is carried with it.
            source.marks = source.marks.filter(|it| is_lost(it.tag));
            let mut tombstones =
                BTreeMap::from_iter(own.iter().flat_map(|it| it.tombstones.clone()));
            let given = then.words(key).filter(|it| {
                key.starts_with(SHARED) || matches!(it, Word::Unit) && source.unit.is_none()
            });
            tombstones.extend(given.map(|it| (Tag::of_former_words(me, it), former.time)));
            // Readers take that value for deleted, and so must the next write, which keeps its unit.
            let is_dead = key.starts_with(SHARED) && last(Tag::of_former_keys(me, None)).is_some();
            tombstones
                .extend(is_dead.then_some((Tag { author: me, dot: former.dot }, former.time)));
            let (body, overrides) = (Body::Register(value.clone(), source), Vec::new());
            let mut carried = Cell { dot, time: former.time, body, overrides, tombstones };
            if let Some(hiding) = live().next() {
                carried.move_mark((me, hiding), |it| {
                    (it.author == me).then(|| !then.has_stream(it.dot.place.start))
                });
            }
            return Some(carried);
        }
        Body::Counter(totals) => (totals.iter())
            .filter(|(place, _)| hides(None, place.start))
            .map(|(_, total)| Op::Add(total.amount))
            .collect(),
        Body::Set(insertions) => {
            let taken = now.takes(key, former);
            (insertions.iter())
                .filter(|(_, dot)| !taken.contains(dot))
                .filter(|(it, dot)| hides(Some(it), dot.place.start) | hides(None, dot.place.start))
                .map(|(element, _)| Op::Insert(element.into()))
                .collect()
        }
        Body::Deleted => return None,
    };
    let time = own.as_ref().map_or(former.time, |it| it.time.max(former.time));
    let mut ops = ops.into_iter().zip(0..).peekable();
    ops.peek()?;
    let mut own =
        ops.try_fold(own, |own, (op, at)| Cell::after(own, op, (dot, at), time).ok().map(Some))??;
    own.tombstones.extend(passed);
    Some(own)
}
