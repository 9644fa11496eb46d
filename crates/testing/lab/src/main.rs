//! `tidewatch-lab`: what must never ship to a platform.

use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser, Subcommand};
use tidewatch_lab::fleet::{Fleet, Program};
use tidewatch_lab::gateway::Gateway;
use tidewatch_lab::net::namespace::{self, Network, ParentPipe};
use tidewatch_lab::net::{Profile, emulate_alone};
use tidewatch_lab::next_release;
use tidewatch_lab::record::Record;
use tidewatch_lab::report::Report;
use tidewatch_lab::run::{Part, Run};
use tidewatch_lab::scenario::{Plan, Scenario};
use tidewatch_liars::{Character, Step};
use tidewatch_storage::folder::Folder;

const BROKEN: u8 = 1;
const COULD_NOT_RUN: u8 = 2;
const INVALID: u8 = 3;

/// Runs fleets of real Tidewatch nodes behind emulated satellite links, under load and faults.
///
/// Exits with 0 if every promise held, 1 if one was broken, 2 if it could not run, and 3 if the
/// promises held but the lab itself lagged, so that the figures are invalid.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Plays a scenario on this machine, checks every promise, and reports.
    Run {
        #[command(flatten)]
        setup: Setup,
        /// Keep the nodes' folders, in OUT/fleet.
        // Off, since they fill the disk. Give it to look into a run that failed. The gain was not
        // measured. See journal/design/lab-checker.md.
        #[arg(long)]
        keep: bool,
    },
    /// Checks and reports again from a run's record.
    Report { record: PathBuf },
    /// Runs in a node's place, on its data, and lies to its fleet.
    Liar {
        #[arg(long, value_name = "NODE_DIR")]
        dir: PathBuf,
        #[arg(long = "as")]
        character: Character,
        /// Is honest until its standard input ends, so that many can begin at one moment.
        // Off, since a liar that is run by hand should lie at once. The lab gives it, so that no
        // restart spreads out a group's first lies: restarted liars' first forks were spread over
        // 50 s. See journal/design/many-forkers-at-once.md.
        #[arg(long)]
        on_cue: bool,
    },
    /// Acts as a made-up release that has new wire, disk and rules versions.
    NextRelease(next_release::Args),
    /// Several machines, step 1: writes a fleet's folder, to be copied to each.
    Found {
        #[command(flatten)]
        setup: Setup,
        #[arg(long, value_name = "DIR")]
        fleet: PathBuf,
        /// The addresses of the machines that will host nodes.
        #[arg(long, value_delimiter = ',', required = true)]
        machines: Vec<Ipv4Addr>,
    },
    /// Several machines, before step 2 if the scenario has a past: ages this machine's nodes.
    Age {
        #[command(flatten)]
        setup: Setup,
        /// The folder that `found` wrote.
        #[arg(long, value_name = "DIR")]
        fleet: PathBuf,
        /// This machine's address, as given to `found`.
        #[arg(long)]
        machine: IpAddr,
    },
    /// Several machines, step 2: runs this machine's nodes and their faults. Needs root, and
    /// adds rules to this machine's own firewall until it ends.
    Host {
        #[command(flatten)]
        spread: Spread,
        /// This machine's address, as given to `found`.
        #[arg(long)]
        machine: Ipv4Addr,
    },
    /// Several machines, step 3: plays the load, checks every promise, and reports.
    Load {
        #[command(flatten)]
        spread: Spread,
        /// The fleet is already running, and not under `host`. The scenario must have no faults.
        // Off, since only hosts can cause faults. Give it to put load on a fleet whose faults come
        // from elsewhere, such as real power cuts. The gain was not measured. See
        // journal/design/a-plain-log-and-sqlite.md.
        #[arg(long)]
        no_hosts: bool,
    },
    /// Gives geo links to nodes that another program runs, until its input ends. Like `host`, it
    /// needs root and adds rules to this machine's firewall.
    Links {
        /// A JSON list, with each node's `peer`, `vessel`, `up_kbit` and `down_kbit`.
        list: PathBuf,
        /// This machine's address.
        #[arg(long)]
        machine: Ipv4Addr,
    },
}

#[derive(Args)]
struct Setup {
    /// A file such as those in scenarios/.
    scenario: PathBuf,
    /// Instead of the scenario's number. Groups keep their share of the fleet.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Stretch or shrink the whole scenario to last this long.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: Option<u32>,
    /// Instead of the scenario's profile.
    #[arg(long)]
    link: Option<Profile>,
    #[command(flatten)]
    gateway: Gateway,
    /// Give the fleet a register, and sign every decision with a passkey.
    // Off, since the published figures are without one. Turn it on to include people's signatures:
    // at 480 real processes, in one run each, the p99 went from 3.95 to 4.14 s. See
    // journal/design/locks-that-belong-to-people.md.
    #[arg(long)]
    register: bool,
    /// Instead of the scenario's seed, or a fresh one.
    #[arg(long)]
    seed: Option<u64>,
    /// Where the report, the record and the nodes' logs go [default: out/SCENARIO].
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// The program to test [default: the `tidewatch` beside this one].
    #[arg(long, value_name = "FILE")]
    tidewatch: Option<PathBuf>,
}

