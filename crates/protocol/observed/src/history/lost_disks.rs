//! The gaps that authors' lost disks leave.
//!
//! A start on the same disk follows on from that disk's last batch, so nothing lies between them. One on a new or
//! restored disk proves no such thing: the last batches of the disk before may be lost, or on a vessel that is dark.
//! That gap never closes. It is found by starts, and clocks only label it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::{Query, setbacks};
use crate::View;
use crate::state::contribution::Contribution;
use crate::state::facts::{self, Buckets, Fact, Horizon, STARTS};
use crate::state::snapshot::Snapshot;
use crate::state::vector::Place;

/// Where a disk notes when the starts of other disks last wrote, which absorbing them would hide.
pub(crate) const ENDS: &str = "#ends";

/// It has the form of a horizon, which every release can read, with times for its sequences.
pub(crate) fn ends(times: &BTreeMap<IncarnationId, Timestamp>) -> Fact {
    let held = times.iter().map(|(&start, time)| Place { start, sequence: time.0 }).collect();
    Fact::Horizon(Horizon { buckets: Buckets::default(), held })
}

/// The label of a gap that begins at one time and ends at another. If a wrong clock makes those cross, it takes in
/// both, and goes on for as long as that clock is known to have been wrong.
pub(crate) fn label(begins: Timestamp, ends: Timestamp) -> (Timestamp, Timestamp) {
    if begins <= ends { (begins, ends) } else { (ends, begins.after(begins.since(ends))) }
}

/// For starts of which none but the last has signed anything. The first disk of all follows none.
pub(crate) fn follow_a_loss(starts: impl Iterator<Item = IncarnationId>, are_first: bool) -> bool {
    starts.filter(|&start| Place { start, sequence: 1 }.opens_disk()).count()
        > usize::from(are_first)
}

pub(crate) fn gaps(view: &View, query: &Query) -> Vec<Query> {
    let mut gaps = Vec::new();
    let authors = view.snapshots().chunk_by(|a, b| a.author == b.author);
    for own in authors.filter(|it| query.wants(it[0].author)) {
        let (author, branches) =
            (own[0].author, Vec::from_iter(own.iter().map(|it| &it.contribution)));
        let (named, lineage) = (facts::named(&branches), &view.facts(author).lineage);
        let (mut firsts, lasts) = (facts::under(&branches, STARTS), last_writes(own, &branches));
        firsts.sort_by_key(|it| (lineage.turn(it.0.start), it.0));
        firsts.dedup_by_key(|it| it.0.start);
        let is_held = |start| branches.iter().any(|it| it.vector.position(start).is_some());
        for (at, &(Place { start, .. }, began, _)) in firsts.iter().enumerate() {
            // A start that wrote nothing is known only by name.
            let silent = named.get(&start).into_iter().flatten().filter(|&&it| !is_held(it));
            // Format 8 did not say which starts opened a disk.
            let mut held = branches.iter().flat_map(|it| it.vector.starts());
            if !follow_a_loss(silent.copied().chain([start]), at == 0)
                || at == 0 && held.any(|it| !named.contains_key(&it))
            {
                continue;
            }
            let last = firsts[..at].last().map_or(Timestamp(0), |(before, first, _)| {
                *lasts.get(&before.start).unwrap_or(first)
            });
            // The new disk's clock may have been unset, and put right since.
            let next = setbacks::of(&branches).into_iter().find(|it| it.from >= last);
            let set = next.filter(|_| setbacks::is_behind(began, last)).and_then(|it| it.leap());
            gaps.extend(query.gap(author, label(last, set.map_or(began, |it| it.1))));
        }
    }
    gaps
}

/// When each start is last known to have written.
fn last_writes(
    own: &[Arc<Snapshot>],
    branches: &[&Contribution],
) -> BTreeMap<IncarnationId, Timestamp> {
    let noted = facts::under(branches, ENDS).into_iter().flat_map(|it| match it.2 {
        Fact::Horizon(it) => it.held,
        _ => Vec::new(),
    });
    let noted = BTreeSet::from_iter(noted).into_iter().map(|it| (it.start, Timestamp(it.sequence)));
    noted.chain(own.iter().map(|it| (it.seal.place.start, it.contribution.time))).collect()
}
