//! Bringing in rules that only the next program has.
//!
//! That program can't read this one's events, so it must start from the certified ledger that closes
//! the last epoch of these rules. This node announces the next rules on its behalf. Once they are in,
//! it signs no event, but it serves and attests until it holds that ledger, and then saves it.
//!
//! It stays a little longer for neighbours that lack it. They don't depend on that: the next program
//! serves the same ledger, so a node needs only the succession to go over to it.

use std::time::Duration;

use tidewatch_fleet::{Now, Rules};

use super::Node;
use crate::{Effect, Ticket};

/// For neighbours to get the closing ledger from this node, or this node from them.
const LINGER: Duration = Duration::from_secs(10);

pub(super) struct Handover {
    pub rules: Rules,
    /// When the node first had the succession that brings them in.
    since: Option<Duration>,
    /// The flush that follows the last rewrite, and whether that holds the closing ledger.
    saved: Option<(Ticket, bool)>,
    is_ready: bool,
}

impl Node {
    /// A program that has `rules` is ready to take this node's folder.
    pub fn prepare_handover(&mut self, rules: Rules) {
        self.handover = Some(Handover { rules, since: None, saved: None, is_ready: false });
    }

    /// The rules have changed, and the next program is to take over.
    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some() && self.missing_rules().is_some()
    }

    /// The log now begins with the last certified ledger that this program will have.
    pub fn has_handed_over(&self) -> bool {
        self.handover.as_ref().is_some_and(|it| it.is_ready)
    }

    pub(super) fn hand_over(&mut self, now: Now, out: &mut Vec<Effect>) {
        let has_closed = self.sync.trust.chain().roster().rules > self.rules;
        let Some(mut handover) = self.handover.take_if(|_| has_closed) else { return };
        let is_over = now.uptime >= *handover.since.get_or_insert(now.uptime) + LINGER;
        let holds_ledger = self.agreement.certified_roster().rules > self.rules;
        // Its own events may have led past the end of several epochs, which are certified in turn.
        let is_settling = self.agreement.checkpoints.awaits_succession();
        let is_alone = self.neighbours.members().is_empty();
        let gives_up = !is_settling && (is_over || is_alone);
        if (holds_ledger || gives_up) && handover.saved.is_none_or(|(_, had)| had != holds_ledger) {
            self.rewrite_log(out);
            handover.saved = Some((self.log.flush(out), holds_ledger));
        }
        let ours = self.agreement.certified_height();
        let is_needed = holds_ledger
            && self.neighbours.responsive(&self.mesh).any(|(_, theirs)| theirs.certified < ours);
        let is_saved = handover.saved.is_some_and(|(ticket, _)| self.log.has_flushed(ticket));
        handover.is_ready = is_saved && (is_over || !is_needed);
        self.handover = Some(handover);
    }
}
