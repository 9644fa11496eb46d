//! The turbines, crews and people that a fleet knows.
//!
//! It is founded and changed in one way, by an [`Amendment`]. It is large and seldom changes, so
//! ledgers share it, and it is hashed once for each change and not for each checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, OnceLock, PoisonError};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Roster};

use crate::passkey::{host_of, is_apart};
use crate::premise::Part;
use crate::{Decision, PersonalKey, Refusal, canonical, is_same_name, names};

/// Of each kind: ten times the turbines of the German Bight.
const ENTRIES_MAX: usize = 16_384;
/// An override names all who are aboard, and must fit a proposal.
pub(crate) const PERSON_BYTES_MAX: usize = 20;
const TEXT_BYTES_MAX: usize = 100;
/// Of one turbine.
const GROUPS_MAX: usize = 8;
/// About 3 MB.
const SIGNATURES_KEPT_MAX: usize = 65_536;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct Turbine {
    pub name: String,
    /// Latitude and longitude, in millionths of a degree.
    pub position: (i32, i32),
    /// The member that can say whether it is isolated.
    pub platform: Option<String>,
    /// It is not safe to board until its platform has said so.
    pub needs_isolation: bool,
    /// The strings, farms and the like that it is in. Work is stopped, and locked out, by group.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub groups: Vec<String>,
}

impl Turbine {
    pub(crate) fn group_like(&self, name: &str) -> Option<&String> {
        self.groups.iter().find(|it| is_same_name(it, name))
    }

    pub(crate) fn without_groups(&self) -> Turbine {
        Turbine { groups: Vec::new(), ..self.clone() }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Crew {
    pub name: String,
    /// The member that takes it out, and must be there to take it off.
    pub vessel: Option<String>,
}

/// Each may do all that those before it may.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Puts their own lock on, and takes it off.
    Technician,
    /// Locks out, and dispatches crews.
    Supervisor,
    /// With a second one, overrides, enrols keys and changes the register.
    Controller,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Person {
    /// Short, since it is in every signature.
    pub name: String,
    pub full_name: String,
    pub role: Role,
    pub crew: Option<String>,
    /// In an amendment, none leaves the key as it is.
    pub key: Option<PersonalKey>,
}

/// Entries to add or replace, and names to remove. All of it is done, or none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields, remote = "Self")]
pub struct Amendment {
    pub turbines: Vec<Turbine>,
    pub crews: Vec<Crew>,
    pub people: Vec<Person>,
    pub remove_turbines: Vec<String>,
    pub remove_crews: Vec<String>,
    pub remove_people: Vec<String>,
    pub domain: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signing_origin: Option<String>,
    /// For its signers to read: see [`Register::replaced_by`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub replaces: Vec<Replaced>,
    /// A row replaces the old row whole, so a tool or a text that can't spell a group would drop that
    /// group unseen. From rules 9 on, a change must name each group that a turbine leaves.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub leaves: Vec<Leaving>,
    /// Turbines, each with whether it has a plant. The ledger keeps that beside the register.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub plants: Vec<(String, bool)>,
    /// A long change takes several decisions. These are groups, each with whether it has all its turbines
    /// after this one. A group that does not can't be locked out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub whole_groups: Vec<(String, bool)>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leaving {
    pub turbine: String,
    pub group: String,
}

/// A person in the register, whose name is being given to another full name.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Replaced {
    pub name: String,
    pub full_name: String,
}

impl Amendment {
    /// What [`Amendment::leaves`] must have, if the register has the rows that are `held`.
    pub fn leaving<'a>(&self, held: impl Iterator<Item = &'a Turbine>) -> Vec<Leaving> {
        let rows = BTreeMap::from_iter(self.turbines.iter().map(|it| (&it.name, it)));
        let changed = held.filter_map(|was| Some((was, *rows.get(&was.name)?)));
        let left = changed.flat_map(|(was, row)| {
            let groups = was.groups.iter().filter(|it| row.group_like(it).is_none());
            groups.map(|it| Leaving { turbine: was.name.clone(), group: it.clone() })
        });
        left.collect()
    }

