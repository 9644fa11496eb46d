use super::super::bridges::Listened;
use super::super::rig::at;
use super::*;

const LOCKOUT: Hash = Hash([1; 32]);
const NEXT: Hash = Hash([2; 32]);
const WORD: Hash = Hash([3; 32]);

const BRIDGE_SILENT: Option<Doubt> = Some(Doubt::BridgeSilent);
const PLANT_SILENT: Option<Doubt> = Some(Doubt::PlantSilent);
const DISK_LOST: Option<Doubt> = Some(Doubt::DiskLost);

/// T042's platform, on its first disk.
struct Platform {
    watches: Watches,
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
        let mut watches = Watches::default();
        watches.kept.change(&Key::of(ANY_TURBINE), |it| it.ended = None);
        Platform { watches, log: Vec::new(), now: 100 }
    }

    fn hearing(connection: Option<u32>) -> Platform {
        let mut platform = Platform::new();
        platform.hear(connection);
        platform
    }

    fn report(&mut self, bridge: &str, turbines: impl IntoIterator<Item = Listened>) {
        let (bridge, turbines) = (bridge.into(), Vec::from_iter(turbines));
        let report = Report { bridge, made_after: at(self.now), turbines, ..Report::default() };
        self.watches.take_report(at(self.now), report).unwrap();
    }

    fn hear(&mut self, connection: Option<u32>) {
        self.report("b", [line("t42", connection)]);
    }

    fn sign(&mut self, connection: Option<u32>) {
        let now = at(self.now);
        let bridge = connection.map(|it| self.watches.expect_word(now, "T042", it).unwrap());
        self.watches.give_word(now, WORD, (LOCKOUT, "T042"), bridge.as_deref());
    }

    fn say(&mut self, connection: Option<u32>) {
        self.sign(connection);
        self.watches.judged(WORD, true);
    }

    fn restart(&mut self) {
        self.log.extend(self.watches.take_changes().map(|it| it.0));
        (self.watches, self.now) = (Watches::from_saved(self.log.clone()), 0);
    }

    /// Of the lockout, with a word in the order.
    fn doubt(&mut self) -> Option<Doubt> {
        self.watches.vouch(at(self.now), (Some(LOCKOUT), "T042"), true).err()
    }

    /// Of a later one, which needs none.
    fn doubt_of_next(&mut self, turbine: &str) -> Option<Doubt> {
        self.watches.vouch(at(self.now), (Some(NEXT), turbine), false).err()
    }
}

#[test]
fn with_no_record_nothing_stands() {
    let mut platform = Platform::new();
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [DISK_LOST, None]);
    platform.watches = Watches::from_saved([]);
    platform.hear(Some(7));
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [DISK_LOST; 2]);
    platform.report("b", [confirming(7, LOCKOUT)]);
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [None; 2]);
}

#[test]
fn a_word_falls_with_its_connection_and_stands_again_once_the_plant_says_it_afresh() {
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
fn a_word_counts_only_once_it_is_granted() {
    for connection in [None, Some(8)] {
        let mut platform = Platform::hearing(Some(7));
        platform.say(None);
        platform.hear(Some(8));
        for (is_granted, doubt) in [(false, PLANT_SILENT), (true, None)] {
            platform.sign(connection);
            platform.restart();
            platform.hear(Some(8));
            assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [PLANT_SILENT; 2]);
            platform.watches.judged(WORD, is_granted);
            assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [doubt; 2]);
        }
    }
}

#[test]
fn what_ends_a_watch_ends_that_of_a_pending_word_too() {
    let ends: [fn(&mut Platform); 3] = [
        |it| it.hear(Some(8)),
        |it| it.watches.hear_not_isolated("T-42", None),
        |it| it.watches.lose_all(),
    ];
    for (end, connection) in ends.into_iter().flat_map(|it| [(it, None), (it, Some(7))]) {
        let mut platform = Platform::hearing(Some(7));
        platform.sign(connection);
        end(&mut platform);
        platform.watches.judged(WORD, true);
        assert!(platform.doubt().is_some() && platform.doubt_of_next("T042").is_some());
    }
}

#[test]
fn a_word_from_a_connection_that_has_ended_is_not_taken() {
    let mut platform = Platform::hearing(Some(7));
    platform.hear(Some(8));
    assert_eq!(platform.watches.expect_word(at(platform.now), "T042", 7), None);
    assert_eq!(platform.watches.expect_word(at(platform.now + 10), "T042", 8), None);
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
    platform.watches.take_report(at(160), made(at(101))).unwrap();
    assert_eq!(platform.doubt(), BRIDGE_SILENT);
    assert!(platform.watches.sessions(at(160)).is_empty());
    platform.hear(None);
    platform.watches.take_report(at(160), made(at(159))).unwrap();
    assert_eq!(platform.doubt(), PLANT_SILENT);
}

