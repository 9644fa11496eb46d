//! What one node's connection to the world is like under a clear sky.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// 60 ms, 20 Mbit/s.
    Leo,
    /// 600 ms, 2 Mbit/s, vessels 512 kbit/s up.
    #[default]
    Geo,
    /// As geo, but two satellite hops: 1,200 ms.
    Geo2,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// Between two nodes that both have this link.
    pub round_trip_ms: u64,
    pub up_kbit: u64,
    pub down_kbit: u64,
    /// The share of arriving packets that is lost, each independently.
    pub loss: f64,
    /// The modem drops what would wait longer than this.
    pub buffer_ms: u64,
    /// Marked packets have a queue of their own each way, with three quarters of the rate if they need it.
    pub fair_queue: bool,
}

impl Profile {
    pub const fn link(self, vessel: bool) -> Link {
        let geo_up_kbit = if vessel { 512 } else { 2_000 };
        // A buffer of one round trip is the usual rule of thumb.
        let (round_trip_ms, buffer_ms, up_kbit, down_kbit) = match self {
            Self::Leo => (60, 100, 20_000, 20_000),
            Self::Geo => (600, 600, geo_up_kbit, 2_000),
            Self::Geo2 => (1_200, 1_200, geo_up_kbit, 2_000),
        };
        Link { round_trip_ms, up_kbit, down_kbit, loss: 0.005, buffer_ms, fair_queue: false }
    }
}
