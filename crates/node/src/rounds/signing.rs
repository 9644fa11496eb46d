//! When this node signs an event. One that was sent and then forgotten in a crash could be signed
//! differently afterwards, so only its flush releases it, to our own DAG as much as to peers.

use std::time::Duration;

use tidewatch_fleet::{CheckedSum, Hash, Height, Now, Purpose, Round, SecretKey, Sum, Timestamp};
use tidewatch_ledger::Proposal;
use tidewatch_mesh::Mesh;
use tidewatch_order::{Dag, Pace, likely_heads};

use super::message::{Bundle, Draft};
use super::resting::Weather;
use super::voter::{Roles, Signed};
use super::{Events, News, Rounds, Scene, is_brisk};
use crate::agreement::{Agreement, payload};
use crate::neighbours::leads;
use crate::pool::Pool;
use crate::{Payload, Ticket};

/// A head normally comes three rounds under the frontier, and a close election takes five.
const ELECTION_ROUNDS_MAX: Round = 6;
/// The longest that it may take to send an event's fresh proposals whole to every neighbour.
const WHOLE_TIME: Duration = Duration::from_millis(500);
/// A certificate normally comes within one.
const ATTEST_AGAIN_ROUNDS: Round = 2;
/// Clocks are rounded up to this, so that members who sign at about one time sign one body.
const CLOCK_GRAIN_MS: u64 = 1000;

impl Rounds {
    /// The next event, if it is due. It is not below `fence`. A node that may not sign gives no key.
    pub fn sign(
        &mut self,
        key: Option<&SecretKey>,
        fence: Height,
        mut scene: Scene,
    ) -> Option<Events> {
        self.notice_absence(fence, &mut scene);
        let key = key.filter(|_| self.voter.unflushed.is_none())?;
        let round = Self::round_to_sign(fence, scene.agreement)?;
        (!self.stays_out(round, &mut scene) && self.is_time_to_sign(round, &scene))
            .then(|| self.make_event(key, round, &scene))
    }

    fn notice_absence(
        &mut self,
        fence: Height,
        Scene { now, agreement, mesh, rng, .. }: &mut Scene,
    ) {
        let frontier = agreement.frontier();
        if frontier.round > ELECTION_ROUNDS_MAX && leads(frontier, fence, ELECTION_ROUNDS_MAX) {
            if !self.returning.is_on_probation(now.uptime) && !mesh.is_lean() {
                self.resting.come_back(now.uptime, agreement.roster().members.len(), rng);
            }
            self.returning.left_out(now.uptime);
        }
        if mesh.is_faded() {
            self.returning.left_out(now.uptime);
        }
    }

    fn stays_out(&mut self, round: Round, scene: &mut Scene) -> bool {
        let (now, dag, mesh) = (scene.now, &scene.agreement.dag, scene.mesh);
        if self.returning.sits_out((now.uptime, self.progress.since), self.me, dag, round)
            || self.gossip.is_comparing(now.uptime, round)
        {
            return true;
        }
        // If a quorum seems to have signed already, it is this node that is slow and not the fleet.
        let is_signed = dag.is_quorum(&self.gossip.claimed(dag.at(round)));
        let due_in = self.timing(scene).answer() * if is_signed { 8 } else { 3 };
        let is_overdue = !self.progress.has_moved_within(now, due_in);
        let link = match (mesh.is_lean(), mesh.is_faded()) {
            (true, _) => Weather::Lean,
            (_, true) => Weather::Faded { is_among_slowest: mesh.is_among_slowest() },
            _ => Weather::Clear,
        };
        let time = (now.uptime, is_overdue, self.progress.is_slow(now));
        self.resting.skips(time, (self.me, round), dag, link, scene.rng)
    }

