//! What this node keeps of its neighbours' own history, and which of its own they are to get next.
//!
//! A copy lies beside the segments, as `NAME.from-MEMBER`. When there are too many, the member that
//! has most loses its oldest, so one that sends more than its share crowds out only itself.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};

use tidewatch_fleet::{MemberId, Timestamp};
use tidewatch_host::files::flush_folder_of;
use tidewatch_observed::history::{self, Bookmark, Eras, Page, Query};
use tidewatch_observed::{Label, Parcel, Part};

use super::{DAY, DOUBTED, Retention, SKIPPED, Segments, THINNED, WHOLE};
use crate::disk::{DiskError, Log};

const FROM: &str = "from-";
/// What the smallest copy counts as, which bounds the number of files.
const FILE_BYTES_MIN: u64 = 16 << 10;
/// An empty file, whose name gives the most bytes that this disk has had for history.
const ROOM: &str = "room";
/// The name of a member's copy that is still arriving.
pub(super) const ARRIVING: Timestamp = Timestamp(u64::MAX);
/// Different segments that a member may send under one name. Each takes an old disk.
pub(super) const TWINS_MAX: u64 = 8;

/// Each member's latest copy in this start, and how much of it is here.
#[derive(Default)]
pub struct Arrivals(BTreeMap<MemberId, (Label, u64)>);

impl Segments {
    /// The oldest closed segments that no other node is known to hold.
    pub fn unshared(&self) -> Vec<Timestamp> {
        let (shared_before, inode) =
            (self.shared_before(), |path| fs::metadata(path).map(|it| it.ino()));
        let mut names = self.names(&[WHOLE, THINNED]);
        let skipped = self.names(&[SKIPPED]);
        names.retain(|name| Some(*name) >= shared_before || skipped.contains(name));
        // After a crash in its closing, the last is still the log, and will grow.
        names.pop_if(|&mut name| {
            matches!((inode(self.path(name, WHOLE)), inode(self.log.clone())), (Ok(it), Ok(log)) if it == log)
        });
        names
    }

    /// The oldest that was sent only to keepers that may all be liars.
    pub fn oldest_doubted(&self) -> Option<Timestamp> {
        let (doubted, held) = (self.names(&[DOUBTED]), self.names(&[WHOLE, THINNED]));
        doubted.into_iter().find(|name| held.binary_search(name).is_ok())
    }

    /// None if this node, `me`, wrote nothing in that segment.
    pub fn parcels(&self, name: Timestamp, me: MemberId) -> Result<Vec<Parcel>, DiskError> {
        let records = match Log::read(&self.path(name, WHOLE)) {
            Err(error) if error.is_gone() => Log::read(&self.path(name, THINNED))?,
            records => records?,
        };
        Ok(Parcel::of(name, records, me))
    }

    /// Notes that keepers have flushed the parcels that were `sent` of a segment. False if that has
    /// been closed again meanwhile with more in it, as happens to a log that was put back. One that
    /// `is_doubted` is not sent again in its turn, and is not given up for room on the disk.
    pub fn note_sent(
        &self,
        name: Timestamp,
        me: MemberId,
        sent: &[Label],
        is_doubted: bool,
    ) -> Result<bool, DiskError> {
        if !self.parcels(name, me)?.iter().map(Parcel::label).eq(sent.iter().copied()) {
            return Ok(false);
        }
        self.note_member(me);
        if is_doubted { self.mark(name, DOUBTED) } else { self.remove(name, DOUBTED) }?;
        self.remove(name, SKIPPED)?;
        self.note_shared(Timestamp(name.0 + 1)).map(|()| true)
    }

    /// Lets later segments be shared before this one, which is kept until it has been.
    pub fn skip(&self, name: Timestamp) -> Result<(), DiskError> {
        self.mark(name, SKIPPED)
    }

    fn mark(&self, name: Timestamp, kind: &str) -> Result<(), DiskError> {
        let path = self.path(name, kind);
        let noted = fs::write(&path, "").and_then(|()| flush_folder_of(&path));
        noted.map_err(DiskError::at("create", &path))
    }

