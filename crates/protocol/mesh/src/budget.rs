//! How much more the node's parts may hand to the transport.
//!
//! The [`Shaper`](crate::Shaper) paces whatever it is given. But a message that waits there grows stale
//! and takes memory, so parts make their messages only when the queue for them is short.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Now};

use crate::{Capacity, Class, Reading};

/// What the transport adds to a message that has a packet to itself, and so an acknowledgement too.
pub const OWN_PACKET_OVERHEAD_BYTES: usize = 100;

/// How much of the uplink may be queued in each class: enough to last until the next tick.
const QUEUE: Duration = Duration::from_millis(100);
/// A round comes in a burst, and only this much of the uplink at once is too much.
const BURST: Duration = Duration::from_millis(600);
/// An event that waits this long behind others is likely to miss the round that should cite it.
const CONGESTED: Duration = Duration::from_millis(200);

/// A few bytes of asking buy kilobytes of answer, so a liar could keep the link full. Each
/// neighbour therefore has an *allowance*: an even share of this part of it.
const ALLOWANCES_SHARE: f64 = 0.36;
/// Once a neighbour has had this much of its allowance in advance, its answers no longer hurry,
const HURRIED_MAX: Duration = Duration::from_secs(12);
/// and after this much, which covers a returning node's needs, it must wait.
const ADVANCE_MAX: Duration = Duration::from_secs(45);

#[derive(Debug, Clone, Default)]
pub struct Budget {
    reading: Reading,
    /// Spent since the reading, and not yet drained by the link.
    owed_bytes: f64,
    drained_at: Duration,
    neighbours: usize,
    /// Until when each member has used its allowance. It outlasts a link.
    allowed_until: BTreeMap<MemberId, Duration>,
}

impl Budget {
    pub fn update(&mut self, reading: Reading) {
        (self.reading, self.owed_bytes) = (reading, 0.0);
    }

    pub fn reading(&self) -> &Reading {
        &self.reading
    }

    /// As measured. It changes while the node runs.
    pub fn capacity(&self) -> Capacity {
        self.reading.capacity()
    }

    /// The bytes that this class may send now. While there is any room a message that is larger
    /// may go out whole; the debt holds back what follows.
    pub fn room(&mut self, now: Now, class: Class) -> usize {
        let elapsed = now.uptime.saturating_sub(self.drained_at);
        self.drained_at += elapsed;
        let bytes_s =
            self.reading.up.usable_bits_s.max(self.reading.up.capacity_bits_s) as f64 / 8.0;
        self.owed_bytes = (self.owed_bytes - bytes_s * elapsed.as_secs_f64()).max(0.0);
        let span = if class == Class::Decisions { BURST } else { QUEUE };
        let queued = self.reading.queued_bytes[class as usize] as f64;
        (bytes_s * span.as_secs_f64() - self.owed_bytes - queued).max(0.0) as usize
    }

    /// Decisions have overfilled the uplink, by more than the burst of one round explains.
    pub fn is_congested(&self) -> bool {
        let queued_bits = 8.0 * self.reading.queued_bytes[Class::Decisions as usize] as f64;
        queued_bits > self.reading.up.usable_bits_s as f64 * CONGESTED.as_secs_f64()
    }

    /// Enough of this class is waiting for that peer, which has yet to grant the credit for it.
    pub fn is_clogged(&self, peer: MemberId, class: Class) -> bool {
        self.reading.clogged[class as usize].contains(peer)
    }

    pub fn spend(&mut self, bytes: usize) {
        self.owed_bytes += bytes as f64;
    }

    pub fn share_among(&mut self, neighbours: usize) {
        self.neighbours = neighbours;
    }

    /// The highest class that answers to `peer` may have, if it may have any.
    pub fn class_for(&self, now: Now, peer: MemberId) -> Option<Class> {
        match self.allowed_until.get(&peer).map(|until| until.saturating_sub(now.uptime)) {
            Some(advance) if advance > ADVANCE_MAX => None,
            Some(advance) if advance > HURRIED_MAX => Some(Class::DecisionCatchUp),
            _ => Some(Class::Decisions),
        }
    }

    /// Counts an answer against its asker's allowance. It must be spent as well.
    pub fn charge(&mut self, now: Now, peer: MemberId, bytes: usize) {
        let all_bytes_s = self.reading.up.capacity_bits_s as f64 / 8.0 * ALLOWANCES_SHARE;
        let bytes_s = (all_bytes_s / self.neighbours.max(1) as f64).max(1.0);
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_s);
        let until = self.allowed_until.entry(peer).or_default();
        *until = (now.uptime.max(*until) + cost).min(now.uptime + ADVANCE_MAX + HURRIED_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_that_asks_for_too_much_is_refused_alone_and_for_a_while() {
        let (mut budget, [greedy, modest]) = (Budget::default(), [MemberId(1), MemberId(2)]);
        let at = |seconds| Now { uptime: Duration::from_secs(seconds), ..Now::default() };
        budget.share_among(24);
        budget.charge(at(0), greedy, 10_000_000);
        budget.charge(at(0), modest, 20_000);
        assert_eq!(budget.class_for(at(1), greedy), None);
        assert_eq!(budget.class_for(at(1), modest), Some(Class::Decisions));
        assert_eq!(budget.class_for(at(60), greedy), Some(Class::Decisions));
    }

    #[test]
    fn a_class_with_a_queue_has_no_room_and_takes_none_from_the_others() {
        let (mut budget, mut reading) = (Budget::default(), Reading::default());
        reading.queued_bytes[Class::Observed as usize] = 30_000;
        budget.update(reading);
        let room = Class::ALL.map(|class| budget.room(Now::default(), class));
        assert_eq!(room, [150_000, 25_000, 0, 25_000, 25_000]);
    }
}
