//! A key's history as the least, mean and greatest of its numbers in equal spans of time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{MemberId, Timestamp};

use crate::history::Item;
use crate::state::source::{Quality, Source};
use crate::state::value::Value;
use crate::update::Action;

/// Enough to show that they differ.
const UNITS_MAX: usize = 8;
/// The latest so many readings are remembered, in about 20 MB: six days of one a second.
const COUNTED_MAX: usize = 1 << 19;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Bucket {
    /// None if no number fell in it.
    pub summary: Option<Summary>,
    /// Marks, and readings that were left out since their source called them bad or stale.
    pub bad: u64,
    /// Those of its numbers that their source called uncertain.
    pub uncertain: u64,
    /// Updates may be missing from it, so its summary may be of only some.
    pub has_gap: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Summary {
    pub count: u64,
    pub min: f64,
    pub mean: f64,
    pub max: f64,
}

#[derive(Debug)]
pub struct Trend {
    from: Timestamp,
    width_ms: u64,
    buckets: Vec<Bucket>,
    /// Of the numbers that were counted.
    units: BTreeSet<String>,
    /// The most that a reading may have been written after it was measured.
    lateness_ms: u64,
    /// By bucket, and for the time after the last, the earliest gap that begins in it.
    gaps_from: BTreeMap<usize, Timestamp>,
    /// A source may give a reading again, as in a backfill or a new session. It was measured once.
    counted: BTreeSet<Measurement>,
}

/// A reading's source time, its author, the bits of its number, and whether it is uncertain.
type Measurement = (Timestamp, MemberId, u64, bool);

impl Trend {
    /// Each bucket takes in its start and not its end.
    pub fn new(from: Timestamp, width_ms: u64, buckets: usize) -> Trend {
        let buckets = vec![Bucket::default(); buckets];
        Trend {
            from,
            width_ms: width_ms.max(1),
            buckets,
            units: BTreeSet::new(),
            lateness_ms: 0,
            gaps_from: BTreeMap::new(),
            counted: BTreeSet::new(),
        }
    }

    /// For a key whose readings may be written so long after they were measured, seen or not.
    pub fn with_lateness(self, late: Duration) -> Trend {
        Trend { lateness_ms: late.as_millis() as u64, ..self }
    }

    /// Each with its start. A gap is in the times of writing, and what it hides may have been
    /// measured as long before as was allowed for, or as any reading that was seen.
    pub fn buckets(&self) -> impl Iterator<Item = (Timestamp, Bucket)> {
        let starts = (0..).map(|at| Timestamp(self.from.0 + at * self.width_ms));
        let mut buckets = self.buckets.clone();
        for (&last, from) in &self.gaps_from {
            let first = self.index(Timestamp(from.0.saturating_sub(self.lateness_ms))).unwrap_or(0);
            buckets.iter_mut().take(last).skip(first).for_each(|bucket| bucket.has_gap = true);
        }
        starts.zip(buckets)
    }

    /// More than one means that the numbers can't be compared. Beside another, an empty one stands for none.
    pub fn units(&self) -> impl Iterator<Item = &str> {
        self.units.iter().map(String::as_str).filter(|it| !it.is_empty() || self.units.len() > 1)
    }

    pub fn take(&mut self, item: Item) {
        let author = item.author();
        let (written, value, source) = match item {
            Item::Gap(gap) => {
                let (first, last) = (self.index(gap.from).unwrap_or(0), self.index(gap.to));
                let from = self.gaps_from.entry(first.min(self.buckets.len())).or_insert(gap.from);
                *from = gap.from.min(*from);
                let gapped =
                    self.buckets.iter_mut().take(last.map_or(0, |at| at.saturating_add(1)));
                return gapped.skip(first).for_each(|bucket| bucket.has_gap = true);
            }
            Item::Update { time, action, .. } => match action {
                Action::Set(value) => (time, value, Source::default()),
                Action::Measure(value, source) => (time, value, source),
                Action::Add(amount) => (time, Value::Int(amount), Source::default()),
                Action::Mark(quality) => {
                    (time, Value::Int(0), Source { quality: Some(quality), ..Source::default() })
                }
                Action::Insert(_) | Action::Remove(_) | Action::Delete | Action::Vacate => return,
            },
        };
        let measured = source.measured(written);
        self.lateness_ms = self.lateness_ms.max(written.0.saturating_sub(measured.0));
        let at = self.index(measured);
        let Some(bucket) = at.and_then(|at| self.buckets.get_mut(at)) else { return };
        if matches!(source.quality, Some(Quality::Bad | Quality::Stale)) {
            bucket.bad += 1;
        } else if let Some(number) = number(&value) {
            let is_uncertain = source.quality == Some(Quality::Uncertain);
            if let Some((author, time)) = author.zip(source.time)
                && !self.counted.insert((time, author, number.to_bits(), is_uncertain))
            {
                return;
            }
            if self.counted.len() > COUNTED_MAX {
                self.counted.pop_first();
            }
            bucket.summary = Some(Summary::with(bucket.summary, number));
            bucket.uncertain += u64::from(is_uncertain);
            let has_room = self.units.len() < UNITS_MAX;
            self.units.extend(has_room.then(|| source.unit.unwrap_or_default()));
        }
    }

    /// None before the first bucket. It may be past the last.
    fn index(&self, time: Timestamp) -> Option<usize> {
        let index = time.0.checked_sub(self.from.0)? / self.width_ms;
        Some(index.try_into().unwrap_or(usize::MAX))
    }
}

impl Summary {
    fn with(earlier: Option<Summary>, number: f64) -> Summary {
        let Some(Summary { count, min, mean, max }) = earlier else {
            return Summary { count: 1, min: number, mean: number, max: number };
        };
        let (count, min, max) = (count + 1, min.min(number), max.max(number));
        // A sum of finite numbers may not be finite, and neither may a difference.
        let mean = mean + (number / count as f64 - mean / count as f64);
        Summary { count, min, mean: mean.clamp(min, max), max }
    }
}

/// A boolean's mean is the share of readings in which it was true.
fn number(value: &Value) -> Option<f64> {
    match *value {
        Value::Bool(value) => Some(u8::from(value).into()),
        Value::Int(value) => Some(value as f64),
        Value::Large(value) => Some(value as f64),
        Value::Float(value) => Some(value),
        Value::Text(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Query;

    fn reading(written: u64, value: f64, source: Source) -> Item {
        let action = Action::Measure(Value::Float(value), source);
        Item::Update {
            author: MemberId(0),
            rest: String::new(),
            time: Timestamp(written),
            action,
            is_inherited: false,
        }
    }

    fn gap(from: u64, to: u64) -> Item {
        let (from, to) = (Timestamp(from), Timestamp(to));
        Item::Gap(Query {
            key: "k".into(),
            author: None,
            from,
            to,
            after: None,
            through: None,
            is_prefix: false,
            begun: Vec::new(),
        })
    }

    fn buckets<const N: usize>(items: [Item; N]) -> Vec<Bucket> {
        let mut trend = Trend::new(Timestamp(100), 10, 3);
        items.into_iter().for_each(|item| trend.take(item));
        trend.buckets().map(|(_, bucket)| bucket).collect()
    }

    #[test]
    fn a_reading_counts_where_it_was_measured_unless_it_is_bad() {
        let late = Source { time: Some(Timestamp(109)), ..Source::default() };
        let bad = Source { quality: Some(Quality::Bad), ..Source::default() };
        let plain = |time, value| reading(time, value, Source::default());
        let found = buckets([
            plain(99, 9.0),
            plain(100, 1.0),
            reading(500, 4.0, late),
            reading(110, 9.0, bad),
            plain(120, f64::MAX),
            plain(129, f64::MIN),
            plain(130, 9.0),
        ]);
        assert_eq!(found[0].summary, Some(Summary { count: 2, min: 1.0, mean: 2.5, max: 4.0 }));
        assert_eq!(found[1], Bucket { summary: None, bad: 1, uncertain: 0, has_gap: false });
        assert_eq!(found[2].summary.map(|it| (it.count, it.mean)), Some((2, 0.0)));
    }

    #[test]
    fn a_present_reading_that_is_written_again_after_a_backfill_counts_once() {
        let timed = |written, value, time| {
            reading(written, value, Source { time: Some(Timestamp(time)), ..Source::default() })
        };
        let (live, past) = (|at| timed(at, 90.0, 109), |at, time| timed(at, 0.0, time));
        let found = buckets([live(110), past(111, 101), live(111), past(112, 102), live(112)]);
        assert_eq!(found[0].summary.map(|it| (it.count, it.mean)), Some((3, 30.0)));
    }

    #[test]
    fn a_gap_marks_every_bucket_that_it_touches() {
        let marked =
            |from, to| Vec::from_iter(buckets([gap(from, to)]).iter().map(|it| it.has_gap));
        assert_eq!(marked(0, 99), [false, false, false]);
        assert_eq!(marked(0, 110), [true, true, false]);
        assert_eq!(marked(119, u64::MAX), [false, true, true]);
        assert_eq!(marked(130, 140), [false, false, false]);
    }
}
