//! An event is an author and a [`Body`]. Members that have seen the same sign the same body, so
//! their signatures add up, and most of a round is one body and one signature.
//!
//! A body's hash covers a digest of its parents' hashes, but the wire says only *whose* events are
//! cited. The receiver reads those citations against its own DAG and works out the hash. If that is
//! the hash which was signed, it has the very parents that the author had.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, Height, MemberId, MemberSet, Timestamp};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Body<P> {
    pub height: Height,
    pub time: Timestamp,
    /// The authors of its parents, which are all in the round below.
    pub cites: MemberSet,
    pub payload: P,
}

/// Unsigned help in reading a body's citations. A false hint only gives the wrong hash.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// Which parent is meant, where its author may have forked. In ascending order of author.
    pub named: Vec<(MemberId, Hash)>,
    /// A print of every parent, in ascending order of author, for when the fork could be anyone's.
    pub prints: Vec<Print>,
    /// The parents' digest, for a receiver that holds no round below this body.
    pub digest: Option<Hash>,
}

/// Enough of a parent's hash to tell its branches apart. It is salted with the child's hash, so a
/// forker can confuse one child at a time, and only until that child's parents are named in full.
pub type Print = [u8; 2];

pub(crate) fn print(child: Hash, parent: Hash) -> Print {
    let [first, second, ..] = Hash::of_bytes([child.0, parent.0].as_flattened()).0;
    [first, second]
}

/// A body whose parents have been found in one DAG. It says nothing of who signed it.
#[derive(Debug)]
pub struct Reading<P> {
    pub(crate) body: Body<P>,
    pub(crate) digest: Hash,
    pub(crate) hash: Hash,
    /// The parents that are not the first to have arrived in their slot.
    pub(crate) variants: Vec<(MemberId, usize)>,
    /// The median of its parents' clocks, once that has been needed.
    pub(crate) time_below: OnceLock<Timestamp>,
}

/// A body that `author` is proven to have signed, and whose parents are in the DAG.
#[derive(Debug)]
pub struct Event<P> {
    pub author: MemberId,
    pub(crate) reading: Arc<Reading<P>>,
}

/// The hash of a table that has each parent's hash at its author's place, and zeros elsewhere. Of
/// two `parents` by one author, the later counts.
///
/// BLAKE3 takes a power of two of bytes in one wide pass, which is several times quicker than a
/// somewhat shorter list.
pub fn parents_digest(cites: &MemberSet, parents: impl Iterator<Item = (MemberId, Hash)>) -> Hash {
    let mut table = vec![Hash::ZERO.0; cites.span().next_power_of_two()];
    parents.for_each(|(author, hash)| table[author.index()] = hash.0);
    Hash::of_bytes(table.as_flattened())
}

impl<P> Body<P> {
    /// The same body with its payload in another form, such as a shorter one for the wire.
    pub fn with_payload<Q>(&self, payload: Q) -> Body<Q> {
        Body { height: self.height, time: self.time, cites: self.cites.clone(), payload }
    }
}

impl<P: Serialize> Body<P> {
    /// What its authors sign, if the parents have this digest.
    pub fn hash(&self, parents: Hash) -> Hash {
        Hash::of("body", &(parents, self))
    }
}

impl<P> Reading<P> {
    pub fn body(&self) -> &Body<P> {
        &self.body
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }
}

impl<P> std::ops::Deref for Reading<P> {
    type Target = Body<P>;

    fn deref(&self) -> &Body<P> {
        &self.body
    }
}

impl<P> std::ops::Deref for Event<P> {
    type Target = Reading<P>;

    fn deref(&self) -> &Reading<P> {
        &self.reading
    }
}

impl<P> Clone for Event<P> {
    fn clone(&self) -> Event<P> {
        Event { author: self.author, reading: self.reading.clone() }
    }
}
