//! A register as a folder of three CSV files. A column that is not known is named and ignored, so that an
//! export from an asset system can be used as it is. But it may be a misspelling of one that is
//! missing, so then the file is refused. [`Changes::amendment`] says what a blank means.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tidewatch_api_types::{Changes, Person, Turbine};
use tidewatch_fleet::Genesis;
use tidewatch_ledger::{Amendment, Ledger, Register, is_same_name};

use super::sheet::{Cell, Columns, Sheet};

const FILES: [&str; 3] = ["turbines.csv", "crews.csv", "people.csv"];

const TURBINES: Columns = &[
    ("name", Cell::Name),
    ("turbine", Cell::Instead("name")),
    ("unit_id", Cell::Instead("name")),
    ("latitude", Cell::Degrees),
    ("longitude", Cell::Degrees),
    ("platform", Cell::Word),
    // It has no effect. It is read so that an old sheet's row still equals the stored row.
    ("needs_isolation", Cell::Flag),
    ("groups", Cell::Text),
    ("plant", Cell::Flag),
];
const CREWS: Columns = &[("name", Cell::Name), ("vessel", Cell::Word)];
const PEOPLE: Columns = &[
    ("name", Cell::Name),
    ("full_name", Cell::Text),
    ("role", Cell::Choice),
    ("crew", Cell::Text),
    ("key", Cell::Text),
];

/// A [`Turbine`] whose groups are in one cell, such as `north; S1`.
#[derive(Deserialize)]
struct TurbineRow {
    name: String,
    latitude: f64,
    longitude: f64,
    platform: Option<String>,
    needs_isolation: Option<bool>,
    groups: Option<String>,
    plant: Option<bool>,
}

impl From<TurbineRow> for Turbine {
    fn from(row: TurbineRow) -> Turbine {
        let TurbineRow { name, latitude, longitude, platform, needs_isolation, groups, plant } =
            row;
        let names = groups.iter().flat_map(|cell| cell.split([';', ',', '|'])).map(str::trim);
        let groups = Vec::from_iter(names.filter(|it| !it.is_empty()).map(String::from));
        let groups = Some(groups).filter(|it| !it.is_empty());
        Turbine { name, latitude, longitude, platform, needs_isolation, groups, plant }
    }
}

#[derive(Debug, Clone, Default, clap::Args)]
pub struct Source {
    /// A folder with turbines.csv, crews.csv and people.csv.
    #[arg(long, value_name = "FOLDER")]
    pub register: Option<PathBuf>,
    /// The domain at or under which every node's console is served.
    #[arg(long, requires = "register")]
    pub domain: Option<String>,
    /// Where the signing page is served, such as https://sign.example.net. No node may control that
    /// host. Without a signing page, no passkey can take a lock off, free a turbine or enrol a key.
    #[arg(long, value_name = "URL")]
    pub signing_origin: Option<String>,
}

impl Source {
    pub fn read(&self) -> Result<Option<Changes>> {
        self.read_with(&["crew", "key"])
    }

    /// For a command that takes no keys, so that no unknown column can be meant for them.
    pub fn read_ignoring_keys(&self) -> Result<Option<Changes>> {
        self.read_with(&["crew"])
    }

    fn read_with(&self, optional_for_people: &[&str]) -> Result<Option<Changes>> {
        let pinned = Changes { signing_origin: self.signing_origin.clone(), ..Changes::default() };
        let Some(dir) = &self.register else {
            return Ok(self.signing_origin.as_ref().map(|_| pinned));
        };
        let [turbines, crews, people] = files_in(dir)?;
        let people: Vec<Person> = rows(people, PEOPLE, optional_for_people, |_| false)?;
        let has_people =
            |crew: &str| people.iter().flat_map(|it| &it.crew).any(|it| is_same_name(it, crew));
        let crews = rows(crews, CREWS, &["vessel"], has_people)?;
        let turbines: Vec<TurbineRow> =
            rows(turbines, TURBINES, &["platform", "groups"], |_| false)?;
        let turbines = turbines.into_iter().map(Turbine::from).collect();
        let changes = Changes { turbines, crews, people, domain: self.domain.clone(), ..pinned };
        let rows = changes.turbines.len() + changes.crews.len() + changes.people.len();
        ensure!(rows > 0, "{} has no rows in turbines.csv, crews.csv or people.csv", dir.display());
        Ok(Some(changes))
    }
}

