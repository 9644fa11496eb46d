//! A platform's word that a turbine is not isolated, which a node takes in every state.
//!
//! A repeat can't be answered with a retraction that is pending already: that one may be final
//! elsewhere, and a later word have named it. But a plant may repeat itself for all of a cut. So past
//! a few, one is saved and *held* here until there is room. It has never left this process, so it
//! will be ordered after every repeat that comes meanwhile, and can stand for them all. Each token
//! has its own, since a bridge must be able to tell its operator's retraction from those that it made.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Lockout, Proposal, Request, Retracted, SEQUENCE_WINDOW};

use super::{Node, ProposeError};
use crate::Effect;
use crate::pool::{NOTES_PER_AUTHOR_MAX, Verified};

/// For one turbine: a plant, its operator, and a retry of each.
const SENT_MAX: usize = 4;
/// Past this many in all, a turbine must be one that the node knows of. A token can make up others.
const CROWDED: usize = NOTES_PER_AUTHOR_MAX / 2;

impl Node {
    pub(super) fn retract(
        &mut self,
        now: Now,
        request: Request,
        idempotency_key: Option<String>,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        self.screen_draft(now, &request)?;
        let decision = &request.decision;
        let is_alike = |it: &&Arc<Proposal>| {
            it.decision() == decision && it.request().operator == request.operator
        };
        let held = self.held_retractions().find(is_alike).cloned();
        if let Some(held) = held {
            return Ok(self.answer_with(held, idempotency_key, out));
        }
        if !self.has_room_to_retract(decision) {
            return Err(ProposeError::Overloaded);
        }
        let must_wait = self.sent_like(decision) >= SENT_MAX;
        let id = self.sign_proposal(now, request, idempotency_key, out);
        self.proposals.held.extend(must_wait.then_some(id));
        Ok(id)
    }

    pub(super) fn release_retractions(&mut self, now: Now) {
        let is_due = |it: &&Arc<Proposal>| self.sent_like(it.decision()) < SENT_MAX;
        for proposal in Vec::from_iter(self.held_retractions().filter(is_due).cloned()) {
            self.proposals.held.remove(&proposal.id());
            self.take_note(now, Some(self.me), Verified::Proposal(proposal));
        }
    }

    /// Tells whether a lockout is safe to board: by the order, and with no retraction pending here.
    pub fn boardable(&self) -> impl Fn(&Lockout) -> bool {
        let retracted = self.rivals().filter_map(|it| self.ledger().would_retract(it));
        let retracted: BTreeSet<_> = retracted.map(|lockout| lockout.id).collect();
        move |lockout| lockout.is_safe_to_board() && !retracted.contains(&lockout.id)
    }

    /// The lockouts that a pending word of this node's own may yet call isolated.
    pub fn being_isolated(&self) -> impl Iterator<Item = &Lockout> {
        let words = self.proposals.open().filter_map(|it| match *it.decision() {
            Decision::Isolation { lockout, after } if !self.ledger().is_spent(it) => {
                Some((lockout, after))
            }
            _ => None,
        });
        let words: Vec<_> = words.collect();
        self.ledger().lockouts().filter(move |it| {
            let counts = |after| it.retraction.is_none_or(|last| after == Some(last));
            words.iter().any(|&(lockout, after)| lockout == it.id && counts(after))
        })
    }

    /// Those that are flushed.
    fn held_retractions(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.proposals.held.iter().filter_map(|id| self.proposals.saved_as(id))
    }

    fn sent_like(&self, decision: &Decision) -> usize {
        let alike = self.proposals.open().filter(|it| it.decision() == decision);
        let sent = alike.filter(|it| !self.proposals.held.contains(&it.id()));
        sent.filter(|it| !self.ledger().is_spent(it)).count()
    }

    fn has_room_to_retract(&self, decision: &Decision) -> bool {
        let ledger = self.ledger();
        let is_known = matches!(decision, Decision::Retraction(Retracted::Turbine(name))
            if ledger.lockout_on(name).is_some()
                || ledger.register().is_some_and(|it| it.turbine(name).is_ok()));
        let all =
            self.proposals.open().filter(|it| matches!(it.decision(), Decision::Retraction(_)));
        (is_known || all.count() < CROWDED)
            && !self.proposals.is_ahead_by(SEQUENCE_WINDOW * 3 / 4, ledger)
    }
}
