//! Getting every event to every node in two hops, for about the square root of the fleet.
//!
//! Members sit in a grid. Each sends its event to the relays of its row and its column. A `relay`
//! adds up the signatures of a whole line, and each node takes every line's sum from one of its
//! `feeds`. So an event comes by two paths, and what both miss is asked for (`repair`, `serve`).
//! Under all of that is a `slow_path`, which believes nothing that is not signed.
//! Paths decide how soon an event reaches the DAG, and nothing else: it is the same signed event
//! whichever way it came.

mod attestations;
pub(super) mod bundle;
mod catch_up;
mod checking;
mod feeds;
mod forgers;
mod forks;
mod inbox;
mod needs;
mod orphans;
mod relay;
mod repair;
mod response;
mod sending;
mod serve;
mod slow_path;
mod surroundings;
mod timing;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

pub(super) use inbox::Admitted;
pub(crate) use orphans::FAN_OUT as RUMOUR_FAN_OUT;
pub(super) use surroundings::{Standing, Surroundings};
use tidewatch_fleet::{CheckedSum, Epoch, Height, MemberId, MemberSet, Purpose, Round, Sum, codec};
use tidewatch_mesh::{Grid, ROUND_TRIP_GUESS};
use tidewatch_order::{Dag, Signatures};
pub(super) use timing::{Patience, Timing};

use self::attestations::Attestations;
use self::catch_up::CatchUp;
use self::feeds::Feeds;
use self::forgers::Forgers;
use self::forks::Forks;
use self::inbox::{Inbox, Source};
use self::needs::{BEHIND_WINDOW_ROUNDS, WINDOW_ROUNDS, is_tear};
use self::orphans::Orphans;
use self::relay::Relay;
use self::repair::Repair;
use self::serve::Server;
use self::slow_path::SlowPath;
use super::message::{Bundle, Comparison, Draft, Response, Rumour, Sought, Want};
use crate::Payload;
use crate::agreement::Agreement;
use crate::pool::Pool;
use crate::wire::Message;

/// Signatures are kept here for this many rounds in all, so that two late branches still meet.
const ROUNDS_KEPT: usize = 128;
/// The fleet may be this far into an epoch before a node that is level sees the last one end.
const NEXT_EPOCH_ROUNDS: Round = 4;
/// How far above its frontier a node relays. Any further behind the fleet, it is nobody's relay.
const EARLY_ROUNDS: Round = 4;
/// Bounds the signature checks of one tick, unless a single round has more.
const BODIES_PER_TICK_MAX: usize = 256;

pub(super) struct Gossip {
    me: MemberId,
    rounds: BTreeMap<Height, Inbox>,
    /// How long the roster is in each epoch that can be served.
    members_in: BTreeMap<Epoch, usize>,
    /// The lowest round that this node has not signed above, or the frontier if it is not signing.
    live: Height,
    timing: Timing,
    pub patience: Patience,
    /// For its row and its column.
    relays: [Relay; 2],
    attestations: Attestations,
    feeds: Feeds,
    forks: Forks,
    orphans: Orphans,
    /// The forkers, unless there may be no quorum without them. Their events are had only if cited.
    shunned: MemberSet,
    repair: Repair,
    catch_up: CatchUp,
    /// The checkpoint that this node is about to jump to. It will need the rounds above it.
    pub goal: Option<Height>,
    server: Server,
    slow_path: SlowPath,
    forgers: Forgers,
    /// Pushes, in order, each with whom it is for.
    outbox: Vec<(MemberSet, Message)>,
    /// Sums to send a second time, with when they first went. A member that loses one waits for it,
    /// signs late, and is waited for in turn: that costs every round more than the copies do.
    echoes: Vec<(Duration, MemberSet, Bundle)>,
    /// The frontier, and when it was reached.
    reached: (Height, Duration),
    /// How long the round before it took, unless that was a stall.
    took: Duration,
    /// Rounds are so far apart that even their latecomers come in good time.
    is_idle: bool,
    is_behind: bool,
    /// When signing last waited for forks to be compared, which is no stall.
    compared_at: Duration,
    review_at: Duration,
}

