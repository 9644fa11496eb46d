//! The people on the platforms. Each asks for whatever looks possible from its own node, so they
//! race each other for turbines and crews, and on two sides of a cut they ask for opposite things.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_ledger::{Decision, Lockout, Request};

use crate::{Fleet, Violation, people};

/// A request that is refused on the spot is replaced by another, up to this many times.
const TRIES: usize = 8;

/// With each request, some platform also reports this many instruments.
const READINGS: usize = 5;

pub struct Crews {
    mean_gap: Duration,
    turbines: usize,
    next_at: Duration,
    rng: ChaCha8Rng,
}

impl Crews {
    pub fn new(decisions_per_minute: u32, turbines: usize, seed: u64) -> Crews {
        let mean_gap = Duration::from_secs(60) / decisions_per_minute;
        Crews { mean_gap, turbines, next_at: Duration::ZERO, rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    /// Runs the fleet with the crews at work.
    pub fn work(&mut self, fleet: &mut Fleet, span: Duration) -> Result<(), Violation> {
        let until = fleet.now() + span;
        self.next_at = self.next_at.max(fleet.now().saturating_sub(self.mean_gap));
        while fleet.now() < until {
            while self.next_at <= fleet.now() {
                self.next_at += self.mean_gap.mul_f64(self.rng.random_range(0.0..2.0));
                (0..TRIES).find_map(|_| self.ask(fleet));
                let host = self.rng.random_range(0..fleet.hosts.len());
                if fleet.hosts[host].is_honest() {
                    fleet.write(host, READINGS);
                }
            }
            fleet.step()?;
        }
        Ok(())
    }

    fn ask(&mut self, fleet: &mut Fleet) -> Option<()> {
        let host = &fleet.hosts[self.rng.random_range(0..fleet.hosts.len())];
        if fleet.genesis.inheritance.is_some() {
            return people::ask(fleet, host.index, &mut self.rng);
        }
        let lockouts = host.node().filter(|_| host.is_honest())?.ledger().lockouts();
        let ours = |lockout: &&Lockout| {
            let owner = lockout.dispatch.as_ref().map_or(&lockout.holder, |it| &it.dispatcher);
            owner.member() == Some(host.member)
        };
        let any = self.rng.random_ratio(1, 8);
        let decision = match lockouts
            .filter(|it| any || ours(it))
            .choose(&mut self.rng)
            .filter(|_| self.rng.random_ratio(3, 4))
        {
            None => Decision::Lockout {
                turbine: format!("T{}", self.rng.random_range(0..self.turbines)),
            },
            Some(Lockout { dispatch: Some(dispatch), .. }) => {
                Decision::Clear { dispatch: dispatch.id }
            }
            Some(lockout) if self.rng.random() => Decision::Release { lockout: lockout.id },
            Some(lockout) => {
                let crew = format!("C{}", self.rng.random_range(0..self.turbines.div_ceil(3)));
                Decision::Dispatch { lockout: lockout.id, crew }
            }
        };
        let expires_in = self.rng.random_ratio(1, 10).then_some(Duration::from_secs(20));
        let request = Request { expires_in, ..Request::by("crew", decision) };
        fleet.propose(host.index, request)?.ok().map(drop)
    }
}
