//! A node's folder: its settings and keys, and the logs and databases of what it has saved.

pub mod disk;
pub mod folder;
