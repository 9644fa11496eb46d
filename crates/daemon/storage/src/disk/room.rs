//! Keeping room on the disk for decisions, and getting it back if something else has taken it.
//!
//! History is the one thing here that is both large and dispensable, so it gives way: first the
//! fleet's, which its authors keep too, and then the part of our own that other nodes have flushed.
//! That part is recalled once there is plenty of room. Our copies of other nodes' history may be the
//! last, so a shortage never deletes them: it only makes the [`Keeper`] refuse more.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::Advice;
use rustix::io::Errno;
use tidewatch_fleet::MemberId;
use tidewatch_observed::{Label, Part};

use super::{Arrivals, DECISION_LOG, DiskError, OBSERVED_LOG, Retention, Segments};

/// History leaves this much free, or a fifth of a smaller disk. It is days of decisions, and twice
/// the level at which the shipped alert warns.
const KEPT_FREE_BYTES: u64 = 2 << 30;

/// Beyond new copies of both logs, so that a node does not start only to fail again.
const SPARE_BYTES: u64 = 1 << 20;

/// A disk is sound again once so many flushes in a row have each taken no longer than this.
const PROMPT_FLUSHES: usize = 3;
const PROMPT: Duration = Duration::from_secs(2);
/// One that stays slower is borne up to this, with which a node can still vote.
const PROMPT_MAX: Duration = Duration::from_secs(8);
/// A start does without a disk that takes longer. It is well over `PROMPT_MAX`, or starts could loop.
const START_HANG_MAX_S: u64 = 2 * PROMPT_MAX.as_secs();

/// The fault of a disk that does not answer. Nothing on it may be read, since a read can hang too.
pub const HANGS: Errno = Errno::TIMEDOUT;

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

    /// What may be recalled. It leaves twice the usual room, or a small disk would drop and fetch the same in turn.
    pub fn for_recalls(&self) -> u64 {
        self.bytes().map_or(0, |(free, size)| free.saturating_sub(2 * kept_free(size)))
    }

    pub fn is_short(&self) -> bool {
        self.bytes().is_ok_and(|(free, size)| free < kept_free(size))
    }

    /// Gives up history, the oldest first, until the disk is no longer short. This node is `me`.
    pub fn make(&self, me: MemberId) -> Result<(), DiskError> {
        while self.is_short() {
            // Thinning writes a little, so on a full disk something else has to go first.
            let thinned = self.segments.thin_oldest(me);
            if !matches!(thinned, Ok(true)) && !self.segments.remove_oldest_own()? {
                return thinned.map(drop);
            }
        }
        Ok(())
    }

    /// After [`Room::make`], what is left of our history is ours alone, and only our own writes
    /// add to it. Like a token, it may take no more than it leaves. Nor may the open log, which
    /// could otherwise fill a small disk before it closes its first segment.
    pub fn is_closed_to_telemetry(&self) -> bool {
        let taken = || self.segments.bytes().max(self.size_of(OBSERVED_LOG));
        self.is_short() && self.bytes().is_ok_and(|(free, _)| free < taken())
    }

    fn size_of(&self, log: &str) -> u64 {
        fs::metadata(self.data.join(log)).map_or(0, |metadata| metadata.len())
    }

    /// For a disk that may be quite full, so it deletes without writing. Says whether the node now
    /// has room to start. A folder that is gone is not full.
    pub fn reclaim(&self) -> bool {
        let needed = self.size_of(DECISION_LOG) + self.size_of(OBSERVED_LOG) + SPARE_BYTES;
        loop {
            let written = self.probe(needed).and_then(|file| file.sync_data());
            if !(is_full(&written) && self.segments.remove_oldest_own().unwrap_or(false)) {
                return written.is_ok() || self.data.try_exists().is_ok_and(|exists| !exists);
            }
        }
    }

    /// For after a hang. A node hears nothing while it starts afresh, which takes many flushes.
    pub fn await_prompt_disk(&self) {
        let is_within = |limit| {
            thread::sleep(PROMPT);
            let began = Instant::now();
            let _ = self.probe(1).and_then(|file| file.sync_data());
            began.elapsed() <= limit
        };
        let mut limit = PROMPT;
        while !(0..PROMPT_FLUSHES).all(|_| is_within(limit)) {
            limit = (limit * 2).min(PROMPT_MAX);
        }
    }

    pub fn is_full(&self) -> bool {
        is_full(&self.probe(SPARE_BYTES))
    }

    /// What the disk has that would make a start fail: it is full, read-only or broken.
    pub fn fault(&self) -> Option<Errno> {
        let read = |log| fs::read(self.data.join(log)).err();
        let written = self.probe(SPARE_BYTES).and_then(|file| file.sync_data());
        let errors = [written.err(), read(DECISION_LOG), read(OBSERVED_LOG)];
        errors.iter().flatten().find_map(fault_in)
    }

    /// Whether the logs could be written and flushed as a node does it. After a failed flush the kernel
    /// may go on showing what the disk never got, so this has it forget what it holds of them.
    pub fn takes_logs(&self) -> bool {
        let flush = |log| match fs::File::options().write(true).open(self.data.join(log)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            opened => opened.and_then(|log| {
                self.probe(0)?.write_all_at(&[0], 0)?;
                log.sync_data()?;
                Ok(rustix::fs::fadvise(&log, 0, None, Advice::DontNeed)?)
            }),
        };
        flush(DECISION_LOG).and_then(|()| flush(OBSERVED_LOG)).is_ok()
    }

    /// As `fault`, if the folder can't even be opened, or [`HANGS`]. The thread that finds that out may
    /// never return, so it touches only a file with no name.
    pub fn fault_of_folder(&self) -> Option<Errno> {
        let (room, (tell, told)) = (self.clone(), mpsc::channel());
        thread::spawn(move || {
            let _ = room.probe(1).and_then(|file| file.sync_data());
            tell.send(fs::File::open(&room.data).err().as_ref().and_then(fault_in))
        });
        // A second at a time, so that a pause of the whole process counts for one.
        let mut looks = (0..START_HANG_MAX_S).map(|_| told.recv_timeout(Duration::from_secs(1)));
        looks.find_map(Result::ok).unwrap_or(Some(HANGS))
    }

    /// Finds out by writing, since a quota or a limit on file size does not show in the free space.
    fn probe(&self, bytes: u64) -> io::Result<fs::File> {
        let mut nameless = tempfile::tempfile_in(&self.data)?;
        io::copy(&mut io::repeat(0xA5).take(bytes), &mut nameless)?;
        Ok(nameless)
    }
}

