//! How far nodes fall behind the order on poor links, and how long they take to come back.
//!
//! The fleet has a ledger of real size and its plants' telemetry, since both compete with catching up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use tidewatch_ledger::Act;
use tidewatch_node::{Input, State};
use tidewatch_sim::figures::spread;
use tidewatch_sim::{
    Crews, Fade, Fleet, Layout, PROMISED, Plants, Profile, Stewards, Trouble, Troubles, Violation,
    Weather,
};
use tidewatch_weather::{Link, Modem};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECOND: Duration = Duration::from_secs(1);

/// Measures a simulated fleet. RAYON_NUM_THREADS limits the cores used, and changes no figure.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 480)]
    nodes: usize,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Live from the start.
    #[arg(long, default_value_t = 1400)]
    lockouts: usize,
    #[arg(long, default_value_t = 5000.0)]
    updates_per_second: f64,
    /// This many vessels have 128 kbit/s down and 64 up, and are not told.
    #[arg(long, default_value_t = 0)]
    thin: usize,
    /// Seconds under a clear sky, at first.
    #[arg(long, default_value_t = 20)]
    calm: u64,
    /// This many of the faded are down for the first half minute of the fade.
    #[arg(long, default_value_t = 0)]
    away: usize,
    /// Seconds of fades, crashes, pauses and cuts that overlap, drawn from the seed.
    #[arg(long, default_value_t = 0)]
    overlap: u64,
    /// After the calm, the roster changes this many times,
    #[arg(long, default_value_t = 0)]
    changes: u32,
    /// with so many seconds to each.
    #[arg(long, default_value_t = 20)]
    change_seconds: u64,
    /// At the end, all nodes crash at once, and the fleet is watched for this many seconds more.
    #[arg(long, default_value_t = 0)]
    restart: u64,
    /// Prints these hosts' state every second.
    #[arg(long, value_delimiter = ',')]
    trace: Vec<usize>,
    /// And that of this many of the faded.
    #[arg(long, default_value_t = 0)]
    trace_faded: usize,
    #[command(flatten)]
    fade: Fade,
}

struct Run {
    fleet: Fleet,
    crews: Crews,
    plants: Plants,
    /// With the bytes that each has received in this second, by the variant of `wire::Message`.
    traced: BTreeMap<usize, Arc<Mutex<BTreeMap<u8, usize>>>>,
    troubles: Troubles,
    /// For each second and each host that is not away, the age of the oldest entry that it lacks.
    lags: Vec<(Duration, usize)>,
}

fn main() -> Result<(), Violation> {
    let (options, began) = (Options::parse(), Instant::now());
    let (nodes, seed) = (options.nodes, options.seed);
    let layout =
        Layout { parallel: true, watches_signatures: false, ..Layout::new(nodes, Profile::GEO) };
    let (mut fleet, thin) = (Fleet::started(layout, seed), nodes - options.thin..nodes);
    fleet.settle(PROMISED)?;
    for number in 0..options.lockouts {
        fleet.lock_out(number % thin.start, &format!("T{number}-{:x}", number * 0x9e37_79b9));
    }
    while fleet.audit().position() < options.lockouts as u64 {
        fleet.run(SECOND)?;
    }
    for host in &mut fleet.hosts[thin.clone()] {
        host.modem = Modem::new(Link { down_kbit: 128, up_kbit: 64, ..host.modem.link() }, seed);
    }
    let mut run = Run {
        fleet,
        crews: Crews::new(200, nodes * 2, seed),
        plants: Plants::new(nodes, seed),
        traced: BTreeMap::new(),
        troubles: Troubles::new(seed),
        lags: Vec::new(),
    };
    run.plants.updates_per_second = options.updates_per_second;
    options.trace.iter().for_each(|&host| run.trace(host));
    let thin = BTreeSet::from_iter(thin);
    run.work(options.calm)?;
    run.report("calm", &thin);
    if options.changes > 0 {
        for change in 1..=options.changes {
            let member = run.fleet.genesis.members[1].name.clone();
            let act = Act::Weight { member, weight: 1 + change % 2 };
            assert!(Stewards::default().propose(&mut run.fleet, 0, act));
            run.work(options.change_seconds)?;
        }
        run.report("changing", &thin);
    }
    if options.fade.is_asked_for() {
        let faded = options.fade.begin(&mut run.fleet, seed);
        faded.iter().take(options.trace_faded).for_each(|&host| run.trace(host));
        let away = BTreeSet::from_iter(faded.difference(&thin).copied().take(options.away));
        run.begin(Trouble::Crash, &away);
        run.work(options.fade.seconds.min(30))?;
        run.end(Trouble::Crash, &away);
        run.work(options.fade.seconds.saturating_sub(30))?;
        run.report("faded", &thin);
        run.end(Trouble::Fade(Weather::CLEAR), &faded);
        run.work(options.fade.seconds / 2)?;
        run.report("cleared", &thin);
    }
    if options.overlap > 0 {
        for second in 0..=options.overlap {
            run.troubles.overlap(&mut run.fleet, nodes - thin.len(), second, options.overlap);
            run.work(1)?;
        }
        run.work(40)?;
        run.report("overlapping", &thin);
    }
    if options.restart > 0 {
        let all = (0..nodes).collect();
        run.begin(Trouble::Crash, &all);
        run.end(Trouble::Crash, &all);
        run.work(options.restart)?;
        run.report("restarted", &thin);
    }
    println!("simulated {:.0?} in {:.0?}", run.fleet.now(), began.elapsed());
    Ok(())
}

