//! Simulated time to final, traffic and processor time for one large fleet, phase by phase: whole,
//! and then as asked, faded, cut, rushed and under overlapping faults.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_node::{Capacity, State, Tuning};
use tidewatch_sim::figures::{kind_of_message, processor_time, rates, spread};
use tidewatch_sim::{
    Acknowledged, Crews, Fade, Fleet, Floor, Layout, Nat, PROMISED, Plants, Profile, Spent,
    Traffic, Trouble, Troubles, Violation, Weather,
};
use tidewatch_weather::Modem;

const SECOND: Duration = Duration::from_secs(1);

const DISK_LAG_MAX: Duration = Duration::from_millis(250);

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures a simulated fleet. RAYON_NUM_THREADS limits the cores used, and changes no figure.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 480)]
    nodes: usize,
    #[arg(long, value_enum, default_value = "geo")]
    profile: Links,
    /// Each node's share of a server's core. With 0, computing takes no time.
    #[arg(long, default_value_t = 0.06)]
    cores: f64,
    /// The length of each phase.
    #[arg(long, default_value_t = 40)]
    seconds: u64,
    /// Seconds of work before the first phase.
    #[arg(long, default_value_t = 10)]
    warm_up: u64,
    /// After the first phase, cut this many off for one phase, and then heal for another.
    #[arg(long, default_value_t = 0)]
    cut: usize,
    /// Each of those cut off proposes this many lockouts, two a second, early in the cut.
    #[arg(long, default_value_t = 0)]
    backlog: u64,
    /// Put this many platforms behind NAT, and measure once they have had 45 s to settle.
    #[arg(long, default_value_t = 0)]
    behind_nat: usize,
    #[arg(long, value_enum, default_value = "cone")]
    nat: Nat,
    /// The same for so many platforms that lose their dishes, each with a vessel alongside.
    #[arg(long, default_value_t = 0)]
    carried: u8,
    /// A phase in which every first uplink is dead, and one after it. All have a second.
    #[arg(long)]
    outage: bool,
    /// The squall of the lab's `hangover`, and three phases of 15 s after it.
    #[arg(long)]
    squall: bool,
    /// A phase of so many decisions a second, and half a phase after it.
    #[arg(long, default_value_t = 0)]
    rush: u32,
    /// A phase that begins with so many lockouts at once, all from one vessel.
    #[arg(long, default_value_t = 0)]
    burst: u32,
    /// Seconds of fades, crashes, pauses and cuts that overlap, drawn from the seed.
    #[arg(long, default_value_t = 0)]
    overlap: u64,
    /// Telemetry from the whole fleet. The lab's full load is 5,000, which is far slower to simulate.
    #[arg(long, default_value_t = 0.0)]
    updates_per_second: f64,
    /// Scales every link. A third of the nodes on a third of the rate behave much like the whole.
    #[arg(long, default_value_t = 100)]
    rate_percent: u64,
    #[arg(long, default_value_t = 200)]
    decisions_per_minute: u32,
    /// With a register of 1,500 turbines and 3,000 people, who sign with passkeys.
    // Off, and turned on, for the same reasons as the lab's `--register`, which has the figures.
    // See journal/design/locks-that-belong-to-people.md.
    #[arg(long)]
    register: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Prints how far the nodes have got, every second.
    // Off, since it buries the result. Give it to see where a run stalls. It has no gain to
    // measure. See journal/design/mending-the-torn-round.md.
    #[arg(long)]
    watch: bool,
    /// Flushes take as long as on the disk that a lab of 480 shares: half under 8 ms, a tenth over 150.
    #[arg(long)]
    uneven_disks: bool,
    #[arg(long)]
    degree: Option<usize>,
    #[arg(long)]
    no_proposal_blocks: bool,
    #[arg(long)]
    proposal_block_margin: Option<f32>,
    #[arg(long)]
    candidate_block_margin: Option<f32>,
    /// So many crash five seconds into the fade, and restart as it ends.
    #[arg(long, default_value_t = 0, requires = "share")]
    dark: usize,
    #[command(flatten)]
    fade: Fade,
}

