//! Holding a seal against the runs on disk, when its place is too far back for those in memory.

use tidewatch_fleet::{Evidence, MemberId, PublicKey, Timestamp};

use super::carried::last_before;
use crate::record;
use crate::state::holding::Holding;
use crate::state::snapshot::Seal;

/// A seal that a neighbour holds, or held, of a stream that this node has since followed much further.
#[derive(Debug, Clone, Copy)]
pub struct OldSeal {
    pub author: MemberId,
    pub key: PublicKey,
    pub seal: Seal,
}

impl OldSeal {
    /// The proof, if the stream in these `segments` passed its place another way. No signature is checked.
    pub fn look_up(
        &self,
        segments: &[Timestamp],
        mut read: impl FnMut(Timestamp) -> Vec<Vec<u8>>,
    ) -> Option<Evidence> {
        let mut own = |name| record::thin(read(name), self.author);
        let name = *segments.get(last_before(self.seal.place, segments, &mut own))?;
        let mut holding = Holding::default();
        for bytes in own(name) {
            if holding.covers(self.seal.place) {
                break;
            }
            if let Some((record, pages)) = record::decode(&bytes)
                && let Some(snapshot) = record.replay(pages, &holding)
            {
                holding.admit(&snapshot, record.as_run());
            }
        }
        holding.cross_examine(self.author, self.key, &self.seal)
    }
}