    pub(crate) fn needs_rules_9(&self) -> bool {
        !(self.leaves.is_empty() && self.plants.is_empty() && self.whole_groups.is_empty())
    }

    /// Keys, the domain and the signing origin say whose signatures count, so controllers can't simply write them.
    pub(crate) fn is_for_stewards(&self) -> bool {
        self.domain.is_some()
            || self.signing_origin.is_some()
            || self.people.iter().any(|person| person.key.is_some())
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Flaw {
    #[error(
        "is not a well-formed name, or is too long (a person's has at most {PERSON_BYTES_MAX} characters)"
    )]
    BadName,
    #[error("is the same name as another, but for case, punctuation or leading zeros")]
    Duplicate,
    #[error("has a position that is not on Earth")]
    BadPosition,
    #[error("needs its platform's word, but has no platform")]
    NoPlatform,
    #[error("is not a member of the fleet")]
    NoSuchMember,
    #[error("is not in the register")]
    Unknown,
    #[error("has a key that is malformed, or is someone else's")]
    BadKey,
    #[error("is part of a live lockout")]
    InUse,
    #[error("is one too many")]
    Full,
    #[error("is not an origin such as https://sign.example.net, in lower case and with no path")]
    BadOrigin,
    #[error("is at, under or above the consoles' domain, so a node could hold it or use its keys")]
    NodesOrigin,
    #[error(
        "has a key that was revoked or replaced. Leave that cell empty to keep their present key, \
         or have two controllers enrol the old one again"
    )]
    EndedKey,
    #[error("is in more than {GROUPS_MAX} groups")]
    TooManyGroups,
    #[error(
        "would leave a group that the change does not name. Keep the group in its row, or draft the \
         change with this release at a live node"
    )]
    LeavesAGroup,
}

impl Flaw {
    pub(crate) fn unless(self, holds: bool, name: &str) -> Result<(), Refusal> {
        let name = || name.chars().take(names::NAME_BYTES_MAX).collect();
        if holds { Ok(()) } else { Err(Refusal::UnsoundRegister { name: name(), flaw: self }) }
    }
}

/// Each map is by the canonical name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    turbines: BTreeMap<String, Turbine>,
    crews: BTreeMap<String, Crew>,
    people: BTreeMap<String, Person>,
    domain: Option<String>,
    signing_origin: Option<String>,
    #[serde(skip)]
    pub(crate) piece_hashes: Cache<OnceLock<Vec<Hash>>>,
    #[serde(skip)]
    signatures: Cache<Mutex<BTreeMap<Hash, bool>>>,
    /// The turbines of each group. Every read asks for those of every string that is locked out.
    #[serde(skip)]
    members: Cache<OnceLock<names::Index<Vec<String>>>>,
}

/// What was computed from one register. A copy is made to be changed, so it starts afresh.
#[derive(Debug, Default)]
pub(crate) struct Cache<T>(pub T);

impl<T: Default> Clone for Cache<T> {
    fn clone(&self) -> Cache<T> {
        Cache::default()
    }
}

impl<T> PartialEq for Cache<T> {
    fn eq(&self, _: &Cache<T>) -> bool {
        true
    }
}

impl<T> Eq for Cache<T> {}

impl Register {
    pub(crate) fn of(
        turbines: BTreeMap<String, Turbine>,
        crews: BTreeMap<String, Crew>,
        people: BTreeMap<String, Person>,
        domain: Option<String>,
    ) -> Register {
        Register { turbines, crews, people, domain, ..Register::default() }
    }

    pub fn turbines(&self) -> impl Iterator<Item = &Turbine> {
        self.turbines.values()
    }

    pub fn crews(&self) -> impl Iterator<Item = &Crew> {
        self.crews.values()
    }

    pub fn people(&self) -> impl Iterator<Item = &Person> {
        self.people.values()
    }

    /// Where the signing page is served, which no node holds. Its passkeys are made for its host.
    pub fn signing_origin(&self) -> Option<&str> {
        self.signing_origin.as_deref()
    }

