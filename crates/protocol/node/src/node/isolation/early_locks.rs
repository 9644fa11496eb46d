//! Locks that are hung right behind their turbine's isolation report, so that a crew waits for both
//! at once.
//!
//! A lock says that its owner may be aboard, so a lock on a turbine with no isolation report raises
//! an alarm. But the owner of an *early lock* is still waiting for a permit, and the order may take
//! that lock a round before the report. So the lock's node marks it, and no node raises that alarm
//! while the report can still be on its way.
//!
//! The mark changes no verdict, and makes no turbine safe. A captured node that marks another lock puts off
//! one alarm for a moment, as it could for good by holding that lock back. A node that has missed a lock's
//! entry knows of no mark, and raises the alarm. See journal/design/the-whole-wait.md.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, Now, Timestamp};
use tidewatch_ledger::{Decision, Entry, Lockout, Proposal, Request};

use crate::node::Node;
use crate::presence::platform_of;

/// An isolation report whose proposal block has lost takes two decisions' time, and this is enough
/// for that in bad weather.
const REPORT_FOLLOWS_WITHIN: Duration = Duration::from_secs(20);

/// The early locks that were granted lately, each with the agreed time by which its isolation
/// report is due.
#[derive(Default)]
pub(in crate::node) struct EarlyLocks(BTreeMap<Hash, Timestamp>);

/// What an early lock has in [`Request::after`].
pub fn early_lock_mark() -> Hash {
    Hash::of("after a pending word", &())
}

pub(in crate::node) fn mark_of(request: &Request) -> Option<Hash> {
    let is_a_lock = matches!(request.decision, Decision::LockOn { .. });
    request.after.filter(|&it| is_a_lock && it == early_lock_mark())
}

impl EarlyLocks {
    pub fn note(&mut self, entry: &Entry) {
        if entry.refusal.is_none() && mark_of(entry.proposal.request()).is_some() {
            self.0.retain(|_, due| *due >= entry.agreed_time);
            self.0.insert(entry.proposal.id(), entry.agreed_time.after(REPORT_FOLLOWS_WITHIN));
        }
    }
}

impl Node {
    /// Whether the turbine's platform has given an isolation report that is pending here, and that
    /// the order would now grant.
    pub fn is_report_on_its_way(&self, now: Now, lockout: &Lockout) -> bool {
        let (ledger, time) = (self.ledger(), self.fleet_time(now));
        let platform = platform_of(ledger, &lockout.turbine);
        let is_its_report = |it: &&Proposal| {
            matches!(it.decision(), Decision::Isolation { lockout: id, .. } if *id == lockout.id)
                && Some(it.author()) == platform
                && !it.has_expired(time)
        };
        // One isolation report is checked, so a captured platform's flood costs nothing.
        (self.pending().find(is_its_report)).is_some_and(|it| {
            ledger.screen(it.author(), it.request(), time, [].into_iter()).is_ok()
        })
    }

    /// How many of the lockout's locks are early locks whose isolation report is not yet overdue.
    pub fn locks_awaiting_report(&self, now: Now, lockout: &Lockout) -> usize {
        let time = self.alarm_time(now);
        // A date from before a setting of the time excuses nothing.
        let is_awaited =
            |due: &&Timestamp| (time..=time.after(2 * REPORT_FOLLOWS_WITHIN)).contains(due);
        lockout
            .locks
            .iter()
            .filter_map(|it| self.early_locks.0.get(&it.id))
            .filter(is_awaited)
            .count()
    }
}