#[derive(Clone, Copy, ValueEnum)]
enum Links {
    Lan,
    Leo,
    Geo,
    Geo2,
}

impl Options {
    fn layout(&self) -> Layout {
        let mut profile = match self.profile {
            Links::Lan => Profile::LAN,
            Links::Leo => Profile::LEO,
            Links::Geo => Profile::GEO,
            Links::Geo2 => Profile::GEO2,
        };
        for Capacity { up_bits_s, down_bits_s } in [&mut profile.platform, &mut profile.vessel] {
            *up_bits_s = *up_bits_s * self.rate_percent / 100;
            *down_bits_s = *down_bits_s * self.rate_percent / 100;
        }
        let mut tuning = Tuning::default();
        tuning.mesh.degree = self.degree.unwrap_or(tuning.mesh.degree);
        tuning.proposal_blocks &= !self.no_proposal_blocks;
        tuning.proposal_block_margin =
            self.proposal_block_margin.unwrap_or(tuning.proposal_block_margin);
        tuning.candidate_block_margin =
            self.candidate_block_margin.unwrap_or(tuning.candidate_block_margin);
        Layout {
            tuning,
            parallel: true,
            register: self.register.then_some(1500),
            watches_signatures: false,
            ..Layout::new(self.nodes, profile)
        }
    }
}

struct Run {
    fleet: Fleet,
    crews: Crews,
    plants: Option<Plants>,
    troubles: Troubles,
    floor: Floor,
    watches: bool,
    uneven_disks: Option<ChaCha8Rng>,
    /// Each second since the last mark, the most bodies that any node had in its last whole round.
    bodies: Vec<usize>,
    marks: Vec<Mark>,
}

/// The counters at the end of a phase.
struct Mark {
    phase: &'static str,
    at: Duration,
    round: u64,
    bodies: Vec<usize>,
    traffic: Vec<(Traffic, Traffic)>,
    spent: Vec<Spent>,
    /// Messages and their bytes.
    sent_by_kind: BTreeMap<u8, (u64, u64)>,
}

