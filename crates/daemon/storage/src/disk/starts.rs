//! The list of a node's starts, which lies beside its key and so outlasts its `data/`.
//!
//! Each start signs that those listed came before it. That orders a lost disk's writes against the next disk's with
//! no clock, and shows a volume that was away while another ran. Without the list a node only knows less, and shows
//! more in doubt, so no failure here stops anything.
//!
//! A copy of the folder has the list too, though its original may still be running. So the list names its folder, by the
//! [`Identity`] of that, at the point from which its starts ran there.

use std::fs::File;
use std::path::PathBuf;

use tidewatch_fleet::IncarnationId;
use tidewatch_host::files;
use tidewatch_observed::STARTS_LISTED_MAX;
use tracing::warn;

use super::identity::Identity;

const FOLDER: &str = "folder ";

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Listed {
    /// The oldest first.
    pub starts: Vec<IncarnationId>,
    /// So many of the first ran in another folder.
    pub copied: usize,
}

pub struct Starts {
    path: PathBuf,
}

impl Starts {
    pub fn at(path: PathBuf) -> Starts {
        Starts { path }
    }

    /// A list of an earlier release names no folder, and is taken for a copy if the log `is_suspect`.
    pub fn read(&self, is_suspect: bool) -> Listed {
        let listed = files::read_json(&self.path, "a list of starts").inspect_err(|error| {
            self.path.exists().then(|| warn!("{error:#}. A new one will take its place"));
        });
        let start = |it: &String| u64::from_str_radix(it, 16).ok().map(IncarnationId);
        let lines: Vec<String> = listed.unwrap_or_default();
        let starts = Vec::from_iter(lines.iter().filter_map(start));
        let copied = match lines.iter().position(|it| it.starts_with(FOLDER)) {
            Some(at) if lines[at] == self.folder() => at.min(starts.len()),
            None if !is_suspect => 0,
            _ => starts.len(),
        };
        Listed { starts, copied }
    }

    fn folder(&self) -> String {
        let identity = File::open(self.path.with_file_name(".")).and_then(|it| Identity::of(&it));
        format!("{FOLDER}{}", identity.map(|it| hex::encode(it.0)).unwrap_or_default())
    }

    /// Returns once that is flushed. It must be before anyone is told of what `start` has signed.
    pub fn list(&self, Listed { starts, copied }: &Listed, start: IncarnationId) {
        let dropped = starts.len().saturating_sub(STARTS_LISTED_MAX - 1);
        let kept = starts[dropped..].iter().chain([&start]);
        let mut all = Vec::from_iter(kept.map(|it| format!("{:016x}", it.0)));
        all.insert(copied.saturating_sub(dropped), self.folder());
        let _ = files::write_json(&self.path, &all).inspect_err(|error| warn!("{error:#}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_keeps_the_last_starts_in_order_and_begins_again_if_it_is_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let starts = Starts::at(dir.path().join("starts.json"));
        let all =
            Vec::from_iter((0..=STARTS_LISTED_MAX as u64).map(|it| IncarnationId(u64::MAX - it)));
        starts.list(
            &Listed { starts: all[..STARTS_LISTED_MAX].into(), copied: 3 },
            all[STARTS_LISTED_MAX],
        );
        assert_eq!(starts.read(false), Listed { starts: all[1..].into(), copied: 2 });
        std::fs::write(&starts.path, "[\"12").unwrap();
        starts.list(&starts.read(false), all[0]);
        assert_eq!(starts.read(false).starts, all[..1]);
    }

    #[test]
    fn a_copy_of_the_folder_knows_which_starts_were_not_its_own() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [original, copy] = dirs.each_ref().map(|it| Starts::at(it.path().join("starts.json")));
        original.list(&Listed::default(), IncarnationId(1));
        std::fs::copy(&original.path, &copy.path).unwrap();
        assert_eq!(original.read(true).copied, 0);
        for start in [2, 3] {
            copy.list(&copy.read(false), IncarnationId(start));
        }
        assert_eq!(
            copy.read(false),
            Listed { starts: [1, 2, 3].map(IncarnationId).into(), copied: 1 }
        );
    }
}
