//! Every author's holding, and the log that makes them durable.
//!
//! What a node admits it may pass on at once, since its author has it saved. But it *claims* to
//! hold a snapshot, and shows it to a client, only once that is flushed.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, IncarnationId, MEMBERS_MAX, MemberId, MemberSet, Now, Timestamp};

use super::folding::Folding;
use super::orphans::{ORPHANS_MAX, Orphan};
use super::replay::{Unfolded, replay};
use super::spread::Spread;
use super::{Chore, Output, Recovered};
use crate::changes::Changes;
use crate::format8::Notes;
use crate::idempotency::{Entry, Head, Memory};
use crate::record::{self, Opening, Record};
use crate::state::contribution::Contribution;
use crate::state::delta::Delta;
use crate::state::dictionary::{Owner, SHARED};
use crate::state::facts;
use crate::state::holding::{BRANCHES_MAX, Holding};
use crate::state::run::Run;
use crate::state::snapshot::{Mark, Snapshot};
use crate::state::vector::{Place, VersionVector};

/// What was received, and has not been shown, waits this long for a flush to share.
const FLUSH_EVERY: Duration = Duration::from_secs(1);
/// Each flush writes a block again. So a node with interests waits this long for what a relay pushed, and has flushed.
const RELAYED_FLUSH_EVERY: Duration = Duration::from_secs(10);
/// With this much waiting for a slow disk, the node takes in no more.
const UNSAVED_BYTES_MAX: usize = 4 << 20;
/// What start-up may have to replay, unless the state itself is larger: about half a second.
const SEGMENT_BYTES: usize = 8 << 20;
/// Each segment opens with the whole state. It goes on for so many times that, but for no more bytes than these.
const SEGMENT_STATES: usize = 4;
const SEGMENT_BYTES_MAX: usize = 24 << 20;
/// The last so many records are replayed singly, since neighbours are likely to stand at their seals.
const RECENT_RECORDS: usize = 512;
/// A key is left out only if every survivor that refounds has been dark since before it came in.
const FOREBEARS_KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

#[derive(Debug, Default)]
struct Kept {
    holding: Holding,
    claimed: Vec<Mark>,
    /// The last that is in line with its sole branch.
    urgent_snapshot: Option<Arc<Snapshot>>,
    /// The last that came while the author was taken on a period, for as long as it is ahead of that branch.
    ahead: Option<Arc<Snapshot>>,
    /// One that was ahead when the author's key was retired or its branches changed. Readers join it with those.
    stranded: Option<Arc<Snapshot>>,
    /// The last of those two that is in this segment of the log. They are logged only when they are read.
    logged: Option<Arc<Snapshot>>,
    /// Readers join these with its branches too.
    orphans: Vec<Orphan>,
    /// The last snapshots of former keys, each with when a later key's took it in (see `left_out`).
    forebears: Vec<(Arc<Snapshot>, Timestamp)>,
}

impl Kept {
    /// Gives those that it replaces, or crowds out.
    fn keep_orphan(&mut self, new: Orphan) -> Vec<Orphan> {
        let is_replaced = |it: &mut Orphan| new.snapshot.vector().covers(it.snapshot.seal.place);
        let mut gone = Vec::from_iter(self.orphans.extract_if(.., is_replaced));
        self.orphans.push(new);
        self.orphans.sort_by_key(|it| (it.date, it.snapshot.seal.place));
        gone.extend(self.orphans.drain(..self.orphans.len().saturating_sub(ORPHANS_MAX)));
        gone
    }

    fn keep_forebear(&mut self, forebear: (Arc<Snapshot>, Timestamp)) {
        self.forebears.push(forebear);
        self.forebears.drain(..self.forebears.len().saturating_sub(BRANCHES_MAX));
    }

    /// Gives the records that the log lacks of the urgent snapshots that readers are shown.
    fn log_urgent_snapshots(&mut self) -> Vec<Vec<u8>> {
        let shown = || self.stranded.iter().chain(&self.ahead);
        if shown().last().map(|it| it.seal.content)
            == self.logged.as_ref().map(|it| it.seal.content)
        {
            return Vec::new();
        }
        let log = |it: &Arc<Snapshot>| {
            record::urgent_snapshot(it, self.logged.replace(it.clone()).as_deref())
        };
        shown().map(log).collect()
    }

