//! Moving what has come into the view, lowest round first, and checking aggregates no sooner than
//! they are needed.
//!
//! A calm round has one check, when its quorum has come. The rest of the round below *rides* in
//! that check, since the list that names those round blocks is not cited until then. So do
//! attestations. A large and busy fleet checks that rest in the *lull* after each round block
//! instead, since every round block waits for the quorum's check.

use std::time::Duration;

use tidewatch_fleet::{CheckedAggregate, Height, MemberId, Round};
use tidewatch_mesh::Grid;
use tidewatch_order::{Leave, Unfit, View};

use super::aggregates::{Aggregates, has_honest_member};
use super::checking;
use super::solos::Waiting;
use super::{Admitted, Gossip, Inbox, Timing};
use crate::agreement::Agreement;
use crate::pool::Pool;
use crate::rounds::message::{Parcel, Solo};
use crate::rounds::progress::STALL;
use crate::wire::Message;
use crate::{Events, Payload};

/// Bounds the signature checks of one tick, unless a single round has more.
const BODIES_PER_TICK_MAX: usize = 256;
/// Those who list a round at once, if they are heard.
const LISTERS: usize = 3;
/// In a stall with events that the view has no room for, its accounts double this often.
const WIDEN_AFTER: Duration = Duration::from_secs(10);
/// Among 480, a check in the lull takes 30 ms off a round. Among 160 an earlier form of it took off nothing.
/// See journal/design/what-a-calm-round-can-spare.md.
const LULL_MEMBERS_MIN: usize = 200;
/// Below the frontier. Whoever asks about a round further down lacks most of it, and is better sent a total.
const TERM_ROUNDS: Round = 6;
/// Between two checks of one round, unless a check completes the round's quorum: about a round trip.
const CHECK_HOLDS_MAX: u32 = 8;
/// A winner takes a quorum this many rounds up.
pub(super) const ELECTION_ROUNDS: Round = 3;

impl Gossip {
    /// Relays and checks what is due, and moves what it can into the view.
    pub fn admit(
        &mut self,
        (now, timing): (Duration, Timing),
        agreement: &mut Agreement,
        (pool, grid): (&Pool, &Grid),
    ) -> Admitted {
        let mut news = Admitted::default();
        self.timing = timing;
        self.follow(agreement);
        self.open_parcels(now, agreement, (pool, grid), &mut news);
        let floor = agreement.view.at(agreement.view.floor());
        let epoch_end = Height { round: Round::MAX, ..floor };
        let busy = self.rounds.range(..epoch_end).filter(|(_, inbox)| !inbox.is_settled());
        let mut busy = Vec::from_iter(busy.map(|(&height, _)| height));
        self.read_again(&busy, &agreement.view, grid);
        self.relay(now, agreement, &mut news);
        busy.extend(news.aggregates.iter().map(|aggregate| aggregate.height));
        busy.sort_unstable();
        busy.dedup();
        let mut unchecked = busy.clone();
        loop {
            busy.iter()
                .for_each(|&it| self.settle((now, it), &mut agreement.view, pool, &mut news));
            let Some(heights) = self.take_due(now, &mut unchecked, agreement, &news) else { break };
            heights.first().inspect(|&&lowest| self.stir(lowest));
            self.check(now, &heights, agreement, &mut news);
        }
        // Bodies that have just been checked may spell out what others left out.
        self.read_again(&busy, &agreement.view, grid);
        self.stirred = None;
        self.forgers.spare_if(|forger| {
            let mut others = agreement.whole_round().signers.clone();
            others.remove(forger);
            !agreement.view.is_quorum(&others)
        });
        if agreement.frontier() != self.reached.0 {
            self.took = (now - self.reached.1).min(timing.answer() * 3);
            self.reached = (agreement.frontier(), now);
            self.review_loners(&agreement.view);
            let over = agreement.at(agreement.frontier().round.saturating_sub(TERM_ROUNDS));
            self.rounds.range_mut(..over).for_each(|(_, it)| it.aggregates.retire());
        }
        if now > self.reached.1.max(self.widened_at) + WIDEN_AFTER
            && self.rounds.values().any(Inbox::is_crowded)
        {
            agreement.view.widen();
            self.widened_at = now;
            self.stir(floor);
        }
        news
    }

