//! What waits for its signers or its turn undoes nothing that was done meanwhile.

use tidewatch_fleet::{Hash, trial};
use tidewatch_ledger::{
    Act, Amendment, Approved, Crew, Decision, Lockout, Person, Refusal, Role, Turbine,
};

use crate::fleet::{Fleet, lockout};
use crate::site::{founding, person, public, turbine};

fn row(name: &str, crew: Option<&str>, role: Role) -> Amendment {
    let people = vec![Person { crew: crew.map(String::from), key: None, ..person(name, role) }];
    Amendment { people, ..Amendment::default() }
}

/// Pairs of changes to one row, each of another cell.
fn rivals() -> [(Amendment, Amendment); 4] {
    let turbines = |it| Amendment { turbines: vec![it], ..Amendment::default() };
    let moved = |name| turbines(Turbine { platform: Some("p003".into()), ..turbine(name, true) });
    let surveyed = |name| turbines(Turbine { position: (1, 2), ..turbine(name, true) });
    let crew = |vessel: Option<&str>| Amendment {
        crews: vec![Crew { name: "C1".into(), vessel: vessel.map(String::from) }],
        ..Amendment::default()
    };
    [
        (surveyed("T001"), moved("T001")),
        (surveyed("T777"), moved("T777")),
        (crew(None), crew(Some("p002"))),
        (row("ada", None, Role::Supervisor), row("ada", Some("C2"), Role::Technician)),
    ]
}

fn motion(fleet: &mut Fleet, act: Act, premise: Hash) -> Decision {
    let Decision::Motion(plain) = fleet.motion(act, &[]) else { unreachable!() };
    let motion = plain.motion.resting_on(premise);
    assert_eq!((motion.given_reason(), motion.premise()), (Some("a test"), Some(premise)));
    Decision::Motion(Approved::by(&fleet.crypto, motion, &[0, 1].map(trial::steward_key)).into())
}

#[test]
fn a_change_of_the_register_is_refused_only_if_a_row_of_its_own_has_changed() {
    for (waiting, rival) in rivals() {
        let unrelated = row("bo", Some("C2"), Role::Technician);
        for (meanwhile, refusal) in [(rival, Some(Refusal::Overtaken)), (unrelated, None)] {
            for is_by_stewards in [false, true] {
                let mut fleet = Fleet::with(&founding());
                let premise = waiting.premise_among(&founding(), fleet.ledger.revisions());
                let motion = motion(&mut fleet, Act::Register(waiting.clone().into()), premise);
                let signed =
                    fleet.signed(1, &["cat", "cy"], Decision::Register(waiting.clone().into()));
                fleet.change(meanwhile.clone()).unwrap();
                fleet.ask(0, &["cat"], Decision::Revoke { person: "ada".into() }).unwrap();
                let verdict =
                    if is_by_stewards { fleet.decide(0, motion) } else { fleet.submit(1, signed) };
                assert_eq!(verdict.err(), refusal, "{waiting:?} after {meanwhile:?}");
            }
        }
    }
}

#[test]
fn a_motion_replaces_no_key_that_has_changed_since() {
    let mut fleet = Fleet::with(&founding());
    let mut rows = row("ada", None, Role::Technician);
    rows.people[0].key = Some(public("her new phone"));
    let premise = rows.premise_among(&founding(), fleet.ledger.revisions());
    let motion = motion(&mut fleet, Act::Register(rows.into()), premise);
    fleet.ask(0, &["cat"], Decision::Revoke { person: "ada".into() }).unwrap();
    assert_eq!(fleet.decide(0, motion), Err(Refusal::Overtaken));
}

#[test]
fn the_stewards_override_is_refused_after_a_visit() {
    for has_visitor in [false, true] {
        let mut fleet = Fleet::with(&founding());
        let id = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
        let (grant, premise) = (fleet.grant(id), Lockout::premise(fleet.live().arrivals));
        let motion = motion(&mut fleet, Act::Override { grant }, premise);
        if has_visitor {
            let lock = fleet.lock_on(id, "ada");
            fleet.ask(1, &["ada"], Decision::LockOff { lock }).unwrap();
        }
        assert_eq!(fleet.decide(0, motion).err(), has_visitor.then_some(Refusal::Overtaken));
    }
}

