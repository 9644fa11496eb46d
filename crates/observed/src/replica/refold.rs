//! What a cell would be, had a repeated batch not been taken for a new one.
//!
//! A cell does not keep what a write replaced, but the log does, and a node keeps its own part of that
//! until others have it. So when a lost branch comes back, what this disk has written since is searched
//! for that branch's fingerprints. The cells that those batches touched are folded again from there, with
//! and without them.
//!
//! The log also has each lost branch that was joined meanwhile, so those joins are made again too.
//!
//! The second fold is used only if the first comes to the cell as it now is. So a log with a piece missing
//! changes nothing, and no repeat is taken out twice.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::sync::Arc;

use tidewatch_fleet::{MemberId, StartId, Timestamp};

use crate::idempotency::{Entry, Remembered};
use crate::precedence::{self, Digest, Intended, MARKS, Precedence};
use crate::record::{self, Record};
use crate::state::batch::{Batch, Op, Step};
use crate::state::cell::{Body, Cell, Total};
use crate::state::contribution::Contribution;
use crate::state::dictionary::SHARED;
use crate::state::fingerprints::{self, Adds, Fingerprint};
use crate::state::holding::Holding;
use crate::state::pack::Unpack;
use crate::state::run::Run;
use crate::state::snapshot::Snapshot;
use crate::state::source::{Quality, Source};
use crate::state::tag::{Dot, Tag, Word};
use crate::state::vector::{KeyId, Place, VersionVector};

/// The log as the disk has it. What can't be read is empty.
pub trait Past: Debug + Send {
    /// The records of the open segment. If that is closed meanwhile, it must be among the `closed` too.
    fn open(&self) -> Vec<Vec<u8>>;
    /// Their names, the oldest first.
    fn closed(&self) -> Vec<Timestamp>;
    fn read(&self, name: Timestamp) -> Vec<Vec<u8>>;
}

/// What some batches added, by their places, and their intents.
pub type Logged = (BTreeMap<Place, Adds>, BTreeSet<Digest>);

/// The log, with the records that are yet to reach the disk.
pub struct Written<'a> {
    past: Option<&'a dyn Past>,
    closed: Vec<Timestamp>,
    open: Vec<Vec<u8>>,
}

impl<'a> Written<'a> {
    pub fn of(past: Option<&'a dyn Past>, latest: impl Iterator<Item = Vec<u8>>) -> Self {
        let mut open = past.map(Past::open).unwrap_or_default();
        open.extend(latest);
        Written { past, closed: past.map(Past::closed).unwrap_or_default(), open }
    }

    /// The open segment comes after the closed ones.
    fn read(&self, at: usize) -> Vec<Vec<u8>> {
        match self.past.zip(self.closed.get(at)) {
            Some((past, &name)) => past.read(name),
            None => self.open.clone(),
        }
    }

    /// What the batches at these `places` added, of those that the log has, and all their intents.
    pub fn logged(&self, me: MemberId, places: &BTreeSet<Place>) -> Logged {
        let (mut found, mut intents) = (BTreeMap::new(), BTreeSet::new());
        for at in (0..=self.closed.len()).rev() {
            replay(me, &self.read(at), |next, run, intended| {
                let (Some((run, _)), next) = (run, &next.contribution) else { return };
                for (place, batch) in batches(run).filter(|it| places.contains(&it.0)) {
                    let mut adds = Adds::default();
                    intents.extend(
                        intended.get(&place).into_iter().flat_map(Intended::intents).map(|it| it.0),
                    );
                    for (_, key, op) in ops(&batch, next) {
                        intents.extend(precedence::taking(key, op));
                        match op {
                            Op::Add(amount) => adds.add(key, *amount),
                            Op::Delete => adds.delete(key),
                            _ => {}
                        }
                    }
                    found.insert(place, adds);
                }
            });
            if found.len() == places.len() {
                break;
            }
        }
        (found, intents)
    }
}

