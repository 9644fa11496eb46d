//! Runs many seeds of faults, or tells the story of one.

use std::cell::Cell;
use std::hash::Hasher;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use tidewatch_liars::Character;
use tidewatch_sim::{Fleet, Trial, Unhealed, Violation};

/// Runs fleets under faults drawn from seeds. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many to run. With one, its story and its nodes' last states are printed.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Have some members lie, each as a character drawn from those named, or else from all.
    #[arg(long, num_args = 0..)]
    liars: Option<Vec<Character>>,
    /// Also step every clock at once, now and then.
    #[arg(long)]
    glitches: bool,
    /// Print a hash of all that each seed's nodes sent and logged. A refactoring must change none.
    #[arg(long)]
    fingerprints: bool,
    /// Add plants and bridges that come and go, and draw longer faults.
    #[arg(long)]
    isolations: bool,
    /// Leave each fleet a chain, a star or a tree, and never heal it.
    #[arg(long, conflicts_with_all = ["liars", "glitches", "fingerprints", "isolations"])]
    unhealed: bool,
}

thread_local!(static SEED: Cell<u64> = const { Cell::new(0) });

fn main() -> ExitCode {
    let Options { seed, count, liars, glitches, fingerprints, isolations, unhealed } =
        Options::parse();
    let liars = match &liars {
        Some(named) if named.is_empty() => Character::all(),
        named => named.as_deref().unwrap_or_default(),
    };
    // A panic is of no use without its seed.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        println!("seed {}: {}", SEED.get(), panic.to_string().replace('\n', " "));
        if count == 1 {
            report(panic);
        }
    }));

    let draw = if isolations { Trial::with_isolations } else { Trial::new };
    let draw = |seed| if glitches { draw(seed, liars).with_glitches() } else { draw(seed, liars) };
    let began = Instant::now();
    let seeds = (seed..seed + count).par_bridge();
    let mut passed: Vec<(Duration, u64)> = seeds
        .filter_map(|seed| {
            SEED.set(seed);
            let run = || match unhealed {
                true => run_unhealed(seed, count == 1),
                false => run(seed, draw(seed), count == 1, fingerprints),
            };
            let outcome = catch_unwind(run).ok()?;
            Some((outcome.inspect_err(|it| println!("seed {seed}: {it}")).ok()?, seed))
        })
        .collect();
    passed.sort_unstable();
    println!("{} of {count} seeds passed, in {:.0?}", passed.len(), began.elapsed());
    if let Some((slowest, seed)) = passed.last() {
        let [p50, p99] = [50, 99].map(|percent| passed[passed.len() * percent / 100].0);
        println!(
            "settled after the heal in p50 {p50:.1?}, p99 {p99:.1?}, at most {slowest:.1?} (seed {seed})"
        );
    }
    ExitCode::from(u8::from(passed.len() as u64 != count))
}

fn tell_story(story: &str, fleet: &Fleet) {
    print!("{story}");
    let now = fleet.now();
    for host in &fleet.hosts {
        println!("{:7.2} s  host {}: {:?}", now.as_secs_f64(), host.index, host.status(now));
    }
}

fn run_unhealed(seed: u64, tell: bool) -> Result<Duration, Violation> {
    let mut trial = Unhealed::draw(seed);
    let outcome = trial.run();
    if tell {
        tell_story(&trial.story(), &trial.fleet);
    }
    outcome
}

fn run(seed: u64, mut trial: Trial, tell: bool, fingerprint: bool) -> Result<Duration, Violation> {
    let outcome = trial.run();
    if tell {
        tell_story(&trial.story(), &trial.fleet);
    }
    if fingerprint {
        let hosts = trial.fleet.hosts.iter().map(|host| host.fingerprint.finish());
        println!("seed {seed}: fingerprint {:016x}", hosts.fold(0, u64::wrapping_add));
    }
    if trial.was_outrun {
        println!("seed {seed}: outrun by a liar, but kept up with it");
    }
    outcome
}
