//! What neighbours tell each other: changes only, so a steady mesh says nothing at all.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Epoch, MemberId, MemberSet};

use crate::paths::{DIGEST_PARTS, Version};
use crate::{AddressList, Capacity};

/// It must travel reliably and in order. The first one on a link accepts that link.
///
/// Every set is bounded by `MEMBERS_MAX` as it is decoded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) terms: Option<Terms>,
    pub(crate) reach: Option<Box<Reach>>,
    pub(crate) remarks: Vec<Remark>,
}

/// Of addresses, calls and routes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Remark {
    /// Where the receiver's packets come from.
    SeenAt(SocketAddr),
    /// Of the sender's lists of addresses, if it has any.
    Digest(Option<Box<[u32; DIGEST_PARTS]>>),
    Offers(Vec<(MemberId, Version)>),
    Wants(MemberSet),
    Lists(Vec<AddressList>),
    /// Tell this neighbour of yours to call me.
    Introduce(MemberId),
    /// Call this member, whom I see at this address.
    Call(MemberId, Option<SocketAddr>),
    /// Who has entered or left each set of the sender's reach. Wire format 10 lacks it.
    Rerouted(Box<Reach>),
}

/// Where the sender stands on this link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub capacity: Capacity,
    /// How far the sender is above its target, or `None` if it can't spare this link.
    pub surplus: Option<u8>,
    /// False while it is catching up, when it can't check others' traffic and so won't pass it on.
    pub relaying: bool,
    /// It is about to hang up, and both ends should move their feeds first.
    pub leaving: bool,
    /// Between it and the sky, if it knows a way there. Over nought, it is carried.
    pub lan_hops: Option<u8>,
    /// It has links by an uplink that the members on its LANs use too, and so could be their gateway.
    pub shares_uplink: bool,
    /// Of the last roster that it knows,
    pub known: Epoch,
    /// and of the last that it can prove.
    pub proven: Epoch,
}

impl Terms {
    pub fn is_carried(self) -> bool {
        self.lan_hops > Some(0)
    }
}

/// Whom the sender can pass on.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reach {
    pub neighbours: MemberSet,
    /// With the neighbours, so that it is nearly always everyone, and short to write.
    pub within_two: MemberSet,
    /// Those that reach the sky through it, by any number of LAN hops.
    pub carried: MemberSet,
}

impl Reach {
    /// Gives the changes between two reaches, or else the reach that changes lead to.
    pub fn toggled(&self, other: &Reach) -> Reach {
        Reach {
            neighbours: self.neighbours.symmetric_difference(&other.neighbours),
            within_two: self.within_two.symmetric_difference(&other.within_two),
            carried: self.carried.symmetric_difference(&other.carried),
        }
    }
}
