//! Which values are still to be marked bad, since their source has said that it has none.
//!
//! A node that has yet to catch up may lack the value, and would mark nothing. So the mark waits, and on
//! the bridge's disk, since the broker has been told that it is saved. If the node then has no value, a
//! neighbour that is away may have one, so it waits on.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;

use super::RESCAN_EVERY;
use crate::files;

/// Far more than a platform has sensors. It bounds what rubbish can make a bridge remember.
const KEYS_MAX: usize = 100_000;
/// Each is read again and again.
const VALUELESS_MAX: usize = 1000;

#[derive(Default)]
pub struct Down {
    keys: BTreeSet<String>,
    /// Those that the node had no value of, and when the first of them was read.
    valueless: BTreeSet<String>,
    read_at: Option<Instant>,
    /// Its file, and what that holds.
    flushed: Option<(PathBuf, BTreeSet<String>)>,
}

impl Down {
    pub fn open(path: &Path) -> Result<Down> {
        let keys = match path.try_exists()? {
            true => files::read_json(path, "a bridge's nulls")?,
            false => BTreeSet::new(),
        };
        Ok(Down { flushed: Some((path.into(), keys.clone())), keys, ..Down::default() })
    }

    pub fn has_due(&mut self) -> bool {
        if self.read_at.take_if(|at| at.elapsed() >= RESCAN_EVERY).is_some() {
            self.keys.append(&mut self.valueless);
        }
        !self.keys.is_empty()
    }

    /// Says whether there was room.
    pub fn add(&mut self, key: &str) -> bool {
        self.keys.extend((self.keys.len() < KEYS_MAX).then(|| key.into()));
        self.keys.contains(key)
    }

    pub fn remove(&mut self, key: &str) {
        self.keys.remove(key);
        self.valueless.remove(key);
    }

    pub fn take_due(&mut self) -> BTreeSet<String> {
        self.valueless.retain(|key| !self.keys.contains(key));
        std::mem::take(&mut self.keys)
    }

    /// Says whether there was room.
    pub fn await_value(&mut self, key: &str) -> bool {
        self.read_at.get_or_insert_with(Instant::now);
        self.valueless.extend((self.valueless.len() < VALUELESS_MAX).then(|| key.into()));
        self.valueless.contains(key)
    }

    pub fn flush(&mut self) -> Result<()> {
        let all = || self.keys.union(&self.valueless);
        if let Some((path, held)) = self.flushed.as_mut().filter(|it| !all().eq(&it.1)) {
            let all = all().cloned().collect();
            files::write_json(path, &all)?;
            *held = all;
        }
        Ok(())
    }
}

pub fn is_shared(key: &str) -> bool {
    key.starts_with("fleet/")
}
