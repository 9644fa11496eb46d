//! What neighbours say to each other of the rounds. Nothing in it has been checked.

mod bodies;
mod parcel;
mod round_blocks;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, Signature};
use tidewatch_order::{Citation, Parents, Role, RoundBlock, Slot, View};

pub use self::bodies::Unread;
pub(super) use self::bodies::{Bodies, Index};
pub use self::parcel::{Abridged, Parcel, Solo, Spelling};
pub use self::round_blocks::RoundBlocks;
use crate::Payload;

/// One author's list, proposal block or candidate block, in a round that goes without saying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    List(MemberId),
    ProposalBlock(MemberId),
    CandidateBlock(MemberId),
}

/// An event of a lean member, which its host spreads for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carried {
    RoundBlock(RoundBlocks),
    Parcel(Box<Parcel>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub height: Height,
    pub wanted: Wanted,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// Some round block of each.
    RoundBlocks(MemberSet),
    /// These bodies, as signed by these members.
    Branches(Parents),
    /// This list or payload block, or with no hash the first in its place.
    Event(Place, Option<Hash>),
    /// This list with its parents spelt out, and their round blocks.
    Spelling(Citation),
    /// The best-ranked list.
    AnyList,
    /// All that it takes to order a round that is over. It is answered once, and on a stream.
    Round,
    /// The proposals at these places in this payload block's load. They are sent as if they had
    /// been entrusted.
    Proposals(Slot, Hash, Vec<u16>),
    /// Some round block of each, which a list names. Less would cost as much to check, and make
    /// nothing fit.
    AllOf(MemberSet),
}

impl Place {
    pub fn of(Slot { role, author }: Slot) -> Place {
        match role {
            Role::ProposalBlock => Place::ProposalBlock(author),
            Role::CandidateBlock => Place::CandidateBlock(author),
        }
    }

    /// Nothing for a list.
    pub fn slot(self) -> Option<Slot> {
        match self {
            Place::List(_) => None,
            Place::ProposalBlock(author) => Some(Slot { role: Role::ProposalBlock, author }),
            Place::CandidateBlock(author) => Some(Slot { role: Role::CandidateBlock, author }),
        }
    }

    pub fn author(self) -> MemberId {
        let (Place::List(author) | Place::ProposalBlock(author) | Place::CandidateBlock(author)) =
            self;
        author
    }

    /// Where it is, if a round block at `citing` cites it.
    pub fn below(self, citing: Height) -> Option<Height> {
        let by = if matches!(self, Place::List(_)) { 2 } else { 1 };
        Some(Height { round: citing.round.checked_sub(by)?, ..citing })
    }

    pub fn cited_by(round_block: &RoundBlock) -> impl Iterator<Item = (Place, Hash)> {
        let list = round_block.list.map(|it| (Place::List(it.author), it.hash));
        list.into_iter()
            .chain(round_block.payload_blocks.iter().map(|&(slot, hash)| (Place::of(slot), hash)))
    }

    pub(crate) fn is_in(self, view: &View<Payload>, round: Round, hash: Hash) -> bool {
        self.signature_in(view, round, hash).is_some()
    }

    pub(crate) fn signature_in(
        self,
        view: &View<Payload>,
        round: Round,
        hash: Hash,
    ) -> Option<Signature> {
        Some(match self.slot() {
            Some(slot) => view.payload_block(round, slot, hash)?.signed().signature,
            None => {
                view.list(round, Citation { author: self.author(), hash })?.0.signed().signature
            }
        })
    }
}
