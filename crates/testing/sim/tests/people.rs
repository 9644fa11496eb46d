//! People's isolation reports and locks, under drawn faults. The audit holds every entry to the
//! checker's rules.

use std::collections::BTreeMap;

use rayon::prelude::*;
use tidewatch_ledger::{Basis, Decision, Entry};
use tidewatch_liars::Character;
use tidewatch_sim::Trial;

/// Which of the rules an entry has put to the test.
fn trials_of(entry: &Entry) -> Vec<&'static str> {
    let is_signed = !entry.scope.signed_by.is_empty();
    let verdict = match (entry.proposal.decision(), &entry.refusal) {
        (_, Some(refusal)) => refusal.code(),
        (Decision::Retraction(_), None) if is_signed => "a person's retraction",
        (Decision::Isolation { .. }, None) if is_signed => "a supervisor's answer",
        (_, None) => entry.proposal.request().kind(),
    };
    let permit =
        entry.scope.boarding.iter().filter(|it| matches!(it.isolated, Basis::ProvedDead(_)));
    permit.map(|_| "a permit on people's word").chain([verdict]).collect()
}

#[test]
fn peoples_reports_and_locks_keep_their_rules_under_drawn_faults() {
    // Every fourth seed has a register.
    let runs = (0..24).into_par_iter().flat_map_iter(|run| {
        let (seed, liars) = (3003 + 4 * run, [&[][..], &[Character::Usurp, Character::Fork]]);
        let mut trial = Trial::new(seed, liars[run as usize % 2]);
        if let Err(violation) = trial.run() {
            panic!("{}\nseed {seed}: {violation}", trial.story());
        }
        Vec::from_iter(trial.fleet.audit().order().flat_map(trials_of))
    });
    let mut seen = BTreeMap::<_, usize>::new();
    runs.collect::<Vec<_>>().into_iter().for_each(|it| *seen.entry(it).or_default() += 1);
    println!("{seen:?}");
    for expected in [
        "a person's retraction",
        "a supervisor's answer",
        "a permit on people's word",
        "prove_dead",
        "lockout_and_dispatch",
        "superseded",
        "crew_locked_on",
    ] {
        assert!(seen.contains_key(expected), "no run came to {expected}: {seen:?}");
    }
}
