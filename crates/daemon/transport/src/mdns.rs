//! Finding members on our LANs, by DNS-SD over multicast DNS (RFC 6762 and 6763).
//!
//! A node announces a tag of its fleet, its number in the roster and each of its addresses, signed. So
//! a stranger can neither crowd out a member's address nor aim dials at another. It can repeat an old
//! announcement, which is only a reason to dial: whoever answers must prove that member's key.
//!
//! A member that has yet to learn of its new key announces itself under a former one. It is dialed too,
//! so that it can be told, but a former key never crowds out the present one.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV6};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mdns_sd::{
    IfKind, Receiver, ResolvedService, Result, ScopedIp, ServiceDaemon, ServiceEvent, ServiceInfo,
};
use tidewatch_fleet::{Crypto, Hash, Member, MemberId, Purpose, Roster, SecretKey, Statement};
use tokio::sync::watch;

use super::sockets::Lan;

const SERVICE: &str = "_tidewatch._udp.local.";
/// A vessel sails off without a goodbye, and is forgotten after this long.
const LIFETIME_S: u32 = 120;
/// The protocol asks ever more seldom, but a vessel can come in range with no sign at either end.
/// So the search begins afresh this often, or less where there are many to share the asking.
const SEARCH_EVERY: Duration = Duration::from_secs(8);
/// Of one member. Past it, the one that was heard longest ago is forgotten.
const SIGHTINGS_MAX: usize = 8;
/// The latest of a member that are tried on an announcement.
const KEYS_MAX: usize = 3;

/// As whom a node announces itself, and whose announcements it believes.
#[derive(Clone)]
pub(super) struct Identity {
    pub crypto: Crypto,
    pub me: MemberId,
    pub key: SecretKey,
    pub roster: watch::Receiver<Arc<Roster>>,
}

pub(super) struct Mdns {
    daemon: ServiceDaemon,
    events: Receiver<ServiceEvent>,
    searched_at: Instant,
    identity: Identity,
    fleet_tag: String,
    lans: Vec<Lan>,
    /// The first to be forgotten first.
    sightings: BTreeMap<MemberId, Vec<Sighting>>,
}

struct Sighting {
    address: SocketAddr,
    service: String,
    is_by_present_key: bool,
}

impl Mdns {
    /// `lans` is not empty.
    pub fn start(identity: &Identity, lans: &[Lan]) -> Result<Mdns> {
        let Identity { crypto, me, key, .. } = identity;
        let daemon = ServiceDaemon::new()?;
        daemon.disable_interface(IfKind::All)?;
        let interfaces = lans.iter().filter_map(|lan| lan.own.interface.clone());
        daemon.enable_interface(Vec::from_iter(interfaces.map(|(name, _)| IfKind::Name(name))))?;
        let mdns = Mdns {
            events: daemon.browse(SERVICE)?,
            daemon,
            searched_at: Instant::now(),
            identity: identity.clone(),
            fleet_tag: hex::encode(&Hash::of("fleet on a LAN", &crypto.fleet()).0[..8]),
            lans: lans.into(),
            sightings: BTreeMap::new(),
        };
        for address in lans.iter().map(|lan| lan.own.address) {
            let name = format!("tidewatch-{:016x}", rand::random::<u64>());
            let signature = crypto.sign(key, Purpose::Addresses, digest(address)).to_string();
            let (host, ip, port) = (format!("{name}.local."), address.ip(), address.port());
            let text = [
                ("fleet", mdns.fleet_tag.clone()),
                ("member", me.0.to_string()),
                ("signature", signature),
            ];
            let mut service = ServiceInfo::new(SERVICE, &name, &host, ip, port, &text[..])?;
            // Nobody else has drawn this name.
            service.set_requires_probe(false);
            service.set_other_ttl(LIFETIME_S)?;
            mdns.daemon.register(service)?;
        }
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
                ServiceEvent::ServiceResolved(service) => {
                    if let Some((member, sighting)) = self.sighting(&service) {
                        let known = self.sightings.entry(member).or_default();
                        known.retain(|it| it.address != sighting.address);
                        known.push(sighting);
                        known.sort_by_key(|it| it.is_by_present_key);
                        known.drain(..known.len().saturating_sub(SIGHTINGS_MAX));
                    }
                }
                ServiceEvent::ServiceRemoved(_, name) => self.sightings.retain(|_, known| {
                    known.retain(|it| it.service != name);
                    !known.is_empty()
                }),
                _ => {}
            }
        }
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
    }

    pub fn nearby(&self) -> Vec<(MemberId, SocketAddr)> {
        let each =
            self.sightings.iter().flat_map(|(id, all)| all.iter().map(|it| (*id, it.address)));
        std::collections::BTreeSet::from_iter(each).into_iter().collect()
    }

    fn sighting(&self, service: &ResolvedService) -> Option<(MemberId, Sighting)> {
        service.get_property_val_str("fleet").filter(|tag| *tag == self.fleet_tag)?;
        let member = MemberId(service.get_property_val_str("member")?.parse().ok()?);
        let signature = service.get_property_val_str("signature")?.parse().ok()?;
        let (roster, purpose) = (self.identity.roster.borrow().clone(), Purpose::Addresses);
        let Member { key: present, former_keys, .. } = roster.active(member)?;
        former_keys.iter().chain([present]).rev().take(KEYS_MAX).find_map(|&key| {
            let is_signed = |&it: &SocketAddr| {
                let statement = Statement { key, purpose, digest: digest(it), signature };
                self.identity.crypto.verify(&statement)
            };
            let mut addresses =
                service.addresses.iter().filter_map(|ip| self.address(ip, service.port));
            let (address, service) = (addresses.find(is_signed)?, service.fullname.clone());
            Some((member, Sighting { address, service, is_by_present_key: key == *present }))
        })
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

fn digest(address: SocketAddr) -> Hash {
    Hash::of("address on a LAN", &(address.ip(), address.port()))
}

impl Drop for Mdns {
    fn drop(&mut self) {
        let _ = self.daemon.shutdown();
    }
}
