//! How long things took.

use std::collections::HashMap;
use std::ops::Range;

use serde::Serialize;

use crate::Seconds;
use crate::fault::Action;
use crate::record::{Boarding, Decision, Fate, Probe, Stage};
use crate::timeline::Timeline;

#[derive(Clone, Copy)]
pub struct Wait {
    from: Seconds,
    took: Seconds,
    missed: bool,
}

#[derive(Default)]
pub struct Waits {
    pub at_proposer: Vec<Wait>,
    pub at_others: Vec<Wait>,
    pub everywhere: Vec<Wait>,
    pub at_stayers: Vec<Wait>,
    pub while_away: Vec<Wait>,
    pub plain_read: Vec<Wait>,
    pub whole_wait: Vec<Wait>,
    pub not_isolated: Vec<Wait>,
    pub update_age: Vec<Wait>,
    pub update_save: Vec<Wait>,
    pub rejoin: Vec<Wait>,
    pub following: Vec<Wait>,
    pub at_follower: Vec<Wait>,
    pub expulsion: Vec<Wait>,
}

/// In seconds, by nearest rank.
#[derive(Serialize)]
pub struct Spread {
    pub count: usize,
    pub missed: usize,
    pub p50: Option<Seconds>,
    pub p90: Option<Seconds>,
    pub p99: Option<Seconds>,
    pub worst: Option<Seconds>,
}

impl Spread {
    /// Of the waits that began `during` this time.
    pub fn of(waits: &[Wait], during: &Range<Seconds>) -> Self {
        let mut waits: Vec<_> = waits.iter().filter(|wait| during.contains(&wait.from)).collect();
        waits.sort_by(|a, b| a.took.total_cmp(&b.took));
        let percentile = |percent: usize| {
            Some(waits[(waits.len() * percent).div_ceil(100).checked_sub(1)?].took)
        };
        Self {
            count: waits.len(),
            missed: waits.iter().filter(|wait| wait.missed).count(),
            p50: percentile(50),
            p90: percentile(90),
            p99: percentile(99),
            worst: percentile(100),
        }
    }
}

impl Wait {
    pub fn new(from: Seconds, to: Option<Seconds>, gave_up: Seconds) -> Self {
        Self { from, took: to.unwrap_or(gave_up) - from, missed: to.is_none() }
    }

    fn steady_at(&self, node: usize, timeline: &Timeline) -> bool {
        timeline.steady(node, self.from, self.from + self.took)
    }
}

impl Waits {
    pub fn of(timeline: &Timeline) -> Self {
        let record = timeline.record;
        // For each node, when its stream first showed each entry.
        let mut shown = vec![HashMap::new(); record.names.len()];
        for reading in &record.readings {
            for &(at, entry) in &reading.seen {
                shown[reading.node].entry(entry).or_insert(at);
            }
        }
        let mut waits = Self::default();
        waits.time_decisions(timeline, &shown);
        waits.time_expulsions(timeline, &shown);
        waits.time_updates(timeline);
        for read in &record.plain_reads {
            let wait = Wait::new(read.asked, read.answer.then_some(read.answered), read.answered);
            waits.plain_read.extend(wait.steady_at(read.node, timeline).then_some(wait));
        }
        for Boarding { node, stage, begun, done } in record.boardings.iter().cloned() {
            let wait = Some(Wait::new(begun, done, record.ended));
            let wait = wait.filter(|it| it.steady_at(node, timeline));
            waits.whole_wait.extend(wait.filter(|_| stage == Stage::Whole));
            waits.not_isolated.extend(wait.filter(|_| stage == Stage::NotIsolated));
        }
        let following = record.followers.iter().flat_map(|&node| timeline.following(node));
        waits.following.extend(following.map(|(from, to)| Wait::new(from, to, record.ended)));
        for stay in timeline.stays.iter().flatten().filter(|stay| stay.during.start.is_finite()) {
            // One that was taken away again first says nothing about how long it would have taken.
            if stay.rejoined.is_some() || stay.during.end >= record.ended {
                waits.rejoin.push(Wait::new(stay.during.start, stay.rejoined, record.ended));
            }
        }
        waits
    }

    fn time_decisions(&mut self, timeline: &Timeline, shown: &[HashMap<usize, Seconds>]) {
        let record = timeline.record;
        for proposal in record.proposals.iter().filter(|proposal| !proposal.conflicted()) {
            let wait =
                Wait::new(proposal.scheduled, proposal.settled.map(|(at, _)| at), record.ended);
            self.at_follower.extend(record.followers.contains(&proposal.node).then_some(wait));
            if !wait.steady_at(proposal.node, timeline) {
                self.while_away.push(wait);
                continue;
            }
            self.at_proposer.push(wait);
            let others = self.at_others.len();
            let entry = timeline.tagged.get(proposal.tag.as_str()).map(|entries| entries[0]);
            for (node, shown) in shown.iter().enumerate().filter(|(node, _)| *node != proposal.node)
            {
                let seen = entry.and_then(|entry| shown.get(&entry).copied());
                let wait = Wait::new(proposal.scheduled, seen, record.ended);
                if wait.steady_at(node, timeline) {
                    self.at_others.push(wait);
                    let stayed = [proposal.node, node].map(|it| timeline.stayed(it, wait.from));
                    self.at_stayers.extend((stayed == [true; 2]).then_some(wait));
                }
            }
            let waits = self.at_others[others..].iter().chain([&wait]);
            self.everywhere.extend(waits.max_by(|a, b| a.took.total_cmp(&b.took)));
        }
    }

    fn time_expulsions(&mut self, timeline: &Timeline, shown: &[HashMap<usize, Seconds>]) {
        let record = timeline.record;
        for change in &record.changes {
            let Action::Lie { provable: true, .. } = change.fault.action else { continue };
            for liar in change.fault.nodes().map(|liar| &record.names[liar]) {
                let expulsion = record.entries.iter().position(|entry| {
                    let mut members = entry.member.iter().flat_map(|names| names.split(','));
                    entry.decision == Decision::Other && members.any(|it| it == liar)
                });
                for (node, shown) in shown.iter().enumerate() {
                    let seen = expulsion.and_then(|entry| shown.get(&entry).copied());
                    let wait = Wait::new(change.done, seen, record.ended);
                    self.expulsion.extend(wait.steady_at(node, timeline).then_some(wait));
                }
            }
        }
    }

    fn time_updates(&mut self, timeline: &Timeline) {
        let record = timeline.record;
        for probe in record.probes.iter().filter(|probe| probe.timed) {
            let batch = &record.batches[probe.batch];
            let wait = Wait::new(batch.scheduled, probe.seen, batch.scheduled + Probe::PATIENCE);
            if [batch.node, probe.observer].iter().all(|&end| wait.steady_at(end, timeline)) {
                self.update_age.push(wait);
            }
        }
        for batch in &record.batches {
            if let Fate::Saved(at) = batch.fate {
                self.update_save.push(Wait::new(batch.scheduled, Some(at), at));
            }
        }
    }
}