    fn follow(&mut self, agreement: &Agreement) {
        let (view, rosters) = (&agreement.view, agreement.views().map(View::roster));
        self.members_in = rosters.map(|roster| (roster.epoch, roster.members.len())).collect();
        let floor = view.at(view.floor());
        if std::mem::replace(&mut self.floor, floor) != floor {
            self.stir(floor);
            self.rounds.range_mut(..floor).for_each(|(_, inbox)| inbox.close());
        }
    }

    /// Something has changed at this height, on which what waits there or above may rest.
    pub(super) fn stir(&mut self, height: Height) {
        self.stirred = Some(self.stirred.map_or(height, |it| it.min(height)));
    }

    fn is_stirred(&self, height: Height) -> bool {
        self.stirred.is_some_and(|it| it <= height)
    }

    fn read_again(&mut self, heights: &[Height], view: &View<Payload>, grid: &Grid) {
        for &height in heights {
            if self.is_stirred(height) {
                for it in
                    std::mem::take(&mut self.rounds.entry(height).or_default().aggregates.unread)
                {
                    self.read((it.at, it.source), it.round_blocks, view, grid);
                }
            }
        }
    }

    fn settle(
        &mut self,
        (now, height): (Duration, Height),
        view: &mut View<Payload>,
        pool: &Pool,
        news: &mut Admitted,
    ) {
        if self.rounds.entry(height).or_default().solos.fill_in(pool) || self.is_stirred(height) {
            self.offer(height, view, Leave::Unasked, news);
        }
        self.recall((now, height), view);
    }

    /// If anything is due for a check, takes out of `heights` the rounds that are, and those that ride with it.
    fn take_due(
        &self,
        now: Duration,
        heights: &mut Vec<Height>,
        agreement: &Agreement,
        news: &Admitted,
    ) -> Option<Vec<Height>> {
        // It leaves when this turn ends, and a whole line is waiting for it.
        let is_relayed =
            |(_, it): &(_, Message)| matches!(it, Message::RoundBlocks(_) | Message::Parcel(_));
        let is_due = |&height: &Height| {
            self.check_at((now, height), agreement).is_some_and(|at| now >= at)
                && !(self.rounds[&height].aggregates.is_dear()
                    && self.outbox.iter().any(is_relayed))
        };
        let mut bodies: usize = news.aggregates.iter().map(|aggregate| aggregate.parts.len()).sum();
        let is_any_due = bodies <= BODIES_PER_TICK_MAX && heights.iter().any(is_due)
            || self.attestations.is_due((now, self.timing), &agreement.view);
        let frontier = agreement.frontier();
        let is_for_quorum = is_any_due && heights.contains(&frontier) && is_due(&frontier);
        let rides = |height: Height, inbox: &Inbox| {
            let Some(since) =
                inbox.aggregates.unchecked_since().filter(|_| !inbox.aggregates.is_dear())
            else {
                return false;
            };
            // Its latecomers have come by then. Any later ones can only show a fork, and are left to gather.
            let is_over = height == agreement.at(frontier.round.saturating_sub(2)) && is_for_quorum;
            is_over || inbox.listed().next().is_some() || now >= since + self.timing.answer() * 3
        };
        let is_taken = |height: &mut Height| {
            let inbox = &self.rounds[height];
            let is_taken =
                bodies <= BODIES_PER_TICK_MAX && (rides(*height, inbox) || is_due(height));
            bodies += if is_taken { inbox.aggregates.bodies_to_check() } else { 0 };
            is_taken
        };
        is_any_due.then(|| heights.extract_if(.., is_taken).collect())
    }

    /// Checks the news of these rounds, and the attestations that are ready. Only forks and forgeries take a second pass.
    pub(super) fn check(
        &mut self,
        now: Duration,
        heights: &[Height],
        agreement: &Agreement,
        news: &mut Admitted,
    ) {
        let Agreement { crypto, view, .. } = agreement;
        loop {
            let round_blocks = Vec::from_iter(heights.iter().filter_map(|&height| {
                let Inbox { aggregates, solos } = self.rounds.get_mut(&height)?;
                aggregates.checked_at = now;
                Some((height, aggregates.choose(view.forkers(), &solos.named())?))
            }));
            let attested = self.attestations.choose((now, self.timing), agreement);
            if round_blocks.is_empty() && attested.is_empty() {
                return;
            }
            let batches = round_blocks.iter().map(|(_, chosen)| chosen.batch(view.roster()));
            let batches =
                Vec::from_iter(batches.chain(attested.iter().map(|it| it.batch(agreement))));
            let mut verdicts = checking::check(crypto, &batches).into_iter();
            for ((height, chosen), verdicts) in round_blocks.into_iter().zip(&mut verdicts) {
                let culprits =
                    self.rounds.entry(height).or_default().aggregates.judge(chosen, verdicts, news);
                culprits.into_iter().for_each(|source| self.catch_forger(now, source));
            }
            for (chosen, verdicts) in attested.into_iter().zip(verdicts) {
                self.take_attestations(now, (chosen, verdicts), crypto, news);
            }
        }
    }

