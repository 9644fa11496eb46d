//! What has expired while this voter was signing nothing.
//!
//! A deadline counts as met if the *median* of a payload block's citers met it. So a minority that cited
//! the block before a stall would outvote the members that complete its quorum long afterwards. A voter
//! therefore cites no block with an expiry that passed during a *break* in its own signing. The block
//! loses, and a block on a later list has the proposal refused. A late grant then takes a whole quorum
//! that cited the block before any stall.
//!
//! What to cite is each voter's own choice, so the voting rule is untouched. A liar can make up
//! expiries, but no breaks: only the first few rounds after one are affected, and slow rounds are none.

use std::collections::VecDeque;
use std::time::Duration;

use tidewatch_fleet::{Now, Timestamp};
use tidewatch_ledger::Ledger;
use tidewatch_order::{Checked, Order, PayloadBlock, Role, View};

use crate::Payload;

/// A break is twice the usual wait between two round blocks, and at least longer than an idle round.
const BREAK_MIN: Duration = Duration::from_secs(5);
/// No round takes this long, even at the greatest patience.
const BREAK_MAX: Duration = Duration::from_secs(60);
const WAITS_REMEMBERED: usize = 7;
/// A voter that returns may sign eight rounds that the fleet has left behind, before the one that stalled.
const WARY_ROUND_BLOCKS: u32 = 10;

#[derive(Default)]
pub(crate) struct Breaks {
    /// The uptime of the last round block since this start.
    signed_at: Option<Duration>,
    waits: VecDeque<Duration>,
    /// When the last break ended, and how many more round blocks take account of it.
    ended: (Duration, u32),
}

impl Breaks {
    pub fn note_round_block(&mut self, now: Duration) {
        self.ended = match self.is_in_one(now) {
            true => (now, WARY_ROUND_BLOCKS),
            false => (self.ended.0, self.ended.1.saturating_sub(1)),
        };
        self.waits.extend(self.signed_at.replace(now).map(|last| now.saturating_sub(last)));
        self.waits.drain(..self.waits.len().saturating_sub(WAITS_REMEMBERED));
    }

    /// The time at which a recent break ended. A voter that does not know the time can't tell.
    pub fn ended_at(&self, now: Now) -> Option<Timestamp> {
        let recent = (self.ended.1 > 0).then_some(self.ended.0);
        let ended = if self.is_in_one(now.uptime) { now.uptime } else { recent? };
        (now.wall < Timestamp::UNKNOWN).then(|| now.wall.before(now.uptime.saturating_sub(ended)))
    }

    fn is_in_one(&self, now: Duration) -> bool {
        let mut waits = Vec::from_iter(self.waits.iter().copied());
        waits.resize(WAITS_REMEMBERED, Duration::ZERO);
        waits.sort_unstable();
        let longest = (waits[WAITS_REMEMBERED / 2] * 2).clamp(BREAK_MIN, BREAK_MAX);
        self.signed_at.is_none_or(|last| now > last + longest)
    }
}

/// Whether a payload block could grant a proposal that had expired by `time`, from its load or a list below.
pub(crate) fn orders_what_expired_by(
    time: Timestamp,
    block: &Checked<PayloadBlock<Payload>>,
    (view, order, ledger): (&View<Payload>, &Order, &Ledger),
) -> bool {
    let Some(dated) = view.time_of_list(block.list_round, block.list) else { return false };
    let lists = match block.slot.role {
        Role::CandidateBlock => view.would_order(block.list_round, block.list, order.last_head()),
        Role::ProposalBlock => Vec::new(),
    };
    let loads = lists.iter().map(|list| &list.load).chain([&block.load]);
    loads
        .flat_map(|load| &load.proposals)
        .any(|it| it.may_expire_between(dated, time) && !ledger.has_judged(&it.claimed_origin()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a voter that has signed after each of these waits, in seconds, is wary of a break.
    fn is_wary_after(waits: impl IntoIterator<Item = u64>) -> bool {
        let (mut breaks, mut uptime) = (Breaks::default(), Duration::ZERO);
        for wait in waits {
            uptime += Duration::from_secs(wait);
            breaks.note_round_block(uptime);
        }
        breaks.ended_at(Now { wall: Timestamp(1 << 40), uptime }).is_some()
    }

    #[test]
    fn a_start_and_a_stall_are_breaks_and_steady_slow_rounds_are_not() {
        assert!(is_wary_after([0, 1, 1]));
        assert!(is_wary_after([3; 20].into_iter().chain([7, 1, 1])));
        assert!(is_wary_after([61; 30]));
        assert!(!is_wary_after([3; 20]) && !is_wary_after([15; 30]));
    }
}
