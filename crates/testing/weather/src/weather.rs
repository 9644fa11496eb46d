//! What can happen to a link without its node being told.

use std::fmt;

use rand::Rng;
use serde::{Deserialize, Serialize};

/// The same words serve as keys of a scenario file and as flags. Weather never raises a rate.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Weather {
    /// Both ways fall to one rate, drawn for each link from a range such as 400-900.
    #[arg(long, value_parser = range)]
    pub kbit: Option<[u64; 2]>,
    /// Both ways keep this much of their rate.
    #[arg(long, default_value_t = Weather::CLEAR.keep_percent)]
    pub keep_percent: u64,
    /// The share of packets, each way, that is lost in bursts.
    #[arg(long, default_value_t = 0.0)]
    pub burst_loss: f64,
    /// The mean length of a burst.
    #[arg(long, default_value_t = Weather::CLEAR.burst_packets)]
    pub burst_packets: u32,
    /// Each packet takes up to this much longer, and so may be overtaken.
    #[arg(long, default_value_t = 0)]
    pub jitter_ms: u64,
    /// The share of packets held back for a tenth of the round trip.
    #[arg(long, default_value_t = 0.0)]
    pub reorder: f64,
    /// Replaces the depth of the modem's buffers.
    #[arg(long)]
    pub buffer_ms: Option<u64>,
    /// Endless TCP transfers that share the uplink.
    #[arg(long, default_value_t = 0)]
    pub uploads: u32,
    /// Endless TCP transfers that share the downlink.
    #[arg(long, default_value_t = 0)]
    pub downloads: u32,
    /// Every 15 s the link is dark for a moment, and returns with another rate and delay.
    // Off, since a geostationary link has none. Turn it on to stand for a low orbit. It has no gain
    // to measure, and all its figures but the period are guesses. See
    // journal/design/one-link-model-with-weather.md.
    #[arg(long)]
    pub handovers: bool,
}

impl Weather {
    pub const CLEAR: Weather = Weather {
        kbit: None,
        keep_percent: 100,
        burst_loss: 0.0,
        burst_packets: 5,
        jitter_ms: 0,
        reorder: 0.0,
        buffer_ms: None,
        uploads: 0,
        downloads: 0,
        handovers: false,
    };

    /// A fade to somewhere in `kbit`, and each of the other troubles one time in three.
    pub fn draw(kbit: [u64; 2], rng: &mut impl Rng) -> Weather {
        let mut up_to = |most: u32| rng.random_range(1..=most) * u32::from(rng.random_ratio(1, 3));
        Weather {
            kbit: Some(kbit),
            burst_loss: f64::from(up_to(5)) / 100.0,
            jitter_ms: up_to(100).into(),
            reorder: f64::from(up_to(10)) / 100.0,
            buffer_ms: Some(u64::from(up_to(3)) * 1_000).filter(|&depth| depth > 0),
            uploads: up_to(2),
            downloads: up_to(4),
            handovers: up_to(1) > 0,
            ..Weather::CLEAR
        }
    }

    /// What is wrong with it, if it was written by hand.
    pub fn mistake(&self) -> Option<&'static str> {
        if self.kbit.is_some_and(|[least, most]| least == 0 || least > most) {
            Some("`kbit` must be a range above zero, with its lower end first")
        } else if !(1..=100).contains(&self.keep_percent) {
            Some("`keep_percent` must be from 1 to 100")
        } else if ![self.burst_loss, self.reorder].iter().all(|it| (0.0..=0.5).contains(it)) {
            Some("`burst_loss` and `reorder` must be from 0 to 0.5")
        } else {
            (self.burst_packets == 0).then_some("`burst_packets` must be above zero")
        }
    }
}

impl Default for Weather {
    fn default() -> Weather {
        Weather::CLEAR
    }
}

impl fmt::Display for Weather {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let flows = self.uploads + self.downloads;
        let troubles = [
            self.kbit.map(|[least, most]| format!("{least}-{most} kbit/s")),
            (self.keep_percent < 100).then(|| format!("{}% of the rate", self.keep_percent)),
            (self.burst_loss > 0.0).then(|| format!("{:.0}% burst loss", self.burst_loss * 100.0)),
            (self.jitter_ms > 0).then(|| format!("{} ms jitter", self.jitter_ms)),
            (self.reorder > 0.0).then(|| format!("{:.0}% reordered", self.reorder * 100.0)),
            self.buffer_ms.map(|depth| format!("{depth} ms buffers")),
            (flows > 0).then(|| format!("{flows} TCP flows")),
            self.handovers.then(|| "handovers".into()),
        ];
        let troubles: Vec<_> = troubles.into_iter().flatten().collect();
        if troubles.is_empty() { write!(f, "clear") } else { write!(f, "{}", troubles.join(", ")) }
    }
}

fn range(text: &str) -> Result<[u64; 2], std::num::ParseIntError> {
    let (least, most) = text.split_once('-').unwrap_or((text, text));
    Ok([least.parse()?, most.parse()?])
}
