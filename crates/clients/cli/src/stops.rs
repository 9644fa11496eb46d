//! `tidewatch stop-work` and `tidewatch resume`.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewatch_api_types::{Lockouts, Outcome, Record, Stop};
use tidewatch_client::Client;
use tidewatch_fleet::Hash;

use crate::decide::{EXIT_CODES, Terms};
use crate::print;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// End boarding and dispatches in a group or the whole fleet, until a controller resumes work.
    #[command(after_help = EXIT_CODES)]
    StopWork {
        #[command(flatten)]
        area: Area,
        #[command(flatten)]
        terms: Terms,
    },
    /// End stops of work. It takes a controller.
    #[command(after_help = EXIT_CODES)]
    Resume {
        /// The stops' ids, as `tidewatch lockouts` shows them.
        #[arg(required = true)]
        stops: Vec<String>,
        #[command(flatten)]
        terms: Terms,
    },
}

#[derive(Debug, clap::Args)]
#[group(required = true, multiple = false)]
pub struct Area {
    /// Stop work in the whole fleet.
    // Off, so that a forgotten --group does not stop the fleet. It picks what is meant, and has no gain to
    // measure. See journal/design/stops-and-groups-for-users.md.
    #[arg(long)]
    all: bool,
    /// Stop work in these groups of the register. Each group gets a stop of its own.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    group: Vec<String>,
}

pub fn command(command: &Command) -> Result<ExitCode> {
    match command {
        Command::StopWork { area, terms } => {
            print::go_on_unread();
            let stop = |terms: &Terms, group: Option<&String>| {
                terms.propose(|_, _| Ok(json!({"kind": "stop_work", "group": group}).into()))
            };
            let outcome = match &area.group[..] {
                [] => stop(terms, None),
                groups => terms.for_each(groups, |terms, index| stop(terms, groups.get(index))),
            };
            if !outcome.as_ref().is_ok_and(|code| *code == ExitCode::SUCCESS) {
                eprintln!("{USE_THE_RADIO}");
            }
            outcome
        }
        Command::Resume { stops, terms } => terms.for_each(stops, |terms, index| {
            terms.propose(|_, _| Ok(json!({"kind": "resume", "stop": stops[index]}).into()))
        }),
    }
}

pub(crate) const USE_THE_RADIO: &str =
    "Other nodes may still give permits: stop the crews by radio, and stop work at another node.";

pub(crate) fn line(stop: &Stop) -> String {
    let (since, id) = (print::time(stop.since), print::short(stop.id));
    let end = match stop.pending {
        true => format!("Stop {id} is PENDING, so other nodes may not have it."),
        false => format!("A controller can end it: tidewatch resume {id}"),
    };
    format!("{} Since {since}. {end}", stop.in_words())
}

/// A record stays final after a `resume`, and a repeated idempotency key gives that record again.
pub(crate) fn ensure_it_stands(client: &Client, record: &Record) -> Result<()> {
    if record.kind == "stop_work" && record.status == Outcome::Final {
        let Lockouts { stops, position, .. } = client
            .get("/v1/lockouts?stale=true")
            .context("whether that stop still stands is unknown")?;
        ensure!(
            Some(position) < record.position || stops.iter().any(|it| it.id == record.id),
            "a controller has ended that stop since, so it stops NOTHING now. Stop work again, with a new \
             --idempotency-key or none"
        );
    }
    Ok(())
}

/// For whoever is about to sign a `resume`: what it ends, and what it leaves.
pub(crate) fn before_resuming(client: &Client, id: Hash) -> Result<Vec<String>> {
    let Lockouts { stops, .. } = client.get("/v1/lockouts?stale=true")?;
    let told = |stop: &Stop| {
        let fate = if stop.id == id { "This ENDS" } else { "This leaves" };
        let (id, since) = (print::short(stop.id), print::time(stop.since));
        format!("{fate} stop {id} of {since}: {}", stop.in_words())
    };
    Ok(stops.iter().map(told).collect())
}
