//! Which values are still to be marked bad, since their source has said that it has none.
//!
//! A node that has yet to catch up may lack the value, and would mark nothing. So the mark waits, and on
//! the bridge's disk, since the broker has been told that it is saved. If the node then has no value, a
//! neighbour that is away may have one, so it waits on. It is dated by the node's clock, and is of no
//! value that anyone has written since.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use tidewatch_fleet::Timestamp;

use super::RESCAN_EVERY;
use crate::files;

/// Far more than a platform has sensors. It bounds what rubbish can make a bridge remember.
const KEYS_MAX: usize = 100_000;
/// Each is read again and again.
const VALUELESS_MAX: usize = 1000;
/// Less may be the time that an answer took.
const STEP_MIN: Duration = Duration::from_secs(2);

/// By key, when each was said.
type Nulls = BTreeMap<String, Timestamp>;

#[derive(Default)]
pub struct Down {
    keys: Nulls,
    /// Those that the node had no value of, and when the first of them was read.
    valueless: Nulls,
    read_at: Option<Instant>,
    /// What the node's clock last said, and when.
    clock: Option<(Timestamp, Instant)>,
    /// Its file, and what that holds.
    flushed: Option<(PathBuf, Nulls)>,
}

impl Down {
    pub fn open(path: &Path) -> Result<Down> {
        let keys = match path.try_exists()? {
            true => files::read_json(path, "a bridge's nulls")?,
            false => Nulls::new(),
        };
        Ok(Down { flushed: Some((path.into(), keys.clone())), keys, ..Down::default() })
    }

    /// When the node's clock is put right, the nulls keep their ages.
    pub fn follow_clock(&mut self, now: Timestamp) {
        let last = self.clock.replace((now, Instant::now()));
        let expected = last.map_or(now, |(time, at)| time.after(at.elapsed()));
        if now.since(expected).max(expected.since(now)) >= STEP_MIN {
            for said in self.keys.values_mut().chain(self.valueless.values_mut()) {
                said.0 = (said.0 + now.0).saturating_sub(expected.0);
            }
        }
    }

    pub fn has_due(&mut self) -> bool {
        if self.read_at.take_if(|at| at.elapsed() >= RESCAN_EVERY).is_some() {
            self.keys.append(&mut self.valueless);
        }
        !self.keys.is_empty()
    }

    /// Says whether there was room.
    pub fn add(&mut self, key: &str, said: Timestamp) -> bool {
        self.remove(key);
        self.keys.extend((self.keys.len() < KEYS_MAX).then(|| (key.into(), said)));
        self.keys.contains_key(key)
    }

    pub fn remove(&mut self, key: &str) {
        self.keys.remove(key);
        self.valueless.remove(key);
    }

    pub fn take_due(&mut self) -> Nulls {
        std::mem::take(&mut self.keys)
    }

    /// Says whether there was room.
    pub fn await_value(&mut self, key: &str, said: Timestamp) -> bool {
        self.read_at.get_or_insert_with(Instant::now);
        self.valueless.extend((self.valueless.len() < VALUELESS_MAX).then(|| (key.into(), said)));
        self.valueless.contains_key(key)
    }

    pub fn flush(&mut self) -> Result<()> {
        let all = || self.keys.iter().chain(&self.valueless);
        let is_held = |held: &Nulls| {
            held.len() == all().count() && all().all(|(key, said)| held.get(key) == Some(said))
        };
        if let Some((path, held)) = self.flushed.as_mut().filter(|it| !is_held(&it.1)) {
            let all = all().map(|(key, &said)| (key.clone(), said)).collect();
            files::write_json(path, &all)?;
            *held = all;
        }
        Ok(())
    }
}

pub fn is_shared(key: &str) -> bool {
    key.starts_with("fleet/")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_null_keeps_its_age_when_the_nodes_clock_is_put_right() {
        let mut down = Down::default();
        down.follow_clock(Timestamp(5000));
        down.add("p001/gas", Timestamp(5000));
        down.follow_clock(Timestamp(9_000_000));
        assert!(down.take_due()["p001/gas"] > Timestamp(8_000_000));
    }
}
