//! Letting the rounds sign only what is safe: with a clearance, above the fence, and flushed first.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Height, Now};

use super::{Node, Stage};
use crate::pool::Verified;
use crate::{Effect, Record, Ticket};

/// Slow rounds take attestations along by themselves, and words would only make them slower.
const LONG_STALL: Duration = Duration::from_secs(15);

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

    pub(super) fn sign(&mut self, now: Now, out: &mut Vec<Effect>) {
        let (may_sign, fence) =
            (self.is_voting() && !self.is_in_the_past(now), self.clearance.fence());
        let Stage { rounds, scene, key, .. } = self.stage(now);
        if let Some(event) = rounds.sign(may_sign.then_some(key), fence.height, scene) {
            self.clearance.signed(event.height());
            self.log.append(&Record::Events(event.clone()), out);
            self.rounds.hold(now, event, self.log.flush(out));
        }
    }

    pub(super) fn release_event(&mut self, now: Now, flushed: Ticket, out: &mut Vec<Effect>) {
        let Some((signed_at, mut news)) =
            self.rounds.flushed(flushed, &mut self.agreement, &self.pool)
        else {
            return;
        };
        self.take_news(now, &mut news, out);
        let may_attest = self.may_attest();
        let Stage { rounds, scene, key, .. } = self.stage(now);
        if let Some(event) = rounds.publish(&news, may_attest.then_some(key), scene) {
            self.freshness.signed(signed_at, event);
        }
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
            .all(|(_, summary)| summary.frontier == self.rounds.progress.frontier);
        let stalled = self.rounds.progress.is_stalled(now)
            || (level && self.agreement.head() == Height::default());
        // A member that is alone still hears its own attestation, which may be all that is needed.
        let awaits_succession = self.agreement.checkpoints.awaits_succession();
        if stalled && (awaits_succession || !self.neighbours.members().is_empty()) {
            let (crypto, roster) = (&self.agreement.crypto, self.agreement.roster());
            // Until there are routes to a quorum, a call could neither spread fast nor succeed.
            let in_reach = roster.weight_of(&self.mesh.reachable()) >= roster.quorum();
            let may_be_left_behind = self.may_be_left_behind();
            let may_call = self.clearance.may_call_roll()
                && self.roll_call.is_worth_calling(now.uptime, in_reach, may_be_left_behind);
            let calling = may_call.then_some(from);
            let (checkpoints, me) = (&self.agreement.checkpoints, (self.me, &self.key));
            // With a quorum in reach, the stall may be of members whose floors differ.
            let is_stuck = in_reach && !self.rounds.progress.has_moved_within(now, LONG_STALL);
            let attests = (awaits_succession || is_stuck) && self.may_attest();
            let attest =
                || attests.then(|| checkpoints.attestation(crypto, me))?.map(|own| (&*own).into());
            self.roll_call.keep_time(now.wall);
            if let Some(word) =
                self.roll_call.speak(now.uptime, &self.key, &self.agreement, calling, attest)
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
