//! Limits that only the journal admits, held to what the documents promise.

use tidewatch_fleet::{IncarnationId, codec, trial};
use tidewatch_ledger::Decision::{LockOn, Release};
use tidewatch_ledger::trial::Phone;
use tidewatch_ledger::{
    Act, Amendment, Crew, Decision, Flaw, Memory, Person, Refusal, Register, Role, Signer,
};

use crate::fleet::{Boardable, DAY, Fleet, MINUTE, dispatch, keys, lockout, retraction};
use crate::site::{founding, person, turbine};

/// docs/reference/promises.md: "Case, punctuation and leading zeros do not tell two names apart."
#[test]
fn two_names_that_differ_only_by_a_hyphen_get_one_lockout() {
    for (one, other) in [("A11-12", "A1112"), ("A01-02", "A0102")] {
        let mut fleet = Fleet::of(4);
        let held = fleet.decide(0, lockout(one)).unwrap();
        let second = fleet.decide(1, lockout(other));
        assert_eq!(second, Err(Refusal::TurbineLocked { lockout: held }), "{one} and {other}");
    }
}

#[test]
fn either_reading_of_an_ambiguous_name_finds_its_lockout_its_crew_and_its_row() {
    let mut fleet = Fleet::of(4);
    let [held, other] = ["A01-02", "B1"].map(|it| fleet.decide(0, lockout(it)).unwrap());
    let crew = fleet.decide(0, dispatch(held, "C01-02")).unwrap();
    for (turbine, name) in [("A1-2", "C1-2"), ("A0102", "C0102")] {
        assert_eq!(fleet.ledger.lockout_on(turbine).map(|it| it.id), Some(held));
        let busy = Err(Refusal::CrewBusy { dispatch: crew });
        assert_eq!(fleet.decide(0, dispatch(other, name)), busy);
    }

    let listing = |names: &[&str]| {
        let turbines = names.iter().map(|it| turbine(it, false)).collect();
        let rows = Amendment { turbines, ..Amendment::default() };
        Register::default().amended(&rows, fleet.ledger.roster())
    };
    assert!(listing(&["A01-02", "A0102"]).is_err());
    assert_eq!(listing(&["A01-02"]).unwrap().turbine("A0102").unwrap().name, "A01-02");
    assert!(listing(&["A12", "A102"]).unwrap().turbine("A01-02").is_err(), "it could be either");
}

#[test]
fn a_retraction_under_a_name_with_two_readings_stands_for_both() {
    let mut fleet = Fleet::of(4);
    for (turbine, crew) in [("A12", "C1"), ("A0102", "C2")] {
        let id = fleet.decide(0, lockout(turbine)).unwrap();
        fleet.decide(0, dispatch(id, crew)).unwrap();
        fleet.decide(0, Decision::Isolation { lockout: id, after: None, source: None }).unwrap();
    }
    assert!(fleet.ledger.lockouts().all(|it| it.is_safe_to_board()));
    fleet.decide(0, retraction("A01-02")).unwrap();
    assert!(!fleet.ledger.lockouts().any(|it| it.is_safe_to_board()));

    fleet.decide(0, lockout("B12")).unwrap();
    fleet.decide(0, retraction("B01-02")).unwrap();
    fleet.decide(0, lockout("B0102")).unwrap();
    assert!(fleet.ledger.is_retracted("B0102"));
}

/// One form of each is `A101`, though they are not one name.
#[test]
fn a_report_on_one_turbine_does_not_lift_the_retraction_of_another() {
    let mut fleet = Fleet::of(4);
    fleet.decide(0, retraction("A10-01")).unwrap();
    let other = fleet.decide(0, lockout("A01-01")).unwrap();
    fleet.decide(0, Decision::Isolation { lockout: other, after: None, source: None }).unwrap();
    fleet.decide(0, Release { lockout: other }).unwrap();
    fleet.decide(0, lockout("A10-1")).unwrap();
    assert!(fleet.ledger.is_retracted("A10-1"));
}

