//! The log for people, on standard error. `TIDEWATCH_LOG` says how much of it to write.
//!
//! Standard error may be a pipe that nobody reads, or a file on a disk that hangs. So no thread that
//! logs waits for it. Lines queue for a thread of their own, and are dropped once too many wait.

use std::cell::Cell;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};
use std::{env, panic, process, thread};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// QUIC, OPC UA and WebAuthn warn of things that any stranger or liar can cause.
const LOG_FILTER: &str = "info,quinn_proto=error,opcua=off,webauthn_rs_core=off";

/// Hours of an ordinary log, in under a megabyte.
const LINES_QUEUED_MAX: usize = 4096;
const FLUSH_WAIT_MAX: Duration = Duration::from_secs(1);

static UNWRITTEN: AtomicUsize = AtomicUsize::new(0);
static DROPPED: AtomicUsize = AtomicUsize::new(0);

/// The program should [`flush`] before it ends.
pub fn start() -> Result<()> {
    let filter = env::var("TIDEWATCH_LOG").unwrap_or_else(|_| LOG_FILTER.into());
    let filter: Targets =
        filter.parse().context("TIDEWATCH_LOG must be like `info,tidewatch=debug`")?;
    let (queue, queued) = mpsc::sync_channel(LINES_QUEUED_MAX);
    thread::Builder::new().name("logging".into()).spawn(move || write_out(&queued))?;
    let lines = tracing_subscriber::fmt::layer()
        .with_writer(move || Queue(queue.clone()))
        .with_ansi(io::stderr().is_terminal())
        .with_target(false)
        // Its way to report a full disk under the log is to panic.
        .log_internal_errors(false);
    Ok(tracing_subscriber::registry().with(lines).with(filter).try_init()?)
}

/// Gives what has been logged a moment to be written.
pub fn flush() {
    let began = Instant::now();
    while UNWRITTEN.load(Ordering::SeqCst) > 0 && began.elapsed() < FLUSH_WAIT_MAX {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Each write to it is one whole line.
struct Queue(SyncSender<Vec<u8>>);

impl Write for Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        UNWRITTEN.fetch_add(1, Ordering::SeqCst);
        if self.0.try_send(line.into()).is_err() {
            UNWRITTEN.fetch_sub(1, Ordering::SeqCst);
            DROPPED.fetch_add(1, Ordering::SeqCst);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_out(queued: &Receiver<Vec<u8>>) {
    for line in queued {
        let _ = io::stderr().write_all(&line);
        if let dropped @ 1.. = DROPPED.swap(0, Ordering::SeqCst) {
            let _ = writeln!(io::stderr(), "the log was stuck, and {dropped} lines were dropped");
        }
        UNWRITTEN.fetch_sub(1, Ordering::SeqCst);
    }
}

thread_local! {
    static WILL_OUTLIVE: Cell<bool> = const { Cell::new(false) };
}

/// A broken invariant must stop the whole program, not one of its threads.
pub fn abort_on_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |broken| {
        if !WILL_OUTLIVE.get() {
            flush();
        }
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
