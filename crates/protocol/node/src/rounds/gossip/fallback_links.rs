//! The rounds at a node that the grid does not feed.
//!
//! Asking finds every event over any connected graph, but with a wait at each hop. Rounds then take
//! so long that nobody can prove itself current. So a node watches whose round blocks are *pushed*
//! to it. If for some rounds those are no quorum, however late they came, it is *unfed*, whatever
//! the reason. It then has *fallback links* to a few neighbours, whatever their roles. Each end of
//! one passes the other whatever enters its view. So every node has a quorum pushed to it, or is
//! joined to others that pass theirs on.
//!
//! What comes by a fallback link is no push, so fallback links last for just as long as the grid
//! fails. They have a fixed share of each link.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, MemberSet, Round, codec};
use tidewatch_mesh::{Allowance, OWN_PACKET_OVERHEAD_BYTES, RELAY_BITS_S};

use super::answers::Held;
use super::parcels::PUSHED_BYTES_MAX;
use super::sending::{DIRECT_MEMBERS_MAX, is_far_behind};
use super::{Gossip, Surroundings, held};
use crate::agreement::Agreement;
use crate::rounds::progress::STALL;
use crate::wire::{Message, Place, Post, Unrouted, Wanted};
use crate::{Events, Lane};

/// Pushes are judged over so long, and so many rounds. Loss does not keep a member out of them all.
const JUDGED_OVER: (Duration, Round) = (Duration::from_secs(5), 3);
/// One that is far behind is likely to have a host soon, and on a narrow link its pushes may be queued.
const JUDGED_BEHIND_OVER: Duration = Duration::from_secs(30);
/// After a jump, a node with many links has its feeds back by then. Judged sooner it would seem unfed
/// and flood nonces, and every node of the fleet passes each flooded nonce on.
const UNJUDGED_AFTER_JUMP: Duration = Duration::from_secs(10);
/// That a node asks for. Whatever lies beyond its other neighbours is asked for, or asks in its turn.
const ASKED_MAX: usize = 6;
/// Several judgements, even of slow rounds.
const LASTS: Duration = Duration::from_secs(40);
/// Of the uplink, for all of a node's fallback links, and of the other end's downlink, for each.
const UPLINK_ONE_IN: u64 = 5;
pub(super) const DOWNLINK_ONE_IN: u64 = 8;
/// So much of either share may go at once.
const BURST: Duration = Duration::from_secs(1);
/// Round blocks that come together go together.
const GATHER: Duration = Duration::from_millis(40);
/// On either side of the frontier. The rest is fetched.
const LIVE_ROUNDS: Round = 3;
/// Of a round: those that are due.
const LISTS_MAX: usize = 3;

#[derive(Default)]
pub(super) struct FallbackLinks {
    is_unfed: bool,
    /// Whose round blocks have been pushed since the last judgement,
    pushed: MemberSet,
    /// and when and where that was.
    judged: (Duration, Height),
    unjudged_until: Duration,
    asked_at: Duration,
    lines: BTreeMap<MemberId, Line>,
    share: Allowance,
}

#[derive(Default)]
struct Line {
    until: Duration,
    /// Until then the other end has said that it is unfed.
    unfed_until: Duration,
    sent_at: Duration,
    share: Allowance,
    known: BTreeMap<Height, Known>,
}

/// What has passed of one round, either way.
#[derive(Default)]
struct Known {
    authors: MemberSet,
    places: BTreeSet<Place>,
}

impl FallbackLinks {
    pub fn note_push(&mut self, signers: &MemberSet) {
        self.pushed = self.pushed.union(signers);
    }

    /// What an unfed neighbour passes on, it may have had only by way of this node.
    pub fn is_fed(&self, now: Duration, peer: MemberId) -> bool {
        self.lines.get(&peer).is_none_or(|line| now >= line.unfed_until)
    }

    pub fn unlink(&mut self, peer: MemberId) {
        self.lines.remove(&peer);
    }

