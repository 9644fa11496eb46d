//! The flags by which the measuring programs put weather on a fleet.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::{Fleet, Weather};

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Weather")]
pub struct Fade {
    /// After the calm, this share of the links, drawn at random, gets the weather below.
    #[arg(long = "fade", default_value_t = 0.0)]
    share: f64,
    /// How long it lasts. The sky is then clear for half as long.
    #[arg(long = "fade-seconds", id = "fade-seconds", default_value_t = 60)]
    pub seconds: u64,
    #[command(flatten)]
    weather: Weather,
}

impl Fade {
    pub fn is_asked_for(&self) -> bool {
        self.share > 0.0
    }

    /// Gives the hosts that it fell on.
    pub fn begin(&self, fleet: &mut Fleet, seed: u64) -> BTreeSet<usize> {
        assert_eq!(self.weather.mistake(), None);
        let (hosts, mut rng) = (fleet.hosts.len(), ChaCha8Rng::seed_from_u64(!seed));
        let count = (hosts as f64 * self.share).round() as usize;
        let faded = BTreeSet::from_iter((0..hosts).choose_multiple(&mut rng, count));
        println!("at {:.0?}, {count} links fade: {}", fleet.now(), self.weather);
        fleet.fade(faded.iter().copied(), self.weather);
        faded
    }
}
