//! The commands that talk to a running node, and those that look after its folder.

/// Stands in for the standard macro throughout this crate. That one panics if standard error is a full disk or a
/// closed pipe, and a note that nobody can read must not stop a command.
macro_rules! eprintln {
    ($($words:tt)*) => {
        $crate::print::note(format_args!($($words)*))
    };
}

pub mod alarms;
pub mod backup;
mod board;
pub mod decide;
pub mod declaring;
pub mod doctor;
mod health;
pub mod init;
pub mod keystore;
mod lockouts;
pub mod membership;
pub mod muster;
pub mod notify;
pub mod observed;
mod paths;
pub mod permit;
pub mod print;
pub mod read;
pub mod register;
pub mod roll_back;
pub mod signing;
pub mod stops;
pub mod token;
mod what_if;
pub mod work;

use std::process::ExitCode;
use std::time::Duration;

use tidewatch_client::Connection;

/// Before a node that could not answer is asked again.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// What every command that talks to a node takes.
#[derive(Debug, Clone, clap::Args)]
pub struct Common {
    /// Print the API's JSON, one document on each line.
    // Off, since people read the output. Give it in scripts, for a form that is stable. The gain
    // was not measured. It has no journal entry.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub connection: Connection,
}

pub fn completions(
    shell: clap_complete::Shell,
    mut cli: clap::Command,
) -> anyhow::Result<ExitCode> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut cli, "tidewatch", &mut script);
    print::line(String::from_utf8(script)?.trim_end());
    Ok(ExitCode::SUCCESS)
}