    fn offer(
        &mut self,
        height: Height,
        view: &mut View<Payload>,
        leave: Leave,
        news: &mut Admitted,
    ) {
        let inbox = self.rounds.entry(height).or_default();
        match height < view.at(view.floor()) {
            true => inbox.close(),
            false => inbox.offer(view, leave, news),
        }
        self.stir(height);
        let (passing, solos) =
            (&mut self.passing, &mut self.rounds.entry(height).or_default().solos);
        solos.waiting.retain(|&(place, hash), waiting| {
            let is_taken = place.is_in(view, height.round, hash);
            if is_taken && waiting.is_to_pass_on {
                passing.note((height, place), (hash, waiting.since), &waiting.holders);
            }
            !is_taken && !waiting.is_hopeless()
        });
    }

    fn check_at(
        &self,
        (now, height): (Duration, Height),
        Agreement { view, order, .. }: &Agreement,
    ) -> Option<Duration> {
        let (inbox @ Inbox { aggregates, .. }, timing) = (self.rounds.get(&height)?, self.timing);
        let dearness = aggregates.dearness();
        // Its own round block has just left, and no others will come for a hop.
        let is_free = now < self.signed_at + timing.quiet() * 2;
        let patience = if !aggregates.is_dear() {
            1
        } else if is_free {
            2
        } else {
            4
        };
        // It can then only show a fork, and more of its kind tend to follow.
        let idly_at = aggregates.unchecked_since()? + timing.answer() * 4 * patience;
        // In a large fleet latecomers trickle in for seconds, and each check has whole lines.
        let holds = if view.is_large() { aggregates.checks.saturating_sub(2) } else { 0 };
        let again_at = aggregates.checked_at + timing.hold() * holds.clamp(1, CHECK_HOLDS_MAX);
        let round = height.round;
        let later_at = again_at + timing.hold() * 2 * (dearness - 1);
        if height < view.at(view.floor()) {
            return Some(idly_at);
        }
        let is_listed = inbox.listed().next().is_some();
        if !view.has_quorum(round) {
            let (fitting, unchecked) = (
                aggregates.fitting(view).union(view.authors(round)),
                aggregates.claimed.difference(aggregates.signatures.authors()),
            );
            return Some(match aggregates.quiet_at(timing) {
                _ if is_listed => again_at,
                _ if !view.is_quorum(&fitting) && view.is_quorum(&fitting.union(&unchecked)) => {
                    Duration::ZERO
                }
                Some(at) if has_honest_member(&aggregates.claimed, view) => {
                    at.max(aggregates.checked_at + timing.stretch())
                }
                _ => aggregates.unchecked_since()? + timing.round_trip(),
            });
        }
        let open = order.open_round();
        // Only every other round is a row of the election that the order waits for.
        let is_row = round > open && (round - open) % 2 == 1;
        let is_undecided = is_row && view.frontier() > open + ELECTION_ROUNDS && !order.is_closed();
        // In a contest, a member must know whether a better list than it holds may come.
        let is_weighed = round + 2 >= view.frontier()
            && (self.is_contested || self.is_to_list(self.me, round, view));
        let is_awaited = round + 2 <= view.frontier() && view.lists(round).next().is_none()
            || inbox.listed().any(|it| !it.sponsors.is_empty());
        // A list that came by one path only is passed on once it is taken, and others may be waiting for that.
        let needed_at = |list: &Waiting| match () {
            () if aggregates.is_dear() || self.is_stuck => list.since,
            // It names a fork, and in a stall there is no check for it to ride in.
            () if !matches!(list.unfit, Some(Unfit::NeedsRoundBlocks(_)))
                && now > self.reached.1 + STALL =>
            {
                list.since
            }
            () if list.is_to_pass_on && list.holders.len() < 2 => list.since + timing.quiet(),
            () => list.since + timing.answer() * 2,
        };
        Some(match inbox.listed().map(needed_at).min() {
            Some(_) if is_awaited => again_at,
            _ if is_undecided || is_weighed => later_at,
            _ if round + 1 == view.frontier() && self.has_lull_for(aggregates, view) => {
                self.signed_at + timing.hold()
            }
            Some(needed_at) => needed_at.max(later_at),
            None => idly_at,
        })
    }

