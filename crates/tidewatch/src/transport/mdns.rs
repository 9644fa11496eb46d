//! Finding members on our LANs, by DNS-SD over multicast DNS (RFC 6762 and 6763).
//!
//! A node announces a tag of its fleet, its number in the roster and its address. Anyone on the LAN
//! can read that, or say the same, so it is only a reason to dial: whoever answers must prove that
//! member's key. An address outside the LAN's own subnet is not passed on.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV6};
use std::time::{Duration, Instant};

use mdns_sd::{
    IfKind, Receiver, ResolvedService, Result, ScopedIp, ServiceDaemon, ServiceEvent, ServiceInfo,
};
use tidewatch_fleet::{Hash, MemberId};

use super::sockets::Lan;

const SERVICE: &str = "_tidewatch._udp.local.";
/// A vessel sails off without a goodbye, and is forgotten after this long.
const LIFETIME_S: u32 = 120;
/// The protocol asks ever more seldom, but a vessel can come in range with no sign at either end.
/// So the search begins afresh this often, or less where there are many to share the asking.
const SEARCH_EVERY: Duration = Duration::from_secs(8);
const SIGHTINGS_MAX: usize = 512;

pub(super) struct Mdns {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    searched_at: Instant,
    fleet_tag: String,
    lans: Vec<Lan>,
    /// By the name of the service.
    sightings: BTreeMap<String, (MemberId, Vec<SocketAddr>)>,
}

impl Mdns {
    /// `lans` is not empty.
    pub fn start((fleet, me): (Hash, MemberId), lans: &[Lan]) -> Result<Mdns> {
        let daemon = ServiceDaemon::new()?;
        daemon.disable_interface(IfKind::All)?;
        let interfaces = lans.iter().filter_map(|lan| lan.own.interface.clone());
        daemon.enable_interface(Vec::from_iter(interfaces.map(|(name, _)| IfKind::Name(name))))?;
        let mdns = Mdns {
            events: daemon.browse(SERVICE)?,
            daemon,
            searched_at: Instant::now(),
            fleet_tag: hex::encode(&Hash::of("fleet on a LAN", &fleet).0[..8]),
            lans: lans.into(),
            sightings: BTreeMap::new(),
        };
        let name = format!("tidewatch-{:016x}", rand::random::<u64>());
        let ips = Vec::from_iter(lans.iter().map(|lan| lan.own.address.ip()));
        let (host, port) = (format!("{name}.local."), lans[0].own.address.port());
        let text = [("fleet", mdns.fleet_tag.clone()), ("member", me.0.to_string())];
        let mut service = ServiceInfo::new(SERVICE, &name, &host, &ips[..], port, &text[..])?;
        // Nobody else has drawn this name.
        service.set_requires_probe(false);
        service.set_other_ttl(LIFETIME_S)?;
        mdns.daemon.register(service)?;
        Ok(mdns)
    }

    /// Takes in what is heard for this long.
    pub fn listen(&mut self, span: Duration) {
        let until = Instant::now() + span;
        if self.searched_at.elapsed() >= SEARCH_EVERY * (1 + self.sightings.len() as u32 / 4)
            && let Ok(events) = self.daemon.browse(SERVICE)
        {
            (self.events, self.searched_at) = (events, Instant::now());
        }
        while Instant::now() < until
            && let Ok(event) = self.events.recv_deadline(until)
        {
            match event {
                ServiceEvent::ServiceResolved(service) if self.sightings.len() < SIGHTINGS_MAX => {
                    let sighting = self.sighting(&service);
                    self.sightings.extend(sighting.map(|it| (service.fullname, it)));
                }
                ServiceEvent::ServiceRemoved(_, name) => drop(self.sightings.remove(&name)),
                _ => {}
            }
        }
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
    }

    pub fn nearby(&self) -> Vec<(MemberId, SocketAddr)> {
        let each = self.sightings.values().flat_map(|(id, all)| all.iter().map(|&it| (*id, it)));
        std::collections::BTreeSet::from_iter(each).into_iter().collect()
    }

    fn sighting(&self, service: &ResolvedService) -> Option<(MemberId, Vec<SocketAddr>)> {
        service.get_property_val_str("fleet").filter(|tag| *tag == self.fleet_tag)?;
        let member = MemberId(service.get_property_val_str("member")?.parse().ok()?);
        let addresses = service.addresses.iter().filter_map(|ip| self.address(ip, service.port));
        Some((member, addresses.collect()))
    }

    /// `None` unless it is on the LAN where it was heard, or a stranger on the Wi-Fi could aim our
    /// dials at the plant's network.
    fn address(&self, ip: &ScopedIp, port: u16) -> Option<SocketAddr> {
        let heard_on = match ip {
            ScopedIp::V4(ip) => ip.interface_ids(),
            ScopedIp::V6(ip) => std::slice::from_ref(ip.scope_id()),
            _ => &[],
        };
        let address = match ip {
            ScopedIp::V6(ip) if ip.addr().is_unicast_link_local() => {
                SocketAddrV6::new(*ip.addr(), port, 0, ip.scope_id().index).into()
            }
            ip => SocketAddr::new(ip.to_ip_addr(), port),
        };
        let holders = self.lans.iter().filter(|lan| lan.contains(address));
        let mut interfaces = holders.filter_map(|lan| lan.own.interface.as_ref());
        interfaces.any(|(_, index)| heard_on.iter().any(|it| it.index == *index)).then_some(address)
    }
}

impl Drop for Mdns {
    fn drop(&mut self) {
        let _ = self.daemon.shutdown();
    }
}
