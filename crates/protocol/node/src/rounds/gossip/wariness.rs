//! Whether relays must check their lines before they pass them on.
//!
//! Every node checks the total of a round in any case, so a relay's check only serves to find a forger.
//! It is a third of all a node's pairings, and every round waits for it. So lines go *on trust* until a total
//! fails. The node is then *wary* for a while, and says so in its summaries, which has its relays check again.
//! Nothing that is unchecked ever enters the view.

use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet};

/// A forger can spoil one round in this long.
const WARY_FOR: Duration = Duration::from_secs(3600);
/// By then every honest relay has been told.
const TOLD_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Wariness {
    since: Duration,
    until: Duration,
    neighbours: MemberSet,
}

impl Wariness {
    pub fn arouse(&mut self, now: Duration) {
        if !self.is_wary(now) {
            self.since = now;
        }
        self.until = now + WARY_FOR;
    }

    pub fn is_wary(&self, now: Duration) -> bool {
        now < self.until
    }

    pub fn takes_on_trust(&self, now: Duration) -> bool {
        !self.is_wary(now) || now < self.since + TOLD_WITHIN
    }

    pub fn hear(&mut self, peer: MemberId, is_wary: bool) {
        match is_wary {
            true => self.neighbours.insert(peer),
            false => self.neighbours.remove(peer),
        };
    }

    pub fn may_send_on_trust(&self, now: Duration, subscribers: &MemberSet) -> bool {
        !self.is_wary(now) && self.neighbours.overlap(subscribers) == 0
    }
}