#[derive(Args)]
struct Spread {
    #[command(flatten)]
    setup: Setup,
    /// The folder that `found` wrote.
    #[arg(long, value_name = "DIR")]
    fleet: PathBuf,
}

fn main() -> ExitCode {
    tidewatch_host::logging::abort_on_panic();
    let done = match Cli::parse().command {
        Command::Run { setup, keep } => confined(Network::Private, |life| run(&setup, keep, life)),
        Command::Report { record } => report_again(&record),
        Command::Liar { dir, character, on_cue } => lie(&Folder::new(dir), character, on_cue),
        Command::NextRelease(args) => next_release::command(&args),
        Command::Found { setup, fleet, machines } => found(&setup, &fleet, &machines),
        Command::Age { setup, fleet, machine } => age(&setup, &fleet, machine),
        Command::Host { spread, machine } => {
            confined(Network::Shared, |life| spread.play(Part::Host(machine), life))
        }
        Command::Load { spread, no_hosts } => {
            confined(Network::Shared, |life| spread.play(Part::Clients { hosts: !no_hosts }, life))
        }
        Command::Links { list, machine } => {
            emulate_alone(&list, machine).map(|()| ExitCode::SUCCESS)
        }
    };
    done.unwrap_or_else(|error| {
        eprintln!("tidewatch-lab: {error:#}");
        COULD_NOT_RUN.into()
    })
}

fn confined(
    network: Network,
    work: impl FnOnce(&ParentPipe) -> Result<ExitCode>,
) -> Result<ExitCode> {
    if namespace::is_inside() {
        return work(&ParentPipe::watch());
    }
    let status = namespace::enter(network, env::args_os().skip(1))?;
    Ok(status.code().and_then(|code| u8::try_from(code).ok()).unwrap_or(COULD_NOT_RUN).into())
}

fn run(setup: &Setup, keep: bool, parent: &ParentPipe) -> Result<ExitCode> {
    namespace::raise_loopback()?;
    let (scenario, program) = (setup.scenario()?, Program::find(setup.tidewatch.clone())?);
    let plan = setup.plan(&scenario, &vec![0; scenario.nodes], rand::random::<u32>().into())?;
    let out = setup.out()?;
    let dir = out.join("fleet");
    if dir.join("fleet.json").exists() {
        fs::remove_dir_all(&dir)?;
    }
    let fleet = Fleet::found(&program, &dir, &plan, scenario.vessels(), scenario.register, &[])?;
    scenario.farms.iter().try_for_each(|farms| farms.configure(&fleet))?;
    plan.past.iter().try_for_each(|past| past.write(&dir, |_| true))?;
    let run =
        Run { program: &program, fleet: &fleet, plan: &plan, parent, logs: &out.join("logs") };
    let record = run.play(Part::Everything, setup.heading(&scenario, &plan, &fleet));
    if !keep {
        fs::remove_dir_all(&dir)?;
    }
    let record = record?;
    conclude(&record, &out)
}

fn lie(folder: &Folder, character: Character, on_cue: bool) -> Result<ExitCode> {
    let config = tidewatch_server::runtime::node_config(folder)?;
    let mut liar = character.play(&config, rand::random());
    let cue = on_cue.then(|| std::thread::spawn(|| std::io::stdin().lines().count()));
    let step: Step = Box::new(move |node, now, input, out| match &cue {
        Some(cue) if !cue.is_finished() => node.step(now, input, out),
        _ => liar(node, now, input, out),
    });
    tidewatch_server::run::node(folder, step)?;
    Ok(ExitCode::SUCCESS)
}

fn found(setup: &Setup, dir: &Path, machines: &[Ipv4Addr]) -> Result<ExitCode> {
    let (scenario, program) = (setup.scenario()?, Program::find(setup.tidewatch.clone())?);
    let dealt: Vec<_> = (0..scenario.nodes).map(|node| node % machines.len()).collect();
    let plan = setup.plan(&scenario, &dealt, 0)?;
    ensure!(plan.network.is_none(), "a scenario with a `[network]` runs on one machine");
    let fleet =
        Fleet::found(&program, dir, &plan, scenario.vessels(), scenario.register, machines)?;
    scenario.farms.iter().try_for_each(|farms| farms.configure(&fleet))?;
    println!("Wrote {} nodes to {}. Copy it to every machine.", scenario.nodes, dir.display());
    Ok(ExitCode::SUCCESS)
}

