//! One seed's story: a fleet, a spell of faults, a heal, and a demand for progress.
//!
//! Each seed turns on its own few kinds of fault, because a run with all of them at once mostly
//! just stalls (Groce et al., "Swarm Testing"). Crashes, pauses and cuts may hit everyone. Lies and
//! lost disks are kept to a *frail* set of under a third of the weight, since past that nothing is
//! promised, and roster changes only ever lower that set's share.

mod chase;
mod examination;
mod faults;
mod paths;
mod unhealed;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::MemberSet;
use tidewatch_liars::Character;

use self::chase::Chase;
pub(crate) use self::examination::examine;
use self::faults::{FAULTS, Fault, GATEWAY_CORES, Remedy};
pub use self::unhealed::{Blow, Unhealed};
use crate::tally::Tally;
use crate::{
    Backup, Crews, Fleet, Host, Isolations, Layout, PROMISED, Profile, Readers, Stewards,
    Violation, Weather, Worksite,
};

const LOOK_EVERY: Duration = Duration::from_millis(300);
/// From here up, every third seed runs on gateways' processors. Lower seeds are pinned by tests and
/// cited by the journal, and must go on drawing what they did.
const PRICED_SEEDS_FROM: u64 = 10_000_000_000;
/// From here up, every second seed changes paths too.
const PATH_SEEDS_FROM: u64 = 100_000_000_000;

pub struct Trial {
    pub fleet: Fleet,
    /// The honest never all held the same while some liar kept adding, though they kept up with it.
    pub was_outrun: bool,
    /// Clients also read lockouts at every host, all through the faults.
    pub readers: Option<Readers>,
    pub isolations: Option<Isolations>,
    deeds: Vec<(Duration, String)>,
    crews: Crews,
    stewards: Stewards,
    faults: Vec<Fault>,
    frail: Vec<usize>,
    /// The first host that is not frail at the start.
    anchor: usize,
    /// What a link returns to after a fade.
    climate: Weather,
    backups: BTreeMap<usize, Backup>,
    remedies: Vec<(Duration, Remedy)>,
    /// On average.
    between_faults: Duration,
    longest_fault: Duration,
    rng: ChaCha8Rng,
}

impl Trial {
    /// About two thirds of the frail hosts lie, each as one of `liars`, if there are any.
    pub fn new(seed: u64, liars: &[Character]) -> Trial {
        Trial::draw(seed, liars, (seed % 4 == 3).then_some(8), Vec::new())
    }

    /// With plants that come and go, and faults that may outlast the minute that an isolation
    /// report is good for.
    pub fn with_isolations(seed: u64, liars: &[Character]) -> Trial {
        // The register must name honest platforms, and only a first draw of the same seed shows who lies.
        let first = Trial::draw(seed, liars, None, Vec::new());
        let isolations = Isolations::new(&first.fleet, seed);
        let trial = Trial::draw(seed, liars, Some(8), isolations.worksites());
        let isolations = Some(isolations);
        let [between_faults, longest_fault] = [40, 150].map(Duration::from_secs);
        Trial { isolations, between_faults, longest_fault, ..trial }
    }

    fn draw(
        seed: u64,
        liars: &[Character],
        register: Option<usize>,
        worksites: Vec<Worksite>,
    ) -> Trial {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let cores = (seed >= PRICED_SEEDS_FROM && seed.is_multiple_of(3)).then_some(GATEWAY_CORES);
        let layout = Layout { register, worksites, cores, ..draw_layout(&mut rng) };
        let mut faults: Vec<Fault> =
            FAULTS.into_iter().filter(|_| rng.random_ratio(1, 3)).collect();
        faults.extend(FAULTS.choose(&mut rng));
        faults.extend(cores.iter().flat_map(|_| [Fault::ShortProcessor; 2]));
        let frail = draw_frail(&layout.weights, &mut rng);
        let Layout { weights, vessels, profile, tuning, .. } = &layout;
        let mut deeds = vec![(
            Duration::ZERO,
            format!(
                "weights {weights:?}, {vessels} vessels, degree {}, round trip {:?}, loss {}, frail {frail:?}, {faults:?}",
                tuning.mesh.degree, profile.round_trip, profile.loss
            ),
        )];
        let (mut fleet, mut climate) = (Fleet::found(layout, rng.random()), Weather::CLEAR);
        if rng.random_ratio(1, 3) {
            let jitter_ms = rng.random_range(0..=fleet.hosts[0].modem.link().round_trip_ms / 4);
            climate = Weather { jitter_ms, ..Weather::CLEAR };
            fleet.fade(0..fleet.hosts.len(), climate);
            deeds.push((Duration::ZERO, format!("every link has {climate}")));
        }
        for &host in &frail {
            if !liars.is_empty() && rng.random_ratio(2, 3) {
                let character = liars[rng.random_range(0..liars.len())];
                deeds.push((Duration::ZERO, format!("host {host} lies: {character}")));
                fleet.hosts[host].corrupt(character);
            }
        }
        let crews = Crews::new(rng.random_range(20..300), rng.random_range(2..12), rng.random());
        let mut seconds =
            |choices: &[u64]| Duration::from_secs(choices[rng.random_range(0..choices.len())]);
        let (between_faults, longest_fault) =
            (seconds(&[1, 3, 3, 8]), seconds(&[1, 4, 4, 12, 12, 40, 90]));
        let trial = Trial {
            anchor: (0..).find(|host| !frail.contains(host)).expect("most are not frail"),
            fleet,
            was_outrun: false,
            readers: None,
            isolations: None,
            deeds,
            crews,
            stewards: Stewards::default(),
            faults,
            frail,
            climate,
            backups: BTreeMap::new(),
            remedies: Vec::new(),
            between_faults,
            longest_fault,
            rng,
        };
        if seed >= PATH_SEEDS_FROM && seed.is_multiple_of(2) { trial.with_paths() } else { trial }
    }

