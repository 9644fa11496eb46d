//! What gossip sends: this node's own events, its lines' sums, notes, wants and answers.

use std::collections::HashSet;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Crypto, Height, MemberId, MemberSet, Sum, Weight, codec};
use tidewatch_mesh::fetch::Peers;
use tidewatch_mesh::{Class, Mesh};
use tidewatch_order::{Dag, Hint, Reading};

use super::needs::Holdings;
use super::relay::{Haste, Summed};
use super::slow_path::Stall;
use super::{Admitted, Bundle, Draft, Gossip, Surroundings, Timing, is_report, response};
use crate::agreement::Agreement;
use crate::agreement::payload::LIGHT_BYTES_MAX;
use crate::pool::Pool;
use crate::wire::{Message, Note, Post, Want, Wanted, presence};
use crate::{DATAGRAM_BYTES_MAX, Lane, Payload, TICK};

/// A payload this small travels whole, so that reading it waits for nothing. It has room for a
/// proposal with a passkey's signature, and still shares a datagram with the rest of its line.
const WHOLE_BYTES_MAX: usize = 600;
/// A fleet this small is linked all to all, and needs no second hop between platforms.
pub(super) const DIRECT_MEMBERS_MAX: usize = 25;
/// The neighbours that spread a remote member's sign of life. The thinnest link has no more.
const SPONSORS: usize = 4;
/// A longer sum is of a rough round, which has no link to spare and is late anyway.
const ECHO_BYTES_MAX: usize = DATAGRAM_BYTES_MAX / 2;
/// With less than one part in this many of all weight to spare, a few latecomers hold up a round.
const SHORT_ONE_IN: Weight = 32;
/// In a stall. Forkers' events cite other forks, and fetching them all is a stall by itself.
const SHUNNED_FOR: Duration = Duration::from_secs(18);
/// An accusation of a third of 480 by their pairs. It goes at once, for the round in which it is
/// carried waits for the last node to have it.
const URGENT_BYTES_MAX: usize = 16 * 1024;
const REVIEW_EVERY: Duration = Duration::from_millis(200);

impl Gossip {
    pub fn link(&mut self, peer: MemberId, dag: &Dag<Payload>) {
        // A stalled fleet may be waiting for just this event, signed while there was no link.
        let (height, me) = (dag.at(dag.frontier()), MemberSet::from_iter([self.me]));
        let want = Want {
            height,
            wanted: Wanted::Authors(me),
            known: MemberSet::new(),
            is_thorough: false,
            // Whoever pushes a sum answers for it.
            is_wary: true,
        };
        let own =
            self.rounds.get(&height).into_iter().flat_map(|it| response::responses(&want, dag, it));
        self.outbox
            .extend(own.map(|own| (MemberSet::from_iter([peer]), Message::Events(own.bundle))));
    }

    pub fn unlink(&mut self, peer: MemberId, peers: &mut Peers) {
        self.set_subscribed(peer, [false; 2]);
        self.catch_up.unlink(peer, peers);
        self.orphans.unlink(peer);
        self.server.unlink(peer);
        self.slow_path.unlink(peer);
    }

    /// The first hop of an event that this node has signed, flushed and admitted.
    pub fn publish(
        &mut self,
        now: Duration,
        (sum, reading): (Sum, &Reading<Payload>),
        (dag, pool): (&Dag<Payload>, &Pool),
        around: &Surroundings,
    ) {
        let hint = Hint { digest: None, ..dag.hint(reading, dag.forkers()) };
        let is_light = codec::encoded_len(&reading.payload) <= WHOLE_BYTES_MAX;
        let draft = Draft::mentioning(reading, hint, |proposal| {
            let is_large = proposal.is_bulky() || proposal.is_outsize();
            let has_spread = is_large || pool.has_spread(proposal.claimed_origin());
            !is_light && pool.holds(proposal) && has_spread
        });
        let mut event = Bundle::single(sum, draft);
        // So many copies would hold up the link for seconds. Whoever needs the body asks for it.
        event.drafts.retain(|draft| draft.payload_bytes() <= LIGHT_BYTES_MAX);
        let me = self.me;
        for (relay, line) in self.relays_for(me, around.mesh.grid()) {
            relay.gather((now, around.timing), me, &event, line);
        }
        if let Some(inbox) = self.rounds.get_mut(&event.height) {
            inbox.pushed.insert(me);
        }
        self.send_to_relays(Message::Events(event), dag, around);
    }

