use tidewatch_api_types::AlarmKind;
use tidewatch_ledger::{Declaration, trial};

use super::*;
use crate::standing::{Course, Names};

const ID: &str = "0123456789ab";

/// One node, whose uptime and fleet's time are the same count of seconds. It decides one head in each second.
#[derive(Default)]
struct Rig(Annunciator);

fn time(seconds: u64) -> Timestamp {
    Timestamp(seconds * 1000)
}

fn with_people(kind: AlarmKind, people: &[&str]) -> Standing {
    let evidence = match kind {
        AlarmKind::NotIsolated => Evidence::Incident(course(7)),
        _ => Evidence::Sampled(Arc::new(people.iter().map(Mark::of).collect())),
    };
    let people = people.iter().map(|it| it.to_string()).collect();
    let names = Names { crews: ["C3".into()].into(), people, vessels: ["v003".into()].into() };
    let new = Standing::new(kind, "T042", String::new(), evidence);
    Standing { names: names.into(), latches: kind == AlarmKind::NotIsolated, ..new }
}

fn course(report: u64) -> Course {
    Course { mark: Some((report, Mark(report))), report, ..Course::default() }
}

fn standing(kind: AlarmKind) -> Standing {
    with_people(kind, &["ada", "bo"])
}

fn barred(course: Course) -> Standing {
    Standing { evidence: Evidence::Incident(course), ..standing(AlarmKind::NotIsolated) }
}

fn look(now_s: u64, standing: BTreeMap<String, Standing>) -> Look {
    let (uptime, heads) = (Duration::from_secs(now_s), Vec::new());
    let (sight, proven, (era, news)) = (Sight::Sure, Some(uptime), Default::default());
    Look { standing, sight, uptime, proven, time: time(now_s), heads, era, news }
}

impl Rig {
    fn look(
        &mut self,
        (now_s, proven_s): (u64, u64),
        sight: Sight,
        it: Option<Standing>,
    ) -> &mut Rig {
        let look = look(now_s, it.into_iter().map(|it| (ID.to_owned(), it)).collect());
        let heads = Vec::from_iter((sight >= Sight::Live).then_some((Mark(now_s), look.uptime)));
        self.0.note(&Look { sight, proven: Some(Duration::from_secs(proven_s)), heads, ..look });
        self
    }

    /// At each of these seconds.
    fn watches(&mut self, seconds: std::ops::Range<u64>, it: Option<Standing>) -> &mut Rig {
        seconds.for_each(|now_s| _ = self.look((now_s, now_s), Sight::Sure, it.clone()));
        self
    }

    fn sees(&mut self, now_s: u64, kind: AlarmKind) -> &mut Rig {
        self.look((now_s, now_s), Sight::Sure, Some(standing(kind)))
    }

    fn sees_none(&mut self, now_s: u64) -> &mut Rig {
        self.look((now_s, now_s), Sight::Sure, None)
    }

    /// Someone signs at this node for what it shows.
    fn signature(&self) -> Declared {
        let says =
            Says::Acknowledgement { alarm: self.0.receipt(ID).unwrap(), about: String::new() };
        let at = time(self.0.looked_at.as_secs());
        trial::declared(Declaration { says, at, is_undated: false, node: "shore".into() }, "cat")
    }

    /// Says whether the alarm pages on, once this has come from another node.
    fn pages_despite(&mut self, signature: &Declared) -> bool {
        self.0.acknowledge("here", signature);
        self.alarm().needs_acknowledgement
    }

