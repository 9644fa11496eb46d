//! The order in which a reader of history is given an author's signing keys and disks.
//!
//! A log has updates as they arrived. A retired key's last ones wait for their vouch, and a lost disk's come back
//! late, so both may follow their successor's first. History is therefore read once for each signing key, and within
//! that once for each *era*: a disk's starts, up to one that opens another disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, IncarnationId, MemberId, MemberSet, Roster};

use super::Query;
use crate::format8;
use crate::state::facts;
use crate::state::lineage::Lineage;
use crate::state::meetings::Meetings;
use crate::state::snapshot::Snapshot;
use crate::state::vector::{KeyId, Place};
use crate::view::View;

/// They must fit a URL. Any other author's disks are read together.
const AUTHORS_MAX: usize = 64;
/// Each is another reading of the log. Past this, the oldest become one.
const LAST_ERA_MAX: usize = 7;

/// The era of each start that is not in the last, and that last.
type OfKey = (BTreeMap<IncarnationId, usize>, usize);

/// The authors that had several eras when a query began, each with a digest of those until they change.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan(Vec<(MemberId, Option<[u8; 8]>)>);

/// The eras by which a page is read.
#[derive(Debug, Clone, Default)]
pub struct Eras {
    /// By author and signing key, of those that have several.
    by_key: BTreeMap<(MemberId, KeyId), OfKey>,
    /// Nothing more is given of these, since nobody knows what earlier pages had.
    changed: MemberSet,
    /// No signed fact says that these authors wrote in the order in which their starts are read.
    pub unordered: MemberSet,
    /// The batches that are known to repeat others. Their adds are no more in history than in a counter.
    repeats: Arc<BTreeSet<(MemberId, Place)>>,
    /// All keys and disks are read together.
    pub(super) is_flat: bool,
}

impl Eras {
    /// For a reader that needs no order.
    pub fn flat(view: &View, query: &Query) -> Eras {
        let authors = view.last_writes().map(|it| it.0).filter(|&it| query.wants(it));
        let repeats =
            authors.flat_map(|author| view.facts(author).repeats().map(move |it| (author, it)));
        Eras { repeats: Arc::new(repeats.collect()), is_flat: true, ..Eras::default() }
    }

    /// The first page of a `query` has no `plan`, and makes one. Also gives a gap for each author that has
    /// just been found to differ from that.
    pub fn of(view: &View, query: &Query, plan: &mut Option<Plan>) -> (Eras, Vec<Query>) {
        let (mut eras, mut gaps, mut by_author) =
            (Eras { is_flat: false, ..Eras::flat(view, query) }, Vec::new(), BTreeMap::new());
        let mut have_key = MemberSet::new();
        for branches in view.snapshots().chunk_by(|a, b| a.author == b.author) {
            let author = branches[0].author;
            let Some(member) = view.roster.get(author).filter(|_| query.wants(author)) else {
                continue;
            };
            let has_key = branches.iter().any(|it| {
                let mut keys = it.contribution.keys.keys_from(facts::AFTER_HIDDEN.max(&query.key));
                keys.next().is_some_and(|it| query.names(it))
            });
            let (by_key, is_ordered) = eras_of(branches, &KeyId::all_of(member));
            have_key.extend(has_key.then_some(author));
            eras.unordered.extend((has_key && !is_ordered).then_some(author));
            by_author.extend((!by_key.is_empty()).then_some((author, by_key)));
        }
        let digest = |eras| Hash::of("observed eras", &eras).0.first_chunk().copied();
        let Plan(planned) = plan.get_or_insert_with(|| {
            let mut authors = Vec::from_iter(by_author.iter().map(|(&id, it)| (id, digest(it))));
            authors.sort_by_key(|it| !have_key.contains(it.0));
            authors.truncate(AUTHORS_MAX);
            Plan(authors)
        });
        let unplanned = by_author.keys().filter(|&&id| planned.iter().all(|it| it.0 != id));
        eras.unordered.extend(unplanned.copied().filter(|&it| have_key.contains(it)));
        for (author, planned) in planned.iter_mut().take(AUTHORS_MAX) {
            let now = by_author.get(author).filter(|it| digest(it) == *planned);
            eras.by_key.extend(now.into_iter().flatten().map(|it| ((*author, it.0), it.1.clone())));
            if now.is_none() && view.roster.get(*author).is_some() {
                eras.changed.insert(*author);
                gaps.extend(
                    planned.take().map(|_| Query { author: Some(*author), ..query.clone() }),
                );
            }
        }
        (eras, gaps)
    }
}

