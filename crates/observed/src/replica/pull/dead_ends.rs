//! Editions that were fetched and added nothing, so that they are not asked for again.
//!
//! A mark does not show that its edition is the losing side of a fork, would be crowded out, or is
//! shut out for want of a vouch. A node asks for one branch at a time, so such a mark would hide
//! those behind it. And it puts off its own vouch while it is fetching, so two nodes would each
//! wait to fetch what only the other can vouch for.
//!
//! An edition is a dead end only as things stand, so each change has them forgotten.

use std::collections::{BTreeMap, VecDeque};

use tidewatch_fleet::MemberId;

use crate::state::edition::Mark;
use crate::state::holding::BRANCHES_MAX;

/// For each author: both sides of a fork in every branch, twice over. Forgetting costs a request.
const DEAD_ENDS_MAX: usize = 4 * BRANCHES_MAX;

#[derive(Debug, Default)]
pub struct DeadEnds(BTreeMap<MemberId, VecDeque<Mark>>);

impl DeadEnds {
    pub fn contains(&self, author: MemberId, mark: &Mark) -> bool {
        self.0.get(&author).is_some_and(|marks| marks.contains(mark))
    }

    pub fn insert(&mut self, author: MemberId, mark: Mark) {
        if !self.contains(author, &mark) {
            let marks = self.0.entry(author).or_default();
            marks.push_front(mark);
            marks.truncate(DEAD_ENDS_MAX);
        }
    }

    pub fn forget(&mut self, author: MemberId) {
        self.0.remove(&author);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}
