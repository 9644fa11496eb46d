//! Giving each proposal its one verdict.

use std::sync::Arc;

use tidewatch_fleet::{Crypto, Hash, MemberId, PublicKey, Roster, Rules, Timestamp};

use super::time::Setting;
use super::{LEAD_MAX, Ledger};
use crate::edition::Edition;
use crate::membership::Membership;
use crate::once::repeats::Bars;
use crate::premise::Part;
use crate::work::{self, Case, LISTED_TURBINES_MAX};
use crate::{
    Act, Closed, Decision, Doubt, Entry, Forward, Lockout, Motion, Owner, Proposal, Refusal,
    Request, Restore, UnverifiedProposal, Vouch,
};

/// What granting a decision would do.
pub(super) enum Effect {
    Work(work::Change),
    Membership(Membership),
    Vouch(Vouch),
    Announce(Rules),
    SetTime(Setting),
    /// With the id of its hold. What it encloses is judged in the next entry.
    Restore(Hash),
    /// The proposal that it encloses is refused, in the next entry.
    Withdrawal,
    /// With the subject of its incident.
    Close(Hash, Closed),
}

impl Ledger {
    /// Judges what one winner orders. Replays, forgeries, stray motions, vouches, announcements,
    /// forwards and needless expulsions leave no entry. If the roster changes or the time is
    /// set, the epoch goes up by one. The whole head is judged by the rules that it began with.
    pub fn apply(
        &mut self,
        crypto: &Crypto,
        time: Timestamp,
        proposals: impl IntoIterator<Item = impl Into<UnverifiedProposal>>,
    ) -> Vec<Entry> {
        let verify = |it: UnverifiedProposal| it.verify_in(crypto, self.roster()).cloned();
        let mut proposals: Vec<_> =
            proposals.into_iter().map(Into::into).filter_map(verify).collect();
        // After a cut, a withdrawal comes together with what it withdraws, and should win.
        // So should a retraction or a stop, or what it bars would be a permit.
        proposals.sort_by_key(|it| {
            use Decision::*;
            !matches!(
                it.decision(),
                Withdraw(_) | Retraction(_) | StopWork { .. } | Forward(_) | Restore(_)
            )
        });
        let time = if time < Timestamp::UNKNOWN {
            let unspent = proposals.iter().filter(|it| !self.is_spent(it));
            let dates = unspent.flat_map(|it| dates(it, Edition::of(self.roster())));
            dates.filter(|&made| made <= time.after(LEAD_MAX)).fold(time, Timestamp::max)
        } else {
            self.set_time(Setting::at(self.agreed_time), Edition::of(self.roster()));
            self.note_outage();
            proposals.retain(|it| !self.awaits_a_known_time(it));
            self.agreed_time
        };
        let (before, mut entries) = (self.begin_head(time), Vec::new());
        proposals.iter().for_each(|it| self.judge_one(crypto, &before, it, &mut entries));
        self.end_head(&before);
        entries
    }

    /// Goes through entries of one agreed time again, as they were first judged.
    pub fn replay(&mut self, crypto: &Crypto, time: Timestamp, entries: &[Entry]) {
        // What was withdrawn gets its entry from its withdrawal.
        let ordered = entries.iter().filter(|entry| entry.refusal != Some(Refusal::Withdrawn));
        let before = self.begin_head(time);
        for entry @ Entry { proposal, refusal, .. } in ordered {
            // What was restored has had its entry from its restore.
            if entry.position <= self.position() && self.is_spent(proposal) {
                continue;
            }
            // An entry does not show that it was forwarded, but for its verdict.
            if *refusal == Some(Refusal::KeyReplaced) {
                let case = self.case(crypto, &before, proposal);
                self.watermarks.mark(proposal.origin(), proposal.made());
                self.record(&case, proposal, Err(Refusal::KeyReplaced), Some(Bars::Nothing));
                continue;
            }
            self.judge_one(crypto, &before, proposal, &mut Vec::new());
        }
        self.end_head(&before);
    }

    /// As `replay`, for entries that nothing vouches for. It says whether their authors signed them,
    /// and the rules give exactly those. If not, this ledger is spoilt.
    pub(crate) fn bears_out(&mut self, crypto: &Crypto, head: &[Entry]) -> bool {
        let mut order = self.order.clone();
        head.iter().for_each(|entry| drop(order.push(entry.hash())));
        // What another encloses gets its entry from that one.
        let signed: Vec<_> =
            head.iter().filter(|it| self.could_order(crypto, it)).cloned().collect();
        self.replay(crypto, head[0].agreed_time, &signed);
        self.order == order
    }

