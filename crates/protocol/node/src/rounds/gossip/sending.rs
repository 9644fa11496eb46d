//! What gossip sends on a tick: this node's own events, its lines' aggregates, wants and answers.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Height, MemberId, MemberSet, Round, Weight, codec,
};
use tidewatch_mesh::fetch::Peers;
use tidewatch_mesh::{Class, Grid, Mesh};
use tidewatch_order::{RoundBlock, View};

use super::admitting::ELECTION_ROUNDS;
use super::aggregates::{Source, Way};
use super::asking::Question;
use super::needs::Why;
use super::parcels::{PUSHED_BYTES_MAX, abridge};
use super::relay::{Aggregated, Haste};
use super::{Admitted, Gossip, Inbox, Surroundings, held};
use crate::agreement::Agreement;
use crate::neighbours::leads;
use crate::pool::Pool;
use crate::wire::{Carried, Hop, Message, Note, Parcel, Post, RoundBlocks, Solo, Want, Wanted};
use crate::{DATAGRAM_BYTES_MAX, Events, Lane, Payload};

/// A fleet this small is linked all to all, and needs no second hop between platforms.
pub(crate) const DIRECT_MEMBERS_MAX: usize = 25;
/// With less than one part in this many of all weight to spare, a few latecomers hold up a round.
const SHORT_ONE_IN: Weight = 8;
/// With a third dark, those who are due to list are nearly always among so many.
const LISTERS_HURRIED: usize = 12;
/// In a stall, after which the forkers' votes may be what it lacks.
const SHUNNED_FOR: Duration = Duration::from_secs(6);
/// A member that has signed within so many rounds below the last counts towards a quorum without forkers. The
/// first rounds with forks are dear, and slow members skip them. To heed the forkers for that would keep rounds dear.
const COUNTED_ON_ROUNDS: Round = 4;
/// An accusation of a third of 480 by their pairs. It goes at once, for the round in which it is
/// carried waits for the last node to have it.
const URGENT_BYTES_MAX: usize = 16 * 1024;
/// A node that is further behind takes no feeds, and on a narrow link is pushed no rounds at all.
/// To fetch one takes a fifth of the bytes.
const FAR_BEHIND_ROUNDS: Round = 12;
/// Above the frontier. What is lacking further up may well come with the rounds below it.
const ASKED_AHEAD_ROUNDS: Round = 2;
/// Time for a full queue to make room for one line's packets.
const REPEAT_AFTER: Duration = Duration::from_millis(200);
const REVIEW_EVERY: Duration = Duration::from_millis(200);

impl Gossip {
    /// A stalled fleet may be waiting for just this node's round block, signed while there was no
    /// link.
    pub fn link(&mut self, peer: MemberId, agreement: &Agreement) {
        self.asking.hasten();
        let own = self.own_round_block(agreement);
        self.outbox
            .extend(own.map(|own| (MemberSet::from_iter([peer]), Message::RoundBlocks(own))));
    }

    /// Of the round that has no quorum yet.
    fn own_round_block(&self, agreement: &Agreement) -> Option<RoundBlocks> {
        let held = held(agreement.frontier(), &self.rounds, agreement)?;
        let mut aggregates = held.aggregates.signatures.aggregates().iter();
        held.pack(aggregates.find(|aggregate| aggregate.signers().contains(self.me))?)
    }

    /// The round may be waiting for a round block that this node's host has kept to itself.
    fn go_round_host(&mut self, agreement: &Agreement, around: &Surroundings) {
        if self.host().is_some()
            && self.shown < self.reached.0
            && let Some(own) = self.own_round_block(agreement)
        {
            self.shown = self.reached.0;
            self.outbox.push((
                around.possible_hosts(),
                Message::Carried(Hop::Sponsor, Carried::RoundBlock(own)),
            ));
        }
    }

