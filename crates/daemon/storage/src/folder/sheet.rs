//! A table as a spreadsheet saves it: with commas, semicolons or tabs, perhaps under a title, with
//! blank and short rows, and with its columns' names in any case. A row is read or the sheet
//! is refused: none is lost in a title or in another row's cell, and no footer becomes a row.

mod footers;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use icu_normalizer::ComposingNormalizer;
use serde::de::DeserializeOwned;
use tidewatch_host::files;

const DELIMITERS: [u8; 3] = *b",;\t";

/// What a column holds, which says how else its cells may be spelt.
#[derive(Clone, Copy)]
pub enum Cell {
    Text,
    /// The row's own name.
    Name,
    /// A keyword or a member's name, which are in lower case however they were typed.
    Word,
    /// A word that every row must have.
    Choice,
    /// Below a thousand, so a comma in it can only be a decimal one.
    Degrees,
    /// Any value is taken. It is false only if it plainly says so.
    Flag,
    /// It stands for that column in a sheet that lacks it, and is otherwise ignored.
    Instead(&'static str),
}

pub type Columns = &'static [(&'static str, Cell)];

pub struct Sheet {
    path: PathBuf,
    known: Columns,
    /// The titles, and then the header as it was read.
    heading: Vec<StringRecord>,
    header: Vec<String>,
    rows: Vec<StringRecord>,
}

impl Sheet {
    /// The header is the first row that has most of the `known` columns.
    pub fn read(path: &Path, known: Columns) -> Result<Sheet> {
        let (name, text) = (path.display(), files::read_lossy(path)?);
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let known_in = |row: &StringRecord| {
            row.iter().filter(|cell| known.iter().any(|(it, _)| *it == spelt(cell))).count()
        };
        let readings = DELIMITERS.map(|delimiter| rows_of(&text, delimiter));
        let best = readings.into_iter().rev().filter_map(|mut titles| {
            let most = titles.iter().map(known_in).max().filter(|&most| most > 0)?;
            let rows = titles.split_off(titles.iter().position(|row| known_in(row) == most)?);
            Some((most, titles, rows))
        });
        let Some((_, mut heading, mut rows)) = best.max_by_key(|(most, ..)| *most) else {
            bail!("{name} has no row that names its columns, such as {:?}", known[0].0);
        };
        let header = rows[0].iter().map(spelt).collect();
        heading.push(rows.remove(0));
        let mut sheet = Sheet { path: path.into(), known, heading, header, rows };
        if let Some(other) = sheet.heading.iter().rev().skip(1).find(|row| known_in(row) > 1) {
            bail!("line {} of {name} names columns too. Keep one table in a file", line_of(other));
        }
        for (column, cell) in known {
            let count = sheet.header.iter().filter(|it| it == column).count();
            ensure!(count <= 1, "{name} has {count} columns named {column:?}. Keep one");
            if let Cell::Instead(other) = cell
                && !sheet.has(other)
            {
                sheet
                    .header
                    .iter_mut()
                    .filter(|it| it == column)
                    .for_each(|it| *it = other.to_string());
            }
        }
        Ok(sheet)
    }

    pub fn has(&self, column: &str) -> bool {
        self.header.iter().any(|it| it == column)
    }

    /// The columns that have a name, and whose cells are not read.
    pub fn ignored(&self) -> Vec<&String> {
        let is_read = |column: &str| !matches!(self.cell(column), None | Some(Cell::Instead(_)));
        self.header.iter().filter(|it| !it.is_empty() && !is_read(it)).collect()
    }

    /// Refuses it if one of these is missing, and an unknown column might be meant for it.
    pub fn rule_out_misspelling(&self, columns: &[&str]) -> Result<()> {
        let unknown = self.header.iter().filter(|it| !it.is_empty() && self.cell(it).is_none());
        let missing = columns.iter().filter(|column| !self.has(column));
        let (unknown, missing) = (Vec::from_iter(unknown), Vec::from_iter(missing));
        ensure!(
            unknown.is_empty() || missing.is_empty(),
            "{} has the unknown columns {unknown:?}, and lacks {missing:?}. Rename any that is \
             misspelt, and add what is still lacking, if only empty",
            self.path.display()
        );
        Ok(())
    }

