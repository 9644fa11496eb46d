//! The observed log's closed segments, which are this node's history of observed state.
//!
//! Closing a segment copies nothing: the log gets a second name here, and is then replaced. When
//! a segment expires it is *thinned* to this node's own records, a small fraction of it, and those
//! go only when they have expired in their turn and other nodes have flushed `copies`. Current
//! state never depends on any of these files, for the open log begins with the whole of it.

mod copies;
mod index;
mod missed;
mod reading;

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_host::files::flush_folder_of;
use tidewatch_observed::record;

pub use self::copies::Arrivals;
use super::{DiskError, Log, OBSERVED_HISTORY, OBSERVED_LOG, with_suffix};

const WHOLE: &str = "log";
const THINNED: &str = "own";
/// An empty file, whose name says that other nodes have flushed what we wrote in earlier segments.
const SHARED: &str = "shared";
/// An empty file beside a segment that could not be read, and so is not shared though later ones are.
const SKIPPED: &str = "skipped";
/// The same, beside one whose keepers weigh so little that they may all be liars.
const DOUBTED: &str = "doubted";
/// A shorter log says more about a start than about the fleet.
const OUTLOOK_NEEDS: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

/// How much history a node keeps: as much as fits, and with a limit in days, none that is older.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retention {
    /// The room for the whole fleet's updates, in MB. The default is 4000. At 5,000 updates a second,
    /// they take about 6 GB a day.
    pub fleet_mb: u32,
    /// Deletes the fleet's updates after this many days. By default, they are kept while there is room.
    // This and `own_days` are off, so history is kept while there is room. Set them where a rule
    // says how long data may be kept. The disk that they save was not measured. See
    // journal/design/history-is-the-log-set-aside.md.
    pub fleet_days: Option<u32>,
    /// The room for this node's own updates once they have left `fleet_mb`, in MB. The default is 2000.
    /// Other nodes fill their gaps from these updates. The copies that the node keeps for its
    /// neighbours have the same limits.
    pub own_mb: u32,
    /// Deletes this node's own updates after this many days. By default, they are kept while there is
    /// room.
    pub own_days: Option<u32>,
}

impl Default for Retention {
    fn default() -> Retention {
        Retention { fleet_mb: 4000, fleet_days: None, own_mb: 2000, own_days: None }
    }
}

/// How long one kind of history will be kept, if it goes on growing as it lately has.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Outlook {
    pub bytes_a_day: f64,
    pub days: f64,
    pub limit: Limit,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    Days,
    Megabytes,
    Disk,
}

#[derive(Debug, Clone)]
pub struct Segments {
    log: PathBuf,
    folder: PathBuf,
}

impl Segments {
    pub fn at(data: &Path) -> Segments {
        Segments { log: data.join(OBSERVED_LOG), folder: data.join(OBSERVED_HISTORY) }
    }

    /// Keeps the log as it now is, before it is replaced.
    pub fn close(&self, opened: Timestamp) -> Result<(), DiskError> {
        let path = self.path(opened, WHOLE);
        // Whatever was noted under a later name, no other node has this one yet.
        if let Some(noted) = self.shared_before().filter(|&noted| noted > opened) {
            let noted = self.path(noted, SHARED);
            fs::rename(&noted, self.path(opened, SHARED)).map_err(DiskError::at("move", &noted))?;
        }
        // A crash may have come between an earlier closing and its replacement.
        let _ = fs::remove_file(&path);
        fs::create_dir_all(&self.folder)
            .and_then(|()| fs::hard_link(&self.log, &path))
            .and_then(|()| flush_folder_of(&path))
            .map_err(DiskError::at("create", &path))
    }

    /// The name of the last that was closed.
    pub fn newest(&self) -> Option<Timestamp> {
        [WHOLE, THINNED].into_iter().filter_map(|kind| Some(self.list(kind).pop()?.0)).max()
    }