    /// The first hop of events that this node has signed, flushed and restored.
    pub fn publish(
        &mut self,
        now: Duration,
        events: &Events,
        (agreement, pool): (&Agreement, &Pool),
        around: &Surroundings,
    ) {
        let (view, grid) = (&agreement.view, around.mesh.grid());
        let Some(held) = held(events.height, &self.rounds, agreement) else { return };
        let lists = events.lists.iter().map(|(list, _)| Solo::List(list.clone()));
        let solos = lists.chain(events.payload_blocks.iter().cloned().map(Solo::PayloadBlock));
        // Its readers would all have to ask for it.
        let is_dear = held.aggregates.is_dear() && grid.is_relay(self.me);
        let pack = |event: Solo| {
            let mut parcel = abridge(event.clone(), pool);
            if codec::encoded_len(&parcel) > PUSHED_BYTES_MAX {
                parcel = Parcel::mentioning(event.clone(), |_| true);
            }
            parcel.spelling = held
                .spelling(&event)
                .filter(|it| codec::encoded_len(&(&parcel, it)) < PUSHED_BYTES_MAX);
            if let Solo::List(list) = &parcel.event
                && parcel.spelling.is_none()
                && (is_dear || self.is_among_listers((held.round, self.me), 1, view))
                && let [total] = &held.totals(&held.round_blocks_of(&list.event.members))[..]
                && codec::encoded_len(&(&parcel, total))
                    < if is_dear { PUSHED_BYTES_MAX } else { DATAGRAM_BYTES_MAX }
            {
                parcel.total = Some(total.clone());
            }
            parcel
        };
        let parcels = Vec::from_iter(solos.map(pack));
        let own =
            |aggregate: &Aggregate| held.pack(&CheckedAggregate::from_own_disk(aggregate.clone()));
        let round_blocks = Vec::from_iter(events.aggregates.iter().filter_map(own));
        if let Some(host) = self.host() {
            let parcels = parcels.into_iter().map(|it| Carried::Parcel(Box::new(it)));
            let own = parcels.chain(round_blocks.into_iter().map(Carried::RoundBlock));
            let hand_over = |it| (MemberSet::from_iter([host]), Message::Carried(Hop::Sponsor, it));
            return self.outbox.extend(own.map(hand_over));
        }
        for parcel in parcels {
            self.forward(&parcel, view, grid);
            let is_payload_block = matches!(parcel.event, Solo::PayloadBlock(_));
            let message = Message::Parcel(Box::new(parcel));
            if is_payload_block {
                self.repeat(now, &message, around.mesh);
            }
            self.send_to_relays(message, view, around);
        }
        for own in events.aggregates.iter().zip(&events.round_blocks) {
            self.gather(now, self.me, own, grid);
            self.signed_at = now;
        }
        round_blocks
            .into_iter()
            .for_each(|own| self.send_to_relays(Message::RoundBlocks(own), view, around));
    }

    /// Pushes this node's lists and payload blocks again as a stall ends, since whatever stopped
    /// the round blocks lost those too. Otherwise the whole fleet asks for a list that three
    /// members hold, and the next rounds have no candidates.
    fn resend_after_stall(
        &mut self,
        now: Duration,
        (agreement, pool): (&Agreement, &Pool),
        around: &Surroundings,
    ) {
        let (view, frontier) = (&agreement.view, agreement.view.frontier());
        if std::mem::replace(&mut self.is_stalled, around.is_stalled) == around.is_stalled
            || view.roster().members.len() <= DIRECT_MEMBERS_MAX
        {
            return;
        }
        if around.is_stalled {
            // A relay's second hop may have been lost as well, so it makes that hop once more.
            return self.forwarded.clear();
        }
        for round in (frontier.saturating_sub(2)..=frontier + 2).filter(|_| !around.is_behind) {
            let mut own = Events::at(view.at(round));
            let lists = view.lists(round).filter(|list| list.author == self.me);
            own.lists.extend(lists.map(|list| (list.signed().clone(), None)));
            // Older payload blocks would come just as members sign, and have a close election.
            let payload_blocks = view
                .payload_blocks(round)
                .filter(|it| it.slot.author == self.me && round >= frontier);
            own.payload_blocks.extend(payload_blocks.map(|it| it.signed().clone()));
            self.publish(now, &own, (agreement, pool), around);
        }
    }

    /// It follows the path of this node's events, and shares their packets.
    pub fn attest(
        &mut self,
        now: Duration,
        attestation: Aggregate,
        view: &View<Payload>,
        around: &Surroundings,
    ) {
        self.receive_attestations(now, self.me, attestation.clone(), around.mesh.grid());
        self.send_to_relays(Message::Attestations(attestation), view, around);
    }

