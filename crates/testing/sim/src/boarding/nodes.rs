//! The fleet as its clients meet it, with what the program keeps in a node's folder beside the log.

use std::time::Duration;

use tidewatch_fleet::{Hash, Now};
use tidewatch_ledger::{Amendment, Lockout, Proposal, Request};
use tidewatch_node::{Node, ProposeError, State};

use super::story::spelling;
use super::{Shape, Story};
use crate::{Backup, Fleet, Layout, Profile};

/// Ticks are most of what a story costs.
const TICK: Duration = Duration::from_millis(250);

pub struct Nodes {
    pub fleet: Fleet,
    shape: Shape,
    folders: Vec<Folder>,
}

#[derive(Clone, Default)]
struct Folder {
    /// What a node that stopped by itself had yet to save.
    owed: Vec<Proposal>,
    /// The log lacks a doubt.
    is_marked: bool,
    /// How many of its processes have ended.
    ended: u32,
}

/// A request that was signed, and whose client waits for the flush.
#[derive(Debug, Clone, Copy)]
pub struct Call {
    pub id: Hash,
    pub host: usize,
    process: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    Saved,
    DiskFailed,
    HungUp,
}

impl Nodes {
    pub fn started(story: &Story, rows: Option<Amendment>) -> Nodes {
        let near = Profile { round_trip: Duration::from_millis(200), ..Profile::LEO };
        let (weights, is_far) = (story.shape.weights(), story.shape == Shape::Four);
        let layout = Layout {
            weights: weights.into(),
            tick: TICK,
            sample_every: Duration::from_secs(5),
            watches_signatures: false,
            ..Layout::new(0, if is_far { Profile::GEO } else { near })
        };
        let mut fleet = Fleet::found_with(layout, rows, story.seed);
        fleet.waive_rules();
        story.shape.light_peer().inspect(|&it| fleet.hosts[it].paths.is_metered = true);
        let mut nodes =
            Nodes { fleet, shape: story.shape, folders: vec![Folder::default(); weights.len()] };
        nodes.heal();
        (0..weights.len()).for_each(|host| nodes.start(host));
        nodes
    }

    /// Gives it every link that its shape has.
    pub fn heal(&mut self) {
        match self.shape.links() {
            Some(links) => self.fleet.keep_only(links.iter().copied()),
            None => self.fleet.heal(),
        }
    }

    /// Whether both run, and so do all on some way between them.
    pub fn are_connected(&self, one: usize, other: usize) -> bool {
        let hosts = &self.fleet.hosts;
        let (mut reached, mut next) = (Vec::from_iter(hosts[one].node().map(|_| one)), 0);
        while let Some(&from) = reached.get(next) {
            for to in (0..hosts.len()).filter(|it| !hosts[from].deaf_to.contains(it)) {
                if hosts[to].node().is_some() && !reached.contains(&to) {
                    reached.push(to);
                }
            }
            next += 1;
        }
        reached.contains(&other)
    }

    pub fn now(&self) -> Duration {
        self.fleet.now()
    }

    pub fn count(&self) -> usize {
        self.folders.len()
    }

    pub fn running(&self, host: usize) -> Option<(&Node, Now)> {
        let host = &self.fleet.hosts[host];
        Some((host.node()?, host.clock(self.now())))
    }

    pub fn live(&self, host: usize) -> Option<(&Node, Now)> {
        self.running(host).filter(|(node, now)| node.state(*now) == State::Live)
    }

    pub fn lockout(&self, host: usize, turbine: usize) -> Option<&Lockout> {
        self.running(host)?.0.ledger().lockout_on(&spelling(turbine, 0))
    }

    /// Tells one start of a host's node from another.
    pub fn process(&self, host: usize) -> u32 {
        self.folders[host].ended
    }

    pub fn ask(&mut self, host: usize, request: Request) -> Option<Result<Call, ProposeError>> {
        let process = self.process(host);
        Some(self.fleet.propose(host, request)?.map(|id| Call { id, host, process }))
    }

    pub fn reply(&self, call: Call) -> Option<Reply> {
        if self.process(call.host) != call.process {
            return Some(Reply::HungUp);
        }
        let (node, _) = self.running(call.host)?;
        let failure = node.has_log_failed().then_some(Reply::DiskFailed);
        self.fleet.audit().is_saved(&call.id).then_some(Reply::Saved).or(failure)
    }

    pub fn start(&mut self, host: usize) {
        self.fleet.hosts[host].pause(false);
        if self.running(host).is_none() {
            self.fleet.start(host);
            self.read_folder(host);
        }
    }

    fn read_folder(&mut self, host: usize) {
        let Folder { owed, is_marked, .. } = self.folders[host].clone();
        self.fleet.call(host, |node, now, out| {
            if is_marked {
                node.doubt_own_reports(out);
            }
            node.owe_again(now, owed, out);
        });
    }

    /// For a node that something else has stopped and started.
    pub fn note_restart(&mut self, host: usize) {
        self.folders[host].ended += 1;
        self.read_folder(host);
    }

    pub fn tend_folder(&mut self, host: usize) {
        let Some(node) = self.fleet.hosts[host].node() else { return };
        let folder = &mut self.folders[host];
        folder.is_marked = (node.has_log_failed() || folder.is_marked) && node.has_unsaved_doubts();
        if !folder.owed.is_empty() && node.owed_and_unsaved().is_empty() {
            folder.owed.clear();
        }
    }

    pub fn crash(&mut self, host: usize) {
        self.fleet.hosts[host].pause(false);
        self.tend_folder(host);
        self.fleet.hosts[host].crash();
        self.folders[host].ended += 1;
    }

    pub fn replace_disk(&mut self, host: usize, backup: Backup) {
        self.crash(host);
        self.fleet.replace_disk(host, backup);
        (self.folders[host].owed, self.folders[host].is_marked) = (Vec::new(), false);
        self.start(host);
    }

    /// Says whether its node has started again.
    pub fn free_disk(&mut self, host: usize) -> bool {
        let machine = &mut self.fleet.hosts[host];
        machine.pause(false);
        (machine.disk_is_full, machine.disk_lag) = (false, Duration::ZERO);
        let has_replica_failed = machine.replica().is_some_and(|it| it.disk_failure().is_some());
        let Some(node) = machine.node().filter(|it| it.has_log_failed() || has_replica_failed)
        else {
            return false;
        };
        let owed = node.owed_and_unsaved();
        self.crash(host);
        self.folders[host].owed.extend(owed);
        self.start(host);
        true
    }
}
