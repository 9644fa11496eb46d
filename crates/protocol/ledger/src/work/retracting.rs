//! Which turbines a NOT isolated bars, and whose bar that is.
//!
//! **The order grants every NOT isolated that names a turbine, whichever member brings it.** An
//! honest retraction from a node that was behind has the same bytes as a liar's, and to refuse the
//! honest one can kill. So a captured node can bar every turbine, as anyone can press an emergency
//! stop. That frees nothing, and [`Supplement`](super::supplement::Supplement) keeps count so that
//! every node can name the member.
//!
//! A signature never decides the verdict. It only says who spoke.
//!
//! A plant may answer a plant's bar from its own platform, or from one that its turbine has lately left. Every
//! other bar counts as a person's, which only a supervisor can answer.

use super::{Case, Work};
use crate::edition::Edition;
use crate::lockouts::Change;
use crate::{Isolation, PersonalKey, Refusal, Retracted, Signer};

/// Someone whose signature on a retraction verifies, and has not served before.
struct Reporter {
    name: String,
    key: PersonalKey,
    /// A key that has ended still shows who spoke, but a thief may hold it.
    is_enrolled: bool,
}

impl Work {
    pub(super) fn retract(
        &self,
        retracted: &Retracted,
        report: Isolation,
        case: &Case,
    ) -> Result<Change, Refusal> {
        if case.edition < Edition::Rules8 {
            return self.retract_by_rules_7(retracted, report, case);
        }
        let turbines = self.readings(retracted, case)?;
        let is_own_plants = !case.request.is_by_a_person()
            && turbines.iter().all(|turbine| self.is_or_was_authors(turbine, case));
        let person = self.name_of_speaker(case).filter(|_| !is_own_plants);
        self.lockouts.retract(self.with_other_parts(turbines), report, person)
    }

    /// All the turbines that a retraction could mean, and at least one. It bars the rest of their groups too.
    pub fn readings(&self, retracted: &Retracted, case: &Case) -> Result<Vec<String>, Refusal> {
        if case.edition < Edition::Rules8 {
            return self.readings_by_rules_7(retracted, case);
        }
        let first = self.retracted(retracted, case.edition);
        let mut meant = Vec::from_iter(first.clone());
        match retracted {
            Retracted::Turbine(name) => {
                meant.extend(self.lockouts.all_on(name).map(|lockout| &lockout.turbine));
                meant.extend(self.register.is_none().then_some(name));
                let rows = self.register.iter().flat_map(|it| it.turbines_in_doubt(name));
                meant.extend(rows.map(|row| &row.name));
            }
            // Only older programs sign one of these.
            Retracted::Lockout(id) => {
                meant.extend(self.lockouts.all_like(*id, case.edition).map(|it| &it.turbine))
            }
        }
        meant.extend(self.signed_for(case));
        // A plant that spells its own turbine's name loosely does not mean another platform's.
        if !case.request.is_by_a_person() && meant.iter().any(|it| self.is_authors(it, case)) {
            meant.retain(|it| self.is_authors(it, case));
        }
        let mut turbines = Vec::new();
        for turbine in meant {
            turbines.extend((!turbines.contains(turbine)).then(|| turbine.clone()));
        }
        if turbines.is_empty() { first.map(|_| turbines) } else { Ok(turbines) }
    }

    /// As [`Work::still_to_sign`]. Nobody has to.
    pub(super) fn still_to_report(
        &self,
        retracted: &Retracted,
        case: &Case,
    ) -> Result<Vec<Signer>, Refusal> {
        if case.edition < Edition::Rules8 {
            return self.still_to_report_by_rules_7(retracted, case);
        }
        self.readings(retracted, case).map(|_| Vec::new())
    }

    /// Says whose the signature was.
    pub(super) fn spend_report(&mut self, retracted: &Retracted, case: &Case) -> Option<String> {
        if case.edition < Edition::Rules8 {
            return self.spend_report_by_rules_7(retracted, case);
        }
        let (Reporter { name, key, is_enrolled }, signed) =
            (self.who_signed(case)?, self.challenge(case).1);
        self.annex.reports.insert(&key, signed, case);
        if is_enrolled {
            self.spent.insert(&name, &key, signed, case);
        }
        Some(name)
    }