impl Run {
    fn trace(&mut self, host: usize) {
        let received = self.traced.entry(host).or_default().clone();
        self.fleet.hosts[host].meddler = Some(Box::new(move |node, now, input, out| {
            if let Input::Received { bytes, .. } = &input {
                *received.lock().unwrap().entry(bytes[0]).or_default() += bytes.len();
            }
            node.step(now, input, out);
        }));
    }

    fn begin(&mut self, trouble: Trouble, hit: &BTreeSet<usize>) {
        self.troubles.begin(&mut self.fleet, trouble, hit);
    }

    fn end(&mut self, trouble: Trouble, hit: &BTreeSet<usize>) {
        self.troubles.end(&mut self.fleet, trouble, hit);
    }

    fn work(&mut self, seconds: u64) -> Result<(), Violation> {
        for _ in 0..seconds {
            let until = self.fleet.now() + SECOND;
            while self.fleet.now() < until {
                self.crews.work(&mut self.fleet, Duration::from_millis(1))?;
                self.plants.report(&mut self.fleet);
            }
            self.look();
        }
        Ok(())
    }

    fn look(&mut self) {
        self.troubles.look(&self.fleet);
        let (now, audit) = (self.fleet.now(), self.fleet.audit());
        let (mut live, mut fetching, mut following, mut lags) = (0, 0, 0, Vec::new());
        let mut latest = (0, 0, 0);
        for host in self.fleet.hosts.iter().filter(|host| !self.troubles.away.contains(&host.index))
        {
            let Some(status) = host.status(now) else { continue };
            let lag = now - audit.passed_at(status.position).unwrap_or(now);
            lags.push((lag, host.index));
            latest = latest.max((status.round, status.bodies, status.signing_weight));
            live += usize::from(status.state == State::Live);
            fetching += usize::from(status.fetching.is_some());
            following += usize::from(status.following);
            if let Some(received) = self.traced.get(&host.index) {
                let mut received = std::mem::take(&mut *received.lock().unwrap());
                received.values_mut().for_each(|bytes| *bytes /= 125);
                received.retain(|_, kbit| *kbit > 0);
                let kbit = |bits_s: u64| bits_s / 1000;
                let (down, up) = (status.link.down, status.link.up);
                println!(
                    "{:5.0?} host {}: {:?}{}, round {}, {lag:.0?} behind, {} peers, pieces {:?}; down {} of {} ({}), {} streamed, queue {:.1?}; up {} of {} ({}), queue {:.1?}; kbit {received:?}",
                    now,
                    host.index,
                    status.state,
                    if status.following { ", following" } else { "" },
                    status.round,
                    status.peers,
                    status.fetching,
                    kbit(down.used_bits_s),
                    kbit(down.usable_bits_s),
                    kbit(down.capacity_bits_s),
                    kbit(status.link.streamed_bits_s),
                    down.queue,
                    kbit(up.used_bits_s),
                    kbit(up.usable_bits_s),
                    kbit(up.capacity_bits_s),
                    up.queue,
                );
            }
        }
        if now.as_secs().is_multiple_of(5) {
            let behind = lags.iter().filter(|(lag, _)| *lag > 15 * SECOND).count();
            let ((round, bodies, signers), position) = (latest, audit.position());
            println!(
                "{now:5.0?} round {round} ({bodies} bodies, {signers} signers), position {position}: {live} live, {fetching} fetching, {following} following, {behind} over 15 s behind, worst {:.0?}",
                lags.iter().max()
            );
        }
        self.lags.extend(lags);
    }

    fn report(&mut self, name: &str, thin: &BTreeSet<usize>) {
        let (of_thin, lags): (Vec<_>, Vec<_>) =
            self.lags.drain(..).partition(|(_, host)| thin.contains(host));
        let times = |waits: &[(Duration, usize)]| spread(waits.iter().map(|&(wait, _)| wait));
        println!("{name}: behind the order {}; the worst {:.0?}", times(&lags), lags.iter().max());
        println!("{name}: on thin links {}", times(&of_thin));
        let unreturned =
            Vec::from_iter(self.troubles.returned_at.keys().filter(|it| !thin.contains(it)));
        let returns = std::mem::take(&mut self.troubles.returns);
        let slowest = returns.iter().max();
        println!(
            "{name}: live again in {}; the slowest {slowest:.0?}; not yet {unreturned:?}",
            times(&returns)
        );
    }
}
