//! The shelf, and a spare that holds a second copy of what no peer could give back.
//!
//! A damaged value reads as missing, which for an idempotency key would mean a second decision.
//! So such values go into two files and are read from either, and each mends the other.

use std::path::Path;

use tidewatch_node::IRREPLACEABLE;

use super::{DiskError, SHELF, SPARE_SHELF, Shelf};

/// Values compared at once, while the node's thread may be waiting to read.
const MEND_BATCH: usize = 256;

/// Clones share the two stores.
#[derive(Clone)]
pub struct Shelves {
    main: Shelf,
    spare: Shelf,
}

impl Shelves {
    /// `data` is the node's data folder, and `is_suspect` whether its other files show damage.
    pub fn open(data: &Path, is_suspect: bool) -> Result<Shelves, DiskError> {
        let open = if is_suspect { Shelf::open_checked } else { Shelf::open };
        Ok(Shelves { main: open(&data.join(SHELF))?, spare: open(&data.join(SPARE_SHELF))? })
    }

    pub fn flush(&self) -> Result<(), DiskError> {
        self.main.flush().and_then(|()| self.spare.flush())
    }

    /// Gives each what only the other still holds. It reads them all, and may take seconds.
    pub fn mend(&self) {
        for (from, to) in [(&self.spare, &self.main), (&self.main, &self.spare)] {
            let mut next = vec![IRREPLACEABLE];
            while let batch @ [.., (last, _)] =
                &from.scan(&next, &[IRREPLACEABLE + 1], MEND_BATCH)[..]
            {
                let lost = batch.iter().filter(|(key, _)| to.get(key).is_none());
                lost.for_each(|(key, value)| to.put(key, value));
                next = [last, &[0][..]].concat();
            }
        }
    }

    fn spare_for(&self, key: &[u8]) -> Option<&Shelf> {
        key.starts_with(&[IRREPLACEABLE]).then_some(&self.spare)
    }
}

impl tidewatch_node::Shelf for Shelves {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.main.get(key).or_else(|| self.spare_for(key)?.get(key))
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.main.put(key, value);
        self.spare_for(key).inspect(|spare| spare.put(key, value));
    }

    fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        let mut pairs = self.main.scan(from, to, limit);
        pairs.extend(self.spare.scan(from, to, limit));
        pairs.sort();
        pairs.dedup_by(|one, other| one.0 == other.0);
        pairs.truncate(limit);
        pairs
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewatch_node::Shelf as _;

    use super::*;

    #[test]
    fn what_no_peer_holds_outlasts_the_loss_of_each_file_in_turn() {
        let dir = tempfile::tempdir().unwrap();
        let key = |number: u16| [&[IRREPLACEABLE], &number.to_be_bytes()[..]].concat();
        let pairs: Vec<_> = (0..1000).map(|number| (key(number), vec![number as u8])).collect();
        let mut shelves = Shelves::open(dir.path(), false).unwrap();
        pairs.iter().for_each(|(key, value)| shelves.put(key, value));
        for lost in [SHELF, SPARE_SHELF, SHELF] {
            shelves.flush().unwrap();
            drop(shelves);
            fs::write(dir.path().join(lost), [0xAB; 8192]).unwrap();
            shelves = Shelves::open(dir.path(), false).unwrap();
            assert!(pairs.iter().all(|(key, value)| shelves.get(key).as_ref() == Some(value)));
            assert_eq!(shelves.scan(&[], &[u8::MAX], usize::MAX), pairs);
            shelves.mend();
        }
    }
}
