//! What a refounded fleet's register says, and a survivor that was dark knows to have been changed.
//!
//! It may have no proof that the new fleet can check: the entry may lie in a gap of its order, or be
//! signed with keys that only it knows. And no proof shows that nothing followed, so the change itself
//! can't be made again on its word. But the old can be put *in doubt*, which only adds protection. A
//! key or a role in doubt signs only what protects. A turbine or a crew in doubt takes no new work.
//!
//! A doubt names just what it is about, so it means nothing once that has changed. If it was wrong,
//! those who could have written the same in the first place do so again, and that ends it.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;

use crate::{
    Act, Crew, Decision, PARTS_MAX, Person, PersonalKey, Register, Role, Turbine, is_same_name,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Doubt {
    Key { person: String, key: PersonalKey },
    Role { person: String, role: Role },
    Turbine(Turbine),
    Crew(Crew),
}

impl Doubt {
    /// All that could be doubted of a register.
    pub(crate) fn all(register: &Register) -> impl Iterator<Item = Doubt> {
        let turbines = register.turbines().cloned().map(Doubt::Turbine);
        let crews = register.crews().cloned().map(Doubt::Crew);
        register.people().flat_map(Doubt::of).chain(turbines).chain(crews)
    }

    pub(crate) fn of(Person { name, role, key, .. }: &Person) -> impl Iterator<Item = Doubt> {
        let key = key.clone().map(|key| Doubt::Key { person: name.clone(), key });
        key.into_iter().chain([Doubt::Role { person: name.clone(), role: *role }])
    }

    /// Those that granting a decision ends, since it says the same again.
    pub(crate) fn ended_by(decision: &Decision) -> Vec<Doubt> {
        let rows = match decision {
            Decision::Enrol { person, key } => {
                return vec![Doubt::Key { person: person.clone(), key: key.clone() }];
            }
            Decision::Register(rows) => rows,
            Decision::Motion(it) if let Act::Register(rows) = &it.motion.act => rows,
            _ => return Vec::new(),
        };
        let turbines = rows.turbines.iter().cloned().map(Doubt::Turbine);
        let crews = rows.crews.iter().cloned().map(Doubt::Crew);
        rows.people.iter().flat_map(Doubt::of).chain(turbines).chain(crews).collect()
    }

    /// A key is the same under any spelling of its owner's name. A turbine's doubt holds whatever its position and groups.
    pub(crate) fn id(&self) -> Hash {
        match self {
            Doubt::Key { key, .. } => Hash::of("key in doubt", key),
            Doubt::Turbine(Turbine { name, platform, needs_isolation, .. }) => {
                Hash::of("turbine in doubt", &(name, platform, needs_isolation))
            }
            other => Hash::of("doubt", other),
        }
    }

    /// What a fleet remembers it by, once it has counted there.
    pub(crate) fn once(&self, fleet: Hash) -> Hash {
        Hash::of("doubted", &(fleet, self.id()))
    }

    /// Whose or which it is.
    pub fn name(&self) -> &String {
        match self {
            Doubt::Key { person: name, .. }
            | Doubt::Role { person: name, .. }
            | Doubt::Turbine(Turbine { name, .. })
            | Doubt::Crew(Crew { name, .. }) => name,
        }
    }

    pub fn in_words(&self) -> String {
        let what = match self {
            Doubt::Key { .. } => "the key of",
            Doubt::Role { .. } => "the role of",
            Doubt::Turbine(_) => "the row of turbine",
            Doubt::Crew(_) => "the row of crew",
        };
        format!("{what} {}", self.name())
    }

    pub(crate) fn is_in(&self, register: &Register) -> bool {
        match self {
            Doubt::Key { person, .. } | Doubt::Role { person, .. } => {
                register.person(person).is_ok_and(|it| Doubt::of(it).any(|it| it == *self))
            }
            Doubt::Turbine(row) => register
                .turbine(&row.name)
                .is_ok_and(|it| Doubt::Turbine(it.clone()).id() == self.id()),
            Doubt::Crew(row) => register.crew(&row.name) == Ok(row),
        }
    }

    /// Whether it is of a turbine that a `later` register has in a further group, or on a longer string.
    pub(crate) fn has_gained_a_tie(&self, register: &Register, later: &Register) -> bool {
        let Doubt::Turbine(row) = self else { return false };
        let has_grown = |group: &String| {
            let was = Vec::from_iter(register.members_of(group));
            // A group that is too large to be locked out ties no turbine to another.
            was.len() <= PARTS_MAX && later.members_of(group).any(|it| !was.contains(&it))
        };
        let is_new = |group: &String| row.groups.iter().all(|it| !is_same_name(it, group));
        later.turbine(&row.name).is_ok_and(|it| it.groups.iter().any(is_new))
            || row.groups.iter().any(has_grown)
    }

    /// Whether to go by this would allow what a `later` register does not, or miss an alarm.
    pub(crate) fn is_outdated_by(&self, later: &Register) -> bool {
        match self {
            Doubt::Role { person, role } => !later.person(person).is_ok_and(|it| it.role >= *role),
            Doubt::Turbine(row) => !later.turbine(&row.name).is_ok_and(|it| {
                it.platform == row.platform && (row.needs_isolation || !it.needs_isolation)
            }),
            Doubt::Key { .. } | Doubt::Crew(_) => !self.is_in(later),
        }
    }
}
