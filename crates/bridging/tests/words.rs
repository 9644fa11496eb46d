//! Stories of one turbine's plant, told to its topic and its speaker.

use std::time::Duration;

use tidewatch_bridging::*;
use tidewatch_fleet::Hash;

const LOCKOUT: Hash = Hash([1; 32]);
const PROPOSAL: Hash = Hash([2; 32]);
const FALSE: Said = Said::False;
const TRUE: Said = Said::True { lockout: LOCKOUT, after: None, is_timed: false };
const SECOND: Duration = Duration::from_secs(1);

/// A bridge, and a node that orders at once what it is asked to, unless it is told otherwise.
struct Rig {
    now: Duration,
    topic: Topic,
    speaker: Speaker,
    live: Locked,
    position: u64,
    /// Since when the node has had no proof.
    cut_at: Option<Duration>,
    receipt: Receipt,
    asked: Vec<bool>,
}

impl Rig {
    fn new() -> Rig {
        let now = SECOND * 1000;
        let live = Locked {
            id: LOCKOUT,
            retraction: None,
            named_at: Some(Duration::ZERO),
            word: None,
            needs_word: true,
            is_being_isolated: false,
            is_proved: false,
            has_lapsed: false,
            is_reported: false,
        };
        let (topic, speaker, receipt) =
            (Topic::new(now, false), Speaker::new(7), Receipt::Saved(PROPOSAL));
        let mut rig = Rig {
            now,
            topic,
            speaker,
            live,
            position: 1,
            cut_at: None,
            receipt,
            asked: Vec::new(),
        };
        rig.wait(1);
        rig
    }

    fn deliver(&mut self, said: Said, is_retained: bool, probed: Option<Duration>) -> &mut Rig {
        let message = Message { said, is_retained, probed };
        if let Some(heard) = self.topic.hear(self.now, message, Some(self.live)) {
            self.speaker.hear(self.now, heard);
        }
        self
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
        self.live.word.take_if(|it| !*it);
        self.live.is_proved = true;
        self
    }

