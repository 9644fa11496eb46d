//! A checksummed log of records that is appended to, and now and then replaced whole.
//!
//! Opening a log never changes it. One that needs mending is mended by the first write, which
//! replaces the file in one step. So the finding that a log is suspect can't be lost in a crash:
//! the evidence stays until the node's own record of it is durable.

mod frames;

use std::borrow::Cow;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use tidewatch_host::files::flush_folder_of;
use tidewatch_host::release::{self, Format, Item};
use tracing::{info, warn};

pub(super) use self::frames::Frames;
use super::format::{HEADER_BYTES, Header, Salt};
use super::identity::{self, Identity};
use super::{DECISION_LOG, DiskError, with_suffix};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Contents {
    /// Every sound record, in order. If the log is suspect, any of them may be missing.
    pub records: Vec<Vec<u8>>,
    /// The file is a copy, or has lost something that was flushed.
    pub suspect: bool,
}

pub struct Log {
    path: PathBuf,
    state: State,
}

enum State {
    Sound(Tail),
    /// Missing, unclaimed, torn, suspect or in an older format, and holding these records.
    Unmended {
        records: Vec<Vec<u8>>,
        damaged: bool,
        is_original: bool,
    },
    /// Not to be written to, for this fault of its disk.
    Refusing(Errno),
}

struct Tail {
    file: File,
    salt: Salt,
    length: u64,
}

impl Log {
    /// Writes a log that may be copied freely until a node first writes to it.
    pub fn create(path: &Path, records: &[Vec<u8>]) -> Result<(), DiskError> {
        Log::create_in(Form::newest(path), path, records)
    }

    /// Writes a log in the place where it will be used, so that any copy of it is known for one.
    pub fn claim(path: &Path, records: &[Vec<u8>]) -> Result<(), DiskError> {
        let written = match path.exists() {
            true => Err(io::ErrorKind::AlreadyExists.into()),
            false => Tail::replace(Form::newest(path), path, records),
        };
        written.map(drop).map_err(DiskError::at("create", path))
    }

    /// Whether it was found whole, and with nothing to show that it is the file that was written.
    pub fn is_whole_copy(&self) -> bool {
        matches!(self.state, State::Unmended { is_original: false, damaged: false, .. })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn create_in(form: Form, path: &Path, records: &[Vec<u8>]) -> Result<(), DiskError> {
        let header = Header { version: form.format.version, identity: Identity::UNCLAIMED };
        let write =
            |file: &File| Salt::random().write_whole_file(header, &form.write(records), file);
        File::create_new(path)
            .and_then(|file| write(&file).and_then(|_| file.sync_all()))
            .and_then(|()| flush_folder_of(path))
            .map_err(DiskError::at("create", path))
    }

    /// A missing file is an empty log.
    pub fn open(path: &Path) -> Result<(Log, Contents), DiskError> {
        let (state, contents) = match File::options().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => (
                State::Unmended { records: Vec::new(), damaged: false, is_original: true },
                Contents::default(),
            ),
            file => {
                file.and_then(|file| recover(file, path)).map_err(DiskError::at("read", path))?
            }
        };
        Ok((Log { path: path.into(), state }, contents))
    }

    /// Every write will fail with `fault`. A log that can't be opened and flushed is as good as lost,
    /// since a power cut might yet take what it shows.
    pub fn open_to_read(path: &Path, fault: Errno) -> (Log, Contents) {
        let lost = |error| {
            warn!("the node starts as if on an empty disk: {error}");
            Contents { records: Vec::new(), suspect: true }
        };
        let opened = match fault {
            super::HANGS => Err(DiskError::at("read", path)(fault.into())),
            _ => Log::open(path),
        };
        let contents = opened.map_or_else(lost, |(_, contents)| contents);
        (Log { path: path.into(), state: State::Refusing(fault) }, contents)
    }

    /// Every sound record of a log that may be in use.
    pub fn read(path: &Path) -> Result<Vec<Vec<u8>>, DiskError> {
        let read = || {
            let bytes = fs::read(path)?;
            Ok(Form::of(path, &bytes)?.read(scan(Salt::of(&bytes), &bytes).records))
        };
        read().map_err(DiskError::at("read", path))
    }