    /// One line after the other, so that a thin uplink has reached everyone when it is half done.
    fn send_to_relays(&mut self, message: Message, view: &View<Payload>, around: &Surroundings) {
        let (grid, mut sent) = (around.mesh.grid(), MemberSet::new());
        let mut is_short_of_relays = view.roster().members.len() <= DIRECT_MEMBERS_MAX;
        for line in grid.lines_of(self.me) {
            let willing = grid.relays(line).filter(|&relay| around.relays(relay) == Some(true));
            let willing: MemberSet = willing.collect();
            is_short_of_relays |= willing.len() * 4 < grid.relays(line).count();
            self.outbox.push((willing.difference(&sent), message.clone()));
            sent = sent.union(&willing);
        }
        if is_short_of_relays {
            self.outbox.push((around.listeners().difference(&sent), message));
        }
    }

    /// Sends the first hop of this node's own payload block or proposal again, to one line and
    /// later to the other. A modem that TCP has filled drops a whole burst but for a few packets. A
    /// payload block that only some hold has a close election, and everything behind it waits two
    /// rounds more.
    pub fn repeat(&mut self, now: Duration, message: &Message, mesh: &Mesh) {
        if mesh.roster().members.len() > DIRECT_MEMBERS_MAX
            && codec::encoded_len(message) <= DATAGRAM_BYTES_MAX
        {
            for (line, turn) in mesh.grid().lines_of(self.me).zip(1..) {
                let relays = mesh.grid().relays(line).collect();
                self.repeats.push((now + REPEAT_AFTER * turn, relays, message.clone()));
            }
        }
    }

    /// Says whether a member's own round block will be in the aggregate of one of this node's
    /// lines.
    pub(super) fn gather(
        &mut self,
        now: Duration,
        author: MemberId,
        round_block: (&Aggregate, &RoundBlock),
        grid: &Grid,
    ) -> bool {
        let mut is_in = false;
        for (at, line) in grid.lines_of(self.me).map(|it| grid.members(it)).enumerate() {
            if line.contains(author) && !self.relays[at].subscribers.is_empty() {
                is_in |= match self.loners.contains(author) {
                    true => self.loners_relays[at].gather(
                        now,
                        (author, author),
                        round_block,
                        &line.intersection(&self.loners),
                    ),
                    false => self.relays[at].gather(now, (author, author), round_block, line),
                };
            }
        }
        is_in
    }

    /// How much a round's latecomers are missed, by the fleet or by these `subscribers` of one line.
    fn haste(
        &self,
        (now, height): (Duration, Height),
        subscribers: &MemberSet,
        agreement @ Agreement { view, .. }: &Agreement,
    ) -> Haste {
        let is_open = height >= agreement.frontier();
        let has_few_to_spare = || {
            let signing = self.claimed(view.at(view.frontier().saturating_sub(2)));
            let spare =
                view.weight_of(&signing.difference(view.forkers())).saturating_sub(view.quorum());
            spare * SHORT_ONE_IN < view.weight_of(view.voters())
        };
        let has_fallen_short = |Inbox { aggregates, .. }: &Inbox| {
            aggregates.quiet_at(self.timing.unqueued()).is_some_and(|at| now >= at)
                && !view.is_quorum(&aggregates.claimed)
        };
        let is_last = height == view.at(view.frontier().saturating_sub(1));
        let feeds_a_lister = || {
            let first = view.listers(height.round).take(LISTERS_HURRIED);
            let mut near = first.filter(|&it| subscribers.contains(it) || it == self.me);
            near.any(|it| self.is_to_list(it, height.round, view))
        };
        let is_missed = || {
            self.is_stuck(agreement)
                || self.is_contested
                || has_few_to_spare()
                || self.rounds.get(&height).is_some_and(has_fallen_short)
        };
        if is_open && is_missed() || (is_last || height == agreement.frontier()) && feeds_a_lister()
        {
            if view.is_large() { Haste::Easing } else { Haste::Full }
        } else if is_open {
            Haste::Some
        } else {
            Haste::None
        }
    }

