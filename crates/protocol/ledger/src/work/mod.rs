//! The part of the ledger that concerns turbines, crews and people.
//!
//! A decision is granted if those who asked for it may (`authority`), and the rules of the lockouts
//! or of the register then allow it. A trial fleet has no register. It takes any name, and a
//! token stands where a person would.

pub(crate) mod annex;
mod authority;
pub(crate) mod ended_keys;
pub(crate) mod groups;
pub(crate) mod plants;
mod retracting;
mod rules7;
pub(crate) mod safeguards;
pub(crate) mod stops;
pub(crate) mod supplement;
pub(crate) mod worksite;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Crypto, Hash, MemberId, MemberSet, Roster, Timestamp};

use self::annex::Annex;
use self::ended_keys::EndedKeys;
use self::groups::Group;
use self::safeguards::Safeguards;
use self::stops::Stop;
use self::supplement::Supplement;
use crate::edition::Edition;
use crate::ledger::time::{Fall, Settings};
use crate::lockouts::{self, Lockouts};
use crate::once::forwarded::Forwarded;
use crate::once::repeats::Repeats;
use crate::once::retakes::Retakes;
use crate::once::spent::Spent;
use crate::once::withdrawn::Withdrawn;
use crate::refounding::restoring::Restored;
use crate::{
    Act, Amendment, Boarding, Decision, Dispatch, Doubt, Flaw, Grant, Held, Hold, Isolation, Lock,
    Lockout, Owner, PersonalKey, Proposal, ProvedDead, REFOUNDING_STEP, Refusal, Register, Request,
    Restore, Retracted, Role, Safeguard, Scope, Turbine, Void, dispatch_made_with,
    has_same_readings, is_same_name,
};

/// A crew is overdue after an offshore shift, unless its dispatch says otherwise.
const SHIFT: Duration = Duration::from_secs(12 * 3600);
/// As much as is written on a tag. Every node hashes it at every checkpoint.
const TAG_BYTES_MAX: usize = 100;
/// An entry must fit a message. It is more than all the turbines of the largest fleet that we plan for.
pub(crate) const LISTED_TURBINES_MAX: usize = 1024;
/// The lockouts of other names that one restore holds. A liar can make up thousands that would do.
const NAMESAKES_MAX: usize = 8;
const OFFER_LIFE: Duration = Duration::from_secs(24 * 3600);
/// From each member: a crew. A further one takes the place of its oldest.
const OFFERS_MAX: usize = 12;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Work {
    /// First, so that its pieces are the same in every ledger that has it.
    pub register: Option<Arc<Register>>,
    pub lockouts: Lockouts,
    /// Oldest first.
    pub offers: Vec<Offer>,
    pub spent: Spent,
    pub withdrawn: Withdrawn,
    pub retakes: Retakes,
    pub forwarded: Forwarded,
    pub repeats: Repeats,
    /// Those from which this one was refounded, oldest first.
    pub former_fleets: Vec<Hash>,
    /// The members that those refoundings gave up, until they are readmitted.
    pub lost: MemberSet,
    pub restored: Restored,
    pub ended_keys: EndedKeys,
    /// The grants that were live when the signing page came in. Their owners may have no key but a
    /// console's passkey, and must still be able to end them.
    pub older_grants: BTreeSet<Hash>,
    pub settings: Settings,
    #[serde(default, skip_serializing_if = "Annex::is_closed")]
    pub annex: Annex,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supplement: Option<Supplement>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub safeguards: Option<Safeguards>,
}

/// A key that waits to be enrolled. It can do nothing yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub person: String,
    pub key: PersonalKey,
    pub via: MemberId,
    pub until: Timestamp,
}

/// A request, and all that its verdict may depend on besides the work so far.
#[derive(Clone, Copy)]
pub(crate) struct Case<'a> {
    pub crypto: &'a Crypto,
    pub roster: &'a Roster,
    /// The rules that its head began with.
    pub edition: Edition,
    pub time: Timestamp,
    pub id: Hash,
    pub author: MemberId,
    pub made: Timestamp,
    pub request: &'a Request,
    /// What a withdrawal encloses, if that can be withdrawn.
    pub enclosed: Option<&'a Proposal>,
    /// A survivor of a refounding says that it had been granted.
    pub is_restored: bool,
}

impl<'a> Case<'a> {
    /// Who asked, as its node attests.
    fn token(&self) -> Option<String> {
        Some(format!("{} at {}", self.request.operator, self.roster.get(self.author)?.name))
    }

    /// As [`Request::lost_bar`], under rules that know of those.
    pub fn lost_bar(&self) -> Option<&'a String> {
        self.request.lost_bar().filter(|_| self.edition >= Edition::Rules7)
    }

    /// For another proposal, at the same place in the order.
    pub fn of(&self, other: &'a Proposal) -> Case<'a> {
        let (id, author, made) = (other.id(), other.author(), other.made());
        Case {
            id,
            author,
            made,
            request: other.request(),
            enclosed: None,
            is_restored: false,
            ..*self
        }
    }
}

