//! One person's place and count. Every node hears of each step at once, unless it is cut off.

use crate::world::{Decided, MINUTE, World};

const ADA: usize = 0;
const SHORE: usize = 0;
const VESSEL: usize = 1;
const DAY: i64 = 24 * 60 * MINUTE;

pub struct Day {
    pub world: World,
    linked: Vec<usize>,
    /// That signs the next declarations.
    key: usize,
}

impl Day {
    pub fn new() -> Day {
        Day { world: World::new(), linked: vec![0, 1, 2, 3], key: 0 }
    }

    fn pass(&mut self) {
        self.world.fleet_time += MINUTE;
        self.world.meet(&self.linked);
    }

    fn cut(&mut self, node: usize) {
        self.linked.retain(|it| *it != node);
    }

    fn heal(&mut self) {
        self.linked = vec![0, 1, 2, 3];
        self.pass();
    }

    fn decide(&mut self, decided: Decided) {
        self.world.decide(decided, 0);
        self.pass();
    }

    pub fn see(&mut self, node: usize, place: &str) {
        let sighting = self.world.draft_sighting(node, self.key, &[ADA], place);
        self.world.save(sighting).unwrap();
        self.pass();
    }

    pub fn start(&mut self, node: usize, again: bool) {
        let start = self.world.draft_start(node, self.key, again);
        self.world.save(start).unwrap();
        self.pass();
    }

    /// The oldest.
    pub fn end(&mut self, node: usize) {
        let end = self.world.draft_end(node, self.key, self.world.open_ids(node)[..1].to_vec());
        self.world.save(end).unwrap();
        self.pass();
    }

    pub fn accounted(&self) -> Option<bool> {
        self.world.muster(SHORE)[ADA].accounted
    }

    /// With its rivals after it.
    pub fn place(&self) -> String {
        let shown = self.world.muster(SHORE).remove(ADA);
        [vec![shown.place], shown.rivals].concat().join(" or ")
    }
}

#[test]
fn a_persons_place_follows_dispatch_sighting_lock_on_and_lock_off() {
    let day = &mut Day::new();
    assert_eq!(day.place(), "unknown");
    day.decide(Decided::Dispatch(0, 1));
    assert_eq!(day.place(), "T1");
    day.see(VESSEL, "v1");
    assert_eq!(day.place(), "v1");
    day.decide(Decided::LockOn(ADA, 1));
    assert_eq!(day.place(), "T1");
    day.decide(Decided::LockOff(ADA, 1));
    assert_eq!(day.place(), "left T1");
    day.see(SHORE, "ashore");
    assert_eq!(day.place(), "ashore");
}

#[test]
fn a_sighting_elsewhere_shows_beside_a_lock_and_outlasts_a_late_lock_off() {
    let day = &mut Day::new();
    day.decide(Decided::LockOn(ADA, 1));
    day.see(VESSEL, "v1");
    assert_eq!(day.place(), "v1 or T1");
    day.decide(Decided::LockOff(ADA, 1));
    assert_eq!(day.place(), "v1");
}

#[test]
fn a_lock_off_outranks_an_older_sighting_when_its_lock_on_is_unread() {
    let day = &mut Day::new();
    day.see(SHORE, "ashore");
    day.decide(Decided::LockOn(ADA, 1));
    day.decide(Decided::LockOff(ADA, 1));
    day.world.nodes[SHORE].unread = 1;
    assert_eq!(day.place(), "left T1");
}

#[test]
fn a_person_has_left_their_last_turbine_though_their_last_lock_off_names_another() {
    let day = &mut Day::new();
    let [on, off] = [Decided::LockOn, Decided::LockOff];
    [on(ADA, 0), on(ADA, 1), off(ADA, 1), off(ADA, 0)].into_iter().for_each(|it| day.decide(it));
    assert_eq!(day.place(), "left T1");
}

#[test]
fn sightings_on_two_sides_of_a_cut_are_both_shown_until_the_next_whatever_their_dates() {
    let day = &mut Day::new();
    day.cut(VESSEL);
    day.world.nodes[VESSEL].clock = DAY;
    day.see(VESSEL, "v1");
    day.see(SHORE, "ashore");
    day.heal();
    assert_eq!(day.place(), "v1 or ashore");
    day.see(SHORE, "p1");
    assert_eq!(day.place(), "p1");
}

#[test]
fn a_sighting_that_names_turns_yet_to_come_hides_no_later_sighting() {
    let day = &mut Day::new();
    day.see(SHORE, "ashore");
    day.see(VESSEL, "v1");
    day.world.signed[1].note.as_mut().unwrap().seen.replaces[0].1 = u64::MAX;
    day.see(SHORE, "p1");
    assert_eq!(day.place(), "p1 or v1");
}

#[test]
fn only_a_sighting_that_names_the_roll_call_accounts_for_a_person() {
    let day = &mut Day::new();
    day.start(SHORE, false);
    day.see(VESSEL, "v1");
    assert_eq!(day.accounted(), Some(true));
    day.cut(VESSEL);
    day.start(SHORE, true);
    day.see(VESSEL, "v1");
    day.heal();
    assert_eq!(day.accounted(), Some(false));
    day.see(VESSEL, "v1");
    assert_eq!(day.accounted(), Some(true));
    day.see(SHORE, "unknown");
    assert_eq!((day.accounted(), day.place()), (Some(false), "unknown".into()));
    day.end(SHORE);
    assert_eq!(day.accounted(), None);
}

