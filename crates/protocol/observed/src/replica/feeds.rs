//! Subscribing: taking each author from one neighbour, its *feed*.
//!
//! The mesh names the feeds, from routes that anybody can lie about. If another neighbour turns out
//! to hold what a feed has kept from us, we make a *detour* and subscribe there for a while, as
//! Plumtree grafts a link. Only a neighbour that has delivered earns one, and they last twice as
//! long each time, so a feed that goes on withholding is soon rarely tried.
//!
//! An author that is beyond every route is taken from each neighbour in turn, until one brings it. Only a subscription
//! makes a neighbour with interests take it live, so no probe would find it there.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};
use tidewatch_mesh::Class;

use super::cadence::Cadence;
use super::message::{Message, Pace};
use super::outbox::Outbox;
use super::store::Store;
use crate::port::Routes;
use crate::state::vector::Place;

/// A detour first lasts for twice the time that it takes to notice a withholder, and at most this
/// many doublings of that.
const DOUBLINGS_MAX: u32 = 6;
/// Every neighbour has had its turn for a far author by then, unless that leaves each too little time to answer.
pub(super) const ALL_TRIED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Debug, Clone, Copy, Default)]
struct Feed {
    /// Where we are subscribed, and when we last said so.
    peer: Option<MemberId>,
    subscribed_at: Duration,
    /// When that neighbour became the feed. Two that take an author from each other may say so again without end.
    moved_at: Duration,
    /// If no route leads to it, whose turn it is.
    guess: Option<MemberId>,
    /// Its cursor for us is not where we stand, so we must say so again.
    is_out_of_step: bool,
    pace: Pace,
    /// If it is taken on a period, all that has changed is to be asked for.
    wants_refresh: bool,
    pushed_at: Option<Duration>,
    /// When the author last moved on here, by any means.
    admitted_at: Duration,
    /// How often it has been fetched since its period began, or since it went dark.
    fetches: u32,
}

#[derive(Debug, Clone, Copy)]
struct Detour {
    by: MemberId,
    /// It ends if the mesh comes to name another feed than this.
    around: Option<MemberId>,
    until: Duration,
    doublings: u32,
}

#[derive(Debug, Default)]
pub struct Feeds {
    by_author: Vec<Feed>,
    /// The last of each author.
    detours: BTreeMap<MemberId, Detour>,
    /// What former feeds have yet to be told.
    cancelled: BTreeMap<MemberId, MemberSet>,
    /// The neighbours whose own updates came with a gap before them in this turn, and where those ended.
    gaps: BTreeMap<MemberId, Place>,
}

impl Feeds {
    pub fn feed(&self, author: MemberId) -> Option<MemberId> {
        self.by_author.get(author.index())?.peer
    }

    pub fn subscribed_at(&self, author: MemberId) -> Option<Duration> {
        let feed = self.by_author.get(author.index())?;
        feed.peer.map(|_| feed.subscribed_at)
    }

    pub fn pushed_at(&self, author: MemberId) -> Option<Duration> {
        self.by_author.get(author.index())?.pushed_at
    }

    pub fn admitted_at(&self, author: MemberId) -> Duration {
        self.by_author.get(author.index()).map_or(Duration::ZERO, |it| it.admitted_at)
    }

    pub fn fetches(&self, author: MemberId) -> u32 {
        self.by_author.get(author.index()).map_or(0, |it| it.fetches)
    }

    pub fn count_afresh(&mut self, author: MemberId) {
        self.of(author).fetches = 0;
    }

    pub fn refresh(&mut self, author: MemberId) {
        self.of(author).wants_refresh = true;
        self.count_afresh(author);
    }

    pub fn admitted(&mut self, now: Duration, author: MemberId, was_pushed: bool) {
        let feed = self.of(author);
        feed.admitted_at = now;
        match was_pushed {
            true => feed.pushed_at = Some(now),
            false => (feed.is_out_of_step, feed.fetches) = (true, feed.fetches.saturating_add(1)),
        }
    }

    /// We did not take what `peer` pushed.
    pub fn missed(&mut self, author: MemberId, peer: MemberId) {
        let feed = self.of(author);
        feed.is_out_of_step |= feed.peer == Some(peer);
        feed.wants_refresh |= feed.peer == Some(peer);
    }

    pub fn note_gap(&mut self, author: MemberId, refused: Place) {
        self.gaps.insert(author, refused);
    }

    /// On the decisions' lane, since a subscription would wait for as long as the lost push.
    pub fn tell_of_gaps(&mut self, store: &Store, outbox: &mut Outbox) {
        for (author, refused) in std::mem::take(&mut self.gaps) {
            let holding = store.holding(author);
            if !holding.covers(refused) && outbox.routes.neighbours.contains(author) {
                outbox.send(author, Class::Decisions, &Message::Gap(refused, holding.footings()));
            }
        }
    }

    /// We lack what `peer` takes us to hold of these authors' urgent snapshots.
    pub fn lost_step(&mut self, peer: MemberId, authors: impl IntoIterator<Item = MemberId>) {
        for author in authors {
            if let Some(feed) = self.by_author.get_mut(author.index()) {
                feed.is_out_of_step |= feed.peer == Some(peer) && feed.pace != Pace::Live;
            }
        }
    }

