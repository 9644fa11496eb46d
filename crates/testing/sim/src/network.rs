//! The links that a whole fleet has under a clear sky.

use std::time::Duration;

use tidewatch_node::Capacity;
use tidewatch_weather::Link;

/// Stories put thin links into fleets whose round trip is short, and there a buffer of one round
/// trip would not hold a packet.
const BUFFER_MIN_MS: u64 = 600;

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Profile {
    pub round_trip: Duration,
    /// The chance that a packet is lost on its way.
    pub loss: f64,
    pub platform: Capacity,
    pub vessel: Capacity,
}

const fn capacity(link: Link) -> Capacity {
    Capacity { up_bits_s: link.up_kbit * 1_000, down_bits_s: link.down_kbit * 1_000 }
}

impl Profile {
    pub const LAN: Profile = {
        let gigabit = Capacity { up_bits_s: 1_000_000_000, down_bits_s: 1_000_000_000 };
        Profile {
            round_trip: Duration::from_millis(1),
            loss: 0.0,
            platform: gigabit,
            vessel: gigabit,
        }
    };
    pub const LEO: Profile = Profile::of(tidewatch_weather::Profile::Leo);
    pub const GEO: Profile = Profile::of(tidewatch_weather::Profile::Geo);
    pub const GEO2: Profile = Profile::of(tidewatch_weather::Profile::Geo2);

    pub const fn of(profile: tidewatch_weather::Profile) -> Profile {
        let link = profile.link(false);
        Profile {
            round_trip: Duration::from_millis(link.round_trip_ms),
            loss: link.loss,
            platform: capacity(link),
            vessel: capacity(profile.link(true)),
        }
    }

    pub fn link(&self, capacity: Capacity) -> Link {
        let round_trip_ms = self.round_trip.as_millis() as u64;
        Link {
            round_trip_ms,
            up_kbit: capacity.up_bits_s / 1_000,
            down_kbit: capacity.down_bits_s / 1_000,
            loss: self.loss,
            buffer_ms: round_trip_ms.max(BUFFER_MIN_MS),
            fair_queue: false,
        }
    }
}
