//! Vouching for the observed state that a key had signed before it was retired. Each member has
//! one *say*: it may vouch once for each retirement (see the ledger's `vouches`).
//!
//! Nearly every node holds the same last snapshot, so each waits its turn and stays quiet if another
//! has spoken. Once the say is had, a snapshot that nobody vouched for can only have come after
//! the retirement, to a disk that had forgotten it. No other node would take it, so it is dropped.
//!
//! Nobody can vouch for what never left its author. So the replica has notice of a retirement while that is pending.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::{Hash, MemberId, Now};
use tidewatch_ledger::{Act, Decision, Proposal, VOUCHED_SNAPSHOTS_MAX, Vouch};
use tidewatch_observed::state::holding::BRANCHES_MAX;
use tidewatch_observed::{Notice, Report};

use super::Node;
use crate::Effect;
use crate::equivocation::{PATIENCE, wait_for_turn};

const _: () = assert!(BRANCHES_MAX <= VOUCHED_SNAPSHOTS_MAX);

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Time for a snapshot that needs no vouch, or already has one, to replace ours.
const GRACE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Vouching {
    look_at: Duration,
    /// When to speak, for each member of which something unvouched is held.
    turns: BTreeMap<MemberId, Duration>,
    /// Of the pending motions that would retire this node's key, whether each is sound. A liar's is checked once.
    screened: BTreeMap<Hash, bool>,
}

impl Node {
    pub(super) fn notices(&mut self, now: Now) -> Vec<Notice> {
        let ledger = self.ledger();
        let Some(me) = ledger.roster().active(self.me).filter(|it| it.key == self.key.public())
        else {
            return Vec::new();
        };
        let is_accused = self.witness.accused().contains(self.me);
        let mut notices = Vec::from_iter(is_accused.then_some(Notice::Removal));
        let mut screened = BTreeMap::new();
        for it in self.pending() {
            let Decision::Motion(approved) = it.decision() else { continue };
            let notice = match &approved.motion.act {
                Act::Remove { member } if *member == me.name => Notice::Removal,
                Act::Rotate { member, keys, .. } if *member == me.name => {
                    Notice::ReplacementBy(keys.key)
                }
                _ => continue,
            };
            let screen = || ledger.screen(it.author(), it.request(), it.made(), [].into_iter());
            let is_sound = self.vouching.screened.get(&it.id()).copied();
            let is_sound = is_sound.unwrap_or_else(|| screen().is_ok());
            screened.insert(it.id(), is_sound);
            notices.extend((is_sound && !it.has_expired(now.wall)).then_some(notice));
        }
        self.vouching.screened = screened;
        notices
    }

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