    /// Returns once the records are durable. After an error, the log must be opened again.
    pub fn append(&mut self, records: &[Vec<u8>]) -> Result<(), DiskError> {
        match &mut self.state {
            _ if records.is_empty() => Ok(()),
            State::Sound(tail) => {
                let saved = tail
                    .append(&Form::newest(&self.path).write(records))
                    .and_then(|()| tail.is_still_at(&self.path));
                saved.map_err(DiskError::at("write", &self.path))
            }
            State::Unmended { records: held, .. } => {
                let all = [held, records].concat();
                self.replace(&all)
            }
            State::Refusing(_) => self.replace(records),
        }
    }

    /// Returns once the log durably holds these records alone. A crash leaves the old or the new.
    pub fn replace(&mut self, records: &[Vec<u8>]) -> Result<(), DiskError> {
        if let State::Refusing(fault) = self.state {
            return Err(DiskError::at("write", &self.path)(fault.into()));
        }
        if let State::Unmended { damaged: true, .. } = self.state {
            // Kept for whoever looks into the damage. The node does not need it.
            let kept = with_suffix(&self.path, ".damaged");
            let _ = fs::remove_file(&kept);
            let _ = fs::hard_link(&self.path, &kept);
        }
        let tail = Tail::replace(Form::newest(&self.path), &self.path, records);
        self.state = State::Sound(tail.map_err(DiskError::at("write", &self.path))?);
        Ok(())
    }

    /// Replaces the log with one that an older release can open.
    pub fn convert(self, records: &[Vec<u8>], format: &'static Format) -> Result<(), DiskError> {
        let tail = Tail::replace(Form { format, ..Form::newest(&self.path) }, &self.path, records);
        tail.map(drop).map_err(DiskError::at("write", &self.path))
    }

    /// The same, for a log that is only ever read.
    pub fn convert_closed(path: &Path, format: &'static Format) -> Result<(), DiskError> {
        let draft = with_suffix(path, ".new");
        let _ = fs::remove_file(&draft);
        Log::create_in(Form { format, ..Form::newest(path) }, &draft, &Log::read(path)?)?;
        let moved = fs::rename(&draft, path).and_then(|()| flush_folder_of(path));
        moved.map_err(DiskError::at("write", path))
    }
}

/// How one file's records are written.
#[derive(Clone, Copy)]
struct Form {
    format: &'static Format,
    item: Item<'static>,
}

impl Form {
    fn newest(path: &Path) -> Form {
        let item = match path.ends_with(DECISION_LOG) {
            true => Item::DecisionRecord,
            false => Item::ObservedRecord,
        };
        Form { format: &release::running().disk[0], item }
    }

    /// A file whose header no longer tells is most likely in the newest.
    fn of(path: &Path, file: &[u8]) -> io::Result<Form> {
        let Some(version) = Header::version_of(file) else {
            return Ok(Form::newest(path));
        };
        let format = release::running().disk_format(version).ok_or_else(|| {
            let unknown = format!("it is in disk format {version}, which this release can't read");
            io::Error::new(io::ErrorKind::Unsupported, unknown)
        })?;
        Ok(Form { format, ..Form::newest(path) })
    }

    fn write(self, records: &[Vec<u8>]) -> Cow<'_, [Vec<u8>]> {
        match &self.format.translation {
            Some(it) => records.iter().map(|record| (it.write)(self.item, record)).collect(),
            None => records.into(),
        }
    }

    /// One that can't be translated is left empty, which its reader takes for damage.
    fn read(self, records: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        let Some(translation) = &self.format.translation else { return records };
        let read = records.into_iter().map(|it| (translation.read)(self.item, &it));
        let is_left_out = |it: &Option<Vec<u8>>| it.as_ref().is_some_and(Vec::is_empty);
        read.filter(|it| !is_left_out(it)).map(Option::unwrap_or_default).collect()
    }
}

