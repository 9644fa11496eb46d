//! A retraction bars its turbine until someone who may has knowingly answered it.

use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Amendment, Decision, Person, Refusal, Request, Retracted, Role, Turbine};

use crate::fleet::{Boardable, DAY, Fleet, dispatch, lockout, retraction};
use crate::proving_dead::proving;
use crate::site::{PLATFORM, founding, person, turbine};

const VESSEL: u16 = 3;
const HOUR: Duration = Duration::from_secs(3600);

fn by_id(id: Hash) -> Decision {
    Decision::Retraction(Retracted::Lockout(id))
}

fn rows(turbines: Vec<Turbine>, removed: &[&str]) -> Amendment {
    let remove_turbines = removed.iter().map(|it| it.to_string()).collect();
    Amendment { turbines, remove_turbines, ..Amendment::default() }
}

impl Fleet {
    /// It names the last retraction of the one live lockout.
    pub fn word(&self, source: Option<&str>) -> Decision {
        let (lockout, after) = (self.live().id, self.live().retraction);
        Decision::Isolation { lockout, after, source: source.map(String::from) }
    }

    pub fn plant_answers(&mut self) -> Result<(), &'static str> {
        self.decide(PLATFORM, self.word(Some("mqtt"))).map(drop).map_err(|it| it.code())
    }

    pub fn say_by_hand(&mut self, via: u16, decision: Decision) -> Result<Hash, Refusal> {
        self.submit(via, Request::by("desk", decision).by_hand())
    }

    pub fn send_crew(&mut self, turbine: &str) {
        let id = self.ask(0, &["sam"], lockout(turbine)).unwrap();
        self.ask(0, &["sam"], dispatch(id, "C1")).unwrap();
    }

    pub fn end_work(&mut self) {
        let (lockout, dispatch) = (self.live().id, self.live().dispatch.as_ref().unwrap().id);
        self.ask(0, &["sam"], Decision::Clear { dispatch }).unwrap();
        self.ask(0, &["sam"], Decision::Release { lockout }).unwrap();
    }

    /// Only a supervisor lifts it, and it is then gone for good.
    #[track_caller]
    fn assert_a_person_bars(&mut self, turbine: &str) {
        self.send_crew(turbine);
        assert!(self.live().is_barred());
        assert_eq!(self.plant_answers(), Err("reported_live"));
        self.ask(PLATFORM, &["sam"], self.word(None)).unwrap();
        assert!(self.live().is_safe_to_board());
        self.end_work();
        self.send_crew(turbine);
        assert!(!self.live().is_barred() && !self.ledger.is_retracted(turbine));
        self.plant_answers().unwrap();
        self.end_work();
    }
}

#[test]
fn it_is_a_persons_with_no_signature_or_a_bad_one() {
    for signers in [&[][..], &["adda:ada"], &["sam:ada"]] {
        let mut fleet = Fleet::with(&founding());
        fleet.ask(PLATFORM, signers, retraction("T002")).unwrap();
        fleet.assert_a_person_bars("T002");
    }
    let (mut fleet, ..) = Fleet::at_work();
    fleet.say_by_hand(PLATFORM, retraction("T002")).unwrap();
    assert_eq!(fleet.live().reported_by.as_deref(), Some("desk at p001"));
    fleet.decide(PLATFORM, retraction("t-2")).unwrap();
    assert_eq!(fleet.plant_answers(), Err("reported_live"));
    fleet.end_work();
    fleet.assert_a_person_bars("T002");
}

#[test]
fn the_mark_of_a_person_gives_a_node_no_say_over_anothers_turbine() {
    let (mut fleet, id, crew) = Fleet::safe_at_work();
    for decision in [retraction("T002"), by_id(id), by_id(crew), by_id(Hash([7; 32]))] {
        let request = Request::by("desk", decision.clone()).by_hand();
        let screened = fleet.ledger.screen_draft(MemberId(VESSEL), &request, fleet.time, [].iter());
        assert_eq!(screened, Err(Refusal::NotPlatform));
        assert_eq!(fleet.say_by_hand(VESSEL, decision), Err(Refusal::NotPlatform));
    }
    assert!(fleet.live().is_safe_to_board());
}

#[test]
fn whoever_answers_one_from_before_the_lockout_must_name_it() {
    let mut fleet = Fleet::with(&founding());
    fleet.ask(VESSEL, &["ada"], retraction("T002")).unwrap();
    let lockout = fleet.ask(0, &["sam"], lockout("T002")).unwrap();
    assert_eq!(fleet.live().retraction, Some(fleet.ledger.position()));
    let blind = Decision::Isolation { lockout, after: None, source: None };
    assert_eq!(fleet.ask(PLATFORM, &["sam"], blind), Err(Refusal::Superseded));
    let blind = Decision::ProveDead { lockout, after: None, person: "sam".into(), lasts: HOUR };
    assert_eq!(fleet.ask(VESSEL, &["sam", "cat"], blind), Err(Refusal::Superseded));
}

