//! Counting a calendar month's traffic, and forecasting it against a budget.
//!
//! The forecast is what has been used, and the recent rate for the rest of the month. Holding back lowers that rate,
//! which must not itself end the holding back. So that ends only once the rate from before would fit too.

use std::time::Duration;

use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use serde::{Deserialize, Serialize};

/// The rate is a mean over about this much uptime.
const MEMORY_S: f64 = 6.0 * 3600.0;
/// A start's catching up says little of a month, so no forecast is acted on that rests on less.
const EVIDENCE_S: f64 = 600.0;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Month {
    /// In UTC.
    pub ends: Timestamp,
    pub used_bytes: u64,
    bytes_s: f64,
    measured_s: f64,
    /// While the node holds back, the rate at which it began to.
    unrestrained_bytes_s: Option<f64>,
    /// The end and the count of the month that was left last, in case the clock was wrong to leave it.
    left: (Timestamp, u64),
}

impl Month {
    /// So many `bytes` have moved in a `span` of uptime.
    pub fn count(&mut self, now: Timestamp, bytes: u64, span: Duration, budget_bytes: Option<f64>) {
        if let Some(ends) = end_of_month(now).filter(|&it| it != self.ends) {
            let used_bytes = if self.left.0 == ends { self.left.1 } else { 0 };
            (self.left, self.ends, self.used_bytes) =
                ((self.ends, self.used_bytes), ends, used_bytes);
        }
        self.used_bytes = self.used_bytes.saturating_add(bytes);
        if !span.is_zero() {
            let remembered_s = self.measured_s.min(MEMORY_S);
            self.measured_s = remembered_s + span.as_secs_f64();
            self.bytes_s = (self.bytes_s * remembered_s + bytes as f64) / self.measured_s;
        }
        let measured = if self.measured_s >= EVIDENCE_S { self.bytes_s } else { 0.0 };
        let bytes_s = self.unrestrained_bytes_s.unwrap_or(0.0).max(measured);
        let is_over = budget_bytes.is_some_and(|it| self.total_at(bytes_s, now) > it);
        self.unrestrained_bytes_s = is_over.then_some(bytes_s);
    }

    pub fn forecast_bytes(&self, now: Timestamp) -> u64 {
        self.total_at(self.bytes_s, now) as u64
    }

    pub fn must_hold_back(&self) -> bool {
        self.unrestrained_bytes_s.is_some()
    }

    fn total_at(&self, bytes_s: f64, now: Timestamp) -> f64 {
        self.used_bytes as f64 + bytes_s * self.ends.duration_since(now).as_secs_f64().max(0.0)
    }
}

fn end_of_month(now: Timestamp) -> Option<Timestamp> {
    let next =
        TimeZone::UTC.to_datetime(now).date().first_of_month().checked_add(1.month()).ok()?;
    TimeZone::UTC.to_timestamp(next.into()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn april(hour: u32) -> Timestamp {
        "2027-04-01T00:00:00Z".parse::<Timestamp>().unwrap() + HOUR * hour
    }

    #[test]
    fn a_node_holds_back_once_and_until_the_rest_of_the_month_fits() {
        let (mut month, mut steps) = (Month::default(), 0);
        for hour in 1..720 {
            let held_back = month.must_hold_back();
            month.count(
                april(hour),
                if held_back { 50_000_000 } else { 400_000_000 },
                HOUR,
                Some(50e9),
            );
            steps += u32::from(month.must_hold_back() != held_back);
            assert!(hour > 1 || month.forecast_bytes(april(1)).abs_diff(288_000_000_000) < 10);
        }
        assert_eq!(steps, 2);
        assert!((49_000_000_000..=50_000_000_000).contains(&month.used_bytes), "{month:?}");
    }

    #[test]
    fn a_new_month_begins_at_nought_and_a_wrong_clock_loses_no_count() {
        let mut month = Month::default();
        for (hour, used) in [(1, 7), (2, 14), (9000, 7), (3, 21), (720, 7)] {
            month.count(april(hour), 7, HOUR, None);
            assert_eq!(month.used_bytes, used);
        }
    }
}
