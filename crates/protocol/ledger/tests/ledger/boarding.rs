//! Under rules 8 a permit takes a register, and an isolation report or a proving for this very
//! lockout.

use tidewatch_fleet::{Hash, Rules};
use tidewatch_ledger::{
    Act, Amendment, Basis, Decision, Ledger, Permit, Proof, ProofError, Refusal, Turbine,
};

use crate::fleet::{Boardable, Fleet, dispatch, lockout};
use crate::proofs::finality;
use crate::proving_dead::proving;
use crate::site::{PLATFORM, founding, turbine};

impl Fleet {
    /// What the last entry's permit rests on.
    pub fn last_permit(&self) -> Option<Basis> {
        Some(self.entries.last()?.scope.boarding.clone()?.isolated)
    }
}

#[test]
fn a_row_that_asks_for_no_report_gets_no_permit_without_one() {
    let (mut fleet, ..) = Fleet::at_work();
    assert_eq!((fleet.last_permit(), fleet.live().is_safe_to_board()), (None, false));
    fleet.plant_answers().unwrap();
    assert_eq!(fleet.last_permit(), Some(Basis::Platform));
}

#[test]
fn a_turbine_with_no_platform_needs_a_proving() {
    let turbines = vec![Turbine { platform: None, ..turbine("T003", false) }];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    fleet.send_crew("T003");
    assert_eq!(fleet.last_permit(), None);
    assert_eq!(fleet.plant_answers(), Err("not_platform"));
    fleet.ask(0, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    assert!(matches!(fleet.last_permit(), Some(Basis::ProvedDead(_))));
}

/// With a crew on the turbine, and an isolation report from the member that the register will name
/// as its platform.
fn trial_with_a_report(turbine: &str) -> (Fleet, Hash) {
    let mut fleet = Fleet::of(4);
    let id = fleet.decide(1, lockout(turbine)).unwrap();
    fleet.decide(1, dispatch(id, "C1")).unwrap();
    fleet.plant_answers().unwrap();
    (fleet, id)
}

#[test]
fn a_trial_fleet_grants_no_permit_even_on_a_report() {
    let (fleet, _) = trial_with_a_report("T001");
    assert!(!fleet.ledger.gives_permits());
    assert!(fleet.entries.iter().all(|it| it.scope.boarding.is_none()));
}

#[test]
fn a_report_from_before_the_register_ends_as_the_register_comes_in() {
    for name in ["T001", "T002", "Unlisted"] {
        let (mut fleet, id) = trial_with_a_report(name);
        let pending = fleet.word(None);
        fleet.enact(Act::Register(Box::new(founding()))).unwrap();
        assert!(fleet.ledger.gives_permits() && !fleet.live().is_safe_to_board());
        assert!(fleet.decide(PLATFORM, pending).is_err());
        fleet.lock_on(id, "ada");
        assert_eq!(fleet.last_permit(), None);
        assert_eq!(fleet.plant_answers().is_ok(), name != "Unlisted");
        assert_eq!(fleet.last_permit().is_some(), name != "Unlisted");
    }
}

#[test]
fn the_move_to_rules_8_ends_every_report_and_proving_and_those_that_are_pending() {
    let before: [fn(&mut Fleet); 3] = [
        |_| {},
        |fleet| _ = fleet.decide(PLATFORM, fleet.word(None)).unwrap(),
        |fleet| _ = fleet.ask(0, &["sam", "cat"], proving(fleet, "sam")).unwrap(),
    ];
    for (rules, happen) in [6, 7].into_iter().flat_map(|it: Rules| before.map(|then| (it, then))) {
        let mut fleet = Fleet::on_rules(rules, &founding());
        fleet.send_crew("T002");
        happen(&mut fleet);
        assert!(fleet.last_permit().is_some());
        let pending = fleet.word(None);
        fleet.bring_in(8);
        assert!(!fleet.ledger.gives_permits(), "older programs judge this head too");

        assert_eq!(fleet.order(&[]), []);
        assert!(fleet.ledger.gives_permits() && !fleet.live().is_safe_to_board());
        assert_eq!(fleet.decide(PLATFORM, pending), Err(Refusal::Superseded));
        // Rules 6 may have dropped a person's NOT isolated, so the first report since is by hand.
        assert_eq!(fleet.plant_answers().is_ok(), rules == 7);
        fleet.decide(PLATFORM, fleet.word(None)).unwrap();
        assert_eq!(fleet.last_permit(), Some(Basis::Platform));
        fleet.order(&[]);
        assert!(fleet.live().is_safe_to_board());
        let json = serde_json::to_string(&fleet.ledger).unwrap();
        assert!(serde_json::from_str::<Ledger>(&json).unwrap() == fleet.ledger);
    }
}

#[test]
fn a_permit_that_rules_7_granted_with_no_report_does_not_verify() {
    let mut fleet = Fleet::on_rules(7, &founding());
    let verify = |fleet: &Fleet| {
        let Proof::Finality(proof) = finality(fleet, fleet.ledger.position()) else { panic!() };
        let permit = Permit::of(*proof);
        permit.verify(&fleet.crypto, fleet.genesis.roster()).map(|(_, it)| it.isolated.clone())
    };
    fleet.send_crew("T002");
    assert_eq!(fleet.last_permit(), Some(Basis::Unasked));
    assert_eq!(verify(&fleet), Err(ProofError::NotSafeToBoard));
    let word = Decision::Isolation { lockout: fleet.live().id, after: None, source: None };
    fleet.decide(PLATFORM, word).unwrap();
    assert_eq!(verify(&fleet), Ok(Basis::Platform));
}
