//! The one way in for a report that a turbine is not isolated, which a node takes in every state.
//!
//! **It is plainly refused, or it is *owed* until it has a verdict.** What is owed is signed and
//! sent, whether or not it can be saved, and whatever a register that is not current says against
//! it. It is acknowledged only once it is flushed. One that is ordered twice costs only a further
//! isolation report, and no later start can sign another proposal under its origin, since each
//! draws its own.
//!
//! **It names a turbine.** The node turns an id into a name, or refuses with nothing signed.
//!
//! The order grants any member's, so a node does not sign a plant's for another platform's turbine,
//! unless a bridge reports that very turbine: on a broker that platforms share, it would bar its
//! neighbours. While its register may be old, it keeps that *stranger's* retraction unsigned,
//! in case the turbine has become its own.
//!
//! No repeat is dropped, nor answered with a retraction that has been sent: that one may be final
//! elsewhere, and a later isolation report or a proving have named it. But a plant may repeat
//! itself for all of a cut. So past a few, one is *held* here until there is room. It has never
//! left this process, so it will be ordered after every repeat that comes meanwhile, and can stand
//! for them all. Each token has its own, since a bridge must be able to tell its operator's
//! retraction from those that it made.
//!
//! A repeat under one idempotency key is answered with the first. But it looks just like a new
//! retraction under an old key, so it is also *renewed*, by a further retraction that has no
//! key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewatch_fleet::{Hash, Now, SecretKey};
use tidewatch_ledger::{
    Chain, Decision, Lockout, Proposal, Refusal, Request, Retracted, SEQUENCE_WINDOW,
};

use crate::archive::Idempotency;
use crate::node::{Node, State};
use crate::pool::NOTES_PER_AUTHOR_MAX;
use crate::{Effect, ProposeError};

/// For one turbine: a plant, its operator, and a retry of each.
const SENT_MAX: usize = 4;
/// Past this many in all, a turbine must be one that the node knows of. A token can make up others.
const CROWDED: usize = NOTES_PER_AUTHOR_MAX / 2;

/// More turbines than a broker serves.
const STRANGERS_MAX: usize = 1024;

/// A start has only a window of sequence numbers past its oldest pending proposal. Once so many are
/// used, every repeat is held,
const SPARING_FROM: u64 = SEQUENCE_WINDOW / 8;
/// and then only the first retraction of a turbine that is locked out is taken,
const RESERVED_FROM: u64 = SEQUENCE_WINDOW * 3 / 4;
/// and then none.
const FULL_FROM: u64 = SEQUENCE_WINDOW * 7 / 8;

impl Node {
    pub(in crate::node) fn retract(
        &mut self,
        now: Now,
        request: Request,
        idempotency: Option<Idempotency>,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        let objection = self.screen_retraction(now, &request)?;
        if objection == Some(Refusal::NotPlatform) && self.keep_stranger(&request) {
            return Err(ProposeError::SentUnsaved(Refusal::NotPlatform));
        }
        match objection.map(ProposeError::SentUnsaved).or(self
            .log
            .failure
            .clone()
            .map(ProposeError::Disk))
        {
            None => self.owe(now, request, idempotency, SENT_MAX, out),
            // Its client will ask again, and may do so for days.
            Some(unacknowledged) => self.owe(now, request, None, 1, out).and(Err(unacknowledged)),
        }
    }

    /// For an isolation report that has nobody to be refused to. If the order refuses it, that
    /// raises an alarm.
    pub(in crate::node) fn retract_unscreened(
        &mut self,
        now: Now,
        request: Request,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        self.hear_not_isolated(now, &request, out);
        request.validate()?;
        self.mend_log(out);
        self.owe(now, request, None, SENT_MAX, out)
    }

    /// Puts the turbine's name in place of the id of a grant that is live, or pending here.
    pub(in crate::node) fn name_its_turbine(&self, request: &mut Request) {
        let Decision::Retraction(Retracted::Lockout(id)) = request.decision else { return };
        let (ledger, ids) = (self.ledger(), id.unpadded());
        let live = ledger.lockouts().filter(|it| it.grants().any(|grant| ids.contains(&grant)));
        let pending = self.pending().filter(|it| ids.contains(&it.id()));
        let pending = pending.filter_map(|it| ledger.scope(it.request()).turbine);
        let mut named = BTreeSet::from_iter(live.map(|it| it.turbine.clone()).chain(pending));
        // A signature covers the id, and also the name that its signer read.
        if named.len() == 1 && request.signatures().is_empty() {
            let turbine = named.pop_first().unwrap_or_default();
            request.decision = Decision::Retraction(Retracted::Turbine(turbine));
        }
    }

    /// Says whether it is kept. A person's is signed at once, and so is one that finds no room.
    fn keep_stranger(&mut self, request: &Request) -> bool {
        let kept = &mut self.proposals.strangers;
        let is_kept = |kept: &[Request]| kept.iter().any(|it| it.decision == request.decision);
        if !request.is_by_a_person() && !is_kept(kept) && kept.len() < STRANGERS_MAX {
            kept.push(request.clone());
        }
        !request.is_by_a_person() && is_kept(kept)
    }

