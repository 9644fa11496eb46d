//! The authors whose pushes don't reach everyone.
//!
//! A candidate block only mentions what its author was pushed, and loses if its readers must fetch
//! any of that. So a liar could stop heads by giving each node other proposals. Every reader sees
//! it happen: another's event needs proposals that were not here. It then carries that author's
//! whole for a while.
//!
//! Bad weather can look the same, so that takes nothing from an author but the short way.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewatch_fleet::MemberId;

/// So many that were here make up for one that was not.
const MISS: u32 = 4;
const MISSES_MAX: u32 = 8;
const PATCHY_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Patchy {
    scores: BTreeMap<MemberId, u32>,
    until: BTreeMap<MemberId, Duration>,
}

impl Patchy {
    /// Another member's event has a fresh proposal that `author` is known to have signed.
    pub fn note(&mut self, now: Duration, author: MemberId, was_here: bool) {
        let score = self.scores.entry(author).or_default();
        *score = if was_here { score.saturating_sub(1) } else { *score + MISS };
        if *score >= MISS * MISSES_MAX {
            *score = 0;
            self.until.insert(author, now + PATCHY_FOR);
        }
    }

    pub fn contains(&self, author: MemberId) -> bool {
        self.until.contains_key(&author)
    }

    pub fn age(&mut self, now: Duration) {
        self.until.retain(|_, until| now < *until);
    }
}
