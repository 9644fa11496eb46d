//! Seeing that others' pending proposals outlive their authors.
//!
//! They are logged, since this node may be the last to hold one. When an author's key is replaced,
//! it signs them again, and then they need nothing more. One whose disk is lost can't, so this node
//! forwards them (see the ledger's `forwarded`). It may be one holder of hundreds, so it waits its
//! turn, and stays quiet while another's forward is pending.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Crypto, Hash, Now, PublicKey, Standing};
use tidewatch_ledger::{Decision, Forward, Ledger, Proposal};

use super::Node;
use crate::Effect;
use crate::witness::{PATIENCE, wait_for_turn};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A forward gets most kinds refused, so their author first has as long as any node may take to return.
const AUTHORS_TURN: Duration = Duration::from_secs(120);
/// For an author to recall a key under its new one, which spares the fleet a search.
const RECALLS_TURN: Duration = Duration::from_secs(60);
/// At a time. They share this node's way to the order with its own clients.
const FORWARDS_PENDING_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Forwarding {
    stranded: BTreeMap<Hash, Stranded>,
    look_at: Duration,
    /// The restores that this node started with, each with the proposal that it encloses.
    restores: Vec<(Arc<Proposal>, Option<Proposal>)>,
}

struct Stranded {
    proposal: Arc<Proposal>,
    forward: Forward,
    /// When this node is to forward it, until it has.
    turn: Option<Duration>,
}

impl Forwarding {
    pub fn proposals(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.stranded.values().map(|it| &it.proposal)
    }
}

/// What to forward of a proposal that is held, if its key can propose no more, or a refounding left it out.
pub(super) fn forward_of(
    held: &Proposal,
    crypto: &Crypto,
    ledger: &Ledger,
) -> Option<(Arc<Proposal>, Forward)> {
    let author = ledger.roster().get(held.author())?;
    let open = |&key: &PublicKey| {
        let forward = Forward::of(held, key)?;
        Some((Arc::new(forward.open(crypto, ledger.roster(), ledger.former_fleets())?), forward))
    };
    author.former_keys.iter().chain([&author.key]).rev().find_map(open)
}

impl Node {
    pub(super) fn note_restores(&mut self, own: &[Arc<Proposal>]) {
        let ledger = &self.agreement.ledger;
        let open = |it: &Forward| it.open_restored(ledger.roster(), ledger.former_fleets());
        self.forwarding.restores.extend(own.iter().filter_map(|own| match own.decision() {
            Decision::Restore(it) => Some((own.clone(), it.forward.as_ref().and_then(open))),
            it if it.is_brought() => Some((own.clone(), None)),
            _ => None,
        }));
    }

    /// This node's own that have yet to be ordered.
    pub(super) fn restores(&self) -> impl Iterator<Item = &(Arc<Proposal>, Option<Proposal>)> {
        self.forwarding.restores.iter().filter(|(it, _)| !self.ledger().is_spent(it))
    }

    /// What those enclose.
    pub(super) fn being_restored(&self) -> impl Iterator<Item = &Proposal> {
        let enclosed = self.restores().filter_map(|(_, enclosed)| enclosed.as_ref());
        enclosed.filter(|it| !self.ledger().is_spent(it))
    }

    /// Whether a client may be waiting for it or it was final once, and it is another member's or a former disk's.
    pub(super) fn must_hold(&self, proposal: &Proposal) -> bool {
        let is_logged = proposal.author() == self.me && self.proposals.is_open(&proposal.id());
        !is_logged && (!proposal.decision().is_unasked() || proposal.decision().is_brought())
    }

    pub(super) fn log_arrivals(&mut self, now: Now, out: &mut Vec<Effect>) {
        let mut arrivals = self.pool.take_arrivals();
        arrivals.retain(|it| self.must_hold(it) && self.log.failure.is_none());
        self.log.reach(now.uptime, self.agreement.ledger.position());
        self.log.hold(now.uptime, arrivals.into_iter(), out);
    }

