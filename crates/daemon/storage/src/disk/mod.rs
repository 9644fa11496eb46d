//! What a node keeps under `data/`.

mod database;
mod databases;
mod format;
mod identity;
mod last_disks;
mod log;
mod owed;
mod room;
mod segments;
mod shares;
mod starts;
pub mod version;
mod writer;

use std::io;
use std::path::{Path, PathBuf};

pub use database::Database;
pub use databases::Databases;
pub use last_disks::DiskNote;
pub use log::{Contents, Log};
pub use owed::Owed;
pub use room::{HANGS, Keeper, Room};
pub use segments::{Arrivals, Limit, Outlook, Retention, Segments};
pub use shares::SavedShares;
pub use starts::{Listed, Starts};
pub use writer::Writer;

pub const DECISION_LOG: &str = "decisions.log";
/// The alarms that a node has raised: those that have changed lately, and the closed ones.
pub const ALARM_LISTS: [&str; 2] = ["alarms.json", "alarms-closed.json"];
pub const OBSERVED_LOG: &str = "observed.log";
pub const OBSERVED_HISTORY: &str = "observed-history";
/// It is worked out from the history, and may be deleted at any time.
pub const OBSERVED_INDEX: &str = "observed-index";
pub const DATABASE: &str = "archive.sqlite";
pub const SPARE_DATABASE: &str = "spare.sqlite";

#[derive(Debug, thiserror::Error)]
#[error("can't {action} {}: {cause}. {}", path.display(), self.advice())]
pub struct DiskError {
    action: &'static str,
    path: PathBuf,
    cause: io::Error,
}

impl DiskError {
    fn at(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> DiskError {
        move |cause| DiskError { action, path: path.into(), cause }
    }

    fn full(path: &Path) -> DiskError {
        DiskError::at("write", path)(io::ErrorKind::StorageFull.into())
    }

    pub fn is_full(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        matches!(self.cause.kind(), StorageFull | QuotaExceeded | FileTooLarge)
    }

    pub fn is_gone(&self) -> bool {
        self.cause.kind() == io::ErrorKind::NotFound
    }

    pub fn is_hang(&self) -> bool {
        self.cause.kind() == io::ErrorKind::TimedOut
    }

    fn advice(&self) -> &'static str {
        if self.is_full() {
            "The disk is full. All that was saved is safe. Free some space"
        } else if self.is_gone() {
            "It was deleted or moved. The node will start afresh, and catch up from the fleet"
        } else if self.is_hang() {
            "The disk hangs. Check it. The node will start afresh if it answers"
        } else if self.cause.kind() == io::ErrorKind::Unsupported {
            "Nothing was changed. Run the version of Tidewatch that wrote it"
        } else {
            "Check the disk. The node will start afresh once it is sound"
        }
    }
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.as_os_str().to_owned();
    path.push(suffix);
    path.into()
}
