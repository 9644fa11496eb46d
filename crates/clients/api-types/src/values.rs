//! Observed state in JSON. The server, the client and the OpenAPI file share these types.

use std::fmt;

use axum::http::StatusCode;
use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value as Json;
use tidewatch_observed::WriteError;
use tidewatch_observed::{self as observed, Action, Source, Value};
use utoipa::ToSchema;

use super::{Problem, Time};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    pub updates: Vec<Update>,
    /// Ties the registers and sets that it writes to one of a bridge's `sessions` in `/v1/listening`.
    /// They are stale whenever that is not current.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub session: Option<u32>,
}

/// A key and exactly one of `set`, `add`, `insert`, `remove`, `delete`, `vacate` and `mark`.
///
/// A `set` may also say what its source knows. The `source_time` and `quality` are of that reading
/// alone. The key keeps its `unit` and `stale_after_s` until it is given others.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Update {
    /// It starts with this node's name and a slash, or with `fleet/`.
    #[schema(example = "p001/WROT/RotSpd")]
    pub key: String,
    /// Writes a register: a number, a string or a boolean.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Value>)]
    pub set: Option<Scalar>,
    /// Adds to a counter.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub add: Option<i64>,
    /// Puts a string in a set.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub insert: Option<String>,
    /// Takes a string out of a set, as far as this node has seen it put in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remove: Option<String>,
    /// `true` deletes the key, as far as this node has seen it written, and frees its room.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub delete: bool,
    /// `true` takes out of a set what this node had put in before this batch, and leaves other members' insertions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub vacate: bool,
    /// Gives a register's last value the quality `bad` or `stale`, even one that this node has yet to
    /// learn of: its own from a lost disk, or another member's that is older than the mark.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark: Option<Quality>,
    /// When the reading was measured, by its source's clock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_time: Option<Time>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quality: Option<Quality>,
    /// At most 32 bytes. The empty string takes the key's unit away.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(example = "rpm")]
    pub unit: Option<String>,
    /// How old the reading may get before it is stale, and 0 for any age. Without one, a reading
    /// with a `source_time` may get 900 s old, and one without may get any age.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale_after_s: Option<u32>,
}

/// OPC UA's three severities, and `stale` for the last value of a source that has gone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Quality {
    Good,
    Uncertain,
    Bad,
    Stale,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Saved {
    /// How many updates: all of the batch.
    pub saved: usize,
    /// It had been saved before under this `Idempotency-Key`, and was not applied again.
    #[serde(default)]
    pub repeat: bool,
    /// For the `Idempotency-Ticket` of later batches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ticket: Option<String>,
    /// It changes when the node's disk is lost or put back, and saved writes may be gone with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory: Option<String>,
}

/// Carries the ticket that a client had before the first try of a batch.
pub const TICKET_HEADER: &str = "Idempotency-Ticket";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    pub key: String,
    #[serde(rename = "type")]
    pub kind: Kind,
    /// A register's value, a counter's sum, or a set's strings in order.
    pub value: Json,
    /// Who wrote a register's value, or last changed a counter or a set.
    pub author: String,
    /// When, by that author's clock.
    pub time: Time,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_time: Option<Time>,
    /// A bridge brought it with no source time. It may have waited in a gateway or a second broker for any time
    /// before `time`, and `stale` counts only from then. Or it came only after its author had gone out of reach, so the
    /// clock that dated it may have been fast.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub age_unknown: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quality: Option<Quality>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unit: Option<String>,
    /// It is too old, or dated in the future, or a bridge's session that it rests on is not heard to go on.
    /// Absent for a value that never turns stale.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale: Option<bool>,
    /// Of a set that several members' bridges write, those whose sessions are not heard to go on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stale_authors: Vec<String>,
    /// When it turns stale unless it is written again. No event is sent for that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stale_at: Option<Time>,
    /// What a `fleet/` key holds in other types than that of its latest write.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub conflicts: Vec<Conflict>,
    /// No signed fact says whether this still stands, as after a lost disk or its member's removal. A
    /// register in doubt has the quality `uncertain` at best. Writing it, or the element, again ends the doubt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub in_doubt: bool,
    /// The other values that a register in doubt may have.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<Json>,
    /// Those strings of a set in doubt that may have been removed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub elements_in_doubt: Vec<String>,
    /// This node takes its author only on a period, or is behind on that author, so it may have been written since.
    /// Its quality is `uncertain` at best.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delayed: Option<Delay>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize, ToSchema)]
