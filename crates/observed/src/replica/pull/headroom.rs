//! How fast a node may pull: by what is left of its downlink, under a ceiling.
//!
//! What one node pulls another sends, so the ceilings bound the whole fleet's traffic. A node that
//! *was away* has the most to fetch, and may fill more of its link. But while rounds are made such
//! nodes are under a third, so the mean of the ceilings is never far above the lower one.

use crate::replica::Routes;

/// The ceiling, as a share of the downlink, and that of a node that was away.
const FILL: f64 = 0.47;
const FILL_AWAY: f64 = 0.62;
/// What pulls keep whatever else comes, so that a flood can't stop them.
const FLOOR: f64 = 0.04;
/// A brief link may be over before decisions have caught up. So a node that was away keeps this
/// much, for as long as its last half minute is under the ceiling.
const FLOOR_AWAY: f64 = 0.15;
/// The fleet's rounds are no lighter for a thin link, so its shares are reckoned of this much,
const LINK_BYTES_S_MIN: f64 = 250_000.0;
/// though it is never filled further than this.
const FILL_MAX: f64 = 0.7;
/// For pushes and pulls together. A node back from a cut has yet to measure the pushes.
const OBSERVED_SHARE: f64 = 0.57;
/// A follower is pushed nothing, and needs its whole link for a few seconds after each certificate.
const FOLLOWER_FILL: f64 = 0.9;
const FOLLOWER_FLOOR: f64 = 0.05;

#[derive(Debug)]
pub struct Headroom {
    down_bytes_s: f64,
    /// From when its decisions fall behind until it has little left to fetch.
    was_away: bool,
}

impl Headroom {
    pub fn new(down_bytes_s: f64) -> Headroom {
        Headroom { down_bytes_s, was_away: false }
    }

    pub fn bytes_s(&mut self, is_idle: bool, pushed_bytes_s: f64, routes: &impl Routes) -> f64 {
        let is_yielding = routes.decisions_are_behind();
        self.was_away = is_yielding || self.was_away && !is_idle;
        let taken = routes.taken_bits_s() as f64 / 8.0;
        let own = |share: f64| self.down_bytes_s * share;
        if routes.is_following() {
            let spare = if is_yielding { 0.0 } else { own(FOLLOWER_FILL) - taken };
            return spare.max(own(FOLLOWER_FLOOR));
        }
        let reckoned = |share: f64| self.down_bytes_s.max(LINK_BYTES_S_MIN) * share;
        let (fill, floor) = if self.was_away { (FILL_AWAY, FLOOR_AWAY) } else { (FILL, FLOOR) };
        let ceiling = reckoned(fill);
        let least = |share: f64| reckoned(share).min(own(FLOOR_AWAY));
        // Replies and decisions come in bursts. What they overshot is paid back.
        if routes.sustained_bits_s() as f64 / 8.0 >= ceiling {
            return least(FLOOR);
        }
        let most = match is_yielding {
            true => own(2.0 * FLOOR_AWAY),
            false => own(OBSERVED_SHARE) - pushed_bytes_s.max(own(FLOOR_AWAY)),
        };
        (ceiling.min(own(FILL_MAX)) - taken).min(most).max(least(floor))
    }
}
