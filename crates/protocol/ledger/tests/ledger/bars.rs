//! A retraction bars its turbine until someone who may has knowingly answered it.

use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId};
use tidewatch_ledger::{Amendment, Decision, Refusal, Request, Retracted, Turbine};

use crate::fleet::{Boardable, DAY, Fleet, dispatch, lockout, retraction};
use crate::proving_dead::proving;
use crate::site::{PLATFORM, founding, turbine};

const VESSEL: u16 = 3;
const HOUR: Duration = Duration::from_secs(3600);

pub fn by_id(id: Hash) -> Decision {
    Decision::Retraction(Retracted::Lockout(id))
}

pub fn rows(turbines: Vec<Turbine>, removed: &[&str]) -> Amendment {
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
    pub fn assert_a_person_bars(&mut self, turbine: &str) {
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
fn a_retraction_with_no_signature_or_a_bad_one_is_a_persons_bar() {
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
fn a_proving_only_suspends_a_bar() {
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
fn a_bar_follows_its_turbine_through_every_spelling() {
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
fn a_name_that_becomes_two_rows_bars_each_until_its_own_report() {
    let turbines = vec![turbine("A01-02", false)];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    fleet.ask(VESSEL, &["ada"], retraction("A01-02")).unwrap();
    fleet.change(rows(vec![turbine("A12", false), turbine("A0102", false)], &["A01-02"])).unwrap();
    fleet.assert_a_person_bars("A12");
    fleet.assert_a_person_bars("A0102");
}

#[test]
fn a_bar_that_rules_6_left_under_an_old_spelling_stands_and_can_be_lifted() {
    let founding = Amendment { turbines: vec![turbine("A01-02", false)], ..founding() };
    let mut fleet = Fleet::on_rules_6(&founding);
    fleet.ask(VESSEL, &["ada"], retraction("A01-02")).unwrap();
    fleet.change(rows(vec![turbine("A0102", false)], &["A01-02"])).unwrap();
    fleet.bring_in_rules_7();
    fleet.assert_a_person_bars("A0102");
}

#[test]
fn a_turbine_that_has_left_its_platform_is_barred_until_a_report() {
    let at = |platform: Option<&str>| {
        let platform = platform.map(String::from);
        rows(vec![Turbine { platform, position: (1, 1), ..turbine("T002", false) }], &[])
    };
    for (changes, needs_report) in [
        (vec![at(Some("p001"))], false),
        (vec![at(Some("p002"))], true),
        (vec![at(None)], true),
        (vec![at(Some("p002")), at(Some("p001"))], true),
        (vec![rows(Vec::new(), &["T002"]), at(Some("p001"))], true),
    ] {
        let mut fleet = Fleet::with(&founding());
        changes.iter().for_each(|it| _ = fleet.change(it.clone()).unwrap());
        assert_eq!(fleet.ledger.is_retracted("T002"), needs_report, "{changes:?}");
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
fn a_retraction_that_bars_nothing_is_refused() {
    let (mut fleet, ..) = Fleet::at_work();
    assert_eq!(fleet.ask(VESSEL, &["ada"], by_id(Hash([7; 32]))), Err(Refusal::NoSuchLockout));

    let mut trial = Fleet::of(4);
    let lockout = trial.decide(0, lockout("T1")).unwrap();
    trial.decide(0, Decision::Release { lockout }).unwrap();
    assert_eq!(trial.decide(1, by_id(lockout)), Err(Refusal::NoSuchLockout));
}

#[test]
fn a_retractions_record_names_no_turbine_that_it_did_not_bar() {
    let anothers = Turbine { platform: Some("p002".into()), ..turbine("A12", false) };
    let turbines = vec![anothers, turbine("A0102", false)];
    let mut fleet = Fleet::with(&Amendment { turbines, ..founding() });
    fleet.send_crew("A12");
    fleet.decide(PLATFORM, retraction("A01-02")).unwrap();
    let scope = &fleet.entries.last().unwrap().scope;
    assert_eq!((scope.turbine.as_deref(), &scope.crew), (Some("A0102"), &None));
}

#[test]
fn a_key_that_has_ended_bars_any_turbine_however_long_ago_and_names_its_owner() {
    for (turbine, waits) in [("T002", DAY), ("T001", DAY), ("T002", DAY * 31)] {
        let (mut fleet, ..) = Fleet::at_work();
        fleet.ask(0, &["cat"], Decision::Revoke { person: "sue".into() }).unwrap();
        fleet.wait(waits);
        fleet.ask(VESSEL, &["sue"], retraction(turbine)).unwrap();
        let bars = Vec::from_iter(fleet.ledger.bars());
        assert_eq!(bars, [(&turbine.to_string(), Some("sue".into()))]);
        assert_eq!(fleet.ledger.last_signed("sue"), None, "a thief may have signed it");
    }
}

#[test]
fn a_signed_report_takes_a_supervisor_and_may_always_have_one() {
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
fn with_no_register_no_report_hides_another_members() {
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
fn a_retraction_that_waits_at_the_platform_that_its_turbine_has_left_bars_after_any_cut() {
    for waits in [DAY, DAY * 31, DAY * 400] {
        let mut fleet = Fleet::with(&founding());
        let pending = fleet.sign(PLATFORM, retraction("t-2"));
        let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
        fleet.change(rows(vec![moved], &[])).unwrap();
        fleet.wait(waits);
        fleet.send_crew("T002");
        assert_eq!(fleet.plant_answers(), Err("not_platform"));
        fleet.decide(1, fleet.word(None)).unwrap();
        assert_eq!(fleet.order(&[&pending]), [Ok(pending.id())]);
        assert!(!fleet.live().is_safe_to_board());
        // On a shared broker, both platforms go on hearing its plant.
        assert_eq!(fleet.decide(1, fleet.word(Some("mqtt"))).is_ok(), waits == DAY);
    }
}

#[test]
fn any_node_takes_a_plants_retraction_of_a_turbine_with_no_platform() {
    let turbines = vec![Turbine { platform: None, ..turbine("T003", false) }];
    let fleet = Fleet::with(&Amendment { turbines, ..founding() });
    assert_eq!(fleet.screen(VESSEL, retraction("T003"), &[]), Ok(()));
}

/// The order would grant it, and platforms may share a broker.
#[test]
fn a_node_screens_out_a_plants_retraction_of_a_turbine_that_is_not_or_was_not_lately_its_own() {
    let mut fleet = Fleet::with(&founding());
    let moved = Turbine { platform: Some("p002".into()), ..turbine("T002", false) };
    fleet.change(rows(vec![moved], &[])).unwrap();
    let takes =
        |fleet: &Fleet| [0, 1, 2].map(|it| fleet.screen(it, retraction("T002"), &[]).is_ok());
    assert_eq!(takes(&fleet), [true, true, false]);
    fleet.wait(DAY * 31);
    assert_eq!(takes(&fleet), [false, true, false]);
    let by_hand = Request::by("desk", retraction("T002")).by_hand();
    assert_eq!(fleet.ledger.screen(MemberId(2), &by_hand, fleet.time, [].iter()), Ok(()));
}
