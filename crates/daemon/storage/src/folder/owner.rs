//! Root never works in a node's folder as root.
//!
//! The node's user decides what every name in that folder leads to. Root could be led by a link to
//! read, overwrite or give away any file of the machine, and guarding each use would miss one. So
//! root becomes that user first, for good, and can then reach only what the user could already.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::unistd::{Gid, Uid, User, geteuid, setgid, setgroups, setuid};

/// Does nothing unless this process is root's and `dir` is another user's. A folder that does not
/// exist yet counts as belonging to the one that it would be made in.
pub fn become_owner(dir: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // Without a last slash, which would have a link followed.
    let dir: PathBuf = std::path::absolute(dir)?.components().collect();
    let nearest = dir.ancestors().find_map(|path| match fs::symlink_metadata(path).ok()? {
        link if link.uid() == 0 => fs::metadata(path).ok(),
        theirs => Some(theirs),
    });
    let Some(folder) = nearest.filter(|folder| folder.uid() != 0) else { return Ok(()) };
    let user = Uid::from_raw(folder.uid());
    let account = User::from_uid(user).ok().flatten();
    let group = account.map_or(Gid::from_raw(folder.gid()), |account| account.gid);
    setgroups(&[]).and_then(|()| setgid(group)).and_then(|()| setuid(user)).with_context(|| {
        format!("can't act as user {user}, who owns {}. Run this as that user", dir.display())
    })
}