    /// Whether its proposal could have come to be judged, by itself or in a forward.
    fn could_order(&self, crypto: &Crypto, Entry { proposal, refusal, .. }: &Entry) -> bool {
        let Some(author) = self.roster().get(proposal.author()) else { return false };
        let opens = |&key: &PublicKey| {
            Forward::of(proposal, key)
                .and_then(|it| it.open(crypto, self.roster(), self.former_fleets()))
                .is_some_and(|it| it == *proposal)
        };
        let is_under_a_former_key = || author.former_keys.iter().any(opens);
        match refusal {
            Some(Refusal::KeyReplaced) => is_under_a_former_key(),
            _ if proposal.is_by(crypto, author.key) || opens(&author.key) => true,
            _ => (refusal.is_some() || proposal.decision().protects()) && is_under_a_former_key(),
        }
    }

    /// Gives the roster that the head is judged by.
    fn begin_head(&mut self, time: Timestamp) -> Arc<Roster> {
        self.under_rules_5 = None;
        self.agreed_time = self.agreed_time.max(time);
        if Edition::of(self.roster()) >= Edition::Rules8 {
            self.work.open_annex(self.fleet, self.position());
            self.work.open_supplement(self.position());
        }
        if Edition::of(self.roster()) >= Edition::Rules9 {
            self.work.open_safeguards();
        }
        self.roster().clone()
    }

    fn judge_one(
        &mut self,
        crypto: &Crypto,
        before: &Roster,
        proposal: &Proposal,
        entries: &mut Vec<Entry>,
    ) {
        if self.watermarks.cover(&proposal.origin(), proposal.made())
            || self.work.withdrawn.contains(proposal)
            || self.work.forwarded.contains(proposal)
        {
            return;
        }
        // A second proposal under one origin is not judged, but must stay spent like the first.
        let is_second = self.has_judged(&proposal.origin());
        self.watermarks.mark(proposal.origin(), proposal.made());
        if is_second || self.is_stray_motion(proposal) {
            return;
        }
        match proposal.decision() {
            Decision::Forward(forward) => {
                if let Some(it) = forward.open(crypto, before, self.former_fleets()) {
                    let via = (proposal.author(), forward.key);
                    self.judge_forwarded(crypto, before, &it, via, false, entries);
                }
            }
            Decision::Restore(restore) => self.restore(crypto, before, proposal, restore, entries),
            Decision::Void(void) => {
                if let Some(proof) = self.work.proof_of(void, &self.case(crypto, before, proposal))
                    && self.roster().active(proposal.author()).is_some()
                {
                    self.work.restored.insert(proof, proposal.author());
                    self.decide(crypto, before, proposal, None, false, entries);
                    self.work.spend_doubt(void, crypto);
                }
            }
            Decision::Doubt(doubt) => {
                if let Some(once) = self.work.first_of(doubt, &self.case(crypto, before, proposal))
                    && self.roster().active(proposal.author()).is_some()
                {
                    self.work.restored.insert(once, proposal.author());
                    self.decide(crypto, before, proposal, None, false, entries);
                }
            }
            Decision::Reinstate(it) => {
                let case = self.case(crypto, before, proposal);
                if let Some(once) = self.work.first_reinstatement(it, &case)
                    && self.roster().active(proposal.author()).is_some()
                {
                    self.work.restored.insert(once, proposal.author());
                    self.decide(crypto, before, proposal, None, false, entries);
                }
            }
            _ => self.decide(crypto, before, proposal, None, false, entries),
        }
    }

    fn judge_forwarded(
        &mut self,
        crypto: &Crypto,
        before: &Roster,
        forwarded: &Proposal,
        via @ (_, key): (MemberId, PublicKey),
        is_restored: bool,
        entries: &mut Vec<Entry>,
    ) {
        if before.members[forwarded.author().index()].key == key {
            if !self.is_spent(forwarded) && !self.is_stray_motion(forwarded) {
                self.watermarks.mark(forwarded.origin(), forwarded.made());
                self.decide(crypto, before, forwarded, None, is_restored, entries);
            }
        } else if self.takes_forward(crypto, forwarded, via) {
            self.work.forwarded.insert(forwarded, via);
            self.decide(crypto, before, forwarded, Some(via), is_restored, entries);
        }
    }

