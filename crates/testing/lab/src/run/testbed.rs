//! The nodes that run on this machine, the links that they sit behind, and the faults done to them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::IpAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, io};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use super::stewards::Stewards;
use crate::Seconds;
use crate::fault::{Action, Fault};
use crate::fleet::{Fleet, Program};
use crate::gateway::Quota;
use crate::meter::{Meter, Usage};
use crate::net::wiring::{Entrance, Wiring};
use crate::net::{Direction, Emulator, Firewall};
use crate::record::Machine;
use crate::scenario::Plan;
use crate::system::{self, CP};

pub struct Testbed {
    program: Program,
    // Fields drop in this order: the nodes die before their links go.
    members: BTreeMap<usize, Member>,
    firewall: Firewall,
    emulator: Emulator,
    wiring: Option<Wiring>,
    meters: Vec<Meter>,
    stewards: Stewards,
}

struct Member {
    name: String,
    dir: PathBuf,
    log: PathBuf,
    process: Option<Child>,
    entrance: Option<Entrance>,
    slow_flush: Option<PathBuf>,
    cores: Option<f64>,
    quota: Option<Quota>,
    paused: bool,
    destroyed: bool,
    lie: Option<String>,
    /// The first lie that the plan has for it. A restart would keep it from signing for a while,
    /// so it runs as that liar from the start, and is honest until its cue.
    cast_as: Option<String>,
    is_upgraded: bool,
    /// Only for nodes whose clocks the plan will skew, since it slows every look at the clock.
    libfaketime: Option<PathBuf>,
}

impl Testbed {
    /// Starts the nodes at `machine`, or all of them.
    pub fn start(
        program: &Program,
        fleet: &Fleet,
        plan: &Plan,
        machine: Option<IpAddr>,
        logs: &Path,
    ) -> Result<Self> {
        let (stations, addressing) = fleet.stations(plan, machine);
        ensure!(stations.iter().any(|s| s.here), "the fleet has no node at this machine's address");
        fs::create_dir_all(logs)?;
        let slow_flush = plan.gateway.slow_flush(logs)?;
        if plan.gateway.cores.is_some() {
            Quota::sweep()?;
        }
        let second_uplinks = plan.network.as_ref().map(|network| &network.with_second_uplinks);
        let wiring = second_uplinks.map(|it| Wiring::lay(fleet.nodes.len(), it)).transpose()?;
        let mut members = BTreeMap::new();
        for (index, node) in fleet.nodes.iter().enumerate().filter(|(n, _)| stations[*n].here) {
            let skews =
                |fault: &Fault| matches!(fault.action, Action::Skew(_)) && fault.hits(index);
            let skewed = plan.faults.iter().any(|(_, fault)| skews(fault));
            let cast_as = plan.faults.iter().find_map(|(_, fault)| match &fault.action {
                Action::Lie { manner, .. } if fault.hits(index) => Some(manner.clone()),
                _ => None,
            });
            let member = Member {
                name: node.name.clone(),
                dir: node.dir.clone(),
                log: logs.join(format!("{}.log", node.name)),
                process: None,
                entrance: wiring.as_ref().map(|wiring| wiring.entrance(index)),
                slow_flush: slow_flush.clone(),
                cores: plan.gateway.cores,
                quota: None,
                paused: false,
                destroyed: false,
                lie: None,
                cast_as,
                is_upgraded: false,
                libfaketime: skewed.then(system::libfaketime).transpose()?,
            };
            File::create(&member.log)?;
            member.skew(0)?;
            members.insert(index, member);
        }
        let emulator = Emulator::start(&stations, addressing, plan.seed)?;
        let firewall = Firewall::install(&stations, addressing, emulator.queues())?;
        let mut testbed = Self {
            program: program.clone(),
            members,
            firewall,
            emulator,
            wiring,
            meters: Vec::new(),
            stewards: Stewards::of(program, fleet),
        };
        let mut at_first = plan.faults.iter().take_while(|(at, _)| *at < 0.0);
        at_first.try_for_each(|(_, fault)| testbed.apply(fault))?;
        testbed.members.values_mut().try_for_each(|member| member.start(program))?;
        Ok(testbed)
    }

