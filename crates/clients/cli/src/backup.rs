//! `tidewatch backup`: a copy of a node's folder that is safe to take while the node runs.
//!
//! A log only grows until it is replaced whole, so reading an open one gives a true prefix. History
//! is copied after the observed log, so it has every segment that was closed before that one. The
//! databases are copied last, each in one transaction, so they hold all that the logs' copies rely
//! on. Put back, the copy is an old disk like any other: the node notices, and catches up before it
//! votes.
//!
//! It gets its name only once it is whole, so a command that is killed leaves nothing that passes for one.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidewatch_host::files;
use tidewatch_storage::disk::{self, Database, Segments};
use tidewatch_storage::folder::Folder;

use super::{RETRY_PAUSE, print};

const DATABASES: [&str; 2] = [disk::DATABASE, disk::SPARE_DATABASE];
const START_WAIT_MAX: Duration = Duration::from_secs(15);

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's folder.
    #[arg(long, value_name = "NODE_DIR")]
    dir: PathBuf,
    /// A folder to create. It will hold the node's secret key.
    to: PathBuf,
}

pub fn command(Args { dir, to }: &Args) -> Result<ExitCode> {
    let partial = to.with_added_extension(format!("INCOMPLETE-{:08x}", rand::random::<u32>()));
    let (node, backup) = (Folder::new(dir), Folder::new(&partial));
    node.config()?;
    let beside = std::path::absolute(to)?.parent().and_then(|parent| parent.canonicalize().ok());
    ensure!(
        !beside.unwrap_or_default().starts_with(dir.canonicalize()?),
        "{} is inside the node's folder. Choose a place outside it",
        to.display()
    );
    let unmade = || format!("can't create {}, which must not exist yet", to.display());
    ensure!(to.symlink_metadata().is_err(), unmade());
    DirBuilder::new().mode(0o700).create(&partial).with_context(unmade)?;
    let make = || {
        await_log(&node);
        ensure_room(&node, &partial)?;
        copy_under_one_key(&node, &backup)?;
        ensure_whole(&backup, &node)?;
        fs::rename(&partial, to).with_context(unmade)
    };
    if let Err(error) = make() {
        // It may have filled the disk.
        return Err(match fs::remove_dir_all(&partial) {
            Ok(()) => error.context("no backup was made"),
            Err(_) => error.context(format!("the backup in {} is incomplete", partial.display())),
        });
    }
    files::flush_folder_of(to)?;
    print::line(format!("Backed up {} to {}.", dir.display(), to.display()));
    print::line("To restore it, stop the node and put this folder in its place. Never run both.");
    Ok(ExitCode::SUCCESS)
}

fn has_a_log(folder: &Folder) -> bool {
    folder.unused_key_path().exists() || folder.data().join(disk::DECISION_LOG).exists()
}

/// A node that is starting on an empty disk is about to make one.
fn await_log(node: &Folder) {
    let deadline = Instant::now() + START_WAIT_MAX;
    while !has_a_log(node) && Instant::now() < deadline {
        sleep(RETRY_PAUSE);
    }
}

/// A volume that is not mounted looks like an empty folder.
fn ensure_whole(backup: &Folder, node: &Folder) -> Result<()> {
    ensure!(
        has_a_log(backup),
        "{} has no log of decisions. Mount its volume or, if it is lost, let the node catch up first",
        node.data().display()
    );
    let unfit = || format!("no node could start from a copy of {}", node.path().display());
    backup.key().with_context(unfit)?;
    if !backup.unused_key_path().exists() {
        backup.genesis().with_context(unfit)?;
    }
    Ok(())
}

fn ensure_room(node: &Folder, to: &Path) -> Result<()> {
    let device = fs::metadata(to)?.dev();
    let shares_disk = fs::metadata(node.data()).is_ok_and(|data| data.dev() == device);
    ensure!(
        !shares_disk || bytes_in(node.path()) <= node.room().spare()?,
        "it would take the room that the node keeps for decisions. Choose another disk"
    );
    Ok(())
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

/// A node takes up its next key by renaming that key's file. A copy that is made meanwhile can have the
/// old key and lack the next key, and no node could start from it. So the copy is then made again.
fn copy_under_one_key(node: &Folder, backup: &Folder) -> Result<()> {
    let key = || fs::read(node.key_path()).ok();
    loop {
        let before = key();
        copy(node, backup)?;
        if key() == before {
            return Ok(());
        }
        fs::remove_dir_all(backup.path())?;
        DirBuilder::new().mode(0o700).create(backup.path())?;
    }
}

fn copy(node: &Folder, backup: &Folder) -> Result<()> {
    copy_logs_and_small_files(node.path(), backup.path(), &node.data())?;
    Segments::at(&node.data()).copy_closed(&Segments::at(&backup.data()))?;
    for name in DATABASES {
        let (database, database_copy) = (node.data().join(name), backup.data().join(name));
        if !database.try_exists()? {
            continue;
        }
        Database::copy(&database, &database_copy)?;
        File::open(&database_copy)?.sync_all()?;
        files::flush_folder_of(&database_copy)?;
    }
    Ok(())
}

/// Leaves out the history and the databases in `data`. Others, as a refounding leaves them, are
/// not in use, and are copied like any file.
fn copy_logs_and_small_files(from: &Path, to: &Path, data: &Path) -> Result<()> {
    let is_in_use = from == data;
    let later =
        [disk::OBSERVED_HISTORY, disk::OBSERVED_INDEX, disk::DATABASE, disk::SPARE_DATABASE];
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        let (from, to) = (from.join(&name), to.join(&name));
        files::ensure_no_broken_link(&from)?;
        if is_in_use && later.iter().any(|it| name.to_string_lossy().starts_with(it)) {
            continue;
        }
        // The root of a volume has one, which only root can read.
        if name == "lost+found" {
            continue;
        }
        if from.is_dir() {
            fs::create_dir(&to)?;
            copy_logs_and_small_files(&from, &to, data)?;
        } else {
            match fs::copy(&from, &to) {
                Ok(_) => File::open(&to)?.sync_all()?,
                // A draft that has since taken its final name.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error).context(format!("can't copy {}", from.display())),
            }
        }
    }
    Ok(File::open(to)?.sync_all()?)
}
