//! The turbines whose plants have said "not isolated", where the node may lack that.
//!
//! A bridge that starts retracts all that its file names. A running turbine is in that all the time, for its
//! plant's repeats. So a bridge that is told to stop first hears no more and settles those, or its next start
//! would retract what has long been answered.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::low_level::emulate_default_handler;

use super::{LOOK_SOON, Notebook, uptime};

/// A live node has proved its order current, or saved one more retraction, well within this.
const STOP_WAIT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub struct Owed {
    /// By turbine, the name that its plant gave it.
    pub notes: Notebook,
    /// The one that has told it to stop, or zero.
    signal: Arc<AtomicUsize>,
    /// A stop is to wait for the node no longer.
    is_node_away: Arc<AtomicBool>,
}

impl Owed {
    /// From now on, a signal to stop ends the process only once nothing is owed, or that can't be helped.
    pub fn open(path: PathBuf, turbines: &[String]) -> Result<Owed> {
        let notes = Notebook::open(path, "a bridge's owed retractions", turbines);
        let owed = Owed { notes, signal: Arc::default(), is_node_away: Arc::default() };
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register_usize(signal, owed.signal.clone(), signal as usize)?;
        }
        let stopper = owed.clone();
        thread::spawn(move || stopper.stop_when_told());
        Ok(owed)
    }

    fn stop_when_told(&self) -> std::io::Result<()> {
        while !self.is_stopping() {
            thread::sleep(LOOK_SOON);
        }
        let is_over = || self.notes.all().is_empty() || self.is_node_away.load(Ordering::SeqCst);
        let deadline = uptime() + STOP_WAIT;
        while !(is_over() && self.notes.is_idle()) && uptime() < deadline {
            thread::sleep(LOOK_SOON);
        }
        emulate_default_handler(self.signal.load(Ordering::SeqCst) as i32)
    }

    /// The plant is to be heard no more.
    pub fn is_stopping(&self) -> bool {
        self.signal.load(Ordering::SeqCst) != 0
    }

    /// The node has not saved a retraction.
    pub(super) fn note_failure(&self) {
        self.is_node_away.store(self.is_stopping(), Ordering::SeqCst);
    }
}