    pub fn apply(&mut self, fault: &Fault) -> Result<()> {
        match fault.action {
            Action::Cut(direction) => return self.firewall.cut(&fault.groups, direction),
            Action::Heal => return self.firewall.cut(&[], Direction::Both),
            Action::Fade(weather) => fault.nodes().for_each(|it| self.emulator.fade(it, weather)),
            Action::Rewire(rewiring) => {
                let wiring = self.wiring.as_mut().context("the scenario has no `[network]`")?;
                return wiring.apply(rewiring, &fault.groups.concat());
            }
            Action::ShareUplink => fault.groups.iter().for_each(|it| self.emulator.share(it)),
            Action::Remove | Action::Readmit => return self.change_members(fault),
            // One machine proposes it, however many there are.
            Action::NewRules if let Some(first) = self.members.get(&0) => {
                return self.stewards.bring_in_next_rules(&first.name);
            }
            _ => {}
        }
        let mut hit: Vec<_> =
            self.members.iter_mut().filter(|(node, _)| fault.hits(**node)).collect();
        if fault.action.stops() && !matches!(fault.action, Action::Lie { .. }) {
            // All stop together; waiting for each to die would let the rest run on.
            hit.iter().try_for_each(|(_, member)| member.signal(Signal::STOP))?;
        }
        for (_, member) in &mut hit {
            let applied = member.apply(&fault.action, &self.program);
            applied.with_context(|| format!("cannot {fault}: at {}", member.name))?;
        }
        Ok(())
    }

    fn change_members(&self, fault: &Fault) -> Result<()> {
        let (hit, others): (Vec<_>, Vec<_>) =
            self.members.iter().partition(|(node, _)| fault.hits(**node));
        let proposer = others.iter().find(|(_, member)| member.process.is_some() && !member.paused);
        for (_, Member { name, .. }) in hit {
            let (_, proposer) = proposer.context("no other node here could propose it")?;
            let proposed = match fault.action {
                Action::Remove => self.stewards.remove(name, &proposer.name),
                _ => self.stewards.readmit(name, &proposer.name),
            };
            proposed.with_context(|| format!("cannot {fault}: at {name}"))?;
        }
        Ok(())
    }

    /// Honest nodes that have ended by themselves since the last call, with their last words.
    pub fn crashes(&mut self) -> Vec<String> {
        let crash = |member: &mut Member| {
            let status = member.process.as_mut()?.try_wait().ok()??;
            member.process = None;
            let log = fs::read_to_string(&member.log).unwrap_or_default();
            let lines: Vec<_> = log.lines().filter(|line| !line.starts_with("note:")).collect();
            let last_words = lines[lines.len().saturating_sub(2)..].join(" ");
            let who = if member.lie.is_some() { "the liar " } else { "" };
            Some(format!("{who}{} ended by itself ({status}): {last_words}", member.name))
        };
        self.members.values_mut().filter_map(crash).collect()
    }

    pub fn meter(&mut self, at: Seconds) -> Result<()> {
        self.emulator.measure_lag();
        let traffic = self.firewall.traffic()?;
        let usage = |(&node, member): (&usize, &Member)| {
            let process =
                member.process.as_ref().filter(|_| member.lie.is_none() && !member.paused)?;
            Usage::read(node, process.id(), &member.data(), traffic[node])
        };
        let nodes = self.members.iter().filter_map(usage).collect();
        self.meters.push(Meter::read(at, nodes, self.emulator.late_packets()));
        Ok(())
    }

    pub fn stop(self) -> Result<Machine> {
        self.members.values().try_for_each(|member| member.signal(Signal::KILL))?;
        Ok(Machine { meters: self.meters, emulator: self.emulator.stop()? })
    }
}

