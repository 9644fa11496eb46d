//! What an author signs when it drops the names of its deleted keys.
//!
//! An export finds the outages that its span may end in by the keys that have changed since. A compaction, or a join of
//! large disks, drops the deleted ones. So an author with a bridge then signs in which folders those keys were, and when
//! the last was deleted. An export of such a folder must read all that follows its span until then, or list a gap.

use tidewatch_fleet::{IncarnationId, Timestamp};

use super::Query;
use crate::state::batch::Op;
use crate::state::contribution::Contribution;
use crate::state::facts::{self, Buckets, Fact, Horizon};
use crate::state::vector::Place;
use crate::update::Composer;

/// Its fact has the form of a horizon, which every release can read, with a time for a sequence.
const LOST_NAMES: &str = "#names";

/// The first folder below the key's owner.
fn folder(key: &str) -> Option<&str> {
    key.match_indices('/').nth(1).map(|(at, _)| &key[..at])
}

fn signed(held: &Contribution) -> Vec<(Buckets, Timestamp)> {
    let facts = facts::under(&[held], LOST_NAMES).into_iter().filter_map(|it| match it.2 {
        Fact::Horizon(it) => Some((it.buckets, Timestamp(it.held.first()?.sequence))),
        _ => None,
    });
    facts.collect()
}

/// Adds what the batch that follows `kept` must say of the keys that the `earlier` states had, and `kept` lacks.
pub(crate) fn sign(earlier: &[&Contribution], kept: &Contribution, composer: &mut Composer) {
    let lost = earlier.iter().filter(|_| kept.keys.has_a_list).flat_map(|held| {
        let keys = held.packed_cells().map(|it| it.0);
        let keys = keys.filter(|key| !facts::is_hidden(key) && kept.keys.slot(key).is_none());
        keys.filter_map(|key| Some((Buckets::of(folder(key).unwrap_or("")), held.cell(key)?.time)))
    });
    let widen = |a: (Buckets, Timestamp), b: (Buckets, Timestamp)| (a.0.with(b.0), a.1.max(b.1));
    let Some(lost) = lost.reduce(widen) else { return };
    let (buckets, time) = signed(kept).into_iter().fold(lost, widen);
    let replaced = kept.entries_of(LOST_NAMES).len();
    if replaced > 0 {
        composer.push(LOST_NAMES, Op::Prune((0..).take(replaced).collect()));
    }
    let held = vec![Place { start: IncarnationId(0), sequence: time.0 }];
    composer.note(LOST_NAMES, Fact::Horizon(Horizon { buckets, held }));
}

/// When the last key was deleted that `query` may name and whose name is lost, if that was after its span.
pub(super) fn last_deletion(held: &Contribution, query: &Query) -> Option<Timestamp> {
    let wanted = folder(&query.key).or((!query.is_prefix).then_some("")).map(Buckets::of);
    let named = signed(held).into_iter().filter(|it| wanted.is_none_or(|wanted| it.0.has(wanted)));
    named.map(|it| it.1).max().filter(|&it| it > query.to)
}