    /// Gives the time from the heal until the fleet had settled.
    pub fn run(&mut self) -> Result<Duration, Violation> {
        for host in 0..self.fleet.hosts.len() {
            let late = if self.rng.random_ratio(1, 6) {
                self.longest_fault
            } else {
                Duration::from_secs(1)
            };
            self.remedies.push((late.mul_f64(self.rng.random()), Remedy::Start(host)));
        }
        self.work(Duration::from_secs(2))?;
        // Most faults should fall on a fleet that has got going, and some on its founding.
        let patience = Duration::from_secs(if self.rng.random_ratio(3, 4) { 30 } else { 0 });
        while self.fleet.audit().position() == 0 && self.fleet.now() < patience {
            self.work(LOOK_EVERY)?;
        }
        let ends_at = self.fleet.now()
            + (self.between_faults * 8).max(self.longest_fault).max(Duration::from_secs(20));
        while self.fleet.now() < ends_at {
            let gap = self.between_faults.mul_f64(self.rng.random_range(0.0..2.0));
            self.work_until_eventful(gap)?;
            let fault = self.faults[self.rng.random_range(0..self.faults.len())];
            self.inflict(fault);
        }
        let last = self.longest_fault.mul_f64(self.rng.random::<f64>().powi(2));
        self.work(last)?;

        self.tell("all is mended".into());
        std::mem::take(&mut self.remedies).into_iter().for_each(|(_, remedy)| self.apply(remedy));
        let mut settled_in = Duration::ZERO;
        if self.rng.random_ratio(1, 3) {
            // The rest are a quorum, and must manage with whatever only the frail ones knew.
            let mut dark: BTreeSet<usize> = self.frail.iter().copied().collect();
            // Frailty may have passed to the anchor, without which the rest may have no path at all.
            if self.faults.iter().any(|it| matches!(it, Fault::Path(_))) {
                dark.remove(&self.anchor);
            }
            self.tell("but the frail hosts go dark".into());
            self.fleet.cut(&dark);
            self.crews.work(&mut self.fleet, Duration::from_secs(1))?;
            settled_in = self.settle(&dark)?;
            self.apply(Remedy::Heal);
        }
        settled_in = settled_in.max(self.settle(&BTreeSet::new())?);
        if let Some(isolations) = &mut self.isolations {
            isolations.mend(&mut self.fleet)?;
        }
        self.tell("settled, and the crews go back to work".into());
        self.crews.work(&mut self.fleet, Duration::from_secs(1))?;
        self.settle(&BTreeSet::new())?;
        examine(&mut self.fleet, PROMISED)?;
        self.converge_without_liars()?;
        Ok(settled_in)
    }

    /// What was done to the fleet, and what its nodes made of it.
    pub fn story(&self) -> String {
        story_of(&self.fleet, &self.deeds)
    }

    fn settle(&mut self, dark: &BTreeSet<usize>) -> Result<Duration, Violation> {
        let (began, mut chase, mut has_kept_up) = (self.fleet.now(), None, false);
        loop {
            let awaited = self.stewards.welcome(&mut self.fleet, dark);
            let awaited = awaited.map(|host| format!("nobody can prove the roster to host {host}"));
            if self.fleet.now() >= began + PROMISED / 2 && awaited.is_none() {
                let chase = chase.get_or_insert_with(|| Chase::begin(&self.fleet, dark));
                has_kept_up = has_kept_up || chase.is_won(&self.fleet, dark);
            }
            match awaited.or_else(|| self.fleet.unsettled(dark)) {
                None => return Ok(self.fleet.now() - began),
                Some(_) if self.fleet.now() >= began + PROMISED && has_kept_up => {
                    self.was_outrun = true;
                    return Ok(PROMISED);
                }
                Some(why) if self.fleet.now() >= began + PROMISED => {
                    let why = why + &self.without_liars(dark)?;
                    return Err(Violation::Stuck { limit: PROMISED, why });
                }
                Some(_) => self.fleet.run(LOOK_EVERY)?,
            }
        }
    }

