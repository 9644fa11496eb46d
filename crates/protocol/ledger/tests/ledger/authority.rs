//! A role, a key or a request that was taken away stays so, and takes nothing else along.

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Act, Amendment, Decision, Enclosed, Flaw, Person, Refusal, Role};

use crate::fleet::{DAY, Fleet};
use crate::site::{founding, person, public};

fn row(person: Person) -> Amendment {
    Amendment { people: vec![person], ..Amendment::default() }
}

fn technician(name: &str, crew: Option<&str>) -> Amendment {
    row(Person { crew: crew.map(String::from), key: None, ..person(name, Role::Technician) })
}

fn flawed(name: &str, flaw: Flaw) -> Result<Hash, Refusal> {
    Err(Refusal::UnsoundRegister { name: name.into(), flaw })
}

#[test]
fn no_row_brings_back_a_key_however_long_ago_it_ended() {
    let mut fleet = Fleet::with(&founding());
    let keyed = |name: &str, key: &str| {
        let person = Person { key: Some(public(key)), ..person(name, Role::Technician) };
        Act::Register(row(person).into())
    };
    fleet.ask(0, &["cat"], Decision::Revoke { person: "ada".into() }).unwrap();
    assert_eq!(fleet.enact(keyed("ada", "ada")), flawed("ada", Flaw::EndedKey));
    for key in ["second", "third", "third"] {
        fleet.wait(DAY * 100);
        fleet.enact(keyed("ada", key)).unwrap();
    }
    for (name, key) in [("ada", "ada"), ("ada", "second"), ("eve", "ada")] {
        assert_eq!(fleet.enact(keyed(name, key)), flawed(name, Flaw::EndedKey));
    }

    // The phone is found.
    fleet.enrol_again("ada");
    fleet.enact(keyed("ada", "ada")).unwrap();
}

#[test]
fn a_dispatcher_who_is_made_a_technician_clears_the_crew_but_sends_no_other() {
    let (mut fleet, _, dispatch) = Fleet::at_work();
    fleet.change(technician("sam", None)).unwrap();
    let relief = Decision::Relieve { dispatch, crew: "C2".into() };
    assert_eq!(fleet.ask(0, &["sam"], relief), Err(Refusal::NotSupervisor));
    fleet.ask(0, &["sam"], Decision::Clear { dispatch }).unwrap();
}

#[test]
fn the_register_does_not_change_who_is_on_a_permit() {
    let (mut fleet, id, _) = Fleet::at_work();
    let lock = fleet.lock_on(id, "ada");
    assert_eq!(fleet.change(technician("bo", Some("C1"))), flawed("ada", Flaw::InUse));
    fleet.change(technician("ada", Some("C1"))).unwrap();
    for crew in [Some("C2"), None] {
        assert_eq!(fleet.change(technician("ada", crew)), flawed("ada", Flaw::InUse));
    }
    fleet.ask(0, &["ada"], Decision::LockOff { lock }).unwrap();
    fleet.change(technician("ada", Some("C2"))).unwrap();
}

fn withdraw_handover(fleet: &mut Fleet, grant: Hash, to: &str) {
    let request = fleet.signed(0, &["sam"], Decision::Handover { grant, to: to.into() });
    let enclosed = Enclosed::of(&fleet.sign_request(0, request));
    fleet.ask(0, &["sam"], Decision::Withdraw(enclosed)).unwrap();
}

#[test]
fn a_withdrawal_voids_other_tries_with_its_aim_and_no_others() {
    let (mut fleet, grant, _) = Fleet::at_work();
    let [to_sue, to_cy] = ["sue", "cy"]
        .map(|to| fleet.signed(1, &["sam", to], Decision::Handover { grant, to: to.into() }));
    withdraw_handover(&mut fleet, grant, "SUE");
    assert_eq!(fleet.submit(1, to_sue).unwrap_err().code(), "taken_back");
    fleet.submit(1, to_cy).unwrap();
}

#[test]
fn many_aims_take_little_room_and_bring_no_try_back() {
    let (mut fleet, grant, _) = Fleet::at_work();
    let to_sue = Decision::Handover { grant, to: "sue".into() };
    let early = fleet.signed(1, &["sam", "sue"], to_sue.clone());
    withdraw_handover(&mut fleet, grant, "sue");
    (1..20).for_each(|it| withdraw_handover(&mut fleet, grant, &format!("nobody{it}")));
    let kept = &serde_json::json!(fleet.ledger)["work"]["retakes"]["kept"];
    assert_eq!(kept.as_array().unwrap().len(), 1);
    assert_eq!(fleet.submit(1, early), Err(Refusal::SignerTookBack));
    fleet.ask(1, &["sam", "sue"], to_sue).unwrap();
}

#[test]
fn a_withdrawal_is_too_late_once_another_try_has_done_the_same() {
    for kind in 0..6 {
        let (mut fleet, id, dispatch) = Fleet::at_work();
        let lock = if kind < 2 { fleet.lock_on(id, "ada") } else { Hash::ZERO };
        if kind == 5 {
            fleet.ask(0, &["sam"], Decision::Clear { dispatch }).unwrap();
        }
        let (signers, decision) = &[
            (&["ada"][..], Decision::LockOff { lock }),
            (&["cat", "cy"], fleet.overriding(&["ada"], None, false)),
            (&["sam"], Decision::Clear { dispatch }),
            (&["sam"], Decision::Relieve { dispatch, crew: "C2".into() }),
            (&["sam", "sue"], Decision::Handover { grant: id, to: "sue".into() }),
            (&["sam"], Decision::Dispatch { lockout: id, crew: "C2".into() }),
        ][kind];
        let first = fleet.signed(1, signers, decision.clone());
        let withdrawal = Decision::Withdraw(Enclosed::of(&fleet.sign_request(1, first)));
        let withdrawal = fleet.signed(1, &signers[..1], withdrawal);
        fleet.ask(2, signers, decision.clone()).unwrap();
        assert_eq!(fleet.submit(1, withdrawal), Err(Refusal::DoneOtherwise), "{decision:?}");
    }
}
