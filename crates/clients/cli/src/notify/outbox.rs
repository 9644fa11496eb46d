//! What is still to be posted, and when.
//!
//! An alarm is posted when it is raised, acknowledged or ended, and again while it needs an acknowledgement. Only
//! the node ends an alarm. While the node is lost or unsure, its last list stands and is repeated.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewatch_api_types::{AlarmsState, RaisedAlarm, Time};

/// Longer than a restart of the node, with the time that it then needs to tell who is silent.
const BLIND_AFTER: Duration = Duration::from_secs(60);

/// One post.
#[derive(Debug, Clone, PartialEq)]
pub struct Notice {
    /// Empty until the node has first answered.
    pub node: String,
    pub about: About,
}

#[derive(Debug, Clone, PartialEq)]
pub enum About {
    Alarm {
        alarm: Box<RaisedAlarm>,
        event: &'static str,
    },
    /// Whether the node has been lost or unsure for long, so that alarms may be missing.
    Blind(bool),
}

pub struct Outbox {
    repeat: Duration,
    /// The receiver loses what it was told when it restarts, and shows nobody a repeat. So it is told everything.
    receiver_forgets: bool,
    node: String,
    alarms: BTreeMap<String, Entry>,
    is_connected: bool,
    unsure_since: Option<Instant>,
    told_blind: Option<(bool, Instant)>,
}

struct Entry {
    alarm: RaisedAlarm,
    /// The node has sent it since the last lost connection.
    is_listed: bool,
    told: Option<(Stage, Instant)>,
    /// So that a post which the receiver refuses holds up no other.
    tried_at: Option<Instant>,
}

/// A change of any of these is news.
#[derive(Clone, Copy, PartialEq)]
struct Stage {
    raised_at: Time,
    has_ended: bool,
    is_acknowledged: bool,
    people: usize,
}

impl Stage {
    fn of(alarm: &RaisedAlarm) -> Stage {
        Stage {
            raised_at: alarm.raised_at,
            has_ended: alarm.ended_at.is_some(),
            is_acknowledged: alarm.acknowledged.is_some(),
            people: alarm.people.len(),
        }
    }
}

impl Entry {
    fn event(&self) -> &'static str {
        let stage = Stage::of(&self.alarm);
        match self.told.map(|it| it.0).filter(|told| told.raised_at == stage.raised_at) {
            None if self.alarm.needs_acknowledgement => "raised",
            told if stage.has_ended && told.is_none_or(|it| !it.has_ended) => "ended",
            told if stage.is_acknowledged && told.is_none_or(|it| !it.is_acknowledged) => {
                "acknowledged"
            }
            _ => "repeated",
        }
    }
}

impl Outbox {
    pub fn new(now: Instant, repeat: Duration, receiver_forgets: bool) -> Outbox {
        Outbox {
            repeat,
            receiver_forgets,
            node: String::new(),
            alarms: BTreeMap::new(),
            is_connected: true,
            unsure_since: Some(now),
            told_blind: None,
        }
    }

    pub fn hear(&mut self, alarm: RaisedAlarm) {
        match self.alarms.get_mut(&alarm.id) {
            Some(entry) => (entry.alarm, entry.is_listed) = (alarm, true),
            // An earlier start has told of it.
            None if alarm.is_closed() && !self.receiver_forgets => {}
            None => {
                let entry = Entry { alarm, is_listed: true, told: None, tried_at: None };
                self.alarms.insert(entry.alarm.id.clone(), entry);
            }
        }
    }

    pub fn hear_state(&mut self, now: Instant, AlarmsState { node, current }: AlarmsState) {
        (self.node, self.is_connected) = (node, true);
        self.unsure_since = (!current).then(|| self.unsure_since.unwrap_or(now));
        // A node that has lost its disk raises again only what stands, and the rest can't be acknowledged there.
        for Entry { alarm, .. } in self.alarms.values_mut().filter(|it| current && !it.is_listed) {
            alarm.ended_at.get_or_insert_with(|| Time(jiff::Timestamp::now()));
            alarm.needs_acknowledgement = false;
        }
    }

    /// Says whether that is news.
    pub fn lose_node(&mut self, now: Instant) -> bool {
        self.unsure_since.get_or_insert(now);
        self.alarms.values_mut().for_each(|it| it.is_listed = false);
        std::mem::take(&mut self.is_connected)
    }

