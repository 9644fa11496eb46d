//! The ways in which `repair` finds what one round lacks, and whom it asks for that.
//!
//! Each adds to `covered`, the authors that need no more asking, so that the next asks for less.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewatch_fleet::{Height, MemberId, MemberSet};
use tidewatch_order::Dag;

use super::Surroundings;
use super::inbox::{Inbox, Obstacle, Waiting};
use crate::Cargo;
use crate::wire::Want;

/// Spreads a round over several neighbours, and keeps each answer to a few packets.
const AUTHORS_PER_WANT: usize = 56;
/// For a mentioned proposal, which is usually a moment behind.
const PROPOSALS_WAIT: Duration = Duration::from_millis(120);
/// For parents. After this the traveller may be a forgery that stands in the real event's way.
const PARENTS_WAIT: Duration = Duration::from_secs(3);
const ASKED_WHEN_BROKEN: usize = 3;
const FOREBEARS_MAX: usize = 6;

#[derive(Default)]
pub(super) struct Asked {
    /// With when to ask again.
    pub authors: Vec<(Duration, MemberSet)>,
    parents_again: Duration,
    pub branches_again: Duration,
    /// Those asked for at any time.
    tried: MemberSet,
    stragglers_due: Option<Duration>,
    has_asked_for_lost: bool,
}

impl Asked {
    /// The authors that need no asking: those being asked for, and those that are `held`.
    pub fn or_held(&self, held: &MemberSet) -> MemberSet {
        self.authors.iter().fold(held.clone(), |covered, (_, asked)| covered.union(asked))
    }
}

/// What one look at the DAG has to go by.
pub(super) struct Survey<'a, R> {
    pub now: Duration,
    pub retry_at: Duration,
    pub dag: &'a Dag<Cargo>,
    pub around: &'a Surroundings<'a>,
    pub rng: &'a mut R,
    pub wants: Vec<(MemberId, Want)>,
}

