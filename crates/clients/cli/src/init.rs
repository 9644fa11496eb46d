//! `tidewatch fleet init`: writes a trial fleet.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use tidewatch_fleet::MEMBERS_MAX;
use tidewatch_host::files;
use tidewatch_storage::folder::register::Source;
use tidewatch_storage::folder::trial::{self, Addresses, Rates};

use super::print;

#[derive(Debug, Clone, clap::Args)]
pub struct Args {
    /// A new or empty folder.
    dir: PathBuf,
    /// How many members, vessels included.
    #[arg(long)]
    nodes: usize,
    /// How many of the members are vessels, which only dial out. The last members are the vessels.
    #[arg(long, default_value_t = 0)]
    vessels: usize,
    /// A JSON list with one {"peer": "ip:port", "api": "ip:port"} for each node.
    #[arg(long, value_name = "FILE")]
    addresses: Option<PathBuf>,
    #[command(flatten)]
    rates: Rates,
    #[command(flatten)]
    source: Source,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    ensure!((1..=MEMBERS_MAX).contains(&args.nodes), "--nodes must be from 1 to {MEMBERS_MAX}");
    let addresses: Vec<Addresses> = match &args.addresses {
        None => (0..args.nodes).map(Addresses::loopback).collect(),
        Some(path) => files::read_json(path, "a list of addresses")?,
    };
    ensure!(
        addresses.len() == args.nodes,
        "--addresses lists {} nodes, but --nodes is {}",
        addresses.len(),
        args.nodes
    );
    let manifest =
        trial::fleet_with(&args.dir, &addresses, args.vessels, args.rates, args.source.read()?)?;
    print::line(format!(
        "Wrote a fleet of {} to {}. Start each node like this:",
        args.nodes,
        args.dir.display()
    ));
    print::line(format!(
        "  tidewatch run --dir {}",
        args.dir.join(&manifest.nodes[0].dir).display()
    ));
    Ok(ExitCode::SUCCESS)
}
