//! An [`Annunciator`] on disk.
//!
//! It is saved at each change, and after a storm it lists a thousand closed alarms in half a megabyte. So those go into a
//! second file a few dozen at a time, and the first file holds only what differs from the second.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewatch_host::files;

use super::{Annunciator, Occurrence};

const RECENT: &str = "alarms.json";
const CLOSED: &str = "alarms-closed.json";
/// With a full list, this is about the number at which the two files cost the same.
const UNFILED_MAX: usize = 32;

#[derive(Debug)]
pub struct Saved {
    folder: PathBuf,
    /// What the second file holds.
    filed: BTreeMap<String, Occurrence>,
}

impl Saved {
    /// If the files are lost or damaged, each alarm that stands is raised afresh.
    pub fn open(folder: &Path) -> (Saved, Annunciator) {
        let read = |name| files::read_json(&folder.join(name), "a list of alarms");
        let [closed, mut all]: [Annunciator; 2] =
            [CLOSED, RECENT].map(|it| read(it).unwrap_or_default());
        for (id, occurrence) in &closed.occurrences {
            all.occurrences.entry(id.clone()).or_insert_with(|| occurrence.clone());
        }
        (Saved { folder: folder.into(), filed: closed.occurrences }, all)
    }

    pub fn save(&mut self, latest: &Annunciator) -> Result<()> {
        let recent =
            latest.only(|id, it| self.filed.get(id).is_none_or(|old| old.shown != it.shown));
        files::write_json(&self.folder.join(RECENT), &recent)?;
        if recent.raised().filter(|it| it.is_closed()).count() > UNFILED_MAX {
            let closed = latest.only(|_, it| it.shown.is_closed());
            files::write_json(&self.folder.join(CLOSED), &closed)?;
            self.filed = closed.occurrences;
        }
        Ok(())
    }
}

impl Annunciator {
    fn only(&self, is_kept: impl Fn(&str, &Occurrence) -> bool) -> Annunciator {
        let kept = self.occurrences.iter().filter(|it| is_kept(it.0, it.1));
        let occurrences = kept.map(|(id, it)| (id.clone(), it.clone())).collect();
        Annunciator { occurrences, ..Annunciator::default() }
    }
}
