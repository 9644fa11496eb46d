//! The file of the turbines whose plants have said "not isolated", where the node may lack that.
//!
//! A bridge that starts retracts all that it names. It is written on a thread of its own, since its disk may
//! hang or be full, and the plant must be heard meanwhile.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::{fs, thread};

use anyhow::Result;

use crate::files;

/// By turbine, the name that its plant gave it.
type Notes = BTreeMap<String, String>;

#[derive(Clone, Default)]
pub struct Owed {
    known: Arc<Mutex<Known>>,
    has_changed: Arc<Condvar>,
}

#[derive(Default)]
struct Known {
    wanted: Notes,
    /// Those that the file has, and that no write under way leaves out.
    flushed: Notes,
    is_written: bool,
    is_failing: bool,
}

impl Owed {
    /// A file that is damaged may have named any of `turbines`.
    pub fn open(path: PathBuf, turbines: &[String]) -> Owed {
        let read = || {
            files::read_json(&path, "a bridge's owed retractions").unwrap_or_else(|error| {
                tracing::warn!("{error:#}. So each of its turbines is retracted");
                turbines.iter().map(|it| (it.clone(), it.clone())).collect()
            })
        };
        let wanted: Notes = if path.exists() { read() } else { Notes::new() };
        let owed = Owed::default();
        *owed.known() = Known {
            flushed: wanted.clone(),
            wanted,
            is_written: !path.exists(),
            is_failing: false,
        };
        let writer = owed.clone();
        thread::spawn(move || super::for_ever("noting retractions", || writer.write(&path)));
        owed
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

/// With no notes there is no file, which takes no room on a full disk.
fn save(path: &Path, notes: &Notes) -> Result<()> {
    if notes.is_empty() {
        if path.exists() {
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
}
