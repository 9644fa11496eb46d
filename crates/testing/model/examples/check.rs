//! The checks of `docs/design/safety.md` at larger bounds than the tests use:
//! `cargo run --release -p tidewatch-model --example check -- --from SEED --histories 10000`.

use std::process::ExitCode;

use clap::Parser;
use tidewatch_model::{IN_THE_REPAIRS, IN_THE_RULE, Search, electorate_count};

#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds each search has. The hunt has one for each hundred.
    #[arg(long, default_value_t = 1000)]
    histories: u64,
    /// How many trials in a row may gain nothing before a hunt ends.
    #[arg(long, default_value_t = 3000)]
    trials: u32,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Plant each mistake in turn, and look for it.
    #[arg(long)]
    planted: bool,
    /// Only the searches, or the mistakes, whose name has this in it.
    #[arg(default_value = "")]
    only: String,
}

fn main() -> ExitCode {
    let Options { from, histories, trials, threads, planted, only } = Options::parse();
    let cases = |search| match search {
        Search::Election => 0..electorate_count(),
        Search::Hunt(_) => from..from + histories.div_ceil(100),
        _ if Search::SCRIPTS.contains(&search) => from..from + histories.min(100),
        _ => from..from + histories,
    };
    let mut is_well = true;
    for &(mistake, search, harm) in IN_THE_RULE
        .iter()
        .chain(IN_THE_REPAIRS)
        .filter(|it| planted && format!("{:?}", it.0).contains(&only))
    {
        let found = search.find(mistake, harm, cases(search), threads);
        match found {
            Some(case) => println!("{mistake:?}: {harm:?} in case {case} of {search:?}"),
            None => println!("{mistake:?}: NOT FOUND by {search:?}"),
        }
        is_well &= found.is_some();
    }
    let others = Search::SCRIPTS.into_iter().chain([Search::Election, Search::Hunt(trials)]);
    for search in Search::HISTORIES
        .into_iter()
        .chain(others)
        .filter(|it| !planted && format!("{it:?}").contains(&only))
    {
        let outcome = search.run(None, cases(search), threads);
        match &outcome {
            Ok(tally) => println!("{search:?}: nothing in {:?}. {tally:?}", cases(search)),
            Err((case, violation)) => println!("{search:?}: FAILS with {violation:?} in {case}"),
        }
        is_well &= outcome.is_ok();
    }
    if is_well { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
