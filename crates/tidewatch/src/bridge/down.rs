//! Which values are still to be marked bad, since their source has said that it has none.
//!
//! A node that has yet to catch up may lack the value, and would mark nothing. So the mark waits, and on
//! the bridge's disk, since the broker has been told that it is saved.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;

use crate::files;

/// Far more than a platform has sensors. It bounds what rubbish can make a bridge remember.
const KEYS_MAX: usize = 100_000;

#[derive(Default)]
pub struct Down {
    keys: BTreeSet<String>,
    /// Its file, and what that holds.
    flushed: Option<(PathBuf, BTreeSet<String>)>,
}

impl Down {
    pub fn open(path: &Path) -> Result<Down> {
        let keys = match path.try_exists()? {
            true => files::read_json(path, "a bridge's nulls")?,
            false => BTreeSet::new(),
        };
        Ok(Down { flushed: Some((path.into(), keys.clone())), keys })
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    /// Says whether there was room.
    pub fn add(&mut self, key: &str) -> bool {
        self.keys.extend((self.keys.len() < KEYS_MAX).then(|| key.into()));
        self.keys.contains(key)
    }

    pub fn remove(&mut self, key: &str) {
        self.keys.remove(key);
    }

    pub fn take(&mut self) -> BTreeSet<String> {
        std::mem::take(&mut self.keys)
    }

    pub fn flush(&mut self) -> Result<()> {
        if let Some((path, held)) = self.flushed.as_mut().filter(|it| it.1 != self.keys) {
            files::write_json(path, &self.keys)?;
            held.clone_from(&self.keys);
        }
        Ok(())
    }
}

pub fn is_shared(key: &str) -> bool {
    key.starts_with("fleet/")
}
