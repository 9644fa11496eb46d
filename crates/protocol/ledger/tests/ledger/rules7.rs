//! Who might say NOT isolated under rules 7, whose proposals must be judged the same for ever.

use tidewatch_fleet::{Genesis, Hash, MemberId, trial};
use tidewatch_ledger::{
    Amendment, Decision, Person, Refusal, Request, Retracted, Role, Signer, Turbine,
};

use crate::bars::{by_id, rows};
use crate::fleet::{Boardable, DAY, Fleet, dispatch, lockout, retraction};
use crate::site::{PLATFORM, founding, person, turbine};

const VESSEL: u16 = 3;

/// As [`Fleet::safe_at_work`].
fn at_work() -> (Fleet, Hash, Hash) {
    let mut fleet = Fleet::on_rules(7, &founding());
    fleet.send_crew("T002");
    fleet.plant_answers().unwrap();
    let (id, crew) = (fleet.live().id, fleet.live().dispatch.as_ref().unwrap().id);
    (fleet, id, crew)
}

fn by_eight_digits(mut id: Hash) -> Decision {
    id.0[4..].fill(0);
    Decision::Retraction(Retracted::Lockout(id))
}

#[test]
fn a_technician_may_at_any_node_and_that_node_alone_may_not() {
    let (mut fleet, ..) = at_work();
    assert_eq!(fleet.decide(VESSEL, retraction("T002")), Err(Refusal::NotPlatform));
    let forged = fleet.ask(VESSEL, &["ada:thief"], retraction("T002"));
    assert_eq!(forged, Err(Refusal::BadSignature { person: "ada".into() }));
    let (draft, _) = fleet.draft(VESSEL, retraction("T002"));
    let needs = fleet.ledger.screen_draft(MemberId(VESSEL), &draft, fleet.time, [].into_iter());
    assert_eq!(needs, Ok(vec![Signer::Role(Role::Technician)]));
    assert!(fleet.live().is_safe_to_board());

    let report = fleet.signed(VESSEL, &["ada"], retraction("T002"));
    let report = fleet.sign_request(VESSEL, report);
    assert_eq!(fleet.ledger.would_retract(&report).first(), Some(&fleet.live()));
    fleet.order(&[&report])[0].clone().unwrap();
    assert!(!fleet.live().is_safe_to_board());
    assert_eq!(fleet.live().reported_by.as_deref(), Some("ada"));
    assert_eq!(fleet.entries.last().unwrap().scope.signed_by, ["ada"]);
    // Its node has not thereby come to speak for the turbine.
    assert_eq!(fleet.decide(VESSEL, retraction("T002")), Err(Refusal::NotPlatform));
}

#[test]
fn the_mark_of_a_person_gives_a_node_no_say_over_anothers_turbine() {
    let (mut fleet, id, crew) = at_work();
    for decision in [retraction("T002"), by_id(id), by_id(crew), by_id(Hash([7; 32]))] {
        let request = Request::by("desk", decision.clone()).by_hand();
        let screened = fleet.ledger.screen_draft(MemberId(VESSEL), &request, fleet.time, [].iter());
        assert_eq!(screened, Err(Refusal::NotPlatform));
        assert_eq!(fleet.say_by_hand(VESSEL, decision), Err(Refusal::NotPlatform));
    }
    assert!(fleet.live().is_safe_to_board());
}

#[test]
fn a_key_that_had_ended_bars_only_where_its_owner_is_at_work_and_only_for_a_month() {
    for (name, turbine, waits, counts) in [
        ("ada", "T002", DAY, true),
        ("bo", "T002", DAY, true),
        ("sam", "T002", DAY, true),
        ("sue", "T002", DAY, false),
        ("ada", "T001", DAY, false),
        ("ada", "T002", DAY * 31, false),
    ] {
        let (mut fleet, id, _) = at_work();
        let ada = Person { crew: Some("C1".into()), key: None, ..person("ada", Role::Technician) };
        fleet.change(Amendment { people: vec![ada], ..Amendment::default() }).unwrap();
        fleet.lock_on(id, "bo");
        fleet.ask(0, &["cat"], Decision::Revoke { person: name.into() }).unwrap();
        fleet.wait(waits);
        let report = fleet.signed(VESSEL, &[name], retraction(turbine));
        assert_eq!(fleet.submit(VESSEL, report.clone()).is_ok(), counts, "{name} on {turbine}");
        assert_eq!(fleet.ledger.is_retracted(turbine), counts);
        assert!(fleet.submit(VESSEL, report).is_err());
    }
}

#[test]
fn the_platform_that_a_turbine_has_left_can_retract_it_for_a_month_and_give_no_report() {
    for (waits, counts) in [(DAY * 29, true), (DAY * 31, false)] {
        let mut fleet = Fleet::on_rules(7, &founding());
        let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
        fleet.change(rows(vec![moved], &[])).unwrap();
        fleet.wait(waits);
        fleet.send_crew("T002");
        assert_eq!(fleet.plant_answers(), Err("not_platform"));
        fleet.decide(1, fleet.word(None)).unwrap();
        assert_eq!(fleet.decide(VESSEL, retraction("T002")), Err(Refusal::NotPlatform));
        assert_eq!(fleet.decide(PLATFORM, retraction("t-2")).is_ok(), counts);
        assert_eq!(fleet.live().is_safe_to_board(), !counts);
    }
}

#[test]
fn an_unknown_id_bars_a_turbine_for_a_month_after_it_has_left_the_platform() {
    for (waits, counts) in [(DAY * 29, true), (DAY * 31, false)] {
        let mut fleet = Fleet::on_rules(7, &founding());
        let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
        fleet.change(rows(vec![moved], &[])).unwrap();
        fleet.wait(waits);
        fleet.send_crew("T002");
        fleet.decide(1, fleet.word(None)).unwrap();
        let by_a_slip = by_id(Hash([0xab; 32]));
        assert!(fleet.decide(VESSEL, by_a_slip.clone()).is_err());
        assert!(fleet.live().is_safe_to_board());
        _ = fleet.decide(PLATFORM, by_a_slip);
        assert_eq!(fleet.live().is_safe_to_board(), !counts);
    }
}

#[test]
fn with_a_register_an_id_bars_its_later_lockout_only_if_a_person_signed() {
    for is_signed in [false, true] {
        let mut fleet = Fleet::on_rules(7, &founding());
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
fn an_id_bars_its_later_lockout_however_many_ids_another_member_retracts() {
    for has_a_live_lockout in [false, true] {
        let mut fleet = Fleet::found(Genesis { rules: 7, ..trial::genesis(&[1; 4]) });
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
