//! A platform's report on isolation, and the retraction that it must name.

use tidewatch_fleet::Hash;
use tidewatch_ledger::Decision::{Clear, Isolation, Release, Withdraw};
use tidewatch_ledger::{Act, Amendment, Enclosed, Refusal, Request, Turbine};

use crate::fleet::{Boardable, DAY, Fleet, MINUTE, dispatch, keys, lockout, retraction};
use crate::site::{PLATFORM, founding, turbine};

fn isolate(fleet: &mut Fleet, after: Option<u64>) -> Result<Hash, Refusal> {
    fleet.decide(PLATFORM, Isolation { lockout: fleet.live().id, after, source: None })
}

/// Gives its position.
fn retract(fleet: &mut Fleet) -> Option<u64> {
    fleet.decide(PLATFORM, retraction("t-2")).unwrap();
    Some(fleet.ledger.position())
}

#[test]
fn a_report_counts_only_if_it_names_the_last_retraction() {
    let (mut fleet, ..) = Fleet::at_work();
    let (first, last) = (retract(&mut fleet), retract(&mut fleet));
    for after in [None, first, last.map(|it| it + 1)] {
        assert_eq!(isolate(&mut fleet, after), Err(Refusal::Superseded));
        assert!(!fleet.live().is_safe_to_board());
    }
    isolate(&mut fleet, last).unwrap();
    assert!(fleet.live().is_safe_to_board());
}

#[test]
fn a_platform_retracts_its_own_reading_of_a_name_though_the_first_is_anothers() {
    let anothers = Turbine { platform: Some("p002".into()), ..turbine("A12", false) };
    let turbines = vec![anothers, turbine("A0102", false)];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    for name in ["A12", "A0102"] {
        fleet.ask(PLATFORM, &["sam"], lockout(name)).unwrap();
    }
    fleet.decide(PLATFORM, retraction("A01-02")).unwrap();
    let word =
        |name| fleet.ledger.lockout_on(name).unwrap().isolation.as_ref().map(|it| it.isolated);
    assert_eq!([word("A12"), word("A0102")], [None, Some(false)]);
}

#[test]
fn a_report_that_comes_with_its_retraction_is_no_permit() {
    let (mut fleet, id, _) = Fleet::at_work();
    let yes = fleet.sign(PLATFORM, Isolation { lockout: id, after: None, source: None });
    let no = fleet.sign(PLATFORM, retraction("T002"));
    assert_eq!(fleet.order(&[&yes, &no]), [Ok(no.id()), Err(Refusal::Superseded)]);
}

#[test]
fn a_retraction_neither_expires_nor_can_be_withdrawn() {
    let (mut fleet, ..) = Fleet::at_work();
    let brief = Request { expires_in: Some(MINUTE), ..Request::by("ada", retraction("T002")) };
    let no = fleet.sign_request(PLATFORM, brief);
    assert_eq!(fleet.decide(PLATFORM, Withdraw(Enclosed::of(&no))), Err(Refusal::NotWithdrawable));
    fleet.wait(DAY);
    assert_eq!(fleet.order(&[&no]), [Ok(no.id())]);
}

#[test]
fn a_retraction_from_before_a_lockout_holds_until_a_report_under_it() {
    let mut fleet = Fleet::with(&founding());
    retract(&mut fleet);
    for is_barred in [true, false] {
        let id = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
        let crew = fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
        assert_eq!(fleet.ledger.is_retracted("T002"), is_barred);
        assert!(!fleet.live().is_safe_to_board());
        let bar = fleet.ledger.bar_to_answer(fleet.live());
        assert_eq!(bar.is_some(), is_barred);
        isolate(&mut fleet, bar).unwrap();
        assert!(fleet.live().is_safe_to_board());
        fleet.ask(0, &["sam"], Clear { dispatch: crew }).unwrap();
        fleet.ask(0, &["sam"], Release { lockout: id }).unwrap();
    }
}

#[test]
fn a_retraction_holds_for_the_next_lockout_under_every_spelling() {
    for (retracted, locked) in [
        ("A01-02", "A0102"),
        ("A0102", "A01-02"),
        ("A01-02", "a1-2"),
        ("A1-2", "A0102"),
        ("A0102", "A1-2"),
    ] {
        let mut fleet = Fleet::of(4);
        fleet.decide(0, retraction(retracted)).unwrap();
        fleet.decide(0, lockout(locked)).unwrap();
        assert!(fleet.ledger.is_retracted(locked), "{retracted} and {locked}");
    }
}

