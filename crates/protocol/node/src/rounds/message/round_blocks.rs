//! One aggregate of round blocks with its bodies, as it is pushed: a member's own round block, a
//! line, or a total.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Height, MemberId, MemberSet, Purpose};
use tidewatch_order::RoundBlock;

use super::{Bodies, Index, Place, Unread};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundBlocks {
    pub height: Height,
    bodies: Bodies,
    /// Who signed which of the bodies.
    pub parts: Vec<(Index, MemberSet)>,
    pub signature: BlsSignature,
    /// It is a line that its relay has not checked.
    pub is_on_trust: bool,
    /// Tells a reader that has filled in a forker's other variant, who would else take the sender for
    /// a forger. It covers the signature, so that no forker can choose two variants which share it.
    seal: [u8; 6],
}

impl RoundBlocks {
    /// Nothing if `aggregate` lists a body that is not among `round_blocks`.
    pub fn spelt(aggregate: &Aggregate, round_blocks: &[RoundBlock]) -> Option<RoundBlocks> {
        let hashes = Vec::from_iter(round_blocks.iter().map(RoundBlock::hash));
        let body = |hash: &Hash| Some(&round_blocks[hashes.iter().position(|it| it == hash)?]);
        RoundBlocks::pack(aggregate, body, |_, _| false)
    }

    /// It leaves out the hash of each event that `is_known` to the reader.
    pub fn pack<'a>(
        aggregate: &Aggregate,
        body: impl Fn(&Hash) -> Option<&'a RoundBlock>,
        is_known: impl Fn(Place, Hash) -> bool,
    ) -> Option<RoundBlocks> {
        let (mut round_blocks, mut parts) = (Vec::new(), Vec::new());
        for alike in aggregate.parts.chunk_by(|one, other| one.0 == other.0) {
            parts.extend(
                alike.iter().map(|(_, signers)| (round_blocks.len() as Index, signers.clone())),
            );
            round_blocks.push(body(&alike[0].0)?);
        }
        let bodies = Bodies::pack(&round_blocks, is_known);
        Some(RoundBlocks {
            height: aggregate.height,
            bodies,
            parts,
            signature: aggregate.signature,
            is_on_trust: false,
            seal: seal(aggregate),
        })
    }

    /// The aggregate, and its bodies with their hashes.
    pub fn read(
        &self,
        hash_of: impl Fn(Place) -> Option<Hash>,
    ) -> Result<(Aggregate, Vec<(Hash, RoundBlock)>), Unread> {
        let (aggregate, round_blocks) = self.unpack(hash_of)?;
        if seal(&aggregate) == self.seal {
            Ok((aggregate, round_blocks))
        } else {
            Err(Unread::Differs)
        }
    }

    /// As `read`, whether or not that is what the sender meant.
    pub fn unpack(
        &self,
        hash_of: impl Fn(Place) -> Option<Hash>,
    ) -> Result<(Aggregate, Vec<(Hash, RoundBlock)>), Unread> {
        let round_blocks = self.bodies.unpack(self.height, hash_of)?;
        if round_blocks.len() > self.parts.len() || self.parts.len() > Aggregate::PARTS_MAX {
            return Err(Unread::Malformed);
        }
        let round_blocks = Vec::from_iter(
            round_blocks.into_iter().map(|round_block| (round_block.hash(), round_block)),
        );
        let part = |(index, signers): &(Index, MemberSet)| {
            Some((round_blocks.get(*index as usize)?.0, signers.clone()))
        };
        let parts = self.parts.iter().map(part).collect::<Option<_>>().ok_or(Unread::Malformed)?;
        let RoundBlocks { height, signature, .. } = *self;
        Ok((Aggregate { purpose: Purpose::Event, height, parts, signature }, round_blocks))
    }

    pub fn signers(&self) -> MemberSet {
        self.parts.iter().fold(MemberSet::new(), |all, (_, signers)| all.union(signers))
    }

    /// Whether it is one round block of `author`, and nothing more.
    pub fn is_only_by(&self, author: MemberId) -> bool {
        matches!(&self.parts[..], [(_, signers)] if signers.iter().eq([author]))
    }

    /// Roughly what it takes to hold.
    pub(crate) fn memory_bytes(&self) -> usize {
        let sets: usize = self.parts.iter().map(|(_, signers)| signers.span() / 8).sum();
        size_of::<RoundBlocks>()
            + self.bodies.memory_bytes()
            + size_of_val(self.parts.as_slice())
            + sets
    }
}

fn seal(aggregate: &Aggregate) -> [u8; 6] {
    let bodies = Vec::from_iter(aggregate.parts.iter().map(|(hash, _)| hash));
    let hash = Hash::of("seal", &(aggregate.signature, bodies));
    std::array::from_fn(|at| hash.0[at])
}
