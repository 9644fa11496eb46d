//! What is still to be posted. [`Turns`] says when.
//!
//! An alarm is posted when it is raised, acknowledged or ended, and again while it needs an acknowledgement. Only
//! the node ends an alarm. While the node is lost or unsure, its last list stands and is repeated.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewatch_api_types::{AlarmKind, AlarmsState, RaisedAlarm, Time};

use super::turns::{Failures, Gravity, Outcome, Turns, Waiting};

/// Longer than a restart of the node, with the time that it then needs to tell who is silent.
const BLIND_AFTER: Duration = Duration::from_secs(60);
/// While the receiver is down, an alarm may change without end.
const FORMER_MAX: usize = 64;

/// Both are empty until the node has first answered.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Origin {
    pub node: String,
    pub fleet: String,
}

/// One post.
#[derive(Debug, Clone, PartialEq)]
pub struct Notice {
    pub origin: Origin,
    pub about: About,
}

#[derive(Debug, Clone, PartialEq)]
pub enum About {
    Alarm {
        alarm: Box<RaisedAlarm>,
        event: &'static str,
        /// Its earlier pages that the receiver may still hold.
        former: Vec<RaisedAlarm>,
    },
    /// Whether the node has been lost or unsure for long, so that alarms may be missing.
    Blind(bool),
    Test,
}

/// Tells one page of an alarm from the next, which a new report, person or crew causes.
pub fn page_of(alarm: &RaisedAlarm) -> (Time, usize) {
    (alarm.raised_at, alarm.people.len() + alarm.crews.len())
}

pub struct Outbox {
    repeat: Duration,
    /// The receiver loses what it was told when it restarts, and shows nobody a repeat. So it is told everything.
    receiver_forgets: bool,
    origin: Origin,
    alarms: BTreeMap<String, Entry>,
    is_connected: bool,
    unsure_since: Option<Instant>,
    told_blind: Option<(bool, Instant)>,
    /// A post that failed may still have arrived, and so must be taken back.
    blind_failures: Option<Failures>,
    sighted_at: Instant,
    turns: Turns,
}

struct Entry {
    alarm: RaisedAlarm,
    /// The node has sent it since the last lost connection.
    is_listed: bool,
    changed_at: Instant,
    told: Option<(Stage, Instant)>,
    /// The page that was last delivered, and those that were tried since.
    sent: Vec<RaisedAlarm>,
    failures: Option<Failures>,
}

/// A change of any of these is news.
#[derive(Clone, Copy, PartialEq)]
struct Stage {
    page: (Time, usize),
    has_ended: bool,
    pages: bool,
    is_acknowledged: bool,
}

impl Stage {
    fn of(alarm: &RaisedAlarm) -> Stage {
        Stage {
            page: page_of(alarm),
            has_ended: alarm.ended_at.is_some(),
            pages: alarm.needs_acknowledgement,
            is_acknowledged: alarm.acknowledged.is_some(),
        }
    }
}

impl Entry {
    fn event(&self) -> &'static str {
        let stage = Stage::of(&self.alarm);
        match self.told.map(|it| it.0).filter(|told| told.page.0 == stage.page.0) {
            told if stage.pages && told.is_none_or(|it| !it.pages) => "raised",
            told if stage.has_ended && told.is_none_or(|it| !it.has_ended) => "ended",
            told if !stage.pages && told.is_none_or(|it| it.pages) => "acknowledged",
            Some(told) if stage.is_acknowledged && !told.is_acknowledged => "acknowledged",
            _ => "repeated",
        }
    }

    /// How grave its next post is, and from when.
    fn next(&self, repeat: Duration, receiver_forgets: bool) -> Option<(Gravity, Instant)> {
        let (stage, kind) = (Stage::of(&self.alarm), self.alarm.kind);
        let was_paged = self.told.is_some_and(|(told, _)| told.pages && told.page == stage.page);
        let gravity = match self.told {
            Some((told, at)) if told == stage => {
                let gravity = if stage.pages { Gravity::Repeat(kind) } else { Gravity::Refresh };
                return (stage.pages || receiver_forgets).then_some((gravity, at + repeat));
            }
            _ if !stage.pages || was_paged => Gravity::Relief,
            _ if kind == AlarmKind::NotIsolated => Gravity::NotIsolated,
            _ => Gravity::Page(kind),
        };
        Some((gravity, self.changed_at))
    }

    fn change(&mut self, now: Instant, alarm: RaisedAlarm) {
        if Stage::of(&alarm) != Stage::of(&self.alarm) {
            self.changed_at = now;
        }
        self.alarm = alarm;
    }

    fn send(&mut self) -> About {
        self.sent.retain(|it| page_of(it) != page_of(&self.alarm));
        self.sent.truncate(FORMER_MAX);
        let former = self.sent.clone();
        self.sent.push(self.alarm.clone());
        About::Alarm { alarm: self.alarm.clone().into(), event: self.event(), former }
    }
}

/// An alarm's id, or else whether the node is blind.
type Subject<'a> = Result<&'a String, bool>;

impl Outbox {
    pub fn new(now: Instant, repeat: Duration, receiver_forgets: bool) -> Outbox {
        Outbox {
            repeat,
            receiver_forgets,
            origin: Origin::default(),
            alarms: BTreeMap::new(),
            is_connected: true,
            unsure_since: Some(now),
            told_blind: None,
            blind_failures: None,
            sighted_at: now,
            // A receiver that keeps the alarms' states paces its own pages.
            turns: Turns::new(!receiver_forgets),
        }
    }