/// Shows each snapshot of ours in a `segment`, with any run that led to it and that run's base, and the intents so far.
fn replay(
    me: MemberId,
    segment: &[Vec<u8>],
    mut show: impl FnMut(&Arc<Snapshot>, Option<(&Run, &Contribution)>, &BTreeMap<Place, Intended>),
) {
    let (mut holding, mut intended) = (Holding::default(), BTreeMap::new());
    for bytes in segment.iter().filter(|it| record::author(it).is_none_or(|it| it == me)) {
        let Some((record, pages)) = record::decode(bytes) else { continue };
        if let Record::Intended(it) = record {
            intended.insert(it.place, it);
        } else if let Some(snapshot) = record.replay(pages, &holding) {
            let run = record.as_run().and_then(|run| Some((&**run, holding.base_of(run)?)));
            show(&snapshot, run, &intended);
            holding.admit(&snapshot, None);
        }
    }
}

/// The cells that repeats wrote, as they would be without them, and the intents that only they made.
#[derive(Debug, Default)]
pub struct Undone {
    pub cells: BTreeMap<String, Option<Cell>>,
    pub intents: Vec<(Digest, Option<StartId>)>,
    /// Those of the repeats.
    pub places: BTreeSet<Place>,
}

/// A look through the log for the batches of `tip` that a lost branch has too.
pub struct Search<'a> {
    pub me: MemberId,
    pub tip: &'a Contribution,
    /// The lost branch's.
    pub key: KeyId,
    pub fingerprints: BTreeSet<Fingerprint>,
    /// Another key's batches have other fingerprints, and are found by their idempotency keys.
    pub places: BTreeSet<Place>,
    /// The repeats of other lost branches, which have been taken out since this start.
    pub earlier: &'a BTreeSet<Place>,
    /// The tip's, of other disks' batches. A join has taken out any repeat of those, perhaps in an earlier start.
    pub firsts: BTreeMap<Fingerprint, Place>,
    /// This disk's streams, each with how much of it the lost branch has.
    pub streams: BTreeMap<StartId, u64>,
    pub precedence: &'a Precedence,
}

/// What the batches since the first repeat have done.
#[derive(Default)]
struct Traces {
    by_key: BTreeMap<String, Trace>,
    /// The repeats', each with the stream in which it had last been made before. None if another batch
    /// of this disk's has made it since.
    intents: BTreeMap<Digest, Option<Option<StartId>>>,
    /// Those of repeats that have yet to be taken out.
    new_intents: BTreeSet<Digest>,
    places: BTreeSet<Place>,
    /// Other disks' branches that came since, and that the tip has joined. They may have heard of earlier repeats.
    joined: Vec<Arc<Snapshot>>,
    /// What this disk's last run led to.
    last: Option<Contribution>,
    /// By their intents, the marks of those keys.
    marks: BTreeMap<Digest, (String, Quality)>,
    /// A segment may be read twice.
    followed: BTreeMap<StartId, u64>,
}

/// A cell with every batch, without the earlier repeats, and without any.
type Folds = [Option<Cell>; 3];

struct Trace {
    /// The first repeat that touched the cell.
    since: Place,
    /// None if it can't be followed.
    folds: Option<Folds>,
    /// That of the contribution in which they were last followed.
    vector: Arc<VersionVector>,
    has_new_repeats: bool,
    has_other_writes: bool,
    /// The tombstones for former keys that other batches, and that repeats, may have left.
    for_former_keys: [BTreeSet<Tag>; 2],
    /// Those that the repeats' ops may stand for.
    intents: BTreeSet<Digest>,
}

