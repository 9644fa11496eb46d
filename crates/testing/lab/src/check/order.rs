//! Final decisions form one order on every honest node, never reversed, and it agrees with what
//! each proposer was told.
//!
//! Two orders would be fatal, and a node that is behind has only lost time. So each has its own check.

use std::collections::{BTreeMap, HashMap};

use super::Verdict;
use crate::record::{Answer, Entry};
use crate::timeline::Timeline;

/// What honest nodes have shown, from the run's first position up to the first that none has.
pub fn the_order<'a>(timeline: &Timeline<'a>) -> Vec<&'a Entry> {
    let by_position = BTreeMap::from_iter(shown(timeline).map(|entry| (entry.position, entry)));
    by_position
        .into_values()
        .zip(timeline.record.base() + 1..)
        .map_while(|(e, due)| (e.position == due).then_some(e))
        .collect()
}

fn shown<'a>(timeline: &Timeline<'a>) -> impl Iterator<Item = &'a Entry> {
    let entries = timeline.record.entries.iter().zip(&timeline.first_seen);
    entries.filter_map(|(entry, seen)| seen.map(|_| entry))
}

pub fn one_order(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let (mut by_position, mut by_id) = (HashMap::new(), HashMap::new());
    for entry in shown(timeline) {
        let other = by_position.insert(entry.position, entry);
        verdict.expect(other.is_none(), || {
            format!("two entries at one position: {entry:?}, {other:?}")
        });
        let other = by_id.insert(&entry.id, entry.position).filter(|&at| at != entry.position);
        verdict.expect(other.is_none(), || format!("{entry:?} is also at {other:?}"));
    }
    for reading in record.readings.iter().filter(|reading| timeline.honest(reading.node)) {
        let positions = reading.seen.iter().map(|&(_, entry)| record.entries[entry].position);
        let skip = positions.zip(reading.after + 1..).find(|(shown, due)| shown != due);
        verdict.expect(skip.is_none(), || {
            format!("{} streamed out of turn (shown, due): {skip:?}", record.names[reading.node])
        });
    }

    let mut hashes = HashMap::new();
    let mut last = HashMap::new();
    for sample in record.statuses.iter().filter(|sample| timeline.honest(sample.node)) {
        let (name, position) = (&record.names[sample.node], sample.answer.position);
        let first = *hashes.entry(position).or_insert(sample);
        verdict.expect(first.answer.order_hash == sample.answer.order_hash, || {
            format!("{name} and {} hash position {position} differently", record.names[first.node])
        });
        if let Some(before) =
            last.insert(sample.node, sample).filter(|s| s.answer.position > position)
        {
            let mut deaths = timeline.deaths(sample.node);
            let died =
                deaths.any(|death| death.done >= before.asked && death.begun <= sample.answered);
            verdict.expect(died, || {
                format!("{name} went back from {} to {position}", before.answer.position)
            });
        }
    }
}

/// Where [`one_order`] holds, what a node that fails this has shown is a beginning of that order.
pub fn no_node_ends_behind(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let length = record.base() + the_order(timeline).len() as u64;
    let highest = shown(timeline).map(|entry| entry.position).max().unwrap_or(record.base());
    verdict.expect(length == highest, || format!("no node would show position {}", length + 1));
    let awaited = timeline.awaited().unwrap_or(highest);
    let is_level = |position| position == awaited || (awaited < highest && position > awaited);
    for (node, status) in &record.closing.statuses {
        let position = status.as_ref().map(|status| status.position);
        verdict.expect(position.is_some_and(is_level), || {
            format!("{} ended at {position:?}, not {awaited}", record.names[*node])
        });
    }
}

/// A saved proposal is ordered exactly once, as it was sent. A conflicting one never is.
pub fn answers_are_kept(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    for proposal in record.proposals.iter().filter(|proposal| timeline.honest(proposal.node)) {
        let name = &record.names[proposal.node];
        let what = || format!("{} from {name} at {:.1} s", proposal.tag, proposal.scheduled);
        let indexes = timeline.tagged.get(proposal.tag.as_str()).into_iter().flatten();
        let entries: Vec<_> = indexes.map(|&index| &record.entries[index]).collect();
        verdict.expect(entries.len() <= 1, || format!("{} was ordered twice", what()));
        for entry in &entries {
            let as_sent = entry.decision == proposal.decision && entry.author == *name;
            verdict.expect(as_sent, || format!("{} was ordered as {entry:?}", what()));
        }
        match &proposal.answer {
            Some((_, Answer::Conflict { code })) => verdict.expect(entries.is_empty(), || {
                format!("{} was turned away ({code}), yet ordered", what())
            }),
            Some((at, Answer::Saved { id })) => {
                let ordered = entries.iter().any(|entry| entry.id == *id);
                let excused = timeline.may_have_lost(proposal.node, *at);
                verdict.expect(ordered || entries.is_empty() && excused, || {
                    let last = record.closing.statuses.iter().find(|it| it.0 == proposal.node);
                    let pending = last.and_then(|it| it.1.as_ref()).map(|it| it.pending);
                    let end = format!("its node ended with {pending:?} pending");
                    format!("{} was saved as {id}, but never ordered; {end}", what())
                });
                let mut deaths = timeline.deaths(proposal.node);
                let forgot =
                    deaths.any(|death| death.fault.action.loses_disk() && death.done + 1.0 >= *at);
                verdict.expect(!ordered || forgot || proposal.settled.is_some(), || {
                    format!("{} was ordered, but its own node never said so", what())
                });
            }
            None => {}
        }
    }
}

pub fn finality_proofs_verify(timeline: &Timeline, verdict: &mut Verdict) {
    for (id, verifies) in &timeline.record.closing.finality_proofs {
        verdict.expect(*verifies, || format!("no proof that verifies for the final decision {id}"));
    }
}
