//! What neighbours say to each other of the rounds.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Round, SumSignature};

pub use super::gossip::bundle::{Bundle, Draft, PackedItem};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub height: Height,
    pub wanted: Wanted,
    /// The members whose signatures the asker holds, and need not be told again.
    pub known: MemberSet,
    /// Asks for every branch of a fork, for bodies with their parents' digest, and for parents by
    /// their whole hash and not by a print.
    pub is_thorough: bool,
    /// An answer has been false, so only sums that were checked as they are will do. Those are long.
    pub is_wary: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// Some event of each.
    Authors(MemberSet),
    /// These bodies, as signed by these members.
    Events(Vec<(Hash, MemberSet)>),
    /// Every event of each.
    Branches(MemberSet),
    Bodies(Vec<Hash>),
    /// As `Bodies`, with their parents: they have come, and the asker can't make them out.
    Parents(Vec<Hash>),
    /// As `Authors`, of a round that is over. It is answered once, and on a stream.
    Round(MemberSet),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    pub bundle: Bundle,
    /// For each sum, the signers whose parts are left out.
    pub elided: Vec<MemberSet>,
}

/// What a node tells a neighbour about the forks of an epoch. Nothing about it has been checked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    /// The sender's sums list them under two bodies. It would like the branches, and offers the pairs.
    Caught(Round, MemberSet),
    /// It holds their pairs, of this round.
    Offer(Round, MemberSet),
    Want(MemberSet),
    Branches(Vec<Branch>),
}

/// One member's signature on one event.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub author: MemberId,
    pub round: Round,
    pub body: Hash,
    pub signature: SumSignature,
}

/// About the orphans of one round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rumour {
    /// Who signed which body.
    Offer(Vec<(Hash, MemberSet)>),
    Want(MemberSet),
}

/// Events of one round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sought {
    /// Some event of each.
    Authors(MemberSet),
    Events(Vec<(MemberId, Hash)>),
}
