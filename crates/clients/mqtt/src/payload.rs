//! What plants' programs write, whichever kind of topic it is on: text, times and codes of quality.

use std::borrow::Cow;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use serde_json::Value;
use tidewatch_api_types::{Quality, Time};

/// As seconds this is the year 5138, and as milliseconds 1973. So no real time is ambiguous.
const SECONDS_MAX: f64 = 1e11;

/// Windows begins a text with a byte-order mark, and C ends one with a NUL or fills its buffer with them.
pub fn text(payload: &[u8]) -> Result<String> {
    let (text, _, is_garbled): (Cow<str>, _, _) = encoding_rs::UTF_8.decode(payload);
    ensure!(!is_garbled, "the payload is not text");
    Ok(text.trim_start().trim_end_matches(|it: char| it == '\0' || it.is_whitespace()).into())
}

/// How C, Java, JavaScript, .NET and Windows print the NaN or the infinity of a failed sensor.
pub fn is_no_number(text: &str) -> bool {
    let word = text.trim().trim_start_matches(['+', '-']).to_ascii_lowercase();
    ["nan", "nanq", "nans", "qnan", "snan", "inf", "infinity", "∞"].contains(&&*word)
        || word.starts_with("nan(") && word.ends_with(')')
        || ["1.#inf", "1.#ind", "1.#qnan", "1.#snan"].contains(&word.trim_end_matches('0'))
}

/// Sparkplug's three codes, OPC Classic's byte, and Ignition's and OPC UA's 32 bits. No two of them
/// disagree but on 0, which is taken for bad. What is not understood is not good.
pub fn quality_of_code(code: u32) -> Quality {
    match code {
        192..256 => Quality::Good,
        500 => Quality::Stale,
        0..64 | 512..1024 | 0x8000_0000.. => Quality::Bad,
        _ => Quality::Uncertain,
    }
}

/// One of the API's words, or a name such as `Bad_NotConnected` or `BadSensorFailure`.
pub fn quality_of_word(word: &str) -> Quality {
    let is_bad = ["bad", "error"].iter().any(|it| word.to_lowercase().starts_with(it));
    Quality::from_str(word, true).unwrap_or(if is_bad { Quality::Bad } else { Quality::Uncertain })
}

pub fn time(value: &Value) -> Result<Time> {
    let time = match (value.as_str(), value.as_f64()) {
        (Some(text), _) => text.parse().ok(),
        (_, Some(number)) => {
            let ms = if number < SECONDS_MAX { number * 1000.0 } else { number };
            jiff::Timestamp::from_millisecond(ms.round() as i64).ok().map(Time)
        }
        _ => None,
    };
    time.context("its time is neither RFC 3339 nor seconds or milliseconds since 1970")
}

pub fn quality(value: &Value) -> Quality {
    // Java prints a code of 32 bits with a sign.
    let code = |it: i64| u32::try_from(it).or(i32::try_from(it).map(i32::cast_unsigned)).ok();
    match value {
        Value::String(word) => quality_of_word(word),
        Value::Bool(true) => Quality::Good,
        Value::Bool(false) => Quality::Bad,
        _ => value.as_i64().and_then(code).map_or(Quality::Uncertain, quality_of_code),
    }
}

pub fn at_best_uncertain(quality: Option<Quality>) -> Option<Quality> {
    quality.filter(|&it| it != Quality::Good).or(Some(Quality::Uncertain))
}

/// Good, and nothing more. Other good codes say that a value is forced, or made up.
pub fn is_plainly_good(value: &Value) -> bool {
    quality(value) == Quality::Good && value.as_i64().is_none_or(|code| code == 192)
}

#[cfg(test)]
mod tests {
    use super::Quality::*;
    use super::*;

    #[test]
    fn a_text_is_read_without_its_wrapping() {
        let utf16 = b"\xff\xfe1\x002\x00\x00\x00";
        for payload in [&b"\xef\xbb\xbf12"[..], b"12\0", b" 12\r\n\0\0\0", utf16] {
            assert_eq!(text(payload).unwrap(), "12");
        }
        assert!(text(b"\xb0C").is_err());
    }

    #[test]
    fn a_nan_is_known_in_each_languages_spelling() {
        let failed =
            ["NaN", "-Infinity", "+Inf", "-nan(ind)", "1.#INF", "-1.#IND00", "1.#QNAN0", "-∞"];
        assert_eq!(failed.map(is_no_number), [true; 8]);
        assert_eq!(["Info", "Nantes", "1.5", ""].map(is_no_number), [false; 4]);
    }

    #[test]
    fn each_makers_codes_keep_their_severity() {
        let codes = [192, 203, 64, 0x4000_0100, 500, 0, 24, 516, 0x8000_0200, 0xc000_0300];
        let wanted = [Good, Good, Uncertain, Uncertain, Stale, Bad, Bad, Bad, Bad, Bad];
        assert_eq!(codes.map(quality_of_code), wanted);
        let words = ["GOOD", "Bad_Stale", "Error_IO", "fine"];
        assert_eq!(words.map(quality_of_word), [Good, Bad, Bad, Uncertain]);
    }
}
