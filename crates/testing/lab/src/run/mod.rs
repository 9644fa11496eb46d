//! Plays a plan: waits for the fleet, lets load and faults loose, undoes the faults, and waits
//! for the fleet to agree.
//!
//! On one machine a run has both the nodes and their clients. Across several, each machine hosts
//! some nodes and one has the clients. All work out the same plan, and the hosts take their
//! instructions from the clients' machine.

mod clients;
mod control;
mod stewards;
mod testbed;

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use self::clients::{Api, Clients, Clock};
use self::control::{Coordinator, Hosts, Instruction};
use self::testbed::Testbed;
use crate::Seconds;
use crate::fault::{Action, Condition, Fault, Life, Situation};
use crate::fleet::{Fleet, Program};
use crate::net::Weather;
use crate::net::namespace::ParentPipe;
use crate::net::wiring::Rewiring;
use crate::record::{Change, Record, State};
use crate::scenario::Plan;
use crate::system;

const CLIENT_THREADS_MIN: usize = 3;
const NODES_PER_CLIENT_THREAD: usize = 350;
const FOUNDING_MAX: Duration = Duration::from_secs(120);
/// Between the fleet's being live and the start of the load, for the watchers to connect.
const LEAD_IN: Duration = Duration::from_secs(3);
const PROGRESS_EVERY: Seconds = 10.0;
const METERS_MAX: f64 = 400.0;
/// How far from its planned time another machine may carry out a fault.
const HOST_SLACK: Seconds = 2.0;

/// Which part of a run this process plays.
#[derive(Clone, Copy)]
pub enum Part {
    Everything,
    Host(Ipv4Addr),
    /// With no hosts, the nodes are already running, and nobody carries out faults.
    Clients {
        hosts: bool,
    },
}

pub struct Run<'a> {
    pub program: &'a Program,
    pub fleet: &'a Fleet,
    pub plan: &'a Plan,
    pub parent: &'a ParentPipe,
    pub logs: &'a Path,
}

impl Run<'_> {
    /// Fills in `record`, which so far only says what is to be run.
    pub fn play(&self, part: Part, mut record: Record) -> Result<Record> {
        system::allow_many_files()?;
        let threads = self.fleet.nodes.len().div_ceil(NODES_PER_CLIENT_THREAD);
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(threads.max(CLIENT_THREADS_MIN))
            .on_thread_start(system::favour_this_thread)
            .enable_all()
            .build()?;
        let api = Arc::new(Api::new(self.fleet.clone())?);
        let testbed =
            |machine| Testbed::start(self.program, self.fleet, self.plan, machine, self.logs);
        let (wanted, name) = (|| self.parent.is_open(), self.name(&record));
        let (mut hosts, mut coordinator) = (None, None);
        let testbed = match part {
            Part::Everything => {
                let began = Instant::now();
                let mut testbed = testbed(None)?;
                record.founding = self.await_founding(&runtime, &api, Some(&mut testbed), began)?;
                Some(testbed)
            }
            Part::Host(machine) => {
                let coordinator = coordinator.insert(Coordinator::expect(machine, &name, wanted)?);
                coordinator.await_instruction(Instruction::StartNodes, wanted)?;
                let testbed = testbed(Some(machine.into()))?;
                coordinator.await_instruction(Instruction::BeginLoad, wanted)?;
                Some(testbed)
            }
            Part::Clients { hosts: hosted } => {
                let machines = self.fleet.nodes.iter().map(|node| *node.peer.ip());
                let machines = machines.filter(|_| hosted).collect();
                let hosts = hosts.insert(Hosts::gather(machines, &name, wanted)?);
                hosts.instruction(Instruction::StartNodes)?;
                record.founding = self.await_founding(&runtime, &api, None, Instant::now())?;
                hosts.instruction(Instruction::BeginLoad)?;
                None
            }
        };
        let clock = Clock { zero: Instant::now() + LEAD_IN };
        let clients = coordinator.is_none().then(|| {
            let _inside = runtime.enter();
            Clients::start(api, clock, self.plan, std::mem::take(&mut record))
        });

        let situation = Situation::calm(self.fleet.nodes.len()).on(self.plan.network.as_ref());
        let mut runner = Runner { run: self, runtime, clock, testbed, clients, situation, record };
        runner.direct(coordinator.as_mut())?;
        let mut record = runner.finish()?;
        if let Some(hosts) = hosts {
            hosts.dismiss(&mut record);
        }
        if let Some(coordinator) = coordinator {
            coordinator.send_record(&record)?;
        }
        Ok(record)
    }

    /// What machines must agree on to play one run. The token keeps out those without the folder.
    fn name(&self, Record { scenario, link, seed, .. }: &Record) -> String {
        let token = self.fleet.nodes.first().map_or("", |node| &node.token);
        format!("{token} {scenario} {link:?} {seed} {}", self.plan.seconds())
    }

    /// How long all but the dark and the followers took to be live. A supermajority will do.
    fn await_founding(
        &self,
        runtime: &Runtime,
        api: &Arc<Api>,
        mut testbed: Option<&mut Testbed>,
        began: Instant,
    ) -> Result<Option<Seconds>> {
        let nodes = self.fleet.nodes.len();
        eprintln!("Started {nodes} nodes. Waiting for them to be live.");
        loop {
            thread::sleep(Duration::from_secs(1));
            ensure!(self.parent.is_open(), "interrupted");
            if let Some(crash) = testbed.as_mut().and_then(|testbed| testbed.crashes().pop()) {
                bail!("{crash}");
            }
            let statuses = runtime.block_on(async {
                let ask = |node| {
                    let api = api.clone();
                    async move { api.status(node).await }
                };
                JoinSet::from_iter((0..nodes).map(ask)).join_all().await
            });
            let live = statuses.iter().flatten().filter(|s| s.state == State::Live).count();
            let dark = self.plan.past.iter().flat_map(|past| &past.dark);
            if live + BTreeSet::from_iter(dark.chain(&self.plan.followers)).len() >= nodes {
                return Ok(Some(began.elapsed().as_secs_f64()));
            }
            if began.elapsed() > FOUNDING_MAX {
                let logs = self.logs.display();
                ensure!(
                    3 * live > 2 * nodes,
                    "only {live} of {nodes} nodes became live; see {logs}"
                );
                return Ok(None);
            }
        }
    }
}

