//! Events with nothing left out, as the log keeps them and as a want is answered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Height, MemberId, MemberSet, Purpose};
use tidewatch_order::{Lane, List, Parents, PayloadBlock, RoundBlock, Signed};

use super::message::{Bodies, Index, Unread};
use crate::Payload;

/// All of one round. An aggregate may list a body that is not among `round_blocks`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Packed", try_from = "Packed")]
pub struct Events {
    pub height: Height,
    pub aggregates: Vec<Aggregate>,
    pub round_blocks: Vec<RoundBlock>,
    /// Each with its spelling, where a fork could make a reader guess wrong.
    pub lists: Vec<(Signed<List<Payload>>, Option<Parents>)>,
    pub payload_blocks: Vec<Signed<PayloadBlock<Payload>>>,
}

impl Events {
    /// The most that one may have.
    pub const ROUND_BLOCKS_MAX: usize = Bodies::MAX / 2;

    pub fn at(height: Height) -> Events {
        Events { height, ..Events::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.aggregates.is_empty()
            && self.round_blocks.is_empty()
            && self.lists.is_empty()
            && self.payload_blocks.is_empty()
    }

    /// Where it has an event of this member.
    pub fn signed_by(&self, member: MemberId) -> impl Iterator<Item = (Lane, Height)> {
        let has_round_block =
            self.aggregates.iter().any(|aggregate| aggregate.contents_of(member).next().is_some());
        let has_list = self.lists.iter().any(|(list, _)| list.event.author == member);
        let slots = self
            .payload_blocks
            .iter()
            .map(|it| it.event.slot)
            .filter(move |it| it.author == member);
        let others = [
            has_round_block.then_some(Lane::RoundBlock),
            has_list.then(|| Lane::of_list(self.height.round)),
        ];
        let lanes =
            others.into_iter().flatten().chain(slots.map(|slot| Lane::of_payload_block(slot.role)));
        lanes.map(|lane| (lane, self.height))
    }

    /// Into as many as its round blocks need. Those come first, since lists rest on them.
    pub(super) fn split(mut self) -> Vec<Events> {
        let mut pieces = Vec::new();
        while self.round_blocks.len() > Events::ROUND_BLOCKS_MAX {
            let round_blocks = self.round_blocks.drain(..Events::ROUND_BLOCKS_MAX).collect();
            pieces.push(Events {
                aggregates: std::mem::take(&mut self.aggregates),
                round_blocks,
                ..Events::at(self.height)
            });
        }
        pieces.push(self);
        pieces
    }
}

#[derive(Serialize, Deserialize)]
struct Packed {
    height: Height,
    bodies: Bodies,
    /// The bodies that are listed and not given. They are numbered after the others.
    bare: Vec<Hash>,
    aggregates: Vec<(Vec<(Index, MemberSet)>, BlsSignature)>,
    lists: Vec<(Signed<List<Payload>>, Option<Parents>)>,
    payload_blocks: Vec<Signed<PayloadBlock<Payload>>>,
}

impl From<Events> for Packed {
    fn from(Events { height, aggregates, round_blocks, lists, payload_blocks }: Events) -> Packed {
        let mut places: BTreeMap<Hash, usize> =
            round_blocks.iter().map(RoundBlock::hash).zip(0..).collect();
        let mut bare = Vec::new();
        let mut index = |hash: Hash| {
            *places.entry(hash).or_insert_with(|| {
                bare.push(hash);
                round_blocks.len() + bare.len() - 1
            }) as Index
        };
        let pack = |Aggregate { parts, signature, .. }| {
            (parts.into_iter().map(|(hash, signers)| (index(hash), signers)).collect(), signature)
        };
        let aggregates = aggregates.into_iter().map(pack).collect();
        let bodies = Bodies::pack(&Vec::from_iter(&round_blocks), |_, _| false);
        Packed { height, bodies, bare, aggregates, lists, payload_blocks }
    }
}

impl TryFrom<Packed> for Events {
    type Error = Unread;

    fn try_from(
        Packed { height, bodies, bare, aggregates, lists, payload_blocks }: Packed,
    ) -> Result<Events, Unread> {
        let round_blocks = bodies.unpack(height, |_| None)?;
        let hashes = Vec::from_iter(round_blocks.iter().map(RoundBlock::hash).chain(bare));
        let unpack = |(parts, signature): (Vec<(Index, MemberSet)>, _)| {
            let part = |(index, signers)| Some((*hashes.get(index as usize)?, signers));
            let parts = parts.into_iter().map(part).collect::<Option<_>>()?;
            Some(Aggregate { purpose: Purpose::Event, height, parts, signature })
        };
        let aggregates =
            aggregates.into_iter().map(unpack).collect::<Option<_>>().ok_or(Unread::Malformed)?;
        let heights = lists.iter().map(|(it, _)| it.event.height);
        match heights.chain(payload_blocks.iter().map(|it| it.event.height)).all(|it| it == height)
        {
            true => Ok(Events { height, aggregates, round_blocks, lists, payload_blocks }),
            false => Err(Unread::Malformed),
        }
    }
}