fn main() -> Result<(), Violation> {
    let (options, began) = (Options::parse(), Instant::now());
    let Options { nodes, seconds, seed, .. } = options;
    let mut fleet = Fleet::started(options.layout(), seed);
    for index in (0..nodes).filter(|_| options.outage) {
        let host = &mut fleet.hosts[index];
        host.paths.second_uplink = Some(Modem::new(host.modem.link(), seed + index as u64));
        host.crash();
        fleet.start(index);
    }
    println!("all were live and voting {:.1?} after founding", fleet.settle(PROMISED)?);
    // Founding is not what is measured, and is over sooner with free computing.
    let share = (options.cores > 0.0).then_some(options.cores);
    fleet.hosts.iter_mut().for_each(|host| host.processor.share = share);
    let mut plants = Plants::new(nodes, seed);
    plants.updates_per_second = options.updates_per_second;
    let mut run = Run {
        fleet,
        crews: Crews::new(options.decisions_per_minute, nodes * 2, seed),
        plants: (options.updates_per_second > 0.0).then_some(plants),
        troubles: Troubles::new(seed),
        floor: Floor::default(),
        watches: options.watch,
        uneven_disks: options.uneven_disks.then(|| ChaCha8Rng::seed_from_u64(seed)),
        bodies: Vec::new(),
        marks: Vec::new(),
    };
    run.phase("warm-up", options.warm_up)?;
    run.phase("whole", seconds)?;
    let mut faded = BTreeSet::new();
    if options.fade.is_asked_for() {
        faded = options.fade.begin(&mut run.fleet, seed);
        let (before_dark, rng) =
            (options.fade.seconds.min(5), &mut ChaCha8Rng::seed_from_u64(seed + 99));
        let dark =
            BTreeSet::from_iter(rand::seq::index::sample(rng, nodes, options.dark.min(nodes)));
        run.work(before_dark)?;
        run.troubles.begin(&mut run.fleet, Trouble::Crash, &dark);
        run.phase("faded", options.fade.seconds - before_dark)?;
        run.troubles.end(&mut run.fleet, Trouble::Crash, &dark);
        run.fleet.fade(0..nodes, Weather::CLEAR);
        run.phase("cleared", options.fade.seconds / 2)?;
    }
    if options.cut > 0 {
        run.cut(&options)?;
    }
    let moved = run.change_paths(&options)?;
    if options.outage {
        run.phase("just before", 8)?;
        for (phase, is_dead) in [("outage", true), ("after the outage", false)] {
            run.fleet.hosts.iter_mut().for_each(|host| host.paths.is_dish_dead = is_dead);
            run.phase(phase, seconds)?;
        }
    }
    if options.squall {
        run.squall(&options)?;
    }
    if options.burst > 0 {
        (0..options.burst).for_each(|it| drop(run.fleet.lock_out(nodes - 1, &format!("V{it}"))));
        run.phase("burst", 1)?;
        run.phase("after the burst", 15)?;
    }
    if options.rush > 0 {
        run.rush(options.rush, seconds)?;
        run.phase("after the rush", seconds / 2)?;
    }
    if options.overlap > 0 {
        for second in 0..=options.overlap {
            run.troubles.overlap(&mut run.fleet, nodes, second, options.overlap);
            run.work(1)?;
        }
        run.phase("overlapping", 0)?;
        run.phase("after the faults", seconds / 2)?;
    }
    // The last proposals become final in a fleet that is still busy.
    run.work(10)?;

    for marks in run.marks.windows(2) {
        run.report(marks[1].phase, &marks[0], &marks[1], |_| true);
        report_by_kind(&marks[0], &marks[1]);
        if marks[1].phase == "on new paths" {
            run.report("those who moved", &marks[0], &marks[1], |it| moved.contains(&it));
        }
        if marks[1].phase == "faded" {
            run.report("those on faded links", &marks[0], &marks[1], |it| faded.contains(&it));
        }
    }
    if options.cut > 0 || options.overlap > 0 {
        let Troubles { returns, returned_at, .. } = &run.troubles;
        let returns = spread(returns.iter().map(|it| it.0));
        println!("those who came back were live in {returns}; {} were not", returned_at.len());
    }
    println!("simulated {:.0?} in {:.0?}", run.fleet.now(), began.elapsed());
    Ok(())
}

impl Run {
    fn cut(
        &mut self,
        &Options { nodes, cut, seconds, backlog, .. }: &Options,
    ) -> Result<(), Violation> {
        // Spread evenly, so that the island has its share of vessels.
        let island: BTreeSet<usize> = (0..cut).map(|it| it * nodes / cut).collect();
        self.troubles.begin(&mut self.fleet, Trouble::Cut, &island);
        for second in 0..seconds {
            for number in (second * 2..backlog).take(2) {
                for &host in &island {
                    self.fleet.lock_out(host, &format!("B{host}x{number}"));
                }
            }
            self.work(1)?;
        }
        self.phase("cut", 0)?;
        self.troubles.end(&mut self.fleet, Trouble::Cut, &island);
        self.phase("rejoining", seconds)
    }

    /// Half of the links fade for 10 s under TCP flows, and meanwhile an eighth of the nodes pause for 5 s.
    fn squall(
        &mut self,
        &Options { nodes, rate_percent, seed, .. }: &Options,
    ) -> Result<(), Violation> {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let drawn = rand::seq::index::sample(rng, nodes, nodes * 5 / 8).into_vec();
        let (wet, paused) = drawn.split_at(nodes / 2);
        let [wet, paused] = [wet, paused].map(|hosts| BTreeSet::from_iter(hosts.iter().copied()));
        let kbit = Some([400, 900].map(|kbit| kbit * rate_percent / 100));
        let fade = Trouble::Fade(Weather {
            kbit,
            burst_loss: 0.05,
            uploads: 1,
            downloads: 2,
            ..Weather::CLEAR
        });
        self.troubles.begin(&mut self.fleet, fade, &wet);
        self.work(3)?;
        self.troubles.begin(&mut self.fleet, Trouble::Pause, &paused);
        self.work(5)?;
        self.troubles.end(&mut self.fleet, Trouble::Pause, &paused);
        self.phase("squall", 2)?;
        self.troubles.end(&mut self.fleet, fade, &wet);
        ["up to 15 s after", "up to 30 s after", "up to 45 s after"]
            .into_iter()
            .try_for_each(|phase| self.phase(phase, 15))
    }

