//! A scenario file, and the plan that it becomes once its size and seed are known.

mod groups;
mod network;
mod random_faults;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use groups::{Groups, Size};
use network::NetworkSpec;
pub use network::{Goal, Network, address_changes};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tidewatch_workload::Mix;

use crate::Seconds;
use crate::fault::{Action, Fault};
use crate::gateway::Gateway;
use crate::net::wiring::{Mapping, Rewiring};
use crate::net::{Direction, Link, Profile, Weather};
use crate::past::{Absence, Past};
use crate::traffic::Kbit;

/// The name of the phase that goals are measured against.
pub const CALM: &str = "calm";
/// When faults are planned for that are done before any node starts.
const AT_FIRST: Seconds = -1e6;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub about: String,
    pub nodes: usize,
    #[serde(default)]
    pub link: Profile,
    /// The fleet has a register, and every decision is signed with a passkey.
    // Off, and turned on, for the same reasons as the lab's `--register`, which has the figures.
    // See journal/design/locks-that-belong-to-people.md.
    #[serde(default)]
    pub register: bool,
    /// Without one, each run draws a fresh seed and prints it.
    pub seed: Option<u64>,
    /// How long the fleet has to come to agree once load and faults have ended.
    #[serde(default = "five_minutes")]
    pub settle_seconds: Seconds,
    #[serde(default)]
    groups: BTreeMap<String, Size>,
    #[serde(default)]
    links: Vec<OwnLink>,
    /// A group whose links are thin enough to be outrun.
    followers: Option<String>,
    /// A group of platforms at which crews go through a whole boarding, again and again.
    boarded: Option<String>,
    network: Option<NetworkSpec>,
    /// The traffic that no half minute may exceed.
    pub budget_kbit: Option<Kbit>,
    pub farms: Option<crate::farms::Farms>,
    past: Option<PastSpec>,
    /// Each phase's `load` is laid over this, and this over [`Load::default`].
    #[serde(default)]
    load: toml::Table,
    #[serde(rename = "phase")]
    phases: Vec<PhaseSpec>,
}

fn five_minutes() -> Seconds {
    300.0
}

/// What the whole fleet's clients offer, whatever the answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    pub updates_per_second: f64,
    pub updates_per_batch: usize,
    pub decisions_per_minute: f64,
    /// The share of lockouts and dispatches that another node contests at the same moment.
    pub races: f64,
    /// Every decision is then a lockout of another turbine, at the last node.
    pub at_one_vessel: bool,
    /// Crews on vessels, each timed from its first request to its permit. It needs a register.
    pub boardings_per_minute: f64,
    /// Those crews lock out, dispatch, read, lock on and ask for the permit in turn, as release 0.3.0 needs.
    pub in_five_steps: bool,
    /// These four are the [`Mix`].
    pub skew: f64,
    pub shared_alarms: f64,
    pub written_once: f64,
    pub shared_register: f64,
}

impl Load {
    pub fn mix(&self) -> Mix {
        let Load { skew, shared_alarms, written_once, shared_register, .. } = *self;
        Mix { skew, shared_alarms, written_once, shared_register }
    }
}

impl Default for Load {
    fn default() -> Self {
        let Mix { skew, shared_alarms, written_once, shared_register } = Mix::READINGS;
        Self {
            updates_per_second: 5_000.0,
            updates_per_batch: 10,
            decisions_per_minute: 200.0,
            races: 0.1,
            at_one_vessel: false,
            boardings_per_minute: 0.0,
            in_five_steps: false,
            skew,
            shared_alarms,
            written_once,
            shared_register,
        }
    }
}

/// The fleet is aged before the run, and begins it with the group `dark` still cut off.
#[derive(Debug, Deserialize)]
struct PastSpec {
    dark: String,
    #[serde(flatten)]
    absence: toml::Table,
}

/// Where some nodes' links differ from the profile.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct OwnLink {
    nodes: String,
    round_trip_ms: Option<u64>,
    up_kbit: Option<u64>,
    down_kbit: Option<u64>,
    loss: Option<f64>,
    buffer_ms: Option<u64>,
    fair_queue: Option<bool>,
}

/// A phase, as the file has it.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct PhaseSpec {
    name: String,
    seconds: Seconds,
    #[serde(default)]
    load: toml::Table,
    #[serde(default)]
    faults: Vec<FaultSpec>,
    #[serde(default)]
    goals: Vec<Goal<String>>,
    random_fault_every: Option<Seconds>,
    random_fade_every: Option<Seconds>,
}