    /// Every node's console is at it or under it. A passkey that is made for it serves at them all,
    /// but frees nothing.
    pub fn domain(&self) -> Option<&str> {
        self.domain.as_deref()
    }

    pub fn turbine(&self, name: &str) -> Result<&Turbine, Refusal> {
        let unknown = || Refusal::UnknownTurbine { name: name.into() };
        find(&self.turbines, name, |it| &it.name).ok_or_else(unknown)
    }

    /// The rows that a name could mean, if that is several.
    pub fn turbines_in_doubt<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Turbine> {
        let is_unknown = self.turbine(name).is_err();
        self.turbines.values().filter(move |it| is_unknown && is_same_name(&it.name, name))
    }

    /// Its name as its first row spells it, and its rows.
    pub fn group(&self, name: &str) -> Result<(&String, Vec<&Turbine>), Refusal> {
        let spelt = |row| Some((Turbine::group_like(row, name)?, row));
        let (spellings, rows): (Vec<_>, _) = self.turbines().filter_map(spelt).unzip();
        Ok((spellings.first().ok_or_else(|| Refusal::UnknownGroup { name: name.into() })?, rows))
    }

    /// As [`Register::group`], but a name that could mean two groups is refused: `S1-01` is both `S11`
    /// and `S101`.
    pub fn one_group(&self, name: &str) -> Result<(&String, Vec<&Turbine>), Refusal> {
        match self.members().all(name).count() {
            1 => self.group(name),
            _ => Err(Refusal::UnknownGroup { name: name.into() }),
        }
    }

