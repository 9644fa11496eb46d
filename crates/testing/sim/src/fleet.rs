//! The hosts together, advanced one window of time after another.
//!
//! A window is no longer than a packet's flight, so nothing sent in it can arrive in it, and the
//! hosts can run through it in any order or all at once. Between windows their packets and reports
//! are gathered in the order of the hosts. That is why the number of threads never shows.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use tidewatch_fleet::{Crypto, Genesis, Hash, MemberId, Now, Rules, SecretKey, trial};
use tidewatch_ledger::trial::person;
use tidewatch_ledger::{
    Amendment, Consent, Crew, Decision, Ledger, Register, Request, Turbine, trial::Phone,
};
use tidewatch_node::{Capacity, Config, Effect, Node, ProposeError, TICK, Tuning};
use tidewatch_observed::Update;
use tidewatch_workload::Instruments;

use crate::audit::Slack;
use crate::host::World;
use crate::paths::LAN_DELAY;
use crate::{Audit, Backup, Host, Profile, Violation, Weather, tally};

/// Faults and proposals fall between windows, so this is how finely they can be timed.
const WINDOW_MAX: Duration = Duration::from_millis(100);
/// A host of a smaller fleet has no more registers than one of this many.
const PLANTS_MIN: usize = 480;
const SAMPLE_EVERY: Duration = Duration::from_millis(300);

#[derive(Debug, Clone)]
pub struct Layout {
    pub weights: Vec<u32>,
    /// The last this many members only dial out.
    pub vessels: usize,
    pub profile: Profile,
    pub tuning: Tuning,
    /// On average.
    pub flush_time: Duration,
    /// Each host's share of a server's core. With none, computing takes no time.
    pub cores: Option<f64>,
    /// Longer than the real one, it makes nodes a little slower and days much quicker to simulate.
    pub tick: Duration,
    /// How often the audit asks each node what a client might.
    pub sample_every: Duration,
    /// Runs the hosts on rayon's threads, which pays from about a hundred hosts up.
    pub parallel: bool,
    /// Reads all that is sent, to catch a second signature even if no node ever sees both.
    pub watches_signatures: bool,
    /// A register of so many turbines, and a third as many crews and twice as many people.
    pub register: Option<usize>,
    /// The register also has a turbine and a crew for each of these, which the drawn crews leave alone.
    pub worksites: Vec<Worksite>,
    /// Those that the fleet is founded on.
    pub rules: Rules,
}

/// The hosts of a turbine's platform and of its crew's vessel.
#[derive(Debug, Clone, Copy)]
pub struct Worksite {
    pub platform: usize,
    pub vessel: Option<usize>,
}

impl Worksite {
    pub fn of(platform: usize) -> Worksite {
        Worksite { platform, vessel: None }
    }

    /// Of the turbine and the crew at this place in the layout's list.
    pub fn name(index: usize) -> String {
        format!("W{index}")
    }

    pub(crate) fn is_a_name(name: &str) -> bool {
        name.starts_with('W')
    }
}

impl Layout {
    /// Equal weights, and one vessel in eight.
    pub fn new(members: usize, profile: Profile) -> Layout {
        Layout {
            weights: vec![1; members],
            vessels: members / 8,
            profile,
            tuning: Tuning::default(),
            flush_time: Duration::from_millis(10),
            cores: None,
            tick: TICK,
            sample_every: SAMPLE_EVERY,
            parallel: false,
            watches_signatures: true,
            register: None,
            worksites: Vec::new(),
            rules: tidewatch_fleet::RULES_NEWEST,
        }
    }
}

pub struct Fleet {
    pub hosts: Vec<Host>,
    pub genesis: Genesis,
    pub crypto: Crypto,
    layout: Layout,
    world: World,
    audit: Audit,
    instruments: Instruments,
    rng: ChaCha8Rng,
    now: Duration,
    sample_at: Duration,
}