pub(crate) enum Change {
    Lockouts(lockouts::Change),
    Register(Register),
    Offer(Offer),
    /// With the retraction that it counts as, if it is of a turbine.
    Doubt(Doubt, Isolation),
    /// To several lockouts at once, with the group that they become.
    Parts(Vec<lockouts::Change>, Option<Group>),
    Stop(Stop),
    Resume(Hash),
    /// Only what [`Work::note_safeguards`] does.
    Safeguards,
}

impl Work {
    /// All of it but the register, in the order of its binary form.
    pub fn after_register(&self) -> impl Serialize {
        let Work {
            register: _,
            lockouts,
            offers,
            spent,
            withdrawn,
            retakes,
            forwarded,
            repeats,
            former_fleets,
            lost,
            restored,
            ended_keys,
            older_grants,
            settings,
            annex,
            supplement,
            safeguards,
        } = self;
        let judged = (spent, withdrawn, retakes, forwarded, repeats);
        (
            lockouts,
            offers,
            judged,
            former_fleets,
            lost,
            restored,
            ended_keys,
            older_grants,
            crate::grown::settings_with(settings, annex, supplement.as_ref(), safeguards.as_ref()),
        )
    }

    /// A small copy, on which to try what concerns one lockout and its group.
    pub fn with_only(&self, lockout: &Lockout) -> Work {
        let (register, former_fleets) = (self.register.clone(), self.former_fleets.clone());
        let older_grants = lockout.grants().filter(|it| self.older_grants.contains(it)).collect();
        let lockouts = Lockouts::only(self.other_parts(lockout).chain([lockout]));
        let supplement = self.supplement.as_ref().map(|whole| {
            let mut small = Supplement::default();
            small.resumed_at = whole.resumed_at;
            self.strings_of(lockout).into_iter().for_each(|it| small.groups.insert(it.clone()));
            small
        });
        let safeguards = self.safeguards.as_ref().map(|_| Safeguards::default());
        Work {
            register,
            lockouts,
            former_fleets,
            older_grants,
            supplement,
            safeguards,
            ..Work::default()
        }
    }

    /// People go on signing for it, so that a lock that was pending there still holds here.
    pub fn first_fleet(&self) -> Option<Hash> {
        self.former_fleets.first().copied()
    }

    /// What a lockout that may be older than this fleet adds to the positions of its retractions.
    pub fn step(&self) -> u64 {
        self.former_fleets.len() as u64 * REFOUNDING_STEP
    }

    fn register(&self) -> Result<&Register, Refusal> {
        self.register.as_deref().ok_or(Refusal::NoRegister)
    }

    pub fn make(&mut self, change: Change, position: u64, time: Timestamp, edition: Edition) {
        match change {
            Change::Lockouts(change) => {
                // Rules 6 left bars under spellings that the register no longer has.
                if let (Some(register), Some(turbine)) = (&self.register, change.lifts())
                    && edition >= Edition::Rules7
                    && self.lockouts.is_barred_under_another_spelling(turbine)
                {
                    self.lockouts.respell_bars(register);
                }
                if edition >= Edition::Rules7 {
                    change.lifts().inspect(|it| self.annex.unchecked.remove(it));
                    self.annex.locks_off.note(&change, &self.lockouts, position);
                }
                if let Some((supplement, turbine)) = self.supplement.as_mut().zip(change.lifts()) {
                    supplement.forget_bar(turbine);
                }
                if let (Some(supplement), lockouts::Change::Free { turbine }) =
                    (&mut self.supplement, &change)
                {
                    self.lockouts.on(turbine).inspect(|it| supplement.groups.release(it.id));
                }
                let turbine = change.lockout_of().filter(|_| self.safeguards.is_some()).cloned();
                let before = turbine.as_ref().and_then(|it| self.lockouts.on(it)).cloned();
                self.lockouts.make(change, position, edition);
                match (turbine, before, &mut self.safeguards) {
                    (Some(turbine), Some(before), Some(safeguards)) => {
                        safeguards.forget_ended(&before, self.lockouts.on(&turbine))
                    }
                    (Some(turbine), None, _) => self.inherit_plants_bar(&turbine, position),
                    _ => {}
                }
                return;
            }
            Change::Safeguards => {}
            Change::Parts(changes, group) => {
                if let Some((supplement, group)) = self.supplement.as_mut().zip(group) {
                    supplement.groups.insert(group);
                }
                let changes = changes.into_iter().map(Change::Lockouts);
                return changes.for_each(|it| self.make(it, position, time, edition));
            }
            Change::Stop(stop) => {
                let stops = &mut self.supplement.get_or_insert_default().stops;
                match stops.iter_mut().find(|it| edition >= Edition::Rules9 && it.id == stop.id) {
                    Some(standing) => standing.turbines.extend(stop.turbines),
                    None => stops.push(stop),
                }
            }
            Change::Resume(stop) => {
                let supplement = self.supplement.get_or_insert_default();
                supplement.stops.retain(|it| it.id != stop);
                supplement.resumed_at = position;
            }
            Change::Doubt(doubt, report) => {
                self.restored.doubt(&doubt);
                if let Doubt::Turbine(row) = doubt {
                    let turbines = vec![row.name];
                    let change = lockouts::Change::Report { turbines, report, person: None };
                    self.lockouts.make(change, position, edition);
                }
            }
            Change::Register(register) => {
                let waits = |it: &Offer| {
                    register
                        .person(&it.person)
                        .is_ok_and(|person| person.key.as_ref() != Some(&it.key))
                };
                self.offers.retain(waits);
                self.spent.forget_leavers(&register);
                if let Some(before) = &self.register {
                    self.ended_keys.note(before, &register, time, edition);
                }
                if edition >= Edition::Rules7 {
                    self.bar_moved_turbines(&register, time);
                    self.note_new_keys(&register, time);
                    self.annex.revisions.note(self.register.as_deref(), &register, position);
                }
                if let Some(supplement) = &mut self.supplement {
                    supplement.forget_former_rows(&register);
                    self.register
                        .iter()
                        .for_each(|it| supplement.departures.note(it, &register, position));
                    supplement.stops.iter_mut().for_each(|it| it.take_in_newcomers(&register));
                    self.doubt_reports_from_before_their_rows(&register, position);
                }
                self.register = Some(Arc::new(register));
            }
            Change::Offer(offer) => {
                self.offers.retain(|it| (it.via, &it.person) != (offer.via, &offer.person));
                let own: Vec<_> =
                    (0..self.offers.len()).filter(|&at| self.offers[at].via == offer.via).collect();
                if own.len() >= OFFERS_MAX {
                    self.offers.remove(own[0]);
                }
                self.offers.push(offer);
            }
        }
        self.offers.retain(|offer| time <= offer.until);
    }

