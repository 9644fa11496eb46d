//! Who may ask for what.
//!
//! With a register, whatever takes protection away needs people's own signatures, so a captured
//! node that holds no person's key can take none away.

use tidewatch_fleet::{Crypto, Hash, MemberId};

use super::{Case, Work};
use crate::consent::Signatory;
use crate::edition::Edition::{self, Rules7};
use crate::once::retakes::Asker;
use crate::once::spent::Signed;
use crate::{
    Approval, Decision, Doubt, Lockout, Owner, Person, PersonalKey, PersonalSignature, Proposal,
    Refusal, Request, Role, Signer, Void, is_same_name,
};

enum Authority {
    AnyToken,
    /// A token at this node, and of this name if one is given.
    Token(MemberId, Option<String>),
    People(Vec<Signer>),
}

impl From<&Owner> for Authority {
    fn from(owner: &Owner) -> Authority {
        match owner.clone() {
            Owner::Token(member, name) => Authority::Token(member, name),
            Owner::Person(name) => Authority::People(vec![Signer::OneOf(vec![name])]),
        }
    }
}

/// With no register any member gives an isolation report, and readers then listen for that member's
/// silence alone. So it may not take the place of another's, unless it has heard the plant and that
/// one has not.
fn ensure_may_speak_in_a_trial(
    live: &Lockout,
    is_a_plants: bool,
    case: &Case,
) -> Result<(), Refusal> {
    if let Some(person) = live.reported_by.clone().filter(|_| is_a_plants) {
        return Err(Refusal::ReportedByHand { person });
    }
    let stands = live
        .isolation
        .as_ref()
        .filter(|it| it.isolated && it.by != case.author && (it.source.is_some() || !is_a_plants));
    let giver = stands.and_then(|it| case.roster.active(it.by));
    giver.map_or(Ok(()), |it| Err(Refusal::AnothersWord { member: it.name.clone() }))
}

