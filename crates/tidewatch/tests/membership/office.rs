//! A folder in which people run commands, and the nodes that those commands set up.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;
use tidewatch_client::Client;
use tidewatch_storage::folder::{Config, Folder};

use crate::support::{
    Process, TIDEWATCH, decide, eventually, lockout, output_of, own_address, until,
};

pub const REFUSED: i32 = 3;
pub const PASSPHRASE: &str = "spray over the bow";

pub struct Office {
    running: BTreeMap<String, Process>,
    tokens: BTreeMap<String, String>,
    dir: TempDir,
}

impl Office {
    pub fn empty() -> Office {
        Office { running: BTreeMap::new(), tokens: BTreeMap::new(), dir: TempDir::new().unwrap() }
    }

    /// Founds a fleet from public halves, with stewards s1, s2 and s3, and waits until it is live.
    pub fn found(names: &[&str]) -> Office {
        let mut office = Office::empty();
        names.iter().for_each(|name| office.new_node(name, ""));
        ["s1", "s2", "s3"].iter().for_each(|name| drop(office.run(&format!("new steward {name}"))));
        let cards: String = names.iter().map(|name| format!("{name}/card.json ")).collect();
        office.run(&format!(
            "fleet found genesis.json --name test --trial --members {cards} \
             --stewards s1.pub s2.pub s3.pub --needed 2"
        ));
        for name in names {
            office.run(&format!("join --dir {name} --genesis genesis.json"));
            office.start(name);
        }
        names.iter().for_each(|name| office.await_status(name, "voting", true));
        names.iter().for_each(|name| office.await_status(name, "state", "live"));
        office
    }

    pub fn new_node(&mut self, name: &str, flags: &str) {
        self.new_node_at(name, own_address(7400), flags);
    }

    pub fn new_node_at(&mut self, name: &str, peer: SocketAddr, flags: &str) {
        let api = own_address(7401);
        self.run(&format!("new node {name} --dir {name} --peer {peer} --api {api} {flags}"));
        let token = self.run(&format!("token issue ada --role operator --dir {name}"));
        self.tokens.insert(name.into(), token.lines().next().unwrap().into());
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn config(&self, name: &str) -> Config {
        Folder::new(self.path(name)).config().unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = self.program(TIDEWATCH);
        command.args(line.split_whitespace());
        command
    }

    fn program(&self, name: &str) -> Command {
        let mut command = Command::new(name);
        command.current_dir(&self.dir).env("TIDEWATCH_PASSPHRASE", PASSPHRASE);
        command.env("SOFTHSM2_CONF", self.path("softhsm2.conf"));
        command
    }

    #[track_caller]
    pub fn shell(&self, script: &str) -> String {
        output_of(self.program("sh").args(["-ec", script]))
    }

    #[track_caller]
    pub fn fails_with(&self, passphrase: &str, line: &str, saying: &str) {
        let output = self.command(line).env("TIDEWATCH_PASSPHRASE", passphrase).output().unwrap();
        let printed = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && printed.contains(saying), "{line}: {printed}");
    }

    /// Gives the exit code, and all that was printed.
    pub fn attempt(&self, line: &str) -> (i32, String) {
        let output = self.command(line).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }

    #[track_caller]
    pub fn run(&self, line: &str) -> String {
        let (code, printed) = self.attempt(line);
        assert_eq!(code, 0, "tidewatch {line}\n{printed}");
        printed
    }

    #[track_caller]
    pub fn fails(&self, line: &str, expected_code: i32, saying: &str) {
        let (code, printed) = self.attempt(line);
        assert!(code == expected_code && printed.contains(saying), "{line}: {code}, {printed}");
    }

    pub fn start(&mut self, name: &str) {
        let process = Process::start(&mut self.command(&format!("run --dir {name}")));
        process.prints("started");
        self.running.insert(name.into(), process);
    }

    /// The lab's made-up release, with `line` for its arguments.
    pub fn next_release(&self, line: &str) -> Command {
        let mut lab = Command::new(Path::new(TIDEWATCH).with_file_name("tidewatch-lab"));
        lab.current_dir(&self.dir).arg("next-release").args(line.split_whitespace());
        lab
    }

    /// Starts the node afresh as that release.
    pub fn upgrade(&mut self, name: &str, flags: &str) {
        self.kill(name);
        let process = Process::start(&mut self.next_release(&format!("{flags} run --dir {name}")));
        process.prints("started");
        self.running.insert(name.into(), process);
    }

    /// Puts one of the lab's liars in the node's place.
    pub fn start_liar(&mut self, name: &str, character: &str) {
        self.kill(name);
        let mut lab = Command::new(Path::new(TIDEWATCH).with_file_name("tidewatch-lab"));
        lab.current_dir(&self.dir).args(["liar", "--dir", name, "--as", character]);
        self.running.insert(name.into(), Process::start(&mut lab));
    }

    #[track_caller]
    pub fn await_line(&self, name: &str, text: &str) {
        self.running[name].prints(text);
    }

    pub fn kill(&mut self, name: &str) {
        self.running.remove(name);
    }

