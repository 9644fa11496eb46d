//! The retractions that a node still owed when it stopped, and that its log may not have.
//!
//! A log that has failed is never written again by that process. So they wait in a file of their own,
//! which the next start deletes once its log has them. The disk may refuse that too. So a node that starts
//! afresh by itself also hands them on in a file in memory, which stays open across the start.

use std::os::fd::IntoRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::Result;
use rustix::fs::{MemfdFlags, memfd_create};
use tidewatch_fleet::codec;
use tidewatch_host::files;
use tidewatch_ledger::Proposal;

const HANDED_ON: &str = "TIDEWATCH_OWED";

#[derive(Clone)]
pub struct Owed(PathBuf);

impl Owed {
    pub fn at(data: &Path) -> Owed {
        Owed(data.join("owed-retractions.json"))
    }

    pub fn read(&self) -> Result<Vec<Proposal>> {
        match self.0.try_exists()? {
            true => files::read_json(&self.0, "a list of retractions"),
            false => Ok(Vec::new()),
        }
    }

    /// What is there stays, since this start may not have been able to read it.
    pub fn add(&self, mut owed: Vec<Proposal>) -> Result<()> {
        if owed.is_empty() {
            return Ok(());
        }
        owed.extend(self.read().unwrap_or_default());
        owed.sort_by_key(Proposal::origin);
        owed.dedup_by_key(|it| it.origin());
        self.0.parent().map(fs::create_dir);
        files::write_json(&self.0, &owed)
    }

    /// What the process that this one has replaced still owed.
    pub fn handed_on() -> Vec<Proposal> {
        let bytes = env::var_os(HANDED_ON).and_then(|path| fs::read(path).ok());
        bytes.and_then(|it| codec::decode(&it).ok()).unwrap_or_default()
    }

    /// Gives `next` these, in place of what this process was given.
    pub fn hand_on(owed: &[Proposal], next: &mut Command) -> Result<()> {
        let path = match env::var(HANDED_ON) {
            Ok(path) => path,
            Err(_) if owed.is_empty() => return Ok(()),
            Err(_) => {
                let file = memfd_create("owed-retractions", MemfdFlags::empty())?;
                format!("/proc/self/fd/{}", file.into_raw_fd())
            }
        };
        next.env(HANDED_ON, &path);
        Ok(fs::write(path, codec::encode(&owed))?)
    }

    /// If it stays, the next start finds them spent or saved.
    pub fn remove(&self) {
        let _ = fs::remove_file(&self.0);
    }
}
