//! Who might say NOT isolated under rules 6 and 7. `retracting` has today's rule.
//!
//! This is kept only to judge their proposals again, at each start and in a refounding. It must give the very
//! same ledger, so nothing here may change, faults included.
//!
//! A node spoke only for its own turbines, and for 30 days for those that had left it. An enrolled person
//! spoke for any turbine, and with an ended key only for one where they were at work.

use tidewatch_fleet::Hash;

use super::{Case, Work};
use crate::edition::Edition;
use crate::lockouts::{Change, RetractedId};
use crate::{
    Isolation, PersonalKey, Refusal, Register, Retracted, Role, Signer, has_same_readings,
    is_same_name,
};

/// Someone whose signature on a retraction holds.
struct Reporter<'a> {
    name: &'a str,
    key: &'a PersonalKey,
    /// That key had ended when they signed.
    is_late: bool,
}

impl Work {
    /// Whoever signed it, and whether that signature has served before.
    fn signer<'a>(&'a self, case: &Case<'a>) -> Option<(Reporter<'a>, bool)> {
        let (register, (name, signature)) =
            (self.register.as_deref()?, case.request.signatures().first()?);
        let may_be_a_key = case.edition >= Edition::Rules7 && PersonalKey::is_a_fingerprint(name);
        let name = may_be_a_key.then(|| self.owner_of(name)).flatten().unwrap_or(name);
        let person = register.person(name).ok();
        let name = person.map_or(name, |it| &it.name);
        let ended = self.ended_keys.of(name, case.time, case.edition).into_iter();
        // A date from before the time was set can't be compared with any.
        let names = |setting| case.request.consent.iter().any(|it| it.after.contains(&setting));
        let is_dated = case.edition == Edition::Rules6 || self.settings.receipt.is_none_or(names);
        let ended =
            ended.map(|(key, ended)| (key, is_dated && case.request.intended(case.made) > *ended));
        let ended = ended.filter(|&(_, is_late)| !is_late || case.edition >= Edition::Rules7);
        let mut keys =
            person.and_then(|it| Some((it.key.as_ref()?, false))).into_iter().chain(ended);
        let (key, is_late) = keys.find(|(key, _)| self.holds(case, signature, key))?;
        let signed = self.challenge(case).1;
        let has_served =
            self.spent.remembers(key, signed) || self.annex.reports.contains(key, signed);
        Some((Reporter { name, key, is_late }, has_served))
    }

    /// The person whose signature counts, for some turbine that it could mean.
    fn reporter<'a>(&'a self, it: &Retracted, case: &Case<'a>) -> Option<Reporter<'a>> {
        let is_at_work = |name| {
            self.meanings(it, case).is_ok_and(|all| all.iter().any(|it| self.works_on(name, it)))
        };
        let (signer, has_served) = self.signer(case)?;
        (!has_served && (!signer.is_late || is_at_work(signer.name))).then_some(signer)
    }

    /// Says whose the signature was.
    pub(super) fn spend_report_by_rules_7(
        &mut self,
        it: &Retracted,
        case: &Case,
    ) -> Option<String> {
        let (name, key) = self.reporter(it, case).map(|it| (it.name.to_owned(), it.key.clone()))?;
        let signed = self.challenge(case).1;
        self.spent.insert(&name, &key, signed, case);
        if case.edition >= Edition::Rules7 {
            self.annex.reports.insert(&key, signed, case);
        }
        Some(name)
    }

    /// They have a grant on it, or their crew has.
    fn works_on(&self, person: &str, turbine: &str) -> bool {
        self.lockouts.on(turbine).into_iter().flat_map(|it| it.as_holds()).any(|grant| {
            grant.owner.person().is_some_and(|it| it == person)
                || grant.crew().is_some_and(|crew| self.is_of_crew(person, crew))
        })
    }

    /// Whose it is, unless it is a plant's. With no signature that counts, that is a token at a node.
    fn speaker(&self, it: &Retracted, case: &Case) -> Option<String> {
        self.reporter(it, case).map(|it| it.name.to_owned()).or_else(|| {
            case.token()
                .filter(|_| case.request.is_by_a_person() && case.edition >= Edition::Rules7)
        })
    }

    pub(super) fn retract_by_rules_7(
        &self,
        it: &Retracted,
        report: Isolation,
        case: &Case,
    ) -> Result<Change, Refusal> {
        let (turbines, person) = (self.readings_by_rules_7(it, case)?, self.speaker(it, case));
        match self.id_to_remember(it, case) {
            Some(id) => {
                Ok(Change::RetractId { turbines, report, named: RetractedId { id, person } })
            }
            None => self.lockouts.retract(turbines, report, person),
        }
    }

    /// For one that was refused since no live grant has its id. That may be a lockout's which is on
    /// its way, and which then begins barred all the same.
    pub fn await_lockout(&mut self, it: &Retracted, case: &Case) {
        if let Some(id) = self.id_to_remember(it, case)
            && case.edition == Edition::Rules7
        {
            let person = self.speaker(it, case);
            self.lockouts.remember_id(case.author, RetractedId { id, person });
        }
    }

    /// As [`Work::still_to_sign`].
    pub(super) fn still_to_report_by_rules_7(
        &self,
        it: &Retracted,
        case: &Case,
    ) -> Result<Vec<Signer>, Refusal> {
        let verdict = self.readings_by_rules_7(it, case).map(|_| Vec::new());
        match (verdict, case.request.consent.as_ref().map(|it| &it.signatures[..])) {
            (verdict, _) if case.request.is_by_hand() && case.edition >= Edition::Rules7 => verdict,
            (Err(Refusal::NotPlatform), Some([])) => Ok(vec![Signer::Role(Role::Technician)]),
            (Err(Refusal::NotPlatform), Some([(person, _), ..])) => {
                let has_served =
                    case.edition >= Edition::Rules7 && self.signer(case).is_some_and(|it| it.1);
                Err(match has_served || self.has_spent_signature(case) {
                    true => Refusal::SignatureUsed,
                    false => Refusal::BadSignature { person: person.clone() },
                })
            }
            (verdict, _) => verdict,
        }
    }

    /// All that it could mean. In doubt, none is isolated.
    fn meanings<'a>(
        &'a self,
        retracted: &'a Retracted,
        case: &Case,
    ) -> Result<Vec<&'a String>, Refusal> {
        let edition = case.edition;
        let mut all = match (self.retracted(retracted, edition), &self.register) {
            (Err(Refusal::NoSuchLockout), _) if let Some(row) = self.signed_for(case) => vec![row],
            // Its node knew only the id. Which turbine that was is forgotten, so it is all of its own.
            (Err(Refusal::NoSuchLockout), Some(register)) => self.spoken_for(register, case),
            // With no register it speaks for every turbine.
            (Err(Refusal::NoSuchLockout), None) => {
                self.lockouts.iter().map(|lockout| &lockout.turbine).collect()
            }
            // It could be several rows, which are added below.
            (Err(Refusal::UnknownTurbine { name }), Some(register))
                if register.turbines_in_doubt(&name).next().is_some() =>
            {
                Vec::new()
            }
            (first, _) => vec![first?],
        };
        match retracted {
            Retracted::Turbine(name) => {
                all.extend(self.lockouts.all_on(name).map(|lockout| &lockout.turbine));
                all.extend(self.register.is_none().then_some(name));
                let rows = self.register.iter().flat_map(|it| it.turbines_in_doubt(name));
                all.extend(rows.map(|row| &row.name));
            }
            Retracted::Lockout(id) => {
                all.extend(self.lockouts.all_like(*id, edition).skip(1).map(|it| &it.turbine))
            }
        }
        Ok(all)
    }

    /// Those of them that its author or its signer may speak for.
    pub(super) fn readings_by_rules_7(
        &self,
        retracted: &Retracted,
        case: &Case,
    ) -> Result<Vec<String>, Refusal> {
        let mut all = self.meanings(retracted, case)?;
        match self.reporter(retracted, case) {
            None => all.retain(|it| self.speaks_for(case, it)),
            Some(Reporter { name, is_late: true, .. }) => {
                all.retain(|it| self.speaks_for(case, it) || self.works_on(name, it))
            }
            Some(_) => {
                let is_new = |row: &&String| !all.iter().any(|it| is_same_name(it, row));
                all.extend(self.signed_for(case).filter(is_new));
            }
        }
        if all.is_empty() {
            self.id_to_remember(retracted, case).ok_or(Refusal::NotPlatform)?;
            if case.edition >= Edition::Rules7 {
                return Err(Refusal::NoSuchLockout);
            }
        }
        Ok(all.into_iter().cloned().collect())
    }

    /// The id that a retraction names, if its author may speak for whichever turbine that turns out
    /// to be. A platform's own turbines are covered by their names.
    fn id_to_remember(&self, retracted: &Retracted, case: &Case) -> Option<Hash> {
        let Retracted::Lockout(id) = retracted else { return None };
        (self.register.is_none() || self.reporter(retracted, case).is_some()).then_some(*id)
    }

    /// Every turbine that [`Work::speaks_for`] allows. Rules 6 took only its author's present rows.
    fn spoken_for<'a>(&'a self, register: &'a Register, case: &Case) -> Vec<&'a String> {
        let name = case.roster.get(case.author).map(|member| &member.name);
        let own = register.turbines().filter(|it| it.platform.as_ref() == name);
        let mut all = Vec::from_iter(own.map(|row| &row.name));
        if case.edition >= Edition::Rules7 {
            let left = name.into_iter().flat_map(|it| self.annex.moves.left(it, case.time));
            let left = left.filter_map(|it| Some(&register.turbine(it).ok()?.name));
            let live = self.lockouts.iter().map(|lockout| &lockout.turbine);
            for turbine in left.chain(live.filter(|it| self.speaks_for(case, it))) {
                if !all.iter().any(|it| has_same_readings(it, turbine)) {
                    all.push(turbine);
                }
            }
        }
        all
    }

    /// Its platform may, and so may one that it has lately left, or whoever gave the isolation
    /// report before there was a register to name one.
    fn speaks_for(&self, &Case { roster, author, time, .. }: &Case, turbine: &str) -> bool {
        let Ok(listed) = self.register().and_then(|it| it.turbine(turbine)) else { return true };
        let report = self.lockouts.on(turbine).and_then(|lockout| lockout.isolation.as_ref());
        listed.platform.as_ref().and_then(|it| roster.by_name(it)) == Some(author)
            || report.is_some_and(|report| report.isolated && report.by == author)
            || roster
                .get(author)
                .is_some_and(|it| self.annex.moves.has_left(&it.name, turbine, time))
    }
}