impl Gossip {
    pub fn new(me: MemberId) -> Gossip {
        Gossip {
            me,
            rounds: BTreeMap::new(),
            members_in: BTreeMap::new(),
            live: Height::default(),
            timing: Timing::of(ROUND_TRIP_GUESS, Patience::default()),
            patience: Patience::default(),
            relays: Default::default(),
            attestations: Attestations::default(),
            feeds: Feeds::default(),
            forks: Forks::default(),
            orphans: Orphans::default(),
            shunned: MemberSet::new(),
            repair: Repair::default(),
            catch_up: CatchUp::default(),
            goal: None,
            server: Server::default(),
            slow_path: SlowPath::default(),
            forgers: Forgers::default(),
            outbox: Vec::new(),
            echoes: Vec::new(),
            reached: Default::default(),
            took: Duration::ZERO,
            is_idle: false,
            is_behind: false,
            compared_at: Duration::ZERO,
            review_at: Duration::ZERO,
        }
    }

    pub fn signatures(&self, height: Height) -> Option<&Signatures> {
        self.rounds.get(&height).map(|inbox| &inbox.signatures)
    }

    /// To the end of that epoch.
    pub fn signatures_from(&self, first: Height) -> impl Iterator<Item = (Round, &Signatures)> {
        let rounds = self.rounds.range(first..Height { round: Round::MAX, ..first });
        rounds.map(|(height, inbox)| (height.round, &inbox.signatures))
    }

    /// The sums of events that nothing honest is known to cite, newest first.
    pub fn orphans_below(&self, height: Height) -> impl Iterator<Item = Sum> {
        self.rounds.range(..height).rev().flat_map(|(_, inbox)| orphans::untold(inbox))
    }

    /// Those whose events seem to be here. Nothing but timing may depend on it.
    pub fn claimed(&self, height: Height) -> MemberSet {
        self.rounds.get(&height).map(|inbox| inbox.claimed.clone()).unwrap_or_default()
    }

    /// Takes a member's own event, a feed's sum, or a sum that no event cites.
    pub fn receive_push(
        &mut self,
        now: Duration,
        peer: MemberId,
        bundle: Bundle,
        dag: &Dag<Payload>,
        grid: &Grid,
    ) {
        let is_own = bundle.sole_event_of(peer).is_some();
        if !self.is_in_reach(bundle.height, dag) || self.forgers.refuses(now, peer, is_own) {
            return;
        }
        if self.shunned.contains(peer) || self.lists_a_stranger(&bundle) {
            return;
        }
        let is_early = bundle.height > dag.at(dag.frontier() + EARLY_ROUNDS)
            && !start_of_next_epoch(dag).contains(&bundle.height);
        // Each branch that is cited must be fetched by the whole fleet, so a forker gets no help.
        if is_own && !is_early && !dag.forkers().contains(peer) {
            let timing = self.timing;
            let gather =
                |(relay, line): (&mut Relay, _)| relay.gather((now, timing), peer, &bundle, line);
            let late =
                self.relays_for(peer, grid).map(gather).filter(|is_in_time| !is_in_time).count();
            if late > 0 && dag.roster().members.len() > sending::DIRECT_MEMBERS_MAX {
                return;
            }
        }
        let inbox = self.rounds.entry(bundle.height).or_default();
        if inbox.is_echo(peer, &bundle) {
            return;
        }
        let mut is_straggler = false;
        if let [sum] = &bundle.sums[..]
            && bundle.height >= self.live
            && !is_own
            && let Some(line) = self.feeds.credit(peer, sum, grid)
        {
            let members = grid.members(line);
            is_straggler = members.is_subset(&inbox.reported[grid.direction(line)]);
            let is_report = is_report(sum, members, dag);
            for (direction, reported) in inbox.reported.iter_mut().enumerate() {
                if is_report && (direction == grid.direction(line) || self.feeds.is_one_way) {
                    *reported = reported.union(members);
                }
            }
        }
        let source = Source { peer, was_asked: false, may_branch: false };
        inbox.receive(now, (source, is_straggler), bundle, dag);
    }

    pub fn receive_answer(
        &mut self,
        now: Duration,
        peer: MemberId,
        answer: Response,
        dag: &Dag<Payload>,
    ) {
        let height = answer.bundle.height;
        if self.is_in_reach(height, dag)
            && !self.lists_a_stranger(&answer.bundle)
            && let Some(source) = self.repair.answered(peer, height, answer.bundle.sums.len())
        {
            self.catch_up.weigh(height, codec::encoded_len(&answer));
            inbox::limit_answers(&mut self.rounds, peer, height);
            let inbox = self.rounds.entry(height).or_default();
            inbox.receive(now, (source, true), answer.expand(&inbox.signatures), dag);
        }
    }