/// Each of `FILES`, in any case. One may be missing, unless another file might be meant for it.
fn files_in(dir: &Path) -> Result<[Option<PathBuf>; 3]> {
    let cannot = || format!("can't read the folder {}", dir.display());
    let (mut found, mut others) = ([None, None, None], Vec::new());
    for entry in fs::read_dir(dir).with_context(cannot)? {
        let entry = entry.with_context(cannot)?;
        let name = entry.file_name().to_string_lossy().into_owned();
        match FILES.iter().position(|file| file.eq_ignore_ascii_case(&name)) {
            Some(at) => {
                let twin = found[at].replace(entry.path());
                ensure!(twin.is_none(), "{} has two of {}. Keep one", dir.display(), FILES[at]);
            }
            None => others.push(name),
        }
    }
    for (missing, _) in FILES.iter().zip(&found).filter(|(_, path)| path.is_none()) {
        let stem = missing.trim_end_matches(".csv").trim_end_matches('s');
        let might_be = |name: &&String| {
            let name = name.to_lowercase();
            !name.starts_with('.') && (name.starts_with(stem) || name.ends_with(".csv"))
        };
        if let Some(other) = others.iter().find(might_be) {
            bail!(
                "{} has no {missing}, but it has {other}. Save that as {missing}, or move it away",
                dir.display()
            );
        }
    }
    Ok(found)
}

/// The `optional` columns may be left out only if no column is unknown.
fn rows<T: DeserializeOwned>(
    path: Option<PathBuf>,
    known: Columns,
    optional: &[&str],
    is_referred_to: impl Fn(&str) -> bool,
) -> Result<Vec<T>> {
    let Some(path) = path else { return Ok(Vec::new()) };
    let sheet = Sheet::read(&path, known)?;
    let rows = sheet.rows(is_referred_to)?;
    sheet.rule_out_misspelling(optional)?;
    if let ignored @ [_, ..] = &sheet.ignored()[..] {
        eprintln!("NOTE: these columns of {} are ignored: {ignored:?}.", path.display());
    }
    Ok(rows)
}

/// The groups that the `rows` name and that `held` lacks. A name such as `S1/south` is refused if each of its
/// pieces is a group: its turbine would be left out of both groups' lockouts.
pub fn new_groups<'a>(rows: &'a Amendment, held: &Amendment) -> Result<BTreeSet<&'a String>> {
    let in_rows = BTreeSet::from_iter(rows.turbines.iter().flat_map(|it| &it.groups));
    let old = BTreeSet::from_iter(held.turbines.iter().flat_map(|it| &it.groups));
    let is_a_group =
        |name: &&str| in_rows.iter().chain(&old).any(|it| it.eq_ignore_ascii_case(name));
    let new = BTreeSet::from_iter(in_rows.iter().copied().filter(|it| !old.contains(it)));
    for name in &new {
        for marks in [&['/', '\\', '+', '&'][..], &[' ']] {
            let pieces =
                Vec::from_iter(name.split(marks).map(str::trim).filter(|it| !it.is_empty()));
            ensure!(
                pieces.len() < 2 || !pieces.iter().all(is_a_group),
                "{name:?} would be one new group, and each of {pieces:?} is a group already. Write {:?} for a \
                 turbine that is in each, or give the new group another name",
                pieces.join("|")
            );
        }
    }
    Ok(new)
}

/// Has the fleet start with this register.
pub fn endow(genesis: &mut Genesis, changes: Changes) -> Result<()> {
    let rows = changes.turbines.len() + changes.crews.len() + changes.people.len();
    ensure!(rows > 0, "--signing-origin needs --register");
    let rows = changes.amendment_of(None)?;
    new_groups(&rows, &Amendment::default())?;
    ensure!(rows.plants.is_empty() || genesis.rules >= 9, "the column \"plant\" needs rules 9");
    let register = Register::default().amended(&rows, &genesis.roster());
    let register = register.context("the register is unsound")?;
    genesis.inheritance = Some(Ledger::endow_with_plants(register, &rows.plants));
    Ok(())
}

#[cfg(test)]
mod tests;