impl Tail {
    fn replace(form: Form, path: &Path, records: &[Vec<u8>]) -> io::Result<Tail> {
        let draft = with_suffix(path, ".new");
        let _ = fs::remove_file(&draft);
        let file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        let salt = Salt::random();
        let header = Header { version: form.format.version, identity: Identity::of(&file)? };
        let length = salt.write_whole_file(header, &form.write(records), &file)?;
        identity::mark(&file, length, &[]);
        file.sync_all()?;
        fs::rename(&draft, path)?;
        flush_folder_of(path)?;
        Ok(Tail { file, salt, length })
    }

    fn append(&mut self, records: &[Vec<u8>]) -> io::Result<()> {
        let (before, mut bytes) = (self.length, Vec::new());
        self.salt.write_frames(records, before, &mut bytes);
        self.file.write_all_at(&bytes, before)?;
        self.file.sync_data()?;
        self.length += bytes.len() as u64;
        identity::mark(&self.file, self.length, &[before]);
        Ok(())
    }

    /// A file that was deleted or replaced still takes writes, and no start will ever read them.
    fn is_still_at(&self, path: &Path) -> io::Result<()> {
        if fs::metadata(path)?.ino() == self.file.metadata()?.ino() {
            Ok(())
        } else {
            Err(io::Error::new(io::ErrorKind::NotFound, "another file has taken its place"))
        }
    }
}

fn recover(mut file: File, path: &Path) -> io::Result<(State, Contents)> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let (header, form) = (Header::read(&bytes), Form::of(path, &bytes)?);
    let is_newest = form.format.version == Form::newest(path).format.version;
    let (salt, marks) = (Salt::of(&bytes), identity::marks(&file));
    let Scan { mut records, sound_records, sound_bytes, flushed } = scan(salt, &bytes);
    let damaged = header.is_none()
        || (sound_bytes < bytes.len() && flushed > sound_bytes)
        || marks.iter().any(|&marked| marked > sound_bytes as u64);
    let written_as = header.map_or(Identity::UNCLAIMED, |header| header.identity);
    let claimed = written_as != Identity::UNCLAIMED;
    let copied = claimed && written_as != Identity::of(&file)?;

    let (name, torn) = (path.display(), !damaged && sound_bytes < bytes.len());
    if copied {
        warn!("{name} is a copy, and may be old. The node will catch up before it trusts it");
    } else if damaged {
        warn!("{name} is damaged or cut short at byte {sound_bytes}. The node will mend it");
    } else if torn {
        info!("{name} ends in a write that was never acknowledged. The node will drop it");
    }
    if torn {
        records.truncate(sound_records);
    }
    let records = form.read(records);

    if claimed && !(copied || damaged) {
        // A killed process may have written more than it flushed, and we are about to rely on it.
        file.sync_data()?;
        // It may also have renamed this file into place, and a power cut would bring back the
        // last. One that is torn was appended to, which comes only after its name is flushed.
        if !torn {
            flush_folder_of(path)?;
        }
    }
    let state = if is_newest && claimed && !(copied || damaged || torn) {
        let length = bytes.len() as u64;
        identity::mark(&file, length, &marks);
        State::Sound(Tail { file, salt, length })
    } else {
        State::Unmended { records: records.clone(), damaged, is_original: claimed && !copied }
    };
    Ok((state, Contents { records, suspect: copied || damaged }))
}

struct Scan {
    /// Those past a flaw too: a saved proposal among them may exist nowhere else.
    records: Vec<Vec<u8>>,
    /// How much comes before the first flaw.
    sound_records: usize,
    sound_bytes: usize,
    /// The most that any frame says had been flushed.
    flushed: usize,
}

fn scan(salt: Salt, bytes: &[u8]) -> Scan {
    let mut scan =
        Scan { records: Vec::new(), sound_records: 0, sound_bytes: HEADER_BYTES, flushed: 0 };
    let mut at = HEADER_BYTES;
    while at < bytes.len() {
        let Some(frame) = salt.frame(bytes, at) else {
            at += 1;
            continue;
        };
        scan.records.push(frame.record.into());
        scan.flushed = scan.flushed.max(frame.flushed);
        if at == scan.sound_bytes {
            (scan.sound_records, scan.sound_bytes) = (scan.records.len(), frame.end);
        }
        at = frame.end;
    }
    scan
}

#[cfg(test)]
mod tests;
