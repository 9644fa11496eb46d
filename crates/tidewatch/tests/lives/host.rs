//! A node on a real folder, whose disk answers at once.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use tidewatch_fleet::{Hash, Now, Timestamp};
use tidewatch_ledger::Request;
use tidewatch_node::archive::{Archive, Task};
use tidewatch_node::{Boot, Config, Effect, Input, Node, Ticket};
use tidewatch_server::runtime;
use tidewatch_storage::disk::{Databases, DiskError, DiskNote, Writer};
use tidewatch_storage::folder::Folder;

pub struct Host {
    pub node: Node,
    pub archive: Archive,
    pub now: Now,
    /// What it has sent or logged, for the fleet to take.
    pub effects: Vec<Effect>,
    folder: Folder,
    databases: Databases,
    log: Writer<Ticket>,
    flushes: Receiver<Result<Ticket, DiskError>>,
    note: DiskNote,
}

impl Host {
    pub fn start(folder: &Folder, wall: Timestamp, seed: Hash) -> Host {
        let now = Now { wall, uptime: Duration::ZERO };
        let config = Config { seed: seed.0, ..runtime::node_config(folder).unwrap() };
        let note = folder.disk_note(config.crypto.fleet());
        // Every start is on a machine that has just booted.
        let boot = Boot { id: wall.0.into(), age: Duration::ZERO };
        let (node, archive, log, _, databases) =
            runtime::recover_as(folder, config, (now, boot)).unwrap();
        let (tell, flushes) = channel();
        let log = Writer::spawn("log", log, move |it| _ = tell.send(it), || ());
        let (folder, effects) = (folder.clone(), Vec::new());
        Host { node, archive, now, effects, folder, databases, log, flushes, note }
    }

    /// What it has not flushed is lost.
    pub fn lose_power(mut self) {
        let (tell, idle) = channel();
        self.log.run(move || tell.send(()).unwrap());
        idle.recv().unwrap();
    }

    pub fn feed(&mut self, input: Input) {
        let mut out = Vec::new();
        self.node.step(self.now, input, &mut out);
        self.carry_out(out);
    }

    /// None unless it is saved.
    pub fn propose(&mut self, request: Request, key: Option<String>) -> Option<Hash> {
        let (mut out, recalled) = (Vec::new(), key.map(|it| self.archive.recall(it)));
        let id = self.node.propose(self.now, request, recalled, &mut out);
        self.carry_out(out);
        id.ok()
    }

    fn carry_out(&mut self, mut out: Vec<Effect>) {
        let mut answers = VecDeque::new();
        loop {
            answers.extend(out.drain(..).filter_map(|it| self.answer(it)));
            let Some(input) = answers.pop_front() else { return };
            self.node.step(self.now, input, &mut out);
        }
    }

    fn answer(&mut self, effect: Effect) -> Option<Input> {
        match effect {
            Effect::Flush(ticket) => {
                self.note.follow(&self.node, &mut self.log);
                self.log.flush(ticket);
                return Some(Input::Flushed(self.flushes.recv().unwrap().unwrap()));
            }
            Effect::Archive(Task::Flush) => self.databases.flush().unwrap(),
            Effect::Archive(task) => return self.archive.run(task).map(Input::Archive),
            Effect::Rewrite(records) => {
                self.databases.flush().unwrap();
                self.log.replace(records, || Ok(()));
            }
            Effect::SaveChain(chain) => self.folder.save_chain(&chain).unwrap(),
            Effect::Stop(why) => panic!("a node has stopped: {why}"),
            Effect::Append(ref record) => {
                self.log.append(record.clone());
                self.effects.push(effect);
            }
            other => self.effects.push(other),
        }
        None
    }
}