impl Search<'_> {
    /// A cell that anything else has changed, or that `is_met`, is left as it is.
    pub fn undo<'w>(
        mut self,
        written: impl FnOnce() -> Written<'w>,
        remembered: &Remembered,
        is_met: impl Fn(&str, &Cell) -> bool,
    ) -> Undone {
        if self.fingerprints.is_empty() || self.streams.is_empty() {
            return Undone::default();
        }
        let log = written();
        let mut first = None;
        self.recognise(|| remembered.entries());
        for at in (0..=log.closed.len()).rev() {
            let segment = log.read(at);
            self.recognise(|| entries(&segment));
            first = self.has_repeat(&segment).then_some(at).or(first);
            if self.opens_before_the_fork(&segment) {
                break;
            }
        }
        let mut traces = Traces::default();
        for at in first.into_iter().flat_map(|first| first..=log.closed.len()) {
            replay(self.me, &log.read(at), |next, run, intended| {
                if self.tip.vector.covers_all(next.vector())
                    && traces.places.iter().any(|&it| !next.vector().covers(it))
                    && !traces.joined.iter().any(|it| it.vector().covers_all(next.vector()))
                {
                    traces.joined.retain(|it| !next.vector().covers_all(it.vector()));
                    traces.joined.push(next.clone());
                    traces.trace_intents(next);
                }
                if let Some((run, base)) = run.filter(|it| self.tip.vector.covers(it.0.end())) {
                    self.follow_run(run, [base, &next.contribution], intended, &mut traces);
                }
            });
        }
        let keys = Vec::from_iter(traces.by_key.keys().cloned());
        self.follow_joins(keys.iter().map(String::as_str), self.tip, &mut traces);
        traces.places.extend(self.places);
        traces.undone(self.tip, is_met)
    }

    fn recognise(&mut self, entries: impl FnOnce() -> Vec<Entry>) {
        if self.streams.keys().all(|&it| KeyId::of_stream(it) != self.key) {
            let is_repeat = |it: &Entry| {
                self.is_unheard(it.place) && self.fingerprints.contains(&it.fingerprint(self.key))
            };
            let repeats = Vec::from_iter(entries().into_iter().filter(is_repeat));
            self.places.extend(repeats.iter().map(|it| it.place));
        }
    }

    fn own<'r>(&self, segment: &'r [Vec<u8>]) -> impl Iterator<Item = Record> + use<'r> {
        let me = Some(self.me);
        let own = segment.iter().filter(move |it| record::author(it) == me);
        own.filter_map(|it| Some(record::decode(it)?.0))
    }

    fn is_unheard(&self, place: Place) -> bool {
        self.streams.get(&place.start).is_some_and(|&heard| place.sequence > heard)
    }

    fn is_earlier(&self, (place, batch): &(Place, Batch)) -> bool {
        self.earlier.contains(place)
            || batch.fingerprint().and_then(|it| self.firsts.get(&it)).is_some_and(|it| it != place)
    }

    fn is_repeat(&self, it @ (place, batch): &(Place, Batch)) -> bool {
        self.is_unheard(*place)
            && self.tip.vector.covers(*place)
            && (self.is_earlier(it)
                || match place.key() == self.key {
                    true => batch.fingerprint().is_some_and(|it| self.fingerprints.contains(&it)),
                    false => self.places.contains(place),
                })
    }

    fn has_repeat(&self, segment: &[Vec<u8>]) -> bool {
        self.own(segment)
            .any(|it| it.as_run().is_some_and(|run| batches(run).any(|it| self.is_repeat(&it))))
    }

    fn opens_before_the_fork(&self, segment: &[Vec<u8>]) -> bool {
        let is_after = |record| match record {
            Record::Snapshot(it) => it.vector.places().iter().any(|&it| self.is_unheard(it)),
            _ => false,
        };
        let opening = segment.get(..=record::opening_snapshots(segment));
        record::opening_of(segment).and(opening).is_some_and(|it| !self.own(it).any(is_after))
    }

    /// Joins to the folds of these `keys` the branches that `real` has taken in since they were last followed.
    /// The repeats' intents have no part in that.
    fn follow_joins<'k>(
        &self,
        keys: impl Iterator<Item = &'k str>,
        real: &Contribution,
        traces: &mut Traces,
    ) {
        let Traces { by_key, joined, intents, .. } = traces;
        let (mut without_repeats, vector) = (None, LazyCell::new(|| Arc::new(real.vector.clone())));
        for key in keys.take_while(|_| !joined.is_empty()) {
            let Some(trace) = by_key.get_mut(key).filter(|it| real.vector.covers(it.since)) else {
                continue;
            };
            let is_new = |it: &&Arc<Snapshot>| {
                real.vector.covers_all(it.vector()) && !trace.vector.covers_all(it.vector())
            };
            let branches = Vec::from_iter(joined.iter().filter(is_new));
            let (Some([_, corrected, rest]), Some(first)) = (&trace.folds, branches.first()) else {
                continue;
            };
            let without_repeats = without_repeats.get_or_insert_with(|| {
                let mut precedence = self.precedence.clone();
                for (&intent, before) in intents.iter() {
                    before.inspect(|&it| precedence.take_back(intent, first.key(), it));
                }
                precedence
            });
            let join = |cell: &Option<Cell>, precedence: &Precedence| {
                let (mut cell, mut knows) = (cell.clone(), VersionVector::clone(&trace.vector));
                for branch in &branches {
                    let since = precedence.since(branch.vector(), &[branch.key()]);
                    let theirs = branch.contribution.cell(key).map(spelt_out);
                    cell = since.join(self.me, key, (cell, &knows), (theirs, branch.vector()));
                    cell.iter_mut()
                        .filter(|it| !since.wrote(it))
                        .for_each(|it| it.worsen(since.marked(key)));
                    knows.absorb(branch.vector());
                }
                cell
            };
            let cell = real.cell(key).map(spelt_out);
            let corrected = join(corrected, self.precedence);
            if are_alike(&corrected, &cell) {
                // A restore forgets the intents with which that join was made.
                let rest = remarked(join(rest, without_repeats), [&corrected, &cell]);
                (trace.folds, trace.vector) = (Some([cell.clone(), cell, rest]), vector.clone());
            }
        }
    }

    fn follow_run(
        &self,
        run: &Run,
        [base, next]: [&Contribution; 2],
        intended: &BTreeMap<Place, Intended>,
        traces: &mut Traces,
    ) {
        let followed = traces.followed.entry(run.start).or_default();
        if *followed >= run.end().sequence {
            return;
        }
        *followed = run.end().sequence;
        let batches = Vec::from_iter(batches(run).filter(|it| !base.vector.covers(it.0)));
        let mut touched = BTreeSet::new();
        let vector = LazyCell::new(|| Arc::new(next.vector.clone()));
        for batch in &batches {
            let is_repeat = self.is_repeat(batch);
            for (_, key, _) in ops(&batch.1, next) {
                if is_repeat && !traces.by_key.contains_key(key) {
                    traces
                        .by_key
                        .insert(key.into(), Trace::new(batch.0, base.cell(key), vector.clone()));
                    traces
                        .marks
                        .extend(MARKS.map(|it| (precedence::marking(key, it), (key.into(), it))));
                }
                touched.insert(key);
            }
        }
        // The tip may have joined another disk's runs, which say nothing of this one's cells.
        self.follow_joins(touched.iter().copied(), base, traces);
        touched.retain(|&key| {
            let trace = traces.by_key.get_mut(key).filter(|it| next.vector.covers(it.since));
            trace.map(|it| (it.meet(&base.cell(key)), it.vector = vector.clone())).is_some()
        });
        let mut time = base.time;
        for it @ (place, batch) in &batches {
            let (is_repeat, intended) = (self.is_repeat(it), intended.get(place));
            let is_earlier = is_repeat && self.is_earlier(it);
            traces.places.extend(is_repeat.then_some(*place));
            time = batch.time(time);
            // Once a segment is thinned, its ops are all that is known.
            let shown = ops(batch, next).filter_map(|(_, key, op)| precedence::taking(key, op));
            let intents = intended.map_or_else(
                || BTreeMap::from_iter(shown.map(|it| (it, None))),
                |it| it.intents().collect(),
            );
            for (position, key, op) in ops(batch, next).filter(|it| touched.contains(it.1)) {
                let nonce = if key.starts_with(SHARED) { batch.nonce } else { 0 };
                let at = (Dot { place: *place, nonce }, position);
                let is_given = |word| intents.contains_key(&precedence::giving(key, word));
                let trace = traces.by_key.get_mut(key).expect("only those are left");
                trace.note((self.me, key), op, is_repeat);
                trace.has_new_repeats |= is_repeat && !is_earlier;
                trace.folds = (trace.folds.take()).and_then(|it| {
                    fold(it, (op.clone(), at, time), [is_earlier, is_repeat], is_given)
                });
            }
            // A mark that found no value would have found one that a repeat had deleted.
            let marks =
                intents.keys().filter(|_| !is_earlier).filter_map(|it| traces.marks.get(it));
            for (key, quality) in marks {
                if let Some(trace) = traces.by_key.get_mut(key)
                    && let Some([all, corrected, rest]) = &mut trace.folds
                    && all.as_ref().and_then(Cell::source).is_none()
                {
                    let rest = rest.as_mut().filter(|_| !is_repeat);
                    corrected.iter_mut().chain(rest).for_each(|it| it.worsen(Some(*quality)));
                    trace.has_new_repeats |= is_repeat;
                }
            }
            for (intent, before) in intents {
                if is_repeat {
                    traces.intents.entry(intent).or_insert(Some(before));
                    traces.new_intents.extend((!is_earlier).then_some(intent));
                } else if let Some(made) = traces.intents.get_mut(&intent)
                    && self.streams.contains_key(&place.start)
                {
                    *made = None;
                }
            }
        }
        if traces.places.first().is_some_and(|&it| next.vector.covers(it)) {
            traces.last = Some(next.clone());
        }
    }
}

