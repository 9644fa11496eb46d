//! What can be asked of a peer, and what comes back.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Epoch, Hash, Height};
use tidewatch_ledger::merkle::Subtree;
use tidewatch_ledger::{Certificate, Succession};
use tidewatch_mesh::{Class, fetch};

use crate::archive::{Packed, Span};
use crate::pool::NoteId;

/// Compressed, among its neighbours.
pub(crate) const ENTRY_BYTES: usize = 120;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Want {
    /// The next few, from the one that closed this epoch.
    Successions(Epoch),
    /// The latest.
    Certificate { above: Height },
    /// Of the ledger that was certified at this height.
    Piece { height: Height, index: usize },
    /// Entries from which to work out a certified ledger.
    Stretch(Span),
    /// It comes back as any other note does.
    Note(NoteId),
    /// By its id.
    Entry(Hash),
    /// With the hashes for so many `steps` up the tree. A part of the subtree is better than none.
    Entries { subtree: Subtree, steps: u8, urgency: Urgency },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// A client waits for them, and they are recent verdicts, which a crew's screen may lack.
    News,
    /// A client waits for them, perhaps to read days of the order.
    Awaited,
    Sweep,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Lacking,
    Successions(Vec<Succession>),
    /// With the hashes in its ledger's [`Listing`](tidewatch_ledger::Listing).
    Certificate(Box<Certificate>, Vec<Hash>),
    Piece(Vec<u8>),
    /// A [`Stretch`](crate::archive::Stretch) or an [`Excerpt`](crate::archive::Excerpt).
    Entries(Packed),
}

impl Want {
    /// Both ends go by it. What hurries comes out of the asker's allowance.
    pub(crate) fn class(&self) -> Class {
        match self {
            Want::Entries { urgency: Urgency::Sweep, .. } => Class::History,
            Want::Entries { urgency: Urgency::Awaited, .. } => Class::ObservedCatchUp,
            _ => Class::DecisionCatchUp,
        }
    }

    /// Whether it closes a gap in the archive, which nothing else in the node waits for.
    pub(crate) fn is_history(&self) -> bool {
        matches!(self, Want::Entry(_) | Want::Entries { .. })
    }
}

impl fetch::Want for Want {
    fn answer_bytes(&self) -> usize {
        match *self {
            Want::Successions(_) | Want::Certificate { .. } => 2000,
            Want::Piece { .. } => 3200,
            Want::Stretch(span) => usize::from(span.count) * ENTRY_BYTES,
            Want::Note(_) => 250,
            Want::Entry(_) => 800,
            Want::Entries { subtree, steps, .. } => {
                (ENTRY_BYTES << subtree.level) + usize::from(steps) * size_of::<Hash>()
            }
        }
    }

    /// One head can replace hundreds of keys.
    fn may_be_huge(&self) -> bool {
        matches!(self, Want::Successions(_))
    }
}
