//! Seeing that others' pending proposals outlive their authors.
//!
//! They are logged, since this node may be the last to hold one. When an author's key is replaced,
//! it signs them again, and then they need nothing more. One whose disk is lost can't, so this node
//! forwards them (see the ledger's `forwarded`). It may be one holder of hundreds, so it waits its
//! turn, and stays quiet while another's forward is pending.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewatch_fleet::{Crypto, Hash, MemberId, PublicKey, Standing};
use tidewatch_ledger::{Decision, Forward, Ledger, Proposal};

use crate::agreement::Agreement;
use crate::equivocation::{PATIENCE, wait_for_turn};
use crate::pool::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A forward gets most kinds refused, so their author first has as long as any node may take to return.
const AUTHORS_TURN: Duration = Duration::from_secs(120);
/// At a time. They share this node's way to the order with its own clients.
const FORWARDS_PENDING_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Forwarding {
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

/// What to forward of a proposal that is held, if its key can propose no more, or a refounding left it out.
pub(crate) fn forward_of(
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

impl Forwarding {
    pub fn proposals(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.stranded.values().map(|it| &it.proposal)
    }

    pub fn note_restores(&mut self, own: &[Arc<Proposal>], ledger: &Ledger) {
        let open = |it: &Forward| it.open_restored(ledger.roster(), ledger.former_fleets());
        self.restores.extend(own.iter().filter_map(|own| match own.decision() {
            Decision::Restore(it) => Some((own.clone(), it.forward.as_ref().and_then(open))),
            it if it.is_brought() => Some((own.clone(), None)),
            _ => None,
        }));
    }

    /// This node's own that have yet to be ordered.
    pub fn restores<'a>(
        &'a self,
        ledger: &'a Ledger,
    ) -> impl Iterator<Item = &'a (Arc<Proposal>, Option<Proposal>)> {
        self.restores.iter().filter(|(it, _)| !ledger.is_spent(it))
    }

    /// What those enclose.
    pub fn being_restored<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = &'a Proposal> {
        let enclosed = self.restores(ledger).filter_map(|(_, enclosed)| enclosed.as_ref());
        enclosed.filter(|it| !ledger.is_spent(it))
    }

    /// Takes out of the pool what is under a replaced key, to make way for the same under the new one.
    /// A former member's stay, to be carried and refused, and are forwarded if that does not happen.
    pub fn strand(
        &mut self,
        now: Duration,
        (Agreement { crypto, ledger, .. }, pool): (&Agreement, &mut Pool),
        rng: &mut impl Rng,
        is_stranded: impl Fn(&Proposal) -> bool,
    ) {
        let roster = ledger.roster();
        let turn = now + wait_for_turn(roster.members.len(), rng);
        for (held, _) in pool.proposals() {
            let Some(author) = roster.get(held.author()) else { continue };
            if !is_stranded(held) && author.standing == Standing::Active {
                continue;
            }
            if let Some((proposal, forward)) = forward_of(held, crypto, ledger) {
                let turn =
                    match proposal.decision().protects() && author.standing != Standing::Expelled {
                        true => turn,
                        false => turn + AUTHORS_TURN,
                    };
                let stranded = Stranded { proposal, forward, turn: Some(turn) };
                self.stranded.entry(stranded.proposal.id()).or_insert(stranded);
            }
        }
        pool.remove_proposals(is_stranded);
    }

    /// The forwards to propose now, beside this node's `own` proposals. One that can't propose gives no `me`.
    pub fn due<'a>(
        &mut self,
        now: Duration,
        me: Option<MemberId>,
        own: impl Iterator<Item = &'a Proposal>,
        (ledger, pool): (&Ledger, &Pool),
    ) -> Vec<Decision> {
        self.stranded.retain(|_, it| !ledger.is_spent(&it.proposal));
        self.restores.retain(|(it, _)| !ledger.is_spent(it));
        if now < self.look_at {
            return Vec::new();
        }
        self.look_at = now + LOOK_EVERY;
        if self.stranded.is_empty() {
            return Vec::new();
        }
        let forwarded = |proposal: &Proposal| match proposal.decision() {
            Decision::Forward(it) if !ledger.is_spent(proposal) => it.proposal.id(),
            _ => None,
        };
        let ours: BTreeSet<_> = own.filter_map(forwarded).collect();
        let pooled = pool.proposals().map(|(it, _)| it);
        let others: BTreeSet<_> = pooled.map(|it| forwarded(it).unwrap_or(it.id())).collect();
        // The order has passed over this node's forward, so nothing more can be done for it here.
        self.stranded.retain(|id, it| it.turn.is_some() || ours.contains(id));
        // The flood of one that is proven to lie is dropped from the pool, and is not to come back.
        self.stranded.retain(|id, Stranded { proposal, forward, .. }| {
            let author = &ledger.roster().members[proposal.author().index()];
            author.standing != Standing::Expelled
                || author.key != forward.key
                || others.contains(id)
        });
        let Some(me) = me else { return Vec::new() };
        // Another's may be a liar's, and never be ordered.
        let is_due = |id: &Hash, turn: Duration| {
            !ours.contains(id) && now >= if others.contains(id) { turn + PATIENCE } else { turn }
        };
        // A lock would be refused if it came before its lockout.
        let mut waiting: BTreeSet<_> =
            self.being_restored(ledger).flat_map(Proposal::grants).collect();
        waiting.extend(self.proposals().flat_map(|it| it.grants()));
        waiting.extend(&others);
        // And whatever is restored would be if it came after the revocation of its signer.
        let is_restoring = !self.restores.is_empty();
        let stranded = self.stranded.iter_mut().filter(|(_, it)| {
            ledger.may_forward(me, it.forward.key)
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
        forwards
    }
}
