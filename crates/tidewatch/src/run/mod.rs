//! `tidewatch run`: one node in the foreground, until it is told to stop.

mod rotation;

use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::Duration;
use std::{env, io, thread};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tidewatch_node::Node;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tracing::info;

use crate::api::{self, Listener};
use crate::folder::{Folder, Lock};
use crate::runtime::{Handle, Runtime, Step};
use crate::{disk, logging};

const ROOM_CHECK_EVERY: Duration = Duration::from_secs(5);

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
    let _lock = Lock::take(folder)?;
    let listener = Listener::open(folder, &config)?;
    let socket = listener.socket()?;
    disk::version::check(&folder.data())?;
    rotation::resume(folder)?;
    if folder.room().is_full() {
        folder.room().reclaim();
    }
    let runtime = match Runtime::start(folder, &config, step) {
        Err(error) if folder.room().is_full() => {
            tracing::error!(
                "the disk is full, and this node will start once it has room: {error:#}"
            );
            thread::sleep(ROOM_CHECK_EVERY);
            while !folder.room().reclaim() {
                thread::sleep(ROOM_CHECK_EVERY);
            }
            return start_afresh(socket).context("the node must be started again by hand");
        }
        started => started?,
    };
    info!("started, with peers on {} and the API on {}", config.peer, config.api);

    let executor = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // Caught, a limit on file size fails the write with a message, and does not kill us in silence.
    let _ = executor.block_on(async { signal(SignalKind::from_raw(Signal::XFSZ.as_raw())) })?;
    let (running, ended) = oneshot::channel::<()>();
    let (handle, served) = (runtime.handle(), folder.clone());
    let clients = thread::Builder::new().name("api".into()).spawn(move || {
        let outcome = executor.block_on(serve(listener, served, handle.clone(), ended));
        handle.stop();
        outcome
    })?;

    let outcome = runtime.run();
    drop(running);
    match outcome.and(clients.join().expect("the API's thread does not panic"))? {
        Ending::Stop => info!("stopped"),
        Ending::NextKey => {
            rotation::switch(folder)?;
            start_afresh(socket)
                .context("the key is switched, but the node must be started again by hand")?;
        }
        Ending::RoomOnDisk => {
            info!("the disk has room again; starting afresh from what was saved");
            start_afresh(socket).context("the node must be started again by hand")?;
        }
    }
    Ok(())
}

enum Ending {
    Stop,
    NextKey,
    RoomOnDisk,
}

/// Replaces this process with a new run of the same command, and so returns only if that fails.
/// The API's socket stays open as its standard input, so callers wait and are not refused.
fn start_afresh(socket: OwnedFd) -> io::Result<()> {
    // If an upgrade has replaced the file, the kernel still has this release. It is for whoever
    // installs the next one to say when that starts.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let mut command = Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()));
    let mut arguments = env::args_os();
    Err(command.arg0(arguments.next().unwrap_or_default()).args(arguments).stdin(socket).exec())
}

/// A node does not carry on after a failed write, for its memory is then ahead of its disk. It
/// comes back the way that every crash is tested to: by starting.
async fn await_room(folder: &Folder, handle: &Handle) {
    handle.disk_full_or_gone().await;
    loop {
        tokio::time::sleep(ROOM_CHECK_EVERY).await;
        let room = folder.room();
        if spawn_blocking(move || room.reclaim()).await.unwrap_or(false) {
            return;
        }
    }
}

/// Answers clients until a signal comes or the node ends.
async fn serve(
    listener: Listener,
    folder: Folder,
    handle: Handle,
    ended: oneshot::Receiver<()>,
) -> Result<Ending> {
    let (mut terminate, mut interrupt) =
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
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
