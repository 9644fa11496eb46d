//! What one update may hold, whoever it comes from: a client, a peer's batch or cell, or an author's
//! answer about its history.

use super::source::Source;
use super::value::Value;

/// For a register's string and for a set's element.
pub const TEXT_BYTES_MAX: usize = 4096;
pub const UNIT_BYTES_MAX: usize = 32;
/// Of entries on one subject in one cell. A write replaces them all, so an honest author has more than
/// one only from lost disks. To take them away takes a tombstone for each.
pub const RIVALS_MAX: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Excess {
    NotFinite,
    Text,
    Unit,
}

pub fn text(text: &str) -> Result<(), Excess> {
    if text.len() > TEXT_BYTES_MAX { Err(Excess::Text) } else { Ok(()) }
}

pub fn reading(value: &Value, source: &Source) -> Result<(), Excess> {
    match value {
        _ if source.unit.as_ref().is_some_and(|it| it.len() > UNIT_BYTES_MAX) => Err(Excess::Unit),
        Value::Float(number) if !number.is_finite() => Err(Excess::NotFinite),
        Value::Text(it) => text(it),
        _ => Ok(()),
    }
}
