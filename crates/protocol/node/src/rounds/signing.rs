//! When this node signs an event. One that was sent and then forgotten in a crash could be signed
//! differently afterwards, so only its flush releases it, to our own view as much as to peers.

use std::time::Duration;

use tidewatch_fleet::{
    Aggregate, CheckedAggregate, Height, MemberId, MemberSet, Now, Purpose, Round, SecretKey,
    Timestamp, Weight, codec,
};
use tidewatch_ledger::Proposal;
use tidewatch_mesh::Mesh;
use tidewatch_order::{
    Checked, Clearance, Conduct, Due, Lane, List, PayloadBlock, Role, RoundBlock, View,
};

use super::gossip::DIRECT_MEMBERS_MAX;
use super::voter::{
    Audience, Held, Loading, Mark, Pace, has_room_for_a_proposal_block, is_headless,
    orders_what_expired_by,
};
use super::{Events, News, Rounds, Scene};
use crate::agreement::Agreement;
use crate::agreement::payload::FreshnessNonce;
use crate::neighbours::leads;
use crate::pool::Pool;
use crate::tuning::HEARTBEAT;
use crate::wire::Message;
use crate::{Payload, Ticket};

/// A payload block needs a list, and an epoch's first comes too late for any earlier round. But the
/// candidates of round 1 are the listers of round 0, so after a change of roster they stand on
/// their own.
const FIRST_IN_REACH: Round = 3;
/// A certificate normally comes within one.
const ATTEST_AGAIN_ROUNDS: Round = 2;
/// A member's own round block proves it current only if a list names it. An idle fleet has time to
/// name all.
const IDLE_LISTS_WAIT: Duration = Duration::from_secs(1);
/// How early a resting round's last nonces leave, as a share of the time that they take to be everywhere.
const LAST_CALL_MARGIN: f32 = 0.4;
/// A member on a lean link signs only if less than one part in so many of all weight is to spare.
const AMPLE_ONE_IN: Weight = 64;
/// That is judged by one round, and by one more for each so many voters.
const VOTERS_PER_SAMPLED_ROUND: usize = 512;
/// Or if no head has come in so many rounds.
const HEADLESS_ROUNDS: Round = 8;
/// It then goes on for this long, or all such members would stop as soon as they had ended the shortage.
const NEEDED_FOR: Duration = Duration::from_secs(30);
/// A light peer whose host is no further off than this, there and back, is in time with its round
/// blocks and proposal blocks.
const NEAR: Duration = Duration::from_millis(150);
/// An uplink that can't send each neighbour so much in a round is all but filled by signing.
const ROUND_BYTES_MIN: f32 = 600.0;
/// What a round's own bursts leave in a modem's two queues. The margins allow for that.
const OWN_QUEUES: Duration = Duration::from_millis(200);
/// A round with so many bodies is rough. A steady storm seldom has as many, and gains by proposal blocks.
const ROUGH_BODIES_MIN: usize = 16;
/// A larger fleet has more stragglers, and is allowed a body for each so many voters.
const VOTERS_PER_ROUGH_BODY: usize = 24;
/// A rough round holds back proposal blocks for this many rounds.
const ROUGH_ROUNDS: Round = 3;
/// In a large fleet's slower rounds, proposals wait for a candidate block. Each proposal block would
/// reach only some voters in time, which multiplies a round's bodies and makes elections close.
const PROPOSING_ROUND_MAX: Duration = Duration::from_millis(2200);
/// A disk that has stopped is not given more.
const UNFLUSHED_MAX: usize = 16;
/// A payload block with nothing in it, in its packet.
const BARE_PAYLOAD_BLOCK_BYTES: usize = 180;
const MENTION_BYTES: usize = 14;
/// Relays pass on no parcel that is much longer.
const WHOLE_BYTES_MAX: usize = 7 * 1024;

enum Event {
    PayloadBlock(PayloadBlock<Payload>),
    List(List<Payload>),
    RoundBlock(RoundBlock),
}

