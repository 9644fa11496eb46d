//! Observed state ends the same everywhere, with every saved update in it and nothing else.
//!
//! An update is *sure* if it was saved, unless its author then lost its disk before the update
//! is known to have spread. Those that are not sure, and those with no answer, may or may not show.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use serde_json::Value;

use super::Verdict;
use crate::Seconds;
use crate::fault::Action;
use crate::record::{Batch, Fate, Observed, Update};
use crate::timeline::Timeline;

/// Of those in which two states differ.
const KEYS_SHOWN: usize = 3;

pub fn one_state(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let mut states = record.closing.observed.iter();
    if let Some((first, theirs)) = states.next() {
        for (node, ours) in states {
            let [a, b] = [ours, theirs].map(|state| state.iter().map(|it| (&it.key, &it.value)));
            verdict.expect(a.eq(b), || {
                let (node, first) = (&record.names[*node], &record.names[*first]);
                format!("{node} and {first} differ in {}", differences([ours, theirs]))
            });
        }
    }
    let holders = record.closing.by_digest();
    for (node, status) in &record.closing.statuses {
        verdict.expect(holders.first().is_some_and(|it| it.contains(node)), || {
            let name = &record.names[*node];
            let Some(last) = status else { return format!("{name} gave no status at the end") };
            let others = record.statuses.iter().filter(|it| {
                it.node == *node && it.answer.observed_digest != last.observed_digest
            });
            let still = record.closing.at - others.map(|it| it.answered).fold(0.0, f64::max);
            format!(
                "{name} ended with another digest, one of {}. That had stood for {:.0} s, and it was fetching {} authors",
                holders.len(),
                still.max(0.0),
                last.observed_behind
            )
        });
    }
}

/// Every batch sets its author's heartbeat. So a key that differs though its writers' heartbeats agree is no mere lag.
fn differences(states: [&Vec<Observed>; 2]) -> String {
    fn owner(key: &str) -> Option<&str> {
        key.split('/').next()
    }
    let [a, b] = states.map(|it| BTreeMap::from_iter(it.iter().map(|it| (&*it.key, &it.value))));
    let keys = a.keys().chain(b.keys()).copied().filter(|key| a.get(key) != b.get(key));
    let keys = BTreeSet::from_iter(keys);
    let apart =
        BTreeSet::from_iter(keys.iter().filter(|it| it.ends_with("/beat")).map(|it| owner(it)));
    let (lagging, diverged): (Vec<&str>, Vec<&str>) = keys.iter().partition(|key| {
        apart.contains(&owner(key)) || owner(key) == Some("fleet") && !apart.is_empty()
    });
    let shown = diverged.iter().chain(&lagging).take(KEYS_SHOWN).map(|key| {
        let [a, b] = [&a, &b].map(|it| it.get(key).map_or("absent".into(), ToString::to_string));
        format!("{key} is {a} and {b}")
    });
    format!(
        "{} keys whose writers' last batches both hold, and {} of {} authors of whom one lacks batches: {}",
        diverged.len(),
        lagging.len(),
        apart.len(),
        Vec::from_iter(shown).join(", ")
    )
}

#[derive(Clone, Copy)]
struct Write {
    batch: usize,
    node: usize,
    sent: Seconds,
    /// Infinite if there was no answer.
    answered: Seconds,
    sure: bool,
    update: Update,
}

pub fn saved_updates_survive(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let witnessed = witnessed(timeline);
    let mut writes = vec![Vec::new(); record.keys.len()];
    for (batch, Batch { node, scheduled, fate, updates }) in record.batches.iter().enumerate() {
        let (node, sent) = (*node, *scheduled);
        let answered = match fate {
            Fate::Refused => continue,
            Fate::Saved(at) => *at,
            Fate::Unknown => f64::INFINITY,
        };
        let held_by_another = witnessed[node]
            .iter()
            .any(|&(other, since, until)| other == batch || since < sent && answered <= until);
        let safe =
            held_by_another || timeline.honest(node) && !timeline.may_have_lost(node, answered);
        let sure = answered.is_finite() && safe;
        for &(key, update) in updates {
            writes[key as usize].push(Write { batch, node, sent, answered, sure, update });
        }
    }

    let unread = record.closing.observed.is_empty() && !record.batches.is_empty();
    verdict.expect(!unread, || "no node would show its observed state".into());
    for (node, values) in &record.closing.observed {
        let name = &record.names[*node];
        let mut values: HashMap<_, _> = values.iter().map(|v| (&v.key, &v.value)).collect();
        for (key, writes) in record.keys.iter().zip(&writes) {
            let value = values.remove(key);
            let explained = match writes.first().map(|write| write.update) {
                None => value.is_none(),
                Some(Update::Set(_)) => register_holds(writes, value),
                Some(Update::Add(_)) => counter_holds(writes, value),
                Some(Update::Insert(_) | Update::Remove(_)) => set_holds(timeline, writes, value),
            };
            verdict.expect(explained, || {
                let last = writes.last().map(|write| (write.sent, write.update));
                let value = value.unwrap_or(&Value::Null);
                format!("{key} is {value} at {name}, after {} writes ending {last:?}", writes.len())
            });
        }
        for key in values.keys() {
            verdict.expect(false, || format!("{name} has {key}, which nobody wrote"));
        }
    }
}

