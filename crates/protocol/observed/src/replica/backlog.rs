//! Leaving runs unopened while nobody here reads their authors.
//!
//! A run costs a signature and the hash of every page that it touches, however little it holds. Runs that meet can be
//! joined, and then cost that once. So at a node that neither relays an author nor has a reader for it, that author's
//! runs wait for more, and each author has its moment in a cycle of ten pushes. So a node opens about 15 of them a second
//! until the fleet has 1,000 members. Whatever would show them takes them in first, so no answer is any older for it.
//!
//! An author's neighbours never wait, since theirs are the first other disks to have its updates.

use std::mem;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now, Timestamp};

use super::Replica;
use super::intake::Arrival;
use crate::port::Routes;
use crate::state::changeset::Outline;
use crate::state::dictionary::SHARED;
use crate::state::facts::Buckets;
use crate::state::vector::Place;
use crate::update::{Action, Update};
use crate::view::View;

/// The pushes in a cycle. With more, the first read of every key would wait over 50 ms among 480.
const RELEASES: u32 = 10;
/// With more, a signature is little beside the rest.
const JOINED_BYTES_MAX: usize = 8 << 10;
/// A signed declaration, such as a roll call, is a longer text than this. The node polls for those in its plain view.
const TEXT_BYTES_MAX: usize = 128;
/// Whoever has read an author is likely to again, and should not have to wait for the work.
const READ_LASTS: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Backlog {
    is_allowed: bool,
    by_author: Vec<Waiting>,
    all_read_until: Duration,
    /// The deltas that wait only for this turn's groundwork, in the order in which they came.
    due: Vec<Arrival>,
}

#[derive(Debug, Default)]
struct Waiting {
    run: Option<Arrival>,
    until: Duration,
    read_until: Duration,
    /// Of the run, so that a turn need not look at that.
    bytes: usize,
    /// Like the run, it is unchecked.
    outline: Outline,
    /// The shared keys that the run changes, and where it ended when a write last asked.
    shared_keys: Option<Box<(Place, Buckets)>>,
}

impl Waiting {
    fn last_push(&self) -> Option<(Duration, Timestamp)> {
        Some((self.run.as_ref()?.pushed_at?, self.outline.last))
    }

    /// False if `next` does not carry on from the run that waits, or that is long enough.
    fn extend(&mut self, next: &Arrival) -> bool {
        let outline = next.delta.as_run().and_then(|it| self.outline.with(&it.batches).ok());
        if let Some((run, outline)) = self.run.as_mut().zip(outline)
            && run.peer == next.peer
            && self.bytes < JOINED_BYTES_MAX
            && run.delta.extend(&next.delta)
        {
            (run.pushed_at, self.outline) = (next.pushed_at, outline);
            self.bytes = run.delta.bytes();
            return true;
        }
        false
    }
}

impl Backlog {
    /// When the last of an author's runs came, and its date, if any wait.
    pub fn last_push(&self, author: MemberId) -> Option<(Duration, Timestamp)> {
        self.by_author.get(author.index())?.last_push()
    }

    pub fn due(&self) -> &[Arrival] {
        &self.due
    }

    fn of(&mut self, author: MemberId) -> &mut Waiting {
        self.by_author.resize_with(self.by_author.len().max(author.index() + 1), Waiting::default);
        &mut self.by_author[author.index()]
    }
}

impl Replica {
    /// For a host that shows its clients values only by [`Replica::read`]. A plain view may then be seconds behind.
    pub fn allow_backlog(&mut self) {
        self.backlog.is_allowed = true;
    }

    /// A view that has all that has come of the keys that begin so.
    pub fn read(&mut self, now: Duration, prefix: &str) -> View {
        self.note_reader(now, self.owner_of(prefix));
        self.view()
    }

    /// The one member that can write keys that begin so, if there is just one.
    pub(super) fn owner_of(&self, prefix: &str) -> Option<MemberId> {
        let (name, _) = prefix.split_once('/').filter(|_| !prefix.starts_with(SHARED))?;
        self.roster.by_name(name)
    }

    /// Of one author, or of all.
    pub(super) fn note_reader(&mut self, now: Duration, of: Option<MemberId>) {
        match of {
            Some(author) if self.roster.get(author).is_none() => return,
            Some(author) => self.backlog.of(author).read_until = now + READ_LASTS,
            None => self.backlog.all_read_until = now + READ_LASTS,
        }
        self.take_backlog(now, of);
    }