    /// Gives the platforms whose paths it changed.
    fn change_paths(&mut self, options: &Options) -> Result<Vec<usize>, Violation> {
        let Options { nodes, behind_nat, nat, carried, seconds, seed, .. } = *options;
        if behind_nat == 0 && carried == 0 {
            return Ok(Vec::new());
        }
        self.phase("just before", 8)?;
        let (platforms, hosts) = (nodes - options.layout().vessels, &mut self.fleet.hosts);
        let mut moved = Vec::from_iter(0..platforms);
        moved.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        moved.truncate(behind_nat + usize::from(carried));
        moved.iter().take(behind_nat).for_each(|&host| hosts[host].paths.readdress(Some(nat)));
        for ((&host, vessel), lan) in moved.iter().skip(behind_nat).zip(platforms..nodes).zip(0..) {
            hosts[host].paths.is_dish_dead = true;
            [host, vessel].into_iter().for_each(|it| _ = hosts[it].paths.lans.insert(lan));
        }
        self.phase("moving", 45)?;
        self.phase("on new paths", seconds)?;
        Ok(moved)
    }

    /// Each lockout is at another host, since the step is a prime.
    fn rush(&mut self, per_second: u32, seconds: u64) -> Result<(), Violation> {
        let (began, mut asked) = (self.fleet.now(), 0);
        while let Some(elapsed) = Some(self.fleet.now() - began).filter(|it| it.as_secs() < seconds)
        {
            while SECOND * asked / per_second <= elapsed {
                let host = asked as usize * 7919 % self.fleet.hosts.len();
                self.fleet.lock_out(host, &format!("R{asked}"));
                asked += 1;
            }
            self.crews.work(&mut self.fleet, Duration::from_millis(1))?;
            self.plants.iter_mut().for_each(|plants| plants.report(&mut self.fleet));
            self.floor.sample(&self.fleet, &self.troubles.away);
        }
        self.look();
        self.phase("rush", 0)
    }

    /// Ends the phase after so many more seconds.
    fn phase(&mut self, phase: &'static str, seconds: u64) -> Result<(), Violation> {
        self.work(seconds)?;
        let (hosts, at) = (&self.fleet.hosts, self.fleet.now());
        let mut sent_by_kind = BTreeMap::<_, (u64, u64)>::new();
        for host in hosts {
            for (kind, bytes) in host.bytes_by_kind() {
                let sent = sent_by_kind.entry(*kind).or_default();
                *sent = (sent.0 + host.messages_by_kind()[kind], sent.1 + bytes);
            }
        }
        self.bodies.sort_unstable();
        self.marks.push(Mark {
            phase,
            at,
            round: hosts.iter().filter_map(|it| Some(it.status(at)?.round)).max().unwrap_or(0),
            bodies: std::mem::take(&mut self.bodies),
            traffic: hosts.iter().map(|host| host.traffic()).collect(),
            spent: hosts.iter().map(|host| host.processor.spent).collect(),
            sent_by_kind,
        });
        Ok(())
    }

    fn work(&mut self, seconds: u64) -> Result<(), Violation> {
        for _ in 0..seconds {
            let until = self.fleet.now() + SECOND;
            while self.fleet.now() < until {
                self.crews.work(&mut self.fleet, Duration::from_millis(1))?;
                self.plants.iter_mut().for_each(|plants| plants.report(&mut self.fleet));
                self.draw_disk_lags();
                self.floor.sample(&self.fleet, &self.troubles.away);
            }
            self.look();
        }
        Ok(())
    }

    fn draw_disk_lags(&mut self) {
        let Some(rng) = &mut self.uneven_disks else { return };
        for host in &mut self.fleet.hosts {
            host.disk_lag = DISK_LAG_MAX.mul_f64(rng.random::<f64>().powi(5));
        }
    }

