//! Stories of one turbine's plant, told to its topic and its speaker.

use std::time::Duration;

use tidewatch_bridging::*;
use tidewatch_fleet::{Hash, Now, Timestamp};

const LOCKOUT: Hash = Hash([1; 32]);
const PROPOSAL: Hash = Hash([2; 32]);
const FALSE: Said = Said::False;
/// The rig dates it as it is said.
const TRUE: Said = Said::True { lockout: LOCKOUT, after: None, timestamp: None };
const SECOND: Duration = Duration::from_secs(1);

/// A `true` that has a timestamp keeps it.
fn dated(said: Said, at: Duration) -> Said {
    let Said::True { lockout, after, timestamp: None } = said else { return said };
    Said::True { lockout, after, timestamp: Some(Timestamp::default().after(at)) }
}

/// A bridge, and a node that orders at once what it is asked to, unless it is told otherwise.
struct Rig {
    now: Duration,
    topic: Topic,
    speaker: Speaker,
    live: Locked,
    position: u64,
    /// Since when the node has had no proof.
    cut_at: Option<Duration>,
    lacks_mark: bool,
    receipt: Receipt,
    asked: Vec<bool>,
}

impl Rig {
    fn new() -> Rig {
        let now = SECOND * 1000;
        let live = Locked {
            id: LOCKOUT,
            retraction: None,
            inherits_bar: false,
            report: None,
            is_being_isolated: false,
            proved_at: None,
            has_lapsed: false,
            is_reported: false,
        };
        let (topic, speaker, receipt) =
            (Topic::new(now, false, Memory::default()), Speaker::new(7), Receipt::Saved(PROPOSAL));
        let mut rig = Rig {
            now,
            topic,
            speaker,
            live,
            position: 1,
            cut_at: None,
            lacks_mark: false,
            receipt,
            asked: Vec::new(),
        };
        rig.wait(REPEAT_WAIT.as_secs() as u32 + 1);
        rig
    }

    fn deliver(&mut self, said: Said, is_retained: bool, probed: Option<Duration>) -> &mut Rig {
        self.hear(Message { said: dated(said, self.now), is_retained, probed })
    }

    fn hear(&mut self, message: Message) -> &mut Rig {
        let now = Now { wall: Timestamp::default().after(self.now), uptime: self.now };
        self.topic.hear(now, message).map(|heard| self.speaker.hear(self.now, heard));
        self
    }

    fn say_undated(&mut self) -> &mut Rig {
        self.hear(Message { said: TRUE, is_retained: false, probed: Some(self.now) })
    }

    fn say_elsewhere(&mut self, topic: &str, is_false: bool) -> &mut Rig {
        let heard = self.topic.hear_elsewhere(self.now, topic, is_false);
        heard.map(|heard| self.speaker.hear(self.now, heard));
        self
    }

    fn lose_broker(&mut self) -> &mut Rig {
        self.speaker.hear(self.now, self.topic.lose_broker());
        self
    }

    fn answer_the_retraction(&self) -> Said {
        Said::True { lockout: LOCKOUT, after: self.live.retraction, timestamp: None }
    }

    fn say(&mut self, said: Said) -> &mut Rig {
        self.deliver(said, false, Some(self.now))
    }

    fn retain(&mut self, said: Said) -> &mut Rig {
        self.deliver(said, true, Some(self.now))
    }

    fn repeat(&mut self, said: Said, times: u32) -> &mut Rig {
        (0..times).fold(self, |rig, _| rig.say(said).wait(10))
    }

    fn prove_dead(&mut self) -> &mut Rig {
        self.live.report.take_if(|it| !*it);
        self.live.proved_at = Some(Timestamp::default().after(self.now));
        self
    }

