//! A platform's word that a turbine is not isolated, which a node takes in every state.
//!
//! A repeat can't be answered with a retraction that is pending already: that one may be final
//! elsewhere, and a later word have named it. But a plant may repeat itself for all of a cut. So past
//! a few, one is saved and *held* here until there is room. It has never left this process, so it
//! will be ordered after every repeat that comes meanwhile, and can stand for them all. Each token
//! has its own, since a bridge must be able to tell its operator's retraction from those that it made.
//!
//! A repeat under one idempotency key is answered with the first. But it looks just like a new word
//! under an old key, so it is also *renewed*, by a further retraction that has no key.
//!
//! A retraction is acknowledged once it is flushed, but sent at once, since the disk may hang or fail.
//! So is one that only a register which is not current speaks against. Nobody else may
//! make it, and one that is ordered twice costs only a further word. No later start can sign another
//! proposal under its origin, since each draws its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Decision, Lockout, Proposal, Refusal, Request, Retracted, SEQUENCE_WINDOW};

use super::{Node, State};
use crate::archive::Idempotency;
use crate::pool::NOTES_PER_AUTHOR_MAX;
use crate::{Effect, ProposeError};

/// For one turbine: a plant, its operator, and a retry of each.
const SENT_MAX: usize = 4;
/// Past this many in all, a turbine must be one that the node knows of. A token can make up others.
const CROWDED: usize = NOTES_PER_AUTHOR_MAX / 2;

impl Node {
    pub(super) fn retract(
        &mut self,
        now: Now,
        request: Request,
        idempotency: Option<Idempotency>,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        let is_by_id = matches!(request.decision, Decision::Retraction(Retracted::Lockout(_)));
        match self.screen_draft(now, &request) {
            // It may have ended, and lie in a part of the order that this node has yet to fetch.
            Err(ProposeError::Refused(Refusal::NoSuchLockout)) if is_by_id => {}
            // Nobody tells it of a readmission. It signs the retraction again once it has found out.
            Err(ProposeError::Refused(Refusal::NotAMember)) if self.proposals.has_next_key => {}
            // It may as well be a slip of the hand, so it is not acknowledged. A key that has been
            // retired is so for good, however old this node's ledger is.
            Err(ProposeError::Refused(refusal))
                if refusal != Refusal::NotAMember && self.state(now) != State::Live =>
            {
                self.retract_unsaved(now, request);
                return Err(ProposeError::SentUnsaved(refusal));
            }
            screened => _ = screened?,
        };
        if let Some(failure) = self.log.failure.clone() {
            self.retract_unsaved(now, request);
            return Err(ProposeError::Disk(failure));
        }
        let decision = &request.decision;
        let is_alike = |it: &&Arc<Proposal>| {
            is_like(it, &request) && it.request().operator == request.operator
        };
        let held = self.held_retractions().find(is_alike).cloned();
        if let Some(held) = held {
            return Ok(self.proposals.answer_with(
                held,
                idempotency.map(|it| it.key),
                &mut self.log,
                out,
            ));
        }
        if !self.has_room_to_retract(decision) {
            return Err(ProposeError::Overloaded);
        }
        let must_wait = self.sent_like(decision) >= SENT_MAX;
        let id = self.sign_proposal(now, request, idempotency, out);
        self.proposals.held.extend(must_wait.then_some(id));
        let own = self.proposals.unflushed().find(|it| it.id() == id).cloned();
        if let Some(own) = own.filter(|_| !must_wait) {
            self.send_own(now, own);
        }
        Ok(id)
    }

    /// For one that went ahead while its key was being looked up. Unless the key is in use, it now names
    /// that one. [`Effect::Saved`] follows, as after [`Node::propose`].
    pub fn note_key_of_retraction(
        &mut self,
        gone: Arc<Proposal>,
        idempotency: &Idempotency,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        if let Some(failure) = self.log.failure.clone() {
            return Err(ProposeError::Disk(failure));
        }
        let key = (self.earlier(idempotency, out) == Ok(None)).then(|| idempotency.key.clone());
        Ok(self.proposals.answer_with(gone, key, &mut self.log, out))
    }

    pub fn expect_next_key(&mut self) {
        self.proposals.has_next_key = true;
    }