#[test]
fn the_report_of_a_platform_that_can_no_longer_take_it_back_is_void() {
    let (mut fleet, ..) = Fleet::at_work();
    isolate(&mut fleet, None).unwrap();
    let member = fleet
        .ledger
        .roster()
        .get(fleet.live().isolation.as_ref().unwrap().by)
        .unwrap()
        .name
        .clone();
    fleet.enact(Act::Remove { member }).unwrap();
    assert!(!fleet.live().is_safe_to_board());
    assert_eq!(fleet.live().retraction, Some(fleet.ledger.position()));
}

/// With a crew on T003, which needs the isolation report of member 1.
fn awaiting_a_report() -> (Fleet, Hash) {
    let mut rows = founding();
    rows.turbines.push(Turbine { platform: Some("p002".into()), ..turbine("T003", true) });
    let mut fleet = Fleet::with(&rows);
    let id = fleet.ask(0, &["sam"], lockout("T003")).unwrap();
    fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    (fleet, id)
}

/// A plant retains its isolation report, and its bridge gives that as soon as it can.
#[test]
fn a_report_from_before_a_removal_does_not_count_after_a_readmission() {
    for was_retracted in [false, true] {
        let (mut fleet, id) = awaiting_a_report();
        was_retracted.then(|| fleet.decide(1, retraction("T003")).unwrap());
        let word =
            |fleet: &Fleet| Isolation { lockout: id, after: fleet.live().retraction, source: None };
        let old = word(&fleet);
        fleet.enact(Act::Remove { member: "p002".into() }).unwrap();
        assert_eq!(fleet.decide(1, retraction("T003")), Err(Refusal::NotAMember));
        fleet.enact(Act::Readmit { member: "p002".into(), keys: keys(9), weight: 1 }).unwrap();
        assert_eq!(fleet.decide(1, old), Err(Refusal::Superseded));
        fleet.decide(1, word(&fleet)).unwrap();
        assert!(fleet.live().is_safe_to_board());
    }
}

#[test]
fn the_removal_of_another_member_is_no_retraction() {
    let (mut fleet, _) = awaiting_a_report();
    fleet.enact(Act::Remove { member: "p003".into() }).unwrap();
    assert_eq!(fleet.live().retraction, None);
}

/// The lockout is ordered before the removal, in its head, or after it.
#[test]
fn a_turbine_is_not_boarded_while_its_platform_is_out() {
    for (locks_at, removes_at) in [(0, 1), (1, 1), (2, 1)] {
        let mut rows = founding();
        rows.turbines.push(Turbine { platform: Some("p002".into()), ..turbine("T003", false) });
        let mut fleet = Fleet::with(&rows);
        let removal = fleet.motion(Act::Remove { member: "p002".into() }, &[0, 1]);
        let request = fleet.signed(0, &["sam"], lockout("T003"));
        let (removal, locks) = (fleet.sign(0, removal), fleet.sign_request(0, request));
        for head in 0..3 {
            let due = [(removes_at, &removal), (locks_at, &locks)];
            fleet.order(&Vec::from_iter(due.iter().filter(|it| it.0 == head).map(|it| it.1)));
        }
        fleet.ask(0, &["sam"], dispatch(locks.id(), "C1")).unwrap();
        assert_eq!(fleet.decide(1, retraction("T003")), Err(Refusal::NotAMember));
        assert!(!fleet.live().is_safe_to_board(), "locked out in head {locks_at}");

        fleet.enact(Act::Readmit { member: "p002".into(), keys: keys(9), weight: 1 }).unwrap();
        fleet
            .decide(
                1,
                Isolation { lockout: locks.id(), after: fleet.live().retraction, source: None },
            )
            .unwrap();
        assert!(fleet.live().is_safe_to_board());
    }
}

#[test]
fn a_turbine_is_barred_after_its_platforms_readmission_until_that_has_spoken() {
    let mut rows = founding();
    rows.turbines.push(Turbine { platform: Some("p002".into()), ..turbine("T003", false) });
    let mut fleet = Fleet::with(&rows);
    fleet.enact(Act::Remove { member: "p002".into() }).unwrap();
    assert_eq!(fleet.decide(1, retraction("T003")), Err(Refusal::NotAMember));
    fleet.enact(Act::Readmit { member: "p002".into(), keys: keys(9), weight: 1 }).unwrap();
    fleet.ask(0, &["sam"], lockout("T003")).unwrap();
    assert!(fleet.ledger.is_retracted("T003"));
}
