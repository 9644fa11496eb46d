//! Whose stops and retractions go ahead of all other work, and in what order.
//!
//! Until one is ordered, a node that has not heard of it calls its turbine safe. But any member can
//! sign any number of them. So the author that has lately had the fewest ordered goes first, and an
//! author that has had far more than a farm could need takes turns with other work.
//!
//! Only what the order has taken is counted, so nobody can use up another author's allowance, and a
//! wait costs an author nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::MemberId;

/// About 120 that people have signed, or a plant's for each of 200 turbines.
const ALLOWANCE_BYTES: usize = 32 * 1024;
/// A flooder keeps this rate, which is a twentieth of what the blocks of 480 members carry whole.
const REGAINED_BYTES_S: usize = 100;

#[derive(Default)]
pub(crate) struct Precedence {
    used_bytes: BTreeMap<MemberId, usize>,
    regain_at: Duration,
}

impl Precedence {
    /// The place of an author's stop or retraction, behind so many bytes of its others. The lowest goes
    /// first, and one that is beyond the allowance has none.
    pub fn place(&self, author: MemberId, bytes_before: usize) -> Option<usize> {
        let used = self.used_bytes.get(&author).copied().unwrap_or(0);
        Some(used + bytes_before).filter(|&it| it < ALLOWANCE_BYTES)
    }

    /// The count has an end, so that an author whose flood has stopped soon has its place again.
    pub(super) fn note_ordered(&mut self, author: MemberId, bytes: usize) {
        let used = self.used_bytes.entry(author).or_default();
        *used = (*used + bytes).min(ALLOWANCE_BYTES + tidewatch_ledger::PROPOSAL_BYTES_MAX);
    }

    pub(super) fn age(&mut self, now: Duration) {
        if now >= self.regain_at {
            self.regain_at = now + Duration::from_secs(1);
            self.used_bytes.retain(|_, used| {
                *used = used.saturating_sub(REGAINED_BYTES_S);
                *used > 0
            });
        }
    }
}