    fn urgent_snapshots(&self) -> impl Iterator<Item = &Arc<Snapshot>> {
        let branches = self.ahead.as_ref().map_or(self.holding.branches(), std::slice::from_ref);
        let shown = branches.iter().chain(&self.stranded);
        let others = shown.clone();
        let is_new = move |it: &&Arc<Snapshot>| {
            !others.clone().any(|held| held.vector().covers(it.seal.place))
        };
        shown.chain(self.orphans.iter().map(|it| &it.snapshot).filter(is_new))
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
    authors: Vec<Kept>,
    nobody: Kept,
    pub changes: Changes,
    pub memory: Memory,
    pub old_notes: Notes,
    /// The first and last batches of spans that other disks wrote, and whose receipts never came here.
    pub unreceipted: Vec<(Place, Place)>,
    pub folding: Folding,
    pub spread: Spread,
    /// The authors whose branches have changed in a way that no urgent delta can tell of.
    pub realigned: MemberSet,
    /// Those that may have changed since a view was last brought up to date.
    pub touched: MemberSet,
    /// The authors that have ever had a branch set aside or dropped, or an urgent snapshot ahead.
    /// Each turn looks for those things, and looks at no other author.
    irregular: MemberSet,
    /// The authors of which it has ever held a snapshot.
    pub writers: MemberSet,
    /// No snapshot that is held is dated later.
    pub latest_date: Timestamp,
    /// The authors of which it has an orphan.
    pub orphaned: MemberSet,
    /// By author, since when it has had a stranded urgent snapshot.
    stranded_at: BTreeMap<MemberId, Duration>,
    /// The authors whose urgent keys may be older than readers were once shown, since an urgent
    /// snapshot has been lost.
    pub set_back: MemberSet,
    /// Those that streams were last told of.
    told_set_back: MemberSet,
    /// As the log last said: the authors that it may be behind, and by how long.
    pub delayed: (MemberSet, Duration),
    /// Those of them whose urgent keys are known to be out of date.
    pub behind: MemberSet,
    /// As the log last said: by author, the batches that a fast clock dated, and how far ahead that was.
    pub fast_clocks: BTreeMap<MemberId, (VersionVector, Duration)>,
    /// Another disk has been used, and the memory is yet to be told when.
    pub suspects_a_loss: bool,
    segment: Segment,
    /// Nodes that see the same traffic should not all write out their state in the same second.
    early_bytes: usize,
    /// Of all pages held.
    state_bytes: usize,
    unsaved: Vec<Vec<u8>>,
    unsaved_bytes: usize,
    unsaved_authors: MemberSet,
    /// How many of the unsaved records may wait for longer.
    pub unsaved_relayed: usize,
    /// What may be claimed once the flush under way is done.
    saving: Option<Vec<(MemberId, Vec<Mark>)>>,
    saved_at: Duration,
    is_awaited: bool,
    pub flushes: u64,
}

impl Store {
    /// A record that does not fit, because damage took an earlier one, is left for peers to mend.
    pub fn recover(me: MemberId, (start, random): (IncarnationId, u64), from: Recovered) -> Store {
        let Recovered { records, newest_segment, is_copy, starts, .. } = from;
        let later = records.iter().skip(1 + record::opening_snapshots(&records));
        let segment = Segment {
            // A log that would sort before the newest closed segment is given a new name.
            opening: record::opening_of(&records).filter(|it| Some(it.name) >= newest_segment),
            since: None,
            next_name: newest_segment.map(|it| it.after(Duration::from_millis(1))),
            bytes: later.map(Vec::len).sum(),
        };
        let (mut authors, mut keyed, mut heads) = (Vec::new(), Vec::new(), Vec::<Head>::new());
        let mut delayed = (MemberSet::new(), Duration::ZERO);
        let (mut old_notes, mut urgent_snapshots) = (Notes::default(), BTreeMap::new());
        let mut unreceipted = Vec::new();
        let mut fast_clocks = BTreeMap::new();
        let mut unfolded = BTreeMap::<MemberId, Unfolded>::new();
        for (later, bytes) in (0..records.len()).rev().zip(records) {
            let author = record::author(&bytes).filter(|it| it.index() < MEMBERS_MAX);
            match (record::decode(&bytes), author) {
                (Some((Record::Keyed(entries), _)), _) => keyed.extend(entries),
                (Some((Record::Keyed8(entries), _)), _) => {
                    keyed.extend(entries.into_iter().map(|it| (it, 0)));
                }
                (Some((Record::Memory(next), _)), _) => {
                    if heads.last().is_some_and(|it| !it.is_of_one_memory_with(&next)) {
                        keyed.iter_mut().for_each(|it| it.1 = 0);
                    }
                    heads.push(next);
                }
                (Some((Record::Delayed(authors, period), _)), _) => delayed = (authors, period),
                (Some((Record::Unreceipted(spans), _)), _) => unreceipted = spans,
                (Some((Record::Dropped(author, ends), _)), _) if author.index() < MEMBERS_MAX => {
                    let holding = &mut kept_mut(&mut authors, author).holding;
                    ends.into_iter().for_each(|end| holding.note_dropped(end));
                }
                (Some((Record::FastClock(author, batches, ahead), _)), _) => {
                    fast_clocks.insert(author, (batches, ahead));
                }
                (Some((Record::Noted8(notes), _)), _) => old_notes.noted.extend(notes),
                (Some((Record::Renoted8(notes), _)), _) => old_notes.noted = notes,
                (Some((Record::Restored8, _)), _) => old_notes.noted.clear(),
                (Some((Record::Added8(added), _)), _) => old_notes.add(added),
                (Some((Record::UrgentSnapshot(it), pages)), _)
                    if it.author.index() < MEMBERS_MAX =>
                {
                    let last = &mut kept_mut(&mut authors, it.author).logged;
                    *last =
                        record::replay_urgent_snapshot(&it, pages, last.as_deref()).map(Arc::new);
                    urgent_snapshots.extend(last.clone().map(|last| ((it.author, it.start), last)));
                }
                (Some((Record::Orphan(it, cosigned), pages)), _)
                    if it.author.index() < MEMBERS_MAX =>
                {
                    if let Some(snapshot) = record::assemble(Owner::Checked, &it, pages) {
                        kept_mut(&mut authors, it.author)
                            .keep_orphan(Orphan::new(snapshot.into(), cosigned));
                    }
                }
                (Some((Record::Forebear(it, since), pages)), _)
                    if it.author.index() < MEMBERS_MAX =>
                {
                    if let Some(forebear) = record::replay_urgent_snapshot(&it, pages, None) {
                        kept_mut(&mut authors, it.author).keep_forebear((forebear.into(), since));
                    }
                }
                (Some((run @ Record::Run(..), _)), Some(author)) if later >= RECENT_RECORDS => {
                    let holding = &mut kept_mut(&mut authors, author).holding;
                    unfolded.entry(author).or_default().push(run, holding);
                }
                (Some((record, pages)), Some(author)) => {
                    let holding = &mut kept_mut(&mut authors, author).holding;
                    unfolded.entry(author).and_modify(|it| it.fold_into(holding));
                    match record {
                        Record::Discard(content) => _ = holding.discard(content),
                        record => _ = replay(&record, pages, holding),
                    }
                }
                _ => {}
            }
        }
        for (author, mut runs) in unfolded {
            runs.fold_into(&mut kept_mut(&mut authors, author).holding);
        }
        let own = &kept_mut(&mut authors, me).holding;
        old_notes.met = own.branches().iter().map(|it| it.seal.content).collect();
        keyed.retain(|it| own.covers(it.0.place) || own.covers_under_any_key(it.0.place));
        for Kept { holding, claimed, orphans, .. } in &mut authors {
            *claimed = holding.marks();
            orphans.retain(|it| !holding.covers(it.snapshot.seal.place));
        }
        let listed = starts.last().copied().filter(|_| !is_copy);
        let has_a_past = is_copy || !heads.is_empty() || !starts.is_empty();
        let memory = Memory::recover((&heads, listed), keyed, (start, random));
        let mut store = Store {
            authors,
            nobody: Kept::default(),
            realigned: MemberSet::new(),
            touched: MemberSet::new(),
            irregular: MemberSet::new(),
            writers: MemberSet::new(),
            latest_date: Timestamp(0),
            orphaned: MemberSet::new(),
            stranded_at: BTreeMap::new(),
            set_back: delayed.0.clone(),
            told_set_back: delayed.0.clone(),
            delayed,
            behind: MemberSet::new(),
            fast_clocks,
            changes: Changes::new(start),
            suspects_a_loss: memory.is_new && has_a_past,
            memory,
            old_notes,
            unreceipted,
            folding: Folding::default(),
            spread: Spread::default(),
            segment,
            early_bytes: start.0 as usize % (SEGMENT_BYTES / 2),
            state_bytes: 0,
            unsaved: Vec::new(),
            unsaved_bytes: 0,
            unsaved_relayed: 0,
            unsaved_authors: MemberSet::new(),
            saving: None,
            saved_at: Duration::ZERO,
            is_awaited: false,
            flushes: 0,
        };
        store.state_bytes = store.snapshots(None).map(page_bytes).sum();
        urgent_snapshots.into_values().for_each(|it| store.restore_urgent_snapshot(it));
        (0..store.authors.len() as u16).for_each(|it| store.review(MemberId(it)));
        store.log(record::memory(store.memory.head()));
        store
    }

