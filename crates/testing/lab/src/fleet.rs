//! A fleet's folder, as `tidewatch fleet init` writes it, and the program that runs its nodes.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use tidewatch_ledger::trial::{self, Phone};

use crate::fault::Action;
use crate::net::{Addressing, Station, wiring};
use crate::scenario::{Plan, address_changes};

const FIRST_PEER_PORT: u16 = 7400;
const FIRST_API_PORT: u16 = 9400;

/// Few enough that crews meet on a turbine by chance, on both sides of a cut too.
pub const TURBINES: usize = 1_500;
pub const CREWS: usize = 400;
pub const PEOPLE: usize = 3_000;
/// For each platform at which crews board. The register has a turbine and a crew for each boarding.
pub const BOARDINGS_MAX: usize = 200;
/// In the whole fleet. The register has a turbine, a crew and a technician for each.
pub const WHOLE_WAITS_MAX: usize = 400;

/// The `tidewatch` program under test.
#[derive(Clone, Debug)]
pub struct Program(PathBuf);

impl Program {
    /// The one given, or else the one beside this program.
    pub fn find(given: Option<PathBuf>) -> Result<Self> {
        let path = given.unwrap_or(env::current_exe()?.with_file_name("tidewatch"));
        ensure!(
            path.is_file(),
            "{} is missing. Build it: cargo build --release --workspace",
            path.display()
        );
        Ok(Self(path.canonicalize()?))
    }

    pub fn command(&self) -> Command {
        Command::new(&self.0)
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub dir: PathBuf,
    pub peer: SocketAddrV4,
    pub api: SocketAddrV4,
    pub token: String,
    pub vessel: bool,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Fleet {
    pub genesis: PathBuf,
    pub nodes: Vec<Node>,
}

impl Fleet {
    /// Founds a fleet for the plan, dealt out among `machines`. With no machines, each node gets
    /// addresses of its own.
    pub fn found(
        program: &Program,
        dir: &Path,
        plan: &Plan,
        vessels: usize,
        register: bool,
        machines: &[Ipv4Addr],
    ) -> Result<Self> {
        let links = &plan.links;
        let addresses = |node: usize| {
            let (peer, api, slot) = match node.checked_div(machines.len()) {
                Some(slot) => {
                    (machines[node % machines.len()], machines[node % machines.len()], slot)
                }
                None if plan.network.is_some() => {
                    (wiring::first_address(node, 0), wiring::api_address(node), 0)
                }
                None => {
                    let own = |net| wiring::numbered(Ipv4Addr::new(127, net, 0, 0), node);
                    (own(1), own(2), 0)
                }
            };
            json!({
                "peer": SocketAddrV4::new(peer, FIRST_PEER_PORT + slot as u16),
                "api": SocketAddrV4::new(api, FIRST_API_PORT + slot as u16),
            })
        };
        let list = tempfile::NamedTempFile::new()?;
        serde_json::to_writer(&list, &(0..links.len()).map(addresses).collect::<Vec<_>>())?;
        let mut init = program.command();
        init.args(["fleet", "init"]).arg(dir).arg("--addresses").arg(list.path());
        init.args(["--nodes", &links.len().to_string(), "--vessels", &vessels.to_string()]);
        let rows = tempfile::tempdir()?;
        if register {
            write_register(rows.path(), plan, links.len() - vessels)?;
            init.arg("--register").arg(rows.path()).args(["--domain", trial::DOMAIN]);
            init.args(["--signing-origin", trial::SIGNING_ORIGIN]);
        }
        let output = init.output().context("cannot start `tidewatch`")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`tidewatch fleet init` failed: {}", complaint.trim());

        let fleet = Self::read(dir)?;
        fleet.nodes.iter().enumerate().try_for_each(|(index, node)| node.configure(index, plan))?;
        Ok(fleet)
    }

    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join("fleet.json");
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(&path)?)?);
        let mut fleet = read().with_context(|| format!("cannot read {}", path.display()))?;
        fleet.genesis = dir.join(&fleet.genesis);
        fleet.nodes.iter_mut().for_each(|node| node.dir = dir.join(&node.dir));
        Ok(fleet)
    }

    /// For each node, its machine's number, counted from zero in order of first mention.
    pub fn machines(&self) -> Vec<usize> {
        let mut seen = Vec::new();
        let number = |node: &Node| {
            seen.iter().position(|ip| ip == node.peer.ip()).unwrap_or_else(|| {
                seen.push(*node.peer.ip());
                seen.len() - 1
            })
        };
        self.nodes.iter().map(number).collect()
    }

    /// The nodes at `machine` are here; with no machine, all are.
    pub fn stations(&self, plan: &Plan, machine: Option<IpAddr>) -> (Vec<Station>, Addressing) {
        let station = |(index, node): (usize, &Node)| Station {
            here: machine.is_none_or(|machine| machine == *node.peer.ip()),
            ..Station::new(index, node.peer, plan.links[index], node.vessel)
        };
        let mut stations: Vec<_> = self.nodes.iter().enumerate().map(station).collect();
        let Some(network) = &plan.network else {
            let addressing = if machine.is_some() { Addressing::IpAndPort } else { Addressing::Ip };
            return (stations, addressing);
        };
        for first in stations.clone() {
            let (node, at) = (first.node, |ip| SocketAddrV4::new(ip, first.address.port()));
            for changes in 1..=address_changes(&plan.faults, node) {
                let address = at(wiring::first_address(node, changes));
                stations.push(Station { address, ..first });
            }
            if network.with_second_uplinks.contains(&node) {
                let (address, modem) = (at(wiring::second_address(node)), stations.len());
                let link = network.second_link.link(first.dials_only);
                stations.push(Station { address, modem, link, ..first });
            }
        }
        (stations, Addressing::Routed)
    }
}

