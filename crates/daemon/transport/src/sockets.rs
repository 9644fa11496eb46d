//! The node's sockets: one for each uplink, and one for each address on a LAN that none of those covers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tidewatch_host::meters::Meters;
use tidewatch_mesh::{Path, Via};
use tracing::warn;

use super::socket::{Binding, Socket};

/// A node with an address of one family dials those of the other from here.
const ANY_PORT: Binding =
    Binding { address: SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0), interface: None };

/// Which there should be.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Plan {
    /// `None` while its interface is missing.
    pub(super) uplinks: Vec<Option<Binding>>,
    pub(super) lans: Vec<Lan>,
}

impl From<SocketAddr> for Plan {
    fn from(address: SocketAddr) -> Plan {
        Plan { uplinks: vec![Some(address.into())], lans: Vec::new() }
    }
}

/// One address of ours on a LAN, and its subnet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Lan {
    pub own: Binding,
    pub prefix_bits: u8,
}

impl Lan {
    pub fn contains(&self, other: SocketAddr) -> bool {
        let zone = |it| if let SocketAddr::V6(it) = it { it.scope_id() } else { 0 };
        let common_bits = match (self.own.address.ip(), other.ip()) {
            (IpAddr::V4(a), IpAddr::V4(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            (IpAddr::V6(a), IpAddr::V6(b)) => (a.to_bits() ^ b.to_bits()).leading_zeros(),
            _ => return false,
        };
        common_bits >= self.prefix_bits.into() && zone(self.own.address) == zone(other)
    }
}

pub(super) struct Sockets {
    pub open: Vec<(Via, Socket)>,
    lans: Vec<Lan>,
    meters: Arc<Meters>,
}

impl Sockets {
    pub fn bind(plan: &Plan, meters: Arc<Meters>) -> io::Result<Sockets> {
        let mut sockets = Sockets { open: Vec::new(), lans: Vec::new(), meters };
        sockets.follow(plan).map(|()| sockets)
    }

    /// Opens all that it can, and fails if an uplink's is not among them.
    pub fn follow(&mut self, plan: &Plan) -> io::Result<()> {
        let uplinks = (0..).map(Via::Uplink).zip(&plan.uplinks);
        let mut wanted = Vec::from_iter(uplinks.filter_map(|(via, it)| Some((via, it.as_ref()?))));
        for Lan { own, .. } in &plan.lans {
            if !wanted.iter().any(|(_, binding)| binding.covers(own)) {
                wanted.push((Via::Lan, own));
            }
        }
        self.lans.clone_from(&plan.lans);
        self.open
            .retain(|(via, it)| it.binding == ANY_PORT || wanted.contains(&(*via, &it.binding)));
        wanted.retain(|(_, binding)| self.open.iter().all(|(_, it)| it.binding != **binding));
        let mut outcome = Ok(());
        for (via, binding) in wanted {
            match Socket::bind(binding.clone(), self.meters.clone()) {
                Ok(socket) => self.open.push((via, socket)),
                Err(error) if via == Via::Lan => warn!("can't use {}: {error}", binding.address),
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// Whether there is a socket to dial by, or one can be opened.
    pub fn prepare(&mut self, path: Path) -> bool {
        let mut own = self.open.iter().filter(|(via, _)| *via == path.via && *via != Via::Lan);
        if self.on(path).is_none()
            && own.next_back().is_some_and(|(_, it)| !it.binding.address.ip().is_unspecified())
        {
            self.open.extend(Socket::bind(ANY_PORT, self.meters.clone()).map(|it| (path.via, it)));
        }
        self.on(path).is_some()
    }

    pub fn on(&self, path: Path) -> Option<&Socket> {
        let leads_there = |(via, socket): &&(Via, Socket)| match path.via {
            Via::Lan => self.is_on_lan_of(socket, path.address),
            uplink => *via == uplink && socket.can_reach(path.address),
        };
        self.open.iter().find(leads_there).map(|(_, socket)| socket)
    }

    /// A new socket that differs from the path's usual one only in its port. There is none for a path
    /// that stays on this machine, since no router lies on it.
    pub fn fresh_port(&self, path: Path) -> Option<Socket> {
        let (mut binding, to) = (self.on(path)?.binding.clone(), path.address.ip());
        if to.is_loopback() || to == binding.address.ip() {
            return None;
        }
        binding.address.set_port(0);
        Socket::bind(binding, self.meters.clone()).ok()
    }

    /// No data plan pays for what a LAN carries.
    pub fn note_packet(&self, via: Via, bytes: usize) {
        if via == Via::Lan {
            self.meters.lan_bytes.add(bytes as u64);
            self.meters.lan_packets.add(1);
        }
    }

    /// Of a packet that came to the socket at `at`.
    pub fn path(&self, at: usize, address: SocketAddr) -> Path {
        let (via, socket) = &self.open[at];
        Path { via: if self.is_on_lan_of(socket, address) { Via::Lan } else { *via }, address }
    }

    fn is_on_lan_of(&self, socket: &Socket, address: SocketAddr) -> bool {
        self.lans.iter().any(|lan| lan.contains(address) && socket.binding.covers(&lan.own))
    }
}