impl Rounds {
    /// The events that are due, each by itself. To be called on every tick: a node that may not sign
    /// gives no key.
    pub fn sign(
        &mut self,
        key: Option<&SecretKey>,
        clearance: &mut Clearance,
        scene: Scene,
    ) -> Vec<Events> {
        self.voter.follow(scene.now.uptime, scene.agreement, scene.pool, self.pace(&scene));
        self.gossip.is_contested = self.voter.quorums.is_contested();
        self.gossip.proposal_window_opens = self.voter.proposal_window.opens;
        self.send_own_nonce(&scene);
        self.is_resting = self.is_spared(&scene);
        let may_sign = self.voter.unflushed.len() < UNFLUSHED_MAX && !self.is_resting;
        let Some(key) = key.filter(|_| may_sign) else { return Vec::new() };

        // After a round with no head, readers get the time to ask twice.
        let margin = self.tuning.candidate_block_margin
            * if is_headless(&scene.agreement.order) { 2.0 } else { 1.0 };
        let stands_below = self.round_in_reach(&scene, margin, self.load_bytes(&scene));
        let stands_below = stands_below.max(self.voter.cadence.may_begin_below());
        let due = self.events_due(clearance, stands_below, &scene);
        self.voter.considered = self.voter.considered.max(scene.agreement.at(stands_below));
        if due.iter().any(|it| matches!(it, Event::RoundBlock(_))) {
            self.voter.breaks.note_round_block(scene.now.uptime);
        }
        due.into_iter()
            .filter_map(|event| self.seal(event, key, clearance, scene.agreement))
            .collect()
    }

    fn events_due(
        &mut self,
        clearance: &Clearance,
        stands_below: Round,
        scene: &Scene,
    ) -> Vec<Event> {
        let (Agreement { view, order, ledger, .. }, voter) = (&*scene.agreement, &self.voter);
        let (frontier, cited) = (view.frontier(), view.at(view.frontier().saturating_sub(1)));
        let loners = &self.gossip.loners().clone();
        let conduct = Conduct {
            me: self.me,
            now: scene.now,
            view,
            order,
            clearance,
            quorums: &voter.quorums,
            oldest_pending_rounds: voter.oldest_pending_rounds(),
            cites_proposal_blocks: voter.proposal_window.is_open(cited),
            is_payload_block_coming: self.gossip.is_payload_block_coming(cited.round, view),
            loners,
        };
        self.gossip.is_stuck = conduct.is_stuck();
        let break_ended_at = voter.breaks.ended_at(scene.now);
        let loading = Loading {
            me: self.me,
            now: scene.now.uptime,
            view,
            order,
            pool: scene.pool,
            voter,
            whole_bytes_max: self.whole_bytes_max(scene),
            is_stuck: conduct.is_stuck(),
            missed: break_ended_at.map(|it| (ledger.agreed_time(), it)),
        };
        let round_block = match conduct.next_round_block() {
            Due::Now(mut round_block)
                if round_block.height.round < frontier || voter.cadence.has_begun() =>
            {
                if let Some(time) = break_ended_at {
                    let below = round_block.height.round.saturating_sub(1);
                    let cited = round_block.payload_blocks.iter().filter(|&&(slot, hash)| {
                        view.payload_block(below, slot, hash).is_some_and(|it| {
                            !orders_what_expired_by(time, it, (view, order, ledger))
                        })
                    });
                    round_block.payload_blocks = cited.copied().collect();
                }
                Some(round_block)
            }
            _ => None,
        };

        // One that is late would be cited by some and not by others, and hold up the order.
        let is_in_time = |&round: &Round| {
            conduct.is_stuck()
                || round >= FIRST_IN_REACH && !self.has_begun(view.at(round), scene.agreement)
        };
        let early = voter.considered.max(view.at(frontier)).round..stands_below;
        let with_round_block =
            round_block.as_ref().map(|it| it.height.round).filter(|it| !early.contains(it));
        let stands = with_round_block
            .into_iter()
            .chain(early)
            .filter(is_in_time)
            .chain(Some(1).filter(|_| frontier == 1 && cited.epoch > 0))
            .filter(|&it| conduct.stands_in(it));
        let last_call = self.last_call(scene).filter(|&it| conduct.is_spare_candidate(it));
        let stands = last_call.into_iter().chain(stands);
        let candidate_blocks = stands.filter_map(|it| {
            conduct.payload_block(it, Role::CandidateBlock, loading.candidate_block(it))
        });

        let mut due = Vec::from_iter(round_block.map(Event::RoundBlock));
        due.extend(self.list_due(&conduct, &loading, scene).map(Event::List));
        due.extend(
            self.proposal_block_due(&conduct, &loading, scene)
                .into_iter()
                .chain(candidate_blocks)
                .map(Event::PayloadBlock),
        );
        due
    }

