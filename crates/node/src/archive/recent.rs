//! Reading each recent entry once, in whatever order they come to be here. It fetches nothing.

use rangemap::RangeSet;
use tidewatch_fleet::Timestamp;
use tidewatch_ledger::Entry;

use super::Archive;

/// The positions that a reader is done with.
#[derive(Debug, Default)]
pub struct Bookmark(RangeSet<u64>);

impl Archive {
    /// Up to `limit` that it has yet to read, newest first, and none from before `since`.
    pub fn unread(&self, read: &mut Bookmark, since: Timestamp, limit: usize) -> Vec<Entry> {
        let gaps = Vec::from_iter(self.held.iter().flat_map(|held| read.0.gaps(held)));
        let mut entries = Vec::new();
        for position in gaps.into_iter().flatten().rev().take(limit) {
            read.0.insert(position..position + 1);
            match self.entry_at(position) {
                Some(entry) if entry.agreed_time < since => {
                    read.0.insert(0..position + 1);
                    break;
                }
                entry => entries.extend(entry),
            }
        }
        entries
    }
}