    /// Of many survivors that bring the same, only the first gets an entry.
    fn restore(
        &mut self,
        crypto: &Crypto,
        before: &Roster,
        proposal: &Proposal,
        restore: &Restore,
        entries: &mut Vec<Entry>,
    ) {
        let open = |it: &Forward| Some((it.open_restored(before, self.former_fleets())?, it.key));
        let enclosed = restore.forward.as_ref().and_then(open);
        let enclosed = enclosed.filter(|(it, _)| it.id() == restore.grant.id && !self.is_spent(it));
        let is_known = enclosed.is_none() && self.work.restored.contains(restore.hold().id);
        if is_known || self.former_fleets().is_empty() {
            return;
        }
        let case = self.case(crypto, before, proposal);
        let verdict = self.judge(&case, proposal);
        let is_granted = verdict.is_ok();
        entries.extend(self.record(&case, proposal, verdict, None));
        if is_granted {
            if let Some((enclosed, key)) = enclosed {
                self.judge_forwarded(crypto, before, &enclosed, (case.author, key), true, entries);
            }
            let position = self.position();
            self.work.uphold(restore, &case, position);
        }
    }

    fn end_head(&mut self, before: &Arc<Roster>) {
        let time_set = self.time_to_set.take().map(|to| self.set_time(to, Edition::of(before)));
        // Rounds that are under way carry the old time.
        if self.roster() != before || time_set.is_some() {
            Arc::make_mut(&mut self.membership.roster).epoch += 1;
            for (id, member) in self.membership.roster.iter() {
                if before.get(id).is_some_and(|was| was.key != member.key) {
                    self.watermarks.rekey(id, member);
                }
            }
        }
    }

    /// Gives its verdict to a proposal that has had none, and to what that withdraws.
    fn decide(
        &mut self,
        crypto: &Crypto,
        before: &Roster,
        proposal: &Proposal,
        forwarded_by: Option<(MemberId, PublicKey)>,
        is_restored: bool,
        entries: &mut Vec<Entry>,
    ) {
        let enclosed = enclosed(before, proposal.request());
        let case = Case {
            enclosed: enclosed.as_ref(),
            is_restored,
            ..self.case(crypto, before, proposal)
        };
        let mut verdict = self.judge(&case, proposal);
        if forwarded_by.is_some() && !proposal.decision().protects() {
            verdict = verdict.and(Err(Refusal::KeyReplaced));
        }
        // Only the order can say this, since a node that is behind may not know the grant at all. It
        // voids the signer's tries all the same: a liar may be keeping that grant back.
        if let Some(withdrawn) = enclosed.as_ref().filter(|_| verdict.is_ok())
            && case.edition >= Edition::Rules7
            && self.work.is_done(withdrawn, case.edition)
        {
            self.work.heed_withdrawal(&case, withdrawn, forwarded_by.is_some());
            verdict = Err(Refusal::DoneOtherwise);
        }
        let is_granted = verdict.is_ok();
        let bars = match forwarded_by {
            None => Bars::All,
            Some(_) if is_granted => Bars::same_as(proposal),
            Some(_) => Bars::Nothing,
        };
        entries.extend(self.record(&case, proposal, verdict, Some(bars)));
        if let Some(withdrawn) = enclosed.as_ref().filter(|_| is_granted) {
            // Only its author's word may spend an origin: on the withdrawal, or within it.
            let bars = if let Some(via) = forwarded_by {
                self.work.forwarded.insert(withdrawn, via);
                Some(Bars::Nothing).filter(|_| withdrawn.author() == proposal.author())
            } else if withdrawn.author() == proposal.author() || withdrawn.verify(crypto, before) {
                self.watermarks.mark(withdrawn.origin(), withdrawn.made());
                Some(Bars::All)
            } else {
                self.work.withdrawn.insert(withdrawn, proposal.author());
                None
            };
            self.work.heed_withdrawal(&case, withdrawn, forwarded_by.is_some());
            let case = self.case(crypto, before, withdrawn);
            entries.extend(self.record(&case, withdrawn, Err(Refusal::Withdrawn), bars));
        }
    }

    /// A motion needs its approvals, or a thief's copy without them would pass for its verdict.
    fn takes_forward(
        &self,
        crypto: &Crypto,
        proposal: &Proposal,
        (via, key): (MemberId, PublicKey),
    ) -> bool {
        let is_approved = |it| {
            let verdict = self.membership.check_approvals(crypto, it, Timestamp::default());
            verdict.is_ok() && !self.is_stray_motion(proposal)
        };
        self.may_forward(via, key)
            && !self.is_spent(proposal)
            && !matches!(proposal.decision(), Decision::Motion(it) if !is_approved(it))
    }

