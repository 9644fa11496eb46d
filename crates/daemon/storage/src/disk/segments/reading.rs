//! Pages of history, from the open log and the closed segments. Each reads the disk, so call it where
//! that holds nobody up.

use std::io;
use std::sync::Arc;

use tidewatch_fleet::{Evidence, MemberId, Roster, Timestamp};
use tidewatch_observed::history::{self, Bookmark, Eras, OldSeal, Page, Query};
use tidewatch_observed::record;

use super::index::Index;
use super::{Segments, THINNED, WHOLE};
use crate::disk::DiskError;
use crate::disk::log::Frames;

/// Gives a segment's records, by its name.
type Read<'a> = &'a mut dyn FnMut(Timestamp) -> Vec<Vec<u8>>;

impl Segments {
    /// This node is `me`.
    pub fn page(
        &self,
        (me, by): (MemberId, (&Arc<Roster>, Option<&Eras>)),
        query: &Query,
        bookmark: Option<Bookmark>,
        bytes_max: usize,
    ) -> Result<Page, DiskError> {
        self.reading(query.author, query.author == Some(me), |names, read| {
            history::page_by(by, query, (bookmark, bytes_max), names, read)
        })
    }

    /// The same, with gaps anywhere in it.
    pub fn unordered_page(
        &self,
        (me, by): (MemberId, (&Arc<Roster>, Option<&Eras>)),
        query: &Query,
        limits: (Option<Bookmark>, usize),
    ) -> Result<Page, DiskError> {
        self.reading(query.author, query.author == Some(me), |names, read| {
            history::unordered_page(by, query, limits, names, read)
        })
    }

    /// What this node has of a `gap` in another member's history, as that member signed it.
    pub fn carried(&self, gap: &Query) -> Vec<Vec<u8>> {
        self.reading(gap.author, false, |names, read| history::carried(gap, names, read))
            .unwrap_or_default()
    }

    pub fn look_up(&self, old: &OldSeal) -> Option<Evidence> {
        self.reading(Some(old.author), false, |names, read| old.look_up(names, read)).ok()?
    }

    /// Lends `work` the segments. With an `author`, it may be given no other's records.
    fn reading<T>(
        &self,
        author: Option<MemberId>,
        is_own: bool,
        work: impl FnOnce(&[Timestamp], Read) -> T,
    ) -> Result<T, DiskError> {
        // The log is opened first: if it is closed meanwhile, it is in the list as well.
        let open = match Frames::open(&self.log).map_err(DiskError::at("read", &self.log)) {
            Err(error) if error.is_gone() => None,
            open => Some(open?),
        };
        let first = open.as_ref().map(|it| it.first().map_or_else(|| it.all(), Ok)).transpose();
        let first = first.map_err(DiskError::at("read", &self.log))?;
        let open_since = first.and_then(|it| record::opened(&it));
        let mut names = self.names(if is_own { &[WHOLE, THINNED] } else { &[WHOLE] });
        names.extend(open_since);
        names.sort_unstable();
        names.dedup();
        let (last, mut failure) = (names.last().copied(), None);
        let done = work(&names, &mut |name| {
            let files = [WHOLE, THINNED].map(|kind| self.path(name, kind));
            let records = |segment: &Frames| self.records((name, segment), author);
            match (files.iter().find(|path| path.exists()), &open) {
                // It may have grown and been closed since it was opened.
                (path, Some(open))
                    if Some(name) == open_since && (path.is_none() || open_since == last) =>
                {
                    records(open).map_err(|error| failure = Some(error)).ok()
                }
                // One that can't be read shows as a gap.
                (path, _) => path.and_then(|path| records(&Frames::open(path).ok()?).ok()),
            }
            .unwrap_or_default()
        });
        failure.map_or(Ok(done), |error| Err(DiskError::at("read", &self.log)(error)))
    }

    fn records(
        &self,
        (name, segment): (Timestamp, &Frames),
        author: Option<MemberId>,
    ) -> io::Result<Vec<Vec<u8>>> {
        let thinned = author.and_then(|author| {
            let index = Index::read(&self.index_path(name), segment, author);
            index.or_else(|| Index::of(segment, Some(author)))?.records(segment, author)
        });
        thinned.map_or_else(|| segment.all(), Ok)
    }
}
