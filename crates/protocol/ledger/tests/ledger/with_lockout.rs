//! One signing locks a turbine out and sends a crew to it, or does neither.

use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{
    Amendment, Basis, Decision, Enclosed, Proposal, Refusal, Request, dispatch_made_with, words,
};

use crate::fleet::{Boardable, Fleet, MINUTE, lockout, retraction};
use crate::refounding::draft;
use crate::site::{founding, turbine};

fn signed(fleet: &mut Fleet, via: u16, person: &str, turbine: &str, crew: &str) -> Request {
    fleet.wait(MINUTE / 60);
    let request = Request::by("desk", Decision::lockout_and_dispatch(turbine, crew.into()));
    let mut request = request.locking_out(turbine.into(), fleet.time);
    request.consent = Some(fleet.ledger.consent(&request, fleet.time).into());
    fleet.sign_as_person(via, person, &mut request);
    request
}

fn proposed(fleet: &mut Fleet, via: u16, turbine: &str, crew: &str) -> Proposal {
    let request = signed(fleet, via, "sam", turbine, crew);
    fleet.sign_request(via, request)
}

fn ask(fleet: &mut Fleet, turbine: &str, crew: &str) -> Result<Hash, Refusal> {
    let proposal = proposed(fleet, 0, turbine, crew);
    fleet.order(&[&proposal]).remove(0)
}

#[test]
fn one_signing_makes_a_lockout_and_a_dispatch_that_still_need_a_report_and_end_in_turn() {
    let mut fleet = Fleet::with(&founding());
    let id = ask(&mut fleet, "T002", "C1").unwrap();
    let said = words::request(fleet.entries[0].proposal.request());
    assert_eq!(said[0], "Lock out T002 and send crew C1 to it: both, or neither.");
    let dispatch = dispatch_made_with(id);
    assert_eq!(Vec::from_iter(fleet.live().grants()), [id, dispatch]);
    assert_eq!((fleet.last_permit(), fleet.live().is_safe_to_board()), (None, false));
    fleet.plant_answers().unwrap();
    assert_eq!(fleet.last_permit(), Some(Basis::Platform));

    let release = Decision::Release { lockout: id };
    assert_eq!(fleet.ask(0, &["sam"], release.clone()), Err(Refusal::CrewAboard { dispatch }));
    assert_eq!(fleet.ask(0, &["sue"], Decision::Clear { dispatch }), Err(Refusal::NotDispatcher));
    fleet.ask(0, &["sam"], Decision::Clear { dispatch }).unwrap();
    fleet.ask(0, &["sam"], release).unwrap();
}

#[test]
fn a_lockout_with_a_crew_that_breaks_any_rule_locks_nothing_out_and_sends_nobody() {
    let (mut fleet, lockout, dispatch) = Fleet::at_work();
    let before = fleet.live().clone();
    assert_eq!(ask(&mut fleet, "T001", "C1"), Err(Refusal::CrewBusy { dispatch }));
    assert_eq!(ask(&mut fleet, "T002", "C2"), Err(Refusal::TurbineLocked { lockout }));
    assert_eq!(ask(&mut fleet, "T009", "C2").unwrap_err().code(), "unknown_turbine");
    assert_eq!(ask(&mut fleet, "T001", "C9").unwrap_err().code(), "unknown_crew");
    let by_a_technician = signed(&mut fleet, 0, "ada", "T001", "C2");
    assert_eq!(fleet.submit(0, by_a_technician), Err(Refusal::NotSupervisor));
    let late = signed(&mut fleet, 0, "sam", "T001", "C2");
    fleet.wait(11 * MINUTE);
    assert_eq!(fleet.submit(0, late), Err(Refusal::Expired));
    assert_eq!(Vec::from_iter(fleet.ledger.lockouts()), [&before]);
}

#[test]
fn a_signature_on_a_lockout_with_a_crew_serves_once_and_for_no_other_turbine() {
    let mut fleet = Fleet::with(&founding());
    let request = signed(&mut fleet, 0, "sam", "T002", "C1");
    let mut moved = request.clone();
    moved.decision = Decision::lockout_and_dispatch("T001", "C1".into());
    moved.consent.as_mut().unwrap().turbine = Some("T001".into());
    assert_eq!(fleet.submit(0, moved).unwrap_err().code(), "bad_signature");
    let id = fleet.submit(0, request.clone()).unwrap();
    fleet.ask(0, &["sam"], Decision::Clear { dispatch: dispatch_made_with(id) }).unwrap();
    fleet.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
    assert_eq!(fleet.submit(0, request), Err(Refusal::SignatureUsed));
}