    /// A turbine's plant may go on speaking to the platform that it had, whose silence no longer counts.
    /// So the turbine needs an isolation report, even if its row comes back later.
    fn bar_moved_turbines(&mut self, next: &Register, now: Timestamp) {
        let rows = self.register.iter().flat_map(|it| it.turbines());
        for (was, platform) in rows.filter_map(|it| Some((it, it.platform.as_ref()?))) {
            let row = next.turbine(&was.name).ok().filter(|it| it.name == was.name);
            if row.is_none_or(|it| it.platform != was.platform) {
                self.lockouts.require_report(&was.name);
                self.annex.moves.insert(platform, &was.name, now);
            }
        }
        let old = BTreeSet::from_iter(
            self.register.iter().flat_map(|it| it.turbines()).map(|it| &it.name),
        );
        let new = next.turbines().filter(|it| !old.contains(&it.name));
        new.for_each(|it| self.lockouts.bar_new_row(&it.name));
        self.lockouts.respell_bars(next);
    }

    /// The position of the last resume, or 0.
    pub fn resumed_at(&self) -> u64 {
        self.supplement.as_ref().map_or(0, |it| it.resumed_at)
    }

    /// Nothing may last longer because the time has been set back.
    pub fn redate(&mut self, fall: Fall) {
        self.lockouts.redate(fall);
        self.safeguards.iter_mut().for_each(|it| it.redate(fall));
        self.spent.redate(fall.to);
        self.annex.reports.redate(fall.to);
        self.ended_keys.redate(fall.to);
        self.restored.since = self.restored.since.map(|it| it.min(fall.to));
        (self.offers, self.retakes) = Default::default();
        if fall.edition < Edition::Rules9 {
            self.annex.keyed.clear();
        }
        self.annex.keyed.values_mut().for_each(|it| *it = fall.to.min(*it));
    }

    /// For a change of the roster at `position`. With no register, any member can take an isolation
    /// report back. Gives the turbines whose report it has voided.
    pub fn heed_departures(
        &mut self,
        before: &Roster,
        after: &Roster,
        position: u64,
    ) -> Vec<String> {
        self.lost = self.lost.iter().filter(|&id| after.active(id).is_none()).collect();
        self.supplement.iter_mut().for_each(|it| it.forget_former_keys(before, after));
        let Some(register) = &self.register else { return Vec::new() };
        let has_left = |id| before.active(id).is_some() && after.active(id).is_none();
        let platform =
            |turbine: &str| before.by_name(register.turbine(turbine).ok()?.platform.as_ref()?);
        self.lockouts.doubt_former_members(
            after,
            |it| platform(it).is_some_and(has_left),
            position,
        );
        let turbines = register.turbines().filter(|it| platform(&it.name).is_some_and(has_left));
        turbines.for_each(|it| self.lockouts.require_report(&it.name));
        let voided = self.lockouts.iter().filter(|it| it.changed_at == position);
        voided.map(|it| it.turbine.clone()).take(LISTED_TURBINES_MAX).collect()
    }

