//! `tidewatch run`: one node in the foreground, until it is told to stop.

pub mod rotation;
mod successions;

use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::Signal;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use tidewatch_host::logging;
use tidewatch_ledger::Proposal;
use tidewatch_node::Node;
use tidewatch_storage::disk;
use tidewatch_storage::disk::{DiskError, Owed};
use tidewatch_storage::folder::{Folder, Lock};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tracing::info;

use crate::api::{self, Listener};
use crate::runtime::{Handle, Runtime, Step, node_config};

const ROOM_CHECK_EVERY: Duration = Duration::from_secs(5);
/// How many times running the node has started afresh for its disk, and soon failed again.
const RELAPSES: &str = "TIDEWATCH_RELAPSES";
/// A disk that has worked for this long was mended.
const MENDED_AFTER: Duration = Duration::from_secs(600);
/// The wait before a start then stays at five minutes.
const DOUBLINGS_MAX: u32 = 6;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's folder.
    #[arg(long, value_name = "NODE_DIR")]
    pub dir: PathBuf,
}

pub fn command(args: &Args) -> Result<ExitCode> {
    node(&Folder::new(&args.dir), Box::new(Node::step)).map(|()| ExitCode::SUCCESS)
}

/// Runs the node on this thread, and its API on another.
pub fn node(folder: &Folder, step: Step) -> Result<()> {
    logging::start()?;
    let (config, _) = (folder.config()?, folder.genesis()?);
    let fault = folder.room().fault_of_folder();
    let _lock = if fault.is_some() { Lock::take_without_data(folder) } else { Lock::take(folder) }?;
    let answers = fault != Some(disk::HANGS);
    if answers {
        disk::version::check(&folder.data())?;
    }
    successions::await_new_rules(folder)?;
    let listener = Listener::open(folder, &config)?;
    let socket = listener.socket()?;
    rotation::resume(folder)?;
    if answers && folder.room().is_full() {
        folder.room().reclaim();
    }
    let runtime = match Runtime::start_on(folder, &config, step, fault) {
        Err(error) if answers && folder.room().is_full() => {
            tracing::error!(
                "the disk is full, and this node will start once it has room: {error:#}"
            );
            thread::sleep(ROOM_CHECK_EVERY);
            while !folder.room().reclaim() {
                thread::sleep(ROOM_CHECK_EVERY);
            }
            return start_afresh(socket, 0, &Owed::handed_on())
                .context("the node must be started again by hand");
        }
        // It was sending retractions a moment ago, and a fault that no probe shows must not end that.
        Err(error) if relapses() > 0 && error.is::<DiskError>() => {
            tracing::error!("{error:#}");
            Runtime::start_on(folder, &config, Box::new(Node::step), Some(Errno::IO))?
        }
        started => started?,
    };
    info!("started, with peers on {} and the API on {}", config.peer, config.api);

    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // Caught, a limit on file size fails the write with a message, and does not kill us in silence.
    let _ = executor.block_on(async { signal(SignalKind::from_raw(Signal::XFSZ.as_raw())) })?;
    let (running, ended) = oneshot::channel::<()>();
    let (handle, served) = (runtime.handle(), folder.clone());
    let stop = Stop::default();
    let heard = stop.clone();
    let clients = thread::Builder::new().name("api".into()).spawn(move || {
        let outcome = executor.block_on(serve(listener, served, handle.clone(), ended, heard));
        handle.stop();
        outcome
    })?;

    let began = Instant::now();
    let mut owed = Vec::new();
    let outcome = runtime.run_owing(&mut owed);
    drop(running);
    let ending = clients.join().expect("the API's thread does not panic");
    // What was not written is no more missed than after a crash, and a start copes with a bad disk.
    let goes_on = matches!(ending, Ok(Ending::NextKey | Ending::RoomOnDisk));
    outcome
        .or_else(|error| if goes_on && error.is::<DiskError>() { Ok(()) } else { Err(error) })?;
    let ending = ending?;
    if matches!(ending, Ending::NextKey) {
        rotation::switch(folder)?;
    }
    match if stop.hand_back() { Ending::Stop } else { ending } {
        Ending::Stop => info!("stopped"),
        Ending::NextKey => {
            start_afresh(socket, 0, &owed)
                .context("the key is switched, but the node must be started again by hand")?;
        }
        Ending::RoomOnDisk => {
            info!("the disk has room again; starting afresh from what was saved");
            start_afresh(socket, relapses_since(began) + 1, &owed)
                .context("the node must be started again by hand")?;
        }
    }
    Ok(())
}

