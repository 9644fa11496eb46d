//! Where the signing page is, for a node whose `data/` may be old or lost.
//!
//! A passkey signs nowhere else, and a person must be able to say NOT isolated at a node that has
//! yet to catch up. So the folder has a note of it. A wrong one only gives a signature that nobody takes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_host::files;
use tidewatch_node::Node;
use tidewatch_storage::folder::Folder;
use tokio::task::spawn_blocking;

use super::Api;
use crate::runtime::Stopped;

const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Note {
    origin: Option<String>,
    /// The register named it at this position of the order.
    position: u64,
}

impl Note {
    pub fn read(folder: &Folder) -> Note {
        files::read_json(&folder.signing_origin_path(), "a note").unwrap_or_default()
    }

    pub fn latest(&self, node: &Node) -> Option<String> {
        match !node.has_been_live() && node.ledger().position() < self.position {
            true => self.origin.clone(),
            false => node.ledger().register()?.signing_origin().map(String::from),
        }
    }
}

pub async fn keep(api: Api) -> Result<(), Stopped> {
    let mut saved = api.signing_origin.origin.clone();
    loop {
        crate::chores::next_turn(LOOK_EVERY).await;
        let noted = api.signing_origin.clone();
        let look = api.node.with(move |node, _, _| (noted.latest(node), node.ledger().position()));
        let (origin, position) = look.await?;
        if origin != saved {
            let note = Note { origin: origin.clone(), position };
            let path = api.folder.signing_origin_path();
            if let Ok(Ok(())) = spawn_blocking(move || files::write_json(&path, &note)).await {
                saved = origin;
            }
        }
    }
}