    /// The round whose payload blocks must leave about now, if a resting fleet's next round blocks
    /// are to cite it, and nonces wait. Those who are due stood long before, in case the fleet was
    /// woken. So a read would wait two rests for the next.
    fn last_call(&self, scene: &Scene) -> Option<Round> {
        let (view, cadence) = (&scene.agreement.view, &self.voter.cadence);
        let round = view.frontier().checked_sub(1).filter(|&it| it >= FIRST_IN_REACH)?;
        let is_in_reach = |margin| self.round_in_reach(scene, margin, 0) <= round;
        let is_called = view.roster().members.len() > DIRECT_MEMBERS_MAX
            && cadence.is_idle()
            && !cadence.has_begun()
            && self.voter.nonces.are_held();
        (is_called
            && is_in_reach(self.tuning.proposal_block_margin)
            && !is_in_reach(LAST_CALL_MARGIN))
        .then_some(round)
    }

    fn list_due(
        &self,
        conduct: &Conduct<Payload>,
        loading: &Loading,
        scene: &Scene,
    ) -> Option<List<Payload>> {
        let is_idle = !conduct.is_stuck() && !self.voter.cadence.has_begun();
        let uptime =
            scene.now.uptime.saturating_sub(if is_idle { IDLE_LISTS_WAIT } else { Duration::ZERO });
        match (Conduct { now: Now { uptime, ..scene.now }, ..*conduct }).next_list() {
            Due::Now(round) => conduct.list(round, loading.list(round)),
            _ => None,
        }
    }

    /// It leaves at once. A second proposal waits until the next round is the first in reach.
    fn proposal_block_due(
        &self,
        conduct: &Conduct<Payload>,
        loading: &Loading,
        scene: &Scene,
    ) -> Option<PayloadBlock<Payload>> {
        let round = self.round_in_reach(scene, self.tuning.proposal_block_margin, 0);
        let height = conduct.view.at(round);
        let may_propose_in = self.may_propose_in(scene.now, scene.agreement, scene.mesh)
            && self.voter.proposal_window.is_open(height)
            && conduct.clearance.may_sign(Lane::ProposalBlock, height);
        conduct.payload_block(
            round,
            Role::ProposalBlock,
            may_propose_in.then(|| loading.proposal_block(round))??,
        )
    }

    fn seal(
        &mut self,
        event: Event,
        key: &SecretKey,
        clearance: &mut Clearance,
        Agreement { crypto, .. }: &Agreement,
    ) -> Option<Events> {
        let (lane, height) = match &event {
            Event::PayloadBlock(payload_block) => {
                (Lane::of_payload_block(payload_block.slot.role), payload_block.height)
            }
            Event::List(list) => (Lane::of_list(list.height.round), list.height),
            Event::RoundBlock(round_block) => (Lane::RoundBlock, round_block.height),
        };
        let mut events = clearance.sign(lane, height).then(|| Events::at(height))?;
        match event {
            Event::PayloadBlock(payload_block) => {
                if lane == Lane::ProposalBlock {
                    self.voter.proposal_window.note_own(height, &payload_block.load);
                }
                events
                    .payload_blocks
                    .push(Checked::sign(payload_block, crypto, key).signed().clone());
            }
            Event::List(list) => {
                events.lists.push((Checked::sign(list, crypto, key).signed().clone(), None))
            }
            Event::RoundBlock(mut round_block) => {
                // Those who stayed up may have cited it long ago, and their clocks would meet its deadlines.
                let first = *self.voter.first_round_block.get_or_insert(height);
                if round_block.time >= Timestamp::UNKNOWN && !leads(height, first, 1) {
                    round_block.payload_blocks = [].into();
                }
                let aggregate =
                    crypto.sign_aggregate(key, self.me, Purpose::Event, height, round_block.hash());
                events.aggregates.push(aggregate.into_inner());
                events.round_blocks.push(round_block);
            }
        }
        Some(events)
    }

    /// Keeps events that have just been signed, until `ticket` is flushed.
    pub fn hold(&mut self, now: Now, events: Vec<Events>, ticket: Ticket) {
        self.voter.unflushed.extend(events.into_iter().map(|event| Held {
            ticket,
            at: now.uptime,
            event,
        }));
    }

    /// For when the clearance to sign them has proved void.
    pub fn drop_held(&mut self) {
        self.voter.unflushed.clear();
    }

