//! When bytes went through one direction of the link, over the last few seconds.

use std::collections::VecDeque;
use std::time::Duration;

/// Longer than a sample takes to come back through the deepest buffer.
const SPAN: Duration = Duration::from_secs(10);
/// Packets this close together are noted as one, which bounds the trace on a fast link.
const GRAIN: Duration = Duration::from_millis(2);

/// A point in a trace: a time, and the bytes that had gone by then.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Mark {
    pub at: Duration,
    pub bytes: u64,
}

#[derive(Debug, Default)]
pub(super) struct Trace {
    /// When each burst began, and the bytes that had gone before it.
    bursts: VecDeque<Mark>,
    bytes: u64,
}

impl Trace {
    /// Notes a packet, and gives the point just after it.
    pub fn add(&mut self, at: Duration, bytes: usize) -> Mark {
        if self.bursts.back().is_none_or(|last| at >= last.at + GRAIN) {
            self.bursts.push_back(Mark { at, bytes: self.bytes });
            while self.bursts.pop_front_if(|first| first.at + SPAN < at).is_some() {}
        }
        self.bytes += bytes as u64;
        self.mark(at)
    }

    pub fn mark(&self, at: Duration) -> Mark {
        Mark { at, bytes: self.bytes }
    }

    /// In bytes a second, over the `span` that ends at `end`.
    pub fn rate(&self, end: Mark, span: Duration) -> f64 {
        let before = self.bursts_in(end, span).next().map_or(end.bytes, |first| first.bytes);
        (end.bytes - before) as f64 / span.as_secs_f64()
    }

    /// The same without the first burst, which may have begun to come before the span did.
    pub fn rate_after_first(&self, end: Mark, span: Duration) -> f64 {
        let before = self.bursts_in(end, span).nth(1).map_or(end.bytes, |second| second.bytes);
        (end.bytes - before) as f64 / span.as_secs_f64()
    }

    /// The bytes of the burst that ends at `end`.
    pub fn last_burst(&self, end: Mark) -> f64 {
        self.rate(end, GRAIN) * GRAIN.as_secs_f64()
    }

    /// The rate of a link that was idle `span` before `end`, and kept that packet for `wait`.
    /// Its queue began with one of the bursts in between: whichever needs the highest rate.
    pub fn rate_to_clear(&self, end: Mark, span: Duration, wait: Duration) -> f64 {
        let rate = |burst: &Mark| {
            (end.bytes - burst.bytes) as f64 / (end.at - burst.at + wait).as_secs_f64()
        };
        self.bursts_in(end, span).map(rate).fold(0.0, f64::max)
    }

    fn bursts_in(&self, end: Mark, span: Duration) -> impl Iterator<Item = &Mark> {
        let first = self.bursts.partition_point(|burst| burst.at + span <= end.at);
        self.bursts.range(first..).take_while(move |it| it.at <= end.at && it.bytes < end.bytes)
    }
}
