//! The archive's sorted key-value store, on SQLite.
//!
//! A put only reaches memory, so the archive's thread never waits for a write. Flushes run on other
//! threads, over a connection of their own.
//!
//! Peers or the spare database hold all that is here, so damage is never fatal. SQLite has no
//! checksums, so each value carries one, and a value that fails it reads as missing. A file too
//! damaged to write to is set aside, and what can still be read of it moves to a new one. So is one
//! whose index misleads, which shows when a value that was just scanned or written is not found.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::Duration;
use std::{fs, io, mem, thread};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, Row};
use tidewatch_host::files::flush_folder_of;
use tidewatch_host::release::{self, Format, Item};
use tidewatch_node::EXPENDABLE;
use tracing::warn;

use super::{DiskError, Room, with_suffix};

/// Past this much in memory, a put starts a flush in the background.
const UNFLUSHED_BYTES_SOFT: usize = 1 << 20;
/// Past this much, it waits for one.
const UNFLUSHED_BYTES_MAX: usize = 8 << 20;
/// But no longer, since the disk may hang. What the node orders meanwhile is in memory either way.
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(5);

/// SQLite's default.
const PAGE_BYTES: u64 = 4096;

/// A small cache, since the kernel has the file's pages anyway.
const SETUP: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -256;
    PRAGMA cell_size_check = ON;
    PRAGMA wal_autocheckpoint = 256;
    PRAGMA journal_size_limit = 4194304;
    CREATE TABLE IF NOT EXISTS pairs
        (key BLOB PRIMARY KEY, value BLOB, checksum INTEGER, format INTEGER);";
const PUT: &str = "INSERT OR REPLACE INTO pairs VALUES (?, ?, ?, ?)";
const DELETE: &str = "DELETE FROM pairs WHERE key = ?";
const GET: &str = "SELECT * FROM pairs WHERE key = ?";
const SCAN: &str = "SELECT * FROM pairs WHERE key >= ? AND key < ? ORDER BY key";

type Values = BTreeMap<Vec<u8>, Vec<u8>>;

/// Clones share one store.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    path: PathBuf,
    /// Held for the whole of a flush, and taken before `view`.
    writer: Mutex<Connection>,
    view: Mutex<View>,
    /// It was opened only to be read.
    is_full: bool,
}

/// SQLite would delete the files beside the store, and a start on a full disk could not make them again.
impl Drop for Shared {
    fn drop(&mut self) {
        let (Ok(writer), Ok(view)) = (self.writer.get_mut(), self.view.get_mut()) else { return };
        _ = writer.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)");
        for connection in [&*writer, &view.reader] {
            _ = connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true);
        }
    }
}

/// Three layers, the newest first.
struct View {
    unflushed: Values,
    flushing: Arc<Values>,
    reader: Connection,
    unflushed_bytes: usize,
    /// Reads that failed, and files that were replaced.
    mishaps: u64,
    /// The next flush is to replace the file.
    is_damaged: bool,
}

impl Database {
    pub fn open(path: &Path) -> Result<Database, DiskError> {
        let connect_twice = || Ok((connect(path)?, connect(path)?));
        // SQLite reads the rest of a page that is cut short as zeros, and may write on regardless.
        // One that a crash tore is still whole in the write-ahead log.
        let size = |suffix| fs::metadata(with_suffix(path, suffix)).map_or(0, |file| file.len());
        if size("") % PAGE_BYTES != 0 && size("-wal") == 0 {
            salvage(path).map_err(failure("open", path))?;
        }
        let (writer, reader) = match connect_twice() {
            Err(error) if is_damage(&error) => salvage(path).and_then(|()| connect_twice()),
            connections => connections,
        }
        .map_err(failure("open", path))?;
        Ok(Database::over(path, (writer, reader), false))
    }

    /// For a disk that is broken, or too full for the files that SQLite keeps beside a store. Every flush fails.
    pub fn open_to_read(path: &Path) -> Result<Database, DiskError> {
        let connect = || {
            let escaped = path.as_os_str().as_encoded_bytes().iter().map(|it| format!("%{it:02X}"));
            let uri = format!("file:{}?immutable=1", String::from_iter(escaped));
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
            Connection::open_with_flags(uri, flags).or_else(|_| connect(Path::new(":memory:")))
        };
        let connections = connect().and_then(|writer| Ok((writer, connect()?)));
        Ok(Database::over(path, connections.map_err(failure("open", path))?, true))
    }