    /// The turbines of each group that the name could mean.
    pub(crate) fn members_of(&self, group: &str) -> impl Iterator<Item = &String> + use<'_> {
        self.members().all(group).flatten()
    }

    fn members(&self) -> &names::Index<Vec<String>> {
        self.members.0.get_or_init(|| {
            let mut members = names::Index::<Vec<String>>::default();
            for (row, group) in
                self.turbines().flat_map(|row| row.groups.iter().map(move |it| (row, it)))
            {
                let mut turbines = members.remove(group).unwrap_or_default();
                turbines.push(row.name.clone());
                members.insert(group, turbines);
            }
            members
        })
    }

    pub fn lockout_of_group(&self, name: &str) -> Result<Decision, Refusal> {
        let (group, rows) = self.one_group(name)?;
        let turbines = rows.into_iter().map(|it| it.name.clone()).collect();
        Ok(Decision::LockoutGroup { group: group.clone(), turbines })
    }

    pub fn crew(&self, name: &str) -> Result<&Crew, Refusal> {
        find(&self.crews, name, |it| &it.name)
            .ok_or_else(|| Refusal::UnknownCrew { name: name.into() })
    }

    pub fn person(&self, name: &str) -> Result<&Person, Refusal> {
        let unknown = || Refusal::UnknownPerson { name: name.into() };
        find(&self.people, name, |it| &it.name).ok_or_else(unknown)
    }

    pub(crate) fn vessel_of_crew(&self, crew: &str) -> Option<&String> {
        self.crew(crew).ok()?.vessel.as_ref()
    }

    pub(crate) fn vessel_of_person(&self, person: &str) -> Option<&String> {
        self.vessel_of_crew(self.person(person).ok()?.crew.as_ref()?)
    }

    /// Whether a signature holds. Every read asks that of each pending retraction, so a liar's
    /// forgeries must not each be checked again. `signed` is a hash of all that `check` looks at.
    pub(crate) fn check_once(&self, signed: Hash, check: impl FnOnce() -> bool) -> bool {
        let mut known = self.signatures.0.lock().unwrap_or_else(PoisonError::into_inner);
        if known.len() >= SIGNATURES_KEPT_MAX {
            known.clear();
        }
        *known.entry(signed).or_insert_with(check)
    }

    /// Those who keep their keys under a row that looks like somebody else's.
    pub fn replaced_by(&self, amendment: &Amendment) -> Vec<Replaced> {
        let replaced = amendment.people.iter().filter_map(|row| {
            let Person { name, full_name, .. } = self.person(&row.name).ok()?.clone();
            let is_removed = amendment.remove_people.iter().any(|it| is_same_name(it, &name));
            (full_name != row.full_name && !is_removed).then_some(Replaced { name, full_name })
        });
        replaced.collect()
    }

    /// For each row and each removal that controllers can ask for, whether things stand so already.
    pub(crate) fn has_parts_of(&self, rows: &Amendment) -> impl Iterator<Item = bool> {
        let turbines = rows.turbines.iter().map(|it| self.turbine(&it.name) == Ok(it));
        let crews = rows.crews.iter().map(|it| self.crew(&it.name) == Ok(it));
        let people = rows.people.iter().map(|row| {
            self.person(&row.name).is_ok_and(|it| Person { key: None, ..it.clone() } == *row)
        });
        turbines
            .chain(crews)
            .chain(people)
            .chain(rows.remove_turbines.iter().map(|it| self.turbine(it).is_err()))
            .chain(rows.remove_crews.iter().map(|it| self.crew(it).is_err()))
            .chain(rows.remove_people.iter().map(|it| self.person(it).is_err()))
    }

    /// Each part that is not as it was, by its canonical name.
    pub(crate) fn changes_since<'a>(
        &'a self,
        was: &'a Register,
    ) -> impl Iterator<Item = (Part, &'a String)> {
        let row = |it: &'a Person| Some((&it.name, &it.full_name, it.role, &it.crew));
        differences(Part::Turbine, [&self.turbines, &was.turbines], Some)
            .chain(differences(Part::Crew, [&self.crews, &was.crews], Some))
            .chain(differences(Part::Person, [&self.people, &was.people], row))
            .chain(differences(Part::Key, [&self.people, &was.people], |it| it.key.as_ref()))
    }

    pub fn amended(&self, amendment: &Amendment, roster: &Roster) -> Result<Register, Refusal> {
        let Amendment { turbines, crews, people, .. } = amendment;
        let is_member =
            |name: &String| Flaw::NoSuchMember.unless(roster.by_name(name).is_some(), name);
        for Turbine { name, position: (north, east), platform, needs_isolation, groups } in turbines
        {
            let is_on_earth =
                north.unsigned_abs() <= 90_000_000 && east.unsigned_abs() <= 180_000_000;
            Flaw::BadPosition.unless(is_on_earth, name)?;
            Flaw::NoPlatform.unless(platform.is_some() || !needs_isolation, name)?;
            platform.iter().try_for_each(is_member)?;
            Flaw::TooManyGroups.unless(groups.len() <= GROUPS_MAX, name)?;
            groups.iter().try_for_each(|it| Flaw::BadName.unless(names::is_well_formed(it), it))?;
        }
        crews.iter().flat_map(|crew| &crew.vessel).try_for_each(is_member)?;
        let mut people = people.clone();
        for Person { name, full_name, key, .. } in &mut people {
            let fits = name.len() <= PERSON_BYTES_MAX && full_name.len() <= TEXT_BYTES_MAX;
            Flaw::BadName.unless(fits, name)?;
            Flaw::BadKey.unless(key.as_ref().is_none_or(PersonalKey::is_sound), name)?;
            // One who is added as another of that name is removed is someone else.
            if !amendment.remove_people.iter().any(|it| is_same_name(it, name)) {
                *key = key.take().or_else(|| self.person(name).ok()?.key.clone());
            }
        }
        if let Some(domain) = &amendment.domain {
            let is_allowed = |c: u8| c.is_ascii_lowercase() || b"0123456789-.".contains(&c);
            let fits = (1..=TEXT_BYTES_MAX).contains(&domain.len());
            Flaw::BadName.unless(fits && domain.bytes().all(is_allowed), domain)?;
        }
        let next = Register {
            turbines: edited(&self.turbines, turbines, &amendment.remove_turbines, |it| &it.name)?,
            crews: edited(&self.crews, crews, &amendment.remove_crews, |it| &it.name)?,
            people: edited(&self.people, &people, &amendment.remove_people, |it| &it.name)?,
            domain: amendment.domain.clone().or_else(|| self.domain.clone()),
            signing_origin: amendment
                .signing_origin
                .clone()
                .or_else(|| self.signing_origin.clone()),
            ..Register::default()
        };
        if let Some(origin) = next.signing_origin() {
            let host = host_of(origin).filter(|_| origin.len() <= TEXT_BYTES_MAX);
            Flaw::BadOrigin.unless(host.is_some(), origin)?;
            let both = host.zip(next.domain());
            Flaw::NodesOrigin.unless(both.is_none_or(|(host, it)| is_apart(host, it)), origin)?;
        }
        next.check_groups()?;
        next.check_people().map(|()| next)
    }

    /// `A1-1` could be `A11` or `A101`, so no register has it beside either.
    fn check_groups(&self) -> Result<(), Refusal> {
        let (all, mut spellings) =
            (self.turbines().flat_map(|it| &it.groups), names::Index::default());
        BTreeSet::from_iter(all).into_iter().try_for_each(|name| {
            spellings.insert(name, ());
            Flaw::Duplicate.unless(spellings.all(name).count() == 1, name)
        })
    }

    /// The register with this person's key replaced, or taken away.
    pub(crate) fn rekeyed(
        &self,
        name: &str,
        key: Option<PersonalKey>,
    ) -> Result<Register, Refusal> {
        let (mut next, person) = (self.clone(), self.person(name)?);
        next.people.insert(canonical(&person.name), Person { key, ..person.clone() });
        next.check_people().map(|()| next)
    }

    /// With one key under two names, one person could be both of two controllers.
    fn check_people(&self) -> Result<(), Refusal> {
        let mut keys = BTreeSet::new();
        self.people().try_for_each(|Person { name, crew, key, .. }| {
            crew.iter().try_for_each(|crew| Flaw::Unknown.unless(self.crew(crew).is_ok(), crew))?;
            Flaw::BadKey.unless(key.as_ref().is_none_or(|key| keys.insert(key)), name)
        })
    }
}

