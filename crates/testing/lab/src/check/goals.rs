//! What a scenario demands of each phase, beyond the promises. With no evidence, a goal is missed.

use std::ops::Range;

use serde::Serialize;

use super::Verdict;
use crate::Seconds;
use crate::record::{Record, Stage};
use crate::scenario::{CALM, Goal, Phase};
use crate::timeline::Timeline;

/// One figure, and the most that it may be.
#[derive(Debug, Serialize)]
pub struct Score {
    what: String,
    seconds: Option<Seconds>,
    limit: Option<Seconds>,
}

impl Score {
    fn is_met(&self) -> bool {
        self.seconds.zip(self.limit).is_some_and(|(seconds, limit)| seconds <= limit)
    }
}

impl std::fmt::Display for Score {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [seconds, limit] =
            [self.seconds, self.limit].map(|it| it.map_or("never".into(), |s| format!("{s:.1} s")));
        let outcome = if self.is_met() { "met" } else { "MISSED" };
        write!(f, "{}: {seconds}, against {limit}: {outcome}", self.what)
    }
}

pub fn goals_are_met(timeline: &Timeline, verdict: &mut Verdict) {
    for score in scores(timeline) {
        verdict.expect(score.is_met(), || score.to_string());
    }
}

pub fn scores(timeline: &Timeline) -> Vec<Score> {
    let (record, mut scores) = (timeline.record, Vec::new());
    let calm =
        record.phases.iter().find(|it| it.name == CALM).map_or(0.0..0.0, |it| it.from..it.to);
    let everyone = Vec::from_iter(0..record.names.len());
    for phase in &record.phases {
        for &Goal { ref nodes, live_in, deciding_in, times_calm } in &phase.goals {
            let mut score = |what: &str, seconds, limit| {
                let what = format!("in `{}`, at {} nodes, {what}", phase.name, nodes.len());
                scores.push(Score { what, seconds, limit });
            };
            if live_in.is_some() {
                let mut times = nodes.iter().map(|&node| live_for_good(timeline, phase, node));
                score("live", times.try_fold(0.0, |most, it| Some(it?.max(most))), live_in);
            }
            if deciding_in.is_some() {
                score("a new verdict", first_verdict(record, phase, nodes), deciding_in);
            }
            let Some(factor) = times_calm else { continue };
            let grace = live_in.into_iter().chain(deciding_in).fold(0.0, f64::max);
            let is_boarded = record.boardings.iter().any(|it| nodes.contains(&it.node));
            let stages = Stage::ALL.into_iter().filter(|_| is_boarded).map(Some);
            for stage in [None].into_iter().chain(stages) {
                let limit = p99(record, stage, &everyone, &calm).map(|calm| calm * factor);
                let seconds = p99(record, stage, nodes, &(phase.from + grace..phase.to));
                score(&format!("p99 to {}", stage.map_or("final", Stage::name)), seconds, limit);
            }
        }
    }
    scores
}

/// How far into the phase the node's last unbroken run of being live at the fleet's order began.
fn live_for_good(timeline: &Timeline, phase: &Phase, node: usize) -> Option<Seconds> {
    let samples = timeline.record.statuses.iter().rev();
    let samples =
        samples.filter(|it| it.node == node && (phase.from..phase.to).contains(&it.asked));
    let first = samples.take_while(|sample| timeline.is_back(sample, phase.from)).last()?;
    Some(first.answered - phase.from)
}

fn first_verdict(record: &Record, phase: &Phase, nodes: &[usize]) -> Option<Seconds> {
    // What was proposed before the phase's first fault had struck may have got out ahead of it.
    let fault = record.changes.iter().find(|it| (phase.from..phase.to).contains(&it.begun));
    let since = fault.map_or(phase.from, |it| it.done);
    let made =
        record.proposals.iter().filter(|it| it.scheduled >= since && nodes.contains(&it.node));
    made.filter_map(|it| Some(it.settled?.0 - phase.from)).reduce(f64::min)
}

/// Of a stage of boarding, or with none of proposals. A wait with no end lasts to that of the run.
fn p99(
    record: &Record,
    stage: Option<Stage>,
    nodes: &[usize],
    during: &Range<Seconds>,
) -> Option<Seconds> {
    let proposals = record.proposals.iter().filter(|it| stage.is_none() && !it.conflicted());
    let boardings = record.boardings.iter().filter(|it| Some(it.stage) == stage);
    let mut waits: Vec<_> = (proposals
        .map(|it| (it.node, it.scheduled, it.settled.map(|it| it.0))))
    .chain(boardings.map(|it| (it.node, it.begun, it.done)))
    .filter(|(node, from, _)| nodes.contains(node) && during.contains(from))
    .map(|(_, from, to)| to.unwrap_or(record.ended) - from)
    .collect();
    waits.sort_by(f64::total_cmp);
    Some(waits[(waits.len() * 99).div_ceil(100).checked_sub(1)?])
}
