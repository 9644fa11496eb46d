//! What neighbours say to each other so that the halves of a fork meet. Nothing in it has been checked.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Aggregate, BlsSignature, Hash, Height, MemberId, MemberSet, Round};

use crate::rounds::message::Place;

/// About the members that have signed two round blocks in one round of an epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Comparison {
    /// The sender's aggregates list them under two bodies. It would like the branches, and offers
    /// the pairs.
    Caught(Round, MemberSet),
    /// It holds their pairs.
    Offer(MemberSet),
    Want(MemberSet),
    Branches(Vec<Branch>),
}

/// One member's signature on one round block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    pub author: MemberId,
    pub round: Round,
    pub body: Hash,
    pub signature: BlsSignature,
}

/// About all that has been signed in rounds that are over.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rumour {
    /// The salt is drawn after the events were signed, so no forker can make two prints agree.
    Offer { salt: u32, rounds: Vec<Inventory> },
    /// Some round block of each of these members, and the header in each of these places.
    Want(Height, MemberSet, Vec<Place>),
    /// An answer: aggregates that held as part of a total. Two liars' errors can cancel there, so
    /// nobody answers for these.
    Terms(Vec<Aggregate>),
}

/// The signatures that a node holds of one round, in some fifty bytes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    pub height: Height,
    /// Those of whom it has a round block, but for known forkers.
    pub authors: MemberSet,
    /// Of which body each of them signed.
    pub bodies: Print,
    pub headers: Vec<(Place, Print)>,
}

/// The start of a salted hash. A difference that one neighbour misses, the next will see.
pub type Print = [u8; 2];
