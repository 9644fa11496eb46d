//! Telling that a node has run on another `data/`, and is now back on this one.
//!
//! Nothing on a volume shows that it was away. So the node's folder lists those that it has started on.
//! Without that list the node only knows less, so no failure here stops anything.

use std::fs::File;
use std::path::Path;

use tracing::warn;

use super::identity::Identity;
use crate::files;

/// Past this the oldest are forgotten.
const CHANGES_MAX: usize = 64;

/// Notes in `list` that the node starts on `data`. True if it has ever come back to that from another.
pub fn has_come_back(list: &Path, data: &Path) -> bool {
    let Ok(this) = File::open(data).and_then(|it| Identity::of(&it)) else { return false };
    let this = hex::encode(this.0);
    let mut used: Vec<String> = files::read_json(list, "a list of volumes").unwrap_or_default();
    if used.last() != Some(&this) {
        used.push(this.clone());
        used.drain(..used.len().saturating_sub(CHANGES_MAX));
        let _ = files::write_json(list, &used).inspect_err(|error| warn!("{error:#}"));
    }
    used.iter().filter(|&it| *it == this).count() > 1
}
