//! Retained messages that a second broker passes on again.
//!
//! A broker that forwards to the bridge's sends all that it retains whenever its link returns, however long
//! their sensors have been dead. So the bytes that a topic last retained are a *copy* when they come again, and
//! keep the date that they had. A living sensor that retains a steady value sends the same bytes, so it must
//! add a time to stay good.

use std::collections::BTreeMap;

use tidewatch_bridge::Date;
use tidewatch_fleet::Hash;

use super::broker::{Message, Retention};

/// More than a node has keys.
pub const TOPICS_MAX: usize = 1 << 18;

#[derive(Default)]
pub struct Copies(BTreeMap<Hash, Retained>);

struct Retained {
    /// What the topic was last shown to retain, if anything.
    shown: Option<Hash>,
    payload: Hash,
    date: Date,
}

impl Copies {
    /// Something may have been missed, so no copy is the last word.
    pub fn break_all(&mut self) {
        self.0.values_mut().for_each(|it| it.date = None);
    }

    /// The broker was [asked](super::enquiry), and retains this.
    pub fn note_retained(&mut self, stored: &Message) {
        let (topic, payload) = digests(stored);
        if !self.0.contains_key(&topic) {
            _ = self.date(stored, None);
        }
        // One answer may be ahead of the topic's last message or behind it. Two alike show that unretained.
        if let Some(known) = self.0.get_mut(&topic)
            && known.shown.replace(payload) == Some(payload)
            && known.payload != payload
        {
            (known.payload, known.date) = (payload, None);
        }
    }

    /// The date of a message that reached the bridge's own broker after `date`.
    pub fn date(&mut self, message: &Message, date: Date) -> Date {
        let is_flagged = message.retention.is_flagged();
        let may_be_retained = message.retention != Retention::Unretained;
        if !may_be_retained && self.0.is_empty() {
            return date;
        }
        let (topic, payload) = digests(message);
        let shown = is_flagged.then_some(payload);
        let first = date.filter(|_| message.retention != Retention::Stored);
        let Some(known) = self.0.get_mut(&topic) else {
            let has_room = self.0.len() < TOPICS_MAX;
            (has_room || !is_flagged).then_some(())?;
            if may_be_retained && has_room {
                self.0.insert(topic, Retained { shown, payload, date: first });
            }
            return first;
        };
        if message.retention == Retention::Unretained {
            known.date = date.filter(|_| payload == known.payload);
            return date;
        }
        known.shown = shown.or(known.shown);
        if known.shown.is_none() || payload != known.payload {
            (known.payload, known.date) = (payload, first);
        }
        date.and(known.date)
    }
}

fn digests(message: &Message) -> (Hash, Hash) {
    (Hash::of("mqtt topic", &message.topic), Hash::of("mqtt payload", &message.payload().ok()))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::Retention::*;
    use super::*;

    /// The date of each message, which comes at once.
    fn dates<const N: usize>(messages: [(u64, &'static str, Retention); N]) -> [Option<u64>; N] {
        let mut copies = Copies::default();
        messages.map(|(at, payload, retention)| {
            let mut message = Message::new("gas".into(), payload.into(), retention, 1);
            message.received = Duration::from_secs(at);
            copies.date(&message, Some(message.received)).map(|it| it.as_secs())
        })
    }

    #[test]
    fn a_copy_is_no_newer_than_what_it_copies() {
        for again in [Published, Untold] {
            let flaps = [(0, "0", Stored), (30, "0", again), (40, "0", again), (99, "0", again)];
            assert_eq!(dates(flaps), [None; 4]);
            let changed = [(0, "0", Stored), (5, "1", again), (90, "1", again)];
            assert_eq!(dates(changed), [None, Some(5), Some(5)]);
        }
        let overtaken = [(1, "0", Published), (2, "90", Unretained), (30, "0", Published)];
        assert_eq!(dates(overtaken), [Some(1), Some(2), None]);
    }

    #[test]
    fn a_copy_over_a_link_that_flaps_evenly_is_never_new() {
        for again in [Published, Untold] {
            let flaps = [(0, "0", Stored), (30, "0", again), (60, "0", again), (90, "0", again)];
            assert_eq!(dates(flaps), [None; 4]);
        }
        assert_eq!(dates([10, 20, 30, 40].map(|at| (at, "0", Published))), [Some(10); 4]);
    }

    #[test]
    fn a_steady_sensor_lives_if_it_adds_a_time_or_does_not_retain() {
        let timed = [(10, "0 at 10"), (20, "0 at 20")].map(|(at, text)| (at, text, Published));
        assert_eq!(dates(timed), [Some(10), Some(20)]);
        assert_eq!(dates([10, 20].map(|at| (at, "0", Unretained))), [Some(10), Some(20)]);
    }
}
