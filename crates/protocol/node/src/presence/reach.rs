//! How heartbeats reach a node that the grid does not bring them to, over any connected graph.
//!
//! A reader can't ask for a heartbeat that it knows nothing of, such as a first claim. So whoever
//! holds a heartbeat that says something new *offers* it to every neighbour, whatever its role, and
//! a new neighbour is offered all. One that holds something else asks for it.
//!
//! Most heartbeats only say the same again, and to ask for each would take longer than it counts.
//! So a node that had to ask *follows* that author at the neighbour that answered, until pushes
//! come again.
//!
//! While no heartbeat says anything new and the grid works, nothing is sent.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

use super::DELAY_MAX;
use super::heartbeats::SOURCE_SPAN;
use super::message::{Gist, Tip};

/// They fit half a packet.
const OFFERED_MAX: usize = 64;
/// An honest neighbour has had room to answer by then.
const ASKED_FOR: Duration = Duration::from_secs(60);
/// No sooner than an unheard author's last heartbeat is dropped, after which its next is news.
const FOLLOWED_FOR: Duration = SOURCE_SPAN.saturating_mul(2);
const RENEWED_EVERY: Duration = Duration::from_secs(20);
/// A light peer is asked for missing heartbeats this often, once all other neighbours have been
/// asked in vain.
const TURN_EVERY: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Reach {
    peers: BTreeMap<MemberId, Peer>,
    /// The authors who have said something new, and from when that is offered.
    news: BTreeMap<MemberId, Duration>,
    pushed_at: BTreeMap<MemberId, Duration>,
    /// By author, the neighbour that was last the first to bring a heartbeat that no push had, and
    /// when.
    feeds: BTreeMap<MemberId, (MemberId, Duration)>,
}

/// Each set is of authors.
#[derive(Default)]
struct Peer {
    /// It has been offered what these last said.
    told: MemberSet,
    told_at: Duration,
    /// What it has offered, and not yet given.
    offers: BTreeMap<MemberId, (Gist, Duration)>,
    /// Whom it follows here, and when it said so.
    follows: (MemberSet, Duration),
    /// Those of them that have signed since it was last sent any.
    owed: MemberSet,
    /// Whom this node follows there.
    feeds: (MemberSet, Duration),
    /// When this node last asked it for heartbeats.
    asked_at: Option<Duration>,
}

impl Reach {
    /// It may have forgotten everything.
    pub fn link(&mut self, peer: MemberId) {
        let peer = self.peers.entry(peer).or_default();
        (peer.told, peer.feeds) = Default::default();
    }

    pub fn forget_the_old(&mut self, now: Duration, held: impl Fn(MemberId) -> Option<Gist>) {
        self.feeds.retain(|_, it| now < it.1 + FOLLOWED_FOR);
        let ripe: MemberSet = self.news.extract_if(.., |_, at| now >= *at).map(|it| it.0).collect();
        for peer in self.peers.values_mut() {
            ripe.iter().for_each(|it| _ = peer.told.remove(it));
            peer.offers
                .retain(|&by, &mut (gist, at)| now < at + ASKED_FOR && held(by) != Some(gist));
            if now >= peer.follows.1 + FOLLOWED_FOR {
                peer.follows.0 = MemberSet::new();
            }
        }
    }

    /// What is on the grid has a head start, so that few need ask.
    pub fn note_news(&mut self, now: Duration, author: MemberId, is_on_the_grid: bool) {
        self.news.entry(author).or_insert(if is_on_the_grid { now + DELAY_MAX } else { now });
    }

    pub fn note_push(&mut self, now: Duration, author: MemberId) {
        self.pushed_at.insert(author, now);
        self.feeds.remove(&author);
    }

    /// `from` was the first to bring a heartbeat. It is followed unless one was pushed within
    /// `patience`.
    pub fn note_answer(
        &mut self,
        now: Duration,
        from: MemberId,
        author: MemberId,
        patience: Duration,
    ) {
        if self.pushed_at.get(&author).is_none_or(|&at| now >= at + patience) {
            self.feeds.insert(author, (from, now));
        }
    }

    /// It may have been older than what is held here.
    pub fn note_given(&mut self, from: MemberId, author: MemberId, gist: Gist) {
        let offers = &mut self.peers.entry(from).or_default().offers;
        if offers.get(&author).is_some_and(|it| it.0 == gist) {
            offers.remove(&author);
        }
    }