    /// Call it whenever an author has gained a snapshot or an urgent snapshot, or has dropped a
    /// branch.
    fn review(&mut self, author: MemberId) {
        let Kept { holding, ahead, orphans, .. } = &self.authors[author.index()];
        _ = if orphans.is_empty() {
            self.orphaned.remove(author)
        } else {
            self.orphaned.insert(author)
        };
        if ahead.is_some() || !holding.aside().is_empty() || !holding.dropped().is_empty() {
            self.irregular.insert(author);
        }
        self.writers.extend(holding.branches().first().map(|_| author));
        let dates = holding.branches().iter().map(|it| it.contribution.time);
        self.latest_date = dates.fold(self.latest_date, Ord::max);
    }

    fn restore_urgent_snapshot(&mut self, urgent_snapshot: Arc<Snapshot>) {
        let author = urgent_snapshot.author;
        if self.holding(author).covers(urgent_snapshot.seal.place) {
            return;
        }
        if self.sole_branch(author).is_some_and(|it| it.is_in_line_with(&urgent_snapshot)) {
            self.kept_mut(author).ahead = Some(urgent_snapshot);
        } else {
            self.kept_mut(author).stranded = Some(urgent_snapshot);
            self.stranded_at.insert(author, Duration::ZERO);
        }
    }

