//! The ways from this node to another.

#[expect(dead_code)]
mod list;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidewatch_fleet::MemberId;

pub use self::list::{Address, AddressList};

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
    Remembered(Vec<AddressList>),
}
