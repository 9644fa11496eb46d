//! Leaving runs unopened while nobody here reads their authors.
//!
//! A run costs a signature and the hash of every page that it touches, however little it holds. Runs that meet can be
//! joined, and then cost that once. So at a node that neither relays an author nor has a reader for it, that author's
//! runs wait for a few more. Whatever would show them takes them in first, so no answer is any older for it.
//!
//! An author's neighbours never wait, since theirs are the first other disks to have its updates.

use std::mem;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Now};

use super::Replica;
use super::intake::Arrival;
use crate::port::Routes;
use crate::state::dictionary::SHARED;
use crate::state::facts::Buckets;
use crate::state::vector::Place;
use crate::view::View;

/// A run waits for so many of its author's pushes.
const RELEASES: u32 = 4;
/// With more, a signature is little beside the rest.
const JOINED_BYTES_MAX: usize = 4 << 10;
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
    /// The shared keys that the run changes, and where it ended when a write last asked.
    shared_keys: Option<Box<(Place, Buckets)>>,
}

impl Backlog {
    /// When the last of an author's runs came, if any wait.
    pub fn pushed_at(&self, author: MemberId) -> Option<Duration> {
        self.by_author.get(author.index())?.run.as_ref()?.pushed_at
    }

    pub fn due(&self) -> &[Arrival] {
        &self.due
    }

    fn of(&mut self, author: MemberId) -> &mut Waiting {
        self.by_author.resize_with(self.by_author.len().max(author.index() + 1), Waiting::default);
        &mut self.by_author[author.index()]
    }
}

fn is_short(arrival: &Arrival) -> bool {
    arrival.delta.as_run().is_some_and(|it| it.bytes() < JOINED_BYTES_MAX)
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
            &claimed.collect(),
        ];
        let wanted = wanted.into_iter().fold(routes.neighbours.clone(), |all, it| all.union(it));
        let is_idle = self.readiness.has_caught_up() && now.uptime >= self.backlog.all_read_until;
        let is_unwanted =
            |author, peer| is_idle && !wanted.contains(author) && routes.feed(author) == Some(peer);
        let until = now.uptime + self.cadence.release * RELEASES;
        let mut due = mem::take(&mut self.backlog.due);
        for arrival in pushed {
            let author = arrival.delta.author();
            if self.backlog.pushed_at(author).is_some() {
                let run = &mut self.backlog.of(author).run;
                let Some(earlier) =
                    run.take_if(|it| it.peer != arrival.peer || !it.delta.extend(&arrival.delta))
                else {
                    run.iter_mut().for_each(|it| it.pushed_at = arrival.pushed_at);
                    due.extend(run.take_if(|it| !is_short(it)));
                    continue;
                };
                due.extend([earlier, arrival]);
            } else if is_unwanted(author, arrival.peer)
                && is_short(&arrival)
                && author != self.me
                && !self.is_quiet(now, author)
            {
                let waiting = self.backlog.of(author);
                waiting.shared_keys = None;
                (waiting.run, waiting.until) = (Some(arrival), until);
            } else {
                due.push(arrival);
            }
        }
        for (author, waiting) in (0..).map(MemberId).zip(&mut self.backlog.by_author) {
            let is_early = (waiting.read_until..waiting.until).contains(&now.uptime);
            due.extend(waiting.run.take_if(|it| !(is_early && is_unwanted(author, it.peer))));
        }
        self.backlog.due = due;
    }

    pub(super) fn take_due(&mut self, now: Duration) {
        let due = mem::take(&mut self.backlog.due);
        self.take_deltas(now, due.into_iter());
    }

    /// Of one author, or of all.
    pub(super) fn take_backlog(&mut self, now: Duration, of: Option<MemberId>) {
        self.take_backlog_where(now, |author| of.is_none_or(|of| of == author));
    }

    /// Of the authors whose deltas may change a shared key in these buckets.
    pub(super) fn take_backlog_of_keys(&mut self, now: Duration, keys: Buckets) {
        let mut authors = MemberSet::from_iter(self.backlog.due.iter().map(|it| it.delta.author()));
        for Waiting { run, shared_keys, .. } in &mut self.backlog.by_author {
            let Some(run) = run.as_ref().and_then(|it| it.delta.as_run()) else { continue };
            shared_keys.take_if(|it| it.0 != run.end());
            let changed = shared_keys.get_or_insert_with(|| {
                let base = self.store.holding(run.author).base_of(run);
                let changed = base.and_then(|it| run.shared_keys(it).ok());
                Box::new((run.end(), changed.unwrap_or(Buckets::ALL)))
            });
            authors.extend(changed.1.meets(keys).then_some(run.author));
        }
        self.take_backlog_where(now, |author| authors.contains(author));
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