    /// Says whether there is a fallback link for them to have come by.
    pub fn note_passed(&mut self, peer: MemberId, events: &Events) -> bool {
        let line = self.lines.get_mut(&peer);
        line.map(|it| it.known.entry(events.height).or_default().note(events)).is_some()
    }
}

impl Gossip {
    pub fn is_unfed(&self) -> bool {
        self.fallback_links.is_unfed
    }

    pub fn fallback_links(&self) -> MemberSet {
        self.fallback_links.lines.keys().copied().collect()
    }

    pub fn grant_fallback_link(&mut self, now: Duration, peer: MemberId) {
        let line = self.fallback_links.lines.entry(peer).or_default();
        (line.until, line.unfed_until) = (now + LASTS, now + LASTS);
    }

    /// It fetches whole rounds, and what is live is of no use to it yet.
    pub fn is_far_behind(&self) -> bool {
        is_far_behind(self.reached.0, self.fleet)
    }

    pub(super) fn judge_pushes(
        &mut self,
        agreement: &Agreement,
        around: &Surroundings,
        post: &mut Post,
    ) {
        let (now, frontier, view) = (post.now.uptime, agreement.frontier(), &agreement.view);
        let (since, from) = self.fallback_links.judged;
        let is_away = self.is_far_behind() || around.is_jumping;
        if around.is_jumping && around.mesh.responsive().len() > DIRECT_MEMBERS_MAX {
            self.fallback_links.unjudged_until = now + UNJUDGED_AFTER_JUMP;
        }
        // Such a link is pushed nothing, so that it has room to catch up.
        if is_away && around.down_bits_s < RELAY_BITS_S
            || now < self.fallback_links.unjudged_until
            || from.epoch != frontier.epoch
        {
            return self.fallback_links.judged = (now, frontier);
        }
        if now >= self.fallback_links.asked_at + LASTS / 2
            && self.is_crawling(now, agreement, around)
        {
            self.ask_for_fallback_links(agreement, around, post);
        }
        // A stall is no part of it, or a node would be judged by the rounds that it fetched afterwards.
        if frontier == from {
            return self.fallback_links.judged.0 = now;
        }
        let is_queued = self.host().is_some() && around.down_bits_s < RELAY_BITS_S;
        let span = if is_away || is_queued { JUDGED_BEHIND_OVER } else { JUDGED_OVER.0 };
        if now < since + span || frontier.round < from.round + JUDGED_OVER.1 {
            return;
        }
        self.fallback_links.pushed.insert(self.me);
        self.fallback_links.is_unfed = !view.is_quorum(&self.fallback_links.pushed);
        if self.fallback_links.is_unfed {
            self.ask_for_fallback_links(agreement, around, post);
        }
        (self.fallback_links.pushed, self.fallback_links.judged) =
            (MemberSet::new(), (now, frontier));
    }

    /// In a long chain, asking takes minutes over the rounds of one judgement. It shows sooner as a node
    /// with few links, and a stalled round whose round blocks trickle in from beyond them.
    fn is_crawling(&self, now: Duration, agreement: &Agreement, around: &Surroundings) -> bool {
        let (view, near) = (&agreement.view, around.mesh.responsive());
        now >= self.reached.1 + STALL * 2 && !around.is_behind && near.len() <= ASKED_MAX && {
            let fetched = view.authors(view.frontier()).difference(&self.fallback_links.pushed);
            fetched.difference(near).iter().any(|it| it != self.me)
        }
    }