impl Traces {
    /// A repeated deletion or mark that found nothing is in no batch, but has met its key in a `branch` that was joined.
    fn trace_intents(&mut self, branch: &Snapshot) {
        let Some((last, &since)) = self.last.as_ref().zip(self.places.first()) else { return };
        let vector = Arc::new(last.vector.clone());
        for (key, _) in branch.contribution.entries().take_while(|_| !self.new_intents.is_empty()) {
            let marks = MARKS.map(|it| precedence::marking(key, it));
            let mut intents = marks.into_iter().chain(precedence::taking(key, &Op::Delete));
            if intents.any(|it| self.new_intents.contains(&it) && self.intents[&it].is_some()) {
                let new = || Trace::new(since, last.cell(key), vector.clone());
                self.by_key.entry(key.into()).or_insert_with(new).has_new_repeats = true;
            }
        }
    }

    fn undone(mut self, tip: &Contribution, is_met: impl Fn(&str, &Cell) -> bool) -> Undone {
        let mut cells = BTreeMap::new();
        for (key, mut trace) in self.by_key {
            let now = tip.cell(&key);
            trace.meet(&now);
            let is_met = now.as_ref().is_some_and(|it| is_met(&key, it));
            let Some([.., mut rest]) = trace.folds.filter(|_| trace.has_new_repeats && !is_met)
            else {
                trace.intents.iter().for_each(|it| _ = self.intents.remove(it));
                continue;
            };
            if let Some((rest, now)) = rest.as_mut().zip(now) {
                rest.correct(&now);
                // Another batch leaves no tombstone where a repeat has left one.
                if trace.has_other_writes {
                    let [needed, mut needless] = trace.for_former_keys;
                    needless.retain(|it| !needed.contains(it) && !rest.tombstones.contains_key(it));
                    rest.tombstones = now.tombstones;
                    rest.tombstones.retain(|it, _| !needless.contains(it));
                }
            }
            cells.insert(key, rest);
        }
        let intents = self.intents.into_iter().filter_map(|(it, before)| Some((it, before?)));
        Undone { cells, intents: intents.collect(), places: self.places }
    }
}

