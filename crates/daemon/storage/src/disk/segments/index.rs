//! Where each author's records lie in a segment, so that a query reads nobody else's.
//!
//! ```text
//! file = the head's length:4, its checksum:4, head, one list for each author
//! list = (bytes since the frame before, bytes of this frame)...
//! ```
//!
//! An index is worked out from its segment and is never flushed. One that is missing, damaged or another file's
//! is not used, and nor is one whose frames fail their own checksums. That costs only time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{MemberId, Timestamp, codec};
use tidewatch_observed::record::{self, Opening};

use super::{Segments, WHOLE};
use crate::disk::OBSERVED_INDEX;
use crate::disk::format::HEADER_BYTES;
use crate::disk::log::Frames;

/// For 5,000 authors, with room to spare.
const HEAD_BYTES_MAX: usize = 1 << 20;

pub struct Index {
    opening: Opening,
    by_author: BTreeMap<MemberId, Share>,
}

/// One author's records.
#[derive(Default, Serialize, Deserialize)]
struct Share {
    /// How many of them the segment opens with.
    snapshots: usize,
    frames: Vec<(usize, usize)>,
    #[serde(skip)]
    end: usize,
}

#[derive(Serialize, Deserialize)]
struct Head {
    segment: ([u8; HEADER_BYTES], usize),
    opening: Opening,
    /// The length and checksum of each author's list.
    lists: Vec<(MemberId, u32, [u8; 4])>,
}

impl Index {
    /// Of every author, or `only` one. None if the segment is damaged, which a reader can judge only by all of it.
    pub fn of(segment: &Frames, only: Option<MemberId>) -> Option<Index> {
        let first = segment.first()?;
        let (opening, snapshots) = (record::opening_of(&first)?, record::opening_snapshots(&first));
        let (mut by_author, mut seen) = (BTreeMap::<_, Share>::new(), 0);
        let is_sound = segment.walk(|frame, record| {
            if let Some(author) = record::author(record).filter(|&it| only.unwrap_or(it) == it) {
                let share = by_author.entry(author).or_default();
                share.frames.push((frame.start - share.end, frame.len()));
                share.snapshots += usize::from(seen <= snapshots);
                share.end = frame.end;
            }
            seen += 1;
        });
        (is_sound.ok()? && seen > snapshots).then_some(Index { opening, by_author })
    }

    /// One `author`'s part of the file at `path`, if that is of this `segment`.
    pub fn read(path: &Path, segment: &Frames, author: MemberId) -> Option<Index> {
        let mut file = File::open(path).ok()?;
        let (Head { opening, lists, .. }, mut at) = head(&mut file, segment)?;
        let mut by_author = BTreeMap::new();
        for (listed, length, sum) in lists {
            if listed == author {
                let mut bytes = vec![0; length as usize];
                file.read_exact_at(&mut bytes, at).ok().filter(|()| checksum(&bytes) == sum)?;
                by_author.insert(author, codec::decode(&bytes).ok()?);
            }
            at += u64::from(length);
        }
        Some(Index { opening, by_author })
    }

    /// What [`record::thin`] would leave of the `segment`.
    pub fn records(&self, segment: &Frames, author: MemberId) -> Option<Vec<Vec<u8>>> {
        let (share, mut end) = (self.by_author.get(&author), 0);
        let frames = share.iter().flat_map(|it| &it.frames).map(|(skipped, length)| {
            end += skipped + length;
            end - length..end
        });
        let mut records = segment.at(&Vec::from_iter(frames))?;
        records.insert(0, record::opening(self.opening, share.map_or(0, |it| it.snapshots)));
        Some(records)
    }

    fn encode(&self, segment: &Frames) -> Vec<u8> {
        let (mut lists, mut rest) = (Vec::new(), Vec::new());
        for (&author, share) in &self.by_author {
            let list = codec::encode(share);
            lists.push((author, list.len() as u32, checksum(&list)));
            rest.extend(list);
        }
        let head = codec::encode(&Head { segment: segment.identity, opening: self.opening, lists });
        [&(head.len() as u32).to_le_bytes()[..], &checksum(&head), &head, &rest].concat()
    }
}

/// Also gives where the lists begin.
fn head(file: &mut File, segment: &Frames) -> Option<(Head, u64)> {
    let mut fields = [[0; 4]; 2];
    file.read_exact(fields.as_flattened_mut()).ok()?;
    let mut bytes = vec![0; HEAD_BYTES_MAX.min(u32::from_le_bytes(fields[0]) as usize)];
    file.read_exact(&mut bytes).ok().filter(|()| checksum(&bytes) == fields[1])?;
    let head = codec::decode::<Head>(&bytes).ok().filter(|it| it.segment == segment.identity)?;
    let at = (size_of_val(&fields) + bytes.len()) as u64;
    let length = at + head.lists.iter().map(|it| u64::from(it.1)).sum::<u64>();
    (file.metadata().ok()?.len() == length).then_some((head, at))
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

impl Segments {
    /// Those that should have an index, oldest first. Any other's is removed.
    pub fn to_index(&self) -> Vec<Timestamp> {
        let names = self.names(&[WHOLE]);
        let wanted = BTreeSet::from_iter(names.iter().map(|&it| self.index_path(it)));
        for entry in fs::read_dir(self.indexes()).into_iter().flatten().flatten() {
            if !wanted.contains(&entry.path()) {
                let _ = fs::remove_file(entry.path());
            }
        }
        names
    }

    /// Gives a closed segment its index, unless it has one or is damaged.
    pub fn index(&self, name: Timestamp) -> io::Result<()> {
        let (segment, path) = (Frames::open(&self.path(name, WHOLE))?, self.index_path(name));
        if File::open(&path).is_ok_and(|mut file| head(&mut file, &segment).is_some()) {
            return Ok(());
        }
        let Some(index) = Index::of(&segment, None) else { return Ok(()) };
        // Not with the folders above it: a node must find its data folder gone if that was deleted.
        let _ = fs::create_dir(self.indexes());
        fs::write(path, index.encode(&segment))
    }

    pub(super) fn index_path(&self, name: Timestamp) -> PathBuf {
        self.indexes().join(name.0.to_string())
    }

    fn indexes(&self) -> PathBuf {
        self.folder.with_file_name(OBSERVED_INDEX)
    }
}
