//! Which of its values a bridge vouches for.
//!
//! **A value is good only by an unbroken, dated chain from its source.** A [session](super::session) is a
//! span in which the chain held for the source as a whole. This holds each key to the same rule:
//!
//! - What may have waited for any time, or been overtaken by a lost message, has no *date*.
//! - Nor has a reading whose own time is before that of one that came earlier. It is from a backlog, or its
//!   clock was set back, and nothing tells which.
//! - A register's write replaces all before it. A set's does not, so a set that may have missed a change
//!   stays unvouched until its source has said it *whole*. Any may have, before its source was first followed.
//! - Age counts from the date. The node counts it from the write, and only for a register. So a set, and a
//!   reading that was saved late, fall *due* here, and are then marked.
//!
//! What is not vouched for is saved all the same, under a session that is never reported. So history has it,
//! and every reader calls it stale. Times are uptimes, and arrive as arguments.

use std::collections::BTreeMap;
use std::time::Duration;

use jiff::Timestamp;
use serde_json::json;
use tidewatch_api_types::{Kind, Reading, Update};
use tidewatch_fleet::Hash;

/// More than a node has room for.
const KEYS_MAX: usize = 1 << 18;
/// How long a field may be left out of its topic's messages.
const ABSENCE_MAX: Duration = Duration::from_secs(30);
const SLACK_MIN: Duration = Duration::from_secs(5);

/// A time after which the source said something, if nothing that it said later can have been lost unnoticed.
pub type Date = Option<Duration>;

/// An update on its way to the node.
#[derive(Debug, Clone)]
pub struct Write {
    pub update: Update,
    pub date: Date,
}

impl Write {
    pub fn undated(update: Update) -> Write {
        Write { update, date: None }
    }

    fn is_for_a_set(&self) -> bool {
        self.update.insert.is_some() || self.update.remove.is_some()
    }
}

#[derive(Default)]
pub struct Chain {
    /// Zero for any age.
    age_max: Duration,
    keys: BTreeMap<String, Link>,
    /// No key falls due before this.
    next_due: Option<Duration>,
}

#[derive(Default)]
struct Link {
    /// Of a set.
    is_whole: bool,
    /// A reading of an earlier time than this is overtaken.
    not_before: Option<Timestamp>,
    /// The same, but never ahead of the bridge's clock, so that one wrong time does not bar all later ones.
    reached: Option<Timestamp>,
    /// What was last vouched for, and when it falls due.
    vouched: Option<(Vouched, Option<Duration>)>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Vouched {
    Set,
    Register(Hash),
}

impl Vouched {
    fn register(value: &serde_json::Value) -> Vouched {
        // A float may change in its last digit on its way through JSON.
        let text = value.as_f64().map_or_else(|| value.to_string(), |it| (it as f32).to_string());
        Vouched::Register(Hash::of("value", &text))
    }

    /// Others may have written the key since, and a reading may be stale by its own time.
    pub fn is_shown_by(self, reading: &Reading, node: &str) -> bool {
        let is_too_old = reading.stale_at.is_some_and(|it| it.0 <= Timestamp::now());
        match reading.kind {
            Kind::Set => self == Vouched::Set,
            _ => reading.author == node && !is_too_old && self == Vouched::register(&reading.value),
        }
    }
}

impl Chain {
    pub fn new(age_max: Duration) -> Chain {
        Chain { age_max, ..Chain::default() }
    }

    /// By how much a date may be too early, at no cost.
    pub fn slack(&self) -> Duration {
        (self.age_max / 16).max(SLACK_MIN)
    }

    /// Anything may have been missed.
    pub fn break_all(&mut self) {
        self.keys.retain(|_, link| {
            (link.is_whole, link.vouched) = (false, None);
            link.reached.is_some()
        });
    }

    /// A change of this key was missed. Says whether it was a whole set.
    pub fn break_key(&mut self, key: &str) -> bool {
        let was_whole = self.is_whole(key);
        if let Some(link) = self.keys.get_mut(key) {
            (link.is_whole, link.vouched) = (false, None);
        }
        was_whole
    }

    pub fn mend_set(&mut self, key: &str) {
        self.link(key).is_whole = true;
    }

