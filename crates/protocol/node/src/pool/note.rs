//! What a pool holds, as it travels.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::MemberId;
use tidewatch_ledger::{Origin, UnverifiedProposal};

use crate::voting::roll_call::RollCallMessage;

/// Something signed that spreads to every node outside the DAG.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Proposal(UnverifiedProposal),
    RollCallMessage(Arc<RollCallMessage>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NoteId {
    Proposal(Origin),
    RollCallMessage(MemberId, u32),
}

impl Note {
    pub fn id(&self) -> NoteId {
        match self {
            Note::Proposal(proposal) => NoteId::Proposal(proposal.claimed_origin()),
            Note::RollCallMessage(roll_call_message) => {
                NoteId::RollCallMessage(roll_call_message.author, roll_call_message.serial)
            }
        }
    }
}

impl NoteId {
    pub fn author(self) -> MemberId {
        match self {
            NoteId::Proposal(origin) => origin.author,
            NoteId::RollCallMessage(author, _) => author,
        }
    }
}

/// Proposals that a neighbour spreads for their author, whose own uplink would take too long.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entrusted {
    pub hop: Hop,
    pub proposals: Vec<UnverifiedProposal>,
}

impl Entrusted {
    /// More than fit a datagram.
    pub const PROPOSALS_MAX: usize = 16;
}

/// Whom [`Entrusted`] proposals are on their way to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    Sponsor,
    Relay,
    Subscriber,
}

/// A proposal's author and a few bits of the rest of its origin, in three bytes. So a rush's
/// candidate block still fits a datagram. A reader that takes it for another proposal gets the
/// wrong hash, and asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mention(u32);

impl Mention {
    /// In place of one, for a proposal that is given whole.
    pub const NONE: Mention = Mention(0);
    /// Enough to tell apart all that one start can have pending.
    const BITS: u32 = 11;

    pub fn of(Origin { author, start, sequence }: Origin) -> Mention {
        // A process's two starts differ in only one bit.
        let low = (start.0 % 2039 * 1021).wrapping_add(sequence) % (1 << Mention::BITS);
        Mention((u32::from(author.0) + 1) << Mention::BITS | low as u32)
    }
}
