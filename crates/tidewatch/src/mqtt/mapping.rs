//! From a plain or JSON message to updates.
//!
//! A broker delivers at least once, so only updates that bear repeating are offered. There is no
//! `add`: a meter publishes its running total.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use serde::Deserialize;
use serde_json::Value;

use crate::api::{Quality, Scalar, Time, Update};

const TOPIC_BYTES_MAX: usize = 256;

/// As seconds this is the year 5138, and as milliseconds 1973. So no real time is ambiguous.
const SECONDS_MAX: f64 = 1e11;

#[derive(Debug, thiserror::Error)]
#[error("the payload has none of the fields that its mapping picks")]
pub struct NoValues;

/// Topics under one prefix become keys under another. The rest are JSON pointers into an object.
#[derive(Debug, Clone)]
pub struct Mapping {
    topics: String,
    keys: String,
    /// Saved to the topic's key.
    value: String,
    /// Each saved to the topic's key followed by its pointer.
    fields: Vec<String>,
    time: String,
    quality: String,
    unit: String,
}

impl FromStr for Mapping {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Mapping, Self::Err> {
        let mut parts = text.split(';');
        let (topics, keys) = (parts.next().and_then(|prefixes| prefixes.split_once('=')))
            .filter(|(topics, keys)| topics.ends_with('/') && keys.ends_with('/'))
            .filter(|(topics, _)| !topics.contains(['+', '#']))
            .ok_or("give two prefixes that end in / and have no wildcards, as in scada/=p001/")?;
        let mut mapping = Mapping {
            topics: topics.into(),
            keys: keys.into(),
            value: "/value".into(),
            fields: Vec::new(),
            time: "/timestamp".into(),
            quality: "/quality".into(),
            unit: "/unit".into(),
        };
        for part in parts {
            match part.split_once('=').filter(|(_, pointer)| pointer.starts_with('/')) {
                Some(("value", pointer)) => mapping.value = pointer.into(),
                Some(("field", pointer)) => mapping.fields.push(pointer.into()),
                Some(("time", pointer)) => mapping.time = pointer.into(),
                Some(("quality", pointer)) => mapping.quality = pointer.into(),
                Some(("unit", pointer)) => mapping.unit = pointer.into(),
                _ => {
                    return Err(
                        "after a ; give value, field, time, quality or unit, as in time=/ts",
                    );
                }
            }
        }
        Ok(mapping)
    }
}

impl Mapping {
    pub fn covers(&self, topic: &str) -> bool {
        topic.starts_with(&self.topics)
    }

    /// Otherwise the node would refuse every message, and each would be dropped as malformed.
    pub fn check(&self, node: &str) -> Result<()> {
        let owner = self.keys.split('/').next();
        ensure!(
            owner == Some(node) || owner == Some("fleet"),
            "{node} may not write keys under {}. Map to {node}/ or to fleet/",
            self.keys
        );
        Ok(())
    }

    fn pick(&self, key: &str, object: &Value) -> Result<Vec<Update>> {
        let at = |pointer: &str| object.pointer(pointer).filter(|value| !value.is_null());
        let source_time = at(&self.time).map(time).transpose()?;
        let quality = at(&self.quality).map(quality);
        let unit = at(&self.unit).and_then(Value::as_str).map(String::from);
        let fields = self.fields.iter().map(|pointer| (pointer, format!("{key}{pointer}"), None));
        let mut updates = Vec::new();
        for (pointer, key, unit) in [(&self.value, key.into(), unit)].into_iter().chain(fields) {
            let Some(value) = at(pointer) else { continue };
            let set = Scalar::deserialize(value).with_context(|| format!("at {pointer}"))?;
            updates.push(Update {
                key,
                set: Some(set),
                source_time,
                quality,
                unit,
                ..Update::default()
            });
        }
        ensure!(!updates.is_empty(), NoValues);
        Ok(updates)
    }
}

/// What to subscribe to. No two overlap, since a broker may send a message once for each.
pub fn filters(mappings: &[Mapping]) -> Vec<String> {
    let is_within =
        |it: &Mapping, wider: &Mapping| it.topics != wider.topics && wider.covers(&it.topics);
    let widest = mappings.iter().filter(|it| !mappings.iter().any(|wider| is_within(it, wider)));
    Vec::from_iter(BTreeSet::from_iter(widest.map(|it| format!("{}#", it.topics))))
}

/// The updates that a message asks for, by the first mapping that covers its topic.
pub fn updates(mappings: &[Mapping], topic: &str, payload: &[u8]) -> Result<Vec<Update>> {
    ensure!(topic.len() <= TOPIC_BYTES_MAX, "the topic is over {TOPIC_BYTES_MAX} bytes");
    let mapping = mappings.iter().find(|it| it.covers(topic)).context("no mapping covers it")?;
    let key = format!("{}{}", mapping.keys, &topic[mapping.topics.len()..]);
    let value = parse(payload)?;
    let only = |verb| {
        let object = value.as_object().filter(|object| object.len() == 1)?;
        object.get(verb)?.as_str().map(String::from)
    };
    match (only("insert"), only("remove")) {
        (None, None) if value.is_object() || value.is_array() => mapping.pick(&key, &value),
        (None, None) => {
            Ok(vec![Update { key, set: Some(Scalar::deserialize(value)?), ..Update::default() }])
        }
        (insert, remove) => Ok(vec![Update { key, insert, remove, ..Update::default() }]),
    }
}

pub struct Null {
    pub key: String,
    pub is_timed: bool,
}

