//! One sum of beats with its bodies, as it is pushed: a member's own beat, a line, or a total.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Purpose, Sum, SumSignature};
use tidewatch_order::Beat;

use super::{Bodies, Index, Place, Unread};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beats {
    pub height: Height,
    bodies: Bodies,
    /// Who signed which of the bodies.
    pub parts: Vec<(Index, MemberSet)>,
    pub signature: SumSignature,
    /// It is a line that its relay has not checked.
    pub is_on_trust: bool,
    /// Tells a reader that has filled in a forker's other variant, who would else take the sender for
    /// a forger. It covers the signature, so that no forker can choose two variants which share it.
    seal: [u8; 6],
}

impl Beats {
    /// Nothing if `sum` lists a body that is not among `beats`.
    pub fn spelt(sum: &Sum, beats: &[Beat]) -> Option<Beats> {
        let hashes = Vec::from_iter(beats.iter().map(Beat::hash));
        let body = |hash: &Hash| Some(&beats[hashes.iter().position(|it| it == hash)?]);
        Beats::pack(sum, body, |_, _| false)
    }

    /// It leaves out the hash of each event that `is_known` to the reader.
    pub fn pack<'a>(
        sum: &Sum,
        body: impl Fn(&Hash) -> Option<&'a Beat>,
        is_known: impl Fn(Place, Hash) -> bool,
    ) -> Option<Beats> {
        let (mut beats, mut parts) = (Vec::new(), Vec::new());
        for alike in sum.parts.chunk_by(|one, other| one.0 == other.0) {
            parts.extend(alike.iter().map(|(_, signers)| (beats.len() as Index, signers.clone())));
            beats.push(body(&alike[0].0)?);
        }
        let bodies = Bodies::pack(&beats, is_known);
        Some(Beats {
            height: sum.height,
            bodies,
            parts,
            signature: sum.signature,
            is_on_trust: false,
            seal: seal(sum),
        })
    }

    /// The sum, and its bodies with their hashes.
    pub fn read(
        &self,
        hash_of: impl Fn(Place) -> Option<Hash>,
    ) -> Result<(Sum, Vec<(Hash, Beat)>), Unread> {
        let (sum, beats) = self.unpack(hash_of)?;
        if seal(&sum) == self.seal { Ok((sum, beats)) } else { Err(Unread::Differs) }
    }

    /// As `read`, whether or not that is what the sender meant.
    pub fn unpack(
        &self,
        hash_of: impl Fn(Place) -> Option<Hash>,
    ) -> Result<(Sum, Vec<(Hash, Beat)>), Unread> {
        let beats = self.bodies.unpack(self.height, hash_of)?;
        if beats.len() > self.parts.len() || self.parts.len() > Sum::PARTS_MAX {
            return Err(Unread::Malformed);
        }
        let beats = Vec::from_iter(beats.into_iter().map(|beat| (beat.hash(), beat)));
        let part = |(index, signers): &(Index, MemberSet)| {
            Some((beats.get(*index as usize)?.0, signers.clone()))
        };
        let parts = self.parts.iter().map(part).collect::<Option<_>>().ok_or(Unread::Malformed)?;
        let Beats { height, signature, .. } = *self;
        Ok((Sum { purpose: Purpose::Event, height, parts, signature }, beats))
    }

    pub fn signers(&self) -> MemberSet {
        self.parts.iter().fold(MemberSet::new(), |all, (_, signers)| all.union(signers))
    }

    /// Whether it is one beat of `author`, and nothing more.
    pub fn is_only_by(&self, author: MemberId) -> bool {
        matches!(&self.parts[..], [(_, signers)] if signers.iter().eq([author]))
    }

    /// Roughly what it takes to hold.
    pub(crate) fn memory_bytes(&self) -> usize {
        let sets: usize = self.parts.iter().map(|(_, signers)| signers.span() / 8).sum();
        size_of::<Beats>() + self.bodies.memory_bytes() + size_of_val(self.parts.as_slice()) + sets
    }
}

fn seal(sum: &Sum) -> [u8; 6] {
    let bodies = Vec::from_iter(sum.parts.iter().map(|(hash, _)| hash));
    let hash = Hash::of("seal", &(sum.signature, bodies));
    std::array::from_fn(|at| hash.0[at])
}
