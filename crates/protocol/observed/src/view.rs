//! Observed state as a reader sees it: every member's entries for a key, read together.
//!
//! A view is a function of the snapshots held and nothing else: no clock and no order of arrival.
//! It shares their pages, so taking one is cheap and reading it holds nobody up.

pub(crate) mod contested;
pub(crate) mod crowds;
pub(crate) mod floors;
mod reading;
pub(crate) mod rivals;
pub(crate) mod tallies;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, MemberSet, Roster, Timestamp};

pub use self::reading::{Content, Delay, Reading, STALE_AFTER};
use self::rivals::Graves;
use self::tallies::Suspects;
use crate::state::cell;
use crate::state::contribution::Contribution;
use crate::state::dictionary::SHARED;
use crate::state::facts::{self, Facts};
use crate::state::holding::Holding;
use crate::state::snapshot::Snapshot;
use crate::state::source::Quality;
use crate::state::urgent_snapshot::is_urgent;
use crate::state::vector::{KeyId, Place};

#[derive(Debug, Clone)]
pub struct View {
    pub roster: Arc<Roster>,
    /// By author, and then by signing key.
    snapshots: Vec<Arc<Snapshot>>,
    /// Beside each snapshot, its author and that one's facts.
    authors: Vec<(MemberId, Arc<OnceLock<Facts>>)>,
    /// By author, what its urgent keys are read from, if an urgent snapshot is among that.
    urgent_snapshots: BTreeMap<MemberId, Vec<Arc<Snapshot>>>,
    /// By member that has left, what it had signed before something came late under its key.
    last_saved: BTreeMap<MemberId, Vec<Arc<Snapshot>>>,
    /// The authors whose urgent keys may be as old as their others.
    set_back: MemberSet,
    /// The authors that are known to have written more, and perhaps to urgent keys.
    pub(crate) behind: MemberSet,
    /// The authors whose other keys are taken only once in each `period`, or are behind.
    pub delayed: MemberSet,
    period: Duration,
    /// The authors whose urgent snapshots are shown though their snapshots have not come when asked
    /// for.
    pub overdue: MemberSet,
    /// By writer, the removers whose floors it has yet to reach here. They are worked out when first needed.
    unmet_floors: OnceLock<BTreeMap<MemberId, MemberSet>>,
    /// The authors that have a list of sessions. A node asks four times a second, so once known they are kept current.
    listers: OnceLock<MemberSet>,
}

