//! What neighbours tell each other: changes only, so a steady mesh says nothing at all.

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Epoch, MemberSet};

use crate::Capacity;

/// It must travel reliably and in order. The first one on a link accepts that link.
///
/// Every set is bounded by `MEMBERS_MAX` as it is decoded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) terms: Option<Terms>,
    /// Authors grouped by the sender's new distance from them. There are few distinct distances,
    /// so a whole vector is a handful of bitmaps.
    pub(crate) routes: Vec<(Distance, MemberSet)>,
    pub(crate) subscribe: MemberSet,
    pub(crate) unsubscribe: MemberSet,
    /// No former feed is still bringing some of those subscribed to, so the sender has a gap.
    pub lost_feed: bool,
}

/// Where the sender stands on this link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub capacity: Capacity,
    /// The neighbours that share that capacity.
    pub degree: u16,
    /// How far the sender is above its target, or `None` if it can't spare this link.
    pub surplus: Option<u8>,
    /// False while it is catching up, when it can't check others' traffic and so won't pass it on.
    pub relaying: bool,
    /// It is about to hang up, and both ends should move their feeds first.
    pub leaving: bool,
    /// Of the last roster that it knows,
    pub known: Epoch,
    /// and of the last that it can prove.
    pub proven: Epoch,
}

/// The cost picks a route. The hops put an end to one that has become a loop.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Distance {
    pub cost: u16,
    pub hops: u8,
}

impl Distance {
    pub const ZERO: Distance = Distance { cost: 0, hops: 0 };
    pub const NO_ROUTE: Distance = Distance { cost: u16::MAX, hops: u8::MAX };
}