    /// Gives how many bytes of the copy are here. That is all of them only once it is flushed.
    pub fn keep(
        &self,
        arrivals: &mut Arrivals,
        author: MemberId,
        part: &Part,
    ) -> Result<u64, DiskError> {
        let (label, arriving) = (part.label, self.path(ARRIVING, &kind(author)));
        let last = arrivals.0.remove(&author).filter(|(last, _)| *last == label);
        let mut held = last.map_or(0, |(_, held)| held);
        if (part.offset..part.end()).contains(&held) && label.segment.0 < ARRIVING.0 - TWINS_MAX {
            let write = || {
                fs::create_dir_all(&self.folder)?;
                let mut options = File::options();
                let file =
                    options.write(true).create(held == 0).truncate(held == 0).open(&arriving)?;
                file.write_all_at(&part.bytes, part.offset)?;
                (part.end() == label.bytes).then(|| fs::read(&arriving)).transpose()
            };
            if let Some(bytes) = write().map_err(DiskError::at("write", &arriving))? {
                self.remove(ARRIVING, &kind(author))?;
                let Some(records) = label.unpack(&bytes, author) else { return Ok(0) };
                self.put_copy(label.segment, &kind(author), records)?;
                flush_folder_of(&self.folder).map_err(DiskError::at("create", &self.folder))?;
            }
            held = part.end();
        }
        arrivals.0.insert(author, (label, held));
        Ok(held)
    }

    /// An author on an old disk closes a segment a second time, without what it has lost. The first
    /// copy may be all that is left of that, so only more of the same takes a copy's place.
    pub(super) fn put_copy(
        &self,
        name: Timestamp,
        kind: &str,
        records: Vec<Vec<u8>>,
    ) -> Result<(), DiskError> {
        for name in (name.0..name.0 + TWINS_MAX).map(Timestamp) {
            match Log::read(&self.path(name, kind)) {
                Err(error) if error.is_gone() => return self.put(name, kind, &records),
                Ok(held) if records.starts_with(&held) => return self.put(name, kind, &records),
                Ok(held) if held.starts_with(&records) => return self.put(name, kind, &held),
                _ => {}
            }
        }
        Err(DiskError::at("create", &self.path(name, kind))(ErrorKind::AlreadyExists.into()))
    }

    /// As [`Segments::page`], from the copies that `author`, who is called `name`, has sent.
    pub fn page_of_copies(
        &self,
        (author, name): (MemberId, &str),
        (query, eras): (&Query, &Eras),
        limits: (Option<Bookmark>, usize),
    ) -> Page {
        let mut names = self.names(&[&kind(author)]);
        names.pop_if(|last| *last == ARRIVING);
        let read = |name| Log::read(&self.path(name, &kind(author))).unwrap_or_default();
        history::page_of_copies((name, eras), query, limits, &names, read)
    }

    /// The node is itself the one sure keeper of a doubted segment. So it keeps that for as long as an
    /// honest keeper could have kept its copy, counting from when that was sent, and liars gain nothing.
    pub(super) fn expire_doubted(
        &self,
        retention: Retention,
        sent_before: Timestamp,
    ) -> Result<(), DiskError> {
        let (doubted, skipped) = (self.names(&[DOUBTED]), self.names(&[SKIPPED]));
        let mut sent = self.list(THINNED);
        sent.retain(|(name, _)| *name < sent_before && !skipped.contains(name));
        let (now, mut sent_since) = (self.newest(), sent.iter().map(|it| it.1).sum::<u64>());
        let kept_for =
            |name| fs::metadata(self.path(name, DOUBTED)).ok()?.modified().ok()?.elapsed().ok();
        for (name, bytes) in sent {
            let is_old = |(now, days): (Timestamp, u32)| {
                now.since(name) >= DAY * days && kept_for(name) >= Some(DAY * days)
            };
            let is_crowded_out = sent_since > u64::from(retention.own_mb) * 1_000_000;
            sent_since -= bytes;
            if doubted.binary_search(&name).is_ok()
                && (is_crowded_out || now.zip(retention.own_days).is_some_and(is_old))
            {
                self.remove(name, THINNED)?;
                self.remove(name, DOUBTED)?;
            }
        }
        Ok(())
    }