    fn look(&mut self) {
        self.troubles.look(&self.fleet);
        let now = self.fleet.now();
        let hosts = self.fleet.hosts.iter().filter(|it| !self.troubles.away.contains(&it.index));
        let mut statuses: Vec<_> = hosts.filter_map(|host| host.status(now)).collect();
        let Some(bodies) = statuses.iter().map(|status| status.bodies).max() else { return };
        self.bodies.push(bodies);
        if self.watches {
            statuses.sort_by_key(|status| status.round);
            let rounds = [0, 10, 50, 100]
                .map(|percent| statuses[(statuses.len() - 1) * percent / 100].round);
            let live = statuses.iter().filter(|status| status.state == State::Live).count();
            let peers = statuses.iter().map(|status| status.peers).sum::<usize>() / statuses.len();
            println!(
                "{now:5.0?} rounds {rounds:?}, {bodies} bodies, position {}, {live} of {} live, {peers} peers",
                self.fleet.audit().position(),
                statuses.len()
            );
        }
    }

    fn report(&self, name: &str, from: &Mark, to: &Mark, counted: impl Fn(usize) -> bool) {
        let (seconds, now) = ((to.at - from.at).as_secs_f64(), self.fleet.now());
        // As in the lab, a proposal does not count if its host was away while it waited.
        let mut proposals = Vec::from_iter(self.fleet.audit().proposals().filter(|it| {
            counted(it.host)
                && (from.at..to.at).contains(&it.proposed_at)
                && !self.troubles.was_absent(it.host, it.proposed_at..it.ordered_at.unwrap_or(now))
        }));
        // One that is still pending counts for as long as it has waited.
        let wait = |it: &&Acknowledged| it.ordered_at.unwrap_or(now) - it.proposed_at;
        println!(
            "{name}: final in {} ({} still pending); a round takes {:.2} s, and has {} bodies, at most {}",
            spread(proposals.iter().map(wait)),
            proposals.iter().filter(|it| it.ordered_at.is_none()).count(),
            seconds / to.round.saturating_sub(from.round) as f64,
            to.bodies.get(to.bodies.len() / 2).unwrap_or(&0),
            to.bodies.last().unwrap_or(&0),
        );
        let least = proposals.iter().filter_map(|it| self.floor.time_to_final(it.proposed_at));
        println!("  the links allow {}", spread(least));
        proposals.sort_by_key(wait);
        let slowest = proposals.iter().rev().take(5);
        let slowest = slowest.map(|it| format!("host {} at {:.0?}", it.host, it.proposed_at));
        println!("  slowest: {}", Vec::from_iter(slowest).join(", "));
        if let Some(Plants { probes, .. }) = &self.plants {
            let probes = probes.iter().filter(|it| {
                (counted(it.author) || counted(it.observer))
                    && (from.at..to.at).contains(&it.written_at)
            });
            let ages = probes.map(|it| it.seen_at.unwrap_or(now) - it.written_at);
            println!("  updates arrive in {}", spread(ages));
        }
        let hosts = (0..to.traffic.len()).filter(|&host| counted(host));
        let hosts = hosts.filter(|&it| {
            !["cut", "faded"].contains(&to.phase) || !self.troubles.was_absent(it, from.at..to.at)
        });
        println!(
            "  {}",
            rates(hosts.clone().map(|it| (&from.traffic[it], &to.traffic[it])), seconds)
        );
        println!("  {}", processor_time(hosts.map(|it| (&from.spent[it], &to.spent[it])), seconds));
    }
}

fn report_by_kind(from: &Mark, to: &Mark) {
    let node_seconds = (to.at - from.at).as_secs_f64() * to.traffic.len() as f64;
    let by_kind = to.sent_by_kind.iter().filter_map(|(&kind, (messages, bytes))| {
        let before = from.sent_by_kind.get(&kind).unwrap_or(&(0, 0));
        let [messages, bytes] =
            [messages - before.0, bytes - before.1].map(|it| it as f64 / node_seconds);
        (messages > 0.0)
            .then(|| format!("{} {:.1} ({messages:.1})", kind_of_message(kind), bytes * 0.008))
    });
    println!("  mean kbit/s (messages/s) sent: {}", Vec::from_iter(by_kind).join(", "));
}
