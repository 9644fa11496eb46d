//! The retractions that a node still owed when it stopped, and that its log may not have.
//!
//! A log that has failed is never written again by that process. So they wait in a file of their own,
//! which the next start deletes once its log has them.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tidewatch_ledger::Proposal;

use crate::files;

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

    /// If it stays, the next start finds them spent or saved.
    pub fn remove(&self) {
        let _ = fs::remove_file(&self.0);
    }
}
