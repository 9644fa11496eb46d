//! What a fleet owes after a long absence, beyond what it always owes.

use super::Verdict;
use crate::past::Past;
use crate::timeline::Timeline;

/// Every proposal of the backlog is ordered once, even if its author never returns. One that was
/// ordered before is not ordered again, and its author comes to know its verdict.
pub fn backlogs_end_once(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let Some(past) = &record.past else { return };
    let times = |tag: &str| timeline.tagged.get(tag).map_or(0, Vec::len);
    for &node in &past.dark {
        let due = past.backlog_tags(node).map(|tag| (tag, 1)).chain([(Past::parting_tag(node), 0)]);
        for (tag, due) in due {
            verdict
                .expect(times(&tag) == due, || format!("{tag} was ordered {} times", times(&tag)));
        }
    }
    for (node, status) in &record.closing.statuses {
        let pending = status.as_ref().map(|status| status.pending);
        verdict.expect(pending == Some(0), || {
            format!("{} ended with {pending:?} pending", record.names[*node])
        });
    }
}

pub fn the_past_is_shared(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    for (node, _) in record.closing.statuses.iter().filter(|_| record.past.is_some()) {
        verdict.expect(record.counted_the_past.iter().any(|(counted, _)| counted == node), || {
            format!("{} never held all the observed state of the past", record.names[*node])
        });
    }
    for &(node, position, holds) in &record.closing.old_entries {
        verdict.expect(holds, || {
            format!("{} did not show and prove the entry at {position}", record.names[node])
        });
    }
}
