//! Why a node turns a request away.

use tidewatch_fleet::Hash;
use tidewatch_ledger::{Invalid, Refusal};

/// In every case nothing new was signed, but for a retraction that gets `SentUnsaved` or `Disk`.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("this node has yet to catch up, and by what it has so far, {0}. Ask again")]
    NotCurrent(Refusal),
    #[error(
        "this node is not current, and by what it has, {0}. In case that has changed, it keeps the \
         retraction, which may count for nothing. Put that right, and say it again"
    )]
    SentUnsaved(Refusal),
    #[error(
        "this node can't tell which turbine that id is of, so NOTHING was barred. Say it again with the \
         turbine's name"
    )]
    UnknownId,
    #[error(
        "this node's disk was lost or restored, and it has yet to catch up. Until then it takes only \
         NOT isolated. Ask another node, or ask again"
    )]
    LostDisk,
    #[error("this node has yet to catch up, and its clock is not set. Set it, and ask again")]
    NoDate,
    #[error(
        "this node has not been live since its machine started or its fleet was founded, so it can't \
         date a request that expires. Ask again once it is live, or ask another node"
    )]
    TimeUnknown,
    /// A revocation ends the key that was in force at its date, so an early date would spare a stolen key.
    #[error(
        "this node is not live and is unsure of the time, so it can't tell which key a revocation \
         would end. Nothing was revoked. Revoke the key at a live node"
    )]
    UnsureDate,
    #[error("this idempotency key was used for a different request, decision {0}")]
    KeyReused(Hash),
    #[error(
        "this idempotency key is of decision {0}, which a refounding left out. It may have been \
         final. If it was a lockout, a crew, a lock or a revocation, a survivor that was dark may yet \
         bring it back. Check who is aboard before you ask again, under a new key"
    )]
    LeftOut(Hash),
    #[error(
        "this idempotency key is of the decision at position {0}, which this node is still \
         fetching. Ask again"
    )]
    Fetching(u64),
    #[error(
        "this may repeat a decision that this node has yet to fetch. Ask again, or ask another node"
    )]
    LacksKeys,
    #[error("this node has too many proposals pending; try again once some are final")]
    Overloaded,
    #[error("this node is being asked for decisions faster than the fleet orders them. Slow down")]
    Flooded,
    #[error("this node can't save anything, so it takes no proposals: {0}")]
    Disk(String),
}