    /// Finds the deltas that are due: of the ones that were just `pushed`, and of the ones that have waited.
    /// A quiet author's never wait, so a feed that is late is still found out.
    pub(super) fn sort_runs(&mut self, now: Now, pushed: Vec<Arrival>, routes: &Routes) {
        if !self.backlog.is_allowed {
            return self.backlog.due.extend(pushed);
        }
        let claimed = self.claims.iter().filter(|it| it.1.since <= Some(now.uptime)).map(|it| it.0);
        let wanted = [
            &self.subscribers.authors,
            &self.store.delayed.0,
            &self.heads.owed,
            &self.heads.unproven,
            &self.readiness.owed(),
            &self.awaited.authors(&self.store),
            &claimed.collect(),
        ];
        let wanted = wanted.into_iter().fold(routes.neighbours.clone(), |all, it| all.union(it));
        let is_idle = now.uptime >= self.backlog.all_read_until;
        let is_unwanted =
            |author, peer| is_idle && !wanted.contains(author) && routes.feed(author) == Some(peer);
        let mut due = mem::take(&mut self.backlog.due);
        for arrival in pushed {
            let author = arrival.delta.author();
            if self.backlog.last_push(author).is_some() {
                let waiting = self.backlog.of(author);
                if !waiting.extend(&arrival) {
                    due.extend(waiting.run.take().into_iter().chain([arrival]));
                }
            } else if is_unwanted(author, arrival.peer)
                && author != self.me
                && !self.is_quiet(now, author)
                && let Some(outline) = self.outline_of(&arrival)
            {
                let (until, bytes) = (self.next_moment(now.uptime, author), arrival.delta.bytes());
                let waiting = self.backlog.of(author);
                *waiting = Waiting {
                    run: Some(arrival),
                    until,
                    bytes,
                    outline,
                    shared_keys: None,
                    ..*waiting
                };
            } else {
                due.push(arrival);
            }
        }
        for (author, waiting) in (0..).map(MemberId).zip(&mut self.backlog.by_author) {
            let is_early = (waiting.read_until..waiting.until).contains(&now.uptime)
                && waiting.bytes < JOINED_BYTES_MAX
                && waiting.outline.text_bytes <= TEXT_BYTES_MAX
                && waiting.last_push().is_some_and(|it| !self.cadence.is_old(now, it));
            due.extend(waiting.run.take_if(|it| !(is_early && is_unwanted(author, it.peer))));
        }
        self.backlog.due = due;
    }

    /// None unless it is a run that begins just where a branch ends.
    fn outline_of(&self, arrival: &Arrival) -> Option<Outline> {
        let run = arrival.delta.as_run()?;
        let base =
            self.store.snapshots(Some(run.author)).find(|it| run.base() == Some(it.seal.place));
        Outline::after(base?.contribution.time).with(&run.batches).ok()
    }

    /// The authors' moments are spread evenly over the cycle.
    fn next_moment(&self, now: Duration, author: MemberId) -> Duration {
        let cycle_ms = (self.cadence.release * RELEASES).as_millis().max(1) as u64;
        let ahead_ms = cycle_ms * author.index() as u64 / self.roster.members.len() as u64;
        now + Duration::from_millis(cycle_ms - (now.as_millis() as u64 + ahead_ms) % cycle_ms)
    }

    pub(super) fn take_due(&mut self, now: Duration) {
        let due = mem::take(&mut self.backlog.due);
        self.take_deltas(now, due.into_iter());
    }

    /// Of one author, or of all.
    pub(super) fn take_backlog(&mut self, now: Duration, of: Option<MemberId>) {
        self.take_backlog_where(now, |author| of.is_none_or(|of| of == author));
    }

    /// Of the authors whose deltas bear on these `updates` of shared keys. A removal takes away all that has come. A value
    /// or an insertion outranks what is dated earlier without having seen it.
    pub(super) fn take_backlog_for(&mut self, now: Now, updates: &[Update]) {
        let shared = updates.iter().filter(|it| it.key.starts_with(SHARED));
        let shared = shared.filter(|it| !matches!(it.action, Action::Add(_)));
        let Some(keys) = shared.clone().map(|it| Buckets::of(&it.key)).reduce(Buckets::with) else {
            return;
        };
        let goes_by_date = shared
            .map(|it| &it.action)
            .all(|it| matches!(it, Action::Set(_) | Action::Measure(..) | Action::Insert(_)));
        let mut authors = MemberSet::from_iter(self.backlog.due.iter().map(|it| it.delta.author()));
        let waiting = self.backlog.by_author.iter_mut();
        for Waiting { run, shared_keys, .. } in
            waiting.filter(|it| !goes_by_date || it.outline.latest >= now.wall)
        {
            let Some(run) = run.as_ref().and_then(|it| it.delta.as_run()) else { continue };
            shared_keys.take_if(|it| it.0 != run.end());
            let changed = shared_keys.get_or_insert_with(|| {
                let base = self.store.holding(run.author).base_of(run);
                let changed = base.and_then(|it| run.shared_keys(it).ok());
                Box::new((run.end(), changed.unwrap_or(Buckets::ALL)))
            });
            authors.extend(changed.1.meets(keys).then_some(run.author));
        }
        self.take_backlog_where(now.uptime, |author| authors.contains(author));
    }

    fn take_backlog_where(&mut self, now: Duration, is_wanted: impl Fn(MemberId) -> bool) {
        let Backlog { by_author, due, .. } = &mut self.backlog;
        let all = (0..).map(MemberId).zip(by_author);
        let waiting = all.filter(|it| is_wanted(it.0)).filter_map(|it| it.1.run.take());
        let runs =
            Vec::from_iter(due.extract_if(.., |it| is_wanted(it.delta.author())).chain(waiting));
        self.take_deltas(now, runs.into_iter());
    }
}
