//! Proofs that this node is current: having them made, and what each is then good for.

use std::time::Duration;

use tidewatch_fleet::{Height, MemberId, Now, Round};
use tidewatch_order::{Checked, Order, PayloadBlock};

use super::{Node, Stage};
use crate::agreement::Agreement;
use crate::time::freshness::{Footing, Proofs};
use crate::time::steady_clock::LAG_MAX;
use crate::tuning::HEARTBEAT;
use crate::wire::{Message, Post, Unrouted};
use crate::{Effect, Lane, Payload};

/// What the view shows, which counts once the order has come far enough.
#[derive(Default)]
pub(super) struct Found {
    proofs: Proofs,
    echoed: Proofs,
    /// For a node that is not cleared, a round that had no quorum when it drew a nonce.
    after_nonce: Option<Round>,
}

/// The frontier, the round blocks in the two rounds below it, and the first open round, at the last
/// look.
pub(super) type Looked = (Height, [usize; 2], Round);

impl Node {
    /// Has the node prove its order no older than now. It has, once [`Node::proven`] is later.
    pub fn ask_for_proof(&mut self, now: Now) {
        self.await_proof(now, now.uptime);
    }

    /// The same, but a large fleet that is resting does not hurry for it.
    pub fn share_proof(&mut self, now: Now) {
        self.freshness.ask(now.uptime, now.uptime);
    }

    /// As [`Node::ask_for_proof`], for a read that came at an earlier uptime and waits on. Says whether it has its proof.
    pub fn await_proof(&mut self, now: Now, asked_at: Duration) -> bool {
        self.freshness.ask(now.uptime, asked_at);
        self.freshness.hurry(now.uptime, asked_at);
        self.proven() > Some(asked_at)
    }

    /// The ledger holds all that any node had called final before this uptime.
    pub fn proven(&self) -> Option<Duration> {
        self.freshness.proven().map(|at| at.max(self.freshness.echoed.unwrap_or_default()))
    }

    /// A node that has only echoes to go by must know the time as nearly as any current node does.
    /// If its clock were slow, it could take a proving that has lapsed for good.
    pub(super) fn is_order_current(&self, now: Now) -> bool {
        let latest = || self.clock.at_most(self.freshness.age(now.uptime)?);
        self.freshness.is_current(now.uptime)
            || self.freshness.is_renewed(now.uptime)
                && latest().is_some_and(|it| it <= self.fleet_time(now).after(LAG_MAX * 2))
    }

    pub(super) fn ping(&mut self, now: Now, out: &mut Vec<Effect>) {
        let (view, epoch) = (&self.agreement.view, self.mesh.roster().epoch);
        let peers = || self.mesh.responsive().intersection(view.voters());
        if self.freshness.needs_echoes(now.uptime)
            && view.is_quorum(&peers().iter().chain([self.me]).collect())
            && let Some(nonce) = self.freshness.echoes.ping(now.uptime, epoch, &mut self.rng)
        {
            let (peers, ping) = (Vec::from_iter(peers().iter()), Unrouted::Ping(nonce));
            Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out }
                .send_to_all(&peers, Lane::Express, &Message::Unrouted(ping));
            if let Some(fence) = self.round_block_fence(now) {
                self.freshness.echoes.hear((self.me, epoch), nonce, fence);
            }
        }
    }

    pub(super) fn echo(&mut self, now: Now, peer: MemberId, nonce: u64, out: &mut Vec<Effect>) {
        if let Some(fence) = self.round_block_fence(now)
            && self.budget.class_for(now, peer).is_some()
        {
            Post { now, budget: &mut self.budget, informed: self.mesh.informed(), out }.answer(
                peer,
                Lane::Express,
                &Message::Unrouted(Unrouted::Echo(nonce, fence)),
            );
        }
    }

    /// Until a node is cleared, it can't tell what it signed before it started.
    fn round_block_fence(&self, now: Now) -> Option<Height> {
        self.is_voting(now).then(|| self.clearance.saved().0.of(tidewatch_order::Lane::RoundBlock))
    }

    /// A node back from a cut has its nonce carried while it fetches what it missed.
    pub(super) fn send_nonce(&mut self, now: Now) {
        let (frontier, members) =
            (self.agreement.frontier(), self.agreement.roster().members.len());
        let footing = Footing {
            frontier,
            members,
            is_slow: self.rounds.progress.is_slow(now),
            fleet: frontier.max(self.neighbours.typical().frontier),
            signs: self.is_in_the_rounds(now) && !self.rounds.is_resting,
            is_idle: self.rounds.period(&self.agreement, &self.pool) >= HEARTBEAT,
        };
        let nonce = self.freshness.nonce(now.uptime, footing, &mut self.rng);
        self.rounds.await_nonce(nonce, self.freshness.is_at_ease(now.uptime, members));
        let Stage { rounds, scene, key, .. } = self.stage(now);
        rounds.plead(key, scene);
    }

    /// To be called before anything more is decided.
    pub(super) fn look_for_proofs(&mut self) -> Found {
        let Agreement { view, order, .. } = &self.agreement;
        let round_blocks =
            [1, 2].map(|back| view.authors(view.frontier().saturating_sub(back)).len());
        let looked = (self.agreement.frontier(), round_blocks, order.open_round());
        // Retired keys could put a fresh nonce into the rounds of an epoch that has closed.
        let is_open = view.roster().epoch >= self.sync.trust.roster().epoch;
        if std::mem::replace(&mut self.looked, looked) == looked || !is_open || !self.has_rules() {
            return Found::default();
        }
        let after_nonce = || self.freshness.after_nonce(self.me, view, order);
        Found {
            proofs: self.freshness.look(self.me, view, order),
            echoed: Proofs(self.freshness.echoes.proofs(view).collect()),
            after_nonce: (!self.clearance.is_cleared()).then(after_nonce).flatten(),
        }
    }

    /// A head was final nowhere at a time which the rounds below it are enough to prove.
    pub(super) fn see_beacon(
        &mut self,
        now: Now,
        found: &Found,
        head: &Checked<PayloadBlock<Payload>>,
    ) {
        let below = Order::after(head.height.round - 1);
        let found = found.proofs.reached_by(&below).max(found.echoed.reached_by(&below));
        let made_after = self.proven().max(found);
        self.presence.see_head(now.uptime, head.hash(), made_after);
    }

    /// To be called once all has been decided that can be.
    pub(super) fn take_proofs(&mut self, now: Now, found: &Found, out: &mut Vec<Effect>) {
        self.review_disk(out);
        let Agreement { view, order, ledger, .. } = &self.agreement;
        self.freshness.echoed = self.freshness.echoed.max(found.echoed.reached_by(order));
        if let Some(as_of) = found.proofs.reached_by(order)
            && let Some(clocks @ (median, _)) = self.agreement.last_clocks()
            // A node that is live must not date a release so early that it has expired already.
            && !(self.has_rebooted() && self.clock.awaits_a_known_time(median, ledger))
            && (self.has_been_live() || self.clock.has_caught_up(now.uptime, median, ledger))
        {
            self.freshness.prove(as_of);
            self.neighbours.refute(now.uptime, (as_of, self.agreement.frontier()));
            self.clock.see_round(clocks);
        }
        // It has then taken the fleet's time, which it will sign.
        if self.has_been_live()
            && found.after_nonce.is_some_and(|it| self.clearance.clear_by_nonce(view.at(it), order))
        {
            self.save_fences(out);
        }
    }
}