impl Work {
    /// Who is needed, and what to say to anyone else.
    fn authority(&self, case: &Case) -> Result<(Authority, Refusal), Refusal> {
        use Authority::{AnyToken, People, Token};
        let name = |name: &str| Ok::<_, Refusal>(self.register()?.person(name)?.name.clone());
        let only = |person: &str| name(person).map(|name| Signer::OneOf(vec![name]));
        let controllers = || vec![Signer::Role(Role::Controller); 2];
        let lockouts = &self.lockouts;
        Ok(match &case.request.decision {
            Decision::EndHold { hold, overrides: false } => {
                ((&hold.owner).into(), Refusal::NotOwner)
            }
            // It must not be told that it has freed a turbine, nor that its grant has ended.
            Decision::Release { lockout: id }
            | Decision::Clear { dispatch: id }
            | Decision::LockOff { lock: id }
                if lockouts.hold(*id).is_some() =>
            {
                return Err(Refusal::Held { hold: *id });
            }
            Decision::Lockout { .. } | Decision::Dispatch { .. } if self.register.is_some() => {
                (People(vec![Signer::Role(Role::Supervisor)]), Refusal::NotSupervisor)
            }
            Decision::LockoutGroup { .. } | Decision::StopWork { .. } => {
                self.register()?;
                (People(vec![Signer::Role(Role::Supervisor)]), Refusal::NotSupervisor)
            }
            Decision::Resume { .. } => {
                self.register()?;
                (People(vec![Signer::Role(Role::Controller)]), Refusal::NotController)
            }
            Decision::Extend { grant } => match lockouts.owner(*grant)?.clone() {
                Owner::Person(it) => {
                    (People(vec![Signer::PersonOrController(it)]), Refusal::NotDispatcher)
                }
                token => ((&token).into(), Refusal::NotDispatcher),
            },
            it @ (Decision::Clear { dispatch } | Decision::Relieve { dispatch, .. }) => {
                let dispatcher = &lockouts.live_dispatch(*dispatch)?.1.dispatcher;
                // A relief sends a crew, so it takes the role that a dispatch does.
                if let Some(register) = &self.register
                    && it.crew().is_some()
                    && case.edition >= Rules7
                {
                    let row = dispatcher.person().and_then(|it| register.person(it).ok());
                    row.filter(|it| it.role >= Role::Supervisor).ok_or(Refusal::NotSupervisor)?;
                }
                (dispatcher.into(), Refusal::NotDispatcher)
            }
            Decision::Release { lockout } => {
                ((&lockouts.lockout(*lockout)?.holder).into(), Refusal::NotHolder)
            }
            Decision::LockOn { person, .. } => (People(vec![only(person)?]), Refusal::NotOwner),
            Decision::LockOff { lock } => {
                (People(vec![only(&lockouts.live_lock(*lock)?.1.person)?]), Refusal::NotOwner)
            }
            Decision::Handover { grant, to } => {
                let from = lockouts.owner(*grant)?;
                let (from, to) = (only(from.person().ok_or(Refusal::NotHolder)?)?, only(to)?);
                if from == to {
                    return Err(Refusal::SamePerson);
                }
                (People(vec![from, to]), Refusal::NotHolder)
            }
            Decision::Override(_) | Decision::Register(_) | Decision::EndHold { .. } => {
                self.register()?;
                (People(controllers()), Refusal::NotController)
            }
            Decision::Enrol { person, .. } => {
                let signers = [vec![Signer::NewKey(name(person)?)], controllers()].concat();
                (People(signers), Refusal::NotController)
            }
            Decision::Revoke { person } => {
                (People(vec![Signer::PersonOrController(name(person)?)]), Refusal::NotController)
            }
            Decision::Isolation { lockout, .. } if self.register.is_some() => {
                let lockout = lockouts.lockout(*lockout)?;
                let turbine = self.register()?.turbine(&lockout.turbine)?;
                let platform = turbine.platform.as_ref().and_then(|it| case.roster.by_name(it));
                let is_signed = case.edition >= Rules7 && !case.request.signatures().is_empty();
                match &lockout.reported_by {
                    _ if platform != Some(case.author) => return Err(Refusal::NotPlatform),
                    None if !is_signed => (AnyToken, Refusal::NotPlatform),
                    Some(person) if case.request.consent.is_none() => {
                        return Err(Refusal::ReportedLive { person: person.clone() });
                    }
                    _ => (People(vec![Signer::Role(Role::Supervisor)]), Refusal::NotSupervisor),
                }
            }
            Decision::Isolation { lockout, source, .. }
                if case.edition >= Rules7
                    && let Ok(live) = lockouts.lockout(*lockout) =>
            {
                ensure_may_speak_in_a_trial(live, source.is_some(), case)?;
                (AnyToken, Refusal::NotOwner)
            }
            Decision::ProveDead { person, .. } => {
                self.grantee(person)?;
                (
                    People(vec![only(person)?, Signer::Role(Role::Controller)]),
                    Refusal::NotController,
                )
            }
            Decision::Withdraw(_) => {
                let enclosed = case.enclosed.ok_or(Refusal::NotWithdrawable)?;
                let (request, author) = (enclosed.request(), enclosed.author());
                // Only the very signature that is to be spent shows that this is what its owner
                // signed, and not a copy that its node has spoilt or stripped to be withdrawn instead.
                let (withdrawal, case) = (case.request, case.of(enclosed));
                let signed = self.enrolled_signatories(&case);
                let signers: Vec<_> = signed.iter().map(|it| it.person.name.clone()).collect();
                if !signers.is_empty() {
                    return Ok((People(vec![Signer::OneOf(signers)]), Refusal::NotOwner));
                }
                let is_blank = withdrawal.consent.is_some() && self.stands_for_every_try(&case);
                match self.authority(&case) {
                    _ if !request.signatures().is_empty() => return Err(Refusal::NotWithdrawable),
                    Ok(owner @ (People(_), _)) if is_blank => owner,
                    Ok((People(_), _)) => return Err(Refusal::NotWithdrawable),
                    Err(_) if is_blank && !withdrawal.signatures().is_empty() => {
                        return Err(Refusal::DoneOtherwise);
                    }
                    _ => (Token(author, Some(request.operator.clone())), Refusal::NotOwner),
                }
            }
            _ => (AnyToken, Refusal::NotOwner),
        })
    }

