//! One segment's records, turned into the updates and gaps that a query asks for.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewatch_fleet::{IncarnationId, MemberId, Timestamp};

use super::shelf::Segment;
use super::skim::Wanted;
use super::stand::{Bounds, Stand};
use super::stretch::{Fit, Stretch, fits};
use super::turns::Turns;
use super::updates::{self, Past};
use super::{Bookmark, GAP_STREAMS_MAX, Given, Item, Pager, Query};
use crate::format8;
use crate::record::{self, Record};
use crate::state::dictionary::{Dictionary, Owner, SHARED};
use crate::state::effort::Effort;
use crate::state::holding::Holding;
use crate::state::pack::Unpack;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::source::Source;
use crate::state::vector::Place;
use crate::update::Action;

/// The last batch of each stream.
#[derive(Default)]
struct Reach(BTreeMap<IncarnationId, u64>);

#[derive(Default)]
struct Author {
    holding: Holding,
    /// What the segment before led to. The opening is assembled beside it, which saves sorting its keys again.
    before: Option<Holding>,
    /// Runs that `holding` has yet to take in.
    stretch: Option<Stretch>,
    /// What has been given, as updates or as a gap.
    accounted: Reach,
    /// How many updates have been given of batches that are not yet accounted for.
    begun: BTreeMap<Place, u32>,
    /// What records have named that could not be read.
    owed: Reach,
}

pub struct Scan<'a> {
    query: &'a Query,
    turns: Turns<'a>,
    owner: Owner<'a>,
    effort: Effort,
    authors: BTreeMap<MemberId, Author>,
}

impl<'a> Scan<'a> {
    pub fn new(
        (query, turns): (&'a Query, Turns<'a>),
        (owner, effort): (Owner<'a>, Effort),
        given: &[Given],
    ) -> Scan<'a> {
        let mut authors = BTreeMap::<_, Author>::new();
        if let Some(id) = query.author {
            authors.entry(id).or_default().begun.extend(query.begun.iter().copied());
        }
        for &(id, place, updates) in given {
            let author = authors.entry(id).or_default();
            author.accounted.extend(&[place]);
            author.begun.extend((updates > 0).then_some((following(place), updates)));
        }
        Scan { query, turns, owner, effort, authors }
    }

