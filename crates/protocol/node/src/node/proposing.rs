//! Whether this node signs what a client asks for, and how it dates that.

use std::sync::Arc;
use std::time::Duration;

use tidewatch_fleet::{Hash, IncarnationId, MemberId, Now, Timestamp, codec};
use tidewatch_ledger::{
    CLOCK_ERROR_MAX, Decision, Enclosed, Entry, KeyHash, Once, Origin, Proposal, Refusal, Request,
    Signer,
};

use super::isolation::early_locks;
use super::{Node, Stage};
use crate::archive::{Archive, Idempotency, Keyed, Task};
use crate::pool::{Entrusted, Verified};
use crate::rounds::has_burst;
use crate::{Effect, ProposeError, Ticket};

/// A proposal block has won by then, unless something is amiss.
const PROPOSAL_BLOCK_WAIT_MAX: Duration = Duration::from_secs(6);
/// No sound disk takes this long, and a client may soon give up.
const FLUSH_DOUBTED_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "it is made for one answer, and never stored")]
pub enum Known {
    Pending(Proposal),
    Ordered(Entry),
}

impl Known {
    pub fn proposal(&self) -> &Proposal {
        match self {
            Known::Pending(proposal) | Known::Ordered(Entry { proposal, .. }) => proposal,
        }
    }
}

impl Node {
    /// Signs a proposal. It may be acknowledged once [`Effect::Saved`] follows with its id. For a
    /// retraction that is [`Node::repeated`], it is the id of the renewal.
    pub fn propose(
        &mut self,
        now: Now,
        mut request: Request,
        idempotency: Option<Idempotency>,
        out: &mut Vec<Effect>,
    ) -> Result<Hash, ProposeError> {
        self.name_its_turbine(&mut request);
        self.hear_not_isolated(now, &request, out);
        let receipt = self.ledger().receipt(self.me, &request.decision);
        request.after = receipt.or(early_locks::mark_of(&request));
        request.validate()?;
        self.mend_log(out);
        let earlier = idempotency.as_ref().map_or(Ok(None), |it| self.earlier(it, out));
        let repeated = earlier.clone().ok().flatten().filter(|it| it.was_for(&request));
        if let Some(repeated) = repeated {
            let pooled = || self.own_pending().find(|it| it.id() == repeated.id).cloned();
            let copy = idempotency.as_ref().and_then(|it| it.proposal.clone()).or_else(pooled);
            copy.into_iter().for_each(|copy| self.reopen(copy, out));
        }
        if let Decision::Retraction(_) = request.decision {
            // A person's signature covers the reason.
            let repeated = repeated.filter(|_| request.signatures().is_empty());
            request.reason = repeated.map(|it| format!("repeat of {}", it.id)).or(request.reason);
            // A key that is in use goes on naming its first decision.
            return self.retract(now, request, idempotency.filter(|_| earlier == Ok(None)), out);
        }
        if let Some(earlier) = earlier? {
            return self.proposals.repeat(earlier, &request, &self.log, out);
        }
        if let Some(failure) = &self.log.failure {
            return Err(ProposeError::Disk(failure.clone()));
        }
        self.ensure_fit_for(&request.decision)?;
        if let Some(idempotency) = &idempotency {
            self.ensure_key_is_new(idempotency, &request, out)?;
        }
        let (ledger, made) = (&self.agreement.ledger, self.date_for(now, &request.decision));
        match ledger.screen(self.me, &request, made, self.rivals()) {
            Err(Refusal::NotAMember) if self.is_ledger_behind_roster() => {}
            // Only the order can refuse a motion for good. Turned away here, it could be brought again.
            Err(refusal)
                if !matches!(refusal, Refusal::AlreadyPending { .. })
                    && ledger.would_spend(self.me, &request) => {}
            // Rules 6 would grant it.
            Ok(()) if matches!(&request.decision, Decision::Motion(it) if ledger.has_overtaken(&it.motion)) =>
            {
                return Err(self.refusing(Refusal::Overtaken));
            }
            verdict => verdict.map_err(|refusal| self.refusing(refusal))?,
        }
        self.ensure_can_date(&request)?;
        if !self.proposals.has_room_for(&request.decision, ledger) {
            let oldest = self.pool.fresh_by(self.me).map(|(_, since)| since).min();
            let has_moved = oldest.is_some_and(|since| self.rounds.progress.since > since);
            let is_ordering = has_moved && self.do_rounds_go_on(now);
            return Err(if is_ordering { ProposeError::Flooded } else { ProposeError::Overloaded });
        }
        Ok(self.sign_proposal(now, request, idempotency, out))
    }

