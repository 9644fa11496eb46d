use std::collections::HashMap;

use tidewatch_fleet::{Hash, trial};
use tidewatch_ledger::Declaration;
use tidewatch_ledger::trial::{declared, register};

use super::trails::{Step, Trail};
use super::*;

const ADA: &str = "person0";

fn minute(minute: u64) -> Timestamp {
    Timestamp(1_800_000_000_000 + minute * 60_000)
}

/// What is known of one person, by the minute.
#[derive(Default)]
struct Day {
    work: Work,
    trail: Trail,
    sightings: Vec<Arc<Declared>>,
    roll_calls: Vec<Arc<Declared>>,
}

impl Day {
    fn say(&mut self, at: u64, node: &str, says: Says) -> Arc<Declared> {
        let is_a_sighting = matches!(says, Says::Sighting { .. });
        let said =
            Arc::new(declared(Declaration { says, at: minute(at), node: node.into() }, "sam"));
        let list = if is_a_sighting { &mut self.sightings } else { &mut self.roll_calls };
        list.push(said.clone());
        list.sort_by_key(|it| it.at);
        said
    }

    fn start(&mut self, at: u64, node: &str, replaces: &[&Declared]) -> Arc<Declared> {
        self.say(
            at,
            node,
            Says::RollCall { reason: None, replaces: replaces.iter().map(|it| it.id).collect() },
        )
    }

    /// At the node of that name, unless it is ashore or unknown.
    fn see(&mut self, at: u64, place: &str, answers: &[&Declared]) -> Arc<Declared> {
        let (node, place) = match place {
            "ashore" => ("p001", ledger::Place::Ashore),
            "unknown" => ("p001", ledger::Place::Unknown),
            member => (member, ledger::Place::Member(member.into())),
        };
        let answers = answers.iter().map(|it| it.seal).collect();
        self.say(at, node, Says::Sighting { people: vec![ADA.into()], place, answers })
    }

    fn lock_on(&mut self, at: u64, turbine: &str) {
        let (turbine, time) = (String::from(turbine), minute(at));
        self.trail.lock_on = Some(Step { position: at, turbine: turbine.clone(), time });
        self.work.locks.insert(ADA.into(), vec![LockOn { id: Hash::ZERO, turbine, since: time }]);
    }

    fn lock_off(&mut self, at: u64) {
        let turbine = self.work.locks.remove(ADA).unwrap().remove(0).turbine;
        self.trail.lock_off = Some(Step { position: at, turbine, time: minute(at) });
    }

    fn row(&self) -> Mustered {
        let roster = &trial::genesis(&[1; 4]).roster();
        let trails = &HashMap::from([(ADA.into(), self.trail.clone())]);
        let roll_calls = &UnderWay::among(&self.roll_calls);
        let known =
            Known { roster, work: &self.work, trails, sightings: &self.sightings, roll_calls };
        known.everyone(&Register::default().amended(&register(2, 1, 1), roster).unwrap()).remove(0)
    }

    fn place(&self) -> String {
        self.row().place.to_string()
    }
}

#[test]
fn a_persons_place_follows_dispatch_sighting_lock_on_and_lock_off() {
    let day = &mut Day::default();
    assert_eq!(day.place(), "unknown");
    day.work.dispatches.insert(canonical("C0"), ("T1".into(), minute(1)));
    assert_eq!(day.place(), "T1");
    day.see(2, "p002", &[]);
    assert_eq!(day.place(), "p002");
    day.lock_on(3, "T1");
    assert_eq!(day.place(), "T1");
    day.lock_off(4);
    assert_eq!(day.place(), "left T1");
    day.see(5, "ashore", &[]);
    assert_eq!(day.place(), "ashore");
}

