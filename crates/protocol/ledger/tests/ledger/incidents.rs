//! The ledger keeps each incident until a person's acknowledgement of its present mark is ordered.

use tidewatch_fleet::{Crypto, Hash};
use tidewatch_ledger::{
    Cause, Decision, Declaration, Incident, Mark, PersonalSignature, Refusal, Says,
    SignedDeclaration,
};

use crate::fleet::{Fleet, retraction};
use crate::site::{PLATFORM, key};

/// In Cat's name, with the key of `holder`.
fn close(fleet: &mut Fleet, mark: Mark, holder: &str) -> Result<Hash, Refusal> {
    let says = Says::Acknowledgement { alarm: format!("id@1-2-3-{mark}"), about: String::new() };
    let declaration = Declaration { says, at: fleet.time, is_undated: false, node: "p002".into() };
    let first = fleet.ledger.first_fleet();
    let signature =
        PersonalSignature::sign(&Crypto::new(first), &key(holder), declaration.id(first));
    let signed = SignedDeclaration { declaration, person: "cat".into(), signature };
    fleet.decide(3, Decision::Close(signed.into()))
}

fn only(fleet: &Fleet) -> Incident {
    let [only] = Vec::from_iter(fleet.ledger.incidents())[..] else { panic!("not one incident") };
    only.clone()
}

#[test]
fn a_close_needs_its_persons_own_signature_over_the_incidents_present_mark() {
    let (mut fleet, lockout, _) = Fleet::safe_at_work();
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    let before_the_lock = only(&fleet).mark;
    fleet.lock_on(lockout, "ada");
    let mark = only(&fleet).mark;
    assert_eq!(close(&mut fleet, before_the_lock, "cat"), Err(Refusal::NoSuchIncident));
    assert!(matches!(close(&mut fleet, mark, "sam"), Err(Refusal::BadSignature { .. })));
    assert_eq!(only(&fleet).closed, None);
    close(&mut fleet, mark, "cat").unwrap();
    assert_eq!(only(&fleet).closed.unwrap().person, "cat");
    assert_eq!(close(&mut fleet, mark, "cat"), Err(Refusal::NoSuchIncident));
}

#[test]
fn an_incident_outlasts_its_crew_and_its_lockout() {
    let (mut fleet, lockout, dispatch) = Fleet::safe_at_work();
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    fleet.ask(0, &["sam"], Decision::Clear { dispatch }).unwrap();
    fleet.ask(0, &["sam"], Decision::Release { lockout }).unwrap();
    let Incident { cause: Cause::Barred(barred), has_ended, closed, .. } = only(&fleet) else {
        panic!("it is of another kind")
    };
    assert_eq!((Vec::from_iter(barred.crews), has_ended, closed), (vec!["C1".into()], true, None));
}

#[test]
fn a_members_flood_of_refusals_is_bounded_and_pushes_out_no_other_incident() {
    let (mut fleet, ..) = Fleet::safe_at_work();
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    fleet.decide(1, retraction("Honest")).unwrap_err();
    let (before, era) =
        (Vec::from_iter(fleet.ledger.incidents().cloned()), fleet.ledger.incident_era());
    (0..200).for_each(|it| _ = fleet.decide(2, retraction(&format!("Nowhere{it}"))).unwrap_err());
    assert_eq!((before.len(), fleet.ledger.incidents().count()), (2, 2 + 64));
    assert!(before.iter().all(|own| fleet.ledger.incidents().any(|it| it == own)));
    assert_ne!(fleet.ledger.incident_era(), era, "no node may take a dropped incident for closed");
}
