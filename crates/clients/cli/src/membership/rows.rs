//! The stewards' change of the register.
//!
//! They approve offline, with nothing to compare it with. So a motion has only what differs from the
//! register, and says of each key in it that it replaces one.
//!
//! An old sheet holds keys that have been revoked since, and the ledger does not remember them all. So once
//! there is a register, a key comes only from its owner's file.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tidewatch_api_types::Changes;
use tidewatch_client::{ClientError, Connection};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{
    Amendment, PersonalKey, Replaced, Revisions, canonical, is_same_name, words,
};

use crate::print;
use crate::register::{latest, public_key};

/// Gives the rows and their premise. With no live `node` to compare them with there is none, and every row
/// must be whole.
pub fn draft(
    changes: Changes,
    keys: &[(String, PersonalKey)],
    node: Option<&Connection>,
) -> Result<(Amendment, Option<Hash>)> {
    let held = node.map(rows_at).transpose()?.flatten();
    let rows = held.as_ref().map(|it| &it.rows);
    if rows.is_none() && changes.turbines.iter().any(|it| it.groups.is_none()) {
        eprintln!(
            "NOTE: with no live node, each row must name all of its turbine's groups. Under rules 9 the fleet \
             refuses a row that lacks one. Under older rules the turbine LEAVES that group."
        );
    }
    let mut whole = with_keys(changes.amendment(rows)?, keys, rows)?;
    ensure_one_row_each(whole.turbines.iter().map(|it| &it.name))?;
    ensure_one_row_each(whole.crews.iter().map(|it| &it.name))?;
    ensure_one_row_each(whole.people.iter().map(|it| &it.name))?;
    let Some(Held { rows: held, revisions, names_leaves }) = held else {
        eprintln!(
            "NOTE: it was compared with no live node's register. Each row replaces any of its name."
        );
        return Ok((whole, None));
    };
    whole.leaves = whole.leaving(held.turbines.iter().filter(|_| names_leaves));
    let news = news(whole.clone(), &held);
    if news == Amendment::default() {
        eprintln!("NOTE: the register has all of it already.");
        let premise = whole.premise_among(&held, revisions.as_ref());
        return Ok((whole, Some(premise)));
    }
    let premise = news.premise_among(&held, revisions.as_ref());
    for row in words::amendment(&replaced(held, &news)) {
        print::line(print::plain(&format!("It REPLACES: {row}")));
    }
    Ok((news, Some(premise)))
}

/// Reads `PERSON=FILE`.
pub fn owners_key(given: &str) -> Result<(String, PersonalKey)> {
    let (person, file) = given.split_once('=').context("give a name, `=` and a .pub file")?;
    Ok((person.into(), public_key(file)?))
}

/// `held` is None if no live node could say whether there is a register.
fn with_keys(
    mut rows: Amendment,
    keys: &[(String, PersonalKey)],
    held: Option<&Amendment>,
) -> Result<Amendment> {
    ensure_one_row_each(keys.iter().map(|(name, _)| name))?;
    let is_the_first_register = held == Some(&Amendment::default());
    let held_row = |name: &str| held?.people.iter().find(|it| is_same_name(&it.name, name));
    for row in rows.people.iter().filter(|it| it.key.is_some() && !is_the_first_register) {
        let is_given = |(name, key): &(String, _)| {
            is_same_name(name, &row.name) && row.key.as_ref() == Some(key)
        };
        ensure!(
            held_row(&row.name).is_some_and(|it| it.key == row.key) || keys.iter().any(is_given),
            "nothing was written: people.csv has a key for {0} that no live node's register has, and an old \
             sheet may hold a revoked key. Empty that cell. To give {0} a key, ask them for their .pub file and \
             add --key-of {0}=FILE",
            row.name
        );
    }
    for (name, key) in keys {
        if !rows.people.iter().any(|it| is_same_name(&it.name, name)) {
            rows.people.extend(held_row(name).cloned());
        }
        let row = rows.people.iter_mut().find(|it| is_same_name(&it.name, name));
        let unknown = || format!("neither people.csv nor a live node's register has {name}");
        row.with_context(unknown)?.key = Some(key.clone());
    }
    Ok(rows)
}

/// The order would refuse two, but not once that which the register has already is left out.
fn ensure_one_row_each<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    for name in names {
        ensure!(seen.insert(canonical(name)), "nothing was written: {name} has two rows");
    }
    Ok(())
}

/// The register at a live node.
#[derive(Default)]
struct Held {
    rows: Amendment,
    revisions: Option<Revisions>,
    /// Its rules ask a change to name each group that a turbine leaves.
    names_leaves: bool,
}