    /// Who has yet to sign a request, if it breaks no rule.
    pub fn screen_draft(&self, now: Now, request: &Request) -> Result<Vec<Signer>, ProposeError> {
        request.validate()?;
        self.ensure_fit_for(&request.decision)?;
        let made = self.date_for(now, &request.decision);
        let after = self.ledger().receipt(self.me, &request.decision);
        let request = &Request { after, ..request.clone() };
        let signers = self.screen_as_member(request, made).map_err(|it| self.refusing(it))?;
        self.ledger().ensure_room_to_sign(request, &signers)?;
        let is_unsigned = request.signatures().is_empty() && !signers.is_empty();
        match &request.decision {
            _ if !is_unsigned => self.ensure_can_date(request).map(|()| signers),
            Decision::Revoke { .. } if !self.is_date_sure(now) => Err(ProposeError::UnsureDate),
            guard if guard.is_guard() && self.has_no_date(now) => Err(ProposeError::NoDate),
            _ => self.ensure_can_date(request).map(|()| signers),
        }
    }

    /// What people have signed bears its date already.
    fn ensure_can_date(&self, request: &Request) -> Result<(), ProposeError> {
        let needs_date = request.decision.goes_stale() && request.signatures().is_empty();
        if needs_date && self.has_lost_count_of_time() {
            Err(ProposeError::TimeUnknown)
        } else {
            Ok(())
        }
    }

    pub(super) fn screen_as_member(
        &self,
        request: &Request,
        made: Timestamp,
    ) -> Result<Vec<Signer>, Refusal> {
        match self.ledger().screen_draft(self.me, request, made, self.rivals()) {
            Err(Refusal::NotAMember) if self.is_ledger_behind_roster() => {
                self.ledger().screen_newcomer(self.me, request, made)
            }
            signers => signers,
        }
    }

    /// A node that has lost its past can't tell a repeat from a new request, nor date either, and what
    /// it left pending would protect nobody. A retraction does protect, and is right however often it comes.
    fn ensure_fit_for(&self, decision: &Decision) -> Result<(), ProposeError> {
        match decision {
            Decision::Retraction(_) => Ok(()),
            _ if self.is_on_a_suspect_disk() => Err(ProposeError::LostDisk),
            _ => Ok(()),
        }
    }

    /// For a key that is neither on this disk nor in the ledger. The ledger forgets old ones, so the
    /// archive must have all of this member's entries that far.
    fn ensure_key_is_new(
        &self,
        idempotency: &Idempotency,
        request: &Request,
        out: &mut Vec<Effect>,
    ) -> Result<(), ProposeError> {
        let forgotten = self.ledger().keys_forgotten(self.me);
        if idempotency.searched < forgotten && !self.is_a_drafts(idempotency, request) {
            out.push(Effect::Archive(Task::FindKeys(forgotten)));
            return Err(ProposeError::LacksKeys);
        }
        Ok(())
    }

    /// Only these very signatures can have had a draft's key, and they serve once.
    fn is_a_drafts(&self, idempotency: &Idempotency, request: &Request) -> bool {
        request.consent.is_some()
            && idempotency.key == request.draft_key(self.ledger().first_fleet(), self.me)
    }

    /// Its disk is empty and its clock unset. A signature that is dated by that would be
    /// taken for one that was used long ago, once it had waited out the cut.
    fn has_no_date(&self, now: Now) -> bool {
        !self.has_been_live()
            && self.ledger().position() == 0
            && now.wall.after(CLOCK_ERROR_MAX) < self.proposals.founded
    }

    /// A newcomer's ledger has then yet to reach its own admission.
    pub(super) fn is_ledger_behind_roster(&self) -> bool {
        self.ledger().roster().epoch < self.sync.trust.roster().epoch
    }

    /// Names this start in the origins of what it signs, whatever their [`Memory`](tidewatch_ledger::Memory).
    pub fn start_id(&self) -> IncarnationId {
        self.proposals.drawn()
    }

