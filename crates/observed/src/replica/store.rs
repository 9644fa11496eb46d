//! Every author's holding, and the log that makes them durable.
//!
//! What a node admits it may show and pass on at once, since its author has it saved. But it
//! *claims* to hold a snapshot only once that is flushed.
//!
//! A second branch of one author is *withheld* from readers for a while. Only its author knows what
//! the later of the two has removed or repeated of the earlier, and its join is soon to follow.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, MEMBERS_MAX, MemberId, MemberSet, Now, StartId, Timestamp};

use super::refold::{Logged, Past, Search, Undone, Written};
use super::{Chore, Output};
use crate::changes::Changes;
use crate::idempotency::{Added, Doubtful, Entry, IdempotencyKey, REMEMBERED_MAX, Remembered};
use crate::precedence::{Digest, Precedence};
use crate::record::{self, Opening, Record};
use crate::state::cell::Cell;
use crate::state::contribution::Contribution;
use crate::state::fingerprints::Fingerprint;
use crate::state::holding::Holding;
use crate::state::run::Run;
use crate::state::snapshot::{Mark, Snapshot};
use crate::state::vector::{KeyId, Place, VersionVector};
use crate::update::Update;

/// What was received can be had again, so it waits this long for a flush to share.
const FLUSH_EVERY: Duration = Duration::from_secs(1);
/// With this much waiting for a slow disk, the node takes in no more.
const UNSAVED_BYTES_MAX: usize = 4 << 20;
/// What start-up may have to replay, unless the state itself is larger: about half a second.
const SEGMENT_BYTES: usize = 8 << 20;

#[derive(Debug, Default)]
struct Kept {
    holding: Holding,
    claimed: Vec<Mark>,
    withholding: Option<Withholding>,
}

/// Of one signing key's branches, only those that take in `shown` are read.
#[derive(Debug, Clone, Copy)]
struct Withholding {
    shown: Place,
    /// From the first turn at which it is seen, or the last at which its join could not have come.
    since: Option<Duration>,
}

impl Kept {
    /// As [`Holding::admit`].
    fn admit(
        &mut self,
        snapshot: &Arc<Snapshot>,
        run: Option<&Arc<Run>>,
    ) -> Option<Vec<Arc<Snapshot>>> {
        let place = snapshot.seal.place;
        let before = Vec::from_iter(self.holding.branches_near(place).map(|it| it.seal.place));
        let replaced = self.holding.admit(snapshot, run)?;
        if self.holding.branches_near(place).count() == 1 {
            self.withholding.take_if(|it| it.shown.key() == place.key());
        } else if let [shown] = before[..] {
            self.withholding.get_or_insert(Withholding { shown, since: None });
        } else if let Some(it) = &mut self.withholding
            && snapshot.vector().covers(it.shown)
            && replaced.iter().any(|old| old.seal.place == it.shown)
        {
            it.shown = place;
        }
        Some(replaced)
    }
}

#[derive(Debug, Default)]
struct Segment {
    opening: Option<Opening>,
    /// The uptime at which this start first wrote to it.
    since: Option<Duration>,
    /// The name to close it under if it has no opening. Only the first of all goes by the clock.
    next_name: Option<Timestamp>,
    /// Of all that was logged after the snapshots that it opens with.
    bytes: usize,
}

#[derive(Debug)]
pub struct Store {
    me: MemberId,
    authors: Vec<Kept>,
    nobody: Kept,
    pub changes: Changes,
    remembered: Remembered,
    pub doubtful: Doubtful,
    pub past: Option<Box<dyn Past>>,
    /// Our own branches as the log opened with them, whose repeats an earlier start has looked for.
    searched: Vec<VersionVector>,
    /// The repeats that this start has taken out.
    undone: BTreeSet<Place>,
    pub precedence: Precedence,
    pub has_been_away: bool,
    segment: Segment,
    /// Nodes that see the same traffic should not all write out their state in the same second.
    segment_bytes: usize,
    unsaved: Vec<Vec<u8>>,
    unsaved_bytes: usize,
    unsaved_authors: MemberSet,
    /// What may be claimed once the flush under way is done.
    saving: Option<Vec<(MemberId, Vec<Mark>)>>,
    /// Those of its records that are ours, or nobody's.
    saving_own: Vec<Vec<u8>>,
    saved_at: Duration,
    pub flushes: u64,
}

