use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewatch_api_types::Acknowledged;
use tidewatch_fleet::Timestamp;

use super::*;

const TICK: Duration = Duration::from_millis(100);

struct Rig {
    outbox: Outbox,
    start: Instant,
    now: Instant,
    /// The second at which each post began, its alarm's id or its event, and how it ended.
    tries: Vec<(f64, String, Outcome)>,
}

fn alarm(id: &str) -> RaisedAlarm {
    RaisedAlarm {
        id: id.into(),
        kind: AlarmKind::NotIsolated,
        turbine: "T042".into(),
        crews: Vec::new(),
        people: Vec::new(),
        vessels: Vec::new(),
        summary: String::new(),
        detail: String::new(),
        raised_at: Timestamp(1).into(),
        ended_at: None,
        acknowledged: None,
        needs_acknowledgement: true,
    }
}

fn dark_vessels(count: usize) -> impl Iterator<Item = RaisedAlarm> {
    (0..count).map(|it| RaisedAlarm { kind: AlarmKind::VesselDark, ..alarm(&format!("dark{it}")) })
}

impl Rig {
    fn with(alarms: impl IntoIterator<Item = RaisedAlarm>) -> Rig {
        let now = Instant::now();
        let outbox = Outbox::new(now, Duration::from_secs(100), false);
        let mut rig = Rig { outbox, start: now, now, tries: Vec::new() };
        alarms.into_iter().for_each(|it| rig.hear(it));
        rig.state(true);
        rig
    }

    fn hear(&mut self, alarm: RaisedAlarm) {
        self.outbox.hear(self.now, alarm);
    }

    fn state(&mut self, current: bool) -> &mut Rig {
        let state = AlarmsState { node: "shore".into(), fleet: "f".into(), current };
        self.outbox.hear_state(self.now, state);
        self
    }

    fn seconds(&self) -> f64 {
        (self.now - self.start).as_secs_f64()
    }

    /// `receiver` is given each post's subject, and says how it ends and after how many seconds.
    fn run(
        &mut self,
        seconds: u64,
        mut receiver: impl FnMut(&str) -> (Outcome, u64),
    ) -> Vec<&'static str> {
        let (end, mut events) = (self.now + Duration::from_secs(seconds), Vec::new());
        while self.now < end {
            if let Some(notice) = self.outbox.next(self.now) {
                let subject = match &notice.about {
                    About::Alarm { alarm, .. } => alarm.id.clone(),
                    _ => notice.event().into(),
                };
                let (outcome, takes_s) = receiver(&subject);
                self.tries.push((self.seconds(), subject, outcome));
                self.now += Duration::from_secs(takes_s);
                self.outbox.end(self.now, &notice, outcome);
                events.push(notice.event());
            }
            self.now += TICK;
        }
        events
    }

    fn posts(&mut self, seconds: u64) -> Vec<&'static str> {
        self.run(seconds, |_| (Outcome::Delivered, 0))
    }

    fn deliveries(&self, subject: &str) -> Vec<f64> {
        let is_it = |it: &&(_, String, _)| it.1 == subject && it.2 == Outcome::Delivered;
        self.tries.iter().filter(is_it).map(|it| it.0).collect()
    }
}

#[test]
fn an_alarm_is_repeated_until_it_is_acknowledged() {
    let mut rig = Rig::with([alarm("a")]);
    assert_eq!([rig.posts(1), rig.posts(99), rig.posts(1)], [&["raised"][..], &[], &["repeated"]]);
    let acknowledged =
        Acknowledged { by: "cat".into(), at: Timestamp(2).into(), node: "p001".into() };
    let seen = RaisedAlarm {
        acknowledged: Some(acknowledged),
        needs_acknowledgement: false,
        ..alarm("a")
    };
    rig.hear(seen.clone());
    assert_eq!([rig.posts(1), rig.posts(1000)], [&["acknowledged"][..], &[]]);
    rig.hear(RaisedAlarm { ended_at: Some(Timestamp(3).into()), ..seen });
    assert_eq!([rig.posts(1), rig.posts(1000)], [&["ended"][..], &[]]);
}

#[test]
fn a_further_crew_is_posted_at_once_and_so_is_an_acknowledgement_whose_signer_is_unknown() {
    let mut rig = Rig::with([alarm("a")]);
    rig.posts(1);
    let joined = RaisedAlarm { crews: vec!["C4".into()], ..alarm("a") };
    rig.hear(joined.clone());
    assert_eq!(rig.posts(1), ["repeated"]);
    rig.hear(RaisedAlarm { needs_acknowledgement: false, ..joined });
    assert_eq!(rig.posts(1000), ["acknowledged"]);
}

#[test]
fn an_alarm_goes_on_while_the_node_is_lost_and_until_it_is_sure_again() {
    let mut rig = Rig::with([alarm("a")]);
    rig.posts(1);
    rig.outbox.lose_node(rig.now);
    assert_eq!([rig.posts(60), rig.posts(1), rig.posts(39)], [&[][..], &["blind"], &["repeated"]]);
    assert_eq!(rig.state(false).posts(100), ["repeated"]);
    assert_eq!(rig.state(true).posts(2), ["ended", "sighted"]);
}

