//! The register as a folder of sheets: writing that folder, and finding what an edited one would change.
//!
//! A sheet that is exported and not touched changes nothing, however the register has changed since: the folder
//! keeps the rows as they were exported, and only a row that was edited counts. Keys are no part of it: an old sheet may hold a revoked key.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_api_types::{Changes, Crew, Person, Turbine, csv};
use tidewatch_host::files;
use tidewatch_ledger::{Amendment, canonical, is_same_name};
use tidewatch_storage::folder::as_typed;

/// A blank would keep whatever the register has by the time that the sheet is applied.
const NONE: &str = "none";
/// A spreadsheet whose list separator is a semicolon would split a cell at `;`.
const BETWEEN_GROUPS: &str = "|";
/// Without it, Excel reads a sheet in the Windows code page, and garbles its accents.
const UTF_8_MARK: char = '\u{feff}';
/// Beside the sheets: the rows as they were exported, or as this folder last wrote them.
const BASELINE: &str = ".exported.json";
/// Plants mark their own turbines, so an export would soon be out of date in this column, and has none.
const PLANT: &str = "plant";

/// In the order in which they must be written, since a person names their crew.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Table {
    Crew,
    Turbine,
    Person,
}

impl Table {
    fn file(self) -> &'static str {
        ["crews.csv", "turbines.csv", "people.csv"][self as usize]
    }

    fn columns(self) -> &'static [&'static str] {
        match self {
            Table::Crew => &["name", "vessel"],
            Table::Turbine => &["name", "latitude", "longitude", "platform", "groups"],
            Table::Person => &["name", "full_name", "role", "crew"],
        }
    }

    fn noun(self) -> &'static str {
        ["crew", "turbine", "person"][self as usize]
    }
}

/// A whole row, with no blanks.
#[derive(Debug, Clone)]
enum Row {
    Crew(Crew),
    Turbine(Turbine),
    Person(Person),
}

impl Row {
    fn all_of(rows: &Amendment) -> impl Iterator<Item = Row> {
        let or_none = |name: &Option<String>| Some(name.clone().unwrap_or(NONE.into()));
        let plants = HashMap::<_, _>::from_iter(rows.plants.iter().cloned());
        let crews = rows
            .crews
            .iter()
            .map(move |it| Row::Crew(Crew { vessel: or_none(&it.vessel), ..it.into() }));
        let turbines = rows.turbines.iter().map(move |it| {
            let (platform, groups) = (or_none(&it.platform), Some(it.groups.clone()));
            Row::Turbine(Turbine {
                platform,
                groups,
                plant: plants.get(&it.name).copied(),
                ..it.into()
            })
        });
        let people = rows
            .people
            .iter()
            .map(move |it| Row::Person(Person { crew: or_none(&it.crew), key: None, ..it.into() }));
        crews.chain(turbines).chain(people)
    }

    fn place(&self) -> (Table, &String) {
        match self {
            Row::Crew(it) => (Table::Crew, &it.name),
            Row::Turbine(it) => (Table::Turbine, &it.name),
            Row::Person(it) => (Table::Person, &it.name),
        }
    }

    /// One for each of its table's columns. What members wrote is [`csv::inert`].
    fn cells(&self, between_groups: &str) -> Vec<String> {
        let text = |it: &Option<String>| csv::inert(it.as_deref().unwrap_or(NONE));
        let rest = match self {
            Row::Crew(it) => vec![text(&it.vessel)],
            Row::Turbine(it) => {
                let groups = it
                    .groups
                    .as_ref()
                    .filter(|it| !it.is_empty())
                    .map(|it| it.join(between_groups));
                vec![
                    it.latitude.to_string(),
                    it.longitude.to_string(),
                    text(&it.platform),
                    text(&groups),
                ]
            }
            Row::Person(it) => {
                vec![
                    csv::inert(&it.full_name),
                    format!("{:?}", it.role).to_lowercase(),
                    text(&it.crew),
                ]
            }
        };
        [csv::inert(self.place().1)].into_iter().chain(rest).collect()
    }
}

pub fn export(held: &Amendment, dir: &Path) -> Result<()> {
    let tables = [Table::Crew, Table::Turbine, Table::Person];
    for path in tables.map(|it| dir.join(it.file())) {
        ensure!(
            !path.try_exists()?,
            "nothing was written: {} exists. Choose another folder",
            path.display()
        );
    }
    fs::create_dir_all(dir).with_context(|| format!("can't make the folder {}", dir.display()))?;
    tables.into_iter().try_for_each(|table| {
        let rows = Row::all_of(held).filter(|it| it.place().0 == table);
        let rows = String::from_iter(rows.map(|it| csv::row(it.cells(BETWEEN_GROUPS))));
        files::write(
            &dir.join(table.file()),
            format!("{UTF_8_MARK}{}{rows}", csv::row(table.columns())),
        )
    })?;
    files::write_json(&dir.join(BASELINE), &Baseline::of(held))
}

/// The cells of each row, by its table and name.
#[derive(Serialize, Deserialize)]
pub struct Baseline(BTreeMap<String, BTreeMap<String, String>>);

