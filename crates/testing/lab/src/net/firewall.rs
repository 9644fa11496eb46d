//! The nftables rules that count packets, cut links and feed the emulator.
//!
//! Packets are cut and queued where they arrive. A drop on the way out would fail the sender's
//! system call, and a queue there would fill its socket; a satellite does neither.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::SocketAddrV4;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Addressing, Station};
use crate::system::{IPTABLES, NFT};

const TABLE: &str = "ip tidewatch_lab";
/// Marks the packets that the emulator must see.
const MARK: &str = "0x7d1e";

/// Which packets a cut drops, seen from the sides that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Direction {
    #[default]
    Both,
    /// They hear the others, but are not heard.
    Mute,
    /// They are heard, but hear nothing from the others.
    Deaf,
}

/// Running totals for one node, IP and UDP headers included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    pub bytes_out: u64,
    pub bytes_in: u64,
    pub packets_out: u64,
    pub packets_in: u64,
}

/// Its rules are removed when it is dropped.
pub struct Firewall {
    stations: Vec<Station>,
    addressing: Addressing,
    queues: u16,
}

impl Firewall {
    pub fn install(stations: &[Station], addressing: Addressing, queues: u16) -> Result<Self> {
        let firewall = Self { stations: stations.to_vec(), addressing, queues };
        NFT.run(&["-f", "-"], &firewall.rules())?;
        firewall.queue_rules("-A")?;
        Ok(firewall)
    }

    /// Separates each side from all other nodes. It replaces the last cut; no sides is a heal.
    pub fn cut(&self, sides: &[Vec<usize>], direction: Direction) -> Result<()> {
        let (from, to) = (self.end("s"), self.end("d"));
        let mut rules = format!("flush chain {TABLE} cut\n");
        for side in sides.iter().filter(|side| !side.is_empty()) {
            let side = self.elements(|station| side.contains(&station.node));
            if direction != Direction::Deaf {
                writeln!(rules, "add rule {TABLE} cut {from} {side} {to} != {side} drop")?;
            }
            if direction != Direction::Mute {
                writeln!(rules, "add rule {TABLE} cut {to} {side} {from} != {side} drop")?;
            }
        }
        NFT.run(&["-f", "-"], &rules).map(drop)
    }

    /// One for each node; zero for those on other machines.
    pub fn traffic(&self) -> Result<Vec<Traffic>> {
        let (sent, received) = (self.counters("sent")?, self.counters("received")?);
        let mut nodes = Vec::new();
        for &Station { node, address, .. } in &self.stations {
            let key = self.addressing.key(address);
            let (bytes_out, packets_out) = sent.get(&key).copied().unwrap_or_default();
            let (bytes_in, packets_in) = received.get(&key).copied().unwrap_or_default();
            nodes.resize(nodes.len().max(node + 1), Traffic::default());
            nodes[node].bytes_out += bytes_out;
            nodes[node].bytes_in += bytes_in;
            nodes[node].packets_out += packets_out;
            nodes[node].packets_in += packets_in;
        }
        Ok(nodes)
    }

    fn counters(&self, set: &str) -> Result<HashMap<SocketAddrV4, (u64, u64)>> {
        let listing: Value =
            serde_json::from_str(&NFT.run(&["-j", &format!("list set {TABLE} {set}")], "")?)?;
        let counter = |element: &Value| {
            let (key, counter) = (&element["elem"]["val"], &element["elem"]["counter"]);
            let ip = key.as_str().or(key["concat"][0].as_str())?.parse().ok()?;
            let address = SocketAddrV4::new(ip, key["concat"][1].as_u64().unwrap_or(0) as u16);
            Some((address, (counter["bytes"].as_u64()?, counter["packets"].as_u64()?)))
        };
        let elements = listing["nftables"][1]["set"]["elem"].as_array();
        elements
            .and_then(|elements| elements.iter().map(counter).collect())
            .context("nft listed its counters in an unknown form")
    }

    fn rules(&self) -> String {
        let (from, to) = (self.end("s"), self.end("d"));
        let key = match self.addressing {
            Addressing::Ip | Addressing::Routed => "ipv4_addr",
            Addressing::IpAndPort => "ipv4_addr . inet_service",
        };
        let (leaving, arrived) = match self.addressing {
            Addressing::Routed => ("prerouting", "forward"),
            Addressing::Ip | Addressing::IpAndPort => ("output", "input"),
        };
        let those = |wanted: fn(&Station) -> bool| {
            if !self.stations.iter().any(wanted) {
                return String::new();
            }
            format!("elements = {};", self.elements(wanted))
        };
        let (here, elsewhere) = (those(|s| s.here), those(|s| !s.here));
        let dial_only = those(|s| s.here && s.dials_only);
        format!(
            "table {TABLE}
            delete table {TABLE}
            table {TABLE} {{
                set here {{ type {key}; {here} }}
                set elsewhere {{ type {key}; {elsewhere} }}
                set sent {{ type {key}; counter; {here} }}
                set received {{ type {key}; counter; {here} }}
                set dial_only {{ type {key}; {dial_only} }}
                set dialled {{ type {key} . {key}; size 262144; flags dynamic, timeout; timeout 2m; }}
                chain cut {{ }}
                chain leaving {{
                    type filter hook {leaving} priority raw;
                    {from} @dial_only update @dialled {{ {from} . {to} }}
                    {to} @elsewhere {from} @here meta mark set {MARK}
                }}
                chain left {{
                    type filter hook postrouting priority filter;
                    {to} @elsewhere {from} @sent
                }}
                chain arriving {{
                    type filter hook prerouting priority raw;
                    {to} @here goto link
                }}
                chain link {{
                    meta l4proto icmp drop
                    {from} @sent
                    jump cut
                    {to} @dial_only {to} . {from} != @dialled drop
                    meta mark set {MARK}
                }}
                chain arrived {{
                    type filter hook {arrived} priority filter;
                    {to} @received
                }}
            }}
            "
        )
    }

    /// Not every kernel has nftables' own `queue`, so this one step goes through iptables.
    fn queue_rules(&self, verb: &str) -> Result<()> {
        let last = self.queues - 1;
        for chain in ["PREROUTING", "OUTPUT"] {
            let rule = format!(
                "-t mangle {verb} {chain} -m mark --mark {MARK} -j NFQUEUE --queue-balance 0:{last}"
            );
            IPTABLES.run(&rule.split(' ').collect::<Vec<_>>(), "")?;
        }
        Ok(())
    }

    /// The expression for a packet's source (`s`) or destination (`d`).
    fn end(&self, end: &str) -> String {
        match self.addressing {
            Addressing::Ip | Addressing::Routed => format!("ip {end}addr"),
            Addressing::IpAndPort => format!("ip {end}addr . udp {end}port"),
        }
    }

    fn elements(&self, wanted: impl Fn(&Station) -> bool) -> String {
        let element = |Station { address, .. }: &Station| match self.addressing {
            Addressing::Ip | Addressing::Routed => address.ip().to_string(),
            Addressing::IpAndPort => format!("{} . {}", address.ip(), address.port()),
        };
        let stations = self.stations.iter().filter(|station| wanted(station));
        format!("{{ {} }}", stations.map(element).collect::<Vec<_>>().join(", "))
    }
}

impl Drop for Firewall {
    fn drop(&mut self) {
        let table = NFT.run(&[&format!("delete table {TABLE}")], "").map(drop);
        if let Err(error) = table.and(self.queue_rules("-D")) {
            eprintln!("tidewatch-lab: could not remove its firewall rules: {error:#}");
        }
    }
}
