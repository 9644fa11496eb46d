//! How fresh a broker's messages are.
//!
//! A message may have waited in the broker's queue for days, and does not say so. But it was published
//! after any that came before it. So a *probe* from the bridge to itself dates all that follow. Nothing else
//! does: a broker that is quiet may be waiting for a slow link.

use std::time::Duration;

use anyhow::Result;
use tidewatch_bridge::uptime;

use super::broker::{Delivery, Message, Session};

const PROBE_EVERY: Duration = Duration::from_millis(500);
/// A broker may hang up on a probe. So after a connection that ended with none back, the next waits before
/// its first, and hears retractions meanwhile. The wait doubles, from and to these.
const WAIT_MIN: Duration = Duration::from_secs(2);
const WAIT_MAX: Duration = Duration::from_secs(300);
const MISSED_AFTER: Duration = Duration::from_secs(30);

/// Tells one connection's probes from all other messages.
pub struct Stamp([u8; 8]);

impl Stamp {
    pub fn new() -> Stamp {
        Stamp(rand::random())
    }

    pub fn of(&self, now: Duration) -> Vec<u8> {
        [self.0, (now.as_millis() as u64).to_be_bytes()].concat()
    }

    /// When it was sent, if it is such a probe.
    pub fn read(&self, message: &Message) -> Option<Duration> {
        let ms = message.payload().ok()?.strip_prefix(&self.0)?.try_into().ok()?;
        Some(Duration::from_millis(u64::from_be_bytes(ms))).filter(|it| *it <= uptime())
    }
}

pub struct Probes {
    pub topic: String,
    stamp: Stamp,
    wait: Duration,
    next_at: Duration,
    first_sent: Option<Duration>,
    has_warned: bool,
    /// Whatever comes next reached the broker after this.
    pub published_after: Option<Duration>,
}

impl Probes {
    pub fn at(topic: String) -> Probes {
        Probes {
            topic,
            stamp: Stamp::new(),
            wait: Duration::ZERO,
            next_at: Duration::ZERO,
            first_sent: None,
            has_warned: false,
            published_after: None,
        }
    }

    /// Subscribes a new connection to `filter`, and to the probes if they need not wait.
    pub fn subscribe(&mut self, session: &Session, filter: String) -> Result<()> {
        let wait = match (self.first_sent, self.published_after) {
            (None, _) => self.wait,
            (Some(_), None) => (self.wait * 2).clamp(WAIT_MIN, WAIT_MAX),
            (Some(_), Some(_)) => Duration::ZERO,
        };
        *self = Probes { wait, next_at: uptime() + wait, ..Probes::at(self.topic.clone()) };
        let own = wait.is_zero().then(|| self.topic.clone());
        session.subscribe_as_published([filter].into_iter().chain(own).collect())
    }

    pub fn send_if_due(&mut self, session: &Session) -> Result<()> {
        let now = uptime();
        if now < self.next_at {
            return Ok(());
        }
        if self.first_sent.is_none() && !self.wait.is_zero() {
            session.requests.subscribe(vec![self.topic.clone()])?;
        }
        let first_sent = *self.first_sent.get_or_insert(now);
        let is_missed = self.published_after.is_none() && now >= first_sent + MISSED_AFTER;
        if is_missed && !std::mem::replace(&mut self.has_warned, true) {
            let topic = &self.topic;
            tracing::warn!("no `true` counts until the broker passes on what is sent to {topic}");
        }
        self.next_at = now + PROBE_EVERY;
        session.requests.publish(&self.topic, self.stamp.of(now), Delivery::AtLeastOnce)
    }

    pub fn hear(&mut self, probe: &Message) {
        self.published_after = self.published_after.max(self.stamp.read(probe));
    }
}
