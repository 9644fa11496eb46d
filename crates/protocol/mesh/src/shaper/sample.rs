//! What one packet's delay says of the link's rate.
//!
//! A packet that waited in our modem waited for the bytes ahead of it, and we know how many those
//! were. So every delay is a measurement of the rate, even on a link that is far from full: a
//! round's burst is a packet train that costs nothing. Some of the delay may have been jitter, or
//! the peer's own queue, so a sample gives a range.

use std::time::Duration;

use super::report::Echo;
use super::trace::{Mark, Trace};

/// Delay up to this is never taken for a queue. On a path with more jitter, more is forgiven.
const JITTER: Duration = Duration::from_millis(50);
/// Delays that are spread evenly over some range zigzag by about a fifth of it.
const JITTER_PER_ZIGZAG: f64 = 5.0;
const ZIGZAG_SAMPLES: u32 = 16;
/// Of clocks and timers, at best.
const PRECISION: Duration = Duration::from_millis(8);
/// Sustained rates are taken over this long, which is more than a round.
const SPAN: Duration = Duration::from_secs(1);

/// Rates are in bytes a second.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    /// When the packet was at our end.
    pub at: Duration,
    pub delay: Duration,
    /// It is twice what jitter could explain.
    pub is_deep: bool,
    /// By how many seconds the delay grew in each second, since an earlier sample, beyond jitter.
    pub gradient: f64,
    /// The share of packets lost.
    pub loss: f64,
    /// What the link was carrying.
    pub delivered: f64,
    /// It can carry at least this,
    pub at_least: f64,
    /// and if the delay was ours, about this and at most this.
    pub likely: f64,
    pub at_most: f64,
}

/// Makes the samples of one direction of one connection.
#[derive(Debug, Default)]
pub(super) struct Sampler {
    /// Two earlier packets with their delays, the older first. Gradients are taken from the older.
    earlier: Option<[(Mark, Duration); 2]>,
    samples: u32,
    /// The last two delays, the older first, and the mean size of their changes of direction. A
    /// queue that fills or drains makes few of those.
    last: [f64; 2],
    zigzag: f64,
}

impl Sampler {
    /// For a packet that we sent at `mark`. The trace is of what went into the queue.
    pub fn up(&mut self, trace: &Trace, mark: Mark, echo: Echo) -> Sample {
        let (sample, (then, delay_then)) = self.begin(mark, echo);
        let (span, delay) = (mark.at.saturating_sub(then.at), sample.delay);
        let kept = 1.0 - sample.loss;
        let rate_less = |jitter: Duration| {
            let ours = delay.checked_sub(jitter).filter(|_| !span.is_zero())?;
            // Either the queue has emptied since the earlier packet, or the link was busy all along.
            let busy = (span + ours).saturating_sub(delay_then.saturating_sub(jitter));
            let all_along = (mark.bytes - then.bytes) as f64 / busy.as_secs_f64();
            Some(trace.rate_to_clear(mark, span, ours).max(all_along))
        };
        Sample {
            delivered: kept * trace.rate(mark, SPAN) / (1.0 + sample.gradient.max(-0.5)),
            at_least: kept * trace.rate_to_clear(mark, SPAN, delay + self.precision()),
            likely: kept * rate_less(Duration::ZERO).unwrap_or(f64::INFINITY),
            at_most: rate_less(self.jitter()).unwrap_or(f64::INFINITY),
            ..sample
        }
    }

    /// For a packet that came at `mark`. The trace is of what came out of the queue.
    pub fn down(&mut self, trace: &Trace, mark: Mark, echo: Echo) -> Sample {
        let (sample, _) = self.begin(mark, echo);
        let (delay, delivered) = (sample.delay, trace.rate(mark, SPAN));
        let longest = delay + self.precision();
        let alone = trace.last_burst(mark) / longest.as_secs_f64();
        let at_least = trace.rate_after_first(mark, longest).max(alone).max(delivered);
        if delay <= self.jitter() {
            return Sample { delivered, at_least, ..sample };
        }
        let at_most = trace.rate(mark, delay).max(at_least);
        Sample { delivered, at_least, likely: at_least.midpoint(at_most), at_most, ..sample }
    }

    /// Much is forgiven until it has been measured.
    fn jitter(&self) -> Duration {
        Duration::from_secs_f64(self.zigzag * JITTER_PER_ZIGZAG).max(JITTER) + self.unmeasured()
    }

    fn unmeasured(&self) -> Duration {
        SPAN / self.samples.saturating_pow(2)
    }

    /// A delay may be this much more than was measured, since the least flight is not quite known.
    /// It is the least of few at first, and each of those may have waited behind a burst.
    fn precision(&self) -> Duration {
        PRECISION + (JITTER * 4 + self.unmeasured() * 4) / self.samples
    }

    fn begin(&mut self, mark: Mark, echo: Echo) -> (Sample, (Mark, Duration)) {
        let delay = Duration::from_millis(echo.delay_ms.into());
        self.samples = self.samples.saturating_add(1);
        let ([first, second], third) = (self.last, delay.as_secs_f64());
        let turn = (second - first.max(third)).max(first.min(third) - second);
        // The top of one deep queue must not pass for jitter.
        let turn = turn.clamp(0.0, self.jitter().as_secs_f64());
        self.zigzag += (turn - self.zigzag) / f64::from(self.samples.min(ZIGZAG_SAMPLES));
        self.last = [second, third];
        let noise = self.jitter().saturating_sub(JITTER).as_secs_f64() / 2.0;

        let is_deep = delay > self.jitter() * 2;
        let [older, newer] = self.earlier.get_or_insert([(mark, delay); 2]);
        if mark.at >= newer.0.at + SPAN / 2 {
            *older = std::mem::replace(newer, (mark, delay));
        }
        let span = mark.at.saturating_sub(older.0.at).max(SPAN / 2);
        let growth = third - older.1.as_secs_f64();
        let sample = Sample {
            at: mark.at,
            delay,
            is_deep,
            gradient: (growth - growth.clamp(-noise, noise)) / span.as_secs_f64(),
            loss: f64::from(echo.lost_percent.min(99)) / 100.0,
            delivered: 0.0,
            at_least: 0.0,
            likely: f64::INFINITY,
            at_most: f64::INFINITY,
        };
        (sample, *older)
    }
}

impl Sample {
    /// What most of the peers agree on. Fewer than half, be they liars or under rain of their own,
    /// can't take any figure outside the range of the others'.
    pub fn median(samples: &[Sample]) -> Sample {
        let (low, high) = ((samples.len() - 1) / 2, samples.len() / 2);
        let mut values = Vec::with_capacity(samples.len());
        let mut nth = |rank: usize, field: fn(&Sample) -> f64| {
            values.clear();
            values.extend(samples.iter().map(field));
            *values.select_nth_unstable_by(rank, f64::total_cmp).1
        };
        Sample {
            at: Duration::from_secs_f64(nth(low, |it| it.at.as_secs_f64())),
            delay: Duration::from_secs_f64(nth(low, |it| it.delay.as_secs_f64())),
            is_deep: samples.iter().filter(|it| it.is_deep).count() > high,
            gradient: nth(low, |it| it.gradient),
            loss: nth(low, |it| it.loss),
            delivered: nth(low, |it| it.delivered),
            at_least: nth(low, |it| it.at_least),
            likely: nth(high, |it| it.likely),
            at_most: nth(high, |it| it.at_most),
        }
    }
}
