//! A host's uplinks, addresses and LANs, and which packets they let through.
//!
//! A host begins with one uplink, at its address in the roster. Every other address that it is given
//! ends in its index, so that a dial finds the host with no table.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, trial};
use tidewatch_mesh::{Notice, Path, Uplink, Via};
use tidewatch_weather::Modem;

/// One way. It is long for a LAN, since the hosts can run apart for no longer.
pub(crate) const LAN_DELAY: Duration = Duration::from_millis(20);
/// A NAT lets in answers for so long after the last packet out.
const HOLE_LASTS: Duration = Duration::from_secs(60);
const PORT: u16 = 7400;
/// The first bytes of the addresses of a first uplink that has moved, of a second, and of LANs.
const MOVED: u8 = 11;
const SECOND: u8 = 12;
const LAN: u8 = 10;

/// Either kind lets in only answers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Nat {
    /// All peers see one port.
    Cone,
    /// Each sees another.
    Symmetric,
}

/// The addresses on a packet.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Header {
    pub source: SocketAddr,
    pub target: SocketAddr,
}

impl Header {
    pub fn via(self) -> Via {
        match parts(self.target) {
            Some((LAN, ..)) => Via::Lan,
            Some((SECOND, ..)) => Via::Uplink(1),
            _ => Via::Uplink(0),
        }
    }
}

pub struct Paths {
    /// The first uplink swallows every packet.
    pub is_dish_dead: bool,
    pub lans: BTreeSet<u8>,
    /// The operator says that the members on its LANs use its first uplink too. It keeps a modem of
    /// its own all the same, since hosts run apart.
    pub is_shared: bool,
    /// The operator says that the bytes of its first uplink are dear.
    pub is_metered: bool,
    /// Its node must be started anew to use it.
    pub second_uplink: Option<Modem>,
    /// Those that mDNS would show.
    pub(crate) nearby: Vec<(MemberId, SocketAddr)>,
    host: usize,
    /// Of the first uplink: as the world sees it, and as its interface has it.
    public: SocketAddr,
    local: SocketAddr,
    moves: u8,
    nat: Option<Nat>,
    holes: BTreeMap<SocketAddr, Duration>,
}

impl Paths {
    pub(crate) fn new(host: usize) -> Paths {
        let enrolled = trial::member(host, 0).address.expect("a trial's member has one");
        Paths {
            is_dish_dead: false,
            lans: BTreeSet::new(),
            is_shared: false,
            is_metered: false,
            second_uplink: None,
            nearby: Vec::new(),
            host,
            public: enrolled,
            local: enrolled,
            moves: 0,
            nat: None,
            holes: BTreeMap::new(),
        }
    }

    /// Gives the first uplink another public address. From one NAT to another, nothing shows here.
    pub fn readdress(&mut self, nat: Option<Nat>) {
        self.moves = self.moves % u8::MAX + 1;
        self.public = address(MOVED, self.moves, self.host);
        self.local = if nat.is_some() { address(100, 64, self.host) } else { self.public };
        (self.nat, self.holes) = (nat, BTreeMap::new());
    }

    pub(crate) fn modem<'a>(&'a mut self, via: Via, first: &'a mut Modem) -> Option<&'a mut Modem> {
        match via {
            Via::Uplink(0) => Some(first),
            Via::Uplink(_) => self.second_uplink.as_mut(),
            Via::Lan => None,
        }
    }

    pub(crate) fn lan_address(&self, lan: u8) -> SocketAddr {
        address(LAN, lan, self.host)
    }

    /// All that the transport could tell the node, unless the node would assume as much.
    pub(crate) fn notices(&self) -> Option<[Notice; 2]> {
        let is_plain = self.moves == 0 && !self.is_shared && self.second_uplink.is_none();
        let uplink =
            |local, is_shared| Uplink { local: vec![local], is_shared, ..Uplink::default() };
        (!is_plain || self.is_metered || !self.nearby.is_empty()).then(|| {
            let second = self.second_uplink.iter().map(|_| address(SECOND, 0, self.host));
            let uplinks =
                [Uplink { is_metered: self.is_metered, ..uplink(self.local, self.is_shared) }]
                    .into_iter();
            let uplinks = uplinks.chain(second.map(|it| uplink(it, false))).collect();
            [Notice::Uplinks(uplinks), Notice::Nearby(self.nearby.clone())]
        })
    }

    /// `None` if a packet on that path gets nowhere.
    pub(crate) fn let_out(&mut self, now: Duration, path: Path) -> Option<Header> {
        let target = path.address;
        let source = match (path.via, parts(target)) {
            (Via::Lan, Some((LAN, lan, _))) if self.lans.contains(&lan) => self.lan_address(lan),
            (Via::Lan, _) | (_, Some((LAN, ..))) => return None,
            (Via::Uplink(0), _) if self.is_dish_dead => return None,
            (Via::Uplink(0), _) => {
                self.holes.extend(self.nat.map(|_| (target, now + HOLE_LASTS)));
                self.seen_from(target)
            }
            (Via::Uplink(_), _) => address(SECOND, 0, self.host),
        };
        Some(Header { source, target })
    }

    pub(crate) fn lets_in(&self, now: Duration, Header { source, target }: Header) -> bool {
        let has_hole = || self.holes.get(&source).is_some_and(|until| now < *until);
        match parts(target) {
            Some((LAN, lan, _)) => self.lans.contains(&lan),
            Some((SECOND, ..)) => true,
            _ if self.is_dish_dead => false,
            // It may have come by a detour, and be meant for another's address in the roster.
            None if self.moves == 0 => true,
            _ => target == self.seen_from(source) && (self.nat.is_none() || has_hole()),
        }
    }

    fn seen_from(&self, peer: SocketAddr) -> SocketAddr {
        let port = match self.nat {
            None => PORT,
            Some(Nat::Cone) => 20_000,
            Some(Nat::Symmetric) => {
                let [high, low, ..] = Hash::of("port", &peer).0;
                u16::from_be_bytes([high | 0x80, low])
            }
        };
        SocketAddr::new(self.public.ip(), port)
    }
}

/// Unless the address is one of the roster's.
pub(crate) fn host_at(address: SocketAddr) -> Option<usize> {
    parts(address).map(|(.., host)| host)
}

fn address(kind: u8, number: u8, host: usize) -> SocketAddr {
    let [high, low] = (host as u16).to_be_bytes();
    ([kind, number, high, low], PORT).into()
}

fn parts(address: SocketAddr) -> Option<(u8, u8, usize)> {
    let IpAddr::V4(ip) = address.ip() else { return None };
    let [kind @ (MOVED | SECOND | LAN), number, high, low] = ip.octets() else { return None };
    Some((kind, number, u16::from_be_bytes([high, low]).into()))
}
