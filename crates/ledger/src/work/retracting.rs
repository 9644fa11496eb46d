//! Who may say that a turbine is not isolated, and which turbines they then mean.
//!
//! Its platform may, and so may any enrolled person, at any node. A node alone may not speak for
//! another's turbine, or one that was captured could keep every crew in the fleet from its work.
//!
//! A retraction only protects. So all that is asked of a person's signature is that it is theirs
//! and has not served before: not its age, nor the page that it was made on, nor that their key has
//! outlasted its wait in a cut.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Timestamp};

use super::{Case, Work};
use crate::{PersonalKey, Refusal, Register, Retracted, Role, Signer, is_same_name};

/// Ten times the longest cut that we plan for.
const ENDED_KEY_KEPT: Duration = Duration::from_secs(30 * 24 * 3600);

/// Each person's last key before their present one, and when it ended.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EndedKeys(BTreeMap<String, (PersonalKey, Timestamp)>);

impl EndedKeys {
    pub fn redate(&mut self, now: Timestamp) {
        self.0.values_mut().for_each(|(_, ended)| *ended = now.min(*ended));
    }

    pub fn note(&mut self, before: &Register, after: &Register, now: Timestamp) {
        self.0.retain(|_, (_, ended)| now.since(*ended) <= ENDED_KEY_KEPT);
        for person in before.people() {
            if let Some(key) = &person.key
                && !after.person(&person.name).is_ok_and(|it| it.key == person.key)
            {
                self.0.insert(person.name.clone(), (key.clone(), now));
            }
        }
    }
}

impl Work {
    /// The person who has signed a retraction, and with which key.
    pub(super) fn reporter<'a>(&'a self, case: &Case<'a>) -> Option<(&'a String, &'a PersonalKey)> {
        let (register, (name, signature)) =
            (self.register.as_deref()?, case.request.signatures().first()?);
        let person = register.person(name).ok();
        let name = person.map_or(name, |it| &it.name);
        let signed_at = case.request.intended(case.made);
        let ended = self.ended_keys.0.get(name).filter(|(_, ended)| signed_at <= *ended);
        let mut keys =
            person.and_then(|it| it.key.as_ref()).into_iter().chain(ended.map(|it| &it.0));
        let key = keys.find(|key| self.holds(case, signature, key))?;
        (!self.spent.remembers(key, self.challenge(case).1)).then_some((name, key))
    }

    /// As [`Work::still_to_sign`].
    pub(super) fn still_to_report(
        &self,
        it: &Retracted,
        case: &Case,
    ) -> Result<Vec<Signer>, Refusal> {
        let verdict = self.readings(it, case).map(|_| Vec::new());
        match (verdict, case.request.consent.as_ref().map(|it| &it.signatures[..])) {
            (Err(Refusal::NotPlatform), Some([])) => Ok(vec![Signer::Role(Role::Technician)]),
            (Err(Refusal::NotPlatform), Some([(person, _), ..])) => {
                Err(match self.has_spent_signature(case) {
                    true => Refusal::SignatureUsed,
                    false => Refusal::BadSignature { person: person.clone() },
                })
            }
            (verdict, _) => verdict,
        }
    }

    /// The turbine that a retraction is about. A lockout may be older than the register.
    pub fn retracted<'a>(&'a self, retracted: &'a Retracted) -> Result<&'a String, Refusal> {
        match retracted {
            Retracted::Lockout(id) => {
                Ok(&self.lockouts.all_like(*id).next().ok_or(Refusal::NoSuchLockout)?.turbine)
            }
            Retracted::Turbine(name) => match (self.lockouts.on(name), &self.register) {
                (Some(lockout), _) => Ok(&lockout.turbine),
                (None, Some(register)) => Ok(&register.turbine(name)?.name),
                (None, None) => Ok(name),
            },
        }
    }

    /// All that a name could mean, of what its author may speak for. In doubt, none is isolated.
    pub fn readings(&self, retracted: &Retracted, case: &Case) -> Result<Vec<String>, Refusal> {
        let &Case { roster, author, request, .. } = case;
        let signed_for = request.consent.as_ref().and_then(|it| it.turbine.as_ref());
        let mut all = match (self.retracted(retracted), &self.register) {
            (Err(Refusal::NoSuchLockout), Some(register))
                if let Some(row) = signed_for.and_then(|it| register.turbine(it).ok()) =>
            {
                vec![&row.name]
            }
            // Its node knew only the id. Which turbine that was is forgotten, so it is all of its own.
            (Err(Refusal::NoSuchLockout), Some(register)) => {
                let name = roster.get(author).map(|member| &member.name);
                let own = register.turbines().filter(|it| it.platform.as_ref() == name);
                own.map(|turbine| &turbine.name).collect()
            }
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
                all.extend(self.lockouts.all_like(*id).skip(1).map(|lockout| &lockout.turbine))
            }
        }
        if self.reporter(case).is_none() {
            all.retain(|it| self.speaks_for(case, it));
        } else if let Some(row) = signed_for.and_then(|it| self.register().ok()?.turbine(it).ok())
            && !all.iter().any(|it| is_same_name(it, &row.name))
        {
            // It is the name that they read, whatever their node put in the request.
            all.push(&row.name);
        }
        if all.is_empty() && self.id_to_remember(retracted, case).is_none() {
            return Err(Refusal::NotPlatform);
        }
        Ok(all.into_iter().cloned().collect())
    }

    /// The id that a retraction names, if its author may speak for whichever turbine that turns out
    /// to be. A platform's own turbines are covered by their names.
    pub(super) fn id_to_remember(&self, retracted: &Retracted, case: &Case) -> Option<Hash> {
        let Retracted::Lockout(id) = retracted else { return None };
        (self.register.is_none() || self.reporter(case).is_some()).then_some(*id)
    }

    /// Its platform may, and so may whoever gave the word before there was a register to name one.
    fn speaks_for(&self, &Case { roster, author, .. }: &Case, turbine: &str) -> bool {
        let Ok(listed) = self.register().and_then(|it| it.turbine(turbine)) else { return true };
        let word = self.lockouts.on(turbine).and_then(|lockout| lockout.isolation.as_ref());
        listed.platform.as_ref().and_then(|it| roster.by_name(it)) == Some(author)
            || word.is_some_and(|word| word.isolated && word.by == author)
    }
}