impl Trace {
    fn new(since: Place, before: Option<Cell>, vector: Arc<VersionVector>) -> Trace {
        let before = before.map(spelt_out);
        let (folds, (for_former_keys, intents)) =
            (Some([before.clone(), before.clone(), before]), Default::default());
        Trace {
            since,
            folds,
            vector,
            has_new_repeats: false,
            has_other_writes: false,
            for_former_keys,
            intents,
        }
    }

    fn note(&mut self, (me, key): (MemberId, &str), op: &Op, is_repeat: bool) {
        self.has_other_writes |= !is_repeat && !matches!(op, Op::Bury(_));
        self.for_former_keys[usize::from(is_repeat)].extend(match op {
            Op::Delete => vec![Tag::of_former_keys(me, None)],
            Op::Remove(element) => vec![Tag::of_former_keys(me, Some(element))],
            Op::Bury(tags) => Vec::from_iter(tags.iter().copied().filter(|it| {
                it.author == me && (key.starts_with(SHARED) || !it.dot.is_of_words())
            })),
            _ => Vec::new(),
        });
        if is_repeat {
            let words = [Word::Unit, Word::AgeLimit].map(|it| precedence::giving(key, it));
            self.intents.extend(words.into_iter().chain(precedence::taking(key, op)));
        }
    }