    /// The second hop.
    pub(super) fn relay(&mut self, now: Duration, agreement: &Agreement, news: &mut Admitted) {
        let Agreement { crypto, view, .. } = agreement;
        let roster = view.roster();
        if !view.forkers().is_empty() {
            self.wariness.arouse(now);
        }
        for (line, is_apart) in [(0, false), (1, false), (0, true), (1, true)] {
            let subscribers = self.relays[line].subscribers.clone();
            let relay = if is_apart { &self.loners_relays[line] } else { &self.relays[line] };
            let haste_of = |height| match is_apart {
                true => Haste::Some,
                false => self.haste((now, height), &subscribers, agreement),
            };
            let hastes = BTreeMap::from_iter(relay.with_latecomers().map(|it| (it, haste_of(it))));
            let haste = |height| hastes.get(&height).copied().unwrap_or(Haste::None);
            let relay =
                if is_apart { &mut self.loners_relays[line] } else { &mut self.relays[line] };
            // A small fleet's rounds don't wait for relays.
            let may_trust = roster.members.len() > DIRECT_MEMBERS_MAX
                && self.wariness.may_send_on_trust(now, &subscribers);
            if !may_trust {
                relay.settle(|term| {
                    let is_held = |it: &Inbox| it.aggregates.signatures.news_in(term).is_empty();
                    leads(agreement.frontier(), term.height, ELECTION_ROUNDS)
                        && self.rounds.get(&term.height).is_none_or(is_held)
                });
            }
            let Aggregated { round_blocks, on_trust, terms, forgers } =
                relay.aggregate((now, self.timing.unqueued()), haste, may_trust, crypto, roster);
            news.relayed.extend(terms);
            for (aggregate, bodies) in on_trust {
                let source = Source { peer: self.me, way: Way::OnTrust };
                self.hold_aggregate(
                    (now, source),
                    aggregate.clone(),
                    bodies.as_slice().into(),
                    view,
                );
                let body = |hash: &_| bodies.iter().find(|it| it.0 == *hash).map(|it| &it.1);
                let held = held(aggregate.height, &self.rounds, agreement);
                if let Some(mut line) = held.and_then(|it| it.pack_with(&aggregate, body)) {
                    line.is_on_trust = true;
                    self.outbox.push((subscribers.clone(), Message::RoundBlocks(line)));
                }
            }
            for (aggregate, bodies) in round_blocks {
                let aggregates = &mut self.rounds.entry(aggregate.height).or_default().aggregates;
                aggregates.claim(now, &aggregate.signers(), view);
                aggregates.add_checked(aggregate.clone(), news);
                aggregates.add_bodies(self.me, &bodies);
                self.stir(aggregate.height);
                let round_blocks = held(aggregate.height, &self.rounds, agreement)
                    .and_then(|held| held.pack(&aggregate));
                self.outbox.extend(
                    round_blocks.map(|round_blocks| {
                        (subscribers.clone(), Message::RoundBlocks(round_blocks))
                    }),
                );
            }
            forgers.iter().for_each(|peer| self.catch_forger(now, Source { peer, way: Way::Own }));
        }
    }

