//! Vouching for the observed state that a key had signed before it was retired. Each member has
//! one *say*: it may vouch once for each retirement (see the ledger's `vouches`).
//!
//! Nearly every node holds the same last snapshot, so each waits its turn and stays quiet if another
//! has spoken. Once the say is had, a snapshot that nobody vouched for can only have come after
//! the retirement, to a disk that had forgotten it. No other node would take it, so it is dropped.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{MemberId, Now};
use tidewatch_ledger::{Decision, Proposal, VOUCHED_SNAPSHOTS_MAX, Vouch};
use tidewatch_observed::Report;
use tidewatch_observed::state::holding::BRANCHES_MAX;

use super::Node;
use crate::Effect;
use crate::witness::{PATIENCE, wait_for_turn};

const _: () = assert!(BRANCHES_MAX <= VOUCHED_SNAPSHOTS_MAX);

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Time for a snapshot that needs no vouch, or already has one, to replace ours.
const GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Vouching {
    look_at: Duration,
    /// When to speak, for each member of which something unvouched is held.
    turns: BTreeMap<MemberId, Duration>,
}

impl Node {
    /// `report` must be as of the present roster and vouches.
    pub(super) fn vouch(&mut self, now: Now, report: Report, out: &mut Vec<Effect>) {
        if now.uptime < self.vouching.look_at || !self.may_vouch() {
            return;
        }
        self.vouching.look_at = now.uptime + LOOK_EVERY;
        let (roster, turns) =
            (self.ledger().roster().clone(), std::mem::take(&mut self.vouching.turns));
        for (member, snapshots) in report.unvouched {
            let retired_keys = roster.members[member.index()].retired_keys();
            if self.ledger().vouches().has_had_say(self.me, member, retired_keys) {
                self.port.discard(member, snapshots);
                continue;
            }
            let turn = turns.get(&member).copied().unwrap_or_else(|| match member == self.me {
                // Its last writes under the old key are on this disk alone until it has spoken.
                true => now.uptime,
                false => now.uptime + GRACE + wait_for_turn(roster.members.len(), &mut self.rng),
            });
            self.vouching.turns.insert(member, turn);
            let vouch = Vouch { member, retired_keys, snapshots };
            let insist = now.uptime >= turn + PATIENCE;
            // A node back from a cut holds an old snapshot, and is about to have a vouched one.
            let is_due = insist || now.uptime >= turn && !report.fetching.contains(member);
            if is_due && !self.is_vouch_pending(&vouch, insist) {
                self.propose_unasked(now, Decision::Vouch(vouch), out);
            }
        }
    }

    /// A node may still be writing with its retired key, so it speaks once it has the next.
    fn may_vouch(&self) -> bool {
        let roster = self.ledger().roster();
        roster.epoch == self.latest_roster().epoch
            && roster.active(self.me).is_some_and(|me| me.key == self.key.public())
            && self.log.failure.is_none()
    }

    /// Another member's may be a liar's, and never be ordered, so in the end we `insist`.
    fn is_vouch_pending(&self, ours: &Vouch, insist: bool) -> bool {
        let stands_in = |proposal: &Proposal| {
            matches!(proposal.decision(), Decision::Vouch(theirs)
                if (theirs.member, theirs.retired_keys) == (ours.member, ours.retired_keys)
                    && (proposal.author() == self.me
                        || !insist && ours.snapshots.iter().all(|it| theirs.snapshots.contains(it))))
        };
        self.proposals.open().any(stands_in) || self.pending().any(stands_in)
    }
}
