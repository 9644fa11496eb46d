//! Making this node's events. One that was sent and then forgotten in a crash could be signed
//! differently afterwards, so only its flush releases it, to our own DAG as much as to peers.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{CheckedSum, Height, Now, Purpose, Round, Sum, Timestamp};
use tidewatch_ledger::Proposal;
use tidewatch_order::{Pace, likely_heads};

use super::Node;
use crate::agreement::{Agreement, payload};
use crate::gossip::neighbours::leads;
use crate::pool::Verified;
use crate::voting::resting::Weather;
use crate::voting::voter::{Roles, Signed};
use crate::wire::{Bundle, Draft};
use crate::{Effect, Record, Ticket};

/// Longer than an idle round. Without a new round for this long, the fleet is stalled.
pub(super) const STALL: Duration = Duration::from_secs(4);
/// Slow rounds take attestations along by themselves, and words would only make them slower.
const LONG_STALL: Duration = Duration::from_secs(15);
/// A head normally comes three rounds under the frontier, and a close election takes five.
const ELECTION_ROUNDS_MAX: Round = 6;
/// The longest that it may take to send an event's fresh proposals whole to every neighbour.
const WHOLE_TIME: Duration = Duration::from_millis(500);
/// A certificate normally comes within one.
const ATTEST_AGAIN_ROUNDS: Round = 2;
/// Clocks are rounded up to this, so that members who sign at about one time sign one body.
const CLOCK_GRAIN_MS: u64 = 1000;

impl Node {
    pub(super) fn is_voting(&self) -> bool {
        self.clearance.is_cleared() && self.has_vote()
    }

    fn has_vote(&self) -> bool {
        let me = self.agreement.roster().get(self.me);
        self.log.failure.is_none()
            && self.has_rules()
            && !self.following.is_on()
            && me.is_some_and(|me| me.weight > 0 && me.key == self.key.public())
    }

    pub(super) fn period(&self) -> Duration {
        let is_busy = self.is_brisk() || self.voter.is_busy(self.agreement.head(), &self.pool);
        self.tuning.period(is_busy, self.agreement.roster().members.len())
    }

    /// Rounds go on until the last entry is certified, so that its proof is soon to be had.
    fn is_brisk(&self) -> bool {
        let certified = self.agreement.certified().map(|certified| certified.ledger.position());
        self.agreement.ledger.position() > certified.unwrap_or(0)
    }

    pub(super) fn sign(&mut self, now: Now, out: &mut Vec<Effect>) {
        let (frontier, fence) = (self.agreement.frontier(), self.clearance.fence().height);
        if frontier.round > ELECTION_ROUNDS_MAX && leads(frontier, fence, ELECTION_ROUNDS_MAX) {
            if !self.returning.is_on_probation(now.uptime) && !self.mesh.is_lean() {
                let members = self.agreement.roster().members.len();
                self.resting.come_back(now.uptime, members, &mut self.rng);
            }
            self.returning.left_out(now.uptime);
        }
        if self.mesh.is_faded() {
            self.returning.left_out(now.uptime);
        }
        if !self.is_voting() || self.voter.unflushed.is_some() || self.is_in_the_past(now) {
            return;
        }
        let (dag, crypto) = (&self.agreement.dag, &self.agreement.crypto);
        let Some(round) = self.round_to_sign() else { return };
        if self.returning.sits_out((now.uptime, self.progress.since), self.me, dag, round) {
            return;
        }
        if self.gossip.is_comparing(now.uptime, round) {
            return;
        }
        // If a quorum seems to have signed already, it is this node that is slow and not the fleet.
        let is_signed = dag.is_quorum(&self.gossip.claimed(dag.at(round)));
        let due_in = self.urgency().0.answer() * if is_signed { 8 } else { 3 };
        let is_overdue = !self.progress.has_moved_within(now, due_in);
        let link = match (self.mesh.is_lean(), self.mesh.is_faded()) {
            (true, _) => Weather::Lean,
            (_, true) => Weather::Faded { is_among_slowest: self.mesh.is_among_slowest() },
            _ => Weather::Clear,
        };
        let time = (now.uptime, is_overdue, self.progress.is_slow(now));
        if self.resting.skips(time, (self.me, round), dag, link, &mut self.rng) {
            return;
        }
        let is_bidding = self.pool.proposals().any(|(proposal, since)| {
            Some(since) >= self.voter.pacer.signed_at() && proposal.author() == self.me
        });
        let grace = |below| self.gossip.grace_until(below, dag, (self.urgency().0, is_bidding));
        let below = round.checked_sub(1);
        let pace =
            Pace { period: self.period(), grace_until: below.map(grace).unwrap_or_default() };
        if !self.voter.pacer.is_time_to_sign(
            now.uptime,
            dag,
            (self.me, round),
            pace,
            payload::is_bid,
        ) {
            return;
        }
        let link_bytes_s =
            self.budget.capacity().up_bits_s / 8 / self.neighbours.members().len().max(1) as u64;
        self.voter.whole_bytes_max = (link_bytes_s as f32 * WHOLE_TIME.as_secs_f32()) as usize;
        self.voter.is_congested = self.budget.is_congested();
        self.voter.is_slow = self.progress.is_slow(now);
        let roles = self.roles(now, round);
        let rounds = (self.agreement.head().round, round);
        let pending = (&self.pool, &self.agreement.ledger);
        let payload = self.voter.load(now, self.me, dag, rounds, pending, roles);
        let time =
            Timestamp(now.wall.0.checked_next_multiple_of(CLOCK_GRAIN_MS).unwrap_or(u64::MAX));
        let body = dag.compose(round, time, payload);
        let sum = crypto.sign_sum(&self.key, self.me, Purpose::Event, body.height, body.hash());
        let event =
            Bundle::single(sum.into_inner(), Draft::whole(&body, dag.hint(&body, dag.forkers())));
        self.clearance.signed(body.height);
        self.log.append(&Record::Events(event.clone()), out);
        self.voter.unflushed = Some(Signed { ticket: self.log.flush(out), at: now.uptime, event });
    }

