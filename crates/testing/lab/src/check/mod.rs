//! Holds a record against each promise.
//!
//! A check complains only of what the record proves. Where a client had no answer, or a fault
//! came too close to tell, either outcome is allowed. Each verdict says how many things it
//! examined, so that one which passed for want of evidence can be told from one that held.

mod cuts;
mod farms;
pub(crate) mod goals;
mod liars;
mod lockouts;
mod observed;
mod order;
mod past;
#[cfg(test)]
pub(crate) mod tests;

use serde::Serialize;

use crate::timeline::Timeline;
use crate::traffic::{HalfMinute, Kbit, half_minutes};

const EXAMPLES_MAX: usize = 10;

#[derive(Debug, Default, Serialize)]
pub struct Verdict {
    pub promise: &'static str,
    pub examined: u64,
    pub broken: u64,
    pub examples: Vec<String>,
}

impl Verdict {
    fn expect(&mut self, holds: bool, otherwise: impl FnOnce() -> String) {
        self.examined += 1;
        self.broken += u64::from(!holds);
        if !holds && self.examples.len() < EXAMPLES_MAX {
            self.examples.push(otherwise());
        }
    }
}

type Check = fn(&Timeline, &mut Verdict);

const PROMISES: [(&str, Check); 21] = [
    ("saved updates survive", observed::saved_updates_survive),
    ("one observed state", observed::one_state),
    ("the rest comes on its period", farms::the_rest_comes_on_its_period),
    ("one order", order::one_order),
    ("no node ends behind", order::no_node_ends_behind),
    ("answers are kept", order::answers_are_kept),
    ("lockout rules", lockouts::rules_hold),
    ("lockouts match the order", lockouts::lists_match_the_order),
    ("pending without a supermajority", cuts::proposals_stay_pending),
    ("conflicts refused in a cut", cuts::conflicts_are_refused),
    ("old is never called current", cuts::old_is_never_current),
    ("rejoin in two minutes", cuts::nodes_rejoin),
    ("followers keep up", cuts::followers_keep_up),
    ("equivocators lose their vote", liars::equivocators_are_convicted),
    ("the honest keep theirs", liars::the_honest_are_not),
    ("finality can be proven", order::finality_proofs_verify),
    ("backlogs end once", past::backlogs_end_once),
    ("the past is shared", past::the_past_is_shared),
    ("traffic within its budget", traffic_is_within_budget),
    ("goals are met", goals::goals_are_met),
    ("no crash or stray answer", no_surprises),
];

pub(crate) fn verdicts(timeline: &Timeline) -> Vec<Verdict> {
    let judge = |(promise, check): (_, Check)| {
        let mut verdict = Verdict { promise, ..Verdict::default() };
        check(timeline, &mut verdict);
        verdict
    };
    PROMISES.map(judge).into()
}

fn traffic_is_within_budget(timeline: &Timeline, verdict: &mut Verdict) {
    let Some(budget) = timeline.record.budget_kbit else { return };
    for HalfMinute { from, kbit_out, kbit_in } in half_minutes(timeline.record) {
        for (way, Kbit { mean, busiest }) in [("out", kbit_out), ("in", kbit_in)] {
            verdict.expect(mean <= budget.mean && busiest <= budget.busiest, || {
                format!("from {from} s, kbit/s {way} were {mean:.0}, and {busiest:.0} at most")
            });
        }
    }
}

fn no_surprises(timeline: &Timeline, verdict: &mut Verdict) {
    verdict.examined = timeline.record.names.len() as u64;
    for surprise in &timeline.record.surprises {
        verdict.expect(false, || surprise.clone());
    }
}