pub struct Delay {
    /// This node has all that the author wrote until then. The author signed that, by its own clock.
    pub as_of: Time,
    /// How often this node asks for more. In a cut it gets none. Zero if it has never had a period.
    pub period_s: u64,
}

impl From<observed::Delay> for Delay {
    fn from(delay: observed::Delay) -> Delay {
        Delay { as_of: delay.as_of.into(), period_s: delay.period.as_secs() }
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Conflict {
    #[serde(rename = "type")]
    pub kind: Kind,
    pub value: Json,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Register,
    Counter,
    Set,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Readings {
    pub values: Vec<Reading>,
    /// Members whose updates this node has given up on or dropped, neighbours that have yet to say what they hold,
    /// members that have yet to answer for themselves since this node started, and a removed member whose own keys
    /// were asked for. Keys may be missing or old.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete: Vec<String>,
    /// The oldest `delayed` that any key asked for can have. A key that is newer may be missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub delayed: Option<Delay>,
    pub next: Option<String>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct History {
    pub updates: Vec<PastUpdate>,
    pub gaps: Vec<Gap>,
    /// On the first page, each wanted member's last write of any key that this node knows of. Whatever
    /// it wrote later is in no answer yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub last_writes: Vec<LastWrite>,
    /// On the first page, the wanted members that are out of reach. One whose clock has been set back
    /// may have written in any span.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<String>,
    /// Members that have written on several disks, where no signed fact says which came first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unordered: Vec<String>,
    /// As in a page of values.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub incomplete: Vec<String>,
    pub next: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LastWrite {
    pub author: String,
    pub time: Time,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PastUpdate {
    /// As it was written.
    pub update: Update,
    pub author: String,
    pub time: Time,
    /// It gave no `unit`. The one shown was given before its node's start or by another member, and
    /// is the one that the key had as far as the answering node then knew.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub inherited: bool,
}

/// Updates may be missing here: this node lacks them, and their author is away or lacks them too.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    pub author: String,
    pub from: Time,
    pub to: Time,
    /// It has no known end, and `to` is only the last time that can be written.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open: bool,
}

/// A register's value. An integer stays an integer, and a float keeps every bit.
#[derive(Debug, Clone)]
pub struct Scalar(pub Value);

impl TryFrom<Update> for observed::Update {
    type Error = Problem;

    fn try_from(update: Update) -> Result<Self, Problem> {
        let Update { key, set, add, insert, remove, delete, unit, stale_after_s, .. } = update;
        let (time, quality) = (update.source_time.map(Into::into), update.quality.map(Into::into));
        let source = Source { time, quality, unit, stale_after_s };
        let invalid = |detail| Err(Problem::invalid(format!("{key:?} {detail}")));
        let action = match (set, add, insert, remove, delete) {
            (None, None, None, None, false)
                if update.vacate && update.mark.is_none() && source.is_empty() =>
            {
                Action::Vacate
            }
            _ if update.vacate => return invalid("can have vacate only by itself"),
            (None, None, None, None, false)
                if let Some(mark @ (Quality::Bad | Quality::Stale)) = update.mark
                    && source.is_empty() =>
            {
                Action::Mark(mark.into())
            }
            _ if update.mark.is_some() => {
                return invalid("can have a mark only by itself, of bad or stale");
            }
            (Some(Scalar(value)), None, None, None, false) if source.is_empty() => {
                Action::Set(value)
            }
            (Some(Scalar(value)), None, None, None, false) => Action::Measure(value, source),
            (None, ..) if !source.is_empty() => {
                return invalid(
                    "can have a source_time, quality, unit or stale_after_s only with set",
                );
            }
            (None, Some(amount), None, None, false) => Action::Add(amount),
            (None, None, Some(element), None, false) => Action::Insert(element),
            (None, None, None, Some(element), false) => Action::Remove(element),
            (None, None, None, None, true) => Action::Delete,
            _ => return invalid("needs exactly one of set, add, insert, remove, delete and mark"),
        };
        Ok(observed::Update { key, action })
    }
}

impl From<observed::Update> for Update {
    fn from(observed::Update { key, action }: observed::Update) -> Update {
        let update = Update { key, ..Update::default() };
        match action {
            Action::Set(value) => Update { set: Some(Scalar(value)), ..update },
            Action::Measure(value, Source { time, quality, unit, stale_after_s }) => Update {
                set: Some(Scalar(value)),
                source_time: time.map(Into::into),
                quality: quality.map(Into::into),
                unit,
                stale_after_s,
                ..update
            },
            Action::Add(amount) => Update { add: Some(amount), ..update },
            Action::Insert(element) => Update { insert: Some(element), ..update },
            Action::Remove(element) => Update { remove: Some(element), ..update },
            Action::Delete => Update { delete: true, ..update },
            Action::Vacate => Update { vacate: true, ..update },
            Action::Mark(quality) => Update { mark: Some(quality.into()), ..update },
        }
    }
}

impl From<Quality> for observed::Quality {
    fn from(quality: Quality) -> Self {
        match quality {
            Quality::Good => Self::Good,
            Quality::Uncertain => Self::Uncertain,
            Quality::Bad => Self::Bad,
            Quality::Stale => Self::Stale,
        }
    }
}

impl From<observed::Quality> for Quality {
    fn from(quality: observed::Quality) -> Self {
        match quality {
            observed::Quality::Good => Self::Good,
            observed::Quality::Uncertain => Self::Uncertain,
            observed::Quality::Bad => Self::Bad,
            observed::Quality::Stale => Self::Stale,
        }
    }
}

impl Serialize for Scalar {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Value::Bool(value) => to.serialize_bool(*value),
            Value::Int(value) => to.serialize_i64(*value),
            Value::Large(value) => to.serialize_u64(*value),
            Value::Float(value) => to.serialize_f64(*value),
            Value::Text(value) => to.serialize_str(value),
        }
    }
}

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Scalar, D::Error> {
        from.deserialize_any(AnyScalar).map(Scalar)
    }
}

struct AnyScalar;

impl Visitor<'_> for AnyScalar {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a number, a string or a boolean")
    }