enum Ending {
    Stop,
    NextKey,
    RoomOnDisk,
}

/// Hears a signal to stop that comes when the API no longer listens for one.
#[derive(Clone, Default)]
struct Stop {
    has_come: Arc<AtomicBool>,
    is_fatal: Arc<AtomicBool>,
}

impl Stop {
    fn listen(&self) -> io::Result<()> {
        [SIGTERM, SIGINT].into_iter().try_for_each(|signal| {
            flag::register(signal, self.has_come.clone())?;
            flag::register_conditional_default(signal, self.is_fatal.clone()).map(drop)
        })
    }

    /// Whether one has come. If not, the next ends the process, as it does during a start.
    fn hand_back(&self) -> bool {
        let has_come = || self.has_come.load(Ordering::SeqCst);
        has_come() || {
            self.is_fatal.store(true, Ordering::SeqCst);
            has_come()
        }
    }
}

/// Replaces this process with a new run of the same command, and so returns only if that fails.
/// The API's socket stays open as its standard input, so callers wait and are not refused.
fn start_afresh(socket: OwnedFd, relapses: u32, owed: &[Proposal]) -> io::Result<()> {
    // If an upgrade has replaced the file, the kernel still has this release. It is for whoever
    // installs the next one to say when that starts.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    let mut arguments = env::args_os();
    command.env(RELAPSES, relapses.to_string());
    if let Err(error) = Owed::hand_on(owed, &mut command) {
        tracing::error!("what this node owes is left to its disk: {error:#}");
    }
    logging::flush();
    Err(command.arg0(arguments.next().unwrap_or_default()).args(arguments).stdin(socket).exec())
}

/// A node does not carry on after a failed write, for its memory is then ahead of its disk. It
/// comes back the way that every crash is tested to: by starting.
async fn await_room(folder: &Folder, handle: &Handle) {
    let began = Instant::now();
    handle.disk_failed().await;
    // A node hears nothing while it starts, so a disk that only seems sound must not keep it starting.
    // One that is seen to be full needs no such wait, since its room will be seen too.
    let room = folder.room();
    let is_full = spawn_blocking(move || room.is_full()).await.unwrap_or(false);
    let doublings = if is_full { 0 } else { relapses_since(began).min(DOUBLINGS_MAX) };
    tokio::time::sleep(ROOM_CHECK_EVERY * ((1 << doublings) - 1)).await;
    loop {
        tokio::time::sleep(ROOM_CHECK_EVERY).await;
        let folder = folder.clone();
        if spawn_blocking(move || could_start(&folder)).await.unwrap_or(false) {
            return;
        }
    }
}

fn relapses() -> u32 {
    env::var(RELAPSES).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
}

fn relapses_since(start: Instant) -> u32 {
    if start.elapsed() < MENDED_AFTER { relapses() } else { 0 }
}

/// A node that can save nothing still sends retractions, which one that has failed to start does not.
fn could_start(folder: &Folder) -> bool {
    let room = folder.room();
    room.reclaim()
        && room.takes_logs()
        && room.fault().is_none()
        && folder.config().is_ok()
        && node_config(folder).is_ok()
        && (folder.data().exists() || tempfile::tempfile_in(folder.path()).is_ok())
}

/// Answers clients until a signal comes or the node ends.
async fn serve(
    listener: Listener,
    folder: Folder,
    handle: Handle,
    ended: oneshot::Receiver<()>,
    stop: Stop,
) -> Result<Ending> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // A terminal that closes sends this, and so does the kernel to a paused process whose shell has ended.
    let mut hang_up = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hang_up.recv().await.is_some() {
            tracing::warn!("got SIGHUP, and carries on. To stop the node, send SIGTERM");
        }
    });
    stop.listen()?;
    let mut ending = Ending::Stop;
    let until = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            _ = ended => {}
            () = rotation::await_next_key(&folder, &handle) => ending = Ending::NextKey,
            () = await_room(&folder, &handle) => ending = Ending::RoomOnDisk,
        }
        handle.stop();
    };
    api::serve(listener, folder.clone(), handle.clone(), until).await.context("the API failed")?;
    Ok(ending)
}