    pub fn detour(
        &mut self,
        now: Duration,
        author: MemberId,
        (by, around): (MemberId, Option<MemberId>),
        cadence: &Cadence,
    ) {
        let again = self.detours.get(&author).filter(|last| last.around == around);
        let doublings = again.map_or(1, |last| DOUBLINGS_MAX.min(last.doublings + 1));
        let until = now + cadence.quiet * (1 << doublings);
        self.detours.insert(author, Detour { by, around, until, doublings });
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.cancelled.remove(&peer);
        for feed in self.by_author.iter_mut().filter(|feed| feed.peer == Some(peer)) {
            feed.peer = None;
        }
    }

    /// One that `takes` an author from us has no turn, since both would starve. If all do, it is they who must move on.
    pub fn guess(
        &mut self,
        now: Duration,
        routes: &Routes,
        cadence: &Cadence,
        takes: impl Fn(MemberId, MemberId) -> bool,
    ) {
        for author in routes.far.iter() {
            let all_do = routes.ready.iter().all(|it| takes(it, author));
            let peers = || routes.ready.iter().filter(|&it| all_do || !takes(it, author));
            let feed = self.of(author);
            let turn = (ALL_TRIED_WITHIN / peers().count().max(1) as u32).max(cadence.patience());
            let is_over = feed.peer.is_none() || now >= feed.moved_at.max(feed.admitted_at) + turn;
            let next = || peers().find(|&it| Some(it) > feed.peer).or(peers().next());
            feed.guess = is_over.then(next).flatten();
        }
    }

    /// Tells each neighbour what has changed, for the authors that may be taken now, each at its `pace`.
    pub fn subscribe(
        &mut self,
        now: Duration,
        (pace, may_take): (impl Fn(MemberId) -> Pace, impl Fn(MemberId) -> bool),
        store: &Store,
        cadence: &Cadence,
        outbox: &mut Outbox,
    ) {
        let routes = outbox.routes;
        self.by_author.resize(self.by_author.len().max(routes.feeds.len()), Feed::default());
        let mut wanted = BTreeMap::<MemberId, Vec<_>>::new();
        let mut detours = self.detours.iter().peekable();
        for ((author, feed), &routed) in (0..).map(MemberId).zip(&self.by_author).zip(&routes.feeds)
        {
            let holds =
                |it: &Detour| now < it.until && it.around == routed && routes.ready.contains(it.by);
            let detour = detours.next_if(|it| *it.0 == author).map(|it| *it.1);
            // For one that is not heard, the last feed is as good a guess as any.
            let guess = feed.guess.filter(|_| routes.far.contains(author)).or(feed.peer);
            let Some(peer) = detour.filter(holds).map(|it| it.by).or(routed).or(guess) else {
                continue;
            };
            // What was pushed before it last heard from us says nothing of its cursor.
            let is_due = (feed.is_out_of_step || feed.wants_refresh && feed.pace == Pace::Urgent)
                && now >= feed.subscribed_at + cadence.round_trip;
            let pace = pace(author);
            if (feed.peer != Some(peer) || feed.pace != pace || is_due) && may_take(author) {
                wanted.entry(peer).or_default().push((feed.admitted_at, author, pace));
            }
        }
        for (peer, mut authors) in wanted {
            if outbox.may_send(peer, Class::Observed) {
                authors.sort_unstable_by_key(|&(admitted_at, author, _)| (admitted_at, author));
                let (mut cursors, mut paced) = (Vec::new(), Vec::new());
                for (_, author, pace) in authors {
                    let (was, footings) = (*self.of(author), store.holding(author).footings());
                    self.move_to(now, author, (peer, pace));
                    if pace == Pace::Live {
                        cursors.push((author, footings));
                        continue;
                    }
                    if was.is_out_of_step || (was.peer, was.pace) != (Some(peer), pace) {
                        paced.push((author, pace, footings.clone()));
                    }
                    if was.wants_refresh && pace == Pace::Urgent {
                        paced.push((author, Pace::Once, footings));
                    }
                }
                let cancel = self.cancelled.remove(&peer).unwrap_or_default();
                if !cancel.is_empty() || !cursors.is_empty() {
                    outbox.send(peer, Class::Observed, &Message::Subscribe { cancel, cursors });
                }
                if !paced.is_empty() {
                    outbox.send(peer, Class::Observed, &Message::SubscribeAt(paced));
                }
            }
        }
        // Even on a clogged lane, since it makes for less traffic.
        for (peer, cancel) in self.cancelled.extract_if(.., |&peer, _| routes.ready.contains(peer))
        {
            outbox.send(peer, Class::Observed, &Message::Subscribe { cancel, cursors: Vec::new() });
        }
    }

    fn move_to(&mut self, now: Duration, author: MemberId, (peer, pace): (MemberId, Pace)) {
        let feed = self.of(author);
        (feed.pace, feed.wants_refresh) = (pace, false);
        (feed.subscribed_at, feed.is_out_of_step) = (now, false);
        feed.moved_at = if feed.peer == Some(peer) { feed.moved_at } else { now };
        if let Some(former) = feed.peer.replace(peer).filter(|&former| former != peer) {
            self.cancelled.entry(former).or_default().insert(author);
        }
    }

    fn of(&mut self, author: MemberId) -> &mut Feed {
        self.by_author.resize(self.by_author.len().max(author.index() + 1), Feed::default());
        &mut self.by_author[author.index()]
    }
}