/// Takes in neighbours' copies, and keeps them within a limit that no shortage lowers.
///
/// The limit is `own_mb`, or half of the most room that this disk has ever had for history. So a small
/// disk goes on rotating its copies, and a disk that another program fills loses none.
pub struct Keeper {
    room: Room,
    own_bytes: u64,
    arrivals: Arrivals,
    limit: u64,
}

impl Keeper {
    pub fn new(room: Room, retention: Retention) -> Keeper {
        let own_bytes = u64::from(retention.own_mb) * 1_000_000;
        Keeper { room, own_bytes, arrivals: Arrivals::default(), limit: 0 }
    }

    /// Gives a receipt for each part that it took.
    pub fn keep(
        &mut self,
        mut parts: BTreeMap<MemberId, Part>,
    ) -> io::Result<BTreeMap<MemberId, (Label, u64)>> {
        let (segments, (free, size)) = (&self.room.segments, self.room.bytes()?);
        if self.limit < self.own_bytes {
            let room = self.room.for_history()? + segments.bytes_of_copies();
            let room = segments.most_room(room)?.min(size - kept_free(size));
            self.limit = self.own_bytes.min(room / 2);
        }
        let is_limited_by_disk = self.limit < self.own_bytes;
        // A copy of over half the limit might push out all the rest, and then itself.
        parts.retain(|_, part| !is_limited_by_disk || part.label.bytes <= self.limit / 2);
        let is_short = free < kept_free(size);
        if is_short {
            // Copies that have reached their limit take no more room as they rotate.
            let growth = self.limit.saturating_sub(segments.bytes_of_copies());
            parts.retain(|_, part| growth < part.label.bytes && part.label.bytes < free / 2);
        }
        let receipts = BTreeMap::from_iter(parts.into_iter().filter_map(|(author, part)| {
            Some((author, (part.label, segments.keep(&mut self.arrivals, author, &part).ok()?)))
        }));
        // Otherwise the usual expiry is soon enough, and the folder need not be listed.
        if (is_limited_by_disk || is_short) && !receipts.is_empty() {
            segments.trim_copies(self.limit).map_err(io::Error::other)?;
        }
        Ok(receipts)
    }
}

fn kept_free(disk_bytes: u64) -> u64 {
    KEPT_FREE_BYTES.min(disk_bytes / 5)
}

/// A file that is missing or forbidden is not the disk's fault.
fn fault_in(error: &io::Error) -> Option<Errno> {
    use Errno as E;
    // A probe's error may have lost its number.
    let fault = match error.kind() {
        ErrorKind::StorageFull => E::NOSPC,
        ErrorKind::QuotaExceeded => E::DQUOT,
        ErrorKind::ReadOnlyFilesystem => E::ROFS,
        _ => E::from_io_error(error)?,
    };
    let faults = [E::NOSPC, E::DQUOT, E::ROFS, E::IO, E::UCLEAN, E::BADMSG, E::STALE, E::NOTCONN];
    faults.contains(&fault).then_some(fault)
}

fn is_full<T>(written: &io::Result<T>) -> bool {
    let kind = written.as_ref().err().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}
