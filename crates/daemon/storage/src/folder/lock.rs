//! One process for each node. Two would sign different events in the same round.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, bail};
use tidewatch_host::files::flush_folder_of;

use super::Folder;

/// Held until dropped, or until the process ends, however it ends.
pub struct Lock {
    _folders: Vec<File>,
}

impl Lock {
    /// Locks the node's folder, which outlives a deleted `data/`, and also `data/`, which two
    /// folders may share by a link. Creates `data/` if it has been lost.
    pub fn take(folder: &Folder) -> Result<Lock> {
        let (outer, data) = (lock(folder.path())?, folder.data());
        if !data.exists() {
            fs::create_dir(&data)
                .and_then(|()| flush_folder_of(&data))
                .with_context(|| format!("can't create {}", data.display()))?;
        }
        Ok(Lock { _folders: vec![outer, lock(&data)?] })
    }

    /// For a node that will write nothing in `data/`.
    pub fn take_without_data(folder: &Folder) -> Result<Lock> {
        Ok(Lock { _folders: vec![lock(folder.path())?] })
    }
}

fn lock(path: &Path) -> Result<File> {
    let cannot = || format!("can't lock {}", path.display());
    let folder = File::open(path).with_context(cannot)?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => bail!(
            "another process is already running on {}. Nothing was changed. Stop that one first",
            path.display()
        ),
        Err(TryLockError::Error(error)) => Err(error).with_context(cannot),
    }
}
