//! Any enrolled person says NOT isolated, at any node.

use tidewatch_fleet::{Crypto, MemberId};
use tidewatch_ledger::{
    Amendment, Decision, PersonalSignature, Refusal, Retracted, Role, Signer, Turbine, words,
};

use crate::fleet::{Boardable, DAY, Fleet, dispatch, lockout, retraction};
use crate::proving_dead::proving;
use crate::site::{PLATFORM, founding, key, turbine};

const VESSEL: u16 = 3;

#[test]
fn a_technician_may_at_any_node_and_that_node_alone_may_not() {
    let (mut fleet, ..) = Fleet::safe_at_work();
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
fn it_stands_whatever_has_happened_while_it_waited() {
    let meanwhile: [fn(&mut Fleet); 4] = [
        |fleet| fleet.wait(DAY * 400),
        |fleet| _ = fleet.ask(0, &["cat"], Decision::Revoke { person: "sue".into() }).unwrap(),
        |fleet| {
            let gone = Amendment { remove_people: vec!["sue".into()], ..Amendment::default() };
            fleet.ask(0, &["cat", "cy"], Decision::Register(gone.into())).unwrap();
        },
        |fleet| (0..300).for_each(|_| _ = fleet.ask(VESSEL, &["sue"], lockout("T002"))),
    ];
    for happen in meanwhile {
        let (mut fleet, ..) = Fleet::at_work();
        let report = fleet.signed(VESSEL, &["sue"], retraction("T002"));
        happen(&mut fleet);
        fleet.submit(VESSEL, report).unwrap();
        assert_eq!(fleet.live().reported_by.as_deref(), Some("sue"));
    }
}

#[test]
fn nor_is_it_refused_for_how_it_was_written() {
    let (mut fleet, ..) = Fleet::at_work();
    fleet.ask(VESSEL, &["ADA:ada", "bo:thief"], retraction("t-2")).unwrap();
    assert_eq!(fleet.live().reported_by.as_deref(), Some("ada"));
    fleet.ask(PLATFORM, &["bo:thief"], retraction("T002")).unwrap();
    assert!(fleet.entries.last().unwrap().scope.signed_by.is_empty());
}

#[test]
fn a_signature_serves_once_and_a_revoked_key_signs_no_new_one() {
    let (mut fleet, ..) = Fleet::at_work();
    let report = fleet.signed(VESSEL, &["ada"], retraction("T002"));
    fleet.submit(VESSEL, report.clone()).unwrap();
    assert_eq!(fleet.submit(VESSEL, report.clone()), Err(Refusal::SignatureUsed));
    fleet.ask(0, &["cat"], Decision::Revoke { person: "ada".into() }).unwrap();
    assert_eq!(fleet.submit(VESSEL, report), Err(Refusal::SignatureUsed));
    let refusal = Err(Refusal::BadSignature { person: "ada".into() });
    assert_eq!(fleet.ask(VESSEL, &["ada"], retraction("T002")), refusal);
}

#[test]
fn the_plant_alone_does_not_overrule_a_person() {
    let (mut fleet, lockout, _) = Fleet::at_work();
    let word = |fleet: &Fleet| Decision::Isolation {
        lockout,
        after: fleet.live().retraction,
        source: None,
    };
    fleet.ask(VESSEL, &["ada"], retraction("T002")).unwrap();
    // Not by way of a retraction of its own either.
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    let reported = Refusal::ReportedLive { person: "ada".into() };
    assert_eq!(fleet.decide(PLATFORM, word(&fleet)), Err(reported.clone()));
    assert_eq!(fleet.ask(PLATFORM, &["bo"], word(&fleet)), Err(Refusal::NotSupervisor));
    assert_eq!(fleet.ask(VESSEL, &["sam"], word(&fleet)), Err(Refusal::NotPlatform));
    fleet.ask(PLATFORM, &["sam"], word(&fleet)).unwrap();
    assert!(fleet.live().is_safe_to_board() && fleet.live().reported_by.is_none());

    fleet.ask(VESSEL, &["ada"], retraction("T002")).unwrap();
    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    assert_eq!(fleet.decide(PLATFORM, word(&fleet)), Err(reported));
}

#[test]
fn it_holds_for_the_next_lockout_even_of_a_turbine_with_no_platform() {
    let turbines = vec![Turbine { platform: None, ..turbine("T003", false) }];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    fleet.ask(VESSEL, &["ada"], retraction("T003")).unwrap();
    let id = fleet.ask(0, &["sam"], lockout("T003")).unwrap();
    fleet.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    assert!(!fleet.live().is_safe_to_board());
    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    assert!(fleet.live().is_safe_to_board() && !fleet.ledger.is_retracted("T003"));
}

#[test]
fn no_plant_overrules_a_person_under_a_later_lockout_either() {
    let mut fleet = Fleet::with(&founding());
    let word = |lockout| Decision::Isolation { lockout, after: None, source: None };
    fleet.ask(VESSEL, &["ada"], retraction("t1")).unwrap();
    for is_answered in [false, true] {
        let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
        assert_eq!(fleet.decide(PLATFORM, word(id)).unwrap_err().code(), "reported_live");
        if is_answered {
            let (lockout, after) = (id, fleet.live().retraction);
            let knowing = Decision::Isolation { lockout, after, source: None };
            fleet.ask(PLATFORM, &["sam"], knowing).unwrap();
        }
        fleet.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
    }
    let id = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    fleet.decide(PLATFORM, word(id)).unwrap();
}

/// Its node chooses both the request and the name that goes beside it.
#[test]
fn it_is_of_the_turbine_that_its_words_name() {
    let (mut fleet, ..) = Fleet::at_work();
    let other = fleet.ask(0, &["sam"], lockout("T001")).unwrap();
    for decision in [retraction("T001"), Decision::Retraction(Retracted::Lockout(other))] {
        let (mut request, _) = fleet.draft(VESSEL, decision);
        request.consent.as_mut().unwrap().turbine = Some("T002".into());
        let shown = words::request(&request).remove(0);
        let fleet_id = fleet.ledger.first_fleet();
        let challenge = request.challenge(fleet_id, MemberId(VESSEL));
        let signature = PersonalSignature::sign(&Crypto::new(fleet_id), &key("ada"), challenge);
        request.consent.as_mut().unwrap().signatures.push(("ada".into(), signature));
        fleet.submit(VESSEL, request).unwrap();
        let named = fleet.ledger.lockout_on(shown.strip_suffix(" is NOT isolated.").unwrap());
        assert_eq!(named.unwrap().retraction, Some(fleet.ledger.position()), "{shown}");
    }
}

#[test]
fn its_node_can_not_play_it_again_however_much_its_signer_has_signed_since() {
    for (later, count) in [(lockout("T002"), 5), (retraction("T001"), 300)] {
        let (mut fleet, ..) = Fleet::at_work();
        let report = fleet.signed(VESSEL, &["sue"], retraction("T002"));
        fleet.submit(VESSEL, report.clone()).unwrap();
        fleet.wait(DAY * 2);
        (0..count).for_each(|_| _ = fleet.ask(1, &["sue"], later.clone()));
        assert_eq!(fleet.submit(VESSEL, report), Err(Refusal::SignatureUsed));
        fleet.ask(VESSEL, &["sue"], retraction("T002")).unwrap();
    }
}
