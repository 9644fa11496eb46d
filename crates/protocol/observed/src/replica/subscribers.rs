//! Pushing: keeping each subscriber up to date on the authors that it takes from us.
//!
//! There is no queue. For each subscription we keep only a *cursor*, which is where the subscriber
//! will stand once all that we sent has arrived. When its link has room we send whatever leads from
//! there to what we hold now (Almeida, Shoker and Baquero, "Delta state replicated data types").
//! So live traffic, a burst, a thin link and a return after days are one case: the longer a
//! subscriber waits, the more it skips, and waiting costs nobody else anything.
//!
//! Our own updates can't wait so, since they are on one disk until they leave. When decisions leave
//! telemetry no room, two subscribers get a *lifeline*: a trickle of those on the decisions' lane.
//! A push that is lost there makes the later ones useless, so a lifeline goes back when it is told of a gap.
//! Nor can they wait for a period. So a few subscribers are *drafted*, and pushed them live whatever they asked for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidewatch_fleet::{Epoch, MemberId, MemberSet, Roster};
use tidewatch_mesh::Class;

use super::cadence::Cadence;
use super::diff::{Terms, diff};
use super::message::{Message, Pace};
use super::outbox::{Outbox, PACKET_BYTES};
use super::store::Store;
use crate::port::{self, Routes};
use crate::state::delta::Delta;
use crate::state::holding::MARKS_MAX;
use crate::state::patch::Footing;
use crate::state::vector::Place;

/// Anything larger would hold up the other authors on its lane. It is fetched, behind them.
const DELTAS_BYTES_MAX: usize = 16 << 10;

/// So much goes without waiting for more. With what the last turn added, it mostly fits two packets.
const BURST_BYTES: usize = PACKET_BYTES * 3 / 2;

/// Over a third of a small fleet is drafted, and so many of a large one.
const DRAFTED_MAX: usize = 8;
/// Vessels pay by the byte, so they only make up this number.
const DRAFTED_MIN: usize = 2;

const LIFELINES: usize = 2;
/// They begin once our own are this overdue at most subscribers, and push no more often.
const OVERDUE: Duration = Duration::from_secs(3);
/// They outlast the need, since a push that overtakes one on the other lane can't be taken.
const LIFELINE_LASTS: Duration = Duration::from_secs(30);
/// A downlink with a queue this long may be losing packets, and with them the acknowledgements of ours.
const LOSING_QUEUE: Duration = Duration::from_millis(400);
/// Each takes at most one part in so many of the uplink.
const LIFELINE_ONE_IN: f64 = 32.0;

#[derive(Debug)]
struct Cursor {
    footings: Vec<Footing>,
    /// When the link is short, the earliest goes first. It is the time of the last push, plus what
    /// that took of an equal share of the link, so that a flood delays no modest author (Zhang,
    /// "VirtualClock").
    turn: Duration,
    /// It had asked for urgent deltas alone, and is to be told what we hold even if nothing has
    /// changed.
    has_woken: bool,
}

#[derive(Debug, Default)]
struct Subscriber {
    cursors: BTreeMap<MemberId, Cursor>,
    /// Their authors, and those of them that it takes live.
    taken: MemberSet,
    live: MemberSet,
    /// The authors that have changed since their cursors, and when each is due to be pushed.
    pending: BTreeMap<MemberId, Duration>,
    /// About what those will take.
    pending_bytes: usize,
    /// When our own updates may next go.
    release_at: Duration,
    /// For how long those have been due, while it could be sent something.
    overdue_by: Duration,
    lifeline_until: Duration,
    /// How far the lifeline had gone when it last went back. A gap before that is old news.
    went_back_from: Option<Place>,
    is_drafted: bool,
    /// Its footings for us at two earlier times, and when the later was noted. The last pushes may
    /// still be queued when a lifeline begins, so that goes on from the earlier. Few are noted while the
    /// link is overfilled, since what is pushed then may not arrive before the fade is over.
    landmarks: ([Vec<Footing>; 2], Duration),
}

