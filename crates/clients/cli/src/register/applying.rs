//! `tidewatch register apply`: the rows of a sheet that differ, as one decision if they fit one.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewatch_api_types::Changes;
use tidewatch_fleet::codec;
use tidewatch_ledger::{Amendment, Person, PersonalKey, Role};

use super::sheets::Difference;
use crate::decide::Terms;
use crate::print;

/// What a change has room for, beside the longest names of a token and of two signers with key files.
const ROWS_BYTES_MAX: usize = 850;
/// What two passkeys' signatures take beyond that.
const PASSKEYS_BYTES: usize = 620;

#[derive(Debug, clap::Args)]
pub struct Apply {
    /// A folder with any of turbines.csv, crews.csv and people.csv.
    folder: PathBuf,
    /// Also remove each row that a sheet lacks.
    // Off, since a filtered sheet would remove most of the register. Give it for a sheet that is whole. It picks
    // what is meant, and has no gain to measure. See journal/design/the-register-as-a-sheet.md.
    #[arg(long)]
    remove_missing: bool,
    /// If the rows do not fit one decision, make several, one after another. Each needs both signatures.
    // Off, since the register is half changed meanwhile, and a group may lack some of its turbines. Give it when
    // nobody is about to lock a group out. See journal/design/the-register-as-a-sheet.md.
    #[arg(long)]
    in_parts: bool,
    #[command(flatten)]
    terms: Terms,
}

impl Apply {
    pub fn run(&self) -> Result<ExitCode> {
        let (held, parts) = self.plan().context("nothing was proposed")?;
        let ask = |terms: &Terms, rows: &[Difference]| {
            rows.iter().for_each(|it| eprintln!("{}", print::plain(&it.to_string())));
            terms
                .propose(|_, _| Ok(json!({"kind": "register", "changes": changes_of(rows)}).into()))
        };
        match &parts[..] {
            [] => {
                eprintln!("The register has all of it already: {}.", super::size_of(&held));
                Ok(ExitCode::SUCCESS)
            }
            [whole] => ask(&self.terms, whole),
            _ => self.terms.in_turn(parts.len(), |terms, index| {
                eprintln!("Part {} of {}:", index + 1, parts.len());
                let outcome = ask(terms, &parts[index]);
                if !outcome.as_ref().is_ok_and(|code| *code == ExitCode::SUCCESS) {
                    eprintln!(
                        "Only {index} of {} parts are known to be final. Run this again to apply what still differs.",
                        parts.len()
                    );
                }
                outcome
            }),
        }
    }

    fn plan(&self) -> Result<(Amendment, Vec<Vec<Difference>>)> {
        let sheet = super::read_sheets(&self.folder)?;
        let held = super::latest(&self.terms.client()?)?.rows()?;
        let (missing, mut rows): (Vec<_>, Vec<_>) =
            super::sheets::differences(sheet, &held)?.into_iter().partition(Difference::is_missing);
        match missing.len() {
            count @ 1.. if !self.remove_missing => {
                eprintln!(
                    "NOTE: the register keeps {count} rows that the sheet lacks. --remove-missing removes them."
                )
            }
            _ => rows.extend(missing),
        }
        let count = rows.len();
        let parts = split(rows, &held, self.terms.reason().map_or(0, str::len))?;
        ensure!(
            parts.len() <= 1 || self.in_parts,
            "{count} rows differ, and one decision holds {} of them. Give --in-parts to make {} decisions, one after \
             another. Lock out no group until the last is final",
            parts[0].len(),
            parts.len()
        );
        Ok((held, parts))
    }
}

fn changes_of(rows: &[Difference]) -> Changes {
    let mut changes = Changes::default();
    rows.iter().for_each(|it| it.add_to(&mut changes));
    changes
}

fn split(
    rows: Vec<Difference>,
    held: &Amendment,
    reason_bytes: usize,
) -> Result<Vec<Vec<Difference>>> {
    let mut controllers = held.people.iter().filter(|it| it.role == Role::Controller);
    let has_passkeys = controllers.any(|it| matches!(it.key, Some(PersonalKey::Passkey(_))));
    let room =
        ROWS_BYTES_MAX.saturating_sub(reason_bytes + usize::from(has_passkeys) * PASSKEYS_BYTES);
    let (empty, mut parts, mut used) = (Amendment::default(), Vec::<Vec<_>>::new(), 0);
    for row in rows {
        let alone = changes_of(std::slice::from_ref(&row)).amendment(Some(&empty))?;
        // The signers are also shown a full name that is replaced.
        let is_renamed = |was: &&Person| {
            alone.people.iter().any(|it| it.name == was.name && it.full_name != was.full_name)
        };
        let replaced = held
            .people
            .iter()
            .find(is_renamed)
            .map_or(0, |it| it.name.len() + it.full_name.len() + 4);
        let bytes = codec::encoded_len(&alone) - codec::encoded_len(&empty) + replaced;
        match parts.last_mut().filter(|_| used + bytes <= room) {
            Some(part) => {
                part.push(row);
                used += bytes;
            }
            None => {
                parts.push(vec![row]);
                used = bytes;
            }
        }
    }
    Ok(parts)
}
