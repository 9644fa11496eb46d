//! The file of the turbines whose plants have said "not isolated", where the node may lack that.
//!
//! A bridge that starts retracts all that it names. It is written on a thread of its own, since its disk may
//! hang or be full, and the plant must be heard meanwhile.
//!
//! A running turbine is in it all the time, for its plant's repeats. So a bridge that is told to stop first
//! hears no more and settles those, or its next start would retract what has long been answered.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::{LOOK_SOON, uptime};
use crate::files;

/// A live node has proved its order current, or saved one more retraction, well within this.
const STOP_WAIT: Duration = Duration::from_secs(30);

/// By turbine, the name that its plant gave it.
type Notes = BTreeMap<String, String>;

#[derive(Clone, Default)]
pub struct Owed {
    known: Arc<Mutex<Known>>,
    has_changed: Arc<Condvar>,
    /// The one that has told it to stop, or zero.
    signal: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Known {
    wanted: Notes,
    /// Those that the file has, and that no write under way leaves out.
    flushed: Notes,
    is_written: bool,
    is_failing: bool,
    /// A stop is to wait for the node no longer.
    is_node_away: bool,
}

impl Owed {
    /// A file that is damaged, or that the disk can't give, may have named any of `turbines`.
    pub fn open(path: PathBuf, turbines: &[String]) -> Owed {
        let read = || {
            files::read_json(&path, "a bridge's owed retractions").unwrap_or_else(|error| {
                tracing::warn!("{error:#}. So each of its turbines is retracted");
                turbines.iter().map(|it| (it.clone(), it.clone())).collect()
            })
        };
        let is_written = is_absent(&path);
        let wanted: Notes = if is_written { Notes::new() } else { read() };
        let owed = Owed::default();
        *owed.known() = Known { flushed: wanted.clone(), wanted, is_written, ..Known::default() };
        let writer = owed.clone();
        thread::spawn(move || super::for_ever("noting retractions", || writer.write(&path)));
        owed
    }

    /// From now on, a signal to stop ends the process only once nothing is owed, or that can't be helped.
    pub fn settle_before_stopping(&self) -> Result<()> {
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register_usize(signal, self.signal.clone(), signal as usize)?;
        }
        let owed = self.clone();
        thread::spawn(move || {
            while !owed.is_stopping() {
                thread::sleep(LOOK_SOON);
            }
            let deadline = uptime() + STOP_WAIT;
            while !owed.is_settled() && uptime() < deadline {
                thread::sleep(LOOK_SOON);
            }
            signal_hook::low_level::emulate_default_handler(
                owed.signal.load(Ordering::SeqCst) as i32
            )
        });
        Ok(())
    }

    fn is_settled(&self) -> bool {
        let Known { wanted, is_written, is_failing, is_node_away, .. } = &*self.known();
        (wanted.is_empty() || *is_node_away) && (*is_written || *is_failing)
    }

    /// The plant is to be heard no more.
    pub fn is_stopping(&self) -> bool {
        self.signal.load(Ordering::SeqCst) != 0
    }

    /// The node has not saved a retraction.
    pub(super) fn note_failure(&self) {
        self.known().is_node_away = self.is_stopping();
    }

    fn write(&self, path: &Path) -> Result<Infallible> {
        loop {
            let changed = self.has_changed.wait_while(self.known(), |it| it.is_written);
            let mut notes = changed.expect("no holder panics").wanted.clone();
            let saved = save(path, &notes);
            let mut known = self.known();
            known.is_failing = saved.is_err();
            saved?;
            known.is_written = notes == known.wanted;
            notes.retain(|turbine, name| known.wanted.get(turbine) == Some(name));
            known.flushed = notes;
        }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("no holder panics")
    }

    pub fn all(&self) -> Notes {
        self.known().wanted.clone()
    }

    pub fn has(&self, turbine: &str) -> bool {
        self.known().wanted.contains_key(turbine)
    }

    pub fn is_failing(&self) -> bool {
        self.known().is_failing
    }

    pub(super) fn set(&self, turbine: &str, name: Option<&String>) {
        let mut known = self.known();
        if known.wanted.get(turbine) != name {
            known.flushed.remove(turbine);
            known.wanted.remove(turbine);
            known.wanted.extend(name.map(|it| (turbine.into(), it.clone())));
            known.is_written = false;
            self.has_changed.notify_all();
        }
    }

    pub(super) fn is_flushed(&self, turbine: &str) -> bool {
        self.known().flushed.contains_key(turbine)
    }
}

/// Only if the disk says so.
fn is_absent(path: &Path) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound};
    fs::symlink_metadata(path).is_err_and(|it| matches!(it.kind(), NotFound | NotADirectory))
}

/// With no notes there is no file, which takes no room on a full disk.
fn save(path: &Path, notes: &Notes) -> Result<()> {
    if notes.is_empty() {
        if !is_absent(path) {
            fs::remove_file(path)?;
            files::flush_folder_of(path)?;
        }
        return Ok(());
    }
    if let Some(folder) = path.parent().filter(|it| !it.exists()) {
        fs::create_dir_all(folder)?;
        files::flush_folder_of(folder)?;
    }
    files::write_json(path, notes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flushed_note_outlasts_its_bridge_and_a_damaged_file_names_every_turbine() {
        let (dir, all) = (tempfile::tempdir().unwrap(), ["T1".to_string(), "T2".into()]);
        let (sound, damaged) = (dir.path().join("new/owed"), dir.path().join("damaged"));
        let owed = Owed::open(sound.clone(), &all);
        assert!(owed.all().is_empty());
        owed.set("T1", Some(&"t01".into()));
        while !owed.is_flushed("T1") {
            thread::yield_now();
        }
        assert_eq!(Owed::open(sound, &all).all(), [("T1".into(), "t01".into())].into());
        fs::write(&damaged, "{\"T").unwrap();
        assert!(Owed::open(damaged, &all).all().keys().eq(&all));
    }

    #[test]
    fn a_folder_that_gives_an_error_may_have_a_note_of_every_turbine() {
        let (dir, all) = (tempfile::tempdir().unwrap(), ["T1".to_string()]);
        std::os::unix::fs::symlink("loop", dir.path().join("loop")).unwrap();
        assert!(Owed::open(dir.path().join("loop/owed"), &all).has("T1"));
    }
}
