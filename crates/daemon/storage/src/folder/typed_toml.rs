//! TOML as people type it, or paste it from a web page or a word processor.

use anyhow::{Result, bail};
use serde::de::DeserializeOwned;

/// An error quotes its line, so this is not for a file that holds a secret.
pub fn parse<T: DeserializeOwned>(typed: &str) -> Result<T> {
    let plain = |it: char| match it {
        '“' | '”' | '„' => '"',
        '‘' | '’' => '\'',
        '\r' => '\n',
        _ if it.is_whitespace() && !it.is_ascii() => ' ',
        _ => it,
    };
    let mut text = String::from_iter(typed.replace("\r\n", "\n").chars().map(plain));
    for (line, number) in text.lines().zip(1..) {
        let setting = line.split('#').next().unwrap_or_default();
        if setting.contains(char::REPLACEMENT_CHARACTER) {
            bail!("line {number}: `{}` is not UTF-8. Save the file as UTF-8", setting.trim());
        }
    }
    loop {
        let error = match toml::from_str(&text) {
            Ok(parsed) => return Ok(parsed),
            Err(error) => error,
        };
        let (span, why) = (error.span().unwrap_or_default(), error.message());
        // The setting wants a number, true or false, and has one in quotes or in capitals.
        let value = text.get(span.clone()).unwrap_or_default();
        let bare = value.trim_matches(['"', '\'', ' ']).to_lowercase();
        if bare != value && (bare.parse::<f64>().is_ok() || bare.parse::<bool>().is_ok()) {
            text.replace_range(span, &bare);
            continue;
        }
        let number = text.bytes().take(span.start).filter(|&it| it == b'\n').count();
        let line = text.lines().nth(number).unwrap_or_default().trim();
        bail!("line {}: `{line}`: {why}. Correct it and try again", number + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::super::Config;
    use super::*;

    const CLEAN: &str = "peer = \"10.0.0.1:7400\"\napi = \"127.0.0.1:7401\"\nvessel = true\n\
                         up_kbit = 2000\nmonthly_gb = 1.5\nlans = [\"7\"]\n[history]\nown_mb = 30\n";

    #[test]
    fn settings_are_the_same_however_they_were_typed() {
        let clean: Config = parse(CLEAN).unwrap();
        assert_eq!((clean.up_kbit, clean.lans.as_deref()), (Some(2000), Some(&["7".into()][..])));
        for text in [
            CLEAN.replace("2000", "\"2000\"").replace("1.5", "'1.5'").replace("30", "\" 30\""),
            CLEAN.replace("true", "\"true\""),
            CLEAN.replace("true", "True"),
            CLEAN.replace(' ', "\u{a0}"),
            CLEAN.replace("\"7\"", "“7”"),
            CLEAN.replace('\n', "\r"),
            format!("# B\u{fffd}ro\r\n{CLEAN}"),
        ] {
            assert_eq!(parse::<Config>(&text).unwrap(), clean, "{text}");
        }
    }

    #[test]
    fn a_setting_that_can_not_be_read_is_quoted_with_its_line() {
        for (was, now, words) in [
            ("2000", "\"2,000\"", "line 4: `up_kbit = \"2,000\"`: invalid type"),
            ("2000", "\"2.5\"", "line 4: `up_kbit = 2.5`: invalid type"),
            ("true", "yes", "line 3: `vessel = yes`"),
            ("\"7\"", "\"b\u{fffd}ro\"", "line 6: `lans = [\"b\u{fffd}ro\"]` is not UTF-8"),
        ] {
            let refusal = parse::<Config>(&CLEAN.replace(was, now)).unwrap_err().to_string();
            assert!(refusal.starts_with(words), "{refusal}");
        }
    }
}
