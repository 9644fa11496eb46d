//! The idempotency keys that have had a verdict, so that the fleet remembers them and not one disk.
//!
//! A node on an old or empty disk takes requests before it can know what it had proposed. So a key
//! is signed into its proposal, and of two that one member signed with one key, only the first to be
//! ordered is judged. Memory is bounded. Older keys are known to a node once it has the whole order.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId};

use crate::Proposal;

/// The fleet's latest, for a burst at one node.
pub const RECENT_KEYS_MAX: usize = 4096;
/// Of each member before those, so that no other can push out all of its keys.
const OLDER_MAX: usize = 16;

/// A hash of a client's idempotency key. Half a hash still can't be matched on purpose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyHash(pub [u8; 16]);

impl KeyHash {
    pub fn of(key: &str) -> KeyHash {
        let hash = Hash::of("idempotency key", key);
        KeyHash(std::array::from_fn(|index| hash.0[index]))
    }
}

/// Oldest first, so that a new one changes few of the ledger's pieces.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Repeats(Vec<Judged>);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Judged {
    author: MemberId,
    digest: [u8; 8],
    position: u64,
}

impl Repeats {
    pub fn position(&self, author: MemberId, key: KeyHash) -> Option<u64> {
        self.find(author, digest(&key))
    }

    /// Where the proposal that this one repeats was judged.
    pub fn first(&self, proposal: &Proposal) -> Option<u64> {
        let (author, key) = (proposal.author(), proposal.key()?);
        let forwarded = || self.find(author, digest(&(key, proposal.decision())));
        self.position(author, key).or_else(forwarded)
    }

    /// A thief of a retired key can forge what `is_forwarded`, so that bars only the same decision.
    pub fn insert(&mut self, proposal: &Proposal, position: u64, is_forwarded: bool) {
        let Some(key) = proposal.key().filter(|_| self.first(proposal).is_none()) else { return };
        let digest = if is_forwarded { digest(&(key, proposal.decision())) } else { digest(&key) };
        self.0.push(Judged { author: proposal.author(), digest, position });
        if let Some(last) = self.0.len().checked_sub(RECENT_KEYS_MAX + 1) {
            let mut older = (0..=last).rev().filter(|&at| self.0[at].author == self.0[last].author);
            if let Some(oldest) = older.nth(OLDER_MAX) {
                self.0.remove(oldest);
            }
        }
    }

    fn find(&self, author: MemberId, digest: [u8; 8]) -> Option<u64> {
        self.0.iter().find(|it| (it.author, it.digest) == (author, digest)).map(|it| it.position)
    }
}

fn digest(of: &impl Serialize) -> [u8; 8] {
    let hash = Hash::of("repeat", of);
    std::array::from_fn(|index| hash.0[index])
}
