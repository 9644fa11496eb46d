//! What a remover leaves in the place of the [tallies](super::tallies) that it has no room to keep.
//!
//! A tally speaks of one key. A *floor* speaks of all the shared keys of one writer: it is a place that the writer had
//! reached after it had dropped every entry that those tallies stood for. A reader that has yet to reach the place may
//! hold such an entry, and doubts all that the writer has in shared keys. Floors are many minutes old when they are
//! signed, so a reader that keeps up doubts nothing.
//!
//! A writer denies a false floor as it denies a false tally. Floors are packed as tombstones that take nothing, and in a
//! shared key, so that a reader with interests gets them together with the loss of the tallies.

use tidewatch_fleet::MemberId;

use crate::state::contribution::Contribution;
use crate::state::dictionary::FLOORS;
use crate::state::entry::{Body, Entry, Takes};
use crate::state::holding::BRANCHES_MAX;
use crate::state::tag::{Dot, Tag};
use crate::state::vector::Place;

/// Of one remover for one writer: one for each of the writer's branches.
pub(crate) const FLOORS_MAX: usize = BRANCHES_MAX;

const NONCE: u32 = 0x7a13 << 16;
const PACKED_BYTES_MAX: usize = 64;

pub(crate) fn tombstone(writer: MemberId, place: Place) -> (Tag, Takes) {
    (Tag { author: writer, dot: Dot { place, nonce: NONCE } }, Takes::NOTHING)
}

pub(crate) fn in_entry(entry: &Entry) -> Option<(MemberId, Place)> {
    let Body::Tombstone(tag, takes) = entry.body else { return None };
    let floor = (tag.author, tag.dot.place);
    (tombstone(floor.0, floor.1) == (tag, takes)).then_some(floor)
}

/// Those that a remover has signed, in a fleet of so many `members`. Every read of a shared key needs them, so a liar's
/// are ignored if they are more than an honest member can have.
pub(crate) fn of(remover: &Contribution, members: usize) -> Vec<(MemberId, Place)> {
    match if remover.keys.has_floors { remover.packed_cell(FLOORS).len() } else { 0 } {
        bytes if bytes == 0 || bytes > members * FLOORS_MAX * PACKED_BYTES_MAX => Vec::new(),
        _ => remover.entries_of(FLOORS).iter().filter_map(in_entry).collect(),
    }
}
