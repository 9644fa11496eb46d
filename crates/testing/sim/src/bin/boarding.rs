//! Plays many stories of plants, bridges and people, or tells one.

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use tidewatch_sim::boarding::Story;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_EVERY: u64 = 5000;

/// Holds every "safe to board" to what was truly said. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(default_value_t = 0)]
    seed: u64,
    /// How many to play. With one, all that happens in it is printed, after shrinking if it fails.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Stop once so many have failed.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    breaches: u64,
    /// Shrink only so many of them. Each takes as long as some forty stories.
    #[arg(long, default_value_t = 10)]
    shrink: u64,
    /// Pass over the stories that have a register (false), or those that have none (true).
    #[arg(long)]
    register: Option<bool>,
}

fn main() -> ExitCode {
    let Options { seed, count, breaches, shrink, register } = Options::parse();
    let (began, [held, failed, safe, seconds]) = (Instant::now(), [0; 4].map(AtomicU64::new));
    let sum_up = || {
        println!(
            "{held:?} stories held and {failed:?} failed, in {:.0?}: {safe:?} safe answers in {seconds:?} simulated seconds",
            began.elapsed()
        );
    };
    let seeds = (seed..seed + count).take_while(|_| failed.load(Relaxed) < breaches);
    let stories = seeds.map(Story::drawn).filter(|it| register != Some(!it.has_register));
    stories.par_bridge().for_each(|mut story| {
        let outcome = story.play();
        safe.fetch_add(outcome.safe, Relaxed);
        seconds.fetch_add(outcome.lasted.as_secs(), Relaxed);
        match outcome.breach {
            None if (held.fetch_add(1, Relaxed) + 1).is_multiple_of(PROGRESS_EVERY) => sum_up(),
            None => {}
            Some(breach) if failed.fetch_add(1, Relaxed) < shrink => {
                story = story.shrunk(breach.rule);
                println!("seed {}: {breach}\n  {}", story.seed, story.written());
            }
            Some(breach) => println!("seed {}: {breach}", story.seed),
        }
        if count == 1 {
            let told = story.tell();
            told.lines.iter().for_each(|line| println!("{line}"));
            told.breach.inspect(|breach| println!("{breach}"));
        }
    });
    sum_up();
    ExitCode::from(u8::from(failed.load(Relaxed) > 0))
}
