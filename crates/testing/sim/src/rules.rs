//! Holds the order against the checker's lockout rules, and against what people really signed.
//!
//! No signature is checked here. The simulation knows what each person really signed, and that is
//! what a granted entry is held to.

use std::collections::BTreeMap;

use tidewatch_checker::{Grounds, Lockouts, Step, Verdict, require};
use tidewatch_fleet::{Hash, MemberId, Roster, Timestamp};
use tidewatch_ledger::{
    Act, Basis, Boarding, Decision, Entry, Person, Refusal, Register, Request, Retracted, Turbine,
    dispatch_made_with, trial,
};

#[derive(Debug, Clone, PartialEq)]
enum Who {
    Token(MemberId, String),
    Person(String),
}

#[derive(Default)]
pub(crate) struct Rules {
    pub position: u64,
    has_register: bool,
    /// Each turbine's, by the register.
    platforms: BTreeMap<String, (String, MemberId)>,
    /// What people have signed, and for which node, until the order has judged it.
    pub signed: Vec<(MemberId, Request)>,
    time: Timestamp,
    /// The stewards have set the time, and no entry has had another since.
    is_being_set: bool,
    lockouts: Lockouts<Hash, Who>,
    /// When each lockout was last granted an isolation report.
    words: BTreeMap<Hash, Timestamp>,
    /// What the entry before this one withdrew.
    withdrawn: Option<(Hash, Who)>,
}

impl Rules {
    pub fn know(&mut self, register: &Register, roster: &Roster) {
        let platform = |it: &Turbine| {
            let name = it.platform.clone()?;
            Some((it.name.clone(), (name.clone(), roster.by_name(&name)?)))
        };
        self.platforms = register.turbines().filter_map(platform).collect();
        let crew = |it: &Person| Some((Who::Person(it.name.clone()), it.crew.clone()?));
        (self.has_register, self.lockouts.crews) =
            (true, register.people().filter_map(crew).collect());
    }