struct Runner<'a> {
    run: &'a Run<'a>,
    runtime: Runtime,
    clock: Clock,
    testbed: Option<Testbed>,
    clients: Option<Arc<Clients>>,
    situation: Situation,
    /// Changes and crashes, kept apart from the clients' record until the end.
    record: Record,
}

/// Comes due once in each period.
struct Every {
    period: Seconds,
    next: Seconds,
}

impl Every {
    fn due(&mut self, now: Seconds) -> bool {
        let due = now >= self.next;
        if due {
            self.next = ((now / self.period).floor() + 1.0) * self.period;
        }
        due
    }
}

impl Runner<'_> {
    fn direct(&mut self, mut coordinator: Option<&mut Coordinator>) -> Result<()> {
        let plan = self.run.plan;
        let end = plan.seconds();
        let mut faults = plan.faults.iter().peekable();
        let mut meter = Every { period: (end / METERS_MAX).ceil().max(2.0), next: 0.0 };
        let mut progress = Every { period: PROGRESS_EVERY, next: 0.0 };
        let mut restored = false;
        while self.run.parent.is_open() {
            let now = self.clock.now();
            while let Some((at, fault)) = faults.next_if(|(at, _)| *at <= now) {
                self.apply(*at, fault)?;
            }
            if let Some(testbed) = &mut self.testbed {
                for crash in testbed.crashes() {
                    eprintln!("{now:5.0} s  {crash}");
                    self.record.surprises.push(crash);
                }
                if !restored && (meter.due(now) || now >= end) {
                    testbed.meter(self.clock.now())?;
                }
            }
            if now >= end && !restored {
                restored = true;
                self.restoration().iter().try_for_each(|fault| self.apply(end, fault))?;
            }
            if progress.due(now) {
                self.show_progress(now);
            }
            // Every status must have been asked for anew since the last fault and write.
            if let Some(clients) = self.clients.as_ref().filter(|_| now > end + 5.0) {
                let settled = clients.settled(now);
                if settled || now > end + plan.settle_seconds {
                    let settled_in = settled.then_some(now - end);
                    self.runtime.block_on(clients.close(self.run.program, now, settled_in));
                    return Ok(());
                }
            }
            if coordinator.as_mut().is_some_and(|coordinator| coordinator.is_done()) {
                ensure!(restored, "the load ended early");
                return Ok(());
            }
            thread::sleep(Duration::from_millis(100));
        }
        bail!("interrupted")
    }

    fn apply(&mut self, planned: Seconds, fault: &Fault) -> Result<()> {
        eprintln!("{:5.0} s  {fault}", self.clock.now());
        if let Some(clients) = self.clients.as_ref().filter(|_| fault.action.loses_disk()) {
            self.runtime.block_on(clients.find_witnesses(&fault.nodes().collect::<Vec<_>>()));
        }
        self.situation.apply(fault);
        let begun = self.clock.now();
        // Clients leave a node before it stops, and return only after it has started.
        if fault.action.stops() {
            self.tell_clients();
        }
        let (begun, done) = match &mut self.testbed {
            Some(_) if planned < 0.0 => (begun, begun),
            Some(testbed) => testbed.apply(fault).map(|()| (begun, self.clock.now()))?,
            None => (planned - HOST_SLACK, planned + HOST_SLACK),
        };
        self.tell_clients();
        self.record.changes.push(Change { begun, done, fault: fault.clone() });
        Ok(())
    }

    fn tell_clients(&self) {
        if let Some(clients) = &self.clients {
            clients.notes().situation = self.situation.clone();
        }
    }

    /// Brings back every honest node that can come back, and stops the liars.
    fn restoration(&self) -> Vec<Fault> {
        let those = |action, wanted: fn(&Condition) -> bool| {
            let nodes = &self.situation.nodes;
            let hit: Vec<_> = (0..nodes.len()).filter(|&node| wanted(&nodes[node])).collect();
            (!hit.is_empty()).then(|| Fault::on(action, hit))
        };
        let mend = |number| Action::Rewire(Rewiring::Uplink { number, works: true });
        let faults = [
            those(Action::Heal, |node| node.named_side != 0),
            those(mend(1), |node| node.dead_uplinks.contains(&1)),
            those(mend(2), |node| node.dead_uplinks.contains(&2)),
            those(Action::Fade(Weather::CLEAR), |node| node.faded),
            those(Action::Kill, |node| node.lying),
            those(Action::Resume, |node| node.life == Life::Paused && !node.lying),
            those(Action::Start, |node| node.life == Life::Killed && !node.lying),
        ];
        faults.into_iter().flatten().collect()
    }

    fn show_progress(&self, now: Seconds) {
        let Some(clients) = &self.clients else { return };
        let phase = self.run.plan.phases.iter().find(|phase| now < phase.to);
        let notes = clients.notes();
        let statuses = || notes.latest.iter().flatten();
        let live = statuses().filter(|status| status.state == State::Live).count();
        let positions = || statuses().map(|status| status.position);
        let proposals = &notes.record.proposals;
        let waiting = proposals.iter().filter(|p| p.settled.is_none() && !p.conflicted()).count();
        let mut lately: Vec<_> = (proposals.iter())
            .filter_map(|p| p.settled.map(|(at, _)| (at, at - p.scheduled)))
            .filter_map(|(at, took)| (at > now - PROGRESS_EVERY).then_some(took))
            .collect();
        lately.sort_by(f64::total_cmp);
        let line = format!(
            "{now:5.0} s  {:<12} {live} live, order at {}..{}, {waiting} waiting{}",
            phase.map_or("settling", |phase| &phase.name),
            positions().min().unwrap_or(0),
            positions().max().unwrap_or(0),
            lately.get(lately.len() / 2).map_or(String::new(), |p50| format!(", p50 {p50:.1} s")),
        );
        drop(notes);
        eprintln!("{line}");
    }

    fn finish(self) -> Result<Record> {
        drop(self.runtime);
        let mut record = self.record;
        if let Some(clients) = self.clients {
            let directed = std::mem::replace(&mut record, clients.take_record());
            record.changes = directed.changes;
            record.surprises.splice(0..0, directed.surprises);
        }
        record.machines.extend(self.testbed.map(Testbed::stop).transpose()?);
        Ok(record)
    }
}