    /// Sends the pushes that are waiting, and gives the peers that were sent to.
    pub fn flush(
        &mut self,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) -> MemberSet {
        let due = self.repeats.extract_if(.., |(at, ..)| post.now.uptime >= *at);
        self.outbox.extend(due.map(|(_, peers, message)| (peers, message)));
        let mut sent = MemberSet::new();
        if self.outbox.is_empty() {
            return sent;
        }
        let mut listeners = around.listeners();
        listeners.extend(self.host());
        let is_fetching = |peer: &MemberId| {
            around
                .neighbours
                .summary(*peer)
                .is_some_and(|it| is_far_behind(it.frontier, self.reached.0))
        };
        let fetching: MemberSet = self.narrow.iter().filter(is_fetching).collect();
        for (mut peers, message) in self.outbox.drain(..) {
            if matches!(message, Message::RoundBlocks(_) | Message::Parcel(_)) {
                peers = peers.difference(&fetching);
            }
            // Nobody else holds a proposal of its own, and a full uplink has no room to offer it either.
            let is_own = matches!(&message, Message::Note(it @ Note::Proposal(_)) if it.id().author() == self.me);
            if matches!(message, Message::Note(_) | Message::Presence(_))
                && !is_own
                && !post.has_room(Class::Decisions)
            {
                continue;
            }
            // Nobody is always the last to hear.
            let mut peers = Vec::from_iter(peers.intersection(&listeners).iter());
            let first = rng.random_range(0..peers.len().max(1));
            peers.rotate_left(first);
            let lane = match &message {
                Message::Note(Note::Proposal(it)) if it.is_bulky() => {
                    if codec::encoded_len(it) <= URGENT_BYTES_MAX {
                        Lane::Control
                    } else {
                        Lane::Bulk
                    }
                }
                // It is the only copy.
                Message::Entrusted(it) if it.hop == Hop::Sponsor => Lane::Control,
                _ => Lane::Express,
            };
            post.send_to_all(&peers, lane, &message);
            sent.extend(peers);
        }
        sent
    }

    /// Sends what is due, most pressing first. Gives the peers that were pushed to.
    pub fn send(
        &mut self,
        (agreement, pool): (&Agreement, &Pool),
        around: &Surroundings,
        peers: &mut Peers,
        rng: &mut impl Rng,
        post: &mut Post,
    ) -> MemberSet {
        let (now, view) = (post.now.uptime, &agreement.view);
        (self.is_behind, self.fleet) = (around.is_behind, around.neighbours.typical().frontier);
        self.resend_after_stall(now, (agreement, pool), around);
        self.pass_on(now, (view, pool), around);
        let sent = self.flush(around, rng, post);
        let sent = sent.union(&self.hosting.light_peers.serve(
            (agreement, &self.rounds),
            around.mesh,
            post,
        ));
        let due_at = self.reached.1 + around.period.max(self.took) + around.timing.answer();
        let stalled_for = now.checked_sub(due_at);
        self.review_forkers(stalled_for, view);
        self.review_feeds(now, view, around, rng);
        let is_direct = view.roster().members.len() <= DIRECT_MEMBERS_MAX;
        self.review_host(now, (stalled_for.is_some(), is_direct), around, rng);
        if stalled_for.is_some() && !around.is_behind {
            self.go_round_host(agreement, around);
        }
        self.catch_up.open_round = agreement.order.open_round();
        self.catch_up.pushed_from = self.first_pushed(now, around);
        if !(around.is_lean && around.is_jumping) {
            for (peer, height) in self.catch_up.ask(now, (view, &self.rounds), around, peers, rng) {
                post.send(
                    peer,
                    Lane::Control,
                    &Message::Want(Want { height, wanted: Wanted::Round }),
                );
            }
            self.ask(stalled_for, agreement, around, rng, post);
        }
        self.judge_pushes(agreement, around, post);
        self.pass_along(agreement, around, post);
        self.server.serve(agreement, (&self.rounds, &self.wariness), self.reached.1, around, post);
        sent
    }

