//! The idempotency keys that have had a verdict, so that the fleet remembers them and not one disk.
//!
//! A key is signed into its proposal, and of two that one member signed with one key, only the first
//! to be ordered is judged.
//!
//! Memory is bounded, but the order is not. Each of a member's keyed entries names its last, so its
//! node can tell how far it knows them all. It signs nothing under a key until it knows all that the
//! ledger has forgotten. One from rules 5 may have, and what does not protect is then refused.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId};

use crate::Proposal;

/// The fleet's latest, for a burst at one node.
const RECENT_KEYS_MAX: usize = 4096;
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

/// The key that a proposal is made under.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Once {
    pub key: KeyHash,
    /// Its author had no entry under that key up to this position.
    pub searched: u64,
}

type Digest = [u8; 8];

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Repeats {
    /// Oldest first, so that a new one changes few of the ledger's pieces.
    judged: Vec<Judged>,
    /// For each member, the position of the last of its keys that was let go.
    forgotten: BTreeMap<MemberId, u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Judged {
    author: MemberId,
    key: Digest,
    position: u64,
    bars: Bars,
}

/// Which later proposals under a key are repeats. A thief of a retired key can forge what is
/// forwarded, so that bars only the very decision that it was granted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Bars {
    All,
    Decision(Digest),
    Nothing,
}

impl Bars {
    pub fn same_as(proposal: &Proposal) -> Bars {
        Bars::Decision(digest(proposal.decision()))
    }
}

impl Repeats {
    pub fn position(&self, author: MemberId, key: KeyHash) -> Option<u64> {
        self.under(author, key).next().map(|it| it.position)
    }

    pub fn forgotten(&self, author: MemberId) -> u64 {
        self.forgotten.get(&author).copied().unwrap_or(0)
    }

    /// The position of a member's last, which is 0 if there is none.
    fn last(&self, author: MemberId) -> u64 {
        self.judged.iter().rfind(|it| it.author == author).map_or(0, |it| it.position)
    }

    /// Whether the first under its key may be one that neither its author nor the ledger knows.
    pub fn may_have_forgotten(&self, proposal: &Proposal) -> bool {
        proposal.key().is_some() && proposal.searched() < self.forgotten(proposal.author())
    }

    /// Where the proposal that this one repeats was judged, if that was lately.
    pub fn first(&self, proposal: &Proposal) -> Option<u64> {
        let (author, key) = (proposal.author(), proposal.key()?);
        let bars = |it: &&Judged| it.bars == Bars::All || it.bars == Bars::same_as(proposal);
        self.under(author, key).find(bars).map(|it| it.position)
    }

    /// For one that is no repeat. Gives what was its author's [`Repeats::last`].
    pub fn insert(&mut self, proposal: &Proposal, position: u64, bars: Bars) -> Option<u64> {
        let (author, key) = (proposal.author(), proposal.key()?);
        let earlier = self.last(author);
        self.judged.push(Judged { author, key: digest(&key), position, bars });
        if let Some(last) = self.judged.len().checked_sub(RECENT_KEYS_MAX + 1) {
            let author = self.judged[last].author;
            let mut older = (0..=last).rev().filter(|&at| self.judged[at].author == author);
            if let Some(oldest) = older.nth(OLDER_MAX) {
                self.forgotten.insert(author, self.judged.remove(oldest).position);
            }
        }
        Some(earlier)
    }

    fn under(&self, author: MemberId, key: KeyHash) -> impl Iterator<Item = &Judged> {
        let key = digest(&key);
        self.judged.iter().filter(move |it| (it.author, it.key) == (author, key))
    }
}

fn digest(of: &impl Serialize) -> Digest {
    let hash = Hash::of("repeat", of);
    std::array::from_fn(|index| hash.0[index])
}
