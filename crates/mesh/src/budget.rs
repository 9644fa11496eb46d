//! One token bucket for all that a node sends.
//!
//! Priorities inside a transport can't help once bytes are queued in the satellite modem, so the
//! node keeps that queue short itself. Decisions may empty the bucket. Every other class may only
//! skim the top, and the lower the class the thinner its layer, so a class gets room only after
//! the link has drained all that the classes above it sent.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Now};

use crate::Capacity;

/// What the transport adds to a message that often shares its packet, as decisions' do: the
/// headers of IP, UDP and QUIC.
pub const SHARED_PACKET_OVERHEAD_BYTES: usize = 40;
/// And to one that mostly has a packet to itself, and so an acknowledgement too.
pub const OWN_PACKET_OVERHEAD_BYTES: usize = 100;

/// The rest is for the acknowledgements, handshakes and retransmissions that the node never sees.
/// At 88, a mass return filled the modems' queues, and decisions waited in them.
const RATE_PERCENT: u64 = 72;
/// A round's events come in a burst, which should not wait for tokens.
const DEPTH: Duration = Duration::from_millis(600);
/// Two are longer than a tick, so that any class but history can fill an idle link alone.
const LAYER: Duration = Duration::from_millis(25);
/// On the thinnest link a layer still holds a packet.
const LAYER_BYTES_MIN: f64 = 1200.0;

/// A few bytes of asking buy kilobytes of answer, so a liar could keep the link full. Each
/// neighbour therefore has an *allowance*: an even share of this part of it.
const ALLOWANCES_SHARE: f64 = 0.5;
/// Once a neighbour has had this much of its allowance in advance, its answers no longer hurry,
const HURRIED_MAX: Duration = Duration::from_secs(12);
/// and after this much, which covers a returning node's needs, it must wait. Even spare room is too
/// much for it, since the transport resends what it drops and the budget never sees those bytes.
const ADVANCE_MAX: Duration = Duration::from_secs(45);

/// In falling priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Decisions,
    DecisionCatchUp,
    Observed,
    ObservedCatchUp,
    History,
}

#[derive(Debug, Clone)]
pub struct Budget {
    bytes_s: f64,
    /// Spent, and not yet drained by the link.
    owed_bytes: f64,
    drained_at: Duration,
    neighbours: usize,
    /// Until when each member has used its allowance. It outlasts a link.
    allowed_until: BTreeMap<MemberId, Duration>,
}

impl Budget {
    pub fn new(capacity: Capacity) -> Budget {
        let bytes_s = (capacity.up_bits_s / 8) as f64 * RATE_PERCENT as f64 / 100.0;
        Budget {
            bytes_s,
            owed_bytes: 0.0,
            drained_at: Duration::ZERO,
            neighbours: 0,
            allowed_until: BTreeMap::new(),
        }
    }

    /// The bytes that this class may send now. While there is any room a message that is larger
    /// may go out whole; the debt holds back what follows.
    pub fn room(&mut self, now: Now, class: Class) -> usize {
        let elapsed = now.uptime.saturating_sub(self.drained_at);
        self.drained_at += elapsed;
        self.owed_bytes = (self.owed_bytes - self.bytes_s * elapsed.as_secs_f64()).max(0.0);

        let layer = (self.bytes_s * LAYER.as_secs_f64()).max(LAYER_BYTES_MIN);
        let limit = match class {
            Class::Decisions => (self.bytes_s * DEPTH.as_secs_f64()).max(8.0 * layer),
            Class::DecisionCatchUp => 4.0 * layer,
            Class::Observed => 3.0 * layer,
            Class::ObservedCatchUp => 2.0 * layer,
            Class::History => layer,
        };
        (limit - self.owed_bytes).max(0.0) as usize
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
        let until = self.allowed_until.entry(peer).or_default();
        let bytes_s = (self.bytes_s * ALLOWANCES_SHARE / self.neighbours.max(1) as f64).max(1.0);
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_s);
        *until = (now.uptime.max(*until) + cost).min(now.uptime + ADVANCE_MAX + HURRIED_MAX);
    }

    pub fn spend(&mut self, bytes: usize) {
        self.owed_bytes += bytes as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINK: Capacity = Capacity { up_bits_s: 2_000_000, down_bits_s: 2_000_000 };

    /// The kbit/s that each class gets over 10 s, when it asks for up to the given rate.
    fn share<const N: usize>(asks: [(Class, usize); N]) -> [usize; N] {
        let (mut budget, mut sent) = (Budget::new(LINK), [0; N]);
        for tick in 0..500 {
            let now = Now { uptime: Duration::from_millis(20 * tick), ..Now::default() };
            for (sent, (class, kbit_s)) in sent.iter_mut().zip(asks) {
                let bytes = budget.room(now, class).min(kbit_s * 20 / 8);
                budget.spend(bytes);
                *sent += bytes;
            }
        }
        sent.map(|bytes| bytes * 8 / 10_000)
    }

    #[test]
    fn a_neighbour_that_asks_for_too_much_is_refused_alone_and_for_a_while() {
        let (mut budget, [greedy, modest]) = (Budget::new(LINK), [MemberId(1), MemberId(2)]);
        let at = |seconds| Now { uptime: Duration::from_secs(seconds), ..Now::default() };
        budget.share_among(24);
        budget.charge(at(0), greedy, 10_000_000);
        budget.charge(at(0), modest, 20_000);
        assert_eq!(budget.class_for(at(1), greedy), None);
        assert_eq!(budget.class_for(at(1), modest), Some(Class::Decisions));
        assert_eq!(budget.class_for(at(60), greedy), Some(Class::Decisions));
    }

    #[test]
    fn the_lowest_class_alone_nearly_fills_the_link() {
        assert!((1390..1490).contains(&share([(Class::History, 9000)])[0]));
    }

    #[test]
    fn a_class_gets_only_what_those_above_leave_even_if_it_asks_first() {
        let [history, observed, decisions] =
            share([(Class::History, 9000), (Class::Observed, 9000), (Class::Decisions, 500)]);
        assert_eq!(decisions, 500);
        assert!((890..990).contains(&observed) && history < 10, "{observed} {history}");
    }
}
