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
    /// The next declaration is undated, and readers take it to be from this minute to that.
    span: Option<(u64, u64)>,
}

impl Day {
    fn say(&mut self, at: u64, node: &str, says: Says) -> Arc<Declared> {
        let is_a_sighting = matches!(says, Says::Sighting { .. });
        let (at, is_undated) = (minute(at), self.span.is_some());
        let mut said = declared(Declaration { says, at, is_undated, node: node.into() }, "sam");
        if let Some((earliest, latest)) = self.span.take() {
            said.made = ledger::Span { earliest: minute(earliest), latest: minute(latest) };
        }
        let said = Arc::new(said);
        let list = if is_a_sighting { &mut self.sightings } else { &mut self.roll_calls };
        list.push(said.clone());
        list.sort_by_key(|it| it.made.earliest);
        said
    }

    fn undated(&mut self, earliest: u64, latest: u64) -> &mut Day {
        self.span = Some((earliest, latest));
        self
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
fn a_lock_that_goes_on_after_a_sighting_leaves_its_owner_unaccounted_for_until_seen_again() {
    let day = &mut Day::default();
    let lightning = day.start(1, "p001", &[]);
    day.see(2, "p002", &[&lightning]);
    day.lock_on(3, "T1");
    assert_eq!(day.row().accounted, Some(false));
    day.lock_off(4);
    assert_eq!(day.row().accounted, Some(false));
    day.lock_on(5, "T1");
    day.see(6, "p002", &[&lightning]);
    assert_eq!(day.row().accounted, Some(true));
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

#[test]
fn a_sighting_of_uncertain_time_is_shown_beside_whatever_it_may_have_followed() {
    let day = &mut Day::default();
    let doubts = |day: &Day| {
        Vec::from_iter(day.row().disagrees.iter().map(|it| (it.place.to_string(), it.may_be_later)))
    };
    day.undated(1, 300).see(1, "p002", &[]);
    day.see(100, "p003", &[]);
    assert_eq!((day.place(), doubts(day)), ("p003".into(), vec![("p002".into(), true)]));
    day.lock_on(200, "T1");
    assert_eq!((day.place(), doubts(day)), ("T1".into(), vec![("p002".into(), true)]));
    assert_eq!(count::outdated(&day.sightings, &UnderWay::default(), minute(290)).count(), 0);
    day.lock_off(301);
    assert_eq!(doubts(day), []);
}

#[test]
fn no_dating_makes_the_answers_to_an_old_drill_count_in_a_later_roll_call() {
    for (earliest, latest) in [(0, 0), (0, 900), (900, 900)] {
        let day = &mut Day::default();
        let drill = day.undated(earliest, latest).start(0, "p002", &[]);
        day.undated(earliest, latest).see(1, "p002", &[&drill]);
        assert_eq!(day.row().accounted, Some(true));
        day.start(600, "p001", &[]);
        assert_eq!(day.row().accounted, Some(false), "{earliest} to {latest}");
    }
}

#[test]
fn an_answer_counts_for_an_undated_roll_call_only_if_it_is_surely_late_enough() {
    for (earliest, latest, counts) in [(0, 900, false), (900, 900, false), (620, 620, true)] {
        let day = &mut Day::default();
        let first = day.start(600, "p001", &[]);
        day.see(601, "ashore", &[&first]);
        day.undated(earliest, latest).start(0, "p002", &[]);
        assert_eq!(day.row().accounted, Some(counts), "{earliest} to {latest}");
    }
}

#[test]
fn an_answer_that_may_have_been_taken_back_accounts_for_nobody_until_it_is_given_again() {
    let day = &mut Day::default();
    let fire = day.start(0, "p001", &[]);
    day.undated(1, 100).see(1, "unknown", &[&fire]);
    day.see(50, "p002", &[&fire]);
    day.undated(200, 200).see(60, "p003", &[&fire]);
    assert_eq!(day.row().accounted, Some(false));
    day.see(101, "p002", &[&fire]);
    assert_eq!(day.row().accounted, Some(true));
}

#[test]
fn a_lock_from_before_the_time_was_set_back_is_no_later_than_the_next_entry() {
    let (mut trails, turbine) = (Trails::default(), "T1".into());
    let lock_on = Some(Step { position: 7, turbine, time: minute(900) });
    trails.by_person.insert(ADA.into(), Trail { lock_on, ..Trail::default() });
    trails.bounds = vec![(5, minute(1)), (9, minute(3))];
    trails.keep_to_bounds();
    assert_eq!(trails.by_person[ADA].lock_on.as_ref().unwrap().time, minute(3));
}

#[test]
fn a_person_has_left_their_last_turbine_though_their_last_lock_off_names_another() {
    let day = &mut Day::default();
    day.lock_on(1, "T2");
    day.lock_off(2);
    day.trail.lock_off.as_mut().unwrap().turbine = "T1".into();
    assert_eq!(day.place(), "left T2");
}
