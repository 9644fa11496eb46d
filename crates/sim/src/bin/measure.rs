//! Simulated time to final and traffic for one large fleet: whole, faded, cut and healed.
//!
//! Computing takes no virtual time, so the figures leave out the CPU.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use tidewatch_node::{Capacity, State, Tuning};
use tidewatch_sim::figures::{rates, spread};
use tidewatch_sim::{Crews, Fade, Fleet, Layout, PROMISED, Profile, Traffic, Violation, Weather};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures a simulated fleet. RAYON_NUM_THREADS limits the cores used, and changes no figure.
#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 480)]
    nodes: usize,
    #[arg(long, value_enum, default_value = "geo")]
    profile: Links,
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
    /// Prints how far the two sides have got, every second of the cut and the rejoining.
    // Off, since it buries the result. Give it to see where a run stalls. It has no gain to
    // measure. See journal/design/mending-the-torn-round.md.
    #[arg(long)]
    watch: bool,
    #[arg(long)]
    degree: Option<usize>,
    #[arg(long)]
    no_bids: bool,
    #[arg(long)]
    bid_margin: Option<f32>,
    #[arg(long)]
    candidacy_margin: Option<f32>,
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
    fn watch(&self, fleet: &Fleet, island: &BTreeSet<usize>) {
        let side = |is_island: bool| {
            let hosts = fleet.hosts.iter().filter(|host| island.contains(&host.index) == is_island);
            let mut statuses: Vec<_> = hosts.filter_map(|host| host.status(fleet.now())).collect();
            statuses.sort_by_key(|status| status.round);
            let rounds = [0, 10, 50, 100]
                .map(|percent| statuses[(statuses.len() - 1) * percent / 100].round);
            let live = statuses.iter().filter(|status| status.state == State::Live).count();
            let peers = statuses.iter().map(|status| status.peers).sum::<usize>() / statuses.len();
            format!("rounds {rounds:?}, {live} live, {peers} peers")
        };
        if self.watch {
            println!("{:5.1?}  mainland: {}; island: {}", fleet.now(), side(false), side(true));
        }
    }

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
        tuning.bids &= !self.no_bids;
        tuning.bid_margin = self.bid_margin.unwrap_or(tuning.bid_margin);
        tuning.candidacy_margin = self.candidacy_margin.unwrap_or(tuning.candidacy_margin);
        Layout {
            tuning,
            parallel: true,
            register: self.register.then_some(1500),
            watches_signatures: false,
            ..Layout::new(self.nodes, profile)
        }
    }
}

/// The counters at one boundary between phases.
struct Mark {
    at: Duration,
    round: u64,
    bodies: usize,
    traffic: Vec<(Traffic, Traffic)>,
    bytes_by_kind: BTreeMap<u8, u64>,
}

impl Mark {
    fn of(fleet: &Fleet) -> Mark {
        let statuses = fleet.hosts.iter().filter_map(|host| host.status(fleet.now()));
        let mut bytes_by_kind = BTreeMap::new();
        for (&kind, bytes) in fleet.hosts.iter().flat_map(|host| host.bytes_by_kind()) {
            *bytes_by_kind.entry(kind).or_default() += bytes;
        }
        Mark {
            at: fleet.now(),
            bodies: statuses.clone().map(|status| status.bodies).max().unwrap_or(0),
            round: statuses.map(|status| status.round).max().unwrap_or(0),
            traffic: fleet.hosts.iter().map(|host| host.traffic()).collect(),
            bytes_by_kind,
        }
    }
}

