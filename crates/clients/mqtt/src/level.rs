//! Since when `--map` has been *level* with its broker: it had all that the broker had for it then.
//!
//! What the broker queued may be of any age, and what overtook it may have been lost in a crash or to a full
//! queue. No broker says so. So only what follows a *probe* of this connection, from the bridge to itself, has
//! a date. A bridge that is kept busy may fall behind again, and so goes on probing.
//!
//! Some probes are also the plant's cue to say everything again.

use std::time::Duration;

use anyhow::Result;
use tidewatch_bridge::{Date, uptime};

use super::broker::{Broker, Delivery, KEEP_ALIVE, Message, Session};
use super::probes::Stamp;
use super::replays::RUN_MIN;

/// A broker that has had every acknowledgement and sends nothing for this long has no queue left,
pub const QUIET: Duration = Duration::from_secs(2);
/// unless its link is slow. In this long a ping has come back, or the connection has ended.
const LONG_QUIET: Duration = KEEP_ALIVE.saturating_mul(2);
/// The wait for a probe that a full queue may have dropped doubles, from and to these.
const WAIT_MIN: Duration = Duration::from_secs(10);
const WAIT_MAX: Duration = Duration::from_secs(300);

/// Of one connection.
pub struct Level {
    /// Where plants listen, and where they don't. None on a connection that sends no probes.
    topics: Option<[String; 2]>,
    stamp: Stamp,
    probe_every: Duration,
    /// Whatever comes next reached the broker after this.
    pub date: Date,
    /// A probe has come back.
    pub is_probed: bool,
    pub probes_sent: usize,
    /// When the last probe was sent, and how long it is given, until it is back.
    awaited: Option<(Duration, Duration)>,
    /// When the last messages were acknowledged.
    quiet_since: Duration,
    /// The numbered messages since the last quiet.
    burst: usize,
    /// When the last cue after a loss was due, and how long the next must wait behind it.
    cued: (Duration, Duration),
    wants_cue: bool,
}

impl Level {
    pub fn new(broker: &Broker, is_probing: bool, slack: Duration) -> Level {
        let own = broker.own_topic();
        Level {
            topics: is_probing.then(|| [own.clone(), format!("{own}/count")]),
            stamp: Stamp::new(),
            probe_every: slack / 2,
            date: None,
            is_probed: false,
            probes_sent: 0,
            awaited: None,
            quiet_since: uptime(),
            burst: 0,
            cued: Default::default(),
            wants_cue: false,
        }
    }

    pub fn filters(&self) -> impl Iterator<Item = String> {
        self.topics.clone().into_iter().flatten()
    }

    /// Asks the plant to say everything again.
    pub fn cue(&mut self, session: &Session) -> Result<()> {
        self.probe(session, true)
    }

    /// The plant's answer may itself overflow the broker's queue. So cues that follow each other grow rare.
    pub fn want_cue(&mut self) {
        if !std::mem::replace(&mut self.wants_cue, true) {
            let ((last, pause), now) = (self.cued, uptime());
            let pause = if now < last + WAIT_MAX { pause } else { Duration::ZERO };
            self.cued = (now.max(last + pause), (pause * 2).clamp(QUIET, WAIT_MAX));
        }
    }

    pub fn cue_if_due(&mut self, session: &Session) -> Result<()> {
        let is_due = uptime() >= self.cued.0 && std::mem::take(&mut self.wants_cue);
        if is_due { self.cue(session) } else { Ok(()) }
    }

    fn probe(&mut self, session: &Session, is_cue: bool) -> Result<()> {
        let Some([cue, count]) = &self.topics else { return Ok(()) };
        let wait = self.awaited.map_or(WAIT_MIN, |(_, wait)| (wait * 2).min(WAIT_MAX));
        (self.awaited, self.probes_sent) = (Some((uptime(), wait)), self.probes_sent + 1);
        let topic = if is_cue { cue } else { count };
        session.requests.publish(topic, self.stamp.of(uptime()), Delivery::AtLeastOnce)
    }

    /// For each message, in its turn.
    pub fn hear(&mut self, message: &Message) {
        self.burst += usize::from(message.id != 0);
        if let Some(sent) = self.stamp.read(message) {
            (self.date, self.is_probed, self.awaited) = (self.date.max(Some(sent)), true, None);
        }
    }

    /// Nothing came in a wait that `began` then. Says whether the broker's queue seems to have ended.
    pub fn hear_nothing(&mut self, session: &Session, began: Duration) -> Result<bool> {
        if uptime() < self.quiet_since + QUIET {
            return Ok(false);
        }
        let burst = std::mem::take(&mut self.burst);
        if self.date.is_none() && burst > 0 {
            // A queue that was full has dropped the probe, and the plant's answer with it.
            self.cue(session)?;
        } else if self.is_probed && burst >= RUN_MIN {
            // The end of a burst may have been dropped, and only a later message's number shows that.
            self.probe(session, false)?;
        }
        // Not now, since the bridge may have been paused in that wait.
        if self.date.is_some() || began >= self.quiet_since + LONG_QUIET {
            self.date = self.date.max(Some(began));
        }
        Ok(true)
    }

    /// Once some messages are acknowledged.
    pub fn go_on(&mut self, session: &Session) -> Result<()> {
        let now = uptime();
        self.quiet_since = now;
        let is_due = match self.awaited {
            Some((sent, wait)) => now >= sent + wait,
            None => self.date.is_none_or(|date| now >= date + self.probe_every),
        };
        if is_due { self.probe(session, self.date.is_none()) } else { Ok(()) }
    }
}