impl Store {
    /// A record that does not fit, because damage took an earlier one, is left for peers to mend.
    pub fn recover(me: MemberId, start: StartId, records: Vec<Vec<u8>>) -> Store {
        let mut store = Store {
            me,
            authors: Vec::new(),
            nobody: Kept::default(),
            changes: Changes::new(start),
            remembered: Remembered::default(),
            doubtful: Doubtful::default(),
            past: None,
            searched: Vec::new(),
            undone: BTreeSet::new(),
            precedence: Precedence::default(),
            has_been_away: false,
            segment: Segment::default(),
            segment_bytes: SEGMENT_BYTES - start.0 as usize % (SEGMENT_BYTES / 2),
            unsaved: Vec::new(),
            unsaved_bytes: 0,
            unsaved_authors: MemberSet::new(),
            saving: None,
            saving_own: Vec::new(),
            saved_at: Duration::ZERO,
            flushes: 0,
        };
        store.segment.opening = record::opening_of(&records);
        let later = records.iter().skip(1 + record::opening_snapshots(&records));
        store.segment.bytes = later.map(Vec::len).sum();
        let (mut keyed, mut noted, mut added) = (Vec::new(), Vec::new(), Vec::new());
        let opening = records.iter().skip(1).take(record::opening_snapshots(&records));
        for bytes in opening.filter(|it| record::author(it) == Some(me)) {
            if let Some((Record::Snapshot(manifest), _)) = record::decode(bytes) {
                store.searched.push(manifest.vector);
            }
        }
        for bytes in records {
            let Some((record, pages)) = record::decode(&bytes) else { continue };
            if let Record::Keyed(entries) = record {
                keyed.extend(entries);
            } else if let Record::Noted(notes) = record {
                noted.extend(notes);
            } else if let Record::Renoted(notes) = record {
                noted = notes;
            } else if let Record::Added(more) = record {
                added.extend(more);
            } else if let Record::Restored = record {
                noted.clear();
            } else if let Some(author) =
                record::author(&bytes).filter(|it| it.index() < MEMBERS_MAX)
            {
                let kept = store.kept_mut(author);
                if let Record::Discard(content) = record {
                    kept.holding.discard(content);
                } else if let Some(snapshot) = record.replay(pages, &kept.holding) {
                    kept.admit(&snapshot, record.as_run());
                }
            }
        }
        keyed.retain(|entry| store.holding(me).covers(entry.place));
        keyed.into_iter().for_each(|entry| store.remembered.insert(entry));
        added.retain(|it| store.holding(me).covers(it.place));
        added.into_iter().for_each(|it| store.doubtful.insert(it));
        noted.retain(|note| store.holding(me).covers(note.place));
        noted.iter().for_each(|note| store.precedence.insert(note));
        // Either of our own may hold what a client was told is saved.
        store.kept_mut(me).withholding = None;
        store.authors.iter_mut().for_each(|author| author.claimed = author.holding.marks());
        store
    }

    /// A log that would sort before the `newest` closed segment is given a new name.
    pub fn follow_segment(&mut self, newest: Timestamp) {
        self.segment.opening.take_if(|opening| opening.name < newest);
        self.segment.next_name = Some(newest.after(Duration::from_millis(1)));
    }

    pub fn holding(&self, author: MemberId) -> &Holding {
        &self.kept(author).holding
    }

    pub fn claimed(&self, author: MemberId) -> &[Mark] {
        &self.kept(author).claimed
    }

    pub fn holdings(&self) -> impl Iterator<Item = &Holding> {
        self.authors.iter().map(|author| &author.holding)
    }

    pub fn is_withheld(&self, branch: &Snapshot) -> bool {
        let Kept { holding, withholding, .. } = self.kept(branch.author);
        withholding.is_some_and(|Withholding { shown, .. }| {
            branch.key() == shown.key() && !branch.vector().covers(shown) && holding.covers(shown)
        })
    }

