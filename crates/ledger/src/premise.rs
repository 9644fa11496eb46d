//! How things stood when a change was drafted.
//!
//! A row is replaced whole, and a request may wait days for its signers or its turn. So **what overwrites
//! something names it, and is refused if that is no longer there.** Otherwise it would undo in silence
//! whatever was done meanwhile, and so would one that was drafted at a node with an old register.
//!
//! Rules 6 must be able to read every request, and take no notice of a premise. So people sign theirs among
//! the receipts of their consent, and stewards as the last words of their reason.

use tidewatch_fleet::Hash;

use crate::{Amendment, Crew, Lockout, Motion, Person, Register, Turbine};

/// Every letter of it is part of the rules.
const IN_A_REASON: &str = " Only while things stand as ";

impl Amendment {
    /// Of the rows that it would replace, among those that are `held`.
    pub fn premise_among(&self, held: &Amendment) -> Hash {
        self.premise(held.turbines.iter(), held.crews.iter(), held.people.iter())
    }

    pub(crate) fn premise_in(&self, register: Option<&Register>) -> Hash {
        let none = Register::default();
        let held = register.unwrap_or(&none);
        self.premise(held.turbines(), held.crews(), held.people())
    }

    fn premise<'a>(
        &self,
        turbines: impl Iterator<Item = &'a Turbine>,
        crews: impl Iterator<Item = &'a Crew>,
        people: impl Iterator<Item = &'a Person>,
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
        Hash::of("premise", &rows)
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
