//! What neighbours say to each other of the rounds. Nothing in it has been checked.

mod beats;
mod bodies;
mod parcel;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, Signature};
use tidewatch_order::{Beat, Citation, Parents, Role, Slot, View};

pub use self::beats::Beats;
pub use self::bodies::Unread;
pub(super) use self::bodies::{Bodies, Index};
pub use self::parcel::{Abridged, Parcel, Solo, Spelling};
use crate::Payload;

/// One author's list, bid or candidacy, in a round that goes without saying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    List(MemberId),
    Bid(MemberId),
    Candidacy(MemberId),
}

/// An event of a lean member, which its host spreads for it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Carried {
    Beat(Beats),
    Parcel(Box<Parcel>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub height: Height,
    pub wanted: Wanted,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// Some beat of each.
    Beats(MemberSet),
    /// These bodies, as signed by these members.
    Branches(Parents),
    /// This list or cargo, or with no hash the first in its place.
    Event(Place, Option<Hash>),
    /// This list with its parents spelt out, and their beats.
    Spelling(Citation),
    /// The best-ranked list.
    AnyList,
    /// All that it takes to order a round that is over. It is answered once, and on a stream.
    Round,
    /// The proposals at these places in this cargo's load. They are sent as if they had been entrusted.
    Proposals(Slot, Hash, Vec<u16>),
    /// Some beat of each, which a list names. Less would cost as much to check, and make nothing fit.
    AllOf(MemberSet),
}

impl Place {
    pub fn of(Slot { role, author }: Slot) -> Place {
        match role {
            Role::Bid => Place::Bid(author),
            Role::Candidacy => Place::Candidacy(author),
        }
    }

    /// Nothing for a list.
    pub fn slot(self) -> Option<Slot> {
        match self {
            Place::List(_) => None,
            Place::Bid(author) => Some(Slot { role: Role::Bid, author }),
            Place::Candidacy(author) => Some(Slot { role: Role::Candidacy, author }),
        }
    }

    pub fn author(self) -> MemberId {
        let (Place::List(author) | Place::Bid(author) | Place::Candidacy(author)) = self;
        author
    }

    /// Where it is, if a beat at `citing` cites it.
    pub fn below(self, citing: Height) -> Option<Height> {
        let by = if matches!(self, Place::List(_)) { 2 } else { 1 };
        Some(Height { round: citing.round.checked_sub(by)?, ..citing })
    }

    pub fn cited_by(beat: &Beat) -> impl Iterator<Item = (Place, Hash)> {
        let list = beat.list.map(|it| (Place::List(it.author), it.hash));
        list.into_iter().chain(beat.cargo.iter().map(|&(slot, hash)| (Place::of(slot), hash)))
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
            Some(slot) => view.cargo(round, slot, hash)?.signed().signature,
            None => {
                view.list(round, Citation { author: self.author(), hash })?.0.signed().signature
            }
        })
    }
}