    /// Once the node is live, it signs those whose turbines are its own after all, and refuses the rest.
    pub(in crate::node) fn review_strangers(&mut self, now: Now, out: &mut Vec<Effect>) {
        if !self.proposals.strangers.is_empty() && self.state(now) == State::Live {
            for request in std::mem::take(&mut self.proposals.strangers) {
                let _ = self.propose(now, request, None, out);
            }
        }
    }

    /// Gives what this node has against it, if that may no longer be so. It may as well be a slip of
    /// the hand, so its speaker must be told.
    fn screen_retraction(
        &self,
        now: Now,
        request: &Request,
    ) -> Result<Option<Refusal>, ProposeError> {
        request.validate()?;
        let signed_for = request.consent.as_ref().and_then(|it| it.turbine.as_ref());
        if request.decision.cites().is_some() && signed_for.is_none() {
            return Err(ProposeError::UnknownId);
        }
        let made = self.date_for(now, &request.decision);
        if self.latest_roster().active(self.me).is_none() {
            // Nobody tells it of a readmission. It signs the retraction again once it has found out.
            return self.proposals.has_next_key.then_some(None).ok_or(Refusal::NotAMember.into());
        }
        if self.is_on_a_suspect_disk() || !self.has_been_live() && self.is_ledger_behind_roster() {
            return Ok(None);
        }
        match self.screen_as_member(request, made) {
            Ok(_) => Ok(None),
            // That bridge may have been pointed at the wrong node, and be the only one that hears the plant.
            Err(Refusal::NotPlatform)
                if let Decision::Retraction(Retracted::Turbine(name)) = &request.decision
                    && self.ledger().gives_permits()
                    && self.presence.coverages.is_named_by_a_bridge(now.uptime, name) =>
            {
                Ok(None)
            }
            Err(refusal) if self.state(now) == State::Live => Err(refusal.into()),
            Err(refusal) => Ok(Some(refusal)),
        }
    }

    /// Signs it, unless one that is held can stand for it. It is sent if fewer than `sent_max` of its
    /// turbine are pending.
    fn owe(
        &mut self,
        now: Now,
        request: Request,
        idempotency: Option<Idempotency>,
        sent_max: usize,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        let held = self.proposals.held().find(|it| stands_for(it, &request)).cloned();
        if let Some(held) = held {
            let key = idempotency.map(|it| it.key);
            return Ok(self.proposals.answer_with(held, key, &mut self.log, out));
        }
        let sent = self.sent_by_subject().get(subject(&request.decision)).copied().unwrap_or(0);
        if !self.has_room_to_retract(&request) {
            return Err(ProposeError::Overloaded);
        }
        let is_sparing = self.proposals.is_ahead_by(SPARING_FROM, self.ledger());
        let sent_max = if is_sparing { 1 } else { sent_max };
        let id = self.sign_proposal(now, request, idempotency, out);
        self.proposals.held.insert(id, sent_max);
        if sent < sent_max {
            self.release(now, id);
        }
        Ok(id)
    }

    /// As [`Node::propose`], for a retraction that can't wait for the archive to recall its key.
    pub fn retract_ahead(
        &mut self,
        now: Now,
        request: Request,
        key: String,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        let earlier = self.proposals.lately_under(&key);
        self.propose(
            now,
            request,
            Some(Idempotency { key, earlier, proposal: None, searched: 0 }),
            out,
        )
    }

    pub fn expect_next_key(&mut self) {
        self.proposals.has_next_key = true;
    }

    pub(in crate::node) fn release_retractions(&mut self, now: Now) {
        self.proposals.pace.forget(now.uptime);
        if self.proposals.held.is_empty() {
            return;
        }
        let (mut sent, mut due) = (self.sent_by_subject(), Vec::new());
        for (id, &sent_max) in &self.proposals.held {
            let Some(held) = self.proposals.open_as(id) else { continue };
            let sent = sent.entry(subject(held.decision())).or_default();
            if *sent < sent_max {
                *sent += 1;
                due.push(*id);
            }
        }
        due.into_iter().for_each(|id| self.release(now, id));
    }

    fn release(&mut self, now: Now, id: Hash) {
        let Some(held) = self.proposals.open_as(&id).cloned() else { return };
        if self.log.failure.is_none()
            || self.proposals.pace.take(now.uptime, subject(held.decision()))
        {
            self.proposals.held.remove(&id);
            self.send_own(now, held);
        }
    }

    /// What the next start must be given, since the log may not have it.
    pub fn owed_and_unsaved(&self) -> Vec<Proposal> {
        // A log that has failed may be gone, with what it had saved.
        let is_unsaved = |it: &&Proposal| {
            self.log.failure.is_some() || self.proposals.saved_as(&it.id()).is_none()
        };
        self.owed().filter(is_unsaved).cloned().collect()
    }

