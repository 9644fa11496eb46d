//! The list of a trial fleet's nodes, by which a command finds a node on this machine.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::files;

/// `fleet.json`, whose paths are relative to the fleet's folder.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub genesis: PathBuf,
    /// The stewards' secret keys.
    pub stewards: Vec<PathBuf>,
    pub nodes: Vec<Listing>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Listing {
    pub name: String,
    pub dir: PathBuf,
    pub peer: SocketAddr,
    pub api: SocketAddr,
    pub token: String,
    pub vessel: bool,
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Manifest> {
        files::read_json(&dir.join("fleet.json"), "the list of a fleet's nodes")
    }
}
