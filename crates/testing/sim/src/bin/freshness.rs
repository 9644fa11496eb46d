//! Simulated age of observed updates under full load, and what that load does to decisions.
//!
//! As in the lab, an update counts if both its author and its observer were connected and live when
//! it was written. Computing takes no virtual time, so the figures leave out the CPU.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use tidewatch_node::State;
use tidewatch_sim::figures::{rates, spread};
use tidewatch_sim::{
    Acknowledged, Crews, Fade, Fleet, Layout, Mix, PROMISED, Plants, Probe, Profile, Traffic,
    Violation, Weather,
};
use tidewatch_weather::{Link, Modem};

/// An update that takes longer is a miss, and counts as this.
const PATIENCE: Duration = Duration::from_secs(60);
const STEP: Duration = Duration::from_millis(100);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures a simulated fleet's telemetry. RAYON_NUM_THREADS limits the cores used.
#[derive(Parser)]
struct Options {
    #[arg(value_enum)]
    story: Story,
    #[arg(long, default_value_t = 480)]
    nodes: usize,
    /// Of the steady phase that every story begins with.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// How long the cut lasts.
    #[arg(long, default_value_t = 75)]
    apart: u64,
    /// Makes a vessel the busiest author.
    // Off, since platforms write the most. Give it after changing how updates spread: among 48
    // simulated nodes it showed an update age of 34.0 s, which patches cut to 4.4. See
    // journal/design/send-only-the-keys-that-changed.md.
    #[arg(long)]
    busy_vessel: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long, value_enum, default_value = "geo")]
    profile: tidewatch_weather::Profile,
    /// Adds alarms in a shared set, and keys that are written once.
    // Off, so that runs compare with the recorded ones. Give it to load sets and new keys too. What
    // it adds was not measured. See journal/design/send-only-the-keys-that-changed.md.
    #[arg(long)]
    varied: bool,
    #[command(flatten)]
    fade: Fade,
}

#[derive(Clone, Copy, ValueEnum)]
enum Story {
    Steady,
    /// 150 in 480 are cut off, and then return.
    Rejoin,
    /// The same after days: every register has changed, and each of the 150 has a backlog.
    LongAbsence,
    /// Ten times the updates for 30 s.
    Burst,
    /// A vessel is cut off, and then gets 20 s of link in each minute.
    BriefLinks,
    /// For a minute, half of all updates raise or clear alarms in one shared set.
    AlarmStorm,
    /// A vessel has 128 kbit/s down and 64 up, is not told so, and proposes every five seconds.
    ThinVessel,
}

struct Phase {
    name: &'static str,
    during: Range<Duration>,
    /// Up and down for each host, at the start and at the end.
    traffic: [Vec<(Traffic, Traffic)>; 2],
}

struct Run {
    fleet: Fleet,
    crews: Crews,
    plants: Plants,
    phases: Vec<Phase>,
    island: BTreeSet<usize>,
    /// For each of the island's hosts, from the cut until it was live again.
    away: Vec<Range<Duration>>,
    is_cut: bool,
    faded: BTreeSet<usize>,
}

fn main() -> Result<(), Violation> {
    let (options, began) = (Options::parse(), Instant::now());
    let (nodes, profile) = (options.nodes, Profile::of(options.profile));
    let layout =
        Layout { parallel: true, watches_signatures: false, ..Layout::new(nodes, profile) };
    let mut run = Run {
        fleet: Fleet::started(layout, options.seed),
        crews: Crews::new(200, nodes * 2, options.seed),
        plants: Plants::new(nodes, options.seed),
        phases: Vec::new(),
        island: BTreeSet::new(),
        away: vec![Duration::ZERO..Duration::ZERO; nodes],
        is_cut: false,
        faded: BTreeSet::new(),
    };
    let mix = if options.varied { Mix::VARIED } else { Mix::READINGS };
    run.plants.mix = mix;
    if options.busy_vessel {
        run.plants.busiest_first.sort_by_key(|&host| host != nodes - 1);
    }
    run.fleet.settle(PROMISED)?;
    run.phase("first", options.seconds / 2)?;
    run.phase("steady", options.seconds / 2)?;
    if options.fade.is_asked_for() {
        run.faded = options.fade.begin(&mut run.fleet, options.seed);
        run.phase("faded", options.fade.seconds)?;
        run.fleet.fade(0..nodes, Weather::CLEAR);
        run.phase("cleared", options.fade.seconds / 2)?;
    }
    match options.story {
        Story::Steady => {}
        Story::Rejoin | Story::LongAbsence => {
            let cut = nodes * 150 / 480;
            run.cut((0..cut).map(|it| it * nodes / cut).collect());
            let is_long = matches!(options.story, Story::LongAbsence);
            if is_long {
                run.pile_up()?;
            }
            run.phase("apart", options.apart)?;
            run.heal();
            run.phase("rejoin", if is_long { 100 } else { 60 })?;
        }
        Story::Burst => {
            (run.plants.updates_per_second, run.plants.updates_per_batch) = (50_000.0, 100);
            run.phase("burst", 30)?;
            (run.plants.updates_per_second, run.plants.updates_per_batch) = (5000.0, 10);
            run.phase("after", 30)?;
        }
        Story::AlarmStorm => {
            run.plants.mix = Mix::ALARM_STORM;
            run.phase("storm", 60)?;
            run.plants.mix = mix;
            run.phase("after", 30)?;
        }
        Story::ThinVessel => return run.thin_vessel(options.apart),
        Story::BriefLinks => run.brief_links(options.apart)?,
    }
    // The last updates spread in a fleet that is still busy.
    let ended = run.fleet.now();
    let is_awaited = |it: &Probe| it.written_at < ended && it.seen_at.is_none();
    while run.fleet.now() < ended + Duration::from_secs(8)
        || run.fleet.now() < ended + PATIENCE && run.plants.probes.iter().any(is_awaited)
    {
        run.work(1)?;
    }
    run.phases.iter().for_each(|phase| run.report(phase));
    println!("simulated {:.0?} in {:.0?}", run.fleet.now(), began.elapsed());
    Ok(())
}