#[test]
fn a_waiting_change_of_the_register_is_refused_if_its_row_was_changed_and_changed_back() {
    let needs = |it| Amendment { turbines: vec![turbine("T001", it)], ..Amendment::default() };
    let eve = row("eve", None, Role::Controller);
    let no_eve = Amendment { remove_people: vec!["eve".into()], ..Amendment::default() };
    for (waiting, back) in [(needs(false), needs(true)), (eve, no_eve)] {
        for is_under_rules_6 in [false, true] {
            let found = if is_under_rules_6 { Fleet::on_rules_6 } else { Fleet::with };
            let mut fleet = found(&founding());
            let premise = waiting.premise_among(&founding(), fleet.ledger.revisions());
            let motion = motion(&mut fleet, Act::Register(waiting.clone().into()), premise);
            let signed =
                fleet.signed(1, &["cat", "cy"], Decision::Register(waiting.clone().into()));
            fleet.change(waiting.clone()).unwrap();
            fleet.change(back.clone()).unwrap();
            if is_under_rules_6 {
                fleet.bring_in_rules_7();
            }
            assert_eq!(fleet.decide(0, motion), Err(Refusal::Overtaken));
            assert_eq!(fleet.submit(1, signed), Err(Refusal::Overtaken));
            fleet.change(waiting.clone()).unwrap();
        }
    }
}

#[test]
fn a_revocation_ends_no_key_that_was_enrolled_after_it_was_signed() {
    for is_signed_first in [false, true] {
        let mut fleet = Fleet::with(&founding());
        // Its node is cut off, and knows only the first key.
        let (mut revocation, _) = fleet.draft(3, Decision::Revoke { person: "ada".into() });
        let (person, key) = ("ada".to_string(), public("new"));
        fleet.decide(1, Decision::OfferKey { person: person.clone(), key: key.clone() }).unwrap();
        fleet.ask(0, &["ada:new", "cat", "cy"], Decision::Enrol { person, key }).unwrap();
        if !is_signed_first {
            revocation.consent.as_mut().unwrap().at = fleet.time;
        }
        fleet.sign_as_person(3, "cat", &mut revocation);
        assert_eq!(
            fleet.submit(3, revocation).err(),
            is_signed_first.then_some(Refusal::Overtaken),
            "signed first: {is_signed_first}"
        );
    }
}

#[test]
fn setting_the_time_lets_no_earlier_revocation_end_a_later_key() {
    let mut fleet = Fleet::with(&founding());
    let (mut revocation, _) = fleet.draft(3, Decision::Revoke { person: "ada".into() });
    let (person, key) = ("ada".to_string(), public("new"));
    fleet.decide(1, Decision::OfferKey { person: person.clone(), key: key.clone() }).unwrap();
    fleet.ask(0, &["ada:new", "cat", "cy"], Decision::Enrol { person, key }).unwrap();
    fleet.enact(tidewatch_ledger::Act::SetTime { to: fleet.time }).unwrap();
    fleet.sign_as_person(3, "cat", &mut revocation);
    assert_eq!(fleet.submit(3, revocation), Err(Refusal::Overtaken));
}

#[test]
fn a_revocation_that_names_no_key_spares_a_later_key_under_rules_8_but_not_under_rules_7() {
    for is_under_rules_7 in [true, false] {
        let mut fleet = Fleet::with(&founding());
        if is_under_rules_7 {
            fleet = Fleet::on_rules_6(&founding());
            fleet.bring_in_rules_7();
        }
        fleet.ask(0, &["cat"], Decision::Revoke { person: "ada".into() }).unwrap();
        let (mut revocation, _) = fleet.draft(3, Decision::Revoke { person: "ada".into() });
        let (person, key) = ("ada".to_string(), public("new"));
        fleet.decide(1, Decision::OfferKey { person: person.clone(), key: key.clone() }).unwrap();
        fleet.ask(0, &["ada:new", "cat", "cy"], Decision::Enrol { person, key }).unwrap();
        fleet.sign_as_person(3, "cat", &mut revocation);
        assert_eq!(
            fleet.submit(3, revocation).err(),
            (!is_under_rules_7).then_some(Refusal::Overtaken)
        );
        let key = &fleet.ledger.register().unwrap().person("ada").unwrap().key;
        assert_eq!(key.is_none(), is_under_rules_7);
    }
}
