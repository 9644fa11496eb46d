//! The database, and a spare that holds a second copy of what no peer could give back.
//!
//! A damaged value reads as missing, which for an idempotency key would mean a second decision.
//! So such values go into two files and are read from either, and each mends the other.

use std::path::Path;

use tidewatch_node::IRREPLACEABLE;

use super::{DATABASE, Database, DiskError, SPARE_DATABASE};

/// Values compared at once, while the archive's thread may be waiting to read.
const MEND_BATCH: usize = 256;

/// Clones share the two stores.
#[derive(Clone)]
pub struct Databases {
    main: Database,
    spare: Database,
}

impl Databases {
    /// `data` is the node's data folder, and `is_suspect` whether its other files show damage.
    pub fn open(data: &Path, is_suspect: bool) -> Result<Databases, DiskError> {
        let open = if is_suspect { Database::open_checked } else { Database::open };
        Databases::open_by(data, open)
    }

    pub fn open_to_read(data: &Path) -> Result<Databases, DiskError> {
        Databases::open_by(data, Database::open_to_read)
    }

    fn open_by(
        data: &Path,
        open: fn(&Path) -> Result<Database, DiskError>,
    ) -> Result<Databases, DiskError> {
        Ok(Databases {
            main: open(&data.join(DATABASE))?,
            spare: open(&data.join(SPARE_DATABASE))?,
        })
    }

    pub fn flush(&self) -> Result<(), DiskError> {
        self.main.flush().and_then(|()| self.spare.flush())
    }

    /// The last flush. Stores that were opened to be read have promised to keep nothing.
    pub fn finish(&self) -> Result<(), DiskError> {
        if self.main.is_only_read() { Ok(()) } else { self.flush() }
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

    fn spare_for(&self, key: &[u8]) -> Option<&Database> {
        key.starts_with(&[IRREPLACEABLE]).then_some(&self.spare)
    }
}

impl tidewatch_node::Store for Databases {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.main.get(key).or_else(|| self.spare_for(key)?.get(key))
    }

    fn mishaps(&self) -> u64 {
        self.main.mishaps()
    }

    fn free_bytes(&self) -> u64 {
        self.main.free_bytes()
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

    use tidewatch_node::Store as _;

    use super::*;

    #[test]
    fn what_no_peer_holds_outlasts_the_loss_of_each_file_in_turn() {
        let dir = tempfile::tempdir().unwrap();
        let key = |number: u16| [&[IRREPLACEABLE], &number.to_be_bytes()[..]].concat();
        let pairs: Vec<_> = (0..1000).map(|number| (key(number), vec![number as u8])).collect();
        let mut databases = Databases::open(dir.path(), false).unwrap();
        pairs.iter().for_each(|(key, value)| databases.put(key, value));
        for lost in [DATABASE, SPARE_DATABASE, DATABASE] {
            databases.flush().unwrap();
            drop(databases);
            fs::write(dir.path().join(lost), [0xAB; 8192]).unwrap();
            databases = Databases::open(dir.path(), false).unwrap();
            assert!(pairs.iter().all(|(key, value)| databases.get(key).as_ref() == Some(value)));
            assert_eq!(databases.scan(&[], &[u8::MAX], usize::MAX), pairs);
            databases.mend();
        }
    }
}
