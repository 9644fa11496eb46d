//! Releases that don't exist yet, made up so that an upgrade can be tried before it is needed.
//!
//! Their wire and disk formats invert every byte, so whatever is read in the wrong version is
//! rubbish. Their rules differ only in number: a node without them must stand aside all the same.

use std::process::ExitCode;

use anyhow::Result;
use tidewatch_cli::roll_back;
use tidewatch_host::release::{self, Format, Item, Previous, Release, THIS, Translation};
use tidewatch_server::run;

const fn same_as(format: &Format) -> Format {
    assert!(format.translation.is_none());
    Format { version: format.version, translation: None }
}

const fn after(format: &Format) -> Format {
    let translation = Translation { write: invert, read: |item, bytes| Some(invert(item, bytes)) };
    Format { version: format.version + 1, translation: Some(translation) }
}

fn invert(_: Item, bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

const NEXT: Release = Release {
    name: "next",
    wire: &[after(&THIS.wire[0]), same_as(&THIS.wire[0])],
    disk: &[after(&THIS.disk[0]), same_as(&THIS.disk[0])],
    rules: THIS.rules + 1,
    previous: Some(Previous { disk: THIS.disk[0].version, rules: THIS.rules }),
};

/// It has dropped this release's wire format.
const AFTER_NEXT: Release = Release { name: "after-next", wire: &[after(&THIS.wire[0])], ..NEXT };

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Be the release after that, which can no longer speak to this one.
    // Off, since neighbouring releases must work together. Give it to test how one that is too new
    // is refused. It has no gain to measure. See journal/design/three-versions.md.
    #[arg(long)]
    after_next: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// As `tidewatch run`.
    Run(run::Args),
    /// As `tidewatch roll-back`.
    RollBack(roll_back::Args),
}

pub fn command(args: &Args) -> Result<ExitCode> {
    release::run_as(if args.after_next { &AFTER_NEXT } else { &NEXT });
    match &args.command {
        Command::Run(args) => run::command(args),
        Command::RollBack(args) => roll_back::command(args),
    }
}
