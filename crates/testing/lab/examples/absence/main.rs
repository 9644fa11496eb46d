//! Two members of seven are cut off for days, in the simulator, while the rest decide at the full
//! rate and change the roster. Each member reports as much as one of 480 does. This measures memory
//! and disk along the way, and then how long the two take to return.
//!
//! All nodes share one heap, so a node's memory is found by crashing it and seeing what is freed.
//! Each is weighed only once, so that the figure is for a node that has run since the founding.

mod plot;

use std::alloc::System;
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cap::Cap;
use clap::Parser;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tidewatch_ledger::Act;
use tidewatch_node::{State, Status};
use tidewatch_observed::Chore;
use tidewatch_sim::{Crews, Fleet, Layout, Profile, Stewards};
use tidewatch_storage::disk::{Log, OBSERVED_HISTORY, OBSERVED_LOG, Retention, Segments};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

const MEMBERS: usize = 7;
const ISLAND: [usize; 2] = [5, 6];
/// The hosts whose disks are measured, one on each side.
const WATCHED: [usize; 2] = [0, 6];
/// At which hour each host is weighed.
const WEIGHINGS: [(u32, usize); 7] = [(3, 1), (12, 2), (24, 3), (24, 5), (48, 4), (72, 0), (72, 6)];
const ROSTER_CHANGE_EVERY_HOURS: u32 = 6;
const READINGS_PER_SECOND: usize = 10;
/// Far shorter than the default, so that three days are enough to see it take hold.
const RETENTION: Retention =
    Retention { fleet_days: Some(1), fleet_mb: 4000, own_days: Some(2), own_mb: 2000 };
const SECOND: Duration = Duration::from_secs(1);

/// Simulates a long absence. The full 72 hours take about half an hour.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 72)]
    hours: u32,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where the measurements go, as JSON. Their plot goes beside them.
    #[arg(long, default_value = "absence.json")]
    out: PathBuf,
    /// Only plot the measurements that are there already.
    // Off, since the plot should be of this code. It spares the runs, so give it when only the
    // drawing has changed. The gain was not measured. See journal/design/three-days-dark.md.
    #[arg(long)]
    plot: bool,
}