/// The keys of which a message says that they have no value just now, and no good quality.
pub fn down(mappings: &[Mapping], topic: &str, payload: &[u8]) -> Vec<Null> {
    let mapping = mappings.iter().find(|it| it.covers(topic) && topic.len() <= TOPIC_BYTES_MAX);
    let has_null = payload.windows(4).any(|it| it == b"null");
    let Some((mapping, Ok(object))) = mapping.filter(|_| has_null).map(|it| (it, parse(payload)))
    else {
        return Vec::new();
    };
    let said = object.pointer(&mapping.quality).filter(|it| !it.is_null()).map(quality);
    let key = format!("{}{}", mapping.keys, &topic[mapping.topics.len()..]);
    let fields = mapping.fields.iter().map(|pointer| (pointer, format!("{key}{pointer}")));
    let keys = [(&mapping.value, key.clone())].into_iter().chain(fields);
    let nulls = keys.filter(|(pointer, _)| is_null(&object, pointer));
    let is_timed = object.pointer(&mapping.time).is_some_and(|it| time(it).is_ok());
    let nulls = nulls.filter(|_| said.is_some_and(|it| it != Quality::Good));
    nulls.map(|(_, key)| Null { key, is_timed }).collect()
}

/// Or it is part of something that is.
fn is_null(object: &Value, pointer: &str) -> bool {
    let ends = pointer.match_indices('/').map(|(at, _)| at).chain([pointer.len()]);
    ends.filter_map(|end| object.pointer(&pointer[..end])).any(Value::is_null)
}

/// JSON, or else a number as a controller prints it, or else text.
fn parse(payload: &[u8]) -> Result<Value> {
    let text = str::from_utf8(payload).context("the payload is not text")?.trim();
    match (serde_json::from_str(text), text.parse::<f64>()) {
        (Ok(value), _) => Ok(value),
        (Err(error), _) if text.starts_with(['{', '[', '"']) => bail!("broken JSON: {error}"),
        (_, Ok(number)) if number.is_finite() => Ok(number.into()),
        (_, Ok(_)) => bail!("the number is not finite"),
        _ if text.is_empty() || text.contains(char::is_control) => bail!("the payload is not text"),
        _ => Ok(text.into()),
    }
}

fn time(value: &Value) -> Result<Time> {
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

/// A word, a boolean or OPC Classic's byte. What is not understood is not good.
fn quality(value: &Value) -> Quality {
    match (value, value.as_u64()) {
        (Value::String(word), _) => Quality::from_str(word, true).unwrap_or(Quality::Uncertain),
        (Value::Bool(true), _) | (_, Some(192..256)) => Quality::Good,
        (Value::Bool(false), _) | (_, Some(0..64)) => Quality::Bad,
        _ => Quality::Uncertain,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn all_mapped(topic: &str, payload: &str) -> Option<Value> {
        let picking = "wtg/=p001/;field=/rotor/rpm;field=/kw;time=/ts";
        let mappings =
            ["scada/shared/=fleet/", "scada/=p001/", picking].map(|text| text.parse().unwrap());
        updates(&mappings, topic, payload.as_bytes()).ok().map(|updates| json!(updates))
    }

    fn mapped(topic: &str, payload: &str) -> Option<Value> {
        all_mapped(topic, payload).map(|updates| updates[0].clone())
    }

    #[test]
    fn the_first_mapping_that_covers_a_topic_names_its_key() {
        let rotor = json!({"key": "p001/WROT/RotSpd", "set": 11.4});
        assert_eq!(mapped("scada/WROT/RotSpd", "11.4"), Some(rotor));
        let warning = json!({"key": "fleet/warnings", "insert": "gale"});
        assert_eq!(mapped("scada/shared/warnings", r#"{"insert": "gale"}"#), Some(warning));
        assert_eq!(mapped("scadax/WROT/RotSpd", "11.4"), None);
    }

    #[test]
    fn a_payload_can_neither_pick_its_key_nor_add() {
        for payload in
            [r#"{"insert": "a", "key": "fleet/x"}"#, r#"{"add": 1}"#, "null", "", "1e999"]
        {
            assert_eq!(mapped("scada/x", payload), None, "{payload}");
        }
    }

    #[test]
    fn a_plain_payload_is_a_number_if_it_can_be() {
        let set = |payload| mapped("scada/x", payload).map(|update| update["set"].clone());
        assert_eq!(set("+011.50\r\n"), Some(json!(11.5)));
        assert_eq!(set("Grid fault"), Some(json!("Grid fault")));
        assert_eq!(["NaN", "\u{1}\u{2}", r#"{"value": 1"#].map(set), [None, None, None]);
    }

    #[test]
    fn fields_are_picked_with_their_time_quality_and_unit() {
        let time = "2027-01-04T16:00:00.000Z";
        let payload = r#"{"value": 3, "timestamp": 1799078400000, "quality": "BAD", "unit": "m"}"#;
        let reading =
            json!({"key": "p001/x", "set": 3, "source_time": time, "quality": "bad", "unit": "m"});
        assert_eq!(mapped("scada/x", payload), Some(reading));

        let payload = r#"{"rotor": {"rpm": 11.4}, "kw": 900, "other": 1, "ts": 1799078400}"#;
        let readings = json!([
            {"key": "p001/T1/rotor/rpm", "set": 11.4, "source_time": time},
            {"key": "p001/T1/kw", "set": 900, "source_time": time},
        ]);
        assert_eq!(all_mapped("wtg/T1", payload), Some(readings));
        assert_eq!(mapped("wtg/T1", r#"{"kw": 900, "ts": "yesterday"}"#), None);
    }

    #[test]
    fn a_mapping_into_another_members_keys_is_refused() {
        let check = |text: &str| text.parse::<Mapping>().unwrap().check("p001").is_ok();
        assert_eq!(["a/=p001/x/", "a/=fleet/", "a/=p0011/"].map(check), [true, true, false]);
    }
}