impl View {
    /// `holdings` are in the order of their authors.
    pub fn of<'a>(roster: Arc<Roster>, holdings: impl IntoIterator<Item = &'a Holding>) -> View {
        let branches = |it: &'a Holding| {
            it.branches().iter().map(|b| (b.clone(), (b.author, it.facts.clone())))
        };
        let (snapshots, authors) = holdings.into_iter().flat_map(branches).unzip();
        let (urgent_snapshots, set_back, delayed, period) = Default::default();
        let (behind, overdue, unmet_floors, listers) = Default::default();
        View {
            roster,
            snapshots,
            authors,
            urgent_snapshots,
            last_saved: BTreeMap::new(),
            set_back,
            behind,
            delayed,
            period,
            overdue,
            unmet_floors,
            listers,
        }
    }

    pub(crate) fn replace(&mut self, author: MemberId, holding: &Holding) {
        let (old, new) = (self.positions_of(author), holding.branches());
        self.unmet_floors.take();
        self.snapshots.splice(old.clone(), new.iter().cloned());
        self.authors.splice(old, new.iter().map(|_| (author, holding.facts.clone())));
        self.review_lister(author);
    }

    pub(crate) fn set_urgent_snapshots(
        &mut self,
        author: MemberId,
        shown: Option<Vec<Arc<Snapshot>>>,
    ) {
        self.unmet_floors.take();
        match shown {
            Some(shown) => self.urgent_snapshots.insert(author, shown),
            None => self.urgent_snapshots.remove(&author),
        };
        self.review_lister(author);
    }

    pub(crate) fn set_last_saved(&mut self, author: MemberId, saved: Vec<Arc<Snapshot>>) {
        _ = if saved.is_empty() {
            self.last_saved.remove(&author)
        } else {
            self.last_saved.insert(author, saved)
        };
    }

    pub(crate) fn listers(&self) -> &MemberSet {
        let authors = self.authors.iter().map(|it| it.0);
        self.listers.get_or_init(|| authors.filter(|&it| self.has_a_list(it)).collect())
    }

    fn review_lister(&mut self, author: MemberId) {
        let has_a_list = self.listers.get().is_some() && self.has_a_list(author);
        if let Some(listers) = self.listers.get_mut() {
            _ = if has_a_list { listers.insert(author) } else { listers.remove(author) };
        }
    }

    fn has_a_list(&self, author: MemberId) -> bool {
        let wholes = self.snapshots_of(author);
        let mut shown =
            wholes.iter().chain(self.urgent_snapshots.get(&author).into_iter().flatten());
        !wholes.is_empty() && shown.any(|it| it.contribution.keys.has_a_list)
    }

    pub(crate) fn set_delays(&mut self, set_back: MemberSet, delayed: (MemberSet, Duration)) {
        (self.set_back, (self.delayed, self.period)) = (set_back, delayed);
    }

    /// How old what it shows of a key may be, if that is not taken live. It holds for an absent key too, and for a prefix.
    pub fn delay(&self, key: &str) -> Option<Delay> {
        let delayed = if is_urgent(key) { &self.set_back } else { &self.delayed };
        let has_none = delayed.is_empty() && self.behind.is_empty();
        let all = if has_none { &[] } else { self.snapshots_under(key) };
        // An author that is behind delays only those shared keys that it has a part in.
        let has_a_part = |it: &Snapshot| !key.starts_with(SHARED) || it.has_keys_under(key);
        let own = all.iter().filter(|it| {
            delayed.contains(it.author) || self.behind.contains(it.author) && has_a_part(it)
        });
        Some(Delay { as_of: own.map(|it| it.contribution.time).min()?, period: self.period })
    }

    /// All that it is a function of, beside the roster.
    pub fn snapshots(&self) -> &[Arc<Snapshot>] {
        &self.snapshots
    }

    /// Covers every cell of every author, and not the streams by which they came to be.
    pub fn digest(&self) -> Hash {
        Hash::of("observed state", &self.roots().collect::<Vec<_>>())
    }

    /// The parts of the digest: a hash of the cells on each branch of each author.
    pub fn roots(&self) -> impl Iterator<Item = (MemberId, Hash)> {
        self.snapshots.iter().map(|snapshot| (snapshot.author, snapshot.root))
    }

    /// A shared key counts once for each author that has written it.
    pub fn cells(&self) -> usize {
        self.snapshots.iter().map(|it| it.contribution.keys.clients_keys()).sum()
    }

    /// Of all its pages.
    pub fn bytes(&self) -> usize {
        self.snapshots
            .iter()
            .flat_map(|it| it.contribution.pages())
            .map(|it| it.bytes().len())
            .sum()
    }

    /// When each author last wrote, by its own clock, as far as is known here.
    pub fn last_writes(&self) -> impl Iterator<Item = (MemberId, Timestamp)> {
        let authors = self.snapshots.chunk_by(|a, b| a.author == b.author);
        authors.filter_map(|branches| {
            branches.iter().map(|it| (it.author, it.contribution.time)).max()
        })
    }

    pub fn get(&self, key: &str) -> Option<Reading> {
        let mut reading = self.read(key)?;
        reading.delay = self.delay(key);
        if reading.delay.is_some() {
            let worse = reading.source.quality.filter(|&it| it != Quality::Good);
            reading.source.quality = worse.or(Some(Quality::Uncertain));
        }
        Some(reading)
    }

    fn read(&self, key: &str) -> Option<Reading> {
        let authors = self.snapshots_under(key).chunk_by(|a, b| a.author == b.author);
        let mut heirs = BTreeMap::from_iter(authors.filter(|it| it.len() > 1).filter_map(|own| {
            let keys = KeyId::all_of(self.roster.get(own[0].author)?);
            let seniority = |it: &&[Arc<Snapshot>]| keys.iter().position(|&key| key == it[0].key());
            let heirs = own.chunk_by(|a, b| a.key() == b.key()).max_by_key(seniority)?;
            let retired = own.iter().filter(|it| it.key() != heirs[0].key());
            let retired = Vec::from_iter(retired.map(|it| &it.contribution));
            (!retired.is_empty() && contested::is_contested(&contributions(heirs), &retired, key))
                .then_some((own[0].author, heirs))
        }));
        // Any member may change a shared key, so a thief gains nothing there.
        let owner = self
            .snapshots_under(key)
            .first()
            .filter(|_| !key.starts_with(SHARED))
            .map(|it| it.author);
        let saved = owner.and_then(|it| self.last_saved.get_key_value(&it));
        heirs.extend(
            saved.filter(|it| self.roster.active(*it.0).is_none()).map(|it| (*it.0, &it.1[..])),
        );
        let without = (!heirs.is_empty()).then(|| self.read_with(key, &heirs));
        contested::either(self.read_with(key, &BTreeMap::new()), without.flatten())
    }

    /// With `only` these of some authors' snapshots.
    fn read_with(&self, key: &str, only: &BTreeMap<MemberId, &[Arc<Snapshot>]>) -> Option<Reading> {
        let authors = self.snapshots_under(key).chunk_by(|a, b| a.author == b.author);
        let urgent_snapshots =
            Some(&self.urgent_snapshots).filter(|it| !it.is_empty() && is_urgent(key));
        let authors = authors.map(|own| {
            urgent_snapshots.and_then(|it| it.get(&own[0].author)).map_or(own, Vec::as_slice)
        });
        let authors = authors.map(|own| only.get(&own[0].author).copied().unwrap_or(own));
        let entries = authors.map(|own| (own[0].author, cell::join(&contributions(own), key)));
        let members =
            Vec::from_iter(entries.filter(|it| !it.1.is_empty() && !facts::is_hidden(key)));
        let cells = |author| {
            let own = self.snapshots_of(author);
            (own.len() > 1 || urgent_snapshots.is_some_and(|it| it.contains_key(&author)))
                .then(|| own.iter().map(|it| it.contribution.entries_of(key)).collect())
        };
        let graves = Graves::of(&members).with_wholes(&members, cells);
        let holds = |author, place| {
            let ahead = urgent_snapshots.and_then(|it| it.get(&author)).into_iter().flatten();
            ahead.chain(self.snapshots_of(author)).any(|it| it.vector().covers(place))
        };
        let unmet = if key.starts_with(SHARED) { self.unmet_floors() } else { &BTreeMap::new() };
        let is_member = |it| self.roster.active(it).is_some();
        let suspects = Suspects::of(&members, unmet, is_member, holds);
        reading::read(key, &members, (&graves, &suspects), self)
    }

    fn unmet_floors(&self) -> &BTreeMap<MemberId, MemberSet> {
        let shown =
            |it| self.urgent_snapshots.get(&it).map_or(self.snapshots_of(it), Vec::as_slice);
        self.unmet_floors.get_or_init(|| {
            let mut unmet = BTreeMap::<_, MemberSet>::new();
            for remover in self.roster.iter().flat_map(|it| shown(it.0)) {
                for (writer, floor) in floors::of(&remover.contribution, self.roster.members.len())
                {
                    if !shown(writer).iter().any(|it| it.vector().covers(floor)) {
                        unmet.entry(writer).or_default().insert(remover.author);
                    }
                }
            }
            unmet
        })
    }

    /// Whether what an author wrote to `key` at `place` can't be shown to be what the fleet has saved.
    ///
    /// A removed member may have saved more than reached anyone, or a thief of its key may have signed the last of it.
    /// Shared keys are left out of that, since they are hearsay anyway, and a counter's doubt would never end. And
    /// what only an urgent snapshot holds is a part of a batch, of which the rest may never come.
    fn is_unproven(&self, key: &str, author: MemberId, place: Place) -> bool {
        self.roster.active(author).is_none() && !key.starts_with(SHARED)
            || self.overdue.contains(author)
                && !self.snapshots_of(author).iter().any(|it| it.vector().covers(place))
    }

    /// For an author of which it has a snapshot.
    pub(crate) fn facts(&self, author: MemberId) -> &Facts {
        self.authors[self.positions_of(author).start].1.get_or_init(|| {
            let keys = self.roster.get(author).map(KeyId::all_of).unwrap_or_default();
            Facts::of(&contributions(self.snapshots_of(author)), &keys)
        })
    }

    /// The first `limit` keys that start with `prefix` and sort after `after`. Some may have been
    /// deleted.
    pub fn keys(&self, prefix: &str, after: &str, limit: usize) -> BTreeSet<&str> {
        let mut keys = BTreeSet::new();
        let whole = self.snapshots_under(prefix);
        for snapshot in whole
            .iter()
            .chain(whole.iter().filter_map(|it| self.urgent_snapshots.get(&it.author)).flatten())
            .chain(whole.iter().filter_map(|it| self.last_saved.get(&it.author)).flatten())
        {
            let candidates = snapshot.contribution.keys.keys_from(prefix.max(after));
            let candidates = candidates.filter(|key| !facts::is_hidden(key));
            for key in candidates.take_while(|key| key.starts_with(prefix)) {
                if keys.len() == limit && keys.last().is_none_or(|last| key > *last) {
                    break;
                }
                if key > after && keys.insert(key) && keys.len() > limit {
                    keys.pop_last();
                }
            }
        }
        keys
    }

    /// The first `limit` values whose keys start with `prefix` and sort after `after`.
    pub fn scan(&self, prefix: &str, after: &str, limit: usize) -> Vec<Reading> {
        let first = self.keys(prefix, after, limit);
        let next = |keys: &BTreeSet<&str>| Some(self.keys(prefix, keys.last()?, limit));
        let keys = std::iter::successors(Some(first), next).flatten();
        keys.filter_map(|key| self.get(key)).take(limit).collect()
    }

    /// Those that can have a key that starts with `prefix`.
    fn snapshots_under(&self, prefix: &str) -> &[Arc<Snapshot>] {
        let Some((name, _)) = prefix.split_once('/').filter(|_| !prefix.starts_with(SHARED)) else {
            return &self.snapshots;
        };
        self.roster.by_name(name).map_or(&[], |owner| self.snapshots_of(owner))
    }

    fn snapshots_of(&self, author: MemberId) -> &[Arc<Snapshot>] {
        &self.snapshots[self.positions_of(author)]
    }

    fn positions_of(&self, author: MemberId) -> Range<usize> {
        self.authors.partition_point(|it| it.0 < author)
            ..self.authors.partition_point(|it| it.0 <= author)
    }
}

fn contributions(branches: &[Arc<Snapshot>]) -> Vec<&Contribution> {
    branches.iter().map(|it| &it.contribution).collect()
}
