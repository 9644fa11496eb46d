//! Satellite links: a queue going up, a long flight with a chance of loss, and a queue coming down.

use std::time::Duration;

use tidewatch_node::Capacity;

/// A modem drops what would wait longer than this.
const QUEUE_MAX: Duration = Duration::from_millis(600);

/// The conditions of a whole fleet.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Profile {
    pub round_trip: Duration,
    /// Up to this much is added to each packet's flight, so packets can pass each other.
    pub jitter: Duration,
    /// The chance that a packet is lost on its way.
    pub loss: f64,
    pub platform: Capacity,
    pub vessel: Capacity,
}

const fn both_ways(bits_s: u64) -> Capacity {
    Capacity { up_bits_s: bits_s, down_bits_s: bits_s }
}

impl Profile {
    pub const LAN: Profile = Profile {
        round_trip: Duration::from_millis(1),
        jitter: Duration::ZERO,
        loss: 0.0,
        platform: both_ways(1_000_000_000),
        vessel: both_ways(1_000_000_000),
    };
    pub const LEO: Profile = Profile {
        round_trip: Duration::from_millis(60),
        jitter: Duration::from_millis(2),
        loss: 0.005,
        platform: both_ways(20_000_000),
        vessel: both_ways(20_000_000),
    };
    pub const GEO: Profile = Profile {
        round_trip: Duration::from_millis(600),
        jitter: Duration::ZERO,
        loss: 0.005,
        platform: both_ways(2_000_000),
        vessel: Capacity { up_bits_s: 512_000, down_bits_s: 2_000_000 },
    };
    /// Two geostationary hops, as when both ends go through a hub.
    pub const GEO2: Profile = Profile { round_trip: Duration::from_millis(1200), ..Profile::GEO };
}

/// What crossed one direction of a link, headers and all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub bytes: u64,
    pub packets: u64,
    /// Packets that found the queue full.
    pub overflows: u64,
}

/// One direction of one host's link.
#[derive(Debug)]
pub struct Pipe {
    bits_s: u64,
    free_at: Duration,
    pub traffic: Traffic,
}

impl Pipe {
    pub fn new(bits_s: u64) -> Pipe {
        Pipe { bits_s, free_at: Duration::ZERO, traffic: Traffic::default() }
    }

    pub fn wait(&self, now: Duration) -> Duration {
        self.free_at.saturating_sub(now)
    }

    /// When the packet comes out of the far end, if there is room for it.
    pub fn pass(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        if self.wait(now) > QUEUE_MAX {
            self.traffic.overflows += 1;
            return None;
        }
        self.traffic.bytes += bytes as u64;
        self.traffic.packets += 1;
        let nanos = bytes as u64 * 8_000_000_000 / self.bits_s;
        self.free_at = self.free_at.max(now) + Duration::from_nanos(nanos);
        Some(self.free_at)
    }
}
