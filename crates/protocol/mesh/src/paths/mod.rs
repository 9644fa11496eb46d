//! The ways from this node to another.
//!
//! The roster has one address for each platform, which is only where to look first. Each member signs
//! its own `list`, and the `book` spreads those and keeps their `traces`. `uplinks` says how this node's packets should leave,
//! and `calls` tries the paths that follow from both, within what the `guard` allows.
//!
//! All of it is hearsay that steers dials. Whoever answers must still prove its key.

mod book;
mod calls;
mod guard;
mod list;
mod traces;
mod uplinks;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidewatch_fleet::MemberId;

pub(crate) use self::book::{Book, DIGEST_PARTS, Exchange};
pub use self::calls::is_on_one_machine;
pub(crate) use self::calls::{Calls, Directory, Goal, HOLE_LASTS};
pub(crate) use self::guard::is_remote_host;
pub use self::list::{ADDRESSES_MAX, Address, AddressList};
pub(crate) use self::list::{Version, Whereabouts};
pub use self::traces::SavedAddresses;
pub use self::uplinks::UplinkStatus;
pub(crate) use self::uplinks::{MOVE_TAKES, Uplinks};

/// How packets leave this node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Via {
    /// By its place in the operator's order.
    Uplink(u8),
    Lan,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Path {
    pub via: Via,
    /// Of the far end, as we see it.
    pub address: SocketAddr,
}

/// By the first uplink.
impl From<SocketAddr> for Path {
    fn from(address: SocketAddr) -> Path {
        Path { via: Via::Uplink(0), address }
    }
}

/// To nowhere in particular.
impl Default for Path {
    fn default() -> Path {
        SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0)).into()
    }
}

/// What the machine and the operator say of one uplink.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Uplink {
    /// Those of its interface, with the node's port.
    pub local: Vec<SocketAddr>,
    /// Where the operator says that it takes calls.
    pub stated: Vec<Address>,
    pub is_metered: bool,
    /// The members on our LANs use it too.
    pub is_shared: bool,
}

/// What the transport has learned of the network.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Notice {
    /// In the operator's order. Until this comes there is one, at the roster's address.
    Uplinks(Vec<Uplink>),
    /// All who claim to be members on our LANs. Anyone there can claim it.
    Nearby(Vec<(MemberId, SocketAddr)>),
    /// A neighbour's packets now come from this address.
    Moved(MemberId, SocketAddr),
    /// Whether the path to a neighbour loses full packets, though it passes small ones.
    BlackHole(MemberId, bool),
    /// The answer to an [`Action::Resolve`](crate::Action::Resolve), even if it is empty.
    Resolved(String, Vec<IpAddr>),
    /// At a start, what [`Action::Save`](crate::Action::Save) last gave.
    Remembered(SavedAddresses),
}