impl Fleet {
    /// A new fleet, none of it started yet.
    pub fn found(layout: Layout, seed: u64) -> Fleet {
        let has_worksites = !layout.worksites.is_empty();
        let mut rows = layout.register.or(has_worksites.then_some(2)).map(|turbines| {
            tidewatch_ledger::trial::register(turbines, turbines.div_ceil(3), turbines * 2)
        });
        for (index, site) in layout.worksites.iter().enumerate() {
            let (name, member) = (Worksite::name(index), |host| trial::member(host, 0).name);
            let rows = rows.as_mut().expect("worksites come with a register");
            rows.crews.push(Crew { name: name.clone(), vessel: site.vessel.map(member) });
            let platform = Some(member(site.platform));
            rows.turbines.push(Turbine {
                name,
                position: (0, 0),
                platform,
                needs_isolation: true,
                groups: Vec::new(),
            });
        }
        let is_on_old_rules = layout.rules < tidewatch_fleet::RULES_NEWEST;
        let mut fleet = Fleet::found_with(layout, rows, seed);
        if is_on_old_rules {
            fleet.waive_rules();
        }
        fleet
    }

    /// The same, with these rows in place of the layout's register.
    pub(crate) fn found_with(layout: Layout, rows: Option<Amendment>, seed: u64) -> Fleet {
        let (mut genesis, members) = (trial::genesis(&layout.weights), layout.weights.len());
        genesis.rules = layout.rules;
        let platforms = members - layout.vessels;
        genesis.members[platforms..].iter_mut().for_each(|vessel| vessel.address = None);
        genesis.inheritance = rows.map(|rows| {
            Ledger::endow(
                Register::default().amended(&rows, &genesis.roster()).expect("it is sound"),
            )
        });
        let mut fleet = Fleet {
            hosts: Vec::new(),
            crypto: Crypto::simulated(genesis.fleet()),
            audit: Audit::new(&genesis),
            instruments: Instruments::new(members.max(PLANTS_MIN)),
            genesis,
            world: World {
                hosts_by_address: Default::default(),
                flush_time: layout.flush_time,
                watches_signatures: layout.watches_signatures,
            },
            layout,
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: Duration::ZERO,
            sample_at: Duration::ZERO,
        };
        Ledger::found(&fleet.genesis)
            .register()
            .into_iter()
            .for_each(|it| fleet.audit.rules.know(it, &fleet.genesis.roster()));
        let Profile { platform, vessel, .. } = fleet.layout.profile;
        for index in 0..members {
            let capacity = if index < platforms { platform } else { vessel };
            fleet.add_host(MemberId(index as u16), trial::member_key(index), capacity);
        }
        fleet
    }

    pub fn started(layout: Layout, seed: u64) -> Fleet {
        let mut fleet = Fleet::found(layout, seed);
        fleet.hosts.iter_mut().for_each(|host| host.start(Duration::ZERO));
        fleet
    }