    pub fn is_whole(&self, key: &str) -> bool {
        self.keys.get(key).is_some_and(|it| it.is_whole)
    }

    pub fn is_vouched_for(&self, key: &str) -> bool {
        self.keys.get(key).is_some_and(|it| it.vouched.is_some())
    }

    /// Whether this is the value that was last vouched for.
    pub fn holds(&self, key: &str, value: &serde_json::Value) -> bool {
        let vouched = self.keys.get(key).and_then(|it| it.vouched);
        vouched.is_some_and(|it| it.0 == Vouched::register(value))
    }

    /// The date of a set's message that is `age` old by its own time, which the node does not keep.
    pub fn backdate(&self, date: Date, age: Duration, now: Duration) -> Date {
        let own = if self.age_max.is_zero() { date } else { now.checked_sub(age) };
        date.min(own).filter(|it| !self.is_too_old(*it, now))
    }

    /// Whether [`Chain::hear`] must be shown what the node has of this key from before.
    pub fn needs_earlier(&self, write: &Write, clock: Timestamp) -> bool {
        let link = self.keys.get(&write.update.key);
        link.is_none_or(|it| it.reached.is_none())
            && write.update.source_time.is_some_and(|time| time.0 < clock - SLACK_MIN)
    }

    /// For a source that does not say which of its values is the present one.
    pub fn hear(&mut self, write: &mut Write, earlier: Option<&Reading>, clock: Timestamp) {
        if write.is_for_a_set() {
            self.link(&write.update.key).is_whole &= write.date.is_some();
        } else if let Some(time) = write.update.source_time.map(|it| it.0) {
            let link = self.link(&write.update.key);
            let saved = earlier.and_then(|it| Some(it.source_time?.0.min(it.time.0)));
            link.reached = link.reached.max(saved).map(|it| it.min(clock));
            write.date.take_if(|_| Some(time) < link.not_before.max(link.reached));
            link.not_before = Some(time);
            link.reached = link.reached.max(Some(time.min(clock)));
        }
    }

    /// It would be good until it was marked.
    pub fn is_too_old(&self, date: Duration, now: Duration) -> bool {
        !self.age_max.is_zero() && now >= date + self.slack() + self.age_max
    }

    /// A message that should have had this key came without it.
    pub fn miss(&mut self, key: &str, now: Duration) {
        if let Some((_, due)) = self.keys.get_mut(key).and_then(|it| it.vouched.as_mut()) {
            *due = earliest(*due, Some(now + ABSENCE_MAX));
            self.next_due = earliest(self.next_due, *due);
        }
    }

    /// `None` for a write that no session is tied to.
    pub fn vouches_for(&self, write: &Write) -> Option<bool> {
        if write.is_for_a_set() {
            return Some(write.date.is_some() && self.is_whole(&write.update.key));
        }
        write.update.set.as_ref().map(|_| write.date.is_some())
    }

    /// The node has it.
    pub fn note_saved(&mut self, write: &Write, now: Duration) {
        let Update { key, set, .. } = &write.update;
        match (self.vouches_for(write), write.date, set) {
            (Some(true), Some(date), None) => self.renew(key, Vouched::Set, date, now),
            (Some(true), Some(date), Some(value)) => {
                self.renew(key, Vouched::register(&json!(value)), date, now);
            }
            _ => self.keys.get_mut(key).into_iter().for_each(|link| link.vouched = None),
        }
    }

    pub fn renew(&mut self, key: &str, vouched: Vouched, date: Duration, now: Duration) {
        let said = now.min(date + self.slack());
        let falls_due = !self.age_max.is_zero() && (vouched == Vouched::Set || said < now);
        let due = falls_due.then(|| said + self.age_max);
        self.link(key).vouched = Some((vouched, due));
        self.next_due = earliest(self.next_due, due);
    }

    /// The keys that are too old, and that the node does not know to be.
    pub fn take_due(&mut self, now: Duration) -> Vec<(String, Vouched)> {
        let mut all = Vec::new();
        if self.next_due.take_if(|at| *at <= now).is_some() {
            for (key, Link { vouched, .. }) in &mut self.keys {
                let due = vouched.take_if(|(_, due)| due.is_some_and(|at| at <= now));
                all.extend(due.map(|(vouched, _)| (key.clone(), vouched)));
                self.next_due = earliest(self.next_due, vouched.and_then(|(_, due)| due));
            }
        }
        all
    }

