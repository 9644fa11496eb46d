//! How fast a node may pull: by what is left of its downlink, under a ceiling.
//!
//! What one node pulls another sends, so the ceilings bound the whole fleet's traffic. A node that
//! *was away* has the most to fetch, and may fill more of its link. But while rounds are made such
//! nodes are under a third, so the mean of the ceilings is never far above the lower one.

use std::time::Duration;

/// The ceiling, as a share of the downlink, and that of a node that was away.
const FILL: f64 = 0.47;
const FILL_AWAY: f64 = 0.62;
/// What pulls keep whatever else comes, so that a flood can't stop them.
const FLOOR: f64 = 0.04;
/// The fleet's rounds are no lighter for a thin link, so its shares are reckoned of this much,
const LINK_BYTES_S_MIN: f64 = 250_000.0;
/// though its ceiling and floor are no higher than these.
const FILL_MAX: f64 = 0.7;
const FLOOR_MAX: f64 = 0.15;
/// A node that was away may overdraw up to the highest floor, unless its link is then this full.
const BRIM: f64 = 0.8;
/// For pushes and pulls together. A node back from a cut has yet to measure the pushes.
const OBSERVED_SHARE: f64 = 0.57;
/// The most for pulls while decisions are catching up.
const YIELDING_SHARE: f64 = 0.3;
/// On a brief link they are doing that nearly whenever it is up. So they have it first for long
/// enough to rejoin, and then pulls are sure of their share for a while.
const DECISIONS_TURN: Duration = Duration::from_secs(100);
const PULLS_TURN: Duration = Duration::from_secs(200);
/// A follower is pushed nothing, and needs its whole link for a few seconds after each certificate.
const FOLLOWER_FILL: f64 = 0.9;
const FOLLOWER_FLOOR: f64 = 0.05;

/// What the node is doing, and what comes down its link.
#[derive(Debug, Clone, Copy, Default)]
pub struct Load {
    pub is_following: bool,
    /// Its decisions are behind.
    pub is_yielding: bool,
    /// It has many authors to fetch.
    pub is_catching_up: bool,
    pub pushed_bytes_s: f64,
    /// Lately, by all that goes ahead of pulls.
    pub taken_bytes_s: f64,
    /// By that and pulls together, over the last half minute.
    pub sustained_bytes_s: f64,
}

#[derive(Debug)]
pub struct Headroom {
    down_bytes_s: f64,
    /// From when its decisions fall behind until it has little left to fetch.
    was_away: bool,
    turns_end: Duration,
}

impl Headroom {
    pub fn new(down_bytes_s: f64) -> Headroom {
        Headroom { down_bytes_s, was_away: false, turns_end: Duration::ZERO }
    }

    pub fn bytes_s(&mut self, now: Duration, load: Load) -> f64 {
        let Load { is_yielding, is_catching_up, .. } = load;
        self.was_away = is_yielding || self.was_away && is_catching_up;
        if is_yielding && is_catching_up && now >= self.turns_end {
            self.turns_end = now + DECISIONS_TURN + PULLS_TURN;
        }
        let own = |share: f64| self.down_bytes_s * share;
        let left_of = |ceiling: f64| ceiling - load.taken_bytes_s;
        if load.is_following {
            let spare = if is_yielding { 0.0 } else { left_of(own(FOLLOWER_FILL)) };
            return spare.max(own(FOLLOWER_FLOOR));
        }
        let reckoned = |share: f64| self.down_bytes_s.max(LINK_BYTES_S_MIN) * share;
        let ceiling = reckoned(if self.was_away { FILL_AWAY } else { FILL });
        let floor = reckoned(FLOOR).min(own(FLOOR_MAX));
        // Replies come in bunches, and decisions in bursts. Whatever overshot is paid back.
        if load.sustained_bytes_s >= ceiling {
            return floor;
        }
        if is_yielding && now < self.turns_end && now + PULLS_TURN >= self.turns_end {
            return own(YIELDING_SHARE);
        }
        let most = match is_yielding {
            true => own(YIELDING_SHARE),
            false => own(OBSERVED_SHARE) - load.pushed_bytes_s.max(own(FLOOR_MAX)),
        };
        let overdraft = if self.was_away { left_of(own(BRIM)).min(own(FLOOR_MAX)) } else { 0.0 };
        left_of(ceiling.min(own(FILL_MAX))).min(most).max(overdraft).max(floor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_was_away_overdraws_only_up_to_the_brim() {
        let kbit = |taken_kbit: f64| {
            let (is_yielding, taken_bytes_s) = (true, taken_kbit * 125.0);
            let load = Load { is_yielding, taken_bytes_s, ..Load::default() };
            (Headroom::new(250_000.0).bytes_s(Duration::ZERO, load) / 125.0).round() as u64
        };
        assert_eq!([700.0, 1200.0, 1450.0, 1700.0].map(kbit), [540, 300, 150, 80]);
    }

    #[test]
    fn decisions_that_never_finish_catching_up_go_first_and_then_take_turns() {
        let mut headroom = Headroom::new(250_000.0);
        let busy = Load { is_yielding: true, is_catching_up: true, ..Load::default() };
        let load = Load { taken_bytes_s: 220_000.0, ..busy };
        let kbit = |at| (headroom.bytes_s(Duration::from_secs(at), load) / 125.0).round() as u64;
        assert_eq!([0, 60, 120, 180, 240, 300].map(kbit), [80, 80, 600, 600, 600, 80]);
    }
}
