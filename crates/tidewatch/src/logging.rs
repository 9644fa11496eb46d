//! The log for people, on standard error. `TIDEWATCH_LOG` says how much of it to write.

use std::cell::Cell;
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

thread_local! {
    static WILL_OUTLIVE: Cell<bool> = const { Cell::new(false) };
}

/// A broken invariant must stop the whole program, not one of its threads.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |broken| {
        report(broken);
        if !WILL_OUTLIVE.get() {
            process::abort()
        }
    }));
}

/// The one exception, for a library that panics on a stranger's bytes. `None` if it did.
pub fn outlive_panics<T>(attempt: impl FnOnce() -> T) -> Option<T> {
    let before = WILL_OUTLIVE.replace(true);
    let outcome = panic::catch_unwind(panic::AssertUnwindSafe(attempt));
    WILL_OUTLIVE.set(before);
    outcome.ok()
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;
    use std::thread;

    use rustix::process::{Resource, Rlimit, Signal, setrlimit};

    use super::*;

    #[test]
    fn a_panic_on_any_thread_ends_the_program_unless_it_was_allowed_for() {
        if env::var_os("TIDEWATCH_TEST_PANICS").is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            abort_on_panic();
            let panics = || {
                outlive_panics(|| panic!("allowed for"));
                panic!("a broken invariant")
            };
            _ = thread::spawn(panics).join();
            return;
        }
        let mut itself = process::Command::new(env::current_exe().unwrap());
        itself.args(["--nocapture", "a_panic_on_any_thread"]).env("TIDEWATCH_TEST_PANICS", "1");
        let ended = itself.output().unwrap();
        assert_eq!(ended.status.signal(), Some(Signal::ABORT.as_raw()));
        assert!(String::from_utf8_lossy(&ended.stderr).contains("a broken invariant"));
    }
}