    pub fn after(mut self, earlier: Option<Scan>) -> Scan<'a> {
        for (id, author) in earlier.into_iter().flat_map(|it| it.authors) {
            self.authors.entry(id).or_default().before = Some(author.holding);
        }
        self
    }

    /// For a later scan to go on from.
    pub(super) fn given(&self) -> impl Iterator<Item = Given> {
        self.accounted().filter_map(|(id, place)| {
            let updates = self.authors[&id].begun.get(&following(place)).copied();
            let is_wanted = self.query.within(place.start, 0, place.sequence).is_some();
            (is_wanted || updates.is_some()).then_some((id, place, updates.unwrap_or(0)))
        })
    }

    /// For a record of an earlier segment.
    pub fn assume(&mut self, bytes: &[u8]) {
        if let Some((author, (record, _))) = record::author(bytes).zip(record::decode(bytes)) {
            self.authors.entry(author).or_default().accounted.extend(&places(&record));
        }
    }

    /// The last batch of each stream that has been given, as updates or as a gap.
    pub fn accounted(&self) -> impl Iterator<Item = (MemberId, Place)> {
        self.authors.iter().flat_map(|(&id, author)| {
            author
                .accounted
                .0
                .iter()
                .map(move |(&start, &sequence)| (id, Place { start, sequence }))
        })
    }

    /// For a snapshot that the next segment opens with, which is news only if records are missing.
    pub(super) fn check(&mut self, bytes: &[u8], pager: &mut Pager) {
        let Some(author) = record::author(bytes).filter(|&it| self.query.wants(it)) else { return };
        let accounted = &self.authors.entry(author).or_default().accounted;
        if record::decode(bytes).is_some_and(|(record, _)| !accounted.covers(&places(&record))) {
            self.take(bytes, true, pager);
        }
    }

    /// For a `segment`, whose opening may bring news too.
    pub(super) fn take_all(&mut self, segment: &Segment, here: &Bookmark, pager: &mut Pager) {
        let (opening, rest) = segment.records.split_at(segment.opening.end);
        pager.is_adrift = here.is_adrift;
        opening.iter().for_each(|it| self.take(it, here.first, pager));
        pager.is_adrift = false;
        if let Owner::Named(_) = self.owner {
            // They may be a liar's, so each is held to its hash and to what effort is left.
            return rest.iter().for_each(|it| self.take(it, true, pager));
        }
        let records = Vec::from_iter(rest.iter().filter_map(|it| self.query.decode(it)));
        for (fit, (id, record, pages)) in fits(&records).into_iter().zip(records) {
            if pager.is_full() {
                return;
            }
            self.gather(id, (record, pages), fit, pager);
        }
        Vec::from_iter(self.authors.keys().copied())
            .into_iter()
            .for_each(|id| self.fold(id, pager));
    }

    /// Puts off folding a run until its stretch ends.
    fn gather(
        &mut self,
        id: MemberId,
        (record, pages): (Record, Unpack),
        fit: Fit,
        pager: &mut Pager,
    ) {
        let query = self.query;
        let Author { stretch, holding, .. } = self.authors.entry(id).or_default();
        let is_skimmed = stretch.as_ref().is_some_and(Stretch::is_skimmed);
        let skimmed =
            (fit == Fit::MeetsToTheEnd && !is_skimmed).then(|| Stretch::skimmed(&record, query));
        let goes_on = fit != Fit::Alone && skimmed.flatten().is_none();
        if !(goes_on && stretch.as_mut().is_some_and(|it| it.extend(&record, query, holding))) {
            self.fold(id, pager);
            if fit == Fit::Alone {
                return self.replay(id, (record, pages), true, pager);
            }
            let Author { stretch, holding, .. } = self.authors.entry(id).or_default();
            let skimmed = Stretch::skimmed(&record, query).filter(|_| fit == Fit::MeetsToTheEnd);
            let skimmed =
                skimmed.and_then(|mut it| it.extend(&record, query, holding).then_some(it));
            *stretch = Some(skimmed.unwrap_or(Stretch::whole(record)));
        }
        // Another member's next reading may inherit its unit.
        let is_needed = || self.authors[&id].stretch.as_ref().is_some_and(|it| it.may_concern);
        if query.author.is_none() && is_needed() {
            self.fold(id, pager);
        }
    }

    fn fold(&mut self, id: MemberId, pager: &mut Pager) {
        let author = self.authors.entry(id).or_default();
        if let Some(stretch) = author.stretch.take().filter(|_| !pager.is_full()) {
            let snapshot = stretch.fold((self.owner, &mut self.effort), &author.holding);
            self.account(id, (stretch.record, snapshot), true, pager);
        }
    }

    fn take(&mut self, bytes: &[u8], brings_news: bool, pager: &mut Pager) {
        if let Some((id, record, pages)) = self.query.decode(bytes) {
            self.replay(id, (record, pages), brings_news, pager);
        }
    }

    fn replay(
        &mut self,
        id: MemberId,
        (record, pages): (Record, Unpack),
        brings_news: bool,
        pager: &mut Pager,
    ) {
        if pager.is_full() {
            return;
        }
        let Author { holding, before, .. } = self.authors.entry(id).or_default();
        if let Record::Discard(content) = record {
            return drop(holding.discard(content));
        }
        let before = before.take().filter(|_| !brings_news);
        let trust = (self.owner, &mut self.effort);
        let snapshot = record.replay_within(trust, pages, before.as_ref().unwrap_or(holding));
        self.account(id, (record, snapshot), brings_news, pager);
    }

    /// For a record, and the snapshot that it led to. One that `brings_news` may stand for updates that
    /// no earlier record has shown.
    fn account(
        &mut self,
        id: MemberId,
        (record, snapshot): (Record, Option<Arc<Snapshot>>),
        brings_news: bool,
        pager: &mut Pager,
    ) {
        let (query, turns) = (self.query, self.turns);
        let updates = snapshot.as_ref().map_or(Vec::new(), |it| self.updates(id, &record, it));
        let author = self.authors.entry(id).or_default();
        match (&record, &snapshot) {
            (Record::Run(..) | Record::Run8(..), None) => {
                return author.owed.extend(&places(&record));
            }
            (Record::Run(run, _) | Record::Run8(run, _), Some(end)) => {
                author.give_updates(query, (run, &end.contribution.keys), updates, pager)
            }
            _ if !brings_news => {}
            (_, Some(snapshot)) => {
                if let Some(span) = author.span_of_gap(query, snapshot) {
                    author.give_gaps((query, turns), id, span, snapshot.vector().places(), pager);
                }
            }
            (_, None) => author.give_gaps(
                (query, turns),
                id,
                (query.from, query.to),
                &places(&record),
                pager,
            ),
        }
        if pager.is_full() {
            return;
        }
        author.accounted.extend(&places(&record));
        if let Some(snapshot) = snapshot {
            author.holding.admit(&snapshot, None);
        }
    }

    /// Those of the wanted keys, if `record` is a run that led to `snapshot` and has its turn.
    fn updates(&self, id: MemberId, record: &Record, snapshot: &Snapshot) -> Vec<Past> {
        let (Record::Run(run, _) | Record::Run8(run, _)) = record else { return Vec::new() };
        let (query, Author { holding: own, accounted, .. }) = (self.query, &self.authors[&id]);
        let Some(base) = own.base_of(run) else { return Vec::new() };
        let ends @ [_, end] = [base, &snapshot.contribution];
        // A key that was written and deleted leaves no cell.
        let cells = ends.map(|it| it.packed_cell(&query.key));
        let is_unwritten =
            cells[0] == cells[1] && !cells[0].is_empty() || end.keys.slot(&query.key).is_none();
        if !self.turns.is_in_turn(run.author, run.start) || is_unwritten && !query.is_prefix {
            return Vec::new();
        }
        if self.turns.roster.and_then(|it| it.get(id)).is_some_and(|it| !snapshot.is_tied_to(it)) {
            return Vec::new();
        }
        let rewound_ms = end.rewound_ms - base.rewound_ms;
        if base.time.0.saturating_sub(rewound_ms) > query.to.0
            || end.time.0.saturating_add(rewound_ms) < query.from.0
            || query.within(run.start, accounted.reached(run.start), run.end().sequence).is_none()
        {
            return Vec::new();
        }
        let wanted = Wanted::of(query, &end.keys);
        if let Record::Run(..) = record {
            let holdings = || self.authors.values().map(|it| &it.holding);
            let is_alone = self.authors.len() == 1 && own.branches().len() == 1;
            let shown = |key: &str, held: &Source| {
                let roster = self
                    .turns
                    .roster
                    .filter(|_| !(is_alone && held.is_empty() && run.base().is_some()))?;
                updates::shown_before(run, key, roster, holdings())
            };
            let mut found =
                updates::of(run, ends, (|it| wanted.has(it), query.author.is_some()), shown);
            found.retain(|it| {
                !(matches!(it.action, Action::Add(_)) && self.turns.is_repeat(run.author, it.place))
            });
            for it in found.iter_mut().filter(|_| own.branches().len() > 1) {
                let heard = || updates::last_heard(own, base, end.keys.key(it.slot), it.time);
                it.unheard_since =
                    it.unheard_since.map(|since| since.max(heard().unwrap_or(since)));
            }
            return found;
        }
        // In that format a cell had a copy of whatever unit it kept, but for a private key's under a later signing key.
        let kept = |key: &str| {
            let roster = self.turns.roster.filter(|_| !key.starts_with(SHARED))?;
            updates::left_by_former_keys(run, base, key, roster, own)
        };
        let past = |(place, time, slot, action)| Past {
            place,
            time,
            slot,
            action,
            is_inherited: false,
            unheard_since: None,
        };
        format8::actions(run, ends, |it| wanted.has(it), kept).into_iter().map(past).collect()
    }

    /// After the last segment: what damage has taken from its end, and what was asked for by its
    /// place and never came.
    pub(super) fn finish(&mut self, pager: &mut Pager) {
        let query = self.query;
        if let Some((author, through)) = query.author.zip(query.through.as_ref()) {
            self.authors.entry(author).or_default().owed.extend(through);
        }
        self.give_owed(pager);
    }

    /// Gaps for the records that could not be read, and that no snapshot has taken in since.
    pub(super) fn give_owed(&mut self, pager: &mut Pager) {
        let query = self.query;
        for (&id, author) in &mut self.authors {
            let owed = author.owed.0.iter().map(|(&start, &sequence)| Place { start, sequence });
            let owed = Vec::from_iter(owed);
            author.give_gaps((query, self.turns), id, (query.from, query.to), &owed, pager);
        }
    }
}

