//! The links alone, for a check that wants its own nodes, faults and clients.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;

use super::{Addressing, Emulator, Firewall, Link, Profile, Station, Weather};

#[derive(Deserialize)]
struct Listed {
    peer: SocketAddrV4,
    vessel: bool,
    up_kbit: u64,
    down_kbit: u64,
}

/// A line of standard input.
#[derive(Deserialize)]
struct Fade {
    /// By their places in the list.
    nodes: Vec<usize>,
    to: Weather,
}

/// Prints a line once the links are up, and the emulator's tally when standard input ends.
pub fn emulate_alone(list: &Path, machine: Ipv4Addr) -> Result<()> {
    let read = || anyhow::Ok(serde_json::from_slice::<Vec<Listed>>(&fs::read(list)?)?);
    let listed = read().with_context(|| format!("cannot read {}", list.display()))?;
    ensure!(listed.iter().all(|n| n.up_kbit > 0 && n.down_kbit > 0), "a rate must be above zero");
    let station = |(node, Listed { peer, vessel, up_kbit, down_kbit })| {
        let link = Link { up_kbit, down_kbit, ..Profile::Geo.link(vessel) };
        Station { here: *peer.ip() == machine, ..Station::new(node, peer, link, vessel) }
    };
    let stations: Vec<_> = listed.into_iter().enumerate().map(station).collect();
    ensure!(stations.iter().any(|s| s.here), "the list has no node at this machine's address");

    let emulator = Emulator::start(&stations, Addressing::IpAndPort, rand::random())?;
    let _firewall = Firewall::install(&stations, Addressing::IpAndPort, emulator.queues())?;
    emulator.measure_lag();
    println!("ready");
    for line in io::stdin().lines() {
        let Fade { nodes, to } = serde_json::from_str(&line?).context("cannot read a fade")?;
        ensure!(nodes.iter().all(|&node| node < stations.len()), "a fade names an unknown node");
        to.mistake().map_or(Ok(()), |mistake| Err(anyhow!(mistake)))?;
        nodes.into_iter().for_each(|node| emulator.fade(node, to));
    }
    println!("{}", serde_json::to_string(&emulator.stop()?)?);
    Ok(())
}
