//! A member's own, signed word on where it can be called.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{
    Crypto, Hash, MemberId, PublicKey, Purpose, SecretKey, Signature, Statement, without_zone,
};

/// Three uplinks, each with IPv4 and IPv6.
pub const ADDRESSES_MAX: usize = 6;
/// Far less than DNS allows, since every node keeps every member's list.
const NAME_BYTES_MAX: usize = 100;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Address {
    Ip(SocketAddr),
    /// A host name and a port.
    Name(String, u16),
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Address, String> {
        let name = || {
            let (name, port) = text.rsplit_once(':')?;
            Some(Address::Name(name.to_ascii_lowercase(), port.parse().ok()?))
        };
        let address = text.parse().ok().map(without_zone).map(Address::Ip).or_else(name);
        address.filter(Address::is_sound).ok_or_else(|| {
            format!(
                "{text:?} is no address to be called at. Give a host name of up to \
                 {NAME_BYTES_MAX} letters or an IP address, and a port, as in \"p17.example.net:7400\""
            )
        })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Address::Ip(address) => address.fmt(to),
            Address::Name(name, port) => write!(to, "{name}:{port}"),
        }
    }
}

impl Address {
    fn is_sound(&self) -> bool {
        match self {
            Address::Ip(address) => address.port() != 0 && !address.ip().is_unspecified(),
            Address::Name(name, port) => {
                let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"-_.".contains(&it);
                *port != 0
                    && name.len() <= NAME_BYTES_MAX
                    && name.bytes().all(is_allowed)
                    && name.bytes().any(|it| it.is_ascii_alphabetic())
            }
        }
    }
}

/// Where to call a member. The default says that the roster's address is all there is to know.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    /// Of the uplink that it uses,
    pub in_use: Vec<Address>,
    /// and of those that it would move to.
    pub standby: Vec<Address>,
    /// A call gets through only if the member calls back at the same time.
    pub is_behind_nat: bool,
}

impl Whereabouts {
    pub fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.in_use.iter().chain(&self.standby)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.addresses().filter_map(|address| match address {
            Address::Name(name, _) => Some(&name[..]),
            Address::Ip(_) => None,
        })
    }
}

/// Of two lists by one member, the higher wins. No clock has a part in it.
pub(crate) type Version = u64;

/// As it travels and is saved, so as yet unchecked.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressList {
    pub(crate) author: MemberId,
    pub(crate) version: Version,
    pub(crate) whereabouts: Whereabouts,
    signature: Signature,
}

impl AddressList {
    pub(crate) fn sign(
        (crypto, key): &(Crypto, SecretKey),
        author: MemberId,
        version: Version,
        whereabouts: Whereabouts,
    ) -> AddressList {
        let signature = crypto.sign(key, Purpose::Addresses, digest(author, version, &whereabouts));
        AddressList { author, version, whereabouts, signature }
    }

    /// What must hold for it to be believed. `None` if it is malformed.
    pub(crate) fn statement(&self, key: PublicKey) -> Option<Statement> {
        let addresses = || self.whereabouts.addresses();
        let is_sound = addresses().count() <= ADDRESSES_MAX && addresses().all(Address::is_sound);
        is_sound.then(|| Statement {
            key,
            purpose: Purpose::Addresses,
            digest: digest(self.author, self.version, &self.whereabouts),
            signature: self.signature,
        })
    }
}

fn digest(author: MemberId, version: Version, whereabouts: &Whereabouts) -> Hash {
    Hash::of("addresses", &(author, version, whereabouts))
}