    /// A host for a newcomer or a twin, not yet started. It answers at the address that
    /// [`trial::member`] gives for its index.
    pub fn add_host(&mut self, member: MemberId, key: SecretKey, capacity: Capacity) -> usize {
        let index = self.hosts.len();
        let link = self.layout.profile.link(capacity);
        let (genesis, crypto) = (self.genesis.clone(), self.crypto.clone());
        let config = Config {
            rules: tidewatch_fleet::RULES_NEWEST,
            successions: Vec::new(),
            genesis,
            key,
            crypto,
            tuning: self.layout.tuning.clone(),
            seed: [0; 32],
        };
        self.world.hosts_by_address.extend(trial::member(index, 0).address.map(|it| (it, index)));
        self.hosts.push(Host::new(
            index,
            member,
            config,
            link,
            self.layout.tick,
            self.rng.random(),
        ));
        self.hosts[index].processor.share = self.layout.cores;
        index
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn audit(&self) -> &Audit {
        &self.audit
    }

    pub fn start(&mut self, host: usize) {
        self.hosts[host].start(self.now);
    }

    /// Crashes the host, and gives it an old disk, or an empty one if the backup is the default.
    pub fn replace_disk(&mut self, host: usize, backup: Backup) {
        self.gather_reports();
        self.hosts[host].replace_disk(backup);
        self.audit.disk_lost(host);
    }

    /// The keys that this host has retired so far are in other hands.
    pub(crate) fn leak_retired_keys(&mut self, host: usize) {
        self.gather_reports();
        self.audit.tally.leak(&self.hosts[host]);
    }

    /// Others have a key of this host's that still convicts, so its expulsion breaks no promise.
    pub(crate) fn excuse_conviction(&mut self, host: usize) {
        self.audit.may_be_framed.insert(host);
    }

    /// No packet passes between these hosts and the rest, either way.
    pub fn cut(&mut self, island: &BTreeSet<usize>) {
        let rest: BTreeSet<usize> =
            (0..self.hosts.len()).filter(|it| !island.contains(it)).collect();
        for host in &mut self.hosts {
            host.deaf_to.extend(if island.contains(&host.index) { &rest } else { island });
        }
    }

    /// No packet passes but between these pairs of hosts.
    pub fn keep_only(&mut self, links: impl IntoIterator<Item = (usize, usize)>) {
        let everyone = 0..self.hosts.len();
        for host in &mut self.hosts {
            host.deaf_to.extend(everyone.clone().filter(|&it| it != host.index));
        }
        for (one, other) in links {
            self.hosts[one].deaf_to.remove(&other);
            self.hosts[other].deaf_to.remove(&one);
        }
    }

    /// Replaces the weather on these hosts' links.
    pub fn fade(&mut self, hosts: impl IntoIterator<Item = usize>, weather: Weather) {
        hosts.into_iter().for_each(|host| self.hosts[host].modem.fade(self.now, weather));
    }

    pub fn heal(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.deaf_to.clear());
    }

    /// `None` if the host is not running.
    pub fn propose(&mut self, host: usize, request: Request) -> Option<Result<Hash, ProposeError>> {
        self.propose_under(host, request, None)
    }

    /// With an idempotency key.
    pub fn propose_under(
        &mut self,
        host: usize,
        request: Request,
        key: Option<String>,
    ) -> Option<Result<Hash, ProposeError>> {
        let answer = self.hosts[host].propose(self.now, (request, key), &self.world);
        if let Some(Ok(id)) = answer {
            self.audit.proposed(self.now, host, id);
        }
        answer
    }

    /// Any other call on a node. `None` if the host is not running.
    pub(crate) fn call<T>(
        &mut self,
        host: usize,
        call: impl FnOnce(&mut Node, Now, &mut Vec<Effect>) -> T,
    ) -> Option<T> {
        self.hosts[host].call(self.now, &self.world, call)
    }

    /// The audit's own copy of the lockout rules knows only the newest rules, the first register, and one spelling of each name.
    pub(crate) fn waive_rules(&mut self) {
        self.audit.checks_rules = false;
    }

    /// At a liar, which owes its client nothing.
    pub(crate) fn propose_unpromised(&mut self, host: usize, request: Request) -> Option<()> {
        self.hosts[host].propose(self.now, (request, None), &self.world)?.ok().map(drop)
    }

    /// Has these people sign, on their phones, for this host to propose.
    pub fn signed(
        &mut self,
        host: usize,
        people: &[String],
        mut request: Request,
    ) -> Option<Request> {
        let (host, fleet) = (&self.hosts[host], self.genesis.fleet());
        let (node, via) = (host.node()?, host.member);
        let at = node.date_for(host.clock(self.now), &request.decision);
        let unsigned = node.ledger().consent(&request, at);
        request.consent = Some(unsigned.clone().into());
        let challenge = request.challenge(fleet, via);
        let signatures =
            people.iter().map(|it| (it.clone(), Phone::of(it).sign(&request, challenge))).collect();
        request.consent = Some(Consent { signatures, ..unsigned }.into());
        self.audit.rules.signed.push((via, request.clone()));
        Some(request)
    }

    /// Proposes what a supervisor of the register has signed. `None` if the host is not running.
    pub fn supervise(
        &mut self,
        host: usize,
        decision: Decision,
    ) -> Option<Result<Hash, ProposeError>> {
        let request = self.signed(host, &[person(2)], Request::by("crew", decision))?;
        self.propose(host, request)
    }