/// For each of an author's `keys` that has several, and whether they give an order that is known to be true.
fn eras_of(branches: &[Arc<Snapshot>], keys: &[KeyId]) -> (Vec<(KeyId, OfKey)>, bool) {
    let branches = Vec::from_iter(branches.iter().map(|it| &it.contribution));
    let (named, held) =
        (facts::named(&branches), || branches.iter().flat_map(|it| it.vector.starts()));
    let (lineage, meetings) = (Lineage::of(keys, held(), &named), Meetings::of(&branches));
    // Two branches number their eras apart, so only one counts for each signing key.
    let numbered = branches.iter().map(|it| format8::eras(it));
    let by_key = numbered.filter_map(|it| Some((KeyId::of_stream(*it.keys().next()?), it)));
    let old_eras = BTreeMap::from_iter(BTreeMap::from_iter(by_key).into_values().flatten());
    let old_era = |it| (!named.contains_key(&it)).then(|| *old_eras.get(&it).unwrap_or(&u8::MAX));
    let mut starts = Vec::from_iter(held());
    starts.sort_by_key(|&it| {
        (lineage.seniority(it), named.contains_key(&it), old_era(it), lineage.turn(it))
    });
    starts.dedup();
    let mut is_ordered = starts.is_sorted_by(|&a, &b| {
        let [first, second] = [a, b].map(|start| Place { start, sequence: 1 });
        let sequence = branches.iter().map(|it| it.vector.reached(a)).max().unwrap_or(1);
        old_era(a).and(old_era(b)).is_some()
            || lineage.is_before(first, second)
                && !meetings.leave_open(Place { sequence, ..first }, second, &lineage)
    });
    // Nothing orders two disks of format 8 that were never joined.
    let old = branches
        .iter()
        .filter_map(|it| it.vector.starts().last().filter(|&it| old_era(it).is_some()));
    is_ordered &= Vec::from_iter(old.map(KeyId::of_stream)).is_sorted_by(|a, b| a != b);
    let mut by_key = Vec::new();
    for of_key in starts.chunk_by(|&a, &b| KeyId::of_stream(a) == KeyId::of_stream(b)) {
        let eras = Vec::from_iter(of_key.chunk_by(|&a, &b| match old_era(b) {
            Some(era) => era == u8::MAX || old_era(a) == Some(era),
            None => !Place { start: b, sequence: 1 }.opens_disk(),
        }));
        let (earlier, merged) =
            (&eras[..eras.len() - 1], eras.len().saturating_sub(LAST_ERA_MAX + 1));
        let numbered = earlier.iter().enumerate().flat_map(|(era, starts)| {
            starts.iter().map(move |&start| (start, era.saturating_sub(merged)))
        });
        let of_key = (KeyId::of_stream(of_key[0]), (numbered.collect(), earlier.len() - merged));
        by_key.extend((!earlier.is_empty()).then_some(of_key));
        is_ordered &= merged == 0;
    }
    (by_key, is_ordered)
}

#[derive(Clone, Copy, Default)]
pub struct Turns<'a> {
    pub roster: Option<&'a Arc<Roster>>,
    /// Only what each author wrote after so many changes of key or era is given.
    pub turn: Option<(usize, &'a Eras)>,
    pub eras: Option<&'a Eras>,
}

impl Turns<'_> {
    pub fn is_repeat(self, author: MemberId, place: Place) -> bool {
        self.eras.is_some_and(|it| it.repeats.contains(&(author, place)))
    }

    pub fn is_in_turn(self, author: MemberId, start: IncarnationId) -> bool {
        let Some((turn, eras)) = self.turn else { return true };
        let key = KeyId::of_stream(start);
        let era =
            eras.by_key.get(&(author, key)).map_or(0, |it| *it.0.get(&start).unwrap_or(&it.1));
        !eras.changed.contains(author)
            && turn == self.turns_before(author, self.seniority(author, key)) + era
    }

    /// Whether an `author` may have written in a later turn.
    pub fn has_more(self, author: MemberId) -> bool {
        let keys = self.roster.and_then(|it| it.get(author)).map_or(0, |it| it.former_keys.len());
        self.turn.is_some_and(|(turn, _)| turn < self.turns_before(author, keys + 1) - 1)
    }

    /// Those of an `author`'s first so many `keys`.
    fn turns_before(self, author: MemberId, keys: usize) -> usize {
        let eras = self.turn.into_iter().flat_map(|it| &it.1.by_key);
        let earlier =
            eras.filter(|&(&(by, key), _)| by == author && self.seniority(by, key) < keys);
        keys + earlier.map(|(_, (_, last))| last).sum::<usize>()
    }

    fn seniority(self, author: MemberId, key: KeyId) -> usize {
        let member = self.roster.and_then(|it| it.get(author));
        let former = member.map_or(&[][..], |it| &it.former_keys);
        former.iter().position(|it| KeyId::of(it) == key).unwrap_or(former.len())
    }
}