fn rows_at(node: &Connection) -> Result<Option<Held>> {
    match latest(&node.client()?) {
        Ok(register) => {
            let (revisions, names_leaves) = (register.revisions.clone(), register.plants.is_some());
            Ok(Some(Held { rows: register.rows()?, revisions, names_leaves }))
        }
        Err(ClientError::Problem(it)) if it.code == "no_register" => Ok(Some(Default::default())),
        Err(trouble) => {
            eprintln!("{}", print::plain(&trouble.to_string()));
            Ok(None)
        }
    }
}

fn news(mut rows: Amendment, held: &Amendment) -> Amendment {
    rows.turbines.retain(|it| !held.turbines.contains(it));
    rows.plants.retain(|(turbine, has)| held.plants.contains(&(turbine.clone(), true)) != *has);
    rows.crews.retain(|it| !held.crews.contains(it));
    rows.people.retain_mut(|row| {
        let Some(was) = held.people.iter().find(|it| it.name == row.name) else { return true };
        row.key.take_if(|key| was.key.as_ref() == Some(key));
        if was.full_name != row.full_name && row.key.is_none() {
            rows.replaces
                .push(Replaced { name: was.name.clone(), full_name: was.full_name.clone() });
        }
        row.key.is_some()
            || (&row.full_name, row.role, &row.crew) != (&was.full_name, was.role, &was.crew)
    });
    rows
}

fn replaced(mut held: Amendment, by: &Amendment) -> Amendment {
    held.turbines.retain(|was| by.turbines.iter().any(|it| it.name == was.name));
    held.plants.retain(|(was, _)| by.plants.iter().any(|(it, _)| it == was));
    held.crews.retain(|was| by.crews.iter().any(|it| it.name == was.name));
    held.people.retain(|was| by.people.iter().any(|it| it.name == was.name));
    held
}

pub fn in_words(rows: &Amendment) -> String {
    let mut words = words::amendment(rows);
    let keyed =
        Vec::from_iter(rows.people.iter().filter(|it| it.key.is_some()).map(|it| &*it.name));
    if !keyed.is_empty() {
        words.push(format!(
            "This REPLACES any key of {}, or brings back one that was revoked. Check each KEY with its owner.",
            keyed.join(", ")
        ));
    }
    words.join(" ")
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::SecretKey;
    use tidewatch_ledger::{Person, Role};

    use super::*;

    fn key(seed: u8) -> PersonalKey {
        PersonalKey::File(SecretKey::from_seed([seed; 32]).public())
    }

    /// A seed of 0 is an empty cell.
    fn rows(people: &[(&str, u8)]) -> Amendment {
        let person = |&(name, seed): &(&str, u8)| Person {
            name: name.into(),
            full_name: name.into(),
            role: Role::Technician,
            crew: None,
            key: (seed > 0).then(|| key(seed)),
        };
        Amendment { people: people.iter().map(person).collect(), ..Amendment::default() }
    }

    #[test]
    fn a_motion_comes_down_to_the_keys_that_it_would_change() {
        let motion =
            news(rows(&[("ada", 1), ("bo", 2), ("eve", 4)]), &rows(&[("ada", 3), ("bo", 2)]));
        assert_eq!(motion, rows(&[("ada", 1), ("eve", 4)]));
        assert!(in_words(&motion).contains("REPLACES any key of ada, eve,"));
    }

    #[test]
    fn only_the_first_register_takes_a_new_key_from_a_sheet() {
        let held = rows(&[("ada", 0), ("bo", 2)]);
        for sheet in [rows(&[("ada", 1)]), rows(&[("bo", 1)]), rows(&[("eve", 1)])] {
            assert!(with_keys(sheet.clone(), &[], Some(&held)).is_err());
            assert!(with_keys(sheet.clone(), &[], None).is_err());
            assert_eq!(with_keys(sheet.clone(), &[], Some(&Amendment::default())).unwrap(), sheet);
        }
        assert_eq!(with_keys(held.clone(), &[], Some(&held)).unwrap(), held);
    }

    #[test]
    fn a_key_from_its_owners_file_goes_to_a_row_of_the_sheet_or_of_the_register() {
        let (held, keys) = (rows(&[("ada", 3)]), [("eve".into(), key(4)), ("ADA".into(), key(1))]);
        let motion = with_keys(rows(&[("eve", 0)]), &keys, Some(&held)).unwrap();
        assert_eq!(motion, rows(&[("eve", 4), ("ada", 1)]));
        assert!(with_keys(Amendment::default(), &keys, Some(&held)).is_err(), "eve has no row");
    }
}
