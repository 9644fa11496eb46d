//! A *session* is a span in which a bridge has missed nothing of one source.
//!
//! Each value is written under one, and is stale at every node unless that is still
//! [reported](super::reports). So a source that is lost, and a bridge that is dead or stuck, need write
//! nothing. A node that has lost its disk ends all sessions, and the plant is then asked again. Nothing is
//! sent again from memory, since others may have written since.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewatch_api_types::Update;

use super::Reporter;
use super::chain::Chain;

pub struct Session {
    id: Option<u32>,
    /// One that is never reported, for what the chain does not vouch for.
    pub void_id: u32,
    pub chain: Chain,
    /// The node has lost values of the one before, and the source has yet to be asked again.
    pub follows_a_loss: bool,
    /// The keys that were written in it, for a source that can lose a part of itself.
    written: BTreeSet<String>,
    /// Others, which have gone unless they are written again by then.
    awaited: BTreeMap<String, Duration>,
}

impl Session {
    pub fn new(stale_after_s: u32) -> Session {
        Session {
            id: None,
            void_id: rand::random(),
            chain: Chain::new(Duration::from_secs(stale_after_s.into())),
            follows_a_loss: false,
            written: BTreeSet::new(),
            awaited: BTreeMap::new(),
        }
    }

    pub fn begin(&mut self, reporter: &Reporter) {
        self.end(reporter);
        self.id = Some(reporter.begin_session());
    }

    pub fn end(&mut self, reporter: &Reporter) {
        self.id.take().inspect(|&id| reporter.end_session(id));
        (self.void_id, self.follows_a_loss) = (rand::random(), false);
        self.written.clear();
        self.awaited.clear();
        self.chain.break_all();
    }

    pub fn note_written(&mut self, Update { key, set, .. }: &Update) {
        if self.awaited.remove(key).is_some() || set.is_some() {
            self.written.insert(key.clone());
        }
    }

    pub fn await_again(&mut self, prefix: &str, until: Duration) {
        let awaited = self.awaited.range_mut(prefix.to_owned()..);
        awaited.take_while(|it| it.0.starts_with(prefix)).for_each(|it| *it.1 = until.min(*it.1));
        let keys = self.written.extract_if(prefix.to_owned().., |key| key.starts_with(prefix));
        self.awaited.extend(keys.map(|key| (key, until)));
    }

    pub fn take_overdue(&mut self, now: Duration) -> BTreeSet<String> {
        self.awaited.extract_if(.., |_, until| *until <= now).map(|it| it.0).collect()
    }

    /// The node's values can't be trusted, though the source is heard.
    pub fn abandon(&mut self, reporter: &Reporter) {
        self.begin(reporter);
        self.follows_a_loss = true;
    }

    /// What the source says from now on is current, whatever the node has lost.
    pub fn id(&mut self, reporter: &Reporter) -> Option<u32> {
        if self.id.is_some_and(|id| !reporter.has_session(id)) {
            self.abandon(reporter);
        }
        self.id
    }
}
