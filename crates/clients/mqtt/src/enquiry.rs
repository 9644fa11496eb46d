//! Asking a broker which of its messages were retained, where it clears their flags, as in MQTT 3.1.1.
//!
//! A subscription brings what its topic retains. So a connection of its own subscribes to each topic that has
//! spoken, and leaves it again at once.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use tidewatch_bridge::uptime;

use super::broker::{Broker, Message, OnDisconnect, Retention, Session};

/// A second broker takes longer to lose its link and find it again.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// In each of those. With more, they take turns.
const TOPICS_MAX: usize = 200;
/// Twice what a key may have.
const TOPIC_BYTES_MAX: usize = 512;

#[derive(Default)]
pub struct Enquiry {
    session: Option<Session>,
    /// The topics whose turn it is, and those that have spoken since that turn began.
    due: BTreeSet<String>,
    next: BTreeSet<String>,
    ask_at: Duration,
}

impl Enquiry {
    /// It first asks for all that is retained under these.
    pub fn of(filters: Vec<String>) -> Enquiry {
        Enquiry { due: filters.into_iter().collect(), ..Enquiry::default() }
    }

    /// Call it in every round, if only with nothing.
    pub fn ask<'a>(
        &mut self,
        broker: &Broker,
        heard: impl Iterator<Item = &'a Message>,
    ) -> Result<()> {
        let untold = heard
            .filter(|it| it.retention == Retention::Untold && it.topic.len() <= TOPIC_BYTES_MAX);
        let room = super::copies::TOPICS_MAX.saturating_sub(self.next.len());
        self.next.extend(untold.take(room).map(|it| it.topic.clone()));
        if uptime() < self.ask_at || self.due.is_empty() && self.next.is_empty() {
            return Ok(());
        }
        if self.due.is_empty() {
            self.due = std::mem::take(&mut self.next);
        }
        self.ask_at = uptime() + ASK_EVERY;
        let Session { requests, .. } = match &mut self.session {
            Some(session) => session,
            none => none.insert(broker.connect("retained", OnDisconnect::Forget)?.unannounced()),
        };
        let topics = Vec::from_iter(std::iter::from_fn(|| self.due.pop_first()).take(TOPICS_MAX));
        requests.subscribe(topics.clone())?;
        topics.iter().try_for_each(|topic| requests.unsubscribe(topic))
    }

    /// What those topics retained.
    pub fn answers(&self) -> Result<Vec<Message>> {
        let Some(session) = &self.session else { return Ok(Vec::new()) };
        let mut all = Vec::new();
        loop {
            let messages = session.messages(Duration::ZERO)?;
            if messages.is_empty() {
                return Ok(all);
            }
            session.acknowledge(&messages)?;
            all.extend(messages.into_iter().filter(|it| it.retention == Retention::Stored));
        }
    }
}
