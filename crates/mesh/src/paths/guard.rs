//! Keeps a liar from aiming the fleet's dials at a third party.
//!
//! A member can list any address, or introduce anyone at any. So a dial to an address that neither
//! the stewards have named nor its member has answered at is charged twice: to whoever named it, and
//! to the host. An answer pays both back. Neither a new list nor a new link does, so in the long run
//! a node makes one vain dial in two minutes to any one host, however many liars name it.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tidewatch_fleet::MemberId;

use super::allowance::{Allowance, Pace};

const VAIN_DIALS: Pace = Pace { burst: 24, every: Duration::from_secs(120) };
/// Dials to a member that seems dark leave the rest for when it is back.
const VAIN_PROBES: Pace = Pace { burst: 12, ..VAIN_DIALS };

/// Who answers for a dial.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Account {
    Author(MemberId),
    Introducer(MemberId),
    Host(IpAddr),
}

#[derive(Debug, Default)]
pub(crate) struct Guard {
    accounts: BTreeMap<Account, Allowance>,
}

impl Guard {
    /// Whether the dial may be made.
    pub fn charge(
        &mut self,
        now: Duration,
        (to, by): (SocketAddr, Account),
        is_dark: bool,
    ) -> bool {
        self.accounts.retain(|_, allowance| !allowance.is_full(now));
        let (both, pace) = ([by, host(to)], if is_dark { VAIN_PROBES } else { VAIN_DIALS });
        both.iter().all(|it| self.accounts.get(it).is_none_or(|it| it.has_one(now, pace)))
            && both.iter().all(|&it| self.accounts.entry(it).or_default().take(now, pace))
    }

    pub fn pay_back(&mut self, (to, by): (SocketAddr, Account)) {
        for account in [by, host(to)] {
            self.accounts.entry(account).and_modify(|it| it.give_back(VAIN_DIALS));
        }
    }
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
