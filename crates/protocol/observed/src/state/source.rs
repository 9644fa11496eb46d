//! What a plant may say about a reading beside its value. A reading that says none of it costs
//! nothing for it.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

use super::Flaw;
use super::limits;
use super::pack::{Pack, Unpack};
use super::value::{VALUE_TAGS, Value};

/// OPC UA's three severities, and Sparkplug's word for the last value of a source that has gone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quality {
    Good,
    Uncertain,
    Bad,
    Stale,
}

/// The time and the quality are of one reading. The unit and the limit describe the signal, so a
/// register keeps them until it is given others, and a start sends them only when they change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// When it was measured, by the source's clock.
    pub time: Option<Timestamp>,
    pub quality: Option<Quality>,
    /// The empty string takes a unit away.
    pub unit: Option<String>,
    /// How long the source may be quiet before its reading is stale. Zero is for ever.
    pub stale_after_s: Option<u32>,
}

/// A register's value, and all that came with it.
#[derive(Debug, Clone, PartialEq)]
pub struct Measured {
    pub value: Value,
    pub source: Source,
    /// The writer's name for a span in which it has missed nothing of its source.
    pub session: Option<u32>,
}

const QUALITIES: [Quality; 4] = [Quality::Good, Quality::Uncertain, Quality::Bad, Quality::Stale];
const QUALITY_BITS: u8 = 0b111;
const HAS_TIME: u8 = 1 << 3;
const HAS_UNIT: u8 = 1 << 4;
const HAS_LIMIT: u8 = 1 << 5;
/// Added to the tag of a value.
const HAS_SOURCE: u8 = 16;
const HAS_SESSION: u8 = 64;

impl Quality {
    pub(super) fn pack(self, to: &mut Vec<u8>) {
        to.push(self as u8);
    }

    pub(super) fn unpack(from: &mut Unpack) -> Result<Quality, Flaw> {
        QUALITIES.get(usize::from(from.byte()?)).copied().ok_or(Flaw::Malformed)
    }
}

impl Measured {
    pub(super) fn pack(&self, written: Timestamp, to: &mut Vec<u8>) {
        let has_source = !self.source.is_empty();
        let flags = flag(has_source, HAS_SOURCE) | flag(self.session.is_some(), HAS_SESSION);
        self.value.pack(to, |to, tag| to.push(tag | flags));
        has_source.then(|| self.source.pack(written, to));
        self.session.inspect(|&session| to.uint(session.into()));
    }

    pub(super) fn unpack(written: Timestamp, from: &mut Unpack) -> Result<Measured, Flaw> {
        let head = from.byte()?;
        let tag = Some(head & !(HAS_SOURCE | HAS_SESSION)).filter(|&it| it < VALUE_TAGS);
        let value = Value::unpack(tag.ok_or(Flaw::Malformed)?, from)?;
        let source = (head & HAS_SOURCE != 0).then(|| Source::unpack(written, from));
        let source = source.transpose()?.unwrap_or_default();
        let session = (head & HAS_SESSION != 0).then(|| from.narrow()).transpose()?;
        limits::reading(&value, &source).map_err(|_| Flaw::Malformed)?;
        Ok(Measured { value, source, session })
    }
}

fn flag(is_there: bool, flag: u8) -> u8 {
    if is_there { flag } else { 0 }
}

impl Source {
    pub fn is_empty(&self) -> bool {
        *self == Source::default()
    }

    /// When a reading counts as measured. That is never after it was `written`, so a source whose
    /// clock is ahead can't stay fresh.
    pub fn measured(&self, written: Timestamp) -> Timestamp {
        self.time.map_or(written, |time| time.min(written))
    }

    /// Its time is given as a distance from when it was `written`, which is short.
    pub(crate) fn pack(&self, written: Timestamp, to: &mut Vec<u8>) {
        to.push(
            self.quality.map_or(0, |quality| quality as u8 + 1)
                | flag(self.time.is_some(), HAS_TIME)
                | flag(self.unit.is_some(), HAS_UNIT)
                | flag(self.stale_after_s.is_some(), HAS_LIMIT),
        );
        self.time.inspect(|&time| to.time(time, written));
        self.unit.as_ref().inspect(|unit| to.chunk(unit.as_bytes()));
        self.stale_after_s.inspect(|&seconds| to.uint(seconds.into()));
    }

    pub(crate) fn unpack(written: Timestamp, from: &mut Unpack) -> Result<Source, Flaw> {
        let flags = Some(from.byte()?).filter(|&it| it < 2 * HAS_LIMIT).ok_or(Flaw::Malformed)?;
        Source::unpack_after(flags, written, from)
    }

    pub(crate) fn unpack_after(
        flags: u8,
        written: Timestamp,
        from: &mut Unpack,
    ) -> Result<Source, Flaw> {
        let quality = usize::from(flags & QUALITY_BITS).checked_sub(1);
        Ok(Source {
            quality: quality
                .map(|at| QUALITIES.get(at).copied().ok_or(Flaw::Malformed))
                .transpose()?,
            time: (flags & HAS_TIME != 0).then(|| from.time(written)).transpose()?,
            unit: (flags & HAS_UNIT != 0).then(|| from.text()).transpose()?,
            stale_after_s: (flags & HAS_LIMIT != 0).then(|| from.narrow()).transpose()?,
        })
    }
}