    /// Whether it is a blank request to end a grant, which nobody has signed. Its owner withdraws that in
    /// place of one that waits at a node which they can't reach. It voids every try of theirs, so no node
    /// gains by passing it off for the one that they signed.
    fn stands_for_every_try(&self, enclosed: &Case) -> bool {
        enclosed.edition >= Rules7
            && enclosed.request.consent.is_none()
            && enclosed.request.decision.ends().is_some()
    }

    /// Who has yet to sign. It fails if a token or a signature is there that should not be.
    pub fn still_to_sign(&self, case: &Case) -> Result<Vec<Signer>, Refusal> {
        if let Decision::Retraction(it) = &case.request.decision {
            return self.still_to_report(it, case);
        }
        self.check_names(case)?;
        let (authority, refusal) = self.authority(case)?;
        let mut needed = match authority {
            Authority::Token(member, name)
                if member != case.author
                    || name.as_ref().is_some_and(|it| *it != case.request.operator) =>
            {
                return Err(refusal);
            }
            Authority::AnyToken | Authority::Token(..) => Vec::new(),
            Authority::People(needed) => needed,
        };
        let Request { decision, consent, after, .. } = case.request;
        // A setting clears all other receipts, so a token may name any that there is.
        let is_since = |setting| match consent {
            Some(consent) => consent.after.contains(&setting),
            None => after.is_some_and(|it| it == setting || self.retakes.has(it)),
        };
        if !case.is_restored && !self.settings.receipt_for(decision).is_none_or(is_since) {
            return Err(Refusal::TimeWasSet);
        }
        let tokens = Asker::Tokens(case.author);
        let is_taken_back = self.retakes.voids(decision, &tokens, after.as_slice())
            || self.retakes.may_have_voided(decision, case.author, case.made);
        if needed.is_empty() && is_taken_back {
            return Err(Refusal::TakenBack);
        }
        let Some(consent) = consent else { return Ok(needed) };
        let mut counted = Vec::new();
        for (signatory, (_, signature)) in self.signatories(case).zip(&consent.signatures) {
            let signatory = signatory?;
            if signatory.is_spent {
                let is_used = |key| self.spent.remembers(key, self.challenge(case).1);
                let is_used = signatory.person.key.as_ref().is_some_and(is_used);
                return Err(if is_used { Refusal::SignatureUsed } else { Refusal::TooOld });
            }
            let origin = self.register()?.signing_origin();
            if self.needs_signing_page(decision, case.edition)
                && signature.is_of_a_console(origin, case.edition)
            {
                return Err(Refusal::SigningPageNeeded { origin: origin.map(String::from) });
            }
            if !signatory.has_new_key && !decision.protects() {
                self.ensure_no_doubt(Doubt::of(signatory.person))?;
            }
            if counted.contains(&signatory) {
                return Err(Refusal::SamePerson);
            }
            let place = needed.iter().position(|signer| signer.admits(signatory));
            needed.remove(place.ok_or_else(|| refusal.clone())?);
            counted.push(signatory);
        }
        let about = case.enclosed.map_or(case.request, Proposal::request);
        let turbine = self.scope(about, case.edition).turbine;
        // The grant that names the turbine may have been unknown where a withdrawal was drafted, or
        // have ended while that was on its way.
        let is_unplaced = case.enclosed.is_some_and(|it| !self.stands_for_every_try(&case.of(it)))
            && (consent.turbine.is_none() || turbine.is_none());
        let is_of_its_crew = consent.crew.as_ref() == self.crew(&case.request.decision);
        if consent.turbine != turbine && !is_unplaced || !is_of_its_crew {
            return Err(Refusal::NotAsSigned);
        }
        let mut people = counted.iter().map(|it| Asker::Person(it.person.name.clone()));
        if people.any(|it| self.retakes.voids(decision, &it, &consent.after)) {
            let is_told_apart = case.edition >= Rules7;
            return Err(if is_told_apart {
                Refusal::SignerTookBack
            } else {
                Refusal::SignatureUsed
            });
        }
        Ok(needed)
    }

