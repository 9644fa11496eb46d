//! A network namespace for each node, so that its interfaces and addresses can change under it.
//!
//! The lab's own namespace is the sky, and routes between the nodes' uplinks. A node has `up1`,
//! perhaps `up2`, a port on each LAN that it joins, and `plant` for its API. It has only the routes
//! that DHCP would give it, and no node forwards a packet for another.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::process::Command;
use std::thread;

use anyhow::{Context, Result, anyhow};
use rayon::prelude::*;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use serde::{Deserialize, Serialize};

use crate::system::{IP, NFT, NSENTER, Tool};

/// Each address has a block of its own in 198.18.0.0/15, which stands for the public internet.
pub const ADDRESSES_MAX: usize = 127;
pub const NODES_MAX: usize = 1_000;
/// The far end of every uplink.
const PROVIDER: &str = "169.254.0.1";
const CLIENTS: &str = "10.1.0.1";
/// Of both ends of every cable but a LAN's. The kernel has one small table for all that ARP learns
/// in any namespace, and a fleet would overflow it.
const MAC: &str = "02:00:00:00:00:01";

const SKY_RULES: &str = r#"table ip sky {
    set dead { type ifname; }
    chain up {
        type filter hook prerouting priority raw - 1;
        iifname @dead drop
        iifname "sky*" fib saddr . iif oif missing drop
    }
    chain down {
        type filter hook forward priority filter - 1;
        oifname @dead drop
        iifname "plant*" drop
        oifname "plant*" drop
    }
    chain quiet { type filter hook output priority filter; meta l4proto icmp drop; }
}"#;

/// What can happen to a node's paths. No node is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rewiring {
    /// Counted from one. A dead uplink swallows packets, and its interface stays up.
    Uplink {
        number: usize,
        works: bool,
    },
    Lan {
        number: usize,
        joined: bool,
    },
    /// The first uplink gets another public address. Behind NAT, its interface shows nothing of it.
    Readdress,
    /// The first uplink goes behind a carrier's NAT, with another public address.
    Nat(Mapping),
}

/// How a NAT picks its outer port. Either kind lets in only answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mapping {
    /// One for each socket, so that two nodes behind it can meet if they are introduced.
    #[default]
    Cone,
    /// One for each peer, so that they can't.
    Symmetric,
}

impl Rewiring {
    pub fn changes_address(self) -> bool {
        matches!(self, Self::Readdress | Self::Nat(_))
    }
}

/// That of a node's first uplink, once it has changed so many times.
pub fn first_address(node: usize, changes: usize) -> Ipv4Addr {
    numbered(Ipv4Addr::from_bits(0xc612_0000 + ((changes as u32) << 10)), node)
}

pub fn second_address(node: usize) -> Ipv4Addr {
    first_address(node, ADDRESSES_MAX)
}

pub fn api_address(node: usize) -> Ipv4Addr {
    numbered(Ipv4Addr::new(10, 2, 0, 0), node)
}

pub fn numbered(network: Ipv4Addr, node: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(network.to_bits() + (node / 250 * 256 + node % 250 + 1) as u32)
}

pub struct Wiring {
    sites: Vec<Site>,
    lans: BTreeSet<usize>,
}

/// One node's namespace, which lasts as long as this does.
struct Site {
    node: usize,
    namespace: File,
    address_changes: usize,
    nat: Option<Mapping>,
    ports: BTreeSet<usize>,
}

/// The way into a node's namespace.
pub struct Entrance(String);

impl Entrance {
    /// The program takes the place of `nsenter`, and so has its process id.
    pub fn around(&self, inner: &Command) -> Command {
        let mut command = NSENTER.command();
        command.arg(format!("--net={}", self.0)).arg(inner.get_program()).args(inner.get_args());
        command
    }
}

impl Wiring {
    pub fn lay(nodes: usize, with_second_uplinks: &[usize]) -> Result<Self> {
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        NFT.run(&["-f", "-"], SKY_RULES)?;
        sky(&format!("address add {CLIENTS} dev lo"))?;
        let site = |node| Site::build(node, with_second_uplinks.contains(&node));
        let sites = (0..nodes).into_par_iter().map(site).collect::<Result<_>>()?;
        Ok(Self { sites, lans: BTreeSet::new() })
    }

    pub fn entrance(&self, node: usize) -> Entrance {
        self.sites[node].entrance()
    }

    pub fn apply(&mut self, rewiring: Rewiring, nodes: &[usize]) -> Result<()> {
        let hit = self.sites.par_iter_mut().filter(|site| nodes.contains(&site.node));
        match rewiring {
            Rewiring::Uplink { number, works } => {
                let cables = nodes.iter().map(|node| format!("\"sky{node}u{number}\""));
                let elements =
                    format!("element ip sky dead {{ {} }}", Vec::from_iter(cables).join(","));
                // Only what is there can be deleted.
                let undoing = if works { format!("delete {elements}") } else { String::new() };
                NFT.run(&["-f", "-"], &format!("add {elements}\n{undoing}\n")).map(drop)
            }
            Rewiring::Lan { number, joined } => {
                if self.lans.insert(number) {
                    sky(&format!("link add lan{number} up type bridge mcast_snooping 0"))?;
                }
                hit.try_for_each(|site| site.plug(number, joined))
            }
            Rewiring::Readdress => hit.try_for_each(|site| site.readdress(site.nat)),
            Rewiring::Nat(mapping) => hit.try_for_each(|site| site.readdress(Some(mapping))),
        }
    }
}

