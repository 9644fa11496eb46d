//! What the messages about one turbine at an MQTT broker amount to.
//!
//! A message may have waited for days, in the plant's client or in another broker, and then arrive just as a
//! living plant's would. So a `true` counts only by its own `timestamp`, and is as old as that says. It must
//! also follow a probe, which shows that no `false` waits behind it in the queue of the bridge's own broker.
//!
//! A `false` needs no date. A retained `false` may have been said again while the bridge was away, which leaves
//! the broker as it was, so it counts each time that a subscription brings it.
//!
//! A `false` may also come *elsewhere*: under a topic that only mentions the turbine, or that names
//! no turbine. It stays the plant's last isolation report until that topic says something else, or
//! the turbine's own topic has a will. A `true` overrules it only once it is no longer repeated.
//!
//! A broker does not say who published a message, and a second controller may use a running turbine's name. So a
//! `true` is *held* until a `false` would have been repeated: after each `false`, and after a subscription unless the
//! turbine was isolated before it.
//!
//! A bridge that has just subscribed, after its own start or a lost broker, may be between two repeats of a
//! `false`. So a turbine whose plant was ever heard has no connection until that plant has had time to speak.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_fleet::{Hash, Now, Timestamp};

use crate::{Heard, REPEAT_WAIT, REPORT_LIFE, SILENCE};

/// Further topics are not told apart, so only the turbine's own topic ends their `false`.
const OTHER_TOPICS_MAX: usize = 32;
/// Stands for the turbine's own topic. No message can have a wildcard for its topic.
const OWN_TOPIC: &str = "+";
/// Stands for other topics that are not told apart.
const SOME_TOPIC: &str = "#";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Said {
    /// Any message that is none of the others.
    False,
    /// An exact `true`. It counts only with a timestamp of the present.
    True { lockout: Hash, after: Option<u64>, timestamp: Option<Timestamp> },
    /// A null, or a bad quality with no `false`.
    NoValue,
    /// A `false` of bad quality, as a gateway repeats for a controller that is switched off.
    BadFalse,
    /// An empty message, as a broker sends for a plant that it has lost.
    Will,
}

#[derive(Debug, Clone, Copy)]
pub struct Message {
    pub said: Said,
    /// It has the flag: it was retained before the subscription, or its publisher asked for that.
    pub is_retained: bool,
    /// When the last probe that came before it was sent, if one of this connection has.
    pub probed: Option<Duration>,
}

/// What a bridge must still know of a turbine after a restart.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Memory {
    /// A message has come at the turbine's own topic.
    pub is_heard: bool,
    /// A `true` has counted since the last `false` there.
    pub is_isolated: bool,
    /// The last message of another topic was a `false` for this turbine.
    pub is_false_elsewhere: bool,
}

#[derive(Debug, Clone, Default)]
pub struct Topic {
    is_heard: bool,
    /// Since when the turbine is known to have a plant, whose silence counts.
    plant_since: Option<Duration>,
    subscribed_at: Option<Duration>,
    /// Something has been heard since then that gives the turbine a connection.
    is_connected: bool,
    /// The topics that may be repeating a `false`, and that have had no message since the subscription.
    false_before_gap: BTreeSet<String>,
    /// The last message at its own topic was a `false`.
    is_false: bool,
    /// The other topics whose last message was a `false` for this turbine, and when that came.
    false_elsewhere: BTreeMap<String, Duration>,
    /// The last `true` that counted, and when it came.
    counted: Option<(Said, Duration)>,
    /// The last message and when it came, if it was a null, a bad quality or a `true` that could not count.
    no_value: Option<(Said, Duration)>,
    /// A `true` has counted since the last `false` at its own topic.
    is_isolated: bool,
    /// No `true` counts until all that reached the broker by then has come.
    held_until: Duration,
    held: Option<(Now, Message)>,
}

/// Whether a plant's timestamp is near enough to the bridge's clock for its `true` to count.
pub fn is_recent(timestamp: Timestamp, now: Timestamp) -> bool {
    now.since(timestamp).max(timestamp.since(now)) < REPORT_LIFE
}

impl Topic {
    /// A turbine that the bridge was told of by name has a plant. Any other has a plant once that is heard.
    pub fn new(now: Duration, is_named: bool, memory: Memory) -> Topic {
        let Memory { is_heard, is_isolated, is_false_elsewhere } = memory;
        let awaited = [is_heard.then_some(OWN_TOPIC), is_false_elsewhere.then_some(SOME_TOPIC)];
        Topic {
            is_heard,
            is_isolated,
            plant_since: is_named.then_some(now).or(is_heard.then_some(now)),
            false_before_gap: awaited.into_iter().flatten().map(String::from).collect(),
            ..Topic::default()
        }
    }

    pub fn memory(&self) -> Memory {
        let mut topics = self.false_elsewhere.keys().chain(&self.false_before_gap);
        let Topic { is_heard, is_isolated, .. } = *self;
        Memory { is_heard, is_isolated, is_false_elsewhere: topics.any(|it| it != OWN_TOPIC) }
    }

