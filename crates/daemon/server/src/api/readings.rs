//! Turns what observed state holds into the readings that the API answers with.

use serde_json::Value as Json;
use tidewatch_api_types::record::name;
use tidewatch_api_types::{Conflict, Kind, Reading, Scalar, Time};
use tidewatch_observed::{self as observed, Content, Value, View};

use super::sources::Sources;

pub(super) fn reading_of(view: &View, sources: &Sources, key: &str) -> Option<Reading> {
    let reading = view.get(key)?;
    let (standing, stale_at) = (sources.standing(&reading), reading.stale_at());
    let is_shared = reading.sessions.iter().any(|it| it.0 != reading.author);
    let age_unknown = !reading.sessions.is_empty() && reading.source.time.is_none()
        || stale_at.is_some()
            && standing.is_stale == Some(false)
            && sources.has_an_unchecked_clock(reading.author);
    let unheard = standing.unheard.iter().filter(|_| is_shared);
    let observed::Reading { key, content, source, author, time, conflicts, in_doubt, .. } = reading;
    let (kind, value) = typed(content);
    let (mut others, mut elements_in_doubt) = (Vec::new(), Vec::new());
    for other in reading.others {
        match other {
            Value::Text(element) if kind == Kind::Set => elements_in_doubt.push(element),
            value => others.push(typed(Content::Register(value)).1),
        }
    }
    let conflict = |(kind, value)| Conflict { kind, value };
    Some(Reading {
        key,
        kind,
        value,
        author: name(&view.roster, author),
        time: time.into(),
        source_time: source.time.map(Into::into),
        age_unknown,
        quality: standing.quality.map(Into::into),
        unit: source.unit,
        stale: standing.is_stale,
        stale_authors: unheard.map(|it| name(&view.roster, it)).collect(),
        stale_at: stale_at.map(Into::into),
        conflicts: conflicts.into_iter().map(typed).map(conflict).collect(),
        in_doubt,
        others,
        elements_in_doubt,
        delayed: reading.delay.map(Into::into),
    })
}

/// A value that the node has dropped, as it is kept in a file.
pub(crate) fn left_out(reading: observed::Reading) -> Json {
    let ((kind, value), unit) = (typed(reading.content), reading.source.unit);
    let time = Time::from(reading.time);
    serde_json::json!({"key": reading.key, "type": kind, "value": value, "unit": unit, "time": time})
}

fn typed(content: Content) -> (Kind, Json) {
    match content {
        Content::Register(value) => {
            (Kind::Register, serde_json::to_value(Scalar(value)).unwrap_or_default())
        }
        // Several authors' adds can pass 64 bits together, and then the nearest float must do.
        Content::Counter(sum) => {
            (Kind::Counter, serde_json::to_value(sum).unwrap_or((sum as f64).into()))
        }
        Content::Set(elements) => (Kind::Set, elements.into()),
    }
}