    /// They are kept as a node's own history is, and in as much room again.
    pub(super) fn expire_copies(&self, retention: Retention) -> Result<(), DiskError> {
        let mut copies = self.copies();
        for (kind, held) in &mut copies.0 {
            let newest = held.iter().rev().find(|(name, _)| *name != ARRIVING).map(|it| it.0);
            // A new disk takes its first name from its clock, so ours has to agree.
            let kept_for =
                |name| fs::metadata(self.path(name, kind)).ok()?.modified().ok()?.elapsed().ok();
            let is_old = |&mut (name, _): &mut (Timestamp, u64)| {
                newest.zip(retention.own_days).is_some_and(|(now, days)| {
                    now.since(name) >= DAY * days && kept_for(name) >= Some(DAY * days)
                })
            };
            held.extract_if(.., is_old).try_for_each(|(name, _)| self.remove(name, kind))?;
        }
        self.trim(copies, u64::from(retention.own_mb) * 1_000_000)
    }

    pub(in crate::disk) fn bytes_of_copies(&self) -> u64 {
        self.copies().bytes()
    }

    pub(in crate::disk) fn trim_copies(&self, bytes_max: u64) -> Result<(), DiskError> {
        self.trim(self.copies(), bytes_max)
    }

    fn trim(&self, mut copies: Copies, bytes_max: u64) -> Result<(), DiskError> {
        let mut bytes = copies.bytes();
        while bytes > bytes_max
            && let Some((kind, (name, size))) = copies.take_next_to_go()
        {
            self.remove(name, &kind)?;
            bytes -= size;
        }
        Ok(())
    }

    /// The greater of the `room` that history has now, and the most that it had before.
    pub(in crate::disk) fn most_room(&self, room: u64) -> io::Result<u64> {
        let path = |bytes| self.path(Timestamp(bytes), ROOM);
        match self.list_whole(|it| it == ROOM)?.iter().map(|it| it.0.0).max() {
            Some(most) if most >= room => Ok(most),
            Some(most) => fs::rename(path(most), path(room)).map(|()| room),
            None => {
                // A disk of an earlier release, or a backup, may be short just now.
                let room = room.max(2 * self.bytes_of_copies());
                fs::create_dir_all(&self.folder)?;
                fs::write(path(room), "").map(|()| room)
            }
        }
    }

    fn copies(&self) -> Copies {
        let mut copies = Copies::default();
        for (name, kind, bytes) in self.list_where(is_copy) {
            copies.0.entry(kind).or_default().push((name, bytes.max(FILE_BYTES_MIN)));
        }
        copies
    }
}

/// By kind, which names their author: each one's name and size, oldest first.
#[derive(Default)]
struct Copies(BTreeMap<String, Vec<(Timestamp, u64)>>);

impl Copies {
    fn bytes(&self) -> u64 {
        self.0.values().flatten().map(|(_, bytes)| bytes).sum()
    }

    fn take_next_to_go(&mut self) -> Option<(String, (Timestamp, u64))> {
        let some = self.0.iter_mut().filter(|(_, held)| !held.is_empty());
        let (kind, held) = some.max_by_key(|(_, held)| held.iter().map(|it| it.1).sum::<u64>())?;
        Some((kind.clone(), held.remove(0)))
    }
}

pub(super) fn is_copy(kind: &str) -> bool {
    kind.strip_prefix(FROM).is_some_and(|member| member.parse::<u16>().is_ok())
}

pub(super) fn kind(author: MemberId) -> String {
    format!("{FROM}{}", author.0)
}