    /// Dates the loss of a disk, once there is a clock to go by.
    pub fn note_loss(&mut self, time: Timestamp) {
        if mem::take(&mut self.suspects_a_loss) {
            self.memory.note_loss(time);
            self.log(record::memory(self.memory.head()));
        }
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

    /// Of one author, or of all in their order.
    pub fn snapshots(&self, author: Option<MemberId>) -> impl Iterator<Item = &Snapshot> {
        let kept = author.map_or(&self.authors[..], |it| std::slice::from_ref(self.kept(it)));
        kept.iter().flat_map(|it| it.holding.branches()).map(|snapshot| &**snapshot)
    }

    /// Every author's, as far as urgent keys go.
    pub fn urgent_snapshots(&self) -> impl Iterator<Item = &Arc<Snapshot>> {
        self.authors.iter().flat_map(Kept::urgent_snapshots)
    }

    /// What an author's urgent keys are read from, unless that is just its branches.
    pub fn urgent_snapshots_shown(&self, author: MemberId) -> Option<Vec<Arc<Snapshot>>> {
        let kept = Some(self.kept(author))
            .filter(|it| it.ahead.is_some() || it.stranded.is_some() || !it.orphans.is_empty());
        Some(kept?.urgent_snapshots().cloned().collect())
    }

    /// The batch of an author's sole branch up to which readers are shown its urgent keys.
    pub fn urgent_reach(&self, author: MemberId) -> u64 {
        let ahead = self.kept(author).ahead.as_deref().into_iter();
        let shown = ahead.chain(self.snapshots(Some(author)));
        shown.map(|it| it.seal.place.sequence).max().unwrap_or(0)
    }

    pub fn sole_branch(&self, author: MemberId) -> Option<&Snapshot> {
        if let [only] = self.holding(author).branches() { Some(only) } else { None }
    }

    pub fn urgent_snapshot(&self, author: MemberId) -> Option<&Arc<Snapshot>> {
        self.kept(author).urgent_snapshot.as_ref()
    }

    /// Those that are ahead of their authors' snapshots.
    pub fn urgent_snapshots_ahead(&self) -> impl Iterator<Item = &Arc<Snapshot>> {
        self.irregular.iter().filter_map(|it| self.kept(it).ahead.as_ref())
    }

    /// An author's stranded urgent snapshot, and the one that is ahead too if the author `is_lost`.
    pub fn without_batches(&self, author: MemberId, is_lost: bool) -> Vec<Arc<Snapshot>> {
        let Kept { stranded, ahead, .. } = self.kept(author);
        stranded.iter().chain(ahead.iter().filter(|_| is_lost)).cloned().collect()
    }

    pub fn orphans(&self, author: MemberId) -> &[Orphan] {
        &self.kept(author).orphans
    }

    /// Whether an orphan at this place would add anything.
    pub fn lacks_orphan(&self, author: MemberId, place: Place) -> bool {
        !self.holding(author).covers(place)
            && !self.orphans(author).iter().any(|it| it.snapshot.vector().covers(place))
    }

    pub fn admit_orphan(&mut self, now: Duration, orphan: Orphan) {
        let (author, snapshot) = (orphan.snapshot.author, orphan.snapshot.clone());
        self.log(record::orphan(&orphan));
        self.unsaved_authors.insert(author);
        let gone = self.kept_mut(author).keep_orphan(orphan);
        self.review(author);
        self.note_urgent_keys(now, gone.iter().map(|it| &it.snapshot).chain([&snapshot]));
    }

    pub fn drop_orphan(&mut self, now: Duration, author: MemberId, place: Place) {
        let orphans = &mut self.kept_mut(author).orphans;
        let gone = Vec::from_iter(orphans.extract_if(.., |it| it.snapshot.seal.place == place));
        self.review(author);
        self.note_urgent_keys(now, gone.iter().map(|it| &it.snapshot));
    }

    /// Those of these urgent snapshots, and of their authors' branches, from which one may have deleted some.
    fn note_urgent_keys<'a>(
        &mut self,
        now: Duration,
        snapshots: impl Iterator<Item = &'a Arc<Snapshot>>,
    ) {
        for snapshot in snapshots {
            let all =
                self.authors[snapshot.author.index()].holding.branches().iter().chain([snapshot]);
            let keys = all.flat_map(|it| it.contribution.urgent_cells()).map(|it| it.0);
            self.changes.note(now, || Vec::from_iter(BTreeSet::from_iter(keys)));
        }
    }

