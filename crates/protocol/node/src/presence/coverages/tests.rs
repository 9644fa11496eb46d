use tidewatch_fleet::codec;

use super::super::bridges::Listened;
use super::super::rig::at;
use super::*;

const LOCKOUT: Hash = Hash([1; 32]);
const NEXT: Hash = Hash([2; 32]);
const BY_A_PERSON: Giver = Giver::Person { ledger_guards_plant: true };
const REPORT: Hash = Hash([3; 32]);

const BRIDGE_SILENT: Option<Doubt> = Some(Doubt::BridgeSilent);
const PLANT_SILENT: Option<Doubt> = Some(Doubt::PlantSilent);
const DISK_LOST: Option<Doubt> = Some(Doubt::DiskLost);

/// T042's platform, on its first disk.
struct Platform {
    coverages: Coverages,
    log: Vec<Changes>,
    now: u64,
}

fn line(turbine: &str, connection: Option<u32>) -> Listened {
    Listened { turbine: turbine.into(), connection, ..Listened::default() }
}

fn confirming(connection: u32, lockout: Hash) -> Listened {
    Listened { isolated: Some(lockout), ..line("t42", Some(connection)) }
}

impl Platform {
    fn new() -> Platform {
        Platform { coverages: Coverages::default(), log: Vec::new(), now: 100 }
    }

    fn hearing(connection: Option<u32>) -> Platform {
        let mut platform = Platform::new();
        platform.hear(connection);
        platform
    }

    fn report(&mut self, bridge: &str, turbines: impl IntoIterator<Item = Listened>) {
        let (bridge, turbines) = (bridge.into(), Vec::from_iter(turbines));
        let report = Report { bridge, made_after: at(self.now), turbines, ..Report::default() };
        self.coverages.take_report(at(self.now), report).unwrap();
    }

    fn hear(&mut self, connection: Option<u32>) {
        self.report("b", [line("t42", connection)]);
    }

    fn sign(&mut self, connection: Option<u32>) {
        let now = at(self.now);
        let bridge = connection.map(|it| self.coverages.expect_report(now, "T042", it).unwrap());
        self.coverages.give_report(
            now,
            REPORT,
            (LOCKOUT, "T042"),
            bridge.as_deref().map_or(BY_A_PERSON, Giver::Bridge),
        );
    }

    fn say(&mut self, connection: Option<u32>) {
        self.sign(connection);
        self.coverages.judged(REPORT, true);
    }

    fn restart(&mut self) {
        self.log.extend(self.coverages.take_changes().map(|it| it.0));
        (self.coverages, self.now) = (Coverages::from_saved(self.log.clone()), 0);
    }

    fn vouch(&mut self) -> Result<Vouched, Doubt> {
        self.coverages.vouch(at(self.now), LOCKOUT, "T042")
    }

    /// Of the lockout, with an isolation report in the order.
    fn doubt(&mut self) -> Option<Doubt> {
        self.vouch().err()
    }

    /// Of a later lockout, once a plant has given its isolation report through a new bridge.
    fn doubt_of_next(&mut self, turbine: &str) -> Option<Doubt> {
        self.report("new", [Listened { isolated: Some(NEXT), ..line(turbine, Some(99)) }]);
        self.coverages.vouch(at(self.now), NEXT, turbine).err()
    }
}