    pub(super) fn case<'a>(
        &self,
        crypto: &'a Crypto,
        roster: &'a Roster,
        proposal: &'a Proposal,
    ) -> Case<'a> {
        let (id, author, made) = (proposal.id(), proposal.author(), proposal.made());
        let (time, request) = (self.agreed_time, proposal.request());
        let edition = Edition::of(roster);
        Case {
            crypto,
            roster,
            edition,
            time,
            id,
            author,
            made,
            request,
            enclosed: None,
            is_restored: false,
        }
    }

    /// No honest member proposes one, and an entry for it would pass for the motion's verdict.
    fn is_stray_motion(&self, proposal: &Proposal) -> bool {
        matches!(proposal.decision(), Decision::Motion(approved)
            if !self.membership.may_bring(proposal.author(), &approved.motion))
    }

    fn judge(&mut self, case: &Case, proposal: &Proposal) -> Result<Effect, Refusal> {
        self.open_annex(case);
        // First, so that no other refusal leaves the approvals fit for another try.
        let approvals = match proposal.decision() {
            Decision::Motion(it) => {
                let times = (case.time, &mut self.work.settings.motions_lapsed);
                self.membership.use_up(case.crypto, it, proposal, times)
            }
            _ => Ok(()),
        };
        if !(case.is_restored && self.work.lost.contains(case.author)) {
            self.ensure_member(case.author, proposal.decision())?;
        }
        self.ensure_first(proposal)?;
        approvals?;
        if self.may_repeat_unseen(proposal) && !self.is_spared(case, proposal) {
            return Err(Refusal::TooOld);
        }
        if proposal.has_expired(case.time) && !self.is_a_former_fleets_revocation(proposal) {
            return Err(Refusal::Expired);
        }
        if Some(case.time) < proposal.earliest() {
            return Err(Refusal::DatedAhead);
        }
        self.ensure_signed(case)?;
        self.effect(case)
    }

    /// Whether it is judged though it may be a repeat. Whoever asked for a lock or a revocation may be relying
    /// on it. So one is refused only if a first try could have been granted, and what it did since undone.
    fn is_spared(&self, case: &Case, proposal: &Proposal) -> bool {
        let (annex, searched) = (&self.work.annex, Some(self.searched_by(proposal)));
        match proposal.decision() {
            _ if case.is_restored => true,
            Decision::Lockout { .. } | Decision::LockoutGroup { .. } => {
                case.edition == Edition::Rules6
            }
            Decision::LockOn { lockout, person } => {
                annex.locks_off.last(*lockout, person) <= searched
            }
            Decision::Revoke { person } => annex.revisions.of(Part::Key, person) <= searched,
            decision => decision.protects(),
        }
    }

    fn open_annex(&mut self, case: &Case) {
        if case.edition >= Edition::Rules7 {
            self.work.open_annex(self.fleet, self.position());
        }
    }

    /// It may have been final there, and its key must not sign again because a refounding took long.
    fn is_a_former_fleets_revocation(&self, proposal: &Proposal) -> bool {
        let author = self.roster().get(proposal.author());
        let keys = || author.into_iter().flat_map(|it| it.former_keys.iter().chain([&it.key]));
        let is_for = |&fleet| keys().any(|&key| proposal.is_by(&Crypto::new(fleet), key));
        matches!(proposal.decision(), Decision::Revoke { .. })
            && self.former_fleets().iter().any(is_for)
    }

    fn ensure_first(&self, proposal: &Proposal) -> Result<(), Refusal> {
        let first = self.work.repeats.first(proposal);
        first.map_or(Ok(()), |position| Err(Refusal::Repeated { position }))
    }

    /// What a member that was lost had saved still counts, if it makes people safer.
    pub(super) fn ensure_member(
        &self,
        author: MemberId,
        decision: &Decision,
    ) -> Result<(), Refusal> {
        let counts = self.roster().active(author).is_some()
            || self.work.lost.contains(author) && decision.protects();
        if counts { Ok(()) } else { Err(Refusal::NotAMember) }
    }

    pub(super) fn ensure_signed(&self, case: &Case) -> Result<(), Refusal> {
        let is_signed = self.work.still_to_sign(case)?.is_empty();
        if is_signed { Ok(()) } else { Err(Refusal::SignatureNeeded) }
    }

    /// Carries out a verdict. People's signatures are spent by a refusal too. So is an idempotency
    /// key, if there is its author's word for it.
    fn record(
        &mut self,
        case: &Case,
        proposal: &Proposal,
        verdict: Result<Effect, Refusal>,
        bars: Option<Bars>,
    ) -> Option<Entry> {
        self.open_annex(case);
        let (position, agreed_time) = (self.position() + 1, case.time);
        let about = case.enclosed.unwrap_or(proposal).request();
        let mut scope = self.work.scope(about, case.edition);
        let refusal = verdict.as_ref().err().cloned();
        if let (Decision::Retraction(it), Ok(_)) = (proposal.decision(), &verdict) {
            let all = self.work.with_other_parts(self.work.readings(it, case).unwrap_or_default());
            let said = self.membership.readiness.said(case.author, case.roster);
            if Edition::of_rules(said) < case.edition.min(Edition::Rules7)
                && !case.request.is_by_a_person()
            {
                self.work.uncheck(&all);
            }
            // Its first reading may be a turbine that its author does not speak for.
            if case.edition >= Edition::Rules7 && scope.turbine.iter().any(|it| !all.contains(it)) {
                (scope.turbine, scope.crew) = (all.first().cloned(), None);
            }
            scope.retracted.extend(all.into_iter().filter(|it| Some(it) != scope.turbine.as_ref()));
            scope.retracted.dedup();
            scope.retracted.truncate(LISTED_TURBINES_MAX);
        }
        if let Decision::Retraction(it) = proposal.decision() {
            if refusal == Some(Refusal::NoSuchLockout) {
                self.work.await_lockout(it, case);
            }
            self.work.note_retraction(it, refusal.as_ref(), position, case);
        }
        self.work.note_stop(refusal.as_ref(), position, case);
        scope.signed_by = self.work.spend_signatures(case);
        match verdict {
            Ok(Effect::Work(change)) => {
                self.work.note_safeguards(case);
                self.work.make(change, position, case.time, case.edition);
                Doubt::ended_by(proposal.decision())
                    .iter()
                    .for_each(|it| self.work.restored.end_doubt(it));
            }
            Ok(Effect::Membership(next)) => {
                let expulsions = next.expulsions.iter().skip(self.expulsions().len());
                scope.expelled = expulsions.flat_map(|it| it.members.iter()).collect();
                let before = std::mem::replace(&mut self.membership, next).roster;
                scope.retracted =
                    self.work.heed_departures(&before, &self.membership.roster, position);
            }
            Ok(Effect::Vouch(vouch)) => {
                let shares =
                    (case.edition >= Edition::Rules7).then_some(&mut self.work.annex.vouched);
                self.vouches.hear(case.author, vouch, &self.membership.roster, shares)
            }
            Ok(Effect::Announce(rules)) => {
                self.membership.hear_announcement(case.author, rules, case.time)
            }
            Ok(Effect::SetTime(to)) => self.time_to_set = Some(to),
            Ok(Effect::Restore(hold)) => self.work.restored.insert(hold, case.author),
            Ok(Effect::Close(subject, closed)) => self.close_incident(subject, closed),
            Err(Refusal::FalseEvidence) => _ = self.membership.discredited.insert(case.author),
            Ok(Effect::Withdrawal) | Err(_) => {}
        }
        match proposal.decision() {
            // Hundreds of nodes may report one fork, and the order needs it once.
            Decision::Expel(_) if refusal.is_some() => return None,
            Decision::Vouch(_) | Decision::Announce(_) | Decision::Recall(_) => return None,
            _ => {}
        }
        scope.is_hold = case.is_restored && self.work.lockouts.hold(case.id).is_some();
        let bars = bars.filter(|_| self.work.repeats.first(proposal).is_none());
        scope.earlier_keyed =
            bars.and_then(|it| self.work.repeats.insert(proposal, position, it, case.edition));
        scope.boarding =
            scope.turbine.as_ref().and_then(|it| self.work.boarding(it, position, case));
        let entry = Entry { position, proposal: proposal.clone(), agreed_time, refusal, scope };
        self.order.push(entry.hash());
        self.note_incidents(&entry);
        Some(entry)
    }

    /// By the rules alone, whoever asked.
    pub(super) fn effect(&self, case: &Case) -> Result<Effect, Refusal> {
        match &case.request.decision {
            Decision::Expel(evidence) => self
                .membership
                .expelling(case.crypto, (case.id, case.author), evidence, case.time)
                .map(Effect::Membership),
            Decision::Forward(_) => Err(Refusal::KeyReplaced),
            &Decision::Announce(rules) => Ok(Effect::Announce(rules)),
            Decision::Recall(_) => Err(Refusal::TooOld),
            Decision::Restore(restore) => match self.work.restored.has_room(case.author) {
                true => Ok(Effect::Restore(restore.hold().id)),
                false => Err(Refusal::TooManyLockouts),
            },
            Decision::Close(it) => self.closing(it).map(|(it, by)| Effect::Close(it, by)),
            Decision::Vouch(vouch) => Ok(Effect::Vouch(vouch.clone())),
            Decision::Motion(approved) => {
                let effect = self.enact(&approved.motion.act, case)?;
                match case.edition >= Edition::Rules7 && self.has_overtaken(&approved.motion) {
                    true => Err(Refusal::Overtaken),
                    false => Ok(effect),
                }
            }
            Decision::Withdraw(_) => {
                let enclosed = case.enclosed.ok_or(Refusal::NotWithdrawable)?;
                // Its node could have had the same signatures ordered under another origin.
                if self.is_spent(enclosed) || self.work.has_spent_signature(&case.of(enclosed)) {
                    return Err(Refusal::TooLate { decision: enclosed.id() });
                }
                self.ensure_first(enclosed)?;
                Ok(Effect::Withdrawal)
            }
            // Its platform may have left earlier in this head.
            _ if !case.request.locks_out(case.edition).is_empty() => {
                self.work.rule(&Case { roster: self.roster(), ..*case }).map(Effect::Work)
            }
            _ => self.work.rule(case).map(Effect::Work),
        }
    }

    /// Whether it has a premise that no longer holds.
    pub fn has_overtaken(&self, motion: &Motion) -> bool {
        let now = match &motion.act {
            Act::Register(amendment) => {
                Some(self.work.premise_of(amendment, Edition::of(self.roster())))
            }
            Act::Override { grant } => {
                self.work.lockouts.around(grant.id).map(|it| Lockout::premise(it.arrivals))
            }
            _ => None,
        };
        motion.premise().is_some_and(|then| Some(then) != now)
    }

    fn enact(&self, act: &Act, case: &Case) -> Result<Effect, Refusal> {
        let (work, before) = (&self.work, case.roster);
        act.grant().map(|grant| work.check_grant(grant)).transpose()?;
        let change = match act {
            Act::Handover { grant, to } if work.register.is_some() => {
                work.lockouts.hand_over(grant.id, work.grantee(to)?)
            }
            Act::Handover { grant, to } => {
                work.lockouts.hand_over(grant.id, Owner::Token(self.membership.active(to)?, None))
            }
            Act::Override { grant } => work.end(grant.id),
            Act::Register(amendment) => return work.amend(amendment, case).map(Effect::Work),
            &Act::SetTime { to } => {
                return Ok(Effect::SetTime(Setting::of(to, case.request, case.time, case.edition)));
            }
            act => return self.membership.amended(act, before, case.time).map(Effect::Membership),
        };
        change.map(work::Change::Lockouts).map(Effect::Work)
    }
}

/// Its own, and those of what it encloses. At most, a forward holds a withdrawal, and that a third.
fn dates(proposal: &Proposal, edition: Edition) -> impl Iterator<Item = Timestamp> + use<> {
    let within = move |it: &Proposal| match it.decision() {
        Decision::Withdraw(enclosed) => enclosed.open_under(edition),
        Decision::Forward(forward) => forward.proposal.open_under(edition),
        Decision::Restore(restore) => restore.forward.as_ref()?.proposal.open_under(edition),
        _ => None,
    };
    std::iter::successors(Some(proposal.clone()), within).take(3).map(|it| it.made())
}

/// What a withdrawal encloses, if that is well formed and of a kind that can be withdrawn. Nobody
/// is yet known to have signed it.
pub(super) fn enclosed(roster: &Roster, request: &Request) -> Option<Proposal> {
    let Decision::Withdraw(enclosed) = &request.decision else { return None };
    let proposal =
        enclosed.open_under(Edition::of(roster)).filter(|it| roster.get(it.author()).is_some())?;
    proposal.request().validate().ok()?;
    let decision = proposal.decision();
    (decision.is_crew_work()
        && !decision.acts_while_pending()
        && !matches!(decision, Decision::Withdraw(_)))
    .then_some(proposal)
}
