//! How things stood when a change was drafted.
//!
//! A row is replaced whole, and a request may wait days for its signers or its turn. So **what overwrites
//! something names it, and is refused if that is no longer there.** Otherwise it would undo in silence
//! whatever was done meanwhile, and so would one that was drafted at a node with an old register.
//! A row that was changed and changed back is not the same row: someone has decided against what waits.
//!
//! Rules 6 must be able to read every request, and take no notice of a premise. So people sign theirs among
//! the receipts of their consent, and stewards as the last words of their reason.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use crate::edition::Edition;
use crate::work::Work;
use crate::{Amendment, Crew, Lockout, Motion, Person, Register, Turbine, canonical};

/// Every letter of it is part of the rules.
const IN_A_REASON: &str = " Only while things stand as ";
/// Several times the rows of the largest fleet that we plan for, in about 300 KB. The oldest then goes.
const REVISIONS_MAX: usize = 16_384;

/// The position at which each row of the register, and each person's key, last changed or was removed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions(BTreeMap<String, u64>);

impl Revisions {
    pub(crate) fn note(&mut self, before: Option<&Register>, after: &Register, position: u64) {
        let Some(before) = before else { return };
        self.0.extend(after.changes_since(before).map(|(kind, it)| (place(kind, it), position)));
        while self.0.len() > REVISIONS_MAX
            && let Some(&oldest) = self.0.values().min()
        {
            self.0.retain(|_, it| *it > oldest);
        }
    }

    pub(crate) fn of(&self, kind: Part, name: &str) -> Option<u64> {
        self.0.get(&place(kind, name)).copied()
    }
}

/// What in a register changes by itself.
#[derive(Clone, Copy)]
pub(crate) enum Part {
    Turbine,
    Crew,
    Person,
    Key,
}

fn place(kind: Part, name: &str) -> String {
    format!("{} {}", ["turbine", "crew", "person", "key"][kind as usize], canonical(name))
}

impl Work {
    /// None where changes are not counted.
    pub fn revisions(&self, edition: Edition) -> Option<&Revisions> {
        (self.register.is_some() && edition >= Edition::Rules7).then_some(&self.annex.revisions)
    }

    pub fn premise_of(&self, rows: &Amendment, edition: Edition) -> Hash {
        let none = Register::default();
        let held = self.register.as_deref().unwrap_or(&none);
        rows.premise(held.turbines(), held.crews(), held.people(), self.revisions(edition))
    }
}

impl Amendment {
    /// Of the rows that it would replace, among those that are `held`.
    pub fn premise_among(&self, held: &Amendment, revisions: Option<&Revisions>) -> Hash {
        self.premise(held.turbines.iter(), held.crews.iter(), held.people.iter(), revisions)
    }

    fn premise<'a>(
        &self,
        turbines: impl Iterator<Item = &'a Turbine>,
        crews: impl Iterator<Item = &'a Crew>,
        people: impl Iterator<Item = &'a Person>,
        revisions: Option<&Revisions>,
    ) -> Hash {
        let turbines = turbines.filter(|was| self.turbines.iter().any(|it| it.name == was.name));
        let crews = crews.filter(|was| self.crews.iter().any(|it| it.name == was.name));
        let people = people.filter_map(|was| {
            let row = self.people.iter().find(|it| it.name == was.name)?;
            // A row with no key leaves theirs alone.
            let key = was.key.clone().filter(|_| row.key.is_some());
            Some(Hash::of("person's row", &Person { key, ..was.clone() }))
        });
        let mut rows = Vec::from_iter(people);
        rows.extend(turbines.map(|it| Hash::of("turbine's row", it)));
        rows.extend(crews.map(|it| Hash::of("crew's row", it)));
        rows.sort_unstable();
        let of_its_parts =
            |all: &Revisions| Vec::from_iter(self.parts().map(|(kind, it)| all.of(kind, it)));
        Hash::of("premise", &(rows, revisions.map(of_its_parts)))
    }

    /// All that it would write or remove.
    fn parts(&self) -> impl Iterator<Item = (Part, &String)> {
        let turbines = self.turbines.iter().map(|it| &it.name).chain(&self.remove_turbines);
        let crews = self.crews.iter().map(|it| &it.name).chain(&self.remove_crews);
        let people = self.people.iter().map(|it| &it.name).chain(&self.remove_people);
        let keys = self.people.iter().filter(|it| it.key.is_some());
        (turbines.map(|it| (Part::Turbine, it)))
            .chain(crews.map(|it| (Part::Crew, it)))
            .chain(people.map(|it| (Part::Person, it)))
            .chain(keys.map(|it| (Part::Key, &it.name)))
    }
}

impl Lockout {
    /// For an override. Its grant names who is aboard, and this shows whether anyone has come and gone.
    pub fn premise(arrivals: u64) -> Hash {
        Hash::of("arrivals", &arrivals)
    }
}

impl Motion {
    pub fn resting_on(self, premise: Hash) -> Motion {
        let given = self.given_reason().unwrap_or_default();
        Motion { reason: Some(format!("{given}{IN_A_REASON}{premise}")), ..self }
    }

    /// None if it was drafted with nothing to compare it with. Its rows are then whole, and stand as they are.
    pub fn premise(&self) -> Option<Hash> {
        self.parts_of_reason().map(|(_, premise)| premise)
    }

    /// Without its premise.
    pub fn given_reason(&self) -> Option<&str> {
        match self.parts_of_reason() {
            Some((given, _)) => Some(given).filter(|it| !it.is_empty()),
            None => self.reason.as_deref(),
        }
    }

    fn parts_of_reason(&self) -> Option<(&str, Hash)> {
        let (given, premise) = self.reason.as_ref()?.rsplit_once(IN_A_REASON)?;
        Some((given, premise.parse().ok()?))
    }
}
