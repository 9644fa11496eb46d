//! Damage to a log's file, or to its backup. It may lose records, but never alter one unnoticed.

use std::fs;
use std::sync::LazyLock;

use tempfile::NamedTempFile;
use tidewatch_storage::disk::Log;

static RECORDS: LazyLock<Vec<Vec<u8>>> =
    LazyLock::new(|| (1..6).map(|serial| vec![serial; 7 * usize::from(serial)]).collect());

static SOUND: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("log");
    Log::create(&path, &RECORDS).unwrap();
    fs::read(path).unwrap()
});

/// The input is a place, how many bytes are lost there, and the noise that replaces them.
pub fn run(input: &[u8]) {
    let [at, lost, noise @ ..] = input else { return };
    let (mut bytes, lost) = (SOUND.clone(), usize::from(*lost));
    let at = usize::from(*at).min(bytes.len());
    bytes.splice(at..bytes.len().min(at + lost), noise.iter().copied());
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    let opened = Log::open(file.path()).map(|(_, contents)| contents.records).unwrap_or_default();
    // The fuzzer may learn a checksum by watching it compared, but only for noise of its own.
    let is_noise = |record: &Vec<u8>| record.len() <= noise.len() + lost;
    for record in Log::read(file.path()).unwrap_or_default().iter().chain(&opened) {
        assert!(RECORDS.contains(record) || is_noise(record));
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    vec![vec![0, 0], vec![3, 1, 0], vec![60, 4, 1, 2, 3, 4], vec![200, 255]]
}
