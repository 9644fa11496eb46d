use super::*;

const ID: &str = "0123456789ab";

/// One node, whose uptime and fleet's time are the same count of seconds.
#[derive(Default)]
struct Rig(Annunciator);

fn time(seconds: u64) -> Timestamp {
    Timestamp(seconds * 1000)
}

fn standing(kind: AlarmKind) -> Standing {
    Standing {
        kind,
        turbine: "T042".into(),
        crews: vec!["C3".into()],
        people: vec!["ada".into(), "bo".into()],
        vessels: vec!["v003".into()],
        detail: String::new(),
        latches: kind == AlarmKind::NotIsolated,
        is_pending: false,
        mark: (!is_a_silence(kind)).then_some(7),
    }
}

impl Rig {
    fn look(
        &mut self,
        (now_s, proven_s): (u64, u64),
        sight: Sight,
        it: Option<Standing>,
    ) -> &mut Rig {
        let (uptime, proven) = (Duration::from_secs(now_s), Some(Duration::from_secs(proven_s)));
        let standing = it.into_iter().map(|it| (ID.to_owned(), it)).collect();
        self.0.note(&Look { standing, sight, uptime, proven, time: time(now_s) });
        self
    }

    fn sees(&mut self, now_s: u64, kind: AlarmKind) -> &mut Rig {
        self.look((now_s, now_s), Sight::Sure, Some(standing(kind)))
    }

    fn sees_none(&mut self, now_s: u64) -> &mut Rig {
        self.look((now_s, now_s), Sight::Sure, None)
    }

    /// Someone signs for what their node raised at `raised_s`.
    fn signs(&mut self, raised_s: u64, at_s: u64) -> &mut Rig {
        let it = Acknowledged { by: "cat".into(), at: time(at_s).into(), node: "shore".into() };
        self.0.acknowledge(&format!("{ID}@{}", time(raised_s).0), it);
        self
    }

    fn restarted(&self) -> Rig {
        Rig(serde_json::from_str(&serde_json::to_string(&self.0).unwrap()).unwrap())
    }

    fn alarm(&self) -> &RaisedAlarm {
        self.0.raised().next().expect("an alarm is listed")
    }

    fn exported(&self, now_s: u64) -> usize {
        Annunciator { looked_at: Duration::from_secs(now_s), ..self.0.clone() }.new_ones().count()
    }
}

#[test]
fn a_summary_names_the_turbine_the_people_and_the_vessel() {
    let summary = Rig::default().sees(10, AlarmKind::NotIsolated).alarm().summary.clone();
    assert_eq!(summary, "T042 is NOT ISOLATED. People: ada, bo. Crew: C3. Vessel: v003.");
}

#[test]
fn an_alarm_that_was_seen_once_is_exported_for_ninety_seconds_each_time() {
    let mut rig = Rig::default();
    rig.sees(10, AlarmKind::StrayLock).sees_none(11);
    assert_eq!([rig.exported(11), rig.exported(99), rig.exported(100)], [1, 1, 0]);
    rig.sees(50, AlarmKind::StrayLock).sees_none(51);
    assert_eq!([rig.exported(139), rig.exported(140)], [1, 0]);
}

#[test]
fn a_silence_is_raised_only_once_the_node_has_heard_the_fleet_since() {
    for kind in [AlarmKind::VesselDark, AlarmKind::IsolationUnknown] {
        let (mut rig, silence) = (Rig::default(), || Some(standing(kind)));
        rig.look((20, 9), Sight::Sure, silence()).look((30, 9), Sight::CutOff, silence());
        rig.look((50, 48), Sight::Sure, silence());
        assert_eq!((rig.0.raised().count(), rig.exported(50), rig.0.is_current()), (0, 0, false));
        rig.look((53, 51), Sight::Sure, silence());
        assert_eq!((rig.0.raised().count(), rig.exported(53), rig.0.is_current()), (1, 1, true));
    }
}

#[test]
fn a_node_that_is_catching_up_raises_only_a_not_isolated_that_is_pending_there() {
    let (mut rig, old) = (Rig::default(), standing(AlarmKind::NotIsolated));
    assert_eq!(rig.look((5, 0), Sight::CatchingUp, Some(old.clone())).0.raised().count(), 0);
    rig.look((6, 0), Sight::CatchingUp, Some(Standing { is_pending: true, ..old }));
    assert!(rig.alarm().needs_acknowledgement);
}