    /// How many proposals this start has signed, and how many of this node's are open. Every verdict on one of
    /// them changes the pair.
    pub fn own_proposal_counts(&self) -> (u64, usize) {
        self.proposals.counts()
    }

    /// Until then its disk may be old or empty.
    pub fn has_been_live(&self) -> bool {
        self.freshness.proven().is_some()
    }

    /// A refusal is taken for an answer, so it is not given on the disk's word alone.
    fn refusing(&self, refusal: Refusal) -> ProposeError {
        let is_own = refusal.conflicts_with().is_some_and(|id| self.proposals.is_since_start(id));
        match self.has_been_live() || is_own {
            true => ProposeError::Refused(refusal),
            false => ProposeError::NotCurrent(refusal),
        }
    }

    pub(super) fn rivals(&self) -> impl Iterator<Item = &Proposal> {
        let unpooled = self.proposals.unflushed().chain(self.proposals.held());
        self.pending().chain(unpooled.map(Arc::as_ref))
    }

    /// Uses up an origin, and gives the date that goes with it.
    pub(super) fn next_origin(&mut self, now: Now, decision: &Decision) -> (Origin, Timestamp) {
        let made = self.date_for(now, decision);
        (self.proposals.next_origin(made, &self.agreement.ledger, self.has_been_live()), made)
    }

    pub(super) fn sign_proposal(
        &mut self,
        now: Now,
        request: Request,
        idempotency: Option<Idempotency>,
        out: &mut Vec<Effect>,
    ) -> Hash {
        let (origin, made) = self.next_origin(now, &request.decision);
        // The archive has been searched as far as the ledger has forgotten, and the ledger from there.
        let once = |it: &Idempotency| Once {
            key: KeyHash::of(&it.key),
            searched: if self.is_a_drafts(it, &request) {
                u64::MAX
            } else {
                self.ledger().position()
            },
        };
        let (crypto, key) = (&self.agreement.crypto, idempotency.as_ref().map(once));
        let proposal = Arc::new(Proposal::sign_once(crypto, &self.key, origin, made, request, key));
        let id = proposal.id();
        self.note_own_report(now, &proposal);
        self.save_coverages(out);
        self.proposals.save(proposal, idempotency.map(|it| it.key), &mut self.log, out);
        id
    }

    /// For what the node proposes with no client asking.
    pub(super) fn propose_unasked(&mut self, now: Now, decision: Decision, out: &mut Vec<Effect>) {
        self.sign_proposal(now, Request::by("tidewatch", decision), None, out);
    }

    /// A saved proposal whose verdict has not reached this node. Once it has, the archive knows it.
    pub fn undecided(&self, id: &Hash) -> Option<&Proposal> {
        let own = self.proposals.saved_as(id).map(Arc::as_ref);
        own.or_else(|| self.pending().find(|proposal| proposal.id() == *id))
    }

    /// Whether this proposal is here, saved or not, and this node's ledger has yet to judge it.
    pub fn is_awaiting(&self, id: Hash) -> bool {
        self.rivals().any(|it| it.id() == id && !self.ledger().is_spent(it))
    }

    /// For a caller that runs the archive itself.
    pub fn decision(&self, id: &Hash, archive: &Archive) -> Option<Known> {
        let ordered = archive.entry(id).map(Known::Ordered);
        ordered.or_else(|| self.undecided(id).cloned().map(Known::Pending))
    }

    /// Every member's proposals that this node has heard of and not yet seen judged.
    pub fn pending(&self) -> impl Iterator<Item = &Proposal> {
        let is_signed_again =
            |it: &Proposal| self.pool.proposal(it.origin()).is_some_and(|new| new.id() == it.id());
        let stranded = self.proposals.forwarding.proposals().filter(move |it| !is_signed_again(it));
        let pooled = self.pool.proposals().map(|(proposal, _)| proposal);
        pooled
            .chain(stranded)
            .chain(&self.proposals.unchecked)
            .map(Arc::as_ref)
            .chain(self.proposals.forwarding.being_restored(self.ledger()))
    }