fn main() -> Result<(), Violation> {
    let (options, began) = (Options::parse(), Instant::now());
    let phase = Duration::from_secs(options.seconds);
    let mut fleet = Fleet::started(options.layout(), options.seed);
    let mut crews = Crews::new(options.decisions_per_minute, options.nodes * 2, options.seed);
    println!("all were live and voting {:.1?} after founding", fleet.settle(PROMISED)?);
    crews.work(&mut fleet, Duration::from_secs(options.warm_up))?;

    // Spread evenly, so that the island has its share of vessels.
    let island: BTreeSet<usize> =
        (0..options.cut).map(|it| it * options.nodes / options.cut).collect();
    let mut marks = vec![Mark::of(&fleet)];
    crews.work(&mut fleet, phase)?;
    marks.push(Mark::of(&fleet));
    let (mut names, mut faded) = (vec!["whole"], BTreeSet::new());
    if options.fade.is_asked_for() {
        faded = options.fade.begin(&mut fleet, options.seed);
        crews.work(&mut fleet, Duration::from_secs(options.fade.seconds))?;
        marks.push(Mark::of(&fleet));
        fleet.fade(0..options.nodes, Weather::CLEAR);
        crews.work(&mut fleet, Duration::from_secs(options.fade.seconds / 2))?;
        marks.push(Mark::of(&fleet));
        names.extend(["faded", "cleared"]);
    }
    if !island.is_empty() {
        names.extend(["cut", "rejoining"]);
        fleet.cut(&island);
        for second in 0..options.seconds {
            for number in (second * 2..options.backlog).take(2) {
                island
                    .iter()
                    .for_each(|&host| drop(fleet.lock_out(host, &format!("B{host}x{number}"))));
            }
            crews.work(&mut fleet, Duration::from_secs(1))?;
            options.watch(&fleet, &island);
        }
        marks.push(Mark::of(&fleet));
        fleet.heal();
        rejoin(&mut fleet, &mut crews, &island, &options)?;
        marks.push(Mark::of(&fleet));
    }
    // The last proposals become final in a fleet that is still busy.
    crews.work(&mut fleet, Duration::from_secs(10))?;

    for (name, marks) in names.into_iter().zip(marks.windows(2)) {
        // What the island proposed just before the cut must wait for the heal.
        let counted = |host: usize| !island.contains(&host);
        report(name, &fleet, &marks[0], &marks[1], counted);
        if name == "faded" {
            let counted = |host: usize| counted(host) && faded.contains(&host);
            report("those on faded links", &fleet, &marks[0], &marks[1], counted);
        }
    }
    println!("simulated {:.0?} in {:.0?}", fleet.now(), began.elapsed());
    Ok(())
}

fn rejoin(
    fleet: &mut Fleet,
    crews: &mut Crews,
    island: &BTreeSet<usize>,
    options: &Options,
) -> Result<(), Violation> {
    let (healed_at, position) = (fleet.now(), fleet.audit().position());
    let (mut behind, mut back_after) = (island.clone(), Vec::new());
    for _ in 0..options.seconds {
        crews.work(fleet, Duration::from_secs(1))?;
        options.watch(fleet, island);
        let is_back = |&host: &usize| {
            let status = fleet.hosts[host].status(fleet.now());
            status.is_some_and(|status| status.state == State::Live && status.position >= position)
        };
        back_after.extend(behind.extract_if(.., is_back).map(|_| fleet.now() - healed_at));
    }
    println!("the island was live again in {}; {} were not", spread(back_after), behind.len());
    Ok(())
}

fn report(name: &str, fleet: &Fleet, from: &Mark, to: &Mark, counted: impl Fn(usize) -> bool) {
    let seconds = (to.at - from.at).as_secs_f64();
    let proposals = fleet.audit().proposals();
    let proposals: Vec<_> = proposals
        .filter(|it| counted(it.host) && (from.at..to.at).contains(&it.proposed_at))
        .collect();
    let pending = proposals.iter().filter(|it| it.ordered_at.is_none()).count();
    // One that is still pending counts for as long as it has waited.
    let waits = proposals.iter().map(|it| it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at);
    println!(
        "{name}: final in {} ({pending} still pending); a round takes {:.2} s, and the last had {} bodies",
        spread(waits),
        seconds / to.round.saturating_sub(from.round) as f64,
        to.bodies
    );
    let mut slowest = proposals.clone();
    slowest
        .sort_by_key(|it| std::cmp::Reverse(it.ordered_at.unwrap_or(fleet.now()) - it.proposed_at));
    let slowest =
        slowest.iter().take(5).map(|it| format!("host {} at {:.0?}", it.host, it.proposed_at));
    println!("  slowest: {}", slowest.collect::<Vec<_>>().join(", "));
    let hosts = from.traffic.iter().zip(&to.traffic).enumerate();
    let hosts = hosts.filter(|&(host, _)| counted(host)).map(|(_, counts)| counts);
    println!("  {}", rates(hosts, seconds));
    let by_kind = to.bytes_by_kind.iter().map(|(kind, bytes)| {
        let bytes = bytes - from.bytes_by_kind.get(kind).unwrap_or(&0);
        format!("{kind}: {:.1}", bytes as f64 * 0.008 / seconds / fleet.hosts.len() as f64)
    });
    println!(
        "  mean kbit/s by variant of wire::Message: {}",
        by_kind.collect::<Vec<_>>().join(", ")
    );
}