    /// A log that is rewritten must have these too.
    pub(super) fn unflushed(&self) -> impl Iterator<Item = &Events> {
        self.voter.unflushed.iter().map(|held| &held.event)
    }

    /// Takes in the next event that was held, if this flush covers it. Gives when it was signed.
    pub fn flushed(
        &mut self,
        flushed: Ticket,
        agreement: &mut Agreement,
    ) -> Option<(Duration, Events, News)> {
        let Held { at, event, .. } =
            self.voter.unflushed.pop_front_if(|it| it.ticket <= flushed)?;
        self.voter.signed_at = at;
        // The epoch may have ended, or the floor risen, during the flush.
        let mut news = self.restore(event.clone(), agreement);
        // Others' events may have become fit since the last tick, and the log must have those too.
        news.records = self.gossip.records_of(&news.admitted, agreement);
        news.records.retain(|it| *it != event);
        Some((at, event, news))
    }

    /// Sends the event that [`Rounds::flushed`] took in. A node that may not attest gives no key.
    pub fn publish(&mut self, event: &Events, key: Option<&SecretKey>, scene: Scene) {
        let (now, view) = (scene.now.uptime, &scene.agreement.view);
        self.voter.flush_took = now.saturating_sub(self.voter.signed_at);
        if event.height < view.at(view.floor()) {
            return;
        }
        let around = self.standing(&scene).among(scene.mesh, scene.neighbours);
        self.gossip.publish(now, event, (scene.agreement, scene.pool), &around);
        if let Some(key) = key.filter(|_| !event.round_blocks.is_empty())
            && let Some(attestation) = self.attestation_due(key, event.height, scene.agreement)
        {
            self.gossip.attest(now, attestation, view, &around);
        }
    }

    /// It goes with this node's next round block, and again with later ones until there is a
    /// certificate.
    fn attestation_due(
        &mut self,
        key: &SecretKey,
        signed: Height,
        Agreement { checkpoints, crypto, .. }: &Agreement,
    ) -> Option<Aggregate> {
        let (awaited, (attested, with)) = (checkpoints.to_attest()?, self.voter.attested);
        if attested == awaited && !leads(signed, with, ATTEST_AGAIN_ROUNDS) {
            return None;
        }
        self.voter.attested = (awaited, signed);
        checkpoints.attestation(crypto, (self.me, key)).map(CheckedAggregate::into_inner)
    }

    /// In a busy fleet, the round blocks of a lean member would come too late for any list, and
    /// cost every node a second aggregate. So it follows the rounds without signing, as does one
    /// whose events would leave its uplink no room to hand over its backlog. Each signs as soon as
    /// the fleet is short of votes, so this can slow a quorum and never withhold one.
    fn is_spared(&mut self, scene: &Scene) -> bool {
        let view = &scene.agreement.view;
        let round_bytes = link_bytes_s(scene) * self.voter.cadence.round_time().as_secs_f32();
        let has_backlog = || scene.pool.backlog().iter().any(|it| it.author == self.me);
        let is_late = self.is_remote_light_peer(scene.mesh)
            && self.period(scene.agreement, scene.pool) < HEARTBEAT;
        if !(is_late || round_bytes < ROUND_BYTES_MIN && has_backlog()) {
            return false;
        }
        // If a quorum seems to have signed already, it is this node that is slow and not the fleet.
        let is_signed = view.is_quorum(&self.gossip.claimed(scene.agreement.frontier()));
        let due_in = self.timing(scene).answer() * if is_signed { 8 } else { 3 };
        // A host sends little more than each round's first quorum, but that differs from round to round.
        let rounds = (0..=view.voters().span() / VOTERS_PER_SAMPLED_ROUND)
            .map(|back| view.frontier().saturating_sub(2 + back as Round));
        let others = rounds.fold(MemberSet::new(), |all, round| all.union(view.authors(round)));
        let mut others = others.difference(view.forkers());
        others.remove(self.me);
        let spare = view.weight_of(&others).saturating_sub(view.quorum());
        let is_ample = spare * AMPLE_ONE_IN >= view.weight_of(view.voters())
            && self
                .progress
                .has_moved_within(scene.now, due_in + self.period(scene.agreement, scene.pool))
            && !leads(scene.agreement.frontier(), scene.agreement.head(), HEADLESS_ROUNDS);
        if !is_ample {
            // Each has a term of its own, so that they stop one at a time.
            let term = NEEDED_FOR + NEEDED_FOR * u32::from(self.me.0 % 64) / 32;
            self.voter.needed_until =
                scene.now.uptime + if is_late && !scene.is_behind { term } else { Duration::ZERO };
        }
        scene.now.uptime > self.voter.needed_until
    }

