//! Keeping up by certificates alone, on a link too thin for the DAG.
//!
//! A *follower* takes no events and casts no votes. It jumps from one certified checkpoint to the
//! next, and its proposals are carried by others. A certificate proves that an entry is final but
//! not that it is the latest, so a follower never calls itself live.
//!
//! It follows only while the fleet moves on without it. A stalled fleet may be waiting for its
//! vote, so then it fetches the DAG, and takes part until it falls behind again. Its few neighbours
//! may all lie, so their word that the fleet moves counts only while certificates keep coming.
//!
//! No formula says just which links can carry the DAG, since that turns on the load and the round
//! trip as well. So a link near the line tries, and follows if it has not caught up in time.
//!
//! Neighbours push nothing to a follower. One that goes on doing so could fill its link, and is
//! hung up on.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Height, MemberId};

use crate::tuning::Width;

/// Several idle rounds.
const STALL: Duration = Duration::from_secs(20);
/// An idle fleet makes a certificate every 36 to 45 s.
const UNCERTIFIED_MAX: Duration = Duration::from_secs(60);
/// Time for a certificate, the rounds above it, and a marker.
const ATTEMPT: Duration = Duration::from_secs(30);
/// The failure may have been the fault of a bad moment.
const ATTEMPT_EVERY: Duration = Duration::from_secs(300);
/// For neighbours to hear that this node follows.
const NOTICE: Duration = Duration::from_secs(5);
/// A new neighbour hears of it a moment late. So each may push 1 kB a second, and 12 kB at once.
const PUSH_PER_BYTE: Duration = Duration::from_millis(1);
const PUSHED_AHEAD_MAX: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(crate) struct Following {
    /// Where most neighbours are, and since when.
    fleet: (Height, Duration),
    /// When this node was last level with them, or had a certificate to show that they are ahead.
    borne_out_at: Duration,
    /// When this node was last level and current, or had a wide link, or no moving fleet to catch up with.
    attempt_began: Duration,
    /// Or it has been level since, and so needed no ledger.
    has_jumped: bool,
    on_since: Option<Duration>,
    /// Until when each neighbour has used up what it may push.
    pushed_until: BTreeMap<MemberId, Duration>,
}

impl Following {
    pub fn is_on(&self) -> bool {
        self.on_since.is_some()
    }

    /// Counts a push, and says whether its sender has gone too far.
    pub fn is_flooded_by(&mut self, now: Duration, peer: MemberId, bytes: usize) -> bool {
        self.on_since.is_some_and(|since| now > since + NOTICE) && {
            let until = self.pushed_until.entry(peer).or_default();
            *until = now.max(*until) + PUSH_PER_BYTE * bytes as u32;
            *until > now + PUSHED_AHEAD_MAX
        }
    }

    /// Neighbours claim nothing beyond this node's own frontier, or a certified ledger is coming.
    pub fn borne_out(&mut self, now: Duration) {
        self.borne_out_at = now;
    }

    /// Until its first ledger has come, a node has nothing to try the DAG from.
    pub fn jumped(&mut self, now: Duration) {
        self.borne_out(now);
        if !std::mem::replace(&mut self.has_jumped, true) {
            self.attempt_began = now;
        }
    }

    /// It is closer to the fleet than it has been since its jump, so the attempt is not failing.
    pub fn gained(&mut self, now: Duration) {
        self.attempt_began = now;
    }

    pub fn update(
        &mut self,
        now: Duration,
        fleet_frontier: Height,
        width: Width,
        is_behind: bool,
        is_current: bool,
    ) {
        if fleet_frontier > self.fleet.0 {
            self.fleet.1 = now;
        }
        self.fleet.0 = fleet_frontier;
        let is_moving = now < self.fleet.1 + STALL && now < self.borne_out_at + UNCERTIFIED_MAX;
        if !is_moving || width == Width::Wide || now >= self.attempt_began + ATTEMPT_EVERY {
            (self.attempt_began, self.has_jumped) = (now, false);
        } else if is_current && !is_behind {
            (self.attempt_began, self.has_jumped) = (now, true);
        }
        let cannot_keep_up = match width {
            Width::Thin => true,
            Width::Doubtful => now >= self.attempt_began + ATTEMPT,
            Width::Wide => false,
        };
        let is_on = cannot_keep_up && is_behind && is_moving;
        self.on_since = self.on_since.or(Some(now)).filter(|_| is_on);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first second in which a node that stays behind a moving fleet follows it.
    fn follows_at(wide_until: u64, jumps_at: &[u64]) -> Option<u64> {
        let mut following = Following::default();
        (1..200).find(|&second| {
            let (now, fleet) = (Duration::from_secs(second), Height { epoch: 0, round: second });
            let width = if second <= wide_until { Width::Wide } else { Width::Doubtful };
            jumps_at.contains(&second).then(|| following.jumped(now));
            following.update(now, fleet, width, true, false);
            following.is_on()
        })
    }

    #[test]
    fn an_attempt_runs_from_when_the_link_is_known_and_the_first_ledger_has_come() {
        let followed = [follows_at(0, &[]), follows_at(10, &[]), follows_at(10, &[25, 40, 50])];
        assert_eq!(followed, [Some(30), Some(40), Some(55)]);
    }
}
