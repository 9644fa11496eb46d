//! Events with nothing left out, as the log keeps them and as a want is answered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Purpose, Sum, SumSignature};
use tidewatch_order::{Beat, Cargo, Lane, List, Parents, Signed};

use super::message::{Bodies, Index, Unread};
use crate::Payload;

/// All of one round. A sum may list a body that is not among `beats`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Packed", try_from = "Packed")]
pub struct Events {
    pub height: Height,
    pub sums: Vec<Sum>,
    pub beats: Vec<Beat>,
    /// Each with its spelling, where a fork could make a reader guess wrong.
    pub lists: Vec<(Signed<List<Payload>>, Option<Parents>)>,
    pub cargo: Vec<Signed<Cargo<Payload>>>,
}

impl Events {
    /// The most that one may have.
    pub const BEATS_MAX: usize = Bodies::MAX / 2;

    pub fn at(height: Height) -> Events {
        Events { height, ..Events::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.sums.is_empty()
            && self.beats.is_empty()
            && self.lists.is_empty()
            && self.cargo.is_empty()
    }

    /// Where it has an event of this member.
    pub fn signed_by(&self, member: MemberId) -> impl Iterator<Item = (Lane, Height)> {
        let has_beat = self.sums.iter().any(|sum| sum.contents_of(member).next().is_some());
        let has_list = self.lists.iter().any(|(list, _)| list.event.author == member);
        let slots = self.cargo.iter().map(|it| it.event.slot).filter(move |it| it.author == member);
        let others =
            [has_beat.then_some(Lane::Beat), has_list.then(|| Lane::of_list(self.height.round))];
        let lanes = others.into_iter().flatten().chain(slots.map(|slot| Lane::of_cargo(slot.role)));
        lanes.map(|lane| (lane, self.height))
    }

    /// Into as many as its beats need. Those come first, since lists rest on them.
    pub(super) fn split(mut self) -> Vec<Events> {
        let mut pieces = Vec::new();
        while self.beats.len() > Events::BEATS_MAX {
            let beats = self.beats.drain(..Events::BEATS_MAX).collect();
            pieces.push(Events {
                sums: std::mem::take(&mut self.sums),
                beats,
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
    sums: Vec<(Vec<(Index, MemberSet)>, SumSignature)>,
    lists: Vec<(Signed<List<Payload>>, Option<Parents>)>,
    cargo: Vec<Signed<Cargo<Payload>>>,
}

impl From<Events> for Packed {
    fn from(Events { height, sums, beats, lists, cargo }: Events) -> Packed {
        let mut places: BTreeMap<Hash, usize> = beats.iter().map(Beat::hash).zip(0..).collect();
        let mut bare = Vec::new();
        let mut index = |hash: Hash| {
            *places.entry(hash).or_insert_with(|| {
                bare.push(hash);
                beats.len() + bare.len() - 1
            }) as Index
        };
        let pack = |Sum { parts, signature, .. }| {
            (parts.into_iter().map(|(hash, signers)| (index(hash), signers)).collect(), signature)
        };
        let sums = sums.into_iter().map(pack).collect();
        let bodies = Bodies::pack(&Vec::from_iter(&beats), |_, _| false);
        Packed { height, bodies, bare, sums, lists, cargo }
    }
}

impl TryFrom<Packed> for Events {
    type Error = Unread;

    fn try_from(
        Packed { height, bodies, bare, sums, lists, cargo }: Packed,
    ) -> Result<Events, Unread> {
        let beats = bodies.unpack(height, |_| None)?;
        let hashes = Vec::from_iter(beats.iter().map(Beat::hash).chain(bare));
        let unpack = |(parts, signature): (Vec<(Index, MemberSet)>, _)| {
            let part = |(index, signers)| Some((*hashes.get(index as usize)?, signers));
            let parts = parts.into_iter().map(part).collect::<Option<_>>()?;
            Some(Sum { purpose: Purpose::Event, height, parts, signature })
        };
        let sums = sums.into_iter().map(unpack).collect::<Option<_>>().ok_or(Unread::Malformed)?;
        let heights = lists.iter().map(|(it, _)| it.event.height);
        match heights.chain(cargo.iter().map(|it| it.event.height)).all(|it| it == height) {
            true => Ok(Events { height, sums, beats, lists, cargo }),
            false => Err(Unread::Malformed),
        }
    }
}
