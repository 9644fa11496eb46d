//! The three kinds of event, as they are hashed and signed.
//!
//! Round blocks are signed with BLS for [`Purpose::Event`], so those with one body add up to one
//! aggregate. Lists and payload blocks are signed with Ed25519 as a [`Claim`] on their epoch and
//! round. That claim is the event's *header*: two headers for one place convict their author
//! without either event.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Claim, Crypto, Evidence, Hash, Height, MemberId, MemberSet, Purpose, Roster, Round, SecretKey,
    Signature, SignedClaim, Timestamp, codec,
};

use crate::flaws::{Flaw, planted};

/// How many of a round's ranking may stand for head.
pub const CANDIDATES: usize = 8;
/// How many proposal blocks one round block may cite. It bounds a body, and so what a round can
/// elect.
pub const PROPOSAL_BLOCKS_MAX: usize = 12;
/// A payload block cites a list at most so many rounds below it, which lets it leave before its
/// round.
pub const PAYLOAD_BLOCK_REACH: Round = 4;

/// The load of a proposal block or a list: any one proposal but the largest withdrawals and
/// expulsions. No list may carry more, since a forker can have every node fetch one variant of it
/// for each liar.
pub const LIGHT_BYTES_MAX: usize = 2560;
/// The load of a candidate block: some 60 proposals. Of its variants only a winner need be fetched.
pub const HEAVY_BYTES_MAX: usize = 8 * 1024;
/// What the [`HEAVY_RANKS`] may add to that: the largest evidence, in its proposal.
pub const BULK_BYTES_MAX: usize = Evidence::BYTES_MAX + 2048;
/// So few candidates that liars can't make every round heavy, and enough that one is nearly always honest.
pub const HEAVY_RANKS: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Asks to be elected for its own proposals.
    ProposalBlock,
    /// Asks to be the round's head.
    CandidateBlock,
}

/// One author's place among a round's payload blocks. Each has an election.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub role: Role,
    pub author: MemberId,
}

/// One particular list, in a round that goes without saying.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Citation {
    pub author: MemberId,
    pub hash: Hash,
}

/// The body of what every voter signs in each round. It names no author, so that many can share it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundBlock {
    pub height: Height,
    pub time: Timestamp,
    /// Of two rounds below, so there is none in rounds 0 and 1.
    pub list: Option<Citation>,
    /// Of the round below, in ascending order, with one variant for each slot.
    pub payload_blocks: Arc<[(Slot, Hash)]>,
}

/// A quorum of the round blocks of its own round, one for each of `members`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct List<P> {
    pub height: Height,
    pub author: MemberId,
    pub members: MemberSet,
    /// Of its [`Parents`]. A reader can nearly always rebuild those from `members`.
    pub digest: Hash,
    pub load: P,
}

/// A list spelt out: each body that it names, in order of hash, with whose round blocks those are.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parents(pub Vec<(Hash, MemberSet)>);

/// A proposal block or a candidate block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayloadBlock<P> {
    pub height: Height,
    pub slot: Slot,
    /// Its author's own clock, which never becomes agreed time.
    pub time: Timestamp,
    pub list_round: Round,
    pub list: Citation,
    pub load: P,
}

impl Role {
    pub fn purpose(self) -> Purpose {
        match self {
            Role::ProposalBlock => Purpose::ProposalBlock,
            Role::CandidateBlock => Purpose::CandidateBlock,
        }
    }
}

impl RoundBlock {
    pub fn hash(&self) -> Hash {
        Hash::of("beat", self)
    }
}

impl Parents {
    pub fn digest(&self) -> Hash {
        Hash::of("parents", self)
    }

    /// Nothing unless it is in the one form that a digest may have, with no member under two bodies.
    pub fn members(&self) -> Option<MemberSet> {
        let add = |all: MemberSet, (_, signers): &(Hash, MemberSet)| {
            (!signers.is_empty() && all.overlap(signers) == 0).then(|| all.union(signers))
        };
        let is_ascending = self.0.is_sorted_by(|earlier, later| earlier.0 < later.0);
        self.0.iter().try_fold(MemberSet::new(), add).filter(|_| is_ascending)
    }
}

/// A load's encoding must hold every proposal whole, signature included.
pub(crate) fn fits(load: &impl Serialize, bytes_max: usize) -> bool {
    codec::encoded_len(load) <= bytes_max || planted(Flaw::NoSizeLimit)
}

/// An event that its author signs alone.
pub trait Claimed {
    /// Its `content` is the hash by which the event is cited.
    fn claim(&self) -> Claim;
}

impl<P: Serialize> Claimed for List<P> {
    fn claim(&self) -> Claim {
        let (place, content) = ((self.height.epoch, self.height.round), Hash::of("list", self));
        Claim { purpose: Purpose::List, author: self.author, place, content }
    }
}

impl<P: Serialize> Claimed for PayloadBlock<P> {
    fn claim(&self) -> Claim {
        let (place, content) = ((self.height.epoch, self.height.round), Hash::of("cargo", self));
        Claim { purpose: self.slot.role.purpose(), author: self.slot.author, place, content }
    }
}

impl Claimed for Claim {
    fn claim(&self) -> Claim {
        *self
    }
}

/// A list, payload block or a bare header, with a signature that is as yet unchecked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub event: T,
    pub signature: Signature,
}

/// One whose signature holds. Whether it is valid is for a view to say.
#[derive(Debug, PartialEq, Eq)]
pub struct Checked<T>(Arc<(Signed<T>, Claim)>);

impl<T: Claimed> Signed<T> {
    /// Nothing unless its author signed it, with the key that it had in the event's epoch. A roster
    /// can't tell that for a later epoch than its own.
    pub fn check(self, crypto: &Crypto, roster: &Roster) -> Option<Checked<T>> {
        let checked = Checked::from_own_disk(self);
        let header = checked.header();
        let epoch = Some(header.claim.place.0).filter(|&it| it <= roster.epoch)?;
        let key = roster.get(header.claim.author)?.key_in(epoch)?;
        crypto.verify(&header.statement(key)).then_some(checked)
    }
}

impl<T: Claimed> Checked<T> {
    pub fn sign(event: T, crypto: &Crypto, key: &SecretKey) -> Checked<T> {
        let claim = event.claim();
        let signature = crypto.sign(key, claim.purpose, claim.digest());
        Checked(Arc::new((Signed { event, signature }, claim)))
    }

    /// For an event that was checked before this node wrote it down.
    pub fn from_own_disk(signed: Signed<T>) -> Checked<T> {
        let claim = signed.event.claim();
        Checked(Arc::new((signed, claim)))
    }
}

impl<T> Checked<T> {
    pub fn signed(&self) -> &Signed<T> {
        &self.0.0
    }

    pub fn header(&self) -> SignedClaim {
        SignedClaim { claim: self.0.1, signature: self.signed().signature }
    }

    pub fn hash(&self) -> Hash {
        self.0.1.content
    }
}

impl<P> Checked<List<P>> {
    pub fn citation(&self) -> Citation {
        Citation { author: self.author, hash: self.hash() }
    }
}

impl<T> Clone for Checked<T> {
    fn clone(&self) -> Checked<T> {
        Checked(self.0.clone())
    }
}

impl<T> Deref for Checked<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.signed().event
    }
}