    /// It follows the path of this node's events, and shares their packets.
    pub fn attest(
        &mut self,
        now: Duration,
        attestation: Sum,
        dag: &Dag<Payload>,
        around: &Surroundings,
    ) {
        self.receive_attestations(now, self.me, attestation.clone(), around.mesh.grid());
        self.send_to_relays(Message::Attestations(attestation), dag, around);
    }

    /// One line after the other, so that a thin uplink has reached everyone when it is half done.
    fn send_to_relays(&mut self, message: Message, dag: &Dag<Payload>, around: &Surroundings) {
        let (grid, mut sent) = (around.mesh.grid(), MemberSet::new());
        let mut is_short_of_relays = dag.roster().members.len() <= DIRECT_MEMBERS_MAX;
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

    /// A note takes the same two hops as an event. Offers make up for what that misses.
    pub fn spread_note(&mut self, from: MemberId, note: Note, mesh: &Mesh) {
        // Hundreds of words come at once, and a large note takes long enough by one path.
        let is_large = codec::encoded_len(&note) > DATAGRAM_BYTES_MAX;
        let paths = if is_large || matches!(note, Note::Word(_)) { 1 } else { 2 };
        self.spread((note.id().author(), from), paths, Message::Note(note), mesh);
    }

    /// Whether a sign of life from this node would find too few of its relays.
    pub fn is_remote(&self, mesh: &Mesh) -> bool {
        let grid = mesh.grid();
        let relays: MemberSet = grid.lines_of(self.me).flat_map(|line| grid.relays(line)).collect();
        relays.overlap(mesh.responsive()) * 4 < relays.len() * 3
    }

    /// A remote member's takes a hop more: a few of its neighbours each send it along their own row.
    pub fn spread_sign(&mut self, from: MemberId, sign: presence::Sign, mesh: &Mesh) {
        let (author, is_remote) = (sign.body.author, sign.body.is_remote);
        let (grid, message) = (mesh.grid(), Message::Presence(presence::Message::Sign(sign)));
        if !is_remote {
            return self.spread((author, from), 2, message, mesh);
        }
        let mut peers = MemberSet::new();
        if author == self.me {
            let mut neighbours = Vec::from_iter(mesh.responsive().iter());
            neighbours.sort_by_key(|&peer| !grid.is_relay(peer));
            peers.extend(neighbours.into_iter().take(SPONSORS));
        } else if let Some((relay, row)) = self.relays.iter().zip(grid.lines_of(self.me)).next() {
            if from == author {
                peers.extend(grid.relays(row));
            }
            if from == author || grid.members(row).contains(from) {
                peers.extend(relay.subscribers.iter());
            }
            peers.remove(author);
        }
        self.outbox.push((peers, message));
    }

    fn spread(
        &mut self,
        (author, from): (MemberId, MemberId),
        paths: usize,
        message: Message,
        mesh: &Mesh,
    ) {
        let (mut peers, grid) = (MemberSet::new(), mesh.grid());
        if author == self.me {
            peers.extend(grid.lines_of(self.me).take(paths).flat_map(|line| grid.relays(line)));
            let is_unsure = peers.overlap(mesh.responsive()) * 2 < peers.len();
            if is_unsure || mesh.neighbours().len() < DIRECT_MEMBERS_MAX {
                peers = mesh.neighbours().clone();
            }
        } else if from == author {
            let lines = self.relays.iter().zip(grid.lines_of(self.me)).take(paths);
            let shared = lines.filter(|&(_, line)| grid.members(line).contains(author));
            peers.extend(shared.flat_map(|(relay, _)| relay.subscribers.iter()));
            peers.remove(author);
        }
        self.outbox.push((peers, message));
    }

    /// The second hop.
    pub(super) fn relay(
        &mut self,
        now: Duration,
        timing: Timing,
        (crypto, dag): (&Crypto, &Dag<Payload>),
        news: &mut Admitted,
    ) {
        let haste = self.haste(dag);
        for line in 0..self.relays.len() {
            let relay = &mut self.relays[line];
            relay.haste = haste;
            let Summed { events, terms, attestations, forgers } =
                relay.sum(now, (self.live, timing), crypto, dag.roster());
            let (subscribers, members) = (relay.subscribers.clone(), relay.line.clone());
            terms.iter().for_each(|(author, own)| self.forks.keep(*author, own));
            for (sum, drafts) in events {
                let inbox = self.rounds.entry(sum.height).or_default();
                if is_report(&sum, &members, dag) {
                    inbox.reported[line] = inbox.reported[line].union(&members);
                }
                let bundle = Bundle { height: sum.height, sums: vec![Sum::clone(&sum)], drafts };
                // A check since they came may have dropped them, as signed by nobody.
                bundle.drafts.iter().for_each(|it| inbox.add_draft(self.me, it.clone()));
                inbox.add_checked(sum, news);
                if bundle.height >= self.live && codec::encoded_len(&bundle) <= ECHO_BYTES_MAX {
                    self.echoes.push((now, subscribers.clone(), bundle.clone()));
                }
                let pieces = bundle.split().into_iter();
                self.outbox.extend(pieces.map(|it| (subscribers.clone(), Message::Events(it))));
            }
            for sum in attestations {
                self.outbox.push((subscribers.clone(), Message::Attestations(Sum::clone(&sum))));
            }
            forgers.iter().for_each(|forger| self.catch_forger(now, forger, true));
        }
    }

    fn haste(&self, dag: &Dag<Payload>) -> Haste {
        let roster = dag.roster();
        let signing = dag.authors(dag.last_whole_round()).difference(dag.forkers());
        let spare = roster.weight_of(&signing).saturating_sub(roster.quorum());
        let has_quorum = self.rounds.get(&self.live).is_some_and(|it| it.tail.has_peaked());
        if spare * SHORT_ONE_IN < roster.total_weight() {
            Haste::Full
        } else if has_quorum && !self.is_idle {
            Haste::None
        } else {
            Haste::Some
        }
    }

    /// Sends the pushes that are waiting, and gives the peers that were sent to.
    pub fn flush(
        &mut self,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) -> MemberSet {
        let mut sent = MemberSet::new();
        if self.outbox.is_empty() {
            return sent;
        }
        let listeners = around.listeners();
        for (peers, message) in self.outbox.drain(..) {
            if matches!(message, Message::Note(_) | Message::Presence(_))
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
        agreement: &Agreement,
        around: &Surroundings,
        peers: &mut Peers,
        rng: &mut impl Rng,
        post: &mut Post,
    ) -> MemberSet {
        let (now, dag) = (post.now.uptime, &agreement.dag);
        self.is_behind = around.is_behind;
        self.is_idle = around.period > around.timing.answer() * 2;
        // A tick later, and so in a packet of its own.
        for (_, peers, bundle) in self.echoes.extract_if(.., |(at, ..)| now >= *at + TICK / 2) {
            let peers = peers.iter().filter(|&peer| around.has_room_for_echoes(peer));
            self.outbox.push((peers.collect(), Message::Events(bundle)));
        }
        let sent = self.flush(around, rng, post);
        let (frontier, grid) = (agreement.frontier(), around.mesh.grid());
        if frontier != self.reached.0 {
            self.took = (now - self.reached.1).min(around.timing.answer() * 3);
            let bodies = dag.bodies(frontier.round.saturating_sub(1));
            let citations = HashSet::<_>::from_iter(bodies.map(|body| &body.cites)).len();
            self.patience.learn(citations, dag.roster().members.len());
            self.reached = (frontier, now);
            if let Some(round) = frontier.round.checked_sub(2).filter(|_| !around.is_behind) {
                let signers = dag.authors(round).difference(dag.forkers());
                self.feeds.judge(now, (dag.at(round), &signers), grid);
                self.orphans.offer(self.me, agreement, &mut self.rounds, around, rng, post);
            }
        }
        let is_comparing = self.is_comparing(now, frontier.round);
        if is_comparing {
            self.compared_at = now;
        }
        let due_at = self.reached.1.max(self.compared_at)
            + around.period.max(self.took)
            + around.timing.answer();
        let stalled_for = now.checked_sub(due_at);
        let is_needed = !dag.can_spare_forkers() || stalled_for > Some(SHUNNED_FOR);
        self.shunned = if is_needed { MemberSet::new() } else { dag.forkers().clone() };
        self.compare_forks(dag, around, rng, post);
        if now >= self.review_at {
            self.review_at = now + REVIEW_EVERY;
            self.forgers.forgive(now);
            self.review_feeds(now, dag, around, rng);
        }
        if !around.following {
            let below = dag.at(frontier.round.saturating_sub(1));
            let unfed = &self.feeds.unfed(self.me, below, dag.voters().clone(), grid);
            let held = Holdings {
                me: self.me,
                now,
                dag,
                rounds: &self.rounds,
                live: self.live,
                unfed,
                stalled_for,
                shunned: &self.shunned,
                is_comparing: is_comparing || self.forks.is_comparing(now, frontier.round),
            };
            for (peer, height, authors) in self.catch_up.ask(&held, around, peers, rng) {
                let want = self.repair.want(peer, (height, Wanted::Round(authors)), false, &held);
                post.send(peer, Lane::Control, &Message::Want(want));
            }
            // On the word of a few, a liar could hold off repair by saying nothing.
            // Neighbours keep rounds that a jump would throw away, and those would hold it up.
            let will_jump = around.is_jumping || around.suppliers(frontier).is_empty();
            let jumped_over = will_jump.then(Height::default);
            let fetched_from = jumped_over.or(self.catch_up.lowest());
            let fetched_from = fetched_from.filter(|_| around.is_behind);
            for (peer, want) in self.repair.wants(&held, fetched_from, around, rng) {
                post.send(peer, Lane::Express, &Message::Want(want));
            }
        }
        let stall = Stall {
            lasted: stalled_for.filter(|_| !around.following && !around.is_jumping),
            neighbours: around.mesh.responsive(),
            down_bits_s: post.budget.capacity().down_bits_s,
        };
        if let Some((peer, question)) = self.slow_path.ask((now, self.me), dag, stall) {
            post.send(peer, Lane::Control, &question);
        }
        // First, so that wants which lead nowhere can't use up the asker's allowance.
        self.slow_path.answer(agreement, &self.rounds, post);
        let stands_for = around.period + around.timing.answer() * 2;
        self.server.serve(agreement, &self.rounds, stands_for, post);
        self.orphans.ask(self.rounds.keys().next().copied(), post);
        self.orphans.answer(&self.rounds, post);
        sent
    }

    fn compare_forks(
        &mut self,
        dag: &Dag<Payload>,
        around: &Surroundings,
        rng: &mut impl Rng,
        post: &mut Post,
    ) {
        let peers = around.mesh.neighbours().difference(dag.forkers());
        let epoch = dag.roster().epoch;
        for news in self.forks.take_news() {
            let listeners = Vec::from_iter(around.listeners().intersection(&peers).iter());
            post.send_to_all(&listeners, Lane::Control, &Message::Forks(epoch, news));
        }
        for (peer, want) in self.forks.ask((post.now.uptime, around.timing), &peers, rng) {
            post.send(peer, Lane::Control, &Message::Forks(epoch, want));
        }
        for (peer, answer) in self.forks.answer(|peer| post.may_answer(peer, Class::Decisions)) {
            post.answer(peer, Lane::Control, &Message::Forks(epoch, answer));
        }
    }

    fn review_feeds(
        &mut self,
        now: Duration,
        dag: &Dag<Payload>,
        around: &Surroundings,
        rng: &mut impl Rng,
    ) {
        if around.is_lean || around.following {
            return self.feeds.clear();
        }
        let mut recent = self.rounds.range(..=dag.at(dag.frontier())).rev().take(2);
        let latest = recent.find(|(_, inbox)| inbox.burst.has_peaked());
        let signing = latest.map(|(_, inbox)| inbox.claimed.difference(dag.forkers()));
        let signing = signing.unwrap_or_default().intersection(&around.mesh.reachable());
        self.feeds.review((now, self.me), &signing, around, rng);
    }

    /// The relays that this node takes sums from, and whether it takes each one's row and column.
    pub fn subscriptions(&self, mesh: &Mesh) -> [MemberSet; 2] {
        let mut feeds = [MemberSet::new(), MemberSet::new()];
        for (line, relay) in self.feeds.relays() {
            feeds[mesh.grid().direction(line)].insert(relay);
        }
        feeds
    }
}
