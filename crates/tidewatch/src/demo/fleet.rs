//! The demo's folder and processes. Neither outlasts it.

use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use tidewatch_api_types::{NodeState, Status};
use tidewatch_client::{self as client, Client};
use tidewatch_storage::folder::trial::{self, Addresses, Listing, Rates};
use tidewatch_storage::folder::{Config, Folder};

use super::day;
use super::sky::Sky;

/// The first node's port, for its API and its peers alike. The others follow it.
const FIRST_PORT: u16 = 7401;

#[derive(Clone)]
pub struct Node {
    pub listing: Listing,
    pub client: Client,
}

impl Node {
    pub fn name(&self) -> &str {
        &self.listing.name
    }

    pub fn console(&self) -> String {
        format!("{}/#token={}", self.client.url(), self.listing.token)
    }

    pub fn status(&self) -> Option<Status> {
        self.client.get("/v1/status").ok()
    }

    pub fn is(&self, state: NodeState) -> bool {
        self.status().is_some_and(|status| status.state == state)
    }
}

pub struct Fleet {
    pub nodes: Vec<Node>,
    pub sky: Arc<Sky>,
    pub dir: PathBuf,
    /// By node. One that has ended, and been reported, leaves a gap.
    processes: Vec<Option<Child>>,
    /// A node's log is worth keeping if the node ended by itself.
    keep_logs: bool,
    /// They keep other demos off this one's folder and ports.
    _claims: (File, TcpListener),
}

impl Fleet {
    pub fn start(size: u16, round_trip: Duration, has_register: bool) -> Result<Fleet> {
        let dir = client::demo_dir();
        let lock = claim(&dir)?;
        let (own, reservation) = reserve_addresses(size)?;
        let sky = Sky::open(own[0].ip(), own.clone(), round_trip)?;
        let listed = |(index, &api)| Ok(Addresses { peer: sky.dish(index)?, api });
        let addresses: Vec<_> = own.iter().enumerate().map(listed).collect::<Result<_>>()?;
        let (vessels, register) = match has_register {
            true => (day::VESSELS.max(own.len() / 6), day::register()?),
            false => (own.len() / 6, None),
        };
        let manifest = trial::fleet_with(&dir, &addresses, vessels, Rates::default(), register)?;

        let (nodes, processes, _claims) = (Vec::new(), Vec::new(), (lock, reservation));
        let mut fleet = Fleet { nodes, sky, dir, processes, keep_logs: false, _claims };
        for (listing, peer) in manifest.nodes.into_iter().zip(own) {
            let folder = Folder::new(fleet.dir.join(&listing.dir));
            let config = Config { peer, ..folder.config()? };
            folder.write_config(&config)?;
            fleet.processes.push(Some(spawn(&std::env::current_exe()?, &["run"], folder.path())?));
            let client = Client::new(&format!("http://{}", listing.api), &listing.token);
            fleet.nodes.push(Node { listing, client });
        }
        Ok(fleet)
    }

    pub fn index_of(&self, name: &str) -> Result<usize> {
        let index = self.nodes.iter().position(|node| node.name() == name);
        index.with_context(|| format!("no node is called {name}"))
    }

    /// Puts a liar in a node's place. The liar is the lab's, and never part of this program.
    pub fn subvert(&mut self, index: usize) -> Result<()> {
        let lab = std::env::current_exe()?.with_file_name("tidewatch-lab");
        ensure!(
            lab.exists(),
            "the forker is part of {}, which is not there. `cargo build --workspace` builds it",
            lab.display()
        );
        stop(self.processes[index].take());
        let node_dir = self.dir.join(&self.nodes[index].listing.dir);
        self.processes[index] = Some(spawn(&lab, &["liar", "--as", "fork"], &node_dir)?);
        Ok(())
    }

    /// A sentence about a node that has ended by itself, if there is a new one.
    pub fn crash(&mut self) -> Option<String> {
        let ended = |child: &mut Child| child.try_wait().is_ok_and(|status| status.is_some());
        let index = self.processes.iter_mut().position(|slot| slot.take_if(ended).is_some())?;
        self.keep_logs = true;
        let node = &self.nodes[index];
        let log = log_path(&self.dir.join(&node.listing.dir));
        Some(format!("{} has stopped. Its log is {}", node.name(), log.display()))
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.processes.drain(..).for_each(stop);
        // Commands find the demo by its list of nodes, so that must go in any case.
        let _ = match self.keep_logs {
            true => fs::remove_file(self.dir.join("fleet.json")),
            false => fs::remove_dir_all(&self.dir),
        };
    }
}

/// Empties the folder, unless another demo is running in it.
fn claim(dir: &Path) -> Result<File> {
    let cannot = || format!("can't use {}", dir.display());
    fs::create_dir_all(dir).with_context(cannot)?;
    let lock = File::create(dir.with_extension("lock")).with_context(cannot)?;
    ensure!(lock.try_lock().is_ok(), "a demo is running already. Stop it with Ctrl-C first");
    fs::remove_dir_all(dir).with_context(cannot)?;
    Ok(lock)
}

/// On 127.0.0.1 if the ports are free there, or else on another loopback address. Whoever holds
/// the port before the first has them all, so two demos that start at once can't choose the same.
fn reserve_addresses(size: u16) -> Result<(Vec<SocketAddr>, TcpListener)> {
    let free = |at: &SocketAddr| TcpListener::bind(at).is_ok() && UdpSocket::bind(at).is_ok();
    let reserve = |ip: Ipv4Addr| {
        let reservation = TcpListener::bind((ip, FIRST_PORT - 1)).ok()?;
        let own: Vec<_> = (FIRST_PORT..FIRST_PORT + size).map(|port| (ip, port).into()).collect();
        own.iter().all(free).then_some((own, reservation))
    };
    let others = (1..255).map(|host| Ipv4Addr::new(127, 74, 0, host));
    ([Ipv4Addr::LOCALHOST].into_iter().chain(others).find_map(reserve))
        .with_context(|| format!("the demo needs {size} free ports from {FIRST_PORT}"))
}

fn log_path(node_dir: &Path) -> PathBuf {
    node_dir.join("log")
}

fn spawn(program: &Path, arguments: &[&str], node_dir: &Path) -> Result<Child> {
    let log = File::options().create(true).append(true).open(log_path(node_dir))?;
    let mut command = Command::new(program);
    command.args(arguments).arg("--dir").arg(node_dir);
    // In a group of its own it misses the terminal's Ctrl-C, which would look like a crash.
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
    // Even if the demo is killed, its nodes end with it.
    // SAFETY: the hook makes one system call, and neither allocates nor locks.
    #[allow(unsafe_code)]
    unsafe {
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    command.spawn().with_context(|| format!("can't start {}", program.display()))
}

fn stop(process: Option<Child>) {
    if let Some(mut process) = process {
        let _ = process.kill();
        let _ = process.wait();
    }
}
