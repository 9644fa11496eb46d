//! What a plant may say about a reading beside its value. A reading that says none of it costs
//! nothing for it.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Timestamp;

use super::Flaw;
use super::mark::Origin;
use super::pack::{Pack, Unpack};
use super::tag::Word;

/// OPC UA's three severities, and Sparkplug's word for the last value of a source that has gone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Quality {
    Good,
    Uncertain,
    Bad,
    Stale,
}

/// The time and the quality are of one reading. The unit and the limit describe the signal, so a
/// register keeps them until it is given others, and they are sent only when they change.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// When it was measured, by the source's clock.
    pub time: Option<Timestamp>,
    pub quality: Option<Quality>,
    /// The empty string takes a unit away.
    pub unit: Option<String>,
    /// How long the source may be quiet before its reading is stale. Zero is for ever.
    pub stale_after_s: Option<u32>,
    /// If it is a [mark](super::mark), the write whose value it has. No client says that, or is told it.
    #[serde(skip)]
    pub marks: Option<Origin>,
}

const QUALITIES: [Quality; 4] = [Quality::Good, Quality::Uncertain, Quality::Bad, Quality::Stale];
const QUALITY_BITS: u8 = 0b111;
const HAS_TIME: u8 = 1 << 3;
const HAS_UNIT: u8 = 1 << 4;
const HAS_LIMIT: u8 = 1 << 5;
const IS_MARK: u8 = 1 << 6;

impl Source {
    pub fn is_empty(&self) -> bool {
        *self == Source::default()
    }

    /// When a reading counts as measured. That is never after it was `written`, so a source whose
    /// clock is ahead can't stay fresh.
    pub fn measured(&self, written: Timestamp) -> Timestamp {
        self.time.map_or(written, |time| time.min(written))
    }

    /// This, with the description that an `earlier` reading left.
    pub(crate) fn after(self, earlier: Source) -> Source {
        let unit = self.unit.or(earlier.unit).filter(|unit| !unit.is_empty());
        Source { unit, stale_after_s: self.stale_after_s.or(earlier.stale_after_s), ..self }
    }

    pub(crate) fn agrees(&self, on: Word, other: &Source) -> bool {
        match on {
            Word::Unit => self.unit == other.unit,
            Word::AgeLimit => self.stale_after_s == other.stale_after_s,
        }
    }

    pub(crate) fn copy(&mut self, word: Word, from: &Source) {
        match word {
            Word::Unit => self.unit = from.unit.clone(),
            Word::AgeLimit => self.stale_after_s = from.stale_after_s,
        }
    }

    /// This, without what `after` would take from `earlier` anyway.
    pub(crate) fn less(self, earlier: &Source) -> Source {
        let unit = self.unit.filter(|unit| earlier.unit.as_ref() != Some(unit));
        let stale_after_s = self.stale_after_s.filter(|&it| earlier.stale_after_s != Some(it));
        Source { unit, stale_after_s, ..self }
    }

    /// Its time is given as a distance from when it was `written`, which is short.
    pub(crate) fn pack(&self, written: Timestamp, to: &mut Vec<u8>) {
        let flag = |is_there: bool, flag: u8| if is_there { flag } else { 0 };
        to.push(
            self.quality.map_or(0, |quality| quality as u8 + 1)
                | flag(self.time.is_some(), HAS_TIME)
                | flag(self.unit.is_some(), HAS_UNIT)
                | flag(self.stale_after_s.is_some(), HAS_LIMIT)
                | flag(self.marks.is_some(), IS_MARK),
        );
        self.time.inspect(|&time| to.time(time, written));
        self.unit.as_ref().inspect(|unit| to.chunk(unit.as_bytes()));
        self.stale_after_s.inspect(|&seconds| to.uint(seconds.into()));
        self.marks.inspect(|origin| origin.pack(written, to));
    }

    pub(crate) fn unpack(written: Timestamp, from: &mut Unpack) -> Result<Source, Flaw> {
        let flags = from.byte()?;
        let quality = usize::from(flags & QUALITY_BITS).checked_sub(1);
        Ok(Source {
            quality: quality
                .map(|at| QUALITIES.get(at).copied().ok_or(Flaw::Malformed))
                .transpose()?,
            time: (flags & HAS_TIME != 0).then(|| from.time(written)).transpose()?,
            unit: (flags & HAS_UNIT != 0).then(|| from.text()).transpose()?,
            stale_after_s: (flags & HAS_LIMIT != 0).then(|| from.narrow()).transpose()?,
            marks: (flags & IS_MARK != 0).then(|| Origin::unpack(written, from)).transpose()?,
        })
    }
}