    /// Once nobody writes, the digests must be equal, whatever the liars had written.
    fn converge_without_liars(&mut self) -> Result<(), Violation> {
        self.fleet.hosts.iter_mut().filter(|host| !host.is_honest()).for_each(Host::crash);
        let until = self.fleet.now() + PROMISED;
        loop {
            let members = self.fleet.hosts.iter().filter(|it| self.fleet.audit().answers_for(it));
            match Tally::disagreement(members, &MemberSet::new()) {
                None => return Ok(()),
                Some(why) if self.fleet.now() >= until => {
                    let why = why + ", with the liars stopped";
                    return Err(Violation::Stuck { limit: PROMISED, why });
                }
                Some(_) => self.fleet.run(LOOK_EVERY)?,
            }
        }
    }

    /// The seed has failed either way. This says whether the damage lasts.
    fn without_liars(&mut self, dark: &BTreeSet<usize>) -> Result<String, Violation> {
        if self.fleet.hosts.iter().all(Host::is_honest) {
            return Ok(String::new());
        }
        self.tell("time is up, and the liars are stopped".into());
        self.fleet.hosts.iter_mut().filter(|host| !host.is_honest()).for_each(Host::crash);
        let began = self.fleet.now();
        while self.fleet.unsettled(dark).is_some() {
            if self.fleet.now() >= began + PROMISED {
                return Ok(". Nor did it once the liars were stopped".into());
            }
            self.fleet.run(LOOK_EVERY)?;
        }
        Ok(format!(". It did {:.1?} after the liars were stopped", self.fleet.now() - began))
    }

    /// A newcomer's host stays down until it has been admitted.
    fn start(&mut self, host: usize) {
        if self.fleet.audit().roster().get(self.fleet.hosts[host].member).is_some() {
            self.fleet.start(host);
        }
    }

    /// The end of an epoch is a delicate moment, so the next fault doesn't wait past one.
    fn work_until_eventful(&mut self, span: Duration) -> Result<(), Violation> {
        let (until, epoch) = (self.fleet.now() + span, self.fleet.audit().roster().epoch);
        while self.fleet.now() < until && self.fleet.audit().roster().epoch == epoch {
            self.work(LOOK_EVERY.min(until - self.fleet.now()))?;
        }
        Ok(())
    }

    fn work(&mut self, span: Duration) -> Result<(), Violation> {
        let until = self.fleet.now() + span;
        loop {
            let now = self.fleet.now();
            let due: Vec<_> = self.remedies.extract_if(.., |(at, _)| *at <= now).collect();
            due.into_iter().for_each(|(_, remedy)| self.apply(remedy));
            self.stewards.welcome(&mut self.fleet, &BTreeSet::new());
            if now >= until {
                return Ok(());
            }
            let next = self.remedies.iter().map(|&(at, _)| at).fold(until, Duration::min);
            let mut span = next - now;
            if let Some(readers) = &mut self.readers {
                readers.look(&mut self.fleet)?;
                span = span.min(LOOK_EVERY);
            }
            if let Some(isolations) = &mut self.isolations {
                isolations.look(&mut self.fleet)?;
                span = span.min(LOOK_EVERY);
            }
            self.crews.work(&mut self.fleet, span)?;
        }
    }

    fn tell(&mut self, what: String) {
        self.deeds.push((self.fleet.now(), what));
    }
}

fn story_of(fleet: &Fleet, deeds: &[(Duration, String)]) -> String {
    let mut lines: Vec<_> = fleet.audit().changes().iter().chain(deeds).collect();
    lines.sort_by_key(|(at, _)| *at);
    lines.iter().map(|(at, what)| format!("{:7.2} s  {what}\n", at.as_secs_f64())).collect()
}

/// Mostly small, where a seed is cheap and one member more or less decides a quorum.
fn draw_layout(rng: &mut ChaCha8Rng) -> Layout {
    let members = match rng.random_range(0..100) {
        0..2 => rng.random_range(1..=3),
        2..55 => 4,
        55..92 => rng.random_range(5..=7),
        92..99 => rng.random_range(8..=13),
        _ => rng.random_range(14..=24),
    };
    let mut profile =
        [Profile::GEO, Profile::GEO, Profile::GEO, Profile::GEO2, Profile::LEO, Profile::LAN]
            [rng.random_range(0..6)];
    if rng.random_ratio(1, 3) {
        profile.loss = rng.random_range(0..=8) as f64 / 100.0;
    }
    let mut layout = Layout::new(members, profile);
    if rng.random_ratio(1, 3) {
        layout.weights.iter_mut().for_each(|weight| *weight = rng.random_range(1..=4));
    }
    // A vessel must have someone left to dial, even if all the frail hosts are platforms.
    layout.vessels = rng.random_range(0..=members / 4);
    layout.tuning.mesh.degree = if members > 7 { rng.random_range(4..=8) } else { 24 };
    layout.flush_time = Duration::from_millis([1, 10, 80][rng.random_range(0..3)]);
    layout
}

fn draw_frail(weights: &[u32], rng: &mut ChaCha8Rng) -> Vec<usize> {
    let mut spare = (weights.iter().sum::<u32>() - 1) / 3;
    let mut hosts: Vec<usize> = (0..weights.len()).collect();
    hosts.shuffle(rng);
    hosts.retain(|&host| spare.checked_sub(weights[host]).map(|left| spare = left).is_some());
    hosts
}