    /// Whether its next event is the quickest way for a proposal of its own, and the only one needed.
    pub(super) fn will_bid_for(&self, now: Now, proposal: &Proposal) -> bool {
        let dag = &self.agreement.dag;
        proposal.decision().is_crew_work()
            && self.is_voting()
            && self.is_brisk()
            && self.progress.has_moved_within(now, STALL)
            && self.is_well_heard(now, dag.frontier())
    }

    /// A late bid would be cited by some and not by others, and hold up everyone's proposals.
    fn roles(&self, now: Now, round: Round) -> Roles {
        let dag = &self.agreement.dag;
        let early = dag.roster().weight_of(&self.gossip.claimed(dag.at(round)));
        let lateness = early as f32 / dag.roster().total_weight() as f32;
        let carriers = likely_heads(dag, round, dag.citable(round), self.tuning.carriers);
        Roles {
            is_carrier: carriers.contains(self.me),
            may_bid: self.is_well_heard(now, round) && lateness < self.tuning.bid_lateness,
        }
    }

    /// Whether this node's last event was cited by nearly all: those who missed it weigh under a
    /// third of what the fleet has beyond a quorum.
    /// Nothing foretells better how a bid will fare, whatever it is that makes its events late.
    fn is_well_heard(&self, now: Now, round: Round) -> bool {
        let (dag, roster) = (&self.agreement.dag, self.agreement.roster());
        let Some(last) = round.checked_sub(2) else { return false };
        let heard = dag.weight(last + 1);
        let missed_by = heard - roster.weight_of(&dag.citing(last, self.me));
        missed_by * 3 <= heard.saturating_sub(roster.quorum())
            && !self.returning.is_on_probation(now.uptime)
            && !self.mesh.is_faded()
    }

    /// A member that is late skips to the frontier, since a late event is a burden on everyone.
    /// But liars could keep enough members skipping to starve every election, so while one drags
    /// on, a member signs each round that it still needs.
    fn round_to_sign(&self) -> Option<Round> {
        let (head, frontier) = (self.agreement.head(), self.agreement.frontier());
        let drags_on = frontier.round > head.round + ELECTION_ROUNDS_MAX;
        let needed = match drags_on {
            true => Height { round: head.round + 2, ..head },
            // Others are waiting for a quorum in that round that has no forkers in it.
            false if self.agreement.dag.awaits_sound_quorum() => {
                Height { round: frontier.round - 1, ..frontier }
            }
            false => frontier,
        };
        let next = self.clearance.fence().height.max(needed);
        // Just after a jump, the frontier is the floor, and there is nothing below it to cite.
        let has_parents = next.round == 0 || next.round > self.agreement.dag.floor();
        (next <= frontier && has_parents).then_some(next.round)
    }

