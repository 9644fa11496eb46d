//! The subscriptions of `--map`, which outlast its connections and may outlast a change of protocol.
//!
//! A subscription that was made in MQTT 5 goes on keeping retain flags for a client that speaks 3.1.1. There a flag
//! is the only sign of a fetched message, and each SUBSCRIBE fetches. So the filters that were subscribed to in
//! MQTT 5 are noted, and 3.1.1 does not subscribe to them again while the broker has the session.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewatch_host::files;

use super::broker::{Message, Retention, Session};

pub struct Subscriptions {
    path: PathBuf,
    /// The filters that never fetch.
    as_published: Vec<String>,
}

impl Subscriptions {
    /// A file that can't be read is as good as none.
    pub fn open(path: &Path) -> Subscriptions {
        let as_published = files::read_json(path, "a bridge's subscriptions").unwrap_or_default();
        Subscriptions { path: path.into(), as_published }
    }

    /// Subscribes to the mappings' `filters` and the bridge's `own`. Returns those that have fetched nothing.
    pub fn make(
        &mut self,
        session: &Session,
        filters: &[String],
        own: impl Iterator<Item = String>,
    ) -> Result<Vec<String>> {
        let is_kept = |it: &String| session.welcome.is_resumed && self.as_published.contains(it);
        let (kept, new): (Vec<_>, Vec<_>) = filters.iter().cloned().partition(is_kept);
        self.note(&kept);
        if session.welcome.has_subscription_ids {
            session.subscribe_and_fetch_beside(filters.iter().cloned().chain(own).collect())?;
            return Ok(Vec::new());
        }
        let new = Vec::from_iter(new.into_iter().chain(own));
        if !new.is_empty() {
            session.requests.subscribe(new)?;
        }
        Ok(kept)
    }

    /// Once the broker is known to have them.
    pub fn confirm(&mut self, session: &Session, filters: &[String]) {
        if session.welcome.has_subscription_ids {
            self.note(filters);
        }
    }

    fn note(&mut self, filters: &[String]) {
        if self.as_published != filters {
            self.as_published = filters.into();
            if let Err(error) = files::write_json(&self.path, &self.as_published) {
                tracing::warn!(?error, "the bridge's subscriptions can't be noted");
            }
        }
    }

    pub fn place(&self, session: &Session, message: &mut Message) {
        let covers = |filter: &String| message.topic.starts_with(filter.trim_end_matches('#'));
        if !session.welcome.has_subscription_ids
            && message.retention == Retention::Stored
            && self.as_published.iter().any(covers)
        {
            message.retention = Retention::Published;
        }
    }
}
