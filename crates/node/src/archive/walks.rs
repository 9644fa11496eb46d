//! Looking for any member's idempotency keys, which no archive but its own has an index of.
//!
//! Each of a member's keyed entries names the one before it. So a *walk* from its last to its first
//! meets them all, and knows which entry to fetch if it lacks one.

use std::collections::{BTreeMap, BTreeSet};

use tidewatch_fleet::MemberId;
use tidewatch_ledger::{Finding, KeyHash};

use super::Archive;

/// In one task, of all walks together.
const STEPS_MAX: usize = 2048;
/// A minute's. An entry that nobody has, as after a refounding, must not keep out a lockout for ever.
const TRIES_MAX: u32 = 120;

pub(super) struct Walk {
    from: u64,
    next: u64,
    /// At fetching the next.
    tries: u32,
    firsts: BTreeMap<KeyHash, Option<u64>>,
}

impl Archive {
    /// Gives what the walks that end have found. A key that is sought too late waits for the next.
    pub(super) fn walk_on(
        &mut self,
        sought: BTreeMap<MemberId, (u64, BTreeSet<KeyHash>)>,
    ) -> Vec<Finding> {
        let (mut under_way, mut findings) = (std::mem::take(&mut self.walks), Vec::new());
        let steps = STEPS_MAX.div_ceil(sought.len().max(1));
        for (author, (from, keys)) in sought {
            let is_of_use = |it: &Walk| keys.iter().any(|key| it.firsts.contains_key(key));
            let mut walk = under_way.remove(&author).filter(is_of_use).unwrap_or_else(|| {
                let firsts = keys.into_iter().map(|key| (key, None)).collect();
                Walk { from, next: from, tries: 0, firsts }
            });
            self.take_steps(&mut walk, steps);
            if walk.next > 0 && walk.tries < TRIES_MAX {
                self.walks.insert(author, walk);
            } else {
                let finding = |(key, first)| Finding { author, key, searched: walk.from, first };
                findings.extend(walk.firsts.into_iter().map(finding));
            }
        }
        findings
    }

    fn take_steps(&mut self, walk: &mut Walk, steps: usize) {
        for _ in 0..steps {
            if walk.next == 0 {
                return;
            }
            let Some(entry) = self.entry_at(walk.next) else {
                walk.tries += 1;
                return self.hurry(walk.next);
            };
            if let Some(first) = entry.proposal.key().and_then(|key| walk.firsts.get_mut(&key)) {
                *first = Some(walk.next);
            }
            (walk.next, walk.tries) = (entry.scope.earlier_keyed.unwrap_or(0), 0);
        }
    }
}