impl Member {
    fn apply(&mut self, action: &Action, program: &Program) -> Result<()> {
        let copy = self.dir.join("data.copy");
        match action {
            Action::Cut(_)
            | Action::Heal
            | Action::Fade(_)
            | Action::Rewire(_)
            | Action::ShareUplink
            | Action::Remove
            | Action::Readmit
            | Action::NewRules => {}
            Action::Upgrade => {
                self.kill()?;
                self.is_upgraded = true;
            }
            Action::RollBack => {
                self.kill()?;
                self.is_upgraded = false;
                let mut lab = Command::new(env::current_exe()?);
                let done =
                    lab.args(["next-release", "roll-back", "--dir"]).arg(&self.dir).output()?;
                ensure!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr).trim());
            }
            Action::Kill => self.kill()?,
            Action::Start => self.start(program)?,
            Action::Pause => self.paused = self.process.is_some(),
            Action::Resume => {
                self.paused = false;
                self.signal(Signal::CONT)?;
            }
            Action::CopyDisk => {
                self.freeze()?;
                replace(&copy, &self.data())?;
                if !self.paused {
                    self.signal(Signal::CONT)?;
                }
            }
            Action::OldDisk => {
                self.kill()?;
                ensure!(copy.exists(), "`old_disk` needs a `copy_disk` before it");
                replace(&self.data(), &copy)?;
            }
            Action::LoseDisk | Action::Destroy => {
                self.kill()?;
                self.destroyed |= *action == Action::Destroy;
                remove(&self.data())?;
            }
            Action::Skew(seconds) => self.skew(*seconds)?,
            Action::Lie { manner, .. } => {
                // Closing its input is the cue.
                let cue = self.process.as_mut().and_then(|process| process.stdin.take());
                if cue.is_none() || self.paused {
                    self.kill()?;
                }
                (self.lie, self.cast_as) = (Some(manner.clone()), None);
                self.start(program)?;
            }
        }
        Ok(())
    }

    fn start(&mut self, program: &Program) -> Result<()> {
        if self.process.is_some() || self.destroyed {
            return Ok(());
        }
        let mut command = program.command();
        let awaits_cue = self.cast_as.is_some() && !self.is_upgraded;
        match self.lie.as_ref().or(self.cast_as.as_ref().filter(|_| awaits_cue)) {
            None if self.is_upgraded => {
                command = Command::new(env::current_exe()?);
                command.args(["next-release", "run"])
            }
            None => command.arg("run"),
            Some(manner) => {
                command = Command::new(env::current_exe()?);
                command.args(["liar", "--as", manner]).args(awaits_cue.then_some("--on-cue"))
            }
        };
        if let Some(entrance) = &self.entrance {
            command = entrance.around(&command);
        }
        let libraries = env::join_paths(self.libfaketime.iter().chain(&self.slow_flush))?;
        if !libraries.is_empty() {
            command.env("LD_PRELOAD", libraries);
        }
        if self.libfaketime.is_some() {
            command.env("FAKETIME_TIMESTAMP_FILE", self.clock_file());
            command.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        }
        let log = File::options().append(true).open(&self.log)?;
        command
            .arg("--dir")
            .arg(&self.dir)
            .stdin(if awaits_cue { Stdio::piped() } else { Stdio::null() })
            .stdout(log.try_clone()?)
            .stderr(log);
        // A group of its own keeps the terminal's Ctrl-C from it.
        let process = self.process.insert(command.process_group(0).spawn()?);
        self.quota = self.cores.map(|it| Quota::impose(it, process.id())).transpose()?;
        Ok(())
    }

    fn kill(&mut self) -> io::Result<()> {
        self.paused = false;
        self.signal(Signal::KILL)?;
        self.process.take().map_or(Ok(()), |mut process| process.wait().map(drop))
    }

    /// Returns once every thread has stopped, so that its files are as a crash would leave them.
    fn freeze(&self) -> io::Result<()> {
        self.signal(Signal::STOP)?;
        if let Some(process) = &self.process {
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(process)), until)?;
        }
        Ok(())
    }

    fn signal(&self, signal: Signal) -> io::Result<()> {
        let Some(process) = &self.process else { return Ok(()) };
        Ok(kill_process(Pid::from_child(process), signal)?)
    }

    fn skew(&self, seconds: i64) -> io::Result<()> {
        let next = self.clock_file().with_extension("next");
        fs::write(&next, format!("{seconds:+}\n"))?;
        fs::rename(next, self.clock_file())
    }

    fn clock_file(&self) -> PathBuf {
        self.dir.join("clock-skew")
    }

    fn data(&self) -> PathBuf {
        self.dir.join("data")
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        // If this fails, the end of the namespace kills it.
        let _ = self.kill();
    }
}

fn remove(folder: &Path) -> io::Result<()> {
    if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) }
}

fn replace(folder: &Path, with: &Path) -> Result<()> {
    remove(folder)?;
    if with.exists() {
        CP.run(&["-a", &with.to_string_lossy(), &folder.to_string_lossy()], "")?;
    }
    Ok(())
}