impl Site {
    fn build(node: usize, has_second_uplink: bool) -> Result<Self> {
        let namespace = new_namespace().context("cannot make a network namespace")?;
        let site = Self { node, namespace, address_changes: 0, nat: None, ports: BTreeSet::new() };
        let (mut outer, mut inner) = (String::new(), "link set lo up\n".to_owned());
        let mut cable = |theirs: String, ours: &str, address, far_end, route: String| {
            outer += &format!(
                "link add {theirs} address {MAC} type veth peer {ours} address {MAC} netns {}
                link set {theirs} addrgenmode none
                link set {theirs} up
                {}",
                site.entrance().0,
                route_to(address, &theirs)
            );
            inner += &format!(
                "link set {ours} addrgenmode none gso_max_segs 1
                link set {ours} up
                address add {address} dev {ours}
                neighbour add {far_end} lladdr {MAC} dev {ours}
                route add {route} dev {ours}\n"
            );
        };
        cable(format!("plant{node}"), "plant", api_address(node), CLIENTS, CLIENTS.into());
        let second = has_second_uplink.then(|| second_address(node));
        for (address, number) in [first_address(node, 0)].into_iter().chain(second).zip(1..) {
            let route = format!("default via {PROVIDER} onlink metric {number}");
            cable(format!("sky{node}u{number}"), &format!("up{number}"), address, PROVIDER, route);
        }
        sky(&outer)?;
        site.ip(&inner)?;
        Ok(site)
    }

    fn plug(&mut self, lan: usize, joined: bool) -> Result<()> {
        let (port, Entrance(namespace)) = (format!("lan{lan}n{}", self.node), self.entrance());
        if self.ports.insert(lan) {
            sky(&format!(
                "link add {port} master lan{lan} type veth peer lan{lan} netns {namespace}"
            ))?;
        }
        sky(&format!("link set {port} {}", if joined { "up" } else { "down" }))?;
        let address = numbered(Ipv4Addr::new(192, 168, 4 * lan as u8, 0), self.node);
        self.ip(&match joined {
            true => {
                format!("link set lan{lan} up\naddress replace {address}/22 brd + dev lan{lan}")
            }
            false => format!("address flush dev lan{lan} scope global"),
        })
    }

    fn readdress(&mut self, nat: Option<Mapping>) -> Result<()> {
        let old = first_address(self.node, self.address_changes);
        self.address_changes += 1;
        let new = first_address(self.node, self.address_changes);
        sky(&format!("{}route delete {old}", route_to(new, &format!("sky{}u1", self.node))))?;
        let inner = numbered(Ipv4Addr::new(100, 64, 0, 0), self.node);
        if let Some(mapping) = nat {
            let random = if mapping == Mapping::Symmetric { "fully-random" } else { "" };
            // In a new zone, the NAT has forgotten every flow.
            let zone = format!("ct zone set {}", self.address_changes);
            let rules = format!(
                "table ip carrier
                flush table ip carrier
                table ip carrier {{
                    chain coming {{ type filter hook prerouting priority raw; iifname up1 {zone}; }}
                    chain going {{ type filter hook output priority raw; oifname up1 {zone}; }}
                    chain translating {{
                        type nat hook postrouting priority srcnat;
                        ip saddr {inner} meta l4proto udp snat to {new}:20000-60000 {random}
                    }}
                }}\n"
            );
            self.run(&NFT, &["-f", "-"], &rules)?;
        }
        if std::mem::replace(&mut self.nat, nat).is_none() {
            let own = if nat.is_some() { inner } else { new };
            self.ip(&format!("address add {own} dev up1\naddress delete {old}/32 dev up1"))?;
        }
        Ok(())
    }

    fn entrance(&self) -> Entrance {
        Entrance(format!("/proc/{}/fd/{}", std::process::id(), self.namespace.as_raw_fd()))
    }

    fn ip(&self, batch: &str) -> Result<()> {
        self.run(&IP, &["-batch", "-"], batch)
    }

    fn run(&self, tool: &Tool, arguments: &[&str], input: &str) -> Result<()> {
        tool.finish(self.entrance().around(tool.command().args(arguments)), input).map(drop)
    }
}

fn sky(batch: &str) -> Result<()> {
    IP.run(&["-batch", "-"], batch).map(drop)
}

fn route_to(address: Ipv4Addr, cable: &str) -> String {
    format!("neighbour add {address} lladdr {MAC} dev {cable}\nroute add {address} dev {cable}\n")
}

fn new_namespace() -> Result<File> {
    let make = || {
        // SAFETY: only unsharing the table of files is unsafe, and this keeps it.
        #[allow(unsafe_code)]
        unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "0")?;
        // As systemd sets it. The strict filter drops all that comes by a second uplink.
        fs::write("/proc/sys/net/ipv4/conf/all/rp_filter", "2")?;
        Ok(File::open("/proc/thread-self/ns/net")?)
    };
    thread::spawn(make).join().map_err(|_| anyhow!("its thread panicked"))?
}
