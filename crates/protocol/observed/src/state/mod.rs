//! What one author has said, in a form that anyone can check and pass on.
//!
//! An author's [`Contribution`] is all that its updates add up to. Each time it signs, it signs
//! the hash of that whole contribution as well as the hash chain of its stream, which makes a
//! [`Snapshot`]. A node reaches a snapshot in any of three ways: by folding a [`Run`] of batches
//! into an earlier one, by applying a [`Patch`] of the cells that changed, or by fetching the pages
//! that differ. All must end at the hash that was signed.
//!
//! So no separate checkpoints are needed, any holder can serve a snapshot without its author, and
//! none can contradict its stream.

pub mod batch;
pub mod cell;
pub(crate) mod changeset;
mod column;
pub mod contribution;
pub mod delta;
pub mod dictionary;
pub mod edits;
pub mod effort;
pub mod entry;
pub mod facts;
pub mod holding;
pub mod limits;
pub mod lineage;
pub(crate) mod meetings;
pub mod pack;
pub mod page;
pub mod patch;
pub(crate) mod remark;
pub mod run;
pub mod snapshot;
pub mod source;
pub mod tag;
mod trail;
pub mod urgent_snapshot;
pub mod usage;
pub mod value;
pub mod vector;

/// Why some bytes can't become part of a contribution.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("the bytes are malformed")]
    Malformed,
    #[error("{0:?} is not a key that this author may define")]
    ForeignKey(String),
    #[error("{0:?} already holds another type")]
    TypeClash(String),
    #[error("{0:?} would overflow a 64-bit counter")]
    Overflow(String),
    #[error("{0:?} holds as much as one author may put in a key; remove some of it")]
    CellFull(String),
    #[error(
        "an author may hold {} keys in {} bytes; delete some keys",
        usage::QUOTA.keys,
        usage::QUOTA.bytes
    )]
    Full,
    #[error("this node has written in too many starts under one signing key; give it a new key")]
    Starts,
    #[error("it names a stream of a later key than the one that signed it")]
    LaterKey,
    #[error("it is less work to fetch the pages that this leads to")]
    Laborious,
}