    /// Unknown columns are ignored. A name that `is_referred_to` elsewhere is surely a row's.
    pub fn rows<T: DeserializeOwned>(
        &self,
        is_referred_to: impl Fn(&str) -> bool,
    ) -> Result<Vec<T>> {
        let place = |row| format!("line {} of {}", line_of(row), self.path.display());
        for row in self.heading.iter().chain(&self.rows) {
            self.rule_out_open_quote::<T>(row).with_context(|| place(row))?;
        }
        let titles = &self.heading[..self.heading.len() - 1];
        if let Some(row) = titles.iter().find(|row| self.could_be_a_row::<T>(row)) {
            bail!(
                "{} looks like a row, and is above the names of the columns. Move it below, or delete it",
                place(row)
            );
        }
        let is_bare = |row: &StringRecord| self.is_bare(row) && !is_referred_to(&self.name(row));
        let mut rows = Vec::new();
        for row in self.rows.iter().filter(|row| !self.is_part_of_heading(row)) {
            let label = row.iter().map(as_typed).find(|cell| cell.contains(char::is_alphabetic));
            match label.filter(|it| footers::is_a_summary(it)) {
                Some(label) if is_bare(row) => {
                    eprintln!("NOTE: {} is passed over, since {label:?} is no name.", place(row));
                }
                _ => rows.push(row),
            }
        }
        let last_sure = rows.iter().rposition(|row| !is_bare(row)).unwrap_or(0);
        for (at, row) in rows.iter().enumerate().skip(last_sure + 1) {
            let name = self.name(row);
            ensure!(
                footers::is_an_identifier(&name)
                    || rows[..at].iter().any(|above| footers::are_alike(&self.name(above), &name)),
                "{}: {name:?} may be a footer, since it is not numbered like the names above it and has nothing \
                 beside it. Delete that line, or give its vessel or platform (`none` only if it has none)",
                place(row)
            );
        }
        rows.into_iter().map(|row| self.parse(row).with_context(|| place(row))).collect()
    }