    /// Before anything else, so that a slip of the finger is answered as one.
    pub fn check_names(&self, case: &Case) -> Result<(), Refusal> {
        let decision = &case.request.decision;
        decision.ensure_is_known_to(case.edition)?;
        if let Some(register) = &self.register {
            let mut turbines = case.request.locks_out(case.edition).iter();
            turbines.try_for_each(|it| register.turbine(it).map(drop))?;
            decision.crew().map(|crew| register.crew(crew)).transpose()?;
        }
        decision.people().iter().try_for_each(|person| self.register()?.person(person).map(drop))
    }

    /// What granting it would do, whoever asked. Not for a withdrawal, nor for the roster.
    pub fn rule(&self, case: &Case) -> Result<Change, Refusal> {
        let &Case { id, author, time, request, .. } = case;
        let (lockouts, register) = (&self.lockouts, self.register.as_deref());
        let sent = |crew: &String| {
            let crew = register.map_or(Ok(crew), |it| it.crew(crew).map(|crew| &crew.name))?;
            let (dispatcher, due) = (self.asker(case), time.after(request.due_in.unwrap_or(SHIFT)));
            Ok::<_, Refusal>(Dispatch { id, crew: crew.clone(), dispatcher, since: time, due })
        };
        let report = |isolated| Isolation { isolated, by: author, said: time, source: None };
        self.ensure_no_doubt(self.rows_behind(case).into_iter())?;
        self.ensure_not_stopped(case)?;
        let change = match &request.decision {
            _ if let Some(turbine) = case.lost_bar() => {
                lockouts.retract(vec![turbine.clone()], report(false), case.token())
            }
            Decision::Doubt(it) => return Ok(Change::Doubt(Doubt::clone(it), report(false))),
            Decision::Reinstate(it) => match &**it {
                Safeguard::Stop(stop) => return self.reinstate(stop),
                Safeguard::Plants(_) => return Ok(Change::Safeguards),
            },
            Decision::EndHold { hold, .. } => lockouts.end_hold(hold),
            // It was final, and it still does what a lockout is for.
            Decision::Lockout { turbine }
                if case.is_restored
                    && let Some(live) = lockouts.on(turbine) =>
            {
                let due = request.due_in.map(|span| time.after(span));
                Ok(live.held_by(Hold { id, of: Held::Lockout, owner: self.asker(case), due }))
            }
            Decision::Lockout { turbine } => lockouts.lock_out(self.lockout(turbine, case)?),
            Decision::Dispatch { lockout, crew } if case.is_restored => {
                lockouts.restore(*lockout, sent(crew)?)
            }
            Decision::Dispatch { crew, .. }
                if let Some(turbine) = request.with_lockout(case.edition) =>
            {
                self.register()?;
                let dispatch = Dispatch { id: dispatch_made_with(id), ..sent(crew)? };
                // The time that is due is the crew's.
                let lockout = Lockout { due: None, ..self.lockout(turbine, case)? };
                lockouts.lock_out_and_dispatch(lockout, dispatch)
            }
            Decision::Dispatch { lockout, crew } => lockouts.dispatch(*lockout, sent(crew)?),
            Decision::Relieve { dispatch, crew } => {
                lockouts
                    .relieve(*dispatch, sent(crew)?, |on, it| self.is_dispatched(on, &it.person))
            }
            Decision::Clear { dispatch } => {
                let change = lockouts.clear(*dispatch)?;
                if case.edition >= Edition::Rules9 {
                    self.ensure_crew_has_left_the_string(*dispatch)?;
                }
                Ok(change)
            }
            Decision::Release { lockout } => lockouts.release(*lockout),
            Decision::LockOn { lockout, person } => {
                let person = self.register()?.person(person)?.name.clone();
                let lockout = self.stand_in(request).map_or(*lockout, |it| it.id);
                lockouts.lock_on(lockout, Lock { id, person, since: time, relieved: None })
            }
            Decision::LockOff { lock } => lockouts.lock_off(*lock),
            Decision::Handover { grant, to } => lockouts.hand_over(*grant, self.grantee(to)?),
            Decision::Extend { grant } => {
                lockouts.extend(*grant, time.after(request.due_in.unwrap_or(SHIFT)))
            }
            Decision::Override(order) => return self.overrule(order),
            Decision::LockoutGroup { group, turbines } => {
                return self.lock_out_group(group, turbines, case);
            }
            Decision::RenewPermit { lockout } => self.renew_permit(*lockout, time),
            Decision::StopWork { group } => return self.stop(group.as_ref(), case),
            Decision::Resume { stop, group } => return self.resume(*stop, group),
            Decision::Isolation { lockout, source: Some(_), .. }
                if self.is_unchecked(&lockouts.lockout(*lockout)?.turbine, case.edition) =>
            {
                Err(Refusal::Unchecked)
            }
            Decision::Isolation { lockout, after, source: None } => {
                let after = self.beyond_inherited_bar(*lockout, *after)?;
                lockouts.isolate(*lockout, after, report(true))
            }
            Decision::Isolation { lockout, after, source } => lockouts.isolate(
                *lockout,
                *after,
                Isolation { source: source.clone(), ..report(true) },
            ),
            Decision::ProveDead { lockout, after, person, lasts } => {
                let by = self.register()?.person(person)?.name.clone();
                let other = request.signatures().iter().map(|it| &it.0).find(|it| **it != by);
                let (countersigned_by, since) = (other.cloned().unwrap_or_default(), time);
                let until = request.intended(case.made).min(time).after(*lasts);
                let row = self.register()?.turbine(&lockouts.lockout(*lockout)?.turbine);
                let lifts =
                    case.edition == Edition::Rules6 || !row.is_ok_and(|it| it.platform.is_some());
                let report = ProvedDead { by, countersigned_by, since, until };
                let after = self.beyond_inherited_bar(*lockout, *after)?;
                lockouts.prove_dead(*lockout, after, report, lifts)
            }
            Decision::Retraction(it) => self.retract(it, report(false), case),
            Decision::OfferKey { person, key } => {
                Flaw::BadKey.unless(key.is_sound(), person)?;
                let person = self.register()?.person(person)?.name.clone();
                let until = time.after(OFFER_LIFE);
                return Ok(Change::Offer(Offer { person, key: key.clone(), via: author, until }));
            }
            Decision::Enrol { person, key } => return self.enrol(person, key, case),
            Decision::Revoke { person }
                if request
                    .consent
                    .iter()
                    .any(|it| self.is_for_an_earlier_key(person, it, case.edition)) =>
            {
                Err(Refusal::Overtaken)
            }
            Decision::Revoke { person } => {
                return self.register()?.rekeyed(person, None).map(Change::Register);
            }
            Decision::Void(it) => {
                return self.register()?.rekeyed(&it.person, None).map(Change::Register);
            }
            Decision::Register(it) if it.is_for_stewards() => Err(Refusal::StewardsOnly),
            Decision::Register(amendment)
                if self.register()?.replaced_by(amendment) != amendment.replaces =>
            {
                Err(Refusal::NotAsSigned)
            }
            Decision::Register(amendment)
                if case.edition >= Edition::Rules7
                    && let Some(consent) = &request.consent
                    && !consent.after.contains(&self.premise_of(amendment, case.edition)) =>
            {
                Err(Refusal::Overtaken)
            }
            Decision::Register(amendment) => return self.amend(amendment, case),
            Decision::Withdraw(_)
            | Decision::Close(_)
            | Decision::Expel(_)
            | Decision::Motion(_)
            | Decision::Vouch(_)
            | Decision::Announce(_)
            | Decision::Forward(_)
            | Decision::Recall(_)
            | Decision::Restore(_) => {
                unreachable!("the ledger judges these itself")
            }
        }?;
        if let Some((crew, to)) = request.decision.crew().zip(request.decision.cites()) {
            self.ensure_no_locks_elsewhere(crew, to)?;
        }
        self.unless_a_part_is_in_use(change).map(Change::Lockouts)
    }