    fn wait(&mut self, seconds: u32) -> &mut Rig {
        for _ in 0..seconds * 2 {
            self.now += SECOND / 2;
            self.topic.listen(self.now).map(|heard| self.speaker.hear(self.now, heard));
            let sight = Sight {
                position: self.position,
                is_current: self.cut_at.is_none(),
                proven: self.cut_at.or(Some(self.now - SECOND * 2)),
                bar: Bar::of(self.live.word == Some(false), [self.live]),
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
        match ask {
            Ask::Retract => {
                self.asked.push(false);
                if matches!(self.receipt, Receipt::Saved(_)) {
                    self.position += 1;
                    (self.live.word, self.live.is_proved) = (Some(false), false);
                    self.live.retraction = Some(self.position);
                }
                Answer::Retracted(self.receipt)
            }
            Ask::Isolate { .. } => {
                self.asked.push(true);
                (self.live.word, self.live.has_lapsed) = (Some(true), false);
                Answer::Isolated(Some(PROPOSAL))
            }
            Ask::Follow(_) => {
                Answer::Followed(vec![(PROPOSAL, Fate::Granted { position: self.position })])
            }
            Ask::Prove => Answer::Proved,
        }
    }

    fn is_vouched_for(&self) -> bool {
        let hearing = self.speaker.hearing();
        hearing.isolated.is_some() && self.now < hearing.said_after + WORD_LIFE
    }
}

#[test]
fn a_running_plant_orders_one_retraction_and_its_true_is_given_within_seconds() {
    let mut rig = Rig::new();
    assert_eq!(rig.repeat(FALSE, 100).asked, [false]);
    let word = Said::True { lockout: LOCKOUT, after: rig.live.retraction, is_timed: false };
    assert_eq!(rig.say(FALSE).say(word).wait(3).asked, [false, true]);
    assert!(rig.is_vouched_for() && !rig.speaker.needs_note(rig.now));
}

#[test]
fn a_false_after_a_silence_or_a_will_is_ordered_though_the_bar_stands() {
    assert_eq!(Rig::new().say(FALSE).wait(21).say(FALSE).wait(1).asked, [false; 2]);
    assert_eq!(
        Rig::new().say(FALSE).wait(1).say(Said::Unreadable).say(FALSE).wait(1).asked,
        [false; 2]
    );
}

#[test]
fn a_repeat_that_no_proof_covers_is_kept_and_ends_a_proving_that_shows_later() {
    let mut rig = Rig::new();
    rig.cut_at = Some(rig.repeat(FALSE, 2).now);
    rig.say(FALSE).say(Said::Unreadable).wait(35);
    assert!(rig.speaker.needs_note(rig.now) && !rig.speaker.is_with_the_node());
    rig.cut_at = None;
    assert!(!rig.prove_dead().wait(1).live.is_proved);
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
    assert!(!Rig::new().repeat(FALSE, 2).prove_dead().wait(1).live.is_proved);
    assert!(Rig::new().repeat(FALSE, 2).wait(20).prove_dead().wait(60).live.is_proved);
}

#[test]
fn a_plants_last_repeat_is_ordered_once_it_falls_silent_or_its_bridge_stops() {
    let mut rig = Rig::new();
    assert_eq!(rig.repeat(FALSE, 9).asked.len(), 1);
    assert_eq!(rig.say(Said::Unreadable).wait(99).asked.len(), 2);
    assert!(!rig.speaker.needs_note(rig.now));
    let now = rig.repeat(FALSE, 9).now;
    rig.say(Said::Unreadable).speaker.stop(now);
    assert_eq!(rig.wait(1).asked.len(), 4);
    assert!(!rig.speaker.needs_note(rig.now));
    let word = Said::True {
        lockout: LOCKOUT,
        after: rig.repeat(FALSE, 9).live.retraction,
        is_timed: false,
    };
    assert_eq!(rig.repeat(word, 2).wait(99).asked[4..], [false, true]);
}

#[test]
fn a_variables_true_answers_no_retraction_of_a_doubtful_false() {
    let answers = |readings: &[Reading]| {
        let mut variable = Variable::default();
        let mut read = |reading, position| {
            let lockout = Some(Locked { retraction: Some(position), ..Rig::new().live });
            let sight =
                Sight { position, is_current: true, proven: None, bar: Bar::Stands, lockout };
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
fn a_word_is_given_again_once_a_proving_has_lapsed() {
    let mut rig = Rig::new();
    rig.repeat(TRUE, 2).prove_dead().repeat(TRUE, 2).live.has_lapsed = true;
    assert_eq!(rig.repeat(TRUE, 3).asked, [true; 2]);
}

#[test]
fn a_true_is_only_for_the_lockout_and_the_retraction_that_it_names() {
    let earlier = Said::True { lockout: Hash([9; 32]), after: None, is_timed: false };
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
        assert_eq!(rig.wait(1).live.word, Some(false));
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
    assert!(!rig.wait(1).live.is_proved);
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
    let answer = Said::True { lockout: LOCKOUT, after: old.live.retraction, is_timed: false };
    assert_eq!(old.repeat(answer, 1).asked, [true, false, true]);
}

#[test]
fn a_true_from_before_the_probe_never_counts_and_a_false_always_does() {
    let mut rig = Rig::new();
    rig.live.named_at = Some(rig.now);
    (0..10).for_each(|_| _ = rig.deliver(TRUE, false, None).wait(3));
    assert_eq!(rig.deliver(FALSE, false, None).wait(1).asked, [false]);
    assert!(!rig.prove_dead().deliver(FALSE, false, None).wait(1).live.is_proved);
}

#[test]
fn a_backlog_from_another_broker_is_no_word_and_a_living_plants_next_is() {
    let mut rig = Rig::new();
    for _ in 0..30 {
        (0..25).for_each(|_| _ = rig.say(TRUE));
        assert!(!rig.wait(1).is_vouched_for());
    }
    for words in [20, 20, 20, 1] {
        rig.wait(4);
        (0..words).for_each(|_| assert!(!rig.say(TRUE).is_vouched_for()));
    }
    assert!(rig.wait(4).say(TRUE).is_vouched_for());
}

/// Its plant said `true` every ten seconds, and has been silent for five minutes.
fn cut_off() -> Rig {
    let mut rig = Rig::new();
    assert!(rig.repeat(TRUE, 5).is_vouched_for() && !rig.wait(300).is_vouched_for());
    rig
}

fn trickle(every_s: u32) {
    let mut rig = cut_off();
    for _ in 0..30 {
        assert!(!rig.say(TRUE).wait(every_s).is_vouched_for(), "a dead plant is believed");
    }
}

#[test]
fn a_backlog_that_trickles_in_is_no_word() {
    [1, 2, 4, 6].into_iter().for_each(trickle);
}

#[test]
fn nor_is_it_if_a_stall_had_brought_the_plants_last_words_together() {
    for (words, apart_s) in [(5, 0), (7, 1)] {
        let mut rig = Rig::new();
        (0..50).for_each(|_| _ = rig.say(TRUE).wait(3));
        rig.wait(14);
        (0..words).for_each(|_| _ = rig.say(TRUE).wait(apart_s));
        rig.wait(300);
        for _ in 0..30 {
            assert!(!rig.say(TRUE).wait(1).is_vouched_for(), "a dead plant is believed");
        }
        rig.wait(30).say(TRUE).wait(3);
        assert!(rig.say(TRUE).is_vouched_for(), "a living plant is not believed");
    }
}

/// So a bridge gives its topics no undated `true`, unless it is told that there is no second broker.
#[test]
#[should_panic(expected = "a dead plant is believed")]
fn nor_is_a_backlog_that_comes_at_the_plants_own_pace() {
    trickle(10);
}

#[test]
fn a_plant_that_is_back_is_believed_at_its_pace_or_by_its_time_or_once_a_backlog_would_have_ended()
{
    assert!(cut_off().repeat(TRUE, 1).say(TRUE).is_vouched_for());
    let timed = Said::True { lockout: LOCKOUT, after: None, is_timed: true };
    assert!(cut_off().say(timed).wait(2).say(timed).is_vouched_for());
    let mut faster = cut_off();
    (0..75).for_each(|_| _ = faster.say(TRUE).wait(4));
    assert!(faster.is_vouched_for());
}

#[test]
fn words_that_can_not_count_keep_a_connection_and_renew_none() {
    let mut rig = Rig::new();
    let dated = rig.repeat(TRUE, 3).speaker.hearing();
    let present = rig.repeat(Said::Present, 2).speaker.hearing();
    assert!(present.connection.is_some() && present.connection != dated.connection);
    let later = rig.repeat(Said::Present, 9).speaker.hearing();
    assert_eq!((later.connection, later.isolated), (present.connection, None));
    assert_eq!(rig.wait(60).speaker.hearing().said_after, rig.now - SECOND * 70);
    assert_ne!(rig.repeat(Said::Present, 2).speaker.hearing().connection, present.connection);
}

#[test]
fn a_plant_that_never_pauses_is_believed_within_seconds() {
    let mut rig = Rig::new();
    (0..4).for_each(|_| _ = rig.say(TRUE).wait(1));
    assert_eq!(rig.asked, [true]);
}

#[test]
fn a_retained_true_counts_only_while_what_it_names_is_new() {
    let mut rig = Rig::new();
    rig.live.named_at = Some(rig.now);
    assert_eq!(rig.retain(TRUE).wait(31).asked, [true]);
    for _ in 0..20 {
        assert!(!rig.retain(TRUE).is_vouched_for());
        rig.wait(5);
    }
}

#[test]
fn silence_counts_for_a_turbine_that_is_named_or_was_once_heard() {
    let quiet = |rig: &mut Rig| (rig.wait(40).now - rig.speaker.hearing().said_after).as_secs();
    assert_eq!(quiet(&mut Rig::new()), 0);
    assert_eq!(quiet(Rig::new().say(Said::Aside)), 40);
    let mut named = Rig::new();
    named.topic = Topic::new(named.now, true);
    assert_eq!(quiet(&mut named), 40);
}
