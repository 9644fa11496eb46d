//! Keeps a liar from aiming the fleet's dials at a third party.
//!
//! A member can list any address, or introduce anyone at any. So a dial to an address that neither
//! the stewards have named nor its member has answered at is charged to whoever named it, to the
//! host, and to its subnet unless a member is known to be there. An answer pays all back. Neither a new
//! list nor a new link does, so in the long run a node makes one vain call in two minutes to any one
//! host or strange subnet, however many liars name it.
//!
//! **A node with no quorum never stops dialing**: whatever is owed, it has a *floor* of one call a
//! second, and of one in four seconds to any one subnet.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tidewatch_fleet::MemberId;

use crate::{Allowance, Pace};

const VAIN_DIALS: Pace = Pace { burst: 24, every: Duration::from_secs(120) };
/// Of those, dials to a member that seems dark. They leave the rest for when it is back.
const VAIN_PROBES: Pace = Pace { burst: 12, ..VAIN_DIALS };
const FLOOR: Pace = Pace { burst: 1, every: Duration::from_secs(1) };
const FLOOR_OF_A_SUBNET: Pace = Pace { burst: 1, every: Duration::from_secs(4) };

/// Who answers for a dial.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    Author(MemberId),
    Introducer(MemberId),
    Host(IpAddr),
    Subnet(IpAddr),
}

#[derive(Debug, Default)]
pub(crate) struct Guard {
    accounts: BTreeMap<Account, Spent>,
    floor: Allowance,
}

#[derive(Debug, Default)]
struct Spent {
    dials: Allowance,
    probes: Allowance,
    floor: Allowance,
}

impl Guard {
    /// Whether the dial may be made. Members are known to be, or to have been, at the `sure` addresses.
    pub fn charge(
        &mut self,
        now: Duration,
        (to, by): (SocketAddr, Account),
        is_dark: bool,
        mut sure: impl Iterator<Item = SocketAddr>,
    ) -> bool {
        self.accounts.retain(|_, it| !it.dials.debt(now).max(it.floor.debt(now)).is_zero());
        let all = [by, host(to), subnet(to)];
        let charged = if sure.any(|it| subnet(it) == subnet(to)) { &all[..2] } else { &all };
        let allows = |it: &Spent| {
            it.dials.has_one(now, VAIN_DIALS) && (!is_dark || it.probes.has_one(now, VAIN_PROBES))
        };
        charged.iter().all(|it| self.accounts.get(it).is_none_or(allows))
            && charged.iter().all(|&account| {
                let it = self.accounts.entry(account).or_default();
                it.dials.take(now, VAIN_DIALS) && (!is_dark || it.probes.take(now, VAIN_PROBES))
            })
    }

    /// Whether a node with no quorum may make a dial that it can't pay for.
    pub fn take_floor(&mut self, now: Duration, to: SocketAddr) -> bool {
        self.floor.has_one(now, FLOOR)
            && self.accounts.entry(subnet(to)).or_default().floor.take(now, FLOOR_OF_A_SUBNET)
            && self.floor.take(now, FLOOR)
    }

    pub fn pay_back(&mut self, (to, by): (SocketAddr, Account)) {
        for account in [by, host(to), subnet(to)] {
            self.accounts.entry(account).and_modify(|it| {
                it.dials.give_back(VAIN_DIALS);
                it.probes.give_back(VAIN_PROBES);
            });
        }
    }
}

/// The least that is routed by itself on the internet.
fn subnet(address: SocketAddr) -> Account {
    Account::Subnet(match address.ip() {
        IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() >> 8 << 8).into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
    })
}

/// One IPv6 host has a whole /64.
fn host(address: SocketAddr) -> Account {
    Account::Host(match address.ip() {
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    })
}

/// Whether it could be one other machine, beyond our own links. Loopback is left to the caller.
pub(crate) fn is_remote_host(address: SocketAddr) -> bool {
    address.port() != 0
        && !address.ip().is_multicast()
        && match address.ip() {
            IpAddr::V4(ip) => ip.octets()[0] != 0 && !ip.is_broadcast() && !ip.is_link_local(),
            IpAddr::V6(ip) => {
                !ip.is_unspecified() && !ip.is_unicast_link_local() && ip.to_ipv4_mapped().is_none()
            }
        }
}

/// Whether it means the same all over the internet.
pub(crate) fn is_public(address: SocketAddr) -> bool {
    let is_private = match address.ip() {
        // The second is the carriers' own range (RFC 6598).
        IpAddr::V4(ip) => ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local(),
    };
    is_remote_host(address) && !address.ip().is_loopback() && !is_private
}
