//! What the node is told of its networks at a start, and the file that keeps members' addresses.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tidewatch_host::files;
use tidewatch_mesh::{Notice, SavedAddresses};
use tidewatch_node::{Input, Node};
use tracing::{debug, warn};

use super::Runtime;

const RETRY_EVERY: Duration = Duration::from_secs(10);
/// A stop waits no longer for a disk that has just begun to hang.
const LAST_SAVE_WAIT_MAX: Duration = Duration::from_secs(10);

impl Runtime {
    pub(super) fn tell_of_networks(&mut self) {
        let (now, path) = (self.clock.now(), self.folder.addresses_path());
        self.feed(now, Input::Network(Notice::Uplinks(self.network.survey().uplinks.clone())));
        if path.exists() {
            match read(&path) {
                Ok(saved) => self.feed(now, Input::Network(Notice::Remembered(saved))),
                Err(error) => warn!("{error:#}. They will be fetched again"),
            }
        }
    }
}

/// Release 0.2.0 wrote only the lists.
fn read(path: &Path) -> Result<SavedAddresses> {
    let what = "a list of addresses";
    let only_lists = |lists| SavedAddresses { lists, answered: Vec::new() };
    files::read_json(path, what).map(only_lists).or_else(|_| files::read_json(path, what))
}

/// Writes the latest that it was given. It has its own thread, since on the log's a vote would wait.
pub(super) struct AddressFile {
    latest: Arc<Mutex<SavedAddresses>>,
    wake: mpsc::SyncSender<()>,
    ended: mpsc::Receiver<()>,
}

impl AddressFile {
    pub fn at(path: PathBuf) -> AddressFile {
        let ((wake, woken), (running, ended)) = (mpsc::sync_channel(1), mpsc::channel());
        let file = AddressFile { latest: Arc::default(), wake, ended };
        let latest = file.latest.clone();
        let write = move || {
            let saved = latest.lock().expect("no holder panics").clone();
            files::write_json(&path, &saved).inspect_err(|error| debug!("{error:#}")).is_ok()
        };
        let _ = thread::Builder::new().name("addresses".into()).spawn(move || {
            let is_over = Err(mpsc::RecvTimeoutError::Disconnected);
            while woken.recv().is_ok() {
                while !write() && woken.recv_timeout(RETRY_EVERY) != is_over {}
            }
            drop(running);
        });
        file
    }

    pub fn save(&self, addresses: SavedAddresses) {
        *self.latest.lock().expect("no holder panics") = addresses;
        let _ = self.wake.try_send(());
    }

    pub fn finish(self, node: &Node) {
        node.mesh().unsaved_addresses().into_iter().for_each(|last| self.save(last));
        drop(self.wake);
        if !node.has_log_failed() {
            let _ = self.ended.recv_timeout(LAST_SAVE_WAIT_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::MemberId;

    use super::*;

    #[test]
    fn the_last_of_many_quick_saves_is_kept_and_the_older_form_is_read() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("addresses.json");
        let saved = |port| SavedAddresses {
            lists: Vec::new(),
            answered: vec![(MemberId(1), ([192, 0, 2, 1], port).into())],
        };
        let file = AddressFile::at(path.clone());
        (1..=100).for_each(|port| file.save(saved(port)));
        drop(file.wake);
        assert!(file.ended.recv().is_err());
        assert_eq!(read(&path).unwrap(), saved(100));
        std::fs::write(&path, "[]").unwrap();
        assert_eq!(read(&path).unwrap(), SavedAddresses::default());
    }
}