#[test]
fn neither_a_cut_nor_a_restart_ends_an_alarm() {
    let mut rig = Rig::default().sees(100, AlarmKind::VesselDark).restarted();
    for sight in [Sight::CatchingUp, Sight::CutOff, Sight::Live] {
        assert_eq!(rig.look((200, 200), sight, None).alarm().ended_at, None, "{sight:?}");
    }
    assert_eq!(rig.sees(210, AlarmKind::VesselDark).alarm().ended_at, None);
    assert_eq!(rig.look((300, 295), Sight::Sure, None).alarm().ended_at, None);
    assert_eq!(rig.look((305, 300), Sight::Sure, None).alarm().ended_at, Some(time(300).into()));
    assert!(rig.alarm().is_closed());
}

#[test]
fn a_not_isolated_that_has_ended_stays_listed_until_an_hour_after_its_acknowledgement() {
    let mut rig = Rig::default().sees(100, AlarmKind::NotIsolated).sees_none(101).restarted();
    assert!(rig.sees_none(90_000).alarm().needs_acknowledgement);
    assert!(rig.signs(100, 90_001).sees_none(93_000).alarm().is_closed());
    assert_eq!(rig.sees_none(94_000).0.raised().count(), 0);
}

#[test]
fn an_acknowledgement_from_a_quicker_or_a_slower_node_covers_the_same_occurrence() {
    for raised_s in [95, 100, 104, 400] {
        let mut rig = Rig::default();
        rig.sees(100, AlarmKind::NotIsolated).signs(raised_s, 500);
        assert!(!rig.restarted().alarm().needs_acknowledgement, "raised at {raised_s}");
    }
}

#[test]
fn an_acknowledgement_covers_no_later_occurrence() {
    // The first is acknowledged at a slower node, and goes for too short a time to be proved over.
    let mut rig = Rig::default();
    rig.sees(100, AlarmKind::NotIsolated).signs(103, 104).look((105, 101), Sight::Live, None);
    rig.sees(108, AlarmKind::NotIsolated).signs(103, 104).signs(100, 109);
    assert!(rig.alarm().needs_acknowledgement);
    assert!(!rig.signs(107, 110).alarm().needs_acknowledgement);
}

#[test]
fn an_acknowledgement_of_an_alarm_that_is_still_to_come_covers_nothing() {
    let mut rig = Rig::default();
    assert!(rig.sees(1000, AlarmKind::Overdue).signs(1000, 500).alarm().needs_acknowledgement);
}

#[test]
fn of_too_many_ended_alarms_those_that_need_an_acknowledgement_go_last() {
    let mut annunciator = Annunciator::default();
    let kind = |n| if n < 10 { AlarmKind::NotIsolated } else { AlarmKind::Overdue };
    let all = (0..10 * ENDED_MAX).map(|n| (n.to_string(), standing(kind(n)))).collect();
    let (uptime, proven) = (Duration::ZERO, Some(Duration::ZERO));
    for standing in [all, BTreeMap::new()] {
        annunciator.note(&Look { standing, sight: Sight::Sure, uptime, proven, time: time(1) });
    }
    assert_eq!(annunciator.raised().count(), ENDED_MAX);
    assert_eq!(annunciator.raised().filter(|it| it.needs_acknowledgement).count(), 10);
}

#[test]
fn an_acknowledged_alarm_is_raised_afresh_when_a_further_person_locks_on() {
    let mut rig = Rig::default();
    let with = |people: &[&str]| {
        let people = people.iter().map(|it| it.to_string()).collect();
        Some(Standing { people, ..standing(AlarmKind::NotIsolated) })
    };
    rig.sees(100, AlarmKind::NotIsolated).signs(100, 110);
    assert!(!rig.look((120, 120), Sight::Sure, with(&["bo"])).alarm().needs_acknowledgement);
    rig.look((130, 130), Sight::Sure, with(&["bo", "dag"])).signs(100, 110);
    assert!(rig.alarm().needs_acknowledgement);
    assert!(!rig.signs(128, 140).alarm().needs_acknowledgement);
}

