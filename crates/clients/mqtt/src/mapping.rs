//! From a plain or JSON message to updates.
//!
//! A broker delivers at least once, so only updates that bear repeating are offered. There is no
//! `add`: a meter publishes its running total.

use std::collections::BTreeSet;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde_json::Value;
use tidewatch_api_types::{Quality, Scalar, Time, Update};
use tidewatch_bridge::SetChange;

use super::payload::{self, at_best_uncertain, quality, time};
use super::synonyms;

const TOPIC_BYTES_MAX: usize = 256;

/// What a message says of one key.
#[derive(Debug)]
pub enum Said {
    Update(Update),
    /// Its source has no value just now.
    Null(Null),
    OfSet {
        key: String,
        change: SetChange,
        time: Option<Time>,
        quality: Option<Quality>,
    },
    /// The message has other fields, and not this one.
    Absent(String),
}

#[derive(Debug)]
pub struct Null {
    pub key: String,
    pub time: Option<Time>,
}

/// Topics under one prefix become keys under another. The rest are JSON pointers into an object.
#[derive(Debug, Clone)]
pub struct Mapping {
    topics: String,
    keys: String,
    /// Saved to the topic's key.
    value: String,
    /// Each saved to the topic's key followed by its pointer.
    fields: Vec<String>,
    /// Where none is given, the bridge looks under the [usual names](synonyms).
    time: Option<String>,
    quality: Option<String>,
    unit: String,
    /// The plant leaves out the fields that have not changed.
    is_by_exception: bool,
}