    /// Holds the first fold to what the cell really was. That may be without the earlier repeats by now, or have
    /// been through a join that could not be made again.
    fn meet(&mut self, real: &Option<Cell>) {
        fn said(cell: &Option<Cell>) -> Option<(Dot, &Body)> {
            cell.as_ref().filter(|it| it.body.kind().is_some()).map(|it| (it.dot, &it.body))
        }
        if let Some([all, corrected, rest]) = self.folds.take_if(|it| said(&it[0]) != said(real)) {
            let real = real.clone().map(spelt_out);
            let folds = match are_alike(&corrected, &real) {
                true => Some([real.clone(), reworded(rest, [&corrected, &real])]),
                false => real.and_then(|real| {
                    [all, corrected].into_iter().map(|it| [it, rest.clone()]).find_map(|it| {
                        through_a_join(&it, &real).or_else(|| set_through_a_join(&it, &real))
                    })
                }),
            };
            self.folds = folds.map(|[real, rest]| [real.clone(), real, rest]);
        }
    }
}

/// Whether they differ only as a correction leaves them, which renames insertions and totals, and in the
/// words that another branch has given a reading.
fn are_alike(a: &Option<Cell>, b: &Option<Cell>) -> bool {
    let [a, b] = [a, b].map(|it| it.as_ref().filter(|it| it.body != Body::Deleted));
    let Some((a, b)) = a.zip(b) else { return a.or(b).is_none() };
    let amount = |(place, total): (&Place, &Total)| (place.start, total.amount);
    a.dot == b.dot
        && match (&a.body, &b.body) {
            (Body::Counter(a), Body::Counter(b)) => a.iter().map(amount).eq(b.iter().map(amount)),
            (Body::Set(a), Body::Set(b)) => a.iter().map(|it| it.0).eq(b.iter().map(|it| it.0)),
            (Body::Register(a, _), Body::Register(b, _)) => a == b,
            _ => false,
        }
}

/// The `rest`, with the words in which a cell has changed.
fn reworded(mut rest: Option<Cell>, change: [&Option<Cell>; 2]) -> Option<Cell> {
    if let [Some(old), Some(new)] = change.map(|it| it.as_ref().and_then(Cell::source))
        && let Some(Cell { body: Body::Register(_, source), .. }) = &mut rest
    {
        let changed = [Word::Unit, Word::AgeLimit].into_iter().filter(|&it| !old.agrees(it, new));
        changed.for_each(|word| source.copy(word, new));
    }
    rest
}

