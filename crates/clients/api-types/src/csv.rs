//! Rows of CSV in which what members wrote stays text.

use tidewatch_host::inert::is_obeyed;

/// Of cells that are [`inert`] or are the node's own.
pub fn row(cells: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let mut line = Vec::new();
    let mut writer = csv::WriterBuilder::new().buffer_capacity(256).from_writer(&mut line);
    writer.write_record(cells).expect("memory takes any row");
    drop(writer);
    String::from_utf8_lossy(&line).into()
}

/// A spreadsheet would run what looks like a formula. Many split a row at semicolons, whatever our quotes
/// say, so a cell may begin after each of those too.
pub fn inert(text: &str) -> String {
    let mut cell = String::with_capacity(text.len());
    for c in text.chars() {
        match is_obeyed(c) {
            true => cell.extend(c.escape_debug()),
            false => cell.push(c),
        }
    }
    let guarded = cell.split_inclusive(';').flat_map(|part| {
        let bare = part.trim_start_matches(|c: char| c.is_whitespace() || c == '"');
        [if bare.starts_with(['=', '+', '-', '@']) { "'" } else { "" }, part]
    });
    guarded.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_makes_a_formula_whichever_mark_a_row_is_split_at() {
        let signs = ['a', ';', ',', '"', ' ', '\t', '\n', '='];
        for drawn in 0..signs.len().pow(4) {
            let text = String::from_iter((0..4).map(|at| signs[drawn >> (3 * at) & 7]));
            let line = row(["1", &inert(&text), &inert(&text)]);
            for mark in *b",;\t" {
                let mut reader = csv::ReaderBuilder::new();
                let mut reader = reader.delimiter(mark).from_reader(line.as_bytes());
                let cells = reader.headers().unwrap();
                assert!(!cells.iter().any(|it| it.trim_start().starts_with('=')), "{line}");
            }
        }
        assert_eq!(inert("oil; gas;=1+1"), "oil; gas;'=1+1");
    }
}
