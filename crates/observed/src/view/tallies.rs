//! What a remover leaves in the place of the tombstones that it drops.
//!
//! It drops one once it has seen the writer drop the entry. A reader may have the remover's cell of after that
//! and the writer's of before, and would show the entry again. So the remover leaves a *tally* for the writer's
//! stream: a place, and how many entries up to there were left. That number only falls. A reader that counts
//! more, or has yet to reach the place, may hold one that was removed, and doubts them all.
//!
//! A tally is packed as a tombstone that takes nothing, so a release that knows of none shows nothing for it.

use std::collections::BTreeMap;

use tidewatch_fleet::{MemberId, StartId};

use crate::state::cell;
use crate::state::entry::{Body, Entry, Takes};
use crate::state::tag::{Dot, Tag};
use crate::state::vector::Place;

/// The upper half of its nonce.
const TALLY: u32 = 0x7a11;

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
        let Body::Tombstone(Tag { author, dot }, Takes::NOTHING) = entry.body else { return None };
        let tally = Tally { writer: author, through: dot.place, left: dot.nonce as u16 };
        (dot.nonce >> 16 == TALLY).then_some(tally)
    }

    pub fn tombstone(self) -> (Tag, Takes) {
        let dot = Dot { place: self.through, nonce: TALLY << 16 | u32::from(self.left) };
        (Tag { author: self.writer, dot }, Takes::NOTHING)
    }
}

/// By stream, the last batch whose entries for one key may have been removed.
#[derive(Default)]
pub(super) struct Suspects(BTreeMap<(MemberId, StartId), u64>);

impl Suspects {
    /// `members` are in order. Only a present member's tallies count, or a liar's would outlast its expulsion.
    pub fn of(
        members: &[(MemberId, Vec<Entry>)],
        is_member: impl Fn(MemberId) -> bool,
        holds: impl Fn(MemberId, Place) -> bool,
    ) -> Suspects {
        let (mut suspects, mut sorted) = (Suspects::default(), BTreeMap::new());
        let entries = members.iter().filter(|it| is_member(it.0)).flat_map(|it| &it.1);
        for Tally { writer, through, left } in entries.filter_map(Tally::of) {
            let Ok(at) = members.binary_search_by_key(&writer, |it| it.0) else { continue };
            let held = sorted.entry(writer).or_insert_with(|| places(&members[at].1));
            if count(held, through) > left || !holds(writer, through) {
                let last = suspects.0.entry((writer, through.start)).or_default();
                *last = through.sequence.max(*last);
            }
        }
        suspects
    }

    pub fn has(&self, writer: MemberId, entry: &Entry) -> bool {
        let Place { start, sequence } = entry.dot.place;
        self.0.get(&(writer, start)).is_some_and(|&last| sequence <= last)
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
