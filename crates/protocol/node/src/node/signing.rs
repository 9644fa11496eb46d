//! Letting the rounds sign only what is safe: with a clearance, above the fences, and flushed first.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Height, Now};

use super::{Node, Stage};
use crate::pool::Verified;
use crate::voting::roll_call::gather;
use crate::{Effect, Record, Ticket};

/// Slow rounds take attestations along by themselves, and roll-call messages would only make them
/// slower.
const LONG_STALL: Duration = Duration::from_secs(15);

impl Node {
    pub(super) fn is_voting(&self, now: Now) -> bool {
        self.clearance.is_cleared() && !self.twin.is_likely(now.uptime) && self.has_vote()
    }

    /// Whether its events can be counted on to prove it current, and to carry its proposals.
    pub(super) fn is_in_the_rounds(&self, now: Now) -> bool {
        self.is_voting(now) && !self.is_behind() && !self.is_settling(now)
    }

    fn has_vote(&self) -> bool {
        let me = self.agreement.roster().get(self.me);
        self.log.failure.is_none()
            && self.has_rules()
            && me.is_some_and(|me| me.weight > 0 && me.key == self.key.public())
    }

    /// Whether its disk is known to be empty, old or damaged, and no nonce has cleared it since.
    pub(super) fn is_suspect(&self) -> bool {
        self.clearance.saved().1
    }

    /// All that the view has taken is in the log by now, and so is flushed with the events.
    pub(super) fn sign(&mut self, now: Now, out: &mut Vec<Effect>) {
        let may_sign = self.is_voting(now) && !self.is_in_the_past(now) && !self.is_settling(now);
        let Stage { rounds, scene, key, clearance, .. } = self.stage(now);
        let events = rounds.sign(may_sign.then_some(key), clearance, scene);
        if !events.is_empty() {
            events.iter().for_each(|it| self.log.append(&Record::Events(it.clone()), out));
            self.rounds.hold(now, events, self.log.flush(out));
            self.twin.note_signed(now.uptime);
        }
    }

    pub(super) fn release_events(&mut self, now: Now, flushed: Ticket, out: &mut Vec<Effect>) {
        while let Some((signed_at, events, mut news)) =
            self.rounds.flushed(flushed, &mut self.agreement)
        {
            self.take_news(now, &mut news, out);
            let may_attest = self.may_attest();
            let Stage { rounds, scene, key, .. } = self.stage(now);
            rounds.publish(&events, may_attest.then_some(key), scene);
            if !events.round_blocks.is_empty() {
                self.freshness.signed(signed_at, events.height);
            }
        }
    }

    /// Once the end of an epoch is certified, nobody signs in it again. So those who attest to it
    /// must be able to get there from their disks alone, or a power cut would strand the fleet.
    fn may_attest(&self) -> bool {
        self.log.has_entered(self.ledger().roster().epoch)
    }

    pub(super) fn call_roll(&mut self, now: Now, out: &mut Vec<Effect>) {
        if !self.has_vote() || self.is_suspect() {
            return;
        }
        // Those who answer have forgotten what is below their floors, which are below any head that matters.
        let mut resumed = self.clearance.clone();
        resumed.forgo_below(self.agreement.at(self.agreement.order.last_head()));
        let (from, _) = resumed.saved();
        if resumed.may_call_roll()
            && self.agreement.roster().epoch >= self.sync.trust.roster().epoch
            && self.roll_call.allows(now.uptime, self.agreement.roster(), from)
            && resumed.clear_by_roll_call()
        {
            self.clearance = resumed;
            self.save_fences(out);
        }
        // Neighbours that are all level with a node that has seen no head are not making rounds.
        let level = self
            .neighbours
            .responsive(&self.mesh)
            .all(|(_, summary)| summary.frontier == self.rounds.progress.frontier);
        // Every member answers a call, and in a large fleet that would prolong a slow round.
        let (progress, members) = (&self.rounds.progress, self.agreement.roster().members.len());
        let stalled = progress.is_stalled(now) && !progress.has_moved_within(now, gather(members))
            || (level && self.agreement.head() == Height::default());
        // A member that is alone still hears its own attestation, which may be all that is needed.
        let awaits_succession = self.agreement.checkpoints.awaits_succession();
        if stalled && (awaits_succession || !self.neighbours.members().is_empty()) {
            let crypto = &self.agreement.crypto;
            let is_stuck = !self.rounds.progress.has_moved_within(now, LONG_STALL);
            self.roll_call.note_routes(now.uptime, self.has_routes_to_a_quorum());
            let may_be_left_behind = self.may_be_left_behind();
            let may_call = self.clearance.may_call_roll()
                && self.roll_call.is_worth_calling(now.uptime, is_stuck, may_be_left_behind);
            let calling = may_call.then_some(from);
            let (checkpoints, me) = (&self.agreement.checkpoints, (self.me, &self.key));
            // A long stall may be of members whose floors differ.
            let attests = (awaits_succession || is_stuck) && self.may_attest();
            let attest =
                || attests.then(|| checkpoints.attestation(crypto, me))?.map(|own| (&*own).into());
            self.roll_call.keep_time(now.wall);
            if let Some(roll_call_message) =
                self.roll_call.speak(now.uptime, &self.key, &self.agreement, calling, attest)
            {
                self.take_note(
                    now,
                    Some(self.me),
                    Verified::RollCallMessage(Arc::new(roll_call_message)),
                );
            }
        }
    }

    pub(super) fn fences(&self) -> Record {
        let (fences, is_suspect) = self.clearance.saved();
        Record::Fences { fences, is_suspect }
    }

    pub(super) fn save_fences(&mut self, out: &mut Vec<Effect>) {
        self.log.append(&self.fences(), out);
        self.review_disk(out);
        self.log.flush(out);
    }
}