#[test]
fn a_lockout_with_a_crew_begins_under_a_persons_not_isolated() {
    let mut fleet = Fleet::with(&founding());
    fleet.ask(3, &["ada"], retraction("T002")).unwrap();
    ask(&mut fleet, "T002", "C1").unwrap();
    assert!(fleet.live().is_barred());
    assert_eq!(fleet.plant_answers(), Err("reported_live"));
}

#[test]
fn withdrawing_a_lockout_with_a_crew_voids_its_other_tries_unless_one_came_first() {
    for is_too_late in [false, true] {
        let mut fleet = Fleet::with(&founding());
        let [first, second] = [0, 1].map(|via| proposed(&mut fleet, via, "T002", "C1"));
        if is_too_late {
            fleet.order(&[&second]).remove(0).unwrap();
        }
        let withdrawal = fleet.ask(0, &["sam"], Decision::Withdraw(Enclosed::of(&first)));
        assert_eq!(withdrawal.err(), is_too_late.then_some(Refusal::DoneOtherwise));
        if !is_too_late {
            assert_eq!(fleet.order(&[&first, &second]), [Err(Refusal::SignerTookBack)]);
            ask(&mut fleet, "T002", "C1").unwrap();
        }
    }
}

#[test]
fn withdrawing_twenty_lockouts_with_crews_voids_the_other_try_at_each() {
    let turbines = Vec::from_iter((1..=20).map(|number| turbine(&format!("T{number}"), true)));
    let mut fleet = Fleet::with(&Amendment { turbines: turbines.clone(), ..founding() });
    let tries =
        turbines.iter().map(|it| [0, 1].map(|via| proposed(&mut fleet, via, &it.name, "C1")));
    let tries = Vec::from_iter(tries);
    for [first, _] in &tries {
        fleet.ask(0, &["sam"], Decision::Withdraw(Enclosed::of(first))).unwrap();
    }
    for [_, second] in &tries {
        assert_eq!(fleet.order(&[second]), [Err(Refusal::SignerTookBack)]);
    }
}

#[test]
fn a_pending_lockout_with_a_crew_turns_away_rivals_for_its_turbine_and_its_crew() {
    let mut fleet = Fleet::with(&founding());
    let pending = proposed(&mut fleet, 0, "T002", "C1");
    let rivals = [
        (fleet.signed(1, &["sue"], lockout("T002")), Err("turbine_locked")),
        (signed(&mut fleet, 1, "sue", "T002", "C2"), Err("turbine_locked")),
        (signed(&mut fleet, 1, "sue", "T001", "C1"), Err("crew_busy")),
        (signed(&mut fleet, 1, "sue", "T001", "C2"), Ok(())),
    ];
    for (request, expected) in rivals {
        let verdict =
            fleet.ledger.screen(MemberId(1), &request, fleet.time, [&pending].into_iter());
        assert_eq!(verdict.map_err(|it| it.code()), expected);
    }
}

/// Release 0.3.0 reads it as a dispatch, and the two releases must give one verdict and one entry.
#[test]
fn rules_7_refuse_a_lockout_with_a_crew_as_a_dispatch_to_no_lockout() {
    let mut fleet = Fleet::on_rules(7, &founding());
    assert_eq!(ask(&mut fleet, "T002", "C1"), Err(Refusal::NoSuchLockout));
    let request = Request::by("desk", Decision::lockout_and_dispatch("T002", "C1".into()));
    let mut request = request.locking_out("T002".into(), fleet.time);
    assert_eq!(fleet.ledger.words()(&request)[0], "Send crew C1 to T002.");
    fleet.sign_as_person(0, "sam", &mut request);
    assert_eq!(fleet.submit(0, request), Err(Refusal::NotAsSigned));
    assert!(fleet.entries.iter().all(|it| it.scope.turbine.is_none()));
    assert_eq!(fleet.ledger.lockouts().count(), 0);
}

#[test]
fn after_a_refounding_only_a_lockout_with_a_crew_that_was_signed_before_it_is_in_doubt() {
    let mut old = Fleet::with(&founding());
    let early = signed(&mut old, 0, "sam", "T001", "C1");
    let refounding = draft(&old, &["p003", "p004"]);
    let mut new = old.followed_by(refounding);
    new.submit(0, early).unwrap();
    ask(&mut new, "T002", "C2").unwrap();
    let in_doubt = new.ledger.lockouts().map(|it| it.retraction.is_some());
    assert_eq!(Vec::from_iter(in_doubt), [true, false]);
}
