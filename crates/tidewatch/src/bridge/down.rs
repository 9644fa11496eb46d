//! Which values are still to be marked bad, since their source has said that it has none.
//!
//! The mark is the last value, written again, so it waits until the node knows which that is. Of a
//! shared key, a node that is cut off does not.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::api::{NodeState, Status};

/// Far more than a platform has sensors. It bounds what rubbish can make a bridge remember.
const KEYS_MAX: usize = 100_000;
/// For others' writes to reach a node that is live again.
const NEWS_WAIT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Down {
    keys: BTreeSet<String>,
    cut_off_at: Option<Instant>,
}

impl Down {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Says whether there was room.
    pub fn add(&mut self, key: &str) -> bool {
        self.keys.extend((self.keys.len() < KEYS_MAX).then(|| key.into()));
        self.keys.contains(key)
    }

    pub fn remove(&mut self, key: &str) {
        self.keys.remove(key);
    }

    /// Takes out those whose last value such a node can tell.
    pub fn take_due(&mut self, node: &Status) -> Vec<String> {
        if node.state != NodeState::Live && !node.following {
            self.cut_off_at = Some(Instant::now());
        }
        let has_news = self.cut_off_at.is_none_or(|at| at.elapsed() >= NEWS_WAIT);
        let is_due = |key: &String| node.observed_caught_up && (has_news || !is_shared(key));
        self.keys.extract_if(.., is_due).collect()
    }
}

pub fn is_shared(key: &str) -> bool {
    key.starts_with("fleet/")
}
