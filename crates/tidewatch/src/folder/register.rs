//! A register as a folder of three CSV files. A column that is not known is ignored, so that an
//! export from an asset system can be used as it is. But it may be a misspelling of one that is
//! missing, and a turbine with no platform needs no word on isolation. So then the file is refused.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use tidewatch_fleet::Genesis;
use tidewatch_ledger::{Ledger, Register};

use crate::api::{Changes, Turbine};

/// With no `needs_isolation`, a turbine that has a platform needs its word, which is safe.
const TURBINE_COLUMNS: [&str; 6] =
    ["name", "turbine", "unit_id", "latitude", "longitude", "needs_isolation"];

#[derive(Debug, Clone, Default, clap::Args)]
pub struct Source {
    /// A folder with turbines.csv, crews.csv and people.csv.
    #[arg(long, value_name = "FOLDER")]
    pub register: Option<PathBuf>,
    /// What passkeys are made for. Every node's console must be at it or under it.
    #[arg(long, requires = "register")]
    pub domain: Option<String>,
}

impl Source {
    pub fn read(&self) -> Result<Option<Changes>> {
        let Some(dir) = &self.register else { return Ok(None) };
        let read =
            |optional| rows::<Turbine>(&dir.join("turbines.csv"), &TURBINE_COLUMNS, optional);
        let mut turbines = read(&["platform"])?;
        // One with no platform needs no word, unless that column says so and has it refused.
        if turbines.iter().any(|it| it.platform.is_none()) {
            turbines = read(&["platform", "needs_isolation"])?;
        }
        let changes = Changes {
            turbines,
            crews: rows(&dir.join("crews.csv"), &["name"], &["vessel"])?,
            people: rows(
                &dir.join("people.csv"),
                &["name", "full_name", "role"],
                &["crew", "key"],
            )?,
            domain: self.domain.clone(),
            ..Changes::default()
        };
        let rows = changes.turbines.len() + changes.crews.len() + changes.people.len();
        ensure!(rows > 0, "{} has no rows in turbines.csv, crews.csv or people.csv", dir.display());
        Ok(Some(changes))
    }
}

/// The `optional` columns may be left out only if all that are there are those or the `usual`.
fn rows<T: DeserializeOwned>(path: &Path, usual: &[&str], optional: &[&str]) -> Result<Vec<T>> {
    if !path.exists() {
        return Ok(Vec::new());
    }
    let cannot = || format!("can't read {}", path.display());
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_path(path);
    let mut reader = reader.with_context(cannot)?;
    let spelt = |column: &str| column.to_lowercase().replace([' ', '-'], "_");
    let columns: csv::StringRecord =
        reader.headers().with_context(cannot)?.iter().map(spelt).collect();
    let is_known = |column: &str| usual.contains(&column) || optional.contains(&column);
    let unknown = columns.iter().find(|it| !is_known(it));
    let missing = optional.iter().find(|&&name| !columns.iter().any(|it| it == name));
    if let Some((unknown, missing)) = unknown.zip(missing) {
        bail!(
            "{} has the unknown column {unknown:?}, and none named {missing:?}. Rename that, or add \
             this and leave it empty",
            path.display()
        );
    }
    let known_of = |row: &csv::StringRecord| {
        let cells = row.iter().zip(&columns).filter(|(_, column)| is_known(column));
        let mut known: csv::StringRecord = cells.map(|(cell, _)| cell).collect();
        known.set_position(row.position().cloned());
        known
    };
    let known = known_of(&columns);
    let rows = reader.into_records().map(|row| known_of(&row?).deserialize(Some(&known)));
    rows.collect::<Result<_, _>>().with_context(cannot)
}

/// Has the fleet start with this register.
pub fn endow(genesis: &mut Genesis, changes: Changes) -> Result<()> {
    let register = Register::default().amended(&changes.amendment()?, &genesis.roster());
    genesis.inheritance = Some(Ledger::endow(register.context("the register is unsound")?));
    Ok(())
}
