//! Each node's traffic, half a minute at a time. A mean over a whole phase can hide a flood.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Seconds;
use crate::net::Traffic;
use crate::record::Record;

const SPAN: Seconds = 30.0;
/// Between the starts of two spans, which therefore overlap.
const STEP: Seconds = 1.0;

/// In kbit/s each way, over the nodes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Kbit {
    pub mean: f64,
    pub busiest: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct HalfMinute {
    pub from: Seconds,
    pub kbit_out: Kbit,
    pub kbit_in: Kbit,
}

pub fn half_minutes(record: &Record) -> Vec<HalfMinute> {
    let mut counts: BTreeMap<usize, Vec<(Seconds, Traffic)>> = BTreeMap::new();
    for meter in record.machines.iter().flat_map(|machine| &machine.meters) {
        for usage in &meter.nodes {
            counts.entry(usage.node).or_default().push((meter.at, usage.traffic));
        }
    }
    let kbit = |from: Seconds, bytes: fn(&Traffic) -> u64| {
        let rate = |counts: &Vec<_>| {
            let gained = count_at(counts, from + SPAN, bytes)? - count_at(counts, from, bytes)?;
            Some(gained / 125.0 / SPAN)
        };
        let rates: Vec<f64> = counts.values().filter_map(rate).collect();
        let busiest = rates.iter().copied().reduce(f64::max)?;
        Some(Kbit { mean: rates.iter().sum::<f64>() / rates.len() as f64, busiest })
    };
    let half_minute = |from| {
        let (kbit_out, kbit_in) = (kbit(from, |it| it.bytes_out)?, kbit(from, |it| it.bytes_in)?);
        Some(HalfMinute { from, kbit_out, kbit_in })
    };
    let starts = (0..).map(|step| f64::from(step) * STEP);
    starts.take_while(|&from| from < record.ended).filter_map(half_minute).collect()
}

/// The highest mean and the highest busiest, which need not be of the same half minute.
pub fn worst(half_minutes: impl Iterator<Item = Kbit>) -> Option<Kbit> {
    half_minutes.reduce(|a, b| Kbit { mean: a.mean.max(b.mean), busiest: a.busiest.max(b.busiest) })
}

/// On the line between the two nearest counts. The firewall keeps them, so they outlast a restart.
fn count_at(counts: &[(Seconds, Traffic)], at: Seconds, bytes: fn(&Traffic) -> u64) -> Option<f64> {
    let next = counts.partition_point(|&(counted_at, _)| counted_at < at);
    let ((from, before), (to, after)) = (counts.get(next.checked_sub(1)?)?, counts.get(next)?);
    let (before, after) = (bytes(before) as f64, bytes(after) as f64);
    Some(before + (after - before) * (at - from) / (to - from))
}