    /// Takes the next entry, or says which rule it breaks.
    pub fn follow(&mut self, entry: &Entry) -> Verdict {
        let may_fall = entry.agreed_time != self.time && std::mem::take(&mut self.is_being_set);
        require(entry.agreed_time >= self.time || may_fall, "agreed time never goes back")?;
        (self.position, self.time) = (entry.position, entry.agreed_time);
        let (proposal, request) = (&entry.proposal, entry.proposal.request());
        // The node's own receipt is added later, and is no part of what people sign.
        let is_it = |(via, it): &(MemberId, Request)| {
            *via == proposal.author() && Request { after: request.after, ..it.clone() } == *request
        };
        let was_signed = self.signed.extract_if(.., |it| is_it(it)).count() > 0;
        let mut askers: Vec<_> =
            request.signatures().iter().map(|it| Who::Person(it.0.clone())).collect();
        if askers.is_empty() {
            askers.push(Who::Token(proposal.author(), request.operator.clone()));
        }

        let is_withdrawn = entry.refusal == Some(Refusal::Withdrawn);
        let withdrawal = self.withdrawn.take();
        require(is_withdrawn == withdrawal.is_some(), "a withdrawal refuses the next entry")?;
        let is_own = |(id, by): (Hash, Who)| id == proposal.id() && askers.contains(&by);
        require(withdrawal.is_none_or(is_own), "only one who asked withdraws")?;
        if let (Decision::Retraction(_), Some(refusal)) = (proposal.decision(), &entry.refusal) {
            let has_cause = matches!(refusal, Refusal::NotAMember | Refusal::UnknownTurbine { .. });
            require(has_cause, "any member's retraction of a turbine stands")?;
        }
        if let (Decision::Isolation { lockout, .. }, None) = (proposal.decision(), &entry.refusal) {
            self.words.insert(*lockout, self.time);
        }
        if let (Decision::Withdraw(enclosed), Some(refusal)) = (proposal.decision(), &entry.refusal)
        {
            use Refusal::*;
            // The last three are for what a captured node has spoilt, or a second withdrawal.
            let has_cause = matches!(
                refusal,
                TooLate { .. } | NotAMember | NotWithdrawable | NotOwner | SignatureUsed
            );
            let is_done = |proposal: tidewatch_ledger::Proposal| {
                let is_unmodelled = matches!(
                    proposal.decision(),
                    Decision::Enrol { .. } | Decision::EndHold { .. }
                );
                let asked = proposal.request().intended(proposal.made());
                let live = |id| self.lockouts.iter().find(|it| *it.0 == id).map(|it| it.1);
                match step(&Entry { proposal, ..entry.clone() }, (false, false), self.time) {
                    Some(Step::ProveDead { lockout, .. }) => live(lockout)
                        .and_then(|it| it.proved_dead.as_ref())
                        .is_some_and(|&(_, until)| until > asked.0),
                    Some(Step::Isolation { lockout, .. }) => {
                        live(lockout).is_some_and(|it| it.is_isolated)
                            && self.words.get(&lockout) > Some(&asked)
                    }
                    step => is_unmodelled || step.is_some_and(|it| self.lockouts.is_done(&it)),
                }
            };
            let has_cause =
                has_cause || *refusal == DoneOtherwise && enclosed.open().is_some_and(is_done);
            require(has_cause || !was_signed, "a withdrawal that comes first stands")?;
        }
        if let Decision::Retraction(retracted) = proposal.decision() {
            let bars = entry.scope.turbine.is_some() || !entry.scope.retracted.is_empty();
            require(bars || entry.refusal.is_some(), "a retraction that is final bars a turbine")?;
            require(matches!(retracted, Retracted::Turbine(_)), "no node signs an id")?;
        }
        if entry.refusal.is_some() {
            return require(entry.scope.boarding.is_none(), "a refusal is no permit");
        }
        require(!proposal.has_expired(self.time), "an expired proposal is refused")?;
        // A retraction needs no signature, whatever stands beside it.
        let is_a_retraction = matches!(proposal.decision(), Decision::Retraction(_));
        require(
            request.consent.is_none() || was_signed || is_a_retraction,
            "a signature serves once, as it was made",
        )?;
        self.grant(entry, &askers, was_signed)?;
        let permit = entry.scope.turbine.as_ref().zip(entry.scope.boarding.as_ref());
        permit.map_or(Ok(()), |(turbine, boarding)| self.permit(turbine, boarding))
    }

    fn permit(&self, turbine: &str, Boarding { people, isolated, .. }: &Boarding) -> Verdict {
        let word = match isolated.clone() {
            Basis::Unasked => return Err("a permit needs a word or a proving"),
            Basis::Platform => Grounds::Platform,
            Basis::ProvedDead(it) => {
                Grounds::People([it.by, it.countersigned_by].map(Who::Person).into(), it.until.0)
            }
        };
        let people: Vec<_> = people.iter().cloned().map(Who::Person).collect();
        self.lockouts.permits(turbine, &people, &word, self.time.0)
    }

