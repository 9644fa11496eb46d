//! What each node costs, read from the kernel and not from the node.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use procfs::process::Process;
use procfs::{Current, CurrentSI, KernelStats, net::Snmp};
use serde::{Deserialize, Serialize};

use crate::Seconds;
use crate::net::Traffic;

/// One machine at one moment. Totals run on from one meter to the next.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Meter {
    pub at: Seconds,
    /// The nodes that are running here.
    pub nodes: Vec<Usage>,
    /// Packets with which the emulator may have been late.
    pub late_packets: u64,
    pub lab_cpu: Seconds,
    pub machine_cpu: Seconds,
    /// On a virtual machine, time that its processors were kept waiting.
    pub stolen_cpu: Seconds,
    /// Packets that came through their links, but found a node's socket full.
    pub socket_drops: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub node: usize,
    pub traffic: Traffic,
    pub cpu: Seconds,
    pub resident_bytes: u64,
    pub written_bytes: u64,
    pub stored_bytes: u64,
    /// By name. Threads that share a name are added up.
    #[serde(default)]
    pub threads: BTreeMap<String, ThreadUsage>,
}

/// The scheduler's totals for a thread. A record has many, so each is written as a bare array.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(from = "[u64; 4]", into = "[u64; 4]")]
pub struct ThreadUsage {
    pub run_us: u64,
    /// It was ready to run, and had no core.
    pub queued_us: u64,
    pub switches: u64,
    /// How many such threads were in an uninterruptible sleep at this moment, as in a flush.
    pub blocked: u64,
}

impl From<[u64; 4]> for ThreadUsage {
    fn from([run_us, queued_us, switches, blocked]: [u64; 4]) -> Self {
        Self { run_us, queued_us, switches, blocked }
    }
}

impl From<ThreadUsage> for [u64; 4] {
    fn from(usage: ThreadUsage) -> Self {
        [usage.run_us, usage.queued_us, usage.switches, usage.blocked]
    }
}

impl Meter {
    pub fn read(at: Seconds, nodes: Vec<Usage>, late_packets: u64) -> Self {
        let lab = Process::myself().and_then(|process| process.stat());
        let machine = KernelStats::current().map(|stats| stats.total);
        Self {
            at,
            nodes,
            late_packets,
            lab_cpu: lab.map_or(0.0, |stat| seconds(stat.utime + stat.stime)),
            stolen_cpu: machine.as_ref().map_or(0.0, |cpu| seconds(cpu.steal.unwrap_or(0))),
            machine_cpu: machine.map_or(0.0, |cpu| {
                seconds(cpu.user + cpu.nice + cpu.system + cpu.softirq.unwrap_or(0))
            }),
            socket_drops: Snmp::current().map_or(0, |snmp| snmp.udp_rcvbuf_errors),
        }
    }
}

impl Usage {
    pub fn read(node: usize, process: u32, data: &Path, traffic: Traffic) -> Option<Self> {
        let process = Process::new(process.try_into().ok()?).ok()?;
        let stat = process.stat().ok()?;
        Some(Self {
            node,
            traffic,
            cpu: seconds(stat.utime + stat.stime),
            resident_bytes: stat.rss * procfs::page_size(),
            written_bytes: process.io().map_or(0, |io| io.write_bytes),
            stored_bytes: stored_bytes(data),
            threads: threads(&process),
        })
    }
}

/// A node votes on its main thread, which has the program's name.
fn threads(process: &Process) -> BTreeMap<String, ThreadUsage> {
    let mut threads = BTreeMap::<_, ThreadUsage>::new();
    for task in process.tasks().into_iter().flatten().flatten() {
        let (Ok(stat), Ok(scheduler)) = (task.stat(), task.schedstat()) else { continue };
        let name = if task.tid == task.pid { "voting".into() } else { stat.comm };
        let usage = threads.entry(name).or_default();
        usage.run_us += scheduler.sum_exec_runtime / 1000;
        usage.queued_us += scheduler.run_delay / 1000;
        usage.switches += scheduler.pcount;
        usage.blocked += u64::from(stat.state == 'D');
    }
    threads
}

fn seconds(ticks: u64) -> Seconds {
    ticks as f64 / procfs::ticks_per_second() as f64
}

/// Blocks in use, since a store may reserve more than it fills.
fn stored_bytes(folder: &Path) -> u64 {
    use std::os::unix::fs::MetadataExt;
    let bytes = |entry: fs::DirEntry| match entry.metadata() {
        Ok(found) if found.is_dir() => stored_bytes(&entry.path()),
        Ok(found) => found.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(bytes).sum()
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_busy_threads_processor_time_is_found_under_its_name() {
        let spin = || {
            let (process, pause) = (Process::myself().unwrap(), Duration::from_millis(1));
            let spent = (0..100_000).map(|_| threads(&process)["spinner"]);
            spent.inspect(|_| thread::sleep(pause)).find(|usage| usage.run_us >= 5_000)
        };
        let spinner = thread::Builder::new().name("spinner".into()).spawn(spin).unwrap();
        assert!(spinner.join().unwrap().unwrap().switches > 0);
    }
}
