//! The other names that plants give to a reading's time and quality. To miss such a field would show an old or a
//! bad value as a sound one. A mapping that names its own pointer turns the search off.

use anyhow::Result;
use serde_json::Value;
use tidewatch_api_types::{Quality, Time};

use super::payload;

/// Names are compared in lower case, by their letters alone. The likeliest is first.
const TIMES: &str = "sourcetimestamp sourcetime timestamp timestampms timestamputc ts tsms measuredat \
    sampledat sampletime datetime time timems timeutc utc epoch unixtime tst t";
const QUALITIES: &str =
    "q qual qc qualitycode dataquality status statuscode valid isvalid good isgood ok";
/// What a `status` may say of a reading that is sound.
const SOUND: &str = "good ok okay valid normal online running healthy";

type Field<'a> = (&'a String, &'a Value);

fn is_called(name: &str, word: &str) -> bool {
    name.bytes().filter(u8::is_ascii_alphabetic).map(|it| it.to_ascii_lowercase()).eq(word.bytes())
}

fn is_among(name: &str, words: &str) -> bool {
    words.split(' ').any(|word| is_called(name, word))
}

pub fn time<'a>(fields: impl Iterator<Item = Field<'a>> + Clone) -> Option<Result<Time>> {
    // A small `t` is a temperature.
    let may_be_a_time = |it: &Field| it.0.len() > 1 || it.1.as_f64().is_none_or(|it| it >= 1e9);
    let called = |word| fields.clone().filter(may_be_a_time).find(|it| is_called(it.0, word));
    TIMES.split(' ').find_map(called).map(|it| payload::time(it.1))
}

/// The worst that any field says, if that is not good.
pub fn quality<'a>(fields: impl Iterator<Item = Field<'a>>) -> Option<Quality> {
    let said = |(name, value): Field| {
        let text = value.as_str().unwrap_or_default();
        let first_word = text.split('_').next().unwrap_or_default();
        match value.as_f64() {
            _ if !is_among(name, QUALITIES) => {
                is_among(first_word, "bad uncertain").then(|| payload::quality(value))
            }
            _ if is_among(text, SOUND) => None,
            // OPC UA's good is OPC Classic's bad, and a `q` with a fraction is reactive power.
            Some(0.0) => Some(Quality::Uncertain),
            _ if value.is_f64() => None,
            _ => Some(payload::quality(value)),
        }
    };
    let all = Vec::from_iter(fields.filter_map(said));
    [Quality::Bad, Quality::Stale, Quality::Uncertain].into_iter().find(|it| all.contains(it))
}