    /// Whether things stand as if this had been granted. People go back up on a final withdrawal, so
    /// one is too late then, whichever request did it.
    pub fn is_done(&self, proposal: &Proposal, edition: Edition) -> bool {
        use Decision::*;
        let request @ Request { decision, consent, .. } = proposal.request();
        let asked = request.intended(proposal.made());
        let live = match request.with_lockout(edition) {
            Some(turbine) => self.lockouts.on(turbine),
            None => decision.cites().and_then(|grant| self.lockouts.around(grant)),
        };
        let is = |owner: &Owner, name| owner.person().is_some_and(|it| is_same_name(it, name));
        match (decision, live) {
            (Enrol { person, key }, _) => self
                .register()
                .and_then(|it| it.person(person))
                .is_ok_and(|it| it.key.as_ref() == Some(key)),
            (LockOff { .. } | Clear { .. } | Release { .. } | Relieve { .. }, None) => true,
            (EndHold { .. } | Override(_), None) => true,
            (Dispatch { crew, .. }, Some(live)) => {
                live.dispatch.as_ref().is_some_and(|it| is_same_name(&it.crew, crew))
            }
            (Handover { grant, to }, Some(live)) => {
                live.as_holds().any(|it| it.id == *grant && is(&it.owner, to))
            }
            (Override(order), Some(live)) if order.remove.is_empty() => {
                order.to.as_ref().is_some_and(|to| is(&live.holder, to))
            }
            (Override(order), Some(live)) => {
                order.remove.iter().any(|person| live.locks.iter().all(|it| it.person != *person))
            }
            (Register(rows), _) => self.register().is_ok_and(|register| {
                let premise = self.premise_of(rows, Rules7);
                let plants = rows.plants.iter().map(|(it, has)| self.has_a_plant(it) == Some(*has));
                let mut parts = register.has_parts_of(rows).chain(plants);
                // A sheet may have rows that change nothing.
                match consent.iter().any(|it| it.after.contains(&premise)) {
                    true => parts.all(|it| it),
                    false => parts.any(|it| it),
                }
            }),
            (Isolation { .. }, Some(live)) => {
                live.isolation.as_ref().is_some_and(|it| it.isolated && it.said > asked)
            }
            (ProveDead { .. }, Some(live)) => {
                live.proved_dead.as_ref().is_some_and(|it| it.until > asked)
            }
            (
                LockOff { .. } | Clear { .. } | Release { .. } | Relieve { .. } | EndHold { .. },
                Some(_),
            ) => false,
            (Dispatch { .. } | Handover { .. } | Isolation { .. } | ProveDead { .. }, None) => {
                false
            }
            (Resume { stop, .. }, _) => self.stops().all(|it| it.id != *stop),
            // No other try of these can put anyone at risk.
            (Lockout { .. } | LockOn { .. } | Revoke { .. } | OfferKey { .. }, _) => false,
            (LockoutGroup { .. } | Extend { .. } | RenewPermit { .. } | Close(_), _) => false,
            // These can't be withdrawn.
            (StopWork { .. }, _) => false,
            (Withdraw(_) | Retraction(_) | Motion(_) | Expel(_) | Vouch(_) | Announce(_), _) => {
                false
            }
            (Forward(_) | Recall(_) | Restore(_) | Decision::Void(_) | Decision::Doubt(_), _) => {
                false
            }
            (Reinstate(_), _) => false,
        }
    }

    /// For a withdrawal that holds. Its signer's other signatures of the same go with it.
    /// So do a token's other tries, unless it was forwarded: a thief could void the next key's.
    pub fn heed_withdrawal(&mut self, case: &Case, withdrawn: &Proposal, is_forwarded: bool) {
        let (decision, withdrawal) = (withdrawn.decision(), (case.id, case.time, case.edition));
        if case.request.signatures().is_empty() {
            if !is_forwarded && decision.cites().is_some() {
                self.retakes.insert(
                    decision,
                    Asker::Tokens(case.author),
                    withdrawal,
                    &self.lockouts,
                );
            }
            return;
        }
        let authority = self.authority(&case.of(withdrawn));
        let may_ask = |it: &Signatory| match &authority {
            Ok((Authority::People(needed), _)) => needed.iter().any(|signer| signer.admits(*it)),
            Ok(_) => false,
            // Its node may be keeping the grant back too.
            Err(_) => true,
        };
        if let Some(signer) = self.enrolled_signatories(case).into_iter().find(may_ask) {
            let person = Asker::Person(signer.person.name.clone());
            self.retakes.insert(decision, person, withdrawal, &self.lockouts);
        }
    }