impl FromStr for Mapping {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Mapping, Self::Err> {
        let mut parts = text
            .split(';')
            .map(|part| part.split_once('=').map(|(name, value)| (name.trim(), value.trim())));
        let (topics, keys) = (parts.next().flatten())
            .filter(|(topics, keys)| topics.ends_with('/') && keys.ends_with('/'))
            .filter(|(topics, _)| !topics.contains(['+', '#']))
            .ok_or("give two prefixes that end in / and have no wildcards, as in scada/=p001/")?;
        let mut mapping = Mapping {
            topics: topics.into(),
            keys: keys.into(),
            value: "/value".into(),
            fields: Vec::new(),
            time: None,
            quality: None,
            unit: "/unit".into(),
            is_by_exception: false,
        };
        for part in parts {
            match part.filter(|(_, pointer)| pointer.starts_with('/')) {
                Some(("value", pointer)) => mapping.value = pointer.into(),
                Some(("field", pointer)) => mapping.fields.push(pointer.into()),
                Some(("time", pointer)) => mapping.time = Some(pointer.into()),
                Some(("quality", pointer)) => mapping.quality = Some(pointer.into()),
                Some(("unit", pointer)) => mapping.unit = pointer.into(),
                _ if part == Some(("absent", "unchanged")) => mapping.is_by_exception = true,
                _ => {
                    return Err(
                        "after a ; give value, field, time, quality or unit, as in time=/ts, or absent=unchanged",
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

    /// Each pointer, and the key that it is saved to.
    fn picks(&self, key: &str) -> impl Iterator<Item = (&String, String)> {
        let fields = self.fields.iter().map(move |pointer| (pointer, format!("{key}{pointer}")));
        [(&self.value, key.into())].into_iter().chain(fields)
    }

    /// When a message was measured, and how good it is.
    fn terms(&self, object: &Value) -> (Result<Option<Time>>, Option<Quality>) {
        let at = |pointer: &str| object.pointer(pointer).filter(|value| !value.is_null());
        let is_picked =
            |name: &str| self.picks("").any(|it| it.0[1..].split('/').next() == Some(name));
        let fields = object.as_object().into_iter().flatten();
        let others = fields.filter(|(name, value)| !value.is_null() && !is_picked(name));
        let pointer = self.quality.as_deref().unwrap_or("/quality");
        let mut said = at(pointer).or_else(|| in_any_case(object, pointer)).map(quality);
        if said.is_none() && self.quality.is_none() {
            said = synonyms::quality(others.clone());
        }
        match (at(self.time.as_deref().unwrap_or("/timestamp")), &self.time) {
            (None, None) => match synonyms::time(others).transpose() {
                Ok(time) => (Ok(time), said),
                Err(_) => (Ok(None), at_best_uncertain(said)),
            },
            (value, _) => (value.map(time).transpose(), said),
        }
    }

    /// `None` unless it has one verb, and no field that would make it a reading.
    fn set_change(&self, object: &Value) -> Option<SetChange> {
        let fields = object.as_object()?;
        let mut verbs =
            fields.iter().filter(|it| ["elements", "insert", "remove"].contains(&&**it.0));
        let (verb, value) = verbs.next().filter(|_| verbs.next().is_none())?;
        if fields.len() > 1 && self.picks("").any(|it| object.pointer(it.0).is_some()) {
            return None;
        }
        Some(match &**verb {
            "elements" => SetChange::Whole(BTreeSet::deserialize(value).ok()?),
            "insert" => SetChange::Insert(value.as_str()?.into()),
            _ => SetChange::Remove(value.as_str()?.into()),
        })
    }

    fn pick(&self, key: &str, object: &Value) -> Result<Vec<Said>> {
        let at = |pointer: &str| object.pointer(pointer).filter(|value| !value.is_null());
        let (source_time, quality) = self.terms(object);
        let source_time = source_time?;
        let unit = at(&self.unit).and_then(Value::as_str);
        let (mut said, mut absent) = (Vec::new(), Vec::new());
        for (pointer, key) in self.picks(key) {
            if is_null(object, pointer) {
                said.push(Said::Null(Null { key, time: source_time }));
            } else if let Some(value) = at(pointer) {
                let set = Scalar::deserialize(value).with_context(|| format!("at {pointer}"))?;
                let unit = unit.filter(|_| *pointer == self.value).map(String::from);
                let reading = Update { key, set: Some(set), unit, ..Update::default() };
                said.push(Said::Update(Update { source_time, quality, ..reading }));
            } else if !self.is_by_exception {
                absent.push(Said::Absent(key));
            }
        }
        let is_of_other_fields = self.is_by_exception
            && !self.fields.is_empty()
            && object.is_object()
            && quality.is_none_or(|it| it == Quality::Good);
        ensure!(
            !said.is_empty() || is_of_other_fields,
            "the payload has none of the fields that its mapping picks"
        );
        said.append(&mut absent);
        Ok(said)
    }
}

/// What to subscribe to. No two overlap, since a broker may send a message once for each.
pub fn filters(mappings: &[Mapping]) -> Vec<String> {
    let is_within =
        |it: &Mapping, wider: &Mapping| it.topics != wider.topics && wider.covers(&it.topics);
    let widest = mappings.iter().filter(|it| !mappings.iter().any(|wider| is_within(it, wider)));
    Vec::from_iter(BTreeSet::from_iter(widest.map(|it| format!("{}#", it.topics))))
}

/// The first mapping that covers a topic, and the topic's key.
fn find<'a>(mappings: &'a [Mapping], topic: &str) -> Result<(&'a Mapping, String)> {
    ensure!(topic.len() <= TOPIC_BYTES_MAX, "the topic is over {TOPIC_BYTES_MAX} bytes");
    let mapping = mappings.iter().find(|it| it.covers(topic)).context("no mapping covers it")?;
    Ok((mapping, format!("{}{}", mapping.keys, &topic[mapping.topics.len()..])))
}

/// All that a message on this topic could have written.
pub fn keys(mappings: &[Mapping], topic: &str) -> Vec<String> {
    let all = |(mapping, key): (&Mapping, String)| mapping.picks(&key).map(|it| it.1).collect();
    find(mappings, topic).map(all).unwrap_or_default()
}

pub fn read(mappings: &[Mapping], topic: &str, payload: &[u8]) -> Result<Vec<Said>> {
    let (mapping, key) = find(mappings, topic)?;
    let value = parse(payload)?;
    if let Some(change) = mapping.set_change(&value) {
        // An alarm is not dropped for a time that can't be read.
        let (time, quality) = match mapping.terms(&value) {
            (Ok(time), quality) => (time, quality),
            (Err(_), quality) => (None, at_best_uncertain(quality)),
        };
        return Ok(vec![Said::OfSet { key, change, time, quality }]);
    }
    if value.is_object() || value.is_array() || is_no_value(&value) {
        return mapping.pick(&key, &value);
    }
    // Such as a device's will, `offline`.
    let absent = Vec::from_iter(mapping.picks(&key).skip(1).map(|it| Said::Absent(it.1)));
    let update = Update { key, set: Some(Scalar::deserialize(value)?), ..Update::default() };
    Ok([Said::Update(update)].into_iter().chain(absent).collect())
}

/// .NET writes `Quality` for `quality`. To miss that field would show a bad value as a sound one.
fn in_any_case<'a>(object: &'a Value, pointer: &str) -> Option<&'a Value> {
    let (parent, name) = pointer.rsplit_once('/')?;
    let mut fields = object.pointer(parent)?.as_object()?.iter();
    fields.find(|(it, value)| it.eq_ignore_ascii_case(name) && !value.is_null()).map(|it| it.1)
}

fn is_no_value(value: &Value) -> bool {
    value.is_null() || value.as_str().is_some_and(payload::is_no_number)
}

/// Or it is part of something that is.
fn is_null(object: &Value, pointer: &str) -> bool {
    let ends = pointer.match_indices('/').map(|(at, _)| at).chain([pointer.len()]);
    ends.filter_map(|end| object.pointer(&pointer[..end])).any(is_no_value)
}

/// JSON, or else a number as a controller prints it, or else text. `nan` and `inf` are null.
fn parse(payload: &[u8]) -> Result<Value> {
    let text = payload::text(payload)?;
    match (serde_json::from_str(&text), text.parse::<f64>()) {
        (Ok(value), _) => Ok(value),
        (Err(error), _) if text.starts_with(['{', '[', '"']) => bail!("broken JSON: {error}"),
        (_, Ok(number)) => Ok(number.into()),
        _ if text.is_empty() || text.contains(char::is_control) => bail!("the payload is not text"),
        _ => Ok(text.into()),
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
        let shown = |said| match said {
            Said::Update(update) => Some(json!(update)),
            Said::Null(it) => Some(json!({"null": it.key})),
            Said::OfSet { key, change, .. } => Some(match change {
                SetChange::Whole(elements) => json!({"key": key, "elements": elements}),
                SetChange::Insert(text) => json!({"key": key, "insert": text}),
                SetChange::Remove(text) => json!({"key": key, "remove": text}),
            }),
            Said::Absent(_) => None,
        };
        Some(
            read(&mappings, topic, payload.as_bytes())
                .ok()?
                .into_iter()
                .filter_map(shown)
                .collect(),
        )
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
    fn space_around_the_parts_of_a_mapping_means_nothing() {
        let parsed = |text: &str| format!("{:?}", text.parse::<Mapping>().unwrap());
        let typed = " wtg/ = p001/; field=/active power ;time= /ts\r";
        assert_eq!(parsed(typed), parsed("wtg/=p001/;field=/active power;time=/ts"));
    }

    #[test]
    fn a_payload_can_neither_pick_its_key_nor_add() {
        let own = json!({"key": "p001/x", "insert": "a"});
        assert_eq!(mapped("scada/x", r#"{"insert": "a", "key": "fleet/x"}"#), Some(own));
        for payload in [r#"{"insert": "a", "remove": "b"}"#, r#"{"add": 1}"#, ""] {
            assert_eq!(mapped("scada/x", payload), None, "{payload}");
        }
    }

    #[test]
    fn a_plain_payload_is_a_number_if_it_can_be() {
        let set = |payload| mapped("scada/x", payload).map(|update| update["set"].clone());
        assert_eq!(set("+011.50\r\n"), Some(json!(11.5)));
        assert_eq!(set("Grid fault"), Some(json!("Grid fault")));
        assert_eq!(["\u{1}\u{2}", r#"{"value": 1"#].map(set), [None, None]);
    }

    #[test]
    fn a_sensor_that_has_no_number_is_down_whatever_its_quality() {
        let nulls = ["null", "NaN", "-nan", "inf", "1e999", r#"{"value": null, "quality": 192}"#];
        for payload in nulls {
            assert_eq!(mapped("scada/x", payload), Some(json!({"null": "p001/x"})), "{payload}");
        }
        let said = json!([{"null": "p001/T1/rotor/rpm"}, {"key": "p001/T1/kw", "set": 9}]);
        assert_eq!(all_mapped("wtg/T1", r#"{"rotor": null, "kw": 9}"#), Some(said));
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
    fn a_bad_quality_is_read_whatever_the_case_of_its_field_name() {
        for name in ["quality", "Quality", "QUALITY"] {
            let reading = mapped("scada/x", &format!(r#"{{"value": 3, "{name}": "Bad"}}"#));
            assert_eq!(reading, Some(json!({"key": "p001/x", "set": 3, "quality": "bad"})));
        }
    }

    #[test]
    fn a_field_that_is_left_out_is_absent_unless_the_mapping_says_that_it_is_unchanged() {
        let is_absent = |more: &str| {
            let mapping = format!("a/=p/;field=/gas;field=/kw{more}").parse().unwrap();
            let said = read(&[mapping], "a/t", br#"{"kw": 1}"#).unwrap();
            said.iter().any(|it| matches!(it, Said::Absent(key) if key == "p/t/gas"))
        };
        assert_eq!(["", ";absent=unchanged"].map(is_absent), [true, false]);
    }

    #[test]
    fn a_time_and_a_quality_are_found_under_their_usual_names_unless_the_mapping_names_them() {
        let read_as = |more: &str, fields: &str| {
            let mapping = format!("a/=p/{more}").parse().unwrap();
            let said = read(&[mapping], "a/t", format!(r#"{{"value": 1, {fields}}}"#).as_bytes());
            let Said::Update(it) = said.unwrap().remove(0) else { panic!("it is no reading") };
            (it.source_time.is_some(), it.quality)
        };
        for name in ["ts", "Timestamp", "time", "SourceTimestamp", "measured_at", "t"] {
            assert_eq!(read_as("", &format!(r#""{name}": 1799078400"#)), (true, None), "{name}");
        }
        for bad in [r#""status": "bad""#, r#""q": 24"#, r#""valid": false"#, r#""x": "Bad_Stale""#]
        {
            assert_eq!(read_as("", bad), (false, Some(Quality::Bad)), "{bad}");
        }
        for unclear in [r#""status": "hm""#, r#""status": 0"#, r#""ts": "noon""#] {
            assert_eq!(read_as("", unclear), (false, Some(Quality::Uncertain)), "{unclear}");
        }
        assert_eq!(read_as("", r#""status": "OK", "site": "Baden", "count": 7"#), (false, None));
        assert_eq!(read_as(";quality=/qq;time=/at", r#""status": "bad", "ts": 1"#), (false, None));
        assert_eq!(read_as(";field=/status", r#""status": "bad""#), (false, None));
    }

    #[test]
    fn a_message_of_other_fields_says_nothing_by_exception_unless_it_is_bad_or_plain() {
        let map = ["a/=p/;field=/gas;absent=unchanged".parse().unwrap()];
        assert!(read(&map, "a/t", br#"{"oil": 61}"#).unwrap().is_empty());
        assert!(read(&map, "a/t", br#"{"oil": 61, "quality": "bad"}"#).is_err());
        let said = read(&map, "a/t", b"offline").unwrap();
        assert!(matches!(&said[..], [Said::Update(_), Said::Absent(key)] if key == "p/t/gas"));
    }

    #[test]
    fn a_set_is_said_whole_only_by_a_list_of_texts() {
        let whole = json!({"key": "p001/x", "elements": ["GAS", "OIL"]});
        assert_eq!(mapped("scada/x", r#"{"elements": ["OIL", "GAS"]}"#), Some(whole));
        assert_eq!(mapped("scada/x", r#"{"elements": ["OIL", 7]}"#), None);
    }

    #[test]
    fn a_mapping_into_another_members_keys_is_refused() {
        let check = |text: &str| text.parse::<Mapping>().unwrap().check("p001").is_ok();
        assert_eq!(["a/=p001/x/", "a/=fleet/", "a/=p0011/"].map(check), [true, true, false]);
    }
}
