//! The time that this node signs into its events, which a step of its wall clock does not move.
//!
//! A fleet shares its source of time, so most of its clocks can be wrong at once, and agreed time
//! never falls. So from when a node is first current it counts on by its uptime, which takes in a
//! suspend. It *slews* towards its wall clock, too slowly to bend a deadline. It follows a step only
//! if that brings it nearer to the fleet's time, as when a wrong clock is put right.
//!
//! Until then it has only its wall clock to go by. That matters at a cold start alone: a node that
//! joins a running fleet is current before it signs, and takes the fleet's time if its own is far off.
//! A wall clock that is behind the node's own ledger tells nothing, and the node signs that it does not know.
//!
//! The fleet's time pulls only on a clock that is far from it. Otherwise a liar, who can put agreed
//! time a few seconds ahead of every honest clock, could walk them all forward.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::CLOCK_ERROR_MAX;

/// It gains or loses one part in this many, while it slews. That is 86 s in a day.
const SLEW_PARTS: u32 = 1000;
/// Events bear whole seconds, so a wall clock that is this close will do as it is.
pub(crate) const NEAR: Duration = Duration::from_secs(1);
/// The proof of a current node is no older than this.
pub(crate) const LAG_MAX: Duration = Duration::from_secs(25);
/// Agreed time can be this far ahead of an honest clock, by rounding and to meet a proposal's date.
pub(crate) const LEAD_MAX: Duration = tidewatch_ledger::LEAD_MAX.saturating_add(NEAR);
/// Any less may be a clock that was put right, and was too near the fleet's time for that to show.
const STEP_TOLD: Duration = Duration::from_secs(35);

/// How a wall clock stands to the fleet's time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Skew {
    #[default]
    None,
    Ahead,
    Behind,
}

impl Skew {
    pub(crate) fn of(wall: Timestamp, fleets: Timestamp) -> Skew {
        match fleets {
            time if apart(time, wall) <= STEP_TOLD => Skew::None,
            time if time < wall => Skew::Ahead,
            _ => Skew::Behind,
        }
    }
}

/// What a node knows of the fleet's time.
#[derive(Clone, Copy)]
pub(crate) struct Bearings {
    /// The fleet's time has surely reached this.
    pub reached: Timestamp,
    /// While the node is current: the median clock of a recent round, and one that no liars can have
    /// put before the making of this node's proof.
    pub round: Option<(Timestamp, Timestamp)>,
}

#[derive(Default)]
pub(crate) struct SteadyClock {
    /// The time since 1970 at `at`, once the node has been current.
    held: Option<Duration>,
    at: Duration,
    /// Until then, the least that the time can be, if its wall clock is behind even that.
    instead: Option<Timestamp>,
}

impl SteadyClock {
    /// Its reading is then behind by however long the node was down.
    pub fn is_unset(&self) -> bool {
        self.held.is_none() && self.instead.is_some()
    }

    pub fn read(&self, now: Now) -> Timestamp {
        let since = now.uptime.saturating_sub(self.at);
        match self.held.map(|held| Timestamp(0).after(held + since)) {
            Some(time) if apart(time, now.wall) > NEAR => time,
            Some(_) => now.wall,
            None => self.instead.map_or(now.wall, |time| time.after(since).max(now.wall)),
        }
    }

    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// To be called before each event is signed. Gives how much it has lost by slewing.
    pub fn step(&mut self, now: Now, fleet: Bearings) -> Duration {
        let since = now.uptime.saturating_sub(std::mem::replace(&mut self.at, now.uptime));
        let is_far_behind = |time: Timestamp| time.after(LAG_MAX) < fleet.reached;
        let wall = Duration::from_millis(now.wall.0);
        let Some(counted) = self.held.map(|held| held + since).or(fleet.round.map(|_| wall)) else {
            self.instead = is_far_behind(now.wall).then_some(fleet.reached);
            return Duration::ZERO;
        };
        let (time, slew) = (Timestamp(0).after(counted), since / SLEW_PARTS);
        let jump = match fleet.round {
            _ if fleet.distance(now.wall) < fleet.distance(time) && fleet.admits(now.wall) => {
                Some(now.wall)
            }
            None if is_far_behind(time) => Some(fleet.reached),
            Some((median, _)) if is_far_behind(time) => Some(median.max(fleet.reached)),
            Some((median, _)) if !fleet.admits(time) => Some(median.max(fleet.reached)),
            // With no clock of its own it keeps up with the voters', which no liar can put ahead.
            Some((median, _)) if is_far_behind(now.wall) && median > time.after(NEAR * 2) => {
                Some(median)
            }
            _ => None,
        };
        let slewed = wall.clamp(counted.saturating_sub(slew), counted + slew);
        self.held = Some(jump.map_or(slewed, |time| Duration::from_millis(time.0)));
        if jump.is_some() { Duration::ZERO } else { counted.saturating_sub(slewed) }
    }
}

