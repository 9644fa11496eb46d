//! Processes that end with their test, and patient waiting.

#![allow(dead_code, reason = "each test program uses its own part of this")]

pub mod plant;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewatch::demo::sky::Sky;
use tidewatch_api_types::Changes;
use tidewatch_client::Client;
use tidewatch_storage::folder::register::Source;
use tidewatch_storage::folder::trial::{self, Addresses, Listing, Rates};
use tidewatch_storage::folder::{Config, Folder};

pub const TIDEWATCH: &str = env!("CARGO_BIN_EXE_tidewatch");

/// Long enough for a busy machine. Speed is for the benchmarks to judge.
const PATIENCE: Duration = Duration::from_secs(120);

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(started.elapsed() < PATIENCE, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(100));
    }
}

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, || holds().then_some(()));
}

/// A loopback address that no other test is using.
///
/// Random addresses collide now and then. So each test program claims a /16 of its own, by holding
/// a port in it, and hands that block's addresses out in turn.
pub fn own_address(port: u16) -> SocketAddr {
    static CLAIM: LazyLock<(u8, TcpListener)> = LazyLock::new(|| {
        let claim =
            |block| Some((block, TcpListener::bind((Ipv4Addr::new(127, block, 0, 1), 7399)).ok()?));
        // Not always the first block, where a killed test program would have left its nodes.
        let blocks = (100..200).cycle().skip(rand::random_range(0..100));
        blocks.take(100).find_map(claim).expect("one of a hundred blocks is free")
    });
    // From anywhere in the block, in case a killed test program left nodes running in it.
    static NEXT: LazyLock<AtomicU16> = LazyLock::new(|| AtomicU16::new(rand::random()));
    let [high, low] = NEXT.fetch_add(1, Ordering::Relaxed).to_be_bytes();
    ([127, CLAIM.0, high, low], port).into()
}

/// A running program, and all that it has printed.
pub struct Process {
    pub child: Child,
    printed: Arc<Mutex<Vec<String>>>,
}

impl Process {
    pub fn start(command: &mut Command) -> Process {
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn().unwrap_or_else(|error| {
            panic!("can't start {command:?}: {error}. scripts/test installs what the tests need")
        });
        let printed = Arc::<Mutex<Vec<String>>>::default();
        let outputs: [Box<dyn Read + Send>; 2] =
            [Box::new(child.stdout.take().unwrap()), Box::new(child.stderr.take().unwrap())];
        for output in outputs {
            let printed = printed.clone();
            thread::spawn(move || {
                for line in BufReader::new(output).lines().map_while(Result::ok) {
                    eprintln!("{line}");
                    printed.lock().unwrap().push(line);
                }
            });
        }
        Process { child, printed }
    }

    pub fn type_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    pub fn lines_with(&self, text: &str) -> Vec<String> {
        self.printed.lock().unwrap().iter().filter(|line| line.contains(text)).cloned().collect()
    }