    /// This node's own whose flush has failed, or hangs. They are neither saved nor sent, but the disk may
    /// have them all the same, and then they will be. So people must be shown them.
    pub fn in_doubt(&self, now: Now) -> impl Iterator<Item = &Proposal> {
        self.proposals.unflushed().map(Arc::as_ref).filter(move |it| {
            let waited = self.date_for(now, it.decision()).since(it.made());
            (self.log.failure.is_some() || waited >= FLUSH_DOUBTED_AFTER)
                && !it.decision().is_unasked()
                && !self.ledger().is_spent(it)
                && self.undecided(&it.id()).is_none()
        })
    }

    pub(super) fn release_proposals(&mut self, now: Now, flushed: Ticket, out: &mut Vec<Effect>) {
        self.proposals.flushed(flushed, out).into_iter().for_each(|it| self.send_own(now, it));
    }

    /// Unless it is a retraction that has gone ahead of its flush.
    pub(super) fn send_own(&mut self, now: Now, proposal: Arc<Proposal>) {
        let has_gone = matches!(proposal.decision(), Decision::Retraction(_))
            && (self.pool.proposal(proposal.origin()).is_some_and(|it| *it == proposal)
                || self.ledger().is_spent(&proposal));
        if !has_gone {
            self.pool.insert(now.uptime, Verified::Proposal(proposal.clone()), true);
            self.pool.heed_withdrawal(&proposal, &self.agreement.ledger);
            if self.may_be_only_here(now, &proposal) {
                self.pool.urge(proposal.origin());
            }
        }
    }

    /// Pushes this node's own that no proposal block will see to, oldest first, as far as its share
    /// allows.
    fn push_own(&mut self, now: Now) {
        let mut unsent =
            Vec::from_iter(self.pool.fresh_by(self.me).map(|(it, at)| (at, it.clone())));
        let may_propose_in = self.is_in_the_rounds(now) && !has_burst(self.me, &self.pool);
        unsent.retain(|(since, it)| {
            let is_left_to_a_proposal_block = || {
                may_propose_in
                    && now.uptime < *since + PROPOSAL_BLOCK_WAIT_MAX
                    && self.rounds.will_propose_for(now, it, &self.agreement, &self.mesh)
            };
            self.pool.is_surplus(it.origin()) && !is_left_to_a_proposal_block()
        });
        if unsent.is_empty() || !self.pool.may_push(self.me) {
            // Other work has used up the share, and stops and retractions have a way of their own.
            return unsent.iter().for_each(|(_, it)| self.pool.urge(it.origin()));
        }
        let withheld = self.pool.withheld();
        unsent.retain(|(_, it)| !withheld.contains(&it.origin()));
        unsent.sort_by_key(|(since, it)| (!it.decision().acts_while_pending(), *since));
        let (mut pushed, mut bytes) = (Vec::new(), 0);
        for (_, proposal) in unsent {
            let Stage { rounds, scene, .. } = self.stage(now);
            if !rounds.may_push_after(bytes, &scene) || !self.pool.may_push(self.me) {
                break;
            }
            bytes += codec::encoded_len(&proposal);
            self.pool.pushed(now.uptime, &proposal);
            pushed.push(proposal);
        }
        let Stage { rounds, scene, .. } = self.stage(now);
        rounds.push_own(pushed, scene);
    }

    pub(super) fn receive_entrusted(&mut self, now: Now, from: MemberId, mut came: Entrusted) {
        came.proposals.truncate(Entrusted::PROPOSALS_MAX);
        came.proposals
            .retain(|unverified| self.take_pushed(now, unverified) && !unverified.is_bulky());
        self.rounds.spread_entrusted(from, came, &self.mesh);
    }

    /// The decision that was made under an idempotency key.
    pub fn recall(
        &self,
        idempotency: &Idempotency,
        out: &mut Vec<Effect>,
    ) -> Result<Option<Hash>, ProposeError> {
        Ok(self.earlier(idempotency, out)?.map(|earlier| earlier.id))
    }

    /// The same, if it was made for this very request.
    pub fn repeated(&self, idempotency: &Idempotency, request: &Request) -> Option<Hash> {
        let earlier = self.earlier(idempotency, &mut Vec::new()).ok()??;
        earlier.was_for(request).then_some(earlier.id)
    }

