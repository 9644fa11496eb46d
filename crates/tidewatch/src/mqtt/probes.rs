//! How fresh a broker's messages are.
//!
//! A message may have waited in the broker's queue for days, and does not say so. But it was published
//! after any that came before it. So a *probe* from the bridge to itself dates all that follow, and so
//! does a spell in which a broker that was owed no acknowledgement sent nothing.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::broker::{Delivery, Message, Session};

const PROBE_EVERY: Duration = Duration::from_secs(2);

/// Of one connection.
pub struct Probes {
    pub topic: String,
    /// Tells its probes from those of an earlier connection.
    mark: [u8; 8],
    began: Instant,
    sent_at: Option<Instant>,
    /// Whatever comes next was published after this.
    pub published_after: Option<Instant>,
}

impl Probes {
    pub fn at(topic: String) -> Probes {
        let (mark, began) = (rand::random(), Instant::now());
        Probes { topic, mark, began, sent_at: None, published_after: None }
    }

    pub fn send_if_due(&mut self, session: &Session) -> Result<()> {
        if self.published_after.max(self.sent_at).is_none_or(|at| at.elapsed() >= PROBE_EVERY) {
            let age_ms = self.began.elapsed().as_millis() as u64;
            self.sent_at = Some(Instant::now());
            let probe = [self.mark, age_ms.to_be_bytes()].concat();
            session.requests.publish(&self.topic, probe, Delivery::AtLeastOnce)?;
        }
        Ok(())
    }

    /// Says whether it is one of this connection's.
    pub fn hear(&mut self, probe: &Message) -> bool {
        let age = probe.payload().ok().and_then(|it| it.strip_prefix(&self.mark)?.try_into().ok());
        let age = age.map(|ms| Duration::from_millis(u64::from_be_bytes(ms)));
        let sent = age.filter(|it| *it <= self.began.elapsed()).map(|it| self.began + it);
        self.published_after = self.published_after.max(sent);
        sent.is_some()
    }
}
