//! The log for people, on standard error. `TIDEWATCH_LOG` says how much of it to write.

use std::io::{self, IsTerminal};
use std::{env, panic, process};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// QUIC, OPC UA and WebAuthn warn of things that any stranger or liar can cause.
const LOG_FILTER: &str = "info,quinn_proto=error,opcua=off,webauthn_rs_core=off";

pub fn start() -> Result<()> {
    let filter = env::var("TIDEWATCH_LOG").unwrap_or_else(|_| LOG_FILTER.into());
    let filter: Targets =
        filter.parse().context("TIDEWATCH_LOG must be like `info,tidewatch=debug`")?;
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // Its way to report a full disk under the log is to panic.
        .log_internal_errors(false);
    Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
}

/// A broken invariant must stop the whole program, not one of its threads.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |broken| {
        report(broken);
        process::abort()
    }));
}