    /// What this disk has not noted, the fleet may have: in the order, or pending.
    fn earlier(
        &self,
        idempotency: &Idempotency,
        out: &mut Vec<Effect>,
    ) -> Result<Option<Keyed>, ProposeError> {
        let key = KeyHash::of(&idempotency.key);
        let pending = || self.own_pending().find(|it| it.asked_under() == Some(key)).map(Keyed::of);
        match self.proposals.noted(idempotency).or_else(pending) {
            Some(earlier) if earlier.is_left_out => Err(ProposeError::LeftOut(earlier.id)),
            None if let Some(position) = self.ledger().position_under(self.me, key) => {
                out.push(Effect::Archive(Task::Hurry(position)));
                Err(ProposeError::Fetching(position))
            }
            earlier => Ok(earlier),
        }
    }

    /// From the log, or from a neighbour.
    pub(super) fn own_pending(&self) -> impl Iterator<Item = &Proposal> {
        let pooled = self.pool.proposals().map(|(it, _)| it.as_ref());
        self.proposals.open().chain(pooled.filter(|it| it.author() == self.me))
    }

    /// Takes back a proposal that the log has lost. Peers may have it, so it keeps its id.
    pub(super) fn reopen(&mut self, proposal: Proposal, out: &mut Vec<Effect>) {
        if !self.proposals.is_open(&proposal.id()) && !self.ledger().is_spent(&proposal) {
            let proposal = proposal.signed_with(&self.agreement.crypto, &self.key);
            self.proposals.save(proposal.into(), None, &mut self.log, out);
        }
    }

    /// On an empty disk, rules 5 signed under a key that they had not looked up, and left that to the fleet.
    /// Rules 6 would grant such a lockout again, so its node withdraws it.
    fn check_inherited_lockouts(&mut self, now: Now, out: &mut Vec<Effect>) {
        if !self.has_rules() {
            return;
        }
        for lockout in std::mem::take(&mut self.proposals.unchecked) {
            if self.ledger().is_spent(&lockout) {
                continue;
            }
            if self.ledger().may_repeat_unseen(&lockout) {
                let withdrawal = Decision::Withdraw(Enclosed::of(&lockout));
                let request = Request {
                    reason: Some("it may repeat a request that the fleet has forgotten".into()),
                    ..Request::by(&lockout.request().operator, withdrawal)
                };
                self.sign_proposal(now, request, None, out);
            } else {
                self.pool.insert_backlog(now.uptime, lockout);
            }
        }
    }

    /// A request that lacks signatures, as a proposal for one of its people to withdraw. It is neither saved
    /// nor sent. None if no person's withdrawal of it could be granted.
    pub fn sign_to_withdraw(&mut self, now: Now, request: Request) -> Option<Proposal> {
        self.proposals.has_room_for(&request.decision, self.ledger()).then_some(())?;
        let (origin, made) = self.next_origin(now, &request.decision);
        let proposal = Proposal::sign(&self.agreement.crypto, &self.key, origin, made, request);
        let mut withdrawal = Request::by("tidewatch", Decision::Withdraw(Enclosed::of(&proposal)));
        withdrawal.consent = Some(self.ledger().consent(&withdrawal, made).into());
        self.screen_draft(now, &withdrawal).is_ok_and(|it| !it.is_empty()).then_some(proposal)
    }

    /// Logs the proposals of others that have come, and forwards those whose authors can't see them through.
    pub(super) fn keep_for_others(&mut self, now: Now, out: &mut Vec<Effect>) {
        self.check_inherited_lockouts(now, out);
        self.review_strangers(now, out);
        self.push_own(now);
        let mut arrivals = self.pool.take_arrivals();
        arrivals.retain(|it| self.proposals.must_hold(it) && self.log.failure.is_none());
        self.log.reach(now.uptime, self.agreement.ledger.position());
        self.log.hold(now.uptime, arrivals.into_iter(), out);
        for forward in
            self.proposals.forwards_due(now.uptime, &self.agreement.ledger, &self.pool, &self.log)
        {
            self.propose_unasked(now, forward, out);
        }
    }

    pub(super) fn strand(&mut self, now: Now, is_stranded: impl Fn(&Proposal) -> bool) {
        let held = (&self.agreement, &mut self.pool);
        self.proposals.forwarding.strand(now.uptime, held, &mut self.rng, is_stranded);
    }
}