    /// The authors that have a stranded urgent snapshot.
    pub fn stranded(&self) -> impl Iterator<Item = MemberId> {
        self.stranded_at.keys().copied()
    }

    /// A node that takes the author live only passes it on, so that its readers see each batch whole.
    pub fn admit_urgent_snapshot(
        &mut self,
        now: Duration,
        urgent_snapshot: Arc<Snapshot>,
        is_for_readers: bool,
    ) {
        self.touched.insert(urgent_snapshot.author);
        let kept = kept_mut(&mut self.authors, urgent_snapshot.author);
        let shown = kept.ahead.as_ref().or(kept.holding.branches().first());
        if let Some(old) =
            shown.filter(|it| is_for_readers && it.seal.place < urgent_snapshot.seal.place)
        {
            self.changes.note(now, || {
                let [old, new] = [old, &urgent_snapshot]
                    .map(|it| BTreeSet::from_iter(it.contribution.urgent_cells()));
                let mut keys = Vec::from_iter(old.symmetric_difference(&new).map(|it| it.0));
                keys.dedup();
                keys
            });
            kept.ahead = Some(urgent_snapshot.clone());
        }
        let author = kept.urgent_snapshot.insert(urgent_snapshot).author;
        self.review(author);
    }

    /// Urgent snapshots that nobody reads are not logged, so the next start must know whose urgent
    /// keys it may have forgotten.
    pub fn set_delayed(&mut self, now: Duration, authors: MemberSet, period: Duration) {
        let changed = authors.symmetric_difference(&self.delayed.0);
        let turned = self.set_back.symmetric_difference(&self.told_set_back);
        changed.union(&turned).iter().for_each(|author| self.note_keys_of(now, author));
        if !turned.is_empty() {
            // Any of them may have written any shared key.
            self.told_set_back = self.set_back.clone();
            let snapshots = self.authors.iter().flat_map(Kept::urgent_snapshots);
            let shared = snapshots.flat_map(|it| {
                it.contribution.keys.keys_from(SHARED).take_while(|it| it.starts_with(SHARED))
            });
            self.changes.note(now, || Vec::from_iter(BTreeSet::from_iter(shared)));
        }
        if !changed.is_empty() || !authors.is_empty() && period != self.delayed.1 {
            self.log(record::delayed(&authors, period));
        }
        self.delayed = (authors, period);
    }

    pub fn set_behind(&mut self, now: Duration, authors: MemberSet) {
        let changed = authors.symmetric_difference(&self.behind);
        changed.iter().for_each(|author| self.note_keys_of(now, author));
        self.behind = authors;
    }

    pub fn log_fast_clock(&mut self, author: MemberId, batches: VersionVector, ahead: Duration) {
        self.log(record::fast_clock(author, &batches, ahead));
        self.fast_clocks.insert(author, (batches, ahead));
    }