    #[track_caller]
    pub fn prints(&self, text: &str) -> String {
        eventually(&format!("a line with {text:?}"), || self.lines_with(text).pop())
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // A signal leaves no other trace. A paused node gets one if the tests' shell ends.
        if let Ok(Some(status)) = self.child.try_wait() {
            eprintln!("process {} had ended by then, with {status}", self.child.id());
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub fn client(listing: &Listing) -> Client {
    Client::new(&format!("http://{}", listing.api), &listing.token)
}

pub fn lockout(turbine: &str) -> Value {
    json!({"kind": "lockout", "turbine": turbine})
}

/// Proposes, and waits for the record to be final or refused.
#[track_caller]
pub fn decide(node: &Client, decision: Value) -> Value {
    let record: Value = node.post("/v1/decisions", &decision).unwrap();
    let path = format!("/v1/decisions/{}?wait=2", record["id"].as_str().unwrap());
    eventually("an outcome", || {
        node.get::<Value>(&path).ok().filter(|now| now["status"] != "pending")
    })
}

fn example_register() -> Option<Changes> {
    let register = Some(repository().join("examples/register"));
    let signing_origin = Some(tidewatch_server::signing_page::serve_on_loopback().unwrap());
    Source { register, domain: Some("localhost".into()), signing_origin }.read().unwrap()
}

/// A trial fleet of real processes, on addresses of its own.
pub struct Fleet {
    running: Vec<Option<Process>>,
    sky: Option<Arc<Sky>>,
    pub nodes: Vec<Listing>,
    pub dir: TempDir,
}

impl Fleet {
    /// Writes the fleet's folder, and starts nothing.
    pub fn found(nodes: usize) -> Fleet {
        Fleet::listed_at((0..nodes).map(|_| own_address(7400)), 0)
    }

    /// Founds a fleet whose packets cross a relay, which delays them and can cut links.
    pub fn under_sky(nodes: usize, vessels: usize, round_trip: Duration) -> Fleet {
        Fleet::endowed_under_sky(nodes, vessels, round_trip, None)
    }

    /// The same, with the register and the two vessels of [`Fleet::with_register`].
    pub fn with_register_under_sky(nodes: usize, round_trip: Duration) -> Fleet {
        Fleet::endowed_under_sky(nodes, 2, round_trip, example_register())
    }

    fn endowed_under_sky(
        nodes: usize,
        vessels: usize,
        round_trip: Duration,
        register: Option<Changes>,
    ) -> Fleet {
        let peers: Vec<_> = (0..nodes).map(|_| own_address(7400)).collect();
        let sky = Sky::open(own_address(0).ip(), peers.clone(), round_trip).unwrap();
        let dishes = (0..nodes).map(|node| sky.dish(node).unwrap());
        let mut fleet = Fleet::endowed(dishes, vessels, register);
        for (node, peer) in peers.into_iter().enumerate() {
            fleet.configure(node, |config| config.peer = peer);
        }
        fleet.sky = Some(sky);
        fleet
    }

    /// With the register of `examples/register`, which needs two vessels. Consoles are at
    /// `localhost`, this process serves the signing page, and everyone has a key file in `people/`.
    pub fn with_register(nodes: usize) -> Fleet {
        Fleet::endowed((0..nodes).map(|_| own_address(7400)), 2, example_register())
    }

    fn listed_at(peers: impl Iterator<Item = SocketAddr>, vessels: usize) -> Fleet {
        Fleet::endowed(peers, vessels, None)
    }

    fn endowed(
        peers: impl Iterator<Item = SocketAddr>,
        vessels: usize,
        register: Option<Changes>,
    ) -> Fleet {
        let dir = TempDir::new().unwrap();
        let addresses: Vec<_> =
            peers.map(|peer| Addresses { peer, api: own_address(7401) }).collect();
        let nodes = trial::fleet_with(dir.path(), &addresses, vessels, Rates::default(), register)
            .unwrap()
            .nodes;
        Fleet { running: nodes.iter().map(|_| None).collect(), sky: None, nodes, dir }
    }

    pub fn live(nodes: usize) -> Fleet {
        let mut fleet = Fleet::found(nodes);
        fleet.start_all();
        fleet
    }

    /// Returns once all are live.
    pub fn start_all(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.start(node));
        (0..self.nodes.len()).for_each(|node| self.await_state(node, "live"));
    }

    pub fn sky(&self) -> &Sky {
        self.sky.as_ref().expect("the fleet is under a sky")
    }

    pub fn folder(&self, node: usize) -> PathBuf {
        self.dir.path().join(&self.nodes[node].dir)
    }

    /// Takes effect at the node's next start.
    pub fn configure(&self, node: usize, change: impl FnOnce(&mut Config)) {
        let folder = Folder::new(self.folder(node));
        let mut config = folder.config().unwrap();
        change(&mut config);
        folder.write_config(&config).unwrap();
    }

    /// Returns once its API takes connections.
    pub fn start(&mut self, node: usize) {
        self.start_with(node, Command::new(TIDEWATCH));
    }

    /// `run` is the program, or something that runs it with the arguments that follow.
    pub fn start_with(&mut self, node: usize, mut run: Command) {
        let process = Process::start(run.args(["run", "--dir"]).arg(self.folder(node)));
        process.prints("started");
        self.running[node] = Some(process);
    }

    /// As `kill -9` does.
    pub fn kill(&mut self, node: usize) {
        self.running[node] = None;
    }

    /// As a service manager does. The node must end with success.
    pub fn stop(&mut self, node: usize) {
        self.process(node).signal(Signal::TERM);
        assert!(self.running[node].take().unwrap().child.wait().unwrap().success());
    }

    /// A limit on the size of files fails a write halfway, as a full disk does, and needs no root.
    pub fn limit_files(&self, node: usize, bytes: Option<u64>) {
        let process = Pid::from_child(&self.process(node).child);
        prlimit(Some(process), Resource::Fsize, Rlimit { current: bytes, maximum: None }).unwrap();
    }

    pub fn process(&self, node: usize) -> &Process {
        self.running[node].as_ref().expect("the node is running")
    }

    pub fn client(&self, node: usize) -> Client {
        client(&self.nodes[node])
    }

    #[track_caller]
    pub fn await_state(&self, node: usize, state: &str) {
        until(&format!("{} to be {state}", self.nodes[node].name), || {
            self.client(node).get::<Value>("/v1/status").is_ok_and(|now| now["state"] == state)
        });
    }
}

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Runs a program to its end, which must be a success, and returns what it printed.
#[track_caller]
pub fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("can't run {command:?}: {error}"));
    let printed = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(
        output.status.success(),
        "{command:?}: {printed}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    printed
}