    fn grant(&mut self, entry: &Entry, askers: &[Who], is_signed: bool) -> Verdict {
        let (proposal, is_person) = (&entry.proposal, matches!(askers[0], Who::Person(_)));
        let platform = entry.scope.turbine.as_ref().and_then(|it| self.platforms.get(it));
        let is_anothers = self.has_register && platform.is_none_or(|it| it.1 != proposal.author());
        match proposal.decision() {
            Decision::Lockout { .. } | Decision::Dispatch { .. } => {
                require(is_person == self.has_register, "with a register, only people ask")?;
            }
            Decision::Override(_) => {
                let signed = |index| askers.contains(&Who::Person(trial::person(index)));
                require((0..2).all(signed), "two controllers override")?;
            }
            word @ (Decision::Isolation { .. } | Decision::Retraction(_)) => {
                require(entry.scope.turbine.is_some(), "a word is about a turbine")?;
                let may_speak = !is_anothers || matches!(word, Decision::Retraction(_));
                require(may_speak, "only its platform calls a turbine isolated")?;
            }
            Decision::Motion(it) if matches!(it.motion.act, Act::SetTime { .. }) => {
                self.is_being_set = true;
            }
            Decision::ProveDead { person, .. } => {
                let is_controller =
                    |it| (0..2).any(|index| Some(&Who::Person(trial::person(index))) == it);
                let are_both =
                    askers[0] == Who::Person(person.clone()) && is_controller(askers.get(1));
                require(are_both, "whoever proved it dead signs, and a controller")?;
            }
            Decision::Withdraw(enclosed) => {
                self.withdrawn = enclosed.id().map(|id| (id, askers[0].clone()));
            }
            _ => {}
        }
        // A platform's leaving counts as a retraction, of all its turbines.
        let has_lost_its_platform =
            |turbine: &String| self.platforms.get(turbine).is_some_and(|it| has_cost(entry, it));
        let turbines = self.lockouts.iter().map(|(_, it)| it.turbine.clone());
        for turbine in Vec::from_iter(turbines.filter(has_lost_its_platform)) {
            let step = Step::Retraction { turbine, position: entry.position, is_a_persons: false };
            self.lockouts.grant(proposal.id(), step, askers)?;
        }
        let is_by_hand = matches!(proposal.decision(), Decision::Isolation { source: None, .. });
        let answers_people = is_signed || is_by_hand && !self.has_register;
        // No plant answers a retraction from another member than the platform.
        let step = step(entry, (answers_people, is_anothers), self.time);
        step.map_or(Ok(()), |step| self.lockouts.grant(proposal.id(), step, askers))
    }
}

fn has_cost(entry: &Entry, (name, platform): &(String, MemberId)) -> bool {
    let is_removed = matches!(entry.proposal.decision(), Decision::Motion(it)
        if matches!(&it.motion.act, Act::Remove { member } if member == name));
    let is_expelled = entry.scope.expelled.contains(*platform);
    // One that was removed before can still be expelled, which takes nothing back.
    (is_removed || is_expelled) && !entry.scope.retracted.is_empty()
}

fn step(
    entry: &Entry,
    (answers_people, is_anothers): (bool, bool),
    now: Timestamp,
) -> Option<Step<Hash, Who>> {
    let people = |names: Vec<String>| names.into_iter().map(Who::Person).collect();
    Some(match entry.proposal.decision().clone() {
        Decision::Lockout { turbine } => Step::Lockout { turbine, position: entry.position },
        Decision::Dispatch { crew, .. }
            if let Some(turbine) = entry.proposal.request().locks_out_and_dispatches().cloned() =>
        {
            let dispatch = dispatch_made_with(entry.proposal.id());
            Step::LockoutAndDispatch { turbine, position: entry.position, dispatch, crew }
        }
        Decision::Dispatch { lockout, crew } => Step::Dispatch { lockout, crew },
        Decision::Relieve { dispatch, crew } => Step::Relieve { dispatch, crew },
        Decision::Clear { dispatch } => Step::Clear { dispatch },
        Decision::Release { lockout } => Step::Release { lockout },
        Decision::LockOn { lockout, person } => {
            Step::LockOn { lockout, person: Who::Person(person) }
        }
        Decision::LockOff { lock } => Step::LockOff { lock },
        Decision::Handover { grant, to } => Step::Handover { grant, to: Who::Person(to) },
        Decision::Override(order) => Step::Override {
            lockout: order.lockout,
            seen: people(order.seen.people),
            remove: people(order.remove),
            to: order.to.map(Who::Person),
            release: order.release,
        },
        Decision::Isolation { lockout, after, .. } => {
            Step::Isolation { lockout, after, answers_people }
        }
        Decision::ProveDead { lockout, after, lasts, .. } => {
            let signed = entry.proposal.request().consent.as_ref()?.at;
            Step::ProveDead { lockout, after, until: signed.min(now).after(lasts).0 }
        }
        Decision::Retraction(_) => Step::Retraction {
            turbine: entry.scope.turbine.clone()?,
            position: entry.position,
            is_a_persons: entry.proposal.request().consent.is_some() || is_anothers,
        },
        _ => return None,
    })
}
