//! What the machine's interfaces and the configuration add up to: the uplinks, and the LANs.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use if_addrs::{IfAddr, Interface};
use nix::net::if_::if_nametoindex;
use tidewatch_fleet::Roster;
use tidewatch_mesh::{Uplink, is_on_one_machine};
use tidewatch_storage::folder::{Config, UplinkConfig};

use super::socket::Binding;
use super::sockets::{Lan, Plan};

/// The route to so many platforms is looked up, to tell which interfaces lead to the fleet.
const LANDMARKS: usize = 8;

#[derive(Debug, Clone)]
pub struct Surveyor {
    peer: SocketAddr,
    uplinks: Vec<UplinkConfig>,
    may_stand_by: bool,
    lans: Option<Vec<String>>,
    landmarks: Vec<SocketAddr>,
    /// It stays at its address, and says nothing on any network.
    pub(super) is_on_loopback: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Survey {
    pub plan: Plan,
    pub uplinks: Vec<Uplink>,
}

impl Survey {
    /// The interfaces on which members are looked for.
    pub fn lans(&self) -> Vec<String> {
        let all = self.plan.lans.iter().filter_map(|lan| lan.own.interface.clone());
        let names = std::collections::BTreeSet::from_iter(all.map(|(name, _)| name));
        names.into_iter().collect()
    }
}

impl Surveyor {
    pub fn new(config: &Config, roster: &Roster) -> Surveyor {
        let is_on_loopback = config.peer.ip().is_loopback() || is_on_one_machine(roster);
        let mut platforms = Vec::from_iter(roster.members.iter().filter_map(|it| it.address));
        platforms.retain(|it| !it.ip().is_loopback() && !it.ip().is_unspecified());
        Surveyor {
            peer: config.peer,
            uplinks: config.uplinks(),
            may_stand_by: config.has_default_route_as_standby(),
            lans: config.lans.clone(),
            landmarks: platforms.iter().copied().step_by(1 + platforms.len() / LANDMARKS).collect(),
            is_on_loopback,
        }
    }

    /// Whether `peer` names an address that the machine does not have, so that any will do.
    pub fn has_lost_address(&self) -> bool {
        !self.is_on_loopback && !is_ours(self.peer)
    }

    pub fn has_route(&self, to: SocketAddr) -> bool {
        self.is_on_loopback || source(&to).is_ok()
    }

    pub fn look(&self) -> Survey {
        let mut all = match self.peer.ip().is_loopback() {
            true => Vec::new(),
            false => if_addrs::get_if_addrs().unwrap_or_default(),
        };
        all.sort_by_key(|it| (it.index, it.ip()));
        let mut bindings = Vec::from_iter(self.uplinks.iter().map(|uplink| self.binding(uplink)));
        let uplink = |(config, binding): (&UplinkConfig, &Option<Binding>)| Uplink {
            local: match binding {
                Some(binding) if !binding.address.ip().is_unspecified() => vec![binding.address],
                _ => {
                    let own = all.iter().filter(|it| !it.is_loopback() && !it.is_link_local());
                    let own = own.map(|it| self.lan(it).own);
                    let is_covered =
                        |own: &Binding| binding.as_ref().is_some_and(|it| it.covers(own));
                    own.filter(is_covered).map(|own| own.address).collect()
                }
            },
            stated: config.stated().unwrap_or_default(),
            is_metered: config.metered,
            is_shared: config.shared,
        };
        let mut uplinks = Vec::from_iter(self.uplinks.iter().zip(&bindings).map(uplink));
        if let Some(address) = self.other_way_out(&all) {
            bindings.push(Some(address.into()));
            uplinks.push(Uplink { local: vec![address], stated: Vec::new(), ..uplinks[0].clone() });
        }
        let outward = self.outward(&all);
        let is_lan = |it: &&Interface| match &self.lans {
            _ if self.is_on_loopback || it.is_loopback() || it.is_p2p() || !it.is_oper_up() => {
                false
            }
            Some(named) => named.contains(&it.name),
            None => !outward.iter().any(|out| out.name == it.name || out.is_loopback()),
        };
        let lans = all.iter().filter(is_lan).map(|it| self.lan(it));
        let lans = Vec::from_iter(lans.filter(|lan| is_ours(lan.own.address)));
        // A vessel's Wi-Fi comes and goes, and that is no change of its uplink's address.
        for inward in all.iter().filter(|it| outward.iter().all(|out| out.name != it.name)) {
            uplinks.iter_mut().for_each(|it| it.local.retain(|own| own.ip() != inward.ip()));
        }
        Survey { plan: Plan { uplinks: bindings, lans }, uplinks }
    }

