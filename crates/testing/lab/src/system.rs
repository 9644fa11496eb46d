//! What the lab borrows from the machine: a few programs, priority and file handles.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::process::{
    Resource, Rlimit, getpriority_process, getrlimit, setpriority_process, setrlimit,
};

pub struct Tool {
    name: &'static str,
    debian_package: &'static str,
}

const CHRT: Tool = Tool { name: "chrt", debian_package: "util-linux" };
pub const CC: Tool = Tool { name: "cc", debian_package: "gcc libc6-dev" };
pub const CP: Tool = Tool { name: "cp", debian_package: "coreutils" };
pub const IP: Tool = Tool { name: "ip", debian_package: "iproute2" };
pub const IPTABLES: Tool = Tool { name: "iptables", debian_package: "iptables" };
pub const NFT: Tool = Tool { name: "nft", debian_package: "nftables" };
pub const NSENTER: Tool = Tool { name: "nsenter", debian_package: "util-linux" };
pub const UNSHARE: Tool = Tool { name: "unshare", debian_package: "util-linux" };

impl Tool {
    pub fn command(&self) -> Command {
        // An ordinary user's path lacks the folders that the network tools are in. They are
        // searched here because a command with a changed path is started by a full fork, which
        // stalls every thread of the lab while its memory is copied.
        let folders = format!("{}:/usr/sbin:/sbin", env::var("PATH").unwrap_or_default());
        let mut places = env::split_paths(&folders).map(|folder| folder.join(self.name));
        Command::new(places.find(|place| place.is_file()).unwrap_or(self.name.into()))
    }

    /// Runs it to its end, and returns what it printed.
    pub fn run(&self, arguments: &[&str], input: &str) -> Result<String> {
        let mut command = self.command();
        command.args(arguments);
        self.finish(command, input)
    }

    /// The same, for a command that leads to this tool.
    pub fn finish(&self, mut command: Command, input: &str) -> Result<String> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().map_err(|error| self.cannot_start(error))?;
        child.stdin.take().context("no pipe")?.write_all(input.as_bytes())?;
        let output = child.wait_with_output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed: {}", self.name, complaint.trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    pub fn cannot_start(&self, error: io::Error) -> anyhow::Error {
        let Self { name, debian_package } = self;
        match error.kind() {
            io::ErrorKind::NotFound => {
                anyhow!("`{name}` is missing. Install it: apt-get install {debian_package}")
            }
            _ => anyhow!("cannot start `{name}`: {error}"),
        }
    }
}

/// The library that gives one process a wrong clock.
pub fn libfaketime() -> Result<PathBuf> {
    let architectures = fs::read_dir("/usr/lib")?.flatten().map(|entry| entry.path());
    architectures
        .chain(["/usr/lib", "/usr/lib64"].map(PathBuf::from))
        .map(|folder| folder.join("faketime/libfaketimeMT.so.1"))
        .find(|library| library.exists())
        .context("clock skew needs libfaketime. Install it: apt-get install libfaketime")
}

/// Lets the calling thread run ahead of the nodes, where the user is allowed to. Where not, the
/// run is as good as its measured lag says.
pub fn favour_this_thread() {
    // The nodes inherit the priority that the lab was started with, which may be raised already.
    let inherited = getpriority_process(None).unwrap_or(0);
    let _ = setpriority_process(None, inherited.min(0) - 10);
}

/// Goes further: the thread displaces any node at once, and not just at the end of its turn.
pub fn never_keep_this_thread_waiting() {
    let thread = rustix::thread::gettid().as_raw_nonzero().to_string();
    let _ = CHRT.run(&["--fifo", "--pid", "1", &thread], "");
}

/// The lab holds several connections to each node.
pub fn allow_many_files() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