/// A fault, as the file has it.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultSpec {
    #[serde(rename = "do")]
    verb: String,
    #[serde(default)]
    nodes: String,
    #[serde(default)]
    at: Seconds,
    #[serde(rename = "for")]
    undo_after: Option<Seconds>,
    every: Option<Seconds>,
    /// To each node in turn, evenly through the rest of the phase.
    // Off, since a fault that strikes all at once is the harder test. Turn it on for a rolling
    // upgrade. It has no gain to measure. See journal/design/three-versions.md.
    #[serde(default)]
    one_by_one: bool,
    #[serde(default)]
    direction: Direction,
    to: Option<Weather>,
    by: Option<i64>,
    /// Of an uplink or a LAN, if not the first.
    number: Option<usize>,
    #[serde(default)]
    mapping: Mapping,
    #[serde(rename = "as")]
    manner: Option<String>,
    // Off, since most lies leave no proof. Turn it on for a fork, and the checker then demands the
    // liar's expulsion. It has no gain to measure. See journal/design/lab-checker.md.
    #[serde(default)]
    provable: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub from: Seconds,
    pub to: Seconds,
    pub load: Load,
    #[serde(default)]
    pub goals: Vec<Goal>,
}

/// All that a run will do. The same scenario, size and seed give the same plan on any machine.
#[derive(Debug)]
pub struct Plan {
    pub seed: u64,
    /// One for each node.
    pub links: Vec<Link>,
    pub gateway: Gateway,
    pub followers: Vec<usize>,
    pub boarded: Vec<usize>,
    pub network: Option<Network>,
    pub past: Option<Past>,
    pub phases: Vec<Phase>,
    /// In order of time. Those before zero are done before any node starts.
    pub faults: Vec<(Seconds, Fault)>,
    pub settle_seconds: Seconds,
}

