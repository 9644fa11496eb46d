//! An equivocator yields a portable proof and loses its vote. Nobody else does.

use super::Verdict;
use crate::fault::Action;
use crate::timeline::Timeline;

pub fn equivocators_are_convicted(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let closing = &record.closing;
    let faults = record.changes.iter().map(|change| &change.fault);
    let provable =
        faults.filter(|fault| matches!(fault.action, Action::Lie { provable: true, .. }));
    for liar in provable.flat_map(|fault| fault.nodes()).map(|liar| &record.names[liar]) {
        let accused = closing.accused.iter().any(|(member, _)| member == liar);
        verdict.expect(accused, || format!("no proof against {liar} is on offer"));
        for (node, _) in &closing.statuses {
            let mut answers = closing.voteless.iter();
            let voteless = answers.any(|(at, members)| at == node && members.contains(liar));
            verdict
                .expect(voteless, || format!("{liar} still has a vote at {}", record.names[*node]));
        }
    }
    for (member, verifies) in &closing.accused {
        verdict.expect(*verifies, || format!("the proof against {member} does not verify"));
    }
}

/// Through every crash and every old or empty disk, no honest node signs twice.
pub fn the_honest_are_not(timeline: &Timeline, verdict: &mut Verdict) {
    let record = timeline.record;
    let closing = &record.closing;
    for (_, name) in record.names.iter().enumerate().filter(|(node, _)| timeline.honest(*node)) {
        let accused = closing.accused.iter().any(|(member, _)| member == name);
        let voteless = closing.voteless.iter().any(|(_, members)| members.contains(name));
        verdict.expect(!accused && !voteless, || format!("{name} is honest, but was convicted"));
    }
}
