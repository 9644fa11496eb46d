//! Taking part again without spoiling elections.
//!
//! For its first rounds back a member's events are late, and its routes unsettled. If it is the
//! best-ranked candidate, some cite it and some don't. That makes the election close, which costs
//! everyone from one round to five, where an absent candidate costs nothing. So for a while it sits
//! out the rounds in which it ranks high, unless the fleet could stall for want of it.

use std::time::Duration;

use tidewatch_fleet::{MemberId, MemberSet, Round};
use tidewatch_order::{Dag, ranking};

use crate::Payload;

/// Until its feeds have settled, and its link is no longer full of what it missed.
const PROBATION: Duration = Duration::from_secs(20);
/// Without a new round. Longer than an ordinary one on any link.
const PATIENCE: Duration = Duration::from_secs(3);
/// With a third of the fleet away, one of these is nearly always the head.
const LIKELY_CANDIDATES: usize = 5;

#[derive(Default)]
pub(super) struct Returning {
    probation_until: Duration,
}

impl Returning {
    /// The fleet is making rounds without this member.
    pub fn left_out(&mut self, now: Duration) {
        self.probation_until = now + PROBATION;
    }

    pub fn is_on_probation(&self, now: Duration) -> bool {
        now < self.probation_until
    }

    pub fn sits_out(
        &self,
        (now, progressed_at): (Duration, Duration),
        me: MemberId,
        dag: &Dag<Payload>,
        round: Round,
    ) -> bool {
        // An older round is signed only for an election that drags on, and needs every vote.
        let is_needed = round < dag.frontier() || now >= progressed_at + PATIENCE;
        if !self.is_on_probation(now) || is_needed {
            return false;
        }
        let roster = dag.roster();
        let likely: MemberSet = ranking(roster, round).take(LIKELY_CANDIDATES).collect();
        let others = dag.citable(round).difference(&likely);
        likely.contains(me) && roster.weight_of(&others) >= roster.quorum()
    }
}
