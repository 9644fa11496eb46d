//! The faults that the measuring programs put on a large fleet, and who was away because of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_node::State;

use crate::{Fleet, Weather};

/// As in the lab's `overlapping`.
const FADED_KBIT: [u64; 2] = [400, 1_500];
const EVERY_S: u64 = 15;
const LASTS_S: Range<u64> = 1..50;

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    Fade(Weather),
    Crash,
    Pause,
    Cut,
}

pub struct Troubles {
    /// Those that are down, paused or cut off.
    pub away: BTreeSet<usize>,
    /// When each came back, until it is live.
    pub returned_at: BTreeMap<usize, Duration>,
    /// How long each host then took to be live.
    pub returns: Vec<(Duration, usize)>,
    /// From each time that a host was taken away until it was live again.
    absences: BTreeMap<usize, Vec<Range<Duration>>>,
    /// The second in which each overlapping trouble ends.
    ends: Vec<(u64, Trouble, BTreeSet<usize>)>,
    rng: ChaCha8Rng,
}

impl Troubles {
    pub fn new(seed: u64) -> Troubles {
        let (away, returned_at, returns, absences, ends) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(!seed);
        Troubles { away, returned_at, returns, absences, ends, rng }
    }

    /// Begins and ends what is due in this one of `0..=seconds` of overlapping troubles.
    /// They fall on the first so many `hosts`.
    pub fn overlap(&mut self, fleet: &mut Fleet, hosts: usize, second: u64, seconds: u64) {
        let fade = (Trouble::Fade(Weather::draw(FADED_KBIT, &mut self.rng)), 3);
        let fault = [(Trouble::Crash, 8), (Trouble::Pause, 8), (Trouble::Cut, 4)];
        let drawn = match second % EVERY_S {
            0 => Some(fade),
            7 => fault.into_iter().choose(&mut self.rng),
            _ => None,
        };
        if let Some((trouble, one_in)) = drawn {
            let count = self.rng.random_range(1..=(hosts / one_in).max(1));
            let mut hit = BTreeSet::from_iter((0..hosts).choose_multiple(&mut self.rng, count));
            hit.retain(|it| matches!(trouble, Trouble::Fade(_)) || !self.away.contains(it));
            self.begin(fleet, trouble, &hit);
            self.ends.push((seconds.min(second + self.rng.random_range(LASTS_S)), trouble, hit));
        }
        for (_, trouble, hit) in Vec::from_iter(self.ends.extract_if(.., |it| it.0 == second)) {
            self.end(fleet, trouble, &hit);
        }
    }

    pub fn begin(&mut self, fleet: &mut Fleet, trouble: Trouble, hit: &BTreeSet<usize>) {
        let (now, count) = (fleet.now(), hit.len());
        match trouble {
            Trouble::Fade(weather) => println!("at {now:.0?}, {count} links fade: {weather}"),
            _ => println!("at {now:.0?}, {trouble:?} of {count}"),
        }
        match trouble {
            Trouble::Fade(weather) => return fleet.fade(hit.iter().copied(), weather),
            Trouble::Crash => hit.iter().for_each(|&it| fleet.hosts[it].crash()),
            Trouble::Pause => hit.iter().for_each(|&it| fleet.hosts[it].pause(true)),
            Trouble::Cut => fleet.cut(hit),
        }
        for &host in hit {
            self.away.insert(host);
            if self.returned_at.remove(&host).is_none() {
                self.absences.entry(host).or_default().push(now..Duration::MAX);
            }
        }
    }

    pub fn end(&mut self, fleet: &mut Fleet, trouble: Trouble, hit: &BTreeSet<usize>) {
        println!("at {:.0?}, it is over for {}", fleet.now(), hit.len());
        match trouble {
            Trouble::Fade(_) => return fleet.fade(hit.iter().copied(), Weather::CLEAR),
            Trouble::Crash => hit.iter().for_each(|&it| fleet.start(it)),
            Trouble::Pause => hit.iter().for_each(|&it| fleet.hosts[it].pause(false)),
            Trouble::Cut => {
                fleet.heal();
                let cut = |it: &usize| fleet.hosts[*it].node().is_some();
                fleet.cut(&self.away.difference(hit).copied().filter(cut).collect());
            }
        }
        self.away.retain(|host| !hit.contains(host));
        self.returned_at.extend(hit.iter().map(|&host| (host, fleet.now())));
    }

    /// Notes who is live again, with all that was final when it came back.
    pub fn look(&mut self, fleet: &Fleet) {
        let now = fleet.now();
        let is_back = |&host: &usize, &mut since: &mut Duration| {
            fleet.hosts[host].status(now).is_some_and(|status| {
                let passed_at = fleet.audit().passed_at(status.position);
                status.state == State::Live && passed_at.is_none_or(|at| at > since)
            })
        };
        for (host, since) in self.returned_at.extract_if(.., is_back) {
            self.returns.push((now - since, host));
            let absence = self.absences.get_mut(&host).and_then(|all| all.last_mut());
            absence.expect("it was away").end = now;
        }
    }

    pub fn was_absent(&self, host: usize, during: Range<Duration>) -> bool {
        let mut absences = self.absences.get(&host).into_iter().flatten();
        absences.any(|it| it.start < during.end && during.start < it.end)
    }
}