#[test]
fn a_sighting_elsewhere_shows_beside_a_lock_and_outlasts_a_late_lock_off() {
    let day = &mut Day::default();
    day.lock_on(1, "T1");
    day.see(2, "p002", &[]);
    let counts = count::headcounts(&[day.row()]);
    let counts =
        Vec::from_iter(counts.iter().map(|it| (it.place.to_string(), it.people, it.locks)));
    assert_eq!(counts, [("T1".into(), 0, 1), ("p002".into(), 1, 0)]);
    assert_eq!(day.row().disagrees[0].place.to_string(), "T1");
    day.lock_off(60);
    assert_eq!((day.place(), day.row().disagrees), ("p002".into(), vec![]));
}

#[test]
fn a_lock_off_outranks_an_older_sighting_when_its_lock_on_is_too_old_to_be_read() {
    let day = &mut Day::default();
    day.see(1, "ashore", &[]);
    day.lock_on(2, "T1");
    day.lock_off(3);
    day.trail.lock_on = None;
    assert_eq!(day.place(), "left T1");
}

#[test]
fn two_nodes_that_sight_a_person_within_a_minute_are_both_shown() {
    let day = &mut Day::default();
    day.see(1, "p002", &[]);
    day.see(2, "p003", &[]);
    assert_eq!(
        (day.place(), day.row().disagrees[0].place.to_string()),
        ("p003".into(), "p002".into())
    );
    day.see(9, "p004", &[]);
    assert_eq!(day.row().disagrees, []);
}

#[test]
fn only_a_sighting_that_names_the_roll_call_accounts_for_a_person_whatever_its_date() {
    let day = &mut Day::default();
    let drill = day.start(1, "p001", &[]);
    day.see(2, "p002", &[&drill]);
    assert_eq!(day.row().accounted, Some(true));
    let fire = day.start(3, "p001", &[&drill]);
    day.see(4, "p002", &[&drill]);
    day.see(5, "p002", &[]);
    day.lock_on(6, "T1");
    assert_eq!(day.row().accounted, Some(false));
    day.see(7, "p002", &[&fire]);
    day.see(8, "p003", &[]);
    assert_eq!(day.row().accounted, Some(true));
    day.see(9, "unknown", &[&fire]);
    assert_eq!((day.row().accounted, day.place()), (Some(false), "unknown".into()));
    day.say(10, "p001", Says::EndOfRollCall { ends: vec![fire.id], unaccounted: 1 });
    assert_eq!(day.row().accounted, None);
}

#[test]
fn roll_calls_from_two_sides_of_a_cut_join_unless_the_answer_is_over_half_an_hour_older() {
    for (second_begins, counts) in [(31, true), (32, false)] {
        let day = &mut Day::default();
        let first = day.start(0, "p002", &[]);
        day.see(1, "p002", &[&first]);
        day.start(second_begins, "p001", &[]);
        assert_eq!(day.row().accounted, Some(counts));
    }
}

#[test]
fn a_backdated_roll_call_replaces_no_later_one() {
    let day = &mut Day::default();
    let fire = day.start(100, "p001", &[]);
    day.start(1, "p002", &[&fire]);
    assert_eq!(UnderWay::among(&day.roll_calls).newest(), Some(&*fire));
}

#[test]
fn a_sighting_is_outdated_an_hour_after_the_next_unless_a_roll_call_needs_it() {
    let day = &mut Day::default();
    day.see(1, "ashore", &[]);
    let fire = day.start(2, "p001", &[]);
    day.see(3, "p002", &[&fire]);
    day.see(4, "p003", &[]);
    let outdated = |roll_calls: &[_], at| {
        let outdated = count::outdated(&day.sightings, &UnderWay::among(roll_calls), minute(at));
        Vec::from_iter(outdated.map(|it| it.at))
    };
    assert_eq!(outdated(&day.roll_calls, 60), []);
    assert_eq!(outdated(&day.roll_calls, 600), [minute(1)]);
    assert_eq!(outdated(&[], 600), [minute(1), minute(3)]);
}