    /// Call it in every round while subscribed. All that reached the broker `until` then has come.
    pub fn listen(&mut self, now: Duration, until: Duration) -> Option<Heard> {
        let is_late = now >= self.subscribed_at(now) + SILENCE;
        if let Some((came, message)) = self.held.take_if(|_| until >= self.held_until)
            && let Some(heard) = self.take(came, message)
        {
            return Some(heard);
        }
        let has_kept_quiet =
            is_late && std::mem::take(&mut self.false_before_gap).contains(OWN_TOPIC);
        let is_bad =
            |&(said, at): &(Said, Duration)| said == Said::BadFalse && now < at + REPORT_LIFE;
        if self.may_be_false() || self.no_value.as_ref().is_some_and(is_bad) {
            return None;
        }
        let is_new = !std::mem::replace(&mut self.is_connected, true);
        // A manual report that was given beside such messages ends with them.
        let has_stopped = self.no_value.take_if(|it| now >= it.1 + REPORT_LIFE).is_some();
        if has_stopped || has_kept_quiet && is_new {
            return Some(Heard::Silence);
        }
        let until = self.plant_since.map_or(Some(until), |since| is_new.then_some(since))?;
        Some(Heard::Nothing { until })
    }

    fn subscribed_at(&mut self, now: Duration) -> Duration {
        if self.subscribed_at.is_none() && !self.is_isolated {
            self.held_until = now + REPEAT_WAIT;
        }
        *self.subscribed_at.get_or_insert(now)
    }

    pub fn lose_broker(&mut self) -> Heard {
        let Topic { is_heard, plant_since, counted, is_isolated, .. } = *self;
        let Topic { false_elsewhere, mut false_before_gap, .. } = std::mem::take(self);
        false_before_gap
            .extend(false_elsewhere.into_keys().chain(is_heard.then(|| OWN_TOPIC.into())));
        *self = Topic {
            is_heard,
            plant_since,
            counted,
            is_isolated,
            false_before_gap,
            ..Topic::default()
        };
        Heard::Gap
    }

    /// Takes a message at the turbine's own topic.
    pub fn hear(&mut self, now: Now, message: Message) -> Option<Heard> {
        let Message { said, is_retained, probed } = message;
        self.is_heard = true;
        self.plant_since.get_or_insert(now.uptime);
        let is_old = is_retained && probed.is_none() || self.is_copy(now, said);
        if is_old && !matches!(said, Said::False | Said::BadFalse) {
            return None;
        }
        self.subscribed_at(now.uptime);
        self.held = None;
        match said {
            Said::False => (self.is_isolated, self.held_until) = (false, now.uptime + REPEAT_WAIT),
            Said::True { .. } if probed.is_some_and(|it| it < self.held_until) => {
                self.held = Some((now, message));
                return self.false_elsewhere.is_empty().then_some(Heard::HeldTrue);
            }
            _ => {}
        }
        self.take(now, message)
    }

    fn take(&mut self, now: Now, Message { said, probed, .. }: Message) -> Option<Heard> {
        self.is_false = said == Said::False;
        self.false_elsewhere.retain(|_, at| match said {
            Said::Will => false,
            Said::True { .. } => now.uptime < *at + REPORT_LIFE,
            Said::False | Said::NoValue | Said::BadFalse => true,
        });
        self.false_before_gap.retain(|topic| topic != OWN_TOPIC && said != Said::Will);
        if !self.is_false && self.may_be_false() {
            return None;
        }
        self.is_connected |= probed.is_some() || !matches!(said, Said::True { .. });
        let had_no_value = self.no_value.take().is_some_and(|it| it.0 != Said::BadFalse);
        match (said, probed) {
            (Said::False, _) => Some(Heard::False),
            (Said::Will, _) => Some(Heard::Silence),
            (Said::True { .. }, None) => Some(Heard::QueuedTrue),
            (Said::True { lockout, after, timestamp: Some(timestamp) }, Some(probed))
                if is_recent(timestamp, now.wall) =>
            {
                (self.counted, self.is_isolated) = (Some((said, now.uptime)), true);
                let said_after = probed.min(now.uptime.saturating_sub(now.wall.since(timestamp)));
                Some(Heard::True { lockout, after, said_after })
            }
            (Said::BadFalse, _) => {
                self.no_value = Some((said, now.uptime));
                Some(Heard::BadFalse)
            }
            (Said::True { .. } | Said::NoValue, _) => {
                self.no_value = Some((said, now.uptime));
                (!had_no_value).then_some(Heard::Silence)
            }
        }
    }

    /// Takes a message at another `topic`, where only a `false` counts for this turbine.
    pub fn hear_elsewhere(&mut self, now: Duration, topic: &str, is_false: bool) -> Option<Heard> {
        self.false_before_gap.remove(topic);
        if !is_false {
            self.false_elsewhere.remove(topic)?;
            return (self.false_elsewhere.is_empty() && !self.is_false).then_some(Heard::Silence);
        }
        let has_room = self.false_elsewhere.len() < OTHER_TOPICS_MAX;
        let topic =
            if has_room || self.false_elsewhere.contains_key(topic) { topic } else { SOME_TOPIC };
        self.false_elsewhere.insert(topic.into(), now);
        self.is_connected = true;
        Some(Heard::False)
    }

    /// Another topic has a `false`, or one from before a gap may yet be repeated.
    fn may_be_false(&self) -> bool {
        !self.false_elsewhere.is_empty() || !self.false_before_gap.is_empty()
    }

    /// A second broker sends a retained `true` again when its link returns, perhaps after the plant's will. The
    /// copy is recent, but no later than the `true` that has counted.
    fn is_copy(&self, now: Now, said: Said) -> bool {
        let Said::True { lockout, after, timestamp: Some(timestamp) } = said else { return false };
        let Some((Said::True { lockout: id, after: named, timestamp: Some(last) }, at)) =
            self.counted
        else {
            return false;
        };
        (id, named) == (lockout, after)
            && timestamp <= last
            && is_recent(timestamp, now.wall)
            && now.uptime < at + REPORT_LIFE * 2
    }
}