    fn over(path: &Path, (writer, reader): (Connection, Connection), is_full: bool) -> Database {
        let view = View {
            unflushed: Values::new(),
            flushing: Arc::default(),
            reader,
            unflushed_bytes: 0,
            mishaps: 0,
            is_damaged: false,
        };
        let (path, writer, view) = (path.into(), writer.into(), view.into());
        Database(Arc::new(Shared { path, writer, view, is_full }))
    }

    /// For a disk that is known to be damaged. It reads the whole file, which is too slow for every
    /// start. But a value put into a damaged file can be lost with it, and no peer holds our
    /// idempotency keys.
    pub fn open_checked(path: &Path) -> Result<Database, DiskError> {
        let database = Database::open(path)?;
        let mut writer = locked(&database.0.writer);
        match writer.query_row("PRAGMA quick_check(1)", [], |row| row.get::<_, String>(0)) {
            Ok(verdict) if verdict == "ok" => Ok(()),
            Err(error) if !is_damage(&error) => Err(error),
            _ => database.replace_file(&mut writer),
        }
        .map_err(failure("check", path))?;
        drop(writer);
        Ok(database)
    }

    /// Writes a consistent copy of the store at `from`, which a node may be using.
    pub fn copy(from: &Path, to: &Path) -> Result<(), DiskError> {
        Connection::open_with_flags(from, OpenFlags::SQLITE_OPEN_READ_WRITE)
            .and_then(|source| source.execute("VACUUM INTO ?", [to.to_string_lossy()]))
            .map(drop)
            .map_err(failure("copy", from))
    }