#[test]
fn with_no_record_of_a_report_only_the_plants_own_stands() {
    let mut platform = Platform::new();
    assert_eq!(platform.doubt(), DISK_LOST);
    platform.hear(Some(7));
    assert_eq!(platform.doubt(), DISK_LOST);
    platform.report("b", [confirming(7, LOCKOUT)]);
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_report_stands_for_its_own_lockout_alone() {
    for connection in [None, Some(7)] {
        let mut platform = Platform::hearing(Some(7));
        platform.say(connection);
        assert_eq!(platform.doubt(), None);
        assert_eq!(platform.coverages.vouch(at(platform.now), NEXT, "T042").err(), DISK_LOST);
    }
}

#[test]
fn a_report_falls_with_its_connection_and_stands_again_once_the_plant_says_it_afresh() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(Some(7));
    platform.now += 9;
    assert_eq!(platform.doubt(), None);
    platform.now += 1;
    assert_eq!(platform.doubt(), BRIDGE_SILENT);
    for unconfirmed in [line("t42", Some(8)), confirming(8, NEXT), line("t42", Some(7))] {
        platform.report("b", [unconfirmed]);
        assert_eq!(platform.doubt(), PLANT_SILENT);
    }
    platform.report("b", [confirming(8, LOCKOUT)]);
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_report_counts_only_once_it_is_granted() {
    for connection in [None, Some(8)] {
        let mut platform = Platform::hearing(Some(7));
        platform.say(None);
        platform.hear(Some(8));
        for (is_granted, doubt) in [(false, PLANT_SILENT), (true, None)] {
            platform.sign(connection);
            platform.restart();
            platform.hear(Some(8));
            assert_eq!(platform.doubt(), PLANT_SILENT);
            platform.coverages.judged(REPORT, is_granted);
            assert_eq!(platform.doubt(), doubt);
        }
    }
}

#[test]
fn what_ends_a_coverage_ends_that_of_a_pending_report_too() {
    let ends: [fn(&mut Platform); 3] = [
        |it| it.hear(Some(8)),
        |it| it.coverages.hear_not_isolated("T-42", None),
        |it| it.coverages.lose_all(),
    ];
    for (end, connection) in ends.into_iter().flat_map(|it| [(it, None), (it, Some(7))]) {
        let mut platform = Platform::hearing(Some(7));
        platform.sign(connection);
        end(&mut platform);
        platform.coverages.judged(REPORT, true);
        assert!(platform.doubt().is_some());
    }
}

#[test]
fn a_report_from_a_connection_that_has_ended_is_not_taken() {
    let mut platform = Platform::hearing(Some(7));
    platform.hear(Some(8));
    assert_eq!(platform.coverages.expect_report(at(platform.now), "T042", 7), None);
    assert_eq!(platform.coverages.expect_report(at(platform.now + 10), "T042", 8), None);
}

#[test]
fn a_report_that_was_held_up_or_overtaken_keeps_nothing_fresh() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(Some(7));
    let made = |at| {
        let turbines = vec![confirming(7, LOCKOUT)];
        Report { bridge: "b".into(), made_after: at, turbines, sessions: [7].into() }
    };
    platform.now = 160;
    platform.coverages.take_report(at(160), made(at(101))).unwrap();
    assert_eq!(platform.doubt(), BRIDGE_SILENT);
    assert!(platform.coverages.sessions(at(160)).is_empty());
    platform.hear(None);
    platform.coverages.take_report(at(160), made(at(159))).unwrap();
    assert_eq!(platform.doubt(), PLANT_SILENT);
}

#[test]
fn a_plant_that_has_long_been_quiet_is_silent_whatever_its_bridge_says() {
    let mut platform = Platform::new();
    platform.report("b", [Listened { quiet: at(29), ..confirming(7, LOCKOUT) }]);
    platform.now += 1;
    assert_eq!(platform.vouch().map(|it| it.quiet), Ok(at(30)));
    platform.now += 1;
    assert_eq!(platform.doubt(), PLANT_SILENT);
}