#[derive(Debug)]
pub struct Subscribers {
    me: MemberId,
    by_peer: BTreeMap<MemberId, Subscriber>,
    last_served: MemberId,
    /// All that anybody takes from us.
    pub authors: MemberSet,
    /// The neighbours that were ready at the last draft, and its epoch, unless the subscribers have changed since.
    drafted_among: Option<(MemberSet, Epoch)>,
}

impl Subscribers {
    pub fn new(me: MemberId) -> Subscribers {
        Subscribers {
            me,
            by_peer: BTreeMap::new(),
            last_served: me,
            authors: MemberSet::new(),
            drafted_among: None,
        }
    }

    /// `cursors` must be of members.
    pub fn subscribe(
        &mut self,
        peer: MemberId,
        cancel: &MemberSet,
        cursors: impl Iterator<Item = (MemberId, Pace, Vec<Footing>)>,
    ) {
        let subscriber = self.by_peer.entry(peer).or_default();
        subscriber.cursors.retain(|&author, _| !cancel.contains(author));
        subscriber.pending.retain(|&author, _| !cancel.contains(author));
        subscriber.taken = subscriber.taken.difference(cancel);
        subscriber.live = subscriber.live.difference(cancel);
        for ((author, pace, mut footings), rank) in cursors.zip(0..) {
            footings.truncate(MARKS_MAX);
            if author == self.me {
                subscriber.landmarks.0 = [footings.clone(), footings.clone()];
            }
            let old = subscriber.cursors.get(&author);
            let turn = old.map_or(Duration::from_nanos(rank), |it| it.turn);
            let has_woken = match pace {
                Pace::Live | Pace::Relayed => subscriber.live.insert(author) && old.is_some(),
                Pace::Urgent | Pace::Once => {
                    subscriber.live.remove(author);
                    false
                }
            };
            subscriber.taken.insert(author);
            subscriber.cursors.insert(author, Cursor { footings, turn, has_woken });
            if pace == Pace::Once || subscriber.is_live(author, self.me) {
                subscriber.pending.insert(author, Duration::ZERO);
            }
        }
        self.recount();
    }

    /// The subscribers that take any of these `authors` live.
    pub fn taking_live(&self, authors: &MemberSet) -> MemberSet {
        let takers = self.by_peer.iter().filter(|it| !it.1.live.intersection(authors).is_empty());
        takers.map(|it| *it.0).collect()
    }

    /// Those of these `authors` that `peer` takes live.
    pub fn taken_live(&self, peer: MemberId, authors: &MemberSet) -> MemberSet {
        self.by_peer.get(&peer).map(|it| it.live.intersection(authors)).unwrap_or_default()
    }

    fn recount(&mut self) {
        self.authors = self.by_peer.values().fold(MemberSet::new(), |all, it| all.union(&it.taken));
        self.drafted_among = None;
    }

    /// Pushes an author whole, however it is taken, to one subscriber or to all.
    pub fn push_whole(&mut self, peer: Option<MemberId>, author: MemberId) {
        for (&to, it) in &mut self.by_peer {
            if peer.is_none_or(|peer| peer == to)
                && it.taken.contains(author)
                && !it.live.contains(author)
            {
                it.pending.insert(author, Duration::ZERO);
            }
        }
    }

    /// Those that say they take us live count for no more than the rest, since they may all be liars.
    pub fn draft(&mut self, roster: &Roster, routes: &Routes) {
        let among = (routes.ready.clone(), roster.epoch);
        if self.drafted_among.replace(among) == self.drafted_among {
            return;
        }
        let (me, members) = (self.me, roster.members.len());
        let is_platform = |peer| roster.get(peer).is_some_and(|it| it.address.is_some());
        let mut takers =
            Vec::from_iter(self.by_peer.iter_mut().filter(|it| it.1.taken.contains(me)));
        // The next in the roster are likely to be of the same farm, and to want it anyway.
        takers.sort_by_cached_key(|&(&peer, _)| {
            let after_us = (peer.index() + members - me.index()) % members;
            (!routes.ready.contains(peer), !is_platform(peer), after_us)
        });
        for (rank, (&peer, it)) in takers.into_iter().enumerate() {
            let is_drafted =
                rank < DRAFTED_MIN || is_platform(peer) && rank < DRAFTED_MAX.min(members / 3 + 1);
            if is_drafted && !it.is_live(me, me) {
                it.pending.insert(me, Duration::ZERO);
            }
            it.is_drafted = is_drafted;
        }
    }