    /// No crew goes to work, and no isolation report counts, by a row that is in doubt.
    fn rows_behind(&self, case: &Case) -> Vec<Doubt> {
        let decision = &case.request.decision;
        let opens = decision.crew().is_some() || matches!(decision, Decision::Isolation { .. });
        let Some(register) = self.register.as_ref().filter(|_| opens && self.step() > 0) else {
            return Vec::new();
        };
        let lockout = decision.cites().and_then(|grant| self.lockouts.around(grant));
        let turbine = lockout.map(|it| &it.turbine).or(case.request.with_lockout(case.edition));
        let turbine = turbine.and_then(|it| register.turbine(it).ok()).cloned();
        let crew = decision.crew().and_then(|it| register.crew(it).ok()).cloned();
        turbine.map(Doubt::Turbine).into_iter().chain(crew.map(Doubt::Crew)).collect()
    }

    /// Whether a request would be refused if this doubt stood.
    pub fn rests_on(&self, doubt: &Doubt, case: &Case) -> bool {
        let is_it = |it: Doubt| it.id() == doubt.id();
        self.rows_behind(case).into_iter().any(is_it)
            || self.signers_behind(doubt.name(), case).into_iter().any(is_it)
    }

    fn ensure_no_doubt(&self, mut about: impl Iterator<Item = Doubt>) -> Result<(), Refusal> {
        let doubt = about.find(|it| self.restored.doubts(it));
        doubt.map_or(Ok(()), |it| Err(Refusal::InDoubt { what: it.in_words() }))
    }

    /// What to remember it by, if it counts. Each does once in a fleet, lest the next survivor bring
    /// back one that people have ended.
    pub fn first_of(&self, doubt: &Doubt, case: &Case) -> Option<Hash> {
        let (fleet, register) = (case.crypto.fleet(), self.register().ok()?);
        let (once, is_news) = match case.lost_bar() {
            // A bar is of its turbine, whatever has become of that one's row. To answer one is not to
            // answer another, which a later survivor alone knows of.
            Some(turbine) => {
                let Request { operator, after, .. } = case.request;
                (Hash::of("lost bar", &(fleet, turbine, operator, after)), true)
            }
            None => (doubt.once(fleet), doubt.is_in(register) && !self.restored.doubts(doubt)),
        };
        let counts = self.step() > 0
            && is_news
            && self.restored.has_room(case.author)
            && !self.restored.contains(once);
        counts.then_some(once)
    }