impl Baseline {
    fn of(held: &Amendment) -> Baseline {
        let rows = Row::all_of(held).filter_map(|it| Difference::of(None, Some(&it)));
        Baseline(rows.filter_map(|it| Some((it.label(), owned(it.sheet.as_ref())?))).collect())
    }

    /// None for a folder that was not exported.
    pub fn read(dir: &Path) -> Result<Option<Baseline>> {
        let path = dir.join(BASELINE);
        path.try_exists()?
            .then(|| files::read_json(&path, "the rows as they were exported"))
            .transpose()
    }

    /// Leaves out the rows that only others have changed since, and refuses those that both have changed.
    pub fn edits_among(&self, all: Vec<Difference>, dir: &Path) -> Result<Vec<Difference>> {
        let mut edits = Vec::new();
        for row in all {
            let (exported, label) = (self.0.get(&row.label()).cloned(), row.label());
            if owned(row.register.as_ref()) == exported {
                edits.push(row);
            } else if owned(row.sheet.as_ref()) == exported {
                eprintln!(
                    "NOTE: {label} has changed since this sheet was exported, and stays as it is now."
                );
            } else {
                bail!(
                    "{label} has changed in the register since this sheet was exported, and the sheet would undo \
                     that ({row}). Export again. To overwrite the register all the same, delete {}",
                    dir.join(BASELINE).display()
                );
            }
        }
        Ok(edits)
    }

    /// For a folder whose sheets have these rows as the register has them now.
    pub fn advance(mut self, sheet: Changes, held: &Amendment, dir: &Path) -> Result<()> {
        let differing =
            BTreeSet::from_iter(differences(sheet, held)?.iter().map(Difference::label));
        let Baseline(mut now) = Baseline::of(held);
        now.retain(|label, _| !differing.contains(label));
        self.0.retain(|label, _| differing.contains(label));
        self.0.extend(now);
        files::write_json(&dir.join(BASELINE), &self)
    }
}

/// An export has no column for the plant.
fn owned(cells: Option<&BTreeMap<&'static str, String>>) -> Option<BTreeMap<String, String>> {
    let cells = cells?.iter().filter(|(column, _)| **column != PLANT);
    Some(cells.map(|(column, cell)| (column.to_string(), cell.clone())).collect())
}

/// A row that the sheet adds, changes or lacks.
#[derive(Debug, Serialize)]
pub struct Difference {
    table: Table,
    name: String,
    /// By column. Null if the row is new.
    register: Option<BTreeMap<&'static str, String>>,
    /// Null if the sheet lacks the row.
    sheet: Option<BTreeMap<&'static str, String>>,
    #[serde(skip)]
    row: Option<Row>,
}

impl Difference {
    fn of(was: Option<&Row>, row: Option<&Row>) -> Option<Difference> {
        let (table, name) = was.or(row)?.place();
        let cells =
            |it: &Row| table.columns().iter().copied().zip(it.cells("; ")).skip(1).collect();
        let [mut register, mut sheet]: [Option<BTreeMap<_, _>>; 2] =
            [was.map(cells), row.map(cells)];
        let plant = |row: Option<&Row>| match row {
            Some(Row::Turbine(it)) => it.plant,
            _ => None,
        };
        let (had_a_plant, mut row) = (plant(was) == Some(true), row.cloned());
        match plant(row.as_ref()).filter(|&it| it != had_a_plant) {
            Some(has_a_plant) => {
                let yes_or_no = |it| String::from(if it { "yes" } else { "no" });
                register.iter_mut().for_each(|it| _ = it.insert(PLANT, yes_or_no(had_a_plant)));
                sheet.iter_mut().for_each(|it| _ = it.insert(PLANT, yes_or_no(has_a_plant)));
            }
            None if let Some(Row::Turbine(it)) = &mut row => it.plant = None,
            None => {}
        }
        (register != sheet).then(|| Difference { table, name: name.clone(), register, sheet, row })
    }

    fn label(&self) -> String {
        format!("{} {}", self.table.noun(), self.name)
    }