    /// `peer` stands at `footings`, and could not take our push that ended at `refused`. Only a lifeline goes back,
    /// and at its own pace, so a liar can draw no more than that share of the uplink.
    pub fn go_back(
        &mut self,
        now: Duration,
        peer: MemberId,
        refused: Place,
        mut footings: Vec<Footing>,
    ) {
        let Some(it) = self.by_peer.get_mut(&peer).filter(|it| now < it.lifeline_until) else {
            return;
        };
        let is_news = it.went_back_from.is_none_or(|it| it.start != refused.start || it < refused);
        if let Some(cursor) = it.cursors.get_mut(&self.me).filter(|_| is_news) {
            footings.truncate(MARKS_MAX);
            it.went_back_from =
                mem::replace(&mut cursor.footings, footings).last().map(|it| it.place);
            it.pending.insert(self.me, now);
        }
    }

    pub fn forget(&mut self, peer: MemberId) {
        self.by_peer.remove(&peer);
        self.recount();
    }

    pub fn takes(&self, peer: MemberId, author: MemberId) -> bool {
        self.by_peer.get(&peer).is_some_and(|it| it.taken.contains(author))
    }

    /// We hold about so many `bytes` more of this author.
    pub fn changed(&mut self, now: Duration, author: MemberId, bytes: usize, cadence: &Cadence) {
        if !self.authors.contains(author) {
            return;
        }
        for it in self.by_peer.values_mut().filter(|it| it.is_live(author, self.me)) {
            if author == self.me {
                it.pending.entry(author).or_insert(it.release_at.max(now));
            } else {
                it.pending.entry(author).or_insert(cadence.turn_nearest(now + cadence.linger));
                it.pending_bytes += bytes;
            }
        }
    }

    /// Our own updates wait no longer for more to go with them.
    pub fn release_own(&mut self, now: Duration) {
        for it in self.by_peer.values_mut() {
            it.pending.entry(self.me).and_modify(|due| *due = now.min(*due));
        }
    }

    /// Those for which a burst is ready or anything is due.
    pub fn due(&self, now: Duration) -> MemberSet {
        let is_due = |it: &Subscriber| {
            it.pending_bytes >= BURST_BYTES || it.pending.values().any(|&at| now >= at)
        };
        self.by_peer.iter().filter(|it| is_due(it.1)).map(|it| *it.0).collect()
    }

    /// The subscribers that are `due` take turns.
    pub fn push(
        &mut self,
        (now, due): (Duration, &MemberSet),
        store: &Store,
        cadence: &Cadence,
        outbox: &mut Outbox,
    ) {
        self.choose_lifelines(now, outbox.routes);
        for (&peer, subscriber) in self.by_peer.iter_mut().filter(|it| now < it.1.lifeline_until) {
            subscriber.push_lifeline(now, (self.me, peer), store, outbox);
        }
        let mut due = Vec::from_iter(due.iter().filter(|&it| outbox.may_send(it, Class::Observed)));
        due.sort_by_key(|&peer| peer <= self.last_served);
        for (served, &peer) in due.iter().enumerate() {
            let share = match outbox.room_for(peer, Class::Observed) {
                0 => continue,
                room => room / (due.len() - served),
            };
            self.last_served = peer;
            if let Some(subscriber) = self.by_peer.get_mut(&peer) {
                subscriber.push(now, (self.me, peer), share, store, cadence, outbox);
            }
        }
    }

