//! What events carry.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Hash, Height, MemberId, MemberSet, Purpose, Roster, Round, Sum, SumSignature, codec,
};
use tidewatch_ledger::{EXPULSION_BYTES_MAX, PROPOSAL_BYTES_MAX, UnverifiedProposal};
use tidewatch_order::ranking;

/// Only this many candidates may load up in a round, so liars can't make every round heavy.
const HEAVY_CANDIDATES: usize = 12;
/// And only this many may add bulky expulsions. One of them is nearly always honest.
const BULKY_CANDIDATES: usize = 4;
/// Some 60 proposals: two rounds of the heaviest burst that we plan for.
const HEAVY_BYTES_MAX: usize = 8 * 1024;
/// Any one proposal but the largest withdrawals, beside markers.
pub(crate) const LIGHT_BYTES_MAX: usize = PROPOSAL_BYTES_MAX + 512;

pub type Payload = Vec<Item>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item {
    Proposal(UnverifiedProposal),
    Marker(Marker),
    /// The event asks to be elected in its own right.
    Bid,
}

/// One member's signature on its checkpoint. Whatever carries it says whose.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    pub height: Height,
    pub checkpoint: Hash,
    pub signature: SumSignature,
}

impl Attestation {
    pub(crate) fn by(self, author: MemberId) -> Sum {
        let parts = vec![(self.checkpoint, MemberSet::from_iter([author]))];
        Sum { purpose: Purpose::Attestation, height: self.height, parts, signature: self.signature }
    }
}

impl From<&Sum> for Attestation {
    /// For a sum of one.
    fn from(own: &Sum) -> Attestation {
        Attestation { height: own.height, checkpoint: own.parts[0].0, signature: own.signature }
    }
}

/// A random number that a node wants to see ordered: a head above it must be newer than it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker(pub [u8; 12]);

pub(crate) fn proposals(payload: &Payload) -> impl Iterator<Item = &UnverifiedProposal> {
    payload.iter().filter_map(|item| match item {
        Item::Proposal(proposal) => Some(proposal),
        _ => None,
    })
}

pub(crate) fn is_bid(payload: &Payload) -> bool {
    payload.contains(&Item::Bid)
}

pub(crate) fn markers(payload: &Payload) -> impl Iterator<Item = Marker> {
    payload.iter().filter_map(|item| match item {
        Item::Marker(marker) => Some(*marker),
        _ => None,
    })
}

pub(crate) fn bytes_max(roster: &Roster, round: Round, author: MemberId) -> usize {
    let heavy = ranking(roster, round).take(HEAVY_CANDIDATES).any(|candidate| candidate == author);
    if heavy { HEAVY_BYTES_MAX } else { LIGHT_BYTES_MAX }
}

pub(crate) fn may_carry_bulk(roster: &Roster, round: Round, author: MemberId) -> bool {
    ranking(roster, round).take(BULKY_CANDIDATES).any(|candidate| candidate == author)
}

/// No payload that [`fits`] one of `authors` is longer.
pub(crate) fn bytes_max_of_any(roster: &Roster, round: Round, authors: &MemberSet) -> usize {
    match ranking(roster, round).take(HEAVY_CANDIDATES).position(|it| authors.contains(it)) {
        Some(..BULKY_CANDIDATES) => HEAVY_BYTES_MAX + EXPULSION_BYTES_MAX,
        Some(_) => HEAVY_BYTES_MAX,
        None => LIGHT_BYTES_MAX,
    }
}

/// A rule of validity: it depends on nothing but the event and the roster.
pub(crate) fn fits(roster: &Roster, round: Round, author: MemberId, payload: &Payload) -> bool {
    let bytes = codec::encoded_len(payload);
    if bytes <= LIGHT_BYTES_MAX {
        return true;
    }
    let bulky =
        proposals(payload).filter(|it| it.is_bulky() && may_carry_bulk(roster, round, author));
    let bulk = bulky.map(codec::encoded_len).sum::<usize>().min(EXPULSION_BYTES_MAX);
    bytes - bulk <= bytes_max(roster, round, author)
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    #[test]
    fn only_the_first_twelve_candidates_may_load_up() {
        let (roster, marker) = (trial::genesis(&[1; 16]).roster(), Item::Marker(Marker([0; 12])));
        let heavy = vec![marker.clone(); 8000 / codec::encoded_len(&marker)];
        let may: Vec<_> = ranking(&roster, 5).map(|it| fits(&roster, 5, it, &heavy)).collect();
        assert_eq!(may, [&[true; 12][..], &[false; 4]].concat());
    }
}