    pub fn hear(&mut self, now: Instant, alarm: RaisedAlarm) {
        match self.alarms.get_mut(&alarm.id) {
            Some(entry) => {
                entry.is_listed = true;
                entry.change(now, alarm);
            }
            // An earlier start has told of it.
            None if alarm.is_closed() && !self.receiver_forgets => {}
            None => {
                let (told, sent, failures) = Default::default();
                let entry = Entry { alarm, is_listed: true, changed_at: now, told, sent, failures };
                self.alarms.insert(entry.alarm.id.clone(), entry);
            }
        }
    }

    pub fn hear_state(&mut self, now: Instant, AlarmsState { node, fleet, current }: AlarmsState) {
        (self.origin, self.is_connected) = (Origin { node, fleet }, true);
        if current && self.unsure_since.is_some() {
            self.sighted_at = now;
        }
        self.unsure_since = (!current).then(|| self.unsure_since.unwrap_or(now));
        // A node that has lost its disk raises again only what stands, and the rest can't be acknowledged there.
        for entry in self.alarms.values_mut().filter(|it| current && !it.is_listed) {
            let ended_at = entry.alarm.ended_at.or_else(|| Some(Time(jiff::Timestamp::now())));
            let alarm = entry.alarm.clone();
            entry.change(now, RaisedAlarm { ended_at, needs_acknowledgement: false, ..alarm });
        }
    }

    /// Says whether that is news.
    pub fn lose_node(&mut self, now: Instant) -> bool {
        self.unsure_since.get_or_insert(now);
        self.alarms.values_mut().for_each(|it| it.is_listed = false);
        std::mem::take(&mut self.is_connected)
    }

    /// Every alarm that is open, if the node is sure of that.
    pub fn whole_list(&self) -> Option<(&Origin, impl Iterator<Item = &RaisedAlarm>)> {
        let alarms = self.alarms.values().map(|it| &it.alarm);
        self.unsure_since.is_none().then_some((&self.origin, alarms))
    }

    /// Since when the receiver has not taken some post that is still to be made.
    pub fn failing_since(&self, now: Instant) -> Option<Instant> {
        self.waiting(now).filter_map(|it| Some(it.failures?.first)).min()
    }

    fn blindness(&self, now: Instant) -> Option<Waiting<Subject<'_>>> {
        let blind_at = self.unsure_since.map(|it| it + BLIND_AFTER).filter(|&at| at <= now);
        let (is_blind, failures) = (blind_at.is_some(), self.blind_failures);
        let (gravity, from) = match (blind_at, self.told_blind) {
            (Some(_), Some((true, at))) if self.receiver_forgets => {
                (Gravity::Refresh, at + self.repeat)
            }
            (Some(_), Some((true, _))) if failures.is_none() => return None,
            (Some(at), _) => (Gravity::Blindness, at),
            (None, _) if self.unsure_since.is_some() => return None,
            (None, Some((true, _))) => (Gravity::Relief, self.sighted_at),
            // An earlier start may have left the receiver with that warning, and so may a post that failed.
            (None, told) if self.receiver_forgets && (told.is_none() || failures.is_some()) => {
                (Gravity::Relief, self.sighted_at)
            }
            (None, _) => return None,
        };
        Some(Waiting { post: Err(is_blind), gravity, from, failures })
    }

    fn waiting(&self, now: Instant) -> impl Iterator<Item = Waiting<Subject<'_>>> {
        let alarms = self.alarms.iter().filter(|_| !self.origin.node.is_empty());
        let alarms = alarms.filter_map(|(id, entry)| {
            let (gravity, from) = entry.next(self.repeat, self.receiver_forgets)?;
            Some(Waiting { post: Ok(id), gravity, from, failures: entry.failures })
        });
        alarms.chain(self.blindness(now))
    }

    pub fn next(&mut self, now: Instant) -> Option<Notice> {
        let mut turns = std::mem::take(&mut self.turns);
        let chosen = turns.choose(now, self.waiting(now).collect()).map(|it| it.cloned());
        self.turns = turns;
        let about = match chosen? {
            Ok(id) => self.alarms.get_mut(&id)?.send(),
            Err(is_blind) => About::Blind(is_blind),
        };
        Some(Notice { origin: self.origin.clone(), about })
    }

    pub fn end(&mut self, now: Instant, notice: &Notice, outcome: Outcome) {
        self.turns.end(now, outcome);
        let is_delivered = outcome == Outcome::Delivered;
        match &notice.about {
            About::Test => {}
            About::Blind(is_blind) => {
                self.blind_failures = Failures::after(self.blind_failures, now, outcome);
                self.told_blind = is_delivered.then_some((*is_blind, now)).or(self.told_blind);
            }
            About::Alarm { alarm, .. } => {
                let Some(entry) = self.alarms.get_mut(&alarm.id) else { return };
                entry.failures = Failures::after(entry.failures, now, outcome);
                if is_delivered {
                    entry.told = Some((Stage::of(alarm), now));
                    entry.sent = vec![(**alarm).clone()];
                    if alarm.is_closed() && entry.alarm == **alarm {
                        self.alarms.remove(&alarm.id);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