    fn wait(&mut self, seconds: u32) -> &mut Rig {
        for _ in 0..seconds * 2 {
            self.now += SECOND / 2;
            self.topic.listen(self.now, self.now).map(|heard| self.speaker.hear(self.now, heard));
            let sight = Sight {
                position: self.position,
                is_current: self.cut_at.is_none(),
                proven: self.cut_at.or(Some(self.now - SECOND * 2)),
                lacks_mark: self.lacks_mark,
                bar: Bar::of(self.live.report == Some(false), [self.live]),
                lockout: Some(self.live),
            };
            for ask in self.speaker.step(self.now, Some(&sight), self.speaker.hearing().connection)
            {
                let answer = self.answer(ask);
                self.speaker.answer(self.now, answer);
            }
        }
        self
    }

    fn answer(&mut self, ask: Ask) -> Answer {
        self.lacks_mark &= !matches!(ask, Ask::Retract | Ask::Isolate { .. });
        match ask {
            Ask::Retract => {
                self.asked.push(false);
                if matches!(self.receipt, Receipt::Saved(_)) {
                    self.position += 1;
                    (self.live.report, self.live.proved_at) = (Some(false), None);
                    self.live.retraction = Some(self.position);
                }
                Answer::Retracted(self.receipt)
            }
            Ask::Isolate { .. } => {
                self.asked.push(true);
                (self.live.report, self.live.has_lapsed) = (Some(true), false);
                Answer::Isolated(Some(PROPOSAL))
            }
            Ask::Follow(_) => {
                Answer::Followed(vec![(PROPOSAL, Fate::Granted { position: self.position })])
            }
            Ask::Prove => Answer::Proved,
        }
    }

    fn is_proved(&self) -> bool {
        self.live.proved_at.is_some()
    }

    fn is_vouched_for(&self) -> bool {
        let hearing = self.speaker.hearing();
        hearing.isolated.is_some() && self.now < hearing.said_after + REPORT_LIFE
    }
}

#[test]
fn a_running_plant_orders_one_retraction_and_its_true_is_given_once_the_next_false_is_overdue() {
    let mut rig = Rig::new();
    assert_eq!(rig.repeat(FALSE, 100).asked, [false]);
    let report = Said::True { lockout: LOCKOUT, after: rig.live.retraction, timestamp: None };
    assert_eq!(rig.say(FALSE).say(report).wait(14).asked, [false]);
    assert_eq!(rig.wait(1).asked, [false, true]);
    assert!(rig.is_vouched_for() && !rig.speaker.needs_note(rig.now));
}

#[test]
fn a_false_after_a_silence_or_a_will_is_ordered_though_the_bar_stands() {
    assert_eq!(Rig::new().say(FALSE).wait(21).say(FALSE).wait(1).asked, [false; 2]);
    assert_eq!(Rig::new().say(FALSE).wait(1).say(Said::Will).say(FALSE).wait(1).asked, [false; 2]);
}

#[test]
fn a_repeat_that_no_proof_covers_is_kept_and_ends_a_proving_that_shows_later() {
    let mut rig = Rig::new();
    rig.cut_at = Some(rig.repeat(FALSE, 2).now);
    rig.say(FALSE).say(Said::Will).wait(35);
    assert!(rig.speaker.needs_note(rig.now) && !rig.speaker.is_with_the_node());
    rig.cut_at = None;
    assert!(!rig.prove_dead().wait(1).is_proved());
}

#[test]
fn in_a_long_cut_the_node_is_given_a_repeat_within_the_minute() {
    let mut rig = Rig::new();
    rig.cut_at = Some(rig.repeat(FALSE, 2).now);
    assert_eq!(rig.repeat(FALSE, 3).asked.len(), 1);
    assert_eq!(rig.repeat(FALSE, 2).asked.len(), 2);
}

#[test]
fn a_proving_stands_only_over_a_plant_that_has_fallen_silent() {
    assert!(!Rig::new().repeat(FALSE, 2).prove_dead().wait(1).is_proved());
    assert!(Rig::new().repeat(FALSE, 2).wait(20).prove_dead().wait(60).is_proved());
}

