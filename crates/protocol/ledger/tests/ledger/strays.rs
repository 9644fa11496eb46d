//! Locks of people who were not sent there.

use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Amendment, Astray, Decision, Person, Refusal, Role};

use crate::fleet::{Fleet, MINUTE, dispatch, lockout};
use crate::site::{founding, person};

fn of_crew(name: &str, crew: &str) -> Person {
    Person { crew: Some(crew.into()), key: None, ..person(name, Role::Technician) }
}

fn change(fleet: &mut Fleet, people: Vec<Person>) -> Result<Hash, Refusal> {
    let rows = Amendment { people, ..Amendment::default() };
    fleet.ask(0, &["cat", "cy"], Decision::Register(rows.into()))
}

/// Ada's crew C1 is sent to T002, and Bo's C2 nowhere. Gives that lockout, its dispatch, and T001's.
fn two_crews() -> (Fleet, Hash, Hash, Hash) {
    let mut fleet = Fleet::with(&founding());
    change(&mut fleet, vec![of_crew("ada", "C1"), of_crew("bo", "c-2")]).unwrap();
    let [other, id] = ["T001", "T002"].map(|it| fleet.ask(0, &["sam"], lockout(it)).unwrap());
    let crew = fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    fleet.decide(0, Decision::Isolation { lockout: id, after: None, source: None }).unwrap();
    (fleet, id, crew, other)
}

fn strays(fleet: &Fleet) -> Vec<String> {
    let strays = fleet.ledger.strays(fleet.time).into_iter().map(|it| match it.why {
        Astray::NotDispatched => format!("{} on {}", it.lock.person, it.lockout.turbine),
        Astray::AlsoOn(other) => format!("{} also on {}", it.lock.person, other.turbine),
    });
    strays.collect()
}

fn on_the_permit(fleet: &Fleet) -> Vec<String> {
    fleet.entries.last().unwrap().scope.boarding.clone().unwrap().people
}

#[test]
fn a_second_crews_lock_is_taken_and_is_an_alarm_and_is_on_no_permit() {
    let (mut fleet, id, ..) = two_crews();
    let [_, _, bo, _] = ["ada", "sam", "bo", "sue"].map(|person| fleet.lock_on(id, person));
    assert_eq!(on_the_permit(&fleet), ["ada", "sam"], "Sam is of no crew, and in charge");
    assert_eq!(strays(&fleet), ["bo on T002", "sue on T002"]);
    fleet.ask(2, &["bo"], Decision::LockOff { lock: bo }).unwrap();
    assert_eq!(fleet.entries.last().unwrap().scope.people, ["bo"]);
    assert_eq!(strays(&fleet), ["sue on T002"]);
}

#[test]
fn a_crew_is_sent_nowhere_else_while_one_of_its_locks_is_on_or_pending() {
    let (mut fleet, id, crew, other) = two_crews();
    let lock = fleet.signed(1, &["bo"], Decision::LockOn { lockout: id, person: "bo".into() });
    let lock = fleet.sign_request(1, lock);
    let refusal =
        Refusal::CrewLockedOn { person: "bo".into(), turbine: "T002".into(), lock: lock.id() };
    let away = fleet.signed(0, &["sam"], dispatch(other, "C2"));
    let screened = fleet.ledger.screen(MemberId(0), &away, fleet.time, [&lock].into_iter());
    assert_eq!(screened, Err(refusal.clone()));
    fleet.order(&[&lock]);
    assert_eq!(fleet.submit(0, away), Err(refusal));

    fleet.ask(0, &["sam"], Decision::Relieve { dispatch: crew, crew: "C2".into() }).unwrap();
    assert_eq!((on_the_permit(&fleet), strays(&fleet)), (vec!["bo".into()], vec![]));
}

#[test]
fn a_crew_that_is_relieved_has_an_hour_to_leave_and_no_permit() {
    let (mut fleet, id, crew, other) = two_crews();
    let lock = fleet.lock_on(id, "ada");
    fleet.lock_on(id, "sue");
    fleet.ask(0, &["sam"], Decision::Relieve { dispatch: crew, crew: "C2".into() }).unwrap();
    assert!(on_the_permit(&fleet).is_empty());
    assert_eq!(strays(&fleet), ["sue on T002"]);
    assert_eq!(fleet.ask(0, &["sam"], dispatch(other, "C1")).unwrap_err().code(), "crew_locked_on");
    fleet.wait(MINUTE * 61);
    assert_eq!(strays(&fleet), ["ada on T002", "sue on T002"]);
    fleet.ask(2, &["ada"], Decision::LockOff { lock }).unwrap();
    fleet.ask(0, &["sam"], dispatch(other, "C1")).unwrap();
}

#[test]
fn one_person_on_two_turbines_is_an_alarm_at_both() {
    let (mut fleet, id, _, other) = two_crews();
    [id, other].into_iter().for_each(|it| _ = fleet.lock_on(it, "ada"));
    assert_eq!(strays(&fleet), ["ada on T001", "ada also on T001"]);
}

#[test]
fn one_crew_may_hang_its_locks_before_it_is_sent_but_not_two() {
    let (mut fleet, _, crew, other) = two_crews();
    fleet.ask(0, &["sam"], Decision::Clear { dispatch: crew }).unwrap();
    fleet.lock_on(other, "bo");
    assert!(strays(&fleet).is_empty());
    fleet.lock_on(other, "ada");
    assert_eq!(strays(&fleet), ["ada on T001"]);
}

#[test]
fn a_crew_that_the_register_gives_no_people_is_whoever_is_of_no_other() {
    let (mut fleet, id, _) = Fleet::safe_at_work();
    change(&mut fleet, vec![of_crew("bo", "C2")]).unwrap();
    ["ada", "bo"].into_iter().for_each(|person| _ = fleet.lock_on(id, person));
    assert_eq!(
        (on_the_permit(&fleet), strays(&fleet)),
        (vec!["ada".into()], vec!["bo on T002".into()])
    );
}