/// For each author, the batches that were found at a node which kept its disk. Each comes with
/// the stretch of time before it whose batches are in the same stream, and so were there too.
fn witnessed(timeline: &Timeline) -> Vec<Vec<(usize, Seconds, Seconds)>> {
    let record = timeline.record;
    let loses_disk = |node| timeline.deaths(node).any(|death| death.fault.action.loses_disk());
    let mut witnessed = vec![Vec::new(); record.names.len()];
    for probe in &record.probes {
        let (Some(seen), Some(&Batch { node, scheduled, .. })) =
            (probe.seen, record.batches.get(probe.batch))
        else {
            continue;
        };
        // Any later heartbeat ends a timed probe, and one from a new disk says nothing of this batch.
        if probe.timed && starts_on_a_new_disk(timeline, node, scheduled, seen) {
            continue;
        }
        if loses_disk(node) && timeline.honest(probe.observer) && !loses_disk(probe.observer) {
            let deaths = timeline.deaths(node).filter(|death| death.begun <= scheduled);
            let since = deaths.map(|death| death.done).fold(f64::NEG_INFINITY, f64::max);
            witnessed[node].push((probe.batch, since, scheduled));
        }
    }
    witnessed
}

/// Whether the node may have lost its disk after `from`, and been started again by `until`.
fn starts_on_a_new_disk(timeline: &Timeline, node: usize, from: Seconds, until: Seconds) -> bool {
    let changes = timeline.record.changes.iter().filter(|change| change.fault.hits(node));
    changes
        .skip_while(|change| !(change.fault.action.loses_disk() && change.done >= from))
        .any(|change| change.fault.action == Action::Start && change.begun <= until)
}

/// It holds a value that its own author is not known to have written over.
fn register_holds(writes: &[Write], value: Option<&Value>) -> bool {
    let Some(value) = value else { return !writes.iter().any(|write| write.sure) };
    let written_over = |index: usize, write: &Write| {
        let mut later =
            writes[index + 1..].iter().filter(|later| later.sure && later.node == write.node);
        later.any(|later| later.batch == write.batch || later.sent > write.answered)
    };
    writes.iter().enumerate().any(|(index, write)| {
        value.as_f64().map(Update::Set) == Some(write.update) && !written_over(index, write)
    })
}

fn counter_holds(writes: &[Write], value: Option<&Value>) -> bool {
    let amount = |write: &Write| if let Update::Add(amount) = write.update { amount } else { 0 };
    let least = writes.iter().filter(|write| write.sure).map(amount).sum();
    let most = writes.iter().map(amount).sum();
    value.map_or(Some(0), Value::as_i64).is_some_and(|sum: i64| (least..=most).contains(&sum))
}

fn set_holds(timeline: &Timeline, writes: &[Write], value: Option<&Value>) -> bool {
    let listed = value.map_or(Some(&[][..]), |value| value.as_array().map(Vec::as_slice));
    let parse = |list: &[Value]| list.iter().map(|e| e.as_str()?.parse().ok()).collect();
    let Some(mut present): Option<BTreeSet<u32>> = listed.and_then(parse) else { return false };
    let removal = |write: &Write| match write.update {
        Update::Remove(element) => Some((element, *write)),
        _ => None,
    };
    let removals: HashMap<_, _> = writes.iter().filter_map(removal).collect();
    let as_it_should_be = |insert: &Write| {
        let Update::Insert(element) = insert.update else { return true };
        let is_present = present.remove(&element);
        let Some(removal) = removals.get(&element) else { return is_present || !insert.sure };
        // A removal on a new disk takes the insertion when that comes back, unless this disk is lost too.
        let loses_disk = |during: Range<Seconds>| {
            let mut deaths = timeline.deaths(insert.node);
            deaths.any(|death| death.fault.action.loses_disk() && during.contains(&death.done))
        };
        let forgotten =
            loses_disk(insert.sent..removal.answered) && loses_disk(removal.sent..f64::INFINITY);
        let observed =
            removal.batch == insert.batch || removal.sent > insert.answered && !forgotten;
        !(is_present && removal.sure && observed)
    };
    writes.iter().all(as_it_should_be) && present.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_differs_under_one_heartbeat_is_told_from_lag_and_shown_first() {
        let state = |values: [i64; 4]| {
            let keys = ["p1/x/a", "p1/x/beat", "p2/x/a", "p2/x/beat"].into_iter().zip(values);
            Vec::from_iter(keys.map(|(key, it)| Observed { key: key.into(), value: it.into() }))
        };
        let said = differences([&state([1, 1, 1, 1]), &state([2, 2, 2, 1])]);
        assert!(said.starts_with("1 keys whose") && said.contains("and 2 of 1 authors"), "{said}");
        assert!(said.contains(": p2/x/a is 1 and 2, p1/x/a"), "{said}");
    }
}