#[test]
fn a_plants_last_repeat_is_ordered_once_it_falls_silent_or_its_bridge_stops() {
    let mut rig = Rig::new();
    assert_eq!(rig.repeat(FALSE, 9).asked.len(), 1);
    assert_eq!(rig.say(Said::Will).wait(99).asked.len(), 2);
    assert!(!rig.speaker.needs_note(rig.now));
    let now = rig.repeat(FALSE, 9).now;
    rig.say(Said::Will).speaker.stop(now);
    assert_eq!(rig.wait(1).asked.len(), 4);
    assert!(!rig.speaker.needs_note(rig.now));
    let report = Said::True {
        lockout: LOCKOUT,
        after: rig.repeat(FALSE, 9).live.retraction,
        timestamp: None,
    };
    assert_eq!(rig.repeat(report, 2).wait(99).asked[4..], [false, true]);
}

#[test]
fn a_variables_true_answers_no_retraction_of_a_doubtful_false() {
    let answers = |readings: &[Reading]| {
        let mut variable = Variable::default();
        let mut read = |reading, position| {
            let lockout = Some(Locked { retraction: Some(position), ..Rig::new().live });
            let sight = Sight {
                position,
                is_current: true,
                proven: None,
                lacks_mark: false,
                bar: Bar::Stands,
                lockout,
            };
            variable.read((reading, SECOND), Some(&sight), |_| Some(true))
        };
        readings.iter().for_each(|&reading| _ = read(reading, 1));
        matches!(read(Reading::Good(true), 2), Heard::True { after: Some(2), .. })
    };
    assert!(answers(&[Reading::Good(false), Reading::DoubtfulFalse]));
    for between in [Reading::Good(true), Reading::Unreadable] {
        assert!(!answers(&[Reading::Good(false), between, Reading::DoubtfulFalse]));
    }
}

#[test]
fn a_report_is_given_again_once_a_proving_has_lapsed() {
    let mut rig = Rig::new();
    rig.repeat(TRUE, 2).prove_dead().repeat(TRUE, 2).live.has_lapsed = true;
    assert_eq!(rig.repeat(TRUE, 3).asked, [true; 2]);
}

#[test]
fn a_true_is_only_for_the_lockout_and_the_retraction_that_it_names() {
    let earlier = Said::True { lockout: Hash([9; 32]), after: None, timestamp: None };
    assert_eq!(Rig::new().repeat(earlier, 5).asked, [true; 0]);
    assert_eq!(Rig::new().repeat(FALSE, 1).repeat(TRUE, 5).asked, [false]);
}

#[test]
fn a_false_that_the_node_did_not_look_at_is_not_with_it() {
    for (receipt, is_with_it) in [(Receipt::Failed, false), (Receipt::Held, true)] {
        let mut rig = Rig { receipt, ..Rig::new() };
        rig.say(FALSE).wait(5).repeat(TRUE, 6);
        assert_eq!(rig.speaker.is_with_the_node(), is_with_it);
        assert!(rig.speaker.needs_note(rig.now) && !rig.asked.contains(&true));
        rig.receipt = Receipt::Saved(PROPOSAL);
        assert_eq!(rig.wait(1).live.report, Some(false));
    }
}

#[test]
fn a_retraction_that_came_to_nothing_is_made_again() {
    for fate in [Fate::Forgotten, Fate::Refused] {
        let (mut speaker, now) = (Speaker::new(7), SECOND);
        speaker.hear(now, Heard::False);
        assert_eq!(speaker.step(now, None, None), [Ask::Retract]);
        speaker.answer(now, Answer::Retracted(Receipt::Saved(PROPOSAL)));
        speaker.answer(now, Answer::Followed(vec![(PROPOSAL, fate)]));
        assert_eq!(speaker.step(now * 30, None, None), [Ask::Retract]);
    }
}

#[test]
fn a_strangers_false_is_set_aside_and_taken_up_if_it_turns_out_to_be_ours() {
    let mut rig =
        Rig { speaker: Speaker::for_a_stranger(7), receipt: Receipt::Refused, ..Rig::new() };
    assert_eq!(rig.repeat(FALSE, 30).asked.len(), 20);
    assert!(!rig.speaker.needs_note(rig.now));
    rig.receipt = Receipt::Saved(PROPOSAL);
    rig.wait(60).prove_dead();
    rig.speaker.adopt(rig.now);
    assert!(!rig.wait(1).is_proved());
}