impl Run {
    fn work(&mut self, seconds: u64) -> Result<(), Violation> {
        let until = self.fleet.now() + Duration::from_secs(seconds);
        while self.fleet.now() < until {
            self.crews.work(&mut self.fleet, STEP)?;
            self.plants.report(&mut self.fleet);
            let now = self.fleet.now();
            for (host, away) in self.fleet.hosts.iter().zip(&mut self.away) {
                let is_live = || host.status(now).is_some_and(|it| it.state == State::Live);
                if away.end > now && !self.is_cut && is_live() {
                    away.end = now;
                }
            }
        }
        Ok(())
    }

    fn phase(&mut self, name: &'static str, seconds: u64) -> Result<(), Violation> {
        let traffic = |fleet: &Fleet| fleet.hosts.iter().map(|host| host.traffic()).collect();
        let (from, before) = (self.fleet.now(), traffic(&self.fleet));
        self.work(seconds)?;
        let (during, traffic) = (from..self.fleet.now(), [before, traffic(&self.fleet)]);
        self.phases.push(Phase { name, during, traffic });
        Ok(())
    }

    fn cut(&mut self, island: BTreeSet<usize>) {
        self.fleet.cut(&island);
        island.iter().for_each(|&host| self.away[host] = self.fleet.now()..Duration::MAX);
        (self.island, self.is_cut) = (island, true);
    }

    /// What days apart leave to be exchanged, made in 20 s.
    fn pile_up(&mut self) -> Result<(), Violation> {
        for second in 0..20 {
            (0..self.fleet.hosts.len()).for_each(|host| self.fleet.write(host, 30));
            for (&host, number) in self.island.iter().flat_map(|host| [(host, 0), (host, 1)]) {
                self.fleet.lock_out(host, &format!("B{host}x{second}x{number}"));
            }
            self.work(1)?;
        }
        Ok(())
    }

    fn heal(&mut self) {
        self.fleet.heal();
        self.is_cut = false;
    }

    fn brief_links(&mut self, apart: u64) -> Result<(), Violation> {
        let vessel = self.fleet.hosts.len() - 1;
        self.cut([vessel].into());
        self.work(apart)?;
        for turn in 1..=3 {
            let healed_at = self.fleet.now();
            self.heal();
            self.work(20)?;
            self.cut([vessel].into());
            self.work(40)?;
            let probes = self.plants.probes.iter().filter(|it| it.written_at < healed_at);
            let (out, into): (Vec<&Probe>, _) = probes
                .filter(|it| it.seen_at.is_none_or(|at| at > healed_at))
                .filter(|it| it.author == vessel || it.observer == vessel)
                .partition(|it| it.author == vessel);
            for (way, probes) in [("out", out), ("in", into)] {
                let waits =
                    probes.iter().map(|it| it.seen_at.map_or(PATIENCE, |at| at - healed_at));
                println!("turn {turn}: what had waited got {way} after {}", spread(waits));
            }
        }
        self.heal();
        Ok(())
    }

