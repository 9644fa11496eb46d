//! What each token holds of the node's keys, kept so that a new start does not give it a new share.
//!
//! Losing it costs no more than that, so no failure here stops anything.

use std::path::{Path, PathBuf};

use tidewatch_host::files;
use tidewatch_observed::Shares;
use tracing::warn;

pub struct SavedShares {
    path: PathBuf,
    last: Shares,
}

impl SavedShares {
    pub fn at(data: &Path) -> SavedShares {
        let path = data.join("shares.json");
        SavedShares { last: files::read_json(&path, "a list of shares").unwrap_or_default(), path }
    }

    pub fn last(&self) -> &Shares {
        &self.last
    }

    /// What to run where the disk holds nobody up. Nearly every write moves a charge by some bytes,
    /// and that is not worth a flush.
    pub fn saving(&mut self, shares: &Shares) -> Option<impl FnOnce() + Send + use<>> {
        if shares.has_moved_since(&self.last) {
            self.last = shares.clone();
            let (path, shares) = (self.path.clone(), shares.clone());
            return Some(move || {
                let _ = files::write_json(&path, &shares).inspect_err(|error| warn!("{error:#}"));
            });
        }
        None
    }
}
