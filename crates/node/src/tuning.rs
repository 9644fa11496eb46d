//! The knobs that trade bytes against latency. None of them bears on safety.

use std::time::Duration;

use tidewatch_mesh::Capacity;
use tidewatch_order::Pace;

use crate::TICK;

/// An event on the wire, with its share of a bundle and of a packet.
const EVENT_BYTES: u64 = 96;
/// Summaries, and the headers of packets that are far from full, for one round.
const ROUND_OVERHEAD_BITS: u64 = 64_000;
/// A wider link that is slow to catch up has met congestion, and the fleet will want its vote.
const DOUBTFUL_BITS_S: u64 = 512_000;
/// However fast the link, rounds above this would cost more CPU and traffic than a node may use.
const ROUND_BITS_S_MAX: u64 = 500_000;
/// Each round costs every node a flush.
const PERIOD_MIN: Duration = Duration::from_millis(250);
/// An idle fleet still makes rounds, since they are how a node knows that it is current.
const HEARTBEAT: Duration = Duration::from_secs(3);

/// A round that takes longer than this on the link is *heavy*. Sending it twice would delay more
/// than a repair does, and so many of its events are late that bids would hold up the order.
pub(crate) const LIGHT_ROUND_MAX: Duration = Duration::from_millis(250);
/// A round needs under two round trips. If its period is longer, events use one part in this many
/// of the difference to fill their packets,
const SPARE_TIME_ONE_IN: u32 = 7;
/// but no more than this.
const SPARE_LINGER_MAX: Duration = Duration::from_millis(120);

#[derive(Debug, Clone)]
pub struct Tuning {
    pub mesh: tidewatch_mesh::Tuning,
    /// The share of the link's down rate that rounds may take.
    pub round_share: f32,
    /// See [`Pace::grace_share`].
    pub grace_share: f32,
    /// How long an event may wait for others to share its packet, as a share of the round trip.
    pub linger_share: f32,
    /// How many of a round's best-ranked candidates carry the proposals that they have heard.
    pub carriers: usize,
    /// A member bids only while less than this share of the weight has signed before it.
    pub bid_lateness: f32,
    /// Every event is sent twice while less than this share of the weight is to spare.
    pub echo_margin: f32,
    /// How long after most of a round has come the rest are asked for, in round trips.
    pub straggler_wait: f32,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            mesh: tidewatch_mesh::Tuning::default(),
            round_share: 0.18,
            grace_share: 0.3,
            linger_share: 0.1,
            carriers: 2,
            bid_lateness: 0.05,
            echo_margin: 0.05,
            straggler_wait: 0.9,
        }
    }
}

/// Whether a link can carry the DAG of a fleet, with room to catch up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Width {
    Thin,
    Doubtful,
    Wide,
}

fn round_bits(signers: usize) -> u64 {
    8 * signers as u64 * EVENT_BYTES
}

impl Tuning {
    /// A link is thin if it can't bring two rounds a second, which it takes to gain on the fleet.
    pub(crate) fn width(capacity: Capacity, members: usize) -> Width {
        match capacity.down_bits_s {
            bits_s if bits_s < 2 * round_bits(members) + ROUND_OVERHEAD_BITS => Width::Thin,
            ..DOUBTFUL_BITS_S => Width::Doubtful,
            _ => Width::Wide,
        }
    }

    pub(crate) fn round_on_link(capacity: Capacity, members: usize) -> Duration {
        Duration::from_millis(round_bits(members) * 1000 / capacity.down_bits_s.max(1))
    }

    /// From the tick that brought an event, for which it has waited already.
    pub(crate) fn linger(&self, round_trip: Duration, period: Duration) -> Duration {
        let spare = period.saturating_sub(round_trip * 2) / SPARE_TIME_ONE_IN;
        (round_trip.mul_f32(self.linger_share) + spare.min(SPARE_LINGER_MAX)).saturating_sub(TICK)
    }

    pub(crate) fn pace(&self, capacity: Capacity, signers: usize, busy: bool) -> Pace {
        let bits = round_bits(signers);
        let bits_s =
            ((capacity.down_bits_s as f32 * self.round_share) as u64).clamp(1, ROUND_BITS_S_MAX);
        let least = if busy { PERIOD_MIN } else { HEARTBEAT };
        Pace {
            period: Duration::from_millis(bits * 1000 / bits_s).max(least),
            grace_share: self.grace_share,
            mended_at: None,
        }
    }
}