    pub fn lock_out(&mut self, host: usize, turbine: &str) -> Option<Result<Hash, ProposeError>> {
        self.propose(host, Request::by("crew", Decision::Lockout { turbine: turbine.into() }))
    }

    /// Has a host write `readings` of its instruments, in a batch that the audit counts.
    pub fn write(&mut self, host: usize, readings: usize) {
        self.gather_reports();
        let Some(node) = self.hosts[host].node() else { return };
        let mut updates = tally::batch(&mut self.instruments, node, readings, &mut self.rng);
        updates.extend(self.audit.tally.serial(host, node));
        if let Some(receipt) = self.hosts[host].write(self.now, &updates, &self.world) {
            self.audit.tally.taken(&self.hosts[host], receipt);
        }
    }

    /// Has a host write a batch that the audit does not count. False if it was not taken.
    pub fn write_uncounted(&mut self, host: usize, updates: &[Update]) -> bool {
        self.hosts[host].write(self.now, updates, &self.world).is_some()
    }

    /// Advances by one window.
    pub fn step(&mut self) -> Result<(), Violation> {
        // Where the flight is shorter than a tick, a packet may wait for the tick after next.
        let window = match self.survey_lans() {
            true => LAN_DELAY,
            false => (self.layout.profile.round_trip / 2).clamp(TICK, WINDOW_MAX),
        };
        let (from, until, world) = (self.now, self.now + window, &self.world);
        match self.layout.parallel {
            true => self
                .hosts
                .par_iter_mut()
                .with_max_len(4)
                .for_each(|host| host.run(from, until, world)),
            false => self.hosts.iter_mut().for_each(|host| host.run(from, until, world)),
        }
        self.now = until;
        for from in 0..self.hosts.len() {
            let mut sent = std::mem::take(&mut self.hosts[from].sent);
            sent.drain(..)
                .for_each(|(halfway_at, packet)| self.hosts[packet.to].post(halfway_at, packet));
            self.hosts[from].sent = sent;
        }
        self.gather_reports();
        if self.now >= self.sample_at {
            self.sample_at = self.now + self.layout.sample_every;
            self.audit.sample(self.now, &self.hosts);
        }
        self.audit.verdict()
    }

    pub fn run(&mut self, span: Duration) -> Result<(), Violation> {
        let until = self.now + span;
        while self.now < until {
            self.step()?;
        }
        Ok(())
    }

    /// Runs until every honest, active member is live at the end of the order, with every
    /// acknowledged proposal in it. Gives the time that took.
    pub fn settle(&mut self, limit: Duration) -> Result<Duration, Violation> {
        let began = self.now;
        loop {
            match self.unsettled(&BTreeSet::new()) {
                None => return Ok(self.now - began),
                Some(why) if self.now >= began + limit => {
                    return Err(Violation::Stuck { limit, why });
                }
                Some(_) => self.run(SAMPLE_EVERY)?,
            }
        }
    }

    /// What keeps the fleet from being settled, asking nothing of the `dark` hosts.
    pub fn unsettled(&self, dark: &BTreeSet<usize>) -> Option<String> {
        self.audit.unsettled(self.now, &self.hosts, dark, &Slack::default())
    }

    /// Shows each host who runs on its LANs, and says whether there are any.
    fn survey_lans(&mut self) -> bool {
        let mut ports = Vec::new();
        for host in self.hosts.iter().filter(|host| host.started_at().is_some()) {
            let sighting = |lan| (host.member, host.paths.lan_address(lan));
            ports.extend(host.paths.lans.iter().map(|&lan| (lan, sighting(lan))));
        }
        for Host { paths, .. } in &mut self.hosts {
            let near = ports.iter().filter(|(lan, _)| paths.lans.contains(lan));
            paths.nearby = near.map(|&(_, sighting)| sighting).collect();
        }
        !ports.is_empty()
    }

    fn gather_reports(&mut self) {
        for host in &mut self.hosts {
            let reports = std::mem::take(&mut host.reports);
            if host.is_honest() {
                reports.into_iter().for_each(|(at, report)| self.audit.hear(at, host, report));
            }
        }
    }
}