fn differences<'a, T, Seen: PartialEq>(
    kind: Part,
    [one, other]: [&'a BTreeMap<String, T>; 2],
    look: impl Fn(&'a T) -> Option<Seen> + Copy,
) -> impl Iterator<Item = (Part, &'a String)> {
    let differs = move |it: &&String| one.get(*it).and_then(look) != other.get(*it).and_then(look);
    one.keys().chain(other.keys()).filter(differs).map(move |it| (kind, it))
}

/// The entry of that very name, or else the only one that it could mean.
fn find<'a, T>(
    entries: &'a BTreeMap<String, T>,
    name: &str,
    name_of: fn(&T) -> &String,
) -> Option<&'a T> {
    entries.get(&canonical(name)).filter(|it| name_of(it) == name).or_else(|| {
        let mut alike = entries.values().filter(|it| is_same_name(name_of(it), name));
        alike.next().filter(|_| alike.next().is_none())
    })
}

fn edited<T: Clone>(
    before: &BTreeMap<String, T>,
    puts: &[T],
    removals: &[String],
    name_of: fn(&T) -> &String,
) -> Result<BTreeMap<String, T>, Refusal> {
    let (mut entries, mut seen) = (before.clone(), BTreeSet::new());
    for name in removals {
        let key = find(&entries, name, name_of).map(|it| canonical(name_of(it)));
        Flaw::Unknown.unless(key.and_then(|key| entries.remove(&key)).is_some(), name)?;
    }
    let mut spellings = names::Index::default();
    entries.values().map(name_of).for_each(|name| _ = spellings.insert(name, name.clone()));
    for entry in puts {
        let (name, key) = (name_of(entry), canonical(name_of(entry)));
        Flaw::BadName.unless(names::is_well_formed(name), name)?;
        // Another spelling is more likely another turbine than a correction of this one.
        let is_respelt = spellings.get(name).is_some_and(|it| it != name);
        spellings.insert(name, name.clone());
        entries.insert(key.clone(), entry.clone());
        Flaw::Duplicate.unless(seen.insert(key) && !is_respelt, name)?;
        Flaw::Full.unless(entries.len() <= ENTRIES_MAX, name)?;
    }
    Ok(entries)
}