impl Plan {
    pub fn seconds(&self) -> Seconds {
        self.phases.last().map_or(0.0, |phase| phase.to)
    }
}

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(path)?)?);
        read().with_context(|| format!("cannot read the scenario {}", path.display()))
    }

    /// As at Saltmarsh, one node in eight is a vessel. They come last.
    pub fn vessels(&self) -> usize {
        self.nodes / 8
    }

    /// `machines` gives each node's machine. With `seconds`, all times are stretched to fit.
    pub fn plan(&self, seed: u64, machines: &[usize], seconds: Option<Seconds>) -> Result<Plan> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let groups = Groups::draw(&self.groups, machines, self.vessels(), &mut random)?;
        let (mut phases, mut faults, mut from) = (Vec::new(), Vec::new(), 0.0);
        for spec in &self.phases {
            let context = || format!("in the phase `{}`", spec.name);
            ensure!(spec.seconds > 0.0, "the phase `{}` must last some seconds", spec.name);
            let to = from + spec.seconds;
            for step in &spec.faults {
                faults.extend(step.faults(&groups, from, to).with_context(context)?);
            }
            if let Some(every) = spec.random_fault_every {
                ensure!(every > 0.0, "`random_fault_every` must be above zero");
                let nodes = groups.others();
                faults.extend(random_faults::draw(nodes, from..to, every, &mut random));
            }
            if let Some(every) = spec.random_fade_every {
                ensure!(every > 0.0, "`random_fade_every` must be above zero");
                let nodes = groups.others();
                faults.extend(random_faults::draw_fades(nodes, from..to, every, &mut random));
            }
            let load = self.load.clone().into_iter().chain(spec.load.clone());
            let load: Load = toml::Table::from_iter(load).try_into().with_context(context)?;
            ensure!(load.updates_per_batch > 0, "`updates_per_batch` must be above zero");
            ensure!(
                load.boardings_per_minute == 0.0 || self.register,
                "`boardings_per_minute` needs `register = true`"
            );
            let goals = spec.goals.iter().map(|goal| goal.plan(&groups));
            let goals: Vec<_> = goals.collect::<Result<_>>().with_context(context)?;
            ensure!(
                goals.iter().all(|goal| goal.times_calm.is_none())
                    || self.phases.iter().any(|phase| phase.name == CALM),
                "`times_calm` needs a phase called `{CALM}`"
            );
            phases.push(Phase { name: spec.name.clone(), from, to, load, goals });
            from = to;
        }
        ensure!(!phases.is_empty(), "a scenario needs a phase");
        faults.retain(|(at, _)| *at < from);
        faults.sort_by(|a, b| a.0.total_cmp(&b.0));

        let stretch = seconds.map_or(1.0, |seconds| seconds / from);
        phases.iter_mut().for_each(|p| (p.from, p.to) = (p.from * stretch, p.to * stretch));
        faults.iter_mut().for_each(|(at, _)| *at *= stretch);
        let links = self.links(&groups)?;
        let past = self.past.as_ref().map(|past| past.plan(self.nodes, &groups)).transpose()?;
        if let Some(Past { dark, absence, .. }) = &past {
            let cut = Fault::on(Action::Cut(Direction::Both), dark.clone());
            faults.insert(0, (absence.hours as Seconds * -3600.0, cut));
        }
        for step in self.network.iter().flat_map(|network| &network.at_first).rev() {
            let fault = Fault { action: step.action()?, groups: groups.named(&step.nodes)? };
            let is_of_paths = matches!(fault.action, Action::Rewire(_) | Action::ShareUplink);
            ensure!(is_of_paths, "`at_first` takes only changes of path, and no `{}`", step.verb);
            faults.insert(0, (AT_FIRST, fault));
        }
        network::check(&faults, self.nodes, self.network.is_some())?;
        let group = |names: &Option<String>| {
            names.as_ref().map_or(Ok(Vec::new()), |it| groups.named(it).map(|sets| sets.concat()))
        };
        ensure!(self.boarded.is_none() || self.register, "`boarded` needs `register = true`");
        Ok(Plan {
            seed,
            links,
            gateway: Gateway::default(),
            followers: group(&self.followers)?,
            boarded: group(&self.boarded)?,
            network: self.network.as_ref().map(|it| it.plan(&groups, self.link)).transpose()?,
            past,
            phases,
            faults,
            settle_seconds: self.settle_seconds,
        })
    }

    fn links(&self, groups: &Groups) -> Result<Vec<Link>> {
        let platforms = self.nodes - self.vessels();
        let mut links: Vec<_> = (0..self.nodes).map(|n| self.link.link(n >= platforms)).collect();
        for own in &self.links {
            ensure!(
                own.up_kbit != Some(0) && own.down_kbit != Some(0),
                "a rate must be above zero"
            );
            for node in groups.named(&own.nodes)?.concat() {
                let usual = links[node];
                links[node] = Link {
                    round_trip_ms: own.round_trip_ms.unwrap_or(usual.round_trip_ms),
                    up_kbit: own.up_kbit.unwrap_or(usual.up_kbit),
                    down_kbit: own.down_kbit.unwrap_or(usual.down_kbit),
                    loss: own.loss.unwrap_or(usual.loss),
                    buffer_ms: own.buffer_ms.unwrap_or(usual.buffer_ms),
                    fair_queue: own.fair_queue.unwrap_or(usual.fair_queue),
                };
            }
        }
        Ok(links)
    }
}

impl PastSpec {
    fn plan(&self, nodes: usize, groups: &Groups) -> Result<Past> {
        let absence: Absence = self.absence.clone().try_into().context("in `past`")?;
        ensure!(absence.hours > 0 && absence.decisions > 0, "a past needs hours and decisions");
        Ok(Past { nodes, dark: groups.named(&self.dark)?.concat(), absence })
    }
}

impl FaultSpec {
    fn action(&self) -> Result<Action> {
        let number = self.number.unwrap_or(1);
        Ok(match self.verb.as_str() {
            verb @ ("uplink_down" | "uplink_up") => {
                ensure!((1..=2).contains(&number), "an uplink's `number` is 1 or 2");
                Action::Rewire(Rewiring::Uplink { number, works: verb == "uplink_up" })
            }
            verb @ ("join_lan" | "leave_lan") => {
                ensure!((1..=63).contains(&number), "a LAN's `number` is from 1 to 63");
                Action::Rewire(Rewiring::Lan { number, joined: verb == "join_lan" })
            }
            "readdress" => Action::Rewire(Rewiring::Readdress),
            "nat" => Action::Rewire(Rewiring::Nat(self.mapping)),
            "share_uplink" => Action::ShareUplink,
            "cut" => Action::Cut(self.direction),
            "heal" => Action::Heal,
            "fade" => {
                let weather = self.to.context("`fade` needs `to = { WEATHER }`")?;
                weather.mistake().map_or(Ok(Action::Fade(weather)), |it| Err(anyhow!(it)))?
            }
            "kill" => Action::Kill,
            "start" => Action::Start,
            "pause" => Action::Pause,
            "resume" => Action::Resume,
            "copy_disk" => Action::CopyDisk,
            "old_disk" => Action::OldDisk,
            "lose_disk" => Action::LoseDisk,
            "destroy" => Action::Destroy,
            "remove" => Action::Remove,
            "readmit" => Action::Readmit,
            "upgrade" => Action::Upgrade,
            "roll_back" => Action::RollBack,
            "new_rules" => Action::NewRules,
            "skew" => Action::Skew(self.by.context("`skew` needs `by = SECONDS`")?),
            "lie" => Action::Lie {
                manner: self.manner.clone().context("`lie` needs `as = \"MANNER\"`")?,
                provable: self.provable,
            },
            other => {
                bail!("there is no fault called `{other}`; docs/contributing/lab.md lists them")
            }
        })
    }

