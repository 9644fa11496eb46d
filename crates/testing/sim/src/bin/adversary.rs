//! Searches for a breach of the promises, or tells the story of one.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use tidewatch_sim::adversary::{Breach, Plan, Search, play, shrink};

/// Sets a searching coalition on simulated fleets. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
struct Options {
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many plans to play.
    #[arg(long, default_value_t = 1000)]
    count: usize,
    /// The size of every fleet, in place of four or seven. Over 25 have relays.
    #[arg(long)]
    founders: Option<usize>,
    /// Stops after this many breaches.
    #[arg(long, default_value_t = 5)]
    breaches: usize,
    /// Where each breach's plan is written.
    #[arg(long, default_value = "out/breaches")]
    out: PathBuf,
    /// Draws every plan afresh, to show what the steering is worth.
    // Off, since the steering is meant to find more. Give it to compare the two, which has not been
    // done: no gain is measured either way. See journal/design/why-the-seeds-missed-them.md.
    #[arg(long)]
    blind: bool,
    /// Reports each breach as it was found, which is quicker.
    // Off, since a short plan is easier to trace. Give it when only the number of breaches matters.
    // The gain was not measured. See journal/design/why-the-seeds-missed-them.md.
    #[arg(long)]
    no_shrink: bool,
    /// Plays the plan in this file, and tells what the nodes made of it.
    #[arg(long)]
    replay: Option<PathBuf>,
}

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let options = Options::parse();
    if let Some(file) = &options.replay {
        return replay(file);
    }
    // A panic is reported as a breach, and would be again at each step of shrinking it.
    std::panic::set_hook(Box::new(|_| {}));
    let (mut search, mut failed, began) = (Search::new(options.seed), 0, Instant::now());
    (search.is_steered, search.founders) = (!options.blind, options.founders);
    while search.played < options.count && failed < options.breaches {
        for breach in search.advance() {
            failed += 1;
            println!("After {} plans and {:.0?}:", search.played, began.elapsed());
            let Breach { plan, violation } =
                if options.no_shrink { breach } else { shrink(breach) };
            let file = options.out.join(format!("{}-{failed}.json", options.seed));
            fs::create_dir_all(&options.out)?;
            fs::write(&file, serde_json::to_string_pretty(&plan)?)?;
            println!("{plan}Then {violation}.\n`--replay {}` plays it.\n", file.display());
        }
    }
    let (played, features, kinds) = (search.played, search.features(), search.kinds().count());
    println!("{failed} of {played} plans made a breach, in {:.0?}", began.elapsed());
    println!("they reached {features} features, and saw {kinds} kinds of message");
    if let Some((settled_in, plan)) = search.slowest() {
        print!("the slowest of the rest settled in {settled_in:.0?}:\n{plan}");
    }
    Ok(ExitCode::from(u8::from(failed > 0)))
}

fn replay(file: &Path) -> Result<ExitCode, Box<dyn Error>> {
    let plan: Plan = serde_json::from_str(&fs::read_to_string(file)?)?;
    let outcome = play(&plan);
    print!("{plan}");
    for (at, change) in &outcome.changes {
        println!("{:7.2} s  {change}", at.as_secs_f64() - outcome.attacked_at.as_secs_f64());
    }
    match &outcome.verdict {
        Ok(settled_in) => println!("The fleet settled in {settled_in:.0?}."),
        Err(violation) => println!("Then {violation}."),
    }
    Ok(ExitCode::from(u8::from(outcome.verdict.is_err())))
}
