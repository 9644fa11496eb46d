//! What a remover leaves in the place of the tombstones that it drops.
//!
//! It drops one once it has seen the writer drop the entry. A reader may have the remover's cell of after that
//! and the writer's of before, and would show the entry again. So the remover leaves a *tally* for the writer's
//! stream: a place, and how many entries up to there were left. That number only falls. A reader that counts
//! more, or has yet to reach the place, may hold one that was removed, and doubts them all.
//!
//! Only the writer can tell that a tally is untrue. With its next write to the key it then leaves a *denial*, and
//! readers heed no more of that member's tallies or [floors](super::floors) for its entries there.
//!
//! Both are packed as tombstones that take nothing, so a release that knows of neither shows nothing for them.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::{IncarnationId, MemberId, MemberSet};

use super::rivals::Graves;
use crate::state::cell;
use crate::state::entry::{Body, Entry, Subject, Takes};
use crate::state::tag::{Dot, Tag};
use crate::state::vector::Place;

/// The upper half of its nonce.
const TALLY: u32 = 0x7a11;
const DENIAL: Dot =
    Dot { place: Place { start: IncarnationId(0), sequence: 1 }, nonce: 0x7a12 << 16 };

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Tally {
    pub writer: MemberId,
    pub through: Place,
    left: u16,
}

impl Tally {
    /// `entries` are the writer's.
    pub fn take(writer: MemberId, through: Place, entries: &[Entry]) -> Tally {
        Tally { writer, through, left: count(&places(entries), through) }
    }

    pub fn of(entry: &Entry) -> Option<Tally> {
        let Body::Tombstone(tag, takes) = entry.body else { return None };
        Tally::in_tombstone((tag, takes))
    }

    fn in_tombstone((Tag { author, dot }, takes): (Tag, Takes)) -> Option<Tally> {
        let tally = Tally { writer: author, through: dot.place, left: dot.nonce as u16 };
        (dot.nonce >> 16 == TALLY && takes == Takes::NOTHING).then_some(tally)
    }

    pub fn tombstone(self) -> (Tag, Takes) {
        let dot = Dot { place: self.through, nonce: TALLY << 16 | u32::from(self.left) };
        (Tag { author: self.writer, dot }, Takes::NOTHING)
    }
}

pub(crate) fn denial(liar: MemberId) -> (Tag, Takes) {
    (Tag { author: liar, dot: DENIAL }, Takes::NOTHING)
}

pub(crate) fn is_denial(entry: &Entry) -> bool {
    matches!(entry.body, Body::Tombstone(tag, takes) if (tag, takes) == denial(tag.author))
}

/// The tallies that a `writer` knows to be false, given the `end` of its stream and its `entries`.
pub(crate) fn untrue(
    graves: &Graves,
    (writer, end): (MemberId, Place),
    entries: &[Entry],
) -> BTreeSet<Tag> {
    let [low, high] = [(0, 0), (u64::MAX, u32::MAX)].map(|(sequence, nonce)| Tag {
        author: writer,
        dot: Dot { place: Place { sequence, ..end }, nonce },
    });
    let held = LazyCell::new(|| places(entries));
    let is_untrue = |it: Tally| it.through > end || count(&held, it.through) > it.left;
    let all = graves.between(low, high);
    all.filter(|&it| Tally::in_tombstone(it).is_some_and(is_untrue)).map(|it| it.0).collect()
}

/// The entries for one key that may have been removed.
#[derive(Default)]
pub(super) struct Suspects {
    /// By stream, the last batch that has any.
    through: BTreeMap<(MemberId, IncarnationId), u64>,
    /// The writers whose entries are all suspect, since the reader is below a floor.
    below_floors: MemberSet,
}

impl Suspects {
    /// `members` are in order. Only a present member's tallies count, or a liar's would outlast its expulsion.
    /// `unmet` gives, by writer, the removers whose floors the reader has yet to reach.
    pub fn of(
        members: &[(MemberId, Vec<Entry>)],
        unmet: &BTreeMap<MemberId, MemberSet>,
        is_member: impl Fn(MemberId) -> bool,
        holds: impl Fn(MemberId, Place) -> bool,
    ) -> Suspects {
        let (mut suspects, mut sorted) = (Suspects::default(), BTreeMap::new());
        let is_denied = |remover, entries: &[Entry]| {
            let (tag, takes) = denial(remover);
            !cell::on(entries, Subject::Tombstone(tag, takes)).is_empty()
        };
        for (writer, entries) in members {
            let mut removers = unmet.get(writer).into_iter().flat_map(MemberSet::iter);
            let is_below = removers.any(|it| is_member(it) && !is_denied(it, entries));
            suspects.below_floors.extend(is_below.then_some(*writer));
        }
        let removers = members.iter().filter(|it| is_member(it.0));
        let tallies =
            removers.flat_map(|(by, it)| it.iter().filter_map(Tally::of).map(|it| (*by, it)));
        for (remover, Tally { writer, through, left }) in tallies {
            let Ok(at) = members.binary_search_by_key(&writer, |it| it.0) else { continue };
            if is_denied(remover, &members[at].1) {
                continue;
            }
            let held = sorted.entry(writer).or_insert_with(|| places(&members[at].1));
            if count(held, through) > left || !holds(writer, through) {
                let last = suspects.through.entry((writer, through.start)).or_default();
                *last = through.sequence.max(*last);
            }
        }
        suspects
    }

    pub fn has(&self, writer: MemberId, entry: &Entry) -> bool {
        let Place { start, sequence } = entry.dot.place;
        self.below_floors.contains(writer)
            || self.through.get(&(writer, start)).is_some_and(|&last| sequence <= last)
    }
}

fn places(entries: &[Entry]) -> Vec<Place> {
    let counts =
        |it: &&Entry| matches!(it.body, Body::Value(_) | Body::Element(_) | Body::Total(_));
    let mut places =
        Vec::from_iter(cell::content(entries).iter().filter(counts).map(|it| it.dot.place));
    places.sort_unstable();
    places
}

fn count(sorted: &[Place], through: Place) -> u16 {
    let before = sorted.partition_point(|it| it.start < through.start);
    (sorted.partition_point(|&it| it <= through) - before).try_into().unwrap_or(u16::MAX)
}
