//! Telling the log that we last wrote from an older copy of it.
//!
//! Nothing inside a file can do that, since a copy has the same bytes. Two things outside it can:
//!
//! - A copy is another file, with another inode or birth time. The device number is left out,
//!   because it may change at a reboot, and a fleet of false alarms could not start from cold.
//! - A copy written *over* the file keeps both. So each flush leaves the file's length in the
//!   *name* of an extended attribute: `cp -a` overwrites attributes, but removes none.
//!
//! A snapshot of the whole device, rolled back, shows neither. Only peers can expose that.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{XattrFlags, flistxattr, fremovexattr, fsetxattr};
use tidewatch_fleet::Hash;

const MARK: &str = "user.tidewatch.flushed.";
/// The most that Linux lists for one file.
const ATTRIBUTE_NAMES_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Identity(pub [u8; 8]);

impl Identity {
    /// Of a log that names no file: a segment of history, or one that was not written where it is used.
    pub const UNCLAIMED: Identity = Identity([0; 8]);

    pub fn of(file: &File) -> io::Result<Identity> {
        let metadata = file.metadata()?;
        let hash = Hash::of("file identity", &(metadata.ino(), metadata.created().ok()));
        Ok(Identity(std::array::from_fn(|at| hash.0[at])))
    }
}

/// The lengths that flushes have marked on `file`. A crash may have left more than one.
pub fn marks(file: &File) -> Vec<u64> {
    let mut names = vec![0; ATTRIBUTE_NAMES_BYTES_MAX];
    let listed = flistxattr(file, &mut names[..]).unwrap_or(0);
    let length = |name| str::from_utf8(name).ok()?.strip_prefix(MARK)?.parse().ok();
    names[..listed].split(|&byte| byte == 0).filter_map(length).collect()
}

/// Call this only once `length` is durable: a mark may lag the file, but never lead it. Errors
/// are ignored, for a file system without attributes merely goes without this check.
pub fn mark(file: &File, length: u64, earlier: &[u64]) {
    let _ = fsetxattr(file, format!("{MARK}{length}"), &[], XattrFlags::empty());
    for earlier in earlier.iter().filter(|&&earlier| earlier != length) {
        let _ = fremovexattr(file, format!("{MARK}{earlier}"));
    }
}
