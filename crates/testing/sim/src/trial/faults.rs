//! All that a trial can do to a fleet, and how each is put right.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tidewatch_ledger::{Decision, Request};
use tidewatch_node::Capacity;

use super::paths::PathFault;
use super::{Trial, draw_frail};
use crate::{Host, Profile, Weather};

/// Too thin for the DAG of even the smallest fleet.
const THIN: Capacity = Capacity { up_bits_s: 32_000, down_bits_s: 64_000 };
/// From too thin to vote on, to ample for a small fleet.
const FADED_KBIT: [[u64; 2]; 2] = [[32, 200], [200, 900]];
/// Shares of a core. On the least, a small fleet's node has several times more work than time.
const SHORT_CORES: [f64; 4] = [0.003, 0.006, 0.012, 0.025];
/// What a real gateway has.
pub(super) const GATEWAY_CORES: f64 = 0.06;
/// Proposals from one host at once.
const BURST_MAX: usize = 60;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Fault {
    Crash,
    CrashAll,
    Pause,
    Cut,
    OneWayCut,
    BadLink,
    SlowDisk,
    FullDisk,
    OldDisk,
    EmptyDisk,
    RottenDisk,
    ClockStep,
    Motion,
    ThinLink,
    Burst,
    Fade,
    /// The source of time that all hosts share is wrong for a while. It is drawn only on request.
    Glitch,
    /// It is drawn only where computing takes time.
    ShortProcessor,
    Path(PathFault),
}

pub(super) const FAULTS: [Fault; 16] = {
    use Fault::*;
    [
        Crash, CrashAll, Pause, Cut, OneWayCut, BadLink, SlowDisk, FullDisk, OldDisk, EmptyDisk,
        RottenDisk, ClockStep, Motion, ThinLink, Burst, Fade,
    ]
};

impl Fault {
    fn loses_data(self) -> bool {
        matches!(self, Fault::OldDisk | Fault::EmptyDisk | Fault::RottenDisk)
    }
}

/// The end of one fault.
#[derive(Debug, Clone, Copy)]
pub(super) enum Remedy {
    Start(usize),
    Resume(usize),
    Heal,
    MendLink(usize),
    SpeedUpDisk(usize),
    FreeDisk(usize),
    WidenLink(usize),
    ClearSky(usize),
    SetClocks,
    FreeProcessor(usize),
    MendDish(usize),
    LeaveLan(usize, u8),
}

impl Trial {
    /// About a third of its faults then step every clock at once.
    pub fn with_glitches(mut self) -> Trial {
        self.faults.extend(vec![Fault::Glitch; self.faults.len().div_ceil(2)]);
        self
    }

    pub(super) fn inflict(&mut self, fault: Fault) {
        if fault.loses_data() {
            self.pass_on_frailty();
        }
        if fault == Fault::Glitch {
            let size_s = [4, 20, 240, 86_400][self.rng.random_range(0..4)];
            let skew_ms = if self.rng.random_ratio(2, 3) { 1000 } else { -1000 } * size_s;
            self.tell(format!("Glitch of {skew_ms} ms"));
            self.fleet.hosts.iter_mut().for_each(|host| host.clock_skew_ms = skew_ms);
            let ends_at = self.fleet.now() + self.longest_fault.mul_f64(self.rng.random());
            return self.remedies.push((ends_at, Remedy::SetClocks));
        }
        let hosts = self.fleet.hosts.len();
        let victims: BTreeSet<usize> = match fault {
            Fault::CrashAll => (0..hosts).collect(),
            Fault::ShortProcessor | Fault::Path(_) if self.rng.random_ratio(1, 3) => {
                (0..hosts).collect()
            }
            _ if fault.loses_data() => {
                self.frail.choose(&mut self.rng).copied().into_iter().collect()
            }
            _ => {
                let most = if self.rng.random() { hosts / 3 } else { hosts / 2 };
                let count =
                    if fault == Fault::Motion { 1 } else { self.rng.random_range(1..=most.max(1)) };
                (0..hosts).choose_multiple(&mut self.rng, count).into_iter().collect()
            }
        };
        self.tell(format!("{fault:?} {victims:?}"));
        if fault == Fault::Cut {
            self.fleet.cut(&victims);
            let ends_at = self.fleet.now() + self.longest_fault.mul_f64(self.rng.random());
            return self.remedies.push((ends_at, Remedy::Heal));
        }
        for index in victims {
            let remedy = self.strike(fault, index);
            let ends_at = self.fleet.now() + self.longest_fault.mul_f64(self.rng.random());
            self.remedies.extend(remedy.map(|remedy| (ends_at, remedy)));
        }
    }

    /// Once every lost disk has been made good, others may be lost in their turn.
    fn pass_on_frailty(&mut self) {
        let is_sound = |host: &Host| host.is_honest() && host.is_cleared();
        if !self.faults.contains(&Fault::Motion) && self.fleet.hosts.iter().all(is_sound) {
            let weights: Vec<u32> = self.fleet.genesis.members.iter().map(|it| it.weight).collect();
            self.frail = draw_frail(&weights, &mut self.rng);
            self.tell(format!("frail {:?}", self.frail));
        }
    }