    fn is_time_to_sign(&mut self, round: Round, scene: &Scene) -> bool {
        let dag = &scene.agreement.dag;
        let is_bidding = scene.pool.proposals().any(|(proposal, since)| {
            Some(since) >= self.voter.pacer.signed_at() && proposal.author() == self.me
        });
        let grace = |below| self.gossip.grace_until(below, dag, (self.timing(scene), is_bidding));
        let pace = Pace {
            period: self.period(scene.agreement, scene.pool),
            grace_until: round.checked_sub(1).map(grace).unwrap_or_default(),
        };
        self.voter.pacer.is_time_to_sign(
            scene.now.uptime,
            dag,
            (self.me, round),
            pace,
            payload::is_bid,
        )
    }

    fn make_event(&mut self, key: &SecretKey, round: Round, scene: &Scene) -> Events {
        let (now, Agreement { dag, crypto, .. }) = (scene.now, &*scene.agreement);
        let link_bytes_s =
            scene.budget.capacity().up_bits_s / 8 / scene.neighbours.members().len().max(1) as u64;
        self.voter.whole_bytes_max = (link_bytes_s as f32 * WHOLE_TIME.as_secs_f32()) as usize;
        self.voter.is_congested = scene.budget.is_congested();
        self.voter.is_slow = self.progress.is_slow(now);
        let (roles, rounds) = (self.roles(round, scene), (scene.agreement.head().round, round));
        let payload = self.voter.load(now, self.me, dag, rounds, scene.pool, roles);
        let time =
            Timestamp(now.wall.0.checked_next_multiple_of(CLOCK_GRAIN_MS).unwrap_or(u64::MAX));
        let body = dag.compose(round, time, payload);
        let sum = crypto.sign_sum(key, self.me, Purpose::Event, body.height, body.hash());
        Events(Bundle::single(
            sum.into_inner(),
            Draft::whole(&body, dag.hint(&body, dag.forkers())),
        ))
    }

    /// Keeps an event that has just been signed, until `ticket` is flushed.
    pub fn hold(&mut self, now: Now, event: Events, ticket: Ticket) {
        self.voter.unflushed = Some(Signed { ticket, at: now.uptime, event });
    }

    /// For when the clearance to sign it has proved void.
    pub fn drop_held(&mut self) {
        self.voter.unflushed = None;
    }

    /// Takes in the event that was held, if this flush covers it. Gives when it was signed.
    pub fn flushed(
        &mut self,
        flushed: Ticket,
        agreement: &mut Agreement,
        pool: &Pool,
    ) -> Option<(Duration, News)> {
        let Signed { at, event, .. } = self.voter.unflushed.take_if(|it| it.ticket <= flushed)?;
        // The epoch may have ended, or the floor risen, during the flush.
        let admitted = self.gossip.restore(event.0, &mut agreement.dag, pool);
        let own = admitted.events.iter().find(|it| it.author == self.me).map(|it| it.hash());
        // Others' bodies of the round may have become readable since the last tick.
        let others = admitted.bodies.iter().filter(|it| Some(it.hash()) != own);
        let records = Events::of(&agreement.dag, [], others);
        Some((at, self.report(admitted, records, agreement)))
    }

    /// Sends the event that [`Rounds::flushed`] took in, and gives its hash. A node that may not
    /// attest gives no key.
    pub fn publish(&mut self, news: &News, key: Option<&SecretKey>, scene: Scene) -> Option<Hash> {
        let event = news.admitted.events.iter().find(|event| event.author == self.me)?;
        let own = (Sum::clone(news.admitted.sums.first()?), &**event);
        let (now, dag) = (scene.now.uptime, &scene.agreement.dag);
        let around = self.standing(&scene).among(scene.mesh, scene.neighbours);
        self.gossip.publish(now, own, (dag, scene.pool), &around);
        if let Some(key) = key
            && let Some(attestation) = self.attestation_due(key, event.height, scene.agreement)
        {
            self.gossip.attest(now, attestation, dag, &around);
        }
        Some(event.hash())
    }