    /// A member's own is also added to those of its line.
    pub fn receive_attestations(&mut self, now: Duration, peer: MemberId, sum: Sum, grid: &Grid) {
        let [(_, signers)] = &sum.parts[..] else { return };
        let is_own = signers.iter().eq([peer]);
        if sum.purpose != Purpose::Attestation || self.forgers.refuses(now, peer, is_own) {
            return;
        }
        if is_own {
            self.relays_for(peer, grid)
                .for_each(|(relay, _)| relay.gather_attestation(peer, sum.clone()));
        }
        self.attestations.receive(now, peer, sum);
    }

    pub fn receive_want(&mut self, now: Duration, peer: MemberId, want: Want) {
        if !self.shunned.contains(peer) {
            self.server.accept(now, peer, want);
        }
    }

    pub fn receive_want_whole(&mut self, peer: MemberId, height: Height, sought: Sought) {
        if !self.shunned.contains(peer) {
            self.slow_path.receive_question(peer, height, sought);
        }
    }

    pub fn receive_whole(&mut self, peer: MemberId, answer: Bundle, dag: &Dag<Payload>) {
        self.slow_path.receive_answer(peer, answer, dag);
    }

    pub fn receive_comparison(&mut self, now: Duration, peer: MemberId, told: (Epoch, Comparison)) {
        self.forks.receive((now, self.timing), peer, told);
    }

    pub fn receive_rumour(
        &mut self,
        told @ (_, height, _): (MemberId, Height, Rumour),
        dag: &Dag<Payload>,
    ) {
        if self.is_in_reach(height, dag) {
            let held = self.rounds.get(&height).map(|inbox| &inbox.signatures);
            self.orphans.receive(told, held, dag.roster().members.len());
        }
    }

    pub fn set_subscribed(&mut self, peer: MemberId, lines: [bool; 2]) {
        for (relay, is_subscribed) in self.relays.iter_mut().zip(lines) {
            match is_subscribed {
                true => relay.subscribers.insert(peer),
                false => relay.subscribers.remove(peer),
            };
        }
    }

    /// Takes what this node has signed and flushed, or had checked before it was restarted.
    pub fn restore(&mut self, bundle: Bundle, dag: &mut Dag<Payload>, pool: &Pool) -> Admitted {
        let (inbox, mut news) =
            (self.rounds.entry(bundle.height).or_default(), Admitted::default());
        for sum in bundle.sums {
            inbox.add_checked(CheckedSum::from_own_disk(sum), &mut news);
        }
        bundle.drafts.into_iter().for_each(|draft| inbox.add_draft(self.me, draft));
        if bundle.height.epoch == dag.roster().epoch {
            inbox.admit(bundle.height.round, dag, pool, &mut news);
        }
        news
    }

    /// After a jump to a checkpoint. What has come of the rounds above it is kept, or a slow link
    /// would have to bring that again while the fleet moved on to the next checkpoint.
    pub fn jumped(&mut self, dag: &Dag<Payload>) {
        if dag.len(dag.floor()) == 0 {
            // A push has no digests, without which the floor round can't be read.
            let first = if dag.floor() == 0 { 0 } else { dag.floor() + 1 };
            self.rounds = self.rounds.split_off(&dag.at(first));
        }
    }

    /// The bytes of rounds that each peer is expected to send.
    pub fn owed(&self) -> impl Iterator<Item = (MemberId, usize)> {
        self.catch_up.owed()
    }

    pub fn receive_round_sent(&mut self, peer: MemberId, height: Height) {
        self.catch_up.answered(peer, height);
    }

