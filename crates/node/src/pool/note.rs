//! What a pool holds, as it travels.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::MemberId;
use tidewatch_ledger::{Origin, UnverifiedProposal};

use crate::voting::roll_call::Word;

/// Something signed that spreads to every node outside the DAG.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    Proposal(UnverifiedProposal),
    Word(Arc<Word>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NoteId {
    Proposal(Origin),
    Word(MemberId, u32),
}

impl Note {
    pub fn id(&self) -> NoteId {
        match self {
            Note::Proposal(proposal) => NoteId::Proposal(proposal.claimed_origin()),
            Note::Word(word) => NoteId::Word(word.author, word.serial),
        }
    }
}

impl NoteId {
    pub fn author(self) -> MemberId {
        match self {
            NoteId::Proposal(origin) => origin.author,
            NoteId::Word(author, _) => author,
        }
    }
}

/// Proposals that a neighbour spreads for their author, whose own uplink would take too long.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entrusted {
    pub hop: Hop,
    pub proposals: Vec<UnverifiedProposal>,
}

/// Whom [`Entrusted`] proposals are on their way to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hop {
    Sponsor,
    Relay,
    Subscriber,
}