    fn ask(
        &mut self,
        stalled_for: Option<Duration>,
        agreement: &Agreement,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let mut needs = self.needs(post.now.uptime, agreement, around);
        let near = agreement.at(agreement.frontier().round + ASKED_AHEAD_ROUNDS);
        needs.retain(|need| {
            need.height <= near || matches!(need.why, Why::Event(..) | Why::Listed(_))
        });
        // Neighbours keep rounds that a jump would throw away, and those would hold it up.
        let will_jump = || around.is_jumping || around.suppliers(agreement.frontier()).is_empty();
        // But on their word alone, liars could hold off all asking by saying nothing.
        if around.is_behind && stalled_for < Some(around.timing.answer() * 8) {
            let will_jump = will_jump();
            needs.retain(|need| {
                // Higher rounds seem to lack all that rests on those which are being fetched.
                let is_late = stalled_for.is_some() || !self.catch_up.is_fetching(need.height);
                !will_jump && need.height <= near && is_late
            });
        }
        if let Some(first) = self.first_on_its_way(post.now.uptime, around) {
            needs.retain(|need| need.height < first);
        }
        if around.is_behind && !self.is_light_peer() {
            needs.extend(self.holes_in_pushes(agreement.view.is_large()));
        }
        if !post.has_room(Class::Decisions) {
            if around.is_lean {
                return;
            }
            // A node that stays in the grid beside a TCP flow can be over its estimate for minutes.
            // More round blocks come by themselves, but its order would wait all that time for one
            // list or one winner.
            needs.retain(|it| !matches!(it.why, Why::Short | Why::Undecided | Why::Idle(..)));
        }
        let at = (post.now.uptime, agreement.oldest());
        for Question { need, peers, is_first, whole } in
            self.asking.questions(at, needs, around, rng)
        {
            // In a torn grid they are short too, and this saves them the asking.
            let is_swap = is_first && need.why == Why::Short && need.height == agreement.frontier();
            let held =
                held(need.height, &self.rounds, agreement).filter(|_| is_swap && !around.is_lean);
            for total in held.iter().flat_map(|it| it.totals(&it.round_blocks_of(it.view.voters())))
            {
                if codec::encoded_len(&total) < DATAGRAM_BYTES_MAX {
                    post.send_to_all(&peers, Lane::Express, &Message::RoundBlocks(total));
                }
            }
            let want = Want { height: need.height, wanted: need.wanted };
            post.send_to_all(&peers, Lane::Express, &Message::Want(want));
            let round = Message::Want(Want { height: need.height, wanted: Wanted::Round });
            post.send_to_all(whole.as_slice(), Lane::Control, &round);
        }
    }

    fn review_forkers(&mut self, stalled_for: Option<Duration>, view: &View<Payload>) {
        let last = view.frontier().saturating_sub(1);
        let is_direct = view.roster().members.len() <= DIRECT_MEMBERS_MAX;
        let below = 1..=if is_direct { 1 } else { COUNTED_ON_ROUNDS };
        let below = below.map(|it| view.authors(last.saturating_sub(it)));
        let heard = below.fold(self.claimed(view.at(last)), |all, it| all.union(it));
        let is_needed =
            !view.is_quorum(&heard.difference(view.forkers())) || stalled_for > Some(SHUNNED_FOR);
        self.shunned = if is_needed { MemberSet::new() } else { view.forkers().clone() };
    }

    fn review_feeds(
        &mut self,
        now: Duration,
        view: &View<Payload>,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) {
        let frontier = view.at(view.frontier());
        if std::mem::replace(&mut self.judged, frontier) != frontier
            && let Some(round) = frontier.round.checked_sub(2).filter(|_| !around.is_behind)
        {
            let signers = view.authors(round).difference(view.forkers());
            self.feeds.judge(now, (view.at(round), &signers), around.mesh.grid());
        }
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_EVERY;
        let last_resorts = around.is_stalled.then(|| around.mesh.carriers().clone());
        self.forgers.forgive(now, &last_resorts.unwrap_or_default());
        self.narrow = around.narrow();

        if self.is_light_peer() {
            return self.feeds.clear();
        }
        let recent =
            self.rounds.range(..=frontier).rev().take(3).map(|(_, inbox)| &inbox.aggregates);
        let mut over = recent.filter(|it| {
            it.burst.ends_at(around.timing.quiet(), around.timing).is_some_and(|at| now >= at)
        });
        let signing = over.next().map(|aggregates| aggregates.claimed.difference(view.forkers()));
        let signing = signing.unwrap_or_default().intersection(&around.mesh.reachable());
        let signing = signing.difference(&around.mesh.useless_as_relays());
        self.feeds.review((now, self.me), &signing, around, rng);
    }

    /// The relays that this node takes aggregates from, and whether it takes each one's row and
    /// column.
    pub fn subscriptions(&self, mesh: &Mesh) -> [MemberSet; 2] {
        let mut feeds = self.hosting.lines();
        for (line, relay) in self.feeds.relays() {
            feeds[mesh.grid().direction(line)].insert(relay);
        }
        feeds
    }
}

pub(super) fn is_far_behind(frontier: Height, fleet: Height) -> bool {
    leads(fleet, frontier, FAR_BEHIND_ROUNDS) && fleet.round > FAR_BEHIND_ROUNDS
}
