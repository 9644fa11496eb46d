//! Tables and sentences for a terminal. Crew names and reasons come from other members, so all
//! text passes through [`plain`] and can't move the cursor or redraw a line.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::Serialize;
pub use tidewatch_api_types::text::{decision, segment, short, time};
use tidewatch_api_types::{ID_DIGITS_MIN, Outcome, Record};
use tidewatch_fleet::Hash;
use tidewatch_host::inert;
use unicode_width::UnicodeWidthStr;

/// What a shell reports for a program whose reader went away.
const BROKEN_PIPE: i32 = 141;

/// A wider cell pushes the rest of its own row aside, and no other row is padded to it.
const COLUMN_WIDTH_MAX: usize = 160;

static NEEDS_A_READER: AtomicBool = AtomicBool::new(true);

/// `println!` would panic under `| head`.
pub fn line(text: impl std::fmt::Display) {
    let written = writeln!(std::io::stdout(), "{}", inert::lines(&text.to_string()));
    if written.is_err() && NEEDS_A_READER.load(Ordering::SeqCst) {
        std::process::exit(BROKEN_PIPE);
    }
}

/// For a command that protects people. It sends all its parts though nothing can be printed, and its exit code
/// tells the outcome.
pub fn go_on_unread() {
    NEEDS_A_READER.store(false, Ordering::SeqCst);
}

/// A line on standard error, if that can be written.
pub fn note(text: impl std::fmt::Display) {
    _ = writeln!(std::io::stderr(), "{text}");
}

/// While this is held, no other thread prints.
pub fn alone() -> impl Sized {
    (std::io::stdout().lock(), std::io::stderr().lock())
}

pub fn json(value: &impl Serialize) {
    line(serde_json::to_string(value).expect("answers have only text for keys"));
}

pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) {
    aligned(header, rows).for_each(line);
}

fn aligned<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> impl Iterator<Item = String> {
    let rows = rows.into_iter().map(|row| row.map(|cell| plain(&cell)));
    let rows = Vec::from_iter([header.map(String::from)].into_iter().chain(rows));
    let widths: [usize; N] = std::array::from_fn(|column| {
        let widths = rows.iter().map(|row| row[column].width());
        widths.filter(|&it| it <= COLUMN_WIDTH_MAX).max().unwrap_or(0)
    });
    rows.into_iter().map(move |row| {
        let padded = row.into_iter().zip(widths).map(|(cell, width)| {
            let gap = " ".repeat(width.saturating_sub(cell.width()) + 2);
            cell + &gap
        });
        String::from_iter(padded).trim_end().into()
    })
}

pub fn plain(text: &str) -> String {
    let shown = |c: char| match c {
        '"' | '\'' | '\\' => c.to_string(),
        _ => c.escape_debug().to_string(),
    };
    text.chars().map(shown).collect()
}

pub fn is_start_of(given: &str, id: Hash) -> bool {
    given.len() >= ID_DIGITS_MIN && id.to_string().starts_with(&given.to_ascii_lowercase())
}

pub fn span(span: Duration) -> String {
    match span.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ 120..7200 => format!("{} min", seconds / 60),
        seconds => format!("{} h", seconds / 3600),
    }
}

pub fn outcome(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::Pending => "PENDING",
        Outcome::Final => "final",
        Outcome::Refused => "REFUSED",
    }
}

/// The people who signed it, or else the token, and the node.
pub fn asker(record: &Record) -> String {
    match &record.signed_by[..] {
        [] => format!("{}@{}", record.operator, record.author),
        people => format!("{} at {}", people.join("+"), record.author),
    }
}

/// The log's columns have set widths, so that each entry can be printed as it comes.
pub fn log_header() {
    log_line(["#", "AGREED", "STATUS", "ID", "BY", "DECISION"].map(String::from));
}

pub fn log_entry(record: &Record) {
    let refusal = record.detail.as_ref().map_or(String::new(), |detail| format!(": {detail}"));
    let reason = record.reason.as_ref().map_or(String::new(), |reason| format!(" \"{reason}\""));
    log_line([
        record.position.map_or("-".into(), |position| position.to_string()),
        record.agreed_time.map_or("-".into(), time),
        outcome(record.status).into(),
        short(record.id),
        asker(record),
        format!("{}{refusal}{reason}", decision(record)),
    ]);
}

fn log_line(cells: [String; 6]) {
    let [position, agreed, status, id, by, decision] = cells.map(|cell| plain(&cell));
    line(format!("{position:>6}  {agreed:20}  {status:7}  {id:12}  {by:14}  {decision}"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_cell_widens_only_its_own_row() {
        let wide = "x".repeat(100_000);
        let rows = [["風車", "1"], [&wide, "2"], ["Søren", ""]].map(|it| it.map(String::from));
        let lines = Vec::from_iter(aligned(["KEY", "VALUE"], rows));
        assert_eq!(lines, ["KEY    VALUE", "風車   1", &format!("{wide}  2"), "Søren"]);
    }

    #[test]
    fn hostile_text_can_not_drive_the_terminal() {
        assert_eq!(plain("C3\r\x1b[2Kfinal\n\u{202e}"), r"C3\r\u{1b}[2Kfinal\n\u{202e}");
        assert_eq!(plain("Søren's \"crew\""), "Søren's \"crew\"");
    }
}