    fn choose_lifelines(&mut self, now: Duration, routes: &Routes) {
        let (me, turn) = (self.me, port::turn(routes.feeds.len()));
        let mut takers = Vec::from_iter(self.by_peer.iter_mut().filter(|it| it.1.is_live(me, me)));
        for (peer, it) in &mut takers {
            if routes.ready.contains(**peer) && it.pending.get(&me).is_some_and(|&due| now >= due) {
                it.overdue_by += turn;
            }
        }
        let others = takers.iter().filter(|it| now >= it.1.lifeline_until);
        if others.clone().filter(|it| it.1.overdue_by >= OVERDUE).count() * 2 <= others.count() {
            return;
        }
        // One that has not answered for a while gives way.
        let is_fit = |peer, it: &Subscriber| {
            routes.ready.contains(peer) || now < it.lifeline_until && now < it.release_at + OVERDUE
        };
        takers.sort_by_key(|&(&peer, ref it)| {
            Reverse((is_fit(peer, it), now < it.lifeline_until, routes.down_bits_s(peer)))
        });
        for (rank, (_, it)) in takers.into_iter().enumerate() {
            if rank < LIFELINES && now >= it.lifeline_until {
                it.cursors.entry(me).and_modify(|own| own.footings = it.landmarks.0[0].clone());
                it.pending.insert(me, now);
            }
            it.lifeline_until = if rank < LIFELINES { now + LIFELINE_LASTS } else { now };
        }
    }
}

impl Subscriber {
    fn is_live(&self, author: MemberId, me: MemberId) -> bool {
        self.live.contains(author) || self.is_drafted && author == me && self.taken.contains(me)
    }

    fn push_lifeline(
        &mut self,
        now: Duration,
        (me, peer): (MemberId, MemberId),
        store: &Store,
        outbox: &mut Outbox,
    ) {
        let is_due = now >= self.release_at && self.pending.contains_key(&me);
        let cursor = self.cursors.get_mut(&me);
        let Some(cursor) = cursor.filter(|_| is_due && outbox.routes.ready.contains(peer)) else {
            return;
        };
        let bytes_s = outbox.routes.link.up.capacity_bits_s.max(8) as f64 / 8.0 / LIFELINE_ONE_IN;
        let Step { deltas, must_fetch, has_more, .. } = cursor.advance(me, true, store);
        self.overdue_by = Duration::ZERO;
        if !has_more {
            self.pending.remove(&me);
        }
        let news = Vec::from_iter(must_fetch.then(|| (me, store.holding(me).marks())));
        if !deltas.is_empty() || !news.is_empty() {
            let bytes = outbox.send(peer, Class::Decisions, &Message::Push { deltas, news });
            self.release_at = now + Duration::from_secs_f64(bytes as f64 / bytes_s).max(OVERDUE);
        }
    }

