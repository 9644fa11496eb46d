//! Running totals of a node's I/O, for its metrics.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

#[derive(Debug, Default)]
pub struct Meters {
    /// To and from peers, without IP and UDP headers.
    pub bytes_sent: Counter,
    pub bytes_received: Counter,
    pub packets_sent: Counter,
    pub packets_received: Counter,
    /// What of all that went by a LAN, both ways.
    pub lan_bytes: Counter,
    pub lan_packets: Counter,
    /// Handshakes that met another wire format or another fleet.
    pub mismatches: Counter,
    /// A member has spoken only newer wire formats, and none has linked to us since.
    pub is_wire_outdated: AtomicBool,
    /// Of the decision log.
    pub flushes: Counter,
    /// From the node's asking for each flush to its hearing back.
    pub flush_micros: Counter,
    pub recent_flush_micros: MovingAverage,
}

/// Of about the last eight samples, which one thread takes.
#[derive(Debug, Default)]
pub struct MovingAverage(AtomicU64);

impl MovingAverage {
    pub fn add(&self, sample: u64) {
        let before = Some(self.get()).filter(|&it| it > 0).unwrap_or(sample);
        self.0.store((before * 7 + sample) / 8, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Debug, Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}