    pub fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let view = &mut *locked(&self.0.view);
        if let Some(value) = view.unflushed.get(key).or_else(|| view.flushing.get(key)) {
            return Some(value.clone());
        }
        look_up(&view.reader, key).unwrap_or_else(|error| {
            view.mishaps += 1;
            // A value that fails its checksum is mended by the next put, and a broken page is not.
            if error.sqlite_error_code().is_some() && is_damage(&error) {
                self.condemn(view);
            }
            None
        })
    }

    /// Grows whenever something that was put may have read as missing.
    pub fn mishaps(&self) -> u64 {
        locked(&self.0.view).mishaps
    }

    /// None, if the disk will not say.
    pub fn free_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.0.path).map_or(0, |disk| disk.f_bavail * disk.f_frsize)
    }

    /// The first `limit` entries with `from <= key < to`.
    pub fn scan(&self, from: &[u8], to: &[u8], limit: usize) -> Vec<(Vec<u8>, Vec<u8>)> {
        if from >= to {
            return Vec::new();
        }
        let (view, range) = (&mut *locked(&self.0.view), from.to_vec()..to.to_vec());
        let mut found = Values::new();
        if let Ok(mut scan) = view.reader.prepare_cached(SCAN)
            && let Ok(rows) = scan.query_map([from, to], |row| Ok(sound(row)))
        {
            let rows = rows.map_while(Result::ok).flatten();
            found.extend(rows.filter(|(key, _)| range.contains(key)).take(limit));
        }
        for (key, value) in &found {
            let is_lost =
                look_up(&view.reader, key).map_or_else(|it| is_damage(&it), |it| it.is_none());
            if is_lost && !view.flushing.contains_key(key) {
                view.unflushed.entry(key.clone()).or_insert_with(|| value.clone());
                self.condemn(view);
            }
        }
        for layer in [&*view.flushing, &view.unflushed] {
            let entries = layer.range(range.clone()).take(limit);
            found.extend(entries.map(|(key, value)| (key.clone(), value.clone())));
        }
        found.into_iter().take(limit).collect()
    }

    pub fn put(&self, key: &[u8], value: &[u8]) {
        let mut view = locked(&self.0.view);
        view.unflushed.insert(key.into(), value.into());
        let before = view.unflushed_bytes;
        view.unflushed_bytes += key.len() + value.len();
        let passed = before..view.unflushed_bytes;
        drop(view);
        // A flush that fails keeps its values, so the next one that matters reports the failure.
        if passed.contains(&UNFLUSHED_BYTES_MAX) {
            let (database, (tell, flushed)) = (self.clone(), mpsc::channel());
            thread::spawn(move || tell.send(database.flush().is_ok()));
            let _ = flushed.recv_timeout(FLUSH_WAIT_MAX);
        } else if passed.contains(&UNFLUSHED_BYTES_SOFT) {
            let database = self.clone();
            thread::spawn(move || database.flush());
        }
    }

    pub fn is_only_read(&self) -> bool {
        self.0.is_full
    }

    /// Returns once every earlier put is durable.
    pub fn flush(&self) -> Result<(), DiskError> {
        if self.0.is_full {
            return Err(DiskError::full(&self.0.path));
        }
        let mut writer = locked(&self.0.writer);
        let (batch, is_damaged) = {
            let view = &mut *locked(&self.0.view);
            Arc::make_mut(&mut view.flushing).extend(mem::take(&mut view.unflushed));
            view.unflushed_bytes = 0;
            (view.flushing.clone(), view.is_damaged)
        };
        let is_sound = || -> rusqlite::Result<bool> {
            write(&mut writer, &batch)?;
            let mut kept = batch.iter().filter(|(_, value)| !value.is_empty());
            kept.try_fold(true, |all, (key, _)| Ok(all && look_up(&writer, key)?.is_some()))
        };
        match (!is_damaged).then(is_sound) {
            Some(Ok(true)) => Ok(()),
            Some(Err(error)) if !is_damage(&error) => Err(error),
            _ => self.replace_file(&mut writer).and_then(|()| write(&mut writer, &batch)),
        }
        .map_err(failure("write", &self.0.path))?;
        locked(&self.0.view).flushing = Arc::default();
        Ok(())
    }

    /// Rewrites each value that is in a newer format, in one transaction.
    pub fn convert(self, format: &Format) -> Result<(), DiskError> {
        let (mut writer, view) = (locked(&self.0.writer), locked(&self.0.view));
        let mut convert = || {
            let transaction = writer.transaction()?;
            let mut newer = view.reader.prepare("SELECT * FROM pairs WHERE format > ?")?;
            for pair in newer.query_map([format.version], |row| Ok(sound(row)))? {
                pair?.map_or(Ok(()), |(key, value)| put(&transaction, format, &key, &value))?;
            }
            transaction.commit()
        };
        convert().map_err(failure("convert", &self.0.path))
    }

    /// Has the file replaced soon. A failure is reported by the next flush that matters.
    fn condemn(&self, view: &mut View) {
        if !mem::replace(&mut view.is_damaged, true) {
            let database = self.clone();
            thread::spawn(move || database.flush());
        }
    }

    /// Reads wait for it, since they would find nothing meanwhile.
    fn replace_file(&self, writer: &mut Connection) -> rusqlite::Result<()> {
        let view = &mut *locked(&self.0.view);
        view.mishaps += 1;
        // Both connections must let go of the file before it moves.
        (*writer, view.reader) = (Connection::open_in_memory()?, Connection::open_in_memory()?);
        salvage(&self.0.path)?;
        (*writer, view.reader) = (connect(&self.0.path)?, connect(&self.0.path)?);
        view.is_damaged = false;
        Ok(())
    }
}

/// A row that is not sound, or is another key's, is an error with no code of SQLite's.
fn look_up(connection: &Connection, key: &[u8]) -> rusqlite::Result<Option<Vec<u8>>> {
    match connection.prepare_cached(GET)?.query_row([key], |row| Ok(sound(row))).optional()? {
        None => Ok(None),
        Some(Some((found, value))) if found == key => Ok(Some(value)),
        Some(_) => Err(rusqlite::Error::InvalidQuery),
    }
}

fn connect(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch(SETUP)?;
    Ok(connection)
}

fn write(connection: &mut Connection, values: &Values) -> rusqlite::Result<()> {
    let transaction = connection.transaction()?;
    for (key, value) in values {
        match value.is_empty() {
            true => _ = transaction.prepare_cached(DELETE)?.execute([key])?,
            false => put(&transaction, &release::running().disk[0], key, value)?,
        }
    }
    transaction.commit()
}

