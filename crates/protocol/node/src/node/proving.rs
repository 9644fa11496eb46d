//! Proofs that this node is current: having them made, and what each is then good for.

use std::time::Duration;

use tidewatch_fleet::{Height, Now, Round};
use tidewatch_order::{Cargo, Checked, Order};

use super::{Node, Stage};
use crate::agreement::Agreement;
use crate::freshness::{Footing, Proofs};
use crate::tuning::HEARTBEAT;
use crate::{Effect, Payload};

/// What the view shows, which counts once the order has come far enough.
#[derive(Default)]
pub(super) struct Found {
    proofs: Proofs,
    /// For a node that is not cleared, a round that had no quorum when it drew a marker.
    after_marker: Option<Round>,
}

/// The frontier, the beats in the two rounds below it, and the first open round, at the last look.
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
        self.freshness.proven()
    }

    /// A node back from a cut has its marker carried while it fetches what it missed.
    pub(super) fn send_marker(&mut self, now: Now) {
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
        let marker = self.freshness.marker(now.uptime, footing, &mut self.rng);
        self.rounds.await_marker(marker, self.freshness.is_at_ease(now.uptime, members));
        let Stage { rounds, scene, key, .. } = self.stage(now);
        rounds.plead(key, scene);
    }

    /// To be called before anything more is decided.
    pub(super) fn look_for_proofs(&mut self) -> Found {
        let Agreement { view, order, .. } = &self.agreement;
        let beats = [1, 2].map(|back| view.authors(view.frontier().saturating_sub(back)).len());
        let looked = (self.agreement.frontier(), beats, order.open_round());
        // Retired keys could put a fresh marker into the rounds of an epoch that has closed.
        let is_open = view.roster().epoch >= self.sync.trust.roster().epoch;
        if std::mem::replace(&mut self.looked, looked) == looked || !is_open || !self.has_rules() {
            return Found::default();
        }
        let after_marker = || self.freshness.after_marker(self.me, view, order);
        Found {
            proofs: self.freshness.look(self.me, view, order),
            after_marker: (!self.clearance.is_cleared()).then(after_marker).flatten(),
        }
    }

    /// A head was final nowhere at a time which the rounds below it are enough to prove.
    pub(super) fn see_beacon(&mut self, now: Now, found: &Found, head: &Checked<Cargo<Payload>>) {
        let below = Order::after(head.height.round - 1);
        let made_after = self.freshness.proven().max(found.proofs.reached_by(&below));
        self.presence.see_head(now.uptime, head.hash(), made_after);
    }

    /// To be called once all has been decided that can be.
    pub(super) fn take_proofs(&mut self, now: Now, found: &Found, out: &mut Vec<Effect>) {
        self.review_disk(out);
        let Agreement { view, order, ledger, .. } = &self.agreement;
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
            && found
                .after_marker
                .is_some_and(|it| self.clearance.clear_by_marker(view.at(it), order))
        {
            self.save_fences(out);
        }
    }
}