    /// As [`Work::first_of`], for a safeguard that a survivor brings.
    pub fn first_reinstatement(&self, safeguard: &Safeguard, case: &Case) -> Option<Hash> {
        let once = Hash::of("reinstated", &(case.crypto.fleet(), safeguard));
        let counts =
            self.step() > 0 && self.restored.has_room(case.author) && !self.restored.contains(once);
        counts.then_some(once)
    }

    /// A void says all that a doubt of its key would, so whoever enrols that key again has answered both.
    pub fn spend_doubt(&mut self, void: &Void, crypto: &Crypto) {
        let doubt = Doubt::Key { person: void.person.clone(), key: void.key.clone() };
        if self.register().is_ok_and(|it| !doubt.is_in(it)) {
            self.restored.spend(doubt.once(crypto.fleet()));
        }
    }

    fn lockout(&self, turbine: &String, case: &Case) -> Result<Lockout, Refusal> {
        let listed = self.register.as_ref().map(|it| it.turbine(turbine)).transpose()?;
        let platform = listed.and_then(|it| case.roster.by_name(it.platform.as_ref()?));
        // It may have been in force in a former fleet, under this id, and have had isolation
        // reports there.
        let (Request { after, consent, .. }, fleet) = (case.request, case.crypto.fleet());
        let names_this_fleet = match case.request.with_lockout(case.edition) {
            Some(_) => consent.iter().any(|it| it.after.contains(&fleet)),
            None => *after == Some(fleet),
        };
        let is_made_again = self.step() > 0 && !names_this_fleet;
        // "Not isolated" may have been said unheard, even by a platform that this register lacks.
        let is_in_doubt =
            is_made_again || platform.is_some_and(|id| case.roster.active(id).is_none());
        Ok(Lockout {
            id: case.id,
            turbine: listed.map_or(turbine, |it| &it.name).clone(),
            holder: self.asker(case),
            reason: case.request.reason.as_deref().map(tag),
            since: case.time,
            due: case.request.due_in.map(|span| case.time.after(span)),
            dispatch: None,
            locks: Vec::new(),
            holds: Vec::new(),
            arrivals: 0,
            needs_isolation: case.edition >= Edition::Rules8
                || self.lockouts.is_retracted(turbine)
                || self.is_unchecked(listed.map_or(turbine, |it| &it.name), case.edition)
                || is_in_doubt
                || listed.is_some_and(|it| it.needs_isolation),
            isolation: None,
            proved_dead: None,
            reported_by: None,
            retraction: is_made_again.then(|| self.step()),
            changed_at: 0,
        })
    }

    /// Unless a grant that is restored stands by now, it holds each lockout that may be of its turbine.
    /// If none has that very name, the member that brought it gets one for the hold to hang on: a
    /// lockout of `A12` leaves `A102` free, and `A01-02` is both.
    pub fn uphold(&mut self, restore: &Restore, case: &Case, position: u64) {
        let (Restore { turbine, grant, .. }, hold) = (restore, restore.hold());
        let listed = self.register().and_then(|it| it.turbine(turbine));
        let name = listed.map_or(turbine, |it| &it.name).clone();
        let named =
            |name: &str| self.lockouts.on(name).filter(|it| has_same_readings(&it.turbine, name));
        let own = named(turbine).or_else(|| named(&name)).cloned().unwrap_or_else(|| Lockout {
            id: case.id,
            turbine: name.clone(),
            holder: Owner::Token(case.author, None),
            reason: Some("held after a refounding".into()),
            since: case.time,
            due: None,
            dispatch: None,
            locks: Vec::new(),
            holds: Vec::new(),
            arrivals: 0,
            needs_isolation: true,
            isolation: None,
            proved_dead: None,
            reported_by: None,
            retraction: Some(self.step()),
            changed_at: 0,
        });
        let others = self.lockouts.all_on(&own.turbine).filter(|it| it.id != own.id);
        let others = others.take(NAMESAKES_MAX).map(|it| {
            (it.clone(), Hold { id: Hash::of("hold", &(hold.id, it.id)), ..hold.clone() })
        });
        for (live, hold) in Vec::from_iter(others).into_iter().chain([(own, hold)]) {
            // People on one part of a string hold every part, unless the string is tied again.
            let is_on_another_part = case.edition >= Edition::Rules9
                && self.other_parts(&live).flat_map(Lockout::as_holds).any(|it| it.is_like(grant));
            if !is_on_another_part && !live.as_holds().any(|it| it.is_like(grant) || it == hold) {
                self.lockouts.make(live.held_by(hold), position, case.edition);
            } else if live.changed_at == position && case.edition >= Edition::Rules7 {
                // It has just been granted again, and its time counted afresh.
                self.lockouts.make(live.due_as_soon_as(grant), position, case.edition);
            }
        }
    }