#[test]
fn a_strangers_false_that_the_order_granted_overrules_the_next_report_until_the_node_refuses_it() {
    let mut rig = Rig { speaker: Speaker::for_a_stranger(7), ..Rig::new() };
    rig.say(FALSE).wait(2).live.report = Some(true);
    assert_eq!(rig.wait(2).live.report, Some(false));
    (rig.receipt, rig.live.report) = (Receipt::Refused, Some(true));
    assert_eq!(rig.wait(300).asked.len(), 22);
}

#[test]
fn a_false_with_the_retain_flag_retracts_though_it_is_the_subscriptions_own() {
    let isolated = || {
        let mut rig = Rig::new();
        assert_eq!(rig.repeat(TRUE, 2).asked, [true]);
        rig
    };
    assert_eq!(isolated().retain(FALSE).repeat(TRUE, 3).asked, [true, false]);
    let mut queued = isolated();
    queued.deliver(FALSE, true, None).deliver(TRUE, true, None);
    assert_eq!(queued.repeat(TRUE, 3).asked, [true, false]);
    assert_eq!(isolated().deliver(FALSE, true, None).wait(15).asked, [true, false]);
    let mut old = isolated();
    old.wait(60).deliver(FALSE, true, None);
    assert_eq!(old.repeat(TRUE, 5).asked, [true, false]);
    let answer = Said::True { lockout: LOCKOUT, after: old.live.retraction, timestamp: None };
    assert_eq!(old.repeat(answer, 1).asked, [true, false, true]);
}

#[test]
fn a_true_from_before_the_probe_never_counts_and_a_false_always_does() {
    let mut rig = Rig::new();
    (0..10).for_each(|_| _ = rig.deliver(TRUE, false, None).wait(3));
    assert_eq!(rig.deliver(FALSE, false, None).wait(1).asked, [false]);
    assert!(!rig.prove_dead().deliver(FALSE, false, None).wait(1).is_proved());
}

/// Its plant said `true` every ten seconds, and has been silent for five minutes.
fn cut_off() -> Rig {
    let mut rig = Rig::new();
    assert!(rig.repeat(TRUE, 5).is_vouched_for() && !rig.wait(300).is_vouched_for());
    rig
}

#[test]
fn a_dead_plants_backlog_is_no_report_at_any_pace_and_a_living_plants_first_true_counts() {
    for every_s in [0, 1, 2, 4, 6, 10] {
        let mut rig = cut_off();
        let began = rig.now - SECOND * 300;
        for report in 0..25 {
            let queued = dated(TRUE, began + SECOND * 10 * report);
            assert!(!rig.say(queued).wait(every_s).is_vouched_for(), "a dead plant is believed");
        }
        assert!(rig.say(TRUE).is_vouched_for(), "a living plant is not believed");
    }
}

#[test]
fn an_undated_true_never_counts_at_any_pace() {
    for every_s in [0, 1, 10] {
        for mut rig in [Rig::new(), cut_off()] {
            let asked = rig.asked.clone();
            (0..30).for_each(|_| assert!(!rig.say_undated().wait(every_s).is_vouched_for()));
            assert_eq!(rig.asked, asked);
        }
    }
}

#[test]
fn a_true_is_as_old_as_its_timestamp_and_never_newer_than_its_arrival() {
    let mut rig = Rig::new();
    let late = dated(TRUE, rig.now - SECOND * 25);
    assert!(rig.say(late).wait(4).is_vouched_for() && !rig.wait(1).is_vouched_for());
    let mut rig = Rig::new();
    let early = dated(TRUE, rig.now + SECOND * 25);
    assert!(rig.repeat(early, 2).wait(9).is_vouched_for() && !rig.wait(1).is_vouched_for());
    let too_early = dated(TRUE, rig.now + SECOND * 30);
    assert!(!rig.say(too_early).is_vouched_for());
}