#[test]
fn a_plant_that_has_long_been_quiet_is_silent_whatever_its_bridge_says() {
    let mut platform = Platform::new();
    platform.report("b", [Listened { quiet: at(29), ..confirming(7, LOCKOUT) }]);
    platform.now += 1;
    assert_eq!(platform.watches.vouch(at(platform.now), (Some(LOCKOUT), "T042"), true), Ok(at(30)));
    platform.now += 1;
    assert_eq!(platform.doubt(), PLANT_SILENT);
}

#[test]
fn a_word_by_hand_needs_no_bridge_until_one_has_listened_and_retires_one_that_has_gone() {
    let mut platform = Platform::new();
    platform.say(None);
    assert_eq!(platform.doubt(), None);
    platform.hear(Some(7));
    assert_eq!(platform.doubt(), None);
    platform.now += 20;
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [BRIDGE_SILENT; 2]);
    platform.say(None);
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [None; 2]);
}

#[test]
fn a_word_by_hand_rests_on_a_deaf_bridge_too() {
    for deaf in [line("t42", None), Listened { quiet: at(35), ..line("t42", Some(7)) }] {
        let mut platform = Platform::new();
        platform.report("b", [deaf]);
        platform.say(None);
        assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [None, PLANT_SILENT]);
        platform.now += 10;
        assert_eq!(platform.doubt(), BRIDGE_SILENT);
        platform.hear(Some(8));
        assert_eq!(platform.doubt_of_next("T042"), PLANT_SILENT);
    }
}

#[test]
fn a_word_rests_on_every_bridge_whoever_gave_it() {
    for survivor in ["a", "c"] {
        let mut platform = Platform::hearing(Some(7));
        platform.report(survivor, [line("T042", Some(8))]);
        platform.say(None);
        platform.now += 20;
        platform.report(survivor, [line("T042", Some(8))]);
        assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [BRIDGE_SILENT; 2]);
        platform.report(survivor, [confirming(8, LOCKOUT)]);
        platform.say(Some(8));
        assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [BRIDGE_SILENT; 2]);
        platform.hear(Some(9));
        assert_eq!(platform.doubt(), None);
    }
}

#[test]
fn a_deaf_bridge_that_has_been_away_has_had_a_gap() {
    for (seconds, doubt) in [(9, None), (10, PLANT_SILENT)] {
        let mut platform = Platform::hearing(None);
        platform.say(None);
        platform.now += seconds;
        platform.hear(Some(7));
        assert_eq!(platform.doubt(), doubt);
    }
}

#[test]
fn a_plant_that_is_declared_beside_a_bridge_needs_its_first_word() {
    let mut platform = Platform::hearing(Some(7));
    for doubt in [PLANT_SILENT, None] {
        platform.watches.declare_plants(&["T042".into()]);
        assert_eq!(platform.doubt_of_next("T042"), doubt);
        platform.say(Some(7));
    }
}

#[test]
fn a_bridge_for_any_turbine_is_missed_by_each_until_that_one_has_had_a_word() {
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
fn a_word_for_one_reading_of_a_name_does_nothing_for_the_other() {
    let mut platform = Platform::new();
    platform.report("b", [line("A01-02", Some(7))]);
    platform.now += 20;
    platform.watches.give_word(at(platform.now), WORD, (LOCKOUT, "A12"), None);
    platform.watches.judged(WORD, true);
    assert_eq!(["A12", "A102"].map(|it| platform.doubt_of_next(it)), [None, BRIDGE_SILENT]);
}

#[test]
fn a_watch_outlasts_a_restart_and_misses_a_bridge_that_does_not_come_back() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(None);
    platform.restart();
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [BRIDGE_SILENT; 2]);
    // Its first report has a ticket of the last start.
    platform.hear(None);
    platform.hear(Some(7));
    assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [None; 2]);
}

#[test]
fn a_new_bridge_that_is_slow_to_connect_has_had_a_gap() {
    for (seconds, doubt) in [(9, None), (10, PLANT_SILENT)] {
        let mut platform = Platform::hearing(None);
        platform.now += seconds;
        platform.hear(Some(7));
        assert_eq!(platform.doubt_of_next("T042"), doubt);
    }
}

#[test]
fn a_declared_plant_is_missed_though_no_bridge_has_told_of_it() {
    for (declared, other) in [("t-42", None), (ANY_TURBINE, BRIDGE_SILENT)] {
        let mut platform = Platform::new();
        platform.watches.declare_plants(&[declared.into()]);
        assert_eq!(["T042", "T050"].map(|it| platform.doubt_of_next(it)), [BRIDGE_SILENT, other]);
        platform.say(None);
        assert_eq!([platform.doubt(), platform.doubt_of_next("T042")], [None, BRIDGE_SILENT]);
        platform.report("b", [confirming(7, NEXT)]);
        assert_eq!(platform.doubt_of_next("T042"), None);
    }
}

#[test]
fn no_report_answers_a_not_isolated_that_the_order_lacks() {
    let mut platform = Platform::hearing(Some(7));
    platform.say(Some(7));
    platform.watches.hear_not_isolated("T042", None);
    platform.restart();
    platform.report("b", [confirming(7, LOCKOUT)]);
    assert_eq!(platform.doubt(), PLANT_SILENT);
    platform.say(Some(7));
    assert_eq!(platform.doubt(), None);
}

