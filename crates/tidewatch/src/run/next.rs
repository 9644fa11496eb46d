//! The next release's program, which is installed beside this one and takes over from it.
//!
//! The two have no wire format in common. So a node that the others have left behind has that
//! program ask them for the successions, and checks those itself. Nothing but a certified change of
//! the rules makes it hand over: a member that was merely given the wrong program can't.

use std::ffi::OsString;
use std::io::Seek;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, io};

use anyhow::{Context, Result, ensure};
use tidewatch_fleet::{Crypto, RULES, Rules};
use tidewatch_ledger::Succession;
use tidewatch_node::State;
use tokio::time::{sleep, timeout};
use tracing::{debug, info};

use crate::disk::{self, DECISION_LOG};
use crate::files;
use crate::folder::Folder;
use crate::runtime::Handle;

pub const NEXT_RULES: Rules = RULES + 1;
const PROGRAM: &str = "tidewatch-next";
/// In `data/`. From then on the folder is the next program's, however little it has done.
const HANDED_OVER: &str = "handed-over";

const LOOK_EVERY: Duration = Duration::from_millis(100);
const ASK_EVERY: Duration = Duration::from_secs(2);
const ASK_TIME_MAX: Duration = Duration::from_secs(60);
/// Before it stops to ask: several times what its attestation takes to become a certificate.
const RUN_TIME_MIN: Duration = Duration::from_secs(15);
/// Clients wait meanwhile. It is enough to ask two platforms.
const STOP_TIME_MAX: Duration = Duration::from_secs(9);

/// Its path, if it is installed and runs.
pub fn program() -> Result<PathBuf> {
    let path = env::current_exe()?.with_file_name(PROGRAM);
    let trial = Command::new(&path).args(["successions", "--help"]).stdin(Stdio::null()).output();
    let trial = trial.with_context(|| format!("can't run {}", path.display()))?;
    ensure!(trial.status.success(), "{} is not the next release", path.display());
    Ok(path)
}

fn has_closed(folder: &Folder) -> bool {
    let claims = |it: Vec<Succession>| it.last().is_some_and(|last| last.rules() > RULES);
    folder.successions().is_ok_and(claims)
        && folder.genesis().and_then(|genesis| folder.chain(&genesis)).is_ok()
}

/// Whether this program has nothing more to do in the folder.
pub fn owns(folder: &Folder) -> bool {
    let data = folder.data();
    data.join(HANDED_OVER).exists()
        || disk::version::is_newer(&data)
        || (!data.join(DECISION_LOG).exists() && has_closed(folder))
}

/// To be called once the node has saved its last ledger, and has stopped.
pub fn give(folder: &Folder) -> Result<()> {
    ensure!(has_closed(folder), "{} could not be saved", folder.successions_path().display());
    info!("the fleet has brought in rules {NEXT_RULES}; handing over to {PROGRAM}");
    files::write(&folder.data().join(HANDED_OVER), "")
}

/// Replaces this process with the same command of the next program, and returns only if that fails.
pub fn become_it(input: Stdio) -> anyhow::Error {
    let mut arguments = env::args_os();
    let name: OsString = arguments.next().unwrap_or_default();
    let error = program().map_or_else(
        |error| error,
        |path| Command::new(path).arg0(name).args(arguments).stdin(input).exec().into(),
    );
    error.context("this folder is the next release's. Install that, and keep the folder")
}

pub async fn await_handover(node: &Handle) {
    while !node.with(|node, _, _| node.has_handed_over()).await.unwrap_or(false) {
        sleep(LOOK_EVERY).await;
    }
}

/// Returns once the node is to stop, for [`ask_while_stopped`] and a fresh start. Either successions
/// to the next rules are saved, which the running node does not have, or it is worth stopping to ask.
///
/// While the node runs, the question goes out from another port than its own, which a site's filter
/// may not allow. A liar can make it ask, so it stops for that only if the fleet counts on it.
pub async fn await_news(folder: &Folder, node: &Handle) {
    let (mut mismatches, began) = (0, Instant::now());
    let is_adrift = || {
        node.with(|node, now, _| {
            node.state(now) != State::Live && node.chain().roster().rules <= RULES
        })
    };
    loop {
        sleep(ASK_EVERY).await;
        let before = std::mem::replace(&mut mismatches, node.meters().mismatches.get());
        if mismatches > before && is_adrift().await.unwrap_or(false) {
            match timeout(ASK_TIME_MAX, ask(folder)).await {
                Ok(Ok(())) => return,
                outcome => debug!("{PROGRAM} has no news of the next rules: {outcome:?}"),
            }
            let is_counted_on = node.with(|node, _, _| node.promised_rules() > RULES);
            if began.elapsed() > RUN_TIME_MIN
                && is_counted_on.await.unwrap_or(false)
                && is_adrift().await.unwrap_or(false)
            {
                return;
            }
        }
    }
}

/// The node's own port is free meanwhile, and the next program asks from that.
pub fn ask_while_stopped(folder: &Folder) -> Result<()> {
    if !has_closed(folder) {
        let executor = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
        let outcome = executor.block_on(async { timeout(STOP_TIME_MAX, ask(folder)).await });
        debug!("asked from this node's own port: {outcome:?}");
    }
    Ok(())
}

async fn ask(folder: &Folder) -> Result<()> {
    let mut answer = tempfile::tempfile_in(folder.data())?;
    let mut command = Command::new(env::current_exe()?.with_file_name(PROGRAM));
    command.args(["successions", "--dir"]).arg(folder.path());
    command.stdin(Stdio::null()).stdout(answer.try_clone()?).stderr(Stdio::null());
    let mut asking = Asking(command.spawn()?);
    while asking.0.try_wait()?.is_none() {
        sleep(LOOK_EVERY).await;
    }
    answer.rewind()?;
    let successions: Vec<Succession> = serde_json::from_reader(io::BufReader::new(answer))?;
    let genesis = folder.genesis()?;
    let mut chain = folder.chain(&genesis)?;
    chain.extend(&Crypto::new(genesis.fleet()), successions)?;
    ensure!(chain.roster().rules > RULES, "the fleet is on rules {RULES}");
    folder.save_chain(&chain)
}

/// It ends with the wait for it.
struct Asking(Child);

impl Drop for Asking {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