#[test]
fn a_copy_of_a_retained_true_does_not_undo_the_plants_will() {
    let mut rig = Rig::new();
    let retained = dated(TRUE, rig.now);
    assert!(rig.retain(retained).wait(2).is_vouched_for());
    rig.say(Said::Will);
    (0..20).for_each(|_| {
        assert!(!rig.retain(retained).is_vouched_for() && !rig.wait(5).is_vouched_for())
    });
    assert!(rig.retain(TRUE).is_vouched_for());
}

#[test]
fn each_will_starts_a_new_connection_whose_plant_is_quiet() {
    let mut rig = Rig::new();
    let mut last = rig.repeat(TRUE, 2).say(TRUE).speaker.hearing();
    for _ in 0..2 {
        let hearing = rig.say(Said::Will).speaker.hearing();
        assert!(hearing.connection.is_some() && hearing.connection != last.connection);
        assert!(hearing.isolated.is_none() && rig.now > hearing.said_after + REPORT_LIFE);
        last = rig.wait(99).speaker.hearing();
        assert_eq!(last, hearing);
    }
    assert_eq!(rig.asked, [true]);
}

#[test]
fn repeated_nulls_or_undated_trues_keep_one_connection_until_they_stop() {
    let ways: [fn(&mut Rig) -> &mut Rig; 2] = [Rig::say_undated, |rig| rig.say(Said::NoValue)];
    for say in ways {
        let mut rig = Rig::new();
        let dated = rig.repeat(TRUE, 3).prove_dead().speaker.hearing();
        let first = say(&mut rig).speaker.hearing();
        assert!(first.connection.is_some() && first.connection != dated.connection);
        (0..9).for_each(|_| assert_eq!(say(rig.wait(10)).speaker.hearing(), first));
        assert_eq!((first.isolated, rig.is_proved()), (None, true));
        assert_ne!(rig.wait(31).speaker.hearing().connection, first.connection);
    }
}

#[test]
fn no_true_counts_while_a_false_is_repeated_at_another_topic() {
    let mut rig = Rig::new();
    rig.repeat(TRUE, 2);
    for _ in 0..20 {
        let answer = rig.say_elsewhere("TO42", true).wait(5).answer_the_retraction();
        assert!(!rig.say(answer).wait(5).is_vouched_for());
    }
    assert_eq!(rig.asked, [true, false]);
    let answer = rig.say_elsewhere("TO42", false).answer_the_retraction();
    assert!(rig.say(answer).wait(3).is_vouched_for());
    assert_eq!(rig.asked, [true, false, true]);
}

#[test]
fn a_single_false_at_another_topic_overrules_a_manual_report_until_that_topic_is_cleared() {
    let mut rig = Rig::new();
    assert_eq!(rig.say_elsewhere("TO42", true).wait(99).asked, [false]);
    rig.live.report = Some(true);
    assert_eq!(rig.wait(1).say_elsewhere("TO42", false).asked, [false; 2]);
    rig.live.report = Some(true);
    assert_eq!(rig.wait(60).asked, [false; 2]);
    assert_eq!(rig.speaker.hearing().said_after, rig.now, "it is taken to have a plant");
}

#[test]
fn a_true_overrules_a_false_at_another_topic_that_is_not_repeated_and_a_null_does_not() {
    let mut rig = Rig::new();
    let answer = rig.say_elsewhere("TO42", true).wait(31).answer_the_retraction();
    assert!(rig.say(Said::NoValue).speaker.hearing().false_at.is_some());
    assert!(rig.say(answer).wait(1).is_vouched_for());
}

#[test]
fn the_end_of_a_false_at_another_topic_leaves_the_plants_own_false_standing() {
    let mut rig = Rig::new();
    rig.say_elsewhere("T042/1", true).say(FALSE).say_elsewhere("T042/1", false).wait(60);
    rig.live.report = Some(true);
    assert_eq!(rig.wait(1).live.report, Some(false));
}

