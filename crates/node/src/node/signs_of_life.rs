//! How a member with no vote is known to be there.
//!
//! An alarm goes up when a crew's vessel is dark, and any liar can claim a route to it. A voter is
//! seen to sign rounds. A member of weight 0 signs the time every few seconds instead, and that takes
//! the two hops of the grid. Each sign counts once, and only while it is recent.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewatch_fleet::{Hash, MemberId, MemberSet, Now, Purpose, Signature, Statement, Timestamp};
use tidewatch_ledger::CLOCK_ERROR_MAX;

use super::Node;

const INTERVAL: Duration = Duration::from_secs(3);
/// So that one may be late, or lost.
const COUNTS_FOR: Duration = Duration::from_secs(7);
/// A liar's own signs are passed on no more often than this.
const GAP_MIN: Duration = Duration::from_secs(1);
/// Either clock may be wrong by half of it.
const DATE_ERROR_MAX: Duration = CLOCK_ERROR_MAX.saturating_mul(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignOfLife {
    pub author: MemberId,
    pub date: Timestamp,
    pub signature: Signature,
}

#[derive(Default)]
pub(super) struct SignsOfLife {
    due_at: Duration,
    /// The date of each member's latest, and when it came.
    heard: BTreeMap<MemberId, (Timestamp, Duration)>,
}

fn digest(author: MemberId, date: Timestamp) -> Hash {
    Hash::of("sign of life", &(author, date))
}

impl Node {
    pub(super) fn give_sign_of_life(&mut self, now: Now) {
        let roster = self.agreement.roster();
        if now.uptime < self.signs_of_life.due_at || roster.weight(self.me) > 0 {
            return;
        }
        self.signs_of_life.due_at = now.uptime + INTERVAL;
        let is_linked = |id| id == self.me || self.mesh.responsive().contains(id);
        if !roster.all_active().all(|(id, _)| is_linked(id)) {
            let (author, date) = (self.me, self.fleet_time(now));
            let signature =
                self.agreement.crypto.sign(&self.key, Purpose::Word, digest(author, date));
            self.gossip.spread_sign(author, SignOfLife { author, date, signature }, &self.mesh);
        }
    }

    pub(super) fn receive_sign_of_life(&mut self, now: Now, from: MemberId, sign: SignOfLife) {
        let (SignOfLife { author, date, signature }, time) = (sign, self.fleet_time(now));
        let member = self.agreement.roster().active(author).filter(|member| member.weight == 0);
        let last = self.signs_of_life.heard.get(&author);
        let statement = |key| Statement {
            key,
            purpose: Purpose::Word,
            digest: digest(author, date),
            signature,
        };
        if author != self.me
            && last.is_none_or(|&(last, came_at)| date > last && now.uptime >= came_at + GAP_MIN)
            && time.since(date).max(date.since(time)) <= DATE_ERROR_MAX
            && member.is_some_and(|member| self.agreement.crypto.verify(&statement(member.key)))
        {
            self.signs_of_life.heard.insert(author, (date, now.uptime));
            self.gossip.spread_sign(from, sign, &self.mesh);
        }
    }

    /// The members of weight 0 of whom there is nothing but hearsay. A follower is sent no signs.
    pub(super) fn unheard_non_voters(&self, now: Now) -> MemberSet {
        let is_heard = |id| {
            let last = self.signs_of_life.heard.get(&id);
            id == self.me
                || self.following.is_on()
                || self.mesh.responsive().contains(id)
                || last.is_some_and(|&(_, came_at)| now.uptime < came_at + COUNTS_FOR)
        };
        let members = self.agreement.roster().all_active();
        members.filter(|&(id, member)| member.weight == 0 && !is_heard(id)).map(|it| it.0).collect()
    }
}
