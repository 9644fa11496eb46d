//! Others' text stays text, wherever it is printed or saved.

use std::fmt::Write;

/// A terminal would obey control characters, and those that reorder text or break a line.
pub fn is_obeyed(c: char) -> bool {
    c.is_control()
        || matches!(c, '\u{61c}' | '\u{200e}' | '\u{200f}')
        || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Spells out those that are not our own layout. JSON means the same afterwards.
pub fn lines(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for c in text.chars() {
        match is_obeyed(c) && !matches!(c, '\n' | '\t') {
            true => _ = write!(shown, "\\u{:04x}", u32::from(c)),
            false => shown.push(c),
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_of_any_text_means_the_same_and_drives_no_terminal() {
        let text = String::from_iter(char::MIN..=char::MAX);
        let shown = lines(&serde_json::to_string(&text).unwrap());
        assert!(!shown.contains(['\x1b', '\x7f', '\u{9b}', '\u{202e}', '\u{2067}', '\n']));
        assert!(serde_json::from_str::<String>(&shown).unwrap() == text);
    }
}
