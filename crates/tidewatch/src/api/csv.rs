//! Rows of CSV in which what members wrote stays text.

/// Of cells that are [`inert`] or are the node's own.
pub fn row(cells: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let mut line = Vec::new();
    let mut writer = csv::WriterBuilder::new().buffer_capacity(256).from_writer(&mut line);
    writer.write_record(cells).expect("memory takes any row");
    drop(writer);
    String::from_utf8_lossy(&line).into()
}

/// A terminal would obey control characters, and those that reorder text. A spreadsheet would run what
/// looks like a formula.
pub fn inert(text: &str) -> String {
    let mut cell = String::with_capacity(text.len());
    for c in text.chars() {
        match c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            true => cell.extend(c.escape_debug()),
            false => cell.push(c),
        }
    }
    if cell.trim_start().starts_with(['=', '+', '-', '@']) { format!("'{cell}") } else { cell }
}