#[test]
fn a_plant_that_said_false_before_a_lost_broker_has_no_connection_until_it_has_had_time_to_repeat()
{
    let mut rig = Rig::new();
    rig.say(FALSE).wait(1).lose_broker().wait(5).lose_broker();
    assert_eq!(rig.wait(19).speaker.hearing().connection, None);
    assert!(rig.wait(2).speaker.hearing().connection.is_some());
    assert_eq!(rig.asked, [false]);
    let answer = rig.say(FALSE).wait(1).lose_broker().wait(1).answer_the_retraction();
    assert!(rig.say(answer).wait(25).is_vouched_for());
}

#[test]
fn no_true_counts_after_a_lost_broker_until_another_topics_false_has_had_time_to_repeat() {
    let mut rig = Rig::new();
    let answer = rig.say_elsewhere("T042/breaker", true).wait(1).answer_the_retraction();
    rig.lose_broker();
    (0..19).for_each(|_| assert!(!rig.wait(1).say(answer).is_vouched_for()));
    assert!(rig.wait(2).say(answer).wait(1).is_vouched_for());
    assert_eq!(rig.asked, [false, true]);
}

#[test]
fn a_false_that_comes_with_the_subscription_stays_the_plants_last_report() {
    let mut rig = Rig::new();
    rig.lose_broker().deliver(FALSE, true, None).wait(60).live.report = Some(true);
    assert_eq!(rig.wait(1).asked, [false; 2]);
}

#[test]
fn silence_counts_for_a_turbine_that_is_named_or_was_once_heard() {
    let quiet = |rig: &mut Rig| (rig.wait(40).now - rig.speaker.hearing().said_after).as_secs();
    assert_eq!(quiet(&mut Rig::new()), 0);
    assert_eq!(quiet(Rig::new().say(TRUE)), 40);
    let mut named = Rig::new();
    named.topic = Topic::new(named.now, true, Memory::default());
    assert_eq!(quiet(&mut named), 40);
}

impl Rig {
    fn restart(&mut self) -> &mut Rig {
        (self.topic, self.speaker) =
            (Topic::new(self.now, false, self.topic.memory()), Speaker::new(99));
        self
    }

    fn restart_with_no_notes(&mut self) -> &mut Rig {
        self.topic = Topic::default();
        self.restart()
    }
}

#[test]
fn a_restarted_bridge_has_no_connection_until_a_plant_that_it_has_heard_has_had_time_to_speak() {
    let mut rig = Rig::new();
    assert!(rig.restart().wait(1).speaker.hearing().connection.is_some());
    assert_eq!(rig.say(TRUE).wait(15).restart().wait(19).speaker.hearing().connection, None);
    assert!(rig.wait(2).speaker.hearing().connection.is_some());
    assert!(rig.restart().wait(1).say(TRUE).wait(1).is_vouched_for());
}

#[test]
fn no_true_counts_after_a_restart_until_another_topics_false_has_had_time_to_repeat() {
    let mut rig = Rig::new();
    let answer = rig.say_elsewhere("T042/breaker", true).wait(1).answer_the_retraction();
    rig.restart().wait(5).restart();
    (0..19).for_each(|_| assert!(!rig.wait(1).say(answer).is_vouched_for()));
    assert!(rig.wait(2).say(answer).wait(1).is_vouched_for());
    assert!(!rig.topic.memory().is_false_elsewhere);
}

#[test]
fn a_turbine_that_has_left_is_reported_only_while_a_false_that_the_order_heeded_counts() {
    let mut rig = Rig::new();
    rig.speaker.disown();
    let is_reported = |rig: &mut Rig| rig.speaker.is_reported(rig.now);
    assert!(!is_reported(rig.say(TRUE).wait(2)));
    assert!(is_reported(rig.repeat(FALSE, 9)));
    assert!(!is_reported(rig.wait(25)));
    rig.live.report = Some(true);
    assert_eq!(rig.wait(60).live.report, Some(true));
    rig.receipt = Receipt::Refused;
    (0..9).for_each(|_| assert!(!is_reported(rig.say(FALSE)) && !is_reported(rig.wait(10))));
}

