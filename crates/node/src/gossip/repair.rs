//! Asking for the events that feeds did not bring.
//!
//! An event is asked for when a later one cites it, when it is late and its author was heard in
//! the round before, and when the node is stalled or behind. Each is asked of one neighbour at a
//! time, drawn afresh for every try, so a neighbour that withholds costs one round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round};
use tidewatch_order::Dag;

use super::Surroundings;
use super::inbox::{Inbox, Obstacle, Waiting};
use super::neighbours::leads;
use crate::Cargo;
use crate::wire::Want;

/// Spreads a round over several neighbours, and keeps each answer to a few packets.
const AUTHORS_PER_WANT: usize = 56;
/// How many events a node that is behind asks for at once: about what a geo link has in flight.
const WINDOW_EVENTS: usize = 1400;
const WINDOW_ROUNDS_MAX: usize = 16;
/// Beyond the window it asks ahead, at the pace of its link, for up to this many rounds. So the
/// link is not idle while the lowest round waits for a second try at a lost answer.
const AHEAD_ROUNDS: Round = 6;
/// Of the downlink. The rest is for the live rounds, which are kept until they can be read.
const FETCH_SHARE: f32 = 0.65;
/// It has many rounds to look through, and needs its CPU for their signatures.
const SURVEY_PAST_EVERY: Duration = Duration::from_millis(150);
/// On top of the round trip, for the ticks and the queue at both ends.
const ANSWER_SLACK: Duration = Duration::from_millis(200);
/// How long after its quorum a round is over, as a share of the round trip.
const TAIL_SHARE: f32 = 0.35;
/// For a mentioned proposal, which is usually a moment behind.
const PROPOSALS_WAIT: Duration = Duration::from_millis(120);
/// For parents. After this the traveller may be a forgery that stands in the real event's way.
const PARENTS_WAIT: Duration = Duration::from_secs(3);
const ASKED_WHEN_BROKEN: usize = 3;
const FOREBEARS_MAX: usize = 6;
/// How long after a stall one neighbour's claim to be ahead is acted on.
const CHASE: Duration = Duration::from_secs(5);
/// Longer than an idle round, and than a certificate usually takes to fetch.
const EPOCH_END_WAIT: Duration = Duration::from_secs(8);
/// If that has not ended the epoch, what is lacking may be another branch of a slot that is held.
/// Asking for those takes whole rounds, so it is done only this often.
const BRANCHES_WAIT: Duration = Duration::from_secs(30);
/// For each neighbour at once. It bounds how fast a fork bomb can grow the DAG.
const VARIANTS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Repair {
    rounds: BTreeMap<Height, Asked>,
    /// Who was asked for each branch, and when to ask again.
    variants: BTreeMap<(Height, MemberId, Hash), (MemberId, Duration)>,
    frontier: (Height, Duration),
    chase_until: Duration,
    surveyed_at: Duration,
    /// The first round that is not yet being fetched, and when it may be.
    horizon: (Height, Duration),
}

#[derive(Default)]
struct Asked {
    /// With when to ask again.
    authors: Vec<(Duration, MemberSet)>,
    parents_again: Duration,
    branches_again: Duration,
    /// Those asked for at any time.
    tried: MemberSet,
    stragglers_due: Option<Duration>,
    has_asked_for_lost: bool,
}

impl Asked {
    /// The authors that need no asking: those being asked for, and those that are `held`.
    fn or_held(&self, held: &MemberSet) -> MemberSet {
        self.authors.iter().fold(held.clone(), |covered, (_, asked)| covered.union(asked))
    }
}

/// What one look at the DAG has to go by.
struct Survey<'a, R> {
    now: Duration,
    retry_at: Duration,
    dag: &'a Dag<Cargo>,
    around: &'a Surroundings<'a>,
    rng: &'a mut R,
    wants: Vec<(MemberId, Want)>,
}

