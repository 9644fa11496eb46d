//! A file in which a bridge keeps one note for each of some turbines.
//!
//! It is written on a thread of its own, since its disk may hang or be full, and the plant must be heard
//! meanwhile.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::{fs, io, thread};

use anyhow::Result;
use tidewatch_host::files;

/// By turbine.
type Notes = BTreeMap<String, String>;

#[derive(Clone, Default)]
pub struct Notebook {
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

impl Notebook {
    /// A file that is damaged, or that the disk can't give, may have named any of `turbines`.
    pub fn open(path: PathBuf, what: &str, turbines: &[String]) -> Notebook {
        let read = || {
            files::read_json(&path, what).unwrap_or_else(|error| {
                tracing::warn!("{error:#}. So it is taken to name each turbine");
                turbines.iter().map(|it| (it.clone(), it.clone())).collect()
            })
        };
        let is_written = is_absent(&path);
        let wanted: Notes = if is_written { Notes::new() } else { read() };
        let book = Notebook::default();
        *book.known() = Known { flushed: wanted.clone(), wanted, is_written, ..Known::default() };
        let writer = book.clone();
        thread::spawn(move || super::for_ever("keeping notes", || writer.write(&path)));
        book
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
            notes.retain(|turbine, note| known.wanted.get(turbine) == Some(note));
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

    pub fn get(&self, turbine: &str) -> Option<String> {
        self.known().wanted.get(turbine).cloned()
    }

    /// No write is left that the disk would take.
    pub(super) fn is_idle(&self) -> bool {
        let known = self.known();
        known.is_written || known.is_failing
    }

    pub fn is_failing(&self) -> bool {
        self.known().is_failing
    }

    pub fn set(&self, turbine: &str, note: Option<&String>) {
        let mut known = self.known();
        if known.wanted.get(turbine) != note {
            known.flushed.remove(turbine);
            known.wanted.remove(turbine);
            known.wanted.extend(note.map(|it| (turbine.into(), it.clone())));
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
        let (sound, damaged) = (dir.path().join("new/book"), dir.path().join("damaged"));
        let book = Notebook::open(sound.clone(), "notes", &all);
        assert!(book.all().is_empty());
        book.set("T1", Some(&"t01".into()));
        while !book.is_flushed("T1") {
            thread::yield_now();
        }
        assert_eq!(
            Notebook::open(sound, "notes", &all).all(),
            [("T1".into(), "t01".into())].into()
        );
        fs::write(&damaged, "{\"T").unwrap();
        assert!(Notebook::open(damaged, "notes", &all).all().keys().eq(&all));
    }

    #[test]
    fn a_folder_that_gives_an_error_may_have_a_note_of_every_turbine() {
        let (dir, all) = (tempfile::tempdir().unwrap(), ["T1".to_string()]);
        std::os::unix::fs::symlink("loop", dir.path().join("loop")).unwrap();
        assert!(Notebook::open(dir.path().join("loop/book"), "notes", &all).has("T1"));
    }
}