    /// First of those by which most of the weight is routed that is not pushed.
    fn ask_for_fallback_links(
        &mut self,
        Agreement { view, .. }: &Agreement,
        around: &Surroundings,
        post: &mut Post,
    ) {
        let (now, unheard) =
            (post.now.uptime, view.voters().difference(&self.fallback_links.pushed));
        let beyond =
            |peer| unheard.iter().filter(|&it| around.mesh.feed(it) == Some(peer)).collect();
        let mut peers = Vec::from_iter(around.mesh.responsive().iter());
        peers.sort_by_cached_key(|&it| {
            (around.shunned.contains(it), Reverse(view.weight_of(&beyond(it))), around.is_thin(it))
        });
        peers.truncate(ASKED_MAX);
        for &peer in &peers {
            self.fallback_links.lines.entry(peer).or_default().until = now + LASTS;
        }
        self.fallback_links.asked_at = now;
        post.send_to_all(&peers, Lane::Control, &Message::Unrouted(Unrouted::Unfed));
    }

    /// Whoever has waited longest is first.
    pub(super) fn pass_along(
        &mut self,
        agreement: &Agreement,
        around: &Surroundings,
        post: &mut Post,
    ) {
        let (now, frontier) = (post.now.uptime, agreement.frontier());
        let lowest = agreement.at(frontier.round.saturating_sub(LIVE_ROUNDS));
        let FallbackLinks { lines, share, .. } = &mut self.fallback_links;
        lines.retain(|_, line| now < line.until);
        let mut turns = Vec::from_iter(lines);
        turns.sort_by_key(|(_, line)| line.sent_at);
        for (&peer, line) in turns {
            line.known.retain(|&height, _| height >= lowest);
            let is_listening = around.keeps_up(peer, frontier) && post.informed.contains(peer);
            if !is_listening || now < line.sent_at + GATHER {
                continue;
            }
            let down_bits_s = around.mesh.capacity(peer).map_or(0, |it| it.down_bits_s);
            for round in lowest.round..=frontier.round + LIVE_ROUNDS {
                let height = agreement.at(round);
                let held = held(height, &self.rounds, agreement);
                let Some(held) = held.filter(|_| line.share.debt(now).max(share.debt(now)) < BURST)
                else {
                    continue;
                };
                let news = line.known.entry(height).or_default().take_news(peer, held);
                if !news.is_empty() {
                    let message = Message::Unrouted(Unrouted::Passed(news));
                    let bytes = codec::encoded_len(&message) + OWN_PACKET_OVERHEAD_BYTES;
                    share.spend_bytes(now, bytes, post.budget.capacity().up_bits_s / UPLINK_ONE_IN);
                    line.share.spend_bytes(now, bytes, down_bits_s / DOWNLINK_ONE_IN);
                    line.sent_at = now;
                    post.send(peer, Lane::Express, &message);
                }
            }
        }
    }
}

impl Known {
    fn note(&mut self, events: &Events) {
        self.authors =
            events.aggregates.iter().fold(self.authors.clone(), |all, it| all.union(&it.signers()));
        self.places.extend(events.lists.iter().map(|(it, _)| Place::List(it.event.author)));
        self.places.extend(events.payload_blocks.iter().map(|it| Place::of(it.event.slot)));
    }

    fn take_news(&mut self, peer: MemberId, held @ Held { view, round, .. }: Held) -> Events {
        self.authors.insert(peer);
        let mut news = match view.authors(round).difference(&self.authors) {
            authors if authors.is_empty() => Events::at(view.at(round)),
            authors => held.answer(&Wanted::RoundBlocks(authors)),
        };
        let is_new = |place: Place| place.author() != peer && !self.places.contains(&place);
        let lists = held.best_lists().take(LISTS_MAX).filter(|it| is_new(Place::List(it.author)));
        news.lists.extend(lists.map(|it| held.spell(it)));
        let payload_blocks =
            held.payload_blocks_that_may_win().into_iter().filter(|it| is_new(Place::of(it.0)));
        let payload_blocks = payload_blocks
            .filter_map(|(slot, hash)| Some(view.payload_block(round, slot, hash)?.signed()));
        news.payload_blocks.extend(
            payload_blocks.filter(|it| codec::encoded_len(it) <= PUSHED_BYTES_MAX).cloned(),
        );
        self.note(&news);
        news
    }
}
