//! Noticing a path that loses large packets and passes small ones.
//!
//! QUIC needs 1,200 bytes to a datagram, and can't go below that. On a path that has come to take
//! less, small packets keep the link alive while its streams stand still. So large ones then go in
//! `pieces`, but for a *probe* now and then, which shows when the path is mended.

use std::time::Instant;

use super::pieces::SMALL_BYTES_MAX;

/// A packet of a handshake, or a full one.
const FULL_BYTES: u64 = 1200;
/// A packet that is sent again has other acknowledgements in it.
const SLACK_BYTES: u64 = 24;
/// Each takes a round trip. With a third of all packets lost, chance gives so many once in 60,000.
const MISSES_MAX: u32 = 10;

/// Follows one size of packet until one that large is acknowledged.
#[derive(Debug, Clone, Copy, Default)]
pub struct Watch {
    bytes: Option<u64>,
    /// When one was sent that has yet to be overtaken.
    sent_at: Option<Instant>,
    misses: u32,
    /// Large packets go in pieces, so only probes show anything.
    is_cutting: bool,
    /// No other large packet left at that instant.
    probed_at: Option<Instant>,
}

impl Watch {
    pub fn sent(&mut self, now: Instant, bytes: u64) {
        if !self.is_cutting
            && bytes > SMALL_BYTES_MAX as u64
            && bytes >= *self.bytes.get_or_insert(bytes - SLACK_BYTES)
        {
            self.sent_at.get_or_insert(now);
        }
    }

    pub fn acknowledged(&mut self, sent_at: Instant, bytes: u64) {
        if self.is_large(bytes) && (!self.is_cutting || self.probed_at == Some(sent_at)) {
            *self = Watch::default();
        } else if self.sent_at.take_if(|large_at| *large_at < sent_at).is_some() {
            self.misses = self.misses.saturating_add(1);
        }
    }

    /// Until a probe is acknowledged.
    pub fn start_cutting(&mut self) {
        self.is_cutting = true;
        self.bytes.get_or_insert(FULL_BYTES - SLACK_BYTES);
    }

    pub fn is_cutting(&self) -> bool {
        self.is_cutting
    }

    /// Takes a packet for a probe, if it is large enough to be one.
    pub fn probe(&mut self, now: Instant, bytes: u64) -> bool {
        if self.is_large(bytes) {
            (self.probed_at, self.sent_at) = (Some(now), Some(now));
        }
        self.is_large(bytes)
    }

    fn is_large(&self, bytes: u64) -> bool {
        self.bytes.is_some_and(|large| bytes >= large)
    }

    pub fn is_black_hole(&self) -> bool {
        self.misses >= MISSES_MAX
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// A full packet and a small one in each second, of which `passes` says which arrive.
    fn after(seconds: u64, passes: impl Fn(u64, u64) -> bool) -> bool {
        let (mut watch, began) = (Watch::default(), Instant::now());
        for (turn, bytes) in (0..2 * seconds).zip([1200, 80].into_iter().cycle()) {
            let now = began + Duration::from_millis(500 * turn);
            watch.sent(now, bytes);
            if passes(turn / 2, bytes) {
                watch.acknowledged(now, bytes);
            }
        }
        watch.is_black_hole()
    }

    #[test]
    fn only_a_path_that_keeps_losing_the_large_ones_is_a_black_hole() {
        assert!(after(12, |_, bytes| bytes < 1100));
        assert!(!after(31, |second, bytes| bytes < 1100 || second == 30), "it has mended");
        assert!(!after(31, |second, bytes| second == 30 && bytes < 1100), "a cut");
        assert!(!after(60, |second, bytes| bytes < 1100 || second % 4 == 0), "heavy loss");
    }
}