    fn signs(&mut self) -> &mut Rig {
        assert!(self.0.acknowledge("shore", &self.signature()));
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
fn a_node_that_is_catching_up_raises_only_incidents_and_what_is_pending_there() {
    let (mut rig, old) = (Rig::default(), standing(AlarmKind::WorkStopped));
    assert_eq!(rig.look((5, 0), Sight::CatchingUp, Some(old.clone())).0.raised().count(), 0);
    for news in [Standing { is_pending: true, ..old }, standing(AlarmKind::NotIsolated)] {
        let mut rig = Rig::default();
        assert!(rig.look((6, 0), Sight::CatchingUp, Some(news)).alarm().needs_acknowledgement);
    }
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
    assert!(rig.signs().sees_none(93_000).alarm().is_closed());
    assert_eq!(rig.sees_none(94_000).0.raised().count(), 0);
}

const KINDS: [AlarmKind; 5] = [
    AlarmKind::NotIsolated,
    AlarmKind::WorkStopped,
    AlarmKind::VesselDark,
    AlarmKind::Overdue,
    AlarmKind::StrayLock,
];

/// A node that has been live since the start, and has seen this alarm from `from_s` until just before `to_s`.
fn watching(from_s: u64, to_s: u64, it: Standing) -> Rig {
    let mut rig = Rig::default();
    rig.watches(0..from_s, None).watches(from_s..to_s, Some(it));
    rig
}

#[test]
fn an_acknowledgement_from_a_quicker_or_a_slower_node_covers_the_same_occurrence() {
    for (kind, raised_s) in KINDS.into_iter().flat_map(|it| [95, 100, 104, 400].map(|at| (it, at)))
    {
        let signature = watching(raised_s, raised_s + 1, standing(kind)).signature();
        let mut rig = watching(100, 500, standing(kind));
        assert!(!rig.pages_despite(&signature), "{kind:?} raised at {raised_s}");
        assert!(!rig.restarted().alarm().needs_acknowledgement);
    }
}

#[test]
fn an_acknowledgement_covers_no_later_occurrence() {
    for kind in [AlarmKind::VesselDark, AlarmKind::Overdue, AlarmKind::StrayLock] {
        // The first is acknowledged at a slower node, and goes for too short a time to be proved over.
        let first = watching(103, 105, standing(kind)).signature();
        let mut rig = watching(100, 105, standing(kind));
        assert!(!rig.pages_despite(&first));
        rig.look((105, 101), Sight::Sure, None).watches(106..120, Some(standing(kind)));
        assert!(rig.pages_despite(&first), "{kind:?}");
        assert!(!rig.pages_despite(&watching(107, 110, standing(kind)).signature()));
    }
}

#[test]
fn an_acknowledgement_that_names_a_head_which_this_node_never_decided_covers_nothing_to_come() {
    for kind in [AlarmKind::VesselDark, AlarmKind::Overdue, AlarmKind::StrayLock] {
        let signature = watching(990, 1000, standing(kind)).signature();
        assert!(watching(100, 200, standing(kind)).pages_despite(&signature), "{kind:?}");
    }
}

#[test]
fn of_too_many_ended_alarms_those_that_need_an_acknowledgement_go_last() {
    let mut annunciator = Annunciator::default();
    let kind = |n| if n < 10 { AlarmKind::NotIsolated } else { AlarmKind::Overdue };
    let all = (0..10 * ENDED_MAX).map(|n| (n.to_string(), standing(kind(n)))).collect();
    for standing in [all, BTreeMap::new()] {
        annunciator.note(&look(1, standing));
    }
    assert_eq!(annunciator.raised().count(), ENDED_MAX);
    assert_eq!(annunciator.raised().filter(|it| it.needs_acknowledgement).count(), 10);
}

#[test]
fn an_acknowledgement_covers_no_person_who_locks_on_later_whichever_arrives_first() {
    for (kind, is_heard_first) in KINDS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = watching(100, 110, standing(kind));
        let signature = watching(100, 110, standing(kind)).signature();
        assert!(!is_heard_first || !rig.pages_despite(&signature));
        rig.watches(110..120, Some(with_people(kind, &["bo"])));
        assert_eq!(rig.alarm().needs_acknowledgement, !is_heard_first);
        rig.watches(120..130, Some(with_people(kind, &["bo", "dag"])));
        assert!(rig.pages_despite(&signature), "{kind:?}");
        assert!(!rig.pages_despite(&rig.signature()));
    }
}

#[test]
fn an_acknowledgement_of_a_stop_covers_a_node_that_never_saw_just_those_people() {
    let stop = |people| with_people(AlarmKind::WorkStopped, people);
    let mut rig = watching(100, 110, stop(&["ada", "bo", "cy"]));
    rig.watches(110..115, Some(stop(&["cy"])));
    assert!(!rig.pages_despite(&watching(109, 110, stop(&["bo", "cy"])).signature()));
}

#[test]
fn a_node_that_was_away_pages_again_unless_the_order_shows_the_same_alarm() {
    type Outage = fn(&mut Rig);
    let outages: [(Outage, u64); 4] = [
        (|rig| *rig = rig.restarted(), 108),
        (|rig| *rig = Rig::default(), 108),
        (|rig| _ = rig.look((104, 100), Sight::CutOff, None), 108),
        (|_| {}, 200),
    ];
    let (first, second, dark) =
        (barred(course(7)), barred(course(9)), standing(AlarmKind::VesselDark));
    for (outage, back_s) in outages {
        for (before, after, pages) in
            [(&first, &first, false), (&first, &second, true), (&dark, &dark, true)]
        {
            for is_heard_in_time in [true, false] {
                let mut rig = watching(100, 103, before.clone());
                let signature = rig.signature();
                assert!(!is_heard_in_time || !rig.pages_despite(&signature));
                outage(&mut rig);
                rig.watches(back_s..back_s + 3, Some(after.clone()));
                assert_eq!(rig.pages_despite(&signature), pages, "{after:?} at {back_s}");
                assert!(
                    !rig.pages_despite(
                        &watching(back_s - 1, back_s + 2, after.clone()).signature()
                    )
                );
            }
        }
    }
}

#[test]
fn a_further_not_isolated_pages_afresh_but_one_that_becomes_final_does_not() {
    let mut rig =
        watching(100, 102, barred(Course { pending: [Mark(1)].into(), ..Course::default() }));
    assert_eq!(rig.watches(102..104, Some(barred(course(7)))).alarm().raised_at, time(100).into());
    let signature = rig.signature();
    assert_eq!(rig.watches(104..106, Some(barred(course(9)))).alarm().raised_at, time(104).into());
    assert!(rig.pages_despite(&signature));
}

#[test]
fn a_not_isolated_that_was_acknowledged_while_pending_pages_once_more_when_it_is_final() {
    let pending = barred(Course { pending: [Mark(1)].into(), ..Course::default() });
    let mut rig = watching(100, 102, pending.clone());
    let signature = rig.signature();
    assert!(!rig.signs().watches(102..104, Some(pending)).alarm().needs_acknowledgement);
    assert!(rig.watches(104..106, Some(barred(course(7)))).pages_despite(&signature));
    assert_eq!(rig.alarm().raised_at, time(104).into());
    assert!(!rig.signs().watches(106..200, Some(barred(course(7)))).alarm().needs_acknowledgement);
}

#[test]
fn an_acknowledgement_counts_elsewhere_though_a_crash_has_made_its_final_report_pending_again() {
    let pending = |mark| barred(Course { pending: [Mark(mark)].into(), ..Course::default() });
    let mut signer = watching(100, 102, barred(course(7))).restarted();
    let signature = signer.look((104, 0), Sight::CutOff, Some(pending(1))).signature();
    assert!(!watching(100, 110, barred(course(7))).pages_despite(&signature));

    let more_people = Standing {
        evidence: Evidence::Incident(course(7)),
        ..with_people(AlarmKind::NotIsolated, &["ada", "bo", "dag"])
    };
    let another_report = barred(Course { pending: [Mark(2)].into(), ..course(7) });
    for unseen in [more_people, another_report, barred(course(9))] {
        assert!(watching(100, 110, unseen.clone()).pages_despite(&signature), "{unseen:?}");
    }
}

#[test]
fn a_not_isolated_that_release_0_4_0_saved_pages_until_someone_signs_at_any_node() {
    let mut rig = Rig::default();
    let shown = rig.sees(100, AlarmKind::NotIsolated).sees_none(101).alarm();
    let old = serde_json::json!({"shown": shown, "latches": true, "earliest": 1, "signed_from": 1, "mark": 7});
    let open =
        || Rig(serde_json::from_value(serde_json::json!({"occurrences": {ID: old}})).unwrap());
    let mut upgraded = open();
    assert!(upgraded.sees_none(200).alarm().needs_acknowledgement);
    assert!(!upgraded.pages_despite(&open().signature()));
}

#[test]
fn the_page_of_a_fleets_stop_names_24_people_and_counts_the_rest() {
    let people = Vec::from_iter((1000..4000).map(|it| format!("p{it}")));
    let stop = with_people(AlarmKind::WorkStopped, &Vec::from_iter(people.iter().map(|it| &**it)));
    let stop = Standing { detail: "WORK IS STOPPED.".into(), ..stop };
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
fn a_further_sighting_of_the_same_person_needs_a_further_signature() {
    let seen =
        |id| barred(Course { sightings: [("ada".into(), [Mark(id)].into())].into(), ..course(7) });
    let mut rig = watching(100, 102, seen(1));
    let signature = rig.signature();
    let mut rig = rig.signs().restarted();
    rig.watches(102..104, Some(barred(course(7)))).watches(104..106, Some(seen(1)));
    assert!(!rig.alarm().needs_acknowledgement);
    assert!(rig.watches(106..108, None).watches(108..110, Some(seen(2))).pages_despite(&signature));
    assert!(!watching(100, 110, seen(2)).pages_despite(&rig.signature()));
}