    /// It goes with this node's next event, and again with later ones until there is a certificate.
    fn attestation_due(
        &mut self,
        key: &SecretKey,
        signed: Height,
        Agreement { checkpoints, crypto, .. }: &Agreement,
    ) -> Option<Sum> {
        let (awaited, (attested, with)) = (checkpoints.awaited()?, self.voter.attested);
        if attested == awaited && !leads(signed, with, ATTEST_AGAIN_ROUNDS) {
            return None;
        }
        self.voter.attested = (awaited, signed);
        checkpoints.attestation(crypto, (self.me, key)).map(CheckedSum::into_inner)
    }

    /// Whether a voter's next event is the quickest way for a proposal of its own, and the only one needed.
    pub fn will_bid_for(
        &self,
        now: Now,
        proposal: &Proposal,
        agreement: &Agreement,
        mesh: &Mesh,
    ) -> bool {
        proposal.decision().is_crew_work()
            && is_brisk(agreement)
            && !self.progress.is_stalled(now)
            && self.is_well_heard(now, agreement.dag.frontier(), &agreement.dag, mesh)
    }

    /// Whether it is letting the present round go by, so that its own events prove nothing.
    pub fn is_skipping(&self) -> bool {
        self.resting.is_skipping()
    }

    /// Whether its link can't keep up with its own events, let alone with others'.
    pub fn is_strained(&self, now: Now, mesh: &Mesh) -> bool {
        self.resting.is_on(now.uptime) && mesh.is_faded()
    }

    /// A late bid would be cited by some and not by others, and hold up everyone's proposals.
    fn roles(&self, round: Round, scene: &Scene) -> Roles {
        let dag = &scene.agreement.dag;
        let early = dag.roster().weight_of(&self.gossip.claimed(dag.at(round)));
        let lateness = early as f32 / dag.roster().total_weight() as f32;
        let carriers = likely_heads(dag, round, dag.citable(round), self.tuning.carriers);
        Roles {
            is_carrier: carriers.contains(self.me),
            may_bid: self.is_well_heard(scene.now, round, dag, scene.mesh)
                && lateness < self.tuning.bid_lateness,
        }
    }

    /// Whether this node's last event was cited by nearly all: those who missed it weigh under a
    /// third of what the fleet has beyond a quorum.
    /// Nothing foretells better how a bid will fare, whatever it is that makes its events late.
    fn is_well_heard(&self, now: Now, round: Round, dag: &Dag<Payload>, mesh: &Mesh) -> bool {
        let roster = dag.roster();
        let Some(last) = round.checked_sub(2) else { return false };
        let heard = dag.weight(last + 1);
        let missed_by = heard - roster.weight_of(&dag.citing(last, self.me));
        missed_by * 3 <= heard.saturating_sub(roster.quorum())
            && !self.returning.is_on_probation(now.uptime)
            && !mesh.is_faded()
    }

    /// A member that is late skips to the frontier, since a late event is a burden on everyone.
    /// But liars could keep enough members skipping to starve every election, so while one drags
    /// on, a member signs each round that it still needs.
    fn round_to_sign(fence: Height, agreement: &Agreement) -> Option<Round> {
        let (head, frontier) = (agreement.head(), agreement.frontier());
        let drags_on = frontier.round > head.round + ELECTION_ROUNDS_MAX;
        let needed = match drags_on {
            true => Height { round: head.round + 2, ..head },
            // Others are waiting for a quorum in that round that has no forkers in it.
            false if agreement.dag.awaits_sound_quorum() => {
                Height { round: frontier.round - 1, ..frontier }
            }
            false => frontier,
        };
        let next = fence.max(needed);
        // Just after a jump, the frontier is the floor, and there is nothing below it to cite.
        let has_parents = next.round == 0 || next.round > agreement.dag.floor();
        (next <= frontier && has_parents).then_some(next.round)
    }
}
