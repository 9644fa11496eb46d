//! Keeps the manual's pages of commands and settings true to the code.
//!
//! Each program has a test that renders its own commands and settings as Markdown, and compares the
//! result with a marked section of a page in `docs/reference`. `scripts/write-reference` runs the same
//! tests, and has them write the sections.

mod commands;
mod settings;

use std::path::{Path, PathBuf};
use std::{env, fs};

pub use self::commands::commands;
pub use self::settings::settings;

const SECTION_END: &str = "<!-- End of what is generated. -->";

/// Panics unless the section of `page` that is marked with `name` holds exactly `markdown`.
pub fn assert_current(page: &str, name: &str, markdown: &str) {
    let path = in_repository("docs/reference").join(page);
    let text = fs::read_to_string(&path).unwrap();
    let mark = format!("<!-- Generated from {name} by scripts/write-reference. -->");
    let (before, rest) = text.split_once(&mark).unwrap_or_else(|| panic!("{page} lacks {mark}"));
    let (_, after) = rest.split_once(SECTION_END).expect("the generated section has no end");
    let current = format!("{before}{mark}\n\n{}\n\n{SECTION_END}{after}", markdown.trim());
    if env::var_os("TIDEWATCH_WRITE_REFERENCE").is_some() {
        fs::write(path, current).unwrap();
    } else {
        assert!(text == current, "docs/reference/{page} is stale. Run scripts/write-reference");
    }
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}

/// A help text or a doc comment as whole sentences on one line, fit for a cell of a table.
fn sentences(text: &str) -> String {
    let line = Vec::from_iter(text.split_whitespace()).join(" ").replace('|', "\\|");
    if line.ends_with('.') { line } else { line + "." }
}

fn table(columns: &[&str], rows: &[Vec<String>]) -> String {
    let rows = String::from_iter(rows.iter().map(|row| format!("| {} |\n", row.join(" | "))));
    format!("| {} |\n{}|\n{rows}\n", columns.join(" | "), "|---".repeat(columns.len()))
}
