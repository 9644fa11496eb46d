//! Reading each recent entry once, in whatever order they come to be here. It fetches nothing.

use rangemap::RangeSet;
use tidewatch_ledger::Entry;

use super::Archive;

/// The positions that a reader is done with.
#[derive(Debug, Default)]
pub struct Bookmark(RangeSet<u64>);

impl Bookmark {
    pub fn skip_to(&mut self, position: u64) {
        self.0.insert(0..position + 1);
    }
}

impl Archive {
    /// Up to `limit` that it has yet to read, newest first.
    pub fn unread(&self, read: &mut Bookmark, limit: usize) -> Vec<Entry> {
        let gaps = Vec::from_iter(self.held.iter().flat_map(|held| read.0.gaps(held)));
        let take = |position| {
            read.0.insert(position..position + 1);
            self.entry_at(position)
        };
        gaps.into_iter().flatten().rev().take(limit).filter_map(take).collect()
    }

    /// The position up to which it has read every entry that lies `after` this one.
    pub fn read_through(&self, read: &Bookmark, after: u64) -> u64 {
        let last = self.order.size();
        read.0.gaps(&(after.min(last) + 1..last + 1)).next().map_or(last, |gap| gap.start - 1)
    }
}