    /// News comes before repeats, and the gravest kind first.
    pub fn next(&mut self, now: Instant) -> Option<Notice> {
        let is_blind = self.unsure_since.is_some_and(|since| now >= since + BLIND_AFTER);
        let is_blindness_due = match self.told_blind {
            Some((told, at)) => {
                told != is_blind || is_blind && self.receiver_forgets && now >= at + self.repeat
            }
            // An earlier start may have left the receiver with that warning.
            None => is_blind || self.receiver_forgets && self.unsure_since.is_none(),
        };
        let is_repeat = |it: &Entry| it.told.is_some_and(|(told, _)| told == Stage::of(&it.alarm));
        let is_due = |it: &&mut Entry| {
            let is_repeated = it.alarm.needs_acknowledgement || self.receiver_forgets;
            !is_repeat(it) || is_repeated && it.told.is_some_and(|(_, at)| now >= at + self.repeat)
        };
        let due = self.alarms.values_mut().filter(|_| !self.node.is_empty()).filter(is_due);
        let about = match due.min_by_key(|it| (it.tried_at, is_repeat(it), it.alarm.kind)) {
            Some(entry) if !is_blindness_due || entry.tried_at.is_none() && !is_repeat(entry) => {
                entry.tried_at = Some(now);
                About::Alarm { alarm: entry.alarm.clone().into(), event: entry.event() }
            }
            _ => is_blindness_due.then_some(About::Blind(is_blind))?,
        };
        Some(Notice { node: self.node.clone(), about })
    }

    pub fn delivered(&mut self, now: Instant, notice: &Notice) {
        match &notice.about {
            About::Blind(is_blind) => self.told_blind = Some((*is_blind, now)),
            About::Alarm { alarm, .. } => {
                let Some(entry) = self.alarms.get_mut(&alarm.id) else { return };
                (entry.told, entry.tried_at) = (Some((Stage::of(alarm), now)), None);
                if alarm.is_closed() && entry.alarm == **alarm {
                    self.alarms.remove(&alarm.id);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_api_types::{Acknowledged, AlarmKind};
    use tidewatch_fleet::Timestamp;

    use super::*;

    struct Rig(Outbox, Instant);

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

    impl Rig {
        fn with(alarms: &[&str]) -> Rig {
            let now = Instant::now();
            let mut rig = Rig(Outbox::new(now, Duration::from_secs(100), false), now);
            alarms.iter().for_each(|id| rig.0.hear(alarm(id)));
            rig.state(true);
            rig
        }

        fn state(&mut self, current: bool) -> &mut Rig {
            self.0.hear_state(self.1, AlarmsState { node: "shore".into(), current });
            self
        }

        /// The events of all that is due after so many seconds.
        fn posts(&mut self, seconds: u64) -> Vec<&'static str> {
            self.1 += Duration::from_secs(seconds);
            let post = || {
                let notice = self.0.next(self.1)?;
                self.0.delivered(self.1, &notice);
                Some(notice.event())
            };
            std::iter::from_fn(post).collect()
        }
    }

    #[test]
    fn an_alarm_is_repeated_until_it_is_acknowledged() {
        let mut rig = Rig::with(&["a"]);
        assert_eq!(
            [rig.posts(0), rig.posts(99), rig.posts(1)],
            [vec!["raised"], vec![], vec!["repeated"]]
        );
        let acknowledged =
            Acknowledged { by: "cat".into(), at: Timestamp(2).into(), node: "p001".into() };
        let seen = RaisedAlarm {
            acknowledged: Some(acknowledged),
            needs_acknowledgement: false,
            ..alarm("a")
        };
        rig.0.hear(seen.clone());
        assert_eq!([rig.posts(0), rig.posts(1000)], [vec!["acknowledged"], vec![]]);
        rig.0.hear(RaisedAlarm { ended_at: Some(Timestamp(3).into()), ..seen });
        assert_eq!([rig.posts(0), rig.posts(1000)], [vec!["ended"], vec![]]);
    }

    #[test]
    fn an_alarm_goes_on_while_the_node_is_lost_and_until_it_is_sure_again() {
        let mut rig = Rig::with(&["a"]);
        rig.posts(0);
        rig.0.lose_node(rig.1);
        assert_eq!(
            [rig.posts(59), rig.posts(1), rig.posts(40)],
            [vec![], vec!["blind"], vec!["repeated"]]
        );
        assert_eq!(rig.state(false).posts(100), ["repeated"]);
        assert_eq!(rig.state(true).posts(0), ["ended", "sighted"]);
    }

    #[test]
    fn a_post_that_the_receiver_refuses_holds_up_no_other() {
        let Rig(mut outbox, now) = Rig::with(&["a", "b"]);
        let refused = outbox.next(now).unwrap();
        let taken = outbox.next(now).unwrap();
        assert_ne!(refused, taken);
        outbox.delivered(now, &taken);
        assert_eq!(outbox.next(now), Some(refused));
    }
}
