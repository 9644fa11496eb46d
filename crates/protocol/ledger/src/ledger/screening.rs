//! Whether a node should sign a request at all, given what it knows to be final or pending.
//!
//! Safety never rests on this. It spares a crew from waiting on a request that is bound to lose,
//! above all in a cut, where the verdict may be days away.

use tidewatch_fleet::{Crypto, Hash, MemberId, Timestamp};

use super::Ledger;
use super::judging::{Effect, enclosed};
use crate::edition::Edition;
use crate::names::has_same_readings;
use crate::work::Case;
use crate::{
    Consent, Decision, Invalid, Lock, Lockout, Origin, Proposal, Refusal, Request, Restore,
    Safeguard, Scope, Signer, Stop, is_same_name,
};

impl Ledger {
    pub fn screen<'a>(
        &self,
        author: MemberId,
        request: &Request,
        now: Timestamp,
        pending: impl Iterator<Item = &'a Proposal>,
    ) -> Result<(), Refusal> {
        let is_signed = self.screen_draft(author, request, now, pending)?.is_empty();
        if is_signed { Ok(()) } else { Err(Refusal::SignatureNeeded) }
    }

    /// As `screen`, before all have signed. It says who has yet to.
    pub fn screen_draft<'a>(
        &self,
        author: MemberId,
        request: &Request,
        now: Timestamp,
        pending: impl Iterator<Item = &'a Proposal>,
    ) -> Result<Vec<Signer>, Refusal> {
        let (time, decision) = (now.max(self.agreed_time), &request.decision);
        let mut rivals = pending.filter(|it| !it.has_expired(time));
        let signers = match (self.would_grant(author, request, now), decision.cites()) {
            (Err(Refusal::NoSuchLockout), Some(lockout))
                if rivals.any(|it| it.grants().any(|id| id == lockout)) =>
            {
                return Err(Refusal::LockoutNotFinal { lockout });
            }
            (verdict, _) => verdict?,
        };
        if request.consent.is_some() && request.expires_at(now).is_some_and(|last| time > last) {
            return Err(Refusal::Expired);
        }
        // Rules 8 would grant it.
        if let Decision::Clear { dispatch } = *decision {
            self.work.ensure_crew_has_left_the_string(dispatch)?;
        }
        // A rival that is itself bound to lose blocks nothing, or a liar could block everything.
        let lockout = decision.cites().and_then(|grant| self.work.lockouts.around(grant));
        // A retraction that is made later could be ordered at that very position.
        if let Decision::Isolation { after, .. } = *decision
            && after > Some(self.position())
            && lockout.is_some_and(|it| it.retraction != after)
        {
            return Err(Refusal::Superseded);
        }
        let conflict = rivals.find_map(|rival| {
            let defeat = || self.defeat(lockout?, (author, request, now), rival);
            let doubt = || self.doubt((author, request, now), rival);
            let stop = || self.stop((author, request, now), rival);
            let refusal =
                self.clash(request, rival).or_else(defeat).or_else(doubt).or_else(stop)?;
            let unsigned = self.would_grant(rival.author(), rival.request(), now).ok()?;
            unsigned.is_empty().then_some(refusal)
        });
        conflict.map_or(Ok(signers), Err)
    }

    /// Whether a draft will still be small enough once these people have signed it too.
    pub fn ensure_room_to_sign(&self, draft: &Request, signers: &[Signer]) -> Result<(), Invalid> {
        let mut signed = draft.clone();
        if let Some((consent, register)) = signed.consent.as_mut().zip(self.register()) {
            let room = signers.iter().filter_map(|it| it.placeholder(register, &draft.decision));
            consent.signatures.extend(room);
        }
        signed.validate()
    }

    /// What a request that is not yet ordered is about, as things stand.
    pub fn scope(&self, request: &Request) -> Scope {
        let enclosed = enclosed(self.roster(), request);
        let about = enclosed.as_ref().map_or(request, Proposal::request);
        self.work.scope(about, Edition::of(self.roster()))
    }

    /// What people are to sign along with a request that is drafted at this time.
    pub fn consent(&self, request: &Request, at: Timestamp) -> Consent {
        let (turbine, crew) = (self.scope(request).turbine, self.work.crew(&request.decision));
        let mut after = self.work.retakes.last(&request.decision, None);
        after.extend(self.setting_for(&request.decision));
        after.extend(match &request.decision {
            _ if Edition::of(self.roster()) == Edition::Rules6 => None,
            Decision::Register(it) => Some(self.work.premise_of(it, Edition::of(self.roster()))),
            Decision::Retraction(_) => self.work.settings.receipt,
            Decision::StopWork { .. } => {
                self.work.supplement.as_ref().and_then(|it| it.departures.receipt())
            }
            Decision::Revoke { person } => self.work.key_premise(person),
            _ if request.with_lockout(Edition::of(self.roster())).is_some() => {
                self.work.first_fleet().map(|_| self.fleet)
            }
            _ => None,
        });
        Consent { at, turbine, crew: crew.cloned(), after, signatures: Vec::new() }
    }

    /// What `author` is to put in [`Request::after`]. For a lockout it is the id of a refounded
    /// fleet, which none that is made again can name. Otherwise it is the receipt of its own tokens'
    /// last withdrawal of the like, or else of the last setting of the time.
    pub fn receipt(&self, author: MemberId, decision: &Decision) -> Option<Hash> {
        match decision {
            Decision::Lockout { .. } | Decision::LockoutGroup { .. } => {
                self.work.first_fleet().map(|_| self.fleet)
            }
            _ => self
                .work
                .retakes
                .last(decision, Some(author))
                .first()
                .copied()
                .or(self.setting_for(decision)),
        }
    }

    /// What a proposal would withdraw, if it is a withdrawal that would now be granted.
    pub fn would_withdraw(&self, proposal: &Proposal) -> Option<Origin> {
        let Decision::Withdraw(enclosed) = proposal.decision() else { return None };
        let origin = enclosed.open()?.origin();
        let unsigned = self.would_grant(proposal.author(), proposal.request(), proposal.made());
        unsigned.is_ok_and(|signers| signers.is_empty()).then_some(origin)
    }

    /// A turbine's name as its lockout or the register has it, if that loses no reading of it.
    pub fn own_spelling(&self, given: &str) -> Option<&String> {
        let live = self.work.lockouts.all_on(given).map(|lockout| &lockout.turbine);
        let listed = self.register().and_then(|it| it.turbine(given).ok()).map(|it| &it.name);
        live.chain(listed).find(|name| has_same_readings(name, given))
    }

    /// The lockouts whose isolation report a proposal would take back, if it is a retraction that
    /// would be granted.
    pub fn would_retract(&self, proposal: &Proposal) -> Vec<&Lockout> {
        let decision = proposal.decision();
        if !matches!(decision, Decision::Retraction(_) | Decision::Doubt(_))
            || self.ensure_member(proposal.author(), decision).is_err()
        {
            return Vec::new();
        }
        let crypto = &Crypto::new(self.fleet);
        let case = self.case(crypto, self.roster(), proposal);
        let turbines = match decision {
            Decision::Retraction(it) => {
                self.work.with_other_parts(self.work.readings(it, &case).unwrap_or_default())
            }
            Decision::Doubt(it) if self.work.first_of(it, &case).is_some() => {
                Vec::from_iter(case.lost_bar().cloned())
            }
            _ => Vec::new(),
        };
        turbines.iter().filter_map(|turbine| self.lockout_on(turbine)).collect()
    }

    /// The stop that a pending proposal asks for, if a supervisor's signature on it holds and is unspent.
    pub fn would_stop(&self, proposal: &Proposal) -> Option<Stop> {
        let decision = proposal.decision();
        if !matches!(decision, Decision::StopWork { .. } | Decision::Reinstate(_)) {
            return None;
        }
        let crypto = &Crypto::new(self.fleet);
        let case = Case { time: proposal.made(), ..self.case(crypto, self.roster(), proposal) };
        self.ensure_member(case.author, decision).ok()?;
        self.ensure_signed(&case).ok()?;
        let stop = match decision {
            Decision::StopWork { group } => self.work.stop_of(group.as_ref(), &case),
            Decision::Reinstate(it) if let Safeguard::Stop(stop) = &**it => {
                self.work.first_reinstatement(it, &case)?;
                self.work.reinstated(stop)
            }
            _ => return None,
        };
        stop.ok().filter(|_| !self.is_spent(proposal))
    }

    /// The locks that a pending proposal would take off, or off their permit, if it were ordered at `now`.
    pub fn would_end_locks(&self, proposal: &Proposal, now: Timestamp) -> Vec<&Lock> {
        let (decision, request) = (proposal.decision(), proposal.request());
        let ends = |lock: &&Lock| match decision {
            Decision::LockOff { lock: id } => lock.id == *id,
            Decision::Override(order) => order.remove.contains(&lock.person),
            _ => true,
        };
        let ends_any = matches!(
            decision,
            Decision::LockOff { .. } | Decision::Override(_) | Decision::Relieve { .. }
        );
        let cited = decision.cites().filter(|_| ends_any && !proposal.has_expired(now));
        let Some(lockout) = cited.and_then(|it| self.work.lockouts.around(it)) else {
            return Vec::new();
        };
        let is_of_the_string = matches!(decision, Decision::Override(order) if order.release);
        let parts = self.work.other_parts(lockout).filter(|_| is_of_the_string).chain([lockout]);
        let unsigned = self.would_grant(proposal.author(), request, proposal.made());
        let counts = unsigned.is_ok_and(|it| it.is_empty()) && !self.is_spent(proposal);
        parts.flat_map(|it| &it.locks).filter(|it| counts && ends(it)).collect()
    }

    /// The lockouts that a proposal may yet put a hold on, if it is a restore that would be granted.
    pub fn would_hold(&self, proposal: &Proposal) -> impl Iterator<Item = &Lockout> {
        let restore = self.would_restore(proposal);
        restore.map(|it| self.work.lockouts.all_on(&it.turbine)).into_iter().flatten()
    }

    fn would_restore<'a>(&self, proposal: &'a Proposal) -> Option<&'a Restore> {
        let Decision::Restore(it) = proposal.decision() else { return None };
        let (restored, author) = (&self.work.restored, proposal.author());
        let counts = !self.former_fleets().is_empty()
            && self.roster().active(author).is_some()
            && restored.has_room(author)
            && !restored.contains(it.hold().id);
        counts.then_some(it)
    }

    fn would_grant(
        &self,
        author: MemberId,
        request: &Request,
        made: Timestamp,
    ) -> Result<Vec<Signer>, Refusal> {
        self.ensure_may_ask(author, request, made.max(self.agreed_time))?;
        self.screen_newcomer(author, request, made)
    }

    /// Whether this is a motion whose approvals the order would spend, whatever its verdict.
    pub fn would_spend(&self, author: MemberId, request: &Request) -> bool {
        // One that has lapsed must stay so if the time is set back, which only the order can see to.
        matches!(request.decision, Decision::Motion(_))
            && self.ensure_may_ask(author, request, Timestamp::default()).is_ok()
    }

    fn ensure_may_ask(
        &self,
        author: MemberId,
        request: &Request,
        time: Timestamp,
    ) -> Result<(), Refusal> {
        let crypto = &Crypto::new(self.fleet);
        self.ensure_member(author, &request.decision)?;
        request.decision.ensure_is_known_to(Edition::of(self.roster()))?;
        if let Decision::Motion(approved) = &request.decision {
            self.membership.check_approvals(
                crypto,
                approved,
                time.max(self.work.settings.motions_lapsed),
            )?;
            if !self.membership.may_bring(author, &approved.motion) {
                return Err(Refusal::WrongProposer);
            }
        }
        Ok(())
    }

    /// Who has yet to sign, for an author whose admission this ledger may not have reached.
    pub fn screen_newcomer(
        &self,
        author: MemberId,
        request: &Request,
        made: Timestamp,
    ) -> Result<Vec<Signer>, Refusal> {
        let (crypto, roster) = (&Crypto::new(self.fleet), self.roster());
        let time = made.max(self.agreed_time);
        let enclosed = enclosed(roster, request);
        let enclosed = enclosed.as_ref();
        let (id, is_restored, edition) = (Hash::ZERO, false, Edition::of(roster));
        let case = Case {
            crypto,
            roster,
            edition,
            time,
            id,
            author,
            made,
            request,
            enclosed,
            is_restored,
        };
        let signers = self.work.still_to_sign(&case)?;
        if let Decision::Retraction(it) = &request.decision
            && edition >= Edition::Rules8
            && self.work.is_a_strangers_plant(it, &case)
        {
            return Err(Refusal::NotPlatform);
        }
        // Before rules 8, what a retraction did turned on who signed it.
        let is_unsigned =
            matches!(request.decision, Decision::Retraction(_)) && !signers.is_empty();
        match is_unsigned {
            true if request.is_by_hand() => Err(Refusal::NotPlatform),
            true => Ok(signers),
            false => self.effect(&case).map(|_| signers),
        }
    }

    /// As `clash`, for two that act on one lockout or one group. The rules themselves say, on a copy of it.
    fn defeat(
        &self,
        lockout: &Lockout,
        (author, request, made): (MemberId, &Request, Timestamp),
        rival: &Proposal,
    ) -> Option<Refusal> {
        let cited = rival.decision().cites()?;
        let is_word =
            matches!(request.decision, Decision::Isolation { .. } | Decision::Retraction(_));
        if is_word || !request.decision.is_crew_work() || !self.work.is_tied_to(lockout, cited) {
            return None;
        }
        let (crypto, roster) = (&Crypto::new(self.fleet), self.roster());
        let Ok(Effect::Work(change)) = self.effect(&self.case(crypto, roster, rival)) else {
            return None;
        };
        let mut work = self.work.with_only(lockout);
        work.make(change, self.position(), self.agreed_time, Edition::of(roster));
        if work.lockouts.lockout(lockout.id).is_err() {
            return Some(Refusal::Releasing { release: rival.id() });
        }
        let (time, id) = (made.max(self.agreed_time), Hash::ZERO);
        let case = Case { time, id, author, made, request, ..self.case(crypto, roster, rival) };
        let verdict = work.still_to_sign(&case).and_then(|_| work.rule(&case));
        verdict.is_err().then(|| Refusal::AlreadyPending { proposal: rival.id() })
    }

    /// As `clash`, for a rival that is a doubt. Whoever has a key made void doubts it too.
    fn doubt(
        &self,
        (author, request, made): (MemberId, &Request, Timestamp),
        rival: &Proposal,
    ) -> Option<Refusal> {
        let Decision::Doubt(doubt) = rival.decision() else { return None };
        let crypto = &Crypto::new(self.fleet);
        let theirs = self.case(crypto, self.roster(), rival);
        let ours = Case { author, made, request, ..theirs };
        (self.work.first_of(doubt, &theirs).is_some() && self.work.rests_on(doubt, &ours))
            .then(|| Refusal::InDoubt { what: doubt.in_words() })
    }

    /// As `clash`, for a rival that is a stop.
    fn stop(
        &self,
        (author, request, made): (MemberId, &Request, Timestamp),
        rival: &Proposal,
    ) -> Option<Refusal> {
        let (stop, crypto) = (self.would_stop(rival)?, &Crypto::new(self.fleet));
        let ours = Case { author, made, request, ..self.case(crypto, self.roster(), rival) };
        self.work.sends_a_crew_under(&stop, &ours).then_some(Refusal::WorkStopped { stop: stop.id })
    }

    /// Why `request` would be refused if `rival` were granted first.
    fn clash(&self, request: &Request, rival: &Proposal) -> Option<Refusal> {
        use Decision::{Clear, Dispatch, Isolation, LockOn, Motion, Release, Relieve};
        let (decision, edition) = (&request.decision, Edition::of(self.roster()));
        let is_rivals = |ours: &String| {
            rival.request().locks_out(edition).iter().any(|theirs| is_same_name(ours, theirs))
        };
        let is_on =
            |lockout, grant| self.work.lockouts.around(grant).is_some_and(|it| it.id == lockout);
        let crews = decision.crew().zip(rival.decision().crew());
        Some(match (decision, rival.decision()) {
            _ if request.locks_out(edition).iter().any(is_rivals) => {
                Refusal::TurbineLocked { lockout: rival.id() }
            }
            (Dispatch { lockout: ours, .. }, Dispatch { lockout, .. }) if ours == lockout => {
                Refusal::LockoutHasCrew { dispatch: rival.id() }
            }
            _ if crews.is_some_and(|(ours, theirs)| is_same_name(ours, theirs)) => {
                Refusal::CrewBusy { dispatch: rival.id() }
            }
            (
                Dispatch { lockout: ours, crew } | Relieve { dispatch: ours, crew },
                LockOn { lockout, person },
            ) if self.work.is_of_crew(person, crew) && !is_on(*lockout, *ours) => {
                let theirs = self.work.lockouts.lockout(*lockout).ok();
                let turbine = theirs.filter(|it| !self.work.is_tied_to(it, *ours))?.turbine.clone();
                Refusal::CrewLockedOn { person: person.clone(), turbine, lock: rival.id() }
            }
            (Dispatch { lockout: ours, .. }, Release { lockout }) if ours == lockout => {
                Refusal::Releasing { release: rival.id() }
            }
            (Release { lockout: ours }, Dispatch { lockout, .. }) if ours == lockout => {
                Refusal::CrewAboard { dispatch: rival.id() }
            }
            (
                &Release { lockout: ours } | &Clear { dispatch: ours },
                LockOn { lockout, person },
            ) if is_on(*lockout, ours) => {
                Refusal::LockOn { person: person.clone(), lock: rival.id() }
            }
            (
                Clear { dispatch: ours } | Relieve { dispatch: ours, .. },
                Clear { dispatch } | Relieve { dispatch, .. },
            ) if ours == dispatch => Refusal::AlreadyPending { proposal: rival.id() },
            (Dispatch { crew, .. } | Relieve { crew, .. }, Decision::Restore(it))
                if it.grant.crew().is_some_and(|theirs| is_same_name(crew, theirs))
                    && self.would_restore(rival).is_some() =>
            {
                Refusal::AlreadyPending { proposal: rival.id() }
            }
            (
                Release { .. }
                | Clear { .. }
                | Dispatch { .. }
                | Relieve { .. }
                | Motion(_)
                | Decision::Override(_),
                Decision::Restore(_),
            ) if decision
                .cites()
                .is_some_and(|ours| self.would_hold(rival).any(|it| is_on(it.id, ours))) =>
            {
                Refusal::AlreadyPending { proposal: rival.id() }
            }
            (Motion(ours), Motion(theirs)) if ours.motion == theirs.motion => {
                Refusal::AlreadyPending { proposal: rival.id() }
            }
            (
                Isolation { lockout, .. } | Decision::ProveDead { lockout, .. },
                Decision::Retraction(_),
            ) => {
                self.would_retract(rival).iter().find(|it| it.id == *lockout)?;
                Refusal::Superseded
            }
            // The first may be final elsewhere, and an isolation report or a resume that names it
            // on its way.
            (ours, _) if ours.acts_while_pending() => return None,
            (ours, theirs) if ours == theirs => Refusal::AlreadyPending { proposal: rival.id() },
            _ => return None,
        })
    }
}
