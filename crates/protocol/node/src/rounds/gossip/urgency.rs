//! When a round is worth an early tick.
//!
//! Twice in each round the whole fleet waits for this node: to pass on its line, and to check the quorum. On a
//! fixed tick each would wait 20 ms on average. A quicker tick would cost a sixth more processor, but reading
//! the socket is cheap. So the node says when either is close, and when it has come. Neither bears on safety,
//! and a runtime that never asks is only slower. See journal/design/ticks-that-follow-the-round.md.

use std::time::Duration;

use super::Gossip;
use super::sending::DIRECT_MEMBERS_MAX;
use crate::agreement::Agreement;

/// A relay holds two lines of its own. Once it holds more, the others are arriving.
const ARRIVING_LINES: usize = 3;

/// How much the open round needs the node's next tick.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The usual tick will do.
    None,
    /// The next few packets may complete a line or the quorum.
    Close,
    /// A line can leave, or the quorum can be checked.
    Due,
}

impl Gossip {
    /// A round is urgent only during its bursts of packets, so neither a stall nor a liar keeps the node awake.
    pub fn urgency(&self, now: Duration, agreement: &Agreement) -> Urgency {
        let (view, open) = (&agreement.view, agreement.frontier());
        let members = view.roster().members.len();
        // A small fleet's rounds wait for no relay, and are mostly paced by their period.
        let Some(inbox) = self.rounds.get(&open).filter(|_| members > DIRECT_MEMBERS_MAX) else {
            return Urgency::None;
        };
        let aggregates = &inbox.aggregates;
        let is_arriving = aggregates.claimed.len() > ARRIVING_LINES * members.isqrt()
            && aggregates.quiet_at(self.timing).is_none_or(|at| now < at)
            && now < self.signed_at + self.timing.answer() * 2;
        let quorum = match () {
            () if !is_arriving
                || aggregates.checked_at > self.reached.1
                || aggregates.is_dear() =>
            {
                Urgency::None
            }
            () if view.is_quorum(&aggregates.claimed) => Urgency::Due,
            () => Urgency::Close,
        };
        let leaving =
            self.relays.iter().filter_map(|it| it.leaves_at(open, self.timing.unqueued()));
        let lines = leaving.map(|at| if now >= at { Urgency::Due } else { Urgency::Close });
        lines.fold(quorum, Urgency::max)
    }
}