    /// Takes out of the pool what is under a replaced key, to make way for the same under the new one.
    /// A former member's stay, to be carried and refused, and are forwarded if that does not happen.
    pub(super) fn strand(&mut self, now: Now, is_stranded: impl Fn(&Proposal) -> bool) {
        let (crypto, roster) = (&self.agreement.crypto, self.agreement.roster());
        let turn = now.uptime + wait_for_turn(roster.members.len(), &mut self.rng);
        for (held, _) in self.pool.proposals() {
            let Some(author) = roster.get(held.author()) else { continue };
            if !is_stranded(held) && author.standing == Standing::Active {
                continue;
            }
            if let Some((proposal, forward)) = forward_of(held, crypto, self.ledger()) {
                // Its author can recall its key, once it runs under its own new one.
                let waits = forward.key != author.key && self.ledger().must_wait(&proposal);
                let turn =
                    match proposal.decision().protects() && author.standing != Standing::Expelled {
                        true if waits => turn + RECALLS_TURN,
                        true => turn,
                        false => turn + AUTHORS_TURN,
                    };
                let stranded = Stranded { proposal, forward, turn: Some(turn) };
                self.forwarding.stranded.entry(stranded.proposal.id()).or_insert(stranded);
            }
        }
        self.pool.remove_proposals(is_stranded);
    }

    pub(super) fn forward(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.forwarding.stranded.retain(|_, it| !self.agreement.ledger.is_spent(&it.proposal));
        self.forwarding.restores.retain(|(it, _)| !self.agreement.ledger.is_spent(it));
        if now.uptime < self.forwarding.look_at {
            return;
        }
        self.forwarding.look_at = now.uptime + LOOK_EVERY;
        if self.forwarding.stranded.is_empty() {
            return;
        }
        let ledger = &self.agreement.ledger;
        let forwarded = |proposal: &Proposal| match proposal.decision() {
            Decision::Forward(it) if !ledger.is_spent(proposal) => it.proposal.id(),
            _ => None,
        };
        let ours: BTreeSet<_> = self.proposals.open().filter_map(forwarded).collect();
        let pooled = self.pool.proposals().map(|(it, _)| it);
        let others: BTreeSet<_> = pooled.map(|it| forwarded(it).unwrap_or(it.id())).collect();
        // The order has passed over this node's forward, so nothing more can be done for it here.
        self.forwarding.stranded.retain(|id, it| it.turn.is_some() || ours.contains(id));
        // The flood of one that is proven to lie is dropped from the pool, and is not to come back.
        self.forwarding.stranded.retain(|id, Stranded { proposal, forward, .. }| {
            let author = &ledger.roster().members[proposal.author().index()];
            author.standing != Standing::Expelled
                || author.key != forward.key
                || others.contains(id)
        });
        if self.log.failure.is_some() {
            return;
        }
        // Another's may be a liar's, and never be ordered.
        let is_due = |id: &Hash, turn: Duration| {
            !ours.contains(id)
                && now.uptime >= if others.contains(id) { turn + PATIENCE } else { turn }
        };
        // A lock would be refused if it came before its lockout.
        let mut waiting: BTreeSet<_> = self.being_restored().map(Proposal::id).collect();
        waiting.extend(self.forwarding.stranded.keys().chain(&others));
        // And whatever is restored would be if it came after the revocation of its signer.
        let is_restoring = !self.forwarding.restores.is_empty();
        let stranded = self.forwarding.stranded.iter_mut().filter(|(_, it)| {
            ledger.may_forward(self.me, it.forward.key)
                && !(is_restoring && matches!(it.proposal.decision(), Decision::Revoke { .. }))
                && it.proposal.decision().cites().is_none_or(|grant| !waiting.contains(&grant))
        });
        let mut due: Vec<_> =
            stranded.filter(|(id, it)| it.turn.is_some_and(|turn| is_due(id, turn))).collect();
        due.sort_by_key(|(_, it)| (!it.proposal.decision().protects(), it.proposal.made()));
        let mut forwards = Vec::new();
        for (_, it) in due.into_iter().take(FORWARDS_PENDING_MAX.saturating_sub(ours.len())) {
            it.turn = None;
            forwards.push(Decision::Forward(it.forward.clone().into()));
        }
        forwards.into_iter().for_each(|forward| self.propose_unasked(now, forward, out));
    }
}
