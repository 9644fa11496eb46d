//! A contribution is kept in memory as the very pages that are hashed, stored and sent.
//!
//! Pages never change, so a snapshot shares with the one before it every page that a run left
//! alone, and a reader or a slow peer can keep a snapshot at almost no cost.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidewatch_fleet::Hash;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PageId {
    pub hash: Hash,
    pub len: u32,
}

#[derive(Debug, Clone)]
pub struct Page {
    id: PageId,
    bytes: Arc<[u8]>,
}

impl Page {
    pub fn new(bytes: &[u8]) -> Page {
        let len = bytes.len().try_into().unwrap_or(u32::MAX);
        Page { id: PageId { hash: Hash::of_bytes(bytes), len }, bytes: bytes.into() }
    }

    pub fn id(&self) -> PageId {
        self.id
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// The hash of a contribution's pages, and so of all its keys and cells.
pub fn root(
    keys: impl ExactSizeIterator<Item = PageId>,
    cells: impl Iterator<Item = PageId>,
) -> Hash {
    let mut bytes = SmallVec::<[u8; 512]>::from_slice(b"observed pages");
    bytes.extend((keys.len() as u32).to_le_bytes());
    for id in keys.chain(cells) {
        bytes.extend_from_slice(&id.hash.0);
        bytes.extend_from_slice(&id.len.to_le_bytes());
    }
    Hash::of_bytes(&bytes)
}
