//! Limits that only the journal admits, held to what the documents promise.

use tidewatch_ledger::Decision::{LockOn, Release};
use tidewatch_ledger::Refusal;

use crate::fleet::{DAY, Fleet, MINUTE, lockout};

/// docs/promises.md: "Case, punctuation and leading zeros do not tell two names apart."
#[test]
fn two_names_that_differ_only_by_a_hyphen_get_one_lockout() {
    for (one, other) in [("A11-12", "A1112"), ("A01-02", "A0102")] {
        let mut fleet = Fleet::of(4);
        let held = fleet.decide(0, lockout(one)).unwrap();
        let second = fleet.decide(1, lockout(other));
        assert_eq!(second, Err(Refusal::TurbineLocked { lockout: held }), "{one} and {other}");
    }
}

/// docs/locks.md: "A lock or a lockout waits for as long as it takes."
#[test]
fn a_lock_made_in_a_cut_is_granted_though_its_owner_has_worked_on_elsewhere() {
    for jobs in [1, 3] {
        let (mut fleet, id, _) = Fleet::at_work();
        fleet.wait(MINUTE);
        let in_the_cut = fleet.signed(2, &["sam"], LockOn { lockout: id, person: "sam".into() });
        for _ in 0..jobs {
            fleet.wait(MINUTE * 30);
            let other = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
            fleet.wait(MINUTE * 30);
            fleet.ask(0, &["sam"], Release { lockout: other }).unwrap();
        }
        fleet.wait(DAY);
        assert_eq!(fleet.submit(2, in_the_cut).map(drop), Ok(()), "after {jobs} other jobs");
    }
}
