//! An author's *urgent* keys by themselves, for nodes that take its other keys only on a period.
//!
//! A snapshot's signature covers every cell, so nobody can check a part of it. So the author also
//! signs an *urgent snapshot*: its urgent cells as they stand at one place. An *urgent delta* is a
//! patch from one urgent snapshot to a later one. The signature holds only if the receiver arrives
//! at every urgent cell, so a relay can neither forge an alarm nor leave one out. An urgent
//! snapshot is a function of its snapshot, so a node that holds a snapshot can go on from there.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, PublicKey, Purpose, Signature, Statement, Timestamp};

use super::Flaw;
use super::contribution::Contribution;
use super::dictionary::{Owner, SHARED, Slot};
use super::effort::Effort;
use super::pack::Unpack;
use super::patch::{Footing, PATCHABLE_BYTES_MAX, Patch};
use super::snapshot::Snapshot;

/// In any case. `WALM` is the alarm node of IEC 61400-25, and `$sessions` says which sources are still heard.
const URGENT_WORDS: [&str; 4] = ["alarm", "walm", "isolat", "$sessions"];

/// In the place of a signature that is yet to be made, or that came only as part of an aggregate.
pub const UNSIGNED: Signature = Signature([0; 64]);

/// Whether every node takes this key live. Authors and readers must agree, so it is part of the wire format.
pub fn is_urgent(key: &str) -> bool {
    let path = key.split_once('/').map_or(&[][..], |(_, path)| path.as_bytes());
    let has = |word: &&str| {
        path.windows(word.len()).any(|part| part.eq_ignore_ascii_case(word.as_bytes()))
    };
    key.starts_with(SHARED) || URGENT_WORDS.iter().any(has)
}

/// Its sequences are in the stream of the one branch that the receiver holds of its author.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UrgentDelta {
    pub author: MemberId,
    /// With nought, it has every urgent cell.
    pub after: u64,
    pub sequence: u64,
    #[serde(with = "serde_bytes")]
    pub changes: Vec<u8>,
    pub signature: Signature,
}

impl Snapshot {
    /// Its signature is yet to be made. `None` if it is too large for urgent deltas.
    pub fn urgent_snapshot(&self) -> Option<Snapshot> {
        let whole = &self.contribution;
        let bytes: usize = whole.urgent_cells().map(|(key, cell)| key.len() + cell.len()).sum();
        (bytes <= PATCHABLE_BYTES_MAX).then_some(())?;
        let bare = Contribution { vector: whole.vector.clone(), ..Contribution::default() };
        let urgent = bare.holding_only(whole.urgent_cells()).ok()?;
        Some(Snapshot::unchecked(self.author, self.seal.place.start, urgent, UNSIGNED))
    }

    /// What must hold for `key` to have signed this urgent snapshot. It can never pass for a
    /// snapshot's.
    pub fn urgent_snapshot_statement(&self, key: PublicKey) -> Statement {
        let digest = Hash::of("observed excerpt", &(self.author, self.seal.content));
        Statement { key, purpose: Purpose::Stream, digest, signature: self.seal.signature }
    }

    /// The last batch of its own stream that changed an urgent cell, or nought.
    pub fn urgent_sequence(&self) -> u64 {
        let cells = self.contribution.urgent_cells();
        let places = cells.filter_map(|(_, it)| self.vector().unpack_place(&mut Unpack(it)).ok());
        let own = places.filter(|it| it.start == self.seal.place.start);
        own.map(|it| it.sequence.min(self.seal.place.sequence)).max().unwrap_or(0)
    }

    /// Whether the two differ only in how far their one stream has gone.
    pub fn is_in_line_with(&self, other: &Snapshot) -> bool {
        match [self, other].map(|it| it.vector().places().split_last()) {
            [Some((a, before_a)), Some((b, before_b))] => {
                (*a, *b) == (self.seal.place, other.seal.place)
                    && (a.start, before_a) == (b.start, before_b)
            }
            _ => false,
        }
    }

    /// Where the urgent snapshot of an earlier snapshot of this branch stands.
    pub fn urgent_snapshot_footing(&self, Footing { place, keys }: Footing) -> Footing {
        let urgent = self.contribution.keys.urgent();
        Footing { place, keys: urgent.partition_point(|&slot| slot < keys as Slot) as u32 }
    }
}

impl UrgentDelta {
    pub fn to(urgent_snapshot: &Snapshot, footing: Option<Footing>) -> Option<UrgentDelta> {
        let Patch { author, changes, signature, .. } = Patch::to(urgent_snapshot, footing)?;
        let after = footing.map_or(0, |it| it.place.sequence);
        Some(UrgentDelta {
            author,
            after,
            sequence: urgent_snapshot.seal.place.sequence,
            changes,
            signature,
        })
    }

    pub fn bytes(&self) -> usize {
        size_of::<Signature>() + 12 + self.changes.len()
    }

    /// The urgent snapshot that it claims to lead to from `base`, in line with `branch`. Its
    /// signature is yet to be checked.
    pub fn apply(
        self,
        owner: Owner,
        (branch, base): (&Snapshot, &Contribution),
        effort: &mut Effort,
    ) -> Result<Snapshot, Flaw> {
        let UrgentDelta { author, sequence, changes, signature, .. } = self;
        let mut places = branch.vector().places().to_vec();
        places.last_mut().ok_or(Flaw::Malformed)?.sequence = sequence;
        let (chain, time) = (Hash::ZERO, Timestamp(0));
        Patch { author, base: None, places, chain, time, rewound_ms: 0, changes, signature }
            .apply(owner, base, effort)
    }
}