    /// Begins the wait afresh for each author that `is_cut_off` from here. False if none is waited for.
    pub fn put_off_joins(&mut self, is_cut_off: impl Fn(MemberId) -> bool) -> bool {
        let waits = (0..).map(MemberId).zip(&mut self.authors).filter(|it| is_cut_off(it.0));
        waits.filter_map(|(_, it)| it.withholding.as_mut()).map(|it| it.since = None).count() > 0
    }

    /// Shows what has been withheld for as long as the `patience` for its author, and for its branches' bytes.
    pub fn stop_withholding(
        &mut self,
        now: Duration,
        patience: impl Fn(MemberId, usize) -> Duration,
    ) {
        for at in 0..self.authors.len() {
            let Kept { holding, withholding, .. } = &mut self.authors[at];
            let is_due = |it: &mut Withholding| {
                let pages = holding.branches_near(it.shown).flat_map(|it| it.contribution.pages());
                let bytes = pages.map(|it| it.bytes().len()).sum();
                now >= *it.since.get_or_insert(now) + patience(MemberId(at as u16), bytes)
            };
            if let Some(ended) = withholding.take_if(is_due)
                && let Some(branch) = { holding.branches_near(ended.shown).next().cloned() }
            {
                self.note_all_keys(now, &branch, &[]);
            }
        }
    }