    fn is_remote_light_peer(&self, mesh: &Mesh) -> bool {
        mesh.is_lean() && self.detour(mesh).is_none_or(|it| it > NEAR)
    }

    fn detour(&self, mesh: &Mesh) -> Option<Duration> {
        mesh.round_trip(self.gossip.host()?)
    }
}

/// The pace, and what can keep up with it.
impl Rounds {
    /// The least time that a round is taking.
    pub fn period(&self, agreement: &Agreement, pool: &Pool) -> Duration {
        // Rounds go on until the last entry is certified, so that its proof is soon to be had.
        let certified = agreement.certified().map_or(0, |it| it.ledger.position());
        // The fleet rests on until it hears of a proposal, and the proposal block for it must allow
        // for that.
        let is_sent = |(it, _): (&std::sync::Arc<Proposal>, _)| {
            !pool.is_surplus(it.origin())
                || self.voter.proposal_window.has_proposed_for(it.origin())
        };
        let is_busy = agreement.ledger.position() > certified
            || agreement.order.is_closed()
            || agreement.order.last_head() == 0
            || self.voter.nonces.are_waiting()
            || pool.proposals().any(is_sent);
        self.tuning.period(is_busy, agreement.roster().members.len())
    }

    fn pace(&self, Scene { agreement, pool, neighbours, mesh, .. }: &Scene) -> Pace {
        Pace {
            period: self.period(agreement, pool),
            busy_period: self.tuning.period(true, agreement.roster().members.len()),
            round_trip: neighbours.typical().round_trip,
            hops: if agreement.roster().members.len() <= DIRECT_MEMBERS_MAX { 1 } else { 2 },
            detour: self.detour(mesh).unwrap_or_default().min(HEARTBEAT / 2),
            has_begun: self.has_begun(agreement.frontier(), agreement),
        }
    }

    fn has_begun(&self, height: Height, agreement: &Agreement) -> bool {
        let view = &agreement.view;
        view.weight_of(&self.gossip.claimed(height)) * 3 > view.weight_of(view.voters())
    }

    /// The first round that a payload block would reach, with a `margin` in crossings, if it were
    /// signed now.
    fn round_in_reach(&self, scene: &Scene, margin: f32, load_bytes: usize) -> Round {
        let sending = (BARE_PAYLOAD_BLOCK_BYTES + load_bytes) as f32 / link_bytes_s(scene);
        let cadence = &self.voter.cadence;
        // Behind a full modem it also hears late of each round, so the fleet is further on than it seems.
        let link = scene.budget.reading();
        let queues = (link.up.queue + link.down.queue).saturating_sub(OWN_QUEUES);
        let leaves_at =
            scene.now.uptime + self.voter.flush_took + Duration::from_secs_f32(sending) + queues;
        cadence.round_in_reach(leaves_at + cadence.crossing(margin))
    }

    /// About how long a candidate block's load would be, as it travels.
    fn load_bytes(&self, scene: &Scene) -> usize {
        let last_round = scene.now.uptime.saturating_sub(self.voter.cadence.round_time());
        let backlog = scene.pool.backlog().first().and_then(|&it| scene.pool.proposal(it));
        let bytes = backlog.map_or(0, codec::encoded_len) * scene.pool.backlog().len();
        bytes.min(self.whole_bytes_max(scene)) + MENTION_BYTES * scene.pool.fresh_since(last_round)
    }

    fn whole_bytes_max(&self, scene: &Scene) -> usize {
        let time = self.voter.cadence.time_to_send_whole();
        if scene.budget.is_congested() {
            0
        } else {
            WHOLE_BYTES_MAX.min((link_bytes_s(scene) * time.as_secs_f32()) as usize)
        }
    }

    /// Whether a proposal block is the quickest way for a proposal of a voter's own, and the only
    /// one needed.
    pub fn will_propose_for(
        &self,
        now: Now,
        proposal: &Proposal,
        agreement: &Agreement,
        mesh: &Mesh,
    ) -> bool {
        let may_win =
            self.voter.proposal_window.may_win((self.me, proposal.origin()), &agreement.view);
        let is_fit = || proposal.decision().is_crew_work() && !proposal.is_outsize();
        !self.progress.is_stalled(now)
            && may_win.unwrap_or_else(|| is_fit() && self.may_propose_in(now, agreement, mesh))
    }

