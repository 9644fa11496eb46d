//! One direction of a link: a drop-tail queue, drained at the link's rate.

use std::time::Duration;

/// What a node put on one direction of its link, headers and all.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    /// With what was then lost, or found the queue full.
    pub offered_bytes: u64,
    /// What the queue took.
    pub bytes: u64,
    pub packets: u64,
    /// Packets that found the queue full.
    pub overflows: u64,
}

/// It keeps only the time at which it will be empty, so what is queued already when the rate
/// changes still leaves at the old one.
#[derive(Debug, Default)]
pub(crate) struct Queue {
    pub kbit: u64,
    pub depth: Duration,
    empty_at: Duration,
    /// The same for the marked packets' own queue.
    marked_empty_at: Duration,
}

impl Queue {
    pub fn wait(&self, now: Duration) -> Duration {
        self.empty_at.saturating_sub(now)
    }

    /// When the packet's last bit is through, if there is room for it.
    pub fn push(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        if self.wait(now) > self.depth {
            return None;
        }
        self.empty_at = self.empty_at.max(now) + self.time_for(bytes);
        Some(self.empty_at)
    }

    /// The same in the marked packets' own queue. What it takes of the link delays later unmarked packets.
    pub fn push_marked(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        if self.marked_empty_at > now + self.depth {
            return None;
        }
        let (begins_at, takes) = (self.marked_empty_at.max(now), self.time_for(bytes));
        let is_contended = self.empty_at > begins_at;
        self.marked_empty_at = begins_at + if is_contended { takes * 4 / 3 } else { takes };
        self.empty_at = self.empty_at.max(now) + takes;
        Some(self.marked_empty_at)
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * 8_000_000 / self.kbit.max(1))
    }
}
