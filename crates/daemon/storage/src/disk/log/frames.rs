//! A log that is read in parts, by where its frames lie.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::{Form, scan};
use crate::disk::format::{FRAME_BYTES, HEADER_BYTES, Salt};

/// Frames with less than this between them are fetched together, which costs less than another call.
const NEAR_BYTES: usize = 2 << 10;

/// It stays the same file, and as long as when it was opened, whatever becomes of its name.
pub struct Frames {
    file: File,
    form: Form,
    salt: Salt,
    /// Its header, whose salt is its own, and its length.
    pub identity: ([u8; HEADER_BYTES], usize),
}

impl Frames {
    pub fn open(path: &Path) -> io::Result<Frames> {
        let (file, mut header) = (File::open(path)?, [0; HEADER_BYTES]);
        let length = file.metadata()?.len() as usize;
        let start = &mut header[..length.min(HEADER_BYTES)];
        file.read_exact_at(start, 0)?;
        let (form, salt) = (Form::of(path, start)?, Salt::of(start));
        Ok(Frames { file, form, salt, identity: (header, length) })
    }

    /// Every sound record.
    pub fn all(&self) -> io::Result<Vec<Vec<u8>>> {
        Ok(self.form.read(scan(self.salt, &self.bytes(0..self.identity.1)?).records))
    }

    /// None if it is damaged.
    pub fn first(&self) -> Option<Vec<Vec<u8>>> {
        let length = self.bytes(HEADER_BYTES..HEADER_BYTES + 4).ok()?;
        let length = u32::from_le_bytes(*length.first_chunk()?) as usize;
        self.at(std::slice::from_ref(&(HEADER_BYTES..HEADER_BYTES + FRAME_BYTES + length)))
    }

    /// Shows each record in the newest form, with where its frame lies, up to any flaw. Says whether nothing
    /// sound comes after that, as when a write is under way.
    pub fn walk(&self, mut visit: impl FnMut(Range<usize>, &[u8])) -> io::Result<bool> {
        let (bytes, mut at) = (self.bytes(0..self.identity.1)?, HEADER_BYTES);
        while let Some(frame) = self.salt.frame(&bytes, at) {
            match self
                .form
                .format
                .translation
                .as_ref()
                .map(|it| (it.read)(self.form.item, frame.record))
            {
                None => visit(at..frame.end, frame.record),
                Some(Some(record)) if !record.is_empty() => visit(at..frame.end, &record),
                Some(Some(_left_out)) => {}
                Some(None) => return Ok(false),
            }
            at = frame.end;
        }
        Ok((at..bytes.len()).all(|at| self.salt.frame(&bytes, at).is_none()))
    }

    /// The records of these `frames`, which are in order. None unless each is sound.
    pub fn at(&self, frames: &[Range<usize>]) -> Option<Vec<Vec<u8>>> {
        let mut records = Vec::with_capacity(frames.len());
        for near in frames.chunk_by(|one, next| next.start < one.end + NEAR_BYTES) {
            let start = near[0].start;
            let bytes = self.bytes(start..near.last()?.end).ok()?;
            for frame in near {
                records.push(self.salt.frame(&bytes, frame.start - start)?.record.into());
            }
        }
        Some(self.form.read(records))
    }

    fn bytes(&self, span: Range<usize>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; span.end.min(self.identity.1).saturating_sub(span.start)];
        self.file.read_exact_at(&mut bytes, span.start as u64).map(|()| bytes)
    }
}