    /// Relays and checks what is due, and moves what it can into the DAG. A node that `is_eager`
    /// spends a check on hearing a verdict the moment that there is a quorum.
    pub fn admit(
        &mut self,
        now: Duration,
        agreement: &mut Agreement,
        pool: &Pool,
        (timing, is_eager): (Timing, bool),
    ) -> Admitted {
        let (Agreement { crypto, dag, .. }, mut news) = (&*agreement, Admitted::default());
        let own =
            (dag.floor()..=dag.frontier()).rfind(|&round| dag.authors(round).contains(self.me));
        let frontier = dag.frontier();
        self.timing = timing;
        let rosters = agreement.dags().map(Dag::roster);
        self.members_in = rosters.map(|roster| (roster.epoch, roster.members.len())).collect();
        self.live = dag.at(own.filter(|own| own + 1 >= frontier).unwrap_or(frontier));
        self.forks.update(self.live.epoch, dag.forkers().union(&dag.newcomers(self.live.round)));
        // A newcomer's signature on the epoch before it would spoil this relay's sum.
        let may_attest = |id, at: Height| {
            at.epoch > dag.roster().epoch
                || agreement.dag_of(at.epoch).is_some_and(|it| it.roster().get(id).is_some())
        };
        self.relays.iter_mut().for_each(|relay| relay.keep_attestations(may_attest));
        self.relay(now, timing, (crypto, dag), &mut news);
        let forgers = self.attestations.check(now, timing, agreement, &mut news.attestations);
        let Agreement { crypto, dag, .. } = agreement;
        forgers.iter().for_each(|forger| self.catch_forger(now, forger, true));

        self.slow_path.admit((crypto, dag), &mut self.rounds, &mut news);
        let epoch_end = Height { round: Round::MAX, ..self.live };
        let is_due = |(&height, inbox): (&Height, &Inbox)| {
            self.check_at(height, inbox, dag, (timing, is_eager)).is_some_and(|at| now >= at)
        };
        let due = self.rounds.range(..epoch_end).filter(|&round| is_due(round));
        let due: Vec<_> = due.map(|(&height, _)| height).collect();
        let last_due = due.last().copied();
        let (floor, mut culprits) = (dag.at(dag.floor()), Vec::new());
        for (&height, inbox) in self.rounds.range_mut(..epoch_end) {
            let is_spent =
                news.sums.iter().map(|sum| sum.parts.len()).sum::<usize>() > BODIES_PER_TICK_MAX;
            let may_be_parent = height >= floor && Some(height) <= last_due;
            if (may_be_parent || due.contains(&height))
                && inbox.unchecked_span().is_some()
                && !is_spent
            {
                let false_from = inbox.check(crypto, dag, &mut news);
                culprits.extend(false_from.into_iter().map(|source| (source, height)));
            }
            match height >= floor {
                true if height.round <= dag.frontier() => {
                    inbox.admit(height.round, dag, pool, &mut news);
                    // A line that is mostly liars could have framed it, so it is only avoided.
                    for peer in inbox.take_misdrafters().iter() {
                        self.feeds.shun(now, peer);
                        self.repair.suspect(now, peer);
                    }
                }
                true => {}
                false => inbox.forget_bodies(),
            }
        }
        for ((Source { peer, was_asked, .. }, was_own), height) in culprits {
            match was_asked {
                true => self.repair.answered_falsely(now, peer, height),
                false => self.catch_forger(now, peer, was_own),
            }
        }
        for height in &news.forked {
            self.forks.catch((now, timing), *height, self.rounds[height].signatures.forkers());
        }
        news.evidence = self.forks.check((now, timing), crypto, dag.roster());
        news
    }

    /// The sums that have been checked since the last call, round by round.
    pub fn take_unarchived(&mut self) -> Vec<Sum> {
        let new = self.rounds.values_mut().flat_map(|inbox| {
            let sums = inbox.signatures.sums();
            &sums[std::mem::replace(&mut inbox.archived, sums.len())..]
        });
        new.map(|sum| Sum::clone(sum)).collect()
    }

    /// Drops what no peer can still need. `oldest` is the first round that can be served.
    pub fn prune(&mut self, oldest: Height) {
        self.rounds.range_mut(..oldest).for_each(|(_, inbox)| inbox.terms = Vec::new());
        while self.rounds.len() > ROUNDS_KEPT
            && self.rounds.first_key_value().is_some_and(|(&height, _)| height < oldest)
        {
            self.rounds.pop_first();
        }
    }

    /// When to give up on those who are missing from a round that has its quorum.
    /// A bidder's body is one of a kind anyway, and its event is the last that should be late.
    pub fn grace_until(
        &self,
        round: Round,
        dag: &Dag<Payload>,
        (timing, is_bidding): (Timing, bool),
    ) -> Duration {
        let Some(inbox) = self.rounds.get(&dag.at(round)) else { return Duration::ZERO };
        let expected = dag.expected(round, self.me);
        let is_coming = inbox.tail.has_peaked() && !inbox.is_over(&expected) && !is_bidding;
        let silent_at = inbox.tail.ends_at(timing.grace(), timing).filter(|_| is_coming);
        // Signing on a torn round makes the next one rough, which takes longer than mending this.
        let missing = inbox.unreported(&expected).difference(dag.authors(round));
        let answered_at = self.repair.answered_at(dag.at(round));
        let give_up_at = inbox.tail.ends_at(timing.grace() + timing.answer(), timing);
        let mended_at =
            give_up_at.map(|at| answered_at.map_or(at, |answered_at| at.min(answered_at)));
        silent_at.max(mended_at.filter(|_| is_tear(&missing, dag))).unwrap_or_default()
    }

