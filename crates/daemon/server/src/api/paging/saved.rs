//! An [`Annunciator`] on disk.
//!
//! It is saved at each change, and after a storm it lists a thousand closed alarms in half a megabyte. So those go into a
//! second file a few dozen at a time, and the first file holds only what differs from the second.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewatch_alarms::Annunciator;
use tidewatch_host::files;
use tidewatch_storage::disk::ALARM_LISTS;

const RECENT: &str = ALARM_LISTS[0];
const CLOSED: &str = ALARM_LISTS[1];
/// With a full list, this is about the number at which the two files cost the same.
const UNFILED_MAX: usize = 32;

#[derive(Debug)]
pub struct Saved {
    folder: PathBuf,
    /// What the second file holds.
    filed: Annunciator,
    /// What both hold.
    latest: Annunciator,
}

impl Saved {
    /// If the files are lost or damaged, each alarm that stands is raised afresh.
    pub fn open(folder: &Path) -> (Saved, Annunciator) {
        let read = |name| files::read_json(&folder.join(name), "a list of alarms");
        let [closed, mut all]: [Annunciator; 2] =
            [CLOSED, RECENT].map(|it| read(it).unwrap_or_default());
        all.fill_in(&closed);
        (Saved { folder: folder.into(), filed: closed, latest: all.clone() }, all)
    }

    pub fn save(&mut self, latest: &Annunciator) -> Result<()> {
        if latest.is_saved_as(&self.latest) {
            return Ok(());
        }
        let recent = latest.only(|it| self.filed.get(&it.id) != Some(it));
        files::write_json(&self.folder.join(RECENT), &recent)?;
        if recent.raised().filter(|it| it.is_closed()).count() > UNFILED_MAX {
            let closed = latest.only(|it| it.is_closed());
            files::write_json(&self.folder.join(CLOSED), &closed)?;
            self.filed = closed;
        }
        self.latest = latest.clone();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tidewatch_alarms::{Evidence, Look, Sight, Standing};
    use tidewatch_api_types::AlarmKind;
    use tidewatch_fleet::Timestamp;

    use super::*;

    #[test]
    fn after_a_storm_a_change_writes_few_bytes_and_a_restart_still_has_every_alarm() {
        let folder = tempfile::tempdir().unwrap();
        let ((mut saved, mut annunciator), mut largest) = (Saved::open(folder.path()), 0);
        let bytes = |name| std::fs::metadata(folder.path().join(name)).unwrap().len();
        for second in 0..160 {
            let evidence = Evidence::Sampled(Arc::default());
            let overdue = Standing::new(AlarmKind::Overdue, "T042", String::new(), evidence);
            // The last ones are alarms that have been filed, and come back.
            let standing = [(format!("{:012}", second % 140), overdue)].into();
            let (uptime, time) = (Duration::from_secs(second), Timestamp(second * 1000));
            let (sight, proven, (heads, era, news)) =
                (Sight::Sure, Some(uptime), Default::default());
            annunciator.note(&Look { standing, sight, uptime, proven, time, heads, era, news });
            saved.save(&annunciator).unwrap();
            assert!(
                Saved::open(folder.path()).1.raised().eq(annunciator.raised()),
                "at {second} s"
            );
            largest = largest.max(bytes(RECENT));
        }
        assert_eq!(annunciator.raised().count(), 140);
        assert!(largest * 3 < bytes(CLOSED), "{largest} bytes");
    }
}