    /// Gives `other`, which is on the same disk, the log and all history under second names.
    pub fn link_into(&self, other: &Segments) -> Result<(), DiskError> {
        let link = || {
            fs::create_dir(&other.folder)?;
            for (name, kind, _) in self.list_whole(|_| true)? {
                fs::hard_link(self.path(name, &kind), other.path(name, &kind))?;
            }
            self.log.try_exists()?.then(|| fs::hard_link(&self.log, &other.log)).transpose()?;
            fs::File::open(&other.folder)?.sync_all()?;
            flush_folder_of(&other.folder)
        };
        link().map_err(DiskError::at("create", &other.folder))
    }

    /// Another node holds what we wrote in the segments opened before `shared_before`.
    pub fn expire(
        &self,
        me: MemberId,
        retention: Retention,
        shared_before: Timestamp,
    ) -> Result<(), DiskError> {
        self.note_shared(shared_before)?;
        // One that can't be read stays, and must not keep the rest from going.
        let expired = self.expired(WHOLE, retention.fleet_days, retention.fleet_mb);
        let thinned =
            expired.into_iter().map(|opened| self.thin(opened, me)).fold(Ok(()), Result::and);
        let expired = self.expired(THINNED, retention.own_days, retention.own_mb);
        let mut shared =
            expired.into_iter().filter(|&it| it < shared_before && !self.is_skipped(it));
        shared.try_for_each(|opened| self.remove(opened, THINNED))?;
        self.expire_doubted(retention, shared_before)?;
        self.expire_copies(retention).and(thinned)
    }

    /// For the fleet's history and for that of this node, `me`, with `room` bytes for both. None
    /// until the log covers long enough to tell.
    pub fn outlook(
        &self,
        me: MemberId,
        retention: Retention,
        room: u64,
        now: Timestamp,
    ) -> Option<[Outlook; 2]> {
        let open = Log::read(&self.log).ok()?;
        let opening = record::opening_of(&open)?;
        let mut recent = self.list(WHOLE);
        recent.retain(|&(name, _)| opening.name.since(name) <= DAY);
        let lasted = recent.first().map_or(Duration::ZERO, |&(name, _)| opening.name.since(name))
            + now.since(opening.wall).min(record::SEGMENT_AGE_MAX);
        let size = |records: &[Vec<u8>]| records.iter().map(Vec::len).sum::<usize>() as f64;
        // The open segment may have only just begun, and so be nearly all opening.
        let last = recent.last().and_then(|&(name, _)| Log::read(&self.path(name, WHOLE)).ok());
        let sample: Vec<_> = last.into_iter().flatten().chain(open).collect();
        let own_share = 1.0 / size(&sample) * size(&record::thin(sample, me));
        let bytes = recent.iter().map(|(_, bytes)| bytes).sum::<u64>()
            + fs::metadata(&self.log).ok()?.len();
        let bytes_a_day =
            (lasted >= OUTLOOK_NEEDS).then(|| bytes as f64 * DAY.div_duration_f64(lasted))?;

        let outlook = |bytes_a_day: f64, days: Option<u32>, megabytes: u32, room: f64| {
            let limits = [
                (days.map_or(f64::INFINITY, f64::from), Limit::Days),
                (f64::from(megabytes) * 1e6 / bytes_a_day, Limit::Megabytes),
                (room / bytes_a_day, Limit::Disk),
            ];
            let (days, limit) =
                limits.into_iter().min_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three");
            Outlook { bytes_a_day, days, limit }
        };
        // On a short disk the fleet's history goes first, so ours has first call on the room.
        let own =
            outlook(bytes_a_day * own_share, retention.own_days, retention.own_mb, room as f64);
        let taken = if own.bytes_a_day > 0.0 { own.days * own.bytes_a_day } else { 0.0 };
        let left = (room as f64 - taken).max(0.0);
        Some([outlook(bytes_a_day, retention.fleet_days, retention.fleet_mb, left), own])
    }

    /// Remembers this across a start, for a node on a full disk may not get far enough to be told
    /// again. Renaming takes no room.
    pub fn note_shared(&self, before: Timestamp) -> Result<(), DiskError> {
        let path = self.path(before, SHARED);
        match self.shared_before() {
            Some(noted) if noted < before => fs::rename(self.path(noted, SHARED), &path),
            None if self.folder.exists() => fs::write(&path, ""),
            _ => Ok(()),
        }
        .map_err(DiskError::at("create", &path))
    }