    fn link(&mut self, key: &str) -> &mut Link {
        if !self.keys.contains_key(key) {
            if self.keys.len() % KEYS_MAX == KEYS_MAX - 1 {
                let is_needed = |it: &Link| it.is_whole || matches!(it.vouched, Some((_, Some(_))));
                self.keys.retain(|_, link| is_needed(link));
            }
            self.keys.insert(key.into(), Link::default());
        }
        self.keys.get_mut(key).expect("it was put there")
    }
}

fn earliest(one: Option<Duration>, other: Option<Duration>) -> Option<Duration> {
    one.into_iter().chain(other).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLOCK_S: i64 = 1_799_078_400;

    fn at(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// Whether it is vouched for, if it is said after `date_s` and saved at `now_s`.
    fn save(chain: &mut Chain, update: serde_json::Value, date_s: Option<u64>, now_s: u64) -> bool {
        let mut write =
            Write { update: serde_json::from_value(update).unwrap(), date: date_s.map(at) };
        chain.hear(&mut write, None, Timestamp::from_second(CLOCK_S).unwrap());
        chain.note_saved(&write, at(now_s));
        chain.vouches_for(&write).unwrap()
    }

    fn insert(chain: &mut Chain, key: &str) -> bool {
        save(chain, json!({"key": key, "insert": "GAS"}), Some(0), 0)
    }

    fn due(chain: &mut Chain, now_s: u64) -> Vec<String> {
        chain.take_due(at(now_s)).into_iter().map(|it| it.0).collect()
    }

    #[test]
    fn a_set_that_may_have_missed_a_change_is_vouched_for_only_once_it_is_said_whole() {
        let breaks: [fn(&mut Chain); _] = [
            Chain::break_all,
            |chain| _ = chain.break_key("a"),
            |chain| _ = save(chain, json!({"key": "a", "remove": "OIL"}), None, 0),
        ];
        for (breaks, was_known) in breaks.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let chain = &mut Chain::default();
            assert!(!insert(chain, "a"));
            chain.mend_set("a");
            assert!(!was_known || insert(chain, "a"));
            breaks(chain);
            assert!(!insert(chain, "a"));
            chain.mend_set("a");
            assert!(insert(chain, "a"));
        }
    }

    #[test]
    fn a_set_and_a_reading_that_was_saved_late_fall_due_by_their_dates() {
        let chain = &mut Chain::new(at(20));
        chain.mend_set("set");
        insert(chain, "set");
        save(chain, json!({"key": "prompt", "set": 1}), Some(0), 4);
        save(chain, json!({"key": "late", "set": 1}), Some(1), 15);
        assert_eq!([19, 20, 26, 99].map(|it| due(chain, it).join(" ")), ["", "set", "late", ""]);
        assert!(insert(chain, "set"));
    }

    #[test]
    fn a_field_that_stays_away_falls_due_under_any_age_limit() {
        let chain = &mut Chain::default();
        for key in ["back", "gone"] {
            save(chain, json!({"key": key, "set": 1}), Some(0), 0);
            [1, 20].into_iter().for_each(|it| chain.miss(key, at(it)));
        }
        save(chain, json!({"key": "back", "set": 1}), Some(25), 25);
        assert_eq!([30, 31, 999].map(|it| due(chain, it).join(" ")), ["", "gone", ""]);
    }

    #[test]
    fn no_reading_from_before_an_earlier_one_is_vouched_for_and_a_wrong_time_bars_only_one() {
        let chain = &mut Chain::default();
        let mut read = |ahead_s: i64| {
            let time = Timestamp::from_second(CLOCK_S + ahead_s).unwrap().to_string();
            save(chain, json!({"key": "a", "set": 1, "source_time": time}), Some(0), 0)
        };
        assert_eq!([-9, -300, -150, -9].map(&mut read), [true, false, false, true]);
        assert_eq!([86_400, 0, 1].map(&mut read), [true, false, true]);
    }
}
