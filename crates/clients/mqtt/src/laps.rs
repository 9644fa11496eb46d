//! Whether a broker has gone back by a whole lap of its 16-bit count of messages.
//!
//! Its old queue may then begin with the very number that is next, and with words that the plant may as
//! well have said again. So several times a lap the bridge has it retain a new *milestone*, behind the
//! acknowledgements. A broker that has the last one has no queue from a lap ago.
//!
//! One that can't retain may hang up on a milestone. So if it has accepted none of a connection's, the next has none.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use tidewatch_host::files;

use super::broker::{Broker, Delivery, OnDisconnect, Session};

const QUARTER_IDS: u16 = 1 << 14;
const RETAINED_S: u32 = 10 * 365 * 86_400;
const RETAINED_WITHIN: Duration = Duration::from_secs(2);

pub struct Laps {
    path: PathBuf,
    milestone: Option<String>,
    last_id: u16,
    /// The rest is of this connection.
    is_published: bool,
    is_barred: bool,
    /// Once one has been published, whether the broker has answered.
    is_answered: Option<bool>,
    /// So many of its answers are to the probes before the first.
    probes_before: usize,
}

impl Laps {
    pub fn open(path: &Path) -> Laps {
        Laps {
            path: path.into(),
            milestone: files::read(path).ok(),
            last_id: 0,
            is_published: false,
            is_barred: false,
            is_answered: None,
            probes_before: 0,
        }
    }

    pub fn reconnect(&mut self) {
        (self.is_published, self.is_barred) = (false, self.is_answered.take() == Some(false));
        if self.is_barred {
            tracing::warn!("the broker hung up on a retained message, so more may be in doubt");
        }
    }

    pub fn hear_answers(&mut self, session: &Session) {
        self.is_answered = self.is_answered.map(|_| session.answers() > self.probes_before);
    }

    /// With the numbers of the messages that are news, before they are acknowledged.
    pub fn pass(&mut self, ids: impl Iterator<Item = u16>) {
        let mut is_due = false;
        for id in ids {
            let last_id = std::mem::replace(&mut self.last_id, id);
            is_due |= last_id == 0 || id <= last_id || id / QUARTER_IDS != last_id / QUARTER_IDS;
        }
        if is_due {
            let milestone = self.milestone.insert(hex::encode(rand::random::<[u8; 16]>()));
            if let Err(error) = files::write(&self.path, milestone) {
                tracing::warn!(?error, "after a restart, more messages may be in doubt");
            }
            self.is_published = false;
        }
    }

    /// Once those are acknowledged.
    pub fn publish(&mut self, broker: &Broker, session: &Session, probes: usize) -> Result<()> {
        let is_due = !std::mem::replace(&mut self.is_published, true) && !self.is_barred;
        self.milestone.clone().filter(|_| is_due).map_or(Ok(()), |it| {
            if self.is_answered.is_none() {
                (self.is_answered, self.probes_before) = (Some(false), probes);
            }
            session.requests.publish(&topic(broker), it.into(), Delivery::Retained(RETAINED_S))
        })
    }

    /// Or it may have: a broker that does not say is not believed.
    pub fn has_gone_back(&self, broker: &Broker) -> bool {
        let has_the_last = || -> Result<bool> {
            let session = broker.connect("milestone", OnDisconnect::Forget)?;
            session.requests.subscribe(vec![topic(broker)])?;
            // The answer to that may come by itself.
            let mut retained = session.messages(RETAINED_WITHIN)?;
            if retained.is_empty() {
                retained = session.messages(RETAINED_WITHIN)?;
            }
            let last = self.milestone.as_ref().map(String::as_bytes);
            Ok(retained.iter().any(|it| last.is_some() && it.payload().ok() == last))
        };
        !has_the_last().unwrap_or(false)
    }
}

fn topic(broker: &Broker) -> String {
    format!("{}/milestone", broker.own_topic())
}
