//! What rules 6 have dropped makes nothing safe under rules 7.

use tidewatch_fleet::{Genesis, MemberId, Rules, trial};
use tidewatch_ledger::{Act, Amendment, Basis, Decision, Ledger, Register, Role};

use crate::fleet::{Boardable, DAY, Fleet, lockout, retraction};
use crate::proving_dead::proving;
use crate::rules::announce;
use crate::site::{PLATFORM, founding, person, public, turbine};

impl Fleet {
    pub fn on_rules_6(founding: &Amendment) -> Fleet {
        Fleet::on_rules(6, founding)
    }

    pub fn on_rules(rules: Rules, founding: &Amendment) -> Fleet {
        let genesis = trial::genesis(&[1; 4]);
        let register = Register::default().amended(founding, &genesis.roster()).unwrap();
        Fleet::found(Genesis { rules, inheritance: Some(Ledger::endow(register)), ..genesis })
    }

    pub fn bring_in_rules_7(&mut self) {
        self.bring_in(7);
    }

    pub fn bring_in(&mut self, version: Rules) {
        (0..4).for_each(|member| announce(self, member, version));
        self.enact(Act::Rules { version }).unwrap();
        (0..4).for_each(|member| announce(self, member, version));
    }
}

#[test]
fn no_plant_lifts_an_operators_retraction_whatever_rules_6_made_of_it() {
    let then: [fn(&mut Fleet); 3] = [
        |_| {},
        |fleet| _ = fleet.ask(0, &["sam", "cat"], proving(fleet, "sam")).unwrap(),
        |fleet| fleet.plant_answers().unwrap(),
    ];
    for happen in then {
        let mut fleet = Fleet::on_rules_6(&founding());
        fleet.send_crew("T002");
        // Release 0.2.0 signs an operator's just as it does a plant's.
        fleet.decide(PLATFORM, retraction("T002")).unwrap();
        happen(&mut fleet);
        fleet.end_work();
        fleet.bring_in_rules_7();

        fleet.send_crew("T002");
        assert_eq!(fleet.plant_answers(), Err("reported_live"));
        assert!(!fleet.live().is_safe_to_board());
        fleet.decide(PLATFORM, fleet.word(None)).unwrap();
        fleet.end_work();
        fleet.send_crew("T002");
        assert_eq!(fleet.last_permit(), Some(Basis::Unasked));
        assert_eq!(fleet.plant_answers(), Ok(()));
    }
}

#[test]
fn no_plant_lifts_a_retraction_from_a_member_that_has_yet_to_announce_rules_7() {
    for has_announced in [false, true] {
        let mut fleet = Fleet::found(Genesis { rules: 6, ..trial::genesis(&[1; 5]) });
        fleet.decide(0, lockout("T1")).unwrap();
        fleet.bring_in_rules_7();
        fleet.decide(0, lockout("T2")).unwrap();
        if has_announced {
            announce(&mut fleet, 4, 7);
        }
        let said = fleet.ledger.readiness().said(MemberId(4), fleet.ledger.roster());
        assert_eq!(said, if has_announced { 7 } else { 6 });
        fleet.decide(4, retraction("T1")).unwrap();
        let live = fleet.ledger.lockout_on("T1").unwrap();
        let (lockout, after) = (live.id, live.retraction);
        let word = |source| Decision::Isolation { lockout, after, source };
        assert_eq!(fleet.screen(0, word(Some("mqtt".into())), &[]).is_ok(), has_announced);
        fleet.decide(0, word(None)).unwrap();
    }
}

#[test]
fn no_plant_lifts_an_operators_retraction_as_rules_7_begin_in_a_fleet_with_no_register() {
    for is_retracted in [true, false] {
        let mut fleet = Fleet::found(Genesis { rules: 6, ..trial::genesis(&[1; 4]) });
        fleet.decide(0, lockout("T1")).unwrap();
        if is_retracted {
            fleet.say_by_hand(PLATFORM, retraction("T1")).unwrap();
        }
        fleet.bring_in_rules_7();
        assert_eq!(fleet.screen(PLATFORM, fleet.word(Some("mqtt")), &[]).is_err(), is_retracted);
        assert_eq!(fleet.plant_answers().is_err(), is_retracted);
    }
}

/// As a node sends it that does not know whose the key is.
fn assert_a_fingerprint_retracts(mut fleet: Fleet) {
    fleet.send_crew("T002");
    let mut report = fleet.signed(3, &["ada"], retraction("T002"));
    report.consent.as_mut().unwrap().signatures[0].0 = public("ada").fingerprint();
    assert!(fleet.submit(3, report.clone()).is_ok(), "her NOT isolated is refused");
    assert_eq!(fleet.live().reported_by.as_deref(), Some("ada"));
    let _ = fleet.submit(3, report);
    assert!(fleet.entries.last().unwrap().scope.signed_by.is_empty());
}

#[test]
fn a_key_that_its_node_does_not_know_retracts_once() {
    assert_a_fingerprint_retracts(Fleet::with(&founding()));
}

#[test]
fn a_turbine_that_rules_6_never_knew_takes_its_plants_report() {
    let mut fleet = Fleet::on_rules_6(&founding());
    fleet.bring_in_rules_7();
    fleet
        .change(Amendment { turbines: vec![turbine("T020", true)], ..Amendment::default() })
        .unwrap();
    fleet.send_crew("T020");
    assert_eq!(fleet.plant_answers(), Ok(()));
    let copy: Ledger =
        serde_json::from_str(&serde_json::to_string(&fleet.ledger).unwrap()).unwrap();
    assert!(copy == fleet.ledger, "a refounding's file would lose the annex");
}

#[test]
fn no_row_brings_back_a_key_that_rules_6_forgot_if_it_had_signed() {
    let mut fleet = Fleet::on_rules_6(&founding());
    fleet.ask(0, &["ada"], retraction("T002")).unwrap();
    for name in ["ada", "bo"] {
        fleet.ask(0, &["cat"], Decision::Revoke { person: name.into() }).unwrap();
        fleet.wait(DAY * 31);
    }
    fleet.bring_in_rules_7();
    let rows = Amendment { people: vec![person("ada", Role::Technician)], ..Amendment::default() };
    assert!(fleet.enact(Act::Register(rows.into())).is_err());
}