impl Bearings {
    /// From the nearest time that may be the fleet's. Only a current node can tell what is ahead.
    fn distance(&self, time: Timestamp) -> Duration {
        let latest = self.round.map(|(median, _)| median.max(self.reached).after(LAG_MAX));
        self.reached
            .since(time.after(LEAD_MAX))
            .max(latest.map_or(Duration::ZERO, |it| time.since(it)))
    }

    /// Whether it is not far ahead of all that this node has seen.
    fn admits(&self, time: Timestamp) -> bool {
        let upper = self.round.map(|(_, upper)| upper).unwrap_or_default();
        time <= upper.max(self.reached).after(CLOCK_ERROR_MAX)
    }
}

fn apart(one: Timestamp, other: Timestamp) -> Duration {
    one.since(other).max(other.since(one))
}

#[cfg(test)]
mod tests {
    use super::*;

    const YEAR: i64 = 365 * 86_400;

    fn at(seconds: i64) -> Timestamp {
        Timestamp((1_800_000_000 + seconds) as u64 * 1000)
    }

    /// In a fleet on true time. Gives how far ahead the clock then is, in whole seconds.
    fn step(clock: &mut SteadyClock, time: i64, skew: i64, is_current: bool) -> i64 {
        let now = Now { wall: at(time + skew), uptime: Duration::from_secs(time as u64) };
        let round = is_current.then(|| (at(time - 2), at(time - 2)));
        clock.step(now, Bearings { reached: at(time - 4), round });
        (clock.read(now).0 as i64 - at(time).0 as i64) / 1000
    }

    fn running(skew: i64) -> SteadyClock {
        let mut clock = SteadyClock::default();
        step(&mut clock, 0, skew, true);
        clock
    }

    #[test]
    fn no_step_away_from_the_fleet_is_followed_whether_or_not_the_node_is_current() {
        for skew in [YEAR, 240, 20, 3, -3, -20, -240, -YEAR] {
            for is_current in [true, false] {
                let mut clock = running(0);
                assert_eq!([1, 15].map(|time| step(&mut clock, time, skew, is_current)), [0, 0]);
                assert_eq!(step(&mut clock, 16, 0, is_current), 0);
            }
        }
    }

    #[test]
    fn a_step_that_lasts_is_slewed_towards() {
        let mut clock = running(0);
        let leads = Vec::from_iter((1..=20_000).map(|time| step(&mut clock, time, 12, true)));
        assert_eq!([4_999, 19_999].map(|at| leads[at]), [5, 12]);
    }

    #[test]
    fn a_suspend_is_no_step() {
        assert_eq!(step(&mut running(0), 3 * 86_400, 0, false), 0);
    }

    #[test]
    fn a_node_that_joins_on_a_wrong_clock_takes_the_fleets_time_and_later_its_own_again() {
        for skew in [YEAR, 240, 50, -20, -240, -YEAR] {
            let mut clock = running(skew);
            let lead = step(&mut clock, 1, skew, true);
            assert!(if skew.abs() > 60 { (-4..=0).contains(&lead) } else { lead == skew });
            assert!((-4..=0).contains(&step(&mut clock, 2, 0, true)), "{skew}");
        }
    }

    /// As on a virtual machine that was frozen.
    #[test]
    fn a_step_that_makes_up_for_lost_uptime_is_followed_once_the_fleet_bears_it_out() {
        let (mut clock, now) = (running(0), Now { wall: at(3600), uptime: Duration::from_secs(1) });
        clock.step(now, Bearings { reached: at(-3), round: None });
        assert_eq!(Skew::of(now.wall, clock.read(now)), Skew::Ahead);
        clock.step(now, Bearings { reached: at(3596), round: None });
        assert_eq!((clock.read(now), Skew::of(now.wall, clock.read(now))), (at(3600), Skew::None));
    }

    #[test]
    fn a_clock_that_starts_behind_the_ledger_is_unset_until_it_is_set_or_the_fleet_tells_the_time()
    {
        for (skew, is_current, lead) in [(3 * 86_400, false, 3 * 86_400), (-YEAR, true, -2)] {
            let mut clock = SteadyClock::default();
            step(&mut clock, 10, -YEAR, false);
            assert!(clock.is_unset());
            assert_eq!((step(&mut clock, 20, skew, is_current), clock.is_unset()), (lead, false));
        }
    }
}