    fn strike(&mut self, fault: Fault, index: usize) -> Option<Remedy> {
        let (hosts, rng) = (self.fleet.hosts.len(), &mut self.rng);
        let host = &mut self.fleet.hosts[index];
        Some(match fault {
            Fault::Crash | Fault::CrashAll => {
                host.crash();
                Remedy::Start(index)
            }
            Fault::Pause => {
                host.pause(true);
                Remedy::Resume(index)
            }
            Fault::Path(fault) => return self.change_path(fault, index),
            Fault::Cut => Remedy::Heal,
            Fault::Glitch => Remedy::SetClocks,
            Fault::OneWayCut => {
                host.deaf_to.extend((0..hosts).filter(|_| rng.random_ratio(2, 3)));
                Remedy::Heal
            }
            Fault::BadLink => {
                host.loss = rng.random_range(0.0..0.5);
                host.delay = Duration::from_millis(rng.random_range(0..1500));
                Remedy::MendLink(index)
            }
            Fault::SlowDisk => {
                host.disk_lag = Duration::from_millis(rng.random_range(50..3000));
                Remedy::SpeedUpDisk(index)
            }
            Fault::ShortProcessor => {
                host.processor.share = SHORT_CORES.choose(rng).copied();
                Remedy::FreeProcessor(index)
            }
            Fault::FullDisk => {
                host.disk_is_full = true;
                Remedy::FreeDisk(index)
            }
            Fault::OldDisk if !self.backups.contains_key(&index) || rng.random_ratio(1, 4) => {
                self.backups.insert(index, host.back_up());
                return None;
            }
            Fault::OldDisk | Fault::EmptyDisk => {
                if index.is_multiple_of(2) {
                    host.forget_later_rosters();
                }
                let backup = self.backups.get(&index).filter(|_| fault == Fault::OldDisk);
                self.fleet.replace_disk(index, backup.cloned().unwrap_or_default());
                Remedy::Start(index)
            }
            Fault::RottenDisk => {
                let mut disk = host.back_up();
                disk.rot(rng);
                self.fleet.replace_disk(index, disk);
                Remedy::Start(index)
            }
            Fault::ThinLink => {
                self.relink(index, THIN);
                Remedy::WidenLink(index)
            }
            Fault::Fade => {
                let weather = Weather::draw(FADED_KBIT[rng.random_range(0..2)], rng);
                self.tell(format!("host {index} has {weather}"));
                self.fleet.fade([index], weather);
                Remedy::ClearSky(index)
            }
            Fault::Burst => {
                for _ in 0..rng.random_range(0..BURST_MAX) {
                    let decision =
                        Decision::Lockout { turbine: format!("B{}", rng.random::<u32>()) };
                    let reason = Some("?".repeat(rng.random_range(0..500)));
                    self.fleet
                        .propose(index, Request { reason, ..Request::by("script", decision) });
                }
                return None;
            }
            Fault::ClockStep => {
                let most_ms = [1_000, 60_000, 86_400_000][rng.random_range(0..3)];
                host.clock_skew_ms = rng.random_range(-most_ms..most_ms);
                return None;
            }
            Fault::Motion => {
                let act = self.stewards.draw(&mut self.fleet, &self.frail, rng);
                self.tell(format!("{act:?}"));
                self.stewards.propose(&mut self.fleet, index, act);
                return None;
            }
        })
    }

    fn relink(&mut self, host: usize, capacity: Capacity) {
        self.fleet.hosts[host].crash();
        self.fleet.hosts[host].set_capacity(capacity);
        self.start(host);
    }

    pub(super) fn apply(&mut self, remedy: Remedy) {
        let is_needless =
            matches!(remedy, Remedy::Start(host) if self.fleet.hosts[host].started_at().is_some());
        if !is_needless {
            self.tell(format!("{remedy:?}"));
        }
        let hosts = &mut self.fleet.hosts;
        match remedy {
            Remedy::Start(host) => self.start(host),
            Remedy::Resume(host) => hosts[host].pause(false),
            Remedy::SetClocks => hosts.iter_mut().for_each(|host| host.clock_skew_ms = 0),
            Remedy::MendDish(host) => hosts[host].paths.is_dish_dead = false,
            Remedy::LeaveLan(host, lan) => _ = hosts[host].paths.lans.remove(&lan),
            Remedy::Heal => self.fleet.heal(),
            Remedy::MendLink(host) => (hosts[host].loss, hosts[host].delay) = Default::default(),
            Remedy::SpeedUpDisk(host) => hosts[host].disk_lag = Duration::ZERO,
            Remedy::FreeProcessor(host) => hosts[host].processor.share = Some(GATEWAY_CORES),
            Remedy::WidenLink(host) => self.relink(host, Profile::GEO.vessel),
            Remedy::ClearSky(host) => self.fleet.fade([host], self.climate),
            Remedy::FreeDisk(host) => {
                hosts[host].crash();
                hosts[host].disk_is_full = false;
                self.start(host);
            }
        }
    }
}