/// The `rest`, with any quality that its value has been given in a cell's change.
fn remarked(mut rest: Option<Cell>, [old, new]: [&Option<Cell>; 2]) -> Option<Cell> {
    let quality = |cell: &Option<Cell>| cell.as_ref()?.source()?.quality;
    if let Some((rest, real)) = rest.as_mut().zip(new.as_ref())
        && rest.dot == real.dot
        && quality(old) != quality(new)
    {
        rest.worsen(quality(new));
    }
    rest
}

/// The folds of a `joined` counter, if that still has the totals in which they differ.
fn through_a_join([all, rest]: &[Option<Cell>; 2], joined: &Cell) -> Option<[Option<Cell>; 2]> {
    let totals = |cell: &Option<Cell>| match cell.as_ref().map(|it| &it.body) {
        Some(Body::Counter(totals)) => Some(totals.clone()),
        None | Some(Body::Deleted) => Some(BTreeMap::<Place, Total>::new()),
        _ => None,
    };
    let rest = totals(rest)?.into_iter().map(|(place, total)| (place.start, total.amount));
    let (mut rest, mut without) = (BTreeMap::from_iter(rest), joined.clone());
    let Body::Counter(real) = &mut without.body else { return None };
    for (place, total) in Some(totals(all)?).filter(|it| !it.is_empty())? {
        let amount = rest.remove(&place.start).unwrap_or(0);
        if amount != total.amount {
            real.get_mut(&place).filter(|it| it.amount == total.amount)?.amount = amount;
        }
    }
    rest.is_empty().then(|| [Some(joined.clone()), Some(without)])
}

/// The folds of a `joined` set, if that still has insertions of the repeats'. What those removed stays so,
/// since the join does not show whether its other branch had removed that too.
fn set_through_a_join([all, rest]: &[Option<Cell>; 2], joined: &Cell) -> Option<[Option<Cell>; 2]> {
    let [all, rest] =
        [all, rest].map(|it| BTreeSet::from_iter(it.iter().flat_map(Cell::insertions)));
    let (repeated, mut left): (Vec<_>, Vec<_>) =
        joined.insertions().partition(|it| all.contains(it) && !rest.contains(it));
    let repeated = BTreeSet::from_iter(repeated.into_iter().map(|it| it.0));
    repeated.first()?;
    left.extend(rest.into_iter().filter(|it| repeated.contains(it.0)));
    let without = Cell { body: Body::Set(left.into_iter().collect()), ..joined.clone() };
    Some([Some(joined.clone()), Some(without)])
}

