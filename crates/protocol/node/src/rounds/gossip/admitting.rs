//! Moving what has come into the view, lowest round first, and checking sums no sooner than they are needed.

use std::time::Duration;

use tidewatch_fleet::{CheckedSum, Height, Round};
use tidewatch_mesh::Grid;
use tidewatch_order::{Leave, Unfit, View};

use super::sums::has_honest_member;
use super::{Admitted, Gossip, Inbox, Timing};
use crate::agreement::Agreement;
use crate::pool::Pool;
use crate::rounds::message::{Parcel, Solo};
use crate::wire::Message;
use crate::{Events, Payload};

/// Bounds the signature checks of one tick, unless a single round has more.
const BODIES_PER_TICK_MAX: usize = 256;
/// Those who list a round at once, if they are heard.
const LISTERS: usize = 3;
/// In a stall with events that the view has no room for, its accounts double this often.
const WIDEN_AFTER: Duration = Duration::from_secs(10);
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
        if self.is_lull(now, agreement) != Some(false) {
            let forgers = self.attestations.check(now, timing, agreement, &mut news.attestations);
            forgers.iter().for_each(|forger| self.forgers.catch(now, forger, true));
        }
        busy.extend(news.sums.iter().map(|sum| sum.height));
        busy.sort_unstable();
        busy.dedup();
        for &height in &busy {
            self.settle((now, height), agreement, pool, &mut news);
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
                for it in std::mem::take(&mut self.rounds.entry(height).or_default().sums.unread) {
                    self.read((it.at, it.source), it.beats, view, grid);
                }
            }
        }
    }

    fn settle(
        &mut self,
        (now, height): (Duration, Height),
        agreement: &mut Agreement,
        pool: &Pool,
        news: &mut Admitted,
    ) {
        if self.rounds.entry(height).or_default().solos.fill_in(pool) || self.is_stirred(height) {
            self.offer(height, &mut agreement.view, Leave::Unasked, news);
        }
        self.recall((now, height), &agreement.view);
        let bodies: usize = news.sums.iter().map(|sum| sum.parts.len()).sum();
        // It leaves when this turn ends, and a whole line is waiting for it.
        let is_relayed =
            |(_, it): &(_, Message)| matches!(it, Message::Beats(_) | Message::Parcel(_));
        if bodies <= BODIES_PER_TICK_MAX
            && self.check_at((now, height), agreement).is_some_and(|at| now >= at)
            && !(self.rounds[&height].sums.is_dear() && self.outbox.iter().any(is_relayed))
        {
            let Inbox { sums, solos } = self.rounds.entry(height).or_default();
            sums.checked_at = now;
            let culprits = sums.check((&agreement.crypto, &agreement.view), &solos.named(), news);
            culprits.into_iter().for_each(|source| self.catch_forger(now, source));
            self.offer(height, &mut agreement.view, Leave::Unasked, news);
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
        let (Inbox { sums, solos }, timing) = (self.rounds.get(&height)?, self.timing);
        let dearness = sums.dearness();
        // Its own beat has just left, and no others will come for a hop.
        let is_free = now < self.signed_at + timing.quiet() * 2;
        let patience = if !sums.is_dear() {
            1
        } else if is_free {
            2
        } else {
            4
        };
        // It can then only show a fork, and more of its kind tend to follow.
        let idly_at = sums.unchecked_since()? + timing.answer() * 4 * patience;
        let (round, again_at) = (height.round, sums.checked_at + timing.hold());
        let later_at = again_at + timing.hold() * 2 * (dearness - 1);
        if height < view.at(view.floor()) {
            return Some(idly_at);
        }
        let completes = |unfit: &Unfit| match unfit {
            Unfit::NeedsBeats(members) => members.is_subset(&sums.claimed),
            other => matches!(other, Unfit::NeedsBranches(_) | Unfit::NeedsSpelling),
        };
        let is_listed = solos.waiting.values().filter_map(|it| it.unfit.as_ref()).any(completes);
        if !view.has_quorum(round) {
            let (fitting, unchecked) = (
                sums.fitting(view).union(view.authors(round)),
                sums.claimed.difference(sums.signatures.authors()),
            );
            return Some(match sums.quiet_at(timing) {
                _ if is_listed => again_at,
                _ if !view.is_quorum(&fitting) && view.is_quorum(&fitting.union(&unchecked)) => {
                    Duration::ZERO
                }
                Some(at) if has_honest_member(&sums.claimed, view) => {
                    at.max(sums.checked_at + timing.stretch())
                }
                _ => sums.unchecked_since()? + timing.round_trip(),
            });
        }
        let open = order.open_round();
        let is_undecided =
            round > open && view.frontier() > open + ELECTION_ROUNDS && !order.is_closed();
        // Its latecomers have come by then.
        let is_over = round + 3 == view.frontier() && sums.checked_at < self.reached.1;
        // In a contest, a member must know whether a better list than it holds may come.
        let is_weighed =
            round + 2 >= view.frontier() && (self.is_contested || self.is_to_list(round, view));
        let is_awaited = round + 2 <= view.frontier() && view.lists(round).next().is_none()
            || solos
                .waiting
                .values()
                .any(|it| !it.sponsors.is_empty() && it.unfit.as_ref().is_some_and(completes));
        Some(match () {
            () if is_listed && is_awaited => again_at,
            () if is_listed || is_undecided || is_weighed => later_at,
            () if is_over && !sums.is_dear() => later_at,
            () => idly_at,
        })
    }

    pub(super) fn is_to_list(&self, round: Round, view: &View<Payload>) -> bool {
        view.lists(round).all(|list| list.author != self.me)
            && self.is_among_listers(
                (round, self.me),
                LISTERS << u32::from(self.is_contested),
                view,
            )
    }

    /// Takes what this node has signed and flushed, or had taken before it was restarted.
    pub fn restore(&mut self, events: Events, view: &mut View<Payload>) -> Admitted {
        let (Events { height, sums, beats, lists, cargo }, mut news) =
            (events, Admitted::default());
        let inbox = self.rounds.entry(height).or_default();
        sums.into_iter()
            .for_each(|it| inbox.sums.add_checked(CheckedSum::from_own_disk(it), &mut news));
        inbox
            .sums
            .add_bodies(self.me, &Vec::from_iter(beats.into_iter().map(|it| (it.hash(), it))));
        let lists = lists.into_iter().map(|(list, spelt)| (Solo::List(list), spelt));
        for (event, spelt) in lists.chain(cargo.into_iter().map(|it| (Solo::Cargo(it), None))) {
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
    fn is_crowded(&self) -> bool {
        let beats = self.sums.untaken.values().map(|it| &it.unfit);
        beats
            .chain(self.solos.waiting.values().map(|it| &it.unfit))
            .any(|it| *it == Some(Unfit::Crowded))
    }

    fn offer(&mut self, view: &mut View<Payload>, leave: Leave, news: &mut Admitted) {
        self.sums.offer(view, leave, news);
        for (&(place, _), waiting) in &mut self.solos.waiting {
            if waiting.offer(view, leave, news) {
                continue;
            }
            let mut sponsors = waiting.sponsors.clone();
            if waiting.unfit != Some(Unfit::Crowded) {
                sponsors.insert(place.author());
            }
            // Once for a list, and once for its beats.
            for _ in 0..2 {
                let leave = view.best_leave(waiting.parcel.event.height().round, &sponsors);
                match &waiting.unfit {
                    Some(Unfit::NeedsBranches(parents)) => {
                        for (hash, named) in &parents.0 {
                            self.sums.offer_body((hash, named), view, leave, news);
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