fn age(setup: &Setup, dir: &Path, machine: IpAddr) -> Result<ExitCode> {
    let (mut scenario, fleet) = (setup.scenario()?, Fleet::read(dir)?);
    scenario.nodes = fleet.nodes.len();
    let past = setup.plan(&scenario, &fleet.machines(), 0)?.past;
    let past = past.context("this scenario has no past")?;
    past.write(dir, |node| machine == *fleet.nodes[node].peer.ip())?;
    Ok(ExitCode::SUCCESS)
}

impl Spread {
    fn play(&self, part: Part, parent: &ParentPipe) -> Result<ExitCode> {
        let (setup, fleet) = (&self.setup, Fleet::read(&self.fleet)?);
        let (mut scenario, program) = (setup.scenario()?, Program::find(setup.tidewatch.clone())?);
        scenario.nodes = fleet.nodes.len();
        let (plan, out) = (setup.plan(&scenario, &fleet.machines(), 0)?, setup.out()?);
        let run =
            Run { program: &program, fleet: &fleet, plan: &plan, parent, logs: &out.join("logs") };
        let record = run.play(part, setup.heading(&scenario, &plan, &fleet))?;
        if let Part::Host(_) = part {
            return Ok(ExitCode::SUCCESS);
        }
        conclude(&record, &out)
    }
}

/// The next run replaces `record.json`, and a broken promise may never be seen again.
fn conclude(record: &Record, out: &Path) -> Result<ExitCode> {
    record.write(&out.join("record.json"))?;
    let report = Report::of(record);
    if !report.promises_held() {
        let ended = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ");
        let kept = out.join(format!("broken-{}-{ended}.json", record.seed));
        fs::copy(out.join("record.json"), &kept)?;
        eprintln!("A promise broke, so the record is also kept as {}.", kept.display());
    }
    publish(&report, out)
}

fn report_again(path: &Path) -> Result<ExitCode> {
    publish(&Report::of(&Record::read(path)?), path.parent().unwrap_or(Path::new(".")))
}

fn publish(report: &Report, out: &Path) -> Result<ExitCode> {
    fs::write(out.join("report.json"), serde_json::to_string_pretty(&report)?)?;
    fs::write(out.join("report.html"), report.page()?)?;
    eprintln!("The record, the logs and report.html are in {}.", out.display());
    print!("{report}");
    Ok(match (report.promises_held(), report.invalid.is_empty()) {
        (false, _) => BROKEN.into(),
        (true, false) => INVALID.into(),
        (true, true) => ExitCode::SUCCESS,
    })
}

impl Setup {
    fn scenario(&self) -> Result<Scenario> {
        let mut scenario = Scenario::read(&self.scenario)?;
        scenario.nodes = self.nodes.map_or(scenario.nodes, usize::from);
        scenario.link = self.link.unwrap_or(scenario.link);
        scenario.register |= self.register;
        ensure!(scenario.nodes > 0, "a fleet needs a node");
        Ok(scenario)
    }

    fn plan(&self, scenario: &Scenario, machines: &[usize], seed_if_none: u64) -> Result<Plan> {
        let seed = self.seed.or(scenario.seed).unwrap_or(seed_if_none);
        let plan = scenario.plan(seed, machines, self.seconds.map(f64::from));
        let has_past = plan.as_ref().is_ok_and(|plan| plan.past.is_some());
        ensure!(!(scenario.register && has_past), "a past can be written only with no register");
        eprintln!("{} Seed {seed}.", scenario.about.trim());
        let plan = plan.with_context(|| format!("in {}", self.scenario.display()))?;
        Ok(Plan { gateway: self.gateway, ..plan })
    }

    fn name(&self) -> String {
        self.scenario.file_stem().unwrap_or_default().to_string_lossy().into_owned()
    }

    fn out(&self) -> Result<PathBuf> {
        let out = self.out.clone().unwrap_or(Path::new("out").join(self.name()));
        fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
        Ok(out)
    }

    fn heading(&self, scenario: &Scenario, plan: &Plan, fleet: &Fleet) -> Record {
        Record {
            scenario: self.name(),
            link: scenario.link,
            gateway: self.gateway,
            seed: plan.seed,
            register: scenario.register,
            names: fleet.nodes.iter().map(|node| node.name.clone()).collect(),
            vessels: (0..fleet.nodes.len()).filter(|&node| fleet.nodes[node].vessel).collect(),
            followers: plan.followers.clone(),
            budget_kbit: scenario.budget_kbit,
            farms: scenario.farms,
            past: plan.past.clone(),
            network: plan.network.clone(),
            phases: plan.phases.clone(),
            ..Record::default()
        }
    }
}