    /// Of one author, or of all in their order.
    pub fn snapshots(&self, author: Option<MemberId>) -> impl Iterator<Item = &Snapshot> {
        let kept = author.map_or(&self.authors[..], |it| std::slice::from_ref(self.kept(it)));
        kept.iter().flat_map(|it| it.holding.branches()).map(|snapshot| &**snapshot)
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    /// How long the flush under way has taken.
    pub fn saving_for(&self, now: Duration) -> Duration {
        if self.is_saving() { now.saturating_sub(self.saved_at) } else { Duration::ZERO }
    }

    /// How many more flushes it takes for all that is held now to be on disk.
    pub fn flushes_owed(&self) -> u64 {
        u64::from(self.is_saving()) + u64::from(!self.unsaved.is_empty())
    }

    pub fn is_overloaded(&self) -> bool {
        self.unsaved_bytes > UNSAVED_BYTES_MAX
    }

    pub fn has_unsaved(&self, author: MemberId) -> bool {
        self.unsaved_authors.contains(author)
    }

    pub fn is_flush_due(&self, now: Duration) -> bool {
        !self.unsaved.is_empty() && (now >= self.saved_at + FLUSH_EVERY || self.is_overloaded())
    }

    /// Takes in and logs a snapshot from a neighbour, if it adds anything.
    ///
    /// Our own snapshots are logged before they are admitted, so replay meets them in another
    /// order. A snapshot of ours that comes back from the fleet must therefore be `self_contained`.
    pub fn admit(
        &mut self,
        now: Duration,
        snapshot: &Arc<Snapshot>,
        run: Option<&Arc<Run>>,
        self_contained: bool,
    ) -> bool {
        let holding = self.holding(snapshot.author);
        let held = if run.is_none() && !self_contained { holding.pages() } else { BTreeMap::new() };
        if !self.show(now, snapshot, run) {
            return false;
        }
        if let Some(run) = run {
            self.log(record::run(run, snapshot));
        }
        if run.is_none() || self_contained {
            self.log(record::snapshot(snapshot, &held));
        }
        self.unsaved_authors.insert(snapshot.author);
        true
    }

    /// Takes in a snapshot of our own, which the log already holds.
    pub fn admit_saved(&mut self, now: Duration, snapshot: &Arc<Snapshot>, run: Option<&Arc<Run>>) {
        self.kept_mut(snapshot.author).holding.keep_a_long_tail();
        if self.show(now, snapshot, run) && !self.has_unsaved(snapshot.author) {
            let kept = self.kept_mut(snapshot.author);
            kept.claimed = kept.holding.marks();
        }
        // Whatever else waits, a client must be able to read what it has been told is saved.
        if let Some(withholding) = &mut self.kept_mut(snapshot.author).withholding {
            withholding.shown = snapshot.seal.place;
        }
    }

    pub fn discard(&mut self, now: Duration, author: MemberId, content: Hash) {
        if let Some(old) = self.kept_mut(author).holding.discard(content) {
            self.note_all_keys(now, &old, &[]);
            self.log(record::discard(author, content));
            self.unsaved_authors.insert(author);
        }
    }

    pub fn recall(&self, key: IdempotencyKey) -> Option<Entry> {
        self.remembered.get(key)
    }

    /// For a batch that is yet to be logged.
    pub fn remember(&mut self, entry: Entry) {
        self.remembered.insert(entry);
        self.log(record::keyed(vec![entry]));
    }

    pub fn has_returned(&self, fingerprint: Fingerprint) -> bool {
        self.remembered.has_returned(fingerprint)
    }

    /// For a branch of our own, which may be another disk's.
    pub fn remember_all(&mut self, fingerprints: &[(Fingerprint, Place)]) {
        self.remembered.lacking(fingerprints).into_iter().for_each(|entry| self.remember(entry));
    }

    /// For a batch or a snapshot that is yet to be logged.
    pub fn doubt(&mut self, added: Added) {
        self.log(record::added(vec![added.clone()]));
        self.doubtful.insert(added);
    }

    /// What `tip` would be without those of this disk's batches that a `lost` branch has too. All of the
    /// tip must have been logged.
    pub fn without_repeats(
        &self,
        (tip, lost): (&Contribution, &Snapshot),
        is_met: impl Fn(&str, &Cell) -> bool,
    ) -> Undone {
        let (key, lost) = (lost.key(), &lost.contribution);
        let is_known = |place| self.searched.iter().chain([&tip.vector]).any(|it| it.covers(place));
        let held = BTreeSet::from_iter(lost.fingerprints());
        let fingerprints =
            BTreeSet::from_iter(held.iter().filter(|it| !is_known(it.1)).map(|it| it.0));
        // This disk, a backup, may still have a repeat that the lost branch has taken out. Of the two, a
        // join keeps only the fingerprint of the batch that stands.
        let gone =
            tip.fingerprints().filter(|it| fingerprints.contains(&it.0) && !held.contains(it));
        let gone = Vec::from_iter(gone.map(|it| it.1));
        let heard = |start| {
            let repeats = gone.iter().filter(|it| it.start == start);
            repeats
                .map(|it| it.sequence.saturating_sub(1))
                .fold(lost.vector.reached(start), u64::min)
        };
        let streams = self.streams().into_iter().map(|it| (it, heard(it)));
        let streams = streams.filter(|&(it, heard)| tip.vector.reached(it) > heard).collect();
        let search = Search {
            me: self.me,
            tip,
            key,
            fingerprints,
            places: BTreeSet::new(),
            earlier: &self.undone,
            firsts: self.firsts_in(tip),
            streams,
            precedence: &self.precedence,
        };
        search.undo(|| self.written(), &self.remembered, is_met)
    }

    /// The same for a former key's `branch`, by the `fingerprints` alone of one that has yet to come.
    pub fn without_these(&self, branch: &Snapshot, fingerprints: BTreeSet<Fingerprint>) -> Undone {
        let (tip, key) = (&branch.contribution, branch.key());
        let streams = self.streams().into_iter().filter(|&it| tip.vector.reached(it) > 0);
        let (streams, places) = (streams.map(|it| (it, 0)).collect(), BTreeSet::new());
        let search = Search {
            me: self.me,
            tip,
            key,
            fingerprints,
            places,
            earlier: &self.undone,
            firsts: self.firsts_in(tip),
            streams,
            precedence: &self.precedence,
        };
        search.undo(|| self.written(), &self.remembered, |_, _| false)
    }

    /// A backup has the beginning of a stream that another disk went on with.
    fn firsts_in(&self, tip: &Contribution) -> BTreeMap<Fingerprint, Place> {
        let here = self.streams();
        let is_anothers = |it: &(_, Place)| !here.contains(&it.1.start) || self.has_returned(it.0);
        tip.fingerprints().filter(is_anothers).collect()
    }

    /// Of our batches at these `places`.
    pub fn logged(&self, places: &BTreeSet<Place>) -> Logged {
        if places.is_empty() { Logged::default() } else { self.written().logged(self.me, places) }
    }

    /// Those in which clients have written on this disk.
    pub fn streams(&self) -> BTreeSet<StartId> {
        self.precedence.streams().chain(self.remembered.streams()).collect()
    }

    fn written(&self) -> Written<'_> {
        Written::of(self.past.as_deref(), self.saving_own.iter().chain(&self.unsaved).cloned())
    }

