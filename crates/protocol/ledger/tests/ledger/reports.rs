//! Anyone says NOT isolated, at any node.

use tidewatch_fleet::{Crypto, MemberId};
use tidewatch_ledger::{
    Amendment, Decision, PersonalSignature, Refusal, Request, Retracted, Turbine, words,
};

use crate::fleet::{Boardable, DAY, Fleet, dispatch, lockout, retraction};
use crate::proving_dead::proving;
use crate::site::{PLATFORM, founding, key, turbine};

const VESSEL: u16 = 3;

#[test]
fn a_technicians_retraction_at_any_node_bars_in_her_name() {
    let (mut fleet, ..) = Fleet::safe_at_work();
    let report = fleet.signed(VESSEL, &["ada"], retraction("T002"));
    let report = fleet.sign_request(VESSEL, report);
    assert_eq!(fleet.ledger.would_retract(&report).first(), Some(&fleet.live()));
    fleet.order(&[&report])[0].clone().unwrap();
    assert!(!fleet.live().is_safe_to_board());
    assert_eq!(fleet.live().reported_by.as_deref(), Some("ada"));
    assert_eq!(fleet.entries.last().unwrap().scope.signed_by, ["ada"]);
}

#[test]
fn any_members_retraction_with_no_signature_that_holds_is_a_persons_bar_in_its_tokens_name() {
    let ways: [fn(&mut Fleet) -> _; 4] = [
        |fleet| fleet.submit(VESSEL, Request::by("desk", retraction("T002"))),
        |fleet| fleet.say_by_hand(VESSEL, retraction("t-2")),
        |fleet| fleet.ask(VESSEL, &["ada:thief"], retraction("T002")),
        |fleet| fleet.ask(VESSEL, &["nobody:ada"], retraction("T002")),
    ];
    for say in ways {
        let (mut fleet, ..) = Fleet::safe_at_work();
        say(&mut fleet).unwrap();
        assert!(!fleet.live().is_safe_to_board());
        assert_eq!(fleet.live().reported_by.as_deref(), Some("desk at p004"));
        assert!(fleet.entries.last().unwrap().scope.signed_by.is_empty());
        assert_eq!(fleet.ask(VESSEL, &["sam"], fleet.word(None)), Err(Refusal::NotPlatform));
        fleet.end_work();
        fleet.assert_a_person_bars("T002");
    }
}

#[test]
fn a_retraction_stands_whatever_has_happened_while_it_waited() {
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
fn a_retraction_is_not_refused_for_how_it_was_written() {
    let (mut fleet, ..) = Fleet::at_work();
    fleet.ask(VESSEL, &["ADA:ada", "bo:thief"], retraction("t-2")).unwrap();
    assert_eq!(fleet.live().reported_by.as_deref(), Some("ada"));
    fleet.ask(PLATFORM, &["bo:thief"], retraction("T002")).unwrap();
    assert!(fleet.entries.last().unwrap().scope.signed_by.is_empty());
}

#[test]
fn a_signature_that_is_played_again_bars_but_not_in_its_signers_name() {
    let (mut fleet, ..) = Fleet::at_work();
    let report = fleet.signed(VESSEL, &["ada"], retraction("T002"));
    fleet.submit(VESSEL, report.clone()).unwrap();
    for is_revoked in [false, true] {
        let revocation = Decision::Revoke { person: "ada".into() };
        is_revoked.then(|| fleet.ask(0, &["cat"], revocation).unwrap());
        fleet.submit(VESSEL, report.clone()).unwrap();
        assert_eq!(fleet.live().reported_by.as_deref(), Some("desk at p004"));
    }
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
fn a_retraction_holds_for_the_next_lockout_even_of_a_turbine_with_no_platform() {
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
fn a_signed_retraction_is_of_the_turbine_that_its_signed_text_names() {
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
fn a_node_can_not_replay_a_retraction_in_its_signers_name_however_much_was_signed_since() {
    for (later, count) in [(lockout("T002"), 5), (retraction("T001"), 300)] {
        let (mut fleet, ..) = Fleet::at_work();
        let report = fleet.signed(VESSEL, &["sue"], retraction("T002"));
        fleet.submit(VESSEL, report.clone()).unwrap();
        fleet.wait(DAY * 2);
        (0..count).for_each(|_| _ = fleet.ask(1, &["sue"], later.clone()));
        fleet.submit(VESSEL, report).unwrap();
        assert!(fleet.entries.last().unwrap().scope.signed_by.is_empty());
        fleet.ask(VESSEL, &["sue"], retraction("T002")).unwrap();
        assert_eq!(fleet.entries.last().unwrap().scope.signed_by, ["sue"]);
    }
}
