//! Satellite links between ordinary processes, made entirely from outside them.
//!
//! The [`Firewall`] counts each node's packets, drops those that cross a cut, and hands the rest
//! to the [`Emulator`], which holds each one for as long as its [`Link`]s would.

mod emulator;
mod firewall;
pub mod namespace;
mod queue;
mod standalone;

use std::net::SocketAddrV4;

pub use emulator::{Emulator, EmulatorTally, LATE};
pub use firewall::{Direction, Firewall, Traffic};
pub use standalone::emulate_alone;
pub use tidewatch_weather::{Link, Profile, Weather};

/// One node, as the network sees it.
#[derive(Clone, Debug)]
pub struct Station {
    pub address: SocketAddrV4,
    pub link: Link,
    /// Hears only from those that it has lately sent to, as behind a carrier's address translation.
    pub dials_only: bool,
    /// Runs on this machine.
    pub here: bool,
}

/// What tells one station's packets from another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Addressing {
    /// Each has an IP address to itself, so nothing it sends can slip past its link.
    Ip,
    /// Stations share their machine's address.
    IpAndPort,
}

impl Addressing {
    fn key(self, address: SocketAddrV4) -> SocketAddrV4 {
        match self {
            Self::Ip => SocketAddrV4::new(*address.ip(), 0),
            Self::IpAndPort => address,
        }
    }
}