    fn thin_vessel(&mut self, seconds: u64) -> Result<(), Violation> {
        let vessel = self.fleet.hosts.len() - 1;
        let host = &mut self.fleet.hosts[vessel];
        host.crash();
        host.modem = Modem::new(Link { up_kbit: 64, down_kbit: 128, ..host.modem.link() }, 0);
        self.work(30)?;
        self.fleet.start(vessel);
        let (began, mut live_seconds) = (self.fleet.now(), 0);
        for second in 0..seconds {
            if second % 5 == 0 {
                self.fleet.lock_out(vessel, &format!("V{second}"));
            }
            self.work(1)?;
            if second % 20 == 0 {
                self.report_lack(vessel, began);
            }
            let status = self.fleet.hosts[vessel].status(self.fleet.now());
            live_seconds += u64::from(status.is_some_and(|it| it.state == State::Live));
        }
        let (stopped, hosts) = (self.fleet.now(), [0, vessel]);
        let digest =
            |fleet: &Fleet, host: usize| Some(fleet.hosts[host].replica()?.view().digest());
        while self.fleet.now() < stopped + PROMISED * 3 {
            self.fleet.run(Duration::from_secs(5))?;
            self.report_lack(vessel, stopped);
            if digest(&self.fleet, hosts[0]) == digest(&self.fleet, hosts[1]) {
                break;
            }
        }
        let own = self.fleet.audit().proposals().filter(|it| it.host == vessel);
        let wait = |it: &Acknowledged| it.ordered_at.unwrap_or(self.fleet.now()) - it.proposed_at;
        let (early, later): (Vec<_>, Vec<_>) = own
            .filter(|it| it.proposed_at >= began)
            .partition(|it| it.proposed_at < began + PATIENCE / 2);
        println!("it was live for {live_seconds} s of {seconds}");
        println!("its verdicts, in the first 30 s: {}", spread(early.into_iter().map(wait)));
        println!("and after that: {}", spread(later.into_iter().map(wait)));
        println!("it held the same state {:.0?} after writes stopped", self.fleet.now() - stopped);
        Ok(())
    }

    /// Against the first host.
    fn report_lack(&self, host: usize, since: Duration) {
        let [Some(first), Some(replica)] = [0, host].map(|it| self.fleet.hosts[it].replica())
        else {
            return;
        };
        let (held, it) = (BTreeSet::from_iter(replica.view().roots()), replica.progress());
        println!(
            "{:>4} s: behind on {} authors, fetching {}, {} on a period. {} kB came: {} runs, {} patches, {} by pages, {} urgent deltas",
            (self.fleet.now() - since).as_secs(),
            first.view().roots().filter(|it| !held.contains(it)).count(),
            it.authors_behind,
            it.authors_periodic,
            it.received_bytes / 1000,
            it.runs,
            it.patches,
            it.snapshots,
            it.urgent_deltas,
        );
    }

    /// Whether the host was away at any time in this span, or was cut off soon into it.
    fn was_away(&self, host: usize, from: Duration, to: Option<Duration>) -> bool {
        let until = to.unwrap_or(Duration::MAX).min(from + PATIENCE / 2);
        from < self.away[host].end && until > self.away[host].start
    }

    fn report(&self, Phase { name, during, traffic: [before, after] }: &Phase) {
        let probes = self.plants.probes.iter().filter(|it| during.contains(&it.written_at));
        let age = |it: &Probe| it.seen_at.map_or(PATIENCE, |at| at - it.written_at).min(PATIENCE);
        let counts = |it: &&Probe| {
            ![it.author, it.observer]
                .iter()
                .any(|&end| self.was_away(end, it.written_at, it.seen_at))
        };
        println!("{name}: age {}", spread(probes.clone().filter(counts).map(age)));
        if *name == "rejoin" {
            let side = |is_island| if is_island { "returning" } else { "stayed" };
            for ends in [[false, false], [false, true], [true, false], [true, true]] {
                let between = probes.clone().filter(|it| {
                    [it.author, it.observer].map(|end| self.island.contains(&end)) == ends
                });
                let (counted, all) = (between.clone().filter(counts).map(age), between.map(age));
                println!("  {} to {}: {}", side(ends[0]), side(ends[1]), spread(counted));
                println!("    with those not yet live: {}", spread(all));
            }
            let back = self.island.iter().map(|&host| self.away[host].end - during.start);
            println!("  live again in {}", spread(back));
        }
        let proposals = self.fleet.audit().proposals().filter(|it| {
            during.contains(&it.proposed_at)
                && !self.was_away(it.host, it.proposed_at, it.ordered_at)
        });
        let wait = |it: &Acknowledged| it.ordered_at.unwrap_or(self.fleet.now()) - it.proposed_at;
        let proposals: Vec<_> = proposals.collect();
        println!("  final in {}", spread(proposals.iter().copied().map(wait)));
        let seconds = (during.end - during.start).as_secs_f64();
        println!("  {}", rates(before.iter().zip(after), seconds));
        if *name == "faded" {
            let is_faded = |host: &usize| self.faded.contains(host);
            let clear = probes.filter(|it| ![it.author, it.observer].iter().any(is_faded));
            println!("  age between clear links {}", spread(clear.map(age)));
            let theirs = proposals.into_iter().filter(|it| is_faded(&it.host));
            println!("  on faded links: final in {}", spread(theirs.map(wait)));
            let traffic = self.faded.iter().map(|&host| (&before[host], &after[host]));
            println!("    {}", rates(traffic, seconds));
        }
    }
}