#[test]
fn a_proving_only_suspends_it() {
    let (mut fleet, ..) = Fleet::at_work();
    fleet.ask(VESSEL, &["ada"], retraction("T002")).unwrap();
    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    assert!(fleet.live().boarding(fleet.time).is_some() && !fleet.live().is_barred());
    assert_eq!(fleet.plant_answers(), Err("reported_live"));
    fleet.end_work();
    fleet.assert_a_person_bars("T002");

    fleet.send_crew("T002");
    fleet.decide(PLATFORM, retraction("T002")).unwrap();
    fleet.ask(VESSEL, &["sam", "cat"], proving(&fleet, "sam")).unwrap();
    fleet.end_work();
    fleet.send_crew("T002");
    assert!(!fleet.live().is_safe_to_board());
    fleet.plant_answers().unwrap();
    assert!(fleet.live().is_safe_to_board());
}

#[test]
fn it_follows_its_turbine_through_every_spelling() {
    for spellings in [
        &["A01-02", "A0102"][..],
        &["A0102", "A01-02"],
        &["A01-02", "A1-2"],
        &["A12", "A01-02", "A0102"],
    ] {
        let turbines = vec![turbine(spellings[0], false)];
        let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
        fleet.ask(VESSEL, &["ada"], retraction(spellings[0])).unwrap();
        for pair in spellings.windows(2) {
            fleet.change(rows(vec![turbine(pair[1], false)], &pair[..1])).unwrap();
        }
        fleet.assert_a_person_bars(spellings.last().unwrap());
    }
}

#[test]
fn a_name_that_becomes_two_rows_bars_each_until_its_own_word() {
    let turbines = vec![turbine("A01-02", false)];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    fleet.ask(VESSEL, &["ada"], retraction("A01-02")).unwrap();
    fleet.change(rows(vec![turbine("A12", false), turbine("A0102", false)], &["A01-02"])).unwrap();
    fleet.assert_a_person_bars("A12");
    fleet.assert_a_person_bars("A0102");
}

#[test]
fn one_that_rules_6_left_under_an_old_spelling_stands_and_can_be_lifted() {
    let founding = Amendment { turbines: vec![turbine("A01-02", false)], ..founding() };
    let mut fleet = Fleet::on_rules_6(&founding);
    fleet.ask(VESSEL, &["ada"], retraction("A01-02")).unwrap();
    fleet.change(rows(vec![turbine("A0102", false)], &["A01-02"])).unwrap();
    fleet.bring_in_rules_7();
    fleet.assert_a_person_bars("A0102");
}

#[test]
fn a_turbine_that_has_left_its_platform_is_barred_until_a_word() {
    let at = |platform: Option<&str>| {
        let platform = platform.map(String::from);
        rows(vec![Turbine { platform, position: (1, 1), ..turbine("T002", false) }], &[])
    };
    for (changes, needs_word) in [
        (vec![at(Some("p001"))], false),
        (vec![at(Some("p002"))], true),
        (vec![at(None)], true),
        (vec![at(Some("p002")), at(Some("p001"))], true),
        (vec![rows(Vec::new(), &["T002"]), at(Some("p001"))], true),
    ] {
        let mut fleet = Fleet::with(&founding());
        changes.iter().for_each(|it| _ = fleet.change(it.clone()).unwrap());
        assert_eq!(fleet.ledger.is_retracted("T002"), needs_word, "{changes:?}");
        fleet.send_crew("T002");
        assert!(!fleet.live().is_safe_to_board());
    }
}

#[test]
fn the_id_of_any_live_grant_names_its_turbine() {
    for grant in 0..3 {
        let (mut fleet, id, _) = Fleet::at_work();
        fleet.lock_on(id, "bo");
        let mut digits = fleet.live().grants().nth(grant).unwrap();
        digits.0[6..].fill(0);
        let mut request = Request::by("desk", by_id(digits)).by_hand();
        fleet.sign_as_person(VESSEL, "ada", &mut request);
        fleet.submit(VESSEL, request).unwrap();
        assert_eq!(fleet.live().reported_by.as_deref(), Some("ada"));
    }
}

#[test]
fn one_that_bars_nothing_is_refused() {
    let (mut fleet, ..) = Fleet::at_work();
    assert_eq!(fleet.ask(VESSEL, &["ada"], by_id(Hash([7; 32]))), Err(Refusal::NoSuchLockout));

    let mut trial = Fleet::of(4);
    let lockout = trial.decide(0, lockout("T1")).unwrap();
    trial.decide(0, Decision::Release { lockout }).unwrap();
    assert_eq!(trial.decide(1, by_id(lockout)), Err(Refusal::NoSuchLockout));
}

#[test]
fn its_record_names_no_turbine_that_it_did_not_bar() {
    let anothers = Turbine { platform: Some("p002".into()), ..turbine("A12", false) };
    let turbines = vec![anothers, turbine("A0102", false)];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    fleet.send_crew("A12");
    fleet.decide(PLATFORM, retraction("A01-02")).unwrap();
    let scope = &fleet.entries.last().unwrap().scope;
    assert_eq!((scope.turbine.as_deref(), &scope.crew), (Some("A0102"), &None));
}