    /// As a service manager does.
    pub fn stop(&mut self, name: &str) {
        let mut process = self.running.remove(name).unwrap();
        process.signal(rustix::process::Signal::TERM);
        assert!(process.child.wait().unwrap().success());
    }

    pub fn lose_disk(&mut self, name: &str) {
        self.kill(name);
        fs::remove_dir_all(self.path(name).join("data")).unwrap();
    }

    /// The flags that send a command to this node.
    pub fn at(&self, name: &str) -> String {
        format!("--url http://{} --token={}", self.config(name).api, self.tokens[name])
    }

    pub fn token(&self, name: &str) -> &str {
        &self.tokens[name]
    }

    pub fn client(&self, name: &str) -> Client {
        Client::new(&format!("http://{}", self.config(name).api), &self.tokens[name])
    }

    /// Waits for the node to answer.
    #[track_caller]
    pub fn get(&self, name: &str, path: &str) -> Value {
        let client = self.client(name);
        eventually(&format!("{name} to answer {path}"), || client.get(path).ok())
    }

    #[track_caller]
    pub fn await_status(&self, name: &str, field: &str, value: impl Into<Value>) {
        let value = value.into();
        until(&format!("{field} of {name} to be {value}"), || {
            self.get(name, "/v1/status")[field] == value
        });
    }

    /// Gives the file of a motion that the stewards have approved.
    pub fn approve(&self, via: &str, act: &str, stewards: &[&str]) -> String {
        let file = format!("motion-{}.json", rand::random::<u32>());
        self.run(&format!("motion draft {} {file} {act}", self.at(via)));
        for steward in stewards {
            self.run(&format!("motion approve {file} --key {steward} --genesis genesis.json"));
        }
        file
    }

    pub fn proposing(&self, file: &str, at: &str) -> String {
        format!("motion propose {file} --wait 120 {}", self.at(at))
    }

    #[track_caller]
    pub fn enact(&self, at: &str, act: &str) {
        self.run(&self.proposing(&self.approve(at, act, &["s1", "s2"]), at));
    }

    /// Admits the node, and starts it with nothing but genesis and one address.
    pub fn take_in(&mut self, name: &str, via: &str) {
        self.enact(via, &format!("admit {name}/card.json"));
        let via = self.config(via).peer;
        self.run(&format!("join --dir {name} --genesis genesis.json --via {via} --wait 120"));
        self.start(name);
    }

    /// Gives the id of a decision, which must become final.
    #[track_caller]
    pub fn grant(&self, at: &str, decision: Value) -> String {
        let record = decide(&self.client(at), decision);
        assert_eq!(record["status"], "final", "{record}");
        record["id"].as_str().unwrap().into()
    }

    pub fn order(&self, name: &str) -> Vec<Value> {
        let mut order = Vec::new();
        loop {
            let page = self.get(name, &format!("/v1/order?after={}", order.len()));
            order.extend(page["entries"].as_array().unwrap().iter().cloned());
            if page["next"].is_null() {
                return order;
            }
        }
    }

    /// Waits for the nodes to hold one whole order, and gives it.
    #[track_caller]
    pub fn one_order(&self, names: &[&str]) -> Vec<Value> {
        eventually("one order on every node", || {
            let orders: Vec<_> = names.iter().map(|name| self.order(name)).collect();
            for order in &orders {
                assert!(order.iter().zip(&orders[0]).all(|(one, other)| one == other));
            }
            orders.iter().all(|order| order.len() == orders[0].len()).then(|| orders[0].clone())
        })
    }

    /// Keeps proposing lockouts at these nodes.
    pub fn load(&self, names: &[&str]) -> Load {
        let (stop, clients) =
            (Arc::<AtomicBool>::default(), names.iter().map(|it| self.client(it)));
        let (stopped, clients): (_, Vec<_>) = (stop.clone(), clients.collect());
        let thread = thread::spawn(move || {
            let turns = clients.iter().cycle().take_while(|_| !stopped.load(Ordering::Relaxed));
            let propose = |(turn, client): (usize, &Client)| {
                thread::sleep(Duration::from_millis(100));
                let record: Value =
                    client.post("/v1/decisions", &lockout(&format!("L{turn}"))).ok()?;
                Some(record["id"].as_str()?.to_string())
            };
            turns.enumerate().filter_map(propose).collect()
        });
        Load { stop, thread }
    }
}

pub struct Load {
    stop: Arc<AtomicBool>,
    thread: JoinHandle<Vec<String>>,
}

impl Load {
    /// Every proposal that was acknowledged must be final, once, in the one order of these nodes.
    #[track_caller]
    pub fn must_be_final_at(self, office: &Office, names: &[&str]) {
        self.stop.store(true, Ordering::Relaxed);
        let saved = self.thread.join().unwrap();
        assert!(!saved.is_empty());
        until("every saved proposal to be ordered", || {
            let order = office.order(names[0]);
            saved.iter().all(|id| order.iter().any(|record| record["id"] == *id))
        });
        let order = office.one_order(names);
        for id in saved {
            let records = order.iter().filter(|record| record["id"] == id);
            assert_eq!(records.map(|record| &record["status"]).collect::<Vec<_>>(), ["final"]);
        }
    }
}
