//! The commands that an operator runs on a folder, and the copies that are kept of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tidewatch_fleet::Hash;
use tidewatch_storage::folder::Folder;

pub const TIDEWATCH: &str = env!("CARGO_BIN_EXE_tidewatch");

/// Each `_` among the words stands for the next path.
pub fn run(program: &str, words: &str, paths: &[&Path]) {
    let (mut command, mut paths) = (Command::new(program), paths.iter());
    for word in words.split(' ') {
        command.arg(if word == "_" { paths.next().unwrap() } else { Path::new(word) });
    }
    let output = command.output().unwrap();
    assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Backup,
    FolderCopy,
    DataCopy,
    /// `data/` itself, which leaves an empty one in its place.
    Volume,
}

pub struct Kept {
    pub kind: Kind,
    /// The proposals that were saved on it and pending.
    pub saved: Vec<Hash>,
    pub path: PathBuf,
}

impl Kept {
    pub fn take(kind: Kind, folder: &Folder, path: PathBuf, saved: Vec<Hash>) -> Kept {
        match kind {
            Kind::Backup => run(TIDEWATCH, "backup --dir _ _", &[folder.path(), &path]),
            Kind::FolderCopy => run("cp", "-a _ _", &[folder.path(), &path]),
            Kind::DataCopy => run("cp", "-a _ _", &[&folder.data(), &path]),
            Kind::Volume => {
                fs::rename(folder.data(), &path).unwrap();
                fs::create_dir(folder.data()).unwrap();
            }
        }
        Kept { kind, saved, path }
    }

    pub fn has_the_key(&self) -> bool {
        matches!(self.kind, Kind::Backup | Kind::FolderCopy)
    }

    pub fn put_back(&self, folder: &Folder) {
        let place = if self.has_the_key() { folder.path().into() } else { folder.data() };
        fs::remove_dir_all(&place).unwrap();
        fs::rename(&self.path, place).unwrap();
    }
}