/// One host at one hour. All sizes are in bytes.
#[derive(Serialize, Deserialize)]
struct Sample {
    hour: u32,
    cut_off: bool,
    memory: Option<usize>,
    disk: Option<Disk>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Disk {
    decision_log: usize,
    /// The keys and values of the archive, which holds the final order.
    store: usize,
    observed: usize,
}

/// One host's observed log and history, in real files under the real retention.
struct Files {
    host: usize,
    dir: TempDir,
    log: Log,
}

fn main() -> Result<()> {
    let Options { hours, seed, out, plot } = Options::parse();
    if !plot {
        simulate(hours, seed, &out)?;
    }
    let samples: Vec<Sample> = serde_json::from_slice(&fs::read(&out)?)?;
    plot::draw(&samples, &out.with_extension("svg"))
}

fn simulate(hours: u32, seed: u64, out: &Path) -> Result<()> {
    let layout = Layout {
        watches_signatures: false,
        tick: SECOND / 10,
        sample_every: SECOND * 20,
        ..Layout::new(MEMBERS, Profile::GEO)
    };
    let (mut fleet, mut crews) = (Fleet::started(layout, seed), Crews::new(200, 420, seed));
    let files = WATCHED.iter().map(|&host| Files::watch(&mut fleet, host));
    let (mut files, mut samples) = (files.collect::<Result<Vec<_>>>()?, Vec::new());
    fleet.settle(SECOND * 60)?;
    fleet.cut(&BTreeSet::from(ISLAND));

    for hour in 1..=hours {
        if hour % ROSTER_CHANGE_EVERY_HOURS == 1 {
            let weight = 2 - hour / ROSTER_CHANGE_EVERY_HOURS % 2;
            Stewards::default().propose(
                &mut fleet,
                0,
                Act::Weight { member: "p001".into(), weight },
            );
        }
        (0..3600).try_for_each(|_| work_a_second(&mut fleet, &mut crews))?;
        let audit = fleet.audit();
        println!("hour {hour}: {} decisions, epoch {}", audit.position(), audit.roster().epoch);
        let sample =
            |host, memory, disk| Sample { hour, cut_off: ISLAND.contains(&host), memory, disk };
        for files in &mut files {
            let disk = files.measure(&mut fleet)?;
            println!("  host {}: {disk:?}", files.host);
            samples.push(sample(files.host, None, Some(disk)));
        }
        for (_, host) in WEIGHINGS.into_iter().filter(|&(at, _)| at == hour) {
            let memory = weigh(&mut fleet, host);
            println!("  host {host}: {memory} bytes of memory");
            samples.push(sample(host, Some(memory), None));
        }
        fs::write(out, serde_json::to_string(&samples)?)?;
    }
    (0..60).try_for_each(|_| work_a_second(&mut fleet, &mut crews))?;
    heal(&mut fleet, &mut crews)
}

fn work_a_second(fleet: &mut Fleet, crews: &mut Crews) -> Result<()> {
    (0..MEMBERS).for_each(|host| fleet.write(host, READINGS_PER_SECOND));
    Ok(crews.work(fleet, SECOND)?)
}

fn heal(fleet: &mut Fleet, crews: &mut Crews) -> Result<()> {
    let (healed_at, due) = (fleet.now(), fleet.audit().position());
    let backlog = ISLAND.map(|host| fleet.hosts[host].status(healed_at).map(|it| it.pending));
    println!("healed, with backlogs of {backlog:?}");
    fleet.heal();
    let mut await_both = |what: &str, is_done: &dyn Fn(&Status) -> bool| {
        let status = |fleet: &Fleet, host: usize| fleet.hosts[host].status(fleet.now());
        while !ISLAND.iter().all(|&host| status(fleet, host).is_some_and(|it| is_done(&it))) {
            work_a_second(fleet, crews)?;
            ensure!(fleet.now() < healed_at + SECOND * 4 * 3600, "in four hours, never: {what}");
        }
        println!("{what} {:.0?} after the heal", fleet.now() - healed_at);
        Ok(())
    };
    await_both("both were live", &|status| status.state == State::Live && status.position >= due)?;
    await_both("their backlogs were judged", &|status| status.pending < 10)?;
    await_both("they held the whole order", &|status| status.history_missing.0 == 0)?;
    println!("all agreed {:.0?} after the load stopped", fleet.settle(SECOND * 120)?);
    Ok(())
}

fn weigh(fleet: &mut Fleet, host: usize) -> usize {
    let before = HEAP.allocated();
    fleet.hosts[host].crash();
    let freed = before.saturating_sub(HEAP.allocated());
    fleet.start(host);
    freed
}

impl Files {
    fn watch(fleet: &mut Fleet, host: usize) -> Result<Files> {
        fleet.hosts[host].chores = Some(Vec::new());
        let dir = tempfile::tempdir()?;
        Ok(Files { host, log: Log::open(&dir.path().join(OBSERVED_LOG))?.0, dir })
    }

    fn measure(&mut self, fleet: &mut Fleet) -> Result<Disk> {
        let (data, now) = (self.dir.path(), fleet.now());
        let (host, segments) = (&mut fleet.hosts[self.host], Segments::at(data));
        let mut unsaved = Vec::new();
        for chore in host.chores.replace(Vec::new()).unwrap_or_default() {
            match chore {
                Chore::Save(records) => unsaved.extend(records),
                Chore::Roll { closed, opening } => {
                    self.log.append(&std::mem::take(&mut unsaved))?;
                    segments.close(closed)?;
                    self.log.replace(&opening)?;
                }
            }
        }
        self.log.append(&unsaved)?;
        // A simulated disk keeps no copies. A real node has sent them within seconds of a closing.
        let is_live = host.status(now).context("it is down")?.state == State::Live;
        let shared_before = segments.newest().filter(|_| is_live).or(segments.shared_before());
        let shared_before = shared_before.unwrap_or(tidewatch_fleet::Timestamp(0));
        segments.expire(host.member, RETENTION, shared_before)?;
        let (decision_log, store) = host.disk_bytes();
        let observed = bytes_in(data) + bytes_in(&data.join(OBSERVED_HISTORY));
        Ok(Disk { decision_log, store, observed })
    }
}

fn bytes_in(folder: &Path) -> usize {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len() as usize).sum()
}