impl Repair {
    pub fn wants(
        &mut self,
        now: Duration,
        me: MemberId,
        dag: &Dag<Cargo>,
        inbox: &Inbox,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) -> Vec<(MemberId, Want)> {
        if around.in_the_past && now < self.surveyed_at + SURVEY_PAST_EVERY {
            return Vec::new();
        }
        self.surveyed_at = now;
        let at = |round| Height { epoch: dag.roster().epoch, round };
        let frontier = at(dag.frontier());
        if frontier != self.frontier.0 {
            self.frontier = (frontier, now);
            self.rounds = self.rounds.split_off(&at(dag.floor()));
        }
        let stalled = now > self.frontier.1 + around.period + around.round_trip * 2 + ANSWER_SLACK
            || dag.frontier() == dag.floor();
        if stalled {
            self.chase_until = now + CHASE;
        }
        let behind = around.in_the_past
            || now < self.chase_until
            || leads(around.typical_frontier, frontier, 1);
        let horizon = if behind { self.horizon(now, dag, around) } else { frontier.round + 2 };

        let retry_at = now + around.round_trip * 9 / 8 + ANSWER_SLACK;
        let mut survey = Survey { now, retry_at, dag, around, rng, wants: Vec::new() };
        self.variants.retain(|_, (_, again)| now < *again);
        let is_over = now >= self.frontier.1 + around.round_trip.mul_f32(TAIL_SHARE)
            || dag.authors(frontier.round).contains(me);
        // A member that has seen the epoch end signs no more in it. What showed it the end may be
        // an old event that nothing here cites, and without that the rest could wait for ever.
        let finished = match now > self.frontier.1 + EPOCH_END_WAIT {
            true => around.holders(Height { epoch: frontier.epoch + 1, round: 0 }),
            false => Vec::new(),
        };
        for round in dag.floor()..horizon {
            let height = at(round);
            let asked = self.rounds.entry(height).or_default();
            asked.authors.retain(|(again, _)| now < *again);
            if round < frontier.round && !finished.is_empty() {
                let mut covered = asked.or_held(dag.authors(round));
                if now > asked.branches_again.max(self.frontier.1 + BRANCHES_WAIT) {
                    (asked.branches_again, covered) = (now + BRANCHES_WAIT, MemberSet::new());
                }
                survey.blindly(
                    height,
                    &dag.roster().voters(),
                    finished.clone(),
                    asked,
                    &mut covered,
                );
            }
            if round + 1 < frontier.round
                && inbox.round(height).chain(inbox.round(at(round + 1))).next().is_none()
            {
                continue;
            }
            let mut covered = asked.or_held(dag.authors(round));
            covered.extend(
                inbox
                    .round(height)
                    .filter(|waiting| is_promising(now, waiting))
                    .map(|waiting| waiting.traveller.event.author),
            );

            survey.cited(height, inbox, asked, &mut covered);
            survey.obstructed(height, inbox, asked, &mut covered);
            if round >= frontier.round && behind {
                survey.blindly(
                    height,
                    &dag.roster().voters(),
                    around.suppliers(at(round + 2)),
                    asked,
                    &mut covered,
                );
            }
            if round == frontier.round && stalled {
                let ahead = around.holders(at(round + 1));
                let peers = if ahead.is_empty() || survey.rng.random() {
                    around.holders(height)
                } else {
                    ahead
                };
                survey.blindly(height, &dag.roster().voters(), peers, asked, &mut covered);
            }
            if round == frontier.round {
                survey.stragglers(height, asked, &covered);
            }
            if round + 1 == frontier.round && is_over {
                survey.lost(height, asked, &covered);
            }
            self.ask_for_variants(&mut survey, inbox.round(height));
        }
        survey.wants
    }

    fn horizon(&mut self, now: Duration, dag: &Dag<Cargo>, around: &Surroundings) -> Round {
        let at = |round| Height { epoch: dag.roster().epoch, round };
        let window = (WINDOW_EVENTS / dag.roster().members.len()).clamp(2, WINDOW_ROUNDS_MAX);
        let least = dag.frontier() + window as Round;
        let next_due = now + around.round_on_link.div_f32(FETCH_SHARE);
        let (horizon, due) = &mut self.horizon;
        if *horizon < at(least) {
            (*horizon, *due) = (at(least), next_due);
        } else if now >= *due
            && horizon.round < least + AHEAD_ROUNDS
            && !around.suppliers(at(horizon.round + 2)).is_empty()
        {
            (*horizon, *due) = (at(horizon.round + 1), next_due);
        }
        horizon.round
    }

    fn ask_for_variants<'w>(
        &mut self,
        survey: &mut Survey<impl Rng>,
        travellers: impl Iterator<Item = &'w Waiting>,
    ) {
        let mut blocked: Vec<_> = travellers
            .filter(|waiting| matches!(waiting.obstacle, Some((Obstacle::Variants(_), _))))
            .collect();
        blocked.shuffle(survey.rng);
        for Waiting { traveller, from, obstacle, .. } in blocked {
            let Some((Obstacle::Variants(variants), _)) = obstacle else { continue };
            let height =
                Height { round: traveller.event.height.round - 1, ..traveller.event.height };
            let room = VARIANTS_MAX
                .saturating_sub(self.variants.values().filter(|(asked, _)| asked == from).count());
            for &(author, hash) in variants.iter().take(room) {
                self.variants.entry((height, author, hash)).or_insert_with(|| {
                    survey.wants.push((*from, Want::Variant { height, author, hash }));
                    (*from, survey.retry_at + survey.around.round_trip)
                });
            }
        }
    }
}

impl<R: Rng> Survey<'_, R> {
    /// A neighbour holds all that its own event cites. One that only relayed the event may be
    /// waiting for the same parents, so a neighbour that has moved on is asked first. Later tries
    /// go to either, since the sender may be the only one that has them.
    fn cited(&mut self, height: Height, inbox: &Inbox, asked: &mut Asked, covered: &mut MemberSet) {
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
    fn obstructed(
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
    fn stragglers(&mut self, height: Height, asked: &mut Asked, covered: &MemberSet) {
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
    fn lost(&mut self, height: Height, asked: &mut Asked, covered: &MemberSet) {
        let Some(below) = height.round.checked_sub(1) else { return };
        if !std::mem::replace(&mut asked.has_asked_for_lost, true) {
            let (authors, peers) =
                (self.dag.authors(below), self.around.holders(Height { round: below, ..height }));
            if authors.difference(covered).len() <= AUTHORS_PER_WANT {
                self.blindly(height, authors, peers, &mut Asked::default(), &mut covered.clone());
            }
        }
    }

    fn blindly(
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
fn is_promising(now: Duration, waiting: &Waiting) -> bool {
    match &waiting.obstacle {
        _ if !waiting.is_credible => false,
        None => true,
        Some((Obstacle::Proposals, since)) => now < *since + PROPOSALS_WAIT,
        Some((Obstacle::Parents | Obstacle::Variants(_), since)) => now < *since + PARENTS_WAIT,
        Some((Obstacle::Misread { .. }, _)) => false,
    }
}