#[test]
fn a_second_controllers_true_never_counts_between_a_running_plants_falses() {
    let upsets: [fn(&mut Rig) -> &mut Rig; 4] =
        [|rig| rig, Rig::lose_broker, Rig::restart, Rig::restart_with_no_notes];
    for (upset, lag_s) in upsets.into_iter().flat_map(|it| (0..10).map(move |lag| (it, lag))) {
        let mut rig = Rig::new();
        for round in 0..9 {
            rig.say(FALSE).wait(lag_s);
            let answer =
                if round == 4 { upset(&mut rig) } else { &mut rig }.answer_the_retraction();
            rig.say(answer);
            (lag_s..10).for_each(|_| assert!(!rig.wait(1).is_vouched_for()));
        }
        assert!(!rig.asked.contains(&true));
    }
}

#[test]
fn a_will_ends_a_true_that_is_held() {
    let mut rig = Rig::new();
    let answer = rig.say(FALSE).wait(1).answer_the_retraction();
    assert!(!rig.say(answer).say(Said::Will).wait(20).is_vouched_for());
}

#[test]
fn no_manual_report_has_a_connection_beside_a_bad_false_and_a_proving_stands_with_a_warning() {
    let mut rig = Rig::new();
    let before = rig.speaker.hearing().connection;
    rig.prove_dead();
    for _ in 0..9 {
        let hearing = rig.say(Said::BadFalse).wait(10).speaker.hearing();
        assert_eq!((hearing.connection, hearing.warning), (None, Some(Warning::BadFalse)));
    }
    let after = rig.wait(21).speaker.hearing();
    assert!(after.connection.is_some() && after.connection != before && after.warning.is_none());
    assert!(rig.is_proved() && rig.asked.is_empty());
}

#[test]
fn a_gap_during_a_proving_is_warned_of_until_the_plant_speaks_or_the_turbine_is_proved_again() {
    let is_warned = |rig: &mut Rig| rig.speaker.hearing().warning == Some(Warning::FalseMayBeLost);
    let gaps: [fn(&mut Rig) -> &mut Rig; 2] = [Rig::lose_broker, Rig::restart];
    let ends: [fn(&mut Rig) -> &mut Rig; 2] = [Rig::prove_dead, |rig| rig.repeat(TRUE, 2)];
    for (gap, end) in gaps.into_iter().flat_map(|gap| ends.map(|end| (gap, end))) {
        let mut rig = Rig::new();
        assert!(!is_warned(gap(rig.say(Said::Will)).wait(60).prove_dead().wait(60)));
        assert!(is_warned(gap(&mut rig).wait(21)) && is_warned(rig.wait(600)));
        assert!(!is_warned(end(&mut rig).wait(1)));
    }
    assert!(!is_warned(Rig::new().prove_dead().lose_broker().wait(60)), "it has no plant");
}

#[test]
fn a_plant_that_the_ledger_has_not_marked_repeats_its_report_once_and_a_silent_plant_does_not() {
    for (said, silence_s, asked) in [(FALSE, 0, 2), (TRUE, 0, 2), (TRUE, 60, 1)] {
        let mut rig = Rig::new();
        rig.repeat(said, 3).wait(silence_s).lacks_mark = true;
        assert_eq!(rig.wait(2).asked.len(), asked);
    }
    let mut rig = Rig::new();
    rig.say(FALSE).wait(60).prove_dead().lacks_mark = true;
    assert!(rig.wait(60).is_proved());
}

#[test]
fn a_true_that_names_no_retraction_answers_a_bar_that_its_lockout_inherited() {
    let mut rig = Rig::new();
    (rig.live.retraction, rig.live.inherits_bar) = (Some(1), true);
    assert_eq!(rig.repeat(TRUE, 2).asked, [true]);
}

#[test]
fn a_manual_report_beside_a_held_true_is_retracted_only_if_a_false_follows() {
    for (next, asked) in [(TRUE, 1), (FALSE, 2)] {
        let mut rig = Rig::new();
        let answer = rig.repeat(FALSE, 2).say(FALSE).answer_the_retraction();
        rig.say(answer).wait(3).live.report = Some(true);
        assert!(rig.wait(7).speaker.hearing().false_at.is_some());
        assert_eq!(rig.say(next).wait(15).asked.len(), asked);
    }
}
