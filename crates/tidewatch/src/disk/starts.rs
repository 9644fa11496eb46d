//! The list of a node's starts, which lies beside its key and so outlasts its `data/`.
//!
//! Each start signs that those listed came before it. That orders a lost disk's writes against the next disk's with
//! no clock, and shows a volume that was away while another ran. Without the list a node only knows less, and shows
//! more in doubt, so no failure here stops anything.

use std::path::PathBuf;

use tidewatch_fleet::StartId;
use tidewatch_observed::STARTS_LISTED_MAX;
use tracing::warn;

use crate::files;

pub struct Starts {
    path: PathBuf,
}

impl Starts {
    pub fn at(path: PathBuf) -> Starts {
        Starts { path }
    }

    /// The oldest first.
    pub fn read(&self) -> Vec<StartId> {
        let listed = files::read_json(&self.path, "a list of starts").inspect_err(|error| {
            self.path.exists().then(|| warn!("{error:#}. A new one will take its place"));
        });
        let start = |it: &String| u64::from_str_radix(it, 16).ok().map(StartId);
        listed.map_or(Vec::new(), |it: Vec<String>| it.iter().filter_map(start).collect())
    }

    /// Returns once that is flushed. It must be before `start` signs anything.
    pub fn list(&self, earlier: &[StartId], start: StartId) {
        let kept = &earlier[earlier.len().saturating_sub(STARTS_LISTED_MAX - 1)..];
        let all = Vec::from_iter(kept.iter().chain([&start]).map(|it| format!("{:016x}", it.0)));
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
        let all = Vec::from_iter((0..=STARTS_LISTED_MAX as u64).map(|it| StartId(u64::MAX - it)));
        starts.list(&all[..STARTS_LISTED_MAX], all[STARTS_LISTED_MAX]);
        assert_eq!(starts.read(), all[1..]);
        std::fs::write(&starts.path, "[\"12").unwrap();
        starts.list(&starts.read(), all[0]);
        assert_eq!(starts.read(), all[..1]);
    }
}