#[test]
fn a_node_on_an_empty_disk_counts_no_acknowledgement_from_before_it_was_live() {
    let mut rig = Rig::default();
    assert!(rig.sees(120, AlarmKind::NotIsolated).signs(100, 105).alarm().needs_acknowledgement);
    assert!(!rig.signs(115, 125).alarm().needs_acknowledgement);
}

#[test]
fn a_node_that_was_away_pages_again_unless_the_order_shows_the_same_alarm() {
    type Outage = fn(&mut Rig);
    let outages: [(Outage, u64); 3] = [
        (|rig| *rig = rig.restarted(), 108),
        (|rig| _ = rig.look((104, 100), Sight::CutOff, None), 108),
        (|_| {}, 200),
    ];
    let (barred, dark) = (standing(AlarmKind::NotIsolated), standing(AlarmKind::VesselDark));
    let barred_again = Standing { mark: Some(9), ..barred.clone() };
    let stories = [(&barred, &barred, false), (&barred, &barred_again, true), (&dark, &dark, true)];
    for (outage, back_s) in outages {
        for (before, after, pages) in stories {
            for is_heard_in_time in [true, false] {
                let mut rig = Rig::default();
                rig.sees(100, before.kind);
                if is_heard_in_time {
                    rig.signs(100, 102);
                }
                outage(&mut rig);
                rig.look((back_s, back_s), Sight::Sure, Some(after.clone())).signs(100, 102);
                assert_eq!(rig.alarm().needs_acknowledgement, pages, "{after:?} at {back_s}");
                assert!(!rig.signs(back_s - 1, back_s + 1).alarm().needs_acknowledgement);
            }
        }
    }
}

#[test]
fn a_further_not_isolated_pages_again_but_one_that_becomes_final_does_not() {
    let with = |mark| Some(Standing { mark, ..standing(AlarmKind::NotIsolated) });
    let mut rig = Rig::default();
    rig.look((100, 100), Sight::Sure, with(None)).signs(100, 101);
    assert!(!rig.look((102, 102), Sight::Sure, with(Some(7))).alarm().needs_acknowledgement);
    rig.look((103, 103), Sight::Sure, with(Some(9))).signs(100, 101);
    assert!(rig.alarm().needs_acknowledgement);
}

#[test]
fn the_page_of_a_fleets_stop_names_24_people_and_counts_the_rest() {
    let people = (1000..4000).map(|it| format!("p{it}")).collect();
    let stop =
        Standing { people, detail: "WORK IS STOPPED.".into(), ..standing(AlarmKind::WorkStopped) };
    let mut rig = Rig::default();
    let raised = rig.look((1, 1), Sight::Sure, Some(stop)).0.raised().next().unwrap().clone();
    assert!(raised.summary.starts_with("WORK IS STOPPED. People: p1000, "), "{}", raised.summary);
    assert!(
        raised.summary.ends_with("p1023 and 2976 more. Crew: C3. Vessel: v003."),
        "{}",
        raised.summary
    );
    assert_eq!(raised.people.len(), 3000);
}

#[test]
fn after_a_storm_a_change_writes_few_bytes_and_a_restart_still_has_every_alarm() {
    let folder = tempfile::tempdir().unwrap();
    let ((mut saved, mut annunciator), mut largest) = (Saved::open(folder.path()), 0);
    let bytes = |name| std::fs::metadata(folder.path().join(name)).unwrap().len();
    for second in 0..160 {
        // The last ones are alarms that have been filed, and come back.
        let standing = [(format!("{:012}", second % 140), standing(AlarmKind::Overdue))].into();
        let uptime = Duration::from_secs(second);
        let (sight, proven, time) = (Sight::Sure, Some(uptime), time(second));
        annunciator.note(&Look { standing, sight, uptime, proven, time });
        saved.save(&annunciator).unwrap();
        assert!(Saved::open(folder.path()).1.raised().eq(annunciator.raised()), "at {second} s");
        largest = largest.max(bytes("alarms.json"));
    }
    assert_eq!(annunciator.raised().count(), 140);
    assert!(largest * 3 < bytes("alarms-closed.json"), "{largest} bytes");
}