/// Each boarding at a platform has a turbine and a crew of its own, and both have this name.
pub fn boarding_name(platform: usize, boarding: usize) -> String {
    format!("B{platform}n{boarding}")
}

/// The name of a timed crew, of its turbine and of its technician, and that turbine's platform.
pub fn whole_wait_name(number: usize, platforms: usize) -> (String, usize) {
    (format!("w{number}"), number % platforms)
}

fn write_register(dir: &Path, plan: &Plan, platforms: usize) -> Result<()> {
    let all = trial::register(TURBINES, CREWS, PEOPLE);
    let write =
        |file, header: &str, rows: String| fs::write(dir.join(file), format!("{header}\n{rows}"));
    let boardings = plan.boarded.iter().flat_map(|&platform| {
        (0..BOARDINGS_MAX).map(move |boarding| (platform, boarding_name(platform, boarding)))
    });
    let is_timed = plan.phases.iter().any(|phase| phase.load.boardings_per_minute > 0.0);
    let timed = (0..WHOLE_WAITS_MAX).filter(|_| is_timed).map(|it| whole_wait_name(it, platforms));
    let boardings = boardings.chain(timed.clone().map(|(name, at)| (at, name)));
    let turbines = (all.turbines.iter().map(|it| format!("{},54,6,none\n", it.name)))
        .chain(boardings.clone().map(|(at, name)| format!("{name},54,6,p{:03}\n", at + 1)));
    write("turbines.csv", "name,latitude,longitude,platform", turbines.collect())?;
    let crews = all.crews.iter().map(|it| it.name.clone()).chain(boardings.map(|(_, name)| name));
    write("crews.csv", "name,vessel", crews.map(|name| name + ",none\n").collect())?;
    let people = all.people.iter().filter_map(|it| {
        Some(format!("{},{},supervisor,,{}\n", it.name, it.full_name, it.key.as_ref()?))
    });
    let technicians = timed
        .map(|(name, _)| format!("{name},{name},technician,{name},{}\n", Phone::of(&name).key()));
    Ok(write("people.csv", "name,full_name,role,crew,key", people.chain(technicians).collect())?)
}

impl Node {
    /// A node is told which uplinks it has, and nothing about their rates or the run.
    fn configure(&self, index: usize, plan: &Plan) -> Result<()> {
        let path = self.dir.join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path)?.parse()?;
        if !self.api.ip().is_loopback() {
            config.insert("allow_plain_http".into(), true.into());
        }
        if let Some(network) = &plan.network {
            config.insert("peer".into(), format!("0.0.0.0:{}", self.peer.port()).into());
            let mut faults = plan.faults.iter().map(|(_, fault)| fault);
            let shared = faults.any(|it| it.action == Action::ShareUplink && it.hits(index));
            if network.with_second_uplinks.contains(&index) {
                config.extend(toml::toml! {
                    uplink = [{ interface = "up1", shared = shared }, { interface = "up2" }]
                });
            } else if shared {
                config.insert("shared".into(), true.into());
            }
        } else {
            // Nodes of one machine would meet on its other interfaces, and bypass the emulator.
            config.extend(toml::toml! { lans = [] });
        }
        Ok(fs::write(path, config.to_string())?)
    }
}
