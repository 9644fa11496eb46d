//! Registers that many members write at once.
//!
//! A write names the values that it replaces, so that clocks don't matter. But each of a crowd of writers would name all
//! the others, and every node is sent those tombstones. So a writer that has many rivals names only those that are dated
//! no earlier than its write. The write outranks the rest by its date, and a *crowd mark* in its cell says that it has left
//! some unnamed. Such a register holds one value for each writer, and a write costs the same however many there are.
//!
//! An unnamed value can come to the top again, if a member that had not seen it takes away the value that outranked it.
//! So the writer keeps its buried value until every earlier value has been dropped by its own writer, and readers doubt
//! what the buried value would have outranked. A later write with an earlier date names the buried value, and so is not
//! doubted.
//!
//! A deletion takes the mark along, since it names every value that the writer holds. But a deletion on a new disk takes
//! the lost disk's value, and can name nothing. That disk's mark then outlives its value, and puts in doubt every value
//! that is dated before the deletion.
//!
//! The same goes for units and age limits. The mark is packed as a tombstone of its own member's that takes nothing.
//! Release 0.3.0 would pass over the mark and show no doubt, so until the fleet is on rules 8 a write names every rival.

use std::cell::LazyCell;
use std::slice;

use tidewatch_fleet::{IncarnationId, MemberId, Timestamp};

use super::rivals::Graves;
use crate::state::cell;
use crate::state::entry::{Entry, Subject, Takes};
use crate::state::tag::{Dot, Tag};
use crate::state::vector::Place;

/// A writer names up to so many rivals with earlier dates in 15 s, which takes 20 bytes a second.
pub(crate) const NAMED_MAX: usize = 16;
/// Of each of these, readers are shown only the latest entry.
pub(crate) const SUBJECTS: [Subject; 3] = [Subject::Value, Subject::Unit, Subject::AgeLimit];

const MARK: Dot =
    Dot { place: Place { start: IncarnationId(0), sequence: 1 }, nonce: 0x7a14 << 16 };

pub(crate) fn mark(writer: MemberId) -> (Tag, Takes) {
    (Tag { author: writer, dot: MARK }, Takes::NOTHING)
}

/// Those among a writer's `entries`.
pub(crate) fn marks<'e, 'a>(writer: MemberId, entries: &'e [Entry<'a>]) -> &'e [Entry<'a>] {
    let (tag, takes) = mark(writer);
    cell::on(entries, Subject::Tombstone(tag, takes))
}

/// When a writer that has a mark lost its value, if that is gone.
pub(crate) fn lost_at(writer: MemberId, entries: &[Entry]) -> Option<Timestamp> {
    let marked_at = marks(writer, entries).iter().map(|it| it.time).max()?;
    Some(cell::on(entries, Subject::Deleted).iter().map(|it| it.time).fold(marked_at, Ord::max))
}

/// The buried entries that would outrank a `writer`'s, and that it has not named. `is_later` goes by their dates.
pub(crate) fn buried_rivals<'e, 'a, E: AsRef<[Entry<'a>]>>(
    (members, graves): (&'e [(MemberId, E)], &Graves),
    (writer, subject): (&(MemberId, E), Subject),
    is_later: impl Fn(&Entry) -> bool,
) -> Vec<(Tag, &'e Entry<'a>)> {
    let named = LazyCell::new(|| Graves::of(slice::from_ref(writer)));
    let mut rivals = Vec::new();
    for &(author, ref entries) in members.iter().filter(|it| it.0 != writer.0) {
        let found = cell::on(entries.as_ref(), subject).iter().filter(|it| {
            is_later(it)
                && !marks(author, entries.as_ref()).is_empty()
                && graves.has(author, it)
                && !named.has(author, it)
        });
        rivals.extend(found.map(|it| (Tag { author, dot: it.dot }, it)));
    }
    rivals
}
