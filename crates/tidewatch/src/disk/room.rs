//! Keeping room on the disk for decisions, and getting it back if something else has taken it.
//!
//! History is the one thing here that is both large and dispensable, so it gives way: first the
//! fleet's, which its authors keep too, and then what of our own other nodes have flushed, and our
//! copies of theirs.

use std::fs;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use tidewatch_fleet::MemberId;

use super::{DECISION_LOG, DiskError, OBSERVED_LOG, Segments};

/// History leaves this much free, or a fifth of a smaller disk. It is days of decisions, and twice
/// the level at which the shipped alert warns.
const KEPT_FREE_BYTES: u64 = 2 << 30;

/// Beyond new copies of both logs, so that a node does not start only to fail again.
const SPARE_BYTES: u64 = 1 << 20;

#[derive(Debug, Clone)]
pub struct Room {
    data: PathBuf,
    segments: Segments,
}

impl Room {
    pub fn at(data: &Path) -> Room {
        Room { data: data.into(), segments: Segments::at(data) }
    }

    /// The free space and the size of the disk.
    pub fn bytes(&self) -> io::Result<(u64, u64)> {
        let disk = rustix::fs::statvfs(&self.data)?;
        Ok((disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize))
    }

    /// The most that history may grow to, as the disk stands.
    pub fn for_history(&self) -> io::Result<u64> {
        let (free, size) = self.bytes()?;
        Ok((free + self.segments.bytes()).saturating_sub(kept_free(size)))
    }

    /// What else may be written before history has to give way.
    pub fn spare(&self) -> io::Result<u64> {
        self.bytes().map(|(free, size)| free.saturating_sub(kept_free(size)))
    }

    pub fn is_short(&self) -> bool {
        self.bytes().is_ok_and(|(free, size)| free < kept_free(size))
    }

    /// Gives up history, the oldest first, until the disk is no longer short. This node is `me`.
    pub fn make(&self, me: MemberId) -> Result<(), DiskError> {
        while self.is_short() {
            // Thinning writes a little, so on a full disk something else has to go first.
            let thinned = self.segments.thin_oldest(me);
            if !matches!(thinned, Ok(true)) && !self.segments.remove_oldest_shared()? {
                return thinned.map(drop);
            }
        }
        Ok(())
    }

    /// After [`Room::make`], all the history that is left is ours alone, and only our own writes
    /// add to it. Like a token, it may take no more than it leaves.
    pub fn is_closed_to_telemetry(&self) -> bool {
        self.is_short() && self.bytes().is_ok_and(|(free, _)| free < self.segments.bytes())
    }

    /// For a disk that may be quite full, so it deletes without writing. Says whether the node now
    /// has room to start. A folder that is gone is not full.
    pub fn reclaim(&self) -> bool {
        let size = |log| fs::metadata(self.data.join(log)).map_or(0, |metadata| metadata.len());
        let needed = size(DECISION_LOG) + size(OBSERVED_LOG) + SPARE_BYTES;
        loop {
            let written = self.probe(needed).and_then(|file| file.sync_data());
            if !(is_full(&written) && self.segments.remove_oldest_shared().unwrap_or(false)) {
                return written.is_ok() || !self.data.exists();
            }
        }
    }

    pub fn is_full(&self) -> bool {
        is_full(&self.probe(SPARE_BYTES))
    }

    /// Finds out by writing, since a quota or a limit on file size does not show in the free space.
    fn probe(&self, bytes: u64) -> io::Result<fs::File> {
        let mut nameless = tempfile::tempfile_in(&self.data)?;
        io::copy(&mut io::repeat(0xA5).take(bytes), &mut nameless)?;
        Ok(nameless)
    }
}

fn kept_free(disk_bytes: u64) -> u64 {
    KEPT_FREE_BYTES.min(disk_bytes / 5)
}

fn is_full<T>(written: &io::Result<T>) -> bool {
    let kind = written.as_ref().err().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}