    fn binding(&self, uplink: &UplinkConfig) -> Option<Binding> {
        let anywhere = SocketAddr::from((Ipv4Addr::UNSPECIFIED, self.peer.port()));
        let Some(name) = &uplink.interface else {
            return Some(if self.has_lost_address() { anywhere } else { self.peer }.into());
        };
        let interface = Some((name.clone(), if_nametoindex(&name[..]).ok()?));
        Some(Binding { address: anywhere, interface })
    }

    /// Our address on the interface that leads to the fleet, if `peer` is on one that does not, or under
    /// an IPv6 prefix that the machine has stopped using. It is only a standby, since a rule may route `peer`'s packets by their source.
    fn other_way_out(&self, all: &[Interface]) -> Option<SocketAddr> {
        let interface = |at: &SocketAddr| all.iter().find(|it| it.ip() == at.ip())?.index;
        let own = interface(&self.peer).filter(|_| self.may_stand_by && !self.is_on_loopback)?;
        let is_alike = |it: &&SocketAddr| it.is_ipv4() == self.peer.is_ipv4();
        let remote = self.landmarks.iter().filter(is_alike).filter(|it| interface(it).is_none());
        let mut sources = Vec::from_iter(remote.flat_map(source).map(|it| it.ip()));
        sources.sort_unstable();
        let usual = SocketAddr::new(*sources.get(sources.len() / 2)?, self.peer.port());
        let prefix = |it| if let SocketAddr::V6(it) = it { it.ip().to_bits() >> 64 } else { 0 };
        (interface(&usual)? != own || prefix(usual) != prefix(self.peer)).then_some(usual)
    }

    /// The uplinks, and whatever else leads to the fleet.
    fn outward<'a>(&self, all: &'a [Interface]) -> Vec<&'a Interface> {
        let landmarks = self.landmarks.iter().filter(|_| !self.is_on_loopback);
        let sources = Vec::from_iter(landmarks.flat_map(source).chain([self.peer]));
        let is_outward = |it: &&Interface| {
            sources.iter().any(|source| source.ip() == it.ip())
                || self.uplinks.iter().any(|uplink| uplink.interface.as_ref() == Some(&it.name))
        };
        all.iter().filter(is_outward).collect()
    }

    fn lan(&self, interface: &Interface) -> Lan {
        let index = interface.index.unwrap_or_default();
        let mut address = SocketAddr::new(interface.ip(), self.peer.port());
        if let SocketAddr::V6(address) = &mut address
            && interface.is_link_local()
        {
            address.set_scope_id(index);
        }
        let prefix_bits = match &interface.addr {
            IfAddr::V4(it) => it.prefixlen,
            IfAddr::V6(it) => it.prefixlen,
        };
        Lan {
            own: Binding { address, interface: Some((interface.name.clone(), index)) },
            prefix_bits,
        }
    }
}

/// The address that packets to `to` would leave from. This sends none.
fn source(to: &SocketAddr) -> io::Result<SocketAddr> {
    let socket = match to {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }?;
    socket.connect(to).and_then(|()| socket.local_addr())
}

/// Whether the machine has this address and can use it. A bind alone does not tell, since a host may
/// let programs bind any address. The list of interfaces alone has IPv6 addresses that are still on trial.
pub fn is_ours(mut address: SocketAddr) -> bool {
    address.set_port(0);
    let ip = address.ip().to_canonical();
    let is_missing = |all: Vec<Interface>| all.iter().all(|it| it.ip() != ip);
    let is_absent = |error: io::Error| error.kind() == io::ErrorKind::AddrNotAvailable;
    ip.is_unspecified()
        || ip.is_loopback()
        || !if_addrs::get_if_addrs().is_ok_and(is_missing)
            && !UdpSocket::bind(address).is_err_and(is_absent)
}