    /// Whether the batch at `place` has been taken out as a repeat since this start.
    pub fn is_undone(&self, place: Place) -> bool {
        self.undone.contains(&place)
    }

    pub fn note_undone(&mut self, repeats: BTreeSet<Place>) {
        self.undone.extend(repeats.into_iter().take(REMEMBERED_MAX - self.undone.len()));
    }

    /// For a client's batch that is yet to be logged, and whose key has been remembered.
    pub fn note(
        &mut self,
        place: Place,
        time: Timestamp,
        batch: (&[Update], &[(&str, bool)]),
        early: &[Update],
    ) {
        if !self.remembered.is_empty()
            && let Some(intended) = self.precedence.intended(place, batch.0)
        {
            self.log(record::intended(intended));
        }
        if let Some(note) = self.precedence.note(place, time, batch, early) {
            self.log(record::noted(vec![note]));
        }
    }

    /// As [`Precedence::take_back`]. A former key's branch is met again at each start, so it is logged.
    pub fn take_back(&mut self, key: KeyId, intents: Vec<(Digest, Option<StartId>)>) {
        if !intents.is_empty() {
            intents.into_iter().for_each(|(it, before)| self.precedence.take_back(it, key, before));
            self.renote();
        }
    }

    /// As [`Precedence::note_mending`].
    pub fn note_mending(&mut self, start: StartId) {
        if let Some(note) = self.precedence.note_mending(start) {
            self.log(record::noted(vec![note]));
        }
    }

    /// Logs what has been forgotten of the intents.
    pub fn renote(&mut self) {
        self.log(record::renoted(self.precedence.notes()));
    }

    pub fn restored(&mut self) {
        if mem::take(&mut self.precedence).last_stream().is_some() {
            self.log(record::restored());
        }
    }

    /// If a `lost` branch may have been written while this disk was away, the clock alone can say which
    /// starts before this one came after it. `own` is what this disk has under the same key.
    pub fn rank_beside(&mut self, start: StartId, lost: &Snapshot, own: &VersionVector) {
        let opens_disk = |it: &Place| it.opens_disk() && own.reached(it.start) == 0;
        if (self.has_been_away || self.precedence.is_known_to(lost.vector()))
            && lost.vector().places().iter().any(opens_disk)
        {
            self.restored_before(start, lost.contribution.time);
        }
    }

    /// As `restored`, but this `start` is still the later, and so are the last that began after a `time`.
    fn restored_before(&mut self, start: StartId, time: Timestamp) {
        let mut notes = self.precedence.notes();
        let earlier = notes.iter().rposition(|it| it.place.start != start && it.time <= time);
        let Some(earlier) = earlier else { return };
        self.restored();
        let later = notes.split_off(earlier + 1);
        later.iter().for_each(|note| self.precedence.insert(note));
        if !later.is_empty() {
            self.log(record::noted(later));
        }
    }

    pub fn log(&mut self, record: Vec<u8>) {
        self.unsaved_bytes += record.len();
        self.unsaved.push(record);
    }