/// docs/reference/api.md: a change of the register touches "nothing that a live lockout relies on".
#[test]
fn nobody_who_is_on_a_turbine_loses_their_vessel() {
    let crew = |name: &str, vessel: Option<&str>| Crew {
        name: name.into(),
        vessel: vessel.map(String::from),
    };
    let ada = |crew: Option<&str>| Person {
        crew: crew.map(String::from),
        key: None,
        ..person("ada", Role::Technician)
    };
    let (mut fleet, id, _) = Fleet::at_work();
    let crews = vec![crew("C1", Some("p003")), crew("C2", Some("p004"))];
    fleet
        .change(Amendment { crews, people: vec![ada(Some("C2"))], ..Amendment::default() })
        .unwrap();
    fleet.lock_on(id, "ada");
    let mut change = |crews, people| {
        let rows = Amendment { crews, people, ..Amendment::default() };
        fleet.ask(0, &["cat", "cy"], Decision::Register(Box::new(rows))).map(drop)
    };
    for (crews, people, name) in [
        (vec![crew("C1", None)], vec![], "C1"),
        (vec![crew("C1", Some("p001"))], vec![], "C1"),
        (vec![crew("C2", None)], vec![], "ada"),
        (vec![], vec![ada(None)], "ada"),
    ] {
        let in_use = Refusal::UnsoundRegister { name: name.into(), flaw: Flaw::InUse };
        assert_eq!(change(crews, people), Err(in_use));
    }
}

/// The binary form, which is what is hashed, has no room for an IPv6 zone.
#[test]
fn a_zone_in_an_address_gets_into_no_ledger() {
    let address = Some("[fd00::7%2]:7400".parse().unwrap());
    let mut genesis = trial::genesis(&[1; 4]);
    genesis.members[1].address = address;
    let mut fleet = Fleet::found(genesis);
    fleet.enact(Act::Address { member: "p002".into(), address }).unwrap();
    assert_eq!(fleet.ledger.roster().epoch, 0);
    let admit = Act::Admit { member: "p005".into(), keys: keys(4), weight: 1, address };
    fleet.enact(admit.clone()).unwrap();

    let read: Act = serde_json::from_str(&serde_json::to_string(&admit).unwrap()).unwrap();
    assert_eq!(codec::decode(&codec::encode(&admit)), Ok(read));
}

/// docs/reference/promises.md: "A saved proposal ends final or refused, exactly once."
#[test]
#[should_panic(expected = "it has no verdict")] // docs/known-issues.md
fn known_bug_a_proposal_that_waits_through_a_thousand_later_incarnations_gets_no_verdict() {
    let mut fleet = Fleet::of(4);
    let lasting = |start| Memory::Lasting.start(IncarnationId(start)).0;
    let waiting = fleet.sign_as(0, lasting(0), 0, lockout("T1"));
    fleet.wait(MINUTE);
    let later = (1..=1025).map(|start| fleet.sign_as(0, lasting(start), 0, lockout("T2")));
    fleet.order(&Vec::from_iter(&Vec::from_iter(later)));
    assert_eq!(fleet.order(&[&waiting]).len(), 1, "it has no verdict");
}

/// docs/reference/locks.md: "A lock or a lockout waits for as long as it takes."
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

#[test]
fn a_fresh_release_is_granted_once_fast_clocks_are_put_right() {
    let mut fleet = Fleet::of(4);
    let (held, true_time) = (fleet.decide(0, lockout("T1")).unwrap(), fleet.time);
    fleet.wait(DAY);
    fleet.order(&[]);
    let fresh = fleet.sign(0, Release { lockout: held });
    fleet.time = true_time;
    fleet.order(&[&fresh]).remove(0).unwrap();
}

#[test]
fn a_change_of_the_register_that_may_be_drafted_fits_once_it_is_signed() {
    for has_passkeys in [false, true] {
        let mut people = founding();
        let controllers = people.people.iter_mut().filter(|it| it.role == Role::Controller);
        for controller in controllers.filter(|_| has_passkeys) {
            controller.key = Some(Phone::of(&controller.name).key());
        }
        let (mut fleet, mut largest) = (Fleet::with(&people), None);
        for count in 1..200 {
            let crew = |number| Crew { name: format!("Crew{number}"), vessel: None };
            let rows = Amendment { crews: (0..count).map(crew).collect(), ..Amendment::default() };
            let (draft, challenge) = fleet.draft(0, Decision::Register(rows.into()));
            let signers = [const { Signer::Role(Role::Controller) }; 2];
            if fleet.ledger.ensure_room_to_sign(&draft, &signers).is_ok() {
                largest = Some((count, draft, challenge));
            }
        }
        let (count, mut draft, challenge) = largest.unwrap();
        assert!(count >= if has_passkeys { 30 } else { 100 }, "only {count} rows fit");
        for name in ["cat", "cy"] {
            if has_passkeys {
                let origin = format!("https://{}.example", "x".repeat(260));
                let answer = Phone::of(name).answer_at(&origin, "example", challenge);
                let signatures = &mut draft.consent.as_mut().unwrap().signatures;
                signatures.push((name.into(), Phone::pack(challenge, answer)));
            } else {
                fleet.sign_as_person(0, name, &mut draft);
            }
        }
        assert_eq!(draft.validate(), Ok(()));
    }
}
