//! The ledger remembers that a turbine has a plant, and a lockout inherits that plant's bar.

use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Amendment, Decision, Flaw, PROVED_DEAD_MAX, Refusal, Request};

use crate::fleet::{Fleet, lockout, retraction};
use crate::refounding::draft;
use crate::site::{PLATFORM, founding};

fn saying(has_a_plant: bool) -> Amendment {
    Amendment { plants: vec![("T002".into(), has_a_plant)], ..Amendment::default() }
}

fn report(lockout: Hash, after: Option<u64>, bridge: Option<&str>) -> Decision {
    Decision::Isolation { lockout, after, source: bridge.map(String::from) }
}

/// T002's plant has said NOT isolated, and T002 is then locked out.
fn locked_out_while_running() -> (Fleet, Hash) {
    let mut fleet = Fleet::with(&founding());
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    let id = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    (fleet, id)
}

#[test]
fn a_plants_first_report_marks_its_turbine_and_no_persons_report_does() {
    let (mut fleet, id, _) = Fleet::at_work();
    fleet.decide(PLATFORM, report(id, None, None)).unwrap();
    fleet.submit(PLATFORM, Request::by("desk", retraction("T001")).by_hand()).unwrap();
    assert_eq!(["T001", "T002"].map(|it| fleet.ledger.has_a_plant(it)), [None, None]);
    fleet.decide(PLATFORM, report(id, None, Some("bridge"))).unwrap();
    fleet.decide(PLATFORM, retraction("t-1")).unwrap();
    assert_eq!(["T001", "T002"].map(|it| fleet.ledger.has_a_plant(it)), [Some(true); 2]);
    assert!(fleet.ledger.needs_its_plant(fleet.live()));
}

#[test]
fn a_manual_report_or_a_proving_must_name_the_plants_bar_from_before_the_lockout() {
    let manual = |lockout, after| (&[][..], report(lockout, after, None));
    let proving = |lockout, after| {
        let (person, lasts) = ("sam".into(), PROVED_DEAD_MAX);
        (&["sam", "cat"][..], Decision::ProveDead { lockout, after, person, lasts })
    };
    for answer in [manual, proving] {
        let (mut fleet, id) = locked_out_while_running();
        let position = fleet.ledger.position();
        assert_eq!(fleet.ledger.bar_to_answer(fleet.live()), Some(position));
        let verdicts = [None, Some(position - 1), Some(position)].map(|after| {
            let (signers, decision) = answer(id, after);
            fleet.ask(PLATFORM, signers, decision).map(drop)
        });
        assert_eq!(verdicts, [Err(Refusal::Superseded), Err(Refusal::Superseded), Ok(())]);
    }
}

#[test]
fn a_plant_answers_its_own_bar_from_before_the_lockout_by_naming_the_lockout() {
    let (mut fleet, id) = locked_out_while_running();
    assert!(!fleet.live().is_barred(), "a crew that waits alongside would page");
    fleet.decide(PLATFORM, report(id, None, Some("bridge"))).unwrap();
}

#[test]
fn only_controllers_remove_the_mark_of_a_plant_and_not_under_a_lockout() {
    let (mut fleet, id) = locked_out_while_running();
    let in_use = Refusal::UnsoundRegister { name: "T002".into(), flaw: Flaw::InUse };
    assert_eq!(fleet.change(saying(false)), Err(in_use));
    fleet.ask(0, &["sam"], Decision::Release { lockout: id }).unwrap();
    let refounding = draft(&fleet, &["p003", "p004"]);
    let mut fleet = fleet.followed_by(refounding);
    assert_eq!(fleet.ledger.has_a_plant("T002"), Some(true));
    fleet.change(saying(false)).unwrap();
    assert_eq!(fleet.ledger.has_a_plant("T002"), Some(false));
    fleet.change(saying(true)).unwrap();
    assert_eq!(fleet.ledger.has_a_plant("T002"), Some(true));
}

#[test]
fn the_move_to_rules_9_ends_no_report_and_binds_only_later_lockouts_to_their_plants() {
    let mut fleet = Fleet::on_rules(8, &founding());
    fleet.send_crew("T002");
    fleet.decide(PLATFORM, report(fleet.live().id, None, None)).unwrap();
    let basis = fleet.ledger.basis_to_board(fleet.live(), fleet.time);
    let unknown = fleet.signed(0, &["cat", "cy"], Decision::Register(saying(true).into()));
    let verdict = fleet.ledger.screen(MemberId(0), &unknown, fleet.time, [].into_iter());
    assert_eq!(verdict, Err(Refusal::NeedsRules9));

    fleet.bring_in(9);
    fleet.change(saying(true)).unwrap();
    assert!(basis.is_some() && fleet.ledger.basis_to_board(fleet.live(), fleet.time) == basis);
    assert!(!fleet.ledger.needs_its_plant(fleet.live()));
    fleet.end_work();
    fleet.send_crew("T002");
    assert!(fleet.ledger.needs_its_plant(fleet.live()));
}
