//! The knobs that trade bytes against latency. None of them bears on safety.

use std::time::Duration;

/// Each round costs every node a flush, and some ten milliseconds of pairings.
const PERIOD_MIN: Duration = Duration::from_millis(250);
/// What a round costs grows with the side of the grid.
const PERIOD_PER_SIDE: Duration = Duration::from_millis(14);
/// On a quick link, the time that nodes take to wake, check and flush matters more than the link,
/// and the more so the longer a line is. Waits that were cut to fit the link would miss members.
const ROUND_TRIP_PER_SIDE: Duration = Duration::from_millis(28);
const ROUND_TRIP_FLOORS: [Duration; 2] = [Duration::from_millis(180), Duration::from_millis(600)];
/// An idle fleet still makes rounds, since they are how a node knows that it is current.
pub(crate) const HEARTBEAT: Duration = Duration::from_secs(3);

#[derive(Debug, Clone)]
pub struct Tuning {
    pub mesh: tidewatch_mesh::Tuning,
    /// Whether a member proposes for its own proposals. Without that they take about a round
    /// longer.
    pub proposal_blocks: bool,
    /// How early a proposal block aims to be everywhere, as a share of the time that it takes to
    /// get there.
    pub proposal_block_margin: f32,
    /// The same for a candidate block, whose readers may have to fetch what it mentions.
    pub candidate_block_margin: f32,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            mesh: tidewatch_mesh::Tuning::default(),
            proposal_blocks: true,
            proposal_block_margin: 0.05,
            candidate_block_margin: 0.85,
        }
    }
}

impl Tuning {
    /// The least that a fleet of this size takes a round trip to be.
    pub(crate) fn round_trip_min(members: usize) -> Duration {
        let [least, most] = ROUND_TRIP_FLOORS;
        (ROUND_TRIP_PER_SIDE * members.isqrt() as u32).clamp(least, most)
    }

    pub(crate) fn period(&self, is_busy: bool, members: usize) -> Duration {
        if is_busy { PERIOD_MIN.max(PERIOD_PER_SIDE * members.isqrt() as u32) } else { HEARTBEAT }
    }
}
