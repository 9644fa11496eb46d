//! How late the lab itself was. A run in which it lagged says nothing true about speed.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    pub p99_ms: f64,
    pub worst_ms: f64,
}

pub struct LagMeter(Histogram<u64>);

impl Default for LagMeter {
    fn default() -> Self {
        const HOUR_MICROS: u64 = 3_600_000_000;
        Self(Histogram::new_with_max(HOUR_MICROS, 2).expect("the bounds are valid"))
    }
}

impl LagMeter {
    pub fn note(&mut self, late: Duration) {
        self.0.saturating_record(late.as_micros() as u64);
    }

    pub fn absorb(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn summary(&self) -> Lag {
        let ms = |micros| micros as f64 / 1e3;
        Lag { p99_ms: ms(self.0.value_at_quantile(0.99)), worst_ms: ms(self.0.max()) }
    }
}
