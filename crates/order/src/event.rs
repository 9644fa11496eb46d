//! An event, from the wire to the DAG: [`Unverified`], then a [`Reading`], then an [`Event`].
//!
//! The signature covers a digest of the parents' hashes, but the wire says only *whose* events are
//! cited. The receiver reads those citations against its own DAG and recomputes the digest. If the
//! signature then holds, it has the very parents that the author had.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Claim, Hash, Height, MemberId, MemberSet, Purpose, Signature, SignedClaim, Timestamp,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unverified<C> {
    pub height: Height,
    pub author: MemberId,
    pub time: Timestamp,
    /// The authors of its parents, which are all in the round below.
    pub cites: MemberSet,
    pub cargo: C,
    pub signature: Signature,
}

/// Unsigned help in reading an event's citations. A false hint only makes the signature fail.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// Which parent is meant, where its author may have forked. In ascending order of author.
    pub named: Vec<(MemberId, Hash)>,
    /// The parents' digest, for a receiver that holds no round below this event.
    pub digest: Option<Hash>,
}

/// One way to read an event's citations. The signature says whether it is the right one.
#[derive(Debug, Clone)]
pub struct Reading<'a, C> {
    pub(crate) event: &'a Unverified<C>,
    pub(crate) digest: Hash,
    /// The parents that are not the first to have arrived in their slot.
    pub(crate) variants: Vec<(MemberId, usize)>,
}

/// An event whose signature holds and whose parents are in the DAG.
#[derive(Debug)]
pub struct Event<C> {
    signed: Unverified<C>,
    digest: Hash,
    hash: Hash,
}

/// The hash of a table that has each parent's hash at its author's place, and zeros elsewhere. Of
/// two `parents` by one author, the later counts.
///
/// Every node does this for every event. BLAKE3 takes a power of two of bytes in one wide pass,
/// which is several times quicker than a somewhat shorter list.
pub fn parents_digest(cites: &MemberSet, parents: impl Iterator<Item = (MemberId, Hash)>) -> Hash {
    let mut table = vec![Hash::ZERO.0; cites.span().next_power_of_two()];
    parents.for_each(|(author, hash)| table[author.index()] = hash.0);
    Hash::of_bytes(table.as_flattened())
}

impl<C> Unverified<C> {
    /// The same event with its cargo in another form, such as a shorter one for the wire.
    pub fn with_cargo<D>(&self, cargo: D) -> Unverified<D> {
        let Unverified { height, author, time, signature, .. } = *self;
        Unverified { height, author, time, cites: self.cites.clone(), cargo, signature }
    }
}

impl<C: Serialize> Unverified<C> {
    /// What the signature covers, if the parents have this digest.
    pub fn claim(&self, digest: Hash) -> SignedClaim {
        let claim = Claim {
            purpose: Purpose::Event,
            author: self.author,
            place: (self.height.epoch, self.height.round),
            content: Hash::of("event", &(self.time, digest, &self.cites, &self.cargo)),
        };
        SignedClaim { claim, signature: self.signature }
    }
}

impl<C: Serialize> Event<C> {
    pub(crate) fn new(signed: Unverified<C>, digest: Hash, hash: Hash) -> Event<C> {
        Event { signed, digest, hash }
    }

    /// All that it takes to prove that the author signed this event.
    pub fn claim(&self) -> SignedClaim {
        self.signed.claim(self.digest)
    }
}

impl<C> Event<C> {
    pub fn hash(&self) -> Hash {
        self.hash
    }

    pub fn parents_digest(&self) -> Hash {
        self.digest
    }
}

impl<C> std::ops::Deref for Event<C> {
    type Target = Unverified<C>;

    fn deref(&self) -> &Unverified<C> {
        &self.signed
    }
}
