//! `tidewatch mqtt`: a bridge between a plant's broker and its node.
//!
//! It is a process of its own and an ordinary client of the API, so nothing that a broker sends can
//! stall or stop a voter, and a telemetry token is all the power it has. It keeps no queue. Unsaved
//! messages wait in the broker and unpublished decisions in the order, so it may be killed at any
//! moment. The price is that either direction may repeat itself, and both are built for that.

mod broker;
mod inbound;
pub mod mapping;
pub mod outbound;

use std::convert::Infallible;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use self::mapping::Mapping;
use self::outbound::Bookmark;
use crate::api::{Identity, Status};
use crate::client::{Client, ClientError, Connection};
use crate::folder::tokens::Role;

const RETRY: Duration = Duration::from_secs(1);
const REMIND_EVERY: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("work").required(true).multiple(true))]
pub struct Args {
    /// Save each message under TOPIC/ to the matching key under KEY/. May be repeated.
    #[arg(long, group = "work", value_name = "TOPIC/=KEY/")]
    #[arg(env = "TIDEWATCH_MQTT_MAP", value_delimiter = ',')]
    map: Vec<Mapping>,
    /// Publish final decisions to this topic, in order.
    #[arg(long, group = "work", value_name = "TOPIC", requires = "bookmark")]
    #[arg(env = "TIDEWATCH_MQTT_PUBLISH")]
    publish: Option<String>,
    /// Where to note the last decision published. Without this file, it starts from the first.
    #[arg(long, env = "TIDEWATCH_MQTT_BOOKMARK", value_name = "FILE")]
    bookmark: Option<PathBuf>,
    #[command(flatten)]
    broker: broker::Settings,
    #[command(flatten)]
    connection: Connection,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    crate::logging::start()?;
    let node = &args.connection.client()?;
    let served = wait_for(node)?;
    let Identity { role, .. } = node.get("/v1/whoami")?;
    let broker = &args.broker.for_node(&served.name)?;
    for mapping in &args.map {
        mapping.check(&served.name)?;
        ensure!(role != Role::Viewer, "--map needs a token that may write telemetry");
    }
    let outbound = match (&args.publish, &args.bookmark) {
        (Some(topic), Some(path)) => {
            ensure!(!topic.is_empty() && !topic.contains(['+', '#']), "can't publish to {topic:?}");
            Some((topic, Bookmark::open(path, served.fleet)?))
        }
        _ => None,
    };

    thread::scope(|threads| {
        if let Some((topic, mut bookmark)) = outbound {
            let run = move || outbound::run(node, broker, topic, &mut bookmark);
            threads.spawn(|| for_ever("publishing decisions", run));
        }
        if !args.map.is_empty() {
            for_ever("saving messages", || inbound::run(node, &served.name, broker, &args.map));
        }
    });
    Ok(ExitCode::SUCCESS)
}

/// A node that is down will be back, but one that refuses the token won't change its mind.
fn wait_for(node: &Client) -> Result<Status> {
    let mut told = false;
    loop {
        match node.get("/v1/status") {
            Err(error @ ClientError::NoAnswer { .. }) if !told => {
                tracing::warn!(%error, "waiting for the node");
                told = true;
            }
            Err(ClientError::NoAnswer { .. }) => thread::sleep(RETRY),
            answer => return Ok(answer?),
        }
    }
}

/// Starts `run` afresh after every failure, and logs a lasting one only once a minute.
fn for_ever(what: &str, mut run: impl FnMut() -> Result<Infallible>) {
    let mut told: Option<(String, Instant)> = None;
    loop {
        let Err(error) = run();
        let error = format!("{error:#}");
        if told.as_ref().is_none_or(|(last, at)| *last != error || at.elapsed() >= REMIND_EVERY) {
            tracing::warn!(error, "{what} is held up, and will resume by itself");
            told = Some((error, Instant::now()));
        }
        thread::sleep(RETRY);
    }
}
