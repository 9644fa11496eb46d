//! What a bridge keeps on its disk of its plant's sets.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Result;
use tidewatch_api_types::Update;
use tidewatch_host::files;

use super::RETRY;

/// The file is written whole. This is thirty-two full sets.
const BYTES_MAX: usize = 8 << 20;

pub struct Sets {
    /// Inserts that wait for room in their sets. They can't wait in the broker, since the removals that would
    /// make room are behind them.
    pub overflow: Elements,
    /// What the plant has put into `fleet/` sets. When it says one whole, it speaks only of its own part.
    pub raised: Elements,
}

pub struct Elements {
    path: PathBuf,
    sets: BTreeMap<String, BTreeSet<String>>,
    bytes: usize,
    is_flushed: bool,
    next_try: Instant,
}

impl Elements {
    pub fn open(path: &Path) -> Result<Elements> {
        let mut elements = Elements {
            path: path.into(),
            sets: BTreeMap::new(),
            bytes: 0,
            is_flushed: false,
            next_try: Instant::now(),
        };
        if path.try_exists()? {
            let sets: BTreeMap<String, Vec<String>> = files::read_json(path, "a bridge's inserts")?;
            for (key, texts) in &sets {
                texts.iter().for_each(|text| elements.insert(key, text));
            }
            elements.is_flushed = true;
        }
        elements.flush()?;
        Ok(elements)
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= BYTES_MAX
    }

    pub fn has(&self, key: &str, text: &str) -> bool {
        self.sets.get(key).is_some_and(|set| set.contains(text))
    }

    pub fn of(&self, key: &str) -> BTreeSet<String> {
        self.sets.get(key).cloned().unwrap_or_default()
    }

    pub fn insert(&mut self, key: &str, text: &str) {
        if self.sets.entry(key.into()).or_default().insert(text.into()) {
            self.bytes += key.len() + text.len();
            self.is_flushed = false;
        }
    }

    pub fn remove(&mut self, key: &str, text: &str) {
        if self.sets.get_mut(key).is_some_and(|set| set.remove(text)) {
            self.sets.retain(|_, set| !set.is_empty());
            self.bytes -= key.len() + text.len();
            self.is_flushed = false;
        }
    }

    /// Now and then, offers each set its inserts until `save` says that one has found no room.
    pub fn offer(&mut self, mut save: impl FnMut(Update) -> bool) {
        if Instant::now() < self.next_try {
            return;
        }
        for key in Vec::from_iter(self.sets.keys().cloned()) {
            while let Some(text) = self.sets.get(&key).and_then(BTreeSet::first).cloned()
                && save(Update {
                    key: key.clone(),
                    insert: Some(text.clone()),
                    ..Update::default()
                })
            {
                self.remove(&key, &text);
            }
        }
        self.next_try = Instant::now() + RETRY;
    }

    pub fn flush(&mut self) -> Result<()> {
        if !self.is_flushed {
            files::write_json(&self.path, &self.sets)?;
            self.is_flushed = true;
        }
        Ok(())
    }
}
