//! An absent author's history, from a member that has carried it: above all a vessel that has been alongside.
//!
//! The carrier's word counts for nothing. It hands over the author's own runs, with the snapshot that they follow,
//! and whoever asked checks every signature. So all that a lying carrier can do is leave a gap.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Member, MemberId, Timestamp};

use super::{Eras, Item, Query, page_of_copies, sieve};
use crate::record::{self, Record};
use crate::state::dictionary::Owner;
use crate::state::effort::Effort;
use crate::state::holding::Holding;
use crate::state::vector::Place;

/// Of one answer, with the snapshot that it begins from. For an author of ordinary size, about ten minutes.
pub const CARRIED_BYTES_MAX: usize = 60 << 10;
/// For checking one answer: about a fifth of a second.
const EFFORT_MAX: usize = 200_000_000;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// A snapshot, unless the runs are their author's first, and then runs.
    pub records: Vec<Vec<u8>>,
    /// The neighbour that last brought the answerer up to date without the runs, and so may have them.
    pub source: Option<MemberId>,
}

/// The first runs of a `gap` that these `segments` have, as many as fit an answer.
pub fn carried(
    gap: &Query,
    segments: &[Timestamp],
    mut read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> Vec<Vec<u8>> {
    let mut streams = gap.through.iter().flatten();
    let wanted = streams.find_map(|it| Some((it.start, gap.within(it.start, 0, u64::MAX)?)));
    let Some((author, (start, (after, through)))) = gap.author.zip(wanted) else {
        return Vec::new();
    };
    let mut own = |name| record::thin(read(name), author);
    let first = last_before(Place { start, sequence: after.saturating_add(1) }, segments, &mut own);
    let (mut found, mut room) = (Vec::new(), CARRIED_BYTES_MAX);
    // The carrier may have been sent a patch at first, and runs only from the next segment on.
    for &name in segments.iter().skip(first).take(2) {
        let (mut holding, mut reached) = (Holding::default(), None::<Place>);
        for bytes in own(name) {
            let Some((record, pages)) = record::decode(&bytes) else { continue };
            let Some(snapshot) = record.replay(pages, &holding) else { continue };
            if let Record::Run(run, _) = &record
                && run.start == start
                && run.end().sequence > after
                && run.after < through
            {
                let base = holding.branches().iter().find(|it| run.follows(it.seal.place));
                let base = base.filter(|it| Some(it.seal.place) != reached);
                let base = base.map(|it| record::snapshot(it, &BTreeMap::new()));
                let Some(left) =
                    room.checked_sub(base.iter().chain([&bytes]).map(|it| it.len() + 4).sum())
                else {
                    return found;
                };
                found.extend(base.into_iter().chain([bytes.clone()]));
                (room, reached) = (left, Some(run.end()));
            }
            holding.admit(&snapshot, None);
        }
        if !found.is_empty() {
            break;
        }
    }
    found
}

/// The last of the `segments` that opens short of a `place`. `own` gives its author's records.
pub(super) fn last_before(
    place: Place,
    segments: &[Timestamp],
    own: &mut impl FnMut(Timestamp) -> Vec<Vec<u8>>,
) -> usize {
    let opens_past_it = |records: &[Vec<u8>]| {
        let opening = records.iter().skip(1).take(record::opening_snapshots(records));
        let mut opening = opening.filter_map(|it| record::decode(it));
        opening.any(|(record, _)| matches!(record, Record::Snapshot(it) if it.vector.covers(place)))
    };
    segments.partition_point(|&name| !opens_past_it(&own(name))).saturating_sub(1)
}

impl Carried {
    /// What it shows of a `gap` in the history of a `member`, with gaps for the rest. None unless that member's
    /// present key has signed all of it, since a retired key's thief could sign any past at all.
    pub fn read(
        self,
        gap: &Query,
        member: &Member,
        crypto: &Crypto,
        eras: &Eras,
    ) -> Option<Vec<Item>> {
        let (author, records) = (gap.author?, sieve::sift(self.records, gap.author));
        let (mut holding, mut effort) = (Holding::default(), Effort::up_to(EFFORT_MAX));
        for bytes in &records {
            let (record, pages) =
                record::decode(bytes).filter(|_| record::author(bytes) == gap.author)?;
            let snapshot =
                record.replay_within((Owner::Named(&member.name), &mut effort), pages, &holding)?;
            let statement = snapshot.seal.signed_claim(author).statement(member.key);
            crypto.verify(&statement).then(|| holding.admit(&snapshot, None))?;
        }
        let page = |bookmark| {
            page_of_copies(
                (&member.name, eras),
                gap,
                (bookmark, usize::MAX),
                &[Timestamp(1)],
                |_| records.clone(),
            )
        };
        let pages =
            std::iter::successors(Some(page(None)), |last| Some(page(Some(last.next.clone()?))));
        Some(pages.flat_map(|it| it.items).collect())
    }
}
