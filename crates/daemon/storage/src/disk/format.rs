//! The bytes of a log file: a header, then one frame for each record. Integers are little-endian.
//!
//! ```text
//! header   "tidewatch log\n"  version:1  salt:4  identity:8  checksum:4
//! frame    length:4  flushed:4  record's checksum:4  checksum of those:4  record
//! ```
//!
//! `flushed` is how much of the file was already durable when the frame was written. It tells a
//! torn tail, which nobody was promised, from damage to something that was saved.
//!
//! The salt starts every frame's checksums. So neither blocks left over from an earlier log nor
//! a frame that a peer hid inside a record can pass for one of this file's.

use std::fs::File;
use std::io::{self, BufWriter, Write};

use tidewatch_host::release;

use super::identity::Identity;

const BUFFER_BYTES: usize = 64 << 10;
const MAGIC: &[u8; 14] = b"tidewatch log\n";
const SALT_AT: usize = MAGIC.len() + 1;
const IDENTITY_AT: usize = SALT_AT + 4;
const CHECKSUM_AT: usize = IDENTITY_AT + 8;
pub const HEADER_BYTES: usize = CHECKSUM_AT + 4;
pub const FRAME_BYTES: usize = 16;

pub struct Header {
    pub version: u8,
    pub identity: Identity,
}

impl Header {
    /// `None` if it is damaged.
    pub fn read(file: &[u8]) -> Option<Header> {
        let header = file.first_chunk::<HEADER_BYTES>()?;
        let whole = header.starts_with(MAGIC)
            && crc32fast::hash(&header[..CHECKSUM_AT]) == word(header, CHECKSUM_AT)?;
        let identity = Identity(*header[IDENTITY_AT..].first_chunk()?);
        whole.then_some(Header { version: header[MAGIC.len()], identity })
    }

    /// Read even from a damaged header, if that still names a format.
    pub fn version_of(file: &[u8]) -> Option<u8> {
        let mended = mended(file).map(|header| header[MAGIC.len()]);
        let is_known = |&version: &u8| release::running().disk_format(version).is_some();
        mended.or(file.get(MAGIC.len()).copied().filter(is_known))
    }
}

/// The header as it was written, if at most one bit has flipped since. No record can be read
/// without its version and its salt.
fn mended(file: &[u8]) -> Option<[u8; HEADER_BYTES]> {
    let header = *file.first_chunk::<HEADER_BYTES>()?;
    let flipped = (0..HEADER_BYTES * 8).map(|bit| {
        let mut header = header;
        header[bit / 8] ^= 1 << (bit % 8);
        header
    });
    [header].into_iter().chain(flipped).find(|header| Header::read(header).is_some())
}

#[derive(Debug, Clone, Copy)]
pub struct Salt(u32);

pub struct Frame<'a> {
    pub record: &'a [u8],
    pub flushed: usize,
    pub end: usize,
}

impl Salt {
    pub fn random() -> Salt {
        Salt(rand::random())
    }

    /// Read even from a damaged header, whose frames may still be sound.
    pub fn of(file: &[u8]) -> Salt {
        let mended = mended(file);
        Salt(word(mended.as_ref().map_or(file, |it| it), SALT_AT).unwrap_or_default())
    }

    /// A file that is put to use only once all of it is durable, so none of it can be torn. It is
    /// written a record at a time, since it may be a third of the node's memory.
    pub fn write_whole_file(
        self,
        Header { version, identity }: Header,
        records: &[Vec<u8>],
        file: &File,
    ) -> io::Result<u64> {
        let (mut file, length) = (
            BufWriter::with_capacity(BUFFER_BYTES, file),
            (HEADER_BYTES + framed_bytes(records)) as u64,
        );
        let mut bytes = [&MAGIC[..], &[version], &self.0.to_le_bytes(), &identity.0].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        file.write_all(&bytes)?;
        for record in records.chunks(1) {
            bytes.clear();
            self.write_frames(record, length, &mut bytes);
            file.write_all(&bytes)?;
        }
        file.flush().map(|()| length)
    }

    pub fn write_frames(self, records: &[Vec<u8>], flushed: u64, out: &mut Vec<u8>) {
        // Understating what was flushed is harmless, so it saturates.
        let flushed = u32::try_from(flushed).unwrap_or(u32::MAX);
        out.reserve(framed_bytes(records));
        for record in records {
            let length = u32::try_from(record.len()).expect("no record comes near 4 GiB");
            let fields = [length, flushed, self.checksum(record)].map(u32::to_le_bytes);
            out.extend(fields.as_flattened());
            out.extend(self.checksum(fields.as_flattened()).to_le_bytes());
            out.extend(record);
        }
    }

    /// `None` unless a whole and sound frame starts at `at`.
    pub fn frame(self, file: &[u8], at: usize) -> Option<Frame<'_>> {
        let (fields, rest) = file.get(at..)?.split_at_checked(FRAME_BYTES)?;
        let record = rest.get(..word(fields, 0)? as usize)?;
        let sound = self.checksum(&fields[..12]) == word(fields, 12)?
            && self.checksum(record) == word(fields, 8)?;
        let flushed = word(fields, 4)? as usize;
        sound.then_some(Frame { record, flushed, end: at + FRAME_BYTES + record.len() })
    }

    fn checksum(self, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(bytes);
        hasher.finalize()
    }
}

fn framed_bytes(records: &[Vec<u8>]) -> usize {
    records.iter().map(|record| FRAME_BYTES + record.len()).sum()
}

fn word(bytes: &[u8], at: usize) -> Option<u32> {
    bytes.get(at..)?.first_chunk().copied().map(u32::from_le_bytes)
}
