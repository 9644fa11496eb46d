//! What neighbours say to each other. Only a push is unasked; all that can be large is pulled.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet};

use super::enquiry::{Answer, Question};
use crate::state::edition::{Manifest, Mark, Seal};
use crate::state::lineage::Place;
use crate::state::patch::Footing;
use crate::state::stride::Stride;

/// An author's branches that the speaker holds on disk.
pub type Claimed = (MemberId, Vec<Mark>);

pub type RequestId = u32;

/// The most that a request may ask for. A manifest can't be asked in parts, and may take 200 KB.
pub const REPLY_BYTES_MAX: usize = 64 << 10;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To subscribers: fresh strides, and word of what is too old or too much to push.
    Push {
        strides: Vec<Pushed>,
        news: Vec<Claimed>,
        /// Pushes are waiting for the sender's uplink, so a reply would too.
        is_crowded: bool,
    },
    Request(RequestId, Request),
    Reply(RequestId, Reply),
    Question(Question),
    Answer(Answer),
    /// The authors that the sender has no use for pushes of. It replaces the last on this link.
    Mute(MemberSet),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pushed {
    pub stride: Stride,
    /// Whose feeds it flows down, if not its author's.
    pub deputy: Option<MemberId>,
}

impl Message {
    /// One stride, straight from its author.
    pub fn push(stride: impl Into<Stride>) -> Message {
        let strides = vec![Pushed { stride: stride.into(), deputy: None }];
        Message::Push { strides, news: Vec::new(), is_crowded: false }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Probe(Probe),
    /// "Bring me from the editions `held` to one that takes in `place`."
    Want {
        author: MemberId,
        place: Place,
        held: Vec<Seal>,
        by: Means,
    },
    /// Some bytes of these pages, put end to end, of an edition whose manifest was offered.
    Fetch {
        content: Hash,
        pages: Vec<u32>,
        skip: u32,
        bytes: u32,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Means {
    /// Up to `bytes` of runs or of a patch, and pages if neither will do. A patch can't come in
    /// parts, so it is of no use above `patch_bytes_max`.
    Strides {
        footing: Option<Footing>,
        bytes: u32,
        patch_bytes_max: u32,
    },
    Pages,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub salt: u64,
    /// The authors whose exact editions are in the fingerprints. For the rest, only their streams.
    pub quiet: MemberSet,
    pub fingerprints: Vec<[u8; 4]>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The groups of authors whose fingerprints differ, and always what is held of the asker's own.
    Differences(Vec<Claimed>),
    Strides {
        strides: Vec<Stride>,
        more: More,
        marks: Vec<Mark>,
    },
    Manifest(Box<Manifest>, Vec<Mark>),
    Bytes(Vec<u8>),
    Nothing,
    /// The author can't afford another copy just now. Its deputy will soon have this much.
    Busy(Vec<Mark>),
}

/// The strides that did not fit a reply: the first of them, and all together.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct More {
    pub next_bytes: u32,
    pub all_bytes: u32,
}
