//! The time that a winner's proposals are judged by.
//!
//! A winner's own time is from before it was made: by a few rounds, or by a whole stall. That could
//! pass a stale release for fresh, or take a fresh one to be dated ahead. So wherever a later time
//! would change a verdict, the ledger sets a *deadline*, and agreement says which of those the
//! voters' clocks had passed. A deadline is missed only if a median of a quorum's clocks is past
//! it, and so an honest clock is. The winner is judged by that time.
//!
//! Winners' times need not rise. One that is behind the agreed time is judged by the agreed time.

use std::time::Duration;

use tidewatch_fleet::Timestamp;

use super::LEAD_MAX;
use crate::{Proposal, UnverifiedProposal};

const INSTANT: Duration = Duration::from_millis(1);
/// No expiry is counted sooner after a winner's time, or a liar's short ones would have every
/// election counted twice. So one can be overshot by this much.
const GRACE: Duration = Duration::from_secs(5);

/// Those of a winner of this `time`, ascending.
pub fn deadlines<'a>(
    time: Timestamp,
    proposals: impl IntoIterator<Item = &'a UnverifiedProposal>,
) -> Vec<Timestamp> {
    let mut all = Vec::from_iter(proposals.into_iter().flat_map(|it| it.deadlines(time)));
    // Voters that do not know the time miss every deadline. This tells them from those that are late.
    if !all.is_empty() {
        all.push(Timestamp::UNKNOWN.before(INSTANT));
    }
    all.sort_unstable();
    all.dedup();
    all
}

/// What to give [`Ledger::apply`](super::Ledger::apply), by the last deadline that was `missed`.
pub fn judging_time(time: Timestamp, missed: Option<Timestamp>) -> Timestamp {
    missed.map_or(time, |deadline| deadline.after(INSTANT).max(time))
}

impl Proposal {
    pub(crate) fn last_to_grant(&self, time: Timestamp) -> Option<Timestamp> {
        self.expires_at().filter(|&last| time <= last).map(|last| last.max(time.after(GRACE)))
    }

    pub(crate) fn deadlines(&self, time: Timestamp) -> impl Iterator<Item = Timestamp> + use<> {
        // From here, agreed time can rise to meet its date.
        let within_lead = self.made().before(LEAD_MAX);
        let expired = self.last_to_grant(time).map(|last| last.after(INSTANT));
        let turning_points = [Some(within_lead), self.earliest(), expired].into_iter().flatten();
        // Voters sign whole seconds, so deadlines within one can share a count.
        turning_points
            .filter(move |&it| it > time)
            .filter_map(|it| it.0.checked_next_multiple_of(1000))
            .map(|second| Timestamp(second).before(INSTANT))
    }
}