    /// Whether the rest of the last round is to be checked once this node's round block has left,
    /// while nothing else waits for the processor. That is one check more, so not in an idle fleet,
    /// nor where rounds are already slow.
    fn has_lull_for(&self, aggregates: &Aggregates, view: &View<Payload>) -> bool {
        view.roster().members.len() >= LULL_MEMBERS_MIN
            && self.took < self.timing.unqueued().round_trip() * 2
            && !aggregates.is_dear()
            && (aggregates.checked_at..=self.signed_at).contains(&self.reached.1)
    }

    pub(super) fn is_to_list(&self, member: MemberId, round: Round, view: &View<Payload>) -> bool {
        view.lists(round).all(|list| list.author != member)
            && self.is_among_listers((round, member), LISTERS << u32::from(self.is_contested), view)
    }

    /// Takes what this node has signed and flushed, or had taken before it was restarted.
    pub fn restore(&mut self, events: Events, view: &mut View<Payload>) -> Admitted {
        let (Events { height, aggregates, round_blocks, lists, payload_blocks }, mut news) =
            (events, Admitted::default());
        let inbox = self.rounds.entry(height).or_default();
        aggregates.into_iter().for_each(|it| {
            inbox.aggregates.add_checked(CheckedAggregate::from_own_disk(it), &mut news)
        });
        inbox.aggregates.add_bodies(
            self.me,
            &Vec::from_iter(round_blocks.into_iter().map(|it| (it.hash(), it))),
        );
        let lists = lists.into_iter().map(|(list, spelt)| (Solo::List(list), spelt));
        for (event, spelt) in
            lists.chain(payload_blocks.into_iter().map(|it| (Solo::PayloadBlock(it), None)))
        {
            let parcel = Parcel::whole(event);
            let header = parcel.header();
            inbox.solos.hold(Duration::ZERO, self.me, header.claim.content, parcel).spelt = spelt;
            news.headers.push(header);
        }
        if height.epoch == view.roster().epoch {
            let above = self.rounds.range(height..view.at(Round::MAX));
            for height in Vec::from_iter(above.filter(|it| !it.1.is_settled()).map(|it| *it.0)) {
                // Only what came from the disk may go beyond the view's limits.
                let leave = if self.bytes_held.is_empty() { Leave::Always } else { Leave::Unasked };
                self.offer(height, view, leave, &mut news);
            }
        }
        news
    }
}

impl Inbox {
    /// The lists that a check is likely to make fit.
    fn listed(&self) -> impl Iterator<Item = &Waiting> {
        self.solos.waiting.values().filter(|it| match &it.unfit {
            Some(Unfit::NeedsRoundBlocks(members)) => members.is_subset(&self.aggregates.claimed),
            other => matches!(other, Some(Unfit::NeedsBranches(_) | Unfit::NeedsSpelling)),
        })
    }

    fn is_crowded(&self) -> bool {
        let round_blocks = self.aggregates.untaken.values().map(|it| &it.unfit);
        round_blocks
            .chain(self.solos.waiting.values().map(|it| &it.unfit))
            .any(|it| *it == Some(Unfit::Crowded))
    }

    fn offer(&mut self, view: &mut View<Payload>, leave: Leave, news: &mut Admitted) {
        self.aggregates.offer(view, leave, news);
        for (&(place, _), waiting) in &mut self.solos.waiting {
            if waiting.offer(view, leave, news) {
                continue;
            }
            let mut sponsors = waiting.sponsors.clone();
            if waiting.unfit != Some(Unfit::Crowded) {
                sponsors.insert(place.author());
            }
            // Once for a list, and once for its round blocks.
            for _ in 0..2 {
                let leave = view.best_leave(waiting.parcel.event.height().round, &sponsors);
                match &waiting.unfit {
                    Some(Unfit::NeedsBranches(parents)) => {
                        for (hash, named) in &parents.0 {
                            self.aggregates.offer_body((hash, named), view, leave, news);
                        }
                    }
                    Some(Unfit::Crowded) => {}
                    _ => break,
                }
                waiting.offer(view, leave, news);
            }
        }
    }
}