    /// Whether a large fleet has just stalled, or its members have lately signed many different bodies.
    ///
    /// Proposers then can't see each other's proposal blocks in time, and make a crowd. Each block
    /// that only some members hold adds bodies, which slow the next round, which gathers a larger crowd.
    fn are_rounds_rough(&self, view: &View<Payload>) -> bool {
        let bodies_min = ROUGH_BODIES_MIN.max(view.voters().span() / VOTERS_PER_ROUGH_BODY);
        let mut recent = view.frontier().saturating_sub(ROUGH_ROUNDS)..view.frontier();
        view.roster().members.len() > DIRECT_MEMBERS_MAX
            && (self.progress.has_just_stalled()
                || recent.any(|round| view.round_blocks(round).count() >= bodies_min))
    }

    fn may_propose_in(&self, now: Now, agreement: &Agreement, mesh: &Mesh) -> bool {
        let cadence = &self.voter.cadence;
        let round = || {
            cadence.round_in_reach(now.uptime + cadence.crossing(self.tuning.proposal_block_margin))
        };
        self.tuning.proposal_blocks
            && !(agreement.view.is_large() && cadence.round_time() > PROPOSING_ROUND_MAX)
            && !self.gossip.is_loner()
            && self.voter.proposal_window.is_open(agreement.frontier())
            && agreement.order.last_head() > 0
            && !agreement.order.is_closed()
            && !self.progress.is_stalled(now)
            && !self.are_rounds_rough(&agreement.view)
            && !self.is_remote_light_peer(mesh)
            && has_room_for_a_proposal_block(&agreement.view, round())
    }
}

/// Nonces.
impl Rounds {
    /// The newest that this node wants carried. It is sent, and sent again until a quorum has cited it.
    pub fn await_nonce(&mut self, nonce: Option<FreshnessNonce>, is_routine: bool) {
        self.voter.nonces.is_own_routine = is_routine;
        self.voter.nonces.set_own(nonce);
    }

    /// Sends its nonce by the slow path too, if the grid is failing it. A node with no vote may.
    pub fn plead(&mut self, key: &SecretKey, scene: Scene) {
        let is_away = self.gossip.is_far_behind() || scene.is_jumping;
        if let Some(nonce) = self.voter.nonces.overdue(is_away, self.gossip.is_unfed()) {
            let is_routine = self.voter.nonces.is_own_routine;
            let mark = Mark { author: self.me, is_remote: true, is_routine, nonce };
            self.slow_path.flooded_nonces.plead(scene.now.uptime, mark, key, scene.agreement);
        }
    }

    fn send_own_nonce(&mut self, Scene { now, mesh, .. }: &Scene) {
        if let Some(nonce) = self.voter.nonces.due(now.uptime, !mesh.responsive().is_empty()) {
            let mark = Mark {
                author: self.me,
                is_remote: self.gossip.is_remote(mesh),
                is_routine: self.voter.nonces.is_own_routine,
                nonce,
            };
            self.pass_on(self.me, mark, mesh);
        }
    }

    pub(super) fn receive_nonce(
        &mut self,
        from: MemberId,
        mark: Mark,
        view: &View<Payload>,
        mesh: &Mesh,
    ) {
        if mark.author == self.me {
            return;
        }
        match self.voter.nonces.take(from, mark) {
            Audience::Nobody => {}
            // A remote member's has yet to reach the relays.
            Audience::Carriers
                if view.roster().members.len() > DIRECT_MEMBERS_MAX
                    && !(mark.is_remote && self.gossip.is_first_hop(mark.author, from)) =>
            {
                self.pass_on(from, mark, mesh);
                self.gossip.narrow_last_push(|| self.voter.nonces.carriers(view).clone());
            }
            _ => self.pass_on(from, mark, mesh),
        }
    }

    fn pass_on(&mut self, from: MemberId, mark: Mark, mesh: &Mesh) {
        self.gossip.spread_far(
            (mark.author, from),
            mark.is_remote,
            Message::FreshnessNonce(mark),
            mesh,
        );
    }
}

/// What the uplink can send to every neighbour at once.
pub(super) fn link_bytes_s(Scene { budget, neighbours, .. }: &Scene) -> f32 {
    (budget.capacity().up_bits_s / 8 / neighbours.members().len().max(1) as u64).max(1) as f32
}