    /// A node's console can give a passkey another request than it shows. So a passkey that is used
    /// there signs only what would do no harm if it were that other. Until there is a page to use, it
    /// also sends a crew and ends an older grant.
    pub fn needs_signing_page(&self, decision: &Decision, edition: Edition) -> bool {
        use Decision::*;
        let is_older = |grant| self.older_grants.contains(&grant);
        let has_page = self.register().is_ok_and(|it| it.signing_origin().is_some());
        match decision {
            _ if has_page && edition >= Rules7 => !decision.protects(),
            Dispatch { .. } => false,
            LockOff { .. } | Clear { .. } | Release { .. } | EndHold { .. } => {
                !decision.cites().is_some_and(is_older)
            }
            // An older lockout may have newer locks and a newer crew.
            Override(order) => !self.lockouts.lockout(order.lockout).is_ok_and(|live| {
                let locks = live.locks.iter().filter(|it| order.remove.contains(&it.person));
                let crew = live.dispatch.iter().filter(|_| order.release || order.to.is_some());
                locks.map(|it| it.id).chain(crew.map(|it| it.id)).chain([live.id]).all(is_older)
            }),
            _ => !decision.protects(),
        }
    }

    pub(super) fn holds(
        &self,
        case: &Case,
        signature: &PersonalSignature,
        key: &PersonalKey,
    ) -> bool {
        let first = self.first_fleet().map(Crypto::new);
        let (crypto, challenge) = (first.as_ref().unwrap_or(case.crypto), self.challenge(case).0);
        let signed =
            Hash::of("personal signature", &(challenge, signature, key, case.edition as u8));
        self.register().is_ok_and(|it| {
            it.check_once(signed, || {
                signature.holds(crypto, it, key, (case.request, challenge), case.edition)
            })
        })
    }

    pub(super) fn challenge(&self, case: &Case) -> (Hash, Signed) {
        let fleet = self.first_fleet().unwrap_or(case.crypto.fleet());
        let challenge = case.request.challenge(fleet, case.author);
        (challenge, Signed::new(case.request.intended(case.made), case.author, challenge))
    }

