//! What neighbours say to each other. Nothing in it is believed but an author's signature.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet};

use super::compact_deltas::CompactDeltas;
use super::copies::{Label, Part};
use super::enquiry::{Answer, Question};
use super::recall::Missed;
use crate::state::delta::Delta;
use crate::state::patch::Footing;
use crate::state::snapshot::{Manifest, Mark, Seal};
use crate::state::urgent_snapshot::UrgentDelta;
use crate::state::vector::Place;

/// The branches of an author that the speaker says it holds.
pub type Claimed = (MemberId, Vec<Mark>);

/// The most that a request may ask for. A manifest can't be asked in parts, and may take 200 KB.
pub const REPLY_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// "Stop pushing these authors, and push these others from where I stand, the stalest first."
    Subscribe {
        cancel: MemberSet,
        cursors: Vec<(MemberId, Vec<Footing>)>,
    },
    /// What has changed, and news of what can't be pushed and must be fetched.
    Push {
        deltas: Vec<Delta>,
        news: Vec<Claimed>,
    },
    Request(Request),
    Reply(Reply),
    Question(Question),
    Answer(Answer),
    /// "I held these, and have moved on without the runs that would show them to be no forks."
    /// Or, beside a probe, "I hold this of an author that is still writing."
    Skipped(Vec<(MemberId, Seal)>),
    /// "Keep this of my own history."
    Copy(Part),
    /// "I hold so many bytes of that copy", and if that is all of them, "it is flushed."
    Copied(Label, u64),
    /// As `Subscribe`, for authors that are not simply taken live.
    SubscribeAt(Vec<(MemberId, Pace, Vec<Footing>)>),
    UrgentDeltas(Vec<UrgentDelta>),
    CompactDeltas(CompactDeltas),
    /// "I gave this up for want of room. Give it to me again, from this offset on."
    Recall(Missed, u64),
    /// No bytes if the speaker does not have it.
    Lent(Part),
    /// "What I hold of these may be out of date, and the rest is on its way."
    Fetching(MemberSet),
    /// "I hold these authors' urgent keys up to these places, and not their batches."
    OrphansHeld(Vec<(MemberId, Place)>),
    OrphansWanted(Vec<(MemberId, Place)>),
    /// As it is logged.
    Orphan(#[serde(with = "serde_bytes")] Vec<u8>),
    /// "Your own updates up to this place came with a gap before them. I stand here." Release 0.4.0 ignores it.
    Gap(Place, Vec<Footing>),
}

/// What a subscriber wants of an author.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// Every update.
    #[default]
    Live,
    /// Every update, and urgent deltas to pass on.
    Relayed,
    /// Urgent deltas alone.
    Urgent,
    /// All that has changed, this once, and then as before.
    Once,
}

impl Message {
    pub fn push(delta: impl Into<Delta>) -> Message {
        Message::Push { deltas: vec![delta.into()], news: Vec::new() }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Probe(Probe),
    /// "Bring me from the snapshots `held` to one that takes in `place`: by deltas of up to so many
    /// bytes, or else by its manifest."
    Snapshot {
        author: MemberId,
        place: Place,
        held: Vec<Seal>,
        footings: Vec<Footing>,
        deltas_bytes_max: u32,
    },
    Pages(Span),
    /// "I have these authors' urgent keys up to these batches. Which have changed one since?"
    Audit(Vec<(MemberId, u64)>),
}

/// Some bytes of these pages of a snapshot, put end to end.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub author: MemberId,
    pub content: Hash,
    /// By their positions in its manifest.
    pub pages: Vec<u32>,
    pub skip: u32,
    pub bytes: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub salt: u64,
    /// The authors whose exact snapshots are in the fingerprints. For the rest, only their streams.
    pub quiet: MemberSet,
    pub fingerprints: Vec<[u8; 4]>,
    /// The asker has started, and would have the authors' signatures for what is claimed.
    pub wants_seals: bool,
}

/// How much the speaker's claims are worth to a node that is catching up.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// It has started, and may be on an old or empty disk itself.
    #[default]
    Behind,
    /// It has started, is live, and holds all that every one of its neighbours claimed.
    Level,
    CaughtUp,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// What is on disk of the groups of authors whose fingerprints differ, and of the asker.
    Differences(Vec<Claimed>, Standing),
    /// No deltas if the speaker has nothing that was asked for.
    Deltas(Claimed, Vec<Delta>),
    Manifest(Vec<Mark>, Box<Manifest>),
    /// No bytes if the snapshot is gone.
    Pages(Span, Vec<u8>),
    /// For the differences that it follows. They are longer, and would hold those up on a thin link.
    Seals(Vec<(MemberId, Seal)>),
    /// For an audit: each such author, the last batch that did, and the snapshot held.
    Findings(Vec<(MemberId, u64, Mark)>),
}
