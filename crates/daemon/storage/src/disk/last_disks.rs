//! The note of which `data/` a node last ran and voted on. It lies beside the key, and so outlasts each of them.
//!
//! Without it a node only knows less of a disk that comes back, so no failure here stops anything.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::Hash;
use tidewatch_host::files;
use tidewatch_node::{LastDisks, Node};
use tracing::warn;

use super::Writer;

#[derive(Serialize, Deserialize)]
struct Saved {
    /// A refounding gives each survivor a first disk again.
    fleet: Hash,
    last: LastDisks,
}

pub struct DiskNote {
    path: PathBuf,
    fleet: Hash,
    pub last: Option<LastDisks>,
}

impl DiskNote {
    pub fn read(path: PathBuf, fleet: Hash) -> DiskNote {
        let saved = files::read_json::<Saved>(&path, "a note of disks").inspect_err(|error| {
            path.exists().then(|| warn!("{error:#}. A new one will take its place"));
        });
        DiskNote { last: saved.ok().filter(|it| it.fleet == fleet).map(|it| it.last), path, fleet }
    }

    /// To be called before each flush, which is what releases a vote or confirms a request. The note
    /// follows the log, so no power cut leaves it naming a disk that does not know its own name.
    pub fn follow<T: Send + 'static>(&mut self, node: &Node, log: &mut Writer<T>) {
        let Some(last) = node.last_disks(self.last).filter(|&it| Some(it) != self.last) else {
            return;
        };
        self.last = Some(last);
        let (path, saved) = (self.path.clone(), Saved { fleet: self.fleet, last });
        log.hand_over(None);
        log.run(move || {
            if let Err(error) = files::write_json(&path, &saved) {
                warn!(
                    "{error:#}. An earlier data/ that comes back may not be known for an old one"
                );
                // An outdated note would be held against this disk at every start.
                let _ = std::fs::remove_file(&path);
            }
        });
    }
}
