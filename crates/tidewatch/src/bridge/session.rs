//! A *session* is a span in which a bridge has missed nothing of one source.
//!
//! Each value is written under one, and is stale at every node unless that is still
//! [reported](super::reports). So a source that is lost, and a bridge that is dead or stuck, need write
//! nothing. A node that has lost its disk ends all sessions, and the plant is then asked again. Nothing is
//! sent again from memory, since others may have written since.

use std::collections::BTreeSet;
use std::time::Duration;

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
    pub written: BTreeSet<String>,
}

impl Session {
    pub fn new(stale_after_s: u32) -> Session {
        Session {
            id: None,
            void_id: rand::random(),
            chain: Chain::new(Duration::from_secs(stale_after_s.into())),
            follows_a_loss: false,
            written: BTreeSet::new(),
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
        self.chain.break_all();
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
