//! A table as a spreadsheet saves it: with commas, semicolons or tabs, perhaps under a title, with
//! blank and short rows, and with its columns' names in any case.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use icu_normalizer::ComposingNormalizer;
use serde::de::DeserializeOwned;

use crate::files;

const DELIMITERS: [u8; 3] = *b",;\t";

/// What a column holds, which says how else its cells may be spelt.
#[derive(Clone, Copy)]
pub enum Cell {
    Text,
    /// One of a few words, in any case.
    Word,
    /// Below a thousand, so a comma in it can only be a decimal one.
    Degrees,
    YesOrNo,
}

pub type Columns = &'static [(&'static str, Cell)];

pub struct Sheet {
    path: PathBuf,
    known: Columns,
    header: Vec<String>,
    rows: Vec<StringRecord>,
}

impl Sheet {
    /// The header is the first row that has most of the `known` columns.
    pub fn read(path: &Path, known: Columns) -> Result<Sheet> {
        let (name, text) = (path.display(), files::read(path)?);
        let known_in = |row: &StringRecord| {
            row.iter().filter(|cell| known.iter().any(|(it, _)| *it == spelt(cell))).count()
        };
        let readings = DELIMITERS.map(|delimiter| rows_of(&text, delimiter));
        let best = readings.into_iter().rev().filter_map(|mut rows| {
            let most = rows.iter().map(known_in).max().filter(|&most| most > 0)?;
            rows.drain(..rows.iter().position(|row| known_in(row) == most)?);
            Some((most, rows))
        });
        let Some((_, mut rows)) = best.max_by_key(|(most, _)| *most) else {
            bail!("{name} has no row that names its columns, such as {:?}", known[0].0);
        };
        let header = rows.remove(0).iter().map(spelt).collect();
        let sheet = Sheet { path: path.into(), known, header, rows };
        for (column, _) in known {
            let count = sheet.header.iter().filter(|it| it == column).count();
            ensure!(count <= 1, "{name} has {count} columns named {column:?}. Keep one");
        }
        Ok(sheet)
    }

    /// Refuses it if one of these is missing, and an unknown column might be meant for it.
    pub fn rule_out_misspelling(&self, columns: &[&str]) -> Result<()> {
        let unknown = self.header.iter().filter(|it| !it.is_empty() && self.cell(it).is_none());
        let missing = columns.iter().filter(|&column| !self.header.iter().any(|it| it == column));
        let (unknown, missing) = (Vec::from_iter(unknown), Vec::from_iter(missing));
        ensure!(
            unknown.is_empty() || missing.is_empty(),
            "{} has the unknown columns {unknown:?}, and lacks {missing:?}. Rename any that is \
             misspelt, and add what is still lacking, if only empty",
            self.path.display()
        );
        Ok(())
    }

    /// Unknown columns are ignored.
    pub fn rows<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        let parsed = self.rows.iter().map(|row| {
            let line = row.position().map_or(0, |position| position.line());
            self.parse(row).with_context(|| format!("line {line} of {}", self.path.display()))
        });
        parsed.collect()
    }

    fn parse<T: DeserializeOwned>(&self, row: &StringRecord) -> Result<T> {
        let is_unnamed = |at: usize| self.header.get(at).is_none_or(String::is_empty);
        if let Some((_, stray)) =
            row.iter().enumerate().find(|&(at, cell)| at > 0 && is_unnamed(at) && !cell.is_empty())
        {
            bail!("{stray:?} is under no column. Put a cell that has a comma in quotes");
        }
        // A quote that is left open takes the rows after it into one cell, which may be ignored.
        let named = self.header.iter().filter(|it| self.cell(it).is_some()).count().max(2);
        let is_a_row =
            |line: &&str| DELIMITERS.iter().any(|&it| line.split(char::from(it)).count() >= named);
        if let Some(line) = row.iter().flat_map(|cell| cell.lines().skip(1)).find(is_a_row) {
            bail!(
                "a quote here takes {line:?} into one cell. Close it, or put that cell on one line"
            );
        }
        let (mut columns, mut cells) = (StringRecord::new(), StringRecord::new());
        for (at, column) in self.header.iter().enumerate() {
            if let Some(cell) = self.cell(column) {
                let text = row.get(at).unwrap_or_default();
                cells.push_field(&cell.plain(text).with_context(|| format!("its {column}"))?);
                columns.push_field(column);
            }
        }
        cells.deserialize(Some(&columns)).map_err(|error| match error.kind() {
            csv::ErrorKind::Deserialize { err, .. } => anyhow!("{}", err.kind()),
            _ => error.into(),
        })
    }

    fn cell(&self, column: &str) -> Option<Cell> {
        self.known.iter().find(|(name, _)| *name == column).map(|&(_, cell)| cell)
    }
}

impl Cell {
    fn plain(self, text: &str) -> Result<String> {
        Ok(match self {
            Cell::Text => as_typed(text),
            Cell::Word => text.to_lowercase(),
            Cell::Degrees => {
                let plain = text.replace(',', ".").replace('\u{2212}', "-");
                ensure!(plain.parse::<f64>().is_ok(), "{text:?} is not in degrees, such as 54.18");
                plain
            }
            Cell::YesOrNo => match text.to_lowercase().as_str() {
                "" => String::new(),
                "true" | "yes" | "1" => true.to_string(),
                "false" | "no" | "0" => false.to_string(),
                _ => bail!("{text:?} is neither true nor false"),
            },
        })
    }
}

fn rows_of(text: &str, delimiter: u8) -> Vec<StringRecord> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    let rows = builder.from_reader(text.as_bytes()).into_records();
    let rows = rows.map(|row| row.expect("text in memory, in rows of any length, can be read"));
    rows.filter(|row| row.iter().any(|cell| !cell.is_empty())).collect()
}

fn spelt(column: &str) -> String {
    as_typed(column).to_lowercase().replace([' ', '-'], "_")
}

/// As someone who searches for it would type it: with composed accents, and one plain space between words.
fn as_typed(text: &str) -> String {
    let words = text.split(|it: char| it.is_whitespace() || it == '\0').filter(|it| !it.is_empty());
    ComposingNormalizer::new_nfc().normalize(&Vec::from_iter(words).join(" ")).into()
}