#[test]
fn a_lock_or_a_dispatch_after_a_sighting_leaves_a_person_unaccounted_for_until_seen_again() {
    let pairs = [
        [Decided::LockOn(ADA, 1), Decided::LockOff(ADA, 1)],
        [Decided::Dispatch(0, 1), Decided::Clear(0)],
        [Decided::Dispatch(0, 1), Decided::ChangeCrew(ADA)],
    ];
    for pair in pairs {
        let day = &mut Day::new();
        day.start(SHORE, false);
        day.see(VESSEL, "v1");
        day.decide(Decided::Dispatch(1, 0));
        assert_eq!(day.accounted(), Some(true));
        for decided in pair {
            day.world.decide(decided, DAY);
            day.pass();
            assert_eq!(day.accounted(), Some(false), "{decided:?}");
        }
        day.see(VESSEL, "v1");
        assert_eq!(day.accounted(), Some(true));
    }
}

#[test]
fn roll_calls_from_two_sides_of_a_cut_keep_separate_counts_until_one_is_ended() {
    let day = &mut Day::new();
    day.cut(VESSEL);
    day.start(VESSEL, false);
    day.start(SHORE, false);
    day.see(SHORE, "ashore");
    day.heal();
    assert_eq!(day.accounted(), Some(false));
    day.end(SHORE);
    assert_eq!(day.accounted(), Some(true));
}

#[test]
fn a_closed_roll_call_stays_ended_when_its_enders_key_ends_and_an_unclosed_one_loses_its_count() {
    for is_closed in [true, false] {
        let day = &mut Day::new();
        day.start(VESSEL, false);
        day.see(VESSEL, "v1");
        day.key = 1;
        day.end(SHORE);
        is_closed.then(|| day.world.close(VESSEL));
        day.decide(Decided::EndKey(1));
        assert_eq!(day.accounted(), (!is_closed).then_some(false));
    }
}

#[test]
fn a_drill_that_is_reopened_undoes_no_answer_to_a_later_roll_call() {
    let day = &mut Day::new();
    day.start(VESSEL, false);
    day.key = 1;
    day.end(SHORE);
    day.key = 0;
    day.start(SHORE, false);
    day.see(SHORE, "ashore");
    day.decide(Decided::EndKey(1));
    assert_eq!((day.world.open_ids(SHORE).len(), day.accounted()), (2, Some(true)));
}

#[test]
fn a_sighting_whose_key_has_ended_shows_its_place_and_accounts_for_nobody() {
    let day = &mut Day::new();
    day.key = 1;
    day.start(SHORE, false);
    day.see(VESSEL, "v1");
    day.decide(Decided::EndKey(1));
    assert_eq!((day.accounted(), day.place()), (Some(false), "v1".into()));
}

#[test]
fn one_sighting_answers_forty_roll_calls_and_a_flood_of_takings_back() {
    let day = &mut Day::new();
    (0..40).for_each(|_| day.start(VESSEL, false));
    (0..200).for_each(|_| day.see(VESSEL, "unknown"));
    day.see(SHORE, "ashore");
    assert_eq!((day.accounted(), day.place()), (Some(true), "ashore".into()));
}

#[test]
fn takings_back_from_more_streams_than_one_sighting_names_are_answered_by_signing_again() {
    let day = &mut Day::new();
    day.start(SHORE, false);
    for _ in 0..70 {
        day.world.restart(VESSEL);
        day.see(VESSEL, "unknown");
    }
    day.see(SHORE, "ashore");
    assert_eq!(day.accounted(), Some(false));
    day.see(SHORE, "ashore");
    assert_eq!((day.accounted(), day.place()), (Some(true), "ashore".into()));
}

#[test]
fn an_answer_at_a_node_of_0_4_0_counts_unless_a_lock_went_on_after_its_roll_call_began() {
    let day = &mut Day::new();
    day.world.nodes[VESSEL].is_old = true;
    day.see(SHORE, "ashore");
    day.decide(Decided::LockOn(ADA, 1));
    day.start(SHORE, false);
    day.see(VESSEL, "v1");
    assert_eq!((day.accounted(), day.place()), (Some(true), "v1 or T1".into()));
    day.decide(Decided::LockOn(ADA, 0));
    day.see(VESSEL, "v1");
    assert_eq!(day.accounted(), Some(false));
}

#[test]
fn only_a_roll_call_of_0_4_0_lapses_and_it_takes_no_other_roll_call_with_it() {
    for (is_old, again, after_eight_days) in
        [(true, false, None), (false, false, Some(false)), (true, true, Some(false))]
    {
        let day = &mut Day::new();
        day.world.nodes[VESSEL].is_old = is_old;
        again.then(|| day.start(SHORE, false));
        day.start(VESSEL, again);
        day.world.fleet_time += 8 * DAY;
        assert_eq!(day.accounted(), after_eight_days);
    }
}