    /// Starts a flush. `unadmitted` is our own last snapshot, if it is waiting for this flush.
    pub fn save(&mut self, now: Now, unadmitted: Option<&Arc<Snapshot>>, out: &mut Vec<Output>) {
        let authors = mem::take(&mut self.unsaved_authors);
        self.saving = Some(authors.iter().map(|id| (id, self.holding(id).marks())).collect());
        self.saved_at = now.uptime;
        self.segment.bytes += mem::take(&mut self.unsaved_bytes);
        let is_own = |it: &&Vec<u8>| record::author(it).is_none_or(|it| it == self.me);
        self.saving_own = self.unsaved.iter().filter(is_own).cloned().collect();
        out.push(Output::Disk(Chore::Save(mem::take(&mut self.unsaved))));

        // A log that has no opening, being new or damaged, is given one by starting it afresh.
        let lasted = now.uptime - *self.segment.since.get_or_insert(now.uptime);
        if self.segment.opening.is_none() || self.is_segment_full(now.wall, lasted) {
            let first = self.segment.next_name.unwrap_or(Timestamp(now.wall.0.saturating_sub(1)));
            let closed = self.segment.opening.map_or(first, |opening| opening.name);
            let opened = Opening {
                name: closed.after(lasted.max(Duration::from_millis(1))),
                wall: now.wall,
            };
            let since = Some(now.uptime);
            self.segment = Segment { opening: Some(opened), since, ..Segment::default() };
            let replaces = |new: &Arc<Snapshot>, old: &Snapshot| {
                new.author == old.author && new.vector().covers_all(old.vector())
            };
            let held = self.holdings().flat_map(Holding::branches);
            let snapshots = held
                .filter(|old| !unadmitted.is_some_and(|new| replaces(new, old)))
                .chain(unadmitted);
            let mut opening: Vec<_> =
                snapshots.map(|it| record::snapshot(it, &BTreeMap::new())).collect();
            opening.insert(0, record::opening(opened, opening.len()));
            let keyed = Some(self.remembered.entries()).filter(|entries| !entries.is_empty());
            opening.extend(keyed.map(record::keyed));
            let added = Vec::from_iter(self.doubtful.iter().cloned());
            opening.extend((!added.is_empty()).then(|| record::added(added)));
            let noted = Some(self.precedence.notes()).filter(|notes| !notes.is_empty());
            opening.extend(noted.map(record::noted));
            out.push(Output::Disk(Chore::Roll { closed, opening }));
        }
    }

    pub fn flushed(&mut self) {
        self.flushes += 1;
        self.saving_own.clear();
        for (author, marks) in self.saving.take().unwrap_or_default() {
            self.kept_mut(author).claimed = marks;
        }
    }

    fn is_segment_full(&self, wall: Timestamp, lasted: Duration) -> bool {
        let state_bytes = || -> usize {
            let pages = self
                .holdings()
                .flat_map(Holding::branches)
                .flat_map(|snapshot| snapshot.contribution.pages());
            pages.map(|page| page.bytes().len()).sum()
        };
        // A node that restarts often has only its clock to go by.
        let age = self.segment.opening.map_or(lasted, |it| lasted.max(wall.since(it.wall)));
        age > record::SEGMENT_AGE_MAX
            || self.segment.bytes > self.segment_bytes && self.segment.bytes > state_bytes()
    }

    fn show(&mut self, now: Duration, snapshot: &Arc<Snapshot>, run: Option<&Arc<Run>>) -> bool {
        let kept = self.kept_mut(snapshot.author);
        let Some(replaced) = kept.admit(snapshot, run) else { return false };
        let is_alone = kept.holding.branches_near(snapshot.seal.place).count() == 1;
        match &replaced[..] {
            [old] if is_alone || run.is_some() => {
                self.changes.note(now, || snapshot.contribution.changes_since(&old.contribution))
            }
            _ => self.note_all_keys(now, snapshot, &replaced),
        }
        true
    }

    /// A branch that comes or goes changes the keys of those beside it too: it may have deleted
    /// them, and since compacted them away.
    fn note_all_keys(&mut self, now: Duration, branch: &Arc<Snapshot>, replaced: &[Arc<Snapshot>]) {
        let beside = self.authors[branch.author.index()].holding.branches_near(branch.seal.place);
        self.changes.note(now, || {
            let entries =
                beside.chain([branch]).chain(replaced).map(|it| it.contribution.entries());
            Vec::from_iter(BTreeSet::from_iter(entries.flatten().map(|(key, _)| key)))
        });
    }

    fn kept(&self, author: MemberId) -> &Kept {
        self.authors.get(author.index()).unwrap_or(&self.nobody)
    }

    fn kept_mut(&mut self, author: MemberId) -> &mut Kept {
        if self.authors.len() <= author.index() {
            self.authors.resize_with(author.index() + 1, Kept::default);
        }
        &mut self.authors[author.index()]
    }
}
