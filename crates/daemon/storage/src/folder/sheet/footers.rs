//! Rows that a spreadsheet or a report puts among the data: units, rules, totals and counts.
//!
//! A crew needs only a name, so any line of text would pass for one. Labels that are known are passed
//! over. Any other line can be told from a row only by being unlike the rows, and that is refused.

/// Each makes a label by itself. Spreadsheets write them in their user's language.
const SUMMARIES: &str = "total totals subtotal sum count average mean rows row records record \
    summe gesamt gesamtsumme gesamtergebnis ergebnis anzahl mittelwert zeilen totaal eindtotaal \
    aantal somme totalt totale summa antal razem suma";
/// These may stand beside one of those.
const FILLERS: &str = "grand sub number of in set s affected selected returned crews turbines people \
    général";
const DEGREES: &str = "deg degree degrees decimal dd grad n e north east";

/// Such as `Total`, `Count: 2` or `(2 rows)`. `Row 2` is more likely a name.
pub fn is_a_summary(label: &str) -> bool {
    let ends_as_a_name = label.ends_with(char::is_numeric) && !label.contains([':', '=']);
    !ends_as_a_name
        && words(label).any(|word| is_among(SUMMARIES, &word))
        && words(label).all(|word| is_among(SUMMARIES, &word) || is_among(FILLERS, &word))
}

/// Such as `°`, `[deg]` or `-`.
pub fn is_a_unit(cell: &str) -> bool {
    !cell.contains(char::is_numeric) && words(cell).all(|word| is_among(DEGREES, &word))
}

/// Such as `C3` or `OSS-1`. No report ends with such a word.
pub fn is_an_identifier(name: &str) -> bool {
    name.starts_with(char::is_alphabetic)
        && name.contains(char::is_numeric)
        && name.chars().all(|it| it.is_alphanumeric() || "-_".contains(it))
}

/// Whether two names are made alike, as `Team 3` and `Crew 12` are. Any two words would be, so that takes a number.
pub fn are_alike(one: &str, other: &str) -> bool {
    let pattern = |name: &str| {
        let class = |it: char| match it {
            _ if it.is_alphabetic() => 'a',
            _ if it.is_numeric() => '0',
            _ => it,
        };
        let mut classes = Vec::from_iter(name.chars().map(class));
        classes.dedup();
        classes
    };
    one.contains(char::is_numeric) && pattern(one) == pattern(other)
}

fn words(text: &str) -> impl Iterator<Item = String> {
    text.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty()).map(str::to_lowercase)
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}