    /// Each cell of a known column, with what that column holds.
    fn cells<'a>(&'a self, row: &'a StringRecord) -> impl Iterator<Item = (Cell, String)> {
        let cells = self.header.iter().zip(row);
        cells.filter_map(|(column, text)| Some((self.cell(column)?, as_typed(text))))
    }

    fn name(&self, row: &StringRecord) -> String {
        self.cells(row).find(|(cell, _)| matches!(cell, Cell::Name)).unzip().1.unwrap_or_default()
    }

    /// Whether it has only what a footer could have: a label, and numbers.
    fn is_bare(&self, row: &StringRecord) -> bool {
        self.cells(row).all(|(cell, text)| {
            matches!(cell, Cell::Name | Cell::Instead(_))
                || !text.contains(char::is_alphabetic)
                || footers::is_a_summary(&text)
        })
    }

    /// A row of units, a rule of dashes, or the header again at the top of a report's next page.
    fn is_part_of_heading(&self, row: &StringRecord) -> bool {
        let is_unit = |(cell, text): (Cell, String)| match cell {
            Cell::Degrees => footers::is_a_unit(&text),
            _ => !text.contains(char::is_alphanumeric) || text.starts_with(['(', '[']),
        };
        let is_first = self.rows.first().is_some_and(|it| it.position() == row.position());
        is_first && self.rows.len() > 1 && self.cells(row).all(is_unit)
            || !row.as_slice().contains(char::is_alphanumeric)
            || self.heading.last() == Some(row)
    }

    /// As after a sort that took in the header. Any title would pass for a name alone.
    fn could_be_a_row<T: DeserializeOwned>(&self, title: &StringRecord) -> bool {
        title.iter().filter(|cell| !cell.trim().is_empty()).count() > 1
            && self.parse::<T>(title).is_ok()
    }

    /// A quote that is left open takes the rows after it into one cell, which may be ignored.
    fn rule_out_open_quote<T: DeserializeOwned>(&self, row: &StringRecord) -> Result<()> {
        let named = self.header.iter().filter(|it| self.cell(it).is_some()).count();
        let is_a_row = |line: &&str| {
            let mut readings = DELIMITERS.iter().flat_map(|&it| rows_of(line, it));
            readings.any(|it| it.len() > 1 && (it.len() >= named || self.parse::<T>(&it).is_ok()))
        };
        match row.iter().flat_map(|cell| cell.lines().skip(1)).find(is_a_row) {
            Some(line) => bail!(
                "a quote here takes {line:?} into one cell. Close it, or put that cell on one line"
            ),
            None => Ok(()),
        }
    }

    fn parse<T: DeserializeOwned>(&self, row: &StringRecord) -> Result<T> {
        let is_unnamed = |at: usize| self.header.get(at).is_none_or(String::is_empty);
        if let Some((_, stray)) = row
            .iter()
            .enumerate()
            .find(|&(at, cell)| at > 0 && is_unnamed(at) && !cell.trim().is_empty())
        {
            bail!("{stray:?} is under no column. Put a cell that has a comma in quotes");
        }
        let (mut columns, mut cells) = (StringRecord::new(), StringRecord::new());
        for (at, column) in self.header.iter().enumerate() {
            if let Some(cell) = self.cell(column).filter(|it| !matches!(it, Cell::Instead(_))) {
                let text = row.get(at).unwrap_or_default().trim();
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
        ensure!(
            !text.contains(char::REPLACEMENT_CHARACTER),
            "{text:?} is not UTF-8. Save the sheet as \"CSV UTF-8\""
        );
        ensure!(
            !is_an_error_value(text),
            "{text:?} is a spreadsheet's error, as of a lookup that failed. Mend that cell"
        );
        Ok(match self {
            Cell::Choice if text.is_empty() => bail!("it is empty. Every row must have it"),
            Cell::Name if text.is_empty() => bail!("it is empty. Fill it in, or delete the line"),
            Cell::Name | Cell::Text | Cell::Instead(_) => as_typed(text),
            Cell::Word | Cell::Choice => as_typed(text).to_lowercase(),
            Cell::Degrees => {
                let plain = text.trim_end_matches('°').replace(',', ".").replace('\u{2212}', "-");
                let is_a_number = plain.parse().is_ok_and(f64::is_finite);
                ensure!(is_a_number, "{text:?} is not in degrees. Write a number, such as 54.18");
                plain
            }
            Cell::Flag => {
                let no = ["false", "no", "n", "f", "0", "0.0", "falsch", "nein", "faux", "onwaar"];
                (!no.contains(&text.to_lowercase().as_str())).to_string()
            }
        })
    }
}

/// Such as `#N/A`, `#REF!` and `#NAME?`, in any language. `#NV` is the German `#N/A`.
fn is_an_error_value(text: &str) -> bool {
    let Some(rest) = text.strip_prefix('#') else { return false };
    rest.ends_with(['!', '?']) || rest == "NV" || rest.contains('/') && rest.len() == 3
}

fn rows_of(text: &str, delimiter: u8) -> Vec<StringRecord> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let rows = builder.from_reader(text.as_bytes()).into_records();
    let rows = rows.map(|row| row.expect("text in memory, in rows of any length, can be read"));
    rows.filter(|row| row.iter().any(|cell| !cell.trim().is_empty())).collect()
}

fn line_of(row: &StringRecord) -> u64 {
    row.position().map_or(0, |position| position.line())
}

fn spelt(column: &str) -> String {
    as_typed(column).to_lowercase().replace([' ', '-'], "_")
}

/// As someone who searches for it would type it: with composed accents, and one plain space between words.
pub fn as_typed(text: &str) -> String {
    let words = text.split(|it: char| it.is_whitespace() || it == '\0').filter(|it| !it.is_empty());
    ComposingNormalizer::new_nfc().normalize(&Vec::from_iter(words).join(" ")).into()
}