impl<R: Rng> Survey<'_, R> {
    /// A neighbour holds all that its own event cites. One that only relayed the event may be
    /// waiting for the same parents, so a neighbour that has moved on is asked first. Later tries
    /// go to either, since the sender may be the only one that has them.
    pub fn cited(
        &mut self,
        height: Height,
        inbox: &Inbox,
        asked: &mut Asked,
        covered: &mut MemberSet,
    ) {
        let children = inbox.round(Height { round: height.round + 1, ..height });
        let mut children: Vec<_> =
            children.filter(|child| !child.traveller.event.cites.is_subset(covered)).collect();
        children.retain(|child| {
            (child.is_credible && self.around.mesh.responsive().contains(child.from))
                || self.rng.random_ratio(1, 8)
        });
        children.shuffle(self.rng);
        children.sort_by_key(|child| child.from != child.traveller.event.author);
        let ahead = || self.around.holders(Height { round: height.round + 2, ..height });
        let ahead = if children.is_empty() { Vec::new() } else { ahead() };
        for child in children {
            let authors: MemberSet = child
                .traveller
                .event
                .cites
                .difference(covered)
                .iter()
                .take(AUTHORS_PER_WANT)
                .collect();
            let is_first_try = authors.intersection(&asked.tried).is_empty();
            let is_sure = match is_first_try {
                true => child.from == child.traveller.event.author,
                false => self.rng.random(),
            };
            let other = ahead.choose(self.rng).copied().filter(|_| !is_sure);
            let mut peer = other.unwrap_or(child.from);
            // A thin link is spared, at first, what others are likely to hold.
            if is_first_try && self.around.is_thin(peer) && !authors.contains(peer) {
                peer = self.around.holders(height).choose(self.rng).copied().unwrap_or(peer);
            }
            self.forebears(peer, height, &authors);
            self.ask(peer, height, authors, asked, covered);
        }
    }

    /// An event cites its author's last one. Asking for those together saves a round trip for each.
    fn forebears(&mut self, peer: MemberId, height: Height, authors: &MemberSet) {
        let mut authors = authors.clone();
        for round in (self.dag.floor()..height.round).rev().take(FOREBEARS_MAX) {
            authors = authors.difference(self.dag.authors(round));
            if authors.is_empty() || height.round > self.dag.frontier() {
                return;
            }
            let (height, digests) = (Height { round, ..height }, round == self.dag.floor());
            self.wants.push((peer, Want::Events { height, authors: authors.clone(), digests }));
        }
    }

    /// A repaired event comes with its cargo whole and known forks named. If even that does not
    /// read, one event's parents are asked for in full, which shows the fork to all the others.
    pub fn obstructed(
        &mut self,
        height: Height,
        inbox: &Inbox,
        asked: &mut Asked,
        covered: &mut MemberSet,
    ) {
        let stuck: Vec<_> =
            inbox.round(height).filter(|waiting| !is_promising(self.now, waiting)).collect();
        let misread: Vec<_> = stuck
            .iter()
            .filter(|waiting| matches!(waiting.obstacle, Some((Obstacle::Misread { .. }, _))))
            // In a filled slot it is most likely a forgery, unless it was asked for by hash.
            .filter(|Waiting { traveller, .. }| {
                traveller.hint.digest.is_some()
                    || !self.dag.authors(height.round).contains(traveller.event.author)
            })
            .collect();
        if self.now >= asked.parents_again
            && let Some(waiting) = misread.choose(self.rng)
        {
            asked.parents_again = self.retry_at;
            self.wants.push((
                waiting.from,
                Want::Parents { height, author: waiting.traveller.event.author },
            ));
        }
        for waiting in stuck {
            let same_sender = inbox
                .round(height)
                .filter(|other| other.from == waiting.from && !is_promising(self.now, other));
            if !covered.contains(waiting.traveller.event.author) {
                let authors = same_sender
                    .map(|other| other.traveller.event.author)
                    .collect::<MemberSet>()
                    .difference(covered);
                let other = self
                    .around
                    .holders(height)
                    .choose(self.rng)
                    .copied()
                    .filter(|_| !waiting.is_credible || self.rng.random_ratio(1, 3));
                self.ask(other.unwrap_or(waiting.from), height, authors, asked, covered);
            }
        }
    }

    /// A round short of a quorum has no later event to show what was lost, so the asking is blind.
    /// Some of those events may not exist yet, so it does not hold back any other way of asking.
    pub fn stragglers(&mut self, height: Height, asked: &mut Asked, covered: &MemberSet) {
        let (dag, Some(below)) = (self.dag, height.round.checked_sub(1)) else { return };
        let is_ripe = dag.weight(height.round) * 4 > dag.weight(below);
        if is_ripe
            && self.now
                >= *asked.stragglers_due.get_or_insert(self.now + self.around.straggler_wait)
        {
            asked.stragglers_due = Some(self.retry_at);
            let peers = self.around.holders(Height { round: below, ..height });
            // If this many are missing, routes have broken, and any one neighbour lacks most too.
            let is_broken = dag.weight(height.round) * 5 < dag.weight(below) * 3;
            for _ in 0..if is_broken { ASKED_WHEN_BROKEN } else { 1 } {
                self.blindly(
                    height,
                    dag.authors(below),
                    peers.clone(),
                    &mut Asked::default(),
                    &mut covered.clone(),
                );
            }
        }
    }

    /// What has not come when a round is over was most likely lost, and the others will cite it.
    /// Asked for now, it is here before their events are. Waiting to see it cited costs a hop.
    pub fn lost(&mut self, height: Height, asked: &mut Asked, covered: &MemberSet) {
        let Some(below) = height.round.checked_sub(1) else { return };
        if !std::mem::replace(&mut asked.has_asked_for_lost, true) {
            let (authors, peers) =
                (self.dag.authors(below), self.around.holders(Height { round: below, ..height }));
            if authors.difference(covered).len() <= AUTHORS_PER_WANT {
                self.blindly(height, authors, peers, &mut Asked::default(), &mut covered.clone());
            }
        }
    }

    pub fn blindly(
        &mut self,
        height: Height,
        authors: &MemberSet,
        peers: Vec<MemberId>,
        asked: &mut Asked,
        covered: &mut MemberSet,
    ) {
        let missing: Vec<MemberId> = authors.difference(covered).iter().collect();
        for share in missing.chunks(AUTHORS_PER_WANT) {
            if let Some(&peer) = peers.choose(self.rng) {
                self.ask(peer, height, share.iter().copied().collect(), asked, covered);
            }
        }
    }

    fn ask(
        &mut self,
        peer: MemberId,
        height: Height,
        authors: MemberSet,
        asked: &mut Asked,
        covered: &mut MemberSet,
    ) {
        if !authors.is_empty() {
            *covered = covered.union(&authors);
            asked.tried = asked.tried.union(&authors);
            asked.authors.push((self.retry_at, authors.clone()));
            self.wants.push((
                peer,
                Want::Events { height, authors, digests: height.round == self.dag.floor() },
            ));
        }
    }
}

/// Whether a traveller is likely to enter the DAG without another copy being fetched.
pub(super) fn is_promising(now: Duration, waiting: &Waiting) -> bool {
    match &waiting.obstacle {
        _ if !waiting.is_credible => false,
        None => true,
        Some((Obstacle::Proposals, since)) => now < *since + PROPOSALS_WAIT,
        Some((Obstacle::Parents | Obstacle::Variants(_), since)) => now < *since + PARENTS_WAIT,
        Some((Obstacle::Misread { .. }, _)) => false,
    }
}