fn salvage(path: &Path) -> rusqlite::Result<()> {
    let aside = with_suffix(path, ".damaged");
    warn!("{} is damaged. What can't be read will be fetched from peers", path.display());
    // If the file stays where it is, connecting to it fails below.
    for suffix in ["-shm", "-wal", ""] {
        let _ = fs::remove_file(with_suffix(&aside, suffix));
        let _ = fs::rename(with_suffix(path, suffix), with_suffix(&aside, suffix));
    }
    let _ = flush_folder_of(path);

    let (damaged, mut new) = (Connection::open(&aside)?, connect(path)?);
    let transaction = new.transaction()?;
    // A scan ends at the first bad page, so come at it from both ends.
    for order in ["ASC", "DESC"] {
        // The node waits for this, and what is expendable can be most of the file.
        let wanted = "substr(key, 1, 1) NOT IN (?, ?)";
        let query = format!("SELECT * FROM pairs WHERE {wanted} ORDER BY rowid {order}");
        let Ok(mut all) = damaged.prepare(&query) else { break };
        let rows = all.query_map(EXPENDABLE.map(|first| [first]), |row| Ok(sound(row)))?;
        for (key, value) in rows.map_while(Result::ok).flatten() {
            put(&transaction, &release::running().disk[0], &key, &value)?;
        }
    }
    transaction.commit()
}

fn put(to: &Connection, format: &Format, key: &[u8], value: &[u8]) -> rusqlite::Result<()> {
    let written = format.write(Item::Stored(key), Cow::from(value));
    let row = (key, &*written, checksum(key, &written, format), format.version);
    to.prepare_cached(PUT)?.execute(row).map(drop)
}

fn sound(row: &Row) -> Option<(Vec<u8>, Vec<u8>)> {
    let (key, written, stored, version): (Vec<u8>, Vec<u8>, u32, u8) = row.try_into().ok()?;
    let format = release::running().disk_format(version)?;
    (checksum(&key, &written, format) == stored).then_some(())?;
    let value = format.read(Item::Stored(&key), written)?;
    Some((key, value))
}

fn checksum(key: &[u8], value: &[u8], format: &Format) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(key.len() as u32);
    hasher.update(&[format.version]);
    hasher.update(key);
    hasher.update(value);
    hasher.finalize()
}

/// Our statements are fixed and valid, so whatever the machine is not to blame for, the file is.
fn is_damage(error: &rusqlite::Error) -> bool {
    use ErrorCode::*;
    !matches!(
        error.sqlite_error_code(),
        Some(
            DiskFull | SystemIoFailure | CannotOpen | PermissionDenied | OutOfMemory | DatabaseBusy
        )
    )
}

fn failure(action: &'static str, path: &Path) -> impl FnOnce(rusqlite::Error) -> DiskError {
    move |error| {
        let full = match error.sqlite_error_code() {
            // SQLite has no word for a quota, nor for a file that there is no room to make.
            Some(ErrorCode::SystemIoFailure | ErrorCode::CannotOpen) => {
                path.parent().is_some_and(|data| Room::at(data).is_full())
            }
            code => code == Some(ErrorCode::DiskFull),
        };
        let kind = if full { io::ErrorKind::StorageFull } else { io::ErrorKind::Other };
        DiskError::at(action, path)(io::Error::new(kind, error))
    }
}

fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(database: &Database) {
        (0..=255).for_each(|key| database.put(&[key], &[key; 100]));
        database.flush().unwrap();
    }

    /// A closed database, and the bytes of its file.
    fn filled() -> (tempfile::TempDir, PathBuf, Vec<u8>) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("database");
        fill(&Database::open(&path).unwrap());
        let whole = fs::read(&path).unwrap();
        (dir, path, whole)
    }

    #[test]
    fn an_empty_value_gives_its_room_to_others() {
        let (_dir, path, whole) = filled();
        let database = Database::open(&path).unwrap();
        for turn in 1..20 {
            for key in 0..=255 {
                database.put(&[key].repeat(turn), &[]);
                database.put(&[key].repeat(turn + 1), &[key; 100]);
            }
            database.flush().unwrap();
        }
        assert_eq!((database.scan(&[], &[255; 99], 9999).len(), database.mishaps()), (256, 0));
        assert!(database.free_bytes() > 0);
        drop(database);
        assert!(fs::read(&path).unwrap().len() < 3 * whole.len());
    }

    #[test]
    fn puts_and_reads_go_on_behind_a_flush_that_hangs() {
        let (_dir, path, _) = filled();
        let (database, (tell, read)) = (Database::open(&path).unwrap(), mpsc::channel());
        let (archive, _hung) = (database.clone(), locked(&database.0.writer));
        thread::spawn(move || {
            (0..20).for_each(|key| archive.put(&[key], &vec![1; UNFLUSHED_BYTES_MAX / 8]));
            tell.send(archive.get(&[255]))
        });
        assert_eq!(read.recv_timeout(FLUSH_WAIT_MAX * 12), Ok(Some(vec![255; 100])));
    }

    #[test]
    fn a_salvage_copies_all_but_the_signatures() {
        let (_dir, path, _) = filled();
        let database = Database::open(&path).unwrap();
        [b"y1", b"ey"].iter().for_each(|key| database.put(*key, b"value"));
        database.flush().unwrap();
        drop(database);
        salvage(&path).unwrap();
        let kept = Database::open(&path).unwrap().scan(&[], &[255, 0], 999);
        assert!(!kept.iter().any(|(key, _)| b"yz".contains(&key[0])));
        assert_eq!(kept.len(), 256 - 2 + 1);
    }

    #[test]
    fn a_scan_merges_what_is_flushed_with_what_is_not() {
        let dir = tempfile::tempdir().unwrap();
        let database = Database::open(&dir.path().join("database")).unwrap();
        [1, 3, 5].iter().for_each(|&key| database.put(&[key], b"old"));
        database.flush().unwrap();
        [2, 3].iter().for_each(|&key| database.put(&[key], b"new"));
        let entry = |key, value: &[u8]| (vec![key], value.to_vec());
        assert_eq!(
            database.scan(&[1], &[5], 9),
            [entry(1, b"old"), entry(2, b"new"), entry(3, b"new")]
        );
        assert_eq!(database.scan(&[3], &[9], 1), [entry(3, b"new")]);
        assert_eq!(database.get(&[5]).unwrap(), b"old");
    }

    #[test]
    fn damage_or_a_cut_at_any_page_gives_no_wrong_value_and_can_be_written_over() {
        let (_dir, path, whole) = filled();
        for (at, cut) in (0..whole.len()).step_by(2048).flat_map(|at| [(at, false), (at, true)]) {
            let mut bytes = whole.clone();
            bytes[at..at + 64].fill(0xAB);
            bytes.truncate(if cut { at } else { whole.len() });
            fs::write(&path, bytes).unwrap();
            let database = Database::open(&path).unwrap();
            for key in 0..=255 {
                assert!(database.get(&[key]).is_none_or(|value| value == [key; 100]), "byte {at}");
            }
            fill(&database);
            assert_eq!(database.scan(&[], &[255, 0], 999).len(), 256, "byte {at}");
        }
    }

    #[test]
    fn after_any_flip_what_a_scan_finds_and_what_is_put_can_be_looked_up() {
        let (_dir, path, whole) = filled();
        // The schema, and then the page that holds the index.
        for at in (3900..4096).chain((2 * 4096..3 * 4096).step_by(13)) {
            let mut bytes = whole.clone();
            bytes[at] ^= 4;
            let path = path.with_added_extension(at.to_string());
            fs::write(&path, bytes).unwrap();
            let database = Database::open(&path).unwrap();
            for (key, value) in database.scan(&[], &[255, 0], 999) {
                let is_found = database.get(&key) == Some(value);
                assert!(is_found || database.mishaps() > 0, "byte {at}");
            }
            database.put(b"key", b"new");
            database.flush().unwrap();
            assert_eq!(database.get(b"key").unwrap(), b"new", "byte {at}");
        }
    }

    #[test]
    fn what_is_put_after_a_check_outlasts_the_damage_that_came_before() {
        let (_dir, path, whole) = filled();
        for at in (4096..whole.len()).step_by(4096) {
            let mut bytes = whole.clone();
            bytes[at..at + 64].fill(0xAB);
            fs::write(&path, bytes).unwrap();
            let _ = fs::remove_file(with_suffix(&path, ".damaged"));
            let database = Database::open_checked(&path).unwrap();
            assert!(with_suffix(&path, ".damaged").exists(), "byte {at} went unnoticed");
            database.put(b"key", b"new");
            fill(&database);
            assert_eq!(database.get(b"key").unwrap(), b"new", "byte {at}");
        }
    }
}
