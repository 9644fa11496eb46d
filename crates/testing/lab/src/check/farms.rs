//! A node that takes only its own farm has the rest within a period, and says that they are delayed.

use super::Verdict;
use crate::timeline::Timeline;

pub fn the_rest_comes_on_its_period(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let Some(farms) = record.farms else { return };
    for (probe, was_said_to_be_delayed) in &record.periodic_probes {
        let batch = &record.batches[probe.batch];
        let (from, to) =
            (batch.scheduled, probe.seen.unwrap_or(batch.scheduled + farms.patience()));
        let is_steady =
            |node| [from, from.midpoint(to), to].iter().all(|&at| timeline.steady(node, at, to));
        if is_steady(batch.node) && is_steady(probe.observer) {
            let (author, reader) = (&record.names[batch.node], &record.names[probe.observer]);
            let came_live =
                probe.seen.is_some_and(|at| at - from < f64::from(farms.period_s) / 2.0);
            verdict.expect(probe.seen.is_some(), || {
                format!(
                    "{reader} lacked {author}'s batch of {from:.0} s a period and a minute later"
                )
            });
            verdict.expect(came_live || *was_said_to_be_delayed, || {
                format!("{reader} was behind {author}'s batch of {from:.0} s, and did not say so")
            });
        }
    }
}