    fn visit_bool<E: Error>(self, value: bool) -> Result<Value, E> {
        Ok(Value::Bool(value))
    }

    fn visit_i64<E: Error>(self, value: i64) -> Result<Value, E> {
        Ok(Value::Int(value))
    }

    fn visit_u64<E: Error>(self, value: u64) -> Result<Value, E> {
        Ok(value.try_into().map_or(Value::Large(value), Value::Int))
    }

    fn visit_f64<E: Error>(self, value: f64) -> Result<Value, E> {
        Ok(Value::Float(value))
    }

    fn visit_str<E: Error>(self, value: &str) -> Result<Value, E> {
        Ok(Value::Text(value.into()))
    }
}

impl From<WriteError> for Problem {
    fn from(error: WriteError) -> Problem {
        let (status, code) = match error {
            WriteError::Namespace { .. } => (StatusCode::FORBIDDEN, "wrong_namespace"),
            WriteError::TypeClash(_) => (StatusCode::CONFLICT, "type_clash"),
            WriteError::Overflow(_) => (StatusCode::CONFLICT, "overflow"),
            WriteError::OverShare | WriteError::Full(_) => (StatusCode::CONFLICT, "full"),
            WriteError::BatchSize(1..) => (StatusCode::PAYLOAD_TOO_LARGE, "too_large"),
            WriteError::KeyReused => (StatusCode::UNPROCESSABLE_ENTITY, "idempotency_key_reused"),
            WriteError::OutcomeUnknown => (StatusCode::CONFLICT, "outcome_unknown"),
            WriteError::Overloaded => (StatusCode::TOO_MANY_REQUESTS, "overloaded"),
            WriteError::Disk(_) => return Problem::unavailable("disk_failed", error),
            // A bridge drops a batch that gets a 409, and keeps one that gets these.
            WriteError::NotAMember => return Problem::unavailable("not_a_member", error),
            WriteError::AwaitsDeletions => return Problem::unavailable("not_current", error),
            WriteError::BatchSize(0)
            | WriteError::BadKey(_)
            | WriteError::Reserved(_)
            | WriteError::NotFinite(_)
            | WriteError::UnitTooLong(_)
            | WriteError::TextTooLong(_) => return Problem::invalid(error),
        };
        Problem::new(status, code, error)
    }
}
