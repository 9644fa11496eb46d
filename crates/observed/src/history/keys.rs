//! What a reader of history makes of an author's signing keys and disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Roster, StartId};

use super::Query;
use crate::state::dictionary::SHARED;
use crate::state::holding::Holding;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::vector::KeyId;
use crate::view::View;

/// They must fit a URL. Any other author's disks are read together.
const AUTHORS_MAX: usize = 64;

/// The authors that had several eras when a query began, each with a digest of those until they change.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan(Vec<(MemberId, Option<[u8; 8]>)>);

/// The [eras](crate::state::eras) by which a page is read.
#[derive(Debug, Clone, Default)]
pub struct Eras {
    /// By author and signing key, of those that have several.
    by_key: BTreeMap<(MemberId, KeyId), (BTreeMap<StartId, u8>, u8)>,
    /// Nothing more is given of these, since nobody knows what earlier pages had.
    changed: MemberSet,
}

impl Eras {
    /// The first page of a `query` has no `plan`, and makes one. Also gives a gap for each author that has
    /// just been found to differ from that.
    pub fn of(view: &View, query: &Query, plan: &mut Option<Plan>) -> (Eras, Vec<Query>) {
        let mut by_author = BTreeMap::<_, Vec<_>>::new();
        for it in view.snapshots().iter().filter(|it| query.wants(it.author)) {
            if let eras @ (_, 1..) = it.contribution.eras() {
                by_author.entry(it.author).or_default().push((it.key(), eras));
            }
        }
        let digest = |eras| Hash::of("observed eras", &eras).0.first_chunk().copied();
        let Plan(planned) = plan.get_or_insert_with(|| {
            let has_key = |id| {
                let mut own = view.snapshots().iter().filter(|it| it.author == id);
                own.any(|it| it.contribution.keys.slot(&query.key).is_some())
            };
            let mut authors = Vec::from_iter(by_author.iter().map(|(&id, it)| (id, digest(it))));
            authors.sort_by_cached_key(|it| !has_key(it.0));
            authors.truncate(AUTHORS_MAX);
            Plan(authors)
        });
        let (mut eras, mut gaps) = (Eras::default(), Vec::new());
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

#[derive(Clone, Copy, Default)]
pub struct Keys<'a> {
    pub roster: Option<&'a Arc<Roster>>,
    /// Only what each author wrote after so many changes of key or era is given.
    pub turn: Option<(usize, &'a Eras)>,
}

impl Keys<'_> {
    pub fn is_in_turn(self, author: MemberId, start: StartId) -> bool {
        let Some((turn, eras)) = self.turn else { return true };
        let key = KeyId::of_stream(start);
        let era =
            eras.by_key.get(&(author, key)).map_or(0, |it| *it.0.get(&start).unwrap_or(&it.1));
        !eras.changed.contains(author)
            && turn == self.turns_before(author, self.seniority(author, key)) + usize::from(era)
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
        keys + earlier.map(|(_, (_, last))| usize::from(*last)).sum::<usize>()
    }

    /// The unit and the age limit that readers showed for a private `key` before `run`, if its author
    /// had written under earlier signing keys. No cell of a later one says those.
    pub fn description(self, key: &str, run: &Run, holding: &Holding) -> Option<Source> {
        let roster = self.roster.filter(|_| !key.starts_with(SHARED))?;
        let seniority = self.seniority(run.author, run.end().key());
        let is_earlier = |it: &Snapshot| self.seniority(run.author, it.key()) < seniority;
        holding.branches().iter().find(|it| is_earlier(it))?;
        let view = View::of(roster.clone(), [holding]);
        let view = view.without(run.author, |it| !is_earlier(it) && !run.follows(it.seal.place));
        Some(view.get(key)?.source)
    }

    fn seniority(self, author: MemberId, key: KeyId) -> usize {
        let member = self.roster.and_then(|it| it.get(author));
        let former = member.map_or(&[][..], |it| &it.former_keys);
        former.iter().position(|it| KeyId::of(it) == key).unwrap_or(former.len())
    }
}
