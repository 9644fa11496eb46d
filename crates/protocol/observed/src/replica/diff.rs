//! The shortest way to bring a neighbour from where it stands to a snapshot that we hold.
//!
//! Runs bring their history with them. A patch brings only the keys that changed, so it never
//! costs more than the state, however much was skipped.

use crate::state::delta::Delta;
use crate::state::holding::Holding;
use crate::state::patch::{Footing, PATCHABLE_BYTES_MAX, Patch};
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::vector::Place;

/// Runs this short are sent without asking whether a patch would be shorter.
const SHORT_RUNS_BYTES: usize = 512;

pub struct Terms {
    pub bytes_max: usize,
    /// The link is short, so history may be given up for fewer bytes.
    pub is_short: bool,
    /// The neighbour surely lacks the snapshot, so a patch of every cell would not be wasted.
    pub is_lacking: bool,
}

#[derive(Default)]
pub struct Diff {
    /// None if neither runs nor a patch will do.
    pub deltas: Vec<Delta>,
    /// Making a patch reads every cell, however little it sends.
    pub read_bytes: usize,
}

/// Moves `footings` to where the deltas lead. Runs may stop short of `branch`.
pub fn diff(
    holding: &Holding,
    branch: &Snapshot,
    footings: &mut Vec<Footing>,
    terms: &Terms,
) -> Diff {
    let vector = branch.vector();
    let covered = footings.iter().filter(|it| vector.covers(it.place));
    let base = covered.max_by_key(|it| (vector.position(it.place.start), it.place)).copied();
    let places: Vec<_> = footings.iter().map(|it| it.place).collect();
    // A neighbour that is past the first of them has gone another way, and could not take the rest.
    let is_passed = |run: &&Run| places.iter().any(|it| it.start == run.start && *it >= run.end());
    let runs = holding.runs_to(branch, &places).filter(|runs| !runs.first().is_some_and(is_passed));
    let runs_bytes = runs.as_ref().map(|runs| runs.iter().map(|run| run.batches.len()).sum());
    let is_patch_worth_trying = runs_bytes.is_none_or(|bytes: usize| {
        bytes > terms.bytes_max || terms.is_short && bytes > SHORT_RUNS_BYTES
    });

    let mut diff = Diff::default();
    if is_patch_worth_trying && (base.is_some() || terms.is_lacking) {
        let cell_bytes = branch.contribution.cell_bytes();
        diff.read_bytes = if cell_bytes > PATCHABLE_BYTES_MAX { 0 } else { cell_bytes };
        // It must be well shorter to be worth the history.
        let pays = |patch: &Patch| runs_bytes.is_none_or(|bytes| patch.bytes() * 5 < bytes * 4);
        let patch = Patch::to(branch, base).filter(|it| it.bytes() <= terms.bytes_max && pays(it));
        diff.deltas.extend(patch.map(Delta::from));
    }
    if diff.deltas.is_empty() {
        let runs = join(&runs.unwrap_or_default(), &places, terms.bytes_max);
        diff.deltas.extend(runs.into_iter().map(Delta::from));
    }
    if let Some(place) = diff.deltas.last().map(Delta::end) {
        // Too few keys only make the next patch spell some again.
        let short_of_it = Footing { place, keys: base.map_or(0, |base| base.keys) };
        footings.retain(|it| !vector.covers(it.place));
        footings.push(if place == branch.seal.place { branch.footing() } else { short_of_it });
    }
    diff
}

/// As many of `runs` as fit, under as few signatures as they can have.
fn join(runs: &[&Run], held: &[Place], bytes_max: usize) -> Vec<Run> {
    let mut joined = Vec::<Run>::new();
    for &run in runs {
        let ends = held.iter().copied().chain(joined.last().map(Run::end));
        let rest = ends.filter_map(|place| run.rest_after(place)).next_back();
        let run = rest.unwrap_or_else(|| run.clone());
        if joined.iter().map(Run::bytes).sum::<usize>() + run.bytes() > bytes_max {
            break;
        }
        if !joined.last_mut().is_some_and(|last| last.extend(&run)) {
            joined.push(run);
        }
    }
    joined
}