    /// Whether neighbours are still comparing forks, so that this node should not sign `round` yet.
    pub fn is_comparing(&self, now: Duration, round: Round) -> bool {
        round.checked_sub(1).is_some_and(|below| self.forks.is_comparing(now, below))
    }

    fn check_at(
        &self,
        height: Height,
        inbox: &Inbox,
        dag: &Dag<Payload>,
        (timing, is_eager): (Timing, bool),
    ) -> Option<Duration> {
        let (first_at, last_at) = inbox.unchecked_span()?;
        let overdue_at = first_at + timing.round_trip();
        // Answers come after the burst, and close together too.
        let answered_at = (last_at + timing.hold() / 2).min(first_at + timing.grace());
        if height < dag.at(dag.floor()) {
            // It can only show a fork, and more of its kind tend to follow.
            return Some(first_at + timing.answer() * 4);
        }
        if height < self.live {
            return Some(if inbox.has_unchecked_answer() { answered_at } else { overdue_at });
        }
        let is_decisive = is_eager && height.round == dag.frontier() && inbox.tail.has_peaked();
        if is_decisive || inbox.is_over(&dag.expected(height.round, self.me)) {
            return Some(Duration::ZERO);
        }
        // A check in the midst of a slow round would be made again, on the same bodies.
        let quiet_at =
            inbox.burst.ends_at(timing.quiet(), timing).filter(|_| inbox.burst.has_peaked());
        Some(quiet_at.map_or(overdue_at + timing.round_trip(), |at| at.max(answered_at)))
    }

    pub fn is_in_reach(&self, height: Height, dag: &Dag<Payload>) -> bool {
        let window = if self.is_behind { BEHIND_WINDOW_ROUNDS } else { WINDOW_ROUNDS };
        (dag.at(dag.floor())..dag.at(dag.frontier() + window)).contains(&height)
            || start_of_next_epoch(dag).contains(&height)
            || self
                .goal
                .is_some_and(|it| (it..Height { round: it.round + window, ..it }).contains(&height))
            || self.rounds.contains_key(&height)
    }

    /// A later roster would pass such a sum, which those who are still in its epoch must refuse.
    fn lists_a_stranger(&self, bundle: &Bundle) -> bool {
        let mut parts = bundle.sums.iter().flat_map(|sum| &sum.parts);
        let members = self.members_in.get(&bundle.height.epoch);
        members.is_some_and(|&members| parts.any(|(_, signers)| signers.span() > members))
    }

    fn catch_forger(&mut self, now: Duration, peer: MemberId, was_own: bool) {
        self.forgers.catch(now, peer, was_own);
        self.rounds.values_mut().for_each(|inbox| inbox.discard_relayed_by(peer));
    }

    /// Those that are to be no feed, and are asked only for what nobody else gives.
    pub fn unreliable(&self) -> MemberSet {
        self.shunned.union(&self.forgers.members())
    }

    /// This node's relays for the lines that `author` is in, with all their members.
    fn relays_for<'a>(
        &'a mut self,
        author: MemberId,
        grid: &'a Grid,
    ) -> impl Iterator<Item = (&'a mut Relay, &'a MemberSet)> {
        let lines = self.relays.iter_mut().zip(grid.lines_of(self.me).map(|it| grid.members(it)));
        lines.filter(move |(relay, line)| !relay.subscribers.is_empty() && line.contains(author))
    }
}

fn start_of_next_epoch(dag: &Dag<Payload>) -> Range<Height> {
    let first = Height { epoch: dag.roster().epoch + 1, round: 0 };
    first..Height { round: NEXT_EPOCH_ROUNDS, ..first }
}

/// In an idle fleet a few sign long before the rest, and a sum of those says nothing of who is missing.
fn is_report(sum: &Sum, line: &MemberSet, dag: &Dag<Payload>) -> bool {
    sum.signers().len() * 3 > line.overlap(dag.authors(dag.last_whole_round()))
}
