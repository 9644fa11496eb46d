//! How much of the downlink some traffic takes. Each neighbour minds its own uplink, but only the
//! receiver can see what they add up to, so whatever it pulls must make way for what it measures.

use std::time::Duration;

use tidewatch_mesh::SHARED_PACKET_OVERHEAD_BYTES;

/// Longer than a round, whose events come in a burst.
const WINDOW: Duration = Duration::from_secs(2);
/// Half a minute.
const WINDOWS: usize = 15;

#[derive(Default)]
pub(crate) struct Meter {
    began: Duration,
    bytes: u64,
    /// Of whole windows, the latest first.
    bits_s: [u64; WINDOWS],
}

impl Meter {
    pub fn count(&mut self, message_bytes: usize) {
        self.bytes += (message_bytes + SHARED_PACKET_OVERHEAD_BYTES) as u64;
    }

    pub fn tick(&mut self, now: Duration) {
        if now >= self.began + WINDOW {
            let bits_s = self.bytes * 8_000 / (now - self.began).as_millis() as u64;
            self.bits_s.rotate_right(1);
            (self.began, self.bytes, self.bits_s[0]) = (now, 0, bits_s);
        }
    }

    /// In the last whole window.
    pub fn bits_s(&self) -> u64 {
        self.bits_s[0]
    }

    /// In the last half minute.
    pub fn sustained_bits_s(&self) -> u64 {
        self.bits_s.iter().sum::<u64>() / WINDOWS as u64
    }
}