    /// Takes over what an earlier start [owed](Node::owed_and_unsaved). Each keeps its id.
    pub fn owe_again(&mut self, now: Now, mut owed: Vec<Proposal>, out: &mut Vec<Effect>) {
        owed.retain(|it| {
            it.author() == self.me && is_retraction(it) && !self.ledger().is_spent(it)
        });
        for proposal in owed {
            let id = proposal.id();
            self.mend_log(out);
            self.hear_not_isolated(now, proposal.request(), out);
            self.reopen(proposal, out);
            self.release(now, id);
        }
    }

    /// For a node whose log has failed, and whose next key the fleet has taken. It can't start again
    /// with that, but must still send what it owes. It signs no event, so nothing else needs the key.
    pub fn carry_on_under(&mut self, now: Now, key: SecretKey, chain: &Chain) {
        assert!(self.log.failure.is_some(), "a node that votes changes its key only by starting");
        chain.successions().iter().for_each(|it| _ = self.sync.trust.follow(it.clone()));
        self.mesh.set_key(self.agreement.crypto.clone(), key.clone());
        self.key = key;
        for owed in Vec::from_iter(self.owed().cloned()) {
            let owed = Arc::new(owed.signed_with(&self.agreement.crypto, &self.key));
            self.proposals.replace(owed.clone());
            if !self.proposals.held.contains_key(&owed.id()) {
                self.send_own(now, owed);
            }
        }
    }

    /// Whether this is a pending retraction or stop of its own that other nodes may well not have. They then
    /// go on calling its turbine safe, and its speaker must find another way to stop the work.
    pub fn may_be_only_here(&self, now: Now, proposal: &Proposal) -> bool {
        proposal.decision().acts_while_pending()
            && proposal.author() == self.me
            && !self.ledger().is_spent(proposal)
            && (self.state(now) != State::Live
                || self.proposals.held.contains_key(&proposal.id())
                || self.pool.is_overdue_retraction(now.uptime, proposal.origin()))
    }

    /// The lockouts for which a retraction is pending here.
    pub fn being_retracted(&self) -> BTreeSet<Hash> {
        self.retracted_by(self.rivals())
    }

    pub(in crate::node) fn retracted_by<'a>(
        &self,
        pending: impl Iterator<Item = &'a Proposal>,
    ) -> BTreeSet<Hash> {
        let retracted = pending.flat_map(|it| self.ledger().would_retract(it));
        retracted.map(|lockout| lockout.id).collect()
    }

    /// The lockouts that a pending report of this node's own may yet call isolated.
    pub fn being_isolated(&self) -> impl Iterator<Item = &Lockout> {
        let isolation_reports = self.proposals.open().filter_map(|it| match *it.decision() {
            Decision::Isolation { lockout, after, .. } if !self.ledger().is_spent(it) => {
                Some((lockout, after))
            }
            _ => None,
        });
        let isolation_reports: Vec<_> = isolation_reports.collect();
        self.ledger().lockouts().filter(move |it| {
            let counts = |after| it.retraction.is_none_or(|last| after == Some(last));
            isolation_reports.iter().any(|&(lockout, after)| lockout == it.id && counts(after))
        })
    }

    fn owed(&self) -> impl Iterator<Item = &Proposal> {
        self.proposals.open().filter(|it| is_retraction(it) && !self.ledger().is_spent(it))
    }

    /// How many have been sent and are pending.
    fn sent_by_subject(&self) -> BTreeMap<&[u8], usize> {
        let mut counts = BTreeMap::new();
        for sent in self.proposals.not_held().filter(|it| is_retraction(it)) {
            *counts.entry(subject(sent.decision())).or_default() +=
                usize::from(!self.ledger().is_spent(sent));
        }
        counts
    }

    fn has_room_to_retract(&self, request: &Request) -> bool {
        let ledger = self.ledger();
        let turbine = match &request.decision {
            Decision::Retraction(Retracted::Turbine(name)) => ledger.own_spelling(name),
            _ => None,
        };
        let has_a_place = turbine.is_some_and(|it| ledger.lockout_on(it).is_some())
            && !self.owed().any(|it| stands_for(it, request));
        let limit = if has_a_place { FULL_FROM } else { RESERVED_FROM };
        (turbine.is_some() || self.owed().count() < CROWDED)
            && !self.proposals.is_ahead_by(limit, ledger)
    }
}

fn is_retraction(proposal: &Proposal) -> bool {
    matches!(proposal.decision(), Decision::Retraction(_))
}

/// The name or the id that a retraction gives.
fn subject(decision: &Decision) -> &[u8] {
    match decision {
        Decision::Retraction(Retracted::Turbine(name)) => name.as_bytes(),
        Decision::Retraction(Retracted::Lockout(id)) => &id.0,
        _ => &[],
    }
}

/// A person's may be granted where a plant's is not, and takes more to answer. One that is signed
/// stands for no other. The date of one that is not tells nothing.
fn stands_for(proposal: &Proposal, request: &Request) -> bool {
    let own = proposal.request();
    own.decision == request.decision
        && own.operator == request.operator
        && own.is_by_a_person() == request.is_by_a_person()
        && own.signatures() == request.signatures()
}