    fn push(
        &mut self,
        now: Duration,
        (me, peer): (MemberId, MemberId),
        share_bytes: usize,
        store: &Store,
        cadence: &Cadence,
        outbox: &mut Outbox,
    ) {
        let (link, members) = (&outbox.routes.link, outbox.routes.feeds.len().max(1));
        let their_bytes_s = outbox.routes.down_bits_s(peer).max(8) as f64 / 8.0;
        let bytes_max = outbox.turn_bytes(peer).min(share_bytes).max(PACKET_BYTES);
        let is_busy = link.sent_bits_s[Class::Observed as usize] > link.up.capacity_bits_s / 3;

        let landmark_every = if link.down.queue > LOSING_QUEUE { LIFELINE_LASTS } else { OVERDUE };

        // Our own have a head start, since they are on one disk until they leave.
        let may_go = |due: Duration| now >= due.max(self.lifeline_until);
        let ready = self.pending.iter().filter(|&(&author, &due)| author != me || may_go(due));
        let turn = |author| {
            let handicap = if author == me { Duration::ZERO } else { cadence.quiet };
            self.cursors.get(&author).map(|cursor| cursor.turn + handicap)
        };
        let mut ready: Vec<_> = ready.map(|(&author, &due)| (turn(author), author, due)).collect();
        ready.sort_unstable();
        let (mut deltas, mut news, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (_, author, due) in ready {
            let Some(cursor) = self.cursors.get_mut(&author) else { continue };
            if bytes >= bytes_max || outbox.room_for(peer, Class::Observed) == 0 {
                break;
            }
            let is_short = is_busy || now > due + cadence.round_trip;
            if author == me && now >= self.landmarks.1 + landmark_every {
                let later = mem::take(&mut self.landmarks.0[1]);
                self.landmarks = ([later, cursor.footings.clone()], now);
            }
            let step = cursor.advance(author, is_short, store);
            bytes += outbox.charge_reading(Class::Observed, step.read_bytes);
            let step_bytes = step.deltas.iter().map(Delta::bytes).sum::<usize>();
            let equal_shares = step_bytes as f64 * members as f64 / their_bytes_s;
            (cursor.turn, bytes) =
                (now + Duration::from_secs_f64(equal_shares), bytes + step_bytes);
            deltas.extend(step.deltas);
            news.extend(step.must_fetch.then(|| (author, store.holding(author).marks())));
            if !step.has_more {
                self.pending.remove(&author);
            }
            if author == me {
                self.overdue_by = Duration::ZERO;
            }
            if author == me && step_bytes > 0 {
                self.release_at = cadence.turn_nearest(now + cadence.release);
            }
        }
        self.pending_bytes =
            if bytes >= bytes_max { self.pending_bytes.saturating_sub(bytes) } else { 0 };
        if !deltas.is_empty() || !news.is_empty() {
            outbox.send(peer, Class::Observed, &Message::Push { deltas, news });
        }
    }
}

#[derive(Default)]
struct Step {
    deltas: Vec<Delta>,
    read_bytes: usize,
    /// The subscriber is to be told what we hold, as when no delta could be made of some branch,
    must_fetch: bool,
    /// or only some runs fitted.
    has_more: bool,
}

impl Cursor {
    fn advance(&mut self, author: MemberId, is_short: bool, store: &Store) -> Step {
        let (holding, mut step) = (store.holding(author), Step::default());
        step.must_fetch = mem::take(&mut self.has_woken);
        for branch in holding.branches() {
            let end = branch.seal.place;
            let has_reached =
                |it: &Footing| it.place.start == end.start && it.place.sequence >= end.sequence;
            if !self.footings.iter().any(has_reached) {
                let is_lacking = self.footings.iter().all(|it| it.place.key() != end.key());
                let terms = Terms { bytes_max: DELTAS_BYTES_MAX, is_short, is_lacking };
                let diff = diff(holding, branch, &mut self.footings, &terms);
                step.must_fetch |= diff.deltas.is_empty();
                step.has_more |= diff.deltas.last().is_some_and(|last| last.end() != end);
                step.read_bytes += diff.read_bytes;
                step.deltas.extend(diff.deltas);
            }
        }
        self.footings.drain(..self.footings.len().saturating_sub(MARKS_MAX));
        step
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::IncarnationId;

    use super::*;

    #[test]
    fn only_a_lifeline_goes_back_and_only_once_for_each_gap() {
        let (me, peer, now) = (MemberId(0), MemberId(1), Duration::ZERO);
        let place = |sequence| Place { start: IncarnationId(1), sequence };
        let at = |sequence| vec![Footing { place: place(sequence), keys: 1 }];
        // Gives where the next push begins, if all up to `sent` has gone and the peer is stuck at 5.
        let after_gap = |all: &mut Subscribers, sent, refused| {
            all.subscribe(peer, &MemberSet::new(), [(me, Pace::Live, at(sent))].into_iter());
            all.go_back(now, peer, place(refused), at(5));
            all.by_peer[&peer].cursors[&me].footings.clone()
        };
        let mut all = Subscribers::new(me);
        assert_eq!(after_gap(&mut all, 20, 15), at(20));
        all.by_peer.get_mut(&peer).unwrap().lifeline_until = LIFELINE_LASTS;
        assert_eq!(after_gap(&mut all, 20, 15), at(5));
        assert_eq!(after_gap(&mut all, 30, 20), at(30), "that has been sent again");
        assert_eq!(after_gap(&mut all, 40, 40), at(5));
    }
}