#[test]
fn a_manual_report_needs_no_bridge_until_one_has_listened_and_retires_one_that_has_gone() {
    let mut platform = Platform::new();
    platform.say(None);
    assert_eq!(platform.doubt(), None);
    platform.hear(Some(7));
    assert_eq!(platform.doubt(), None);
    platform.now += 20;
    assert_eq!(platform.doubt(), BRIDGE_SILENT);
    platform.say(None);
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_manual_report_does_not_count_beside_a_deaf_bridge() {
    let mut platform = Platform::hearing(None);
    platform.say(None);
    assert_eq!(platform.doubt(), PLANT_SILENT);
    platform.hear(Some(8));
    assert_eq!(platform.doubt(), PLANT_SILENT);
    platform.say(None);
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_manual_report_beside_a_quiet_plant_counts_while_its_bridge_keeps_its_connection() {
    let quiet = |connection| Listened { quiet: at(35), ..line("t42", connection) };
    for later in [None, Some(8)] {
        let mut platform = Platform::new();
        platform.report("b", [quiet(Some(7))]);
        platform.say(None);
        assert_eq!(platform.vouch().map(|it| it.is_plant_heard), Ok(false));
        platform.report("b", [quiet(later)]);
        assert_eq!(platform.doubt(), PLANT_SILENT);
    }
}

#[test]
fn a_manual_report_shows_whether_a_plant_bears_it_out() {
    let mut platform = Platform::new();
    platform.say(None);
    let lines =
        [(None, false), (Some(line("t42", Some(7))), false), (Some(confirming(7, LOCKOUT)), true)];
    for (line, is_plant_heard) in lines {
        platform.report("b", line);
        assert_eq!(platform.vouch().map(|it| it.is_plant_heard), Ok(is_plant_heard));
    }
}

/// The bytes are a coverage record of 0.3.0 with a manual report, whose link is deaf, quiet or
/// through a connection.
#[test]
fn a_saved_report_that_rested_on_a_deaf_bridge_does_not_count() {
    let listener = [&[1, b'b', 3][..], b"t42"].concat();
    for (link, doubt) in [(&[1][..], PLANT_SILENT), (&[2, 7], None), (&[3, 7], None)] {
        let lockout = codec::encode(&LOCKOUT);
        let bytes =
            [&[0, 1][..], &listener, &[4, 0, 0, 1], &lockout, &[1], &listener, link].concat();
        let saved = Changes(vec![("T042".into(), None, Some(codec::decode(&bytes).unwrap()))]);
        let mut platform =
            Platform { coverages: Coverages::from_saved([saved]), ..Platform::new() };
        platform.hear(Some(7));
        assert_eq!(platform.doubt(), doubt);
    }
}

#[test]
fn a_report_rests_on_every_bridge_whoever_gave_it() {
    for survivor in ["a", "c"] {
        let mut platform = Platform::hearing(Some(7));
        platform.report(survivor, [line("T042", Some(8))]);
        platform.say(None);
        platform.now += 20;
        platform.report(survivor, [line("T042", Some(8))]);
        assert_eq!(platform.doubt(), BRIDGE_SILENT);
        platform.report(survivor, [confirming(8, LOCKOUT)]);
        platform.say(Some(8));
        assert_eq!(platform.doubt(), BRIDGE_SILENT);
        platform.hear(Some(9));
        assert_eq!(platform.doubt(), None);
    }
}

#[test]
fn a_bridge_for_any_turbine_is_missed_by_each_until_that_one_has_had_a_manual_report() {
    let mut platform = Platform::new();
    platform.report("b", [line(ANY_TURBINE, Some(7))]);
    platform.report("b", [line(ANY_TURBINE, Some(7)), line("T042", Some(8))]);
    assert_eq!(["T042", "T050"].map(|it| platform.doubt_of_next(it)), [None; 2]);
    platform.now += 20;
    platform.say(None);
    let doubts = ["T042", "T050", "T051"].map(|it| platform.doubt_of_next(it));
    assert_eq!(doubts, [None, BRIDGE_SILENT, BRIDGE_SILENT]);
}

#[test]
fn a_bridge_that_learns_a_turbines_name_keeps_its_report_only_if_it_has_had_no_gap() {
    for (connection, doubt) in [(7, None), (8, PLANT_SILENT)] {
        let mut platform = Platform::new();
        platform.report("b", [line(ANY_TURBINE, Some(7))]);
        platform.say(None);
        platform.report("b", [line(ANY_TURBINE, Some(connection)), line("T042", Some(9))]);
        assert_eq!(platform.doubt(), doubt);
    }
}

#[test]
fn a_report_for_one_reading_of_a_name_does_nothing_for_the_other() {
    let mut platform = Platform::new();
    platform.report("b", [line("A01-02", Some(7))]);
    platform.now += 20;
    platform.coverages.give_report(at(platform.now), REPORT, (LOCKOUT, "A12"), BY_A_PERSON);
    platform.coverages.judged(REPORT, true);
    assert_eq!(["A12", "A102"].map(|it| platform.doubt_of_next(it)), [None, BRIDGE_SILENT]);
}

#[test]
fn a_coverage_outlasts_a_restart_and_misses_a_bridge_that_does_not_come_back() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(None);
    platform.restart();
    assert_eq!(platform.doubt(), BRIDGE_SILENT);
    // Its first report has a ticket of the last start.
    platform.hear(None);
    platform.hear(Some(7));
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_bridge_that_comes_after_a_report_suspends_it_and_ends_it_if_it_is_slow_to_connect() {
    for (seconds, doubt) in [(9, None), (10, PLANT_SILENT)] {
        let mut platform = Platform::new();
        platform.say(None);
        platform.hear(None);
        assert_eq!(platform.doubt(), PLANT_SILENT);
        platform.now += seconds;
        platform.hear(Some(7));
        assert_eq!(platform.doubt(), doubt);
    }
}

#[test]
fn no_report_answers_a_not_isolated_that_the_order_lacks() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(Some(7));
    platform.coverages.hear_not_isolated("T042", None);
    platform.restart();
    platform.report("b", [confirming(7, LOCKOUT)]);
    assert_eq!(platform.doubt(), PLANT_SILENT);
    platform.say(Some(7));
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_report_answers_a_false_under_another_spelling_for_its_own_turbine_alone() {
    let mut coverages = Platform::new().coverages;
    coverages.hear_not_isolated("A01-02", Some(at(0)));
    coverages.give_report(at(1), REPORT, (LOCKOUT, "A12"), BY_A_PERSON);
    coverages.judged(REPORT, true);
    assert_eq!(["A12", "A102"].map(|it| coverages.is_contradicted(at(2), it)), [false, true]);
}

/// Under a lockout that has outlived the disk, by a person.
#[test]
fn after_a_lost_disk_every_report_must_be_said_afresh() {
    let review = |platform: &mut Platform, live| {
        let key = platform.coverages.kept.own("T042");
        platform.coverages.kept.change(&key, |it| it.review(Some(live)));
    };
    let lost = || {
        let mut platform = Platform::new();
        platform.coverages.lose_all();
        platform.report("b", [confirming(7, LOCKOUT)]);
        assert_eq!(platform.doubt(), DISK_LOST);
        review(&mut platform, LOCKOUT);
        platform.say(Some(7));
        assert_eq!(platform.doubt(), DISK_LOST);
        platform
    };
    let (mut by_hand, mut released) = (lost(), lost());
    by_hand.say(None);
    assert_eq!([by_hand.doubt(), by_hand.doubt_of_next("T050")], [None, DISK_LOST]);
    review(&mut released, NEXT);
    let doubt = |it: &mut Platform| it.coverages.vouch(at(it.now), NEXT, "T042").err();
    assert_eq!(doubt(&mut released), DISK_LOST);
    released.report("b", [confirming(7, NEXT)]);
    assert_eq!(doubt(&mut released), None);
}

#[test]
fn a_manual_report_does_not_count_while_its_plants_last_report_is_false() {
    for ago in [1, 90] {
        let mut platform = Platform::new();
        platform.report("b", [Listened { not_isolated: Some(at(ago)), ..line("t42", Some(7)) }]);
        platform.say(None);
        assert_eq!(platform.doubt(), PLANT_SILENT);
        platform.hear(Some(8));
        platform.say(None);
        assert_eq!(platform.doubt(), None);
    }
}

#[test]
fn a_plants_false_contradicts_for_half_a_minute_or_until_a_later_report_is_granted() {
    let is_contradicted = |it: &Platform| it.coverages.is_contradicted(at(it.now), "T042");
    let said = |ago| [Listened { not_isolated: Some(at(ago)), ..line("t42", Some(7)) }];
    let mut platform = Platform::new();
    platform.sign(None);
    platform.report("b", said(1));
    platform.coverages.judged(REPORT, true);
    assert!(is_contradicted(&platform));
    platform.say(None);
    platform.now += 5;
    platform.report("b", said(6));
    assert!(!is_contradicted(&platform) && platform.doubt() == PLANT_SILENT);
    platform.report("b", said(1));
    platform.now += 29;
    assert!(is_contradicted(&platform) && platform.doubt().is_some());
    platform.now += 1;
    assert!(!is_contradicted(&platform));
}

#[test]
fn a_plants_report_that_was_signed_beside_a_pending_manual_report_does_not_undo_it() {
    const BY_HAND: Hash = Hash([4; 32]);
    let troubles: [(fn(&mut Platform), _); 2] = [
        (|it| it.coverages.lose_all(), DISK_LOST),
        (|it| it.report("gone", [line("T042", Some(1))]), BRIDGE_SILENT),
    ];
    for (trouble, doubt) in troubles {
        for is_granted in [true, false] {
            let mut platform = Platform::new();
            trouble(&mut platform);
            platform.now += 20;
            platform.hear(Some(7));
            platform.coverages.give_report(
                at(platform.now),
                BY_HAND,
                (LOCKOUT, "T042"),
                BY_A_PERSON,
            );
            platform.sign(Some(7));
            platform.coverages.judged(BY_HAND, is_granted);
            platform.coverages.judged(REPORT, true);
            assert_eq!(platform.doubt(), doubt.filter(|_| !is_granted));
        }
    }
}

#[test]
fn a_manual_report_counts_before_a_lost_disk_has_caught_up() {
    let mut platform = Platform::new();
    platform.coverages.lose_all();
    platform.say(None);
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_report_stands_on_one_bridge_for_each_of_thirty_turbines_and_misses_any_of_them() {
    let mut platform = Platform::new();
    let report = |platform: &mut Platform, count| {
        let lines = || [line(ANY_TURBINE, Some(1)), line("T042", Some(2))];
        (0..count).for_each(|it| platform.report(&format!("b{it}"), lines()));
    };
    report(&mut platform, 30);
    platform.say(None);
    assert_eq!(platform.doubt(), None);
    platform.now += 10;
    report(&mut platform, 29);
    assert_eq!(platform.doubt(), BRIDGE_SILENT);
}

#[test]
fn a_report_that_is_too_large_changes_nothing() {
    let report = |sessions| Report { bridge: "b".into(), sessions, ..Report::default() };
    let mut coverages = Coverages::default();
    coverages.take_report(at(0), report([7].into())).unwrap();
    assert_eq!(coverages.take_report(at(1), report((0..=256).collect())), Err(ReportTooLarge));
    assert_eq!(coverages.sessions(at(1)), [7].into());
}

#[test]
fn no_flood_of_names_makes_a_dead_bridge_forgotten() {
    let ledger = Ledger::found(&tidewatch_fleet::trial::genesis(&[1]));
    let mut platform = Platform::hearing(Some(7));
    let names = |count, round| (0..count).map(move |it| line(&format!("X{round}Y{it}"), None));
    platform.now += 20;
    let large = Report { turbines: names(LISTENERS_MAX + 1, 0).collect(), ..Report::default() };
    assert_eq!(platform.coverages.take_report(at(platform.now), large), Err(ReportTooLarge));
    for round in 1..4 {
        platform.report("flood", names(LISTENERS_MAX, round));
        platform.coverages.review(at(platform.now), (&ledger, MemberId(0), false), |_| false);
        assert!(platform.coverages.kept.all.len() <= LISTENERS_MAX + 2);
    }
    platform.report("flood", []);
    assert_eq!(platform.doubt_of_next("T042"), BRIDGE_SILENT);
}

#[test]
fn no_flood_of_bridges_makes_a_dead_bridge_forgotten() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(None);
    platform.now += 20;
    (0..40).for_each(|it| platform.report(&format!("b{it}"), [line("T042", Some(1))]));
    assert!(platform.doubt().is_some());
    assert_eq!(platform.doubt_of_next("T042"), BRIDGE_SILENT);
}

#[test]
fn no_plant_answers_for_another_that_is_unheard_or_says_not_isolated() {
    let heard = || line("T042", Some(8));
    let others = [
        line("T042", None),
        Listened { quiet: at(35), ..heard() },
        Listened { not_isolated: Some(at(1)), ..heard() },
    ];
    for other in others {
        let mut platform = Platform::new();
        platform.report("other", [other]);
        platform.report("b", [confirming(7, LOCKOUT)]);
        platform.say(Some(7));
        assert_eq!(platform.doubt(), PLANT_SILENT);
        platform.report("other", [heard()]);
        assert_eq!(platform.doubt(), None);
    }
}

#[test]
fn a_plants_false_contradicts_after_a_restart_unless_it_was_old_by_then() {
    for (ago, counts) in [(29, true), (30, false)] {
        let mut platform = Platform::new();
        platform.coverages.hear_not_isolated("T042", Some(at(100)));
        platform.coverages.age_falses(at(100 + ago));
        platform.restart();
        platform.coverages.age_falses(at(500));
        let then = [529, 531].map(|it| platform.coverages.is_contradicted(at(it), "T042"));
        assert_eq!(then, [counts, false]);
    }
}

#[test]
fn where_the_ledger_does_not_guard_the_plant_no_person_retires_a_bridge_that_has_heard_it() {
    for (ledger_guards_plant, doubt) in [(false, BRIDGE_SILENT), (true, None)] {
        let mut platform = Platform::new();
        platform.report("b", [confirming(7, NEXT)]);
        platform.restart();
        platform.now = 1000;
        let giver = Giver::Person { ledger_guards_plant };
        platform.coverages.give_report(at(platform.now), REPORT, (LOCKOUT, "T042"), giver);
        platform.coverages.judged(REPORT, true);
        assert_eq!(platform.doubt(), doubt);
    }
}