    /// The groups that it puts its turbine into.
    pub fn joins<'a>(&'a self, held: &Amendment) -> Vec<&'a String> {
        let Some(Row::Turbine(row)) = &self.row else { return Vec::new() };
        let was = held.turbines.iter().find(|it| it.name == row.name);
        let is_new = |group: &&String| {
            !was.is_some_and(|it| it.groups.iter().any(|it| is_same_name(it, group)))
        };
        row.groups.iter().flatten().filter(is_new).collect()
    }

    /// The groups that it takes a turbine out of.
    pub fn leaves<'a>(&self, held: &'a Amendment) -> Vec<&'a String> {
        let kept = match &self.row {
            Some(Row::Turbine(row)) if let Some(groups) = &row.groups => &groups[..],
            None if self.table == Table::Turbine => &[],
            _ => return Vec::new(),
        };
        let was = held.turbines.iter().filter(|it| it.name == self.name).flat_map(|it| &it.groups);
        was.filter(|group| !kept.iter().any(|it| is_same_name(it, group))).collect()
    }

    /// The groups that it joins or leaves.
    pub fn regroups<'a>(&'a self, held: &'a Amendment) -> Vec<&'a String> {
        [self.joins(held), self.leaves(held)].concat()
    }

    /// Fails if the register's row is no longer as it was `planned`. This one was filled in from that, so it would
    /// put back whatever has changed since.
    pub fn ensure_unchanged(&self, planned: &Amendment, present: &Amendment) -> Result<()> {
        let is_it = |it: &Row| it.place() == (self.table, &self.name);
        let cells = |held| Row::all_of(held).find(is_it).map(|it| it.cells("; "));
        ensure!(
            cells(planned) == cells(present),
            "someone else has changed {} since this command began",
            self.label()
        );
        Ok(())
    }

    pub fn is_missing(&self) -> bool {
        self.row.is_none()
    }

    pub fn add_to(&self, changes: &mut Changes) {
        let name = self.name.clone();
        match (self.row.clone(), self.table) {
            (Some(Row::Crew(it)), _) => changes.crews.push(it),
            (Some(Row::Turbine(it)), _) => changes.turbines.push(it),
            (Some(Row::Person(it)), _) => changes.people.push(it),
            (None, Table::Crew) => changes.remove_crews.push(name),
            (None, Table::Turbine) => changes.remove_turbines.push(name),
            (None, Table::Person) => changes.remove_people.push(name),
        }
    }
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (noun, name) = (self.table.noun(), &self.name);
        let Some(sheet) = &self.sheet else {
            return write!(f, "- {noun} {name} is not in the sheet");
        };
        let told = self.table.columns().iter().chain([&PLANT]).filter_map(|column| {
            let cell = sheet.get(column)?;
            match self.register.as_ref().map(|it| &it[column]) {
                None => Some(format!("{column} {cell}")),
                Some(was) => (was != cell).then(|| format!("{column} {was} -> {cell}")),
            }
        });
        let sign = if self.register.is_some() { '~' } else { '+' };
        write!(f, "{sign} {noun} {name}: {}", Vec::from_iter(told).join(", "))
    }
}

/// In an order in which each can be made once those before it are. A table of which the sheet has no row is left alone.
pub fn differences(mut sheet: Changes, held: &Amendment) -> Result<Vec<Difference>> {
    read_as_exported(&mut sheet, held);
    let before: BTreeMap<_, _> = Row::all_of(held).map(|it| (filed(&it), it)).collect();
    let mut after = BTreeMap::new();
    for row in Row::all_of(&sheet.amendment(Some(held))?) {
        let (table, name) = row.place();
        let listed = before.get(&filed(&row)).map_or(name, |it| it.place().1);
        // T1-1 and T11 may well be two turbines.
        ensure!(
            listed == name,
            "{} has {name}, where the register has {listed}. Spell it so, or give a new row another name",
            table.file()
        );
        let twice = format!("{} has two rows for {name}", table.file());
        ensure!(after.insert(filed(&row), row).is_none(), twice);
    }
    let written =
        after.iter().filter_map(|(place, row)| Difference::of(before.get(place), Some(row)));
    let is_given =
        |table| after.range((table, String::new())..).next().is_some_and(|it| it.0.0 == table);
    let missing =
        before.iter().rev().filter(|(place, _)| is_given(place.0) && !after.contains_key(place));
    Ok(written.chain(missing.filter_map(|(_, was)| Difference::of(Some(was), None))).collect())
}

fn filed(row: &Row) -> (Table, String) {
    let (table, name) = row.place();
    (table, canonical(name))
}

/// Undoes what exporting and reading do to a text, and keeps what an exported sheet has no column for.
fn read_as_exported(sheet: &mut Changes, held: &Amendment) {
    let turbines = held.turbines.iter().flat_map(|it| it.groups.iter().chain([&it.name]));
    let people = held.people.iter().flat_map(|it| [&it.name, &it.full_name]);
    let texts = turbines.chain(people).chain(held.crews.iter().map(|it| &it.name));
    let originals: HashMap<_, _> = texts.map(|it| (as_typed(&csv::inert(it)), it)).collect();
    let restore = |text: &mut String| _ = originals.get(text).map(|it| text.clone_from(it));
    let rows: HashMap<_, _> = held.turbines.iter().map(|it| (&it.name, it)).collect();
    for row in &mut sheet.turbines {
        row.groups.iter_mut().flatten().chain([&mut row.name]).for_each(restore);
        // It has no effect, but a row that is locked out can change only in its groups.
        let was =
            rows.get(&row.name).filter(|it| row.platform.is_none() || row.platform == it.platform);
        row.needs_isolation = was.map(|it| it.needs_isolation).or(row.needs_isolation);
    }
    sheet.crews.iter_mut().for_each(|it| restore(&mut it.name));
    for row in &mut sheet.people {
        row.crew.iter_mut().chain([&mut row.name, &mut row.full_name]).for_each(restore);
        row.key = None;
    }
}
