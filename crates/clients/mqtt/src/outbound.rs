//! From the order to the broker: final decisions only, so that no subscriber can take a refusal for
//! a permission.
//!
//! One is in flight at a time, and the bookmark moves only once the broker has accepted it. So a
//! crash repeats at most that one and skips none. Each names the position of the one before, by
//! which a subscriber sees both a repeat and anything that its broker lost.

use std::convert::Infallible;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewatch_api_types::{Outcome, Record};
use tidewatch_client::Client;
use tidewatch_fleet::Hash;
use tidewatch_host::files;

use super::broker::{Broker, Delivery, OnDisconnect};

#[derive(Serialize)]
struct Message {
    #[serde(flatten)]
    record: Record,
    /// Whose order the positions are in. A refounding gives some of them out anew.
    fleet: Hash,
    /// The position of the final decision before this one, or 0.
    previous: u64,
}

pub fn run(
    node: &Client,
    broker: &Broker,
    topic: &str,
    bookmark: &mut Bookmark,
) -> Result<Infallible> {
    let fleet = bookmark.place.fleet;
    let order = node.stream(fleet, bookmark.place.position)?;
    let session = broker.connect("out", OnDisconnect::Forget)?;
    for record in order {
        let record = record?;
        if let (Outcome::Final, Some(position)) = (record.status, record.position) {
            let message = Message { record, fleet, previous: bookmark.place.position };
            session.deliver(topic, serde_json::to_vec(&message)?, Delivery::AtLeastOnce)?;
            bookmark.move_to(position)?;
        }
    }
    bail!("the node ended the order's stream")
}

/// The last decision that the broker accepted.
pub struct Bookmark {
    path: PathBuf,
    place: Place,
}

#[derive(Serialize, Deserialize)]
struct Place {
    fleet: Hash,
    position: u64,
}

impl Bookmark {
    pub fn open(path: &Path, fleet: Hash) -> Result<Bookmark> {
        let what = "a bookmark in this fleet's order. Delete it to publish from the start";
        let place: Place = match path.try_exists()? {
            true => files::read_json(path, what)?,
            false => Place { fleet, position: 0 },
        };
        ensure!(place.fleet == fleet, "{} is not {what}", path.display());
        let bookmark = Bookmark { path: std::path::absolute(path)?, place };
        // Better to learn now that it can't be written than after publishing.
        bookmark.write()?;
        Ok(bookmark)
    }

    fn move_to(&mut self, position: u64) -> Result<()> {
        self.place.position = position;
        self.write()
    }

    fn write(&self) -> Result<()> {
        files::write_json(&self.path, &self.place)
    }
}