    /// For when readers are to be told something else of what only an author's urgent snapshot
    /// holds.
    pub fn note_keys_ahead(&mut self, now: Duration, author: MemberId) {
        let Kept { ahead, stranded, holding, .. } = kept_mut(&mut self.authors, author);
        let shown = stranded.iter().chain(&*ahead);
        for (urgent_snapshot, whole) in shown.zip(holding.branches().iter().take(1).cycle()) {
            let cells = urgent_snapshot.contribution.urgent_cells();
            let ahead = cells.filter(|(key, cell)| whole.contribution.packed_cell(key) != *cell);
            self.changes.note(now, || ahead.map(|it| it.0).collect());
        }
    }

    /// For when readers are to be told something else of an author's age or standing.
    pub fn note_keys_of(&mut self, now: Duration, author: MemberId) {
        if let Some(branch) = self.holding(author).branches().first().cloned() {
            self.note_all_keys(now, &branch, &[]);
        }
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

    /// Makes the next flush due at once, if it has something of an author that `is_wanted`.
    pub fn hurry(&mut self, is_wanted: impl FnMut(MemberId) -> bool) {
        self.is_awaited |= self.unsaved_authors.iter().any(is_wanted);
    }

    /// Has all that readers are shown of one author, or of all, flushed at once. Gives the count of flushes by which it is.
    pub fn secure(&mut self, of: Option<MemberId>) -> u64 {
        let is_wanted = |author| of.is_none_or(|it| it == author);
        for author in (0..self.authors.len() as u16).map(MemberId).filter(|&it| is_wanted(it)) {
            for record in self.authors[author.index()].log_urgent_snapshots() {
                self.log(record);
                self.unsaved_authors.insert(author);
            }
        }
        if self.unsaved_authors.iter().any(is_wanted) {
            self.is_awaited = true;
            return self.flushes + self.flushes_owed();
        }
        self.flushes + u64::from(self.saving.iter().flatten().any(|it| is_wanted(it.0)))
    }

    /// The first is due at once, since until then a crash would pass for a lost disk.
    pub fn is_flush_due(&self, now: Duration) -> bool {
        let is_urgent = self.flushes == 0 || self.is_overloaded() || self.is_awaited;
        let wait = if self.unsaved.len() > self.unsaved_relayed {
            FLUSH_EVERY
        } else {
            RELAYED_FLUSH_EVERY
        };
        !self.unsaved.is_empty() && (now >= self.saved_at + wait || is_urgent)
    }

    /// Takes in and logs a snapshot from a neighbour, if it adds anything.
    ///
    /// Our own snapshots are logged before they are admitted, so replay meets them in another
    /// order. A snapshot of ours that comes back from the fleet must therefore be `self_contained`.
    pub fn admit(
        &mut self,
        now: Duration,
        snapshot: &Arc<Snapshot>,
        delta: Option<&Delta>,
        self_contained: bool,
    ) -> bool {
        let holding = self.holding(snapshot.author);
        let held =
            if delta.is_none() && !self_contained { holding.pages() } else { BTreeMap::new() };
        let former = holding.branches().iter().filter(|it| it.key() != snapshot.key());
        let former = former.filter(|it| snapshot.vector().covers_all(it.vector()));
        let forebears = Vec::from_iter(former.map(|it| (it.clone(), snapshot.contribution.time)));
        if !self.show(now, snapshot, delta.and_then(Delta::as_run)) {
            return false;
        }
        for forebear in forebears {
            self.log(record::forebear(&forebear));
            self.kept_mut(snapshot.author).keep_forebear(forebear);
        }
        match delta {
            Some(Delta::Run(run)) => self.log(record::run(run, snapshot)),
            Some(Delta::Patch(patch)) if !self_contained => {
                self.log(record::patch(patch, snapshot))
            }
            _ => {}
        }
        if delta.is_none() || self_contained {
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
    }

    /// The authors of which some branch is set aside.
    pub fn crowded(&self) -> MemberSet {
        self.irregular.iter().filter(|&it| !self.holding(it).aside().is_empty()).collect()
    }

    /// The authors of which a branch was dropped, and no snapshot has since brought that back.
    pub fn dropped(&self) -> MemberSet {
        self.irregular.iter().filter(|&it| !self.holding(it).dropped().is_empty()).collect()
    }

    pub fn take_back(&mut self, author: MemberId) -> Option<Arc<Snapshot>> {
        self.authors.get_mut(author.index())?.holding.take_back()
    }

    /// Keeps as forebears the branches that a `late` snapshot of their own key is about to replace.
    pub fn keep_replaced(&mut self, late: &Snapshot, time: Timestamp) {
        let held = self.holding(late.author).branches().iter();
        let replaced = held.filter(|it| {
            it.key() == late.key()
                && it.seal.content != late.seal.content
                && late.vector().covers_all(it.vector())
        });
        for forebear in Vec::from_iter(replaced.map(|it| (it.clone(), time))) {
            self.log(record::forebear(&forebear));
            self.kept_mut(late.author).keep_forebear(forebear);
        }
    }

    /// The latest first.
    pub fn forebears(&self, author: MemberId) -> Vec<Arc<Snapshot>> {
        self.kept(author).forebears.iter().rev().map(|it| it.0.clone()).collect()
    }

    pub fn discard(&mut self, now: Duration, author: MemberId, content: Hash) {
        if let Some(old) = self.kept_mut(author).holding.discard(content) {
            self.state_bytes -= page_bytes(&old);
            self.note_all_keys(now, &old, &[]);
            self.drop_urgent_snapshots(now, author);
            self.log(record::discard(author, content));
            self.unsaved_authors.insert(author);
        }
    }

    /// For a branch that has been discarded, and may hold what its author had saved.
    pub fn note_dropped(&mut self, author: MemberId, end: Place) {
        self.kept_mut(author).holding.note_dropped(end);
        self.review(author);
        self.log(record::dropped(author, &[end]));
    }

    /// For a batch that is yet to be logged.
    pub fn remember(&mut self, entry: Entry, may_add_again: bool) {
        let number = self.memory.insert(entry);
        if may_add_again && self.memory.note_unticketed() {
            self.log(record::memory(self.memory.head()));
        }
        self.log(record::keyed(vec![(entry, number)]));
    }

    /// For a branch of our own, which may be another disk's.
    pub fn remember_receipts(&mut self, branch: &Contribution) {
        let learnt = self.memory.learn(&facts::requests(branch));
        if !learnt.is_empty() {
            self.log(record::keyed(learnt));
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
        (self.saved_at, self.unsaved_relayed, self.is_awaited) = (now.uptime, 0, false);
        self.segment.bytes += mem::take(&mut self.unsaved_bytes);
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
                .chain(unadmitted)
                .chain(self.holdings().flat_map(Holding::aside));
            let mut opening: Vec<_> =
                snapshots.map(|it| record::snapshot(it, &BTreeMap::new())).collect();
            opening.insert(0, record::opening(opened, opening.len()));
            opening.extend(self.memory.heads().map(|it| record::memory(&it)));
            opening
                .extend(Some(self.memory.entries()).filter(|it| !it.is_empty()).map(record::keyed));
            let (delayed, period) = &self.delayed;
            opening.extend((!delayed.is_empty()).then(|| record::delayed(delayed, *period)));
            self.fast_clocks.retain(|_, it| !it.1.is_zero());
            opening.extend(
                self.fast_clocks.iter().map(|(&by, it)| record::fast_clock(by, &it.0, it.1)),
            );
            opening.extend(record::old_notes(&self.old_notes));
            let spans = &self.unreceipted;
            opening.extend((!spans.is_empty()).then(|| record::unreceipted(spans)));
            for (kept, author) in self.authors.iter_mut().zip((0..).map(MemberId)) {
                let ends = kept.holding.dropped();
                opening.extend((!ends.is_empty()).then(|| record::dropped(author, ends)));
                kept.forebears.retain(|it| now.wall.since(it.1) < FOREBEARS_KEPT_FOR);
                opening.extend(kept.forebears.iter().map(record::forebear));
                opening.extend(kept.orphans.iter().map(record::orphan));
                if kept.logged.take().is_some() {
                    opening.extend(kept.log_urgent_snapshots());
                }
            }
            out.push(Output::Disk(Chore::Roll { closed, opening }));
        }
    }

    pub fn flushed(&mut self) {
        self.flushes += 1;
        for (author, marks) in self.saving.take().unwrap_or_default() {
            self.kept_mut(author).claimed = marks;
        }
    }

    fn is_segment_full(&self, wall: Timestamp, lasted: Duration) -> bool {
        // A node that restarts often has only its clock to go by.
        let age = self.segment.opening.map_or(lasted, |it| lasted.max(wall.since(it.wall)));
        let usual = (self.state_bytes * SEGMENT_STATES).clamp(SEGMENT_BYTES, SEGMENT_BYTES_MAX);
        age > record::SEGMENT_AGE_MAX
            || self.segment.bytes > self.state_bytes.max(usual - self.early_bytes)
    }

    fn show(&mut self, now: Duration, snapshot: &Arc<Snapshot>, run: Option<&Arc<Run>>) -> bool {
        let kept = self.kept_mut(snapshot.author);
        let dropped_before = kept.holding.dropped().to_vec();
        let replaced = kept.holding.admit(snapshot, run);
        let mut dropped = kept.holding.dropped().to_vec();
        self.review(snapshot.author);
        dropped.retain(|it| !dropped_before.contains(it));
        (!dropped.is_empty()).then(|| self.log(record::dropped(snapshot.author, &dropped)));
        let (kept, Some(replaced)) = (self.kept_mut(snapshot.author), replaced) else {
            return false;
        };
        let is_alone = kept.holding.branches().len() == 1;
        if is_alone && matches!(&replaced[..], [old] if snapshot.is_in_line_with(old)) {
            kept.ahead.take_if(|it| it.seal.place <= snapshot.seal.place);
        } else {
            self.drop_urgent_snapshots(now, snapshot.author);
        }
        self.state_bytes += page_bytes(snapshot);
        self.state_bytes -= replaced.iter().map(|it| page_bytes(it)).sum::<usize>();
        // New facts can settle a doubt, or raise one, in any key. A run brings none that do so in its own branch.
        let is_plain = |old: &Snapshot| match (is_alone, run) {
            (true, Some(_)) => true,
            (false, None) => false,
            _ => snapshot.contribution.has_the_facts_of(&old.contribution),
        };
        match &replaced[..] {
            [old] if is_plain(old) => {
                self.changes.note(now, || snapshot.contribution.changes_since(&old.contribution))
            }
            _ => self.note_all_keys(now, snapshot, &replaced),
        }
        true
    }

    pub fn drop_urgent_snapshots(&mut self, now: Duration, author: MemberId) {
        self.realigned.insert(author);
        self.kept_mut(author).urgent_snapshot = None;
        if let Some(shown) = self.kept_mut(author).ahead.take() {
            self.note_all_keys(now, &shown, &[]);
            if !self.holding(author).covers(shown.seal.place) {
                let earlier = self.kept_mut(author).stranded.replace(shown);
                self.set_back.extend(earlier.map(|_| author));
                self.stranded_at.insert(author, now);
            }
        }
    }

    /// Forgets each stranded urgent snapshot whose snapshot has come, or that `has_expired`, given
    /// since when it has been stranded. Gives the authors of the rest.
    pub fn review_stranded(
        &mut self,
        now: Duration,
        has_expired: impl Fn(Duration) -> bool,
    ) -> MemberSet {
        for (author, at) in mem::take(&mut self.stranded_at) {
            let Kept { holding, stranded, .. } = self.kept_mut(author);
            let has_come = stranded.as_ref().is_some_and(|it| holding.covers(it.seal.place));
            if let Some(shown) = stranded.take_if(|_| has_come || has_expired(at)) {
                self.note_all_keys(now, &shown, &[]);
                self.set_back.extend((!has_come).then_some(author));
            } else {
                self.stranded_at.insert(author, at);
            }
        }
        self.stranded_at.keys().copied().collect()
    }

    /// A branch that comes or goes changes the keys of those beside it too: it may have deleted
    /// them, and since compacted them away.
    fn note_all_keys(&mut self, now: Duration, branch: &Arc<Snapshot>, replaced: &[Arc<Snapshot>]) {
        let beside = self.authors[branch.author.index()].holding.branches().iter();
        self.changes.note(now, || {
            let entries =
                beside.chain([branch]).chain(replaced).map(|it| it.contribution.packed_cells());
            Vec::from_iter(BTreeSet::from_iter(entries.flatten().map(|(key, _)| key)))
        });
    }

    fn kept(&self, author: MemberId) -> &Kept {
        self.authors.get(author.index()).unwrap_or(&self.nobody)
    }

    fn kept_mut(&mut self, author: MemberId) -> &mut Kept {
        self.touched.insert(author);
        kept_mut(&mut self.authors, author)
    }
}

fn page_bytes(snapshot: &Snapshot) -> usize {
    snapshot.contribution.pages().map(|page| page.bytes().len()).sum()
}

fn kept_mut(authors: &mut Vec<Kept>, author: MemberId) -> &mut Kept {
    authors.resize_with(authors.len().max(author.index() + 1), Kept::default);
    &mut authors[author.index()]
}
