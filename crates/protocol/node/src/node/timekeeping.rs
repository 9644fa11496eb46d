//! The times that a node goes by, and what it says of its wall clock.

use std::fmt;

use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::{CLOCK_ERROR_MAX, Consent, Decision, Request};
use tidewatch_observed::FleetTime;

use super::Node;
use crate::Skew;
use crate::time::steady_clock::LEAD_MAX;

/// A wall clock that is far from the time which the fleet keeps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ClockStep {
    /// The wall clock less the fleet's time.
    pub lead_s: i64,
    /// Most neighbours say that their clocks are off the same way.
    pub is_shared: bool,
}

impl fmt::Display for ClockStep {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let seconds = self.lead_s.unsigned_abs();
        let way = if self.lead_s > 0 { "ahead of" } else { "behind" };
        match self.is_shared {
            false => write!(
                f,
                "this machine's clock is {seconds} s {way} the fleet's time. Repair its time service"
            ),
            true => write!(
                f,
                "this machine's clock and most of its neighbours' are {seconds} s {way} the fleet's \
                 time, which follows no sudden step. Hold `date` against a watch. If it is wrong, \
                 repair the time source that they share. If it is right, the fleet's time is wrong: \
                 have the stewards pass `set-time`"
            ),
        }
    }
}

impl Node {
    /// What a request is dated by. One that must not be granted late owes nothing to the wall clock.
    pub fn date_for(&self, now: Now, decision: &Decision) -> Timestamp {
        let now = if self.clock.steady.is_held() { self.steadied(now) } else { now };
        if decision.goes_stale() { self.time_reached(now) } else { self.fleet_time(now) }
    }

    /// What people are to sign along with a request.
    pub fn consent(&self, now: Now, request: &Request) -> Consent {
        self.ledger().consent(request, self.date_for(now, &request.decision))
    }

    /// Whether [`Node::time_reached`] is near the true time. It leaves out a reboot or a freeze in a cut.
    pub(super) fn is_date_sure(&self, now: Now) -> bool {
        self.freshness.is_current(now.uptime)
            || self.has_been_live() && now.wall <= self.time_reached(now).after(CLOCK_ERROR_MAX)
    }

    /// Whether [`Node::time_reached`] may be behind by any length of time: after a reboot, or before a new
    /// fleet's first head. A request that is dated by it could have expired as it was made.
    pub(super) fn has_lost_count_of_time(&self) -> bool {
        self.is_alarm_time_unknown() || self.ledger().agreed_time() == Timestamp::default()
    }

    /// A time that the fleet's has surely reached.
    pub fn time_reached(&self, now: Now) -> Timestamp {
        self.clock.read(now.uptime).max(self.time_reached_across_starts(now).unwrap_or_default())
    }

    /// The best guess, for where late is worse than early: this node's clock, unless it can see that
    /// to be wrong. Only a current node can see that it is fast.
    pub fn fleet_time(&self, now: Now) -> Timestamp {
        self.clock.guess(now, self.freshness.is_current(now.uptime))
    }

    /// With the time that this node signs into its events in place of its wall clock's.
    pub(super) fn voting_time(&self, now: Now) -> Now {
        let is_unset = self.clock.steady.is_unset() || self.may_have_missed_an_outage(now);
        if is_unset { Now { wall: Timestamp::UNKNOWN, ..now } } else { self.steadied(now) }
    }

    /// The same, but with the least that the time can be where it is not known.
    pub fn steadied(&self, now: Now) -> Now {
        Now { wall: self.clock.steady.read(now), ..now }
    }

    /// What the wall clock is held against. The steady clock may have begun at one that was up to a minute
    /// fast, which only the voters' clocks can show.
    fn yardstick(&self, now: Now) -> Timestamp {
        let (most, steady) = (self.time_at_most(now), self.steadied(now).wall);
        let is_blind = Skew::of(now.wall, steady) == Skew::None;
        most.filter(|&most| is_blind && most < steady).unwrap_or(steady)
    }

    /// Only a current node knows the most that the fleet's time can be.
    fn time_at_most(&self, now: Now) -> Option<Timestamp> {
        let proven = self.freshness.proven().filter(|_| self.freshness.is_current(now.uptime))?;
        self.clock.at_most(now.uptime.saturating_sub(proven))
    }

    pub(super) fn skew(&self, now: Now) -> Skew {
        Skew::of(now.wall, self.yardstick(now))
    }

    pub fn clock_step(&self, now: Now) -> Option<ClockStep> {
        let skew = Some(self.skew(now)).filter(|&it| it != Skew::None)?;
        let neighbours = Vec::from_iter(self.neighbours.responsive(&self.mesh));
        let alike = neighbours.iter().filter(|(_, summary)| summary.skew == skew).count();
        Some(ClockStep {
            lead_s: (now.wall.0 as i64 - self.yardstick(now).0 as i64) / 1000,
            // A lone member is the whole fleet.
            is_shared: alike * 2 > neighbours.len() || self.latest_roster().members.len() == 1,
        })
    }

    /// A time that true clocks have surely reached. Agreed time can lead them, and is counted in whole seconds.
    pub fn true_time_reached(&self, now: Now) -> Timestamp {
        self.time_reached(now).before(LEAD_MAX)
    }

    /// What this node's batches of observed state are dated no earlier than. The steady clock follows no step back.
    pub(super) fn time_for_batches(&mut self, now: Now) -> FleetTime {
        let skews = Vec::from_iter(self.neighbours.responsive(&self.mesh).map(|it| it.1.skew));
        if self.freshness.is_current(now.uptime) && !skews.is_empty() {
            let agreeing = skews.iter().filter(|&&it| it == Skew::None).count();
            self.is_time_confirmed = agreeing * 2 > skews.len();
        }
        let steady = self.clock.steady.is_held().then(|| self.steadied(now).wall);
        let steady = steady.map(|it| it.min(self.time_at_most(now).unwrap_or(it)));
        let voters =
            self.clock.voters_time(now.uptime).filter(|_| self.freshness.is_current(now.uptime));
        let least = steady.max(voters.map(|it| it.before(LEAD_MAX)));
        FleetTime {
            reached: self.true_time_reached(now).max(least.unwrap_or_default()),
            is_confirmed: self.is_time_confirmed,
        }
    }

    pub(super) fn keep_time(&mut self, now: Now) {
        self.clock.step(now, &self.agreement.ledger, self.freshness.is_current(now.uptime));
    }
}
