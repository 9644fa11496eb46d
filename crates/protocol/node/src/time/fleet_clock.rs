//! The fleet's time, as far as this node can be sure of it with no wall clock.
//!
//! An agreed time has passed by when a node sees it, and uptime measures what has passed since. So
//! their sum may be behind, by the time to finality and by any time for which the node was down,
//! but it is not ahead. What is dated by it may expire too soon, and can't be granted too late.
//!
//! A current node can also tell what is ahead, but not by the agreed time: the first heads after a
//! stall bear times from before it. It goes by the round that proved it current, a quorum of which
//! signed after its evidence was made.

use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::{CLOCK_ERROR_MAX, Ledger};
use tidewatch_order::{LARGE_FLEET_ABOVE, TIME_STEP_MAX};

use crate::time::steady_clock::{Bearings, LAG_MAX, NEAR, SteadyClock};

/// Uptime is taken to gain up to one part in this many, which is twice a poor crystal's error.
const DRIFT_PARTS: u32 = 10_000;

#[derive(Default)]
pub(crate) struct FleetClock {
    agreed: Timestamp,
    /// The best reading so far, and the uptime at which it held.
    set: (Timestamp, Duration),
    /// The median clock of the round that gave the last proof,
    median: Timestamp,
    /// and one that no liars can have put before the making of its evidence.
    upper: Timestamp,
    /// That median, and the uptime at which it was first seen.
    median_seen: (Timestamp, Duration),
    /// The earliest median of those that have proved this node current since it started.
    awaited: Option<Timestamp>,
    /// How often the time had been set, when such a round was first seen not to know it.
    unknown_at: Option<u32>,
    pub steady: SteadyClock,
    /// How often the time had been set, when it last looked.
    times_set: u32,
    /// The agreed time just after the last setting.
    set_to: Timestamp,
    /// The agreed time that the last setting fell far below, until the fleet's nears it again.
    abandoned: Option<Timestamp>,
    was_current: bool,
}

impl FleetClock {
    /// To be called on each tick, once all has been decided that can be.
    pub fn step(&mut self, now: Now, ledger: &Ledger, is_current: bool) {
        // Nothing that was reckoned before holds, so the node goes by its wall clock as at a cold start.
        if self.times_set != ledger.times_set() {
            // If that is unset, it counts on from the setting, so long as that is no old news.
            let is_unset = now.wall.after(LAG_MAX) < ledger.agreed_time();
            let goes_on = is_unset && self.was_current && is_current;
            let (times_set, unknown_at) = (ledger.times_set(), self.unknown_at);
            let abandoned = Some(self.agreed).filter(|&it| is_far_after(it, ledger.agreed_time()));
            let set_to = ledger.agreed_time();
            *self =
                FleetClock { times_set, set_to, unknown_at, abandoned, ..FleetClock::default() };
            if goes_on {
                self.see_round((ledger.agreed_time(), ledger.agreed_time()));
            }
        }
        self.was_current = is_current;
        self.see(now.uptime, ledger.agreed_time(), is_current);
        let has_round = is_current && self.upper != Timestamp::default();
        if self.median_seen.0 != self.median {
            self.median_seen = (self.median, now.uptime);
        }
        // A voter with no clock follows the median, and would gain the coarse rounding in each round.
        let is_large = ledger.roster().members.len() > LARGE_FLEET_ABOVE;
        let rounding = if is_large { TIME_STEP_MAX - NEAR } else { Duration::ZERO };
        let round = has_round.then_some((self.median.before(rounding), self.upper));
        // Agreed time runs slow while the fleet slews back, and the reading must not get ahead of it.
        self.set.1 += self.steady.step(now, Bearings { reached: self.read(now.uptime), round });
    }

    /// To be called with each new proof that the node is current.
    pub fn see_round(&mut self, (median, upper): (Timestamp, Timestamp)) {
        // The first rounds after a setting were signed by voters that had yet to see it.
        let is_known = median < self.abandoned.map_or(Timestamp::UNKNOWN, |it| it.before(LAG_MAX));
        (self.median, self.upper) = if is_known { (median, upper) } else { Default::default() };
    }

    fn see(&mut self, now: Duration, agreed: Timestamp, is_current: bool) {
        if agreed <= self.agreed {
            return;
        }
        self.agreed = agreed;
        self.abandoned = self.abandoned.filter(|&it| is_far_after(it, agreed));
        let reading = self.read(now);
        // One that is far ahead of a proof comes from an uptime that has raced.
        if reading < agreed || is_current && reading > agreed.max(self.upper).after(LAG_MAX) {
            self.set = (agreed, now);
        }
    }

    pub fn read(&self, now: Duration) -> Timestamp {
        counted_on(self.set, now)
    }

    /// What the voters' clocks have reached. Just after a start, the reading trails that by the age of the last head.
    pub fn voters_time(&self, now: Duration) -> Option<Timestamp> {
        (self.median_seen.0 != Timestamp::default()).then(|| counted_on(self.median_seen, now))
    }