    /// A refounding can leave a lockout out and give its turbine to another. A lock then goes to that
    /// one, since its owner may be aboard.
    fn stand_in(&self, request: &Request) -> Option<&Lockout> {
        let Decision::LockOn { lockout, .. } = request.decision else { return None };
        let is_left_out = self.step() > 0 && self.lockouts.lockout(lockout).is_err();
        self.lockouts.on(request.consent.as_ref()?.turbine.as_ref()?).filter(|_| is_left_out)
    }

    /// Someone who may be given a lockout or a dispatch, and could then end it.
    pub fn grantee(&self, name: &str) -> Result<Owner, Refusal> {
        let person = self.register()?.person(name)?;
        let is_fit = person.role >= Role::Supervisor && person.key.is_some();
        is_fit.then(|| Owner::Person(person.name.clone())).ok_or(Refusal::NotSupervisor)
    }

    /// The node where a key is made could offer its own in its place, and show everyone the
    /// fingerprint of that. But it can't then sign for it at another node, where the person does.
    fn enrol(&self, person: &str, key: &PersonalKey, case: &Case) -> Result<Change, Refusal> {
        let is_it = |it: &&Offer| {
            is_same_name(&it.person, person) && it.key == *key && case.time <= it.until
        };
        let places: Vec<_> = self.offers.iter().filter(is_it).map(|offer| offer.via).collect();
        if places.is_empty() {
            return Err(Refusal::NoSuchOffer);
        }
        if places.contains(&case.author) && case.roster.all_active().count() > 1 {
            return Err(Refusal::SameNode);
        }
        self.register()?.rekeyed(person, Some(key.clone())).map(Change::Register)
    }