impl Author {
    /// When a wanted key may have been written, by batches that `snapshot` is the first to take in.
    fn span_of_gap(&self, query: &Query, snapshot: &Snapshot) -> Option<(Timestamp, Timestamp)> {
        let (key, branches, vector) = (&*query.key, self.holding.branches(), snapshot.vector());
        let earlier: Vec<_> = branches.iter().map(|branch| Stand::of(branch)).collect();
        let Bounds { from, to, rewound_ms } = Stand::of(snapshot).bounds(&earlier);
        let before = branches.iter().filter_map(|branch| branch.contribution.cell(key));
        let before = before.filter(|cell| vector.covers(cell.place)).min_by_key(|it| it.time);
        let unaccounted = |it: &Place| it.sequence.saturating_sub(self.accounted.reached(it.start));
        // The author's own joining or compacting is a step of one batch, which writes nothing.
        let is_one_step = unaccounted(&snapshot.seal.place) == 1
            && vector.places().iter().map(unaccounted).sum::<u64>() == 1;
        if query.is_prefix {
            let mut keys =
                snapshot.contribution.keys.keys_from(key).take_while(|it| it.starts_with(key));
            let is_new =
                |key| snapshot.contribution.cell(key).is_some_and(|it| unaccounted(&it.place) > 0);
            return (!is_one_step || keys.any(|it| query.names(it) && is_new(it)))
                .then_some((from, to));
        }
        let to = match snapshot.contribution.cell(key) {
            Some(cell) if unaccounted(&cell.place) > 0 && rewound_ms == 0 => cell.time,
            Some(cell) if unaccounted(&cell.place) > 0 => to,
            _ if is_one_step => return None,
            // After a join, the cell's last write may hide those of another branch.
            Some(_) => Some(to).filter(|_| rewound_ms > 0)?,
            // It may have been deleted and compacted away. Most authors never wrote a shared key,
            // and one that drops any shows that as it shows a join.
            None if before.is_some() || !key.starts_with(SHARED) => to,
            None => Some(to).filter(|_| rewound_ms > 0)?,
        };
        // It begins at the last write that is known, so that a trend can see how late that was.
        Some((from.min(before.map_or(from, |cell| cell.time)), to))
    }

