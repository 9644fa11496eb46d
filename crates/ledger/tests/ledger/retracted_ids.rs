//! A retraction that names a lockout by its id can be ordered before that lockout. If it bars nothing
//! by then it is refused, and that lockout begins barred all the same.

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Decision, Refusal, Retracted};

use crate::fleet::{Boardable, Fleet, dispatch, lockout};
use crate::site::founding;

fn by_eight_digits(mut id: Hash) -> Decision {
    id.0[4..].fill(0);
    Decision::Retraction(Retracted::Lockout(id))
}

#[test]
fn it_holds_for_that_lockout_and_its_turbines_next_however_many_ids_another_member_retracts() {
    for has_a_live_lockout in [false, true] {
        let mut fleet = Fleet::of(4);
        if has_a_live_lockout {
            fleet.decide(0, lockout("T9")).unwrap();
        }
        let pending = fleet.sign(0, lockout("T1"));
        assert_eq!(fleet.decide(1, by_eight_digits(pending.id())).is_ok(), has_a_live_lockout);
        for number in 0..300 {
            let made_up = by_eight_digits(Hash::of("made up", &number));
            assert_eq!(fleet.decide(2, made_up).is_ok(), has_a_live_lockout);
        }
        let id = fleet.order(&[&pending])[0].clone().unwrap();
        let sent = fleet.decide(0, dispatch(id, "C1")).unwrap();
        assert!(!fleet.ledger.lockout_on("T1").unwrap().is_safe_to_board());

        fleet.decide(0, lockout("T2")).unwrap();
        assert!(!fleet.ledger.is_retracted("T2"));

        fleet.decide(0, Decision::Clear { dispatch: sent }).unwrap();
        fleet.decide(0, Decision::Release { lockout: id }).unwrap();
        fleet.decide(0, lockout("T1")).unwrap();
        assert!(fleet.ledger.is_retracted("T1"));
    }
}

#[test]
fn a_later_word_answers_it_for_good() {
    let mut fleet = Fleet::of(4);
    let pending = fleet.sign(0, lockout("T1"));
    assert_eq!(fleet.decide(1, by_eight_digits(pending.id())), Err(Refusal::NoSuchLockout));
    let id = fleet.order(&[&pending])[0].clone().unwrap();
    fleet.decide(1, Decision::Isolation { lockout: id, after: None, source: None }).unwrap();
    fleet.decide(0, dispatch(id, "C1")).unwrap();
    assert!(fleet.ledger.lockout_on("T1").unwrap().is_safe_to_board());
}

#[test]
fn with_a_register_a_persons_holds_and_that_of_a_node_with_no_turbine_does_not() {
    for is_signed in [false, true] {
        let mut fleet = Fleet::with(&founding());
        let request = fleet.signed(0, &["sam"], lockout("T002"));
        let pending = fleet.sign_request(0, request);
        let word = by_eight_digits(pending.id());
        match is_signed {
            true => assert_eq!(fleet.ask(3, &["ada"], word), Err(Refusal::NoSuchLockout)),
            false => assert_eq!(fleet.decide(3, word), Err(Refusal::NotPlatform)),
        }
        fleet.order(&[&pending])[0].clone().unwrap();
        let live = fleet.ledger.lockout_on("T002").unwrap();
        assert_eq!(fleet.ledger.is_retracted("T002"), is_signed);
        assert_eq!(live.reported_by.as_deref(), is_signed.then_some("ada"));
    }
}

#[test]
#[should_panic(expected = "it was refused, and yet bars")] // Open: bar-1
fn one_that_bars_a_later_lockout_is_not_refused() {
    let mut fleet = Fleet::of(4);
    let late = fleet.sign(0, lockout("T1"));
    let verdict = fleet.decide(1, Decision::Retraction(Retracted::Lockout(late.id())));
    fleet.order(&[&late]);
    assert!(verdict.is_ok() || !fleet.ledger.is_retracted("T1"), "it was refused, and yet bars");
}

#[test]
#[should_panic(expected = "it has barred a turbine that was not meant")] // Open: K25
fn with_no_register_an_unknown_id_bars_no_other_turbine() {
    let mut fleet = Fleet::of(4);
    fleet.decide(0, lockout("T1")).unwrap();
    let late = fleet.sign(0, lockout("T2"));
    let _ = fleet.decide(1, Decision::Retraction(Retracted::Lockout(late.id())));
    assert!(!fleet.live().is_barred(), "it has barred a turbine that was not meant");
}