    /// Takes the median of a round that would give a node its first proof, and says whether the reading is
    /// fit to date by. After a start in a stall it is not, until there is a head from after that.
    ///
    /// If the round does not know the time, that head is one which sets it. Until then the ledger has
    /// provings that may have lapsed while the fleet was down.
    pub fn has_caught_up(&mut self, now: Duration, median: Timestamp, ledger: &Ledger) -> bool {
        if median >= Timestamp::UNKNOWN
            && *self.unknown_at.get_or_insert(ledger.times_set()) == ledger.times_set()
        {
            return false;
        }
        let agreed = ledger.agreed_time();
        // Slow rounds keep agreed time far behind the latest, and the first may have been of wrong clocks.
        let earliest = *self.awaited.insert(self.awaited.map_or(median, |it| it.min(median)));
        earliest >= Timestamp::UNKNOWN || earliest <= self.read(now).max(agreed).after(LAG_MAX)
    }

    /// Whether the heads of a fleet that has rebooted may still be of unknown time, each of which voids what frees a
    /// turbine. They end once the voters go by their clocks again, unless those are unset.
    pub fn awaits_a_known_time(&self, median: Timestamp, ledger: &Ledger) -> bool {
        let has_gone_on =
            self.times_set == ledger.times_set() && ledger.agreed_time() > self.set_to;
        !self.steady.is_unset() && (median >= Timestamp::UNKNOWN || !has_gone_on)
    }

    /// The most that the fleet's time can be, if the evidence of the last proof is of this age.
    pub fn at_most(&self, proof_age: Duration) -> Option<Timestamp> {
        let is_known = self.upper != Timestamp::default() && self.upper < Timestamp::UNKNOWN;
        is_known.then(|| self.upper.after(proof_age))
    }

    /// The wall clock, unless that can be seen to be wrong.
    pub fn guess(&self, now: Now, is_current: bool) -> Timestamp {
        let reading = self.read(now.uptime);
        let least = if self.median > reading.after(LAG_MAX) { self.median } else { reading };
        let is_fast = is_current && now.wall > least.max(self.upper).after(CLOCK_ERROR_MAX);
        if is_fast { least } else { now.wall.max(least) }
    }
}

/// The least that a time can be `now`, if it held at that uptime.
pub(crate) fn counted_on((time, at): (Timestamp, Duration), now: Duration) -> Timestamp {
    let elapsed = now.saturating_sub(at);
    time.after(elapsed - elapsed / DRIFT_PARTS)
}

fn is_far_after(time: Timestamp, agreed: Timestamp) -> bool {
    time > agreed.after(CLOCK_ERROR_MAX)
}

#[cfg(test)]
mod tests {
    use tidewatch_fleet::trial;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn at(seconds: u32) -> Timestamp {
        Timestamp(1_800_000_000_000).after(SECOND * seconds)
    }

    #[test]
    fn old_heads_that_are_fetched_after_a_cut_do_not_put_it_back() {
        let mut clock = FleetClock::default();
        clock.see(Duration::ZERO, at(0), true);
        clock.see(SECOND * 10_000, at(5), false);
        assert_eq!(clock.read(SECOND * 10_000), at(9_999));
    }

    #[test]
    fn a_large_fleet_with_no_wall_clocks_gains_no_time_by_rounding_up_to_four_seconds() {
        let ledger = Ledger::found(&trial::genesis(&[1; LARGE_FLEET_ABOVE + 1]));
        let (mut clock, step_ms) = (FleetClock::default(), TIME_STEP_MAX.as_millis() as u64);
        let now = |second| Now { wall: Timestamp(0), uptime: SECOND * second };
        clock.see(Duration::ZERO, at(0), true);
        clock.see_round((at(0), at(0)));
        clock.step(now(0), &ledger, true);
        for second in (0..600).step_by(3) {
            let signed = Timestamp(clock.steady.read(now(second)).0.next_multiple_of(step_ms));
            clock.see_round((signed, signed));
            clock.step(now(second + 1), &ledger, true);
        }
        assert!((at(590)..=at(601)).contains(&clock.steady.read(now(600))));
    }

    #[test]
    fn a_round_that_was_signed_before_a_setting_dates_nothing_after_it() {
        let (mut ledger, wrong) = (Ledger::found(&trial::genesis(&[1])), at(30_000_000));
        let crypto = tidewatch_fleet::Crypto::new(ledger.fleet());
        for time in [at(1), Timestamp::UNKNOWN] {
            ledger.apply(&crypto, time, Vec::<&tidewatch_ledger::Proposal>::new());
        }
        let (mut clock, now) = (FleetClock::default(), Now { wall: at(2), uptime: SECOND });
        clock.see(Duration::ZERO, wrong, true);
        clock.step(now, &ledger, true);
        clock.see_round((wrong, wrong));
        assert_eq!(clock.guess(now, true), at(2));
    }

    #[test]
    fn an_uptime_that_has_raced_is_put_right_once_the_node_is_current() {
        let mut clock = FleetClock::default();
        clock.see(Duration::ZERO, at(0), true);
        clock.see(SECOND * 1_100, at(1_000), true);
        assert_eq!(clock.read(SECOND * 1_100), at(1_000));
    }
}