    /// What a live lockout relies on stays as it is.
    pub fn amend(&self, amendment: &Amendment, case: &Case) -> Result<Change, Refusal> {
        let none = Register::default();
        let before = self.register.as_deref().unwrap_or(&none);
        let after = before.amended(amendment, case.roster)?;
        // Whoever is on a turbine is watched over by way of their vessel.
        let keeps_vessel =
            |name: &str, vessel: for<'a> fn(&'a Register, &str) -> Option<&'a String>| {
                Flaw::InUse.unless(
                    vessel(before, name).is_none_or(|it| vessel(&after, name) == Some(it)),
                    name,
                )
            };
        for lockout @ Lockout { turbine, .. } in self.lockouts.iter() {
            let holds = match (before.turbine(turbine), after.turbine(turbine)) {
                // Its isolation report ends as the row comes in.
                (Err(_), _) if case.edition >= Edition::Rules8 => true,
                (Err(_), listed) => !listed.is_ok_and(|it| it.needs_isolation),
                // A lockout of a group has fixed its parts.
                (was, listed) => {
                    was.map(Turbine::without_groups) == listed.map(Turbine::without_groups)
                }
            };
            Flaw::InUse.unless(holds, turbine)?;
            for grant in lockout.as_holds() {
                if let Some(crew) = grant.crew() {
                    let stays = before.crew(crew).is_err() || after.crew(crew).is_ok();
                    Flaw::InUse.unless(stays, crew)?;
                    keeps_vessel(crew, Register::vessel_of_crew)?;
                }
                if let Some(person) = grant.person() {
                    keeps_vessel(person, Register::vessel_of_person)?;
                }
                if let Some(person) = grant.owner.person() {
                    let stays = !amendment.remove_people.iter().any(|it| is_same_name(it, person));
                    Flaw::InUse.unless(stays, person)?;
                }
            }
        }
        if case.edition >= Edition::Rules7 {
            self.ensure_no_key_returns(before, amendment)?;
            self.ensure_crews_stay(before, &after)?;
        }
        if case.edition >= Edition::Rules9 {
            self.check_plants(&amendment.plants, &after)?;
            let mut unfinished = amendment.whole_groups.iter().filter(|(_, is_whole)| !is_whole);
            unfinished.try_for_each(|(group, _)| after.one_group(group).map(drop))?;
            let leaves = amendment.leaving(before.turbines());
            if let Some(unnamed) = leaves.iter().find(|it| !amendment.leaves.contains(it)) {
                Flaw::LeavesAGroup.unless(false, &unnamed.turbine)?;
            }
        }
        Ok(Change::Register(after))
    }

    /// An old sheet has the keys of phones that have been lost since. Rules 6 forgot ended keys, but
    /// never that a key had signed.
    fn ensure_no_key_returns(
        &self,
        before: &Register,
        amendment: &Amendment,
    ) -> Result<(), Refusal> {
        amendment.people.iter().try_for_each(|row| {
            let is_known = |key| self.ended_keys.contains(key) || self.spent.has_signed(key);
            let returns = row.key.as_ref().is_some_and(is_known)
                && before.people().all(|it| it.key != row.key);
            Flaw::EndedKey.unless(!returns, &row.name)
        })
    }

    /// The lockout of a grant that the stewards name, if it is as they were shown.
    pub fn check_grant(&self, grant: &Grant) -> Result<(), Refusal> {
        let lockout = self.lockouts.around(grant.id).ok_or(Refusal::NoSuchLockout)?;
        if Grant::of(lockout, grant.id) == *grant { Ok(()) } else { Err(Refusal::NotAsSigned) }
    }

    /// The crew whose dispatch a decision acts on.
    pub fn crew(&self, decision: &Decision) -> Option<&String> {
        Some(&self.lockouts.live_dispatch(decision.cites()?).ok()?.1.crew)
    }

    /// As the stewards may. They take no lock off, unless there are no controllers to.
    pub fn end(&self, grant: Hash) -> Result<lockouts::Change, Refusal> {
        match self.lockouts.hold(grant) {
            Some((_, hold)) if hold.of == Held::Lock && self.register.is_some() => {
                Err(Refusal::Held { hold: grant })
            }
            Some((_, hold)) => self.lockouts.end_hold(hold),
            None => self.unless_a_part_is_in_use(self.lockouts.end(grant)?),
        }
    }

    /// What a request is about, as things stand before it.
    pub fn scope(&self, request: &Request, edition: Edition) -> Scope {
        let decision = &request.decision;
        let cited = match decision {
            Decision::Retraction(Retracted::Turbine(name)) => self.lockouts.on(name),
            Decision::Retraction(Retracted::Lockout(id)) => {
                self.lockouts.around(*id).or_else(|| self.lockouts.all_like(*id, edition).next())
            }
            _ => decision.cites().and_then(|grant| self.lockouts.around(grant)),
        };
        let cited = cited.or_else(|| self.stand_in(request));
        let turbine = match decision {
            _ if let Some(turbine) = request.locks_out(edition).first() => {
                let listed = self.register().and_then(|it| it.turbine(turbine));
                Some(listed.map_or(turbine, |it| &it.name))
            }
            Decision::Retraction(it @ Retracted::Turbine(name)) => {
                self.retracted(it, edition).ok().or(Some(name))
            }
            Decision::Restore(it) => Some(&it.turbine),
            Decision::Doubt(it) if matches!(**it, Doubt::Turbine(_)) => Some(it.name()),
            _ => cited.map(|lockout| &lockout.turbine),
        };
        let crew = cited.and_then(|lockout| Some(&lockout.dispatch.as_ref()?.crew));
        let hold = match decision {
            Decision::Restore(it) => Some(&it.grant),
            _ => {
                cited.and_then(|it| it.holds.iter().find(|hold| Some(hold.id) == decision.cites()))
            }
        };
        let crew = hold.map_or(crew, Hold::crew);
        let mut people = decision.people();
        people.extend(hold.and_then(|it| it.owner.person()));
        if let Decision::LockOff { lock } = decision {
            people.extend(self.lockouts.live_lock(*lock).ok().map(|(_, lock)| &lock.person));
        }
        // Those who lose a grant by another's act.
        if let (Decision::Override(_) | Decision::Motion(_), Some(lockout)) = (decision, cited) {
            people.extend(lockout.people());
        }
        if let Decision::Motion(approved) = decision
            && let (Act::Handover { to, .. }, Some(_)) = (&approved.motion.act, &self.register)
        {
            people.push(to);
        }
        people.sort_unstable();
        people.dedup();
        Scope {
            turbine: turbine.cloned(),
            crew: crew.cloned(),
            people: people.into_iter().cloned().collect(),
            own_crews: self.own_crews(decision).filter(|_| edition >= Edition::Rules7),
            parts: self.other_parts_of_an_override(decision),
            ..Scope::default()
        }
    }

    fn own_crews(&self, decision: &Decision) -> Option<Vec<String>> {
        let owners = match decision {
            Decision::LockOn { person, .. } => vec![person],
            Decision::LockOff { lock } => vec![&self.lockouts.live_lock(*lock).ok()?.1.person],
            Decision::Override(order) => order.remove.iter().collect(),
            _ => return None,
        };
        let crew = |it: &String| self.register().ok()?.person(it).ok()?.crew.clone();
        Some(Vec::from_iter(BTreeSet::from_iter(owners.into_iter().filter_map(crew))))
    }

    /// Who may board, if the decision at `position` changed this turbine and left it safe to.
    pub fn boarding(&self, turbine: &str, position: u64, case: &Case) -> Option<Boarding> {
        let &Case { time, edition, .. } = case;
        let lockout = self.lockouts.on(turbine).filter(|it| it.changed_at == position)?;
        let isolated = match edition {
            Edition::Rules8 | Edition::Rules9 => self.basis_to_board(lockout, time)?,
            older => lockout.boarding_before_rules_8(older, time)?,
        };
        Some(Boarding { crew: lockout.aboard().crew?, people: self.permitted(lockout), isolated })
    }

    pub fn permitted(&self, lockout: &Lockout) -> Vec<String> {
        let locked_on = lockout.locks.iter().map(|it| &it.person);
        locked_on.filter(|person| self.is_dispatched(lockout, person)).cloned().collect()
    }
}

fn tag(reason: &str) -> String {
    match reason.floor_char_boundary(TAG_BYTES_MAX) {
        end if end < reason.len() => format!("{}…", &reason[..end]),
        _ => reason.into(),
    }
}