#[test]
fn once_the_order_has_it_the_plant_can_bear_out_another_members_word() {
    let mut platform = Platform::hearing(Some(7));
    platform.watches.hear_not_isolated("T042", None);
    platform.watches.retraction_granted("T042");
    assert_eq!(platform.doubt_of_next("T042"), PLANT_SILENT);
    platform.report("b", [confirming(7, NEXT)]);
    assert_eq!(platform.doubt_of_next("T042"), None);
}

#[test]
fn a_word_answers_a_false_under_another_spelling_for_its_own_turbine_alone() {
    let mut watches = Platform::new().watches;
    watches.hear_not_isolated("A01-02", Some(at(0)));
    watches.give_word(at(1), WORD, (LOCKOUT, "A12"), None);
    watches.judged(WORD, true);
    assert_eq!(["A12", "A102"].map(|it| watches.is_contradicted(at(2), it)), [false, true]);
}

/// Under a lockout that has outlived the disk, by a person.
#[test]
fn after_a_lost_disk_every_word_must_be_said_afresh() {
    let review = |platform: &mut Platform, live| {
        let key = platform.watches.kept.own("T042");
        platform.watches.kept.change(&key, |it| it.review(Some(live)));
    };
    let lost = || {
        let mut platform = Platform::new();
        platform.watches.lose_all();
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
    assert_eq!(released.doubt_of_next("T042"), DISK_LOST);
    released.report("b", [confirming(7, NEXT)]);
    assert_eq!(released.doubt_of_next("T042"), None);
}

#[test]
fn a_plants_false_contradicts_for_half_a_minute_or_until_a_later_word_is_granted() {
    let is_contradicted = |it: &Platform| it.watches.is_contradicted(at(it.now), "T042");
    let said = |ago| [Listened { not_isolated: Some(at(ago)), ..line("t42", Some(7)) }];
    let mut platform = Platform::new();
    platform.sign(None);
    platform.report("b", said(1));
    platform.watches.judged(WORD, true);
    assert!(is_contradicted(&platform));
    platform.say(None);
    platform.now += 5;
    platform.report("b", said(6));
    assert!(!is_contradicted(&platform) && platform.doubt().is_none());
    platform.report("b", said(1));
    platform.now += 29;
    assert!(is_contradicted(&platform) && platform.doubt().is_some());
    platform.now += 1;
    assert!(!is_contradicted(&platform));
}

#[test]
fn a_word_by_hand_counts_before_a_lost_disk_has_caught_up() {
    let mut platform = Platform::new();
    platform.watches.lose_all();
    platform.say(None);
    assert_eq!(platform.doubt(), None);
}

#[test]
fn a_report_that_is_too_large_changes_nothing() {
    let report = |sessions| Report { bridge: "b".into(), sessions, ..Report::default() };
    let mut watches = Watches::default();
    watches.take_report(at(0), report([7].into())).unwrap();
    assert_eq!(watches.take_report(at(1), report((0..=256).collect())), Err(ReportTooLarge));
    assert_eq!(watches.sessions(at(1)), [7].into());
}

#[test]
fn no_flood_of_names_makes_a_dead_bridge_forgotten() {
    let ledger = Ledger::found(&tidewatch_fleet::trial::genesis(&[1]));
    let mut platform = Platform::hearing(Some(7));
    let names = |count, round| (0..count).map(move |it| line(&format!("X{round}Y{it}"), None));
    platform.now += 20;
    let large = Report { turbines: names(LISTENERS_MAX + 1, 0).collect(), ..Report::default() };
    assert_eq!(platform.watches.take_report(at(platform.now), large), Err(ReportTooLarge));
    for round in 1..4 {
        platform.report("flood", names(LISTENERS_MAX, round));
        platform.watches.review(at(platform.now), (&ledger, MemberId(0), false), |_| false);
        assert!(platform.watches.kept.all.len() <= LISTENERS_MAX + 2);
        assert_eq!(platform.doubt_of_next("T042"), BRIDGE_SILENT);
    }
}

#[test]
fn nor_does_a_flood_of_bridges() {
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
        assert_eq!(platform.doubt_of_next("T042"), PLANT_SILENT);
        platform.report("other", [heard()]);
        assert_eq!(platform.doubt(), None);
    }
}

#[test]
fn a_plants_false_contradicts_after_a_restart_unless_it_was_old_by_then() {
    for (ago, counts) in [(29, true), (30, false)] {
        let mut platform = Platform::new();
        platform.watches.hear_not_isolated("T042", Some(at(100)));
        platform.watches.age_falses(at(100 + ago));
        platform.restart();
        platform.watches.age_falses(at(500));
        let then = [529, 531].map(|it| platform.watches.is_contradicted(at(it), "T042"));
        assert_eq!(then, [counts, false]);
    }
}