    /// A client is told to ask again, and may do so for days. Meanwhile this node can't say "isolated", so
    /// its last retraction stands for the rest, unless the turbine has a lockout that it missed.
    fn retract_unsaved(&mut self, now: Now, request: Request) {
        let (ledger, decision) = (self.ledger(), &request.decision);
        let is_answered = |last: &Arc<Proposal>| {
            let has_it = |it: &Lockout| it.isolation.as_ref().is_some_and(|word| !word.isolated);
            !ledger.is_spent(last) || ledger.would_retract(last).into_iter().all(has_it)
        };
        let last = self.proposals.unsaved.iter().find(|it| is_like(it, &request));
        if last.map_or(self.has_room_to_retract(decision), |it| !is_answered(it)) {
            let proposal = self.sign_unsaved(now, request);
            self.send_unsaved(now, proposal);
        }
    }

    fn sign_unsaved(&mut self, now: Now, request: Request) -> Arc<Proposal> {
        let (origin, made) = self.next_origin(now, &request.decision);
        Proposal::sign(&self.agreement.crypto, &self.key, origin, made, request).into()
    }

    /// For when the flush that they were waiting for has failed. Those that were held are sent too.
    pub(super) fn send_unflushed_retractions(&mut self, now: Now) {
        let unflushed = self.proposals.unflushed().filter(|it| is_retraction(it));
        for proposal in Vec::from_iter(unflushed.cloned()) {
            self.proposals.held.remove(&proposal.id());
            self.send_unsaved(now, proposal);
        }
    }

    fn send_unsaved(&mut self, now: Now, proposal: Arc<Proposal>) {
        self.proposals.unsaved.retain(|it| !is_like(it, proposal.request()));
        self.proposals.unsaved.push(proposal.clone());
        self.send_own(now, proposal);
    }

    pub(super) fn release_retractions(&mut self, now: Now) {
        let (ledger, has_failed) = (&self.agreement.ledger, self.log.failure.is_some());
        self.proposals.unsaved.retain(|it| has_failed || !ledger.is_spent(it));
        let is_due = |it: &&Arc<Proposal>| self.sent_like(it.decision()) < SENT_MAX;
        for proposal in Vec::from_iter(self.held_retractions().filter(is_due).cloned()) {
            self.proposals.held.remove(&proposal.id());
            self.send_own(now, proposal);
        }
    }

    /// The lockouts for which a retraction is pending here.
    pub fn being_retracted(&self) -> BTreeSet<Hash> {
        self.retracted_by(self.rivals())
    }

    pub(super) fn retracted_by<'a>(
        &self,
        pending: impl Iterator<Item = &'a Proposal>,
    ) -> BTreeSet<Hash> {
        let retracted = pending.flat_map(|it| self.ledger().would_retract(it));
        retracted.map(|lockout| lockout.id).collect()
    }

    /// The lockouts that a pending word of this node's own may yet call isolated.
    pub fn being_isolated(&self) -> impl Iterator<Item = &Lockout> {
        let words = self.proposals.open().filter_map(|it| match *it.decision() {
            Decision::Isolation { lockout, after, .. } if !self.ledger().is_spent(it) => {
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

    /// Flushed or not, since the disk may hang.
    fn held_retractions(&self) -> impl Iterator<Item = &Arc<Proposal>> {
        self.proposals.held.iter().filter_map(|id| self.proposals.open_as(id))
    }

    fn sent_like(&self, decision: &Decision) -> usize {
        let alike = self.proposals.open().filter(|it| it.decision() == decision);
        let sent = alike.filter(|it| !self.proposals.held.contains(&it.id()));
        sent.filter(|it| !self.ledger().is_spent(it)).count()
    }

    fn has_room_to_retract(&self, decision: &Decision) -> bool {
        let ledger = self.ledger();
        let is_known = matches!(decision, Decision::Retraction(Retracted::Turbine(name))
            if ledger.own_spelling(name).is_some());
        let open = self.proposals.open().filter(|it| is_retraction(it));
        (is_known || open.count() + self.proposals.unsaved.len() < CROWDED)
            && !self.proposals.is_ahead_by(SEQUENCE_WINDOW * 3 / 4, ledger)
    }
}

fn is_retraction(proposal: &Proposal) -> bool {
    matches!(proposal.decision(), Decision::Retraction(_))
}

/// One that a person has signed may be granted where another is not, so none stands for it.
fn is_like(proposal: &Proposal, request: &Request) -> bool {
    proposal.decision() == &request.decision && proposal.request().consent == request.consent
}