    pub fn owe_followers(&mut self, from: MemberId, author: MemberId) {
        for (_, peer) in self.peers.iter_mut().filter(|it| *it.0 != from) {
            peer.owed.extend(peer.follows.0.contains(author).then_some(author));
        }
    }

    /// A roster has so many `members`.
    pub fn receive(&mut self, now: Duration, from: MemberId, tip: Tip, members: usize) {
        let peer = self.peers.entry(from).or_default();
        match tip {
            Tip::Offer(offers) => {
                let offers = offers.into_iter().take(OFFERED_MAX);
                // A node that is behind does not know the newest members yet.
                let offers = offers.filter(|it| it.0.index() < members + OFFERED_MAX);
                peer.offers.extend(offers.map(|(author, gist)| (author, (gist, now))));
            }
            Tip::Follow(authors) => peer.follows = (authors, now),
        }
    }

    /// Of those that have not been offered all that is `held`, the one that has waited longest.
    pub fn next_to_tell(&self, among: &MemberSet, held: &MemberSet) -> Option<MemberId> {
        let peers = among.iter().filter_map(|id| Some((id, self.peers.get(&id)?)));
        peers.filter(|it| !held.is_subset(&it.1.told)).min_by_key(|it| it.1.told_at).map(|it| it.0)
    }

    /// Gives the authors of its next offer.
    pub fn tell(&mut self, now: Duration, peer: MemberId, held: &MemberSet) -> MemberSet {
        let peer = self.peers.entry(peer).or_default();
        let authors = held.difference(&peer.told).iter().take(OFFERED_MAX).collect();
        (peer.told, peer.told_at) = (peer.told.union(&authors), now);
        authors
    }

    pub fn offered_by(&self, peer: MemberId) -> impl Iterator<Item = MemberId> {
        self.peers.get(&peer).into_iter().flat_map(|it| it.offers.keys().copied())
    }

    pub fn note_asked(&mut self, now: Duration, peer: MemberId) {
        self.peers.entry(peer).or_default().asked_at = Some(now);
    }

    pub fn was_asked_lately(&self, now: Duration, peer: MemberId) -> bool {
        self.peers.get(&peer).and_then(|it| it.asked_at).is_some_and(|at| now < at + TURN_EVERY)
    }

    pub fn take_owed(&mut self, peer: MemberId) -> MemberSet {
        self.peers.get_mut(&peer).map(|it| std::mem::take(&mut it.owed)).unwrap_or_default()
    }

    /// Whose heartbeats have lately come only from a neighbour.
    pub fn fed(&self) -> impl Iterator<Item = MemberId> {
        self.feeds.keys().copied()
    }

    /// Whom neighbours follow here.
    pub fn followed(&self) -> MemberSet {
        self.peers.values().fold(MemberSet::new(), |all, it| all.union(&it.follows.0))
    }

    /// Whom to follow at each neighbour that has to be told so. A push gets so long a `wait` before a new author is followed.
    pub fn follow(
        &mut self,
        (now, wait): (Duration, Duration),
        linked: &MemberSet,
        is_of_use: impl Fn(MemberId) -> bool,
    ) -> Vec<(MemberId, Tip)> {
        let mut by_peer = BTreeMap::<MemberId, MemberSet>::new();
        for (&author, &(peer, answered_at)) in self.feeds.iter().filter(|it| is_of_use(*it.0)) {
            let is_followed = self.peers.values().any(|it| it.feeds.0.contains(author));
            if is_followed || now >= answered_at + wait {
                by_peer.entry(peer).or_default().insert(author);
            }
        }
        let peers = self.peers.iter_mut().filter(|it| linked.contains(*it.0));
        let due = peers.filter_map(|(&id, Peer { feeds, .. })| {
            let authors = by_peer.remove(&id).unwrap_or_default();
            let is_same = authors.is_subset(&feeds.0) && feeds.0.is_subset(&authors);
            (!is_same || !authors.is_empty() && now >= feeds.1 + RENEWED_EVERY).then(|| {
                *feeds = (authors.clone(), now);
                (id, Tip::Follow(authors))
            })
        });
        due.collect()
    }
}