/// None if the op does not fit.
fn fold(
    [all, corrected, rest]: Folds,
    (mut op, at, time): (Op, (Dot, u32), Timestamp),
    [is_earlier, is_repeat]: [bool; 2],
    is_given: impl Fn(Word) -> bool,
) -> Option<Folds> {
    match &mut op {
        Op::Bury(_) => return Some([all, corrected, rest]),
        Op::Prune(garbage) => {
            garbage.tombstones.clear();
            let after = Cell::after(all.clone(), op, at, time).ok()?;
            let [corrected, rest] =
                [corrected, rest].map(|it| it.map(|it| pruned(it, all.as_ref(), &after)));
            return Some([Some(after), corrected, rest]);
        }
        _ => {}
    }
    let copied = match &op {
        Op::Set(_, Source { marks: Some(it), .. }) => Some(it.tag),
        _ => None,
    };
    let has_that = |cell: &Option<Cell>| {
        cell.as_ref()
            .zip(copied)
            .is_some_and(|(cell, it)| cell.origin(it.author).is_some_and(|origin| origin.tag == it))
    };
    let marks_its_own = has_that(&all);
    let all = Cell::after(all, op.clone(), at, time).ok()?;
    // It says only what had changed, perhaps since a repeat.
    if let (Op::Set(_, said), Some(source)) = (&mut op, all.source()) {
        if is_given(Word::Unit) {
            said.unit = Some(source.unit.clone().unwrap_or_default());
        }
        if is_given(Word::AgeLimit) {
            said.stale_after_s = source.stale_after_s;
        }
    }
    let after = |mut cell: Option<Cell>, is_left_out: bool| {
        // Without the repeat, a mark would have found what that replaced.
        if let Some(Tag { author, .. }) = copied
            && marks_its_own
            && !is_left_out
            && !has_that(&cell)
        {
            let Some(marks) = cell.as_ref().and_then(|it| it.origin(author)) else {
                return Some(cell);
            };
            let mut mark = Cell { dot: at.0, time, overrides: all.overrides.clone(), ..cell? };
            if let Body::Register(_, source) = &mut mark.body {
                (source.quality, source.marks) = (all.source()?.quality, Some(marks));
            }
            return Some(Some(mark));
        }
        if !is_left_out {
            return Cell::after(cell, op.clone(), at, time).ok().map(Some);
        }
        // A backup from after this add knows the total by this place.
        if let (Op::Add(_), Some(cell)) = (&op, &mut cell) {
            cell.pass_over(at.0.place);
        }
        Some(cell)
    };
    let [corrected, rest] = [after(corrected, is_earlier)?, after(rest, is_repeat)?];
    Some([Some(all), corrected, rest])
}

/// The `rest`, less what another member has taken from the whole cell, which that left as it is `after`.
fn pruned(mut rest: Cell, before: Option<&Cell>, after: &Cell) -> Cell {
    match (&mut rest.body, before.map(|it| &it.body), &after.body) {
        (_, None | Some(Body::Deleted), _) => {}
        (body, _, Body::Deleted) => *body = Body::Deleted,
        (Body::Counter(totals), Some(Body::Counter(before)), Body::Counter(after)) => {
            let gone = before.keys().filter(|it| !after.contains_key(it));
            gone.for_each(|gone| totals.retain(|it, _| it.start != gone.start));
        }
        (Body::Set(set), Some(Body::Set(before)), Body::Set(after)) => {
            let mut gone = BTreeSet::from_iter(before.iter().map(|it| it.0));
            after.iter().for_each(|it| _ = gone.remove(it.0));
            *set = set.iter().filter(|it| !gone.contains(it.0)).collect();
        }
        _ => {}
    }
    rest
}

fn entries(segment: &[Vec<u8>]) -> Vec<Entry> {
    let notes = segment.iter().filter(|it| record::author(it).is_none());
    let keyed = notes.filter_map(|it| match record::decode(it)?.0 {
        Record::Keyed(entries) => Some(entries),
        _ => None,
    });
    keyed.flatten().collect()
}

fn batches(run: &Run) -> impl Iterator<Item = (Place, Batch)> {
    let mut rest = Unpack(&run.batches);
    (run.after.saturating_add(1)..=run.end().sequence).map_while(move |sequence| {
        Some((Place { start: run.start, sequence }, Batch::unpack(&mut rest).ok()?.0))
    })
}

/// Those on clients' keys, each after its position and its key. The batch led to `next`.
fn ops<'a>(
    batch: &'a Batch,
    next: &'a Contribution,
) -> impl Iterator<Item = (u32, &'a str, &'a Op)> {
    let ops = batch.steps.iter().zip(0..).filter_map(|(step, position)| match step {
        Step::Apply(slot, op) => Some((position, next.keys.key(*slot), op)),
        Step::Define(_) => None,
    });
    ops.filter(|it| !fingerprints::is_register(it.1))
}

/// A set's bytes name streams by the vector that they came with, and this can be packed by any.
fn spelt_out(mut cell: Cell) -> Cell {
    if let Body::Set(set) = &mut cell.body {
        *set = set.iter().collect();
    }
    cell
}
