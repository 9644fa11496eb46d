//! Whether a subscription goes on, and has lost nothing.
//!
//! A source numbers its notifications, and with nothing to report it sends a keep-alive at the period that it
//! has granted. It may answer every read while one subscription has died.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use chrono::TimeDelta;
use opcua::sync::Mutex;
use opcua::types::{DateTime, NotificationMessage};

/// How late a keep-alive may be.
const LATE_MAX: Duration = Duration::from_secs(3);
/// What has gathered in a lull may take several messages, which all come within this.
const BACKLOG_LASTS: TimeDelta = TimeDelta::seconds(1);

#[derive(Clone, Default)]
pub struct Pulse(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    period: Duration,
    /// It does not pass while the node holds the bridge up.
    silence: Duration,
    next_number: Option<u32>,
    /// When the source sent its last message, by its own clock.
    published: Option<DateTime>,
    /// The longest recent time between two messages, and when it ended.
    lull: (Duration, DateTime),
}

impl Pulse {
    pub fn expect_every(&self, period: Duration) {
        self.0.lock().period = period;
    }

    /// Says whether all before it have come. A keep-alive has the next one's number, or at some sources the last's.
    pub fn hear(&self, message: &NotificationMessage) -> bool {
        let (mut known, number) = (self.0.lock(), message.sequence_number);
        known.silence = Duration::ZERO;
        let skips = known.next_number.is_some_and(|it| number.wrapping_sub(it).cast_signed() > 0);
        let has_data = message.notification_data.as_ref().is_some_and(|it| !it.is_empty());
        if has_data {
            known.next_number = Some(number.wrapping_add(1).max(1));
        }
        let now = message.publish_time;
        if let Some(last) = known.published.replace(now) {
            // A clock that stands still or goes back hides how long the lull was.
            let span = (now - last).to_std().ok().filter(|it| !it.is_zero());
            let span = span.unwrap_or(Duration::MAX);
            if span >= known.lull.0 || (now - known.lull.1).abs() > BACKLOG_LASTS {
                known.lull = (span, now);
            }
        }
        !skips
    }

    /// For how long the changes in the last message may have gathered in the source's queues.
    pub fn lull(&self) -> Duration {
        self.0.lock().lull.0
    }

    pub fn check(&self, waited: Duration) -> Result<()> {
        let mut known = self.0.lock();
        known.silence += waited;
        let is_alive = known.silence <= known.period.saturating_add(LATE_MAX);
        ensure!(is_alive, "a subscription has missed its keep-alive");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use opcua::types::ExtensionObject;

    use super::*;

    fn message(sequence_number: u32, has_data: bool) -> NotificationMessage {
        let notification_data = has_data.then(|| vec![ExtensionObject::null()]);
        NotificationMessage { sequence_number, notification_data, ..Default::default() }
    }

    #[test]
    fn a_lost_notification_shows_by_the_next_number_or_keep_alive() {
        let pulse = Pulse::default();
        let sent = [(u32::MAX, true), (1, false), (1, true), (1, false), (3, true), (5, false)];
        let whole = sent.map(|(number, has_data)| pulse.hear(&message(number, has_data)));
        assert_eq!(whole, [true, true, true, true, false, false]);
    }

    #[test]
    fn a_subscription_has_ended_once_its_keep_alive_is_late() {
        let (pulse, seconds) = (Pulse::default(), Duration::from_secs);
        pulse.expect_every(seconds(2));
        assert!(pulse.check(seconds(5)).is_ok());
        pulse.hear(&message(1, false));
        assert_eq!([5, 1].map(|it| pulse.check(seconds(it)).is_ok()), [true, false]);
    }
}