    /// For each signature, whose it is, if it holds.
    fn signatories(&self, case: &Case) -> impl Iterator<Item = Result<Signatory<'_>, Refusal>> {
        case.request.signatures().iter().map(move |(name, signature)| {
            let register = self.register()?;
            let (person, (_, signed)) = (register.person(name)?, self.challenge(case));
            let holds = |key| self.holds(case, signature, key);
            let has_new_key = matches!(&case.request.decision, Decision::Enrol { person: enrolled, key }
                if register.person(enrolled) == Ok(person) && holds(key));
            if *name != person.name || !has_new_key && !person.key.as_ref().is_some_and(holds) {
                return Err(Refusal::BadSignature { person: name.clone() });
            }
            let is_spent = person.key.as_ref().is_some_and(|key| self.spent.contains(key, signed));
            Ok(Signatory { person, has_new_key, is_spent: is_spent && !has_new_key })
        })
    }

    /// Those whose signatures hold under their enrolled keys, whatever stands beside them. Anyone
    /// can sign with a key of their own making, and that must move nothing of the person's.
    fn enrolled_signatories(&self, case: &Case) -> Vec<Signatory<'_>> {
        self.signatories(case).flatten().filter(|it| !it.has_new_key).collect()
    }

    /// This person's key and role, if it has their signature and does not only protect.
    pub(super) fn signers_behind(&self, name: &str, case: &Case) -> Vec<Doubt> {
        let is_named = case.request.signatures().iter().any(|(it, _)| it == name);
        if !is_named || case.request.decision.protects() {
            return Vec::new();
        }
        let signed = self.enrolled_signatories(case).into_iter();
        signed.filter(|it| it.person.name == name).flat_map(|it| Doubt::of(it.person)).collect()
    }

    /// What shows that the key was ended, if it does and has not served before. Its signature may be
    /// spent, since this fleet may have refused it as pending.
    pub fn proof_of(&self, Void { person, key, by }: &Void, case: &Case) -> Option<Hash> {
        let (by, since) = (by.open_under(case.edition)?, self.restored.since?);
        by.request().validate().ok()?;
        let (case, person) = (case.of(&by), self.register().ok()?.person(person).ok()?);
        let is_controller = |it: &Signatory| it.person.role == Role::Controller;
        let (signed, is_authorised) = match by.decision() {
            Decision::Motion(it) => {
                let (stewards, motion) = (&case.roster.stewards, it.motion.hash());
                let is_for = |&fleet| {
                    Approval::suffice(&it.approvals, &Crypto::new(fleet), stewards, motion).is_ok()
                };
                (motion, self.former_fleets.iter().any(is_for))
            }
            _ => (
                self.challenge(&case).0,
                self.enrolled_signatories(&case).iter().any(is_controller),
            ),
        };
        let proof = Hash::of("void", &(&person.name, signed));
        let holds = person.key.as_ref() == Some(key)
            && by.decision().ends_key(&person.name, key)
            && !by.has_expired(since)
            && !self.restored.contains(proof)
            && is_authorised;
        holds.then_some(proof)
    }

    pub fn has_spent_signature(&self, case: &Case) -> bool {
        self.enrolled_signatories(case).iter().any(|it| it.is_spent)
    }

    /// Says whose they were.
    pub fn spend_signatures(&mut self, case: &Case) -> Vec<String> {
        if let Decision::Retraction(it) = &case.request.decision {
            return Vec::from_iter(self.spend_report(it, case));
        }
        let mut spent = Vec::new();
        let unspent = self.enrolled_signatories(case).into_iter().filter(|it| !it.is_spent);
        for Person { name, key, .. } in Vec::from_iter(unspent.map(|it| it.person.clone())) {
            if let Some(key) = key.filter(|_| !spent.contains(&name)) {
                self.spent.insert(&name, &key, self.challenge(case).1, case);
                spent.push(name);
            }
        }
        spent
    }

    /// Whose a new grant would be.
    pub(super) fn asker(&self, case: &Case) -> Owner {
        match case.request.signatures().first() {
            Some((name, _)) => Owner::Person(name.clone()),
            None => Owner::Token(case.author, Some(case.request.operator.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::Timestamp;

    use super::*;
    use crate::lockouts::Change;
    use crate::{Dispatch, Lock, Lockout, Override};

    #[test]
    fn an_override_of_an_older_lockout_ends_no_newer_grant_but_on_the_signing_page() {
        let (id, since) = (|name: &str| Hash::of("grant", name), Timestamp(0));
        let lock = |it: &str| Lock { id: id(it), person: it.into(), since, relieved: None };
        let (crew, sam) = ("C1".into(), Owner::Person("sam".into()));
        let live = Lockout {
            id: id("T1"),
            turbine: "T1".into(),
            holder: sam.clone(),
            reason: None,
            since,
            due: None,
            dispatch: Some(Dispatch { id: id("C1"), crew, dispatcher: sam, since, due: since }),
            locks: vec![lock("ada"), lock("bo")],
            holds: Vec::new(),
            arrivals: 3,
            needs_isolation: false,
            isolation: None,
            proved_dead: None,
            reported_by: None,
            retraction: None,
            changed_at: 0,
        };
        let needs_page = |older: &[&str], remove: &[&str], release| {
            let older_grants = older.iter().map(|it| id(it)).collect();
            let mut work = Work { older_grants, ..Work::default() };
            work.lockouts.make(Change::Put(live.clone().into()), 1, Rules7);
            let remove = remove.iter().map(|it| it.to_string()).collect();
            let order =
                Override { lockout: live.id, seen: live.aboard(), remove, to: None, release };
            work.needs_signing_page(&Decision::Override(order.into()), Rules7)
        };
        assert!(!needs_page(&["T1", "ada"], &["ada"], false));
        assert!(!needs_page(&["T1", "C1", "ada", "bo"], &["ada", "bo"], true));
        assert!(needs_page(&["T1", "C1", "ada"], &["bo"], false), "a newer lock");
        assert!(needs_page(&["T1", "ada", "bo"], &["ada", "bo"], true), "a newer crew");
    }
}