    /// Keeps what the alarms need of a retraction's verdict. Call it before the signature is spent.
    pub fn note_retraction(
        &mut self,
        retracted: &Retracted,
        refusal: Option<&Refusal>,
        position: u64,
        case: &Case,
    ) {
        let Some(mut supplement) = self.supplement.take() else { return };
        let turbines = self.readings(retracted, case).unwrap_or_default();
        let signer = self.who_signed(case);
        if let Some(refusal) = refusal {
            let speaker = signer.map_or(case.request.operator.clone(), |it| it.name);
            let turbine = turbines.into_iter().next().unwrap_or_else(|| match retracted {
                Retracted::Turbine(name) => name.clone(),
                Retracted::Lockout(id) => format!("the turbine of {:.12}", id.to_string()),
            });
            supplement.note_unheeded(turbine, speaker, (refusal, position), case);
        } else {
            supplement.heed(&turbines, case.request.is_by_a_person());
            if !signer.is_some_and(|it| it.is_enrolled) {
                let others = turbines.iter().filter(|it| !self.is_or_was_authors(it, case));
                others.for_each(|it| supplement.note_unsigned_bar(it, case.author));
            }
        }
        self.supplement = Some(supplement);
    }

    /// Whether this is a plant's retraction at a node that has no reason to hear that plant, as happens on a
    /// broker that platforms share. The order would grant it, so the node must not sign it. A turbine with no
    /// platform is no stranger anywhere, since no other node need hear its plant.
    pub fn is_a_strangers_plant(&self, retracted: &Retracted, case: &Case) -> bool {
        let is_heard_here = |turbine: &String| {
            let row = self.register().and_then(|it| it.turbine(turbine));
            self.is_or_was_authors(turbine, case) || row.is_ok_and(|it| it.platform.is_none())
        };
        !case.request.is_by_a_person()
            && self.readings(retracted, case).is_ok_and(|all| !all.iter().any(is_heard_here))
    }

    /// The plant of a turbine that has lately left a platform may still speak there.
    fn is_or_was_authors(&self, turbine: &str, case: &Case) -> bool {
        let author = case.roster.get(case.author);
        self.is_authors(turbine, case)
            || author.is_some_and(|it| self.annex.moves.has_left(&it.name, turbine, case.time))
    }

    /// Whether the proposal's author is the turbine's platform. A turbine with no row is every member's.
    fn is_authors(&self, turbine: &str, case: &Case) -> bool {
        let Ok(row) = self.register().and_then(|it| it.turbine(turbine)) else { return true };
        row.platform.as_ref().and_then(|it| case.roster.by_name(it)) == Some(case.author)
    }

    /// Whoever signed it, or else the token that asked and its node.
    fn name_of_speaker(&self, case: &Case) -> Option<String> {
        self.who_signed(case).map(|it| it.name).or_else(|| case.token())
    }

    /// A node that does not know whose a key is names the signature by the key's fingerprint.
    fn who_signed(&self, case: &Case) -> Option<Reporter> {
        let (name, signature) = case.request.signatures().first()?;
        let is_a_key = PersonalKey::is_a_fingerprint(name);
        let name = is_a_key.then(|| self.owner_of(name)).flatten().unwrap_or(name);
        let person = self.register().ok()?.person(name).ok();
        let (name, enrolled) = person.map_or((name, None), |it| (&it.name, it.key.as_ref()));
        let ended = self.ended_keys.of(name, case.time, case.edition).into_iter().map(|it| &it.0);
        let key = enrolled.into_iter().chain(ended).find(|key| self.holds(case, signature, key))?;
        let signed = self.challenge(case).1;
        let has_served =
            self.spent.remembers(key, signed) || self.annex.reports.contains(key, signed);
        let is_enrolled = Some(key) == enrolled;
        (!has_served).then(|| Reporter { name: name.into(), key: key.clone(), is_enrolled })
    }

    /// Whose key it is, or was.
    pub fn owner_of(&self, fingerprint: &str) -> Option<&str> {
        let people = self.register.as_deref()?.people();
        let enrolled = people.filter_map(|it| Some((it.name.as_str(), it.key.as_ref()?)));
        let mut all = enrolled.chain(self.ended_keys.by_owner().map(|(owner, it)| (owner, &it.0)));
        all.find(|(_, key)| key.fingerprint() == fingerprint).map(|(owner, _)| owner)
    }

    /// The turbine that a retraction is about. A lockout may be older than the register.
    pub fn retracted<'a>(
        &'a self,
        retracted: &'a Retracted,
        edition: Edition,
    ) -> Result<&'a String, Refusal> {
        match retracted {
            Retracted::Lockout(id) => {
                let live = self.lockouts.all_like(*id, edition).next();
                Ok(&live.ok_or(Refusal::NoSuchLockout)?.turbine)
            }
            Retracted::Turbine(name) => match (self.lockouts.on(name), &self.register) {
                (Some(lockout), _) => Ok(&lockout.turbine),
                (None, Some(register)) => Ok(&register.turbine(name)?.name),
                (None, None) => Ok(name),
            },
        }
    }

    /// The row whose name its signer read, whatever their node put in the request.
    pub(super) fn signed_for(&self, case: &Case) -> Option<&String> {
        let name = case.request.consent.as_ref()?.turbine.as_ref()?;
        Some(&self.register().ok()?.turbine(name).ok()?.name)
    }
}
