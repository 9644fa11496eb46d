//! A turbine whose platform is switched off is boarded on two people's isolation report.

use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Act, Basis, Decision, Invalid, PROVED_DEAD_MAX, Refusal, Request};

use crate::fleet::{Fleet, MINUTE, dispatch, lockout, retraction};
use crate::site::{PLATFORM, founding};

const VESSEL: u16 = 3;
const HOUR: Duration = Duration::from_secs(3600);

fn awaiting_a_report() -> (Fleet, Hash) {
    let mut fleet = Fleet::with(&founding());
    let id = fleet.ask(VESSEL, &["sam"], lockout("T001")).unwrap();
    fleet.ask(VESSEL, &["sam"], dispatch(id, "C1")).unwrap();
    (fleet, id)
}

pub fn proving(fleet: &Fleet, person: &str) -> Decision {
    let (lockout, after) = (fleet.live().id, fleet.live().retraction);
    Decision::ProveDead { lockout, after, person: person.into(), lasts: HOUR }
}

fn basis(fleet: &Fleet) -> Option<Basis> {
    fleet.live().boarding(fleet.time)
}

#[test]
fn a_proving_takes_a_supervisor_and_a_controller_who_is_someone_else() {
    let (mut fleet, _) = awaiting_a_report();
    for (person, signers, refusal) in [
        ("sam", &["sam"][..], Refusal::SignatureNeeded),
        ("sam", &["sam", "sue"], Refusal::NotController),
        ("sam", &["cat", "cy"], Refusal::NotController),
        ("cat", &["cat", "cat"], Refusal::SamePerson),
        ("ada", &["ada", "cat"], Refusal::NotSupervisor),
        ("sam", &["sam", "cat:cy"], Refusal::BadSignature { person: "cat".into() }),
    ] {
        assert_eq!(fleet.ask(VESSEL, signers, proving(&fleet, person)), Err(refusal));
        assert_eq!(basis(&fleet), None);
    }
    fleet.ask(VESSEL, &["cat", "sam"], proving(&fleet, "sam")).unwrap();
    let Some(Basis::ProvedDead(word)) = fleet.last_permit() else {
        panic!("no permit on their word")
    };
    assert_eq!((&*word.by, &*word.countersigned_by), ("sam", "cat"));
}

#[test]
fn a_proving_lasts_from_its_signing_and_no_permit_outlasts_it() {
    let (mut fleet, id) = awaiting_a_report();
    let request = fleet.signed(VESSEL, &["sam", "cat"], proving(&fleet, "sam"));
    let until = fleet.time.after(HOUR);
    fleet.wait(MINUTE * 4);
    fleet.submit(VESSEL, request).unwrap();
    fleet.lock_on(id, "ada");
    assert_eq!(fleet.last_permit().unwrap().until(), Some(until));
    fleet.wait(HOUR - MINUTE * 4);
    fleet.lock_on(id, "bo");
    assert_eq!((basis(&fleet), fleet.last_permit()), (None, None));

    let lasting =
        |lasts| Decision::ProveDead { lockout: id, after: None, person: "sam".into(), lasts };
    for lasts in [Duration::ZERO, PROVED_DEAD_MAX + MINUTE] {
        assert_eq!(Request::by("desk", lasting(lasts)).validate(), Err(Invalid::Lasts));
    }
    let brief = fleet.signed(VESSEL, &["sam", "cat"], lasting(MINUTE));
    fleet.wait(MINUTE * 2);
    assert_eq!(fleet.submit(VESSEL, brief), Err(Refusal::Expired));
}

#[test]
fn any_later_retraction_ends_it() {
    let ends: [fn(&mut Fleet) -> _; 3] = [
        |fleet| fleet.decide(PLATFORM, retraction("T001")),
        |fleet| fleet.ask(1, &["bo"], retraction("T001")),
        |fleet| fleet.enact(Act::Remove { member: "p001".into() }),
    ];
    for end in ends {
        let (mut fleet, _) = awaiting_a_report();
        fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
        end(&mut fleet).unwrap();
        assert_eq!((basis(&fleet), &fleet.live().proved_dead), (None, &None));
    }
}

#[test]
fn a_signing_that_began_before_a_retraction_does_not_override_it() {
    let (mut fleet, _) = awaiting_a_report();
    let early = fleet.signed(VESSEL, &["sam", "cat"], proving(&fleet, "sam"));
    let no = fleet.sign(PLATFORM, retraction("T001"));
    let screened = fleet.ledger.screen(MemberId(VESSEL), &early, fleet.time, [&no].into_iter());
    assert_eq!(screened, Err(Refusal::Superseded));
    let yes = fleet.sign_request(VESSEL, early);
    assert_eq!(fleet.order(&[&yes, &no]), [Ok(no.id()), Err(Refusal::Superseded)]);

    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    assert!(basis(&fleet).is_some());
    fleet.wait(HOUR * 2);
    assert_eq!(basis(&fleet), None);
}

#[test]
fn a_retracted_turbine_needs_a_report_once_its_proving_has_lapsed() {
    let (mut fleet, ..) = Fleet::at_work();
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    fleet.wait(HOUR * 2);
    assert_eq!(basis(&fleet), None);
}

#[test]
fn the_platforms_report_stands_beside_it_and_is_given_again_once_it_has_lapsed() {
    let (mut fleet, lockout) = awaiting_a_report();
    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    let source = Some("mqtt".into());
    fleet.decide(PLATFORM, Decision::Isolation { lockout, after: None, source }).unwrap();
    assert_eq!(fleet.live().isolation.as_ref().unwrap().source.as_deref(), Some("mqtt"));
    assert!(matches!(basis(&fleet), Some(Basis::ProvedDead(_))));
    fleet.wait(HOUR * 2);
    assert_eq!(basis(&fleet), None, "it is safe, and its last permit has lapsed");
    fleet.decide(PLATFORM, Decision::Isolation { lockout, after: None, source: None }).unwrap();
    assert_eq!(
        [basis(&fleet), fleet.last_permit()],
        [Some(Basis::Platform), Some(Basis::Platform)]
    );
}