    pub(super) fn release_event(&mut self, now: Now, flushed: Ticket, out: &mut Vec<Effect>) {
        let Some(Signed { at, event, .. }) =
            self.voter.unflushed.take_if(|signed| signed.ticket <= flushed)
        else {
            return;
        };
        // The epoch may have ended, or the floor risen, during the flush.
        let news = self.gossip.restore(event, &mut self.agreement.dag, &self.pool);
        self.take_news(now, &news);
        let own = news.events.iter().find(|event| event.author == self.me);
        // Others' bodies of the round may have become readable since the last tick.
        let others = news.bodies.iter().filter(|it| Some(it.hash()) != own.map(|own| own.hash()));
        for record in Record::events(&self.agreement.dag, [], others) {
            self.log.append(&record, out);
        }
        if let Some((event, sum)) = own.zip(news.sums.first()) {
            self.freshness.signed(at, event.hash());
            let around = self.standing().among(&self.mesh, &self.neighbours);
            let held = (&self.agreement.dag, &self.pool);
            self.gossip.publish(now.uptime, (Sum::clone(sum), event), held, &around);
            if let Some(attestation) = self.attestation_due(event.height) {
                let around = self.standing().among(&self.mesh, &self.neighbours);
                self.gossip.attest(now.uptime, attestation, &self.agreement.dag, &around);
            }
        }
    }

    /// It goes with this node's next event, and again with later ones until there is a certificate.
    fn attestation_due(&mut self, signed: Height) -> Option<Sum> {
        let awaited = self.agreement.checkpoints.awaited().filter(|_| self.may_attest())?;
        let (attested, with) = self.voter.attested;
        if attested == awaited && !leads(signed, with, ATTEST_AGAIN_ROUNDS) {
            return None;
        }
        self.voter.attested = (awaited, signed);
        let Agreement { checkpoints, crypto, .. } = &self.agreement;
        checkpoints.attestation(crypto, (self.me, &self.key)).map(CheckedSum::into_inner)
    }

    /// Once the end of an epoch is certified, nobody signs in it again. So those who attest to it
    /// must be able to get there from their disks alone, or a power cut would strand the fleet.
    fn may_attest(&self) -> bool {
        self.log.has_entered(self.agreement.roster().epoch)
    }

    pub(super) fn call_roll(&mut self, now: Now, out: &mut Vec<Effect>) {
        if !self.has_vote() || self.clearance.fence().suspect {
            return;
        }
        let from = self.clearance.fence().height.max(self.agreement.head());
        if self.clearance.may_call_roll()
            && self.agreement.roster().epoch >= self.sync.trust.roster().epoch
            && self.roll_call.allows(now.uptime, self.agreement.roster(), from)
        {
            self.clearance.clear(from);
            self.save_fence(out);
        }
        // Neighbours that are all level with a node that has seen no head are not making rounds.
        let level = self
            .neighbours
            .responsive(&self.mesh)
            .all(|(_, summary)| summary.frontier == self.progress.frontier);
        let stalled = !self.progress.has_moved_within(now, STALL)
            || (level && self.agreement.head() == Height::default());
        // A member that is alone still hears its own attestation, which may be all that is needed.
        let awaits_succession = self.agreement.checkpoints.awaits_succession();
        if stalled && (awaits_succession || !self.neighbours.members().is_empty()) {
            let (crypto, dag) = (&self.agreement.crypto, &self.agreement.dag);
            // Until there are routes to a quorum, a call could neither spread fast nor succeed.
            let in_reach = dag.roster().weight_of(&self.mesh.reachable()) >= dag.roster().quorum();
            let may_be_left_behind = self.may_be_left_behind();
            let may_call = self.clearance.may_call_roll()
                && self.roll_call.is_worth_calling(now.uptime, in_reach, may_be_left_behind);
            let calling = may_call.then_some(from);
            let (checkpoints, me) = (&self.agreement.checkpoints, (self.me, &self.key));
            // With a quorum in reach, the stall may be of members whose floors differ.
            let is_stuck = in_reach && !self.progress.has_moved_within(now, LONG_STALL);
            let attests = (awaits_succession || is_stuck) && self.may_attest();
            let attest =
                || attests.then(|| checkpoints.attestation(crypto, me))?.map(|own| (&*own).into());
            self.roll_call.keep_time(now.wall);
            if let Some(word) =
                self.roll_call.speak(now.uptime, crypto, &self.key, dag, calling, attest)
            {
                self.take_note(now, Some(self.me), Verified::Word(Arc::new(word)));
            }
        }
    }

    pub(super) fn save_fence(&mut self, out: &mut Vec<Effect>) {
        self.log.append(&Record::Fence(self.clearance.fence()), out);
        self.log.flush(out);
    }
}
