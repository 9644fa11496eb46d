//! Small files that are read and written whole. A write returns once it would survive a power cut,
//! and an error names its file.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn read(path: &Path) -> Result<String> {
    File::open(path).and_then(read_text).with_context(|| format!("can't read {}", path.display()))
}

/// UTF-8, or what a byte-order mark says, as Notepad and PowerShell write one.
pub fn read_text(mut source: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes)?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "it is not UTF-8. Save it as that")),
    }
}

/// For a file that people write. What is not text becomes U+FFFD, so that the file's reader can pass
/// over it in a comment, and name its line in a value.
pub fn read_lossy(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into())
}

/// `what` ends the sentence "FILE is not ...".
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    serde_json::from_str(&read(path)?).with_context(|| format!("{} is not {what}", path.display()))
}

/// A crash leaves the old file or the new, since the old may hold a steward's only signature.
pub fn write(path: &Path, bytes: impl AsRef<[u8]>) -> Result<()> {
    let draft = path.with_added_extension("draft");
    // Always a new file: in a shared folder, anyone may have left a link under the draft's name.
    let _ = fs::remove_file(&draft);
    fill(File::options().write(true).create_new(true), &draft, bytes)
        .and_then(|()| fs::rename(&draft, path))
        .and_then(|()| flush_folder_of(path))
        .with_context(|| format!("can't write {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

pub fn create_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let name = path.display();
    ensure!(!path.try_exists()?, "{name} exists, and was left as it is. Choose another name");
    write_json(path, value)
}

/// Only its owner can read it. It never replaces a file: a secret may be the only copy.
pub fn create_secret(path: &Path, text: &str) -> Result<()> {
    fill(File::options().write(true).create_new(true).mode(0o600), path, text)
        .inspect_err(|error| {
            // What a full disk left of it would be in the way of the next try.
            if error.kind() == io::ErrorKind::StorageFull {
                let _ = fs::remove_file(path);
            }
        })
        .and_then(|()| flush_folder_of(path))
        .with_context(|| format!("can't write {}", path.display()))
}

/// For a folder that is about to hold new keys. It may be the root of a new volume.
pub fn ensure_unused(dir: &Path) -> Result<()> {
    ensure!(
        fs::read_dir(dir).map_or(true, |mut entries| entries
            .all(|it| it.is_ok_and(|it| it.file_name() == "lost+found"))),
        "{} is not empty, and a key can't be made again. Choose another folder",
        dir.display()
    );
    Ok(())
}

/// Such a link passes for a file that is not there.
pub fn ensure_no_broken_link(path: &Path) -> Result<()> {
    ensure!(
        !path.is_symlink() || path.try_exists()?,
        "{} is a link that leads nowhere. Mount its volume, or remove it",
        path.display()
    );
    Ok(())
}

/// A new or renamed file survives a power cut only once its folder is flushed.
pub fn flush_folder_of(path: &Path) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}

/// Lets this process open as many files as its hard limit allows, and says how many it now may. systemd's soft
/// limit is 1,024, and each connection takes a file.
pub fn raise_open_limit() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

fn fill(options: &OpenOptions, path: &Path, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    let mut file = options.open(path)?;
    file.write_all(bytes.as_ref())?;
    file.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_at_a_file_or_at_its_draft_is_not_written_through() {
        let dir = tempfile::tempdir().unwrap();
        let [victim, motion, draft] = ["victim", "m", "m.draft"].map(|name| dir.path().join(name));
        fs::write(&victim, "precious").unwrap();
        for link in [&motion, &draft] {
            std::os::unix::fs::symlink(&victim, link).unwrap();
        }
        write(&motion, "signed").unwrap();
        assert_eq!([&victim, &motion].map(|path| read(path).unwrap()), ["precious", "signed"]);
    }
}