    fn faults(&self, groups: &Groups, from: Seconds, to: Seconds) -> Result<Vec<(Seconds, Fault)>> {
        let action = self.action()?;
        let has_nodes = !matches!(action, Action::Heal | Action::NewRules);
        let groups = if has_nodes { groups.named(&self.nodes)? } else { Vec::new() };
        let (every, first) = (self.every.unwrap_or(f64::INFINITY), from + self.at);
        ensure!(every > 0.0, "`every` must be above zero");
        ensure!(first < to, "`{}` comes after the end of its phase", self.verb);
        let turns: Vec<_> = if self.one_by_one {
            let nodes = groups.concat();
            let apart = (to - first) / nodes.len() as Seconds;
            let turn = |(node, turn)| (first + apart * f64::from(turn), vec![vec![node]]);
            nodes.into_iter().zip(0..).map(turn).collect()
        } else {
            let times = std::iter::successors(Some(first), |at| Some(at + every));
            times.take_while(|&at| at < to).map(|at| (at, groups.clone())).collect()
        };
        let mut faults = Vec::new();
        for (at, groups) in turns {
            faults.push((at, Fault { action: action.clone(), groups: groups.clone() }));
            if let Some(after) = self.undo_after {
                let undo = action.undo().with_context(|| format!("`{}` has no end", self.verb))?;
                faults.push((at + after, Fault { action: undo, groups }));
            }
        }
        Ok(faults)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(text: &str, seconds: Option<Seconds>) -> Result<Plan> {
        let scenario: Scenario = toml::from_str(&format!("about = ''\n{text}"))?;
        scenario.plan(1, &vec![0; scenario.nodes], seconds)
    }

    fn story(plan: &Plan) -> Vec<String> {
        plan.faults.iter().map(|(at, fault)| format!("{at} {fault}")).collect()
    }

    const FLAPPING: &str = "
        nodes = 48
        groups = { far = '150/480', near = 2, ship = 'vessels 1' }
        load = { races = 0.5 }
        links = [{ nodes = 'ship', up_kbit = 64 }]
        phase = [
            { name = 'calm', seconds = 10, load = { decisions_per_minute = 6 } },
            { name = 'flap', seconds = 10, faults = [
                { do = 'cut', nodes = 'far | near + ship', at = 1, for = 2, every = 5 },
            ] },
        ]";

    #[test]
    fn a_scenario_scales_with_its_nodes_and_its_length() {
        let full = plan(FLAPPING, None).unwrap();
        assert_eq!(story(&full), ["11 cut 15|3", "13 heal", "16 cut 15|3", "18 heal"]);
        let load = Load { races: 0.5, decisions_per_minute: 6.0, ..Load::default() };
        assert_eq!(full.phases[0].load, load);
        assert_eq!(full.links[42..].iter().filter(|link| link.up_kbit == 64).count(), 1);
        assert_eq!(story(&plan(FLAPPING, Some(40.0)).unwrap())[0], "22 cut 15|3");
    }

    #[test]
    fn a_mistake_is_named() {
        let complaint = |from, to| {
            format!("{:#}", plan(&FLAPPING.replace(from, to), None).expect_err("it is wrong"))
        };
        assert!(complaint("far | near", "fra").contains("no group called `fra`"));
        assert!(complaint("'cut'", "'snip'").contains("no fault called `snip`"));
        assert!(complaint("races", "raecs").contains("unknown field `raecs`"));
    }

    #[test]
    fn every_scenario_in_the_repository_makes_a_plan() {
        for file in
            fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios")).unwrap()
        {
            let path = file.unwrap().path();
            let scenario = Scenario::read(&path).unwrap();
            let machines: Vec<_> = (0..scenario.nodes).map(|node| node % 8).collect();
            let plan = scenario.plan(1, &machines, None);
            assert!(plan.is_ok(), "{}: {plan:?}", path.display());
        }
    }
}
