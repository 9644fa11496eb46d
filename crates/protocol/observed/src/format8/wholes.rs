//! A deletion that had no room to name each write left one tombstone for each cell as a whole.
//!
//! That names the place of the cell's last write, with a hash of all its dots for a nonce. Any change to the cell
//! changes the hash, so it takes nothing that its maker had not seen.

use crate::state::entry::{Body, Entry};
use crate::state::tag::Dot;

/// Set in the nonce of every name for a whole.
pub const WHOLE: u32 = 1 << 31;
const MIXER: u64 = 0x9e37_79b9_7f4a_7c15;

/// What one branch's `entries` for a key may be named together: one name for each that may be the last write.
pub fn wholes(entries: &[Entry]) -> impl Iterator<Item = Dot> {
    let parts = entries.iter().filter(|it| matches!(it.body, Body::Element(_) | Body::Total(_)));
    let sum = parts.map(|it| it.dot).fold(0, mix);
    last_writes(entries).map(move |last| Dot { nonce: mix(sum, last) as u32 | WHOLE, ..last })
}

/// Those that may have been the last write of their cell.
pub fn last_writes(entries: &[Entry]) -> impl Iterator<Item = Dot> {
    let is_last = |it: &&Entry| it.body.is_content() && !matches!(it.body, Body::Element(_));
    entries.iter().filter(is_last).map(|it| it.dot)
}

fn mix(sum: u64, Dot { place, nonce }: Dot) -> u64 {
    let words = [place.start.0, place.sequence, nonce.into()];
    words.into_iter().fold(sum, |sum, it| (sum ^ it).wrapping_mul(MIXER).rotate_left(29))
}
