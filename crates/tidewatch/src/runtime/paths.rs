//! What the node is told of its networks at a start, and the file that keeps members' addresses.

use std::sync::Mutex;
use std::thread;

use tidewatch_mesh::{AddressList, Notice};
use tidewatch_node::Input;
use tracing::{debug, warn};

use super::Runtime;
use crate::files;

impl Runtime {
    pub(super) fn tell_of_networks(&mut self) {
        let (now, path) = (self.clock.now(), self.folder.addresses_path());
        self.feed(now, Input::Network(Notice::Uplinks(self.network.survey().uplinks.clone())));
        if path.exists() {
            match files::read_json(&path, "a list of addresses") {
                Ok(lists) => self.feed(now, Input::Network(Notice::Remembered(lists))),
                Err(error) => warn!("{error:#}. They will be fetched again"),
            }
        }
    }

    /// Not on the log's thread, where a vote would wait for it.
    pub(super) fn save_addresses(&self, lists: Vec<AddressList>) {
        static SAVING: Mutex<()> = Mutex::new(());
        let path = self.folder.addresses_path();
        let _ = thread::Builder::new().name("addresses".into()).spawn(move || {
            // On a disk that hangs, these must not pile up.
            if let Ok(_turn) = SAVING.try_lock()
                && let Err(error) = files::write_json(&path, &lists)
            {
                debug!("{error:#}");
            }
        });
    }
}
