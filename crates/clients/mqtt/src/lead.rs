//! Guarding the broker's queue against a broker that gives all of a bridge's connections one client id.
//!
//! Mosquitto does that with `use_username_as_clientid`. The connections then evict each other, and each can wipe or
//! acknowledge the queue that the broker keeps for another. So the job whose queue matters most *leads*. The other
//! jobs connect only while the leading job is connected, and has found that the broker keeps sessions apart.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};

/// The leading job tries again every second.
const LEAD_WAIT: Duration = Duration::from_secs(5);

const MERGED: &str = "the broker gives all of this bridge's connections one client id, so only the most important \
                      job runs. Turn that off: in Mosquitto it is `use_username_as_clientid`";

pub struct Lead {
    /// Of the leading job's connection.
    pub purpose: &'static str,
    known: Mutex<Known>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Known {
    is_connected: bool,
    /// How often the leading job has connected. Its connection may end before another job has looked.
    connections: u64,
    is_merged: bool,
}

/// The leading job's connection holds this while it lasts.
pub struct Leading(Arc<Lead>);

impl Lead {
    pub fn new(purpose: &'static str) -> Arc<Lead> {
        Arc::new(Lead { purpose, known: Mutex::default(), has_changed: Condvar::new() })
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    pub fn note_connection(self: &Arc<Lead>, is_merged: bool) -> Leading {
        let mut known = self.known();
        *known = Known { is_connected: true, connections: known.connections + 1, is_merged };
        self.has_changed.notify_all();
        Leading(self.clone())
    }

    /// Returns once another job may connect.
    pub fn follow(&self) -> Result<()> {
        let known = self.known();
        let before = known.connections;
        let is_awaited = |it: &mut Known| !it.is_connected && it.connections == before;
        let waited = self.has_changed.wait_timeout_while(known, LEAD_WAIT, is_awaited);
        let (known, wait) = waited.expect("no holder panics");
        ensure!(!wait.timed_out(), "no connection to the broker");
        ensure!(!known.is_merged, MERGED);
        Ok(())
    }
}

impl Drop for Leading {
    fn drop(&mut self) {
        self.0.known().is_connected = false;
    }
}
