//! The idempotency keys that have had a verdict, so that the fleet remembers them and not one disk.
//!
//! A key is signed into its proposal, and of two that one member signed with one key, only the first
//! to be ordered is judged.
//!
//! Memory is bounded, but the order is not. Each of a member's keyed entries names its last, so its
//! node can tell how far it knows them all. It signs nothing under a key until it knows all that the
//! ledger has forgotten, and it signs how far it knew them. **If a key has been forgotten that it may
//! not have known, the proposal is refused**: it may have lain on a backup while its repeat was granted.
//!
//! A process knows every key that it has signed under itself. So only other starts' entries count for
//! that, or the head of a long backlog would have its own tail refused.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, IncarnationId, MemberId};

use crate::edition::Edition;
use crate::{Memory, Origin, Proposal};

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
    /// Rules 7 also keep each member's [`Run`] here.
    forgotten: BTreeMap<MemberId, u64>,
}

/// A member's latest keyed entries that are all of one start.
#[derive(Clone, Copy)]
struct Run {
    /// Part of a hash of it. Only its own member could match that on purpose.
    start: u64,
    /// The position of the last before them.
    after: u64,
}

impl Run {
    /// No order is so long.
    const POSITION_BITS: u32 = 36;

    fn new(start: IncarnationId, after: u64) -> Run {
        Run { start: u64::from_le_bytes(digest(&start)) >> Run::POSITION_BITS, after }
    }

    /// An id that no member has.
    fn place(author: MemberId) -> MemberId {
        MemberId(!author.0)
    }

    fn pack(self) -> u64 {
        self.start << Run::POSITION_BITS | self.after
    }

    fn unpack(packed: u64) -> Run {
        Run { start: packed >> Run::POSITION_BITS, after: packed % (1 << Run::POSITION_BITS) }
    }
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
    pub fn may_have_forgotten(&self, proposal: &Proposal, searched: u64) -> bool {
        proposal.key().is_some()
            && searched < self.forgotten(proposal.author())
            && searched < self.run_with(proposal.origin()).after
    }

    /// Its author's run, if this were its next entry.
    fn run_with(&self, Origin { author, start, .. }: Origin) -> Run {
        // A process has a start of each kind.
        let new = Run::new(Memory::Passing.start(start), self.last(author));
        let kept = self.forgotten.get(&Run::place(author)).copied().map(Run::unpack);
        kept.filter(|it| it.start == new.start).unwrap_or(new)
    }

    /// Where the proposal that this one repeats was judged, if that was lately.
    pub fn first(&self, proposal: &Proposal) -> Option<u64> {
        let (author, key) = (proposal.author(), proposal.key()?);
        let bars = |it: &&Judged| it.bars == Bars::All || it.bars == Bars::same_as(proposal);
        self.under(author, key).find(bars).map(|it| it.position)
    }

    /// For one that is no repeat. Gives what was its author's [`Repeats::last`].
    pub fn insert(
        &mut self,
        proposal: &Proposal,
        position: u64,
        bars: Bars,
        edition: Edition,
    ) -> Option<u64> {
        let (author, key) = (proposal.author(), proposal.key()?);
        let earlier = self.last(author);
        if edition >= Edition::Rules7 {
            self.forgotten.insert(Run::place(author), self.run_with(proposal.origin()).pack());
        }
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
