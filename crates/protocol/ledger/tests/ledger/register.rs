use std::collections::BTreeSet;

use tidewatch_fleet::{Height, codec, trial};
use tidewatch_ledger::{
    Act, Amendment, Decision, Flaw, Ledger, Person, Refusal, Register, Role, Turbine,
};

use crate::fleet::{Fleet, dispatch, lockout};
use crate::site::{founding, person, public, turbine};

fn adding(turbine: Turbine) -> Amendment {
    Amendment { turbines: vec![turbine], ..Amendment::default() }
}

fn amend(fleet: &mut Fleet, amendment: Amendment) -> Result<(), Refusal> {
    fleet.ask(0, &["cat", "cy"], Decision::Register(Box::new(amendment))).map(drop)
}

#[test]
fn only_known_names_are_taken_and_each_in_one_spelling() {
    let mut fleet = Fleet::with(&founding());
    assert_eq!(
        fleet.ask(0, &["sam"], lockout("banana")),
        Err(Refusal::UnknownTurbine { name: "banana".into() })
    );
    let id = fleet.ask(0, &["sam"], lockout("t-2")).unwrap();
    assert_eq!(fleet.live().turbine, "T002");
    assert_eq!(
        fleet.ask(0, &["sam"], dispatch(id, "C9")),
        Err(Refusal::UnknownCrew { name: "C9".into() })
    );
    assert_eq!(fleet.decide(0, lockout("T001")), Err(Refusal::SignatureNeeded));
}

#[test]
fn an_unsound_register_is_refused_whole() {
    let people = |people: Person| Amendment { people: vec![people], ..Amendment::default() };
    let roster = trial::genesis(&[1]).roster();
    let register = Register::default().amended(&founding(), &roster).unwrap();
    for (amendment, expected) in [
        (adding(turbine("T-1", true)), Flaw::Duplicate),
        (adding(turbine("T\u{422}", true)), Flaw::BadName),
        (adding(Turbine { position: (91_000_000, 0), ..turbine("T3", true) }), Flaw::BadPosition),
        (adding(Turbine { platform: None, ..turbine("T3", true) }), Flaw::NoPlatform),
        (
            adding(Turbine { platform: Some("p9".into()), ..turbine("T3", true) }),
            Flaw::NoSuchMember,
        ),
        (
            people(Person { key: Some(public("cat")), ..person("kit", Role::Controller) }),
            Flaw::BadKey,
        ),
        (
            people(Person { crew: Some("C9".into()), ..person("kit", Role::Technician) }),
            Flaw::Unknown,
        ),
    ] {
        let verdict = register.amended(&amendment, &roster).map(drop);
        assert!(
            matches!(verdict, Err(Refusal::UnsoundRegister { flaw, .. }) if flaw == expected),
            "{verdict:?}"
        );
    }
}

#[test]
fn controllers_change_it_but_not_keys_nor_what_a_lockout_relies_on() {
    let (mut fleet, id, _) = Fleet::at_work();
    fleet.lock_on(id, "ada");
    amend(&mut fleet, adding(turbine("T003", false))).unwrap();
    fleet.ask(0, &["sue"], lockout("T3")).unwrap();

    let none = Amendment::default;
    for (amendment, name) in [
        (adding(turbine("T002", true)), "T002"),
        (Amendment { remove_turbines: vec!["T2".into()], ..none() }, "T002"),
        (Amendment { remove_crews: vec!["C1".into()], ..none() }, "C1"),
        (Amendment { remove_people: vec!["ADA".into()], ..none() }, "ada"),
    ] {
        let in_use = Refusal::UnsoundRegister { name: name.into(), flaw: Flaw::InUse };
        assert_eq!(amend(&mut fleet, amendment), Err(in_use));
    }
    let with_key = Amendment { people: vec![person("kit", Role::Supervisor)], ..none() };
    assert_eq!(amend(&mut fleet, with_key.clone()), Err(Refusal::StewardsOnly));
    fleet.enact(Act::Register(Box::new(with_key))).unwrap();
    fleet.ask(0, &["kit"], lockout("T1")).unwrap();
}

#[test]
fn a_large_register_keeps_its_pieces_through_a_days_work_and_most_through_a_change() {
    let mut large = founding();
    large.turbines.extend((3..1500).map(|it| turbine(&format!("T{it:04}"), true)));
    large.people.extend((0..3000).map(|it| person(&format!("worker{it}"), Role::Technician)));
    let mut fleet = Fleet::with(&large);
    let mut known = BTreeSet::new();
    let mut new_pieces = |fleet: &Fleet| {
        let (hashes, bytes): (Vec<_>, Vec<_>) = fleet.ledger.pieces().into_iter().unzip();
        assert!(fleet.ledger.checkpoint(Height::default()).lists(&hashes));
        assert!(codec::decode::<Ledger>(&bytes.concat()).unwrap() == fleet.ledger);
        hashes.into_iter().filter(|hash| known.insert(*hash)).count()
    };
    assert!(new_pieces(&fleet) > 30);
    fleet.ask(0, &["sam"], lockout("T700")).unwrap();
    assert_eq!(new_pieces(&fleet), 1);
    amend(&mut fleet, adding(turbine("T700b", true))).unwrap();
    assert!((2..=4).contains(&new_pieces(&fleet)));
}
