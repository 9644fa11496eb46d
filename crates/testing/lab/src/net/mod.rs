//! Satellite links between ordinary processes, made entirely from outside them.
//!
//! The [`Firewall`] counts each node's packets, drops those that cross a cut, and hands the rest
//! to the [`Emulator`], which holds each one for as long as its [`Link`]s would. Where
//! paths change, the [`wiring`] gives each node a network of its own.

mod emulator;
mod firewall;
pub mod namespace;
mod queue;
mod standalone;
pub mod wiring;

use std::net::SocketAddrV4;

pub use emulator::{Emulator, EmulatorTally, LATE};
pub use firewall::{Direction, Firewall, Traffic};
pub use standalone::emulate_alone;
pub use tidewatch_weather::{Link, Profile, Weather};

/// One address of a node, as the network sees it. Each node's first comes before any other.
#[derive(Clone, Debug)]
pub struct Station {
    pub node: usize,
    /// The station whose modem it uses. An uplink keeps its modem when its address changes.
    pub modem: usize,
    pub address: SocketAddrV4,
    pub link: Link,
    /// Hears only from those that it has lately sent to, as behind a carrier's address translation.
    pub dials_only: bool,
    /// Runs on this machine.
    pub here: bool,
}

impl Station {
    pub fn new(node: usize, address: SocketAddrV4, link: Link, dials_only: bool) -> Self {
        Self { node, modem: node, address, link, dials_only, here: true }
    }
}

/// What tells one station's packets from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Addressing {
    /// Each has an IP address to itself, so nothing it sends can slip past its link.
    Ip,
    /// The same, in a namespace of its own. Packets are routed through this one.
    Routed,
    /// Stations share their machine's address.
    IpAndPort,
}

impl Addressing {
    fn key(self, address: SocketAddrV4) -> SocketAddrV4 {
        match self {
            Self::Ip | Self::Routed => SocketAddrV4::new(*address.ip(), 0),
            Self::IpAndPort => address,
        }
    }
}