    /// For a backup that has its copy of the log already, and while the node may be running. Only
    /// those before that log are copied, so the backup is the disk as it stood at one moment.
    pub fn copy_closed(&self, backup: &Segments) -> Result<(), DiskError> {
        let copy = |opened, kind: &str| {
            let to = backup.path(opened, kind);
            fs::copy(self.path(opened, kind), &to).and_then(|_| fs::File::open(&to)?.sync_all())
        };
        let end = Log::read(&backup.log).ok().and_then(|log| record::opened(&log));
        let is_earlier = |&opened: &Timestamp| end.is_none_or(|end| opened < end);
        let copy_all = || {
            if !self.folder.try_exists()? {
                return Ok(());
            }
            fs::create_dir(&backup.folder)?;
            let (shared, mut names) = (self.shared_before(), BTreeSet::new());
            // In this order, so that one which is thinned meanwhile is not missed.
            for kind in [WHOLE, THINNED] {
                names.extend(self.list_whole(|it| it == kind)?.into_iter().map(|(name, ..)| name));
            }
            for opened in names.into_iter().filter(is_earlier) {
                let mut attempts = [WHOLE, THINNED].into_iter().map(|kind| copy(opened, kind));
                attempts.find(|it| !is_gone(it)).transpose()?;
            }
            for (name, kind, _) in
                self.list_whole(|it| copies::is_copy(it) || [SKIPPED, DOUBTED].contains(&it))?
            {
                Some(copy(name, &kind)).filter(|it| !is_gone(it)).transpose()?;
            }
            shared.map(|before| fs::write(backup.path(before, SHARED), "")).transpose()?;
            fs::File::open(&backup.folder)?.sync_all()?;
            flush_folder_of(&backup.folder)
        };
        copy_all().map_err(DiskError::at("copy", &self.folder))
    }

    /// False if none was left to thin.
    pub(super) fn thin_oldest(&self, me: MemberId) -> Result<bool, DiskError> {
        let mut outcome = Ok(false);
        for (opened, _) in self.list(WHOLE) {
            outcome = self.thin(opened, me).map(|()| true);
            if outcome.as_ref().err().is_none_or(DiskError::is_full) {
                break;
            }
        }
        outcome
    }

    /// Only ever the oldest that was not skipped. False unless others have flushed it.
    pub(super) fn remove_oldest_own(&self) -> Result<bool, DiskError> {
        let shared_before = self.shared_before();
        let oldest =
            |kind| Some((self.list(kind).iter().find(|it| !self.is_skipped(it.0))?.0, kind));
        let is_shared = |&(opened, _): &(Timestamp, _)| Some(opened) < shared_before;
        let own = [THINNED, WHOLE].into_iter().find_map(oldest).filter(is_shared);
        own.map_or(Ok(false), |(opened, kind)| self.give_up(opened, kind).map(|()| true))
    }

    pub(super) fn bytes(&self) -> u64 {
        [WHOLE, THINNED].into_iter().flat_map(|kind| self.list(kind)).map(|(_, bytes)| bytes).sum()
    }

    /// Other nodes have flushed what we wrote in the segments opened before this, but for any that
    /// were skipped or are doubted.
    pub fn shared_before(&self) -> Option<Timestamp> {
        self.list(SHARED).last().map(|&(before, _)| before)
    }

    /// Or doubted. If that can't be told, it was.
    fn is_skipped(&self, opened: Timestamp) -> bool {
        [SKIPPED, DOUBTED].iter().any(|kind| self.path(opened, kind).try_exists().unwrap_or(true))
    }

    fn thin(&self, opened: Timestamp, me: MemberId) -> Result<(), DiskError> {
        let own = record::thin(Log::read(&self.path(opened, WHOLE))?, me);
        // The logs are written meanwhile, and would fail for good if this took the last of the disk.
        let bytes = own.iter().map(|record| record.len() as u64).sum::<u64>();
        if rustix::fs::statvfs(&self.folder).is_ok_and(|it| bytes > it.f_bavail * it.f_frsize / 2) {
            return Err(DiskError::full(&self.path(opened, THINNED)));
        }
        self.put(opened, THINNED, &own)?;
        self.remove(opened, WHOLE)
    }

