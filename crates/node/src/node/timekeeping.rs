//! The times that a node goes by, and what it says of its wall clock.

use std::fmt;

use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::{CLOCK_ERROR_MAX, Consent, Decision, Request};

use super::Node;
use crate::Skew;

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

    /// What people are to sign along with a request. Its date leaves out a time down or a suspend in a cut.
    pub fn consent(&self, now: Now, request: &Request) -> Consent {
        let at = self.date_for(now, &request.decision);
        match self.has_been_live() && now.wall <= at.after(CLOCK_ERROR_MAX) {
            true => self.ledger().consent(request, at),
            false => self.ledger().consent_with_an_unsure_date(request, at),
        }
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
        let is_unset = self.clock.steady.is_unset();
        if is_unset { Now { wall: Timestamp::UNKNOWN, ..now } } else { self.steadied(now) }
    }

    /// The same, but with the least that the time can be where it is not known.
    pub fn steadied(&self, now: Now) -> Now {
        Now { wall: self.clock.steady.read(now), ..now }
    }

    /// What the wall clock is held against. The steady clock may have begun at one that was up to a minute
    /// fast, which only the voters' clocks can show.
    fn yardstick(&self, now: Now) -> Timestamp {
        let proven = self.freshness.proven().filter(|_| self.freshness.is_current(now.uptime));
        let most = proven.and_then(|at| self.clock.at_most(now.uptime.saturating_sub(at)));
        let steady = self.steadied(now).wall;
        let is_blind = Skew::of(now.wall, steady) == Skew::None;
        most.filter(|&most| is_blind && most < steady).unwrap_or(steady)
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

    pub(super) fn keep_time(&mut self, now: Now) {
        self.clock.step(now, &self.agreement.ledger, self.freshness.is_current(now.uptime));
    }
}