    /// For those of the batches up to `places` that are wanted and not yet accounted for.
    fn give_gaps(
        &mut self,
        (query, turns): (&Query, Turns),
        author: MemberId,
        (from, to): (Timestamp, Timestamp),
        places: &[Place],
        pager: &mut Pager,
    ) {
        let (from, to) = (from.max(query.from), to.min(query.to));
        let places = places.iter().filter(|it| from <= to && turns.is_in_turn(author, it.start));
        let ends = places.filter_map(|&Place { start, sequence }| {
            let (after, through) = query.within(start, self.accounted.reached(start), sequence)?;
            Some((Place { start, sequence: after }, Place { start, sequence: through }))
        });
        for ends in Vec::from_iter(ends).chunks(GAP_STREAMS_MAX) {
            if pager.is_full() {
                return;
            }
            let (after, through): (Vec<_>, Vec<_>) = ends.iter().copied().unzip();
            let begun = after.iter().filter_map(|&it| self.begun.get_key_value(&following(it)));
            let (begun, end) = (begun.map(|it| (*it.0, *it.1)).collect(), through.clone());
            let (after, through) = (!pager.is_adrift).then_some((after, through)).unzip();
            let gap =
                Query { author: Some(author), from, to, after, through, begun, ..query.clone() };
            if pager.offer(Item::Gap(gap)) {
                self.accounted.extend(&end);
            }
        }
    }

    /// Those of a run's `updates` that are wanted and not yet accounted for.
    fn give_updates(
        &mut self,
        query: &Query,
        (run, keys): (&Run, &Dictionary),
        updates: Vec<Past>,
        pager: &mut Pager,
    ) {
        let reached = self.accounted.reached(run.start);
        let Some((after, through)) = query.within(run.start, reached, u64::MAX) else { return };
        let is_wanted = |it: &Past| {
            (query.from..=query.to).contains(&it.time)
                && (after + 1..=through).contains(&it.place.sequence)
        };
        let mut last = (run.end(), 0);
        for Past { place, time, slot, action, is_inherited, unheard_since } in
            updates.into_iter().filter(is_wanted)
        {
            last = (place, if last.0 == place { last.1 + 1 } else { 1 });
            if self.begun.get(&place).is_some_and(|&given| last.1 <= given) {
                continue;
            }
            let (author, rest) = (run.author, keys.key(slot)[query.key.len()..].into());
            let gap = unheard_since.map(|since| Query {
                author: Some(author),
                // Its clock may have been set back meanwhile. A sequel must see how long before its span this began.
                from: since.min(time),
                to: since.max(time).min(query.to),
                after: None,
                through: None,
                begun: Vec::new(),
                ..query.clone()
            });
            let is_taken =
                pager.offer_behind(gap, Item::Update { author, rest, time, action, is_inherited });
            if pager.is_full() {
                self.accounted.extend(&[Place { sequence: place.sequence - 1, ..place }]);
                self.begun.insert(place, last.1 - u32::from(!is_taken));
                return;
            }
        }
    }
}

impl Reach {
    fn reached(&self, start: IncarnationId) -> u64 {
        self.0.get(&start).copied().unwrap_or(0)
    }

    fn covers(&self, places: &[Place]) -> bool {
        places.iter().all(|place| self.reached(place.start) >= place.sequence)
    }

    fn extend(&mut self, places: &[Place]) {
        for place in places {
            let reached = self.0.entry(place.start).or_default();
            *reached = place.sequence.max(*reached);
        }
    }
}

fn following(place: Place) -> Place {
    Place { sequence: place.sequence.saturating_add(1), ..place }
}

/// How far a record says that its author had come.
fn places(record: &Record) -> Vec<Place> {
    match record {
        Record::Run(run, _) | Record::Run8(run, _) => vec![run.end()],
        Record::Patch(_, places, _) => places.clone(),
        Record::Snapshot(manifest) => manifest.vector.places().into(),
        _ => Vec::new(),
    }
}
