//! Private process and network namespaces, so that a run touches nothing and leaves nothing.
//!
//! The program runs itself again as the first process of the namespace. When that process ends,
//! however it ends, the kernel kills every node and forgets every firewall rule. It holds the far
//! end of a pipe from the outer process, and so learns of that one's end too.

use std::ffi::OsString;
use std::io::Read;
use std::process::{ExitStatus, Stdio};
use std::thread::{self, JoinHandle};
use std::{env, io};

use anyhow::Result;
use rustix::process::geteuid;

use crate::system::{IP, UNSHARE};

const INSIDE: &str = "TIDEWATCH_LAB_INSIDE";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Network {
    Private,
    /// The machine's own, to reach other machines.
    Shared,
}

pub fn is_inside() -> bool {
    env::var_os(INSIDE).is_some()
}

/// Runs this program again, with these arguments, in namespaces of its own.
pub fn enter(
    network: Network,
    arguments: impl IntoIterator<Item = OsString>,
) -> Result<ExitStatus> {
    let mut unshare = UNSHARE.command();
    if !geteuid().is_root() {
        unshare.arg("--map-root-user");
    }
    if network == Network::Private {
        unshare.arg("--net");
    }
    unshare.args(["--pid", "--mount-proc", "--kill-child"]);
    unshare.arg(env::current_exe()?).args(arguments).env(INSIDE, "1").stdin(Stdio::piped());
    let mut inner = unshare.spawn().map_err(|error| UNSHARE.cannot_start(error))?;
    let _lifeline = inner.stdin.take();
    Ok(inner.wait()?)
}

/// Makes loopback behave like a wire: ordinary packets, one at a time.
pub fn raise_loopback() -> Result<()> {
    IP.run(&["link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1"], "").map(drop)
}

/// Open for as long as the process that called [`enter`] lives.
pub struct ParentPipe(JoinHandle<io::Result<usize>>);

impl ParentPipe {
    pub fn watch() -> Self {
        Self(thread::spawn(|| io::stdin().read(&mut [0])))
    }

    pub fn is_open(&self) -> bool {
        !self.0.is_finished()
    }
}
