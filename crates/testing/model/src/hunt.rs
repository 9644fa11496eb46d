//! Liars that search for their moves, by hill-climbing on how long they hold the order up.
//!
//! The longest calm so far is kept as a copy of the world at each round. A trial goes back some rounds
//! from its end, and plays on with varied [`Whims`](crate::whims::Whims) until the liars have lost. If
//! that lasts as long, it is kept instead. So they take back whatever lets the fleet get on, and need
//! only one way through each round.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewatch_fleet::Round;

use crate::calm::Calm;
use crate::plots::{Liars, Plot};
use crate::world::{Item, World};
use crate::{Slip, Tally, Violation};

/// A winner takes four rounds, so the move that lost may be well before the end.
const BACK_ROUNDS_MAX: usize = 16;
/// Those who would keep an election open may choose among those of so many rounds.
const CONTESTED_ROUNDS: Round = 8;

struct Hunt {
    /// Or else they only keep the proposal out, by whatever means.
    keeps_election_open: bool,
    /// A fork costs its author its rank for good, which no later move can take back.
    may_fork: bool,
    rng: ChaCha8Rng,
}

/// It ends when `vain_max` trials in a row have found nothing longer.
pub fn hunt(slip: Option<Slip>, seed: u64, vain_max: u32) -> Result<Tally, Violation> {
    const FLEETS: [&[u32]; 5] = [&[1; 4], &[1; 4], &[3, 2, 1, 1, 3], &[1; 4], &[1; 7]];
    let mut world = World::new(FLEETS[seed as usize % FLEETS.len()], slip, seed);
    let lateness = world.pick([100, 1000, 3000]).map(Duration::from_millis);
    let liars = Liars::new(Plot::Free, lateness.unwrap_or_default());
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut hunt =
        Hunt { keeps_election_open: seed.is_multiple_of(2), may_fork: seed % 3 == 2, rng };
    let (mut best, mut vain) = (vec![Calm::begin(world, liars)?], 0);
    while vain < vain_max {
        let reach = hunt.rng.random_range(1..=BACK_ROUNDS_MAX);
        let from = best.len().saturating_sub(hunt.rng.random_range(1..=reach));
        let trial = hunt.play_on(best[from].clone())?;
        let length = from + 1 + trial.len();
        vain = if length > best.len() { 0 } else { vain + 1 };
        if length >= best.len() {
            best.truncate(from + 1);
            best.extend(trial);
        }
    }
    best.pop().expect("it has its beginning").finish()
}

impl Hunt {
    /// The calm after each round that the liars last.
    fn play_on(&mut self, mut calm: Calm) -> Result<Vec<Calm>, Violation> {
        let mut rounds = Vec::new();
        loop {
            calm.world.rng = ChaCha8Rng::seed_from_u64(self.rng.random());
            let odds = calm.world.pick([0.0, 0.0, 0.03, 0.1, 0.3, 1.0]).unwrap_or_default();
            calm.liars.whims.vary(&mut calm.world, odds, self.may_fork);
            if !calm.play_round()? || self.has_lost(&calm.world) {
                return Ok(rounds);
            }
            rounds.push(calm.clone());
        }
    }

    /// Their own view tells them first. Delaying the news to the honest would gain a few rounds, and
    /// those would hide the moves that gain for good.
    fn has_lost(&self, world: &World) -> bool {
        match self.keeps_election_open {
            true => world.all().order.open_round() > CONTESTED_ROUNDS,
            false => world.entries.iter().any(|entry| entry.has(Item::Proposal)),
        }
    }
}
