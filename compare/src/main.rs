//! Runs Tidewatch or `aleph-bft` on the simulator's links under one load, and prints a table's row.

mod aleph;
mod tidewatch;

use std::time::Duration;

use clap::{Parser, Subcommand};
use tidewatch_sim::Profile;
use tidewatch_sim::figures::spread;

/// Every member is a platform. Vessels cannot reach one another, and `aleph-bft` needs them to.
const LINKS: Profile = Profile::GEO;
const PROPOSALS_MINUTE: u32 = 200;
/// How long a run goes on after its window. A proposal still pending counts for this long.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Trial {
    #[arg(long)]
    members: usize,
    #[arg(long, default_value_t = 15)]
    warm_up_s: u32,
    /// Proposals made in this long are timed.
    #[arg(long, default_value_t = 60)]
    window_s: u32,
    /// Of the links and the load. `aleph-bft` draws its own randomness besides.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[command(subcommand)]
    contender: Contender,
}

#[derive(Subcommand, Debug)]
enum Contender {
    /// In its default configuration.
    Tidewatch,
    Aleph(aleph::Tuning),
}

struct Outcome {
    /// To final at the proposer.
    waits: Vec<Duration>,
    /// By all members together, during `span`.
    bytes_sent: u64,
    span: Duration,
}

fn main() {
    let trial = Trial::parse();
    let Outcome { waits, bytes_sent, span } = match &trial.contender {
        Contender::Tidewatch => tidewatch::run(&trial).expect("no promise is broken"),
        Contender::Aleph(tuning) => aleph::run(&trial, tuning),
    };
    let Trial { members, contender, .. } = trial;
    let kbit_s = bytes_sent as f64 * 0.008 / span.as_secs_f64() / members as f64;
    println!("| {members} | {contender:?} | {} | {kbit_s:.0} kbit/s |", spread(waits));
}
