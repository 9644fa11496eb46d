//! Tells drawn stories of faults to real replicas, and holds every read to an oracle.
//!
//! ```sh
//! cargo run --profile swarm -p tidewatch-observed --example stories -- FIRST_SEED COUNT [THREADS]
//! cargo run -p tidewatch-observed --example stories -- SEED    # one story, step by step
//! ```

#[path = "../tests/stories/machines.rs"]
mod machines;
#[path = "../tests/stories/oracle.rs"]
mod oracle;
#[path = "../tests/stories/story.rs"]
mod story;

use std::process::ExitCode;
use std::sync::Mutex;
use std::{env, panic, thread};

fn main() -> ExitCode {
    let numbers: Result<Vec<u64>, _> = env::args().skip(1).map(|it| it.parse()).collect();
    let (seeds, threads, is_aloud) = match numbers.as_deref() {
        Ok(&[seed]) => (seed..seed + 1, 1, true),
        Ok(&[first, count]) => (first..first + count, 1, false),
        Ok(&[first, count, threads]) => (first..first + count, threads, false),
        _ => {
            eprintln!("usage: stories SEED, or stories FIRST_SEED COUNT [THREADS]");
            return ExitCode::from(2);
        }
    };
    let (seeds, tally) = (Mutex::new(seeds), Mutex::new(story::Tally::new()));
    let next = || seeds.lock().unwrap().next();
    let tell = |seed| {
        let told = panic::catch_unwind(|| story::tell(seed, is_aloud));
        let counts = told.unwrap_or(Err("it panicked".into())).unwrap_or_else(|why| {
            println!("WRONG in story {seed}: {why}");
            [("WRONG".into(), 1)].into()
        });
        let mut tally = tally.lock().unwrap();
        for (what, count) in counts.into_iter().chain([("stories".into(), 1)]) {
            *tally.entry(what).or_default() += count;
        }
    };
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| std::iter::from_fn(next).for_each(tell));
        }
    });
    let tally = tally.into_inner().unwrap();
    tally.iter().for_each(|(what, count)| println!("{count:>10}  {what}"));
    u8::from(tally.contains_key("WRONG")).into()
}