    /// Returns once the file is durable. A crash leaves it whole or as it was.
    fn put(&self, name: Timestamp, kind: &str, records: &[Vec<u8>]) -> Result<(), DiskError> {
        let path = self.path(name, kind);
        let draft = with_suffix(&self.path(Timestamp(0), kind), ".new");
        let _ = fs::remove_file(&draft);
        // Half a draft would take the last of a disk that is nearly full.
        Log::create(&draft, records).inspect_err(|_| _ = fs::remove_file(&draft))?;
        let moved = fs::rename(&draft, &path).and_then(|()| flush_folder_of(&path));
        moved.map_err(DiskError::at("write", &path))
    }

    fn remove(&self, opened: Timestamp, kind: &str) -> Result<(), DiskError> {
        let path = self.path(opened, kind);
        if kind == WHOLE {
            let _ = fs::remove_file(self.index_path(opened));
        }
        match fs::remove_file(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(DiskError::at("remove", &path)(error))
            }
            _ => Ok(()),
        }
    }

    /// The oldest segments of a kind, as many as must go. Their age is the time for which the node
    /// has run since, which their names give, so a wrong clock deletes nothing.
    fn expired(&self, kind: &str, days: Option<u32>, megabytes: u32) -> Vec<Timestamp> {
        let now = self.newest().unwrap_or(Timestamp(0));
        let segments = self.list(kind);
        let mut bytes: u64 = segments.iter().map(|(_, bytes)| bytes).sum();
        let must_go = |&(opened, size): &(Timestamp, u64)| {
            let too_much = bytes > u64::from(megabytes) * 1_000_000;
            bytes -= size;
            too_much || days.is_some_and(|days| now.since(opened) >= DAY * days)
        };
        segments.into_iter().take_while(must_go).map(|(opened, _)| opened).collect()
    }

    /// Of the segments of these kinds, oldest first. One that changes from an earlier kind to a
    /// later meanwhile is not missed.
    fn names(&self, kinds: &[&str]) -> Vec<Timestamp> {
        let listed = kinds.iter().flat_map(|kind| self.list(kind));
        BTreeSet::from_iter(listed.map(|(name, _)| name)).into_iter().collect()
    }

    /// When each segment of a kind was opened, and its size, oldest first.
    fn list(&self, kind: &str) -> Vec<(Timestamp, u64)> {
        self.list_where(|it| it == kind).into_iter().map(|(name, _, bytes)| (name, bytes)).collect()
    }

    /// Those that the disk will tell of, oldest first. A reader shows the others as gaps.
    fn list_where(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<Listed> {
        let mut segments = Vec::from_iter(self.listing(is_wanted).into_iter().flatten());
        segments.sort_unstable();
        segments
    }

    /// For a copy, which must fail rather than leave one out.
    fn list_whole(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<Listed>> {
        self.listing(is_wanted).into_iter().filter(|it| !is_gone(it)).collect()
    }

    fn listing(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<io::Result<Listed>> {
        let describe = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let (opened, kind) = name.split_once('.').filter(|(_, kind)| is_wanted(kind))?;
            let opened = Timestamp(opened.parse().ok()?);
            Some(entry.metadata().map(|file| (opened, kind.into(), file.len())))
        };
        let listed = |entry: io::Result<_>| entry.map_or_else(|error| Some(Err(error)), describe);
        match fs::read_dir(&self.folder) {
            Ok(entries) => entries.filter_map(listed).collect(),
            Err(error) => vec![Err(error)],
        }
    }

    fn path(&self, opened: Timestamp, kind: &str) -> PathBuf {
        self.folder.join(format!("{}.{kind}", opened.0))
    }
}

/// When a segment was opened, its kind, and its size.
type Listed = (Timestamp, String, u64);

/// A file is missing only if the disk says so. Any other error says nothing of it.
fn is_gone<T>(outcome: &io::Result<T>) -> bool {
    outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

#[cfg(test)]
mod tests;