#[test]
fn a_page_that_failed_once_goes_ahead_of_slow_repeats_of_lesser_alarms() {
    let mut rig = Rig::with(dark_vessels(30));
    rig.run(130, |_| (Outcome::Delivered, 5));
    rig.hear(alarm("a"));
    let (said, mut failure) = (rig.seconds(), Some((Outcome::Failed, 0)));
    rig.run(300, |it| failure.take_if(|_| it == "a").unwrap_or((Outcome::Delivered, 5)));
    assert!(rig.deliveries("a")[0] - said < 6.);
}

#[test]
fn a_blind_post_that_the_receiver_refuses_holds_up_no_repeat_and_counts_as_failing() {
    let mut rig = Rig::with([alarm("a")]);
    rig.outbox.lose_node(rig.now);
    rig.run(350, |it| (if it == "a" { Outcome::Delivered } else { Outcome::Failed }, 0));
    assert_eq!(rig.deliveries("a").len(), 4);
    assert_eq!(rig.outbox.failing_since(rig.now), Some(rig.start + BLIND_AFTER));
    assert_eq!(rig.state(true).posts(5), ["ended"]);
    assert_eq!(rig.outbox.failing_since(rig.now), None);
}

#[test]
fn nothing_is_posted_while_the_receiver_asks_for_a_pause_and_then_the_gravest_is() {
    let mut rig = Rig::with(dark_vessels(30));
    rig.run(1, |_| (Outcome::Throttled(Some(Duration::from_secs(30))), 0));
    rig.hear(alarm("a"));
    rig.posts(30);
    assert_eq!(rig.tries[1], (30., "a".into(), Outcome::Delivered));
}

#[test]
fn a_receiver_that_limits_its_rate_and_names_no_pause_is_asked_ever_more_seldom() {
    let mut rig = Rig::with(dark_vessels(30));
    rig.run(100, |_| (Outcome::Throttled(None), 0));
    assert_eq!(Vec::from_iter(rig.tries.iter().map(|it| it.0)), [0., 2., 6., 14., 30., 60., 90.]);
}

#[test]
fn a_page_names_the_former_pages_that_may_have_reached_the_receiver() {
    let mut rig = Rig::with([alarm("a")]);
    rig.posts(1);
    let raised_at = |at| RaisedAlarm { raised_at: Timestamp(at).into(), ..alarm("a") };
    rig.hear(raised_at(2));
    rig.run(1, |_| (Outcome::Failed, 0));
    rig.hear(raised_at(3));
    let notice = rig.outbox.next(rig.now + Duration::from_secs(2)).unwrap();
    let About::Alarm { former, .. } = notice.about else { panic!("{notice:?}") };
    assert_eq!(former, [raised_at(1), raised_at(2)]);
}

/// The receiver is slow or quick, refuses some alarms for ever, and fails the first post of some others.
#[test]
fn in_drawn_storms_a_not_isolated_is_posted_at_once_and_no_alarm_is_starved() {
    for seed in 0..200 {
        let mut chance = StdRng::seed_from_u64(seed);
        let (count, takes_s) = (chance.random_range(1..40), chance.random_range(0..=10));
        let refused = (0..chance.random_range(0..5)).map(|it| alarm(&format!("refused{it}")));
        let mut rig = Rig::with(dark_vessels(count).chain(refused));
        let (calm_s, mut failures) = (chance.random_range(60..300), chance.random_range(0..=1));
        let mut receiver = |subject: &str| {
            let is_first_of_a = subject == "a" && std::mem::take(&mut failures) > 0;
            let fails = subject.starts_with("refused") || is_first_of_a;
            (if fails { Outcome::Failed } else { Outcome::Delivered }, takes_s)
        };
        rig.run(calm_s, &mut receiver);
        rig.hear(alarm("a"));
        let said = rig.seconds();
        rig.run(3600, &mut receiver);

        let slot_s = takes_s as f64 + 1.2;
        let first_try = rig.tries.iter().find(|it| it.1 == "a").unwrap().0;
        assert!(first_try - said < 0.5, "seed {seed}");
        assert!(rig.deliveries("a")[0] - first_try < 2. + 12. * slot_s, "seed {seed}");
        for RaisedAlarm { id, .. } in dark_vessels(count).chain([alarm("a")]) {
            let times = [&[said][..], &rig.deliveries(&id), &[rig.seconds()]].concat();
            let round_s = 100. + 2. * (count + 6) as f64 * slot_s;
            assert!(times.windows(2).all(|it| it[1] - it[0] < round_s), "seed {seed}: {id}");
        }
        assert!(rig.tries.windows(2).all(|it| it[1].0 - it[0].0 > 0.25), "seed {seed}");
    }
}
