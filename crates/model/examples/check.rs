//! The model checks at larger bounds than the tests use:
//! `cargo run --release -p tidewatch-model --example check`.

use std::process::ExitCode;

use clap::Parser;
use tidewatch_model::{
    Arbiter, Epochs, Flaw, Heads, Report, Restart, Slip, Slot, check, check_in_depth,
};

#[derive(Parser)]
struct Options {
    /// Check fleets of equal weights up to this size.
    #[arg(long, default_value_t = 13)]
    members: usize,
    /// Check every fleet of up to six members with weights up to this.
    #[arg(long, default_value_t = 3)]
    weight: u32,
    /// How many moves the adversary has across a change of roster. Each costs 25 times the last.
    #[arg(long, default_value_t = 3)]
    moves: u8,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Lower the quorum by one, to see the check fail.
    // Off, since it breaks the rule. Give it after changing the model, to show that it can still
    // fail: a fleet of seven then does, with one forker. See journal/design/checking-the-rule.md.
    #[arg(long)]
    weaken_quorum: bool,
}

fn show(what: &str, report: &Report) -> bool {
    let verdict = if report.holds() { "holds" } else { "FAILS" };
    println!("{what}: {verdict} ({} states)", report.states);
    for (promise, run) in &report.broken {
        println!("  not always true that {promise}: {run}");
    }
    for goal in &report.unreached {
        println!("  it never happens that {goal}");
    }
    report.holds()
}

/// Every sorted list of up to `len` weights from 1 to `heaviest`.
fn weightings(len: usize, heaviest: u32) -> Vec<Vec<u32>> {
    let mut all = vec![Vec::new()];
    for last in (1..=heaviest).filter(|_| len > 0) {
        all.extend(weightings(len - 1, last).into_iter().map(|rest| [rest, vec![last]].concat()));
    }
    all
}

/// The forker, which is last, gains weight, is expelled, and loses weight.
fn epochs_hold(options: &Options) -> bool {
    let slip = options.weaken_quorum.then_some(Slip::QuorumOneShort { epoch: 1 });
    let changes = [[[1; 4], [3, 1, 1, 2]], [[1; 4], [1, 1, 1, 0]], [[3, 1, 1, 2], [1; 4]]];
    changes.into_iter().all(|weights| {
        let report = check_in_depth(Epochs::new(weights, options.moves, slip), options.threads);
        show(&format!("epochs of {weights:?}, {} moves", options.moves), &report)
    })
}

fn main() -> ExitCode {
    let options = Options::parse();
    let flaw = options.weaken_quorum.then_some(Flaw::QuorumOneShort);
    let mut fleets: Vec<_> =
        (4..=options.members).map(|n| (vec![1; n - (n - 1) / 3], vec![1; (n - 1) / 3])).collect();
    for forkers in weightings(2, options.weight).into_iter().skip(1) {
        let outweighs =
            |honest: &Vec<u32>| honest.iter().sum::<u32>() > 2 * forkers.iter().sum::<u32>();
        let honest = weightings(6 - forkers.len(), options.weight).into_iter().filter(outweighs);
        fleets.extend(honest.map(|honest| (honest, forkers.clone())));
    }
    let holds =
        fleets.into_iter().all(|(honest, forkers)| {
            let what = format!("one slot, honest {honest:?}, forkers {forkers:?}");
            show(&what, &check(Slot { honest, forkers, flaw }))
        }) && show("heads, 7 candidates", &check(Heads { candidates: 7, arbiter: Arbiter::First }))
            && show(
                "restart, 5 honest and 2 forkers",
                &check(Restart { honest: 5, forkers: 2, rounds: 4, distance: 2 }),
            );
    if epochs_hold(&options) && holds { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
