//! The stewards' change of the register.
//!
//! They approve offline, with nothing to compare it with, and an old sheet holds keys that have
//! been revoked since. So a motion has only what differs from the register, and says of each key
//! in it that it replaces one.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tidewatch_fleet::Hash;
use tidewatch_ledger::{Amendment, Replaced, Revisions, canonical, words};

use crate::api::{Changes, Register};
use crate::cli::print;
use crate::client::{ClientError, Connection};

/// Gives the rows and their premise. With no live `node` to compare them with there is none, and every row
/// must be whole.
pub fn draft(changes: Changes, node: Option<&Connection>) -> Result<(Amendment, Option<Hash>)> {
    let held = node.map(rows_at).transpose()?.flatten();
    let whole = changes.amendment(held.as_ref().map(|(rows, _)| rows))?;
    ensure_one_row_each(whole.turbines.iter().map(|it| &it.name))?;
    ensure_one_row_each(whole.crews.iter().map(|it| &it.name))?;
    ensure_one_row_each(whole.people.iter().map(|it| &it.name))?;
    let Some((held, revisions)) = held else {
        eprintln!(
            "NOTE: it was compared with no live node's register. Each row replaces any of its name."
        );
        return Ok((whole, None));
    };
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

/// The order would refuse two, but not once that which the register has already is left out.
fn ensure_one_row_each<'a>(names: impl Iterator<Item = &'a String>) -> Result<()> {
    let mut seen = BTreeSet::new();
    for name in names {
        ensure!(seen.insert(canonical(name)), "nothing was written: {name} has two rows");
    }
    Ok(())
}

fn rows_at(node: &Connection) -> Result<Option<(Amendment, Option<Revisions>)>> {
    let client = node.client()?;
    // That read returns once the node has all that was final anywhere.
    let latest = client.get::<serde_json::Value>("/v1/lockouts");
    match latest.and_then(|_| client.get::<Register>("/v1/register")) {
        Ok(register) => Ok(Some((register.clone().rows()?, register.revisions))),
        Err(ClientError::Problem(it)) if it.code == "no_register" => Ok(Some(Default::default())),
        Err(trouble) => {
            eprintln!("{}", print::plain(&trouble.to_string()));
            Ok(None)
        }
    }
}

fn news(mut rows: Amendment, held: &Amendment) -> Amendment {
    rows.turbines.retain(|it| !held.turbines.contains(it));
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

    #[test]
    fn an_old_sheet_comes_down_to_the_keys_that_it_would_change() {
        let rows = |people: &[(&str, u8)]| {
            let person = |&(name, seed): &(&str, u8)| Person {
                name: name.into(),
                full_name: name.into(),
                role: Role::Technician,
                crew: None,
                key: SecretKey::from_seed([seed; 32]).public().to_string().parse().ok(),
            };
            Amendment { people: people.iter().map(person).collect(), ..Amendment::default() }
        };
        let motion =
            news(rows(&[("ada", 1), ("bo", 2), ("eve", 4)]), &rows(&[("ada", 3), ("bo", 2)]));
        assert_eq!(motion, rows(&[("ada", 1), ("eve", 4)]));
        assert!(in_words(&motion).contains("REPLACES any key of ada, eve,"));
    }
}
