//! What the ledger keeps so that every node raises the same alarms of NOT isolated.

use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_ledger::{Act, Amendment, Decision, Refusal, Turbine};

use crate::fleet::{DAY, Fleet, MINUTE, keys, retraction};
use crate::site::{PLATFORM, founding, turbine};

const VESSEL: u16 = 3;

/// T1 to T20 are all of one platform.
fn farm() -> Fleet {
    let turbines = (1..=20).map(|number| turbine(&format!("T{number}"), true)).collect();
    Fleet::with(&Amendment { turbines, ..founding() })
}

fn bar(fleet: &mut Fleet, via: u16, signers: &[&str], count: usize) {
    for number in 1..=count {
        fleet.ask(via, signers, retraction(&format!("t-{number}"))).unwrap();
    }
}

fn mass_bars(fleet: &Fleet) -> Vec<(MemberId, usize)> {
    fleet.ledger.mass_bars().map(|(member, turbines)| (member, turbines.len())).collect()
}

fn unheeded(fleet: &Fleet) -> Vec<&str> {
    fleet.ledger.unheeded().map(|(_, it)| it.turbine.as_str()).collect()
}

#[test]
fn a_member_is_named_at_its_seventeenth_bar_on_others_turbines_with_no_enrolled_key() {
    for signers in [&[][..], &["ada:thief"], &["sue"]] {
        let mut fleet = farm();
        fleet.ask(0, &["cat"], Decision::Revoke { person: "sue".into() }).unwrap();
        (0..2).for_each(|_| bar(&mut fleet, VESSEL, signers, 16));
        assert_eq!(mass_bars(&fleet), []);
        bar(&mut fleet, VESSEL, signers, 20);
        assert_eq!(mass_bars(&fleet), [(MemberId(VESSEL), 20)]);
        bar(&mut fleet, 2, signers, 17);
        assert_eq!(mass_bars(&fleet), [(MemberId(2), 17), (MemberId(VESSEL), 20)]);
    }
}

#[test]
fn bars_of_the_present_or_the_last_platform_or_of_an_enrolled_person_name_no_member() {
    let mut fleet = farm();
    bar(&mut fleet, PLATFORM, &[], 20);
    bar(&mut fleet, VESSEL, &["ada"], 20);
    let moved = |it: &Turbine| Turbine { platform: Some("p002".into()), ..it.clone() };
    let turbines = fleet.ledger.register().unwrap().turbines().map(moved).collect();
    fleet.change(Amendment { turbines, ..Amendment::default() }).unwrap();
    bar(&mut fleet, PLATFORM, &[], 20);
    assert_eq!(mass_bars(&fleet), []);
}

#[test]
fn a_member_is_named_until_its_bars_are_answered_or_the_stewards_have_dealt_with_it() {
    let endings: [fn(&mut Fleet); 2] = [
        |fleet| {
            fleet.send_crew("T17");
            fleet.ask(PLATFORM, &["sam"], fleet.word(None)).unwrap();
        },
        |fleet| {
            fleet.enact(Act::Remove { member: "p004".into() }).unwrap();
            assert_eq!(fleet.decide(VESSEL, retraction("T20")), Err(Refusal::NotAMember));
            fleet.enact(Act::Readmit { member: "p004".into(), keys: keys(9), weight: 1 }).unwrap();
        },
    ];
    for end in endings {
        let mut fleet = farm();
        bar(&mut fleet, VESSEL, &[], 17);
        fleet.wait(DAY * 400);
        fleet.enact(Act::Remove { member: "p003".into() }).unwrap();
        assert_eq!(mass_bars(&fleet), [(MemberId(VESSEL), 17)]);
        fleet.enact(Act::Readmit { member: "p003".into(), keys: keys(8), weight: 1 }).unwrap();
        end(&mut fleet);
        assert_eq!(mass_bars(&fleet), []);
        assert!(fleet.ledger.is_retracted("T1"));
    }
}

fn with_a_removed_members_retraction() -> Fleet {
    let mut fleet = farm();
    fleet.enact(Act::Remove { member: "p004".into() }).unwrap();
    assert_eq!(fleet.say_by_hand(VESSEL, retraction("t-1")), Err(Refusal::NotAMember));
    fleet
}

#[test]
fn a_persons_refused_retraction_stands_until_a_person_bars_that_turbine() {
    let mut fleet = with_a_removed_members_retraction();
    fleet.decide(PLATFORM, retraction("T1")).unwrap();
    fleet.say_by_hand(1, retraction("T2")).unwrap();
    assert_eq!(unheeded(&fleet), ["T1"]);
    fleet.say_by_hand(1, retraction("T1")).unwrap();
    assert!(unheeded(&fleet).is_empty());
}

#[test]
fn a_refused_retraction_stands_for_a_shift_whichever_way_the_time_is_set() {
    for set in [Timestamp::before, Timestamp::after] {
        let mut fleet = with_a_removed_members_retraction();
        let to = set(fleet.time, DAY);
        fleet.enact(Act::SetTime { to }).unwrap();
        fleet.time = to.after(DAY / 2 - MINUTE);
        fleet.order(&[]);
        assert_eq!(unheeded(&fleet), ["T1"]);
        fleet.wait(MINUTE * 2);
        fleet.order(&[]);
        assert!(unheeded(&fleet).is_empty());
    }
}

#[test]
fn no_number_of_refused_retractions_pushes_out_another_or_grows_the_ledger() {
    let mut fleet = with_a_removed_members_retraction();
    for number in 0..100 {
        let made_up = retraction(&format!("X{number}"));
        assert!(fleet.decide(VESSEL, made_up.clone()).is_err());
        assert!(fleet.say_by_hand(VESSEL, made_up).is_err());
        assert!(fleet.say_by_hand(1, retraction("X0")).is_err());
    }
    assert!(unheeded(&fleet).contains(&"T1"));
    assert_eq!(unheeded(&fleet).len(), 2 * 16 + 1);
    assert_eq!(fleet.ledger.unheeded().filter(|it| it.1.stands_for_more).count(), 2);
}