#[test]
fn a_key_that_had_ended_bars_only_where_its_owner_is_at_work_and_only_for_a_month() {
    for (name, turbine, waits, counts) in [
        ("ada", "T002", DAY, true),
        ("bo", "T002", DAY, true),
        ("sam", "T002", DAY, true),
        ("sue", "T002", DAY, false),
        ("ada", "T001", DAY, false),
        ("ada", "T002", DAY * 31, false),
    ] {
        let (mut fleet, id, _) = Fleet::at_work();
        let ada = Person { crew: Some("C1".into()), key: None, ..person("ada", Role::Technician) };
        fleet.change(Amendment { people: vec![ada], ..Amendment::default() }).unwrap();
        fleet.lock_on(id, "bo");
        fleet.ask(0, &["cat"], Decision::Revoke { person: name.into() }).unwrap();
        fleet.wait(waits);
        let report = fleet.signed(VESSEL, &[name], retraction(turbine));
        assert_eq!(fleet.submit(VESSEL, report.clone()).is_ok(), counts, "{name} on {turbine}");
        assert_eq!(fleet.ledger.is_retracted(turbine), counts);
        assert!(fleet.submit(VESSEL, report).is_err());
    }
}

#[test]
fn a_signed_word_takes_a_supervisor_and_may_always_have_one() {
    let (mut fleet, ..) = Fleet::at_work();
    assert_eq!(fleet.ask(PLATFORM, &["ada"], fleet.word(None)), Err(Refusal::NotSupervisor));
    assert_eq!(fleet.ask(VESSEL, &["sam"], fleet.word(None)), Err(Refusal::NotPlatform));
    fleet.ask(PLATFORM, &["sam"], fleet.word(None)).unwrap();
}

#[test]
fn with_no_register_a_persons_is_lifted_by_hand_and_not_by_a_plant() {
    let mut fleet = Fleet::of(4);
    fleet.decide(0, lockout("T1")).unwrap();
    fleet.say_by_hand(1, retraction("T1")).unwrap();
    assert_eq!(fleet.plant_answers(), Err("reported_live"));
    fleet.decide(1, fleet.word(None)).unwrap();
    assert_eq!(fleet.plant_answers(), Ok(()));
}

#[test]
fn with_no_register_no_word_hides_another_members() {
    for (first, second) in [(Some("mqtt"), None), (Some("mqtt"), Some("opcua")), (None, None)] {
        let mut fleet = Fleet::of(4);
        fleet.decide(0, lockout("T1")).unwrap();
        fleet.decide(1, fleet.word(first)).unwrap();
        let refusal = Refusal::AnothersWord { member: "p002".into() };
        assert_eq!(fleet.decide(2, fleet.word(second)), Err(refusal));
        fleet.decide(1, fleet.word(second)).unwrap();
        fleet.say_by_hand(2, retraction("T1")).unwrap();
        fleet.decide(2, fleet.word(None)).unwrap();
    }
}

#[test]
fn the_platform_that_a_turbine_has_left_can_retract_it_for_a_month_and_give_no_word() {
    for (waits, counts) in [(DAY * 29, true), (DAY * 31, false)] {
        let mut fleet = Fleet::with(&founding());
        let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
        fleet.change(rows(vec![moved], &[])).unwrap();
        fleet.wait(waits);
        fleet.send_crew("T002");
        assert_eq!(fleet.plant_answers(), Err("not_platform"));
        fleet.decide(1, fleet.word(None)).unwrap();
        assert_eq!(fleet.decide(VESSEL, retraction("T002")), Err(Refusal::NotPlatform));
        assert_eq!(fleet.decide(PLATFORM, retraction("t-2")).is_ok(), counts);
        assert_eq!(fleet.live().is_safe_to_board(), !counts);
    }
}

#[test]
fn so_it_can_by_an_id_that_nobody_knows() {
    for (waits, counts) in [(DAY * 29, true), (DAY * 31, false)] {
        let mut fleet = Fleet::with(&founding());
        let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
        fleet.change(rows(vec![moved], &[])).unwrap();
        fleet.wait(waits);
        fleet.send_crew("T002");
        fleet.decide(1, fleet.word(None)).unwrap();
        let by_a_slip = by_id(Hash([0xab; 32]));
        assert!(fleet.decide(VESSEL, by_a_slip.clone()).is_err());
        assert!(fleet.live().is_safe_to_board());
        _ = fleet.decide(PLATFORM, by_a_slip);
        assert_eq!(fleet.live().is_safe_to_board(), !counts);
    }
}

#[test]
#[should_panic(expected = "it is still safe to board")] // Open: moves-1
fn nor_is_its_retraction_lost_to_a_longer_cut() {
    let mut fleet = Fleet::with(&founding());
    let pending = fleet.sign(PLATFORM, retraction("T002"));
    let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
    fleet.change(rows(vec![moved], &[])).unwrap();
    fleet.wait(DAY * 31);
    fleet.send_crew("T002");
    fleet.decide(1, fleet.word(None)).unwrap();
    assert_eq!(fleet.order(&[&pending]).len(), 1);
    assert!(!fleet.live().is_safe_to_board(), "it is still safe to board");
}
